//! Look-ups: a partition's first offset, its last, the one at a time, the end of an epoch, or its producers.
//!
//! A deposed leader would give an end that the partition has left behind, so answers wait at the read barrier.
//!
//! A look-up by time may need the disk. A request works through its partitions in order and parks at the
//! first that must wait, while the disk works for the next few too. It also parks when searching has
//! had its share of a poll, since every partition may have a large batch to decompress, and during the pauses of [`SearchTime`].

mod producers;
mod question;
mod search;
mod search_time;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use shoal_base::{Account, Moment, Now, PartitionId, earliest};
use shoal_kafka_codec::ErrorCode;
use shoal_replication::{Arrival, Claim, Reader};

pub use self::producers::Producer;
use self::producers::producers_of;
use self::question::NOTHING;
pub use self::question::{Found, Question, Start, Wanted};
use self::search_time::SearchTime;
use crate::deciders::Deciders;
use crate::{ConnectionId, Replies, Reply};

const LOOKUP_TIMEOUT: Duration = Duration::from_secs(10);
const READS_AHEAD: usize = 8;
/// The bytes that all searches together go through in one poll. The last may go beyond it by one batch.
const SEARCH_BYTES_A_POLL: usize = 16 << 20;

/// Once a reply has so many, its further partitions are refused.
const MOST_PRODUCERS: usize = 100_000;

/// One request's questions.
pub struct Lookup {
    pub connection: ConnectionId,
    /// Whose time for searching it takes.
    pub user: Account,
    pub questions: Vec<Question>,
}

pub enum Answer {
    Found(Found),
    /// For [`Wanted::Producers`], which gets POLICY_VIOLATION instead once the reply is full.
    Producers(Vec<Producer>),
}

/// A look-up that has begun.
struct Pending {
    connection: ConnectionId,
    user: Account,
    questions: Vec<Question>,
    /// To the first of the questions.
    answers: Vec<Result<Found, ErrorCode>>,
    arrived: Moment,
    arrival: Arrival,
    /// When it is next looked at, if nothing wakes it.
    alarm: Moment,
    /// Its place among the postponed. It gets a new one whenever it has searched.
    ticket: u64,
}

#[derive(Default)]
pub(crate) struct Lookups {
    parked: BTreeMap<ConnectionId, (PartitionId, Pending)>,
    watchers: BTreeSet<(PartitionId, ConnectionId)>,
    woken: VecDeque<ConnectionId>,
    /// What searches have gone through in this poll, or between two polls.
    searched_bytes: usize,
    /// The requests that stopped for that reason or for a pause, by user and ticket, and when the last of them did.
    postponed: BTreeMap<Account, BTreeMap<u64, ConnectionId>>,
    postponed_at: Moment,
    last_ticket: u64,
    time: SearchTime,
    alarms: BTreeSet<(Moment, ConnectionId)>,
    pub replies: Replies,
}

impl Lookups {
    pub fn begin(
        &mut self,
        now: Now,
        Lookup { connection, user, questions }: Lookup,
        deciders: &mut Deciders,
    ) {
        let arrival = deciders.note_arrival();
        // All peers are asked now, or each would wait for the one before.
        for id in questions.iter().filter_map(|question| question.id.ok()) {
            let (now, replicas) = deciders.at(now, id);
            if replicas.leading(id).is_ok() {
                replicas.pass_barrier(now, id, arrival, Claim::Presence);
            }
        }
        let (answers, arrived, alarm) = (Vec::new(), now.at, now.at);
        self.last_ticket += 1;
        let lookup = Pending {
            connection,
            user,
            questions,
            answers,
            arrived,
            arrival,
            alarm,
            ticket: self.last_ticket,
        };
        self.advance(now, lookup, deciders);
    }

    pub fn wake(&mut self, id: PartitionId) {
        let watchers = self.watchers.range((id, ConnectionId(0))..=(id, ConnectionId(u64::MAX)));
        self.woken.extend(watchers.map(|&(_, connection)| connection));
    }

    pub fn forget(&mut self, connection: ConnectionId) {
        self.unpark(connection);
    }

    pub fn poll(&mut self, now: Now, deciders: &mut Deciders) {
        self.time.advance(now.at);
        // Those that got nowhere last time go first, and the one that used up the share goes last.
        let resumed = self.postponed.extract_if(.., |&user, _| self.time.pause_ends(user) <= now.at);
        self.woken.extend(BTreeMap::from_iter(resumed.flat_map(|(_, tickets)| tickets)).into_values());
        self.searched_bytes = 0;
        while let Some(connection) = self.woken.pop_front().or_else(|| self.next_due(now.at)) {
            if let Some(lookup) = self.unpark(connection) {
                self.advance(now, lookup, deciders);
            }
        }
        self.searched_bytes = 0;
    }

