//! What the disk lacks. One job is in flight, and the next takes everything that has changed meanwhile.

use std::mem;
use std::net::SocketAddr;
use std::time::Duration;

use shoal_base::{Moment, Threshold, Version, mark, threshold};
use shoal_disk::Reserve;

use super::job::{Failure, Place, Writes};
use super::{Done, HardState, Identity, Job, Past, Step, sync_watermark};
use crate::log::{Log, Position};
use crate::state::State;

/// The log file is rewritten once it is this much longer than twice its snapshot. That bounds both the
/// replay at a start and the share of the writing that goes into snapshots.
const SLACK_BYTES: u64 = 1 << 20;
/// The simulator may rewrite the file sooner, but the reserve stays as large.
const REWRITE_AFTER: Threshold<u64> = threshold!("quorum: bytes between snapshots", SLACK_BYTES, 256);
/// Enough to replace the identity file, which is all that a broker without a vote writes.
const IDENTITY_RESERVE_BYTES: u64 = 32 << 10;
/// Longer than the stalls that are meant to change nothing.
const HUNG: Duration = Duration::from_millis(2500);
const RETRY_WHEN_FULL: Duration = Duration::from_millis(500);

/// Counts jobs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Lsn(u64);

/// Ordered so that the greater need covers the lesser.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Need {
    Nothing,
    Step,
    NewFile,
}

pub struct Writer {
    identity: Identity,
    /// In anything but `witnessed`.
    identity_changed: bool,
    witnessed_changed: bool,
    need: Need,
    /// The folder's format is at least this.
    marked: Version,
    /// Entries up to here are the same in memory as in the jobs handed out.
    unchanged_through: u64,
    /// The commit index in the last step that this run handed out.
    stored_commit: u64,
    file_bytes: u64,
    /// The file's length when it was last rewritten.
    snapshot_bytes: u64,
    /// What the reserve held after the last job.
    reserved: u64,
    started: Lsn,
    finished: Lsn,
    running_since: Option<Moment>,
    /// The last job that was started changes nothing but `witnessed`, on which no promise rests.
    is_advisory: bool,
    /// A job that found the disk full, and when to try it again.
    refused: Option<(Job, Moment)>,
    full: bool,
    reserve: Reserve,
    began_as_a_clone: bool,
}

impl Writer {
    pub fn new(identity: Identity, identity_changed: bool) -> Self {
        Self {
            identity,
            identity_changed,
            witnessed_changed: false,
            need: Need::Nothing,
            marked: Version::V9,
            unchanged_through: u64::MAX,
            stored_commit: 0,
            file_bytes: 0,
            snapshot_bytes: 0,
            reserved: 0,
            started: Lsn(0),
            finished: Lsn(0),
            running_since: None,
            is_advisory: false,
            refused: None,
            full: false,
            reserve: Reserve::default(),
            began_as_a_clone: false,
        }
    }

    /// Goes on with a log file that was found at the start.
    pub(super) fn resuming(self, snapshot_bytes: u64, file_bytes: u64, began_as_a_clone: bool) -> Self {
        Self { file_bytes, snapshot_bytes, began_as_a_clone, ..self }
    }

    /// Whether the folder may be another than the one in which this line began. That ends once the run is trusted.
    pub fn may_be_a_clone(&self, past: &Past) -> bool {
        self.began_as_a_clone && past.line.len() > 1
    }

    pub fn identity(&self) -> &Identity {
        &self.identity
    }

    pub fn set_contacts(&mut self, contacts: Vec<SocketAddr>) {
        self.identity_changed |= contacts != self.identity.contacts;
        self.identity.contacts = contacts;
    }

    pub fn set_witnessed(&mut self, witnessed: Position) {
        (self.identity.witnessed, self.witnessed_changed) = (witnessed, true);
    }

    pub fn stored_commit(&self) -> u64 {
        self.stored_commit
    }

    /// Has the identity written again as it is, unless a job is running anyway.
    pub fn probe(&mut self) {
        self.identity_changed |= self.running_since.is_none();
    }

    /// The term or the vote has changed, or entries were put in after some index.
    pub fn note_change(&mut self, appended_after: Option<u64>) {
        self.need = self.need.max(Need::Step);
        self.unchanged_through = self.unchanged_through.min(appended_after.unwrap_or(u64::MAX));
    }

    pub fn note_new_log(&mut self) {
        self.need = Need::NewFile;
    }

    /// The job after which every change to the log so far is durable.
    pub fn lsn(&self) -> Lsn {
        Lsn(self.started.0 + u64::from(self.need != Need::Nothing))
    }

    pub fn has_synced(&self, lsn: Lsn) -> bool {
        self.finished >= lsn
    }

    pub fn is_clean(&self) -> bool {
        self.has_synced(self.lsn())
    }

    pub fn has_written(&self) -> bool {
        self.finished > Lsn(0)
    }

    pub fn stalled_for(&self, now: Moment) -> Duration {
        self.running_since.map_or(Duration::ZERO, |since| now - since)
    }

