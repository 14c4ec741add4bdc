//! One consumer's cursors, and the fetch of theirs that is waiting.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem;
use std::time::Duration;

use shoal_base::{Account, Frame, Moment, mark};
use shoal_kafka_codec::ErrorCode;
use shoal_kafka_codec::messages::FetchRequest;
use shoal_metadata::{Image, MIRROR_TAG};
use shoal_partitions::{FetchPosition, Isolation, ReplicaHandle};
use slab::Slab;
use uuid::Uuid;

use super::budget::Budget;
use super::cursor::{Bounds, Cursor, Expecting, Part, Progress, Terms};
use super::racks::Whereabouts;
use super::sessions::{Answer, Context, Outcome, Watch};
use super::source::{Arrival, LONGEST_PUT_OFF, Source};
use super::trickle::Trickle;
use super::{NO_SESSION, rejoins, response, successor};
use crate::ConnectionId;
use crate::alarms::Alarms;
use crate::connections::{FetchHabits, Responder};
use crate::data::{Trickles, isolation_of};
use crate::topics::TopicKey;

/// How long past its time an empty response waits at the read barrier.
const GRACE: Duration = Duration::from_secs(1);
/// The same if all that it lacks is a leader's end, which it can go without.
const GRACE_FOR_AN_END: Duration = Duration::from_millis(500);
/// The same for a write that is being replicated. Its commit lets this fetch pass the barrier, whereas the consumer's next
/// fetch would need a round trip of its own. See journal/end-to-end-latency.md.
const GRACE_FOR_A_COMMIT: Duration = Duration::from_millis(50);
/// The same for a disk. A consumer that pauses after an empty answer may never find what a slow disk brought meanwhile.
/// This is less than any stock client's time-out.
const GRACE_FOR_A_DISK: Duration = Duration::from_secs(8);
/// How long a fetch waits for this broker to learn of its leader epoch. A client that is refused backs off for as long.
const EPOCH_WAIT: Duration = Duration::from_millis(100);

/// How long a response that could go waits for the cold reads that it began. What they bring is kept only briefly, so a
/// consumer that pauses between its fetches would never find it there.
const COLD_READ_WAIT: Duration = Duration::from_secs(1);
/// For how long such a response goes on beginning them.
const FILLING: Duration = Duration::from_millis(50);
/// While a fetch is held up, the disk may work for so many of its partitions, which are sought among the next few.
const READS_AHEAD: usize = 5;
const SOUGHT_AMONG: usize = 64;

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
    pub connection: ConnectionId,
    pub account: Account,
    id: i32,
    next_epoch: i32,
    pub topics_by_id: bool,
    cursors: Slab<Cursor>,
    keys: BTreeMap<(TopicKey, i32), usize>,
    /// The sum of [`cursor_bytes`], and the most that it has been. The slab never gives memory back.
    bytes: usize,
    peak_bytes: usize,
    /// The cursors that may have something to say, longest waiting first. No other has.
    marked: VecDeque<usize>,
    /// So many at the back have yet to come to the read barrier.
    unchecked: usize,
    /// Those that the waiting fetch has had to pass over. They count as marked, and go first next time.
    passed_over: Vec<usize>,
    /// See [`Self::sentinels`]. They hold for the image of that index.
    sentinels: Option<(u64, Vec<usize>)>,
    poll: Option<Poll>,
    trickle: Trickle,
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
    terms: Terms,
    /// Set once there is a reason not to wait for more.
    urgent: bool,
    /// Set once it can take no more records, so that cold reads are not worth waiting for either.
    is_full: bool,
    /// When it began its first cold read.
    loading_since: Option<Moment>,
    /// It has not gathered from its marked cursors, so news of any of them must wake it.
    is_held_up: bool,
    /// Its client must not get a batch without records and nothing else, nor an answer that names no partition.
    wants_only_records: bool,
    /// Until then even records wait for the ends of its other partitions.
    awaits_ends_until: Moment,
    /// A view cannot answer it.
    needs_logs: bool,
    checked: Checked,
    /// Its gateway has records from another leader, which wait for it.
    is_hurried: bool,
}

