//! Counting each led partition's traffic and size, so that the controller can balance brokers by their load, and
//! moves replicas only to disks with room.

use shoal_base::Moment;
use shoal_metadata::{DiskUsage, UsageReport};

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

impl UsageReporter {
    /// Adding up what is stored passes over every log, so it is done once in each period.
    pub fn measure_disk(&mut self, cx: &Context) -> DiskUsage {
        if self.stored_bytes == 0 || cx.now.at - self.period_began >= UsageReport::period(&cx.image) {
            self.stored_bytes = cx.disk.store.stored_bytes();
        }
        DiskUsage { stored_bytes: self.stored_bytes, free_bytes: cx.disk.store.usable_bytes() }
    }

    pub fn report(&mut self, cx: &Context, roles: &mut Roles, disk: DiskUsage) -> Option<UsageReport> {
        let now = cx.now;
        let elapsed = now.at - self.period_began;
        if cx.image.index == 0 || elapsed < UsageReport::period(&cx.image) {
            return None;
        }
        self.period_began = now.at;
        let led = roles.iter_mut().filter_map(|(&id, role)| match role {
            Role::Leader(leader) => Some((id, leader.usage.take_rates(elapsed, cx.log(id).bytes())?)),
            _ => None,
        });
        let report = UsageReport {
            partitions: led.collect(),
            disk,
            stalled: cx.disk.store.health(now).stall.is_some(),
        };

        let leaders = roles.values().filter(|role| matches!(role, Role::Leader(_))).count();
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
