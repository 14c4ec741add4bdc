//! The transactional ids of one partition of the topic, in memory, with their timers.

mod leaps;
mod lost_records;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use shoal_base::{
    About, BrokerId, LeaderEpoch, Marker, Moment, Now, PartitionId, ProducerEpoch, Query, Ruling, Threshold,
    TopicId, TransactionMessage, Version, decode, earliest, encode, mark, threshold,
};
use shoal_coordinator::{PresenceCheck, Sender, Term, Tick, Ticket, Turn, read_key};
use shoal_metadata::{Image, Topic};
use shoal_partitions::{Owner, ReplicaHandle};
use shoal_status::Standstill;

use crate::coordinator::{FormerConnection, Shared};
use crate::entry::{ENTRY_BYTES, Entry, Wait};
use crate::inquest::has_lost_records;
use crate::pause::Pause;
use crate::spot_check::SpotCheck;
use crate::state::{Cause, Context, Loss, State};
use crate::{Answer, Asked, ExpectedOffsets, Flow, Outcome, Question, Refusal, TOPIC};

/// For changes that a new coordinator can do without. A busy producer's next decision takes them along.
const SAVE_WITHIN: Threshold<Duration> = threshold!(
    "transactions: time until a change is saved",
    Duration::from_secs(1),
    Duration::from_millis(5)
);
/// A usual partition lapses after once or twice this time without use, so that no new coordinator waits for it.
const THIN_EVERY: Threshold<Duration> = threshold!(
    "transactions: time between thinnings of usual partitions",
    Duration::from_secs(1),
    Duration::from_millis(50)
);
/// A new coordinator keeps every id this long, whatever the date says.
const SHORTEST_EXPIRY: Duration = Duration::from_hours(1);
const LAPSE_AGAIN_AFTER: Duration = Duration::from_secs(1);

pub enum Output {
    Answer(Ticket, Outcome),
    Wait(Arc<str>, Wait),
    Message(BrokerId, TransactionMessage),
    /// The id's record has this change, and its decisions up to this number.
    Saved {
        name: Arc<str>,
        change: u64,
        number: u64,
    },
}

/// What a shard acts in.
pub struct World<'a> {
    pub now: Now,
    pub replicas: &'a ReplicaHandle,
    pub shared: &'a mut Shared,
}

impl World<'_> {
    fn unix_ms(&self) -> i64 {
        self.replicas.timekeeper().time(self.now).unix_ms
    }

    fn expiry(&self) -> Duration {
        self.replicas.image().settings().transactional_id_expiry
    }

    /// If one of the partitions keeps groups.
    fn expect_offsets<'a>(
        &mut self,
        name: &Arc<str>,
        state: &State,
        awaited_until: Moment,
        mut partitions: impl Iterator<Item = &'a PartitionId>,
    ) {
        if let Some(fingerprint) = state.fingerprint
            && let Some(groups) = self.replicas.image().topic_named(Topic::OF_GROUPS)
            && let Some(&home) = partitions.find(|partition| partition.topic == groups.id)
        {
            let (transactional_id, producer) = (name.clone(), state.producer());
            self.shared.expected_offsets.push(ExpectedOffsets {
                transactional_id,
                producer,
                fingerprint,
                home,
                awaited_until,
            });
        }
    }
}

pub struct Shard {
    term: Term,
    load_began: Moment,
    elected: Tick,
    entries: BTreeMap<Arc<str>, Entry>,
    by_producer: BTreeMap<i64, Arc<str>>,
    alarms: BTreeSet<(Moment, Arc<str>)>,
    /// Each is written once at the end of the turn, however often it has changed.
    unsaved: BTreeSet<Arc<str>>,
    changes: u64,
    /// See [`Context::is_log_settled`].
    is_log_settled: bool,
    /// When each open transaction began, as far as we have seen.
    open: BTreeMap<Arc<str>, Moment>,
    /// The date by which those have their beginnings on record, as of a moment.
    dated: (i64, Moment),
    /// Of the last batch that was loaded.
    written_unix_ms: Option<i64>,
    pause: Pause,
    turn: Turn<Output>,
}

impl Shard {
    pub fn handle(&mut self, world: &mut World, asked: Asked) {
        if self.pause.hold(&asked) {
            mark!("transactions: a commit waits for a backup");
            return;
        }
        let ticket = asked.ticket;
        let output = self.decide(world, asked).unwrap_or_else(|refusal| Output::Answer(ticket, Err(refusal)));
        self.turn.outputs.push(output);
    }

