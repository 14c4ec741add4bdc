//! Parsing one connection's requests without holding up the data thread.
//!
//! Nothing in a request says what its batches will cost to decompress. So each is tried for a moment, and one that
//! needs longer is given up and parsed anew by the [pool](super::parse_pool). The connection is paused meanwhile,
//! which keeps its requests in order and lets TCP push back.

use std::cell::{Cell, OnceCell};
use std::io::{self, ErrorKind};
use std::mem;
use std::time::Duration;

use bytes::Bytes;
use shoal_node::{Malformed, Request};

use crate::clock;

/// For how long a request's batches are tried. Most honest ones need a hundredth of this.
pub const ALLOWANCE: Duration = Duration::from_millis(3);
/// The same in a turn that is long already, and for a connection whose last request needed the pool.
const SHORT_ALLOWANCE: Duration = Duration::from_micros(200);
/// Only decompression can be interrupted, so a longer frame is not tried at all.
const MAX_BYTES_TRIED: usize = 2 << 20;

#[derive(Default)]
pub struct Parser {
    stage: Stage,
    /// The pool took longer than the allowance over the last request, so the next will probably need it too.
    was_costly: bool,
    /// The data thread has little time to spare in this turn.
    pub is_hurried: bool,
}

#[derive(Default)]
enum Stage {
    #[default]
    Idle,
    GivenUp(Bytes),
    InPool {
        bytes: usize,
    },
    Parsed(Result<Request, Malformed>),
}

impl Parser {
    /// Returns `None` if the request is left for the pool.
    pub fn parse(&mut self, frame: Bytes) -> io::Result<Option<Request>> {
        let is_short = mem::take(&mut self.was_costly) || self.is_hurried;
        match try_for(if is_short { SHORT_ALLOWANCE } else { ALLOWANCE }, &frame) {
            Some(parsed) => parsed.map(Some).map_err(malformed),
            None => {
                self.give_up(frame);
                Ok(None)
            }
        }
    }

    pub fn give_up(&mut self, frame: Bytes) {
        assert!(matches!(self.stage, Stage::Idle), "requests are parsed in order");
        self.stage = Stage::GivenUp(frame);
    }

    /// Whether a socket thread may parse what comes next. It must not overtake the pool, nor waste its time.
    pub fn is_at_ease(&self) -> bool {
        matches!(self.stage, Stage::Idle) && !self.was_costly
    }

    /// Whether the connection must wait for the pool, and read nothing meanwhile.
    pub fn is_waiting(&self) -> bool {
        matches!(self.stage, Stage::GivenUp(_) | Stage::InPool { .. })
    }

    /// The frame that the pool must be given, if there is a new one.
    pub fn hand_over(&mut self) -> Option<Bytes> {
        let Stage::GivenUp(frame) = &mut self.stage else { return None };
        let frame = mem::take(frame);
        self.stage = Stage::InPool { bytes: frame.len() };
        Some(frame)
    }

    pub fn take_back(&mut self, request: Result<Request, Malformed>, took: Duration) {
        self.stage = Stage::Parsed(request);
        self.was_costly = took > ALLOWANCE;
    }

    pub fn has_request(&self) -> bool {
        matches!(self.stage, Stage::Parsed(_))
    }

    /// What the pool has parsed. It comes before any further frame.
    pub fn take_request(&mut self) -> io::Result<Option<Request>> {
        match mem::take(&mut self.stage) {
            Stage::Parsed(parsed) => parsed.map(Some).map_err(malformed),
            other => {
                self.stage = other;
                Ok(None)
            }
        }
    }

    pub fn held_bytes(&self) -> usize {
        match &self.stage {
            Stage::Idle | Stage::Parsed(Err(_)) => 0,
            Stage::GivenUp(frame) => frame.len(),
            Stage::InPool { bytes } => *bytes,
            Stage::Parsed(Ok(request)) => request.memory(),
        }
    }
}

/// Returns `None` unless the whole request was parsed in time, so that nothing is refused for being hurried.
/// A request without a compressed batch pays for no look at the clock.
pub fn try_for(allowance: Duration, frame: &Bytes) -> Option<Result<Request, Malformed>> {
    if frame.len() > MAX_BYTES_TRIED {
        return None;
    }
    let (until, was_overdue) = (OnceCell::new(), Cell::new(false));
    let is_overdue = || {
        let now = clock::moment();
        was_overdue.set(now >= *until.get_or_init(|| now + allowance));
        was_overdue.get()
    };
    let parsed = Request::parse_until(frame.clone(), &is_overdue);
    (!was_overdue.get()).then_some(parsed)
}

pub fn malformed(why: Malformed) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, why)
}
