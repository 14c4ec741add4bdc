//! What the scheduler needs of the server, or of the simulator.

use std::io;
use std::net::IpAddr;
use std::time::Duration;

use bytes::Bytes;
use shoal_api::{ConnectionId, Expected, Recompression, Request};
use shoal_base::{BrokerId, Moment};

/// The driver's own part of a connection. The scheduler keeps it, and so sees every change to it.
pub trait Socket {
    fn address(&self) -> IpAddr;
    /// Whether [`Driver::take`] or [`Driver::read`] might find something.
    fn has_input(&self) -> bool;
    /// What is yet to be read of the oldest request, if its length is known.
    fn missing_bytes(&self) -> Option<usize>;
    /// Another thread reads and writes it, so that costs the data thread nothing.
    fn is_away(&self) -> bool {
        false
    }
    /// It is on its way back from there, and nothing is known of it meanwhile.
    fn is_lent(&self) -> bool;
    /// The client will send no more, though some of what it sent may be unread.
    fn has_hung_up(&self) -> bool;
    /// Nothing can be sent to the client any more.
    fn is_broken(&self) -> bool;
    /// The client's kernel is known to have taken every answer. This may cost a system call.
    fn is_acknowledged(&self) -> bool;
    /// Returns whether that could be set.
    fn keep_alive(&self, _: Keepalive) -> bool {
        false
    }
    /// The last of the frequent probes is overdue. This costs a system call.
    fn is_out_of_reach(&self) -> bool {
        false
    }
    fn unwritten_bytes(&self) -> usize;
    /// All that its buffers hold, in either direction.
    fn held_bytes(&self) -> usize;
    /// When bytes last moved either way.
    fn moved_at(&self) -> Moment;
}

/// How the kernel probes a silent client.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Keepalive {
    Rarely,
    /// Each second.
    Often,
    /// The same, and it breaks the connection if two probes in a row go unanswered.
    Strictly,
}

pub enum Incoming {
    Request(Request),
    /// A frame that would take too long to parse on the data thread.
    Costly(Bytes),
    /// A write that would take too long to recompress there.
    Unconverted(Box<(Request, Recompression)>),
}

impl Incoming {
    pub fn is_unawaited_write(&self) -> bool {
        match self {
            Self::Request(request) => request.pipelines() && !request.is_awaited_write(),
            Self::Costly(frame) => Request::is_unawaited_write(frame),
            Self::Unconverted(write) => !write.0.is_awaited_write(),
        }
    }

    pub fn memory(&self) -> usize {
        match self {
            Self::Request(request) => request.memory(),
            Self::Costly(frame) => frame.len(),
            Self::Unconverted(write) => write.0.memory(),
        }
    }
}

/// What one visit has cost.
pub struct Lap {
    /// The data thread's time since the last visit ended, or since the driver was made.
    pub here: Duration,
    /// The time that other threads have worked for the socket since its own last visit.
    pub elsewhere: Duration,
}

/// After an error the scheduler closes the connection.
pub trait Driver<S> {
    /// A hint that its requests will soon be handled.
    fn expect(&self, _: ConnectionId) {}
    /// Reads once, up to so many bytes, or lets the thread that has the socket go on reading.
    fn read(&mut self, id: ConnectionId, socket: &mut S, most: usize) -> io::Result<()>;
    /// The oldest request that has been read whole.
    fn take(&mut self, socket: &mut S, expected: Expected) -> io::Result<Option<Incoming>>;
    /// See [`DataPlane::recompression`](crate::DataPlane::recompression).
    fn recompression(&mut self, id: ConnectionId, request: &mut Request) -> Option<Recompression>;
    /// See [`DataPlane::delay`](crate::DataPlane::delay).
    fn delay(&mut self, id: ConnectionId, request: &Request) -> Duration;
    /// The same for the request that the socket has begun to read.
    fn delay_of_unread(&mut self, _: ConnectionId, _: &S) -> Duration {
        Duration::ZERO
    }
    /// See [`DataPlane::followers_of`](crate::DataPlane::followers_of).
    fn followers_of(&mut self, request: &mut Request, all: &mut Vec<(BrokerId, u64)>);
    /// Does the request's work at once, so that its time is charged to the right tenant.
    fn handle(&mut self, id: ConnectionId, request: Request);
    /// Has the request that went in alone answered at once, with nothing, since its client has hung up.
    fn give_up(&mut self, id: ConnectionId);
    /// Ends a [probe](super::Scheduler::probe).
    fn acknowledge(&mut self, id: ConnectionId);
    /// The scheduler has closed the connection, and the data plane must be told.
    fn disconnect(&mut self, id: ConnectionId, socket: S, why: io::Error);
    /// Ends a visit to this socket.
    fn lap(&mut self, socket: &mut S) -> Lap;
}
