//! Lets logs forget: finds what has expired in those that lead, and compacts one log at a time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem;
use std::time::Duration;

use shoal_base::{Moment, Now, Offset, PartitionId, Skip, Threshold, earliest, mark, threshold};

use super::common::Chore;
use super::logs::Logs;
use super::{Notice, Store};
use crate::background::Garbage;
use crate::compaction::{Pass, Plan, Stop};
use crate::log::{Cutoffs, Expiry, Need};
use crate::segment::FileId;
use crate::trouble::Trouble;

const DELAY: Duration = Duration::from_secs(1);
/// A sweep looks at every log, so even then one serves many.
const URGENT_DELAY: Duration = Duration::from_millis(50);
/// The date, which retention goes by, drifts from the monotonic clock, which timers go by.
const LONGEST_DELAY: Duration = Duration::from_secs(600);
/// A look at twenty thousand would hold up the writers for 10 ms and more.
const LOGS_A_POLL: Threshold<usize> = threshold!("storage: logs that one poll sweeps", 512, 1);

#[derive(Default)]
pub(super) struct Sweep {
    /// Whether anything that a sweep goes by has changed since the last poll.
    pub touched: bool,
    /// The same, of a log whose readers would have to wait for a pass.
    is_urgent: bool,
    due: Option<Moment>,
    running: Option<Running>,
    /// Logs that want a flush or a pass, in turn, each with how far it may be compacted and what it has that was given up.
    pub needy: VecDeque<(PartitionId, Offset, Vec<Skip>)>,
    /// Segments that keep too much of the shared files from being freed, or else one that is mostly deleted.
    wasteful: VecDeque<FileId>,
    /// The pass in progress copies the last of those.
    is_last_wasteful: bool,
    /// Segments whose bytes cannot leave their bundles. Each is copied to a new file, unless a repair does that.
    pub stranded: BTreeSet<FileId>,
    /// The log being compacted. Its pass is in `resting` between two slices.
    compacting: Option<PartitionId>,
    resting: Option<Box<Pass>>,
    /// It goes on once the checkpoint of this number has freed what its last part replaced.
    awaited_checkpoint: Option<u64>,
    /// The logs whose last pass ran out of room: when to try again, and how much room is worth an earlier try.
    cramped: BTreeMap<PartitionId, (Moment, u64)>,
    /// The kind of pass that comes next, if it has work and no reader waits for another.
    turn: Kind,
}

/// They take turns, since each may have work for hours.
#[derive(Clone, Copy, Default)]
enum Kind {
    #[default]
    Copy,
    Erasure,
    Compaction,
}

impl Kind {
    fn next(self) -> Self {
        match self {
            Self::Copy => Self::Erasure,
            Self::Erasure => Self::Compaction,
            Self::Compaction => Self::Copy,
        }
    }
}

/// A sweep that has begun, and what it has found so far.
struct Running {
    began: Moment,
    left: VecDeque<PartitionId>,
    /// No log was needy when it began.
    refill: bool,
    next_in: Option<Duration>,
    lap_ends: Option<Moment>,
    wasted: Option<FileId>,
    to_erase: u64,
}

impl Sweep {
    /// Whether readers wait for the first of the needy logs.
    fn is_next_owed(&self, logs: &Logs) -> bool {
        self.needy.front().and_then(|(id, ..)| logs.get(id)).is_some_and(|log| log.must_compact_first(0))
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.running.as_ref().map(|running| running.began).or(self.due)
    }
}

