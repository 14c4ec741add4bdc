//! Reads the batches that a scan's pointers lead to. They are scattered among those of other logs, so the disk is told of
//! many at once, and neighbours are read together.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use shoal_base::mark;
use shoal_disk::{Disk, File};

use super::{READ_AHEAD, Source};
use crate::wal::{SharedFile, Spot};

/// A batch joins the read before it if the gap between them is at most this share of its size.
const GAP_SHARE: usize = 8;

#[derive(Default)]
pub(super) struct Pointed {
    open: Option<(SharedFile, Arc<dyn File>)>,
    /// What the last read brought.
    held: Option<(Spot, Bytes)>,
    /// The disk has been told of so many of the next batches.
    announced: usize,
    pub source: Source,
}

impl Pointed {
    /// The bytes are not verified. `later` has the spots and sizes that are likely to be asked for next.
    pub fn read(
        &mut self,
        disk: &dyn Disk,
        (spot, size): (Spot, usize),
        later: impl Iterator<Item = (Spot, usize)> + Clone,
    ) -> io::Result<Bytes> {
        let was_announced = self.announced > 0;
        self.announced = self.announced.saturating_sub(1);
        if let Some((start, held)) = &self.held
            && let Some(at) = start.distance_to(spot).filter(|at| at + size <= held.len())
        {
            mark!("storage: neighbours in a shared file are read together");
            return Ok(held.slice(at..at + size));
        }
        let (file, batches) = (self.file(disk, spot)?, [(spot, size)].into_iter().chain(later));
        let mut reads = merged(batches.clone());
        let (_, len) = reads.next().expect("there is the one that is asked for");
        if !was_announced {
            self.source.prepare(&*file, spot.extent(len));
        }
        if !was_announced && reads.next().is_some() {
            let turn = file.take_turn(batches.clone().map(|(_, size)| size).sum());
            let fitting = batches.scan(turn.bytes(), |room, (spot, size)| {
                *room = room.checked_sub(size)?;
                Some((spot, size))
            });
            self.announced = fitting.clone().count().saturating_sub(1);
            if self.announced > 0 {
                self.announce(disk, fitting);
                // The turn lasts until the device has come to them.
                file.read_at(spot.extent(size).start, &mut [0])?;
            }
        }
        let bytes = Bytes::from(spot.read(&*file, len)?);
        Ok(self.held.insert((spot, bytes)).1.slice(..size))
    }

    pub fn announce(&mut self, disk: &dyn Disk, batches: impl Iterator<Item = (Spot, usize)> + Clone) {
        // All come first, since the cache may drop a batch's neighbours with it.
        if self.source == Source::Device {
            for (spot, len) in merged(batches.clone()) {
                self.file(disk, spot).into_iter().for_each(|file| file.drop_cached(spot.extent(len)));
            }
        }
        for (spot, len) in merged(batches) {
            self.file(disk, spot).into_iter().for_each(|file| file.expect_read(spot.extent(len)));
        }
    }

    fn file(&mut self, disk: &dyn Disk, spot: Spot) -> io::Result<Arc<dyn File>> {
        let file = match self.open.take() {
            Some((open, file)) if open == spot.file => file,
            _ => disk.open_existing(&spot.file.name()).inspect(|file| file.stop_reading_ahead())?,
        };
        Ok(self.open.insert((spot.file, file)).1.clone())
    }
}

fn merged(batches: impl Iterator<Item = (Spot, usize)>) -> impl Iterator<Item = (Spot, usize)> {
    let mut batches = batches.peekable();
    std::iter::from_fn(move || {
        let (start, mut len) = batches.next()?;
        while let Some(&(spot, size)) = batches.peek()
            && let Some(at) = start.distance_to(spot)
            && (len..=len + size / GAP_SHARE).contains(&at)
            && at + size <= READ_AHEAD.get()
        {
            len = at + size;
            batches.next();
        }
        Some((start, len))
    })
}
