//! The image as it will be if the records decided so far commit.

use std::time::Duration;

use shoal_base::{BrokerId, LeaderEpoch, Moment, Now, PartitionId, TopicId, mark};
use shoal_metadata::{
    BrokerHealth, BrokerState, Delta, ElectionHistory, Event, EventKind, Fitness, Image, Partition,
    PartitionEdit, Record, Replica, ReplicaState, Task,
};

use crate::by_broker::ByBroker;
use crate::history::History;
use shoal_base::{Threshold, threshold};

/// What can wait goes into the next entry once one has this many records, so that nothing holds up a verdict long.
pub const RECORDS_WORTH_A_COMMIT: Threshold<usize> = threshold!("controller: records of an entry", 10_000, 8);

/// A run of edits passes over so many partitions that stay as they are. A new record would take as many bytes.
const LONGEST_GAP: usize = 6;

pub struct Draft<'a> {
    pub now: Now,
    image: Image,
    records: Vec<Record>,
    /// Counts each edit of a run as a record.
    len: usize,
    delta: Delta,
    /// A rack's loss asks about brokers half a million times, which the image's tree is too slow for.
    live: ByBroker<Candidate>,
    pub history: &'a History,
}

/// What an election wants to know of a live broker.
#[derive(Clone, Copy)]
pub struct Candidate {
    pub fitness: Fitness,
    /// Leaderships that this draft has given it.
    pub gained: u32,
}

/// What happened to a partition's leadership.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lead {
    Kept,
    Moved,
    Lost,
}

impl<'a> Draft<'a> {
    pub fn new(now: Now, image: &Image, history: &'a History) -> Self {
        let (records, delta, live) = Default::default();
        let mut draft = Self { now, image: image.clone(), records, len: 0, delta, live, history };
        image.brokers().for_each(|broker| draft.review(broker.id()));
        draft
    }

    pub fn now(&self) -> Moment {
        self.now.at
    }

    /// The present, by the clock that waits on record go by.
    pub fn age(&self) -> Duration {
        self.history.clock.age(self.now.at)
    }

    pub fn unix_ms(&self) -> i64 {
        self.now.unix_ms
    }

    pub fn image(&self) -> &Image {
        &self.image
    }

    pub fn len(&self) -> usize {
        self.len
    }

    /// `None` unless the broker is live.
    pub fn candidate(&self, broker: BrokerId) -> Option<Candidate> {
        self.live.get(broker)
    }

    pub fn fitness(&self, broker: BrokerId) -> Fitness {
        self.candidate(broker).map_or(Fitness::Down, |candidate| candidate.fitness)
    }

    pub fn is_serving(&self, broker: BrokerId) -> bool {
        self.fitness(broker).may(Task::Lead)
    }

    pub fn has_new_leaders(&self) -> bool {
        self.live.values().any(|candidate| candidate.gained > 0)
    }

    pub fn is_demoted(&self, broker: BrokerId) -> bool {
        matches!(self.fitness(broker), Fitness::Stalled | Fitness::Slow)
    }

    pub fn owes_compaction(&self, id: PartitionId, broker: BrokerId) -> bool {
        self.history.owed_compactions.until(self.now(), id, broker).is_some()
    }

    pub fn can_lead(&self, replica: &Replica) -> bool {
        replica.replica_state == ReplicaState::Trusted && self.live.get(replica.broker).is_some()
    }

    /// The smallest in-sync set with which the partition takes writes.
    pub fn min_in_sync(&self, topic: TopicId, partition: &Partition) -> usize {
        self.image.topic(topic).map_or(partition.lowest_min_isr(), |it| it.config.min_in_sync_of(partition))
    }

    pub fn push(&mut self, record: Record) {
        assert!(
            record.since() <= self.image.version,
            "{record:?} is too new for version {}",
            self.image.version
        );
        self.apply(record.clone());
        self.records.push(record);
        self.len += 1;
    }

