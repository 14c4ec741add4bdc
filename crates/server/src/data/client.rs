//! One client's connection, and the rule for when its next request may go in.
//!
//! Produce requests overlap, so that their syncs do. Any other request goes in alone, once all
//! before it are answered and mostly written: a client that does not read holds at most one large reply.
//! While a request waits nothing more is read, and TCP pushes back on the client.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::mem;
use std::net::SocketAddr;
use std::time::Duration;

use shoal_base::{Frame, Moment};
use shoal_node::{AccountId, Admission, ConnectionId, Request};

use super::connection::Connection;
use super::parser::Parser;
use crate::clock;
use crate::net::{Lend, Readiness, Scratch, Slot, Stream, Task};

const MAX_UNWRITTEN_BYTES: usize = 64 << 10;
/// Of one client's unanswered produce requests.
const MAX_PRODUCING_BYTES: usize = 16 << 20;

/// Why a client has no further request for now.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Pause {
    /// Until its socket has news, it is sent a reply, or another thread is done with it or its request.
    Event,
    /// Until the next turn: it has had its one read, or its time.
    Turn,
    /// Until it is called from the line of producers.
    Room,
}

/// The broker's [`Admission`], as one client meets it.
pub struct Gate<'a> {
    pub admission: &'a mut Admission,
    pub id: ConnectionId,
    pub account: AccountId,
}

pub struct Client {
    connection: Slot<Connection>,
    /// What the connection held, and had yet to write, when it was last lent.
    lent_bytes: usize,
    lent_unwritten_bytes: usize,
    pub parser: Parser,
    pub address: SocketAddr,
    /// It has yet to log in, and may ask nothing else.
    pub stranger: bool,
    /// The memory of each of its unanswered produce requests, oldest first.
    producing: VecDeque<usize>,
    producing_bytes: usize,
    /// Its last request was a write that wanted an answer, so what is unread probably is too.
    awaits_writes: bool,
    /// The memory of the unanswered request that went in alone.
    alone: Option<usize>,
    /// When bytes last moved either way.
    pub moved_at: Moment,
}

impl Client {
    pub fn new(now: Moment, stream: Stream, address: SocketAddr, stranger: bool) -> Self {
        Self {
            connection: Slot::new(Connection::new(stream)),
            lent_bytes: 0,
            lent_unwritten_bytes: 0,
            parser: Parser::default(),
            address,
            stranger,
            producing: VecDeque::new(),
            producing_bytes: 0,
            awaits_writes: false,
            alone: None,
            moved_at: now,
        }
    }

    pub fn note(&mut self, readiness: Readiness) {
        self.connection.note(readiness);
    }

    /// What a socket thread could do for it. A stranger's requests are never parsed ahead, since what may follow
    /// one depends on its answer.
    pub fn task(&self, id: u64, lend: Lend, may_read: bool) -> Option<Task> {
        let connection = self.connection.get()?;
        let to_read =
            connection.bytes_to_read().filter(|_| may_read && !self.stranger && self.parser.is_at_ease());
        lend.task(id, to_read, connection.framed.bytes_to_write())
    }

    pub fn lend(&mut self) -> Box<Connection> {
        let connection = self.connection.lend();
        self.lent_bytes = connection.held_bytes();
        self.lent_unwritten_bytes = connection.framed.unwritten_bytes();
        connection
    }

    pub fn is_lent(&self) -> bool {
        self.connection.get().is_none()
    }

    pub fn take_back(&mut self, now: Moment, connection: Box<Connection>) {
        if connection.has_read || connection.framed.unwritten_bytes() < self.lent_unwritten_bytes {
            self.moved_at = now;
        }
        self.connection.take_back(connection);
    }

    /// How long socket threads have parsed for it since this was last asked.
    pub fn take_time_ahead(&mut self) -> Duration {
        self.connection.get_mut().map_or(Duration::ZERO, |connection| mem::take(&mut connection.time_ahead))
    }

