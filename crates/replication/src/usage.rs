//! Counting each led partition's traffic and size, so that the controller can balance brokers by their load, and
//! moves replicas only to disks with room.

use std::time::Duration;

use shoal_base::{Moment, PartitionId};
use shoal_metadata::{DiskUsage, Usage, UsageReport};

use crate::context::Context;
use crate::role::{Role, Roles};

#[derive(Default)]
pub struct UsageReporter {
    period_began: Moment,
    stored_bytes: u64,
    /// The last report, if it showed no traffic and left out no partition.
    idle: Option<Idle>,
}

struct Idle {
    sent: Moment,
    disk: DiskUsage,
    periods_skipped: u32,
}

/// One for each partition that the decider leads, which is `None` if that has no rates yet.
pub fn take_rates(
    cx: &Context,
    roles: &mut Roles,
    elapsed: Duration,
) -> impl Iterator<Item = Option<(PartitionId, Usage)>> {
    roles.iter_mut().filter_map(move |(&id, role)| match role {
        Role::Leader(leader) => Some(leader.usage.take_rates(elapsed, cx.log(id).bytes()).map(|it| (id, it))),
        _ => None,
    })
}

impl UsageReporter {
    /// Adding up what is stored passes over every log, so it is done once in each period.
    pub fn measure_disk(&mut self, cx: &Context, add_up: impl FnOnce() -> u64) -> DiskUsage {
        if self.stored_bytes == 0 || cx.now.at - self.period_began >= UsageReport::period(&cx.image) {
            self.stored_bytes = add_up();
        }
        DiskUsage { stored_bytes: self.stored_bytes, free_bytes: cx.disk.store.usable_bytes() }
    }

    /// How long the period has been, if it ends now. [`Self::report`] must then follow.
    pub fn end_period(&mut self, cx: &Context) -> Option<Duration> {
        let elapsed = cx.now.at - self.period_began;
        if cx.image.index == 0 || elapsed < UsageReport::period(&cx.image) {
            return None;
        }
        self.period_began = cx.now.at;
        Some(elapsed)
    }

    /// `led` is from [`take_rates`], of every decider.
    pub fn report(
        &mut self,
        cx: &Context,
        led: Vec<Option<(PartitionId, Usage)>>,
        disk: DiskUsage,
    ) -> Option<UsageReport> {
        let (now, leaders) = (cx.now, led.len());
        let report = UsageReport {
            partitions: led.into_iter().flatten().collect(),
            disk,
            stalled: cx.disk.store.health(now).stall.is_some(),
        };
        let is_idle = !report.has_traffic() && !report.stalled && report.partitions.len() == leaders;
        if let Some(last) = &mut self.idle
            && is_idle
            && last.sent > cx.broker.controller_since
            && last.disk.is_near(report.disk)
            && last.periods_skipped + 1 < UsageReport::IDLE_PERIODS
        {
            last.periods_skipped += 1;
            return None;
        }
        self.idle = is_idle.then_some(Idle { sent: now.at, disk: report.disk, periods_skipped: 0 });
        Some(report)
    }
}
