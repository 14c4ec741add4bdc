//! One consumer's cursors, and the fetch of theirs that is waiting.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use shoal_base::{Account, Frame, Moment, Now, mark};
use shoal_replication::{Arrival, Refusal, Replicas, Waiter};
use shoal_wire::ErrorCode;
use shoal_wire::messages::FetchRequest;
use slab::Slab;
use uuid::Uuid;

use super::cursor::{Cursor, Part, Progress, Quota};
use super::{NO_SESSION, Watch, response, successor};
use crate::ConnectionId;
use crate::alarms::Alarms;
use crate::connections::Responder;
use crate::topics::TopicKey;

/// How long past its time an empty response waits for the in-sync replicas to confirm their leader.
const GRACE: Duration = Duration::from_secs(1);
/// The same for a disk. A consumer that pauses after an empty answer may never find what a slow disk brought meanwhile.
/// This is less than any stock client's time-out.
const GRACE_FOR_A_DISK: Duration = Duration::from_secs(8);
/// How long a fetch waits for this broker to learn of its leader epoch. A client that is refused backs off for as long.
const EPOCH_WAIT: Duration = Duration::from_millis(100);

/// How long a response that could go waits for the cold reads that it began. What they bring is kept only briefly, so a
/// consumer that pauses between its fetches would never find it there.
const COLD_READ_WAIT: Duration = Duration::from_secs(1);

/// A response smaller than this costs both sides far more as a request than as bytes.
const TRICKLE_BYTES: usize = 16 << 10;

/// A response holds no more than a client's quota allows in this time, so that its pauses stay short.
const QUOTA_A_RESPONSE: Duration = Duration::from_millis(250);
/// A client that is over its quota and asks not to wait is still kept from spinning.
const SHORTEST_THROTTLE: Duration = Duration::from_millis(100);

/// What a cursor takes in memory, with its entries in the indexes. Its topic's name is counted for each cursor,
/// since a request can give each a copy of its own.
pub(super) fn cursor_bytes(name_bytes: usize) -> usize {
    384 + name_bytes
}

pub(super) struct Session {
    connection: ConnectionId,
    pub account: Account,
    pub id: i32,
    next_epoch: i32,
    pub topics_by_id: bool,
    cursors: Slab<Cursor>,
    keys: BTreeMap<(TopicKey, i32), usize>,
    /// The sum of [`cursor_bytes`], and the most that it has been. The slab never gives memory back.
    bytes: usize,
    peak_bytes: usize,
    /// The cursors that may have something to say, longest waiting first. No other has.
    marked: Vec<usize>,
    poll: Option<Poll>,
    /// When it was last answered, if that was with a trickle of records.
    trickled_at: Option<Moment>,
    /// What the waiting fetch has gathered. It is kept here so that its memory is used again.
    parts: Vec<Part>,
}

/// A fetch that has not been answered.
pub(super) struct Poll {
    to: Responder,
    /// Whether partitions without news are left out.
    incremental: bool,
    /// Until then it does not even look, so that news gathers.
    rests_until: Moment,
    due: Moment,
    alarm: Option<Moment>,
    quota: Quota,
    /// Set once there is a reason not to wait for more.
    urgent: bool,
    /// Set once it can take no more records, so that cold reads are not worth waiting for either.
    is_full: bool,
    /// The end of its wait for cold reads, once it has begun one.
    reads_due: Option<Moment>,
    /// It has not gathered from its marked cursors, so news of any of them must wake it.
    is_held_up: bool,
    /// Its client must not get a batch without records and nothing else, nor an answer that names no partition.
    pub wants_only_records: bool,
}

impl Poll {
    pub fn new(
        to: Responder,
        incremental: bool,
        arrival: Arrival,
        due: Moment,
        min_bytes: usize,
        max_bytes: usize,
    ) -> Self {
        let quota = Quota { min_bytes, max_bytes, bytes: 0, is_throttled: false, arrival };
        Self {
            to,
            incremental,
            rests_until: Moment::START,
            due,
            alarm: None,
            quota,
            urgent: false,
            is_full: false,
            reads_due: None,
            is_held_up: false,
            wants_only_records: false,
        }
    }

