//! A broker's end of a client's connection, which is a few queues.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use shoal_base::Frame;
use shoal_node::clients::{Ahead, Transport};
use shoal_node::{ConnectionId, Expected, Incoming, Request};

use crate::promise::broken;

pub struct Asked {
    pub frame: Bytes,
    /// It stands for a request that takes long to parse.
    pub is_costly: bool,
}

/// What the kernel has of a connection, whichever thread reads it.
#[derive(Default)]
pub struct Kernel {
    pub unread: VecDeque<Asked>,
    pub has_hung_up: bool,
    /// The broker has shut it for writing.
    pub is_shut: bool,
    /// The probes that the client has yet to acknowledge.
    pub probes: usize,
    /// The client has committed offsets in the version that only KafkaJS uses. Any other breaks on a frame that answers nothing.
    pub is_kafkajs: bool,
    /// The correlation id of each request that has arrived and is unanswered, oldest first.
    pub unanswered: VecDeque<Bytes>,
    /// The correlation id of each answer that is still on its way here, oldest first.
    pub unsent: VecDeque<Bytes>,
}

/// What all of a broker's threads have written, and the network has yet to take.
pub type Written = Rc<RefCell<Vec<(ConnectionId, Sent)>>>;

pub enum Sent {
    Reply(Bytes),
    /// The client sees a close, but what it sends can still be read.
    Shutdown,
    Close,
    Reset,
}

pub struct Queues {
    id: ConnectionId,
    kernel: Rc<RefCell<Kernel>>,
    written: Written,
    read: VecDeque<Asked>,
    unwritten: Vec<Bytes>,
    resets_on_close: bool,
}

impl Queues {
    pub fn new(id: ConnectionId, kernel: Rc<RefCell<Kernel>>, written: Written) -> Self {
        Self { id, kernel, written, read: VecDeque::new(), unwritten: Vec::new(), resets_on_close: false }
    }
}

impl Drop for Queues {
    fn drop(&mut self) {
        self.written
            .borrow_mut()
            .push((self.id, if self.resets_on_close { Sent::Reset } else { Sent::Close }));
    }
}

impl Transport for Queues {
    type Registry = ();
    type Scratch = ();

    fn register(&mut self, (): &(), _: ConnectionId) {}

    fn deregister(&mut self, (): &()) {}

    fn read(&mut self, (): &mut (), _: usize) -> io::Result<()> {
        let mut kernel = self.kernel.borrow_mut();
        if kernel.unread.is_empty() {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        self.read.append(&mut kernel.unread);
        Ok(())
    }

    /// The only error is the end of the stream, which every later read finds again.
    fn fail(&mut self, why: io::Error) {
        assert!(self.has_hung_up(), "a socket was read in vain: {why}");
    }

    fn take(&mut self, expected: Expected, _: Duration) -> io::Result<Option<Incoming>> {
        let Some(Asked { frame, is_costly }) = self.read.pop_front() else { return Ok(None) };
        if is_costly && expected == Expected::AnyRequest {
            return Ok(Some(Incoming::Costly(frame)));
        }
        let request = Request::parse_as(expected, frame);
        Ok(Some(Incoming::Request(request.map_err(io::Error::other)?)))
    }

    fn parse_ahead(&mut self, _: Duration) -> Ahead {
        match self.read.front() {
            None => Ahead::Incomplete,
            Some(Asked { frame, .. }) if !Request::is_frame_about_records(frame) => Ahead::NotOurs,
            Some(Asked { is_costly: true, .. }) => Ahead::TooCostly,
            Some(Asked { frame, .. }) => Request::parse(frame.clone())
                .inspect(|_| _ = self.read.pop_front())
                .map_or(Ahead::NotOurs, Ahead::Request),
        }
    }

    /// A probe's byte belongs to a length, which no frame has here. A segment of its own stands for it, and for KafkaJS's whole frame.
    fn send(&mut self, frame: Frame) {
        let is_kafkajs = self.kernel.borrow().is_kafkajs;
        let is_answer =
            |reply: &Bytes| !(reply.is_empty() || is_kafkajs && reply == shoal_api::ANSWER_TO_NOTHING);
        self.unwritten.extend(Some(frame.to_bytes()).filter(is_answer));
    }

    fn send_own_answer(&mut self, frame: Frame) {
        {
            let Kernel { unanswered, unsent, .. } = &mut *self.kernel.borrow_mut();
            let Some(asked) = unanswered.pop_front() else {
                broken!(AnswerOrder, "an I/O thread gave an answer that nobody had asked for");
            };
            unsent.push_back(asked);
        }
        self.send(frame);
    }

    fn send_bytes(&mut self, bytes: &[u8]) {
        let (length, reply) = bytes.split_first_chunk().expect("a reply follows its length");
        assert_eq!(u32::from_be_bytes(*length) as usize, reply.len());
        self.unwritten.push(Bytes::copy_from_slice(reply));
    }

    fn flush(&mut self) {
        for reply in self.unwritten.drain(..) {
            if self.kernel.borrow_mut().unsent.pop_front().is_none_or(|next| !reply.starts_with(&next)) {
                broken!(AnswerOrder, "an answer was lost, repeated or overtaken between a broker's threads");
            }
            if !self.kernel.borrow().is_shut {
                self.written.borrow_mut().push((self.id, Sent::Reply(reply)));
            }
        }
    }

    fn shut(&mut self, _: std::net::Shutdown) {
        self.flush();
        if !std::mem::replace(&mut self.kernel.borrow_mut().is_shut, true) {
            self.written.borrow_mut().push((self.id, Sent::Shutdown));
        }
    }

    fn reset_on_close(&mut self) {
        self.resets_on_close = true;
    }

    fn is_sound(&self) -> bool {
        !self.has_hung_up()
    }

    fn has_frame(&self) -> bool {
        !self.read.is_empty()
    }

    fn bytes_to_write(&self) -> Option<usize> {
        Some(self.unwritten_bytes()).filter(|&bytes| bytes > 0)
    }

    fn has_input(&self) -> bool {
        self.has_hung_up() || self.has_frame() || !self.kernel.borrow().unread.is_empty()
    }

    fn has_hung_up(&self) -> bool {
        self.kernel.borrow().has_hung_up
    }

    fn is_broken(&self) -> bool {
        false
    }

    fn is_acknowledged(&self) -> bool {
        self.kernel.borrow().probes == 0
    }

    fn unwritten_bytes(&self) -> usize {
        self.unwritten.iter().map(Bytes::len).sum()
    }

    fn held_bytes(&self) -> usize {
        self.unwritten_bytes() + self.read.iter().map(|asked| asked.frame.len()).sum::<usize>()
    }
}
