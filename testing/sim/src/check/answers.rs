//! The promise of a prompt answer to every write.
//!
//! A write may wait longer, up to its own time-out, only while one of its own partitions makes progress. That partition must commit,
//! or else the link to each follower that it waits for must deliver older records.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_base::{BrokerId, Offset, PartitionId};
use shoal_metadata::Image;
use shoal_storage::Log;

use crate::promise::broken;
use crate::world::World;
use crate::{ms, secs};

/// How we read "prompt".
const ANSWER_WITHIN: Duration = secs(5);
const AFTER_ITS_TIMEOUT: Duration = ms(2200);

#[derive(Default)]
pub struct Progress {
    /// The high watermark of each leader, and the end of each follower, at the last look.
    reached: BTreeMap<(PartitionId, BrokerId, bool), Offset>,
    committed_at: BTreeMap<PartitionId, Duration>,
    /// When the second broker last got a record of a partition that the first leads.
    delivered_at: BTreeMap<(BrokerId, BrokerId), Duration>,
}

impl World {
    pub(super) fn check_answers(&mut self) {
        self.note_progress();
        for broker in self.brokers() {
            let Some(process) = self.process(broker).filter(|process| !process.data_thread.paused) else {
                continue;
            };
            for write in process.clients.ports.values().filter_map(|port| port.oldest_unanswered_write()) {
                let waited = self.now - write.since.max(process.data_thread.resumed_at);
                let is_excused = || {
                    waited.saturating_sub(AFTER_ITS_TIMEOUT) <= write.timeout
                        && write
                            .partitions
                            .iter()
                            .any(|&id| self.makes_progress(id) && !self.is_deposed(broker, id))
                };
                if waited > ANSWER_WITHIN && !is_excused() {
                    broken!(Refusal, "broker {broker} has kept a write waiting for {waited:?}");
                }
            }
        }
    }

    fn log_at(&self, broker: BrokerId, id: PartitionId) -> Option<&Log> {
        self.process(broker)?.data.replicas().log(id)
    }

    /// Its successor's progress does nothing for its writes. A gateway, which knows that it does not lead, passes them on.
    fn is_deposed(&self, broker: BrokerId, id: PartitionId) -> bool {
        let leads_in = |image: &Image| image.partition(id).is_some_and(|it| it.leader == Some(broker));
        self.process(broker).is_some_and(|it| leads_in(it.data.replicas().image()))
            && !leads_in(&self.checks.order.newest)
    }

    fn makes_progress(&self, id: PartitionId) -> bool {
        let Progress { committed_at, delivered_at, .. } = &self.checks.liveness.progress;
        let is_recent = |at: Option<&Duration>| at.is_some_and(|&at| self.now - at <= ANSWER_WITHIN);
        let Some((leader, partition)) =
            self.checks.order.newest.partition(id).and_then(|it| Some((it.leader?, it)))
        else {
            return false;
        };
        let gets_records = |follower| is_recent(delivered_at.get(&(leader, follower)));
        let end_at = |broker| self.log_at(broker, id).map(Log::end);
        is_recent(committed_at.get(&id))
            || partition.brokers().any(gets_records)
                && partition.in_sync().all(|it| end_at(it) >= end_at(leader) || gets_records(it))
    }

    /// Only a rise counts, and so no truncation and no change of the leader.
    fn note_progress(&mut self) {
        let mut progress = std::mem::take(&mut self.checks.liveness.progress);
        let before = std::mem::take(&mut progress.reached);
        for (id, partition) in self.checks.order.newest.partitions() {
            let Some(leader) = partition.leader else { continue };
            for (broker, log) in partition.brokers().filter_map(|it| Some((it, self.log_at(it, id)?))) {
                let (key, reached) = match broker == leader {
                    true => ((id, broker, true), log.committed()),
                    false => ((id, broker, false), log.end()),
                };
                progress.reached.insert(key, reached);
                if before.get(&key).is_some_and(|&before| before < reached) {
                    match broker == leader {
                        true => progress.committed_at.insert(id, self.now),
                        false => progress.delivered_at.insert((leader, broker), self.now),
                    };
                }
            }
        }
        self.checks.liveness.progress = progress;
    }
}
