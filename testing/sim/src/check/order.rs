//! The one order of the metadata log. The first broker to reach an index sets what all must see there.

use std::collections::BTreeMap;

use shoal_base::{BrokerId, LeaderEpoch, Offset, PartitionId, Versions};
use shoal_metadata::{DiskMark, Image, LogDisk, Partition, Registration, ReplicaState};
use tracing::info;

use super::maintenance::check_leaves_stand;
use super::room::check_moves;
use crate::promise::broken;
use crate::world::{Cue, World};

pub struct Order {
    images: BTreeMap<u64, Image>,
    /// Those of the history before decisions were last lost.
    abandoned: BTreeMap<u64, Image>,
    /// The furthest that any broker has got.
    pub newest: Image,
    leaders: BTreeMap<(PartitionId, LeaderEpoch), Option<BrokerId>>,
    /// By broker: the index that its present run has applied.
    applied: Vec<u64>,
}

impl Order {
    pub fn new(brokers: usize) -> Self {
        Self {
            images: BTreeMap::new(),
            abandoned: BTreeMap::new(),
            newest: Image::default(),
            leaders: BTreeMap::new(),
            applied: vec![0; brokers],
        }
    }

    /// Decisions have been lost for good: all metadata has been rolled back, or all that held them is gone.
    pub fn begin_anew(&mut self) {
        *self = Self { abandoned: std::mem::take(&mut self.images), ..Self::new(self.applied.len()) };
    }

    /// Whether nobody has been seen to decide anything since decisions were lost.
    pub fn is_rewound(&self) -> bool {
        self.newest.index == 0 || self.abandoned.get(&self.newest.index) == Some(&self.newest)
    }

    pub fn handle_start(&mut self, broker: BrokerId) {
        self.applied[broker.0 as usize] = 0;
    }

    /// `None` if no broker stopped at an index within that epoch.
    pub fn leader_of(&self, id: PartitionId, epoch: LeaderEpoch) -> Option<Option<BrokerId>> {
        self.leaders.get(&(id, epoch)).copied()
    }

    pub fn all_images(&self) -> impl Iterator<Item = &Image> {
        self.abandoned.values().chain(self.images.values())
    }

    /// How far the history before the last loss of decisions had let the partition's objects go.
    pub fn lost_start_of_tier(&self, id: PartitionId) -> Option<Offset> {
        self.abandoned.values().filter_map(|image| Some(image.tiers.get(id)?.start)).max()
    }

    pub fn was_drained(&self, broker: BrokerId) -> bool {
        self.images.values().any(|image| image.broker(broker).is_some_and(|it| it.draining))
    }

    pub fn was_without_address(&self, broker: BrokerId) -> bool {
        self.images
            .values()
            .any(|image| image.broker(broker).is_some_and(|it| it.registration.floating_ip.is_none()))
    }

    /// If no broker had got so far, it returns the image that was the newest until now.
    fn observe(&mut self, broker: BrokerId, image: &Image) -> Option<Image> {
        let index = image.index;
        let before = std::mem::replace(&mut self.applied[broker.0 as usize], index);
        match before {
            before if before == index => return None,
            before if before > index => {
                broken!(OneOrder, "broker {broker} went back from index {before} to {index}")
            }
            _ => {}
        }
        if let Some(first) = self.images.get(&index) {
            // A voter that has kept the lost decisions starts from them.
            if first != image && (before > 0 || self.abandoned.get(&index) != Some(image)) {
                info!("first seen: {first:?}\nnow seen: {image:?}");
                broken!(
                    OneOrder,
                    "broker {broker} has other metadata at index {index} than was seen there before"
                );
            }
            return None;
        }
        if let Some((_, earlier)) = self.images.range(..index).next_back() {
            check_succession(earlier, image);
            check_moves(earlier, image);
            check_leaves_stand(earlier, image);
        }
        if let Some((_, later)) = self.images.range(index..).next() {
            check_succession(image, later);
        }
        for (id, partition) in image.partitions() {
            let (epoch, leader) = (partition.epoch, partition.leader);
            if let Some(other) = self.leaders.insert((id, epoch), leader).filter(|&other| other != leader) {
                broken!(
                    OneLeader,
                    "epoch {epoch} of partition {id} has two leaders: {other:?} and {leader:?}"
                );
            }
        }
        self.images.insert(index, image.clone());
        let before = (index > self.newest.index).then(|| std::mem::replace(&mut self.newest, image.clone()));
        before.inspect(|before| narrate(before, image))
    }
}

