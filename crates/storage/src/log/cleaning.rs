//! When a log is worth compacting, and what it remembers of earlier passes.

use serde::{Deserialize, Serialize};
use shoal_base::{Offset, Retention};

use super::retention::later;
use super::{Log, State};
use crate::compaction::{Pass, Plan};
use crate::segment::{FileId, Segment};

/// Each of these costs a pass when it comes of age. Beyond them, the youngest waits longer.
const MOST_GENERATIONS: usize = 16;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Cleaning {
    /// No two records before this share a key.
    cleaned: Offset,
    /// Generations of tombstones, oldest first: where each ends, and when it had replaced its values.
    tombstones: Vec<(Offset, i64)>,
}

impl Cleaning {
    pub fn truncate(&mut self, to: Offset) {
        self.cleaned = self.cleaned.min(to);
        self.tombstones.iter_mut().for_each(|(end, _)| *end = to.min(*end));
    }
}

/// What compaction needs next from a log.
pub(crate) enum Need {
    /// Its tail would have filled or outlived a segment.
    Flush,
    Pass,
    /// Nothing until this time, or until the log changes.
    Wait(Option<i64>),
}

impl Log {
    /// Also closes the last segment if it is old enough. Copying `few_bytes` is always worth it.
    pub(crate) fn compaction_need(&mut self, unix_ms: i64, few_bytes: u64) -> Need {
        let Some(retention) = self.retention.filter(|retention| retention.compact && !self.is_damaged())
        else {
            return Need::Wait(None);
        };
        let State { segments, unflushed_since_ms, .. } = &mut self.state;
        let flush_at = (self.tail.weight() > 0).then(|| later(*unflushed_since_ms, retention.segment_age));
        let open = segments.last_mut().filter(|last| last.open);
        let close_at = open.as_ref().map(|open| later(open.created_ms, retention.segment_age));
        if let Some(open) = open {
            open.open = close_at.is_some_and(|at| unix_ms < at);
        }

        let ripe = self.ripe_segments(&retention, unix_ms);
        let Cleaning { cleaned, tombstones } = &self.state.cleaning;
        let (clean, dirty) = ripe.split_at(ripe.partition_point(|segment| segment.end <= *cleaned));
        let size = |segments: &[Segment]| segments.iter().map(Segment::bytes).sum::<u64>();
        let purge_at = tombstones.first().map(|&(_, since)| later(since, retention.tombstone_life));
        // Waiting until half is new keeps the copying in proportion to the writing.
        let is_worth_it = !dirty.is_empty() && size(clean) <= size(dirty).max(few_bytes);
        if is_worth_it || (!ripe.is_empty() && purge_at.is_some_and(|at| at <= unix_ms)) {
            return Need::Pass;
        }
        if flush_at.is_some_and(|at| at <= unix_ms) || self.tail.unflushed_bytes() > retention.segment_bytes {
            return Need::Flush;
        }
        let ripen_at =
            self.segments().get(ripe.len()).map(|next| later(next.newest_ms(), retention.compaction_lag));
        Need::Wait(
            [flush_at, close_at, purge_at, ripen_at].into_iter().flatten().filter(|&at| at > unix_ms).min(),
        )
    }

    fn ripe_segments(&self, retention: &Retention, unix_ms: i64) -> &[Segment] {
        let lag = retention.compaction_lag;
        let is_ripe = |segment: &&Segment| {
            !segment.open
                && segment.end <= self.committed()
                && (lag.is_zero() || later(segment.newest_ms(), lag) <= unix_ms)
        };
        &self.segments()[..self.segments().iter().take_while(is_ripe).count()]
    }

    /// Only after [`Need::Pass`].
    pub(crate) fn plan_pass(&self, unix_ms: i64) -> Plan {
        let retention = self.retention.unwrap_or_default();
        let Cleaning { cleaned, tombstones } = &self.state.cleaning;
        let of_age =
            tombstones.iter().take_while(|&&(_, since)| later(since, retention.tombstone_life) <= unix_ms);
        Plan {
            inputs: self.ripe_segments(&retention, unix_ms).to_vec(),
            start: self.start(),
            cleaned: *cleaned,
            horizon: of_age.last().map_or(-1, |&(end, _)| end),
            pinned: self.state.producers.remembered_batches(),
            evicted: self.state.producers.evicted_offsets(),
            segment_bytes: retention.segment_bytes,
            keeps_all: false,
        }
    }

    /// Closes the segment, so that all its batches can be copied to a file of their own.
    pub(crate) fn plan_copy(&mut self, file: FileId) -> Option<Plan> {
        let segment = self.state.segments.iter_mut().find(|segment| segment.file == file)?;
        segment.open = false;
        let (inputs, start) = (vec![*segment], self.start());
        let (pinned, segment_bytes) = (Vec::new(), u64::MAX);
        let (cleaned, horizon, evicted) = (start, -1, 0..0);
        Some(Plan { inputs, start, cleaned, horizon, pinned, evicted, segment_bytes, keeps_all: true })
    }

    fn position_of(&self, plan: &Plan) -> usize {
        self.segments().iter().take_while(|segment| segment.file != plan.inputs[0].file).count()
    }

    /// Whether the pass's inputs are still the log's, whole, and still to be compacted.
    pub(crate) fn still_suits(&self, plan: &Plan) -> bool {
        let extent = |segment: &Segment| (segment.file, segment.end);
        let held = self.segments()[self.position_of(plan)..].iter().take(plan.inputs.len());
        (plan.keeps_all || self.retention.is_some_and(|retention| retention.compact))
            && held.map(extent).eq(plan.inputs.iter().map(extent))
    }

    /// Returns the outputs that the log's start has passed meanwhile.
    pub(crate) fn finish_pass(&mut self, pass: &Pass, unix_ms: i64) -> Vec<Segment> {
        let first = self.position_of(&pass.plan);
        let State { segments, start, cleaning, .. } = &mut self.state;
        let closed = pass.outputs.iter().map(|output| output.closed());
        let (useful, useless): (Vec<_>, _) = closed.partition(|output| output.end > *start);
        segments.splice(first..first + pass.plan.inputs.len(), useful);
        if pass.plan.keeps_all {
            return useless;
        }
        cleaning.cleaned = pass.noted_until.expect("keys are noted before anything is copied");
        cleaning.tombstones.retain(|&(end, _)| end > pass.plan.horizon);
        if pass.kept_new_tombstone {
            cleaning.tombstones.truncate(MOST_GENERATIONS - 1);
            cleaning.tombstones.push((cleaning.cleaned, unix_ms));
        }
        useless
    }
}
