//! A client's socket as the scheduler sees it, whether that is here or on an I/O thread.

use std::collections::VecDeque;
use std::io;
use std::mem;
use std::net::{IpAddr, Shutdown, SocketAddr};
use std::time::Duration;

use shoal_api::Seat;
use shoal_base::{Frame, Moment, mark};

use super::messages::{Order, Reading, Status};
use super::{ALLOWANCE, SHORT_ALLOWANCE, Threads, Transport};
use crate::{ConnectionId, Expected, Incoming, Keepalive, Request, Socket, TenantId};

pub struct Client<T> {
    pub id: ConnectionId,
    place: Place<T>,
    /// What an I/O thread has parsed, oldest first. It comes before all that is still in the connection.
    ahead: VecDeque<Request>,
    ahead_bytes: usize,
    /// How many requests it has given the scheduler. It wraps.
    taken: u32,
    /// How long I/O threads have taken to parse, until the scheduler charges for that.
    pub time_ahead: Duration,
    pub address: SocketAddr,
    moved_at: Moment,
    /// Its last request took long to parse, so the next probably does too.
    pub was_costly: bool,
    /// Its last request was one that an I/O thread would have taken.
    is_streaming: bool,
    /// It is on the list of those that this turn will write to.
    is_listed: bool,
    /// What of its socket is shut, or will be when that is back. It then goes to no I/O thread any more.
    shut: Option<Shutdown>,
}

enum Place<T> {
    Here(T),
    Away(Away),
}

struct Away {
    thread: usize,
    status: Status,
    /// The bytes of all the replies that it has had there, or that are in `unsent`.
    sent: u64,
    /// Present once it has been recalled. These must follow what its thread was given.
    unsent: Option<Vec<Frame>>,
}

impl Away {
    fn unreported_bytes(&self) -> usize {
        (self.sent - self.status.received) as usize
    }
}

impl<T: Transport> Client<T> {
    pub fn new(now: Moment, id: ConnectionId, connection: T, address: SocketAddr) -> Self {
        Self {
            id,
            place: Place::Here(connection),
            ahead: VecDeque::new(),
            ahead_bytes: 0,
            taken: 0,
            time_ahead: Duration::ZERO,
            address,
            moved_at: now,
            was_costly: false,
            is_streaming: false,
            is_listed: false,
            shut: None,
        }
    }

    fn here(&self) -> Option<&T> {
        if let Place::Here(connection) = &self.place { Some(connection) } else { None }
    }

    /// The I/O thread that has it, and is to keep it.
    fn thread(&self) -> Option<usize> {
        if let Place::Away(Away { thread, unsent: None, .. }) = self.place { Some(thread) } else { None }
    }

    pub(super) fn note(&mut self, change: impl FnOnce(&mut T)) {
        if let Place::Here(connection) = &mut self.place {
            change(connection);
        }
    }

    pub(super) fn read(
        &mut self,
        now: Moment,
        scratch: &mut T::Scratch,
        most: usize,
        threads: &mut impl Threads<T>,
    ) -> io::Result<()> {
        self.moved_at = now;
        match &mut self.place {
            Place::Here(connection) => connection.read(scratch, most),
            Place::Away(Away { thread, status, .. }) => {
                status.reading = Reading::On;
                threads.orders(*thread).list.push(Order::Resume(self.id));
                Ok(())
            }
        }
    }

    pub fn take(&mut self, expected: Expected) -> io::Result<Option<Incoming>> {
        if let Some(mut request) = self.ahead.pop_front() {
            self.taken = self.taken.wrapping_add(1);
            request.seat = self.thread().map(|thread| Seat { thread, requests: self.taken });
            self.ahead_bytes -= request.memory();
            return Ok(Some(Incoming::Request(request)));
        }
        let Place::Here(connection) = &mut self.place else { return Ok(None) };
        let was_costly = connection.has_frame() && mem::take(&mut self.was_costly);
        let incoming = connection.take(expected, if was_costly { SHORT_ALLOWANCE } else { ALLOWANCE })?;
        if let Some(incoming) = &incoming {
            self.taken = self.taken.wrapping_add(1);
            self.is_streaming =
                matches!(incoming, Incoming::Request(it) if it.is_about_records() && !was_costly);
        }
        Ok(incoming)
    }

    /// See [`Transport::head`].
    pub fn head(&self) -> Option<(&[u8], usize)> {
        self.here()?.head()
    }

    /// Only queues the frame.
    pub(super) fn send(&mut self, frame: Frame, threads: &mut impl Threads<T>) {
        match &mut self.place {
            Place::Here(connection) => connection.send(frame),
            Place::Away(Away { thread, sent, unsent: None, .. }) => {
                *sent += threads.orders(*thread).reply(self.id, frame) as u64
            }
            Place::Away(Away { sent, unsent: Some(unsent), .. }) => {
                *sent += frame.len() as u64;
                mark!("node: a reply waits for its connection to come back from an I/O thread");
                unsent.push(frame);
            }
        }
    }

    /// Whether it is here, and an I/O thread would probably keep it.
    pub(super) fn may_leave(&self) -> bool {
        self.is_streaming && !self.was_costly && self.shut.is_none() && self.here().is_some_and(T::is_sound)
    }