impl Store {
    /// Runs soon after any change, and otherwise only when something comes of age.
    pub(super) fn sweep(&mut self, now: Now) {
        let sweep = &mut self.sweep;
        if mem::take(&mut sweep.touched) {
            sweep.due = earliest([sweep.due, Some(now.at + DELAY)]);
        }
        if mem::take(&mut sweep.is_urgent) {
            sweep.due = earliest([sweep.due, Some(now.at + URGENT_DELAY)]);
        }
        let begin = || Running {
            began: now.at,
            left: self.logs.keys().copied().collect(),
            refill: sweep.needy.is_empty(),
            next_in: None,
            lap_ends: None,
            wasted: None,
            to_erase: 0,
        };
        let running =
            sweep.running.take().or_else(|| sweep.due.take_if(|due| *due <= now.at).map(|_| begin()));
        let Some(Running { began, mut left, refill, mut next_in, mut lap_ends, mut wasted, mut to_erase }) =
            running
        else {
            return;
        };
        let time = self.timekeeper.time(now);
        let uptime = Moment::START + Duration::from_millis(time.uptime_ms.cast_unsigned());
        let is_next_owed = sweep.is_next_owed(&self.logs);
        let ids = Vec::from_iter(left.drain(..left.len().min(LOGS_A_POLL.get())));
        for &id in &ids {
            let Some(log) = self.logs.get_mut(&id) else { continue };
            let Some(retention) = log.retention else { continue };
            let mut wait = |time_left| next_in = [next_in, time_left].into_iter().flatten().min();
            let mut expiry = Expiry::default();
            if log.leads {
                log.led_since.get_or_insert(time);
                let (retained_start, more_records_in) = log.retained_start(&retention, time);
                // The start never passes the high watermark, but it does rise to one inside an expired segment: a
                // follower with a full disk may be what holds the high watermark there, and this is how it gets room.
                let start = retained_start.min(log.committed());
                expiry.uncommitted_before = (start < retained_start).then_some(retained_start);
                let (purge, more_tombstones_in) = log.expired_tombstones(&retention, time);
                expiry.cutoffs = Some(Cutoffs { start, purge }).filter(|&found| found != log.cutoffs());
                wait(more_records_in);
                // The follower that would skip them may be between two sessions just now.
                wait(expiry.uncommitted_before.map(|_| Duration::ZERO));
                wait(more_tombstones_in);
                // What waits for a transaction goes as soon as that is no longer spared.
                wait((log.last_stable() < start).then_some(Duration::ZERO));
            }
            // A tiered log may be kept until an object has been put back.
            wait(expiry.cutoffs.and(log.remote()).map(|_| Duration::ZERO));
            // Its readers do not wait until all other logs have had their turns.
            let is_owed = !is_next_owed && log.must_compact_first(0);
            match log.compaction_need(time, self.limits.slice) {
                Need::Wait(time_left) => {
                    sweep.cramped.remove(&id);
                    wait(time_left);
                }
                Need::Flush | Need::Split(_) => {
                    match is_owed {
                        true => sweep.needy.push_front((id, 0, Vec::new())),
                        false => sweep.needy.extend(refill.then_some((id, 0, Vec::new()))),
                    }
                    wait(Some(Duration::ZERO));
                }
                Need::Pass { until } => {
                    expiry.compact_before = (refill || is_owed).then_some(until);
                    wait(Some(Duration::ZERO));
                }
            }
            self.notices.extend((expiry != Expiry::default()).then_some(Notice::Expired(id, expiry)));
            if let Some((file, time_left)) = log.wasted_segment(time, self.limits.trim_delay) {
                mark!("storage: a segment that is mostly deleted is copied", if time_left.is_zero());
                wasted = wasted.or(time_left.is_zero().then_some(file));
                wait(Some(time_left));
            }
            lap_ends = earliest([lap_ends, log.expire_producers(uptime)]);
        }
        self.wal_high_watermarks(&ids);
        to_erase += ids.iter().map(|&id| self.bytes_to_erase_from(id)).sum::<u64>();
        if !left.is_empty() {
            mark!("storage: a sweep goes on in the next poll");
            self.sweep.running = Some(Running { began, left, refill, next_in, lap_ends, wasted, to_erase });
            return;
        }
        self.erasures.bytes_to_copy = to_erase;
        let next_in = next_in.into_iter().chain(self.review_erasure(now.at, time)).min();
        self.sweep.due = earliest([
            self.sweep.due,
            next_in.map(|time_left| now.at + time_left.clamp(DELAY, LONGEST_DELAY)),
            lap_ends.map(|at| now.at + (at - uptime).max(DELAY)),
        ]);
        self.thin_producers(uptime);
        self.recount_producers();
        self.sweep.cramped.retain(|id, _| self.logs.get(id).is_some_and(|log| log.is_compacted()));
        let pinning = self.sweep_shared_files(now.at).filter(|it| !it.is_empty());
        self.sweep.wasteful = pinning.unwrap_or_else(|| wasted.into_iter().collect());
        self.plan_scrub(now.at);
    }