    fn apply(&mut self, record: Record) {
        self.image.apply(record, &mut self.delta);
        self.delta.partitions.clear();
        self.delta.stirred_topics.clear();
        while let Some(broker) = self.delta.brokers.pop() {
            self.review(broker);
        }
    }

    fn review(&mut self, id: BrokerId) {
        let gained = self.live.get(id).map_or(0, |candidate| candidate.gained);
        let live = self.image.broker(id).filter(|broker| broker.is_live());
        *self.live.slot(id) = live.map(|broker| Candidate { fitness: broker.fitness(), gained });
    }

    /// An empty `cause` keeps the one on record, which may still be why the broker is held down.
    pub fn set_broker_state(&mut self, id: BrokerId, broker_state: BrokerState, cause: String) {
        let before = &self.image.broker(id).expect("only a registered broker has a state").health;
        let mut health = before.changed_to(broker_state, self.age());
        if !cause.is_empty() {
            health.cause = cause;
        }
        self.set_health(id, health);
    }

    /// The one way to change a broker's health. All of its waits begin anew.
    pub fn set_health(&mut self, id: BrokerId, mut health: BrokerHealth) {
        (health.since, health.since_unix_ms) = (self.age(), self.now.unix_ms);
        if health.broker_state == BrokerState::Serving && health.hold_down.is_zero() {
            health.cause.clear();
        }
        self.push(Record::HealthChanged(id, Box::new(health)));
    }

    pub fn change(&mut self, id: PartitionId, before: &Partition, mut after: Partition) -> Lead {
        let lead = self.complete_change(id, before, &mut after);
        let present = self.image.partition(id);
        debug_assert_eq!(
            present.map(|it| it.version),
            Some(before.version),
            "a change begins from the present state"
        );
        if let Some(edit) = present.and_then(|present| PartitionEdit::between(present, &after)) {
            add_edit(&mut self.records, id, edit);
            self.len += 1;
            // This has the same effect, and leaves the page decoded for the next change.
            self.apply(Record::PartitionChanged(id, after));
        } else {
            self.push(Record::PartitionChanged(id, after));
        }
        lead
    }

    /// As [`Self::change`] of each partition for which `decide` gives a new state, but quicker. In return,
    /// `decide` may find other partitions unchanged.
    pub fn change_each(
        &mut self,
        decide: impl Fn(&Self, PartitionId, &Partition) -> Option<Partition>,
        mut note: impl FnMut(Lead),
    ) {
        let (image, mut edits) = (self.image.clone(), Vec::new());
        for (id, before) in image.partitions() {
            let Some(mut after) = decide(self, id, before) else { continue };
            note(self.complete_change(id, before, &mut after));
            if let Some(edit) = PartitionEdit::between(before, &after) {
                add_edit(&mut edits, id, edit);
                self.len += 1;
            } else {
                self.push(Record::PartitionChanged(id, after));
            }
        }
        edits.iter().for_each(|record| self.apply(record.clone()));
        self.records.extend(edits);
    }

    /// Every change goes through this, so it raises its partition's version, and every new leader the epoch.
    fn complete_change(&mut self, id: PartitionId, before: &Partition, after: &mut Partition) -> Lead {
        after.version = before.version.wrapping_add(1);
        // A replica that was removed and is added again must not be vouched for on its old progress.
        let removed: Vec<_> = before.brokers().filter(|&broker| after.replica(broker).is_none()).collect();
        if after.leader != before.leader || !removed.is_empty() {
            after.epoch = after.epoch.max(before.epoch.next());
        }
        if after.epoch == LeaderEpoch::LAST {
            after.leader = None;
        }
        mark!("controller: the version of a partition wraps", if after.version == 0);
        let lead = match after.leader {
            leader if leader == before.leader => Lead::Kept,
            Some(leader) => {
                self.live.slot(leader).as_mut().expect("a new leader is live").gained += 1;
                Lead::Moved
            }
            None => Lead::Lost,
        };
        for broker in removed {
            self.edit_election_history(id, |election_history| {
                election_history.add_removal(broker, after.epoch)
            });
        }
        for replica in
            after.replicas.iter_mut().filter(|replica| replica.replica_state != ReplicaState::Suspect)
        {
            replica.missing_disk = None;
        }
        assert_is_sound(before, after);
        lead
    }