    /// Reads at most once and hands over what may go in, starting no request after `until`. After an error the
    /// connection must be closed.
    pub fn serve(
        &mut self,
        now: Moment,
        scratch: &mut Scratch,
        Gate { admission, id, account }: Gate<'_>,
        until: Moment,
        mut take: impl FnMut(Request),
    ) -> io::Result<Pause> {
        let Some(connection) = self.connection.get_mut() else { return Ok(Pause::Event) };
        let mut has_read = mem::take(&mut connection.has_read);
        loop {
            let connection = self.connection.get_mut().expect("it is not lent");
            let stream = &connection.framed.stream;
            // Nobody is left to hear the answer. Produce requests, though, may want none.
            let has_hung_up = stream.has_hung_up();
            if stream.is_broken() || has_hung_up && (self.alone.is_some() || self.awaits_writes) {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            // What may follow depends on the answer.
            if self.stranger && self.alone.is_some() {
                return Ok(Pause::Event);
            }
            let Some(request) = connection.next_request(self.stranger, &mut self.parser)? else {
                if !connection.framed.stream.is_readable() || self.parser.is_waiting() {
                    return Ok(Pause::Event);
                } else if has_read {
                    return Ok(Pause::Turn);
                } else if admission.holds_unread(id) {
                    return Ok(Pause::Room);
                }
                connection.fill(scratch)?;
                (self.moved_at, has_read) = (now, true);
                continue;
            };
            let has_more = connection.has_request();
            self.awaits_writes = request.is_awaited_write();
            if has_hung_up && self.awaits_writes {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            let pause = if self.holds_back(&request) {
                Some(Pause::Event)
            } else {
                let must_wait = request.pipelines() && !admission.offer(now, id, account, request.memory());
                must_wait.then_some(Pause::Room)
            };
            if let Some(pause) = pause {
                self.connection.get_mut().expect("it is not lent").put_back(request);
                return Ok(pause);
            }
            if request.pipelines() {
                self.producing.push_back(request.memory());
                self.producing_bytes += request.memory();
            } else {
                self.alone = Some(request.memory());
            }
            take(request);
            if has_more && clock::moment() >= until {
                return Ok(Pause::Turn);
            }
        }
    }

    /// For the oldest unanswered request. An empty frame answers it without a word.
    pub fn reply(&mut self, frame: Frame) {
        if self.alone.take().is_none() {
            self.producing_bytes -= self.producing.pop_front().expect("one reply to each request");
        }
        if !frame.is_empty() {
            self.connection.send(frame);
        }
    }

    pub fn flush(&mut self, now: Moment) {
        let Some(Connection { framed, .. }) = self.connection.get_mut() else { return };
        let unwritten = framed.unwritten_bytes();
        framed.flush();
        if framed.unwritten_bytes() < unwritten {
            self.moved_at = now;
        }
    }

    pub fn is_flushed(&self) -> bool {
        !self.is_lent() && self.unwritten_bytes() == 0
    }

    /// Whether `serve` would get anywhere, given room.
    pub fn wants_turn(&self) -> bool {
        let Some(connection) = self.connection.get() else { return false };
        match connection.peek() {
            _ if connection.framed.stream.is_broken() => true,
            Some(request) => !self.holds_back(request),
            None if self.stranger && self.alone.is_some() => false,
            None if self.parser.is_waiting() => false,
            None => {
                self.parser.has_request()
                    || connection.has_request()
                    || connection.framed.stream.is_readable()
            }
        }
    }

    /// The memory that only the client can set free, by sending, reading or ceasing to wait.
    pub fn held_bytes(&self) -> usize {
        let in_connection = self.connection.get().map_or(self.lent_bytes, Connection::held_bytes);
        in_connection + self.connection.unsent_bytes() + self.alone.unwrap_or(0) + self.parser.held_bytes()
    }

    fn unwritten_bytes(&self) -> usize {
        self.connection.get().map_or(self.lent_unwritten_bytes, |here| here.framed.unwritten_bytes())
    }

    fn holds_back(&self, request: &Request) -> bool {
        let own_limit = if request.pipelines() { MAX_PRODUCING_BYTES } else { 0 };
        self.alone.is_some()
            || self.producing_bytes > own_limit
            || self.unwritten_bytes() > MAX_UNWRITTEN_BYTES
    }
}