    pub fn is_full(&self) -> bool {
        self.full
    }

    pub fn is_stuck(&self, now: Moment) -> bool {
        self.full || self.stalled_for(now) >= HUNG
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.refused.as_ref().map(|(_, at)| *at)
    }

    pub fn next_job(
        &mut self,
        now: Moment,
        state: &State,
        log: &Log,
        hard_state: HardState,
        past: &Past,
    ) -> Option<Job> {
        let job = if self.started > self.finished {
            self.refused.take_if(|(_, at)| *at <= now)?.0
        } else {
            let log = self.next_log_write(state, log, hard_state, past);
            let identity_changed = mem::take(&mut self.identity_changed);
            let witnessed_changed = mem::take(&mut self.witnessed_changed);
            if log.is_none() && !identity_changed && !witnessed_changed {
                return None;
            }
            self.started.0 += 1;
            self.is_advisory = log.is_none() && !identity_changed;
            let reserve_bytes = if log.is_some() { self.reserve_bytes() } else { IDENTITY_RESERVE_BYTES };
            let (identity, reserve) = (self.identity.clone(), self.reserve.clone());
            let new_version = Some(state.image.version).filter(|&version| version > self.marked);
            Job(Box::new(Writes {
                new_version,
                identity,
                identity_changed,
                witnessed_changed,
                log,
                line: past.line.clone(),
                may_be_a_clone: self.may_be_a_clone(past),
                shared: sync_watermark::shared(state),
                applied: state.position(),
                reserve,
                reserve_bytes,
            }))
        };
        self.running_since = Some(now);
        Some(job)
    }

    fn rewrite_beyond(&self) -> u64 {
        2 * self.snapshot_bytes + REWRITE_AFTER.get()
    }

    fn reserve_bytes(&self) -> u64 {
        4 * self.snapshot_bytes + 3 * SLACK_BYTES
    }

    /// A voter that lives on its reserve rewrites the log early, while a new file still fits beside the old.
    /// Freeing the old one refills the reserve, so it can go on for ever on a disk with no free byte.
    fn must_rewrite_for_room(&self) -> bool {
        (self.snapshot_bytes + SLACK_BYTES / 2..self.reserve_bytes() / 4 * 3).contains(&self.reserved)
            && self.file_bytes > self.snapshot_bytes + SLACK_BYTES / 4
    }

    fn next_log_write(
        &mut self,
        state: &State,
        log: &Log,
        hard_state: HardState,
        past: &Past,
    ) -> Option<(Place, Step)> {
        let end = log.end().index;
        let after = mem::replace(&mut self.unchanged_through, u64::MAX).min(end);
        // A rewrite that is merely due lets a waiting entry go first, unless entries never stop coming.
        let may_append = self.file_bytes <= 2 * self.rewrite_beyond() && !self.must_rewrite_for_room();
        let (place, after) = match mem::replace(&mut self.need, Need::Nothing) {
            Need::Nothing if self.file_bytes <= self.rewrite_beyond() => return None,
            Need::Step if after >= log.base().index && may_append => (Place::At(self.file_bytes), after),
            _ => (Place::After(Box::new(state.clone())), state.index()),
        };
        let is_rewrite = matches!(place, Place::After(_));
        mark!("quorum: a long log is rewritten", if is_rewrite && self.file_bytes > self.rewrite_beyond());
        let run = log.run(after, end).expect("the log reaches back that far");
        self.stored_commit = hard_state.committed;
        Some((place, Step { hard_state, run, origin: past.origin() }))
    }

    /// Returns where the synced log now ends, if it was written.
    pub fn handle_done(&mut self, now: Moment, done: Done) -> Result<Option<Position>, String> {
        self.running_since = None;
        self.reserved = done.reserved;
        self.full = matches!(done.outcome, Err(Failure::Full));
        match done.outcome {
            Ok(file_bytes) => {
                self.finished = self.started;
                self.marked = done.job.0.new_version.unwrap_or(self.marked);
                let Some(((place, step), file_bytes)) = done.job.0.log.zip(file_bytes) else {
                    return Ok(None);
                };
                self.file_bytes = file_bytes;
                if matches!(place, Place::After(_)) {
                    self.snapshot_bytes = file_bytes;
                }
                Ok(Some(step.run.end()))
            }
            Err(Failure::Full) => {
                self.refused = Some((done.job, now + RETRY_WHEN_FULL));
                Ok(None)
            }
            // No file is in doubt. The draft takes the identity's name only once it is synced, and each try writes it anew.
            Err(Failure::Broken(error)) if self.is_advisory => {
                tracing::warn!(
                    "the metadata disk failed while noting the newest decision ({error}); repair or replace it"
                );
                self.finished = self.started;
                Ok(None)
            }
            Err(Failure::Broken(error)) => Err(format!(
                "the disk failed while storing metadata ({error}); repair or replace it, then start the broker again"
            )),
        }
    }
}