    /// New partitions will begin above this epoch.
    pub fn note_used(&mut self, epoch: LeaderEpoch) {
        self.image.first_epochs.passing(epoch).into_iter().for_each(|record| self.push(record));
    }

    pub fn edit_election_history(&mut self, id: PartitionId, edit: impl FnOnce(&mut ElectionHistory)) {
        let mut election_history = self.image.election_history(id).cloned().unwrap_or_default();
        edit(&mut election_history);
        // A broker of 0.4.0 sums up only one at a take-over, so it must never find more.
        if self.image.version < shoal_base::Version::V12 {
            election_history.sum_up_old_recoveries();
        }
        if self.image.election_history(id) != Some(&election_history) {
            self.push(Record::ElectionHistoryChanged(id, Box::new(election_history)));
        }
    }

    pub fn note(&mut self, text: String) {
        self.push(Record::Noted(Event::new(self.now.unix_ms, text)));
    }

    pub fn note_trouble(&mut self, text: String) {
        self.push(Record::Noted(Event::of_trouble(self.now.unix_ms, text)));
    }

    pub fn note_damage(&mut self, text: String) {
        self.push(Record::Noted(Event { kind: EventKind::Damage, ..Event::new(self.now.unix_ms, text) }));
    }

    /// An event that also keeps the cluster from being called healthy, until an operator acknowledges it.
    pub fn raise_loss(&mut self, text: String) {
        self.push(Record::LossRaised(Event::of_trouble(self.now.unix_ms, text)));
    }

    /// Runs `decide` on a copy that is then thrown away.
    pub fn rehearse<T>(&self, decide: impl FnOnce(&mut Draft) -> T) -> T {
        decide(&mut Draft::new(self.now, &self.image, self.history))
    }

    /// Runs `decide` on a copy, which takes this draft's place unless that fails.
    pub fn attempt<E>(&mut self, decide: impl FnOnce(&mut Draft) -> Result<(), E>) -> Result<(), E> {
        let mut copy = Draft { live: self.live.clone(), ..Draft::new(self.now, &self.image, self.history) };
        decide(&mut copy)?;
        self.records.extend(copy.records);
        (self.image, self.live, self.len) = (copy.image, copy.live, self.len + copy.len);
        Ok(())
    }

    pub fn into_records(self) -> Vec<Record> {
        self.records
    }
}

fn add_edit(records: &mut Vec<Record>, id: PartitionId, edit: PartitionEdit) {
    if let Some(Record::PartitionsEdited(first, edits)) = records.last_mut()
        && first.topic == id.topic
        && let Some(gap @ ..=LONGEST_GAP) =
            (id.index as usize).checked_sub(first.index as usize + edits.len())
    {
        edits.resize(edits.len() + gap, PartitionEdit::NONE);
        edits.push(edit);
    } else {
        records.push(Record::PartitionsEdited(id, vec![edit]));
    }
}

/// What every broker relies on. A request that would break it is refused before it gets here.
fn assert_is_sound(before: &Partition, after: &Partition) {
    assert!(after.epoch >= before.epoch, "epochs only rise");
    assert!(after.in_sync().next().is_some(), "an ISR is never empty");
    let is_trusted =
        |broker| after.replica(broker).is_some_and(|it| it.replica_state == ReplicaState::Trusted);
    assert!(after.leader.is_none_or(is_trusted), "only a trusted replica leads");
    let is_first = |(at, broker)| after.brokers().position(|it| it == broker) == Some(at);
    debug_assert!(after.brokers().enumerate().all(is_first), "a broker has one replica of a partition");
}
