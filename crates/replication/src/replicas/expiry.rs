//! Has the controller confirm [what has expired](crate::expiry), and then lets it go.

use shoal_base::{ClusterTime, Now, PartitionId};
use shoal_metadata::{ReplicaState, Request};
use shoal_storage::Expiry;

use super::Replicas;
use crate::notice::Output;
use crate::timeouts::ASK_AGAIN_AT_LEISURE;

impl Replicas {
    /// What had expired at this time, by the settings in [`Self::image`], may go.
    pub fn confirmed_time(&self) -> Option<ClusterTime> {
        self.cx.expiries.confirmed_time
    }

    /// Brings [`Self::confirmed_time`] up to now, once the controller has answered.
    pub fn confirm_time(&mut self, now: Now) {
        let (round, time) = (self.cx.next_round(), self.timekeeper().time(now));
        self.cx.expiries.note_time(round, time);
    }

    pub(super) fn handle_expired(&mut self, id: PartitionId, expiry: Expiry) {
        let round = self.cx.next_round();
        self.cx.expiries.note(id, round, expiry);
    }

    /// No client waits, so the answer comes with the controller's ordinary heartbeat.
    pub(super) fn ask_about_expiries(&mut self, outputs: &mut Vec<Output>) {
        if self.cx.expiries.await_read_index()
            && self.read_index_asked.again_after(&self.cx, ASK_AGAIN_AT_LEISURE)
        {
            outputs.push(Output::Ask(Request::ReadIndex(self.cx.broker.rounds.last())));
        }
    }

    pub(super) fn carry_out_expiries(&mut self) {
        self.read_index_asked = Default::default();
        let cx = &mut self.cx;
        let confirmed = cx.expiries.confirm(|round| cx.broker.barrier.has_read_index(round));
        cx.expiries
            .confirmed_time
            .into_iter()
            .for_each(|time| cx.tiering.confirm(cx.now, &cx.disk.store, time));
        for (id, Expiry { cutoffs, uncommitted_before, compact_before }) in confirmed {
            if let Some(leader) = self.roles.leader(id) {
                cutoffs.into_iter().for_each(|cutoffs| leader.handle_expired(cx, cutoffs));
                uncommitted_before.into_iter().for_each(|offset| leader.skip_uncommitted_tail(cx, offset));
            }
            if let Some(offset) = compact_before {
                if cx.image.partition(id).is_some_and(|it| {
                    it.replica(cx.me.id).is_some_and(|it| it.replica_state == ReplicaState::Trusted)
                }) {
                    cx.disk.store.rely_on_outcomes(id);
                }
                cx.disk.store.compact_before(id, offset, cx.image.skips(id));
            }
        }
    }
}
