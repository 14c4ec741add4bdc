//! A client's connection while an I/O thread has it.

use std::mem;
use std::time::Duration;

use shoal_api::{Borrower, Seat};
use shoal_base::{Moment, Threshold, mark, threshold};

use super::messages::{Reading, Reports, Status};
use super::{Ahead, Transport};
use crate::scheduler::{MAX_UNWRITTEN_BYTES, WHOLE_READ};
use crate::{ConnectionId, Request, TenantId};

/// After so much [`Request::memory`], nothing more is read until the scheduler has let all of it in.
const AHEAD_BYTES: Threshold<usize> =
    threshold!("node: bytes that an I/O thread reads ahead", 64 << 10, 1024);
/// The same for the time that parsing takes, for which the scheduler then charges.
const AHEAD_TIME: Duration = Duration::from_millis(2);
/// The data thread may take a connection to have up to this much unwritten when it has not. That is far below its limits.
const UNREPORTED_BYTES: usize = 16 << 10;
/// While its fetches are answered here, the data thread hears this often that it is alive, and can then move it.
const BETWEEN_REPORTS: Duration = Duration::from_secs(1);

pub struct Guest<T> {
    pub id: ConnectionId,
    pub tenant: TenantId,
    pub connection: T,
    reading: Reading,
    ahead_bytes: usize,
    ahead_time: Duration,
    pub received: u64,
    reported: Status,
    /// Of the last status that a read has sent.
    reported_at: Moment,
    /// See [`Seat::requests`].
    requests: u32,
    pub read_at: Moment,
    /// Since when it has been in the queue of those to be read.
    pub queued_at: Option<Moment>,
    pub goes_first: bool,
    /// It is on the list of those to be written.
    pub is_listed: bool,
}

impl<T: Transport> Guest<T> {
    pub fn new(now: Moment, id: ConnectionId, tenant: TenantId, requests: u32, connection: T) -> Self {
        Self {
            id,
            tenant,
            reading: Reading::On,
            ahead_bytes: 0,
            ahead_time: Duration::ZERO,
            received: 0,
            reported: Status::of(&connection),
            reported_at: now,
            requests,
            connection,
            read_at: now,
            queued_at: None,
            goes_first: false,
            is_listed: false,
        }
    }

    pub fn wants_read(&self) -> bool {
        self.reading == Reading::On && self.connection.has_input()
    }

    pub fn resume(&mut self) {
        if self.reading == Reading::Paused {
            (self.reading, self.ahead_bytes, self.ahead_time) = (Reading::On, 0, Duration::ZERO);
        }
    }

    /// Whether it may have the session of the fetch with this seat. Answers would get out of order if it had passed on a later request.
    pub fn take_seat(&mut self, seat: Seat, reports: &mut Reports<T>) -> bool {
        let is_next = self.requests == seat.requests;
        // The scheduler visits it no more, and so would never say that all its requests have gone in.
        if is_next && self.reading == Reading::Paused {
            self.resume();
            self.report(Duration::ZERO, 0, reports);
        }
        is_next
    }

    /// What a hang-up or an error means is for the scheduler to say, however much is still unread.
    pub fn stop_unless_sound(&mut self, reports: &mut Reports<T>) {
        if !self.connection.is_sound() && matches!(self.reading, Reading::On | Reading::Paused) {
            self.reading = Reading::Stopped;
            self.report(Duration::ZERO, 0, reports);
        }
    }

    /// Reads at most once. Each request's batches are tried for `allowance`.
    pub fn read(
        &mut self,
        clock: &impl Fn() -> Moment,
        allowance: Duration,
        scratch: &mut T::Scratch,
        fetches: &mut Borrower,
        reports: &mut Reports<T>,
    ) {
        if !self.connection.has_frame()
            && let Err(error) = self.connection.read(scratch, WHOLE_READ)
        {
            self.connection.fail(error);
            self.reading = Reading::Stopped;
        }
        let (began, before) = (clock(), reports.requests.len());
        let mut now = began;
        while self.reading == Reading::On {
            match self.connection.parse_ahead(allowance) {
                Ahead::Request(request) => self.take(now, request, fetches, reports),
                Ahead::Incomplete => break,
                Ahead::NotOurs => self.reading = Reading::Stopped,
                Ahead::TooCostly => self.reading = Reading::TooCostly,
            }
            now = clock();
            // A read can bring ten thousand requests, which take far more memory once they are parsed.
            if self.ahead_time + (now - began) >= AHEAD_TIME || self.ahead_bytes >= 6 * AHEAD_BYTES.get() {
                break;
            }
        }
        self.read_at = now;
        let (requests, is_borrowed) = (reports.requests.len() - before, fetches.has(self.id));
        self.ahead_time = if is_borrowed { Duration::ZERO } else { self.ahead_time + (now - began) };
        if self.reading == Reading::On
            && (self.ahead_bytes >= AHEAD_BYTES.get() || self.ahead_time >= AHEAD_TIME)
        {
            mark!("node: an I/O thread has read far enough ahead");
            self.reading = Reading::Paused;
        }
        if !is_borrowed
            || self.reading != Reading::On
            || self.reported.held_bytes.max(self.connection.held_bytes()) >= UNREPORTED_BYTES
            || self.reported_at + BETWEEN_REPORTS <= now
        {
            self.reported_at = now;
            self.report(now - began, requests, reports);
        }
    }

    fn take(&mut self, now: Moment, request: Request, fetches: &mut Borrower, reports: &mut Reports<T>) {
        if fetches.has(self.id) {
            // The scheduler holds back a client that does not read, and must know of a request that lies behind a fetch.
            let is_alone =
                self.connection.unwritten_bytes() <= MAX_UNWRITTEN_BYTES && !self.connection.has_frame();
            if is_alone && fetches.offer(now, self.id, &request) {
                return;
            }
            fetches.give_back(self.id);
        }
        self.requests = self.requests.wrapping_add(1);
        self.ahead_bytes += request.memory();
        reports.requests.push(request);
    }

    pub fn write(&mut self, reports: &mut Reports<T>) {
        self.connection.flush();
        let unreported = (self.received - self.reported.received) as usize;
        let is_news = unreported > 0 || self.connection.unwritten_bytes() != self.reported.unwritten_bytes;
        let most_held = (self.reported.held_bytes + unreported).max(self.connection.unwritten_bytes());
        if is_news && most_held >= UNREPORTED_BYTES {
            self.report(Duration::ZERO, 0, reports);
        }
        self.stop_unless_sound(reports);
    }

    fn report(&mut self, parse_time: Duration, requests: usize, reports: &mut Reports<T>) {
        let (reading, received) = (self.reading, self.received);
        self.reported = Status { reading, received, parse_time, ..Status::of(&self.connection) };
        reports.clients.push((self.id, self.reported, requests));
    }

    /// Whether it must now be put on the list of those to be written. It says so once for each write.
    pub fn must_be_listed(&mut self) -> bool {
        self.connection.bytes_to_write().is_some() && !mem::replace(&mut self.is_listed, true)
    }
}
