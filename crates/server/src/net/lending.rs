//! Lending a connection to another thread, without waiting for it to come back.
//!
//! A connection has one owner at a time, so it needs no lock. The events and frames that come for it while it is
//! away are kept, and given to it in order when it returns.

use std::mem;

use shoal_base::{Frame, Moment};

use super::{Readiness, Scratch};

/// Copying and checking this many bytes takes about as long as one call on a socket, some 10 µs.
const BYTES_A_CALL: usize = 16 << 10;
/// Enough to be worth a wake-up, and little enough to spread a turn's work over the threads.
const CALLS_A_LOAN: usize = 48;

/// The work of reading or writing this much on one socket, counted in calls.
fn calls_for(bytes: usize) -> usize {
    1 + bytes / BYTES_A_CALL
}

pub trait Lendable: Send + 'static {
    /// Whether its loans go ahead of those that are waiting for a thread.
    const IS_URGENT: bool;

    fn note(&mut self, readiness: Readiness);
    /// Only queues the frame.
    fn send(&mut self, frame: Frame);
    fn flush(&mut self);
    /// Reads, and keeps what it finds for its owner.
    fn read_ahead(&mut self, lent_at: Moment, scratch: &mut Scratch);
}

/// Where the owner keeps a connection.
pub struct Slot<T> {
    here: Option<T>,
    missed: Readiness,
    unsent: Vec<Frame>,
    unsent_bytes: usize,
}

impl<T: Lendable> Slot<T> {
    pub fn new(connection: T) -> Self {
        let (missed, unsent, unsent_bytes) = Default::default();
        Self { here: Some(connection), missed, unsent, unsent_bytes }
    }

    /// `None` while it is lent.
    pub fn get(&self) -> Option<&T> {
        self.here.as_ref()
    }

    pub fn get_mut(&mut self) -> Option<&mut T> {
        self.here.as_mut()
    }

    pub fn note(&mut self, readiness: Readiness) {
        match &mut self.here {
            Some(connection) => connection.note(readiness),
            None => self.missed.add(readiness),
        }
    }

    pub fn send(&mut self, frame: Frame) {
        match &mut self.here {
            Some(connection) => connection.send(frame),
            None => {
                self.unsent_bytes += frame.len();
                self.unsent.push(frame);
            }
        }
    }

    /// Of the frames that wait for its return.
    pub fn unsent_bytes(&self) -> usize {
        self.unsent_bytes
    }

    pub fn lend(&mut self) -> T {
        self.here.take().expect("a connection is lent to one thread at a time")
    }

    pub fn take_back(&mut self, mut connection: T) -> &mut T {
        connection.note(mem::take(&mut self.missed));
        mem::take(&mut self.unsent).into_iter().for_each(|frame| connection.send(frame));
        self.unsent_bytes = 0;
        self.here.insert(connection)
    }
}

/// What is to be done with a lent connection. Whatever waits to be written is always written.
#[derive(Clone, Copy)]
pub struct Task {
    pub id: u64,
    pub reads: bool,
    /// An estimate of the work, counted in calls on a socket.
    pub calls: usize,
}

/// Connections that go to another thread, and come back, together.
pub struct Loan<T> {
    lent_at: Moment,
    connections: Vec<(Task, T)>,
}

impl<T: Lendable> Loan<T> {
    /// Shares the tasks among loans, or makes none if they come to fewer than `least_calls`.
    pub fn divide(
        now: Moment,
        tasks: &[Task],
        least_calls: usize,
        mut lend: impl FnMut(u64) -> T,
    ) -> Vec<Self> {
        let total: usize = tasks.iter().map(|task| task.calls).sum();
        if total < least_calls.max(1) {
            return Vec::new();
        }
        Self::share(now, total, tasks.iter().map(|&task| (task, lend(task.id))))
    }

    /// The same for connections that have left their slots, whose tasks come to `total` calls.
    pub fn share(now: Moment, total: usize, lent: impl ExactSizeIterator<Item = (Task, T)>) -> Vec<Self> {
        let (count, calls_each) = (lent.len(), total.div_ceil(total.div_ceil(CALLS_A_LOAN).max(1)));
        let (mut loans, mut room) = (Vec::new(), 0);
        for (task, connection) in lent {
            if room == 0 {
                let connections = Vec::with_capacity(count.min(calls_each));
                loans.push(Self { lent_at: now, connections });
                room = calls_each;
            }
            loans.last_mut().expect("one was begun").connections.push((task, connection));
            room = room.saturating_sub(task.calls);
        }
        loans
    }

    pub fn run(&mut self, scratch: &mut Scratch) {
        for (task, connection) in &mut self.connections {
            connection.flush();
            if task.reads {
                connection.read_ahead(self.lent_at, scratch);
            }
        }
    }

    pub fn ids(&self) -> impl Iterator<Item = u64> {
        self.connections.iter().map(|(task, _)| task.id)
    }

    pub fn connections(&self) -> impl Iterator<Item = &T> + Clone {
        self.connections.iter().map(|(_, connection)| connection)
    }

    pub fn into_connections(self) -> impl Iterator<Item = (u64, T)> {
        self.connections.into_iter().map(|(task, connection)| (task.id, connection))
    }
}

/// Which connections the owner wants to lend.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Lend {
    /// Before it decides. Those that only have something to write stay, since they may hold input for it.
    Readers,
    /// After it has decided.
    ReadersAndWriters,
}

impl Lend {
    /// The task for a connection that expects to read and to write this much, if either.
    pub fn task(self, id: u64, to_read: Option<usize>, to_write: Option<usize>) -> Option<Task> {
        let is_wanted = to_read.is_some() || to_write.is_some() && self == Self::ReadersAndWriters;
        let calls = to_read.map_or(0, calls_for) + to_write.map_or(0, calls_for);
        is_wanted.then_some(Task { id, reads: to_read.is_some(), calls })
    }
}
