//! The source's clients, and the history that the checks go by.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use shoal_base::{Offset, ProducerEpoch};
use shoal_metadata::Alarm;

use super::log::{Kind, Outcomes, Record};
use super::site::{COMPACTED, FIRST_TOPICS, INPUT, PLAIN, Partition, Topic};
use super::{Actor, Shared, World, pause};

const WEIGHTS: &[u64] = &[0, 0, 1, 1, 4, 12, 1];
/// The first of them numbers nothing, like librdkafka at Kafka, and nor does this one, which its coordinator hides.
const HIDDEN: i64 = 1;
/// It is Shoal's. It also begins a transaction before the last has all its markers.
const NUMBERED: i64 = 2;
/// It begins an epoch with each transaction, like Java's at Kafka 4.
const BUMPING: i64 = 3;
const PLAIN_GROUP: i64 = 4;
const MOST_TOPICS: u8 = 10;

/// A transaction, or a plain write.
#[derive(Default)]
pub struct Work {
    pub committed: Option<i64>,
    pub records: Vec<(Partition, Record)>,
}

#[derive(Default)]
pub struct History {
    pub works: Vec<Work>,
    /// When each group has committed. A commit vouches for all that was committed before it.
    pub commits: BTreeMap<i64, Vec<i64>>,
    /// When each of a producer's transactions was confirmed. Its group's commit comes later, in the same order.
    pub confirmed: BTreeMap<i64, Vec<i64>>,
    pub deleted: BTreeMap<(Partition, Offset), i64>,
    /// By a site and the name of a topic, until when that was hidden there, or promoted alone. Only a cut from before then may lack it.
    pub left_out_until: BTreeMap<(usize, u8), i64>,
    /// When a planned promotion last compared the standby with its source.
    pub last_look: i64,
    /// The times in which the source has had a loss alarm, each with its gravity.
    pub alarms: Vec<(Range<i64>, Alarm)>,
    /// When the source last stopped compacting.
    pub compacted_until: i64,
    /// By producer, the markers that are under way. `None` stands for its group's partition.
    markers: BTreeMap<i64, Vec<(Option<Partition>, Kind)>>,
    /// The clients write and commit nothing more from then on.
    pub quiet_from: Option<i64>,
    pub is_closed: bool,
}

pub fn actors(world: &Shared) -> Vec<Actor> {
    let producers = (0..=BUMPING).map(|id| Actor::new(WEIGHTS, transact(world.clone(), id)));
    producers.chain([Actor::new(WEIGHTS, do_chores(world.clone()))]).collect()
}

async fn transact(world: Shared, id: i64) {
    for number in 1.. {
        while id != NUMBERED && world.get().deliver_marker(id, None) {
            pause().await;
        }
        let producer = ProducerEpoch { id, epoch: if id == BUMPING { number as i16 } else { 0 } };
        let (work, mut partitions) = world.get().begin_transaction();
        for &partition in partitions.iter().chain(&partitions[..1]) {
            while world.get().deliver_marker(id, Some(partition)) {}
            let takes_it = world.get().takes_writes();
            takes_it.then(|| world.get().write(partition, Some(work), Kind::Transactional(producer)));
            pause().await;
            if world.get().dice.chance(0.5) {
                world.get().deliver_marker(id, None);
            }
        }
        let world = &mut *world.get();
        partitions.retain(|it| world.history.works[work].records.iter().any(|(written, _)| written == it));
        let commits = world.takes_writes() && world.dice.chance(0.75);
        let marked = ProducerEpoch { epoch: producer.epoch + i16::from(id == BUMPING), ..producer };
        let number = if id == NUMBERED { number } else { 0 };
        let kind = if commits { Kind::Commit(marked, number) } else { Kind::Abort(marked) };
        world.history.works[work].committed = commits.then_some(world.now);
        world.history.confirmed.entry(id).or_default().extend((commits && id != HIDDEN).then_some(world.now));
        let places = Vec::from_iter(partitions.into_iter().map(Some).chain(commits.then_some(None)));
        let places = world.dice.several(places.len(), places);
        world.history.markers.entry(id).or_default().extend(places.into_iter().map(|place| (place, kind)));
    }
}

async fn do_chores(world: Shared) {
    loop {
        pause().await;
        world.get().do_chore();
    }
}

impl World {
    fn takes_writes(&self) -> bool {
        !self.history.is_closed && self.history.quiet_from.is_none_or(|it| self.now < it)
    }

    fn begin_transaction(&mut self) -> (usize, Vec<Partition>) {
        let partitions = self.sites[0].partitions().filter(|it| ![INPUT, PLAIN].contains(&it.0)).collect();
        let count = self.dice.between(1, 3) as usize;
        self.history.works.push(Work::default());
        (self.history.works.len() - 1, self.dice.several(count, partitions))
    }

    /// The producer's next, or its next for this partition. Gives whether there was one.
    fn deliver_marker(&mut self, producer: i64, only: Option<Partition>) -> bool {
        let markers = self.history.markers.entry(producer).or_default();
        let Some(at) = markers.iter().position(|it| only.is_none() || it.0 == only) else { return false };
        match markers.remove(at) {
            (Some(partition), kind) => self.write(partition, None, kind),
            (None, _) => self.commit(producer),
        }
        true
    }

