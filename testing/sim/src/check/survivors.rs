//! What is still demanded when more disks have forgotten than the promises allow for.
//!
//! - An acknowledged record that some disk still held is served at its offset, or lies in a set-aside file.
//! - The metadata shows every such file.
//! - If an acknowledged record is not served, a loss alarm is open. The exception is a disk that was rolled back
//!   and that nothing contradicts: no broker can know of that loss, unless it knows the record to be committed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use shoal_base::{Batch, BrokerId, Offset, PartitionId};
use shoal_disk::{Disk, MemoryDisk};
use shoal_metadata::{Image, Tiers, Topic};
use shoal_records::Records;
use shoal_storage::{SetAsideFile, Store};

use super::TIME_TO_REPAIR;
use super::audit::read;
use super::ledger::RecordId;
use crate::promise::broken;
use crate::world::Drive;
use crate::{Sim, TopicPartition, secs};

/// Brokers keep such a log for 10 s.
const REMOVED_WITHIN: Duration = secs(12);

/// A record's id is unique among all partitions.
type Placed = (Offset, RecordId);

#[derive(Clone, Copy)]
pub struct Demands {
    /// No log was rolled back with its device, so every loss can be known.
    pub knows_what_is_blank: bool,
    /// No election did without a disk that knew better, and the operator waited, so whatever a replica still held must be served.
    pub serves_survivors: bool,
}

/// The acknowledged records of one topic, and which of them have survived.
pub struct Survivors {
    topic: Topic,
    acknowledged: BTreeMap<PartitionId, BTreeSet<Placed>>,
    /// The brokers that had a replica when the disaster struck.
    replicas: BTreeMap<PartitionId, Vec<BrokerId>>,
    /// What each broker's last disk held when it was mounted, and whether it knew that to be committed.
    held: BTreeMap<BrokerId, BTreeMap<Placed, bool>>,
    /// The run itself has taken away the last copy of these.
    taken_away: BTreeSet<Placed>,
    outsiders_must_know: bool,
    tiers: Tiers,
    /// The partitions whose in-sync replicas are all unknown to the restored metadata, each with how far that knows of uploads.
    forgotten_moves: BTreeMap<PartitionId, Offset>,
}

impl Survivors {
    pub fn of(sim: &Sim, partitions: &[TopicPartition]) -> Self {
        let topic = sim.image().topic_named(&partitions[0].topic).expect("it was created").clone();
        let of_partition = |partition: &TopicPartition| {
            let world = sim.world();
            let doomed = world.checks.ledger.doomed(partition);
            let entries = world
                .checks
                .ledger
                .entries(partition)
                .filter(|(offset, it)| it.acknowledged.is_some() && *offset >= doomed);
            let id = PartitionId { topic: topic.id, index: partition.index as u32 };
            (id, entries.map(|(offset, entry)| (offset, entry.record)).collect())
        };
        let replicas =
            topic.partitions().map(|(id, partition)| (id, partition.brokers().collect())).collect();
        Self {
            acknowledged: partitions.iter().map(of_partition).collect(),
            topic,
            replicas,
            held: BTreeMap::new(),
            taken_away: BTreeSet::new(),
            outsiders_must_know: false,
            tiers: sim.image().tiers,
            forgotten_moves: BTreeMap::new(),
        }
    }

    /// Once it is given up, a replica that was out of sync may be outvoted by copies that are old and cannot be known to be.
    pub fn count_only_in_sync(&mut self) {
        self.replicas = self.topic.partitions().map(|(id, it)| (id, it.in_sync().collect())).collect();
    }

    /// If every in-sync disk has forgotten unseen, one that was out of sync can object only by what it knows to be committed.
    pub fn count_outsiders_for_what_they_know(&mut self) {
        self.outsiders_must_know = true;
    }

    /// No election waits for a broker that the metadata does not know to have a log.
    pub fn restore_metadata(&mut self, old: &Image) {
        for (id, partition) in self.topic.partitions() {
            if old.partition(id).is_some_and(|was| partition.in_sync().all(|it| was.replica(it).is_none())) {
                self.forgotten_moves.insert(id, old.tiers.get(id).map_or(0, |it| it.end));
            }
        }
    }

