//! The last look, once the faults have ended: every record is read again, first through Kafka's API and
//! then from what a power cut would leave on each replica's disk.

use std::time::Duration;

use shoal_base::{BrokerId, Now, Offset, PartitionId};
use shoal_disk::MemoryDisk;
use shoal_metadata::{BrokerState, LogDisk, ReplicaState};
use shoal_storage::{Lookup, Store};

use super::order::describe;
use crate::promise::broken;
use crate::world::World;
use crate::{Sim, TopicPartition, ms, secs};

/// Longer than any back-off that a run of faults can build up.
pub const TIME_TO_REPAIR: Duration = secs(90);
/// It takes two entries, and nothing holds them back once every voter is trusted and serves.
const TIME_TO_LIFT_ANCHORS: Duration = secs(2);

impl Sim {
    /// Waits until every broker serves and has the newest metadata, every replica is trusted, and no anchors are left.
    pub async fn settle(&self) {
        let limit = self.now() + TIME_TO_REPAIR;
        let mut whole_since = self.now();
        loop {
            if self.settle_by(limit).await {
                whole_since = self.now();
            }
            let Some(broker) = self.world().believer_in_anchors() else { return };
            if self.now() > limit.min(whole_since + TIME_TO_LIFT_ANCHORS) {
                broken!(
                    Progress,
                    "all has been well since {whole_since:?}, but broker {broker} still has anchors"
                );
            }
            self.sleep(ms(20)).await;
        }
    }

    pub(crate) async fn settle_but_for_anchors(&self) {
        self.settle_by(self.now() + TIME_TO_REPAIR).await;
    }

    /// Returns whether there was anything to wait for.
    async fn settle_by(&self, limit: Duration) -> bool {
        let began = self.now();
        loop {
            let forgotten = self.image().brokers().find(|it| it.in_maintenance).map(|it| it.id());
            if let Some(broker) = forgotten {
                _ = self.maintain(broker, false).await;
            }
            let flaw = self.world().flaw().or(forgotten.map(|it| format!("broker {it} is in maintenance")));
            let Some(flaw) = flaw else { return self.now() > began };
            if self.now() > limit {
                broken!(Progress, "after {TIME_TO_REPAIR:?} without faults, {flaw}");
            }
            self.sleep(ms(20)).await;
        }
    }

    /// As an operator does after decisions were lost. Until then nothing expires.
    pub async fn confirm_settings(&self) {
        self.within(TIME_TO_REPAIR, "the alarms are acknowledged", async {
            while self.image().losses().are_settings_in_doubt() {
                // The audit would not see a false alarm that had been acknowledged.
                self.world().audit_alarms();
                let ask = format!(r#""ask":"acknowledge_losses","through":{}"#, self.image().losses().raised);
                _ = self.ask_as_shoal(self.any_broker(), &ask).await;
                self.sleep(ms(100)).await;
            }
        })
        .await;
    }

    /// For a healed cluster whose producers have stopped.
    pub(crate) async fn audit(&self) {
        self.settle().await;
        let partitions = self.partitions();
        self.confirm_settings().await;
        self.audit_tiers(&partitions).await;
        for partition in &partitions {
            self.within(
                TIME_TO_REPAIR,
                &format!("{partition} takes a write, and is read to its end"),
                async {
                    self.producer(partition).await.write().await;
                    let mut consumer = self.consumer(partition);
                    let end = self.world().checks.ledger.end(partition);
                    consumer.read_to(end).await;
                    while consumer.latest_offset().await.is_none() {}
                    let (start, buried) =
                        (consumer.start().await, self.world().checks.ledger.buried(partition));
                    if start < buried {
                        broken!(Offsets, "{partition} was deleted up to {buried}, and starts at {start}");
                    }
                },
            )
            .await;
        }
        let bookmarks = self.world().checks.bookmarks.all();
        for bookmark in &bookmarks {
            self.within(TIME_TO_REPAIR, &format!("{bookmark} is read"), async {
                while self
                    .committed(&mut self.connect(self.coordinator(bookmark).await), bookmark)
                    .await
                    .is_err()
                {
                    self.sleep(ms(100)).await;
                }
            })
            .await;
        }
        self.expect_addresses_in_place().await;
        self.settle().await;
        self.world().audit_alarms();
        partitions.iter().for_each(|partition| self.world().audit_epochs(partition));
        self.brokers().into_iter().for_each(|broker| self.world().audit_disk(broker, &partitions));
        self.audit_retention(&partitions).await;
        let searched = self.any_broker();
        self.world().audit_erasure(searched);
    }
}

impl World {
    fn believer_in_anchors(&self) -> Option<BrokerId> {
        self.brokers().find(|&it| self.process(it).is_some_and(|it| !it.control.status().anchors.is_empty()))
    }