/// An empty answer to an incremental fetch says that no partition has news, which a deposed leader must not.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Checked {
    Nothing,
    /// They have come to the read barrier.
    Sentinels,
    /// One has not passed, so all have.
    All,
}

/// What is known of a fetch beside its request.
pub(super) struct Circumstances {
    pub habits: FetchHabits,
    pub whereabouts: Whereabouts,
    /// Its connection's responses have long lacked some partition's end.
    pub are_ends_due: bool,
    pub arrival: Arrival,
}

impl Poll {
    pub fn new(now: Moment, request: &FetchRequest, to: Responder, circumstances: Circumstances) -> Self {
        let Circumstances { habits, whereabouts, are_ends_due, arrival } = circumstances;
        let wait = if request.min_bytes > 0 { request.max_wait_ms.max(0) } else { 0 };
        let terms = Terms {
            budget: Budget::new(request.min_bytes.max(1) as usize, request.max_bytes.max(0) as usize),
            isolation: isolation_of(request.isolation_level),
            is_throttled: false,
            is_mirror: request.unknown_tagged_fields.contains_key(&MIRROR_TAG),
            stays_behind_a_cut: (!habits.needs_every_partition).then_some(false),
            may_load: true,
            may_put_off_ends: false,
            whereabouts,
            arrival,
        };
        Self {
            to,
            incremental: request.session_epoch > 0,
            rests_until: Moment::START,
            due: now + Duration::from_millis(wait as u64),
            alarm: None,
            terms,
            urgent: false,
            is_full: false,
            loading_since: None,
            is_held_up: false,
            wants_only_records: habits.wants_only_records,
            awaits_ends_until: if are_ends_due { now + GRACE_FOR_AN_END } else { Moment::START },
            needs_logs: false,
            checked: Checked::Nothing,
            is_hurried: false,
        }
    }

    /// Until when it waits for a cold read, unless that time has passed. A wait at the barrier takes nothing from it.
    fn awaits_reads(&mut self, now: Moment) -> Option<Moment> {
        let until = *self.loading_since.get_or_insert(now) + COLD_READ_WAIT;
        Some(until).filter(|&until| now < until && !self.is_full)
    }

