//! Feeds bad bytes to everything that reads a port or a file. Run it with `cargo xtask fuzz`.
//!
//! Random bytes die at the first checksum or length, so most targets start from what real brokers sent or
//! stored, and the input is a list of `edits` to that. Checksums are then made right again. The brokers
//! run on afterwards, since a bad value may do its harm long after it was read.
//!
//! A finding is a panic, an overflow, a spin, too much memory, or a wrong answer where the target can tell.

mod checksums;
mod cluster;
mod doorway;
mod edits;
mod files;
mod kafka;
mod peers;
mod requests;

pub struct Target {
    pub name: &'static str,
    pub run: fn(&[u8]),
    pub seeds: fn() -> Vec<Vec<u8>>,
}

pub const TARGETS: &[Target] = &[
    Target { name: "kafka", run: kafka::run, seeds: kafka::seeds },
    Target { name: "doorway", run: doorway::run, seeds: edits::seeds },
    Target { name: "gossip", run: peers::gossip, seeds: edits::seeds },
    Target { name: "control", run: peers::control, seeds: edits::seeds },
    Target { name: "replication", run: peers::replication, seeds: edits::seeds },
    Target { name: "log-files", run: files::logs, seeds: edits::seeds },
    Target { name: "metadata-files", run: files::metadata, seeds: edits::seeds },
];