    pub(super) fn leave(
        &mut self,
        tenant: TenantId,
        thread: usize,
        registry: &T::Registry,
        threads: &mut impl Threads<T>,
    ) {
        let status = Status::of(self.here().expect("it may leave"));
        let away = Place::Away(Away { thread, status, sent: 0, unsent: None });
        let Place::Here(mut connection) = mem::replace(&mut self.place, away) else {
            unreachable!("it was here")
        };
        connection.deregister(registry);
        let requests = self.taken.wrapping_add(self.ahead.len() as u32);
        threads.orders(thread).list.push(Order::Adopt(self.id, tenant, requests, Box::new(connection)));
    }

    /// Recalls it if its thread has stopped, or is the wrong one for the present load.
    pub(super) fn handle_status(
        &mut self,
        now: Moment,
        status: Status,
        requests: impl Iterator<Item = Request>,
        threads: &mut impl Threads<T>,
    ) {
        let Place::Away(away) = &mut self.place else {
            unreachable!("its return is the last that is said of it")
        };
        self.ahead.extend(requests.inspect(|request| self.ahead_bytes += request.memory()));
        (away.status, self.moved_at) = (status, now);
        self.time_ahead += status.parse_time;
        self.was_costly |= status.reading == Reading::TooCostly;
        let has_stopped = matches!(status.reading, Reading::Stopped | Reading::TooCostly);
        self.is_streaming &= !has_stopped;
        if has_stopped || status.unwritten_bytes == 0 && threads.place_of(self.id) != Some(away.thread) {
            self.recall(threads);
        }
    }

    pub(super) fn recall(&mut self, threads: &mut impl Threads<T>) {
        if let Place::Away(Away { thread, unsent: unsent @ None, .. }) = &mut self.place {
            *unsent = Some(Vec::new());
            threads.orders(*thread).list.push(Order::Recall(self.id));
        }
    }

    pub(super) fn shut(&mut self, how: Shutdown, threads: &mut impl Threads<T>) {
        if self.shut.replace(how) != Some(how) {
            self.note(|connection| connection.shut(how));
        }
        self.recall(threads);
    }

    pub(super) fn take_back(&mut self, mut connection: T) {
        let Place::Away(Away { unsent: Some(unsent), .. }) = &mut self.place else {
            unreachable!("a connection comes back only when it is recalled")
        };
        unsent.drain(..).for_each(|frame| connection.send(frame));
        self.shut.into_iter().for_each(|how| connection.shut(how));
        self.place = Place::Here(connection);
    }

    pub(super) fn bytes_to_write(&self) -> Option<usize> {
        self.here()?.bytes_to_write()
    }

    /// Whether it must now be put on the list of those to be flushed. It says so once for each flush.
    pub(super) fn must_be_listed(&mut self) -> bool {
        self.bytes_to_write().is_some() && !mem::replace(&mut self.is_listed, true)
    }

    pub(super) fn flush(&mut self, now: Moment) {
        self.is_listed = false;
        let Place::Here(connection) = &mut self.place else { return };
        let unwritten = connection.unwritten_bytes();
        connection.flush();
        if connection.unwritten_bytes() < unwritten {
            self.moved_at = now;
        }
    }
}

impl<T: Transport> Socket for Client<T> {
    fn address(&self) -> IpAddr {
        self.address.ip()
    }

    fn has_input(&self) -> bool {
        match &self.place {
            Place::Here(connection) => !self.ahead.is_empty() || connection.has_input(),
            Place::Away(Away { unsent: Some(_), .. }) => false,
            Place::Away(Away { status, .. }) => !self.ahead.is_empty() || status.reading == Reading::Paused,
        }
    }

    fn missing_bytes(&self) -> Option<usize> {
        self.here()?.missing_bytes()
    }

    fn is_away(&self) -> bool {
        self.here().is_none()
    }

    fn is_lent(&self) -> bool {
        matches!(self.place, Place::Away(Away { unsent: Some(_), .. }))
    }

    fn has_hung_up(&self) -> bool {
        self.here().is_some_and(|here| here.has_hung_up())
    }

    fn is_broken(&self) -> bool {
        self.here().is_some_and(|here| here.is_broken())
    }

    fn keep_alive(&self, how: Keepalive) -> bool {
        self.here().is_some_and(|here| here.keep_alive(how))
    }

    fn is_out_of_reach(&self) -> bool {
        self.here().is_some_and(|here| here.is_out_of_reach())
    }

    fn is_acknowledged(&self) -> bool {
        self.unwritten_bytes() == 0 && self.here().is_some_and(|here| here.is_acknowledged())
    }

    fn unwritten_bytes(&self) -> usize {
        match &self.place {
            Place::Here(connection) => connection.unwritten_bytes(),
            Place::Away(away) => away.status.unwritten_bytes + away.unreported_bytes(),
        }
    }

    fn held_bytes(&self) -> usize {
        self.ahead_bytes
            + match &self.place {
                Place::Here(connection) => connection.held_bytes(),
                Place::Away(away) => away.status.held_bytes + away.unreported_bytes(),
            }
    }

    fn moved_at(&self) -> Moment {
        self.moved_at
    }
}