    pub(super) fn hurry_if_owed(&mut self, id: PartitionId) {
        self.sweep.is_urgent |= self.logs[&id].must_compact_first(0);
    }

    pub(super) fn next_slice(&mut self, now: Now) -> Option<Box<Pass>> {
        if !self.wal.has_begun() {
            return None;
        }
        // A pass reads its inputs from disk, so none may still be on its way there.
        while self.sweep.compacting.is_none() && self.background.is_caught_up() && self.may_begin_pass() {
            let time = self.timekeeper.time(now);
            let kind = if self.sweep.is_next_owed(&self.logs) { Kind::Compaction } else { self.sweep.turn };
            let file = match kind {
                Kind::Copy => self.sweep.stranded.pop_first().or_else(|| self.sweep.wasteful.pop_front()),
                Kind::Erasure => self.next_segment_to_erase(now.at),
                Kind::Compaction => None,
            };
            let plan = match kind {
                Kind::Compaction => self.next_compaction(now),
                _ => file.and_then(|file| self.logs.get_mut(&file.partition)?.plan_copy(file)),
            };
            self.sweep.turn = kind.next();
            if let Some(plan) = plan {
                let id = plan.inputs[0].file.partition;
                self.sweep.is_last_wasteful = matches!(kind, Kind::Copy) && self.sweep.wasteful.is_empty();
                self.sweep.compacting = Some(id);
                self.sweep.resting =
                    Some(Box::new(Pass::new(plan, self.limits, self.upkeep.new_file(id), time)));
            }
        }
        self.finish_copying(now.at);
        let has_garbage = self.upkeep.has_garbage() || !self.sharing.releasing.is_empty();
        let is_tidy = self.background.is_caught_up() && !has_garbage;
        self.sweep.awaited_checkpoint.take_if(|number| *number <= self.checkpoints.saved() && is_tidy);
        if self.sweep.awaited_checkpoint.is_some() {
            return None;
        }
        let (id, mut pass) = (self.sweep.compacting?, self.sweep.resting.take()?);
        self.logs.get(&id).into_iter().for_each(|log| log.trim_plan(&mut pass.plan));
        pass.spare_file.get_or_insert_with(|| self.upkeep.new_file(id));
        pass.room = self.spare_room().unwrap_or(0);
        Some(pass)
    }

    /// The stores take turns, since each pass needs memory for its keys and room for its output.
    fn may_begin_pass(&mut self) -> bool {
        let Sweep { wasteful, stranded, needy, .. } = &self.sweep;
        let has_work =
            !wasteful.is_empty() || !stranded.is_empty() || !needy.is_empty() || self.erasures.has_to_copy();
        if !has_work || self.is_full() {
            self.seat.give_up(Chore::Compaction);
            return false;
        }
        self.seat.ask_for(Chore::Compaction)
    }

    /// A flush takes no turn, but the next pass must wait until it is on the disk.
    fn next_compaction(&mut self, now: Now) -> Option<Plan> {
        while self.background.is_caught_up()
            && let Some((id, until, skips)) = self.sweep.needy.pop_front()
        {
            if let Some(plan) = self.plan_compaction(now, id, until, skips) {
                return Some(plan);
            }
        }
        None
    }

    fn plan_compaction(
        &mut self,
        now: Now,
        id: PartitionId,
        until: Offset,
        skips: Vec<Skip>,
    ) -> Option<Plan> {
        let pauses =
            self.sweep.cramped.get(&id).is_some_and(|&(at, bytes)| now.at < at && !self.has_room_for(bytes));
        let (time, log) = (self.timekeeper.time(now), self.logs.get_mut(&id)?);
        match log.compaction_need(time, self.limits.slice) {
            Need::Wait(_) => None,
            Need::Flush => {
                self.flush(id, true);
                self.hurry_if_owed(id);
                None
            }
            Need::Split(file) => log.plan_split(file),
            Need::Pass { .. } if pauses => None,
            Need::Pass { .. } => log.plan_pass(time, until, skips),
        }
    }