    fn decide(&mut self, world: &mut World, asked: Asked) -> Result<Output, Refusal> {
        let Asked { ticket, account, connected, transactional_id: name, question } = asked;
        let partitions = match question {
            Question::Init { owner, timeout, arrived, .. } if !self.entries.contains_key(name) => {
                if ENTRY_BYTES + name.len() > world.shared.room.room(account) {
                    return Err(Refusal::Full);
                }
                let state =
                    with_context(world, self.term, 0, |cx| State::new(cx, account, owner, timeout)).0?;
                self.enter(world, name.into(), Entry::new(state));
                self.change(world, name, |entry, cx| {
                    (entry.started, entry.starter, cx.must_sync) = (arrived, Some(connected), true);
                    Ok(())
                })?;
                None
            }
            Question::Init { owner, timeout, was, arrived } => {
                self.change(world, name, |entry, cx| {
                    entry.state.init(cx, owner, timeout, was)?;
                    if entry.started <= arrived {
                        (entry.started, entry.starter) = (arrived, Some(connected));
                    }
                    Ok(())
                })?;
                None
            }
            Question::Add { producer, partitions, fingerprint } => {
                let groups = world.replicas.image().topic_named(Topic::OF_GROUPS).map(|it| it.id);
                self.change(world, name, |entry, cx| {
                    check_connection(entry, producer, connected)?;
                    let begins = !entry.state.is_open();
                    entry.state.add(cx, producer, &partitions, Flow::Explicit)?;
                    entry.count_addition(
                        begins,
                        partitions.first().copied().filter(|it| Some(it.topic) == groups),
                    );
                    entry.state.fingerprint = fingerprint;
                    Ok(())
                })?;
                let (name, entry) = self.entries.get_key_value(name).expect("it has just been changed");
                world.expect_offsets(name, &entry.state, entry.lapses, partitions.iter());
                Some(partitions)
            }
            Question::End { producer, commits, flow, may_abort_nothing } => {
                let image = world.replicas.image();
                // The output of that work may be lost with the source, and no cut will bring it.
                if commits && self.mirrored_offsets(name, producer).any(|it| has_lost_source(image, it.1)) {
                    return Err(Refusal::Fenced);
                }
                let successor = self.change(world, name, |entry, cx| {
                    if flow == Flow::Explicit {
                        check_connection(entry, producer, connected)?;
                    }
                    match entry.state.end(cx, producer, commits, flow) {
                        // An abort that follows a commit is refused, since it may mean the committed transaction.
                        Err(Refusal::NotOpen) if may_abort_nothing && !commits => Ok(producer),
                        outcome => outcome,
                    }
                })?;
                return Ok(Output::Answer(ticket, Ok(Answer::Producer(successor))));
            }
            Question::Describe => {
                let entry = self.entries.get(name).ok_or(Refusal::UnknownId)?;
                return Ok(Output::Answer(ticket, entry.describe(world.replicas).map(Answer::Described)));
            }
            Question::Resolve { producer, commits } => {
                self.resolve(world, name, producer, &commits)?;
                return Ok(Output::Answer(ticket, Ok(Answer::Producer(producer))));
            }
        };
        let (name, Entry { state, .. }) = self.entries.get_key_value(name).expect("it has just been changed");
        Ok(Output::Wait(
            name.clone(),
            Wait { ticket, producer: state.producer(), partitions, number: state.number() },
        ))
    }

    pub fn doubt(&self, name: &str, starts: bool, sender: Sender) -> Option<PresenceCheck> {
        let entry = self.entries.get(name).filter(|it| !starts || it.starter != Some(sender.opened))?;
        sender.doubt_if_opened_before(if starts { entry.started } else { entry.inherited })
    }

    /// Whether this may be a request of the transaction that was open when our former term ended.
    pub fn may_be_left_over(&self, name: &str, sender: Sender) -> bool {
        self.entries
            .get(name)
            .is_some_and(|it| it.connected == sender.opened && sender.spoke < it.interrupted)
    }

    pub fn connected_after_an_end(&self, name: &str) -> Option<Tick> {
        self.entries.get(name).filter(|it| it.state.has_ended_in_epoch()).map(|it| it.connected)
    }