    pub fn deadline(&self) -> Option<Moment> {
        let resumed = self.postponed.keys().map(|&user| self.time.pause_ends(user).max(self.postponed_at));
        earliest([resumed.min(), self.alarms.first().map(|&(at, _)| at), self.time.deadline()])
    }

    fn next_due(&self, now: Moment) -> Option<ConnectionId> {
        self.alarms.first().filter(|&&(at, _)| at <= now).map(|&(_, connection)| connection)
    }

    fn unpark(&mut self, connection: ConnectionId) -> Option<Pending> {
        let (id, lookup) = self.parked.remove(&connection)?;
        self.watchers.remove(&(id, connection));
        self.alarms.remove(&(lookup.alarm, connection));
        let user = lookup.user;
        if let Some(tickets) = self.postponed.get_mut(&user) {
            tickets.remove(&lookup.ticket);
            if tickets.is_empty() {
                self.postponed.remove(&user);
            }
        }
        Some(lookup)
    }

    fn advance(&mut self, now: Now, mut lookup: Pending, deciders: &mut Deciders) {
        let reader = Reader::Client(lookup.connection.0);
        let user = lookup.user;
        self.time.advance(now.at);
        while let Some(question) = lookup.questions.get_mut(lookup.answers.len()) {
            let (now, replicas) = match question.id {
                Ok(id) => deciders.at(now, id),
                Err(error) => {
                    lookup.answers.push(Err(error));
                    continue;
                }
            };
            let mut is_postponed = false;
            lookup.alarm = lookup.arrived + LOOKUP_TIMEOUT;
            let answer = match (question.awaits_barrier(now, replicas, lookup.arrival), question.wanted) {
                (Err(error), _) => Err(error),
                (Ok(Some(until)), _) => {
                    lookup.alarm = until;
                    Ok(None)
                }
                (_, Wanted::Start(which)) => {
                    question.start(which, now, replicas, lookup.arrived, &mut lookup.alarm)
                }
                (_, Wanted::Time(time, isolation)) => {
                    let is_paused = now.at < self.time.pause_ends(user);
                    let before = if is_paused { SEARCH_BYTES_A_POLL } else { self.searched_bytes };
                    let mut after = before;
                    let found = question.at_time(time, isolation, reader, replicas, &mut after);
                    if after > before {
                        self.searched_bytes = after;
                        self.time.spend(user, after - before);
                        self.last_ticket += 1;
                        lookup.ticket = self.last_ticket;
                    }
                    is_postponed = after >= SEARCH_BYTES_A_POLL;
                    found
                }
                (_, Wanted::EndOfEpoch(asked)) => question.end_of_epoch(asked, reader, replicas),
                (_, Wanted::Producers) => Ok(Some(NOTHING)),
            };
            match (answer.transpose(), question.id) {
                (Some(answer), _) => lookup.answers.push(answer),
                (None, Ok(id)) if now.at < lookup.arrived + LOOKUP_TIMEOUT => {
                    let connection = lookup.connection;
                    if is_postponed {
                        self.postponed.entry(user).or_default().insert(lookup.ticket, connection);
                        self.postponed_at = now.at;
                    }
                    let next = lookup.questions[lookup.answers.len()..].iter().take(READS_AHEAD);
                    next.filter_map(|it| it.first_read(reader))
                        .for_each(|read| _ = deciders.of_mut(read.id).read_ahead(read));
                    self.watchers.insert((id, connection));
                    self.alarms.insert((lookup.alarm, connection));
                    self.parked.insert(connection, (id, lookup));
                    return;
                }
                (None, _) => lookup.answers.push(Err(ErrorCode::OffsetNotAvailable)),
            }
        }
        self.replies.push_back(Reply::LookedUp(lookup.connection, lookup.finish(deciders)));
    }
}

impl Pending {
    fn finish(self, deciders: &Deciders) -> Vec<Result<Answer, ErrorCode>> {
        let mut count = 0;
        let answer = |(question, found): (Question, Result<Found, ErrorCode>)| {
            let Wanted::Producers = question.wanted else { return found.map(Answer::Found) };
            let id = found.and(question.id)?;
            let log = deciders.of(id).log(id).ok_or(ErrorCode::NotLeaderOrFollower)?;
            if count >= MOST_PRODUCERS {
                return Err(ErrorCode::PolicyViolation);
            }
            let producers = producers_of(log);
            count += producers.len();
            Ok(Answer::Producers(producers))
        };
        self.questions.into_iter().zip(self.answers).map(answer).collect()
    }
}
