//! The control plane knows nothing of shards. It hears one data plane, which is as ill as its worst shard.

use std::num::NonZeroU32;

use shoal_base::{DiskId, Stall};
use shoal_storage::Health;
use shoal_view::Load;

use crate::FromData;

/// Makes one report out of those that every shard gives.
pub struct ShardReports {
    shards: usize,
    disks: Vec<DiskId>,
    /// The control plane asks for no checkup while one is unanswered, so these all answer the same one.
    checkups: Vec<(Health, Box<Load>)>,
}

impl ShardReports {
    pub fn new(shards: usize) -> Self {
        Self { shards, disks: Vec::new(), checkups: Vec::new() }
    }

    /// What the control plane is to hear, unless that must wait for other shards.
    pub fn merge(&mut self, word: FromData) -> Option<FromData> {
        match word {
            FromData::Recovered(disk) => {
                self.disks.push(disk);
                (self.disks.len() == self.shards).then(|| FromData::Recovered(self.joint_disk()))
            }
            FromData::Checkup(health, load) => {
                self.checkups.push((health, load));
                (self.checkups.len() == self.shards).then(|| self.joint_checkup())
            }
            other => Some(other),
        }
    }

    /// A broker that has lost any one shard's folder counts as having another disk.
    fn joint_disk(&self) -> DiskId {
        let sum = self.disks.iter().fold(0_u32, |sum, disk| sum.wrapping_add(disk.0.get()));
        DiskId(NonZeroU32::new(sum).unwrap_or(NonZeroU32::MIN))
    }

    fn joint_checkup(&mut self) -> FromData {
        let (mut health, mut load) = self.checkups.pop().expect("a broker has a shard");
        for (other, other_load) in self.checkups.drain(..) {
            health = Health {
                stall: Stall::worst([health.stall, other.stall]),
                full: health.full || other.full,
                failed: health.failed.or(other.failed),
                congested: health.congested || other.congested,
                overwhelmed: health.overwhelmed || other.overwhelmed,
            };
            load.add(&other_load);
        }
        FromData::Checkup(health, load)
    }
}
