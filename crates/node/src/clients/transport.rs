//! What the server and the simulator each supply: a connection that can move between threads, and those threads.

use std::io;
use std::net::Shutdown;
use std::time::Duration;

use shoal_base::Frame;

use super::Orders;
use crate::{ConnectionId, Expected, Incoming, Keepalive, Request};

/// For how long a request's batches are tried. Most honest ones need a hundredth of this.
pub const ALLOWANCE: Duration = Duration::from_millis(3);
/// The same for a connection whose last request needed the parse pool.
pub const SHORT_ALLOWANCE: Duration = Duration::from_micros(200);

/// A client's socket, with its buffers and the parsing of its requests.
pub trait Transport {
    /// A thread's event loop.
    type Registry;
    /// Where a thread reads into.
    type Scratch;

    fn register(&mut self, registry: &Self::Registry, id: ConnectionId);
    fn deregister(&mut self, registry: &Self::Registry);

    fn read(&mut self, scratch: &mut Self::Scratch, most: usize) -> io::Result<()>;
    /// The next read gives this error.
    fn fail(&mut self, error: io::Error);
    /// The oldest request that has been read whole. Its batches are tried for `allowance`.
    fn take(&mut self, expected: Expected, allowance: Duration) -> io::Result<Option<Incoming>>;
    /// Takes only a write or a fetch that is well formed, and quick to parse.
    fn parse_ahead(&mut self, allowance: Duration) -> Ahead;

    /// Only queues the frame.
    fn send(&mut self, frame: Frame);
    /// The same for the answer to a fetch that the data thread may never have seen.
    fn send_own_answer(&mut self, frame: Frame) {
        self.send(frame);
    }
    /// The same for a short one that has its length before it.
    fn send_bytes(&mut self, bytes: &[u8]);
    fn flush(&mut self);
    /// Flushes first. What has arrived can still be read.
    fn shut(&mut self, how: Shutdown);
    /// When it is dropped, the client sees a failure, and may lose what is on its way.
    fn reset_on_close(&mut self);

    /// It has neither failed nor been hung up on.
    fn is_sound(&self) -> bool;
    fn has_frame(&self) -> bool;
    /// What `flush` would try to write, if anything.
    fn bytes_to_write(&self) -> Option<usize>;
    /// This and the rest are those of [`crate::Socket`].
    fn has_input(&self) -> bool;
    fn missing_bytes(&self) -> Option<usize> {
        None
    }
    /// What has been read of the oldest request, and the length of all of it.
    fn head(&self) -> Option<(&[u8], usize)> {
        None
    }
    fn has_hung_up(&self) -> bool;
    fn is_broken(&self) -> bool;
    fn is_acknowledged(&self) -> bool;
    fn keep_alive(&self, _: Keepalive) -> bool {
        false
    }
    fn is_out_of_reach(&self) -> bool {
        false
    }
    fn unwritten_bytes(&self) -> usize;
    fn held_bytes(&self) -> usize;
}

/// What an I/O thread finds next.
pub enum Ahead {
    Request(Request),
    Incomplete,
    /// It stays in the connection, as does the next.
    NotOurs,
    TooCostly,
}

/// The data thread's end of its I/O threads.
pub trait Threads<T> {
    /// Where this connection belongs, unless that is the data thread.
    fn place_of(&self, id: ConnectionId) -> Option<usize>;
    /// For a write behind which producers would wait, however little else there is to do.
    fn place_of_long_write(&mut self) -> Option<usize>;
    /// What this turn has for the thread.
    fn orders(&mut self, thread: usize) -> &mut Orders<T>;
}
