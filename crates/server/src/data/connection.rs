//! The part of a client that moves between threads: its socket, its buffers, and the parsing of its requests.
//!
//! Nothing in a request says what its batches will cost to decompress. So each is tried for a moment, and one that
//! needs longer is given up, to be parsed anew by the [pool](super::parse_pool).

use std::cell::{Cell, OnceCell};
use std::io::{self, ErrorKind};
use std::net::Shutdown;
use std::sync::Arc;
use std::time::Duration;

use mio::Registry;
use shoal_base::{Frame, Moment};
use shoal_node::clients::{Ahead, Transport};
use shoal_node::{ConnectionId, Expected, Incoming, Keepalive, Malformed, Request};

use crate::certified_clients::Shown;
use crate::clock;
use crate::events::Source;
use crate::net::{Framed, Readiness, Scratch, Stream};

/// Kafka's `socket.request.max.bytes`.
const MAX_REQUEST_BYTES: usize = 100 << 20;
/// Ample for a name and a password.
const MAX_STRANGERS_REQUEST_BYTES: usize = 8 << 10;
/// After a reply that takes so long, Linux would acknowledge the next request with a packet of its own.
const SLOW_REPLY: Duration = Duration::from_millis(40);

pub struct Connection {
    framed: Framed,
    read_at: Moment,
    /// One that the scheduler has yet to hear of. It follows the frames that have arrived whole.
    failure: Option<io::Error>,
    /// It is watched for as long as it is held here.
    _certificate: Option<Arc<Shown>>,
}

impl Connection {
    pub fn new(stream: Stream, certificate: Option<Arc<Shown>>) -> Self {
        Self { framed: Framed::new(stream), read_at: Moment::START, failure: None, _certificate: certificate }
    }

    pub fn note(&mut self, readiness: Readiness) {
        self.framed.stream.note(readiness);
    }
}

impl Transport for Connection {
    type Registry = Registry;
    type Scratch = Scratch;

    fn register(&mut self, registry: &Registry, id: ConnectionId) {
        if let Err(error) = self.framed.stream.register(registry, Source::Client.token(id.0)) {
            self.fail(error);
        }
    }

    fn deregister(&mut self, registry: &Registry) {
        if let Err(error) = self.framed.stream.deregister(registry) {
            self.fail(error);
        }
    }

    fn fail(&mut self, error: io::Error) {
        self.failure.get_or_insert(error);
    }

    fn is_sound(&self) -> bool {
        self.failure.is_none() && !self.framed.stream.has_hung_up()
    }

    fn has_input(&self) -> bool {
        self.framed.stream.is_readable() || self.framed.has_frame() || self.failure.is_some()
    }

    fn read(&mut self, scratch: &mut Scratch, most: usize) -> io::Result<()> {
        self.read_at = clock::moment();
        self.failure.take().map_or_else(|| self.framed.fill(scratch, most).map(drop), Err)
    }

    fn take(&mut self, expected: Expected, allowance: Duration) -> io::Result<Option<Incoming>> {
        if expected != Expected::AnyRequest {
            let Some(frame) = self.framed.next_frame(MAX_STRANGERS_REQUEST_BYTES)? else { return Ok(None) };
            return Ok(Some(Incoming::Request(Request::parse_as(expected, frame).map_err(malformed)?)));
        }
        if let Some(parsed) = self.framed.peek_frame().and_then(|frame| try_for(allowance, frame)) {
            self.framed.skip_frame();
            return Ok(Some(Incoming::Request(parsed.map_err(malformed)?)));
        }
        Ok(self.framed.next_frame(MAX_REQUEST_BYTES)?.map(Incoming::Costly))
    }

    fn parse_ahead(&mut self, allowance: Duration) -> Ahead {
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

    fn send(&mut self, frame: Frame) {
        self.framed.send(frame);
    }

    fn send_bytes(&mut self, bytes: &[u8]) {
        self.framed.send_bytes(bytes);
    }

    fn flush(&mut self) {
        let has_reply = self.framed.bytes_to_write().is_some();
        self.framed.flush();
        if has_reply && clock::moment() - self.read_at >= SLOW_REPLY {
            self.framed.stream.delay_acknowledgements();
        }
    }

    fn shut(&mut self, how: Shutdown) {
        self.framed.flush();
        self.framed.stream.shut(how);
    }

    fn reset_on_close(&mut self) {
        self.framed.stream.reset_on_close();
    }

    fn missing_bytes(&self) -> Option<usize> {
        self.framed.missing_bytes()
    }

    fn head(&self) -> Option<(&[u8], usize)> {
        self.framed.head()
    }

    fn has_frame(&self) -> bool {
        self.framed.has_frame()
    }

    fn bytes_to_write(&self) -> Option<usize> {
        self.framed.bytes_to_write()
    }

    fn has_hung_up(&self) -> bool {
        self.framed.stream.has_hung_up()
    }

    fn is_broken(&self) -> bool {
        self.framed.stream.is_broken()
    }

    fn keep_alive(&self, how: Keepalive) -> bool {
        self.framed.stream.keep_alive(how).is_ok()
    }

    fn is_out_of_reach(&self) -> bool {
        self.framed.stream.is_out_of_reach()
    }

    fn is_acknowledged(&self) -> bool {
        self.framed.stream.is_acknowledged()
    }

    fn unwritten_bytes(&self) -> usize {
        self.framed.unwritten_bytes()
    }

    fn held_bytes(&self) -> usize {
        self.framed.held_bytes()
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