    /// What the coordinators tell: the producers with a commit marker under way, and the others.
    pub fn told(&self) -> (BTreeSet<i64>, BTreeSet<i64>) {
        let is_commit = |(_, kind): &(_, Kind)| matches!(kind, Kind::Commit(..));
        let is_committing =
            |id: &i64| self.history.markers.get(id).is_some_and(|it| it.iter().any(is_commit));
        (0..=BUMPING).filter(|id| *id != HIDDEN).partition(is_committing)
    }

    /// The producers with a transaction that is open in this partition. Its leader knows of one whose records it has deleted.
    pub fn open_in(&self, partition: Partition) -> BTreeSet<i64> {
        let ending =
            self.history.markers.iter().filter(|(_, it)| it.iter().any(|it| it.0 == Some(partition)));
        let open =
            self.sites[0].log(partition).map(|log| Outcomes::of(&log.records).open).unwrap_or_default();
        ending.map(|(&id, _)| id).chain(open.into_keys()).collect()
    }

    pub fn has_markers_under_way(&self) -> bool {
        self.history.markers.values().any(|it| !it.is_empty())
    }

    fn write(&mut self, partition: Partition, work: Option<usize>, kind: Kind) {
        let Some(log) = self.sites[0].log_mut(partition) else { return };
        let (key, is_tombstone) = (self.dice.between(0, 3) as u8, self.dice.chance(0.3));
        let record = Record { offset: log.end, kind, work, key, is_tombstone, written: self.now };
        log.append(&[record]);
        work.into_iter().for_each(|work| self.history.works[work].records.push((partition, record)));
    }

    pub fn write_plainly(&mut self, topic: u8) {
        self.history.works.push(Work { committed: Some(self.now), records: Vec::new() });
        self.write((topic, 0), Some(self.history.works.len() - 1), Kind::Plain);
    }

    fn commit(&mut self, group: i64) {
        self.sites[0].commits.insert(group, self.now);
        self.history.commits.entry(group).or_default().push(self.now);
    }

    /// Though the clients had fallen quiet.
    pub fn commit_late(&mut self) {
        self.commit(PLAIN_GROUP);
        if self.dice.chance(0.3) {
            self.write_plainly(PLAIN);
        }
    }

    pub fn reveal_topic(&mut self) {
        let source = &mut self.sites[0];
        if let Some((name, _)) = source.hidden.pop_first().and_then(|id| source.with_id(id)) {
            self.history.left_out_until.insert((0, name), self.now);
        }
    }

    fn do_chore(&mut self) {
        if !self.takes_writes() {
            return;
        }
        let (dice, history, now) = (&mut self.dice, &mut self.history, self.now);
        let [source, standby, _] = &mut self.sites;
        match dice.between(0, 41) {
            0..16 => {
                let topic = dice.pick(&[INPUT, PLAIN, COMPACTED, COMPACTED]);
                self.write_plainly(topic);
            }
            16..20 => self.commit(PLAIN_GROUP),
            20..26 => {
                let partition = dice.pick_any(source.partitions().filter(|it| it.0 != COMPACTED));
                let partition = partition.expect("the first topics stay");
                let log = source.log_mut(partition).expect("it was just listed");
                let start = dice.between(log.start as u64, log.end as u64) as Offset;
                history.deleted.extend((log.start..start).map(|offset| ((partition, offset), now)));
                log.trim(start);
            }
            26..33 if source.compacts => {
                let log = source.log_mut((COMPACTED, 0)).expect("the first topics stay");
                log.compact(Offset::MAX, dice.chance(0.5));
            }
            33..35 => {
                history.compacted_until = if source.compacts { now } else { history.compacted_until };
                source.compacts = !source.compacts;
            }
            35..37 => {
                let added = Vec::from_iter(source.topics.range(FIRST_TOPICS..).map(|(&name, _)| name));
                if added.len() > 1 && dice.chance(0.4) {
                    source.topics.remove(&dice.pick(&added[..added.len() - 1]));
                } else if let name @ ..MOST_TOPICS = added.last().map_or(FIRST_TOPICS, |last| last + 1) {
                    source.topics.insert(name, Topic::at_source(name));
                    if dice.chance(0.4) {
                        source.hidden.insert(source.topics[&name].id);
                        history.left_out_until.insert((0, name), i64::MAX);
                    }
                }
            }
            37 => {
                let topic = source.topics.get_mut(&(FIRST_TOPICS - 1)).expect("the first topics stay");
                topic.logs.resize_with(3.min(topic.logs.len() + 1), Default::default);
            }
            // A group that has moved writes its output to the source, and commits at the standby.
            38..40 => {
                standby.waiting_commit.get_or_insert(now);
                self.write_plainly(PLAIN);
            }
            40 => self.reveal_topic(),
            41 if source.alarm > Alarm::None => {
                history.alarms.last_mut().expect("it is open").0.end = now;
                source.alarm = Alarm::None;
            }
            41 if dice.chance(0.2) => {
                source.alarm = dice.pick(&[Alarm::Records, Alarm::Decisions]);
                history.alarms.push((now..i64::MAX, source.alarm));
            }
            _ => {}
        }
    }
}
