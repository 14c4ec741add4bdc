//! When to take a checkpoint, and how to spread its work so that no writer notices it.
//!
//! The keeper finds one due, and has every store *drain* its tails. All then *join* it, which gives it its [`Border`]. Each saves its own
//! logs, and hands them to the keeper once it has written their pieces. The keeper syncs all files and writes the checkpoint.

use std::collections::BTreeSet;
use std::mem;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use shoal_base::{Moment, Threshold, earliest, mark, threshold};

use super::Store;
use super::common::KEEPER;
use super::news::News;
use crate::background::{Garbage, Gathered};
use crate::bundle::Bundle;
use crate::checkpoint::Checkpoint;
use crate::segment::Segment;
use crate::wal::{Border, Lsn, SharedFile, Tally};

const LONGEST_REST: Duration = Duration::from_millis(50);
/// To save a log, or to flush it, takes a microsecond or two, and writers wait meanwhile.
const LOGS_AT_ONCE: Threshold<usize> = threshold!("storage: logs that a checkpoint takes at once", 1024, 1);
/// While the tails are flushed, others fill. So many further passes may make those fewer.
const MOST_PASSES: u32 = 4;

#[derive(Default)]
pub(super) struct Checkpoints {
    pub begun: u64,
    /// In another store than the keeper, what it has asked for.
    due: Option<Moment>,
    is_draining: bool,
    /// Segments that can go after the next one.
    replaced: Vec<Segment>,
    /// Removed segments whose batches are to be punched out of shared files after the next one.
    pub awaiting_holes: Vec<Segment>,
    /// The same, after the one in progress.
    holes_next: Vec<Segment>,
    /// While one is due, the weight that the tails have been brought down to so far.
    draining_to: Option<u64>,
    passes: u32,
    running: Option<Running>,
    /// Only the keeper's is ever other than idle.
    lead: Lead,
    /// One that is in no hurry leaves the disk to the WAL for two thirds of the time.
    rest_until: Option<Moment>,
}

/// A store's part in the checkpoint that it has joined.
struct Running {
    /// What it covers, and the segments that it frees.
    covered: Lsn,
    freed: Vec<Segment>,
    awaits_border: bool,
    /// Until the keeper has them: the files that it must sync, and the logs once they are saved.
    unsynced: BTreeSet<String>,
    logs: Option<Box<Checkpoint>>,
    /// The last round that writes a piece which those name.
    round: u64,
}

#[derive(Default)]
enum Lead {
    #[default]
    Idle,
    /// So many stores have drained.
    Draining(usize),
    Gathering(Box<Gathering>),
    Writing(Tally),
}

struct Gathering {
    unerased_since_ms: Option<u64>,
    border: Option<Border>,
    logs: Vec<Checkpoint>,
    unsynced: BTreeSet<String>,
}

impl Checkpoints {
    /// Whether this store has joined a checkpoint, and some other may not have.
    pub fn awaits_border(&self) -> bool {
        self.running.as_ref().is_some_and(|running| running.awaits_border)
    }

    fn gathering(&mut self) -> &mut Gathering {
        let Lead::Gathering(gathering) = &mut self.lead else { panic!("the keeper waits for every store") };
        gathering
    }

    /// The number of the last one that is durable.
    pub fn saved(&self) -> u64 {
        self.begun - u64::from(self.running.is_some())
    }

    /// Those that no log has any more, but recovery would.
    pub fn replaced_segments(&self) -> impl Iterator<Item = &Segment> {
        self.replaced.iter().chain(self.running.iter().flat_map(|running| &running.freed))
    }
}

impl Store {
    /// For segments that only a checkpoint can say are useless.
    pub(super) fn remove_after_checkpoint(&mut self, now: Moment, segments: impl Iterator<Item = Segment>) {
        self.checkpoints.replaced.extend(segments);
        self.hasten_checkpoint(now + self.limits.checkpoint_delay);
    }

    pub(super) fn hasten_checkpoint(&mut self, by: Moment) {
        let (before, after) = (self.checkpoints.due, self.checkpoints.begun);
        self.checkpoints.due = earliest([before, Some(by)]);
        if self.checkpoints.due != before && !self.seat.is_keeper() {
            self.meet(|state| state.post(KEEPER, News::WantsCheckpoint { after, by }));
        }
    }