    pub(super) fn finish_slice(&mut self, now: Now, pass: Box<Pass>) -> Result<(), Trouble> {
        let outcome = self.review_pass(now, pass);
        if self.sweep.compacting.is_none() {
            self.seat.give_up(Chore::Compaction);
        }
        outcome
    }

    fn review_pass(&mut self, now: Now, mut pass: Box<Pass>) -> Result<(), Trouble> {
        let id = self.sweep.compacting.take().expect("a slice belongs to the pass in progress");
        self.note_free_bytes(pass.free_bytes);
        // A pass is given up before it makes the disk count as full, which would stop the writes.
        let has_room = !self.is_full() && self.has_room_for(pass.room_needed());
        self.logs.get(&id).into_iter().for_each(|log| log.trim_plan(&mut pass.plan));
        let log = self.logs.get(&id).filter(|log| log.still_suits(&pass.plan));
        let outcome = match (pass.stop.take(), log) {
            (None, Some(_)) if has_room => {
                (self.sweep.compacting, self.sweep.resting) = (Some(id), Some(pass));
                return Ok(());
            }
            (None, Some(_)) if !pass.plan.keeps_all => {
                self.pause_for_room(now.at, id, &pass);
                Ok(())
            }
            (Some(Stop::Finished | Stop::PartFinished), Some(_)) => {
                self.swap_in(now.at, id, pass);
                return Ok(());
            }
            (Some(Stop::Damaged(file, flaw)), _) => {
                self.note_damage(file, flaw);
                Ok(())
            }
            (Some(Stop::Trouble(trouble)), _) => Err(trouble),
            (None | Some(Stop::Finished | Stop::PartFinished), _) => Ok(()),
        };
        self.remove_when_synced(
            pass.outputs.iter().map(Garbage::of).chain(pass.scratch_file().map(Garbage::File)),
        );
        outcome
    }

    fn swap_in(&mut self, now: Moment, id: PartitionId, mut pass: Box<Pass>) {
        let useless = self.logs.get_mut(&id).expect("the pass suits it").finish_pass(&pass);
        if let Some(noted_until) = pass.noted_until.filter(|_| pass.kept_new_tombstone) {
            self.promise(id, pass.part_end().map_or(noted_until, |end| end.min(noted_until)));
        }
        self.notices.extend((!pass.plan.keeps_all).then_some(Notice::Compacted(id)));
        pass.outputs.iter().for_each(|output| self.background.sync_with_checkpoint(output.file));
        self.remove_after_checkpoint(now, pass.replaced().chain(useless));
        if pass.has_dropped_records() {
            self.note_deletion();
        }
        // That looks at every log, so other passes leave it to the next sweep, unless they need the files that it frees.
        if self.sweep.is_last_wasteful || pass.part_end().is_some() {
            self.sweep.wasteful = self.sweep_shared_files(now).unwrap_or_default();
        }
        self.sweep.touched = true;
        self.forget_past(id);
        if pass.part_end().is_some() {
            // Other segments may keep the shared files for long.
            self.checkpoints.awaiting_holes.extend(pass.replaced().filter(|it| it.shared.is_some()));
            self.hasten_checkpoint(now);
            self.sweep.awaited_checkpoint = Some(self.checkpoints.begun + 1);
            pass.begin_part(self.logs[&id].segments());
            (self.sweep.compacting, self.sweep.resting) = (Some(id), Some(pass));
        } else if !pass.plan.keeps_all && self.sweep.cramped.remove(&id).is_some() {
            tracing::info!("the log of {id} has found room to be compacted");
        }
    }

    /// The pause is in proportion to what was written in vain.
    fn pause_for_room(&mut self, now: Moment, id: PartitionId, pass: &Pass) {
        let pause = Duration::from_secs(pass.copied_bytes() / self.limits.erased_a_second);
        let worth_a_try = pass.copied_bytes() / 4 * 5 + pass.room_needed();
        if self.sweep.cramped.insert(id, (now + pause, worth_a_try)).is_none() {
            tracing::warn!(
                "the log of {id} has no room to be compacted, and keeps its replaced and deleted values"
            );
        }
    }

    /// Those whose compaction waits for room.
    pub fn cramped_logs(&self) -> impl Iterator<Item = PartitionId> {
        self.sweep.cramped.keys().copied()
    }
}
