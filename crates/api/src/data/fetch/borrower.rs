//! An I/O thread's end of the sessions that it has been [lent](super::loans). It answers their fetches from pushed views, so that
//! a consumer at the end of its logs costs the data thread only those pushes.
//!
//! It gives a session back whenever a fetch needs more: an error, a record that was not pushed, or a new partition. The data thread
//! recalls one that is in debt to its quota.

use std::mem;
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use shoal_base::{BrokerId, Frame, Moment, earliest, mark};
use shoal_metadata::Image;
use shoal_partitions::{Subscriber, Views, Woken};

use super::loans::{Consumer, FromBorrower, Loan, ToBorrower};
use super::racks::Whereabouts;
use super::session::{Circumstances, Poll, Session};
use super::sessions::{Answer, Outcome, Sessions};
use super::source::{LONGEST_PUT_OFF, Source};
use super::{CLOSING_EPOCH, MAX_GATHERED_BYTES, NO_SESSION, names_topics_by_id, note_ends, take_due_ends};
use crate::data::Trickles;
use crate::request::Seat;
use crate::{ConnectionId, LARGEST_WITHOUT_RIGHTS, Request};

/// What has been put off is asked for, and old batches are dropped, this often.
const UPKEEP_EVERY: Duration = Duration::from_millis(100);
/// What has been served is reported with every so many of those, since it costs the data thread a look-up for each partition.
const UPKEEPS_A_REPORT: u8 = 4;
/// A consumer that has stopped fetching is pushed records for no longer than this.
const LONGEST_IDLE: Duration = Duration::from_secs(2);
/// All of a broker's I/O threads together may gather as much as its data thread.
const MOST_THREADS: usize = 8;

pub struct Borrower {
    thread: Subscriber,
    /// It comes no later than the first loan.
    image: Option<(Arc<Image>, Option<BrokerId>)>,
    consumers_in_all: usize,
    between_trickles: Trickles,
    views: Views,
    sessions: Sessions,
    borrowed: FxHashMap<ConnectionId, Borrowed>,
    upkeep_at: Option<Moment>,
    upkeeps: u8,
    charges: Vec<(ConnectionId, usize)>,
    returned: Vec<Loan>,
    responses: u64,
    response_bytes: u64,
    /// Whether those must be reported even if nothing else is.
    is_report_due: bool,
}

struct Borrowed {
    consumer: Consumer,
    answered_at: Moment,
}

impl Default for Borrower {
    fn default() -> Self {
        Self {
            thread: 0,
            image: None,
            consumers_in_all: 0,
            between_trickles: Trickles::default(),
            views: Views::default(),
            sessions: Sessions::new(MAX_GATHERED_BYTES / MOST_THREADS),
            borrowed: FxHashMap::default(),
            upkeep_at: None,
            upkeeps: 0,
            charges: Vec::new(),
            returned: Vec::new(),
            responses: 0,
            response_bytes: 0,
            is_report_due: false,
        }
    }
}

fn source<'a>(
    now: Moment,
    image: &'a Option<(Arc<Image>, Option<BrokerId>)>,
    views: &'a mut Views,
) -> Source<'a> {
    let (image, _) = image.as_ref().expect("the image comes with the first loan");
    Source::Views { now, image, views }
}

impl Borrower {
    /// `accept` is asked of each loan whether this thread has its connection, and has read nothing of that since the seat's fetch.
    pub fn handle(
        &mut self,
        now: Moment,
        message: ToBorrower,
        mut accept: impl FnMut(ConnectionId, Seat) -> bool,
    ) {
        let ToBorrower { thread, image, short_polls, consumers, between_trickles, recalls, pushes, loans } =
            message;
        (self.thread, self.consumers_in_all, self.between_trickles) = (thread, consumers, between_trickles);
        self.image = image.or(self.image.take());
        recalls.into_iter().for_each(|connection| self.give_back(connection));
        if let Some(short_polls) = short_polls
            && self.sessions.short_polls.follow(now, short_polls)
        {
            self.views.ask_for_put_off(now, Duration::ZERO);
            self.sessions.wake_all();
        }
        for pushes in pushes {
            self.views.handle_pushes(now, pushes, |id, woken| match woken {
                Woken::All => self.sessions.wake(id),
                Woken::AtBarrier => self.sessions.wake_at_barrier(id),
            });
        }
        for (seat, loan) in loans {
            let connection = loan.consumer.connection;
            if !accept(connection, seat) {
                self.returned.push(loan);
                continue;
            }
            let session = loan.session.expect("a session is lent with a fetch");
            self.sessions.insert(session, &mut source(now, &self.image, &mut self.views));
            self.sessions.wake_fetch(connection);
            self.borrowed.insert(connection, Borrowed { consumer: loan.consumer, answered_at: now });
        }
        self.upkeep_at.get_or_insert(now + UPKEEP_EVERY);
    }

    pub fn has(&self, connection: ConnectionId) -> bool {
        self.borrowed.contains_key(&connection)
    }