    /// Gives the next round its part of a checkpoint, if one is due or running.
    pub(super) fn advance_checkpoint(&mut self, now: Moment) {
        if !self.checkpoints.awaiting_holes.is_empty() {
            self.hasten_checkpoint(now);
        }
        self.checkpoints.rest_until.take_if(|until| *until <= now);
        if self.checkpoints.rest_until.is_some() {
            return;
        }
        if self.may_call_for_checkpoint() && self.tails.planned.is_empty() && self.is_checkpoint_due(now) {
            self.checkpoints.lead = Lead::Draining(0);
            self.tell_all(now, || News::Drain);
        }
        // Only the keeper is woken when a checkpoint becomes possible.
        if self.tails.planned.is_empty() && (self.may_begin_checkpoint() || !self.seat.is_keeper()) {
            self.drain(now);
        }
        if matches!(self.checkpoints.lead, Lead::Draining(stores) if stores == self.limits.stores)
            && self.may_begin_checkpoint()
        {
            self.begin_checkpoint(now);
        }
        self.save_logs(now);
        self.write_checkpoint();
    }

    /// After a round that took this long, a checkpoint rests, or has ended.
    pub(super) fn review_checkpoint(&mut self, now: Moment, took: Duration) {
        let has_steps = self.background.has_checkpoint_steps();
        let has_more = has_steps || self.logs.is_saving() || self.checkpoints.draining_to.is_some();
        if has_more && !self.is_full() && self.wal.length() < self.limits.long_wal / 4 * 3 {
            mark!("storage: a checkpoint rests");
            self.checkpoints.rest_until.get_or_insert(now + (2 * took).min(LONGEST_REST));
        }
        if let Lead::Writing(covered) = self.checkpoints.lead
            && !has_steps
        {
            self.checkpoints.lead = Lead::Idle;
            self.meet(|state| state.wal.finish_checkpoint(covered));
            self.tell_all(now, || News::Saved);
        }
    }

    pub(super) fn finish_checkpoint(&mut self) {
        let Running { covered, freed, .. } =
            self.checkpoints.running.take().expect("every store has joined it");
        self.wal.note_synced(covered);
        self.note_saved_repairs(&freed);
        self.note_checkpoint_for_transfers();
        let with_holes = BTreeSet::from_iter(self.checkpoints.holes_next.iter().map(|it| it.file));
        self.background.remove(freed.iter().filter(|it| !with_holes.contains(&it.file)).map(Garbage::of));
        let removed = mem::take(&mut self.checkpoints.holes_next);
        self.make_holes(&removed, SharedFile(u32::MAX));
        self.remove_when_synced(removed.iter().map(Garbage::of));
        self.sharing.replayed_from = self.sharing.open_from;
        self.sweep.touched |= self.seat.has_shared_files || self.erasures.is_running();
    }

    pub(super) fn checkpoint_deadline(&self) -> Option<Moment> {
        let due = self.checkpoints.due.filter(|_| self.may_call_for_checkpoint());
        self.checkpoints.rest_until.or(due).filter(|_| !self.checkpoints.awaits_border())
    }

    fn may_call_for_checkpoint(&self) -> bool {
        self.seat.is_keeper() && matches!(self.checkpoints.lead, Lead::Idle) && self.may_begin_checkpoint()
    }

    /// A backlog would be written twice, when the disk is already behind. It does end: a WAL that has
    /// grown too long holds the writers back.
    fn may_begin_checkpoint(&self) -> bool {
        self.wal.has_begun() && self.wal.status.may_be_overtaken && !self.wal.status.has_shared_backlog
    }

    fn is_checkpoint_due(&mut self, now: Moment) -> bool {
        let (limits, length) = (&self.limits, self.wal.length());
        // Saving the producers should not cost far more than the WAL that it frees.
        if length >= limits.short_wal.max(self.producer_bytes() / 4) {
            self.checkpoints.due.get_or_insert(now + limits.checkpoint_delay);
        }
        // On a small disk, the WAL must leave the room to the segments.
        let long = (self.room.measures.free_bytes / 4).clamp(limits.short_wal, limits.long_wal);
        length >= long
            || (length > 0 && self.wal.is_stuck())
            || self.should_shrink_wal()
            || self.needs_erasing_checkpoint()
            || self.checkpoints.due.is_some_and(|at| at <= now)
    }

