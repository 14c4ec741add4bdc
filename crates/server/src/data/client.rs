//! A client's socket as the scheduler sees it, whether that is here or lent to a socket thread.

use std::mem;
use std::net::{IpAddr, SocketAddr};

use shoal_base::Moment;
use shoal_node::Socket;

use super::connection::Connection;
use crate::net::{Slot, Stream};

pub struct Client {
    pub connection: Slot<Connection>,
    /// What the connection held, and had yet to write, when it was last lent.
    lent_bytes: usize,
    lent_unwritten_bytes: usize,
    pub address: SocketAddr,
    pub moved_at: Moment,
    /// The pool took long over its last request.
    pub was_costly: bool,
    /// It is on the list of those that this turn will write to.
    is_listed: bool,
}

impl Client {
    pub fn new(now: Moment, stream: Stream, address: SocketAddr) -> Self {
        Self {
            connection: Slot::new(Connection::new(stream)),
            lent_bytes: 0,
            lent_unwritten_bytes: 0,
            address,
            moved_at: now,
            was_costly: false,
            is_listed: false,
        }
    }

    pub fn lend(&mut self) -> Connection {
        let connection = self.connection.lend();
        self.lent_bytes = connection.held_bytes();
        self.lent_unwritten_bytes = connection.framed.unwritten_bytes();
        connection
    }

    pub fn take_back(&mut self, now: Moment, connection: Connection) {
        if connection.framed.unwritten_bytes() < self.lent_unwritten_bytes {
            self.moved_at = now;
        }
        self.connection.take_back(connection);
    }

    pub fn bytes_to_write(&self) -> Option<usize> {
        self.connection.get()?.framed.bytes_to_write()
    }

    /// Whether it must now be put on the list of those to be flushed. It says so once for each flush.
    pub fn must_be_listed(&mut self) -> bool {
        self.bytes_to_write().is_some() && !mem::replace(&mut self.is_listed, true)
    }

    pub fn flush(&mut self, now: Moment) {
        self.is_listed = false;
        let Some(Connection { framed, .. }) = self.connection.get_mut() else { return };
        let unwritten = framed.unwritten_bytes();
        framed.flush();
        if framed.unwritten_bytes() < unwritten {
            self.moved_at = now;
        }
    }
}

impl Socket for Client {
    fn address(&self) -> IpAddr {
        self.address.ip()
    }

    fn has_input(&self) -> bool {
        self.connection.get().is_some_and(|here| here.framed.stream.is_readable() || here.has_request())
    }

    fn is_lent(&self) -> bool {
        self.connection.get().is_none()
    }

    fn has_hung_up(&self) -> bool {
        self.connection.get().is_some_and(|here| here.framed.stream.has_hung_up())
    }

    fn is_broken(&self) -> bool {
        self.connection.get().is_some_and(|here| here.framed.stream.is_broken())
    }

    fn is_acknowledged(&self) -> bool {
        self.unwritten_bytes() == 0
            && self.connection.get().is_some_and(|here| here.framed.stream.is_acknowledged())
    }

    fn unwritten_bytes(&self) -> usize {
        let sent =
            self.connection.get().map_or(self.lent_unwritten_bytes, |here| here.framed.unwritten_bytes());
        sent + self.connection.unsent_bytes()
    }

    fn held_bytes(&self) -> usize {
        self.connection.get().map_or(self.lent_bytes, Connection::held_bytes) + self.connection.unsent_bytes()
    }

    fn moved_at(&self) -> Moment {
        self.moved_at
    }
}
