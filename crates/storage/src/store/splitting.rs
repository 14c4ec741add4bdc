//! Makes several stores of one. A folder is always recovered by one store, so nothing on it depends on how many there were.

use std::mem;
use std::sync::Arc;

use shoal_base::PartitionId;

use super::common::{KEEPER, Member, Seat, Stores};
use super::{Notice, Store};
use crate::limits::Limits;
use crate::wal::Inlet;

impl Store {
    /// Deals the logs out among so many stores, which share the WAL and the folder. Each must be given only the partitions
    /// for which `owner` names its index. It is for a store that has just been recovered, and has made no change.
    ///
    /// Each then has [`Lsn`](crate::Lsn)s and jobs of its own, but all share the [lanes](crate::Lane). The caller gives a turn to
    /// those that [`Self::take_wakes`] names. They may have theirs on any threads, and however late.
    pub fn split(mut self, count: usize, owner: impl Fn(PartitionId) -> usize) -> Vec<Self> {
        assert!((1..=Stores::MOST).contains(&count) && self.limits.stores == 1, "a store is split once");
        let (common, limits) = (Arc::clone(&self.seat.common), Limits { stores: count, ..self.limits });
        {
            let mut state = common.lock();
            self.wal.hand_in(&mut state.wal);
            state.wal.share_among(count);
            state.members.resize_with(count, Member::default);
            let everyone = state.everyone();
            state.shared_files.values_mut().for_each(|claims| claims.stores = everyone);
            (self.limits, self.wal) = (limits, Inlet::new(&state.wal, KEEPER));
        }
        let mut backgrounds = mem::take(&mut self.background).deal(count, &owner).into_iter();
        self.background = backgrounds.next().expect("there is a first");
        let logs = mem::take(&mut self.logs);
        let mut stores = Vec::from_iter((1..).zip(backgrounds).map(|(index, background)| {
            let mut store = Self::empty(limits, Seat::new(Arc::clone(&common), index), background);
            store.take_over_from(&mut self, &|id| owner(id) == index);
            store
        }));
        let mut saved = self.producers.most_saved;
        stores.insert(0, self);
        for (id, log) in logs.into_logs() {
            stores[owner(id)].logs.entry(id).insert_entry(log);
        }
        for store in stores.iter_mut().rev() {
            store.recount_tails();
            store.recount_producers();
            store.producers.most_saved = saved.min(store.producers.used.total());
            saved -= store.producers.most_saved;
        }
        stores[KEEPER].producers.most_saved += saved;
        // The second round shows each what the later ones hold.
        (0..2 * count).for_each(|turn| stores[turn % count].hand_over());
        stores
    }

    /// Of all that a recovery leaves behind, takes a copy of what is true of the folder, and what is about these logs.
    fn take_over_from(&mut self, first: &mut Self, is_ours: &dyn Fn(PartitionId) -> bool) {
        self.is_synced_on_demand = first.is_synced_on_demand;
        self.timekeeper.resume_from(first.timekeeper.uptime_ms());
        self.producers.limit = first.producers.limit;
        self.checkpoints.begun = first.checkpoints.begun;
        self.sharing.begin_at(first.sharing.replayed_from);
        self.bundling.load = first.bundling.load;
        self.scrub = first.scrub.clone();
        self.sweep.touched = first.sweep.touched;
        self.upkeep.take_over_from(&mut first.upkeep, is_ours);
        self.tails.take_over_from(&mut first.tails, is_ours);
        self.repairing.take_over_from(&mut first.repairing, is_ours);
        self.room.removed.extend(first.room.removed.extract_if(.., |it| is_ours(it.file.partition)));
        (self.notices, first.notices) =
            mem::take(&mut first.notices).into_iter().partition(|it| is_ours(it.partition()));
    }
}

impl Notice {
    fn partition(self) -> PartitionId {
        let (Self::Loaded(id)
        | Self::Damaged(id)
        | Self::Repaired(id)
        | Self::SetAside(id)
        | Self::Expired(id, _)
        | Self::Compacted(id)
        | Self::Received(id)) = self;
        id
    }
}
