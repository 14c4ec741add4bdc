//! A frame is what one broker had to say to another in one turn: messages end to end, each `Append`
//! followed by its batch. A turn that says very much makes several.

use bytes::{Buf, Bytes};
use shoal_base::{Batch, BatchError, BatchHeader, Frame, Offset, Threshold, mark, prefetch_room, threshold};
use shoal_storage::Store;

use crate::message::{Message, Session};

/// Smaller batches are cheaper to copy than to share.
const SHARED_FROM: Threshold<usize> = threshold!("replication: bytes of a shared batch", 16 << 10, 256);
/// The receiver closes a link that brings a longer frame. It must hold the largest batch that a topic can
/// allow, on top of [`FULL_FRAME`].
pub const LARGEST_FRAME: usize = 128 << 20;
/// A frame of this length takes no further message. Its receiver then checks it while it is in the cache, and keeps a
/// large batch without copying it.
const FULL_FRAME: Threshold<usize> = threshold!("replication: bytes of a full frame", 512 << 10, 256);
/// A frame begins with room for twice the last, up to this. A longer one goes on in a new piece, which saves copying it.
const MOST_RESERVED: usize = 256 << 10;
/// A batch that shares its frame keeps all of that alive, and a log's tail counts only the batch.
const MOST_HELD_TO_COUNTED: usize = 4;
/// A short frame may itself share all that one read has brought.
const LEAST_ALLOCATION: usize = 256 << 10;

#[derive(Default)]
pub struct FrameWriter {
    full: Vec<Frame>,
    frame: Frame,
    tail: Vec<u8>,
    last_tail_bytes: usize,
}

/// Whether two frames of one turn may leave as one.
pub fn is_joinable(first: &Frame, second: &Frame) -> bool {
    first.len() + second.len() <= FULL_FRAME.get()
}

impl FrameWriter {
    pub fn alone(message: &Message) -> Frame {
        Bytes::from(shoal_base::encode(message)).into()
    }

    pub fn message(&mut self, message: &Message) {
        if self.frame.len() + self.tail.len() >= FULL_FRAME.get() {
            self.close_tail();
            self.full.push(std::mem::take(&mut self.frame));
        } else if self.tail.len() + 2 * SHARED_FROM.get() > MOST_RESERVED {
            self.close_tail();
        }
        if self.tail.is_empty() {
            self.tail.reserve((2 * self.last_tail_bytes).clamp(256, MOST_RESERVED));
        }
        shoal_base::encode_onto(&mut self.tail, message);
    }

    pub fn batch(&mut self, batch: &Batch) {
        if batch.len() < SHARED_FROM.get() {
            self.tail.extend_from_slice(batch);
            prefetch_room(&self.tail);
        } else {
            self.close_tail();
            mark!("replication: a large batch is sent without a copy");
            self.frame.push(batch.bytes().clone());
        }
    }

    pub fn take(&mut self) -> impl Iterator<Item = Frame> {
        self.close_tail();
        let last = (!self.frame.is_empty()).then(|| std::mem::take(&mut self.frame));
        self.full.drain(..).chain(last)
    }

    fn close_tail(&mut self) {
        if !self.tail.is_empty() {
            self.last_tail_bytes = self.tail.len();
            self.frame.push(std::mem::take(&mut self.tail).into());
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum BadFrame {
    #[error(transparent)]
    Message(#[from] postcard::Error),
    #[error(transparent)]
    Batch(#[from] BatchError),
    #[error("{0}")]
    Protocol(&'static str),
}

pub struct Append {
    pub session: Session,
    pub high_watermark: Offset,
    pub is_point: bool,
    pub batch: Batch,
}

pub struct FrameReader {
    rest: Bytes,
    /// The size from which a batch may keep the frame's memory alive.
    shared_from: usize,
}

impl FrameReader {
    pub fn new(frame: Bytes) -> Self {
        Self::of_section(frame.len(), frame)
    }

    pub fn of_section(frame_bytes: usize, section: Bytes) -> Self {
        Self { shared_from: frame_bytes.max(LEAST_ALLOCATION) / MOST_HELD_TO_COUNTED, rest: section }
    }

    pub fn message(&mut self) -> Result<Option<Message>, BadFrame> {
        if self.rest.is_empty() {
            return Ok(None);
        }
        let (message, rest) = postcard::take_from_bytes(&self.rest)?;
        self.rest.advance(self.rest.len() - rest.len());
        Ok(Some(message))
    }

    pub fn batch(&mut self) -> Result<Batch, BadFrame> {
        let size = BatchHeader::read(&self.rest)?.size();
        if size >= self.shared_from || Store::copies_batch_of(size) {
            return Ok(Batch::split_from(&mut self.rest)?);
        }
        let batch = Batch::copy_from(&self.rest)?;
        self.rest.advance(batch.len());
        Ok(batch)
    }
}

#[cfg(test)]
mod tests {
    use shoal_base::{LeaderEpoch, NewBatch};

    use super::*;

    #[test]
    fn only_a_batch_that_is_much_of_its_frame_keeps_that_alive() {
        let batch = |size| NewBatch::wrap(&vec![0; size], 1, 0, None).place(0, LeaderEpoch(0)).to_vec();
        let frame = Bytes::from([16_400, 200_000, 1 << 20].map(batch).concat());
        let mut reader = FrameReader::new(frame.clone());
        let are_shared = [(); 3].map(|()| frame.as_ptr_range().contains(&reader.batch().unwrap().as_ptr()));
        assert_eq!(are_shared, [false, false, true]);
    }

    #[test]
    fn a_turn_that_says_more_than_a_frame_holds_makes_several() {
        let (mut writer, count) = (FrameWriter::default(), FULL_FRAME.get() / 4);
        (0..count).for_each(|_| writer.message(&Message::Dismissed(u64::MAX)));
        let mut read = 0;
        for frame in writer.take() {
            assert!(frame.len() < FULL_FRAME.get() + 100);
            let mut reader = FrameReader::new(frame.into_pieces().flatten().collect());
            read += std::iter::from_fn(|| reader.message().unwrap()).count();
        }
        assert_eq!(read, count);
    }
}
