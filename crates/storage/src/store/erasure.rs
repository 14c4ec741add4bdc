//! Takes deleted records out of the files that outlive their segments.
//!
//! | Where they linger | What is done |
//! |---|---|
//! | The WAL's two files | Each of two checkpoints writes zeros over the one that it frees. |
//! | Behind the end of a checkpoint, from a longer one | Those checkpoints are padded with zeros. |
//! | Shared files | Then each segment that points into one is copied. The next checkpoint frees them. |
//! | Bundles | All are emptied, and the next checkpoint frees them. |
//! | Segments, before their log's start or behind a truncation | Those are copied too. |
//!
//! A shared file also has stale copies of small batches, and nothing says of which logs. So one erasure takes on every
//! file, for all deletions so far. It waits in proportion to what it would write, but no longer than the deadline allows.
//! Meanwhile retention takes much of what it would have copied.
//! The keeper takes it through its stages, and every store copies its own segments.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use shoal_base::{ClusterTime, Moment, Offset, PartitionId, mark};

use super::Store;
use super::news::News;
use crate::bundle::Bundle;
use crate::log::Log;
use crate::segment::{FileId, Segment};
use crate::wal::{Border, SharedFile, Tally};

/// However little a log holds, its copy takes a job, two files and their syncs.
const WORK_FOR_A_LOG: Duration = Duration::from_millis(4);

#[derive(Default)]
pub(super) struct Erasures {
    /// Unknown after a restart until the metadata is, and nothing is erased meanwhile.
    deadline: Option<Duration>,
    /// The uptime at the oldest deletion that the running erasure does not cover. In another store than the keeper, that
    /// the keeper has yet to hear of.
    pub next_since_ms: Option<u64>,
    running: Option<Erasure>,
    /// The same, of what the last erasure had to leave. The next one waits as if that were new.
    left_since_ms: Option<u64>,
    /// This store's part in the running erasure, until it has done that.
    copying: Option<Copying>,
    /// What it would write for that part, or for an erasure that began now, as of its last sweep.
    pub bytes_to_copy: u64,
}

struct Erasure {
    /// The uptime at the oldest deletion that it covers.
    since_ms: u64,
    /// The end of the WAL when it began.
    began: Tally,
    stage: Stage,
    /// The stores that have copied their segments, and a segment that one had to leave.
    copied: usize,
    left: Option<FileId>,
}

struct Copying {
    /// When the erasure began: the first shared file that was unused, and the start of each log that hid records.
    shared_before: SharedFile,
    starts: BTreeMap<PartitionId, Offset>,
    is_due: bool,
    /// A copy that fails is left to the next erasure.
    tried: BTreeSet<FileId>,
    /// What the last look at all logs has found.
    listed: VecDeque<FileId>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// Every checkpoint wipes a file of the WAL, until both have been.
    Wiping { wiped: Option<&'static str> },
    /// For the last of those, and then until the copying is due.
    Waiting { checkpoint: u64 },
    /// Likewise, the bundles before this one are emptied.
    Copying { bundles_before: Bundle },
    /// This checkpoint frees what was copied.
    Saving { checkpoint: u64 },
}

impl Erasures {
    /// The uptime at the oldest deletion whose records some file may still hold.
    pub fn since_ms(&self) -> Option<u64> {
        self.running.as_ref().map(|erasure| erasure.since_ms).or(self.next_since_ms)
    }

    /// The same, with what the last erasure had to leave.
    pub fn unerased_since_ms(&self) -> Option<u64> {
        self.left_since_ms.or(self.since_ms())
    }

    pub fn take_untold(&mut self) -> Option<u64> {
        self.next_since_ms.take()
    }

    pub fn has_to_copy(&self) -> bool {
        self.copying.as_ref().is_some_and(|copying| copying.is_due)
    }

    /// The same, for a start from a checkpoint that begins now.
    pub fn since_ms_to_save(&self) -> Option<u64> {
        let is_saving = matches!(self.stage(), Some(Stage::Saving { .. }));
        self.left_since_ms.or(if is_saving { self.next_since_ms } else { self.since_ms() })
    }

    pub fn is_running(&self) -> bool {
        self.running.is_some()
    }

    fn stage(&self) -> Option<Stage> {
        self.running.as_ref().map(|erasure| erasure.stage)
    }

