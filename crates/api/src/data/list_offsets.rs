//! ListOffsets: a partition's first offset, its last, or the one at a time.
//!
//! A deposed leader would give an end that the partition has left behind, so answers wait at the read barrier.
//!
//! A look-up by time may need the disk. A request works through its partitions in order and parks at the
//! first that must wait, while the disk works for the next few too. It also parks when searching has
//! had its share of a poll, since every partition may have a large batch to decompress, and during the pauses of [`SearchTime`].

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::task::Poll;
use std::time::Duration;

use shoal_base::{Account, Batch, LeaderEpoch, Moment, Now, Offset, PartitionId, earliest};
use shoal_kafka_codec::ErrorCode;
use shoal_kafka_codec::messages::list_offsets_response::{
    ListOffsetsPartitionResponse, ListOffsetsTopicResponse,
};
use shoal_kafka_codec::messages::{ListOffsetsRequest, ListOffsetsResponse, TopicName};
use shoal_metadata::{Mirror, Operation};
use shoal_records::Records;
use shoal_replication::{Arrival, Claim, Isolation, Leading, Offsets, Pick, Read, Reader, Replicas};

use super::isolation_of;
use super::leadership::{leading_in, pass_barrier};
use super::search_time::SearchTime;
use crate::admin::repeated;
use crate::alarms::Alarms;
use crate::connections::{Connections, Responder};
use crate::failure::code_of;
use crate::handler::{Call, Handler};
use crate::{Api, ConnectionId};

const LATEST: i64 = -1;
const EARLIEST: i64 = -2;
const MAX_TIMESTAMP: i64 = -3;
const EARLIEST_LOCAL: i64 = -4;

const PATIENCE: Duration = Duration::from_secs(10);
/// If the disks are well. That happens whenever something expires, and is no reason for an error.
const START_SETTLES_WITHIN: Duration = Duration::from_millis(500);
const SCAN_BYTES: usize = 1 << 20;
const READS_AHEAD: usize = 8;
/// The bytes that all searches together go through in one poll. The last may go beyond it by one batch.
const SEARCH_BYTES_A_POLL: usize = 16 << 20;
/// What a byte counts for while it is compressed. Even one that yields nothing can take a decoder this long.
const COMPRESSED_BYTE: usize = 256;

impl Handler for ListOffsetsRequest {
    fn handle(self: Box<Self>, api: &mut Api, Call { now, replicas, to }: Call<'_>) {
        let named = self
            .topics
            .iter()
            .flat_map(|topic| topic.partitions.iter().map(|it| (&topic.name, it.partition_index)));
        let (mut questions, mut seen, repeated) = (Vec::new(), BTreeSet::new(), repeated(named));
        for topic in &self.topics {
            for asked in topic.partitions.iter().filter(|it| seen.insert((&topic.name, it.partition_index))) {
                let found = to.rights.partition(
                    replicas.image(),
                    Operation::Describe,
                    &topic.name,
                    asked.partition_index,
                );
                let id = found.and_then(|id| match (asked.timestamp, to.header.version) {
                    _ if repeated.contains(&(&topic.name, asked.partition_index)) => {
                        Err(ErrorCode::InvalidRequest)
                    }
                    (MAX_TIMESTAMP, ..7) | (EARLIEST_LOCAL, ..8) => Err(ErrorCode::UnsupportedVersion),
                    _ => Ok(id),
                });
                let (index, epoch, time) =
                    (asked.partition_index, asked.current_leader_epoch, asked.timestamp);
                let topic = topic.name.clone();
                let wanted = match time {
                    EARLIEST | EARLIEST_LOCAL => Wanted::Start { is_local: time == EARLIEST_LOCAL },
                    time => Wanted::Time(time, isolation_of(self.isolation_level)),
                };
                questions.push(Question::new(topic, index, id, epoch, wanted));
            }
        }
        api.lookups.begin(Call { now, replicas, to }, questions, respond, &mut api.connections);
    }