    /// Makes the fetch wait out its client's debt. One that may not wait so long is answered without records.
    pub fn throttle(&mut self, now: Moment, debt: Duration, bytes_a_second: u64) {
        let most = (bytes_a_second as f64 * QUOTA_A_RESPONSE.as_secs_f64()) as usize;
        self.quota.max_bytes = self.quota.max_bytes.min(most);
        self.rests_until = (now + debt).min(self.due.max(now + SHORTEST_THROTTLE));
        self.quota.is_throttled = self.rests_until < now + debt;
        mark!("api: a fetch waits for its quota", if !debt.is_zero());
    }

    /// Until when it waits for a cold read, unless that time has passed. A wait for a lease takes nothing from it.
    fn awaits_reads(&mut self, now: Moment) -> Option<Moment> {
        let until = *self.reads_due.get_or_insert(now + COLD_READ_WAIT);
        Some(until).filter(|&until| now < until && !self.is_full)
    }

    fn set_alarm(&mut self, alarm: Option<Moment>, alarms: &mut Alarms) {
        if alarm != self.alarm {
            self.alarm.inspect(|&at| alarms.cancel(at, self.to.connection));
            self.alarm = alarm.inspect(|&at| alarms.set(at, self.to.connection));
        }
    }
}

impl Session {
    pub fn new(connection: ConnectionId, account: Account, id: i32, topics_by_id: bool) -> Self {
        let (cursors, keys, marked, parts) = Default::default();
        Self {
            connection,
            account,
            id,
            next_epoch: 1,
            topics_by_id,
            cursors,
            keys,
            bytes: 0,
            peak_bytes: 0,
            marked,
            poll: None,
            trickled_at: None,
            parts,
        }
    }

    /// The memory that outlasts a fetch. Without an id nothing does, and the request's own memory covers it.
    pub fn kept_bytes(&self) -> usize {
        if self.id == NO_SESSION { 0 } else { self.peak_bytes }
    }

    /// The records that the waiting fetch holds.
    pub fn gathered_bytes(&self) -> usize {
        self.poll.as_ref().map_or(0, |poll| poll.quota.bytes)
    }

    pub fn marked(&self) -> usize {
        self.marked.len()
    }

    /// Checks that an incremental fetch follows on from the last.
    pub fn advance(&mut self, id: i32, epoch: i32, topics_by_id: bool) -> Result<(), ErrorCode> {
        if id != self.id {
            return Err(ErrorCode::FetchSessionIdNotFound);
        }
        if epoch != self.next_epoch {
            return Err(ErrorCode::InvalidFetchSessionEpoch);
        }
        if topics_by_id != self.topics_by_id {
            return Err(ErrorCode::FetchSessionTopicIdError);
        }
        self.next_epoch = successor(epoch);
        Ok(())
    }

    pub fn update(&mut self, request: &FetchRequest, watch: &mut Watch) {
        assert!(self.poll.is_none(), "a connection has one fetch at a time");
        for topic in &request.topics {
            let topic_key = self.topic_key(&topic.topic, topic.topic_id);
            for asked in &topic.partitions {
                let key = *self.keys.entry((topic_key.clone(), asked.partition)).or_insert_with(|| {
                    self.bytes += cursor_bytes(topic.topic.len());
                    let place = (self.connection, self.cursors.vacant_key());
                    self.cursors.insert(Cursor::new(place, topic_key.clone(), asked.partition))
                });
                self.cursors[key].seek(asked);
                self.mark(key);
            }
        }
        self.peak_bytes = self.peak_bytes.max(self.bytes);
        for topic in &request.forgotten_topics_data {
            let topic_key = self.topic_key(&topic.topic, topic.topic_id);
            for &index in &topic.partitions {
                if let Some(key) = self.keys.remove(&(topic_key.clone(), index)) {
                    self.bytes -= cursor_bytes(topic.topic.len());
                    self.cursors.remove(key).unwatch(watch);
                }
            }
        }
        self.marked.retain(|&key| self.cursors.contains(key));
    }

