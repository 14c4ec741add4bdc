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

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use shoal_base::{ClusterTime, Moment, Offset, PartitionId, mark};

use super::Store;
use crate::bundle::Bundle;
use crate::segment::{FileId, Segment};
use crate::wal::{Lsn, SharedFile};

pub(super) struct Erasures {
    /// Unknown after a restart until the metadata is, and nothing is erased meanwhile.
    deadline: Option<Duration>,
    /// The uptime at the oldest deletion that the running erasure does not cover.
    next_since_ms: Option<u64>,
    running: Option<Erasure>,
    /// The same, of what the last erasure had to leave. The next one waits as if that were new.
    left_since_ms: Option<u64>,
}

struct Erasure {
    /// The uptime at the oldest deletion that it covers.
    since_ms: u64,
    /// When it began: the end of the WAL, the first shared file that was unused, and the start of each log that hid records.
    lsn: Lsn,
    shared_before: SharedFile,
    starts: BTreeMap<PartitionId, Offset>,
    /// A copy that fails is left to the next erasure.
    tried: BTreeSet<FileId>,
    stage: Stage,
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
    pub fn new(since_ms: Option<u64>) -> Self {
        Self { deadline: None, next_since_ms: since_ms, running: None, left_since_ms: None }
    }

    /// The uptime at the oldest deletion whose records some file may still hold.
    pub fn since_ms(&self) -> Option<u64> {
        self.running.as_ref().map(|erasure| erasure.since_ms).or(self.next_since_ms)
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

impl Store {
    /// What is deleted leaves every file within this much uptime.
    pub fn set_erasure_deadline(&mut self, deadline: Duration) {
        self.sweep.touched |=
            self.erasures.deadline.replace(deadline) != Some(deadline) && self.erasures.since_ms().is_some();
    }

    /// How long ago the oldest deletion was whose records some file may still hold.
    pub fn unerased_for(&self) -> Option<Duration> {
        let since_ms = self.erasures.left_since_ms.or(self.erasures.since_ms())?;
        Some(Duration::from_millis(self.timekeeper.uptime_ms().saturating_sub(since_ms)))
    }

    pub(super) fn note_deletion(&mut self) {
        self.erasures.next_since_ms.get_or_insert(self.timekeeper.uptime_ms());
        self.sweep.touched = true;
    }

    /// Returns when to look again. A third of the deadline is for gathering deletions, a third for retention to take what
    /// it will, and a third for the work.
    pub(super) fn review_erasure(&mut self, time: ClusterTime) -> Option<Duration> {
        let (since_ms, third) = (self.erasures.since_ms()?, self.erasures.deadline? / 3);
        let waited = Duration::from_millis(time.uptime_ms.cast_unsigned().saturating_sub(since_ms));
        let left_of = |wait: Duration| Some(wait.saturating_sub(waited)).filter(|it| !it.is_zero());
        if let Some(erasure) = &self.erasures.running {
            match erasure.stage {
                Stage::Waiting { checkpoint } if checkpoint <= self.checkpoints.saved() => {
                    let time_left = left_of(self.wait_for(erasure).min(2 * third));
                    if time_left.is_none() {
                        self.erasures
                            .enter(Stage::Copying { bundles_before: self.background.current_bundle() });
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
        let cut = self.logs.iter().filter(|(_, log)| log.hides_records());
        let erasure = Erasure {
            since_ms,
            lsn: self.wal.written(),
            shared_before: self.wal.first_unused_shared_file(),
            starts: cut.map(|(&id, log)| (id, log.start())).collect(),
            tried: BTreeSet::new(),
            stage: Stage::Wiping { wiped: None },
        };
        left_of(self.wait_for(&erasure).min(third)).or_else(|| {
            let erasure = Erasure { shared_before: self.wal.close_shared_file(), ..erasure };
            (self.erasures.running, self.erasures.next_since_ms) = (Some(erasure), None);
            None
        })
    }

    fn wait_for(&self, erasure: &Erasure) -> Duration {
        // Even a tiny copy costs two files and their syncs.
        let copied = self.segments_to_copy(erasure).map(|it| it.bytes().max(self.limits.index_interval));
        let bytes = copied.sum::<u64>() + self.wal.used_bytes() + self.bundling.room_needed();
        Duration::from_secs(bytes / self.limits.erased_a_second).max(self.limits.erasure_delay)
    }

    fn segments_to_copy<'a>(&'a self, erasure: &'a Erasure) -> impl Iterator<Item = &'a Segment> {
        self.logs.iter().flat_map(move |(id, log)| {
            let start = erasure.starts.get(id);
            let is_shared =
                |it: &Segment| it.shared.is_some_and(|shared| shared.first < erasure.shared_before);
            log.segments().iter().filter(move |it| {
                is_shared(it) || start.is_some_and(|&start| log.hides_records_in(it, start))
            })
        })
    }

    pub(super) fn needs_erasing_checkpoint(&self) -> bool {
        self.erasures.running.as_ref().is_some_and(|erasure| {
            matches!(erasure.stage, Stage::Wiping { .. })
                && erasure.lsn <= self.wal.synced()
                && !self.is_full()
        })
    }

    /// Only the copy of a segment cuts a batch.
    pub(super) fn flush_cut_batches(&mut self) {
        let cut = self.logs.iter().filter(|(_, log)| log.starts_within_unflushed_batch());
        Vec::from_iter(cut.map(|(&id, _)| id)).into_iter().for_each(|id| self.flush(id, true));
    }

    /// Has the checkpoint that has just begun wipe the file that it frees.
    pub(super) fn wipe_with_checkpoint(&mut self) {
        let (file, wipes) = self.wal.wipe_other_file();
        self.background.wipe_with_checkpoint(wipes);
        self.erasures.enter(match self.erasures.stage() {
            Some(Stage::Wiping { wiped: Some(first) }) if first != file => {
                Stage::Waiting { checkpoint: self.checkpoints.begun }
            }
            _ => Stage::Wiping { wiped: Some(file) },
        });
    }

    /// To be asked only between two passes.
    pub(super) fn next_segment_to_erase(&mut self, now: Moment) -> Option<FileId> {
        let erasure = self.erasures.running.as_ref()?;
        let Stage::Copying { bundles_before } = erasure.stage else { return None };
        let may_copy = |it: &&Segment| !erasure.tried.contains(&it.file) && self.copy_would_fit(it);
        let next = self.segments_to_copy(erasure).find(may_copy).map(|segment| segment.file);
        if let Some(file) = next {
            mark!("storage: an erasure copies a segment");
            self.erasures.running.as_mut()?.tried.insert(file);
            return next;
        }
        let left = self.segments_to_copy(erasure).next().map(|segment| segment.file);
        let since_ms = self.erasures.left_since_ms.unwrap_or(erasure.since_ms);
        let are_empty = self.bundling.empty_before(bundles_before)?;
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
        None
    }
}
