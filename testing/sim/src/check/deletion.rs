//! What was deleted stays deleted, on whichever replica could lead next, and what has expired does go.

use std::time::Duration;

use shoal_base::{BrokerId, Date, Offset, PartitionId};
use shoal_metadata::ReplicaState;

use crate::promise::broken;
use crate::world::World;
use crate::{Sim, TopicPartition, ms, secs};

/// Retention that is longer than this is not waited for.
const SHORT_RETENTION: Duration = secs(10);
/// On top of the retention: for a sweep, for the followers' answers, and for a date that has to be agreed anew.
pub(super) const TIME_TO_EXPIRE: Duration = secs(10);

impl World {
    /// No replica starts later than was allowed, even one that nobody reads from. And once every in-sync replica has
    /// synced a start, no trusted replica may ever start before it.
    pub fn check_starts(&mut self) {
        self.checks.ledger.clocks.unix_ms = self.unix_ms();
        let image = self.checks.order.newest.clone();
        for topic in image.topics() {
            for (id, state) in topic.partitions() {
                let partition = TopicPartition { topic: topic.name.as_str().into(), index: id.index as i32 };
                if self.checks.ledger.is_closed(&partition) {
                    continue;
                }
                let log = |broker| self.process(broker)?.data.replicas().log(id);
                // After a loss, a replica may come back with a start among offsets that have been used again.
                let judged = state.replicas.iter().filter(|it| {
                    it.replica_state == ReplicaState::Trusted
                        || !self.checks.excuses.may_have_lost(&partition)
                });
                let highest = judged
                    .filter_map(|it| log(it.broker))
                    .map(|log| self.deleted_before(id, log.start()))
                    .max();
                let purged = state.brokers().filter_map(log).map(|log| log.purged()).max();
                self.checks.ledger.note_purged(&partition, purged.unwrap_or(0));
                self.checks.ledger.check_start(&partition, highest.unwrap_or(0));
                let gone = self.checks.ledger.gone(&partition);
                for replica in
                    state.replicas.iter().filter(|replica| replica.replica_state == ReplicaState::Trusted)
                {
                    let broker = replica.broker;
                    if let Some((start, _)) = self.start_at(broker, id).filter(|&(start, _)| start < gone) {
                        broken!(
                            Deletion,
                            "{partition} was deleted up to {gone}, but starts at {start} on broker {broker}"
                        );
                    }
                }
                let synced = |broker| self.start_at(broker, id).filter(|it| it.1).map_or(0, |it| it.0);
                // Only the metadata settles the start of a tiered partition.
                let tier = image.is_tiered(topic.id).then(|| image.tiers.get(id).unwrap_or_default());
                let synced = |broker| synced(broker).min(tier.map_or(Offset::MAX, |it| it.start));
                let everywhere = state.in_sync().map(synced).min().unwrap_or(0);
                if everywhere > gone {
                    self.checks.ledger.note_gone(&partition, everywhere);
                    self.tally.add("deletion: starts that all in-sync replicas synced", 1);
                }
            }
        }
    }

    /// The log's start and whether it is synced, if the broker runs and has the newest metadata.
    fn start_at(&self, broker: BrokerId, id: PartitionId) -> Option<(Offset, bool)> {
        let (image, process) = (&self.checks.order.newest, self.process(broker)?);
        let replicas = process.data.replicas();
        // A reverted run is trusted until somebody notices.
        let is_current = self.machine(broker).reverts_to.is_none()
            && image.is_current(broker, process.incarnation)
            && replicas.image().index == image.index;
        let start = replicas.log(id).filter(|_| is_current)?.kept_from();
        Some((start, replicas.of(id).is_synced()))
    }
}

impl Sim {
    /// Most clocks were behind together, and then parted. Brokers rightly keep that date until most agree again.
    fn repair_a_lost_date(&self) -> bool {
        let is_wrong = |broker: &BrokerId| self.world().machine(*broker).clock.wall_error_ms != 0;
        let wrong = Vec::from_iter(self.brokers().into_iter().filter(is_wrong));
        let is_lost = {
            let world = self.world();
            let date_at = |broker| {
                let now = world.machine(broker).clock.read(world.now);
                Some(world.process(broker)?.data.replicas().first().store().timekeeper().time(now))
            };
            let right_ms = world.unix_ms() - Date::TOLERANCE_MS.cast_signed();
            let (clocks, voters) = (&world.checks.ledger.clocks, world.voters());
            clocks.ever_wrong() >= clocks.needed_to_mislead()
                && 2 * voters.iter().filter(|voter| wrong.contains(voter)).count() >= voters.len()
                && world.brokers().filter_map(date_at).any(|date| !date.agreed && date.unix_ms < right_ms)
        };
        wrong.into_iter().filter(|_| is_lost).for_each(|broker| self.set_wall_clock_error(broker, 0));
        is_lost
    }

    /// For a healed cluster that takes no more writes, though one of its clocks may still be wrong.
    pub(super) async fn audit_retention(&self, partitions: &[TopicPartition]) {
        let began = self.now();
        for partition in partitions {
            let holders: Vec<_> = self.state_of(partition).iter().flat_map(|it| it.brokers()).collect();
            let tier = || {
                let id = self.world().id_of(partition)?;
                self.image().tiers.get(id)
            };
            let holds_any = |&broker: &BrokerId| {
                self.log_of(broker, partition).is_some_and(|it| it.start < it.end)
                    || tier().is_some_and(|it| !it.is_empty())
            };
            // A request that a fault has delayed may still change it.
            let short_retention = || {
                let retention = self.world().checks.ledger.sure_retention(partition);
                retention.filter(|&retention| retention <= SHORT_RETENTION)
            };
            let (mut known, mut since) = (short_retention(), began);
            while let Some(retention) = short_retention() {
                if known.replace(retention) != Some(retention) || self.repair_a_lost_date() {
                    since = self.now();
                }
                let Some(broker) = holders.iter().copied().find(holds_any) else {
                    self.world().tally.add("deletion: partitions seen to expire on every replica", 1);
                    break;
                };
                let is_tiered =
                    self.image().topic_named(&partition.topic).is_some_and(|it| it.config.tiering.is_enabled);
                let slack = if is_tiered { self.world().time_for_tiers(since) } else { TIME_TO_EXPIRE };
                if self.now() > since + retention + slack {
                    broken!(
                        Deletion,
                        "broker {broker} keeps records of {partition} long after {retention:?}"
                    );
                }
                self.sleep(ms(100)).await;
            }
        }
    }
}
