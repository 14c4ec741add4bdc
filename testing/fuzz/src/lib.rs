//! Feeds bad bytes to everything that reads a port or a file. Run it with `cargo xtask fuzz`.
//!
//! Random bytes die at the first checksum or length, so most targets start from what real brokers sent or
//! stored, and the input is a list of `edits` to that. Checksums are then made right again. The brokers
//! run on afterwards, since a bad value may do its harm long after it was read.
//!
//! A finding is a panic, an overflow, a spin, a wrong answer where the target can tell, or more time or
//! memory than the input's size accounts for (see `cost`).

mod checksums;
mod cluster;
mod cost;
mod edits;
mod files;
mod kafka;
mod large;
mod lies;
mod peer_acceptor;
mod peers;
mod requests;

use std::time::Duration;

use crate::cost::Cost;
pub use crate::lies::tell_lies;

pub struct Target {
    pub name: &'static str,
    run: fn(&[u8]),
    /// What a whole input may cost. `None` if the target sets a limit for each of its requests.
    limit: Option<Cost>,
    pub seeds: fn() -> Vec<Vec<u8>>,
}

impl Target {
    /// Panics on a finding.
    pub fn run(&self, input: &[u8]) {
        let cost = Cost::of(|| (self.run)(input));
        if let Some(limit) = self.limit {
            cost.assert_within(limit, self.name);
        }
    }
}

/// Edits leave a story or a disk at about its size, so one limit suits every input.
const STORY: Option<Cost> = Some(Cost { cpu: Duration::from_secs(5), memory: 32 << 20 });

pub const TARGETS: &[Target] = &[
    Target { name: "kafka", run: kafka::run, limit: None, seeds: kafka::seeds },
    Target { name: "large-requests", run: large::run, limit: None, seeds: large::seeds },
    Target { name: "doorway", run: peer_acceptor::run, limit: STORY, seeds: edits::seeds },
    Target { name: "gossip", run: peers::gossip, limit: STORY, seeds: edits::seeds },
    Target { name: "control", run: peers::control, limit: STORY, seeds: edits::seeds },
    Target { name: "replication", run: peers::replication, limit: STORY, seeds: edits::seeds },
    Target { name: "log-files", run: files::logs, limit: STORY, seeds: edits::seeds },
    Target { name: "metadata-files", run: files::metadata, limit: STORY, seeds: edits::seeds },
];