    pub fn list(&mut self, ticket: Ticket) {
        let listed = self.entries.iter().map(|(name, entry)| (name.to_string(), entry.summary()));
        self.turn
            .outputs
            .push(Output::Answer(ticket, Ok(Answer::Listed(self.term.id.index, listed.collect()))));
    }

    pub fn pause(&mut self, now: Moment, length: Duration, ticket: Ticket) {
        self.pause.set(now, length);
        let (Term { id, epoch }, commits) = (self.term, self.pause.commits);
        let standstill = Standstill { shard: id.index, epoch, loaded: self.load_began, commits };
        let is_still = !self.entries.values().any(|entry| entry.state.is_committing());
        self.turn.outputs.push(Output::Answer(ticket, Ok(Answer::Paused(is_still.then_some(standstill)))));
    }

    /// A permit that rests on durable records alone goes out at once. Should we have been deposed, our successor sends the
    /// partition a marker of its number, after which the leader refuses it. Groups do not remember those numbers.
    pub fn handle_question(
        &mut self,
        world: &mut World,
        from: BrokerId,
        serial: u64,
        producer: ProducerEpoch,
        partition: PartitionId,
        about: &About,
    ) {
        let (ruling, is_durable) = match about {
            _ if about.is_obstruction() => {
                let ruling = self.rule_on_overdue(world, producer, partition);
                self.hasten_time_out(world, producer, partition);
                (ruling, false)
            }
            About::Overdue | About::Obstructs => (self.rule_on_overdue(world, producer, partition), false),
            About::Verify(name) | About::Add(name) | About::MirroredOffsets { id: name, .. } => {
                let permitted = self.change(world, name, |Entry { state, .. }, cx| {
                    match about {
                        About::Add(_) | About::MirroredOffsets { adds: true, .. } => {
                            state.add(cx, producer, &[partition].into(), Flow::Implicit)?
                        }
                        _ => state.verify(producer, partition)?,
                    }
                    match about {
                        About::MirroredOffsets { group, topics, .. } => {
                            state.add_mirrored_offsets(cx, group, topics)
                        }
                        _ => Ok(()),
                    }
                });
                match permitted.map(|()| &self.entries[name.as_str()]) {
                    Ok(entry @ Entry { state, changed, synced, .. }) => {
                        let (number, earlier) =
                            (state.number() + 1, state.markers_to_send(partition).collect());
                        let image = world.replicas.image();
                        let is_of_groups =
                            image.topic(partition.topic).is_some_and(|it| it.name == Topic::OF_GROUPS);
                        let permit = match entry.was_added_once(partition) {
                            _ if image.version < Version::V13 || !is_of_groups => {
                                Ruling::Permit { number, earlier }
                            }
                            Some(true) => Ruling::PermitOfOneAddition { number, earlier },
                            None => Ruling::PermitOfUncountedAdditions { number, earlier },
                            Some(false) => Ruling::Permit { number, earlier },
                        };
                        (permit, changed == synced)
                    }
                    Err(refusal) => (ruling_of(refusal), false),
                }
            }
        };
        let answer = TransactionMessage::Answer { serial, partition, ruling };
        let is_of_users =
            || world.replicas.image().topic(partition.topic).is_some_and(|it| it.name != Topic::OF_GROUPS);
        if is_durable && is_of_users() {
            mark!("transactions: a permit needs no write");
            world.shared.messages.push((from, answer));
        } else {
            self.turn.outputs.push(Output::Message(from, answer));
        }
    }

    fn rule_on_overdue(
        &mut self,
        world: &mut World,
        producer: ProducerEpoch,
        partition: PartitionId,
    ) -> Ruling {
        let has_lost_records = has_lost_records(world.replicas.image(), self.term.id, None);
        if has_lost_records && !self.by_producer.contains_key(&producer.id) {
            self.enter_lost_producer(world, producer);
        }
        let Some(name) = self.by_producer.get(&producer.id).cloned() else { return Ruling::NotOpen };
        let may_be_ended = self.change(world, &name, |entry, cx| {
            // An inquest may have ended without this partition. It gets another once the markers of that one are out.
            let is_former = has_lost_records && entry.state.producer().id != producer.id;
            Ok(entry.state.take_up_overdue(cx, producer.id, partition) || is_former)
        });
        match may_be_ended {
            Ok(true) | Err(Refusal::Loading) => Ruling::Pending,
            _ => Ruling::NotOpen,
        }
    }

