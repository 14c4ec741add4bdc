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
use shoal_node::Request;

use super::accounts::SLICE;
use crate::clock;
use crate::net::{Framed, Scratch, Stream};

/// Kafka's `socket.request.max.bytes`.
const MAX_REQUEST_BYTES: usize = 100 << 20;
/// Ample for a name and a password.
const MAX_STRANGERS_REQUEST_BYTES: usize = 8 << 10;
const MAX_UNWRITTEN_BYTES: usize = 64 << 10;
/// Of one client's unanswered produce requests.
const MAX_PRODUCING_BYTES: usize = 16 << 20;
/// The CPU time in which one request's batches must decompress. Honest ones reach their limit in bytes first.
const TIME_TO_DECOMPRESS: Duration = Duration::from_millis(500);
/// More than a producer keeps in flight.
const MAX_REQUESTS_AHEAD: usize = 16;

/// Why a client has no further request for now.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Pause {
    /// Until its socket has news, or it is sent a reply.
    Event,
    /// Until the next turn: it has had its one read, or its time.
    Turn,
    /// Until the broker has room for more produce requests.
    Room,
}

pub struct Client {
    pub framed: Framed,
    pub address: SocketAddr,
    /// It has yet to log in, and may ask nothing else.
    pub stranger: bool,
    /// Parsed but not yet let in.
    next: Option<Request>,
    /// What `read_ahead` found, which comes after `next`. Nothing follows an error.
    ahead: VecDeque<io::Result<Request>>,
    /// `read_ahead` has had this turn's one read.
    has_read: bool,
    /// How long `read_ahead` has taken, until that is put on the client's account.
    pub time_ahead: Duration,
    /// The memory of each of its unanswered produce requests, oldest first.
    producing: VecDeque<usize>,
    producing_bytes: usize,
    /// The memory of the unanswered request that went in alone.
    alone: Option<usize>,
    /// When bytes last moved either way.
    pub moved_at: Moment,
}

impl Client {
    pub fn new(now: Moment, stream: Stream, address: SocketAddr, stranger: bool) -> Self {
        let (framed, producing) = (Framed::new(stream), VecDeque::new());
        Self {
            framed,
            address,
            stranger,
            next: None,
            ahead: VecDeque::new(),
            has_read: false,
            time_ahead: Duration::ZERO,
            producing,
            producing_bytes: 0,
            alone: None,
            moved_at: now,
        }
    }

    /// Does the reading and parsing that `serve` would begin with, which needs nothing but the client. It
    /// starts on no request later than a slice after `now`.
    pub fn read_ahead(&mut self, now: Moment, scratch: &mut Scratch) {
        if self.stranger || self.next.is_some() || !self.ahead.is_empty() {
            return;
        }
        if self.framed.stream.is_readable() && !self.framed.has_frame() {
            (self.moved_at, self.has_read) = (now, true);
            self.ahead.extend(self.framed.fill(scratch).err().map(Err));
        }
        let mut at = clock::moment();
        while self.ahead.len() < MAX_REQUESTS_AHEAD
            && at < now + SLICE
            && self.ahead.back().is_none_or(Result::is_ok)
            && let Some(parsed) = self.parse().transpose()
        {
            self.ahead.push_back(parsed);
            let began = mem::replace(&mut at, clock::moment());
            self.time_ahead += at - began;
        }
    }

    /// Reads at most once and hands over what may go in, starting no produce request once those of
    /// this call have used up `room`, and no request after `until`. After an error the connection must be closed.
    pub fn serve(
        &mut self,
        now: Moment,
        scratch: &mut Scratch,
        room: usize,
        until: Moment,
        mut take: impl FnMut(Request),
    ) -> io::Result<Pause> {
        let (full_at, mut has_read) = (self.producing_bytes + room, mem::take(&mut self.has_read));
        loop {
            // Nobody is left to hear the answer. Produce requests, though, may want none.
            if self.framed.stream.is_broken() || self.framed.stream.has_hung_up() && self.alone.is_some() {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            // What may follow depends on the answer.
            if self.stranger && self.alone.is_some() {
                return Ok(Pause::Event);
            }
            let Some(request) = self.next_request()? else {
                if !self.framed.stream.is_readable() {
                    return Ok(Pause::Event);
                } else if has_read {
                    return Ok(Pause::Turn);
                }
                self.framed.fill(scratch)?;
                (self.moved_at, has_read) = (now, true);
                continue;
            };
            if let Some(pause) = self.holds_back(&request, full_at) {
                self.next = Some(request);
                return Ok(pause);
            }
            if request.pipelines() {
                self.producing.push_back(request.memory());
                self.producing_bytes += request.memory();
            } else {
                self.alone = Some(request.memory());
            }
            take(request);
            if (self.framed.has_frame() || !self.ahead.is_empty()) && clock::moment() >= until {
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
            self.framed.send(frame);
        }
    }

    pub fn flush(&mut self, now: Moment) {
        let unwritten = self.framed.unwritten_bytes();
        self.framed.flush();
        if self.framed.unwritten_bytes() < unwritten {
            self.moved_at = now;
        }
    }

    /// Whether `serve` would get anywhere, given room.
    pub fn wants_turn(&self) -> bool {
        match &self.next {
            _ if self.framed.stream.is_broken() => true,
            Some(request) => self.holds_back(request, usize::MAX).is_none(),
            None if self.stranger && self.alone.is_some() => false,
            None => !self.ahead.is_empty() || self.framed.stream.is_readable() || self.framed.has_frame(),
        }
    }

    pub fn producing_bytes(&self) -> usize {
        self.producing_bytes
    }

    /// The memory that only the client can set free, by sending, reading or ceasing to wait.
    pub fn held_bytes(&self) -> usize {
        let parsed = self.next.iter().chain(self.ahead.iter().flatten()).map(Request::memory);
        let requests = parsed.sum::<usize>() + self.alone.unwrap_or(0);
        requests + self.framed.unread_bytes() + self.framed.unwritten_bytes()
    }

    fn next_request(&mut self) -> io::Result<Option<Request>> {
        match self.next.take().map(Ok).or_else(|| self.ahead.pop_front()) {
            Some(parsed) => parsed.map(Some),
            None => self.parse(),
        }
    }

    fn parse(&mut self) -> io::Result<Option<Request>> {
        let max_bytes = if self.stranger { MAX_STRANGERS_REQUEST_BYTES } else { MAX_REQUEST_BYTES };
        let Some(frame) = self.framed.next_frame(max_bytes)? else { return Ok(None) };
        let request = if self.stranger {
            Request::parse_login(frame)
        } else {
            Request::parse_until(frame, &clock::cpu_limit(TIME_TO_DECOMPRESS))
        };
        request.map(Some).map_err(|why| io::Error::new(ErrorKind::InvalidData, why))
    }

    fn holds_back(&self, request: &Request, full_at: usize) -> Option<Pause> {
        let own_limit = if request.pipelines() { MAX_PRODUCING_BYTES } else { 0 };
        if self.alone.is_some()
            || self.producing_bytes > own_limit
            || self.framed.unwritten_bytes() > MAX_UNWRITTEN_BYTES
        {
            return Some(Pause::Event);
        }
        (request.pipelines() && self.producing_bytes >= full_at).then_some(Pause::Room)
    }
}
