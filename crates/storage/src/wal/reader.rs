//! Reads one of the WAL's files, block by block.

use std::io;
use std::sync::Arc;

use shoal_base::{Threshold, threshold};
use shoal_disk::{BLOCK, File};

use super::frame::{self, Header};

/// As much again is on its way meanwhile. A kernel would ask for up to 16 MB, and every sync of that device would wait behind it.
const READ_AHEAD: Threshold<u64> = threshold!("storage: bytes that a replay reads ahead", 256 << 10, 4 << 10);

pub(super) struct Reader {
    pub file: Arc<dyn File>,
    /// Of its whole blocks.
    pub size: u64,
    window: Vec<u8>,
    window_at: u64,
    /// Some block before this cannot be read, and must not cost its neighbours.
    careful_until: u64,
}

impl Reader {
    pub fn new(file: Arc<dyn File>) -> io::Result<Self> {
        let size = file.size()? / BLOCK as u64 * BLOCK as u64;
        file.stop_reading_ahead();
        Ok(Self { file, size, window: Vec::new(), window_at: 0, careful_until: 0 })
    }

    /// `None` if the file ends first.
    pub fn header_at(&mut self, position: u64) -> io::Result<Option<Header>> {
        Ok(self.read(position, BLOCK as u64)?.map(Header::read))
    }

    /// The frame's payload and size, if it is there and whole.
    pub fn frame_at(&mut self, position: u64, number: u64) -> io::Result<Option<(Vec<u8>, u64)>> {
        let Some(header) = self.header_at(position)?.filter(|it| it.number == number) else {
            return Ok(None);
        };
        let size = header.frame_size();
        Ok(self.read(position, size)?.and_then(frame::decode).map(|payload| (payload, size)))
    }

    /// `None` if the file ends first. It fails only if these very bytes cannot be read.
    pub fn read(&mut self, at: u64, len: u64) -> io::Result<Option<&[u8]>> {
        if at + len > self.size {
            return Ok(None);
        }
        if at < self.window_at || at + len > self.window_at + self.window.len() as u64 {
            let ahead = len.max(READ_AHEAD.get()).min(self.size - at);
            if at < self.careful_until || ahead == len {
                self.fill(at, len)?;
            } else if self.fill(at, ahead).is_err() {
                self.careful_until = at + ahead;
                self.fill(at, len)?;
            }
        }
        Ok(Some(&self.window[(at - self.window_at) as usize..][..len as usize]))
    }

    fn fill(&mut self, at: u64, len: u64) -> io::Result<()> {
        self.window.resize(len as usize, 0);
        self.window_at = at;
        self.file.read_at(at, &mut self.window).inspect_err(|_| self.window.clear())?;
        self.file.expect_read(at + len..self.size.min(at + len + READ_AHEAD.get()));
        Ok(())
    }
}
