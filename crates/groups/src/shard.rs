//! The groups of one partition of the topic, in memory, with their timers.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use shoal_base::{
    Account, BrokerId, LeaderEpoch, Marker, Moment, PartitionId, Threshold, decode, earliest, encode,
    threshold,
};
use shoal_coordinator::{Turn, read_key};
use shoal_metadata::Image;

use crate::context::{Context, Output, World};
use crate::group::Group;
use crate::last_change::LastChange;
use crate::limits::{GROUP_BYTES, Room, SHARD_BYTES};
use crate::pending::TransactionKey;
use crate::record::Key;
use crate::silence::LongSilent;
use crate::since::{Clock, Since};
use crate::{Answer, Asked, PresenceCheck, Tick, Ticket, TransactionNotice};

/// Time enough for the controller to confirm our settings.
const SWEEP_AGAIN_AFTER: Duration = Duration::from_secs(1);
const SWEEP_EVERY: Threshold<Duration> =
    threshold!("groups: time between sweeps", Duration::from_secs(600), Duration::from_secs(1));
/// The alarms of many large groups may ring together. Past this effort the rest wait for the next poll.
const EFFORT_IN_A_POLL: usize = 50_000;

pub struct Shard {
    partition: PartitionId,
    groups: BTreeMap<Arc<str>, Group>,
    /// The groups in which each transaction has offsets.
    pending: BTreeMap<TransactionKey, BTreeSet<Arc<str>>>,
    alarms: BTreeSet<(Moment, Arc<str>)>,
    /// `None` while there is no group.
    next_sweep: Option<Moment>,
    /// The next sweep is the second of a pair, and removes what the first found.
    sweeps_again: bool,
    clock: Clock,
    /// The last reading that the log has of it.
    saved_time: Option<Since>,
    bytes: usize,
    /// Of all the offsets that it does not have, since any of them may have been deleted.
    fence_of_absent: LastChange,
    pub turn: Turn<Output>,
}

impl Shard {
    /// One whose log is read from then on.
    pub fn new(partition: PartitionId, now: Tick) -> Self {
        Self {
            partition,
            groups: BTreeMap::new(),
            pending: BTreeMap::new(),
            alarms: BTreeSet::new(),
            next_sweep: None,
            sweeps_again: false,
            clock: Clock::default(),
            saved_time: None,
            bytes: 0,
            fence_of_absent: LastChange::against_all(now, Tick::default()),
            turn: Turn::default(),
        }
    }

    pub fn restore(
        &mut self,
        written_in: LeaderEpoch,
        key: &[u8],
        value: Option<&[u8]>,
        fence: LastChange,
    ) -> Option<()> {
        match read_key::<(&str, Key)>(key)? {
            (_, Key::Clock) => self.saved_time = Some(decode(value?).ok()?),
            (name, key) => {
                self.groups.entry(name.into()).or_default().restore(written_in, key, value, fence).ok()?
            }
        }
        Some(())
    }

    pub fn resume(&mut self, world: &mut World, long_silent: Vec<LongSilent>) {
        for (name, member, passed) in long_silent {
            if let Some(group) = self.groups.get_mut(&name) {
                group.silences.recall(member, passed);
            }
        }
        let readings = self.groups.values().flat_map(Group::times).chain(self.saved_time);
        self.clock = Clock::going_on_from(readings.map(Since::ms).max().unwrap_or(0), world.time);
        self.bytes = self.groups.values().map(Group::bytes).sum();
        self.groups.values().for_each(|group| world.shared.room.change(group.owner, 0, group.bytes()));
        self.visit_all(world, Group::resume);
    }

    /// The members that had been silent for half a session by then, and have not spoken since.
    pub fn long_silent_by(&mut self, at: Moment) -> Vec<LongSilent> {
        let found = self.groups.iter_mut().flat_map(|(name, group)| {
            group.long_silent_by(at).map(|(id, passed)| (name.clone(), id.clone(), passed))
        });
        found.collect()
    }

    /// Only for one that has been resumed, since the groups of one that is loading have yet to be counted.
    pub fn give_back(&self, room: &mut Room) {
        self.groups.values().for_each(|group| room.change(group.owner, group.bytes(), 0));
    }

    /// Returns the size of the answers and records that this made.
    pub fn handle(&mut self, world: &mut World, asked: Asked<impl AsRef<str>>) -> usize {
        let Asked { ticket, account, sender, group, question } = asked;
        let (answers, written) = (self.turn.outputs.len(), self.turn.records.bytes());
        let user = Some(account).filter(|_| question.founds_groups());
        self.visit(world, group.as_ref(), user, |group, cx| group.handle(cx, ticket, sender, question));
        let new_answers =
            self.turn.outputs[answers..].iter().filter_map(Output::answer).flat_map(|(_, outcome)| outcome);
        new_answers.map(Answer::bytes).sum::<usize>() + self.turn.records.bytes() - written
    }

    /// Returns the size of the answer.
    pub fn list(&mut self, ticket: Ticket) -> usize {
        let groups = self.groups.iter().filter(|(_, group)| group.exists());
        let listed = Answer::Listed(
            self.partition.index,
            groups.map(|(name, group)| (name.to_string(), group.summary())).collect(),
        );
        let bytes = listed.bytes();
        self.turn.outputs.push(Output::Answer(ticket, Ok(listed)));
        bytes
    }

    pub fn doubt(&mut self, image: &Image, asked: &Asked<impl AsRef<str>>) -> Option<PresenceCheck> {
        let doubt =
            |group: &mut Group| group.doubt(image, asked.sender, &asked.question, self.fence_of_absent);
        self.groups.get_mut(asked.group.as_ref()).map_or_else(|| doubt(&mut Group::default()), doubt)
    }