    fn turn_away(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        let refusal =
            ListOffsetsPartitionResponse::default().with_error_code(ErrorCode::NotLeaderOrFollower.code());
        let topics = self.topics.into_iter().map(|topic| {
            let partitions =
                topic.partitions.iter().map(|it| refusal.clone().with_partition_index(it.partition_index));
            ListOffsetsTopicResponse::default().with_partitions(partitions.collect()).with_name(topic.name)
        });
        api.connections.respond(call.to, &ListOffsetsResponse::default().with_topics(topics.collect()));
    }
}

struct Lookup {
    to: Responder,
    questions: Vec<Question>,
    /// To the first of the questions.
    answers: Vec<Result<Found, ErrorCode>>,
    respond: Respond,
    arrived: Moment,
    arrival: Arrival,
    /// When it is next looked at, if nothing wakes it.
    alarm: Moment,
    /// Its place among the postponed. It gets a new one whenever it has searched.
    ticket: u64,
}

/// Words the answers, of which there is one to each question.
type Respond = fn(Responder, &[Question], &[Result<Found, ErrorCode>], &Replicas, &mut Connections);

#[derive(Default)]
pub(crate) struct Lookups {
    parked: BTreeMap<ConnectionId, (PartitionId, Lookup)>,
    watchers: BTreeSet<(PartitionId, ConnectionId)>,
    woken: VecDeque<ConnectionId>,
    /// What searches have gone through in this poll, or between two polls.
    searched_bytes: usize,
    /// The requests that stopped for that reason or for a pause, by user and ticket, and when the last of them did.
    postponed: BTreeMap<Account, BTreeMap<u64, ConnectionId>>,
    postponed_at: Moment,
    last_ticket: u64,
    time: SearchTime,
    alarms: Alarms,
}

impl Lookups {
    pub(super) fn begin(
        &mut self,
        call: Call<'_>,
        questions: Vec<Question>,
        respond: Respond,
        connections: &mut Connections,
    ) {
        let Call { now, replicas, to } = call;
        let arrival = replicas.note_arrival();
        // All peers are asked now, or each would wait for the one before.
        for id in questions.iter().filter_map(|question| question.id.ok()) {
            if replicas.leading(id).is_ok() {
                replicas.pass_barrier(now, id, arrival, Claim::Presence);
            }
        }
        let (answers, arrived, alarm) = (Vec::new(), now.at, now.at);
        self.last_ticket += 1;
        let lookup =
            Lookup { to, questions, answers, respond, arrived, arrival, alarm, ticket: self.last_ticket };
        self.advance(now, lookup, replicas, connections);
    }

    pub fn wake(&mut self, id: PartitionId) {
        let watchers = self.watchers.range((id, ConnectionId(0))..=(id, ConnectionId(u64::MAX)));
        self.woken.extend(watchers.map(|&(_, connection)| connection));
    }

    pub fn forget(&mut self, connection: ConnectionId) {
        self.unpark(connection);
    }

    pub fn poll(&mut self, now: Now, replicas: &mut Replicas, connections: &mut Connections) {
        self.time.advance(now.at);
        // Those that got nowhere last time go first, and the one that used up the share goes last.
        let resumed = self.postponed.extract_if(.., |&user, _| self.time.pause_ends(user) <= now.at);
        self.woken.extend(BTreeMap::from_iter(resumed.flat_map(|(_, tickets)| tickets)).into_values());
        self.searched_bytes = 0;
        while let Some(connection) = self.woken.pop_front().or_else(|| self.alarms.take_due(now.at)) {
            if let Some(lookup) = self.unpark(connection) {
                self.advance(now, lookup, replicas, connections);
            }
        }
        self.searched_bytes = 0;
    }

    pub fn deadline(&self) -> Option<Moment> {
        let resumed = self.postponed.keys().map(|&user| self.time.pause_ends(user).max(self.postponed_at));
        earliest([resumed.min(), self.alarms.next(), self.time.deadline()])
    }

    fn unpark(&mut self, connection: ConnectionId) -> Option<Lookup> {
        let (id, lookup) = self.parked.remove(&connection)?;
        self.watchers.remove(&(id, connection));
        self.alarms.cancel(lookup.alarm, connection);
        let user = lookup.to.rights.account();
        if let Some(tickets) = self.postponed.get_mut(&user) {
            tickets.remove(&lookup.ticket);
            if tickets.is_empty() {
                self.postponed.remove(&user);
            }
        }
        Some(lookup)
    }

