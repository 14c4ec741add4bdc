//! Counts one leader's traffic, for the broker's [report](crate::usage).

use std::mem;
use std::time::Duration;

use shoal_metadata::Usage;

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

    pub fn take_rates(&mut self, elapsed: Duration, stored_bytes: u64) -> Option<Usage> {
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
