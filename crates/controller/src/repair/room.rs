//! The rule of room: a move begins only if its replica will fit, with room left for new writes, and is called off
//! if it turns out not to.
//!
//! What a disk will hold is worked out from the image and the partitions' sizes, so it is right as soon as a move
//! is decided. A broker's own report gives only the capacity of its disk, which no move changes, and a lower bound.

use rustc_hash::FxHashMap;
use shoal_base::{BrokerId, PartitionId};
use shoal_metadata::{DiskUsage, Image, ReassignmentRole};

use super::load::Samples;

#[derive(Clone, Copy)]
struct Disk {
    reported: DiskUsage,
    /// The sizes of the replicas that it has, including those that are leaving.
    present: u64,
    /// The full sizes of those that are arriving.
    arriving: u64,
}

impl Disk {
    fn part(&self, percent: u64) -> u64 {
        self.reported.capacity() / 100 * percent
    }

    /// What it will hold once all have arrived. A log that is about to be removed, or whose segments end elsewhere
    /// than its leader's, can make that more.
    fn least(&self) -> u64 {
        self.reported.stored_bytes.max(self.present + self.arriving)
    }

    /// What has arrived so far may be counted twice here.
    fn most(&self) -> u64 {
        self.reported.stored_bytes.max(self.present) + self.arriving
    }
}

pub struct Room<'a> {
    samples: &'a Samples,
    /// Of the brokers whose present run has reported.
    disks: FxHashMap<BrokerId, Disk>,
    /// How full a move may make a disk.
    pub percent: u64,
}

impl<'a> Room<'a> {
    /// Passes once over every partition.
    pub fn of(image: &Image, samples: &'a Samples) -> Self {
        let reports = image.brokers().filter_map(|broker| Some((broker.id(), samples.disk(broker)?)));
        let mut disks: FxHashMap<_, _> =
            reports.map(|(id, reported)| (id, Disk { reported, present: 0, arriving: 0 })).collect();
        for topic in image.topics() {
            for (partition, sample) in topic.partitions.iter().zip(samples.of_topic(topic.id)) {
                for replica in &partition.replicas {
                    let Some(disk) = disks.get_mut(&replica.broker) else { continue };
                    match replica.reassignment_role {
                        ReassignmentRole::Arriving => disk.arriving += sample.size.unwrap_or(0),
                        ReassignmentRole::Staying | ReassignmentRole::Leaving => {
                            disk.present += sample.size.unwrap_or(0)
                        }
                    }
                }
            }
        }
        Self { samples, disks, percent: image.settings().move_disk_percent }
    }

    /// Zero until its leader has reported it.
    pub fn size(&self, id: PartitionId) -> u64 {
        self.samples.size(id).unwrap_or(0)
    }

    /// Whether a replica of the partition is known to fit on the broker.
    pub fn fits(&self, id: PartitionId, broker: BrokerId) -> bool {
        self.samples.size(id).is_some() && self.disks.contains_key(&broker) && !self.is_too_large(id, broker)
    }

    /// Whether it is known not to.
    pub fn is_too_large(&self, id: PartitionId, broker: BrokerId) -> bool {
        self.disks.get(&broker).is_some_and(|disk| disk.most() + self.size(id) > disk.part(self.percent))
    }

    /// Whether the moves to this broker would take half of the room that they are to leave.
    pub fn is_overbooked(&self, broker: BrokerId) -> bool {
        self.disks.get(&broker).is_some_and(|disk| disk.least() > disk.part(self.percent.midpoint(100)))
    }

    /// What the broker could be given until its disk is this full, once the present moves are over.
    pub fn spare(&self, broker: BrokerId, percent: u64) -> Option<u64> {
        self.disks.get(&broker).map(|disk| disk.part(percent).saturating_sub(disk.least()))
    }

    /// A replica begins to arrive.
    pub fn book(&mut self, id: PartitionId, broker: BrokerId) {
        let size = self.size(id);
        self.disks.entry(broker).and_modify(|disk| disk.arriving += size);
    }

    /// It will not arrive after all.
    pub fn release(&mut self, id: PartitionId, broker: BrokerId) {
        let size = self.size(id);
        self.disks.entry(broker).and_modify(|disk| disk.arriving = disk.arriving.saturating_sub(size));
    }
}
