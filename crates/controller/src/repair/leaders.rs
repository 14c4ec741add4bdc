//! Giving leadership back to preferred replicas once they have proved steady, and taking it from brokers in maintenance.
//! Both go a share at a time.

use std::mem;

use rustc_hash::{FxHashMap, FxHashSet};
use shoal_base::{BrokerId, Moment, PartitionId, Threshold, mark, threshold};
use shoal_metadata::{Broker, Partition, ReplicaState, Task};

use super::{Alarm, STEADY_AFTER};
use crate::draft::Draft;
use crate::{leadership, words};

/// Each move makes a partition's clients retry, so a step gives a broker only this share of all that it should lead.
const STEPS: u32 = 20;
/// Or this many, if that is more.
const STEP_PER_BROKER: Threshold<u32> = threshold!("controller: leaders given to a broker in a step", 16, 1);
/// For all brokers together.
const STEP: usize = 4000;

/// Each change brings another survey, so this goes on until no leader can move.
pub(super) fn leave_maintenance(draft: &mut Draft) {
    let image = draft.image().clone();
    let is_out = |id| image.is_in_maintenance(id);
    for broker in image.brokers().filter(|it| it.in_maintenance).map(Broker::id) {
        let held = Vec::from_iter(image.partitions().filter(|(_, it)| it.replica(broker).is_some()));
        let mut left = STEP_PER_BROKER.get().max(held.len() as u32 / STEPS);
        for (id, partition) in held.into_iter().filter(|(_, it)| it.leader == Some(broker)) {
            let successor =
                leadership::successor(draft, id, partition, |it| !is_out(it) && draft.is_serving(it));
            if successor.is_some() && left > 0 {
                mark!("controller: a leader leaves a broker in maintenance");
                draft.change(id, partition, Partition { leader: successor, ..partition.clone() });
                left -= 1;
            }
        }
    }
}

#[derive(Default)]
pub struct PreferredElection {
    /// Partitions whose preferred replica could lead but does not: their version, and since when it has held.
    ready: FxHashMap<PartitionId, (u32, Moment)>,
    /// Since the last event.
    moved: usize,
}

impl PreferredElection {
    pub(super) fn step(&mut self, draft: &mut Draft, alarm: &mut Alarm) {
        let image = draft.image().clone();
        let earlier = mem::take(&mut self.ready);
        if !image.settings().balance_leaders {
            return;
        }
        let is_welcome = |broker: &&Broker| alarm.is_steady(draft, broker, Task::TakeOnWork);
        let welcome: FxHashSet<BrokerId> = image.brokers().filter(is_welcome).map(Broker::id).collect();

        let mut preferred = FxHashMap::<BrokerId, u32>::default();
        for (_, partition) in image.partitions().take_while(|_| !earlier.is_empty()) {
            *preferred.entry(partition.preferred().broker).or_default() += 1;
        }
        let step_of = |broker| STEP_PER_BROKER.get().max(preferred.get(&broker).map_or(0, |all| all / STEPS));

        let mut moved = 0;
        for (id, partition) in image.partitions() {
            let first = *partition.preferred();
            if partition.leader.is_none_or(|it| it == first.broker)
                || first.replica_state != ReplicaState::Trusted
            {
                continue;
            }
            let Some(candidate) = draft.candidate(first.broker).filter(|it| it.fitness.may(Task::TakeOnWork))
            else {
                continue;
            };
            let unchanged = earlier.get(&id).filter(|(version, _)| *version == partition.version);
            let since = unchanged.map_or(draft.now(), |&(_, since)| since);
            let owes_compaction_until = draft.history.owed_compactions.until(draft.now(), id, first.broker);
            if alarm.has_passed(since + STEADY_AFTER.get())
                && welcome.contains(&first.broker)
                && moved < STEP
                && candidate.gained < step_of(first.broker)
                && owes_compaction_until.is_none_or(|until| alarm.has_passed(until))
            {
                draft.change(id, partition, Partition { leader: Some(first.broker), ..partition.clone() });
                moved += 1;
            } else {
                self.ready.insert(id, (partition.version, since));
            }
        }
        self.moved += moved;
        if self.moved > 0 && self.ready.is_empty() {
            let moved = words::count(mem::take(&mut self.moved), "leader");
            draft.note(format!("preferred replicas are in sync and steady; {moved} moved back"));
        }
    }
}
