//! A *table* is a file of many logs' batches, followed by an index. In a *run* each log's batches lie together.

use std::fs::File;
use std::io::Result;
use std::ops::Range;
use std::sync::mpsc;

use rustix::fs::{FallocateFlags, fallocate};
use serde::{Deserialize, Serialize};

use crate::device::{BLOCK, Buffer, Device, MB};
use crate::store::Store;
use crate::traffic::{class_of, put_word, word};

/// A read costs about as much as so many more bytes in the read before it.
const GAP: usize = 32 << 10;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Table {
    pub file: usize,
    /// The first file of the shared log that its batches came from. This orders the tables of a log.
    pub origin: usize,
    /// How many bytes the store had taken when its last batch came.
    pub clock: usize,
    pub classes: u8,
    pub is_run: bool,
    pub index_at: usize,
    pub len: usize,
}

/// A word for each log says where its extents begin. Two words for each extent follow: its position and its length.
pub struct Index {
    pub words: Buffer,
    logs: usize,
}

/// The log, the position and the length of some batches that lie together.
pub type Extent = [u32; 3];

fn extent_at(words: &[u8], index: usize) -> Range<usize> {
    word(words, index)..word(words, index) + word(words, index + 1)
}

impl Index {
    pub fn new(logs: usize, extents: &[Extent]) -> Self {
        let mut next = vec![0; logs + 1];
        extents.iter().for_each(|&[log, ..]| next[log as usize] += 2);
        let (mut words, mut start) = (Buffer::with_capacity(4 * (logs + 1) + 8 * extents.len()), logs + 1);
        words.pad(4 * (logs + 1) + 8 * extents.len());
        for (log, next) in next.iter_mut().enumerate() {
            put_word(&mut words, log, start);
            start += std::mem::replace(next, start);
        }
        for &[log, at, len] in extents {
            let next = &mut next[log as usize];
            put_word(&mut words, *next, at as usize);
            put_word(&mut words, *next + 1, len as usize);
            *next += 2;
        }
        Self { words, logs }
    }

    pub fn extents(&self, log: usize) -> impl Iterator<Item = Range<usize>> {
        (word(&self.words, log)..word(&self.words, log + 1)).step_by(2).map(|at| extent_at(&self.words, at))
    }

    pub fn logs_of(&self, classes: u8) -> impl Iterator<Item = usize> {
        (0..self.logs).filter(move |&log| class_of(log) & classes != 0)
    }
}

/// A table in memory.
pub struct Image {
    pub table: Table,
    pub bytes: Buffer,
    pub index: Index,
}

impl Table {
    fn index(&self, store: &Store, file: &File) -> Result<Index> {
        let words = store.device.read(file, self.index_at, self.len - self.index_at)?;
        Ok(Index { words, logs: store.settings.logs })
    }

    pub fn load(&self, store: &Store) -> Result<Image> {
        let file = store.device.open(self.file)?;
        Ok(Image { table: *self, bytes: store.load(&file, self.index_at)?, index: self.index(store, &file)? })
    }

    /// Nothing of the index is in memory, so two reads of it come before the batches.
    pub fn read_log(&self, device: &Device, log: usize, mut take: impl FnMut(&[u8])) -> Result<()> {
        let file = device.open(self.file)?;
        let bounds = device.read(&file, self.index_at + 4 * log, 8)?;
        let count = word(&bounds, 1) - word(&bounds, 0);
        if count == 0 {
            return Ok(());
        }
        let words = device.read(&file, self.index_at + 4 * word(&bounds, 0), 4 * count)?;
        let extents: Vec<_> = (0..count).step_by(2).map(|at| extent_at(&words, at)).collect();
        for near in extents.chunk_by(|a, b| b.start - a.end <= GAP && a.start / MB == b.start / MB) {
            let start = near[0].start;
            let bytes = device.read(&file, start, near[near.len() - 1].end - start)?;
            near.iter().for_each(|extent| take(&bytes[extent.start - start..extent.end - start]));
        }
        Ok(())
    }

    /// Frees the blocks that hold nothing of these classes, and counts the holes.
    pub fn punch(&self, store: &Store, kept: u8) -> Result<usize> {
        let file = store.device.open(self.file)?;
        let index = self.index(store, &file)?;
        let mut live: Vec<_> = index.logs_of(kept).flat_map(|log| index.extents(log)).collect();
        live.push(self.index_at..self.len);
        live.sort_unstable_by_key(|extent| extent.start);
        let (mut from, mut holes) = (0, 0);
        for extent in live {
            let to = extent.start - extent.start % BLOCK;
            if from < to {
                let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
                fallocate(&file, flags, from as u64, (to - from) as u64)?;
                holes += 1;
            }
            from = extent.end.next_multiple_of(BLOCK);
        }
        store.device.sync(&file).map(|()| holes)
    }
}

/// Writes these classes' batches as runs: one for each class, unless the settings mix them.
pub fn write_runs(store: &Store, images: &[Image], classes: u8) -> Result<Vec<Table>> {
    let each = [crate::traffic::SHORT & classes, crate::traffic::LONG & classes];
    let sets = if store.settings.mixed { &[classes][..] } else { &each };
    sets.iter().filter(|&&set| set != 0).map(|&set| write_run(store, images, set)).collect()
}

/// One thread gathers while another writes, and the file is synced once.
fn write_run(store: &Store, images: &[Image], classes: u8) -> Result<Table> {
    let (number, size) = (store.next_run(), store.piece());
    let file = store.device.open(number)?;
    let (pieces, gathered) = mpsc::sync_channel::<Buffer>(2);
    let (index_at, len) = std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            gathered.into_iter().try_fold(0, |at, piece| {
                store.give_way();
                store.device.write(&file, at, &piece).map(|()| at + piece.len())
            })
        });
        let (mut piece, mut extents, mut at) = (Buffer::with_capacity(size), Vec::new(), 0);
        for log in images[0].index.logs_of(classes) {
            let start = at;
            for image in images {
                for mut rest in image.index.extents(log).map(|extent| &image.bytes[extent]) {
                    at += rest.len();
                    while let Some(part) = rest.split_off(..size - piece.len()) {
                        piece.push(part);
                        let _ = pieces.send(std::mem::replace(&mut piece, Buffer::with_capacity(size)));
                    }
                    piece.push(rest);
                }
            }
            extents.extend((at > start).then(|| [log, start, at - start].map(|it| it as u32)));
        }
        piece.pad(piece.len());
        // A writer that has failed takes no more, and joining it gives the error.
        let _ = pieces.send(piece);
        let _ = pieces.send(Index::new(store.settings.logs, &extents).words);
        drop(pieces);
        writer.join().unwrap().map(|len| (at.next_multiple_of(BLOCK), len))
    })?;
    store.device.sync(&file)?;
    let (origin, clock) = (images[0].table.origin, images[images.len() - 1].table.clock);
    Ok(Table { file: number, origin, clock, classes, is_run: true, index_at, len })
}
