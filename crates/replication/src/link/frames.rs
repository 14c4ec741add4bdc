//! A frame is all that one broker had to say to another in one turn: messages end to end, each `Append`
//! followed by its batch.

use bytes::{Buf, Bytes};
use shoal_base::{Batch, BatchError, BatchHeader, Frame};

use crate::message::Message;

/// Smaller batches are cheaper to copy than to share.
const SHARED_FROM: usize = 16 << 10;

#[derive(Default)]
pub struct FrameWriter {
    frame: Frame,
    tail: Vec<u8>,
}

impl FrameWriter {
    pub fn message(&mut self, message: &Message) {
        postcard::to_io(message, &mut self.tail).expect("a vector takes any message");
    }

    pub fn batch(&mut self, batch: &Batch) {
        if batch.len() < SHARED_FROM {
            self.tail.extend_from_slice(batch);
        } else {
            self.close_tail();
            self.frame.push(batch.bytes().clone());
        }
    }

    pub fn take(&mut self) -> Option<Frame> {
        self.close_tail();
        (!self.frame.is_empty()).then(|| std::mem::take(&mut self.frame))
    }

    fn close_tail(&mut self) {
        if !self.tail.is_empty() {
            let next = Vec::with_capacity(self.tail.len().next_power_of_two().clamp(256, SHARED_FROM));
            self.frame.push(std::mem::replace(&mut self.tail, next).into());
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
        if BatchHeader::read(&self.0)?.size() >= SHARED_FROM {
            return Ok(Batch::split_from(&mut self.0)?);
        }
        let batch = Batch::copy_from(&self.0)?;
        self.0.advance(batch.len());
        Ok(batch)
    }
}
