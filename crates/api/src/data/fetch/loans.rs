//! The data thread's end of the sessions that it has lent to I/O threads.
//!
//! A session is lent together with a fetch that the scheduler has let in, and that fetch counts as unanswered until the session
//! is back. So nothing else of its connection goes in meanwhile, and the I/O thread may answer it and the fetches after it.
//! See [`super::borrower`] for that end, and `journal/fetch-sessions.md`.

use std::sync::Arc;
use std::time::Duration;
use std::{fmt, mem};

use rustc_hash::FxHashMap;
use shoal_base::{Account, BrokerId, Moment, Now, PartitionId, Threshold, mark, threshold};
use shoal_metadata::Image;
use shoal_partitions::{Asks, Isolation, Pushes, ReplicaHandle, Subscriber};

use super::session::Session;
use super::short_polls::ShortPolls;
use crate::ConnectionId;
use crate::connections::{ClientProfile, Responder};
use crate::data::Trickles;
use crate::request::{ClientId, Seat};

/// A loan costs about as much as a fetch of all of its session's partitions. It has paid once it has lasted for so many fetches.
const WORTHWHILE_FETCHES: usize = 4;
const PARTITIONS_A_FETCH: usize = 16;
/// After a loan that has not paid, the next is put off for this long, and then for twice as long each time.
const SHORTEST_STAY: Threshold<Duration> = threshold!(
    "api: the stay of a session that has come back early",
    Duration::from_millis(250),
    Duration::ZERO
);
const MOST_DOUBLINGS: u8 = 6;

/// What one connection's fetches leave for its next.
#[derive(Default)]
pub(crate) struct FetchNotes {
    /// Of the fetch that is being handled, if an I/O thread has read it.
    pub seat: Option<(Seat, ClientId)>,
    /// When the data thread last answered one of its fetches.
    pub answered: Option<Moment>,
    /// Since when every response has lacked some partition's end.
    pub(super) endless_since: Option<Moment>,
    /// See [`Answer::is_at_tail`](super::sessions::Answer::is_at_tail).
    pub(super) is_at_tail: bool,
    stays_until: Moment,
    /// The loans in a row that have not paid.
    short_loans: u8,
}

impl FetchNotes {
    /// The seat of the fetch that is being handled, if its session is likely to stay there.
    pub(super) fn take_seat(&mut self, now: Moment) -> Option<(Seat, ClientId)> {
        self.seat.take().filter(|_| self.is_at_tail && self.stays_until <= now)
    }
}

/// What an I/O thread must know of a connection to answer its fetches.
pub(super) struct Consumer {
    pub connection: ConnectionId,
    pub profile: ClientProfile,
    /// Quotas go by it.
    pub client_id: ClientId,
    /// Its `consumer_byte_rate`, if it has one.
    pub bytes_a_second: Option<u64>,
    pub endless_since: Option<Moment>,
    /// Between two fetches. While one waits, its session has this.
    pub responder: Option<Responder>,
    /// The fetches that the I/O thread has answered.
    pub answered: usize,
}

/// A session on its way to an I/O thread, or back.
pub(super) struct Loan {
    pub consumer: Consumer,
    /// A consumer that keeps no session has none between two fetches.
    pub session: Option<Session>,
}

/// All that one turn of the data thread has for the sessions of one I/O thread. They must arrive in order.
#[derive(Default)]
pub struct ToBorrower {
    pub(super) thread: Subscriber,
    /// If it has changed. With it comes this broker's id, while that is registered.
    pub(super) image: Option<(Arc<Image>, Option<BrokerId>)>,
    pub(super) short_polls: Option<ShortPolls>,
    pub(super) consumers: usize,
    pub(super) between_trickles: Trickles,
    /// These concern the loans that were made before this message.
    pub(super) recalls: Vec<ConnectionId>,
    pub(super) pushes: Vec<Pushes>,
    pub(super) loans: Vec<(Seat, Loan)>,
}

impl ToBorrower {
    pub fn thread(&self) -> usize {
        self.thread
    }
}

impl fmt::Debug for ToBorrower {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "for the sessions of I/O thread {}", self.thread)
    }
}

/// The same the other way.
pub struct FromBorrower {
    pub(super) thread: Subscriber,
    pub(super) asks: Asks,
    /// For consumers with a quota: the records of each response, and no bytes for each fetch that has arrived. So one that is in
    /// debt is recalled no later than any view covers its fetch.
    pub(super) charges: Vec<(ConnectionId, usize)>,
    pub(super) returned: Vec<Loan>,
    /// The responses since the last, and their size.
    pub(super) responses: u64,
    pub(super) response_bytes: u64,
}