    fn may_load(&self, now: Moment) -> bool {
        let time =
            if self.terms.budget.bytes < self.terms.budget.min_bytes { COLD_READ_WAIT } else { FILLING };
        !self.is_full && !self.terms.is_throttled && self.loading_since.is_none_or(|since| now < since + time)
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
            unchecked: 0,
            passed_over: Vec::new(),
            sentinels: None,
            poll: None,
            trickle: Trickle::default(),
            parts,
        }
    }

    pub fn has_id(&self) -> bool {
        self.id != NO_SESSION
    }

    /// The memory that outlasts a fetch. Without an id nothing does, and the request's own memory covers it.
    pub fn kept_bytes(&self) -> usize {
        if self.has_id() { self.peak_bytes } else { 0 }
    }

    /// The records that the waiting fetch holds.
    pub fn gathered_bytes(&self) -> usize {
        self.poll.as_ref().map_or(0, |poll| poll.terms.budget.bytes)
    }

    /// How many cursors have been marked since its fetch last looked.
    pub fn unchecked(&self) -> usize {
        self.unchecked
    }

    /// Checks that an incremental fetch follows on from the last.
    pub fn check_next(&self, request: &FetchRequest, topics_by_id: bool) -> Result<(), ErrorCode> {
        if request.session_id != self.id {
            return Err(ErrorCode::FetchSessionIdNotFound);
        }
        if request.session_epoch != self.next_epoch {
            return Err(ErrorCode::InvalidFetchSessionEpoch);
        }
        if topics_by_id != self.topics_by_id {
            return Err(ErrorCode::FetchSessionTopicIdError);
        }
        Ok(())
    }

    /// Whether that is so, and the fetch names no partition that is new to the session.
    pub fn goes_on_with(&self, request: &FetchRequest, topics_by_id: bool) -> bool {
        self.check_next(request, topics_by_id).is_ok()
            && request.topics.iter().all(|topic| {
                let topic_key = self.topic_key(&topic.topic, topic.topic_id);
                topic.partitions.iter().all(|it| self.keys.contains_key(&(topic_key.clone(), it.partition)))
            })
    }

    pub fn update(&mut self, request: &FetchRequest, watch: &mut Watch) {
        assert!(self.poll.is_none(), "a connection has one fetch at a time");
        if request.session_epoch > 0 {
            self.next_epoch = successor(request.session_epoch);
        }
        for topic in &request.topics {
            let topic_key = self.topic_key(&topic.topic, topic.topic_id);
            for asked in &topic.partitions {
                let key = *self.keys.entry((topic_key.clone(), asked.partition)).or_insert_with(|| {
                    self.sentinels = None;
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
                    self.sentinels = None;
                    self.bytes -= cursor_bytes(topic.topic.len());
                    self.cursors.remove(key).unwatch(watch);
                }
            }
        }
        self.marked.retain(|&key| self.cursors.contains(key));
    }

    pub fn begin(&mut self, now: Moment, poll: Poll, spacing: Trickles) {
        let rests_until = poll.due.min(self.trickle.note_fetch(now, spacing));
        self.poll = Some(Poll { rests_until, ..poll });
        self.unchecked = self.marked.len();
    }

    /// Makes the waiting fetch wait out its client's debt. One that may not wait so long is answered without records.
    pub fn throttle(&mut self, now: Moment, debt: Duration, bytes_a_second: u64) {
        let Some(Poll { terms, rests_until, due, .. }) = &mut self.poll else { return };
        let most = (bytes_a_second as f64 * QUOTA_A_RESPONSE.as_secs_f64()) as usize;
        terms.budget.max_bytes = terms.budget.max_bytes.min(most);
        let until = (now + debt).min((now + SHORTEST_THROTTLE).max(*due));
        (*rests_until, terms.is_throttled) = (until.max(*rests_until), until < now + debt);
        mark!("api: a fetch waits for its quota", if !debt.is_zero());
    }

    /// Whether this is the first news for a waiting fetch since it last looked.
    pub fn mark(&mut self, key: usize) -> bool {
        let was_held_up = self.poll.as_mut().is_some_and(|poll| mem::take(&mut poll.is_held_up));
        if mem::replace(&mut self.cursors[key].marked, true) {
            return was_held_up;
        }
        self.marked.push_back(key);
        self.unchecked += 1;
        was_held_up || self.poll.is_some() && self.marked.len() == 1
    }

    /// The most that the waiting fetch may have of the broker's memory.
    pub fn set_share(&mut self, bytes: usize) {
        self.poll.iter_mut().for_each(|poll| poll.terms.budget.share = bytes);
    }

    /// Gathers from the marked cursors, and then either gives the response or sets an alarm. It does not go on
    /// waiting with more than `may_hold` bytes of records. `charge` gives the throttle time for a response's records.
    pub fn attempt(
        &mut self,
        cx: &mut Context<'_>,
        may_hold: usize,
        alarms: &mut Alarms,
        charge: impl FnOnce(usize) -> Duration,
    ) -> Outcome {
        match self.try_to_answer(cx, may_hold, alarms, charge) {
            Some(answer) => Outcome::Answered(answer),
            None if self.poll.as_ref().is_some_and(|poll| poll.needs_logs) => Outcome::NeedsLogs,
            None => Outcome::Waits,
        }
    }

    fn try_to_answer(
        &mut self,
        cx: &mut Context<'_>,
        may_hold: usize,
        alarms: &mut Alarms,
        charge: impl FnOnce(usize) -> Duration,
    ) -> Option<Answer> {
        let (now, poll) = (cx.source.now(), self.poll.as_mut()?);
        if now < poll.rests_until {
            // No write lets a follower pass the barrier, so it asks meanwhile.
            if poll.alarm.is_none() {
                self.marked.iter().for_each(|&key| self.cursors[key].ask_if_following(cx, &poll.terms));
            }
            mark!("api: a trickle of records rests");
            poll.set_alarm(Some(poll.rests_until), alarms);
            return None;
        }
        // All wait, or a slow consumer would only ever get the partitions that writes let pass.
        let unchecked = self.marked.range(self.marked.len() - self.unchecked..);
        let waits = unchecked.filter_map(|&key| self.cursors[key].awaits_barrier(cx, &poll.terms));
        let held_until = waits.max().or_else(|| self.gather(cx));
        let poll = self.poll.as_mut().filter(|poll| !poll.needs_logs)?;
        poll.is_held_up = held_until.is_some();
        if poll.is_held_up {
            mark!("api: records wait for another partition's cold read", if poll.terms.budget.bytes > 0);
            poll.set_alarm(held_until, alarms);
            cx.source.logs_mut().into_iter().for_each(|replicas| self.read_ahead(now, replicas));
            return None;
        }
        poll.urgent |= poll.terms.budget.bytes > may_hold;

        let mut until = poll.due;
        if now >= until && poll.terms.budget.bytes == 0 {
            let graces = self.parts.iter().filter_map(|part| part.expecting).map(|it| match it {
                Expecting::End => GRACE_FOR_AN_END,
                Expecting::Confirmation => GRACE,
                Expecting::ColdRead if poll.is_hurried => Duration::ZERO,
                Expecting::ColdRead => GRACE_FOR_A_DISK,
            });
            let for_a_commit = self.parts.iter().any(|it| it.is_about_to_grow).then_some(GRACE_FOR_A_COMMIT);
            until = until + graces.chain(for_a_commit).max().unwrap_or_default();
        }
        let alarm = (!poll.urgent && poll.terms.budget.bytes < poll.terms.budget.min_bytes && now < until)
            .then_some(until);
        let for_ends =
            Some(poll.awaits_ends_until).filter(|&until| now < until && poll.terms.budget.bytes <= may_hold);
        let lacks_an_end =
            alarm.is_none() && self.parts.iter().any(|part| part.expecting == Some(Expecting::End));
        poll.set_alarm(alarm.or(for_ends.filter(|_| lacks_an_end)), alarms);
        if poll.alarm.is_none() && self.checks_idle_cursors(cx.source.image(), lacks_an_end) {
            return self.try_to_answer(cx, may_hold, alarms, charge);
        }
        let mut poll = self.poll.take_if(|poll| poll.alarm.is_none())?;
        for part in self.parts.iter_mut().filter(|part| !part.batches.is_empty()) {
            self.cursors[part.cursor].withhold_unless_allowed(
                cx.source.image(),
                &poll.to.rights,
                part,
                &mut poll.terms.budget,
            );
            if let Some(id) = self.cursors[part.cursor].id.filter(|_| part.has_records()) {
                cx.source.count_served(id, part.bytes);
            }
        }
        self.trickle.note_answer(now, !poll.urgent && (1..TRICKLE_BYTES).contains(&poll.terms.budget.bytes));
        let frame = self.respond(&poll, charge(poll.terms.budget.bytes), cx.source.logs());
        let is_at_tail = !poll.urgent && poll.loading_since.is_none();
        Some(Answer { to: poll.to, frame, lacks_an_end, is_at_tail })
    }

    /// For a fetch that is about to be answered. Returns whether it has marked cursors that must first come to the read barrier.
    fn checks_idle_cursors(&mut self, image: &Image, lacks_an_end: bool) -> bool {
        let is_empty = |it: &&mut Poll| {
            it.incremental && !it.urgent && !it.terms.is_throttled && it.terms.budget.bytes == 0
        };
        let Some(poll) = self.poll.as_mut().filter(is_empty) else { return false };
        let keys = match (poll.checked, lacks_an_end) {
            (Checked::Nothing, false) => {
                poll.checked = Checked::Sentinels;
                self.sentinels(image).to_vec()
            }
            (Checked::Nothing | Checked::Sentinels, true) => {
                poll.checked = Checked::All;
                Vec::from_iter(self.cursors.iter().map(|(key, _)| key))
            }
            _ => return false,
        };
        keys.into_iter().for_each(|key| _ = self.mark(key));
        true
    }

    /// A few cursors whose partitions have all the in-sync brokers that any has. A peer's answer for one names the others that have moved.
    fn sentinels(&mut self, image: &Image) -> &[usize] {
        self.sentinels.take_if(|it| it.0 != image.index);
        let find = || {
            let mut brokers = BTreeSet::new();
            let adds_a_broker = |&(_, cursor): &(usize, &Cursor)| {
                let (before, partition) = (brokers.len(), cursor.id.and_then(|id| image.partition(id)));
                brokers.extend(partition.into_iter().flat_map(|it| it.in_sync()));
                before < brokers.len()
            };
            (image.index, self.cursors.iter().filter(adds_a_broker).map(|(key, _)| key).collect())
        };
        &self.sentinels.get_or_insert_with(find).1
    }

    /// Takes the marked cursors in their order, so that the first with records is sure of room. If one waits for the
    /// disk, returns until when those behind it wait too.
    fn gather(&mut self, cx: &mut Context<'_>) -> Option<Moment> {
        let (now, poll) = (cx.source.now(), self.poll.as_mut()?);
        self.unchecked = 0;
        // A response that names every partition should have their ends, since its client keeps none from an earlier one.
        poll.terms.may_put_off_ends =
            poll.incremental && poll.awaits_ends_until <= now && now + LONGEST_PUT_OFF < poll.due;
        if let Some(replicas) = cx.source.logs().filter(|it| !it.beyond_a_cut().is_empty()) {
            let topics = self.keys.keys().map(|(topic, _)| topic);
            poll.terms.stays_behind_a_cut.get_or_insert_with(|| rejoins::has_nowhere_to_go(topics, replicas));
        }
        while let Some(&key) = self.marked.front() {
            let cursor = &mut self.cursors[key];
            let position = *cursor.part.get_or_insert_with(|| {
                self.parts.push(Part::new(key));
                self.parts.len() - 1
            });
            let part = &mut self.parts[position];
            poll.terms.may_load = poll.may_load(now);
            let progress = cursor.gather(cx, &poll.to, part, &mut poll.terms);
            if let Progress::Unconfirmed { until } = progress {
                return Some(until);
            }
            if progress == Progress::NeedsLogs {
                poll.needs_logs = true;
                return None;
            }
            if part.expecting == Some(Expecting::ColdRead)
                && let Some(until) = poll.awaits_reads(now)
            {
                return Some(until);
            }
            if part.error == Some(ErrorCode::UnknownLeaderEpoch) {
                poll.due = poll.due.min(now + EPOCH_WAIT);
            }
            poll.is_full |= progress == Progress::Crowded;
            poll.urgent |= progress != Progress::Waiting
                && (progress != Progress::Deferred || poll.terms.budget.bytes > 0);
            cursor.marked = matches!(progress, Progress::Crowded | Progress::Deferred) && !part.has_records();
            self.passed_over.extend(self.marked.pop_front().filter(|_| cursor.marked));
        }
        None
    }

    fn read_ahead(&mut self, now: Moment, replicas: &mut ReplicaHandle) {
        let Some(poll) = self.poll.as_ref().filter(|poll| poll.may_load(now)) else { return };
        let (mut coming, mut reads) = (0, 0);
        for &key in self.marked.iter().take(SOUGHT_AMONG) {
            let expected = self.cursors[key].read_ahead(replicas, &poll.to.rights, &poll.terms, coming);
            (coming, reads) = (coming + expected, reads + usize::from(expected > 0));
            if reads == READS_AHEAD {
                return;
            }
        }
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

    /// The waiting fetch is to wait for no more records, and for the disk only as if it had some.
    pub fn hurry(&mut self, now: Moment) {
        self.answer_by(now);
        self.poll.iter_mut().for_each(|poll| poll.is_hurried = true);
    }

    /// A partition that the waiting fetch asks for, if there is such a fetch and it names its topics by id.
    pub fn first_by_id(&self) -> Option<(Uuid, i32)> {
        match self.poll.as_ref().and(self.keys.keys().next())? {
            (TopicKey::Id(uuid), index) => Some((*uuid, *index)),
            (TopicKey::Name(_), _) => None,
        }
    }

    /// Ends a session that has [left](Self::leave), and leaves its waiting fetch to the caller to answer.
    pub fn give_up(self) -> Responder {
        self.poll.expect("a fetch is waiting").to
    }

    /// Takes it out of its thread's indexes, because it ends or goes to another thread.
    pub fn leave(&mut self, watch: &mut Watch, alarms: &mut Alarms) {
        self.cursors.iter().for_each(|(_, cursor)| cursor.leave(watch));
        self.poll.iter_mut().for_each(|poll| poll.set_alarm(None, alarms));
    }

    /// Enters it in a thread's indexes. News may have come while it was in none, so all its cursors are marked. A waiting fetch
    /// begins again but for its times, since what it has gathered and passed was another source's.
    pub fn arrive(&mut self, watch: &mut Watch, source: &mut Source<'_>) {
        let gathered = self.parts.drain(..).map(|part| part.cursor);
        let longest_waiting = Vec::from_iter(gathered.chain(self.marked.drain(..)));
        let all = Vec::from_iter(self.cursors.iter_mut().map(|(key, cursor)| {
            cursor.arrive(watch);
            key
        }));
        self.passed_over.clear();
        self.unchecked = 0;
        longest_waiting.into_iter().chain(all).for_each(|key| _ = self.mark(key));
        if let Some(poll) = &mut self.poll {
            (poll.urgent, poll.is_full, poll.is_held_up, poll.needs_logs) = Default::default();
            poll.terms.budget.reset();
            poll.terms.arrival = source.note_arrival();
        }
    }

    /// How the waiting fetch reads, and where it stands in each partition that exists.
    pub fn positions(&self, image: &Image) -> (Isolation, Vec<FetchPosition>) {
        let terms = &self.poll.as_ref().expect("a fetch is waiting").terms;
        let positions = self.cursors.iter().filter_map(|(_, it)| Some(it.position(it.find(image)?, terms)));
        (terms.isolation, positions.collect())
    }

    fn respond(&mut self, poll: &Poll, throttle_time: Duration, replicas: Option<&ReplicaHandle>) -> Frame {
        let mut parts = mem::take(&mut self.parts);
        // Those that are left without their records go first next time, in the order that they had.
        parts.iter().filter(|part| part.is_loading()).for_each(|part| _ = self.mark(part.cursor));
        let is_filled_by_others = !self.passed_over.is_empty() && poll.terms.budget.bytes > 0;
        self.marked.extend(self.passed_over.drain(..));
        self.marked.make_contiguous().sort_by_key(|&key| self.cursors[key].part);
        // Clients want every partition of a full fetch named, unless the answer names none and tells them to pause.
        let only_throttles = poll.terms.is_throttled
            && throttle_time.as_millis() > 0
            && !poll.wants_only_records
            && parts.iter().all(|part| !part.is_answered());
        parts.retain_mut(|part| {
            let cursor = &mut self.cursors[part.cursor];
            cursor.part = None;
            // No records below a high watermark means that compaction took them, and some clients then skip ahead.
            let is_put_off = cursor.is_put_off(part, poll.terms.isolation)
                && (!is_filled_by_others || part.expecting.is_some());
            let spoke = part.is_answered()
                || !part.batches.is_empty() && (part.has_records() || !poll.wants_only_records);
            let is_in_doubt = poll.checked == Checked::All && part.expecting == Some(Expecting::End);
            if only_throttles || is_put_off && poll.incremental && !spoke && !is_in_doubt {
                return false;
            }
            if is_in_doubt {
                part.bounds = Bounds::UNKNOWN;
            } else if is_put_off {
                part.bounds = part.bounds.without_end();
            }
            if poll.wants_only_records && !part.has_records() {
                part.batches.clear();
            }
            let moved = mem::replace(&mut cursor.told, part.bounds) != part.bounds;
            // Unless the client moves on, it is owed the same records or error again.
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
