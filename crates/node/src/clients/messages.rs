//! What the data thread and an I/O thread say to each other about clients. Each sends all of a turn at once.

use std::time::Duration;

use shoal_api::{FromBorrower, ToBorrower};
use shoal_base::Frame;

use super::Transport;
use crate::{ConnectionId, Request, TenantId};

const SHORT_REPLY_BYTES: usize = 4096;

/// They are carried out in order, so a recall comes after all that was sent before it.
pub struct Orders<T> {
    pub(super) list: Vec<Order<T>>,
    /// Those of every [`Order::ShortReply`], end to end.
    pub(super) bytes: Vec<u8>,
    /// These come after the list, so that no session of a connection that is being closed gets another record.
    pub(super) for_sessions: Vec<ToBorrower>,
}

pub enum Order<T> {
    /// With its [count of requests](shoal_api::Seat::requests).
    Adopt(ConnectionId, TenantId, u32, Box<T>),
    /// So many bytes. They are copied, since memory that another thread frees costs both more than that.
    ShortReply(ConnectionId, usize),
    Reply(ConnectionId, Box<Frame>),
    /// All its requests have gone in, so a connection that has [paused](Reading::Paused) may be read again.
    Resume(ConnectionId),
    Recall(ConnectionId),
}

impl<T> Default for Orders<T> {
    fn default() -> Self {
        Self { list: Vec::new(), bytes: Vec::new(), for_sessions: Vec::new() }
    }
}

impl<T> Orders<T> {
    pub fn is_empty(&self) -> bool {
        self.list.is_empty() && self.for_sessions.is_empty()
    }

    pub(crate) fn add_for_sessions(&mut self, message: ToBorrower) {
        self.for_sessions.push(message);
    }

    /// Leaves room for as many.
    pub fn take(&mut self) -> Self {
        let (list, bytes) = (Vec::with_capacity(self.list.len()), Vec::with_capacity(self.bytes.len()));
        std::mem::replace(self, Self { list, bytes, for_sessions: Vec::new() })
    }

    /// Returns what the frame adds to [`Status::received`].
    pub(super) fn reply(&mut self, id: ConnectionId, frame: Frame) -> usize {
        let bytes = frame.prefix_bytes().len() + frame.len();
        if bytes < SHORT_REPLY_BYTES {
            self.bytes.extend_from_slice(&(frame.len() as u32).to_be_bytes()[frame.prefix_bytes()]);
            frame.pieces().iter().for_each(|piece| self.bytes.extend_from_slice(piece));
            self.list.push(Order::ShortReply(id, bytes));
        } else {
            self.list.push(Order::Reply(id, Box::new(frame)));
        }
        bytes
    }
}

/// A connection is handed back after all else that is said of it.
pub struct Reports<T> {
    /// Each with how many of `requests` are its own.
    pub(super) clients: Vec<(ConnectionId, Status, usize)>,
    pub(super) requests: Vec<Request>,
    pub(super) returned: Vec<(ConnectionId, Box<T>)>,
    pub(super) of_sessions: Option<Box<FromBorrower>>,
}

impl<T> Default for Reports<T> {
    fn default() -> Self {
        Self { clients: Vec::new(), requests: Vec::new(), returned: Vec::new(), of_sessions: None }
    }
}

impl<T> Reports<T> {
    pub fn is_empty(&self) -> bool {
        self.clients.is_empty() && self.returned.is_empty() && self.of_sessions.is_none()
    }
}

/// Of a client's connection. It is sent after each read, and after a write only if much was waiting.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Status {
    pub reading: Reading,
    /// All the bytes of replies that the thread has been given for it.
    pub received: u64,
    pub unwritten_bytes: usize,
    pub held_bytes: usize,
    /// Since the last status.
    pub parse_time: Duration,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Reading {
    #[default]
    On,
    /// It has used up what may be read ahead.
    Paused,
    /// What is next is for the data thread, which should recall it.
    Stopped,
    /// The same, because its next request takes long to parse.
    TooCostly,
}

impl Status {
    pub fn of(connection: &impl Transport) -> Self {
        let (unwritten_bytes, held_bytes) = (connection.unwritten_bytes(), connection.held_bytes());
        Self { unwritten_bytes, held_bytes, ..Self::default() }
    }
}