    /// To be called whenever the broker is about to start on another disk.
    pub fn look_at(&mut self, sim: &Sim, broker: BrokerId) {
        let held = self.acknowledged.keys().flat_map(|&id| in_log(sim, broker, id)).collect();
        self.held.insert(broker, held);
    }

    /// To be called before the run takes a disk away. If a partition's only replica has moved onto that disk, the
    /// broker that it left was right to delete its own copy.
    pub fn lose_disk_of(&mut self, sim: &Sim, broker: BrokerId) {
        let image = sim.image();
        for &id in self.acknowledged.keys() {
            if image.partition(id).is_some_and(|partition| partition.destination().eq([broker])) {
                let mut only_here = in_log(sim, broker, id);
                for other in sim.all_but(&[broker]) {
                    in_log(sim, other, id).keys().for_each(|placed| _ = only_here.remove(placed));
                }
                self.taken_away.extend(only_here.into_keys());
            }
        }
    }

    /// A replica that was removed keeps its log for some seconds, and only then sets aside what it must.
    async fn await_removals(&self, sim: &Sim) {
        let is_left = || {
            let (image, world) = (sim.image(), sim.world());
            let is_left_at = |broker, id| {
                world.process(broker).is_some_and(|it| it.data.replicas().of(id).store().log(id).is_some())
                    && image.partition(id).is_some_and(|it| it.replica(broker).is_none())
            };
            self.acknowledged.keys().any(|&id| world.brokers().any(|broker| is_left_at(broker, id)))
        };
        if is_left() {
            sim.expect(REMOVED_WITHIN, "the logs of removed replicas go", || !is_left()).await;
            // Files are reported with the next health check.
            sim.sleep(secs(2)).await;
        }
    }

    pub async fn check(&self, sim: &Sim, demands: Demands) {
        self.await_removals(sim).await;
        let is_copying = |id: &PartitionId| {
            sim.image().tiers.bad_objects_of(*id).iter().any(|it| it.set_aside_from().is_some())
        };
        // An older cluster keeps them where they are, until it has been upgraded.
        if sim.image().version < shoal_base::Version::V12 && self.acknowledged.keys().any(is_copying) {
            sim.within(TIME_TO_REPAIR, "the cluster is upgraded", crate::chaos::upgrade::complete(sim)).await;
        }
        let may_copy = sim.image().version >= shoal_base::Version::V12;
        let operator = may_copy.then(|| sim.spawn(Sim::attend_store));
        sim.expect(TIME_TO_REPAIR, "objects are set aside", || !self.acknowledged.keys().any(is_copying))
            .await;
        operator.into_iter().for_each(|it| sim.cancel(it));
        let in_store = BTreeSet::from_iter(sim.set_aside_in_store().iter().flat_map(records_in));
        let image = sim.image();
        let set_aside: BTreeSet<_> = sim.brokers().into_iter().flat_map(|it| set_aside_on(sim, it)).collect();
        for (&id, acknowledged) in &self.acknowledged {
            let leader = image.partition(id).and_then(|partition| partition.leader);
            let mut served = leader.map(|leader| in_log(sim, leader, id)).unwrap_or_default();
            if image.topic(id.topic).is_some_and(|it| it.config.tiering.is_enabled) {
                let partition = TopicPartition {
                    topic: image.topic(id.topic).expect("it is tiered").name.as_str().into(),
                    index: id.index as i32,
                };
                served.extend(
                    sim.fetch_remote_batches(&partition)
                        .await
                        .iter()
                        .flat_map(records_in)
                        .map(|it| (it, true)),
                );
            }
            // No disk is needed for what the metadata knows to be uploaded.
            let is_kept = image.topic(id.topic).is_some_and(|it| it.uuid == self.topic.uuid);
            let uploaded = self.tiers.get(id).filter(|_| is_kept).map_or(0, |it| it.end);
            let is_inherited = image.topic(id.topic).is_some_and(|topic| topic.uuid != self.topic.uuid);
            for placed @ (offset, record) in acknowledged {
                let what = format!("{record}, acknowledged at offset {offset} of {id},");
                if served.contains_key(placed) {
                    if is_inherited {
                        broken!(Offsets, "{what} is served as part of another topic");
                    }
                    continue;
                }
                let is_only_in_the_store = || {
                    self.forgotten_moves.get(&id).is_some_and(|known| known <= offset)
                        && image.losses().open() > 0
                        && in_store.contains(placed)
                };
                if *offset < uploaded && !is_only_in_the_store() && !sim.world().checks.has_taken_over {
                    broken!(Durability, "{what} had been uploaded, and is no longer served");
                }
                let known_committed = self.held.values().filter_map(|held| held.get(placed).copied()).max();
                let is_excused = self.taken_away.contains(placed) && image.losses().open() > 0;
                if known_committed.is_some() && !set_aside.contains(placed) && !is_excused {
                    broken!(NoSilentLoss, "{what} survived the disaster, and was then destroyed");
                }
                let was_in_sync = |broker| {
                    self.topic.partitions().any(|(its, it)| its == id && it.in_sync().any(|it| it == broker))
                };
                let holds = |broker: &BrokerId| {
                    self.held[broker]
                        .get(placed)
                        .is_some_and(|&knows| knows || !self.outsiders_must_know || was_in_sync(*broker))
                };
                if self.replicas[&id].iter().any(holds) && demands.serves_survivors {
                    broken!(Durability, "{what} survived, but was outvoted by blank or old disks");
                }
                if image.losses().open() == 0
                    && (demands.knows_what_is_blank || known_committed == Some(true))
                {
                    broken!(NoSilentLoss, "{what} is no longer served, and no alarm is open");
                }
            }
        }
    }
}