    fn advance(
        &mut self,
        now: Now,
        mut lookup: Lookup,
        replicas: &mut Replicas,
        connections: &mut Connections,
    ) {
        let reader = Reader::Client(lookup.to.connection.0);
        let user = lookup.to.rights.account();
        self.time.advance(now.at);
        while let Some(question) = lookup.questions.get_mut(lookup.answers.len()) {
            let mut is_postponed = false;
            lookup.alarm = lookup.arrived + PATIENCE;
            let answer = match (question.awaits_barrier(now, replicas, lookup.arrival), question.wanted) {
                (Err(error), _) => Err(error),
                (Ok(Some(until)), _) => {
                    lookup.alarm = until;
                    Ok(None)
                }
                (_, Wanted::Start { is_local }) => {
                    question.start(is_local, now, replicas, lookup.arrived, &mut lookup.alarm)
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
                (_, Wanted::WholeLog) => Ok(Some(NOTHING)),
            };
            match (answer.transpose(), question.id) {
                (Some(answer), _) => lookup.answers.push(answer),
                (None, Ok(id)) if now.at < lookup.arrived + PATIENCE => {
                    let connection = lookup.to.connection;
                    if is_postponed {
                        self.postponed.entry(user).or_default().insert(lookup.ticket, connection);
                        self.postponed_at = now.at;
                    }
                    let next = lookup.questions[lookup.answers.len()..].iter().take(READS_AHEAD);
                    next.filter_map(|it| it.first_read(reader))
                        .for_each(|read| _ = replicas.read_ahead(read));
                    self.watchers.insert((id, connection));
                    self.alarms.set(lookup.alarm, connection);
                    self.parked.insert(connection, (id, lookup));
                    return;
                }
                (None, _) => lookup.answers.push(Err(ErrorCode::OffsetNotAvailable)),
            }
        }
        (lookup.respond)(lookup.to, &lookup.questions, &lookup.answers, replicas, connections);
    }
}

fn respond(
    to: Responder,
    questions: &[Question],
    answers: &[Result<Found, ErrorCode>],
    _: &Replicas,
    connections: &mut Connections,
) {
    let version = to.header.version;
    let mut answers = answers.iter();
    let topics = questions.chunk_by(|a, b| a.topic == b.topic).map(|questions| {
        let partitions = questions.iter().zip(&mut answers).map(|(question, answer)| {
            let partition = ListOffsetsPartitionResponse::default().with_partition_index(question.index);
            match *answer {
                Ok(Found { offset, time, epoch }) => partition
                    .with_offset(offset)
                    .with_timestamp(time)
                    .with_leader_epoch(if version >= 4 { epoch } else { -1 }),
                Err(ErrorCode::OffsetNotAvailable) if version < 5 => {
                    partition.with_error_code(ErrorCode::LeaderNotAvailable.code())
                }
                Err(error) => partition.with_error_code(error.code()),
            }
        });
        let name = questions[0].topic.clone();
        ListOffsetsTopicResponse::default().with_name(name).with_partitions(partitions.collect())
    });
    connections.respond(to, &ListOffsetsResponse::default().with_topics(topics.collect()));
}

#[derive(Clone, Copy)]
pub(super) enum Wanted {
    Start {
        is_local: bool,
    },
    /// A time, or one of the other negative constants.
    Time(i64, Isolation),
    EndOfEpoch(i32),
    /// No offset, only that this replica lacks nothing that was acknowledged. It need not lead.
    WholeLog,
}

pub(super) struct Question {
    pub topic: TopicName,
    pub index: i32,
    pub id: Result<PartitionId, ErrorCode>,
    epoch: i32,
    wanted: Wanted,
    search: Option<Search>,
    /// The offsets among which the promotion is still being looked for.
    bisected: Option<Range<Offset>>,
}

#[derive(Clone, Copy)]
pub(super) struct Found {
    pub offset: Offset,
    time: i64,
    pub epoch: i32,
}

const NOTHING: Found = Found { offset: -1, time: -1, epoch: -1 };

impl Question {
    pub fn new(
        topic: TopicName,
        index: i32,
        id: Result<PartitionId, ErrorCode>,
        epoch: i32,
        wanted: Wanted,
    ) -> Self {
        Self { topic, index, id, epoch, wanted, search: None, bisected: None }
    }

