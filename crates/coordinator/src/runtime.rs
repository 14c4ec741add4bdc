//! Ties the shards to replication: loads one when we are elected, writes what it decides, releases its
//! outputs, and drops it at the first doubt.

use std::collections::BTreeMap;
use std::task::Poll;
use std::time::Duration;

use shoal_base::{Batch, Moment, Now, Offset, PartitionId, Threshold, earliest, mark, threshold};
use shoal_metadata::Image;
use shoal_partitions::{Read, Refusal, ReplicaHandle, Waiter};
use shoal_records::Records;

use crate::held::Held;
use crate::{PARTITIONS, Shard, Term};

/// Read in one poll, over all shards, so that loading never holds up producers for long.
const LOAD_BYTES: Threshold<usize> = threshold!("coordinator: bytes loaded in a poll", 64 << 10, 128);
/// The rest before a log is read again grows with it, so that a partition that keeps refusing writes takes
/// a small share of the broker's time.
const REST: Duration = Duration::from_millis(250);
const REST_PER_MIB: Duration = Duration::from_millis(25);
// A waiter's index is a serial number and, in the lowest byte, the partition.
const _: () = assert!(PARTITIONS <= 256);

/// Whether a shard may be asked.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Readiness {
    Serving,
    Loading,
    /// Its log holds a record of a later version.
    Unreadable,
    /// This broker is cut off, or is about to hear that it was deposed.
    NotLeading,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Resting {
        until: Moment,
    },
    Loading {
        next: Offset,
    },
    Serving,
    /// Until another broker leads, which may understand the log.
    Unreadable,
}

/// A partition of the topic that we lead.
struct LedPartition<S: Shard> {
    term: Term,
    stage: Stage,
    shard: S,
    held: Held<S::Output>,
}

pub struct Runtime<S: Shard> {
    led: BTreeMap<u32, LedPartition<S>>,
    serial: u64,
    /// Whether a poll has work though no timer is due. Most polls are for records, and end here.
    busy: bool,
    deadline: Option<Moment>,
}

impl<S: Shard> Default for Runtime<S> {
    fn default() -> Self {
        Self { led: BTreeMap::new(), serial: 0, busy: false, deadline: None }
    }
}

impl<S: Shard> Runtime<S> {
    pub fn shard(&self, index: u32) -> Option<&S> {
        self.led.get(&index).map(|led| &led.shard)
    }

    /// One that is still loading may show what is long over.
    pub fn loaded_shard(&self, index: u32) -> Option<&S> {
        self.led.get(&index).filter(|led| led.stage == Stage::Serving).map(|led| &led.shard)
    }

    pub fn shards(&self) -> impl Iterator<Item = &S> {
        self.led.values().map(|led| &led.shard)
    }

    /// Whether we lead a partition that we cannot serve, because of a record that makes no sense to us.
    pub fn has_unreadable_log(&self) -> bool {
        self.led.values().any(|led| led.stage == Stage::Unreadable)
    }

    /// What it decides is written by the next poll.
    pub fn shard_mut(&mut self, replicas: &ReplicaHandle, index: u32) -> Option<(Readiness, &mut S)> {
        self.busy = true;
        self.led.get_mut(&index).map(|led| (led.readiness(replicas), &mut led.shard))
    }

    pub fn shards_mut(&mut self, replicas: &ReplicaHandle) -> impl Iterator<Item = (Readiness, &mut S)> {
        self.busy = true;
        self.led.values_mut().map(|led| (led.readiness(replicas), &mut led.shard))
    }

    /// For withdrawing what waits in them, which decides nothing.
    pub fn idle_shards_mut(&mut self) -> impl Iterator<Item = &mut S> {
        self.led.values_mut().map(|led| &mut led.shard)
    }

    pub fn handle_elected(&mut self, shared: &mut S::Shared, now: Now, image: &Image, id: PartitionId) {
        if image.topic(id.topic).is_some_and(|topic| topic.name == S::TOPIC)
            && let Some(partition) = image.partition(id)
        {
            let led = LedPartition::new(
                shared,
                now,
                Term { id, epoch: partition.epoch },
                Stage::Loading { next: 0 },
            );
            if let Some(earlier) = self.led.insert(id.index, led) {
                earlier.abandon(shared);
            }
            self.busy = true;
        }
    }

    /// Gives the term that this ends, if the partition was one of ours.
    pub fn handle_deposed(&mut self, shared: &mut S::Shared, id: PartitionId) -> Option<Term> {
        let term = self.led.get(&id.index).map(|led| led.term).filter(|term| term.id == id)?;
        self.led.remove(&id.index)?.abandon(shared);
        self.busy = true;
        Some(term)
    }

    /// The end of one of our appends or confirmations.
    pub fn handle_replicated(
        &mut self,
        shared: &mut S::Shared,
        now: Now,
        replicas: &ReplicaHandle,
        waiter: Waiter,
        succeeded: bool,
    ) {
        let led = self.led.get_mut(&u32::from(waiter.index as u8));
        let Some(led) = led.filter(|led| led.held.awaits(waiter)) else { return };
        if succeeded {
            led.held.open(waiter, |output| led.shard.release(shared, now, replicas, output));
            self.deadline = earliest([self.deadline, led.deadline()]);
        } else {
            led.start_over(shared, now, replicas);
            self.busy = true;
        }
    }

