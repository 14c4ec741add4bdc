//! Whether a broker gets its work done in time.
//!
//! One rule judges every kind of work, whatever delays it. A job is late once it has taken longer than its
//! kind is allowed, and a *stall* lasts from the start of the first late job until a job ends in time.
//! Stalls that go on following each other with hardly a break are one stall, and so are long ones that take most of the time.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::failover::{LONG_JOB, LONG_WAIT};
use crate::{Moment, earliest};

/// What clients wait for a broker to do, directly or in the end. New kinds go at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Work {
    /// Syncing the write-ahead log.
    Wal,
    /// Writing segments and checkpoints, compacting, and removing files.
    Segments,
    /// Reading records that have left memory.
    Reads,
    /// Making room in memory while producers are held back.
    Backlog,
    /// Taking a turn of the data thread's event loop.
    DataThread,
    /// Syncing the metadata log.
    MetadataDisk,
    /// Getting the entries of the metadata log that peers have already applied.
    Metadata,
    /// Putting its floating address back, after that has gone from its machine.
    Address,
}

impl Work {
    /// How long one job may take. Each is many times what it takes a healthy broker at full load.
    pub const fn allowance(self) -> Duration {
        match self {
            Self::Wal | Self::DataThread | Self::MetadataDisk => Duration::from_millis(500),
            Self::Reads | Self::Address => Duration::from_secs(1),
            Self::Backlog => Duration::from_secs(2),
            Self::Metadata => Duration::from_secs(3),
            Self::Segments => Duration::from_secs(8),
        }
    }

    /// Whether every write to the broker waits for this work.
    pub fn holds_up_writes(self) -> bool {
        matches!(self, Self::Wal | Self::Backlog | Self::DataThread)
    }

    /// Whether a stall of this work suggests that the broker would be slow to decide, too. The data disk does not.
    pub fn hinders_a_controller(self) -> bool {
        matches!(self, Self::MetadataDisk | Self::DataThread)
    }

    /// Completes the sentence "The broker is too slow at ...".
    pub fn in_words(self) -> &'static str {
        match self {
            Self::Wal => "syncing its write-ahead log",
            Self::Segments => "writing segments and checkpoints",
            Self::Reads => "reading records from its disk",
            Self::Backlog => "getting its backlog of records to disk",
            Self::DataThread => "running its data thread",
            Self::MetadataDisk => "syncing its metadata log",
            Self::Metadata => "receiving metadata",
            Self::Address => "getting its floating address back",
        }
    }
}

/// One kind of work is late, and has been for this long.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stall {
    pub work: Work,
    pub lasted: Duration,
    /// The age of the oldest job that has not ended. It is less than `lasted` if the work crawls.
    pub oldest_job: Duration,
}

impl Stall {
    /// Several jobs have together outlasted two stalls of 2 s, with a short gap between them.
    const CRAWLS_AFTER: Duration = Duration::from_secs(5);

    /// The stall of a single job that is this old, if that is late.
    pub fn of_job(work: Work, age: Duration) -> Option<Self> {
        (age >= work.allowance()).then_some(Self { work, lasted: age, oldest_job: age })
    }

    /// Serious stalls come first, and among them one that holds up writes. The longest decides the rest.
    pub fn worst(stalls: impl IntoIterator<Item = Option<Self>>) -> Option<Self> {
        let gravity = |stall: &Self| (stall.is_serious().then(|| stall.work.holds_up_writes()), stall.lasted);
        stalls.into_iter().flatten().max_by_key(gravity)
    }

    /// Whether it has lasted too long to be taken for one that passes by itself.
    pub fn is_serious(self) -> bool {
        self.oldest_job >= LONG_WAIT || self.lasted >= Self::CRAWLS_AFTER
    }

    /// Whether the broker answers no client, so that it is as good as dead to them.
    pub fn is_total(self) -> bool {
        matches!(self.work, Work::DataThread | Work::Address) && self.oldest_job >= LONG_WAIT
    }
}

/// Times the jobs of one kind of work.
///
/// Only a job that ends in time ends a stall, so the owner must keep work coming while [`Self::needs_probe`].
/// Otherwise a broker that was relieved of its work would look well, be given it back, and fail again.
#[derive(Debug)]
pub struct JobTimer {
    work: Work,
    /// When each job in flight began, oldest first.
    running: Vec<Moment>,
    /// When the first job began of those that have ended late since the last one that ended in time.
    late_since: Option<Moment>,
    spell: Option<Spell>,
}

/// Late jobs, with only short breaks between them in which jobs were in time.
#[derive(Clone, Copy, Debug)]
struct Spell {
    began: Moment,
    last_late: Moment,
    stalls: u32,
    /// A job that begins by then is still of it.
    ends: Moment,
}