#[derive(Default)]
pub(super) struct Loans {
    lent: FxHashMap<ConnectionId, Lent>,
    /// By their numbers, up to the last that has ever had a loan.
    borrowers: Vec<Borrower>,
    /// The copy of the present image that they share.
    image: Option<Arc<Image>>,
}

pub(super) struct Lent {
    thread: Subscriber,
    /// A session cannot grow while it is lent, and stays charged for this.
    pub account: Account,
    pub kept_bytes: usize,
    isolation: Isolation,
    subscriptions: Vec<PartitionId>,
}

#[derive(Default)]
struct Borrower {
    has_image: bool,
    has_short_polls: bool,
    recalls: Vec<ConnectionId>,
    loans: Vec<(Seat, Loan)>,
}

impl Loans {
    pub fn len(&self) -> usize {
        self.lent.len()
    }

    /// The session must have a waiting fetch.
    pub fn lend(&mut self, seat: Seat, consumer: Consumer, session: Session, replicas: &mut ReplicaHandle) {
        mark!("api: a fetch session is lent to an I/O thread");
        let (thread, (isolation, positions)) = (seat.thread, session.positions(replicas.image()));
        positions.iter().for_each(|&at| replicas.subscribe(thread, at, isolation));
        let subscriptions = positions.iter().map(|at| at.id).collect();
        let (account, kept_bytes) = (session.account, session.kept_bytes());
        self.lent.insert(consumer.connection, Lent { thread, account, kept_bytes, isolation, subscriptions });
        self.borrowers.resize_with(self.borrowers.len().max(thread + 1), Borrower::default);
        self.borrowers[thread].loans.push((seat, Loan { consumer, session: Some(session) }));
    }

    /// For a session that is back, or will not be wanted when it is.
    pub fn end(&mut self, connection: ConnectionId, replicas: &mut ReplicaHandle) -> Option<Lent> {
        let lent = self.lent.remove(&connection)?;
        lent.subscriptions.iter().for_each(|&id| replicas.unsubscribe(lent.thread, id, lent.isolation));
        Some(lent)
    }

    pub fn recall(&mut self, connection: ConnectionId) {
        self.lent
            .get(&connection)
            .into_iter()
            .for_each(|lent| self.borrowers[lent.thread].recalls.push(connection));
    }

    /// Returns the loans that have yet to leave, which the caller must take back.
    pub fn recall_all(&mut self) -> Vec<Loan> {
        mark!("api: all lent fetch sessions are recalled", if !self.lent.is_empty());
        self.lent.iter().for_each(|(&connection, lent)| self.borrowers[lent.thread].recalls.push(connection));
        self.borrowers.iter_mut().flat_map(|it| it.loans.drain(..)).map(|(_, loan)| loan).collect()
    }

    pub fn note_new_image(&mut self) {
        self.image = None;
        self.borrowers.iter_mut().for_each(|it| it.has_image = false);
    }

    pub fn note_new_short_polls(&mut self) {
        self.borrowers.iter_mut().for_each(|it| it.has_short_polls = false);
    }

    /// To be called at the end of each turn. A change of rights is in the image, which goes no later than any view made after it.
    pub fn send(
        &mut self,
        now: Now,
        replicas: &mut ReplicaHandle,
        (short_polls, consumers, between_trickles): (&ShortPolls, usize, Trickles),
        mut send: impl FnMut(ToBorrower),
    ) {
        for (thread, borrower) in self.borrowers.iter_mut().enumerate() {
            let pushes = replicas.take_pushes(now, thread);
            let Borrower { has_image, has_short_polls, recalls, loans } = borrower;
            if pushes.is_empty() && loans.is_empty() && *has_image && *has_short_polls && recalls.is_empty() {
                continue;
            }
            let image = (!mem::replace(has_image, true)).then(|| {
                let image = self.image.get_or_insert_with(|| Arc::new(replicas.image().clone()));
                (Arc::clone(image), replicas.own_registration().map(|me| me.id()))
            });
            send(ToBorrower {
                thread,
                image,
                short_polls: (!mem::replace(has_short_polls, true)).then(|| short_polls.clone()),
                consumers,
                between_trickles,
                recalls: mem::take(recalls),
                pushes,
                loans: mem::take(loans),
            });
        }
    }
}

impl Lent {
    /// Notes how the loan has gone, for the choice whether to make another.
    pub fn review(&self, now: Moment, consumer: &Consumer, notes: &mut FetchNotes) {
        notes.endless_since = consumer.endless_since;
        if consumer.answered >= WORTHWHILE_FETCHES + self.subscriptions.len() / PARTITIONS_A_FETCH {
            notes.short_loans = 0;
        } else {
            notes.stays_until = now + SHORTEST_STAY.get() * (1 << notes.short_loans);
            notes.short_loans = MOST_DOUBLINGS.min(notes.short_loans + 1);
        }
    }
}
