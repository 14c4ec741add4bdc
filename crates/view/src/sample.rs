//! A broker's state at one moment, for another thread to study at its leisure.

use std::time::Duration;

use shoal_base::{BrokerId, Stall};
use shoal_metadata::{Image, QuorumStatus};

use crate::{Status, Traffic, Viewpoint};

#[derive(Default)]
pub struct Sample {
    pub me: BrokerId,
    pub registered: bool,
    pub image: Image,
    pub quorum: QuorumStatus,
    pub waiting: Option<String>,
    pub stall: Option<Stall>,
    pub load: Load,
    /// For how long its data thread has owed an answer. It is zero while that thread recovers the logs.
    pub data_thread_silent_for: Duration,
    /// How far its wall clock is ahead of the agreed date. `None` while it knows of no such date.
    pub clock_ahead_ms: Option<i64>,
}

#[derive(Clone, Debug, Default)]
pub struct Load {
    /// Since the broker started.
    pub traffic: Traffic,
    pub connections: usize,
    pub producer_state_bytes: u64,
    pub evicted_producers: u64,
    pub modes: Modes,
}

/// How much a broker has worked in the ways that are meant for a heavy load, since it started.
#[derive(Clone, Copy, Debug, Default)]
pub struct Modes {
    /// Turns of the data thread that either synced or sent, because work was being gathered.
    pub paired_turns: u64,
    /// Turns after which no produce request was read, because the disk was too far behind.
    pub congested_turns: u64,
    /// How often a turn's socket calls were shared among several threads.
    pub crew_jobs: u64,
    /// Of batches that were large enough to stay where the journal put them.
    pub bytes_written_once: u64,
    /// Reads of records that had left memory.
    pub cold_reads: u64,
}

impl Load {
    pub fn add(&mut self, other: &Self) {
        self.traffic.add(&other.traffic);
        self.connections += other.connections;
        self.producer_state_bytes += other.producer_state_bytes;
        self.evicted_producers += other.evicted_producers;
        self.modes.paired_turns += other.modes.paired_turns;
        self.modes.congested_turns += other.modes.congested_turns;
        self.modes.crew_jobs += other.modes.crew_jobs;
        self.modes.bytes_written_once += other.modes.bytes_written_once;
        self.modes.cold_reads += other.modes.cold_reads;
    }
}

impl Sample {
    pub fn status(&self) -> Status {
        let Self { me, registered, ref image, ref quorum, stall, .. } = *self;
        Status::of(Viewpoint { me, registered, image, quorum, waiting: self.waiting.as_deref(), stall })
    }
}