    pub fn bytes_of(&self, group: &str) -> usize {
        self.groups.get(group).map_or(0, Group::bytes)
    }

    pub fn offsets_of(&self, group: &str) -> Option<&crate::offsets::Offsets> {
        Some(&self.groups.get(group)?.offsets)
    }

    pub fn share_of(&self, group: &str) -> Option<&shoal_shares::Group> {
        Some(&self.groups.get(group)?.share)
    }

    pub fn run_timers(&mut self, world: &mut World) {
        let now = world.now.at;
        while world.shared.effort < EFFORT_IN_A_POLL
            && let Some((_, name)) = self.alarms.first().filter(|(at, _)| *at <= now).cloned()
        {
            self.visit(world, &name, None, |group, cx| {
                cx.alarm = None;
                group.tick(cx);
            });
        }
        if self.next_sweep.take_if(|at| *at <= now).is_some() {
            self.visit_all(world, Group::sweep);
            self.save_clock(world);
            self.sweeps_again = world.shared.wants_time_confirmed && !self.sweeps_again;
            if self.sweeps_again {
                self.next_sweep = earliest([self.next_sweep, Some(now + SWEEP_AGAIN_AFTER)]);
            }
        }
    }

    fn save_clock(&mut self, world: &World) {
        if self.groups.values().any(Group::is_ageing) {
            self.turn.records.push(
                world.time.unix_ms,
                &("", Key::Clock),
                Some(&encode(&self.clock.at(world.time))),
            );
        }
    }

    pub fn deadline(&self) -> Option<Moment> {
        earliest([self.alarms.first().map(|&(at, _)| at), self.next_sweep])
    }

    /// The questions that its groups keep, to answer later.
    pub fn waiting(&self) -> impl Iterator<Item = Ticket> {
        self.groups.values().flat_map(Group::waiting)
    }

    pub fn pending_numbers(&self, producer: i64) -> Vec<u64> {
        self.pending.range((producer, 0)..=(producer, u64::MAX)).map(|(&(_, number), _)| number).collect()
    }

    /// A transaction whose own marker is not among these, though a later one is, has not committed here.
    pub fn mark(&mut self, world: &mut World, sender: BrokerId, markers: &[Marker]) {
        for marker in markers {
            let producer = marker.producer.id;
            let ended = self.pending.range((producer, 0)..=(producer, marker.number));
            for number in Vec::from_iter(ended.map(|(&(_, number), _)| number)) {
                self.end_transaction(world, producer, number, marker.commits && number == marker.number);
            }
        }
        let marked = |&marker| TransactionNotice::Marked { sender, partition: self.partition, marker };
        self.turn.outputs.extend(markers.last().map(marked).map(Output::Notice));
    }

    pub fn end_transaction(&mut self, world: &mut World, producer: i64, number: u64, commits: bool) {
        for name in self.pending.get(&(producer, number)).cloned().unwrap_or_default() {
            self.visit(world, &name, None, |group, cx| {
                group.end_transaction(cx, (producer, number), commits)
            });
        }
    }

    fn visit_all(&mut self, world: &mut World, act: fn(&mut Group, &mut Context)) {
        for name in Vec::from_iter(self.groups.keys().cloned()) {
            self.visit(world, &name, None, act);
        }
    }

    /// Lets a group act, and then brings the books up to date. One that does not exist acts as a blank one. One
    /// that has no owner becomes the `user`'s.
    pub fn visit(
        &mut self,
        world: &mut World,
        name: &str,
        user: Option<Account>,
        act: impl FnOnce(&mut Group, &mut Context),
    ) {
        let name = self.groups.get_key_value(name).map_or_else(|| name.into(), |(name, _)| name.clone());
        let group = self.groups.entry(name.clone()).or_default();
        let (bytes, transactions) = (group.bytes(), group.transactions());
        if let Some(user) = user.filter(|&user| group.owner == Account::UNBOUND && user != group.owner) {
            world.shared.room.change(std::mem::replace(&mut group.owner, user), bytes, 0);
            world.shared.room.change(user, 0, bytes);
        }
        let owner = group.owner;
        let shared = SHARD_BYTES.saturating_sub(self.bytes).min(world.shared.room.room(owner));
        let room = shared.max(world.shared.room.reserved(owner)).min(GROUP_BYTES.saturating_sub(bytes));
        let mut cx = Context {
            world,
            partition: self.partition,
            group: &name,
            owner,
            clock: self.clock,
            room,
            turn: &mut self.turn,
            fence_of_absent: &mut self.fence_of_absent,
            alarm: group.alarm,
            reshaped: false,
        };
        act(group, &mut cx);
        if cx.reshaped {
            group.take_stock(&mut cx);
        }
        self.bytes = self.bytes + group.bytes() - bytes;
        cx.world.shared.room.change(owner, bytes, group.bytes());
        let still_open = group.transactions();
        for ended in transactions.difference(&still_open) {
            if self.pending.get_mut(ended).is_some_and(|groups| groups.remove(&name) && groups.is_empty()) {
                self.pending.remove(ended);
            }
        }
        for transaction in still_open {
            self.pending.entry(transaction).or_default().insert(name.clone());
        }

        let alarm = cx.alarm.filter(|_| !group.is_blank());
        if alarm != group.alarm {
            if let Some(at) = std::mem::replace(&mut group.alarm, alarm) {
                self.alarms.remove(&(at, name.clone()));
            }
            self.alarms.extend(alarm.map(|at| (at, name.clone())));
        }
        if group.is_blank() {
            self.groups.remove(&name);
        } else {
            let pause = SWEEP_EVERY.get().min(world.image.settings().offsets_retention / 10);
            self.next_sweep.get_or_insert(world.now.at + pause);
        }
    }
}