/// The records that a restart would find in the broker's log, each with whether it is known to be committed.
fn in_log(sim: &Sim, broker: BrokerId, id: PartitionId) -> BTreeMap<Placed, bool> {
    let disk = logs_of(sim, broker);
    let mut store = Store::recover_with(&disk, sim.world().setup.storage).expect("a sound disk recovers");
    let mut found = BTreeMap::new();
    let Some(log) = store.log(id) else { return found };
    let (mut position, committed, end) = (log.start(), log.committed(), log.end());
    while position < end {
        for batch in read(&mut store, &disk, id, position, end).expect("the disk is sound") {
            found.extend(records_in(&batch).into_iter().map(|placed| (placed, placed.0 < committed)));
            position = batch.header().end_offset();
        }
    }
    found
}

fn set_aside_on(sim: &Sim, broker: BrokerId) -> Vec<Placed> {
    let disk = logs_of(sim, broker);
    let files: Vec<_> =
        disk.files().into_iter().filter(|(name, _)| SetAsideFile::parse(name).is_some()).collect();
    let told = sim.image().broker(broker).expect("it has registered").set_aside.clone();
    if files.len() != (told.committed_files + told.unconfirmed_files) as usize {
        broken!(NoSilentLoss, "broker {broker} has set aside {files:?}, but the metadata shows {told:?}");
    }
    let mut found = Vec::new();
    for (name, size) in files {
        let mut bytes = vec![0; size as usize];
        disk.open_existing(&name).and_then(|file| file.read_at(0, &mut bytes)).expect("the disk is sound");
        let mut bytes = Bytes::from(bytes);
        while !bytes.is_empty() {
            found.extend(records_in(&Batch::split_from(&mut bytes).expect("the file holds whole batches")));
        }
    }
    found
}

fn logs_of(sim: &Sim, broker: BrokerId) -> MemoryDisk {
    sim.world().machine(broker).device(Drive::Logs).disk.copy()
}

fn records_in(batch: &Batch) -> Vec<Placed> {
    let (mut records, mut found) = (Records::of(batch).expect("the batch is as it was sent"), Vec::new());
    while let Some(record) = records.next_record().expect("the batch is as it was sent") {
        found.extend(record.value.and_then(RecordId::of).map(|id| (record.offset, id)));
    }
    found
}
