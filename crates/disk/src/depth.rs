//! How much old data may be at the device: as much as leaves the median sync nearly as quick as it is without any.

use std::time::Duration;

use crate::BLOCK;

const LEAST: f64 = (64 << 10) as f64;
/// Whatever syncs suffer, old data gets so many bytes for each second that one takes. A disk that must seek is slowed
/// as much by a small read as by a large one.
const LEAST_A_SECOND: f64 = 256e6;
/// It also gets this many times what a sync writes. So on a busy disk, readers and followers still outrun the writers.
const OUTRUN: f64 = 2.0;
/// On a disk that others keep busy, most syncs are quick and a few take very long, whatever the depth. So old data also gets
/// so many bytes for each second that the mean sync takes. That must be less than a disk moves, or depth would beget depth.
const LEAST_WHEN_BUSY: f64 = 80e6;
const MOST_EXTRA: usize = 1 << 20;
const EXTRA_STEP: usize = BLOCK;
const TOLERATED: f64 = 1.3;
/// How far one sync moves what is usual.
const WEIGHT: f64 = 0.05;

#[derive(Default)]
pub(crate) struct Depth {
    /// The median of the syncs that found no old data at the device.
    usual: Option<Duration>,
    mean_sync_bytes: f64,
    mean_sync_seconds: f64,
    extra: usize,
}

impl Depth {
    pub fn note_sync(&mut self, bytes: usize, took: Duration, is_behind_old_data: bool) {
        self.mean_sync_bytes += (bytes as f64 - self.mean_sync_bytes) * WEIGHT;
        self.mean_sync_seconds += (took.as_secs_f64() - self.mean_sync_seconds) * WEIGHT;
        let usual = self.usual.get_or_insert(took);
        if !is_behind_old_data {
            *usual = took.clamp(usual.div_f64(1.0 + WEIGHT), usual.mul_f64(1.0 + WEIGHT));
        } else if took > usual.mul_f64(TOLERATED) {
            self.extra = self.extra.saturating_sub(EXTRA_STEP);
        } else {
            self.extra = MOST_EXTRA.min(self.extra + EXTRA_STEP);
        }
    }

    pub fn bytes(&self) -> usize {
        let least = LEAST.max(self.usual.unwrap_or_default().as_secs_f64() * LEAST_A_SECOND);
        let borne = (least + OUTRUN * self.mean_sync_bytes) as usize + self.extra;
        let when_busy = MOST_EXTRA.min((self.mean_sync_seconds * LEAST_WHEN_BUSY) as usize);
        borne.max(when_busy).next_multiple_of(BLOCK)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Where it settles, in KB. `micros` says how long a sync takes behind so many KB.
    fn settle(sync_kb: usize, micros: impl Fn(u64) -> u64) -> usize {
        let mut depth = Depth::default();
        for sync in 0..2000 {
            let ahead = if sync < 100 { 0 } else { depth.bytes() as u64 >> 10 };
            depth.note_sync(sync_kb << 10, Duration::from_micros(micros(ahead)), ahead > 0);
        }
        depth.bytes() >> 10
    }

    #[test]
    fn it_is_as_deep_as_syncs_can_bear() {
        assert!(settle(4, |_| 250) > 1024);
        assert!((280..320).contains(&settle(4, |kb| 250 + kb / 4)));
        assert_eq!(settle(4, |kb| 250 + 10 * kb), 72);
    }

    #[test]
    fn old_data_is_not_starved_by_a_disk_that_others_keep_busy() {
        let syncs = std::cell::Cell::new(0);
        let busy = |_| if syncs.replace(syncs.get() + 1) % 4 == 0 { 40_000 } else { 1000 };
        assert!(settle(4, |kb| if kb == 0 { 250 } else { busy(kb) }) > 700);
        assert!(settle(4, |kb| 1000 + 8 * kb) < 270, "a disk of 125 MB a second is not taken for a busy one");
    }

    #[test]
    fn old_data_is_not_starved_by_seeks_or_by_large_syncs() {
        assert!(settle(4, |kb| if kb == 0 { 8000 } else { 24_000 }) >= 2000);
        assert!(settle(8000, |kb| 5000 + kb) >= 16_000);
    }
}
