//! The one timer of replication. While anything is outstanding it fires every few tens of milliseconds,
//! looks at just those partitions, and gathers what they need from the controller into a few requests.

use shoal_base::{LeaderEpoch, Now, PartitionId};
use shoal_metadata::{Floor, InSyncProposal, LogReport, ReplicaState, Request, Skip};
use shoal_storage::Log;

use crate::Replicas;
use crate::notice::Output;
use crate::role::Role;
use crate::timeouts::ASK_AGAIN;

#[derive(Default)]
pub struct Asks {
    pub proposals: Vec<InSyncProposal>,
    pub resignations: Vec<(PartitionId, LeaderEpoch)>,
    pub renewals: Vec<(PartitionId, LeaderEpoch)>,
    pub floors: Vec<(PartitionId, LeaderEpoch, Floor)>,
    reports: Vec<LogReport>,
    pub damage: Vec<PartitionId>,
    pub repaired: Vec<PartitionId>,
    pub skips: Vec<(PartitionId, LeaderEpoch, Skip)>,
    verified: Vec<(PartitionId, u32)>,
}

impl Asks {
    fn into_requests(self) -> impl Iterator<Item = Request> {
        fn any<T>(items: Vec<T>, request: fn(Vec<T>) -> Request) -> Option<Request> {
            (!items.is_empty()).then(|| request(items))
        }
        let requests = [
            any(self.proposals, Request::ChangeInSync),
            any(self.resignations, Request::Resign),
            any(self.renewals, Request::RenewEpochs),
            any(self.floors, Request::RaiseFloors),
            any(self.reports, Request::ReportLogs),
            any(self.damage, Request::ReportDamage),
            any(self.repaired, Request::ReportRepaired),
            any(self.skips, Request::GiveUp),
            any(self.verified, Request::ReportVerified),
        ];
        requests.into_iter().flatten()
    }
}

pub fn report_of(partition: PartitionId, epoch: LeaderEpoch, log: &Log) -> LogReport {
    let (stamp, start, committed, end) = (log.stamp(), log.start(), log.committed(), log.end());
    LogReport {
        partition,
        epoch,
        stamp,
        start,
        promised: log.promised(),
        committed,
        end,
        committed_within: None,
        was_trusted: false,
    }
}

impl Replicas {
    /// Whether some partition that we lead has long acknowledged no write, because all are overdue.
    pub fn has_long_write_stall(&self, now: Now) -> bool {
        let mut watched = self.cx.watched.iter().filter_map(|id| self.roles.get(id));
        watched.any(|role| matches!(role, Role::Leader(leader) if leader.has_long_write_stall(now.at)))
    }

    pub(crate) fn needs_review(&self) -> bool {
        let cx = &self.cx;
        !cx.watched.is_empty()
            || !cx.parked.is_empty()
            || !self.damaged.is_empty()
            || cx.store.logs_being_replaced().next().is_some()
            || !self.verifications.is_empty()
            || (cx.controller.is_none() && !self.partners.is_empty())
            || cx.expiries.await_read_index()
            || self.deletion_reporter.needs_review()
            || self.catch_up.needs_review()
            || self.cut_off
            || self.peers_just_fell_silent
            || cx.links.need_review()
    }

    pub(crate) fn review(&mut self, outputs: &mut Vec<Output>) {
        self.cx.links.review(&self.cx.clock);
        self.review_isolation();
        self.review_transfers();

        let mut asks = Asks::default();
        let mut watched = std::mem::take(&mut self.cx.watched);
        if self.cx.now.at - self.unparked_at >= ASK_AGAIN {
            self.unparked_at = self.cx.now.at;
            watched.append(&mut self.cx.parked);
        }
        // A partition that changed roles may be listed for each of them.
        watched.sort_unstable();
        watched.dedup();
        watched.retain(|&id| self.review_partition(id, &mut asks));
        self.cx.watched.append(&mut watched);
        self.review_damage(&mut asks);
        self.review_replacements();
        self.review_verifications(&mut asks.verified);
        self.report_deletions(outputs);
        self.ask_about_expiries(outputs);
        self.cx.barrier.proposals.note(&self.cx.image, &asks.proposals);
        outputs.extend(asks.into_requests().map(Output::Ask));
    }

    fn review_partition(&mut self, id: PartitionId, asks: &mut Asks) -> bool {
        let cx = &mut self.cx;
        match self.roles.get_mut(&id) {
            Some(Role::Leader(leader)) => leader.review(cx, asks),
            Some(Role::Leaderless { epoch, written, asked, committed_within }) => {
                // A trusted log could be elected as it is, so a disk that hangs need not keep the others waiting.
                let ours = || cx.image.partition(id)?.replica(cx.me.id).map(|it| it.replica_state);
                if (cx.store.synced() >= *written || ours() == Some(ReplicaState::Trusted)) && asked.again(cx)
                {
                    let mut report = report_of(id, *epoch, cx.log(id));
                    report.committed_within = *committed_within;
                    report.was_trusted = self.damaged.get(&id).is_some_and(|damage| damage.was_trusted);
                    if self.damaged.get(&id).is_some_and(|damage| damage.yields(cx.now.at)) {
                        (report.stamp, report.end) = (None, LogReport::YIELDS);
                    }
                    asks.reports.push(report);
                }
                true
            }
            _ => false,
        }
    }
}