    pub(super) fn begin_draining(&mut self) {
        self.checkpoints.is_draining = true;
    }

    pub(super) fn note_drained_store(&mut self) {
        let Lead::Draining(stores) = &mut self.checkpoints.lead else {
            panic!("the keeper waits for every store")
        };
        *stores += 1;
    }

    /// Goes on until the next round has something to do, since only that is sure to bring another poll.
    fn drain(&mut self, now: Moment) {
        while self.checkpoints.is_draining {
            self.approach_checkpoint(now);
            if !self.background.is_caught_up() {
                break;
            }
        }
    }

    fn own_most_carried(&self) -> u64 {
        // A batch that is carried loses its spot, and is written three times more.
        let most = self.limits.carried / if self.wal.is_sharing() { 8 } else { 1 };
        self.share_of(most, self.seat.others.unflushed)
    }

    /// Flushing all tails at once would keep the writers waiting, so each round takes a part.
    fn approach_checkpoint(&mut self, now: Moment) {
        let (unflushed, carried) = (self.own_most_unflushed(), self.own_most_carried());
        let unsynced = self.wal.own_unsynced_weight();
        let synced = self.tails.unflushed.saturating_sub(unsynced);
        let target = self
            .checkpoints
            .draining_to
            .take()
            .unwrap_or(unflushed)
            .min(synced)
            .saturating_sub(unflushed / 8);
        if target > carried {
            mark!("storage: a checkpoint flushes in parts");
            self.begin_flushing_down_to(target + unsynced);
            self.checkpoints.draining_to = Some(target);
        } else if self.is_worth_another_pass(synced) {
            mark!("storage: a checkpoint flushes the tails that have filled meanwhile");
            self.begin_flushing_down_to(carried / 2 + unsynced);
            (self.checkpoints.draining_to, self.checkpoints.passes) = (Some(0), self.checkpoints.passes + 1);
        } else {
            (self.checkpoints.passes, self.checkpoints.is_draining) = (0, false);
            self.tell_keeper(now, News::Drained);
        }
    }

    fn is_worth_another_pass(&self, synced: u64) -> bool {
        synced > self.own_most_carried()
            && self.checkpoints.passes < MOST_PASSES
            && self.wal.length() < self.limits.long_wal / 4 * 5
            && !self.is_full()
            && self.logs.values().filter(|log| log.tail.weight() > 0).nth(2 * LOGS_AT_ONCE.get()).is_some()
    }

    /// Whether the next part of a checkpoint needs a round, though that may have nothing to write.
    pub(super) fn is_saving_logs(&self) -> bool {
        self.logs.is_saving() && self.checkpoints.rest_until.is_none() && !self.checkpoints.awaits_border()
    }

    fn begin_checkpoint(&mut self, now: Moment) {
        let (erases, shrinks) = (self.needs_erasing_checkpoint(), self.should_shrink_wal());
        self.room.has_deleted &= shrinks;
        let (unerased_since_ms, logs) = (self.erasures.since_ms_to_save(), Vec::new());
        let gathering = Gathering { unerased_since_ms, border: None, logs, unsynced: BTreeSet::new() };
        self.checkpoints.lead = Lead::Gathering(Box::new(gathering));
        self.meet(|state| state.wal.begin_checkpoint(erases, shrinks));
        self.tell_all(now, || News::Join { erases });
    }

