//! The log that writers wait for: frames of all logs' batches, each synced, in files of 64 MB. Both layouts have it.

use std::fs::{self, File};
use std::io::Result;

use crate::device::{BLOCK, Buffer, MB};
use crate::store::Store;
use crate::table::{Extent, Image, Index, Table};
use crate::traffic::{BOTH, FRAME_HEADER, batches, put_word, word};

pub const FILE: usize = 64 * MB;

/// A file that takes no more frames, and every log's end at its end.
pub struct Closed {
    pub number: usize,
    len: usize,
    pub clock: usize,
    extents: Vec<Extent>,
    /// Empty, unless the layout sorts from memory.
    bytes: Buffer,
    pub ends: Vec<usize>,
}

impl Closed {
    pub fn into_image(self) -> Image {
        let (index, Self { number, len, clock, .. }) = (Index::new(self.ends.len(), &self.extents), &self);
        let (file, index_at, len, clock) = (*number, *len, len + index.words.len(), *clock);
        let table = Table { file, origin: file, clock, classes: BOTH, is_run: false, index_at, len };
        Image { table, bytes: self.bytes, index }
    }
}

pub struct SharedLog<'a> {
    store: &'a Store,
    file: Option<File>,
    pub open: Closed,
}

impl<'a> SharedLog<'a> {
    pub fn at(store: &'a Store, number: usize, clock: usize, ends: Vec<usize>) -> Self {
        let bytes = Buffer::with_capacity(if store.settings.sorts_from_memory() { FILE } else { 0 });
        Self { store, file: None, open: Closed { number, len: 0, clock, extents: Vec::new(), bytes, ends } }
    }

    pub fn has_room_for(&self, frame: &[u8]) -> bool {
        self.open.len + frame.len() <= FILE
    }

    pub fn close(&mut self) -> Closed {
        let next = Self::at(self.store, self.open.number + 1, self.open.clock, self.open.ends.clone());
        std::mem::replace(self, next).open
    }

    /// Returns once the frame is durable.
    pub fn append(&mut self, frame: &mut [u8]) -> Result<()> {
        let (device, number) = (&self.store.device, self.open.number);
        if self.file.is_none() {
            if let Some(spare) = self.store.spares.lock().unwrap().pop() {
                fs::rename(device.path(format!("spare-{spare}")), device.path(number))?;
            }
            self.file = Some(device.open(number)?);
            device.sync_folder()?;
        }
        let file = self.file.as_ref().unwrap();
        put_word(frame, 0, number);
        device.write(file, self.open.len, frame)?;
        device.sync(file)?;
        self.note(frame);
        Ok(())
    }

    fn note(&mut self, frame: &[u8]) {
        let (open, mut at) = (&mut self.open, FRAME_HEADER);
        for batch in batches(&frame[FRAME_HEADER..word(frame, 1)]) {
            assert_eq!(batch.number(), open.ends[batch.log()]);
            open.ends[batch.log()] += 1;
            open.extents.push([batch.log(), open.len + at, batch.0.len()].map(|it| it as u32));
            at += batch.0.len();
        }
        (open.len, open.clock) = (open.len + frame.len(), open.clock + at - FRAME_HEADER);
        if self.store.settings.sorts_from_memory() {
            open.bytes.push(frame);
        }
    }

    /// Reads and checks the open file's frames, if it exists. Those of a file's earlier use have another number.
    pub fn replay(&mut self) -> Result<bool> {
        let Ok(size) = fs::metadata(self.store.device.path(self.open.number)).map(|it| it.len()) else {
            return Ok(false);
        };
        let bytes = self.store.load(&self.store.device.open(self.open.number)?, size as usize)?;
        while self.open.len < bytes.len() && word(&bytes[self.open.len..], 0) == self.open.number {
            let frame = &bytes[self.open.len..];
            batches(&frame[FRAME_HEADER..word(frame, 1)]).for_each(|batch| batch.verify());
            self.note(&frame[..word(frame, 1).next_multiple_of(BLOCK)]);
        }
        Ok(true)
    }
}
