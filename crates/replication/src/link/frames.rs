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
/// A frame of this length takes no further message.
const FULL_FRAME: Threshold<usize> = threshold!("replication: bytes of a full frame", 8 << 20, 256);
/// A frame begins with room for twice the last, up to this. A longer one goes on in a new piece, which saves copying it.
const MOST_RESERVED: usize = 256 << 10;

#[derive(Default)]
pub struct FrameWriter {
    full: Vec<Frame>,
    frame: Frame,
    tail: Vec<u8>,
    last_tail_bytes: usize,
}

impl FrameWriter {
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

pub struct FrameReader(pub Bytes);

impl FrameReader {
    pub fn message(&mut self) -> Result<Option<Message>, BadFrame> {
        if self.0.is_empty() {
            return Ok(None);
        }
        let (message, rest) = postcard::take_from_bytes(&self.0)?;
        self.0.advance(self.0.len() - rest.len());
        Ok(Some(message))
    }

    pub fn batch(&mut self) -> Result<Batch, BadFrame> {
        let size = BatchHeader::read(&self.0)?.size();
        if size >= SHARED_FROM.get() || Store::copies_batch_of(size) {
            return Ok(Batch::split_from(&mut self.0)?);
        }
        let batch = Batch::copy_from(&self.0)?;
        self.0.advance(batch.len());
        Ok(batch)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_turn_that_says_more_than_a_frame_holds_makes_several() {
        let (mut writer, count) = (FrameWriter::default(), FULL_FRAME.get() / 4);
        (0..count).for_each(|_| writer.message(&Message::Dismissed(u64::MAX)));
        let mut read = 0;
        for frame in writer.take() {
            assert!(frame.len() < FULL_FRAME.get() + 100);
            let mut reader = FrameReader(frame.into_pieces().flatten().collect());
            read += std::iter::from_fn(|| reader.message().unwrap()).count();
        }
        assert_eq!(read, count);
    }
}
