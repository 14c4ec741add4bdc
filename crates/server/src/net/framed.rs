//! A stream that carries frames both ways.

use std::io;

use bytes::Bytes;
use shoal_base::Frame;

use super::Stream;
use super::inbox::Inbox;
use super::outbox::Outbox;

/// Where all of a thread's sockets are read into, so that no connection needs a buffer of its own.
/// Its size is what one read can take, and so also the measure of fairness.
pub struct Scratch(Box<[u8]>);

impl Default for Scratch {
    fn default() -> Self {
        Self(vec![0; 256 << 10].into())
    }
}

pub struct Framed {
    pub stream: Stream,
    inbox: Inbox,
    outbox: Outbox,
    /// A frame that announces no more than this gets its memory before it has arrived. It is zero but for brokers.
    pub believed_bytes: usize,
}

impl Framed {
    pub fn new(stream: Stream) -> Self {
        Self { stream, inbox: Inbox::default(), outbox: Outbox::default(), believed_bytes: 0 }
    }

    /// Reads once, and says how much that brought.
    pub fn fill(&mut self, Scratch(scratch): &mut Scratch, most: usize) -> io::Result<usize> {
        let most = most.min(scratch.len());
        if let Some((missing, buffer)) = self.inbox.long_frame(self.believed_bytes) {
            let most = most.min(missing).min(buffer.capacity() - buffer.len());
            return self.stream.append_to(buffer, &mut scratch[..most]);
        }
        let count = self.stream.read(&mut scratch[..most])?;
        self.inbox.extend(&scratch[..count], self.believed_bytes);
        Ok(count)
    }

    pub fn next_frame(&mut self, max_bytes: usize) -> io::Result<Option<Bytes>> {
        self.inbox.next_frame(max_bytes)
    }

    pub fn peek_frame(&self) -> Option<&[u8]> {
        self.inbox.peek_frame()
    }

    /// Drops what [`Self::peek_frame`] gave.
    pub fn skip_frame(&mut self) {
        self.inbox.skip_frame();
    }

    /// The length of the next frame, which need not have arrived.
    pub fn announced(&self) -> Option<usize> {
        self.inbox.announced()
    }

    /// What has arrived of the next frame, and its length.
    pub fn head(&self) -> Option<(&[u8], usize)> {
        self.inbox.head()
    }

    /// How much of the next frame has not arrived.
    pub fn missing_bytes(&self) -> Option<usize> {
        Some((super::LENGTH_BYTES + self.announced()?).saturating_sub(self.inbox.len()))
    }

    /// For a reader that has taken all whole frames by [`Self::skip_frame`].
    pub fn let_go_of_past_frames(&mut self) {
        self.inbox.unshare();
    }

    pub fn has_frame(&self) -> bool {
        self.inbox.has_frame()
    }

    /// Only queues the frame.
    pub fn send(&mut self, frame: Frame) {
        self.outbox.push_frame(frame);
    }

    /// The same for a short one that has its length before it.
    pub fn send_bytes(&mut self, bytes: &[u8]) {
        self.outbox.push_bytes(bytes);
    }

    pub fn flush(&mut self) {
        self.stream.flush();
        self.outbox.flush(&mut self.stream);
    }

    /// The memory that its buffers keep alive, in either direction.
    pub fn held_bytes(&self) -> usize {
        self.inbox.len()
            + self.stream.unread_bytes()
            + self.outbox.held_bytes()
            + self.stream.unwritten_bytes()
    }

    pub fn unwritten_bytes(&self) -> usize {
        self.outbox.len() + self.stream.unwritten_bytes()
    }

    /// What `flush` would try to write, if anything.
    pub fn bytes_to_write(&self) -> Option<usize> {
        Some(self.unwritten_bytes()).filter(|&bytes| bytes > 0 && self.stream.is_writable())
    }
}
