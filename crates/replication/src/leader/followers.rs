//! A leader's followers, and how many of them it needs.

use std::ops::{Deref, DerefMut};

use shoal_base::{BrokerId, Offset, PartitionId};
use shoal_metadata::{BrokerState, Partition, ReassignmentRole, ReplicaState, Task, TopicConfig};
use smallvec::SmallVec;

use super::progress::{Durability, Progress};
use crate::context::Context;

pub struct Followers {
    /// In the order of the partition's replicas.
    all: SmallVec<[Progress; 2]>,
    /// The smallest ISR that is safe, ourselves included. With so many we vouch for followers and raise the
    /// high watermark, whatever the topic asks for.
    pub safe_isr: usize,
    /// The smallest ISR with which we accept and acknowledge writes. It is never below `safe_isr`.
    pub min_isr: usize,
}

impl Followers {
    /// No ISR is enough until [`Self::update`].
    pub fn new() -> Self {
        Self { all: SmallVec::new(), safe_isr: usize::MAX, min_isr: usize::MAX }
    }

    /// Keeps what is known of each follower that has not restarted. Once a proposal is `settled`, nobody is joining.
    pub fn update(
        &mut self,
        cx: &Context,
        id: PartitionId,
        partition: &Partition,
        config: &TopicConfig,
        settled: bool,
    ) {
        self.safe_isr = partition.lowest_min_isr();
        self.min_isr = config.min_in_sync_of(partition);
        assert!(self.safe_isr <= self.min_isr, "no topic can ask for an ISR that is not safe");

        let log = cx.log(id);
        let mut before = std::mem::take(&mut self.all);
        for replica in partition.replicas.iter().filter(|replica| replica.broker != cx.me.id) {
            let broker = cx.image.broker(replica.broker);
            let incarnation = broker.map(|broker| broker.incarnation()).unwrap_or_default();
            let known =
                before.iter().position(|f| f.broker == replica.broker).map(|at| before.swap_remove(at));
            let joining = !settled && known.as_ref().is_some_and(|follower| follower.joining);
            let may_have_committed = known.as_ref().map_or(0, |follower| follower.may_have_committed);
            let known = known.filter(|follower| follower.incarnation == incarnation);
            let is_full = cx.image.broker_state(replica.broker) == Some(BrokerState::Full);
            let mut follower = Progress {
                replica_state: replica.replica_state,
                live: cx.image.is_live(replica.broker),
                may_take_on_work: broker.is_some_and(|it| it.may(Task::TakeOnWork)),
                arriving: replica.reassignment_role == ReassignmentRole::Arriving,
                joining,
                may_have_committed,
                ..known.unwrap_or_else(|| Progress::new(replica.broker, incarnation, is_full))
            };
            let awaited = log.committed() < log.end() || replica.replica_state == ReplicaState::Suspect;
            if awaited && follower.durability.records.synced < Some(log.end()) {
                follower.durability.records.owe(log.end(), cx.now.at);
            }
            self.all.push(follower);
        }
    }

    pub fn get_mut(&mut self, broker: BrokerId) -> Option<&mut Progress> {
        self.all.iter_mut().find(|follower| follower.broker == broker)
    }

    pub fn held_by_all(&self, own: &Durability, synced: impl Fn(&Durability) -> Option<Offset>) -> Offset {
        let counted = self.all.iter().filter(|follower| follower.counts());
        counted.map(|follower| synced(&follower.durability)).fold(synced(own), Option::min).unwrap_or(0)
    }

    pub fn isr_size(&self) -> usize {
        1 + self.all.iter().filter(|follower| follower.is_in_sync()).count()
    }

    pub fn has_successor(&self) -> bool {
        self.all.iter().any(|follower| follower.live && follower.replica_state == ReplicaState::Trusted)
    }

    /// Whether enough of the ISR could store a write.
    pub fn can_take_writes(&self) -> bool {
        self.able() >= self.min_isr
    }

    /// Whether enough could for the high watermark to pass it.
    pub fn can_commit(&self) -> bool {
        self.able() >= self.safe_isr
    }

    fn able(&self) -> usize {
        1 + self.all.iter().filter(|f| f.live && f.is_in_sync() && !f.is_full).count()
    }
}

impl Deref for Followers {
    type Target = [Progress];

    fn deref(&self) -> &[Progress] {
        &self.all
    }
}

impl DerefMut for Followers {
    fn deref_mut(&mut self) -> &mut [Progress] {
        &mut self.all
    }
}
