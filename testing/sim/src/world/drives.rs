//! A machine's two disks, and the jobs that wait for them.

use std::time::Duration;

use shoal_base::{BrokerId, Decider};
use shoal_disk::MemoryDisk;
use shoal_node::{ControlInput, DataInput};
use shoal_storage::Lane;

use super::machine::Machine;
use super::{Event, World};
use crate::dice::{micros, ms};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Drive {
    Metadata,
    Logs,
}

impl Drive {
    pub const BOTH: &[Self] = &[Self::Metadata, Self::Logs];
}

/// The kinds of job that a broker gives to its disks. Each has threads of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JobKind {
    Wal,
    Segments,
    Reads,
    Metadata,
}

impl JobKind {
    pub const ALL: &[Self] = &[Self::Wal, Self::Segments, Self::Reads, Self::Metadata];

    pub fn drive(self) -> Drive {
        if self == Self::Metadata { Drive::Metadata } else { Drive::Logs }
    }
}

/// A delay of a kind of job that lasts until the disk is repaired.
pub const HANG: Duration = Duration::MAX;

#[derive(Default)]
pub struct Device {
    pub disk: MemoryDisk,
    /// `None` for a disk that no run can fill.
    pub size: Option<u64>,
    /// Added to each job, at most.
    pub slowness: Duration,
    /// By kind of job: the least that each takes.
    pub delays: [Duration; 4],
    pub hung: bool,
    pub paused_until: Duration,
    pub failing: bool,
    pub unreadable: bool,
    pub full: bool,
    pub rot: Rot,
}

/// The names of the files that were damaged. Their broker may not have noticed yet.
#[derive(Clone, Default)]
pub struct Rot(pub Vec<String>);

/// Whether the file is a segment, or a bundle of pieces of segments.
pub fn holds_segments(name: &str) -> bool {
    name.ends_with(".log") || name.starts_with("bundle-")
}

impl Rot {
    pub fn is_any(&self) -> bool {
        !self.0.is_empty()
    }

    /// Only harm to the write-ahead log or to a checkpoint can cost a log its end.
    pub fn is_beyond_segments(&self) -> bool {
        self.0.iter().any(|name| !holds_segments(name))
    }
}

impl Device {
    pub fn is_well(&self) -> bool {
        self.slowness.is_zero()
            && self.delays.iter().all(Duration::is_zero)
            && !self.hung
            && !self.failing
            && !self.unreadable
            && !self.full
    }
}

/// A copy of a broker's disks, as a snapshot of its volumes would take it.
pub struct Backup {
    pub(crate) broker: BrokerId,
    /// By drive, each with its damage.
    pub(crate) disks: [(MemoryDisk, Rot); 2],
    /// The metadata by which its data thread went, if it ran.
    pub(crate) image: Option<shoal_metadata::Image>,
    /// What the machine remembered of each. Only a snapshot of its memory brings that back.
    pub(crate) sync_watermarks: [Vec<u8>; 2],
}

pub enum Work {
    Metadata(shoal_quorum::Job),
    Logs(Decider, shoal_storage::Job),
}

impl Work {
    fn kind(&self) -> JobKind {
        match self {
            Self::Metadata(_) => JobKind::Metadata,
            Self::Logs(_, job) => match job.lane() {
                Lane::Wal => JobKind::Wal,
                Lane::Background | Lane::Transfer => JobKind::Segments,
                Lane::Read => JobKind::Reads,
            },
        }
    }

    fn drive(&self) -> Drive {
        self.kind().drive()
    }

    fn must_follow(&self, earlier: &Self) -> bool {
        match (self, earlier) {
            (Self::Metadata(_), Self::Metadata(_)) => true,
            (Self::Logs(_, this), Self::Logs(_, earlier)) => {
                this.lane() == earlier.lane() && matches!(this.lane(), Lane::Wal | Lane::Background)
            }
            _ => false,
        }
    }
}

pub struct Job {
    number: u64,
    work: Work,
    started: Option<Duration>,
}

impl Machine {
    /// Whether a job of this kind is running that will not end before the disk is repaired.
    pub fn has_hung_job(&self, kind: JobKind) -> bool {
        self.device(kind.drive()).delays[kind as usize] == HANG
            && self.jobs.iter().any(|job| job.work.kind() == kind)
    }
}

impl World {
    pub(super) fn submit_job(&mut self, broker: BrokerId, work: Work) {
        let machine = self.machine_mut(broker);
        machine.jobs_given += 1;
        machine.jobs.push(Job { number: machine.jobs_given, work, started: None });
        self.start_jobs(broker);
    }

    fn start_jobs(&mut self, broker: BrokerId) {
        let machine = &mut self.machines[broker.0 as usize];
        for at in 0..machine.jobs.len() {
            let (earlier, [job, ..]) = machine.jobs.split_at_mut(at) else { continue };
            if job.started.is_none() && !earlier.iter().any(|earlier| job.work.must_follow(&earlier.work)) {
                job.started = Some(self.now);
                let longest = self.setup.disk_delay + machine.devices[job.work.drive() as usize].slowness;
                let done = self.now + micros(30) + self.dice.up_to(longest);
                self.agenda.add(done, Event::DiskJob(broker, job.number));
            }
        }
    }

    /// A job touches the disk only now, or when [`Self::interrupt_jobs`] catches it halfway.
    pub(super) fn finish_job(&mut self, broker: BrokerId, number: u64) {
        let now = self.now;
        let machine = self.machine_mut(broker);
        let Some(at) = machine.jobs.iter().position(|job| job.number == number) else { return };
        let Job { work, started, .. } = &machine.jobs[at];
        let device = &machine.devices[work.drive() as usize];
        if now < device.paused_until {
            let rest = device.paused_until - now;
            return self.after(rest, Event::DiskJob(broker, number));
        }
        if device.hung || started.is_some_and(|started| now - started < device.delays[work.kind() as usize]) {
            return self.after(ms(50), Event::DiskJob(broker, number));
        }
        let disk = device.disk.clone();
        match machine.jobs.remove(at).work {
            Work::Metadata(job) => self.tell_control(broker, ControlInput::Disk(job.run(&disk))),
            Work::Logs(decider, job) => {
                let kind = match job.lane() {
                    Lane::Wal => "storage: WAL jobs",
                    Lane::Background => "storage: background jobs",
                    Lane::Read => "storage: cold reads",
                    Lane::Transfer => "storage: jobs of transfers",
                };
                self.tally.add(kind, 1);
                match job.run(&disk) {
                    done if done.lane() == Lane::Wal => self.finish_sync(broker, done),
                    done => self.tell_data(broker, DataInput::Disk(decider, done)),
                }
            }
        }
        self.start_jobs(broker);
    }

    /// The process dies: each job that had started gets some of its calls in, or none, or all.
    pub(super) fn interrupt_jobs(&mut self, broker: BrokerId) {
        let machine = &mut self.machines[broker.0 as usize];
        for job in machine.jobs.drain(..).filter(|job| job.started.is_some()) {
            let disk = &machine.devices[job.work.drive() as usize].disk;
            disk.fail_calls(disk.calls() + self.dice.scale(1, 32) - 1..u64::MAX);
            match job.work {
                Work::Metadata(job) => drop(job.run(disk)),
                Work::Logs(_, job) => drop(job.run(disk)),
            }
            disk.fail_calls(0..0);
            self.tally.add("disk: jobs cut short", 1);
        }
    }
}
