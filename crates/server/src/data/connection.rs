//! The part of a client that a socket thread can work on: its socket, its buffers, and the parsing of its requests.
//!
//! Nothing in a request says what its batches will cost to decompress. So each is tried for a moment, and one that
//! needs longer is given up, to be parsed anew by the [pool](super::parse_pool).

use std::cell::{Cell, OnceCell};
use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::mem;
use std::time::Duration;

use shoal_base::{Frame, Moment, prefetch_value};
use shoal_node::{DataPlane, Incoming, Malformed, Request};

use crate::clock;
use crate::net::{Framed, Lendable, Readiness, Scratch, Stream};

/// Kafka's `socket.request.max.bytes`.
const MAX_REQUEST_BYTES: usize = 100 << 20;
/// Ample for a name and a password.
const MAX_STRANGERS_REQUEST_BYTES: usize = 8 << 10;
/// More than a producer keeps in flight.
const MAX_REQUESTS_AHEAD: usize = 16;
/// For how long a request's batches are tried. Most honest ones need a hundredth of this.
pub const ALLOWANCE: Duration = Duration::from_millis(3);
/// The same for a connection whose last request needed the pool.
const SHORT_ALLOWANCE: Duration = Duration::from_micros(200);
/// A socket thread parses nothing this long after a loan was made, so no crowd of costly requests holds up the other
/// connections of that loan, or a link that waits for the thread.
pub const LOAN_PARSES_FOR: Duration = Duration::from_millis(20);

pub struct Connection {
    pub framed: Framed,
    /// What a socket thread has parsed, oldest first. Nothing follows an error or a costly frame.
    ahead: VecDeque<io::Result<Incoming>>,
    ahead_bytes: usize,
    /// How much the last read brought, which is the best guess for the next.
    pub last_read: usize,
    /// How long socket threads have taken to parse, until the scheduler charges for that.
    pub time_ahead: Duration,
}

impl Connection {
    pub fn new(stream: Stream) -> Self {
        Self {
            framed: Framed::new(stream),
            ahead: VecDeque::new(),
            ahead_bytes: 0,
            last_read: 0,
            time_ahead: Duration::ZERO,
        }
    }

    pub fn read(&mut self, scratch: &mut Scratch) -> io::Result<()> {
        self.last_read = self.framed.fill(scratch)?;
        Ok(())
    }

    /// Whether [`Self::take`] has something to give without another read.
    pub fn has_request(&self) -> bool {
        !self.ahead.is_empty() || self.framed.has_frame()
    }

    /// `was_costly` says that the last request needed the pool, so that this one probably does too.
    pub fn take(&mut self, is_stranger: bool, was_costly: bool) -> io::Result<Option<Incoming>> {
        if let Some(incoming) = self.ahead.pop_front().transpose()? {
            self.ahead_bytes -= incoming.memory();
            Ok(Some(incoming))
        } else if is_stranger {
            let Some(frame) = self.framed.next_frame(MAX_STRANGERS_REQUEST_BYTES)? else { return Ok(None) };
            Ok(Some(Incoming::Request(Request::parse_login(frame).map_err(malformed)?)))
        } else {
            self.parse_next(if was_costly { SHORT_ALLOWANCE } else { ALLOWANCE })
        }
    }

    /// Starts to bring the requests that were parsed for these into this core's cache.
    pub fn expect<'a>(connections: impl Iterator<Item = &'a Self> + Clone, plane: &DataPlane) {
        let ahead = connections.flat_map(|connection| &connection.ahead);
        ahead.clone().for_each(prefetch_value);
        let requests = ahead.filter_map(|incoming| match incoming {
            Ok(Incoming::Request(request)) => Some(request),
            _ => None,
        });
        Request::expect(requests, plane.replicas());
    }

    pub fn held_bytes(&self) -> usize {
        self.ahead_bytes + self.framed.held_bytes()
    }

    fn parse_next(&mut self, allowance: Duration) -> io::Result<Option<Incoming>> {
        if let Some(parsed) = self.framed.peek_frame().and_then(|frame| try_for(allowance, frame)) {
            self.framed.skip_frame();
            return Ok(Some(Incoming::Request(parsed.map_err(malformed)?)));
        }
        Ok(self.framed.next_frame(MAX_REQUEST_BYTES)?.map(Incoming::Costly))
    }

    /// Begins on no request after `until`, and stops at one that is too costly.
    fn parse_ahead(&mut self, until: Moment) -> io::Result<()> {
        let mut at = clock::moment();
        while self.ahead.len() < MAX_REQUESTS_AHEAD
            && at < until
            && !matches!(self.ahead.back(), Some(Ok(Incoming::Costly(_))))
            && let Some(incoming) = self.parse_next(ALLOWANCE)?
        {
            let began = mem::replace(&mut at, clock::moment());
            self.time_ahead += at - began;
            self.ahead_bytes += incoming.memory();
            self.ahead.push_back(Ok(incoming));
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

    fn read_ahead(&mut self, lent_at: Moment, scratch: &mut Scratch) {
        if let Err(error) = self.read(scratch).and_then(|()| self.parse_ahead(lent_at + LOAN_PARSES_FOR)) {
            self.ahead.push_back(Err(error));
        }
    }
}

/// Returns `None` unless the whole request was parsed in time, so that nothing is refused for being hurried.
/// A request without a compressed batch pays for no look at the clock.
fn try_for(allowance: Duration, frame: &[u8]) -> Option<Result<Request, Malformed>> {
    if !Request::is_quick_to_parse(frame) {
        return None;
    }
    let (until, was_overdue) = (OnceCell::new(), Cell::new(false));
    let is_overdue = || {
        let now = clock::moment();
        was_overdue.set(now >= *until.get_or_init(|| now + allowance));
        was_overdue.get()
    };
    let parsed = Request::parse_in_place(frame, &is_overdue);
    (!was_overdue.get()).then_some(parsed)
}

fn malformed(why: Malformed) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, why)
}