    /// The other stores' changes wait for this, so it does not wait for a round, nor for room.
    pub(super) fn join_checkpoint(&mut self, now: Moment, erases: bool) {
        self.flush_at_once_down_to(self.own_most_carried());
        self.sharing.review_scattering(self.wal.length(), &self.limits);
        if erases {
            self.flush_cut_batches();
        }
        let (checkpoints, (unsynced, has_bundled)) =
            (&mut self.checkpoints, self.background.join_checkpoint());
        checkpoints.begun += 1;
        checkpoints.due = None;
        checkpoints.holes_next = mem::take(&mut checkpoints.awaiting_holes);
        checkpoints.running = Some(Running {
            covered: self.wal.written(),
            freed: mem::take(&mut checkpoints.replaced),
            awaits_border: true,
            unsynced,
            logs: None,
            round: self.background.last_round_needed(),
        });
        self.producers.most_saved = self.producers.most_saved.max(self.producers.used.total());
        let checkpoint = Checkpoint {
            next_file: self.upkeep.last_file(),
            producer_budget: self.producers.limit,
            uptime_ms: self.timekeeper.uptime_ms(),
            ..Checkpoint::NONE
        };
        self.logs.begin_saving(checkpoint, self.wal.version());

        let (me, current) = (self.seat.index, self.background.current_bundle());
        let own_news = self.meet(|state| {
            state.is_bundle_used |= has_bundled;
            let Some(border) = state.wal.join_checkpoint(me) else { return Vec::new() };
            let bundle = if mem::take(&mut state.is_bundle_used) { current.next() } else { current };
            let (open_from, mut own_news) = (border.replay_from.shared_file(), Vec::new());
            match me {
                KEEPER => own_news.push(News::Border(border)),
                _ => state.post(KEEPER, News::Border(border)),
            }
            state.post_to_all_but(me, || News::Joined { bundle, open_from });
            own_news.push(News::Joined { bundle, open_from });
            own_news
        });
        if !own_news.is_empty() {
            self.seat.common.files_written.store(0, Relaxed);
        }
        own_news.into_iter().for_each(|news| self.read_news(now, news));
    }

    pub(super) fn note_border(&mut self, border: Border) {
        if border.wipes.is_some() {
            self.note_wipe(&border);
        }
        self.checkpoints.gathering().border = Some(border);
    }

    pub(super) fn pass_border(&mut self, bundle: Bundle, open_from: SharedFile) {
        self.checkpoints.running.as_mut().expect("every store has joined").awaits_border = false;
        self.background.begin_bundles_at(bundle);
        self.sharing.open_from = open_from;
    }

    fn save_logs(&mut self, now: Moment) {
        let Some(running) = &mut self.checkpoints.running else { return };
        if let Some(logs) = self.logs.go_on_saving(LOGS_AT_ONCE.get()) {
            running.logs = Some(Box::new(logs));
        }
        // The keeper's own pieces are ahead of the checkpoint's steps anyway.
        if let Some(logs) =
            running.logs.take_if(|_| self.seat.is_keeper() || self.background.has_done(running.round))
        {
            let unsynced = mem::take(&mut running.unsynced);
            self.tell_keeper(now, News::Logs(logs, unsynced));
        }
    }

    pub(super) fn note_saved_logs(&mut self, logs: Checkpoint, mut unsynced: BTreeSet<String>) {
        let gathering = self.checkpoints.gathering();
        gathering.logs.push(logs);
        gathering.unsynced.append(&mut unsynced);
    }

    /// The keeper's part, once it has the logs of all stores.
    fn write_checkpoint(&mut self) {
        if let Lead::Gathering(gathering) = &mut self.checkpoints.lead
            && gathering.logs.len() == self.limits.stores
        {
            // A store may have raised the version just before it joined.
            let status = self.wal.status;
            let Some(border) =
                gathering.border.take_if(|it| status.may_be_overtaken || it.covered <= status.synced)
            else {
                return;
            };
            let (mut logs, unsynced) = (mem::take(&mut gathering.logs), mem::take(&mut gathering.unsynced));
            (logs[0].number, logs[0].replay_from) = (self.checkpoints.begun, border.replay_from);
            // The keeper has heard only since it joined of what the others deleted before they did.
            logs[0].unerased_since_ms = gathering.unerased_since_ms.or(self.erasures.since_ms_to_save());
            self.checkpoints.lead = Lead::Writing(border.covered);
            let gathered = Gathered { logs, unsynced, border, bundle: self.background.current_bundle() };
            self.background.begin_checkpoint(gathered, self.seat.lock().sync_watermark.clone());
        }
        self.background.advance_checkpoint();
    }
}
