//! Counting each led partition's traffic and size, so that the controller can balance brokers by their load, and
//! moves replicas only to disks with room.

use std::mem;
use std::time::Duration;

use shoal_base::{Moment, Now};
use shoal_metadata::{DiskUsage, Usage, UsageReport};

use crate::Replicas;
use crate::role::Role;

/// One leader's counts since the last report.
#[derive(Default)]
pub struct UsageCounter {
    counts: Usage,
    /// False until the first report of this leadership. Clients are still finding the new leader until then, so
    /// those counts would mislead.
    covers_period: bool,
}

impl UsageCounter {
    pub fn count_write(&mut self, bytes: usize) {
        self.counts.writes = self.counts.writes.saturating_add(1);
        self.counts.written_bytes += bytes as u64;
    }

    pub fn count_read(&mut self, bytes: usize) {
        self.counts.reads = self.counts.reads.saturating_add(u32::from(bytes > 0));
        self.counts.read_bytes += bytes as u64;
    }

    fn take_rates(&mut self, elapsed: Duration, stored_bytes: u64) -> Option<Usage> {
        let Self { counts, covers_period } =
            mem::replace(self, Self { covers_period: true, ..Self::default() });
        let rate = |count: u64| (count as f64 / elapsed.as_secs_f64()).round() as u64;
        covers_period.then(|| Usage {
            writes: rate(counts.writes.into()) as u32,
            written_bytes: rate(counts.written_bytes),
            reads: rate(counts.reads.into()) as u32,
            read_bytes: rate(counts.read_bytes),
            stored_bytes,
        })
    }
}

#[derive(Default)]
pub struct UsageReporter {
    period_began: Moment,
    /// The last report, if it showed no traffic and left out no partition.
    idle: Option<Idle>,
}

struct Idle {
    sent: Moment,
    disk: DiskUsage,
    periods_skipped: u32,
}

impl Replicas {
    /// To be called at least twice a second. Returns a report for the controller when one is due.
    pub fn report_usage(&mut self, now: Now) -> Option<UsageReport> {
        let store = &self.cx.store;
        let disk = DiskUsage { stored_bytes: store.stored_bytes(), free_bytes: store.usable_bytes() };
        self.review_room(now, disk);
        let (cx, reporter) = (&self.cx, &mut self.usage_reporter);
        let elapsed = now.at - reporter.period_began;
        if cx.image.index == 0 || elapsed < UsageReport::period(&cx.image) {
            return None;
        }
        reporter.period_began = now.at;
        let led = self.roles.iter_mut().filter_map(|(&id, role)| match role {
            Role::Leader(leader) => Some((id, leader.usage.take_rates(elapsed, cx.log(id).bytes())?)),
            _ => None,
        });
        let report =
            UsageReport { partitions: led.collect(), disk, stalled: cx.store.health(now).stall.is_some() };

        let leaders = self.roles.values().filter(|role| matches!(role, Role::Leader(_))).count();
        let is_idle = !report.has_traffic() && !report.stalled && report.partitions.len() == leaders;
        if let Some(last) = &mut reporter.idle
            && is_idle
            && last.sent > cx.controller_since
            && last.disk.is_near(report.disk)
            && last.periods_skipped + 1 < UsageReport::IDLE_PERIODS
        {
            last.periods_skipped += 1;
            return None;
        }
        reporter.idle = is_idle.then_some(Idle { sent: now.at, disk: report.disk, periods_skipped: 0 });
        Some(report)
    }

    /// A replica stops arriving when only a third is left of the room that moves are to leave. The controller calls
    /// its move off at half, so it does not wait for ever.
    fn review_room(&mut self, now: Now, disk: DiskUsage) {
        self.set_time(now);
        self.cx.room_for_writes = disk.capacity() / 300 * (100 - self.cx.image.settings().move_disk_percent);
        for role in self.roles.values_mut() {
            if let Role::Follower(follower) = role {
                follower.review_room(&mut self.cx);
            }
        }
    }
}