    /// A marker that the partition lacks is of the transaction that its leader means.
    fn hasten_time_out(&mut self, world: &mut World, producer: ProducerEpoch, partition: PartitionId) {
        let Some(name) = self.by_producer.get(&producer.id).cloned() else { return };
        self.visit(world, &name, |Entry { state, lapses, .. }, world| {
            if state.verify(producer, partition).is_ok() && state.markers_for(partition).next().is_none() {
                tracing::warn!("the transaction of {name:?} keeps retention from freeing a full disk, so it times out now");
                *lapses = world.now.at.min(*lapses);
            }
        });
    }

    pub fn handle_marked(&mut self, world: &mut World, partition: PartitionId, marker: Marker) {
        if let Some(name) = self.by_producer.get(&marker.producer.id).cloned() {
            // A group knows the transaction of each pending offset.
            let image = world.replicas.image();
            let may_miss_aborts = image.version >= Version::V13
                && image.topic(partition.topic).is_some_and(|it| it.name != Topic::OF_GROUPS);
            self.visit(world, &name, |entry, _| {
                if may_miss_aborts {
                    entry.state.remember_aborts(partition, marker.number);
                }
                entry.handle_marked(partition, marker.number)
            });
        }
    }

    pub fn handle_reply(&mut self, world: &mut World, query: Query, is_open: bool) {
        if let (Some(name), term) = (self.by_producer.get(&query.producer.id).cloned(), self.term) {
            _ = self.change(world, &name, |entry, cx| {
                entry.handle_reply(cx.unix_ms, term, query, is_open);
                Ok(())
            });
        }
    }

    pub fn bytes_of(&self, name: &str) -> usize {
        self.entries.get(name).map_or(0, |entry| entry.state.bytes())
    }

    /// Of the transaction that this producer has open.
    pub fn mirrored_offsets(
        &self,
        name: &str,
        producer: ProducerEpoch,
    ) -> impl Iterator<Item = (&str, TopicId)> {
        let state = self.entries.get(name).map(|entry| &entry.state);
        state.filter(|it| it.producer() == producer).into_iter().flat_map(State::mirrored_offsets)
    }

    pub fn ids(&self) -> usize {
        self.entries.len()
    }

    pub fn open_since(&self) -> impl Iterator<Item = Moment> {
        self.open.values().copied()
    }

    /// Lets the id's record change, and has it written if that must be.
    fn change<T>(
        &mut self,
        world: &mut World,
        name: &str,
        act: impl FnOnce(&mut Entry, &mut Context) -> Result<T, Refusal>,
    ) -> Result<T, Refusal> {
        let (term, change, is_log_settled) = (self.term, self.changes + 1, self.is_log_settled);
        let changed = self.visit(world, name, |entry, world| {
            entry.begin_inquest(name, world.replicas.image());
            if entry.spot_check.is_some() || entry.state.loss.is_some() {
                return Err(Refusal::Loading);
            }
            let (was_open, producer) = (entry.state.is_open(), entry.state.producer());
            let room = world.shared.room.room(entry.state.account);
            let (result, must_sync) = with_context(world, term, room, |cx| {
                cx.is_log_settled = is_log_settled;
                act(entry, cx)
            });
            if must_sync {
                entry.changed = change;
            }
            if entry.state.producer() != producer {
                (entry.connected, entry.inherited, entry.interrupted) = Default::default();
            }
            if !entry.state.is_open() && must_sync {
                entry.lapses = world.now.at + world.expiry();
            } else if entry.state.is_open() && !was_open {
                entry.lapses = world.now.at + entry.state.time_left(world.unix_ms());
            }
            result
        });
        self.changes = change;
        changed.unwrap_or(Err(Refusal::UnknownProducer))
    }

