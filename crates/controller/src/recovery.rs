//! Electing a leader when every live member of the in-sync set has restarted.
//!
//! Any one of them may have come back with an old disk, but of two at least one holds every acknowledged
//! write, and the higher (stamp, end) tells which. Only reports made in the leaderless epoch count, since
//! no log can grow once its owner has seen that epoch.

use std::cmp::Reverse;
use std::mem;

use rustc_hash::FxHashMap;
use shoal_base::{BrokerId, LeaderEpoch, Offset, PartitionId, Sender};
use shoal_metadata::{Image, LogReport, Partition, Standing};
use smallvec::SmallVec;

use crate::draft::Draft;
use crate::{leadership, words};

type Reach = (Option<LeaderEpoch>, Offset);

#[derive(Default)]
pub struct Reports {
    /// At most one for each replica.
    heard: FxHashMap<PartitionId, SmallVec<[(Sender, LogReport); 2]>>,
    /// Reported on since the last elections.
    stirred: Vec<PartitionId>,
}

impl Reports {
    pub fn hear(&mut self, image: &Image, from: Sender, reports: &[LogReport]) {
        for report in reports {
            if image
                .partition(report.partition)
                .is_some_and(|partition| counts(image, partition, from, report))
            {
                let heard = self.heard.entry(report.partition).or_default();
                heard.retain(|(earlier, _)| earlier.id != from.id);
                heard.push((from, *report));
                self.stirred.push(report.partition);
            }
        }
    }

    /// Forgets the partitions that have since found a leader some other way, or been deleted.
    pub fn prune(&mut self, image: &Image) {
        self.heard.retain(|&id, _| image.partition(id).is_some_and(|partition| partition.leader.is_none()));
    }

    pub fn hold_elections(&mut self, draft: &mut Draft) {
        let mut decided = Vec::new();
        for id in mem::take(&mut self.stirred) {
            let Some(before) = draft.image().partition(id).cloned() else { continue };
            let Some(winner) = self.winner(draft.image(), id, &before) else { continue };
            let mut after = before.clone();
            crown(&mut after, winner);
            leadership::settle(draft, &mut after);
            draft.change(id, &before, after);
            self.heard.remove(&id);
            decided.push(id);
        }
        if !decided.is_empty() {
            let decided = words::partitions(draft.image(), &decided);
            draft.note(format!(
                "no trusted replica was up for {decided}; the furthest reported log now leads"
            ));
        }
    }

    /// How far the broker's log is known to reach.
    pub fn reach(&self, image: &Image, id: PartitionId, broker: BrokerId) -> Option<Reach> {
        let (from, report) = self.heard.get(&id)?.iter().find(|(from, _)| from.id == broker)?;
        counts(image, image.partition(id)?, *from, report).then_some((report.stamp, report.end))
    }

    /// The furthest live log, if enough reports, its own among them, reach no further.
    fn winner(&self, image: &Image, id: PartitionId, partition: &Partition) -> Option<BrokerId> {
        let reaches: SmallVec<[_; 3]> =
            partition.brokers().filter_map(|broker| Some((broker, self.reach(image, id, broker)?))).collect();
        let live = reaches.iter().filter(|(broker, _)| image.is_live(*broker));
        let &(winner, furthest) = live.min_by_key(|(_, reach)| Reverse(*reach))?;
        let covered = reaches.iter().filter(|(_, reach)| *reach <= furthest).count();
        (covered >= partition.least_in_sync()).then_some(winner)
    }
}

fn counts(image: &Image, partition: &Partition, from: Sender, report: &LogReport) -> bool {
    partition.leader.is_none()
        && partition.epoch == report.epoch
        && partition.in_sync().any(|member| member == from.id)
        && image.is_current(from.id, from.incarnation)
}

pub fn crown(partition: &mut Partition, winner: BrokerId) {
    for replica in partition.replicas.iter_mut().filter(|replica| replica.broker == winner) {
        replica.standing = Standing::Trusted;
    }
    partition.leader = Some(winner);
}
