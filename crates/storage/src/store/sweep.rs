//! Lets logs forget: applies retention, and compacts one log at a time.

use std::collections::VecDeque;
use std::mem;
use std::time::Duration;

use shoal_base::{Moment, Now, PartitionId, earliest};

use super::Store;
use crate::background::Garbage;
use crate::compaction::{Pass, Stop};
use crate::log::Need;
use crate::segment::FileId;
use crate::trouble::Trouble;

const DELAY: Duration = Duration::from_secs(1);
/// The wall clock, which retention goes by, may jump.
const LONGEST_DELAY: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(super) struct Sweep {
    /// Whether anything that a sweep goes by has changed since the last poll.
    pub touched: bool,
    pub due: Option<Moment>,
    /// Logs that want a flush or a pass, in turn.
    needy: VecDeque<PartitionId>,
    /// A segment that keeps too much of the shared files from being freed.
    wasteful: Option<FileId>,
    /// The log being compacted. Its pass is in `resting` between two slices.
    compacting: Option<PartitionId>,
    resting: Option<Box<Pass>>,
}

impl Store {
    /// Runs soon after any change, and otherwise only when something comes of age.
    pub(super) fn sweep(&mut self, now: Now) {
        let sweep = &mut self.sweep;
        if mem::take(&mut sweep.touched) {
            sweep.due = earliest([sweep.due, Some(now.at + DELAY)]);
        }
        if sweep.due.is_none_or(|due| now.at < due) {
            return;
        }
        let (mut starts, mut next_ms, refill) = (Vec::new(), None, sweep.needy.is_empty());
        let mut lap_ends = None;
        for (&id, log) in &mut self.logs {
            let Some(retention) = log.retention else { continue };
            let (start, expiry) = log.retained_start(&retention, now.unix_ms);
            starts.extend((start > log.start()).then_some((id, start)));
            let compaction = match log.compaction_need(now.unix_ms, self.limits.slice) {
                Need::Wait(until) => until,
                Need::Flush | Need::Pass => {
                    sweep.needy.extend(refill.then_some(id));
                    Some(now.unix_ms)
                }
            };
            next_ms = [next_ms, expiry, compaction].into_iter().flatten().min();
            lap_ends = earliest([lap_ends, log.expire_producers(now.at)]);
        }
        let by_wall_clock = next_ms.map(|ms| {
            let delay = Duration::from_millis(ms.saturating_sub(now.unix_ms).max(0) as u64);
            now.at + delay.clamp(DELAY, LONGEST_DELAY)
        });
        sweep.due = earliest([by_wall_clock, lap_ends.map(|at| at.max(now.at + DELAY))]);
        self.recount_producers();
        starts.into_iter().for_each(|(id, start)| self.raise_start(id, start));
        self.sweep.wasteful = self.sweep_shared_files();
        self.journal_high_watermarks();
        self.plan_scrub(now.at);
    }

    pub(super) fn next_slice(&mut self, now: Now) -> Option<Box<Pass>> {
        // A pass reads its inputs from disk, so none may still be on its way there.
        while self.sweep.compacting.is_none() && self.background.is_caught_up() && !self.is_full() {
            if let Some(file) = self.sweep.wasteful.take()
                && let Some(plan) = self.logs.get_mut(&file.partition).and_then(|log| log.plan_copy(file))
            {
                self.sweep.resting = Some(Box::new(Pass::new(plan, self.limits)));
                self.sweep.compacting = Some(file.partition);
                break;
            }
            let id = self.sweep.needy.pop_front()?;
            let Some(log) = self.logs.get_mut(&id) else { continue };
            match log.compaction_need(now.unix_ms, self.limits.slice) {
                Need::Wait(_) => {}
                Need::Flush => self.flush(id, true),
                Need::Pass => {
                    self.sweep.resting = Some(Box::new(Pass::new(log.plan_pass(now.unix_ms), self.limits)));
                    self.sweep.compacting = Some(id);
                }
            }
        }
        let (id, mut pass) = (self.sweep.compacting?, self.sweep.resting.take()?);
        pass.spare_file.get_or_insert_with(|| self.upkeep.new_file(id));
        Some(pass)
    }

    pub(super) fn finish_slice(&mut self, now: Now, mut pass: Box<Pass>) -> Result<(), Trouble> {
        let id = self.sweep.compacting.take().expect("a slice belongs to the pass in progress");
        // A pass is given up before it makes the disk count as full, which would stop the writes.
        let has_room = !self.is_full() && self.has_room_for(4 * self.limits.slice);
        let log = self.logs.get_mut(&id).filter(|log| log.still_suits(&pass.plan));
        let outcome = match (pass.stop.take(), log) {
            (None, Some(_)) if has_room => {
                (self.sweep.compacting, self.sweep.resting) = (Some(id), Some(pass));
                return Ok(());
            }
            (Some(Stop::Finished), Some(log)) => {
                let useless = log.finish_pass(&pass, now.unix_ms);
                pass.outputs.iter().for_each(|output| self.background.sync_with_checkpoint(output.file));
                self.remove_after_checkpoint(now.at, pass.plan.inputs.iter().copied().chain(useless));
                self.sweep.wasteful = self.sweep_shared_files();
                self.forget_past(id);
                return Ok(());
            }
            (Some(Stop::Damaged(file, at)), _) => {
                self.note_damage(file, at);
                Ok(())
            }
            (Some(Stop::Trouble(trouble)), _) => Err(trouble),
            (None | Some(Stop::Finished), _) => Ok(()),
        };
        self.remove_when_synced(pass.outputs.iter().map(Garbage::of));
        outcome
    }
}