fn check_succession(earlier: &Image, later: &Image) {
    let partitions_grew = earlier.partitions().all(|(id, was)| {
        let is_later = |version: u32| version.wrapping_sub(was.version).cast_signed() > 0;
        later.partition(id).is_none_or(|is| is == was || (is_later(is.version) && is.epoch >= was.epoch))
    });
    let brokers_grew = earlier.brokers().all(|was| {
        later.broker(was.id()).is_none_or(|is| {
            let disk = was.registration.disk.zip(is.registration.disk).map(|(was, is)| gone_on(was, is));
            let same = Registration { disk, ..was.registration.clone() };
            let retired = Registration { floating_ip: None, ..same.clone() };
            is.ordinal > was.ordinal || is.registration == same || is.registration == retired && !is.is_live()
        })
    });
    if earlier.cluster != later.cluster
        || earlier.next_topic_id() > later.next_topic_id()
        || earlier.version > later.version
        || later.brokers().any(|it| it.versions.newest < later.version && !later.is_gone(it.id()))
        || !partitions_grew
        || !brokers_grew
    {
        info!("earlier: {earlier:?}\nlater: {later:?}");
        broken!(
            OneOrder,
            "the metadata at index {} cannot follow from that at {}",
            later.index,
            earlier.index
        );
    }
}

/// Within one run, a disk can only sync more frames, and be vouched for.
fn gone_on(was: LogDisk, is: LogDisk) -> LogDisk {
    let mark = DiskMark { frames: was.mark.frames.max(is.mark.frames), ..was.mark };
    LogDisk { mark, expected: is.expected.and(was.expected), ..is }
}

fn narrate(before: &Image, after: &Image) {
    if !tracing::enabled!(tracing::Level::INFO) {
        return;
    }
    for broker in after.brokers().filter(|&broker| before.broker(broker.id()) != Some(broker)) {
        info!(
            "#{} b{} (registration {}) is {:?}",
            after.index,
            broker.id(),
            broker.ordinal,
            broker.health.broker_state
        );
    }
    for (id, partition) in
        after.partitions().filter(|&(id, partition)| before.partition(id) != Some(partition))
    {
        let name = after.topic(id.topic).map_or("", |topic| &topic.name);
        info!("#{} {name}-{} ({id}) {}", after.index, id.index, describe(partition));
    }
}

pub fn describe(partition: &Partition) -> String {
    let replicas = partition.replicas.iter().map(|replica| {
        let replica_state = match replica.replica_state {
            _ if partition.leader == Some(replica.broker) => "leads",
            ReplicaState::Trusted => "trusted",
            ReplicaState::Suspect => "suspect",
            ReplicaState::Behind => "behind",
        };
        let reassignment_role =
            if partition.is_moving() { format!(" {:?}", replica.reassignment_role) } else { String::new() };
        format!("b{} {replica_state}{reassignment_role}", replica.broker)
    });
    format!("epoch {} v{}: {}", partition.epoch, partition.version, replicas.collect::<Vec<_>>().join(", "))
}

impl World {
    fn count_features(&mut self, before: &Image) {
        let after = &self.checks.order.newest;
        if before.version.max(self.setup.versions.newest) < after.version.min(Versions::SUPPORTED.newest) {
            self.tally.add("operator: raises from the version of an earlier release", 1);
        }
        let has_grown = |id| {
            let end = before.tiers.get(id).map_or(0, |it| it.end);
            after.tiers.get(id).is_some_and(|it| !it.is_empty() && end < it.end)
        };
        if self.setup.has_object_store && after.partitions().any(|(id, _)| has_grown(id)) {
            self.tally.add("tier: decisions that record an upload", 1);
        }
    }

    pub fn check_metadata_of(&mut self, broker: BrokerId) {
        let Some(process) = &self.machines[broker.0 as usize].process else { return };
        if let Some(before) = self.checks.order.observe(broker, process.control.image()) {
            self.waive_what_was_forced(&before);
            self.count_features(&before);
            let unix_ms = self.unix_ms();
            self.checks.ledger.terms.note(&self.checks.order.newest, unix_ms);
            self.check_trusted_replicas();
            self.give_cue(Cue::Decision);
        }
    }
}