    fn first_read(&self, reader: Reader) -> Option<Read> {
        let Wanted::Time(time @ 0.., isolation) = self.wanted else { return None };
        Some(Read { reader, id: self.id.ok()?, from: 0, isolation, pick: Pick::AsLateAs(time) })
    }

    fn awaits_barrier(
        &self,
        now: Now,
        replicas: &mut Replicas,
        arrival: Arrival,
    ) -> Result<Option<Moment>, ErrorCode> {
        if matches!(self.wanted, Wanted::WholeLog) && replicas.is_fit_follower(now, self.id?) {
            return pass_barrier(now, replicas, self.id?, arrival, Claim::Absence);
        }
        let leading = leading_in(replicas, self.id?, self.epoch)?;
        match self.wanted {
            Wanted::EndOfEpoch(asked) if knows_end_of(&leading, asked) => Ok(None),
            // Until then the last leader may have acknowledged more than our high watermark shows.
            Wanted::Time(..) if !leading.is_settled() => Err(ErrorCode::OffsetNotAvailable),
            Wanted::Start { .. } => pass_barrier(now, replicas, self.id?, arrival, Claim::Presence),
            _ => pass_barrier(now, replicas, self.id?, arrival, Claim::Absence),
        }
    }

    /// `None` until the start is settled. It then sets the alarm.
    fn start(
        &self,
        is_local: bool,
        now: Now,
        replicas: &Replicas,
        arrived: Moment,
        alarm: &mut Moment,
    ) -> Result<Option<Found>, ErrorCode> {
        let id = self.id?;
        let Leading { epoch, log, .. } = leading_in(replicas, id, self.epoch)?;
        let Offsets { start, local_start, .. } = Offsets::of(log);
        let offset = if is_local { local_start } else { start };
        let epoch = log.epoch_at(offset).unwrap_or(epoch).0;
        if replicas.settled_start(now, id).is_some() {
            return Ok(Some(Found { offset, time: -1, epoch }));
        }
        let limits = [replicas.predecessors_serve_until(id), arrived + START_SETTLES_WITHIN];
        *alarm =
            limits.into_iter().filter(|&until| now.at < until).min().ok_or(ErrorCode::OffsetNotAvailable)?;
        Ok(None)
    }

    /// To hear that its epoch never was, or ended before what it has read, makes a consumer skip or repeat records.
    fn end_of_epoch(
        &mut self,
        asked: i32,
        reader: Reader,
        replicas: &mut Replicas,
    ) -> Result<Option<Found>, ErrorCode> {
        let Leading { epoch, epoch_start, high_watermark, log, .. } =
            leading_in(replicas, self.id?, self.epoch)?;
        let (id, image) = (self.id?, replicas.image());
        let topic = image.topic(id.topic);
        let mirror = topic.and_then(|topic| topic.mirror.as_deref());
        let (epoch, offset) = match (asked, mirror) {
            // The source's records have the same offsets here, up to the promotion.
            (0.., Some(Mirror { is_promoted: false, .. })) if asked != epoch.0 => (asked, Offset::MAX),
            (0.., Some(&Mirror { first_epoch, .. })) if asked < first_epoch.0.min(epoch.0) => {
                let last = LeaderEpoch(first_epoch.0 - 1);
                // A log that begins behind the object store's records may know nothing of their epochs.
                let forgotten = topic.filter(|_| log.end_of_epoch(last).is_none());
                let noted = forgotten
                    .and_then(|it| image.copies.state(it.uuid)?.ends.get(id.index as usize).copied());
                let (start, most) = (log.kept_from(), log.first_batch_after(last));
                if forgotten.is_some() && noted.is_none() && start < most && most <= log.start() {
                    let offsets = self.bisected.get_or_insert(start..most);
                    let end = end_of_epoch_in_store(replicas, reader, id, last, offsets)?;
                    return Ok(end.map(|it| Found { offset: it.max(start), time: -1, epoch: asked }));
                }
                (asked, most.min(noted.unwrap_or(Offset::MAX)).max(start))
            }
            // A successor may lack what is not committed, and no consumer has read that.
            _ if asked == epoch.0 => (asked, high_watermark.max(epoch_start)),
            _ if !(0..epoch.0).contains(&asked) => return Ok(Some(NOTHING)),
            _ => {
                let end = log.first_batch_after(LeaderEpoch(asked));
                match log.end_of_epoch(LeaderEpoch(asked)) {
                    Some((found, _)) => (found.0, end),
                    None => (asked, end.max(log.kept_from())),
                }
            }
        };
        Ok(Some(Found { offset, time: -1, epoch }))
    }