    fn flaw(&self) -> Option<String> {
        let (image, voters) = (&self.checks.order.newest, self.voters());
        for broker in self.brokers() {
            let Some(process) = self.process(broker) else { return Some(format!("broker {broker} is down")) };
            let broker_state = image
                .broker(broker)
                .filter(|it| it.incarnation() == process.incarnation)
                .map(|it| it.health.broker_state);
            let applied = process.data.replicas().image().index;
            if broker_state != Some(BrokerState::Serving)
                || applied < image.index
                || process.control.status().controller.is_none()
                || voters.contains(&broker) && !process.control.is_trusted()
            {
                let status = process.control.status();
                return Some(format!(
                    "broker {broker} is {broker_state:?}, at index {applied} of {}, with {status:?}",
                    image.index
                ));
            }
        }
        if let Some((name, hold)) = image.deleted_names().holds().next() {
            return Some(format!("the name {name} is still held for {:?}", hold.awaited(image)));
        }
        image.partitions().find_map(|(id, partition)| {
            let whole =
                partition.replicas.iter().all(|replica| replica.replica_state == ReplicaState::Trusted);
            let well = whole && partition.leader.is_some() && !partition.is_moving();
            (!well).then(|| format!("partition {id} is in {}", describe(partition)))
        })
    }

    pub fn id_of(&self, partition: &TopicPartition) -> Option<PartitionId> {
        let topic = self.checks.order.newest.topic_named(&partition.topic)?.id;
        Some(PartitionId { topic, index: partition.index as u32 })
    }

    /// Within the promises nothing is lost, so only an operator's override may raise an alarm.
    pub fn audit_alarms(&self) {
        let is_doubted_in_vain = |&it: &BrokerId| {
            self.checks.order.newest.disk_of(it).is_some_and(LogDisk::has_gone_back)
                && !self.checks.ever_forgetful.contains(&it)
        };
        if let Some(broker) = self.brokers().find(is_doubted_in_vain) {
            broken!(NoSilentLoss, "broker {broker} has lost nothing, but its disk is said to have gone back");
        }
        let is_contradicted_in_vain = |&it: &BrokerId| {
            self.checks.order.newest.disk_of(it).is_some_and(|disk| disk.is_contradicted)
                && !self.checks.ever_forgetful.contains(&it)
                && !self.has_held(it, |partition, _| self.checks.excuses.may_have_lost(partition))
        };
        if let Some(broker) = self.brokers().find(is_contradicted_in_vain) {
            broken!(
                NoSilentLoss,
                "broker {broker} has lost nothing, but its disk is said to lack committed records"
            );
        }
        let excuses = &self.checks.excuses;
        if let Some(alarm) = self.checks.order.newest.losses().texts().find(|it| !excuses.allow_alarm(it)) {
            broken!(NoSilentLoss, "nothing was lost, but an alarm says that {alarm}");
        }
    }

    fn audit_epochs(&self, partition: &TopicPartition) {
        let Some(id) = self.id_of(partition) else { return };
        let mut newest = None;
        for (offset, entry) in self.checks.ledger.entries(partition) {
            let Some(epoch) = entry.epoch else { continue };
            if newest.replace(epoch) > Some(epoch) {
                broken!(OneLeader, "the epoch of {partition} falls to {epoch} at offset {offset}");
            }
            let writer = entry.acknowledged.filter(|attempt| attempt.is_only).map(|attempt| attempt.broker);
            if let (Some(writer), Some(leader)) = (writer, self.checks.order.leader_of(id, epoch))
                && leader != Some(writer)
            {
                broken!(
                    OneLeader,
                    "broker {writer} took offset {offset} of {partition} in epoch {epoch}, led by {leader:?}"
                );
            }
        }
    }

    fn audit_disk(&mut self, broker: BrokerId, partitions: &[TopicPartition]) {
        let mut remains = self.remains_of(broker);
        for partition in partitions {
            let image = &self.checks.order.newest;
            let held = |id: &PartitionId| image.partition(*id).is_some_and(|it| it.replica(broker).is_some());
            let Some(id) = self.id_of(partition).filter(held) else { continue };
            let start = remains.store.log(id).map_or(0, |log| log.start());
            let deleted = self.deleted_before(id, start);
            self.checks.ledger.check_start(partition, deleted);
            let ledger = &mut self.checks.ledger;
            let end = ledger.end(partition);
            let held = remains.read(id, partition, end, end);
            for (from, batches) in &held.stretches {
                batches.iter().fold(*from, |position, batch| ledger.read(partition, position, batch));
                if held.is_whole {
                    ledger.check_deleted_keys(partition, batches, broker);
                }
            }
        }
    }
}

pub(super) fn read(
    store: &mut Store,
    disk: &MemoryDisk,
    id: PartitionId,
    from: Offset,
    end: Offset,
) -> Option<Vec<shoal_base::Batch>> {
    let (now, mut jobs) = (Now::default(), Vec::new());
    store.log(id)?;
    loop {
        match store.read(id, from, end, 1 << 20) {
            Lookup::Found(batches) => return Some(batches),
            Lookup::Damaged => return None,
            Lookup::Loading => store.poll(now, &mut jobs),
        }
        assert!(!jobs.is_empty(), "a store that is loading has work for its disk");
        jobs.drain(..).for_each(|job| store.handle_done(now, job.run(disk)));
    }
}