    /// Trickles are sent at least `spacing` apart.
    pub fn begin(&mut self, poll: Poll, spacing: Duration) {
        let rests_until = self.trickled_at.map_or(Moment::START, |at| poll.due.min(at + spacing));
        self.poll = Some(Poll { rests_until: rests_until.max(poll.rests_until), ..poll });
    }

    /// Whether this is the first news for a waiting fetch since it last looked.
    pub fn mark(&mut self, key: usize) -> bool {
        let was_held_up = self.poll.as_mut().is_some_and(|poll| mem::take(&mut poll.is_held_up));
        if mem::replace(&mut self.cursors[key].marked, true) {
            return was_held_up;
        }
        self.marked.push(key);
        was_held_up || self.poll.is_some() && self.marked.len() == 1
    }

    /// As `mark`. The cursor that asked may have gone or moved since.
    pub fn confirm(&mut self, key: usize, waiter: Waiter, outcome: Result<(), Refusal>) -> bool {
        self.cursors.get_mut(key).is_some_and(|cursor| cursor.confirm(waiter, outcome)) && self.mark(key)
    }

    /// Gathers from the marked cursors, and then either gives the response or sets an alarm. It does not go on
    /// waiting with more than `may_hold` bytes of records. `charge` gives the throttle time for a response's records.
    pub fn attempt(
        &mut self,
        now: Now,
        may_hold: usize,
        replicas: &mut Replicas,
        watch: &mut Watch,
        alarms: &mut Alarms,
        charge: impl FnOnce(usize) -> Duration,
    ) -> Option<(Responder, Frame)> {
        let poll = self.poll.as_mut()?;
        if now.at < poll.rests_until {
            mark!("api: a trickle of records rests");
            poll.set_alarm(Some(poll.rests_until), alarms);
            return None;
        }
        // All wait, or a slow consumer would only ever get the partitions whose leases are kept up by writes.
        let arrival = poll.quota.arrival;
        let renewals = self
            .marked
            .iter()
            .filter_map(|&key| self.cursors[key].awaits_lease(now, replicas, watch, arrival));
        if let Some(until) = renewals.max() {
            poll.is_held_up = true;
            poll.set_alarm(Some(until), alarms);
            return None;
        }
        let mut held_until = None;
        self.marked.retain(|&key| {
            if held_until.is_some() {
                return true;
            }
            let cursor = &mut self.cursors[key];
            let position = *cursor.part.get_or_insert_with(|| {
                self.parts.push(Part::new(key));
                self.parts.len() - 1
            });
            let part = &mut self.parts[position];
            let progress = cursor.gather(now, replicas, &poll.to.rights, watch, part, &mut poll.quota);
            // The first with records is sure of room, so those behind it wait while it loads.
            if part.is_loading() && poll.quota.bytes == 0 {
                held_until = poll.awaits_reads(now.at);
            }
            if part.error == Some(ErrorCode::UnknownLeaderEpoch) {
                poll.due = poll.due.min(now.at + EPOCH_WAIT);
            }
            poll.is_full |= progress == Progress::Crowded;
            poll.urgent |= progress != Progress::Waiting;
            // One that found no room keeps its place, and so goes first next time.
            cursor.marked = held_until.is_some() || progress == Progress::Crowded && !part.has_records();
            cursor.marked
        });
        poll.is_held_up = held_until.is_some();
        poll.is_full |= poll.quota.bytes > may_hold;
        poll.urgent |= poll.is_full;
        if self.parts.iter().any(Part::is_loading)
            && let Some(until) = poll.awaits_reads(now.at)
        {
            mark!("api: records wait for another partition's cold read", if poll.quota.bytes > 0);
            poll.set_alarm(Some(until), alarms);
            return None;
        }

        let mut until = poll.due;
        if now.at >= until && poll.quota.bytes == 0 && self.parts.iter().any(|part| part.expecting.is_some())
        {
            until = until + if self.parts.iter().any(Part::is_loading) { GRACE_FOR_A_DISK } else { GRACE };
        }
        let alarm =
            (!poll.urgent && poll.quota.bytes < poll.quota.min_bytes && now.at < until).then_some(until);
        poll.set_alarm(alarm, alarms);
        let mut poll = self.poll.take_if(|poll| poll.alarm.is_none())?;
        for part in self.parts.iter_mut().filter(|part| !part.batches.is_empty()) {
            self.cursors[part.cursor].withhold_unless_allowed(
                replicas.image(),
                &poll.to.rights,
                part,
                &mut poll.quota,
            );
        }
        self.trickled_at = (!poll.urgent && (1..TRICKLE_BYTES).contains(&poll.quota.bytes)).then_some(now.at);
        let frame = self.respond(&poll, charge(poll.quota.bytes), replicas);
        Some((poll.to, frame))
    }

