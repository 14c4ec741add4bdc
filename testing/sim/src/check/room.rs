//! What moves and full disks may not cost: a copy, a write that had room, or the reading of what was acknowledged.

use std::time::Duration;

use shoal_base::{BrokerId, Now};
use shoal_metadata::{Image, Partition, ReassignmentRole, ReplicaState};
use shoal_storage::Store;

use super::audit;
use super::liveness::NEW_LEADER_WITHIN;
use super::order::describe;
use crate::promise::broken;
use crate::world::World;
use crate::{Drive, Sim, TopicPartition, ms};

/// A copy that is in sync goes only once the copies that take its place are. Two images that are one entry apart
/// show that, unless the same entry took a new copy out of the ISR, which its broker's state then explains.
pub(super) fn check_moves(earlier: &Image, later: &Image) {
    if earlier.index + 1 != later.index {
        return;
    }
    for (id, before) in earlier.partitions() {
        let Some(after) = later.partition(id).filter(|&after| after != before) else { continue };
        let is_new = |it: &Partition, broker| {
            it.replica(broker).is_none_or(|it| it.reassignment_role == ReassignmentRole::Arriving)
        };
        let dropped = before.in_sync().find(|&it| !is_new(before, it) && after.replica(it).is_none());
        let is_unchanged = |broker| earlier.broker(broker) == later.broker(broker);
        let empty = after.replicas.iter().find(|it| {
            let was_in_sync = before.in_sync().any(|member| member == it.broker);
            is_new(before, it.broker)
                && !is_new(after, it.broker)
                && !it.is_in_sync()
                && !was_in_sync
                && is_unchanged(it.broker)
        });
        if let Some((dropped, empty)) = dropped.zip(empty) {
            let (empty, after) = (empty.broker, describe(after));
            broken!(
                Durability,
                "broker {dropped} lost its copy of {id} before broker {empty} had one: {after}"
            );
        }
    }
}

impl World {
    /// Whether the broker runs, and refuses writes for lack of room.
    fn is_full(&self, broker: BrokerId) -> bool {
        self.process(broker).is_some_and(|it| it.data.replicas().first().disk_health(Now::default()).full)
    }

    /// Whether that is because its disk has a size. Its word counts only once it has used half of its room.
    pub(super) fn has_used_up_its_disk(&self, broker: BrokerId) -> bool {
        let device = self.machine(broker).device(Drive::Logs);
        let is_half_used = |size| 2 * device.disk.used_bytes() + self.setup.storage.margin() >= size;
        device.size.is_some_and(is_half_used) && self.is_full(broker)
    }
}

impl Sim {
    /// For a time in which clients write so little that only moves could fill a disk.
    pub async fn expect_room_during<T>(&self, work: impl Future<Output = T>) -> T {
        let watch = self.spawn(async |sim| {
            loop {
                if let Some(broker) = sim.brokers().into_iter().find(|&broker| sim.world().is_full(broker)) {
                    broken!(
                        Progress,
                        "moves have filled the disk of broker {broker}, which had room for its writes"
                    );
                }
                sim.sleep(ms(5)).await;
            }
        });
        let outcome = work.await;
        self.cancel(watch);
        outcome
    }

    /// Whether a replica that has restarted is needed in the ISR, and its disk cannot take the next batch of its
    /// leader's log. That log's last records may then have been acknowledged or not, so the partition's end is
    /// unknown until they have expired. This is a known limit.
    pub fn lacks_room_to_vouch(&self, partition: &TopicPartition) -> bool {
        let Some((id, state)) =
            self.state_of(partition).and_then(|it| Some((self.world().id_of(partition)?, it)))
        else {
            return false;
        };
        let Some(leader) = state.leader else { return false };
        let is_short = |broker| -> Option<bool> {
            let (ours, theirs) = (self.log_of(broker, partition)?, self.log_of(leader, partition)?);
            let world = self.world();
            let disk = world.machine(leader).device(Drive::Logs).disk.copy();
            let mut store = Store::recover_with(&disk, world.setup.storage).ok()?;
            let next = audit::read(&mut store, &disk, id, ours.end, theirs.end)?.first()?.len();
            let device = world.machine(broker).device(Drive::Logs);
            // A batch goes into the WAL and into a segment, so one can be too large for a disk that is not yet full.
            let needed = device.disk.used_bytes() + world.setup.storage.margin() + 2 * next as u64;
            let is_small = world.is_full(broker) || device.size.is_some_and(|size| size < needed);
            Some(is_small && !world.process(broker)?.data.replicas().first().store().can_store(next))
        };
        let mut suspects = state.replicas.iter().filter(|it| it.replica_state == ReplicaState::Suspect);
        suspects.any(|it| is_short(it.broker) == Some(true))
    }

    /// With every broker up, however full its disk, a consumer reads all that was acknowledged and learns of the end.
    pub async fn expect_readable(&self, partition: &TopicPartition) {
        const LIMIT: Duration = NEW_LEADER_WITHIN.saturating_mul(2);
        self.within(LIMIT, &format!("{partition} is read to its end, although disks are full"), async {
            let (mut consumer, end) = (self.consumer(partition), self.world().checks.ledger.end(partition));
            consumer.read_to(end).await;
            while consumer.latest_offset().await.is_none() && !self.lacks_room_to_vouch(partition) {}
        })
        .await;
    }
}
