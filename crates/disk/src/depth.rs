//! How much old data may be at the device, and when, by what the recent syncs were like. See journal/sparing-writers.md.

use std::time::Duration;

use crate::BLOCK;

/// So many turns share the depth. The device works on one while another is copied, and a sync finds some nearly done.
const TURNS: f64 = 4.0;
const LEAST_TURN: f64 = (64 << 10) as f64;
/// A turn has so many bytes for each second that a sync usually takes. A disk that must seek, or that is far away, is slowed
/// as much by a small read as by a large one.
const LEAST_A_SECOND: f64 = 256e6;
/// Old data also gets this many times what a sync writes. So on a busy disk, readers and followers still outrun the writers.
const OUTRUN: f64 = 2.0;
/// On a disk that others keep busy, most syncs are quick and a few take very long, whatever the depth. So a turn also has
/// so many bytes for each second that the mean sync takes. That must be less than a disk moves, or depth would beget depth.
const LEAST_WHEN_BUSY: f64 = 80e6;
const MOST_WHEN_BUSY: f64 = (1 << 20) as f64;
/// Old data stands back for a sync until that has taken this many times as long as usual, or as the mean pause between two.
const PATIENCE: f64 = 3.0;
/// How far one sync moves what is known of them.
const WEIGHT: f64 = 0.05;

/// Times are in seconds.
#[derive(Default)]
pub(crate) struct Depth {
    /// The median of the syncs that found no old data at the device.
    usual: Option<f64>,
    /// Their mean.
    mean_alone: f64,
    mean: f64,
    mean_pause: f64,
    mean_bytes: f64,
}

impl Depth {
    pub fn note_sync(&mut self, pause: Duration, bytes: usize, took: Duration, is_behind_old_data: bool) {
        let took = took.as_secs_f64();
        let usual = self.usual.get_or_insert(took);
        if !is_behind_old_data {
            *usual = took.clamp(*usual / (1.0 + WEIGHT), *usual * (1.0 + WEIGHT));
            self.mean_alone += (took - self.mean_alone) * WEIGHT;
        }
        self.mean += (took - self.mean) * WEIGHT;
        self.mean_pause += (pause.as_secs_f64().min(PATIENCE * *usual) - self.mean_pause) * WEIGHT;
        self.mean_bytes += (bytes as f64 - self.mean_bytes) * WEIGHT;
    }

    pub fn bytes(&self) -> usize {
        self.turn_bytes().max(TURNS as usize * in_blocks(self.shared_bytes() / TURNS))
    }

    pub fn turn_bytes(&self) -> usize {
        let when_busy = MOST_WHEN_BUSY.min(self.mean * LEAST_WHEN_BUSY);
        in_blocks((self.shared_bytes() / TURNS).max(self.worth_a_seek()).max(when_busy))
    }

    /// For how long no turn begins beside a sync. Where one sync follows another, nothing is gained by waiting.
    pub fn patience(&self) -> Duration {
        Duration::from_secs_f64(PATIENCE * self.mean_pause.min(self.usual.unwrap_or_default()))
    }

    fn shared_bytes(&self) -> f64 {
        // Old data cannot have slowed these syncs, so they may count at the full rate.
        let when_busy = (2.0 * MOST_WHEN_BUSY).min(self.mean_alone.min(self.mean) * LEAST_A_SECOND);
        self.worth_a_seek().max(when_busy).max(TURNS * LEAST_TURN) + OUTRUN * self.mean_bytes
    }

    fn worth_a_seek(&self) -> f64 {
        self.usual.unwrap_or_default() * LEAST_A_SECOND
    }
}

fn in_blocks(bytes: f64) -> usize {
    (bytes as usize).next_multiple_of(BLOCK)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `micros` says how long a sync takes behind so many KB.
    fn settle(pause_micros: u64, sync_kb: usize, mut micros: impl FnMut(u64) -> u64) -> Depth {
        let (mut depth, pause) = (Depth::default(), Duration::from_micros(pause_micros));
        for sync in 0..2000 {
            let ahead = if sync < 100 { 0 } else { depth.bytes() as u64 >> 10 };
            depth.note_sync(pause, sync_kb << 10, Duration::from_micros(micros(ahead)), ahead > 0);
        }
        depth
    }

    fn kb(depth: Depth) -> (usize, usize) {
        (depth.bytes() >> 10, depth.turn_bytes() >> 10)
    }

    #[test]
    fn a_quick_disk_gets_several_small_turns_and_a_slow_one_a_large_one() {
        assert_eq!(kb(settle(500, 4, |kb| 250 + kb)), (272, 68));
        assert_eq!(kb(settle(500, 4, |kb| 1000 + 8 * kb)), (272, 252));
        assert_eq!(kb(settle(500, 4, |kb| if kb == 0 { 8000 } else { 24_000 })).1, 2000);
    }

    #[test]
    fn old_data_is_not_starved_by_large_syncs_or_by_a_disk_that_others_keep_busy() {
        assert!(kb(settle(500, 8000, |kb| 5000 + kb)).0 >= 16_000);
        let mut busy = [250, 250, 250, 40_000].into_iter().cycle();
        let (depth, turn) = kb(settle(500, 4, |_| busy.next().unwrap()));
        assert!(depth == 2064 && turn > 700, "{depth} KB in turns of {turn}");
    }

    #[test]
    fn old_data_waits_only_for_syncs_that_leave_it_pauses() {
        assert_eq!(settle(500_000, 4, |_| 250).patience(), Duration::from_micros(750));
        assert!(settle(10, 4, |_| 250).patience() <= Duration::from_micros(30));
    }
}
