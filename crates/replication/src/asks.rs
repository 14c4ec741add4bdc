//! What the replicas need from the controller, gathered into a few requests.

use shoal_base::{LeaderEpoch, Offset, PartitionId};
use shoal_metadata::{Floor, InSyncProposal, LogReport, Request, Skip};
use shoal_storage::Log;

use crate::context::Context;

#[derive(Default)]
pub struct Asks {
    pub proposals: Vec<InSyncProposal>,
    pub resignations: Vec<(PartitionId, LeaderEpoch)>,
    pub renewals: Vec<(PartitionId, LeaderEpoch)>,
    pub floors: Vec<(PartitionId, LeaderEpoch, Floor)>,
    pub promises: Vec<(PartitionId, LeaderEpoch, Offset)>,
    pub reports: Vec<LogReport>,
    pub damage: Vec<PartitionId>,
    pub repaired: Vec<PartitionId>,
    pub skips: Vec<(PartitionId, LeaderEpoch, Skip)>,
    pub verified: Vec<(PartitionId, u32)>,
}

impl Asks {
    pub fn into_requests(self, cx: &Context) -> impl Iterator<Item = Request> + use<> {
        fn any<T>(items: Vec<T>, request: impl FnOnce(Vec<T>) -> Request) -> Option<Request> {
            (!items.is_empty()).then(|| request(items))
        }
        let requests = [
            any(self.proposals, Request::ChangeInSync),
            any(self.resignations, Request::Resign),
            any(self.renewals, Request::RenewEpochs),
            any(self.floors, Request::RaiseFloors),
            any(self.promises, Request::RecordPromises),
            any(self.reports, |reports| request_with(cx, reports)),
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

/// The skips go in the same request, so that no election ends without them.
pub fn request_with(cx: &Context, reports: Vec<LogReport>) -> Request {
    let skips = reports.iter().flat_map(|report| cx.forgotten_skips(report.partition)).collect();
    Request::of_log_reports(reports, skips, cx.image.version)
}