    fn enter(&mut self, stage: Stage) {
        self.running.as_mut().expect("only a running erasure has stages").stage = stage;
    }
}

/// Those that point into an earlier shared file, or hide records before this start.
fn segments_to_copy(
    log: &Log,
    shared_before: SharedFile,
    start: Option<Offset>,
) -> impl Iterator<Item = &Segment> {
    log.segments().iter().filter(move |it| {
        it.shared.is_some_and(|shared| shared.first < shared_before)
            || start.is_some_and(|start| log.hides_records_in(it, start))
    })
}

impl Store {
    /// What is deleted leaves every file within this much uptime.
    pub fn set_erasure_deadline(&mut self, deadline: Duration) {
        self.sweep.touched |=
            self.erasures.deadline.replace(deadline) != Some(deadline) && self.erasures.since_ms().is_some();
    }

    /// How long ago the oldest deletion was whose records some file may still hold.
    pub fn unerased_for(&self) -> Option<Duration> {
        let since_ms = self.seat.lock().unerased_since_ms.or(self.erasures.unerased_since_ms())?;
        Some(Duration::from_millis(self.timekeeper.uptime_ms().saturating_sub(since_ms)))
    }

    pub(super) fn note_deletion(&mut self) {
        self.note_deletion_at(self.timekeeper.uptime_ms());
    }

    pub(super) fn note_deletion_at(&mut self, uptime_ms: u64) {
        self.erasures.next_since_ms.get_or_insert(uptime_ms);
        self.sweep.touched = true;
    }

    /// Returns when to look again. A third of the deadline is for gathering deletions, a third for retention to take what
    /// it will, and a third for the work. With very many logs the work gets more, or all.
    pub(super) fn review_erasure(&mut self, now: Moment, time: ClusterTime) -> Option<Duration> {
        let since_ms = self.erasures.since_ms().filter(|_| self.seat.is_keeper());
        let (since_ms, deadline) = (since_ms?, self.erasures.deadline?);
        let work = WORK_FOR_A_LOG.saturating_mul(self.count_of_logs() as u32);
        let third = (deadline / 3).min(deadline.saturating_sub(work) / 2);
        let waited = Duration::from_millis(time.uptime_ms.cast_unsigned().saturating_sub(since_ms));
        let left_of = |wait: Duration| Some(wait.saturating_sub(waited)).filter(|it| !it.is_zero());
        if let Some(erasure) = &self.erasures.running {
            match erasure.stage {
                Stage::Waiting { checkpoint } if checkpoint <= self.checkpoints.saved() => {
                    let time_left = left_of(self.wait_for_erasure().min(2 * third));
                    if time_left.is_none() {
                        self.erasures
                            .enter(Stage::Copying { bundles_before: self.background.current_bundle() });
                        self.tell_all(now, || News::Copy);
                    }
                    return time_left;
                }
                Stage::Saving { checkpoint } if checkpoint <= self.checkpoints.saved() => {
                    mark!("storage: an erasure ends");
                    self.erasures.running = None;
                    return self.erasures.next_since_ms.map(|_| Duration::ZERO);
                }
                _ => return None,
            }
        }
        left_of(self.wait_for_erasure().min(third)).or_else(|| {
            // While a checkpoint holds changes back, some deleted records may not have their place in the WAL yet.
            let Some((began, shared_before)) =
                self.meet(|state| Some((state.wal.written()?, state.wal.close_shared_file())))
            else {
                return Some(Duration::ZERO);
            };
            let erasure =
                Erasure { since_ms, began, stage: Stage::Wiping { wiped: None }, copied: 0, left: None };
            (self.erasures.running, self.erasures.next_since_ms) = (Some(erasure), None);
            self.tell_all(now, || News::Erase { shared_before });
            None
        })
    }

    pub(super) fn join_erasure(&mut self, shared_before: SharedFile) {
        let cut = self.logs.iter().filter(|(_, log)| log.hides_records());
        let starts = cut.map(|(&id, log)| (id, log.start())).collect();
        self.erasures.copying = Some(Copying {
            shared_before,
            starts,
            is_due: false,
            tried: BTreeSet::new(),
            listed: VecDeque::new(),
        });
    }

    /// One log's part in [`Erasures::bytes_to_copy`].
    pub(super) fn bytes_to_erase_from(&self, id: PartitionId) -> u64 {
        let Some(log) = self.logs.get(&id) else { return 0 };
        let (shared_before, start) = match &self.erasures.copying {
            Some(copying) => (copying.shared_before, copying.starts.get(&id).copied()),
            None => (self.wal.status.first_unused_shared_file, Some(log.start())),
        };
        // Even a tiny copy costs two files and their syncs.
        segments_to_copy(log, shared_before, start).map(|it| it.bytes().max(self.limits.index_interval)).sum()
    }

