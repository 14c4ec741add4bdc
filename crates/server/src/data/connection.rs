//! The part of a client that a socket thread can work on: its socket, its buffers, and the parsing of its requests.

use std::cell::Cell;
use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::time::Duration;

use bytes::Bytes;
use shoal_base::{Frame, Moment};
use shoal_node::Request;

use super::accounts::SLICE;
use crate::clock;
use crate::net::{Framed, Lendable, Readiness, Scratch, Stream};

/// Kafka's `socket.request.max.bytes`.
const MAX_REQUEST_BYTES: usize = 100 << 20;
/// Ample for a name and a password.
const MAX_STRANGERS_REQUEST_BYTES: usize = 8 << 10;
/// The CPU time in which one request's batches must decompress. Honest ones reach their limit in bytes first.
const TIME_TO_DECOMPRESS: Duration = Duration::from_millis(500);
/// More than a producer keeps in flight.
const MAX_REQUESTS_AHEAD: usize = 16;
/// Decoding cannot be interrupted, so a longer frame is left for the data thread, which charges for it.
const MAX_BYTES_AHEAD: usize = 2 << 20;

pub struct Connection {
    pub framed: Framed,
    /// Requests that are parsed and have not gone in, oldest first. Nothing follows an error.
    parsed: VecDeque<io::Result<Request>>,
    parsed_memory: usize,
    /// A frame that was too costly to parse ahead. It comes after `parsed`.
    left_over: Option<Bytes>,
    /// How much the last read brought, which is the best guess for the next.
    last_read: usize,
    /// `read_ahead` has had this turn's one read.
    pub has_read: bool,
    /// How long `read_ahead` has taken to parse, until that is put on the client's account.
    pub time_ahead: Duration,
}

impl Connection {
    pub fn new(stream: Stream) -> Self {
        Self {
            framed: Framed::new(stream),
            parsed: VecDeque::new(),
            parsed_memory: 0,
            left_over: None,
            last_read: 0,
            has_read: false,
            time_ahead: Duration::ZERO,
        }
    }

    pub fn fill(&mut self, scratch: &mut Scratch) -> io::Result<()> {
        self.last_read = self.framed.fill(scratch)?;
        Ok(())
    }

    /// Whether `next_request` has something to give without another read.
    pub fn has_request(&self) -> bool {
        !self.parsed.is_empty() || self.left_over.is_some() || self.framed.has_frame()
    }

    /// The next request, if it is parsed already.
    pub fn peek(&self) -> Option<&Request> {
        self.parsed.front()?.as_ref().ok()
    }

    pub fn next_request(&mut self, is_stranger: bool) -> io::Result<Option<Request>> {
        if let Some(request) = self.parsed.pop_front().transpose()? {
            self.parsed_memory -= request.memory();
            return Ok(Some(request));
        }
        let max_bytes = if is_stranger { MAX_STRANGERS_REQUEST_BYTES } else { MAX_REQUEST_BYTES };
        let Some(frame) = self.next_frame(max_bytes)? else { return Ok(None) };
        let request = if is_stranger {
            Request::parse_login(frame)
        } else {
            Request::parse_until(frame, &clock::cpu_limit(TIME_TO_DECOMPRESS))
        };
        request.map(Some).map_err(malformed)
    }

    /// Undoes `next_request`.
    pub fn put_back(&mut self, request: Request) {
        self.parsed_memory += request.memory();
        self.parsed.push_front(Ok(request));
    }

    /// How much a read is likely to bring, if one is due. None is while a request waits, so that TCP pushes back.
    pub fn bytes_to_read(&self) -> Option<usize> {
        (self.framed.stream.is_readable() && !self.has_request()).then_some(self.last_read)
    }

    pub fn held_bytes(&self) -> usize {
        let unparsed = self.left_over.as_ref().map_or(0, Bytes::len) + self.framed.unread_bytes();
        self.parsed_memory + unparsed + self.framed.unwritten_bytes()
    }

    fn next_frame(&mut self, max_bytes: usize) -> io::Result<Option<Bytes>> {
        match self.left_over.take() {
            Some(frame) => Ok(Some(frame)),
            None => self.framed.next_frame(max_bytes),
        }
    }

    /// Parses no further than `until`, and leaves the rest, so that it refuses nothing for lack of time.
    fn parse_ahead(&mut self, until: Moment) -> io::Result<()> {
        let was_overdue = Cell::new(false);
        let is_overdue = || {
            was_overdue.set(clock::moment() >= until);
            was_overdue.get()
        };
        let mut at = clock::moment();
        while self.parsed.len() < MAX_REQUESTS_AHEAD
            && at < until
            && let Some(frame) = self.next_frame(MAX_REQUEST_BYTES)?
        {
            if frame.len() > MAX_BYTES_AHEAD {
                self.left_over = Some(frame);
                break;
            }
            let request = Request::parse_until(frame.clone(), &is_overdue);
            let began = std::mem::replace(&mut at, clock::moment());
            self.time_ahead += at - began;
            if was_overdue.get() {
                self.left_over = Some(frame);
                break;
            }
            let request = request.map_err(malformed)?;
            self.parsed_memory += request.memory();
            self.parsed.push_back(Ok(request));
        }
        Ok(())
    }
}

impl Lendable for Connection {
    const IS_URGENT: bool = false;

    fn note(&mut self, readiness: Readiness) {
        self.framed.stream.note(readiness);
    }

    fn send(&mut self, frame: Frame) {
        self.framed.send(frame);
    }

    fn flush(&mut self) {
        self.framed.flush();
    }

    /// Socket threads keep no accounts. Instead they parse nothing later than a slice after the loan was made,
    /// so no crowd of costly requests holds up a loan for much longer than that.
    fn read_ahead(&mut self, lent_at: Moment, scratch: &mut Scratch) {
        self.has_read = true;
        if let Err(error) = self.fill(scratch).and_then(|()| self.parse_ahead(lent_at + SLICE)) {
            self.parsed.push_back(Err(error));
        }
    }
}

fn malformed(why: shoal_node::Malformed) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, why)
}
