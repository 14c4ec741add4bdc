//! Looking inside one broker, so that a script can show that the danger it is about really arose.

use std::ops::Range;

use shoal_base::{BrokerId, ClusterId, LeaderEpoch, Offset};
use shoal_metadata::{DiskUsage, Image, QuorumStatus};

use crate::{Sim, TopicPartition};

/// One replica's log, synced or not.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Extent {
    pub start: Offset,
    pub end: Offset,
    /// Tombstones before this may be missing.
    pub purged: Offset,
    pub committed: Offset,
    /// A follower may have found more to be committed than it shows.
    pub saved_commit: Offset,
    pub last_stable: Offset,
    pub last_epoch: Option<LeaderEpoch>,
    pub stamp: Option<LeaderEpoch>,
}

/// What a broker's control plane believes. It has this before it is registered, too.
pub struct Belief {
    pub cluster: Option<ClusterId>,
    pub image: Image,
    pub quorum: QuorumStatus,
    /// Whether its vote counts in full.
    pub is_trusted: bool,
}

impl Belief {
    /// How far that voter's metadata log reaches. Only the controller knows of any but its own.
    pub fn reach_of(&self, voter: BrokerId) -> Option<u64> {
        self.quorum.voters.iter().find(|it| it.id == voter)?.log_end
    }
}

impl Sim {
    /// How often this has happened so far.
    pub fn tally_of(&self, what: &str) -> u64 {
        self.world().tally.get(what)
    }

    /// `None` until the broker runs and is registered.
    pub fn log_of(&self, broker: BrokerId, partition: &TopicPartition) -> Option<Extent> {
        let world = self.world();
        let id = world.id_of(partition)?;
        let log = world.process(broker)?.data.replicas().log(id)?;
        let (start, end, purged, committed) = (log.start(), log.end(), log.purged(), log.committed());
        Some(Extent {
            start,
            end,
            purged,
            committed,
            saved_commit: log.saved_commit(),
            last_stable: log.last_stable(),
            last_epoch: log.last_epoch(),
            stamp: log.stamp(),
        })
    }

    /// The offsets that a running broker knows it cannot read.
    pub fn damage_of(&self, broker: BrokerId, partition: &TopicPartition) -> Vec<Range<Offset>> {
        let world = self.world();
        let log = || world.process(broker)?.data.replicas().log(world.id_of(partition)?);
        log().map_or(Vec::new(), |log| log.damage().collect())
    }

    /// What the broker would report of its disk.
    pub fn usage_of(&self, broker: BrokerId) -> DiskUsage {
        let world = self.world();
        let replicas = world.process(broker).expect("only a running broker reports").data.replicas();
        let stored_bytes = replicas.all().map(|it| it.store().stored_bytes()).sum();
        DiskUsage { stored_bytes, free_bytes: replicas.first().store().usable_bytes() }
    }

    pub fn belief_of(&self, broker: BrokerId) -> Belief {
        let world = self.world();
        let control = &world.process(broker).expect("only a running broker believes anything").control;
        let (image, quorum) = (control.image().clone(), control.status().clone());
        Belief { cluster: control.cluster(), image, quorum, is_trusted: control.is_trusted() }
    }

    /// What the status says that this broker waits for.
    pub fn waiting_at(&self, broker: BrokerId) -> Option<String> {
        let world = self.world();
        world.process(broker)?.control.sample(world.machine(broker).clock.read(world.now).at).waiting
    }

    /// Why `/readyz` would fail at this broker.
    pub fn unready(&self, broker: BrokerId) -> Option<String> {
        let sample = self.sample(broker);
        sample.unready(&sample.status())
    }

    /// What this broker's dashboard and metrics go by.
    pub fn sample(&self, broker: BrokerId) -> shoal_status::Sample {
        let world = self.world();
        let control = &world.process(broker).expect("only a running broker answers").control;
        control.sample(world.machine(broker).clock.read(world.now).at)
    }

    /// Whether a control message from the present run of `from` has reached the present run of `broker`.
    pub fn has_heard(&self, broker: BrokerId, from: BrokerId) -> bool {
        let world = self.world();
        let both = world.process(broker).zip(world.process(from));
        both.is_some_and(|(listener, speaker)| listener.callers.get(&from) == Some(&speaker.incarnation))
    }
}