    /// Lets an entry act, and then brings the books up to date.
    fn visit<T>(
        &mut self,
        world: &mut World,
        name: &str,
        act: impl FnOnce(&mut Entry, &mut World) -> T,
    ) -> Option<T> {
        let name = self.entries.get_key_value(name)?.0.clone();
        let entry = self.entries.get_mut(&name)?;
        let (bytes, changed, was_open) = (entry.bytes(&name), entry.changed, entry.state.is_open());
        let ids = BTreeSet::from_iter(entry.state.producer_ids());
        let result = act(entry, world);
        entry.end_waits(world.shared, world.now);
        world.shared.room.change(entry.state.account, bytes, entry.bytes(&name));
        if entry.changed != changed {
            self.unsaved.insert(name.clone());
        } else if entry.bytes(&name) != bytes {
            entry.save_at.get_or_insert(world.now.at + SAVE_WITHIN.get());
        }
        for id in ids.into_iter().filter(|&id| entry.state.producer_ids().all(|kept| kept != id)) {
            self.by_producer.remove(&id);
        }
        self.by_producer.entry(entry.state.producer().id).or_insert_with(|| name.clone());
        match (was_open, entry.state.is_open()) {
            (false, true) => _ = self.open.insert(name.clone(), world.now.at),
            (true, false) => _ = self.open.remove(&name),
            _ => {}
        }
        if entry.state.may_thin_usual() {
            entry.thin_at.get_or_insert(world.now.at + THIN_EVERY.get());
        }
        // An alarm that rings too early does no harm, so a busy producer does not move it.
        if let Some(at) = entry.deadline().filter(|&at| entry.alarm.is_none_or(|set| at < set)) {
            if let Some(set) = entry.alarm.replace(at) {
                self.alarms.remove(&(set, name.clone()));
            }
            self.alarms.insert((at, name));
        }
        Some(result)
    }

    fn enter(&mut self, world: &mut World, name: Arc<str>, entry: Entry) {
        world.shared.room.change(entry.state.account, 0, entry.bytes(&name));
        self.by_producer.extend(entry.state.producer_ids().map(|id| (id, name.clone())));
        self.open.extend(entry.state.is_open().then(|| (name.clone(), world.now.at)));
        self.entries.insert(name, entry);
    }

    fn ring(&mut self, world: &mut World, name: &Arc<str>) {
        let (now, entry) = (world.now, self.entries.get_mut(name).expect("an alarm goes with its entry"));
        if entry.save_at.take_if(|at| *at <= now.at).is_some() {
            self.unsaved.insert(name.clone());
        }
        if entry.lapses <= now.at && entry.inquest.is_some() {
            entry.lapses = now.at + LAPSE_AGAIN_AFTER;
        } else if entry.lapses <= now.at {
            entry.lapses = now.at + LAPSE_AGAIN_AFTER;
            // Its commit may be among those that wait.
            if entry.state.is_open() && self.pause.deadline().is_none() {
                mark!("transactions: a transaction times out");
                tracing::info!("the transaction of {name:?} has timed out, and is aborted");
                _ = self.change(world, name, |entry, cx| entry.state.time_out(cx));
            } else if !entry.state.is_open() && !entry.state.is_ending() && entry.changed == entry.synced {
                return self.expire(world, name);
            }
        }
        let term = self.term;
        let is_thinned = self.visit(world, name, |entry, world| {
            entry.alarm = None;
            entry.resend_markers(world.shared, now, world.replicas);
            entry.send_queries(world.shared, now, world.replicas, term);
            if let Some(inquest) = &mut entry.inquest {
                world.shared.messages.extend(inquest.ask(now.at, world.replicas, &entry.state));
            }
            entry.thin_at.take_if(|at| *at <= now.at).is_some() && entry.state.thin_usual()
        });
        if is_thinned == Some(true) {
            self.unsaved.insert(name.clone());
        }
        self.end_spot_check_if_complete(world, name);
        self.end_inquest_if_complete(world, name);
    }

    fn expire(&mut self, world: &mut World, name: &Arc<str>) {
        mark!("transactions: an id expires");
        let entry = self.entries.remove(name).expect("it has just lapsed");
        world.shared.room.change(entry.state.account, entry.bytes(name), 0);
        self.by_producer.remove(&entry.state.producer().id);
        self.unsaved.remove(name);
        self.turn.records.push(world.unix_ms(), &&**name, None);
    }

    fn save(&mut self, world: &mut World) {
        for name in std::mem::take(&mut self.unsaved) {
            let entry = self.entries.get_mut(&name).expect("an id that expires is not saved");
            entry.save_at = None;
            self.turn.records.push(world.unix_ms(), &&*name, Some(&encode(&entry.state)));
            if entry.changed != entry.synced {
                self.turn.outputs.push(Output::Saved {
                    name,
                    change: entry.changed,
                    number: entry.state.number(),
                });
            }
        }
    }
}

