//! What the replicas need from the controller, gathered into a few requests.
//!
//! A broker's deciders ask at the same moments. If each made its own requests, a full inbox would always drop the same one's.

use shoal_base::{LeaderEpoch, Offset, PartitionId, Version};
use shoal_metadata::{Floor, InSyncProposal, LogReport, Request, Skip};
use shoal_storage::Log;

use crate::context::Context;

#[derive(Default, PartialEq)]
pub struct Asks {
    pub proposals: Vec<InSyncProposal>,
    pub resignations: Vec<(PartitionId, LeaderEpoch)>,
    pub renewals: Vec<(PartitionId, LeaderEpoch)>,
    pub floors: Vec<(PartitionId, LeaderEpoch, Floor)>,
    pub promises: Vec<(PartitionId, LeaderEpoch, Offset)>,
    pub dropped: Vec<(PartitionId, LeaderEpoch)>,
    reports: Vec<LogReport>,
    /// Those that logs remember and the metadata lacks.
    pub forgotten_skips: Vec<(PartitionId, Skip)>,
    pub damage: Vec<PartitionId>,
    pub repaired: Vec<PartitionId>,
    pub skips: Vec<(PartitionId, LeaderEpoch, Skip)>,
    pub verified: Vec<(PartitionId, u32)>,
}

impl Asks {
    /// The skips go in the same request, so that no election ends without them.
    pub fn report(&mut self, cx: &Context, report: LogReport) {
        self.forgotten_skips.extend(cx.forgotten_skips(report.partition));
        self.reports.push(report);
    }

    pub fn add(&mut self, other: Self) {
        self.proposals.extend(other.proposals);
        self.resignations.extend(other.resignations);
        self.renewals.extend(other.renewals);
        self.floors.extend(other.floors);
        self.promises.extend(other.promises);
        self.dropped.extend(other.dropped);
        self.reports.extend(other.reports);
        self.forgotten_skips.extend(other.forgotten_skips);
        self.damage.extend(other.damage);
        self.repaired.extend(other.repaired);
        self.skips.extend(other.skips);
        self.verified.extend(other.verified);
    }

    pub fn into_requests(self, version: Version) -> impl Iterator<Item = Request> + use<> {
        fn any<T>(items: Vec<T>, request: impl FnOnce(Vec<T>) -> Request) -> Option<Request> {
            (!items.is_empty()).then(|| request(items))
        }
        let has_reports = !self.reports.is_empty() || !self.forgotten_skips.is_empty();
        let requests = [
            any(self.proposals, Request::ChangeInSync),
            any(self.resignations, Request::Resign),
            any(self.renewals, Request::RenewEpochs),
            any(self.floors, Request::RaiseFloors),
            any(self.promises, Request::RecordPromises),
            any(self.dropped, Request::ReportDropped),
            has_reports.then(|| Request::of_log_reports(self.reports, self.forgotten_skips, version)),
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
        last_epoch: log.last_epoch(),
        tier_start: log.tier_start(),
    }
}