impl Spell {
    /// Stalls of 2 s must move no leader, however many they are, even with only 300 ms between them.
    const ENDS_AFTER: Duration = Duration::from_millis(150);
    /// More than four stalls of 2 s.
    const CHRONIC_AFTER: Duration = Duration::from_secs(9);

    fn is_chronic(&self) -> bool {
        self.stalls > 1 && self.last_late - self.began >= Self::CHRONIC_AFTER
    }
}

impl JobTimer {
    pub fn new(work: Work) -> Self {
        Self { work, running: Vec::new(), late_since: None, spell: None }
    }

    pub fn begin(&mut self, now: Moment) {
        self.running.push(now);
    }

    /// Ends the job for which [`Self::begin`] was called at `began`.
    pub fn end(&mut self, now: Moment, began: Moment) {
        let place = self.running.iter().position(|&at| at == began).expect("only a running job ends");
        self.running.remove(place);
        let was_late = now - began >= self.work.allowance();
        self.spell.take_if(|spell| began >= spell.ends);
        if was_late {
            let spell = self.spell.get_or_insert(Spell { began, last_late: began, stalls: 0, ends: now });
            spell.stalls += u32::from(self.late_since.is_none());
            spell.last_late = now;
            let pause = if now - began >= LONG_JOB { LONG_WAIT } else { Spell::ENDS_AFTER };
            spell.ends = spell.ends.max(now + pause);
        }
        self.late_since = was_late.then(|| self.late_since.unwrap_or(began));
    }

    fn stalled_since(&self) -> Option<Moment> {
        let chronic = self.spell.filter(Spell::is_chronic).map(|spell| spell.began);
        earliest([chronic, self.late_since])
    }

    /// Takes a time that was not their fault off the jobs in flight.
    pub fn excuse(&mut self, time: Duration) {
        self.running.iter_mut().for_each(|began| *began = *began + time);
    }

    /// When the oldest job in flight began.
    pub fn busy_since(&self) -> Option<Moment> {
        self.running.first().copied()
    }

    /// Whether there is a stall, and no job is running that could show a recovery.
    pub fn needs_probe(&self) -> bool {
        self.stalled_since().is_some() && self.running.is_empty()
    }

    /// Forgets the jobs that ended late, for work that cannot be probed.
    pub fn forgive(&mut self) {
        (self.late_since, self.spell) = (None, None);
    }

    pub fn stall(&self, now: Moment) -> Option<Stall> {
        let oldest_job = self.busy_since().map_or(Duration::ZERO, |since| now - since);
        match self.stalled_since() {
            Some(since) => Some(Stall { work: self.work, lasted: oldest_job.max(now - since), oldest_job }),
            None => Stall::of_job(self.work, oldest_job),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(millis: u64) -> Moment {
        Moment::START + Duration::from_millis(millis)
    }

    fn run(timer: &mut JobTimer, from: u64, to: u64) {
        timer.begin(at(from));
        timer.end(at(to), at(from));
    }

    #[test]
    fn late_jobs_add_up_to_a_serious_stall_that_one_prompt_job_ends() {
        let mut timer = JobTimer::new(Work::Wal);
        run(&mut timer, 0, 2000);
        run(&mut timer, 2500, 4500);
        assert!(timer.needs_probe() && !timer.stall(at(4500)).unwrap().is_serious());
        run(&mut timer, 4500, 5200);
        assert!(timer.stall(at(5200)).unwrap().is_serious());
        run(&mut timer, 5200, 5210);
        assert_eq!((timer.stall(at(5210)), timer.needs_probe()), (None, false));
    }

    #[test]
    fn a_prompt_job_now_and_then_does_not_end_a_stall_that_keeps_coming_back() {
        let mut timer = JobTimer::new(Work::Wal);
        for from in (0..5).map(|round| round * 2100) {
            assert_eq!(timer.stall(at(from)), None);
            run(&mut timer, from, from + 2000);
            run(&mut timer, from + 2000, from + 2010);
        }
        assert!(timer.needs_probe() && timer.stall(at(10_500)).unwrap().is_serious());
        run(&mut timer, 11_400, 11_410);
        assert_eq!((timer.stall(at(11_410)), timer.needs_probe()), (None, false));
    }

    #[test]
    fn stalls_with_300_ms_between_them_never_add_up() {
        let mut timer = JobTimer::new(Work::Wal);
        for from in (0..50).map(|round| round * 2300) {
            run(&mut timer, from, from + 2000);
            run(&mut timer, from + 2000, from + 2010);
            assert_eq!(timer.stall(at(from + 2010)), None);
        }
    }

    #[test]
    fn prompt_jobs_do_not_hide_one_that_hangs_beside_them() {
        let mut timer = JobTimer::new(Work::Reads);
        timer.begin(at(0));
        run(&mut timer, 2990, 3000);
        assert!(timer.stall(at(3000)).unwrap().is_serious());
    }
}
