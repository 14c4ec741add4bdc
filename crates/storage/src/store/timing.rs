//! Whether the disk gets the store's work done in time, and the probes that find out when nothing else would.

use std::time::Duration;

use shoal_base::{JobTimer, Moment, Stall, Work, mark};

use super::Store;
use super::common::Stores;
use crate::job::{self, Job, Lane};
use crate::reads::{Reader, Want};

/// A probe writes one block, as the smallest write of the WAL does.
const PROMPT_PROBE: Duration = Work::Wal.allowance();
/// A round that takes this long may just be large, or its disk may crawl. A probe tells which.
const DOUBTFUL_ROUND: Duration = Duration::from_secs(1);

pub(super) struct Timers {
    wal: JobTimer,
    background: JobTimer,
    background_in_doubt: bool,
    /// The start of a late probe, or of a serious stall that the background lane may have caused.
    /// Its rounds differ too much in size for a quick one to prove anything, so only a prompt probe ends this.
    background_late_since: Option<Moment>,
    reads: JobTimer,
    /// Since when writers have been held back without a break.
    congested_since: Option<Moment>,
    /// Whether they had been held back for too long at the last poll.
    pub overwhelmed: bool,
    /// The stores that have been asked to probe the WAL, or the readers, since the last job there, and had nothing to probe with.
    unable: [Stores; 2],
}

impl Default for Timers {
    fn default() -> Self {
        Self {
            wal: JobTimer::new(Work::Wal),
            background: JobTimer::new(Work::Segments),
            background_in_doubt: false,
            background_late_since: None,
            reads: JobTimer::new(Work::Reads),
            congested_since: None,
            overwhelmed: false,
            unable: Default::default(),
        }
    }
}

impl Timers {
    pub fn begin(&mut self, lane: Lane, now: Moment) {
        self.of(lane).into_iter().for_each(|timer| timer.begin(now));
        if matches!(lane, Lane::Wal | Lane::Read) {
            self.unable[usize::from(lane == Lane::Read)] = Stores::default();
        }
    }

    /// A stall that no store can probe is over.
    fn note_unable(&mut self, lane: Lane, store: usize, everyone: Stores) {
        let unable = &mut self.unable[usize::from(lane == Lane::Read)];
        unable.add(store);
        if *unable == everyone {
            self.of(lane).into_iter().for_each(JobTimer::forgive);
        }
    }

    pub fn stall(&self, now: Moment, is_full: bool) -> Option<Stall> {
        // A full disk has a backlog however fast it is, and is reported as full.
        let backlog = self.backlog_stall(now).filter(|_| !is_full);
        Stall::worst([self.wal.stall(now), self.background_stall(now), self.reads.stall(now), backlog])
    }

    pub fn end(&mut self, now: Moment, job: &Job) {
        self.of(job.lane()).into_iter().for_each(|timer| timer.end(now, job.began));
        if job.lane() == Lane::Background {
            self.background.forgive();
            let took = now - job.began;
            let is_probe = matches!(job.work, job::Work::Probe(_));
            self.background_in_doubt = !is_probe && (self.background_in_doubt || took >= DOUBTFUL_ROUND);
            if is_probe && took < PROMPT_PROBE {
                mark!("storage: a probe ends a stall of the background lane", if self.background_late_since.is_some());
                self.background_late_since = None;
            } else if is_probe || took >= Work::Segments.allowance() {
                self.background_late_since.get_or_insert(job.began);
            }
        }
    }

    pub fn has_background_job(&self) -> bool {
        self.background.busy_since().is_some()
    }

    pub fn background_needs_probe(&self) -> bool {
        (self.background_in_doubt || self.background_late_since.is_some())
            && self.background.busy_since().is_none()
    }

    pub fn note_congestion(&mut self, now: Moment, congested: bool) {
        if !congested && self.backlog_stall(now).is_some_and(Stall::is_serious) {
            self.background_late_since = self.background_late_since.or(self.congested_since);
        }
        self.congested_since = congested.then(|| self.congested_since.unwrap_or(now));
        self.overwhelmed = self.backlog_stall(now).is_some();
    }

    /// When writers will have been held back for too long.
    pub fn deadline(&self) -> Option<Moment> {
        self.congested_since.filter(|_| !self.overwhelmed).map(|since| since + Work::Backlog.allowance())
    }

    fn background_stall(&self, now: Moment) -> Option<Stall> {
        let Some(since) = self.background_late_since else { return self.background.stall(now) };
        let oldest_job = self.background.busy_since().map_or(Duration::ZERO, |began| now - began);
        Some(Stall { work: Work::Segments, lasted: oldest_job.max(now - since), oldest_job })
    }

    fn backlog_stall(&self, now: Moment) -> Option<Stall> {
        Stall::of_job(Work::Backlog, now - self.congested_since?)
    }

    /// No client waits for a transfer.
    fn of(&mut self, lane: Lane) -> Option<&mut JobTimer> {
        match lane {
            Lane::Wal => Some(&mut self.wal),
            Lane::Background => Some(&mut self.background),
            Lane::Read => Some(&mut self.reads),
            Lane::Transfer => None,
        }
    }
}

impl Store {
    /// Gives the WAL or the readers a small job if they are idle and their last was late, so that [`Health::stall`](super::Health::stall) stays true. To be
    /// called a few times a second. It costs nothing while the disk keeps up.
    pub fn probe(&mut self) {
        let (for_wal, for_reads) =
            self.meet(|state| (state.timers.wal.needs_probe(), state.timers.reads.needs_probe()));
        if for_wal {
            mark!("storage: a late WAL is probed");
            self.probe_wal();
        }
        if for_reads {
            mark!("storage: late reads are probed");
            self.probe_reads();
        }
    }

    fn note_unable(&mut self, lane: Lane) {
        self.seat.lock().timers.note_unable(lane, self.seat.index, Stores::all(self.limits.stores));
    }

    fn probe_wal(&mut self) {
        match self.logs.keys().next().filter(|_| !self.is_full()) {
            Some(&id) => self.touch(id),
            None => self.note_unable(Lane::Wal),
        }
    }

    /// Takes the segments in turn, because the page cache would answer for one that was just read.
    fn probe_reads(&mut self) {
        let sound_logs = self.logs.values().filter(|log| !log.is_damaged());
        let on_disk = sound_logs.flat_map(|log| {
            let (start, in_memory_from) = (log.start(), log.tail.from());
            let wants = log.segments().iter().map(move |&(mut segment)| {
                segment.end = segment.end.min(in_memory_from);
                Want::all_from(segment, segment.base.max(start))
            });
            wants.filter(|want| want.from < want.segment.end)
        });
        self.read_probes += 1;
        let turn = self.read_probes % on_disk.clone().count().max(1);
        match on_disk.clone().nth(turn) {
            Some(want) => self.reads.ask(Reader::Broker, want),
            None => self.note_unable(Lane::Read),
        }
    }
}