    fn wait_for_erasure(&self) -> Duration {
        let copied = self.seat.others.to_erase + self.erasures.bytes_to_copy;
        let bytes = copied + self.wal.status.used_bytes + self.room.measures.bundled_bytes;
        Duration::from_secs(bytes / self.limits.erased_a_second).max(self.limits.erasure_delay)
    }

    fn segments_to_copy<'a>(&'a self, erasure: &'a Copying) -> impl Iterator<Item = &'a Segment> {
        let Copying { shared_before, starts, .. } = erasure;
        self.logs.iter().flat_map(|(id, log)| segments_to_copy(log, *shared_before, starts.get(id).copied()))
    }

    pub(super) fn needs_erasing_checkpoint(&self) -> bool {
        self.erasures.running.as_ref().is_some_and(|erasure| {
            matches!(erasure.stage, Stage::Wiping { .. })
                && erasure.began <= self.wal.status.synced
                && !self.is_full()
        })
    }

    /// Only the copy of a segment cuts a batch.
    pub(super) fn flush_cut_batches(&mut self) {
        let cut = self.logs.iter().filter(|(_, log)| log.starts_within_unflushed_batch());
        Vec::from_iter(cut.map(|(&id, _)| id)).into_iter().for_each(|id| _ = self.flush(id, true));
    }

    /// The checkpoint that has just begun wipes the file that it frees.
    pub(super) fn note_wipe(&mut self, &Border { freed: file, .. }: &Border) {
        self.erasures.enter(match self.erasures.stage() {
            Some(Stage::Wiping { wiped: Some(first) }) if first != file => {
                Stage::Waiting { checkpoint: self.checkpoints.begun }
            }
            _ => Stage::Wiping { wiped: Some(file) },
        });
    }

    pub(super) fn begin_copying(&mut self) {
        self.erasures.copying.as_mut().expect("every store has joined the erasure").is_due = true;
    }

    /// To be asked only between two passes.
    pub(super) fn next_segment_to_erase(&mut self, now: Moment) -> Option<FileId> {
        let mut copying = self.erasures.copying.take_if(|copying| copying.is_due)?;
        let next = self.next_listed(&mut copying).or_else(|| {
            let untried = self.segments_to_copy(&copying).filter(|it| !copying.tried.contains(&it.file));
            copying.listed = untried.map(|it| it.file).collect();
            self.next_listed(&mut copying)
        });
        if let Some(file) = next {
            mark!("storage: an erasure copies a segment");
            copying.tried.insert(file);
            self.erasures.copying = Some(copying);
            return next;
        }
        let left = self.segments_to_copy(&copying).next().map(|segment| segment.file);
        self.erasures.bytes_to_copy = 0;
        self.tell_keeper(now, News::Copied { left });
        None
    }

    fn next_listed(&self, copying: &mut Copying) -> Option<FileId> {
        std::iter::from_fn(|| copying.listed.pop_front()).find(|&file| self.can_copy(file))
    }

    pub(super) fn note_copied_store(&mut self, left: Option<FileId>) {
        let erasure = self.erasures.running.as_mut().expect("an erasure waits for every store");
        (erasure.copied, erasure.left) = (erasure.copied + 1, erasure.left.or(left));
    }

    /// Once all stores have copied their segments, it has the bundles emptied, and then asks for the last checkpoint.
    pub(super) fn finish_copying(&mut self, now: Moment) {
        let Some(&Erasure { stage: Stage::Copying { bundles_before }, since_ms, copied, left, .. }) =
            self.erasures.running.as_ref()
        else {
            return;
        };
        if copied < self.limits.stores || self.is_full() {
            return;
        }
        let since_ms = self.erasures.left_since_ms.unwrap_or(since_ms);
        let Some(are_empty) = self.bundling.empty_before(bundles_before) else { return };
        if !are_empty {
            tracing::warn!("deleted records may stay on the disk until a damaged bundle has been repaired");
        }
        if let Some(file) = left {
            tracing::warn!("deleted records stay on the disk until {} can be copied", file.log_name());
        }
        self.erasures.left_since_ms = (left.is_some() || !are_empty).then_some(since_ms);
        if self.erasures.left_since_ms.is_some() {
            self.note_deletion();
        }
        self.erasures.enter(Stage::Saving { checkpoint: self.checkpoints.begun + 1 });
        self.hasten_checkpoint(now);
    }
}
