//! How short of processor time the machine has been.

use std::{fmt, fs};

/// The time of all cores since the machine started, in the kernel's ticks.
#[derive(Clone, Copy, Default)]
pub struct Ticks {
    used: u64,
    idle: u64,
    /// Asked of a virtual machine's host, and not given.
    stolen: u64,
}

impl Ticks {
    pub fn so_far() -> Self {
        let text = fs::read_to_string("/proc/stat").expect("the tests run on Linux");
        let counts =
            Vec::from_iter(text.split_whitespace().skip(1).map_while(|word| word.parse::<u64>().ok()));
        let [user, nice, system, idle, iowait, irq, softirq, stolen, ..] = counts[..] else {
            panic!("/proc/stat begins with the ticks of all cores")
        };
        Self { used: user + nice + system + irq + softirq, idle: idle + iowait, stolen }
    }

    pub fn since(self, before: Self) -> Self {
        Self {
            used: self.used.saturating_sub(before.used),
            idle: self.idle.saturating_sub(before.idle),
            stolen: self.stolen.saturating_sub(before.stolen),
        }
    }

    /// Of the time that was asked for.
    pub fn stolen_share(self) -> f64 {
        self.stolen as f64 / (self.stolen + self.used).max(1) as f64
    }
}

impl fmt::Display for Ticks {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let idle = 100 * self.idle / (self.used + self.idle + self.stolen).max(1);
        let stolen = 100.0 * self.stolen_share();
        write!(
            f,
            "the cores were idle for {idle}% of the time, and the host kept back {stolen:.0}% of what they asked for"
        )
    }
}