    /// Replication's notices must have been passed on first, so that no shard writes in another's epoch.
    pub fn poll(&mut self, shared: &mut S::Shared, now: Now, replicas: &mut ReplicaHandle) {
        if !self.busy && self.deadline.is_none_or(|at| at > now.at) {
            return;
        }
        let mut allowance = LOAD_BYTES.get();
        for led in self.led.values_mut() {
            led.load(shared, now, replicas, &mut allowance);
            led.shard.poll(shared, now, replicas, led.stage == Stage::Serving);
            if led.stage == Stage::Serving && led.write(now, replicas, &mut self.serial).is_err() {
                led.start_over(shared, now, replicas);
            }
        }
        self.busy = self.led.values().any(|led| matches!(led.stage, Stage::Loading { .. }));
        mark!("coordinator: loading takes several polls", if allowance == 0);
        self.deadline = match allowance {
            0 => Some(now.at),
            _ => earliest(self.led.values().map(LedPartition::deadline)),
        };
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.deadline
    }
}

impl<S: Shard> LedPartition<S> {
    fn new(shared: &mut S::Shared, now: Now, term: Term, stage: Stage) -> Self {
        Self { term, stage, shard: S::new(shared, now.at, term), held: Held::new() }
    }

    fn readiness(&self, replicas: &ReplicaHandle) -> Readiness {
        match self.stage {
            _ if replicas.leading(self.term.id).is_err() => Readiness::NotLeading,
            Stage::Serving => Readiness::Serving,
            Stage::Loading { .. } | Stage::Resting { .. } => Readiness::Loading,
            Stage::Unreadable => Readiness::Unreadable,
        }
    }

    /// Reads on, for as long as the allowance lasts and the log is in memory.
    fn load(
        &mut self,
        shared: &mut S::Shared,
        now: Now,
        replicas: &mut ReplicaHandle,
        allowance: &mut usize,
    ) {
        if matches!(self.stage, Stage::Resting { until } if until <= now.at) {
            self.stage = Stage::Loading { next: 0 };
        }
        let id = self.term.id;
        while let Stage::Loading { next } = self.stage {
            let Ok(leading) = replicas.leading(id) else { return };
            let (next, committed) = (next.max(leading.local_start), leading.high_watermark);
            // What lies above the high watermark may have been acknowledged, or may yet be committed.
            if next >= leading.log_end {
                mark!("coordinator: loads a log that has been compacted", if leading.clean_before > leading.local_start);
                self.stage = Stage::Serving;
                return self.shard.resume(shared, now, replicas);
            }
            if next >= committed || *allowance == 0 {
                return;
            }
            let Ok(Poll::Ready(span)) = replicas.read(Read::by_broker(id, next, *allowance)) else { return };
            let batches = Vec::from_iter(span.into_batches());
            let next = batches.last().map_or(committed, |last| last.header().end_offset());
            self.stage = Stage::Loading { next };
            *allowance = allowance.saturating_sub(batches.iter().map(|batch| batch.len()).sum());
            if batches.iter().try_for_each(|batch| self.restore(batch)).is_none() {
                tracing::error!(
                    "partition {} of {} holds a record that this version cannot read",
                    id.index,
                    S::TOPIC
                );
                self.begin_anew(shared, now, Stage::Unreadable);
            }
        }
    }

    fn restore(&mut self, batch: &Batch) -> Option<()> {
        let mut records = Records::of(batch).ok()?;
        self.shard.restore_date(batch.header().max_timestamp());
        while let Some(record) = records.next_record().ok()? {
            self.shard.restore(batch.header().leader_epoch(), record.key?, record.value)?;
        }
        Some(())
    }

    /// An append that commits shows that we still led, so only a turn without records needs a confirmation.
    fn write(&mut self, now: Now, replicas: &mut ReplicaHandle, serial: &mut u64) -> Result<(), Refusal> {
        let (id, turn) = (self.term.id, self.shard.turn());
        let mut gate = || {
            *serial += 1;
            let waiter = Waiter { owner: S::OWNER, index: *serial << 8 | u64::from(id.index) };
            self.held.add_gate(waiter);
            waiter
        };
        let batches = turn.records.take();
        if batches.is_empty() && !turn.outputs.is_empty() {
            replicas.confirm(now, id, gate())?;
        }
        for batch in batches {
            replicas.append(now, id, batch, gate())?;
        }
        self.held.hold(&mut turn.outputs);
        Ok(())
    }

    /// Memory may now be ahead of the log, and only the log can say what took effect.
    fn start_over(&mut self, shared: &mut S::Shared, now: Now, replicas: &ReplicaHandle) {
        mark!("coordinator: a shard starts over");
        let mib = replicas.leading(self.term.id).map_or(0, |_| replicas.size_of(self.term.id) >> 20);
        self.begin_anew(
            shared,
            now,
            Stage::Resting { until: now.at + REST + REST_PER_MIB * mib.min(100) as u32 },
        );
    }

    fn begin_anew(&mut self, shared: &mut S::Shared, now: Now, stage: Stage) {
        let blank = Self::new(shared, now, self.term, stage);
        std::mem::replace(self, blank).abandon(shared);
    }

    fn abandon(mut self, shared: &mut S::Shared) {
        let unreleased = self.held.into_outputs().chain(self.shard.turn().outputs.drain(..)).collect();
        self.shard.abandon(shared, self.stage == Stage::Serving, unreleased);
    }

    fn deadline(&self) -> Option<Moment> {
        let rested = if let Stage::Resting { until } = self.stage { Some(until) } else { None };
        earliest([rested, self.shard.deadline()])
    }
}