    /// Whether it has taken the request, which it then answers or returns with its session. If it has not, the caller must
    /// [give the session back](Self::give_back).
    pub fn offer(&mut self, now: Moment, connection: ConnectionId, request: &Request) -> bool {
        let (Some(Borrowed { consumer, .. }), Some(fetch), Some((image, me))) =
            (self.borrowed.get_mut(&connection), request.handler.as_fetch(), &self.image)
        else {
            return false;
        };
        let by_id = names_topics_by_id(request.header.version);
        let fits_session = match self.sessions.get(connection) {
            Some(session) => session.goes_on_with(fetch, by_id),
            None => fetch.session_epoch == CLOSING_EPOCH,
        };
        let habits = consumer.profile.of_fetch(fetch, request.header.version);
        let whereabouts = self.sessions.racks.locate(now, image, *me, &fetch.rack_id, habits);
        let is_ours = fits_session
            && request.client_id == consumer.client_id
            && request.memory() <= LARGEST_WITHOUT_RIGHTS
            && !matches!(whereabouts, Whereabouts::Rack(_));
        let Some(mut to) = consumer.responder.take_if(|_| is_ours) else { return false };
        (to.header, to.memory) = (request.header, request.memory());

        let mut source = source(now, &self.image, &mut self.views);
        self.sessions.large_responses.forget(connection);
        if fetch.session_epoch == CLOSING_EPOCH {
            self.sessions
                .insert(Session::new(connection, to.rights.account(), NO_SESSION, by_id), &mut source);
        }
        let (session, watch) = self.sessions.get_mut(connection).expect("the fetch fits it");
        session.update(fetch, watch);
        let are_ends_due = take_due_ends(now, &mut consumer.endless_since);
        let circumstances =
            Circumstances { habits, whereabouts, are_ends_due, arrival: source.note_arrival() };
        session.begin(now, Poll::new(now, fetch, to, circumstances), self.between_trickles);
        if let Some(bytes_a_second) = consumer.bytes_a_second {
            session.throttle(now, Duration::ZERO, bytes_a_second);
            self.charges.push((connection, 0));
        }
        self.sessions.wake_fetch(connection);
        true
    }

    /// With its waiting fetch, if it has one. Nothing happens for a connection whose session is not here.
    pub fn give_back(&mut self, connection: ConnectionId) {
        if let Some(Borrowed { consumer, .. }) = self.borrowed.remove(&connection) {
            self.sessions.large_responses.forget(connection);
            self.returned.push(Loan { consumer, session: self.sessions.remove(connection) });
        }
    }

    /// To be called once a turn, before [`Self::attempt_next`].
    pub fn begin_turn(&mut self, now: Moment) {
        self.sessions.wake_due(now);
        if self.upkeep_at.take_if(|at| *at <= now).is_none() {
            return;
        }
        let is_idle = |it: &Borrowed| it.consumer.responder.is_some() && it.answered_at + LONGEST_IDLE <= now;
        let idle = self.borrowed.iter().filter(|(_, it)| is_idle(it));
        Vec::from_iter(idle.map(|(&connection, _)| connection)).into_iter().for_each(|it| self.give_back(it));
        self.views.expire(now);
        self.views.ask_for_put_off(now + UPKEEP_EVERY, LONGEST_PUT_OFF);
        self.upkeeps = self.upkeeps.wrapping_add(1);
        if self.upkeeps.is_multiple_of(UPKEEPS_A_REPORT) || self.borrowed.is_empty() {
            self.views.report_served();
            self.is_report_due = self.responses > 0;
        }
        self.upkeep_at =
            (!self.borrowed.is_empty() || self.views.keeps_batches()).then_some(now + UPKEEP_EVERY);
    }

    /// Whether [`Self::attempt_next`] has a fetch to look at.
    pub fn has_woken(&self) -> bool {
        self.sessions.has_woken()
    }

    /// Looks at one fetch that has been woken, and gives its response if that is due.
    pub fn attempt_next(&mut self, now: Moment) -> Option<(ConnectionId, Frame)> {
        let connection = self.sessions.next_woken()?;
        let source = source(now, &self.image, &mut self.views);
        let mut record_bytes = 0;
        let charge = |bytes| {
            record_bytes = bytes;
            Duration::ZERO
        };
        match self.sessions.attempt(connection, source, self.consumers_in_all, charge).0 {
            Outcome::Waits => None,
            Outcome::NeedsLogs => {
                mark!("api: a fetch on an I/O thread needs the logs");
                self.give_back(connection);
                None
            }
            Outcome::Answered(Answer { to, frame, lacks_an_end, .. }) => {
                mark!("api: an I/O thread answers a fetch");
                let Borrowed { consumer, answered_at, .. } =
                    self.borrowed.get_mut(&connection).expect("its session is here");
                note_ends(now, &mut consumer.endless_since, lacks_an_end);
                (consumer.responder, *answered_at) = (Some(to), now);
                consumer.answered += 1;
                self.charges.extend(consumer.bytes_a_second.map(|_| (connection, record_bytes)));
                self.responses += 1;
                self.response_bytes += frame.len() as u64;
                Some((connection, frame))
            }
        }
    }

    /// To be called at the end of each turn.
    pub fn take_report(&mut self) -> Option<FromBorrower> {
        self.has_report().then(|| {
            self.is_report_due = false;
            FromBorrower {
                thread: self.thread,
                asks: self.views.take_asks(),
                charges: mem::take(&mut self.charges),
                returned: mem::take(&mut self.returned),
                responses: mem::take(&mut self.responses),
                response_bytes: mem::take(&mut self.response_bytes),
            }
        })
    }

    fn has_report(&self) -> bool {
        self.is_report_due || !self.charges.is_empty() || !self.returned.is_empty() || self.views.has_asks()
    }

    /// When the thread must take its next turn.
    pub fn deadline(&self) -> Option<Moment> {
        let at_once = (self.has_woken() || self.has_report()).then_some(Moment::START);
        earliest([at_once, self.sessions.next_alarm(), self.upkeep_at])
    }
}