    /// `None` until the partition is readable again, or searching may go on.
    fn at_time(
        &mut self,
        asked: i64,
        isolation: Isolation,
        reader: Reader,
        replicas: &mut Replicas,
        searched_bytes: &mut usize,
    ) -> Result<Option<Found>, ErrorCode> {
        let id = self.id?;
        let leading = leading_in(replicas, id, self.epoch)?;
        let (start, end, committed) =
            (leading.log.kept_from(), leading.log.end(), Offsets::of(leading.log).end_for(isolation));
        let high_watermark = leading.high_watermark;
        let uploaded = replicas.image().tiers.get(id).filter(|_| start < leading.log.start());
        let time = match asked {
            LATEST => return Ok(Some(Found { offset: committed, time: -1, epoch: leading.epoch.0 })),
            MAX_TIMESTAMP => {
                leading.log.max_timestamp().max(uploaded.map(|it| it.max_timestamp)).unwrap_or(0)
            }
            time @ 0.. => time,
            _ => return Err(ErrorCode::UnsupportedVersion),
        };
        let search = self.search.get_or_insert(Search {
            reader,
            isolation,
            time,
            scan_from: None,
            log_end: end,
            greatest: None,
        });
        loop {
            let found = search.resume(replicas, id, start..committed, searched_bytes)?;
            if asked != MAX_TIMESTAMP || found.is_none_or(|found| found.offset >= 0) {
                return Ok(found);
            }
            // The record with the greatest time may still be being replicated.
            if high_watermark < search.log_end {
                return Ok(None);
            }
            if search.time == i64::MIN {
                return Ok(Some(NOTHING));
            }
            // It is deleted, compacted away or not yet stable. The greatest that is left is no earlier than another segment's or object's.
            let Poll::Ready(earlier) = replicas.max_timestamp_before(id, search.time).map_err(code_of)?
            else {
                return Ok(None);
            };
            (search.time, search.scan_from) = (earlier.unwrap_or(i64::MIN), Some(start));
            search.greatest = Some(NOTHING);
        }
    }
}

/// Whether no successor can have more of that epoch than we do. Until a record of a later one is committed, a replica may
/// hold more of it, be elected, and serve that. Of our own epoch, a successor may commit more, and a machine that was
/// put back with its memory may have forgotten some.
fn knows_end_of(leading: &Leading<'_>, epoch: i32) -> bool {
    epoch < 0 || leading.log.first_batch_after(LeaderEpoch(epoch)) < leading.high_watermark
}

/// By the batches themselves. The end lies within these offsets or just behind them, and each read halves them.
fn end_of_epoch_in_store(
    replicas: &mut Replicas,
    reader: Reader,
    id: PartitionId,
    epoch: LeaderEpoch,
    offsets: &mut Range<Offset>,
) -> Result<Option<Offset>, ErrorCode> {
    while offsets.start < offsets.end {
        let middle = offsets.start.midpoint(offsets.end);
        let read = Read { reader, ..Read::by_broker(id, middle, 1) };
        let Poll::Ready(span) = replicas.read(read).map_err(code_of)? else { return Ok(None) };
        let header =
            span.pieces.iter().flat_map(|it| it.headers()).next().ok_or(ErrorCode::KafkaStorageError)?;
        match header.leader_epoch() <= epoch {
            true => offsets.start = header.end_offset().max(middle + 1),
            false => offsets.end = header.base_offset().min(middle),
        }
    }
    Ok(Some(offsets.end))
}

/// For the first record at or after a time.
struct Search {
    reader: Reader,
    isolation: Isolation,
    time: i64,
    /// Set if the batch that the index named had lost its match to deletion or compaction.
    scan_from: Option<Offset>,
    /// When the search began.
    log_end: Offset,
    /// Set if it does not stop at the first match, but goes on for a later time. This is the best so far.
    greatest: Option<Found>,
}

impl Search {
    fn resume(
        &mut self,
        replicas: &mut Replicas,
        id: PartitionId,
        readable: Range<Offset>,
        searched_bytes: &mut usize,
    ) -> Result<Option<Found>, ErrorCode> {
        while *searched_bytes < SEARCH_BYTES_A_POLL {
            let log = replicas.leading(id).map_err(code_of)?.log;
            let from = self.scan_from.map(|from| from.max(readable.start));
            let until = if self.greatest.is_some() { self.log_end.min(readable.end) } else { readable.end };
            let (from, pick) = match from {
                None => (0, Pick::AsLateAs(self.time)),
                // The object store is searched, and never scanned.
                Some(from) if from < log.start().min(until) => (from, Pick::AsLateAs(self.time)),
                Some(from) if log.skip_earlier(from, self.time) < until => {
                    (log.skip_earlier(from, self.time), Pick::Bytes(SCAN_BYTES))
                }
                Some(_) => return Ok(Some(self.greatest.unwrap_or(NOTHING))),
            };
            // A committed scan would get a stand-in for each aborted batch, with the time of another record.
            let isolation =
                if matches!(pick, Pick::Bytes(_)) { Isolation::ReadUncommitted } else { self.isolation };
            let read = Read { reader: self.reader, id, from, isolation, pick };
            let Poll::Ready(span) = replicas.read(read).map_err(code_of)? else { return Ok(None) };
            if span.pieces.is_empty() {
                return Ok(Some(self.greatest.unwrap_or(NOTHING)));
            }
            for batch in span.into_batches() {
                if batch.header().base_offset() >= readable.end {
                    return Ok(Some(self.greatest.unwrap_or(NOTHING)));
                }
                self.scan_from = Some(batch.header().end_offset());
                if let Some(found) = self.first_in(&batch, readable.start, searched_bytes) {
                    return Ok(Some(found));
                }
                if *searched_bytes >= SEARCH_BYTES_A_POLL {
                    break;
                }
            }
        }
        Ok(None)
    }