/// Also says whether what `act` did must be synced.
fn with_context<T>(
    world: &mut World,
    term: Term,
    room: usize,
    act: impl FnOnce(&mut Context) -> T,
) -> (T, bool) {
    let unix_ms = world.unix_ms();
    let new_id = &mut |owner| world.shared.producer_ids.next_at_home(world.replicas, owner, term.id.index);
    let mut cx = Context {
        unix_ms,
        coordinator_epoch: term.epoch.0,
        room,
        new_id,
        is_log_settled: false,
        must_sync: false,
        ended: None,
    };
    let result = act(&mut cx);
    let Context { must_sync, ended, .. } = cx;
    let tally = &mut world.shared.tally;
    match ended {
        Some(Cause::Committed) => tally.committed += 1,
        Some(Cause::Aborted) => tally.aborted += 1,
        Some(Cause::TimedOut) => tally.timed_out += 1,
        None => {}
    }
    (result, must_sync)
}

/// In the explicit flow nothing in a request says which transaction it means. But a producer that gives one up hangs up,
/// and goes on over a new connection.
fn check_connection(entry: &mut Entry, producer: ProducerEpoch, connected: Tick) -> Result<(), Refusal> {
    if producer == entry.state.producer() {
        if connected < entry.connected {
            mark!("transactions: a request comes over a connection that was left");
            return Err(Refusal::LeftConnection);
        }
        entry.connected = connected;
    }
    Ok(())
}

/// Whether the topic was promoted by force, or restored.
fn has_lost_source(image: &Image, topic: TopicId) -> bool {
    image.topic(topic).and_then(|it| image.copies.state(it.uuid)).is_some_and(|it| !it.reused.is_empty())
}

fn ruling_of(refusal: Refusal) -> Ruling {
    match refusal {
        Refusal::Fenced => Ruling::Fenced,
        Refusal::UnknownProducer => Ruling::UnknownProducer,
        Refusal::NotOpen => Ruling::NotOpen,
        Refusal::Full => Ruling::Full,
        _ => Ruling::Unavailable,
    }
}

impl shoal_coordinator::Shard for Shard {
    type Shared = Shared;
    type Output = Output;

    const TOPIC: &'static str = TOPIC;
    const OWNER: Owner = Owner::TransactionCoordinator;

    fn new(shared: &mut Shared, now: Moment, term: Term) -> Self {
        let (entries, by_producer, alarms, unsaved, open, pause, turn) = Default::default();
        Self {
            term,
            load_began: now,
            elected: shared.last_election,
            entries,
            by_producer,
            alarms,
            unsaved,
            changes: 0,
            is_log_settled: false,
            open,
            dated: (0, now),
            written_unix_ms: None,
            pause,
            turn,
        }
    }

    fn restore(&mut self, written_in: LeaderEpoch, key: &[u8], value: Option<&[u8]>) -> Option<()> {
        let name: &str = read_key(key)?;
        match value {
            Some(value) => {
                let mut entry = Entry::new(decode(value).ok()?);
                entry.written_in = written_in;
                self.entries.insert(name.into(), entry)
            }
            None => self.entries.remove(name),
        };
        Some(())
    }

    fn restore_date(&mut self, unix_ms: i64) {
        self.written_unix_ms = Some(unix_ms);
    }

