//! When written bytes go to the device. Whatever waits there, the WAL waits behind.

use std::cell::Cell;
use std::time::Duration;

use shoal_base::{Threshold, threshold};
use shoal_disk::{File, Turn};

use crate::trouble::Trouble;

/// Less than this is left in the page cache, where later pieces join it.
const WORTH_WRITING_BACK: Threshold<usize> = threshold!("storage: bytes worth writing back", 16 << 10, 256);
/// A disk that must seek needs so many bytes for each second of that.
const WORTH_A_SEEK: f64 = 16e6;

#[derive(Clone, Copy)]
pub(crate) enum WriteBack<'a> {
    /// By the next sync of its file.
    Later,
    /// At once, for new records, whose writers are held back if they pile up in memory.
    InSlices(&'a Slices),
    /// For old records.
    InTurns,
}

/// The device is given so many bytes, of however many files, and then the last of them is waited for.
pub(crate) struct Slices {
    bytes: usize,
    /// A smaller piece is left in the page cache.
    least: usize,
    given: Cell<usize>,
}

impl Slices {
    /// For a disk whose quickest sync takes so long.
    pub fn of(bytes: usize, quickest: Duration) -> Self {
        Self { bytes, least: (quickest.as_secs_f64() * WORTH_A_SEEK) as usize, given: Cell::new(0) }
    }

    /// Returns whether these end a slice.
    fn give(&self, bytes: usize) -> bool {
        self.given.update(|given| if given + bytes >= self.bytes { 0 } else { given + bytes });
        self.given.get() == 0
    }
}

impl WriteBack<'_> {
    pub fn write(self, file: &dyn File, position: u64, bytes: &[u8]) -> Result<(), Trouble> {
        let mut done = 0;
        while done < bytes.len() {
            let turn = matches!(self, Self::InTurns).then(|| file.take_turn(bytes.len() - done));
            let most = if let Self::InSlices(slices) = self { slices.bytes } else { bytes.len() };
            let part = &bytes[done..bytes.len().min(done + turn.as_ref().map_or(most, Turn::bytes))];
            file.write_at(position + done as u64, part).map_err(Trouble::of_write)?;
            match self {
                _ if bytes.len() < WORTH_WRITING_BACK.get() => {}
                Self::Later => {}
                Self::InSlices(slices) if bytes.len() < slices.least => {}
                Self::InSlices(slices) if !slices.give(part.len()) => file.begin_writing_back(),
                Self::InSlices(_) | Self::InTurns => file.write_back().map_err(Trouble::Fatal)?,
            }
            done += part.len();
        }
        Ok(())
    }
}
