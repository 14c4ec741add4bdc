//! Batches that lie side by side, so that handing them on costs the same however many they are.

use std::ops::Deref;
use std::{iter, mem};

use bytes::Bytes;

use crate::{Batch, BatchHeader, Offset};

/// To cut one means to walk its headers.
const PACK_BYTES: usize = 64 << 10;

/// One or more whole, verified batches of one log, in order. A batch without records is always alone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Batches {
    bytes: Bytes,
    end: Offset,
}

impl Batches {
    /// For bytes that were such batches, and have stayed in memory since. The last ends at `end`.
    pub fn of_verified(bytes: Bytes, end: Offset) -> Self {
        let batches = Self { bytes, end };
        debug_assert_eq!(batches.headers().last().map(BatchHeader::end_offset), Some(end));
        debug_assert!(batches.headers().count() == 1 || batches.headers().all(|it| it.record_count() != 0));
        batches
    }

    pub fn first(&self) -> BatchHeader<'_> {
        BatchHeader::of_verified(&self.bytes)
    }

    pub fn end_offset(&self) -> Offset {
        self.end
    }

    pub fn has_records(&self) -> bool {
        self.first().record_count() != 0
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    pub fn split(self) -> impl Iterator<Item = Batch> {
        let mut rest = self.bytes;
        iter::from_fn(move || {
            (!rest.is_empty()).then(|| Batch(rest.split_to(BatchHeader::of_verified(&rest).size())))
        })
    }

    /// The last must end after `offset`.
    pub fn ending_after(mut self, offset: Offset) -> Self {
        assert!(offset < self.end, "some batch remains");
        let passed = self.headers().take_while(|it| it.end_offset() <= offset).map(BatchHeader::size).sum();
        _ = self.bytes.split_to(passed);
        self
    }

    /// Those that end no later than `before` and fit in `max_bytes`, and the size of the next, if any is left.
    pub fn cut(mut self, before: Offset, max_bytes: usize) -> (Option<Self>, Option<usize>) {
        if self.end <= before && self.len() <= max_bytes {
            return (Some(self), None);
        }
        let (mut len, mut end) = (0, None);
        for header in self.headers() {
            if header.end_offset() > before || len + header.size() > max_bytes {
                break;
            }
            (len, end) = (len + header.size(), Some(header.end_offset()));
        }
        (end.map(|end| Self { bytes: self.bytes.split_to(len), end }), Some(self.first().size()))
    }

    /// Adds all but the hidden ones to `pieces`, without copying them. Returns the last batch, if that is hidden.
    pub fn hide(
        mut self,
        is_hidden: impl Fn(BatchHeader<'_>) -> bool,
        pieces: &mut Vec<Self>,
    ) -> Option<Batch> {
        let mut hidden = None;
        while !self.is_empty() {
            let kept = self.headers().take_while(|&header| !is_hidden(header));
            let (len, end) = kept.fold((0, 0), |(len, _), header| (len + header.size(), header.end_offset()));
            hidden = (len == 0).then(|| Batch(self.bytes.split_to(self.first().size())));
            pieces.extend((len > 0).then(|| Self { bytes: self.bytes.split_to(len), end }));
        }
        hidden
    }

    pub fn headers(&self) -> impl Iterator<Item = BatchHeader<'_>> {
        let mut rest = &self.bytes[..];
        iter::from_fn(move || {
            let header = (!rest.is_empty()).then(|| BatchHeader::of_verified(rest))?;
            rest = &rest[header.size()..];
            Some(header)
        })
    }
}

impl From<Batch> for Batches {
    fn from(batch: Batch) -> Self {
        Self { end: batch.header().end_offset(), bytes: batch.0 }
    }
}

impl Deref for Batches {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Takes batches in their log's order.
#[derive(Default)]
pub struct Packer {
    done: Vec<Batches>,
    open: Vec<u8>,
    end: Offset,
}

impl Packer {
    pub fn copy(&mut self, batch: &Batch) {
        let stands_alone = batch.header().record_count() == 0;
        if stands_alone {
            self.close();
        } else if self.open.len() + batch.len() > PACK_BYTES && !self.open.is_empty() {
            self.close();
            self.open.reserve_exact(PACK_BYTES);
        }
        self.open.extend_from_slice(batch);
        self.end = batch.header().end_offset();
        if stands_alone {
            self.close();
        }
    }

    pub fn share(&mut self, batch: Batch) {
        self.close();
        self.done.push(batch.into());
    }

    pub fn finish(mut self) -> Vec<Batches> {
        self.close();
        self.done
    }

    fn close(&mut self) {
        if !self.open.is_empty() {
            self.open.shrink_to(2 * self.open.len());
            self.done.push(Batches { bytes: mem::take(&mut self.open).into(), end: self.end });
        }
    }
}