    /// Any connection that is older than our term may hold the end of a transaction before the open one.
    fn resume(&mut self, shared: &mut Shared, now: Now, replicas: &ReplicaHandle) {
        let world = &mut World { now, replicas, shared };
        let (unix_ms, expiry, image) = (world.unix_ms(), world.expiry(), replicas.image());
        self.dated = (self.date_by_log(world), now.at);
        for (name, mut entry) in std::mem::take(&mut self.entries) {
            entry.started = self.elected;
            entry.state.resume();
            entry.state.may_be_outdated = image.losses().open() > 0;
            if has_lost_records(image, self.term.id, Some(entry.written_in)) {
                entry.state.loss.get_or_insert(Loss::LaterRecords);
            }
            if entry.state.loss.is_some() && entry.state.is_open() {
                entry.begin_inquest(&name, image);
            } else if entry.state.may_be_outdated && entry.state.is_open() {
                let groups = image.topic_named(Topic::OF_GROUPS).map(|topic| topic.id);
                let with_markers = entry.state.possible_partitions().filter(|id| Some(id.topic) != groups);
                entry.spot_check =
                    Some(Box::new(SpotCheck::new(entry.state.number() + 1, with_markers.copied().collect())));
            }
            if entry.state.is_open() {
                (entry.inherited, entry.lapses) =
                    (self.elected, now.at + entry.state.time_left(self.dated.0));
                let awaited_until = entry.lapses.max(now.at + ExpectedOffsets::CONNECTS_WITHIN);
                world.expect_offsets(&name, &entry.state, awaited_until, entry.state.possible_partitions());
            } else {
                let idle = Duration::from_millis(
                    unix_ms.saturating_sub(entry.state.used_unix_ms).max(0).cast_unsigned(),
                );
                entry.lapses = now.at + expiry.saturating_sub(idle).max(expiry.min(SHORTEST_EXPIRY));
            }
            self.enter(world, name.clone(), entry);
            self.visit(world, &name, |entry, world| {
                entry.handle_decided(world.shared, now, replicas, entry.state.number())
            });
        }
        for FormerConnection { producer, opened, unfinished } in
            shared.connected.remove(&self.term.id.index).unwrap_or_default()
        {
            let entry = self.by_producer.get(&producer.id).and_then(|name| self.entries.get_mut(name));
            if let Some(entry) = entry.filter(|it| it.state.producer() == producer) {
                entry.connected = opened;
                let ended =
                    unfinished.filter(|&(number, _)| number <= entry.state.number() && entry.state.is_open());
                entry.interrupted = ended.map(|(_, tick)| tick).unwrap_or_default();
            }
        }
    }

    fn poll(&mut self, shared: &mut Shared, now: Now, replicas: &ReplicaHandle, _: bool) {
        let world = &mut World { now, replicas, shared };
        self.pause.poll(now.at).iter().for_each(|held| self.handle(world, held.asked()));
        while self.alarms.first().is_some_and(|(at, _)| *at <= now.at)
            && let Some((_, name)) = self.alarms.pop_first()
        {
            self.ring(world, &name);
        }
        self.follow_leap(world);
        self.save(world);
    }

    fn deadline(&self) -> Option<Moment> {
        earliest([self.alarms.first().map(|&(at, _)| at), self.pause.deadline()])
    }

    fn turn(&mut self) -> &mut Turn<Output> {
        &mut self.turn
    }

    fn release(&mut self, shared: &mut Shared, now: Now, replicas: &ReplicaHandle, output: Output) {
        let world = &mut World { now, replicas, shared };
        match output {
            Output::Answer(ticket, outcome) => world.shared.answers.push_back((ticket, outcome)),
            Output::Message(to, message) => world.shared.messages.push((to, message)),
            Output::Wait(name, wait) => {
                let ticket = wait.ticket;
                if self.visit(world, &name, |entry, _| entry.wait(now, wait)).is_none() {
                    world.shared.answers.push_back((ticket, Err(Refusal::Loading)));
                }
            }
            Output::Saved { name, change, number } => {
                self.is_log_settled = true;
                self.visit(world, &name, |entry, world| {
                    entry.synced = change;
                    entry.handle_decided(world.shared, now, replicas, number);
                });
            }
        }
    }

    fn abandon(self, shared: &mut Shared, was_resumed: bool, unreleased: Vec<Output>) {
        for (name, entry) in self.entries.iter().filter(|_| was_resumed) {
            shared.room.change(entry.state.account, entry.bytes(name), 0);
            if entry.connected != Tick::default() {
                let connected = shared.connected.entry(self.term.id.index).or_default();
                let unfinished =
                    entry.state.is_open().then_some((entry.state.number() + 1, shared.last_election));
                connected.push(FormerConnection {
                    producer: entry.state.producer(),
                    opened: entry.connected,
                    unfinished,
                });
            }
        }
        let decided = unreleased.into_iter().filter_map(|output| match output {
            Output::Answer(ticket, _) | Output::Wait(_, Wait { ticket, .. }) => Some(ticket),
            Output::Message(..) | Output::Saved { .. } => None,
        });
        let tickets =
            decided.chain(self.entries.values().flat_map(Entry::waiting)).chain(self.pause.waiting());
        shared.answers.extend(tickets.map(|ticket| (ticket, Err(Refusal::NotCoordinator))));
    }
}
