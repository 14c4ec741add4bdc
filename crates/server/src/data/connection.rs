//! The part of a client that moves between threads: its socket, its buffers, and the parsing of its requests.
//!
//! Nothing in a request says what its batches will cost to decompress. So each is tried for a moment, and one that
//! needs longer is given up, to be parsed anew by the [pool](super::parse_pool).

use std::cell::{Cell, OnceCell};
use std::io::{self, ErrorKind};
use std::time::Duration;

use mio::Registry;
use shoal_node::{ConnectionId, Incoming, Malformed, Request};

use crate::clock;
use crate::events::Source;
use crate::net::{Framed, Readiness, Scratch, Stream};

/// Kafka's `socket.request.max.bytes`.
const MAX_REQUEST_BYTES: usize = 100 << 20;
/// Ample for a name and a password.
const MAX_STRANGERS_REQUEST_BYTES: usize = 8 << 10;
/// For how long a request's batches are tried. Most honest ones need a hundredth of this.
pub const ALLOWANCE: Duration = Duration::from_millis(3);
/// The same for a connection whose last request needed the pool.
pub const SHORT_ALLOWANCE: Duration = Duration::from_micros(200);

pub struct Connection {
    pub framed: Framed,
    /// One that the scheduler has yet to hear of. It follows the frames that have arrived whole.
    failure: Option<io::Error>,
}

/// What an I/O thread finds next.
pub enum Ahead {
    Request(Request),
    Incomplete,
    /// It stays in the connection, as does the next.
    NotOurs,
    TooCostly,
}

impl Connection {
    pub fn new(stream: Stream) -> Self {
        Self { framed: Framed::new(stream), failure: None }
    }

    /// With the loop of the thread that has taken it over.
    pub fn register(&mut self, registry: &Registry, id: ConnectionId) {
        if let Err(error) = self.framed.stream.register(registry, Source::Client.token(id.0)) {
            self.fail(error);
        }
    }

    pub fn deregister(&mut self, registry: &Registry) {
        if let Err(error) = self.framed.stream.deregister(registry) {
            self.fail(error);
        }
    }

    pub fn note(&mut self, readiness: Readiness) {
        self.framed.stream.note(readiness);
    }

    pub fn fail(&mut self, error: io::Error) {
        self.failure.get_or_insert(error);
    }

    pub fn is_sound(&self) -> bool {
        self.failure.is_none() && !self.framed.stream.has_hung_up()
    }

    pub fn has_input(&self) -> bool {
        self.framed.stream.is_readable() || self.framed.has_frame() || self.failure.is_some()
    }

    pub fn read(&mut self, scratch: &mut Scratch) -> io::Result<()> {
        self.failure.take().map_or_else(|| self.framed.fill(scratch).map(drop), Err)
    }

    /// `was_costly` says that the last request needed the pool, so that this one probably does too.
    pub fn take(&mut self, is_stranger: bool, was_costly: bool) -> io::Result<Option<Incoming>> {
        if is_stranger {
            let Some(frame) = self.framed.next_frame(MAX_STRANGERS_REQUEST_BYTES)? else { return Ok(None) };
            return Ok(Some(Incoming::Request(Request::parse_login(frame).map_err(malformed)?)));
        }
        let allowance = if was_costly { SHORT_ALLOWANCE } else { ALLOWANCE };
        if let Some(parsed) = self.framed.peek_frame().and_then(|frame| try_for(allowance, frame)) {
            self.framed.skip_frame();
            return Ok(Some(Incoming::Request(parsed.map_err(malformed)?)));
        }
        Ok(self.framed.next_frame(MAX_REQUEST_BYTES)?.map(Incoming::Costly))
    }

    /// Takes only a write or a fetch that is well formed, and quick to parse.
    pub fn parse_ahead(&mut self, allowance: Duration) -> Ahead {
        if self.framed.announced() > Some(Request::LARGEST_QUICK_FRAME) {
            return Ahead::TooCostly;
        }
        let Some(frame) = self.framed.peek_frame() else {
            self.framed.let_go_of_past_frames();
            return Ahead::Incomplete;
        };
        if !Request::is_frame_about_records(frame) {
            return Ahead::NotOurs;
        }
        match try_for(allowance, frame) {
            Some(Ok(request)) => {
                self.framed.skip_frame();
                Ahead::Request(request)
            }
            Some(Err(_)) => Ahead::NotOurs,
            None => Ahead::TooCostly,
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
