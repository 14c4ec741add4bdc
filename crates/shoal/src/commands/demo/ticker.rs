//! One line for each second of the load.

use std::time::Duration;

use shoal_bench::{Phase, Progress};

#[derive(Default)]
pub struct Ticker {
    second: u64,
    acknowledged_before: u64,
    slowest: Duration,
}

impl Ticker {
    pub fn show(&mut self, &Progress { phase, elapsed, counts, slowest }: &Progress) {
        self.slowest = self.slowest.max(slowest);
        if phase == Phase::Checking || elapsed.as_secs() == self.second {
            return;
        }
        let (second, acknowledged) = (elapsed.as_secs(), counts.acknowledged - self.acknowledged_before);
        let slowest_ms = self.slowest.as_millis();
        // On a scale of logarithms, as a stall is a hundred times a usual wait.
        let bar = "#".repeat((3.0 * (slowest_ms as f64).log2()) as usize);
        println!("{second:>4} s {acknowledged:>7} writes   slowest {slowest_ms:>5} ms  {bar}");
        *self = Self { second, acknowledged_before: counts.acknowledged, slowest: Duration::ZERO };
    }
}
