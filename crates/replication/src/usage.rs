//! Counting each led partition's traffic, so that the controller can balance brokers by their load.

use std::mem;
use std::time::Duration;

use shoal_base::{BrokerId, Moment, Now};
use shoal_metadata::{Usage, UsageReport};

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
    /// If the last report showed no traffic: the controller that it went to, and the periods skipped since.
    idle: Option<(Option<BrokerId>, u32)>,
}

impl Replicas {
    /// To be called at least twice a second. Returns a report for the controller when one is due.
    pub fn report_usage(&mut self, now: Now) -> Option<UsageReport> {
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
        let report = UsageReport {
            partitions: led.collect(),
            free_bytes: cx.store.free_bytes(),
            stalled: cx.store.health(now).stall.is_some(),
        };

        let is_idle = !report.has_traffic() && !report.stalled;
        if let Some((told, skipped)) = &mut reporter.idle
            && is_idle
            && *told == cx.controller
            && *skipped + 1 < UsageReport::IDLE_PERIODS
        {
            *skipped += 1;
            return None;
        }
        reporter.idle = is_idle.then_some((cx.controller, 0));
        cx.image.settings().balance_load.then_some(report)
    }
}
