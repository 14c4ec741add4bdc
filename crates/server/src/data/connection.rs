//! The part of a client that a socket thread can work on: its socket, its buffers, and the parsing of its requests.

use std::collections::VecDeque;
use std::io;
use std::time::Duration;

use bytes::Bytes;
use shoal_base::{Frame, Moment};
use shoal_node::Request;

use super::accounts::SLICE;
use super::parser::{ALLOWANCE, Parser, malformed, try_for};
use crate::clock;
use crate::net::{Framed, Lendable, Readiness, Scratch, Stream};

/// Kafka's `socket.request.max.bytes`.
const MAX_REQUEST_BYTES: usize = 100 << 20;
/// Ample for a name and a password.
const MAX_STRANGERS_REQUEST_BYTES: usize = 8 << 10;
/// More than a producer keeps in flight.
const MAX_REQUESTS_AHEAD: usize = 16;

pub struct Connection {
    pub framed: Framed,
    /// Requests that are parsed and have not gone in, oldest first. Nothing follows an error.
    parsed: VecDeque<io::Result<Request>>,
    parsed_memory: usize,
    /// A frame that was too costly to parse ahead, and is bound for the pool. It comes after `parsed`.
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

    pub fn next_request(&mut self, is_stranger: bool, parser: &mut Parser) -> io::Result<Option<Request>> {
        if let Some(request) = self.parsed.pop_front().transpose()? {
            self.parsed_memory -= request.memory();
            return Ok(Some(request));
        }
        if parser.is_waiting() || parser.has_request() {
            return parser.take_request();
        }
        if let Some(frame) = self.left_over.take() {
            parser.give_up(frame);
            return Ok(None);
        }
        let max_bytes = if is_stranger { MAX_STRANGERS_REQUEST_BYTES } else { MAX_REQUEST_BYTES };
        let Some(frame) = self.framed.next_frame(max_bytes)? else { return Ok(None) };
        if is_stranger {
            Request::parse_login(frame).map(Some).map_err(malformed)
        } else {
            parser.parse(frame)
        }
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

    /// Begins on no request after `until`, and stops at one that is too costly.
    fn parse_ahead(&mut self, until: Moment) -> io::Result<()> {
        let mut at = clock::moment();
        while self.parsed.len() < MAX_REQUESTS_AHEAD
            && at < until
            && let Some(frame) = self.framed.next_frame(MAX_REQUEST_BYTES)?
        {
            let request = try_for(ALLOWANCE, &frame);
            let began = std::mem::replace(&mut at, clock::moment());
            self.time_ahead += at - began;
            let Some(request) = request.transpose().map_err(malformed)? else {
                self.left_over = Some(frame);
                break;
            };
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