    fn first_in(&mut self, batch: &Batch, start: Offset, searched_bytes: &mut usize) -> Option<Found> {
        *searched_bytes += batch.len();
        if batch.header().max_timestamp() < self.time {
            return None;
        }
        let (header, mut records) = (batch.header(), Records::of(batch));
        let (epoch, mut unread, mut found) = (header.leader_epoch().0, header.base_offset().max(start), None);
        while found.is_none() {
            match records.as_mut().map(Records::next_record) {
                Ok(Ok(None)) => break,
                Ok(Ok(Some(record))) if record.offset < start => {}
                Ok(Ok(Some(record))) => {
                    unread = record.offset.saturating_add(1);
                    found = self.weigh(Found { offset: record.offset, time: record.timestamp, epoch });
                }
                // A mirror's batch may inflate to more than this thread has time for. Whoever reads from here misses nothing.
                Ok(Err(_)) | Err(_) => {
                    if unread < header.end_offset() {
                        found = self.weigh(Found { offset: unread, time: header.max_timestamp(), epoch });
                    }
                    break;
                }
            }
        }
        if let Ok(inflated @ 1..) = records.map(|it| it.inflated()) {
            *searched_bytes += inflated + COMPRESSED_BYTE * batch.len();
        }
        found
    }

    /// Returns the candidate if it ends the search.
    fn weigh(&mut self, candidate: Found) -> Option<Found> {
        let mut found = Some(candidate).filter(|it| it.time >= self.time);
        if found.is_some() && self.greatest.is_some() {
            (self.greatest, self.time) = (found.take(), candidate.time.saturating_add(1));
        }
        found
    }
}