    pub fn reads(&self, topic: &TopicKey) -> bool {
        self.keys.range((topic.clone(), i32::MIN)..).next().is_some_and(|((first, _), _)| first == topic)
    }

    /// Brings the end of the waiting fetch forward, if it is later than this.
    pub fn answer_by(&mut self, limit: Moment) {
        if let Some(poll) = self.poll.as_mut().filter(|poll| limit < poll.due) {
            mark!("api: a long poll is cut short after leaders have moved");
            poll.due = limit;
        }
    }

    /// A partition that the waiting fetch asks for, if there is such a fetch and it names its topics by id.
    pub fn first_by_id(&self) -> Option<(Uuid, i32)> {
        match self.poll.as_ref().and(self.keys.keys().next())? {
            (TopicKey::Id(uuid), index) => Some((*uuid, *index)),
            (TopicKey::Name(_), _) => None,
        }
    }

    /// Leaves the waiting fetch to the caller to answer. After this the session can only be ended.
    pub fn give_up(&mut self, alarms: &mut Alarms) -> Responder {
        let mut poll = self.poll.take().expect("a fetch is waiting");
        poll.set_alarm(None, alarms);
        poll.to
    }

    pub fn end(mut self, watch: &mut Watch, alarms: &mut Alarms) {
        self.cursors.iter_mut().for_each(|(_, cursor)| cursor.unwatch(watch));
        if let Some(at) = self.poll.and_then(|poll| poll.alarm) {
            alarms.cancel(at, self.connection);
        }
    }

    fn respond(&mut self, poll: &Poll, throttle_time: Duration, replicas: &Replicas) -> Frame {
        let mut parts = mem::take(&mut self.parts);
        // Those that are left without their records go first next time, in the order that they had.
        parts.iter().filter(|part| part.is_loading()).for_each(|part| _ = self.mark(part.cursor));
        self.marked.sort_by_key(|&key| self.cursors[key].part);
        // Clients want every partition of a full fetch named, unless the answer names none and tells them to pause.
        let only_throttles = poll.quota.is_throttled
            && throttle_time.as_millis() > 0
            && !poll.wants_only_records
            && parts.iter().all(|part| part.error.is_none());
        let is_filled_by_others = poll.is_full && poll.quota.bytes > 0;
        parts.retain_mut(|part| {
            let cursor = &mut self.cursors[part.cursor];
            cursor.part = None;
            // No records below a high watermark means that compaction took them, and some clients then skip ahead.
            let is_put_off = cursor.is_put_off(part) && !is_filled_by_others;
            if only_throttles || is_put_off && poll.incremental {
                return false;
            }
            if is_put_off {
                part.bounds.high_watermark = -1;
            }
            if poll.wants_only_records && !part.has_records() {
                part.batches.clear();
            }
            let moved = mem::replace(&mut cursor.told, part.bounds) != part.bounds;
            // Unless the client moves on, it is owed the same records or error again.
            let spoke = part.error.is_some() || !part.batches.is_empty();
            if spoke {
                self.mark(part.cursor);
            }
            spoke || moved || !poll.incremental
        });
        // Some clients keep only the last mention of a topic.
        parts.sort_by_key(|part| &self.cursors[part.cursor].topic);
        let frame = response::encode(&poll.to, throttle_time, self.id, &parts, &self.cursors, replicas);
        parts.clear();
        parts.shrink_to(16);
        self.parts = parts;
        frame
    }

    fn topic_key(&self, name: &str, uuid: Uuid) -> TopicKey {
        if self.topics_by_id { TopicKey::Id(uuid) } else { TopicKey::Name(name.into()) }
    }
}
