//! What this broker tells a peer that asks whether it has missed anything.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};
use shoal_base::{BrokerId, Decider, LeaderEpoch, PartitionId, Threshold, mark, threshold};
use shoal_metadata::{Delta, Image, InSyncProposal};
use shoal_storage::Store;

const MOST_KEPT: Threshold<usize> = threshold!("replication: changes kept for peers", 4096, 1);

/// A partition's replicas, floors or skips differ from those before this index of the metadata.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Change {
    pub partition: PartitionId,
    pub index: u64,
    /// `None` if its topic was deleted.
    pub epoch: Option<LeaderEpoch>,
    pub leader: Option<BrokerId>,
}

/// Of the partitions that we hold, or have held. With only an index, a peer whose metadata is late could serve none of its
/// partitions once any of ours had changed.
#[derive(Default)]
pub struct Changes {
    /// Oldest first.
    kept: VecDeque<Change>,
    /// All changes after this index are kept.
    kept_after: u64,
}

impl Changes {
    pub fn note(&mut self, image: &Image, delta: &Delta, store: &Store, decider: Decider) {
        if delta.everything {
            *self = Self { kept: VecDeque::new(), kept_after: image.index };
            return;
        }
        let is_deleted = |topic| image.topic(topic).is_none();
        let mut changed =
            BTreeSet::from_iter(delta.partitions.iter().copied().filter(|&id| decider.owns(id)));
        if delta.topics.iter().any(|&topic| is_deleted(topic)) {
            changed.extend(store.partitions().filter(|id| is_deleted(id.topic)));
        }
        self.kept.extend(changed.into_iter().map(|partition| {
            let (index, state) = (image.index, image.partition(partition));
            Change {
                partition,
                index,
                epoch: state.map(|it| it.epoch),
                leader: state.and_then(|it| it.leader),
            }
        }));
        let forgotten = self.kept.drain(..self.kept.len().saturating_sub(MOST_KEPT.get())).next_back();
        self.kept_after = forgotten.map_or(self.kept_after, |change| change.index);
    }

    /// The index that the peer must reach whatever it reads, and the later changes that it lacks.
    pub fn since(&self, index: u64) -> (u64, Vec<Change>) {
        mark!("replication: a peer has missed more changes than are kept", if index < self.kept_after);
        let known = self.kept.partition_point(|change| change.index <= index);
        (self.kept_after, self.kept.range(known..).copied().collect())
    }
}

/// The replicas that we have asked the controller to admit. Any of them may be in sync, and lead, without our knowing.
#[derive(Default)]
pub struct Proposals {
    /// Each with the partition's version, until the metadata shows a later one.
    open: BTreeMap<PartitionId, (u32, Vec<BrokerId>)>,
    /// Of all partitions together.
    brokers: Vec<BrokerId>,
}

impl Proposals {
    pub fn note(&mut self, image: &Image, proposals: &[InSyncProposal]) {
        for proposal in proposals {
            let replicas = image.partition(proposal.partition).into_iter().flat_map(|it| &it.replicas);
            let newcomers = replicas.filter(|it| !it.is_in_sync() && proposal.names(it.broker));
            self.open.insert(proposal.partition, (proposal.version, newcomers.map(|it| it.broker).collect()));
        }
        if !proposals.is_empty() {
            self.forget_settled(image);
        }
    }

    pub fn forget_settled(&mut self, image: &Image) {
        self.open.retain(|&id, (version, _)| image.partition(id).is_some_and(|it| it.version == *version));
        let brokers = self.open.values().flat_map(|(_, brokers)| brokers).copied();
        self.brokers = Vec::from_iter(BTreeSet::from_iter(brokers));
    }

    pub fn of(&self, id: PartitionId) -> &[BrokerId] {
        self.open.get(&id).map_or(&[], |(_, brokers)| brokers)
    }

    pub fn brokers(&self) -> &[BrokerId] {
        &self.brokers
    }
}
