//! Nothing is deleted or compacted by a setting that is no longer in force.
//!
//! The store finds what has expired by the settings in our image, which may be old. A finding therefore waits for an
//! [read index](crate::barrier), and is dropped if the settings or the leader change meanwhile. So whatever goes had expired, at
//! some moment, by the settings that the cluster had at that moment. Without a controller nothing goes.

use std::collections::BTreeMap;

use shoal_base::{ClusterTime, Now, PartitionId, mark};
use shoal_metadata::Request;
use shoal_storage::Expiry;

use crate::Replicas;
use crate::notice::Output;
use crate::role::Role;
use crate::timeouts::ASK_AGAIN_AT_LEISURE;

/// Each waits for the read index of the number that comes with it.
#[derive(Default)]
pub struct Expiries {
    found: BTreeMap<PartitionId, (u64, Expiry)>,
    time_in_question: Option<(u64, ClusterTime)>,
    confirmed_time: Option<ClusterTime>,
}

impl Expiries {
    pub fn await_read_index(&self) -> bool {
        !self.found.is_empty() || self.time_in_question.is_some()
    }

    pub fn call_off(&mut self, id: PartitionId) {
        let dropped = self.found.remove(&id);
        mark!("replication: what had expired is spared, since the metadata was out of date", if dropped.is_some());
    }
}

impl Replicas {
    /// What had expired at this time, by the settings in [`Self::image`], may go.
    pub fn confirmed_time(&self) -> Option<ClusterTime> {
        self.cx.expiries.confirmed_time
    }

    /// Brings [`Self::confirmed_time`] up to now, once the controller has answered.
    pub fn confirm_time(&mut self, now: Now) {
        let (round, time) = (self.cx.next_round(), self.timekeeper().time(now));
        self.cx.expiries.time_in_question.get_or_insert((round, time));
    }

    /// An earlier finding keeps its place. Carrying it out makes the store look again.
    pub(crate) fn handle_expired(&mut self, id: PartitionId, expiry: Expiry) {
        let round = self.cx.next_round();
        self.cx.expiries.found.entry(id).or_insert((round, expiry));
    }

    /// No client waits, so the answer comes with the controller's ordinary heartbeat.
    pub(crate) fn ask_about_expiries(&mut self, outputs: &mut Vec<Output>) {
        if self.cx.expiries.await_read_index()
            && self.read_index_asked.again_after(&self.cx, ASK_AGAIN_AT_LEISURE)
        {
            outputs.push(Output::Ask(Request::ReadIndex(self.cx.rounds)));
        }
    }

    pub(crate) fn carry_out_expiries(&mut self) {
        self.read_index_asked = Default::default();
        let cx = &mut self.cx;
        if let Some((_, time)) =
            cx.expiries.time_in_question.take_if(|(round, _)| cx.barrier.has_read_index(*round))
        {
            cx.expiries.confirmed_time = Some(time);
        }
        let confirmed = Vec::from_iter(
            cx.expiries.found.extract_if(.., |_, (round, _)| cx.barrier.has_read_index(*round)),
        );
        for (id, (_, Expiry { cutoffs, uncommitted_before, compact_before })) in confirmed {
            if let Some(Role::Leader(leader)) = self.roles.get_mut(&id) {
                cutoffs.into_iter().for_each(|cutoffs| leader.handle_expired(cx, cutoffs));
                uncommitted_before.into_iter().for_each(|offset| leader.skip_uncommitted_tail(cx, offset));
            }
            if let Some(offset) = compact_before {
                cx.store.compact_before(id, offset, cx.image.skips(id));
            }
        }
    }
}
