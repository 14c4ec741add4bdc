//! What the data thread and an I/O thread say to each other. Each sends all of a turn at once.

use std::time::Duration;

use shoal_base::Frame;
use shoal_node::{ConnectionId, LinkId, Request, TenantId};

use crate::data::connection::Connection;
use crate::net::{COPY_BELOW_BYTES, length_prefix};
use crate::peer::{Arrival, Channel};

/// They are carried out in order, so a recall comes after all that was sent before it.
#[derive(Default)]
pub struct Orders {
    pub list: Vec<Order>,
    /// Those of every [`Order::ShortReply`], end to end.
    pub bytes: Vec<u8>,
    /// For how long the thread may let work gather.
    pub pace: Duration,
}

pub enum Order {
    AdoptClient(ConnectionId, TenantId, Box<Connection>),
    /// So many bytes. They are copied, since memory that another thread frees costs both more than that.
    ShortReply(ConnectionId, usize),
    Reply(ConnectionId, Box<Frame>),
    /// All its requests have gone in, so a connection that has [paused](Reading::Paused) may be read again.
    Resume(ConnectionId),
    RecallClient(ConnectionId),
    AdoptLink(LinkId, Box<Channel>),
    Send(LinkId, Box<Frame>),
    RecallLink(LinkId),
}

impl Orders {
    /// Returns what the frame adds to [`Status::received`].
    pub fn reply(&mut self, id: ConnectionId, frame: Frame) -> usize {
        let prefix = &length_prefix(frame.len())[frame.prefix_bytes()];
        let bytes = prefix.len() + frame.len();
        if bytes < COPY_BELOW_BYTES {
            self.bytes.extend_from_slice(prefix);
            frame.pieces().iter().for_each(|piece| self.bytes.extend_from_slice(piece));
            self.list.push(Order::ShortReply(id, bytes));
        } else {
            self.list.push(Order::Reply(id, Box::new(frame)));
        }
        bytes
    }
}

/// A connection is handed back after all else that is said of it.
#[derive(Default)]
pub struct Reports {
    /// Each with how many of `requests` are its own.
    pub clients: Vec<(ConnectionId, Status, usize)>,
    pub requests: Vec<Request>,
    pub returned_clients: Vec<(ConnectionId, Box<Connection>)>,
    pub links: Vec<(LinkId, Arrival)>,
    /// Those on which more of a frame has come, but not all.
    pub progressed: Vec<LinkId>,
    pub returned_links: Vec<(LinkId, Box<Channel>)>,
}

impl Reports {
    pub fn is_empty(&self) -> bool {
        self.clients.is_empty()
            && self.returned_clients.is_empty()
            && self.links.is_empty()
            && self.progressed.is_empty()
            && self.returned_links.is_empty()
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
    pub fn of(connection: &Connection) -> Self {
        let (unwritten_bytes, held_bytes) =
            (connection.framed.unwritten_bytes(), connection.framed.held_bytes());
        Self { unwritten_bytes, held_bytes, ..Self::default() }
    }
}
