//! The one timer of replication. While anything is outstanding it fires every few tens of milliseconds,
//! looks at just those partitions, and gathers what they need from the controller into a few requests.

use shoal_base::{Now, PartitionId};
use shoal_metadata::{LogReport, ReplicaState};

use super::Replicas;
use crate::asks::{Asks, report_of};
use crate::notice::Output;
use crate::role::Role;
use crate::switchboard::post::Order;
use crate::timeouts::ASK_AGAIN;

impl Replicas {
    /// Whether some partition that we lead has long acknowledged no write, because all are overdue.
    pub fn has_long_write_stall(&self, now: Now) -> bool {
        let mut watched = self.cx.watched.iter().filter_map(|id| self.roles.get(id));
        watched.any(|role| matches!(role, Role::Leader(leader) if leader.has_long_write_stall(now.at)))
    }

    /// Whether some partition that we lead refuses writes at this moment, because earlier ones are overdue.
    pub fn refuses_overdue_writes(&self) -> bool {
        let mut watched = self.cx.watched.iter().filter_map(|id| self.roles.get(id));
        watched.any(|role| matches!(role, Role::Leader(leader) if leader.refuses_overdue_writes()))
    }

    pub(super) fn needs_review(&self) -> bool {
        let cx = &self.cx;
        !cx.watched.is_empty()
            || !cx.parked.is_empty()
            || self.repairs.needs_review()
            || cx.disk.store.logs_being_replaced().next().is_some()
            || self.verifications.needs_review()
            || (cx.broker.controller.is_none() && !self.partners.is_empty())
            || cx.expiries.await_read_index()
            || self.deletion_reporter.needs_review()
            || self.catch_up.needs_review()
            || self.contact.needs_review()
            || cx.broker.links.need_review()
    }

    pub(super) fn review(&mut self, outputs: &mut Vec<Output>) {
        self.cx.broker.links.review(&self.cx.clock);
        self.contact.review(&mut self.cx, &mut self.roles);
        self.catch_up.review(&mut self.cx, &mut self.roles);

        let mut asks = Asks::default();
        self.cx.broker.links.peers().for_each(|peer| peer.dues.unsent = 0);
        let mut watched = std::mem::take(&mut self.cx.watched);
        if self.cx.now.at - self.unparked_at >= ASK_AGAIN {
            self.unparked_at = self.cx.now.at;
            watched.append(&mut self.cx.parked);
        }
        // A partition that changed roles may be listed for each of them.
        watched.sort_unstable();
        watched.dedup();
        for (at, &id) in watched.iter().enumerate() {
            self.look_ahead(&watched[at + 1..]);
            if self.review_partition(id, &mut asks) {
                self.cx.watched.push(id);
            }
        }
        self.repairs.review(&mut self.cx, &mut self.roles, &mut asks);
        self.replacements.review(&mut self.cx, &self.roles);
        self.verifications.review(&mut self.cx, &mut self.roles, &mut asks.verified);
        self.deletion_reporter.report(&self.cx, outputs);
        self.ask_about_expiries(outputs);
        self.cx.broker.barrier.proposals.note(&self.cx.image, &asks.proposals);
        outputs.extend((asks != Asks::default()).then(|| Order::Ask(Box::new(asks)).into()));
    }

    fn review_partition(&mut self, id: PartitionId, asks: &mut Asks) -> bool {
        let cx = &mut self.cx;
        match self.roles.get_mut(&id) {
            Some(Role::Leader(leader)) => leader.review(cx, asks),
            Some(Role::Leaderless { epoch, written, asked, committed_within }) => {
                // A trusted log could be elected as it is, so a disk that hangs need not keep the others waiting.
                let ours = || cx.image.partition(id)?.replica(cx.me.id).map(|it| it.replica_state);
                if (cx.disk.store.synced() >= *written || ours() == Some(ReplicaState::Trusted))
                    && asked.again(cx)
                {
                    let mut report = report_of(id, *epoch, cx.log(id));
                    report.committed_within = *committed_within;
                    report.was_trusted = self.repairs.damage_of(id).is_some_and(|damage| damage.was_trusted);
                    if self.repairs.damage_of(id).is_some_and(|damage| damage.yields(cx.now.at)) {
                        (report.stamp, report.end) = (None, LogReport::YIELDS);
                    }
                    asks.report(cx, report);
                }
                true
            }
            _ => false,
        }
    }
}
