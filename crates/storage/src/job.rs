//! Disk work, as the store hands it out and gets it back.

use shoal_base::Moment;
use shoal_disk::Disk;

use crate::{background, bundle, compaction, probe, reads, repair, set_aside, transfer, wal};

/// Lanes run side by side, so that a WAL write never queues behind other work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Lane {
    /// In order, one at a time, and they must come back in that order. One may be [prepared](Job::prepare) while it waits.
    Wal,
    /// In order, one at a time.
    Background,
    /// In any order.
    Read,
    /// In any order. It writes the segments that other brokers send.
    Transfer,
}

pub struct Job {
    pub(crate) work: Work,
    /// When the store handed it out.
    pub(crate) began: Moment,
    pub(crate) bundled: bundle::Table,
}

pub(crate) enum Work {
    Wal(Box<wal::Write>),
    Background(Box<background::Round>),
    Compaction(Box<compaction::Pass>),
    Repair(Box<repair::Slice>),
    Probe(probe::Probe),
    Read(Box<reads::Load>),
    Replace(Box<crate::replace::Step>),
    Range(Box<transfer::RangeLoad>),
    Receive(Box<transfer::Step>),
    SetAside(Box<set_aside::Part>),
}

/// A job that has run, with its outcome inside.
pub struct Done(pub(crate) Job);

impl Done {
    pub fn lane(&self) -> Lane {
        self.0.lane()
    }
}

impl Job {
    pub fn lane(&self) -> Lane {
        match self.work {
            Work::Wal(_) => Lane::Wal,
            Work::Background(_)
            | Work::Compaction(_)
            | Work::Repair(_)
            | Work::Replace(_)
            | Work::SetAside(_)
            | Work::Probe(_) => Lane::Background,
            Work::Read(_) | Work::Range(_) => Lane::Read,
            Work::Receive(_) => Lane::Transfer,
        }
    }

    /// How much it adds to the WAL.
    pub fn wal_bytes(&self) -> u64 {
        if let Work::Wal(write) = &self.work { write.bytes() } else { 0 }
    }

    /// Whether it is a write of the WAL that was handed out before the last one had come back.
    pub fn is_queued(&self) -> bool {
        matches!(&self.work, Work::Wal(write) if write.is_queued())
    }

    /// Does the part of its work that needs no disk. Otherwise [`Self::run`] does that first.
    pub fn prepare(&mut self) {
        if let Work::Wal(write) = &mut self.work {
            write.encode();
        }
    }

    /// Blocks.
    pub fn run(mut self, disk: &dyn Disk) -> Done {
        let view = bundle::View { disk, table: &self.bundled };
        let (bare, disk) = (disk, &view);
        match &mut self.work {
            Work::Wal(write) => write.run(bare),
            Work::Background(round) => round.run(disk),
            Work::Compaction(pass) => pass.run(disk),
            Work::Repair(slice) => slice.run(disk),
            Work::Probe(probe) => probe.run(disk),
            Work::Read(load) => load.run(disk),
            Work::Replace(step) => step.run(disk),
            Work::Range(load) => load.run(disk),
            Work::Receive(step) => step.run(disk),
            Work::SetAside(part) => part.run(disk),
        }
        Done(self)
    }
}

impl std::fmt::Debug for Job {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Job({:?})", self.lane())
    }
}

impl std::fmt::Debug for Done {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Done")
    }
}
