//! When a log is worth compacting, and what it remembers of earlier passes.
//!
//! Each replica compacts by itself, since that changes no key's last value. Purging a tombstone is different:
//! a replica that holds the key's value and has yet to get the tombstone would keep the value for good. So the
//! leader says which tombstones go, and every log remembers how far they are gone.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_base::{ClusterTime, Offset, Retention, Skip, mark};

use super::retention::Vintage;
use super::{AbortedBatches, Log, State};
use crate::compaction::{Pass, Plan};
use crate::segment::{FileId, Segment};

/// Each of these costs a pass when it comes of age. Beyond them, the youngest waits longer.
const MOST_GENERATIONS: usize = 16;
/// The last leader may have had an old disk, and served values that we had long removed. So a new one purges nothing for
/// this long, or for a tenth of a tombstone's life if that is less.
/// If it waited for a whole life, leaders that keep changing would never purge.
const SPARED_BY_A_NEW_LEADER: Duration = Duration::from_secs(600);
/// A segment waits no longer than this, beyond `min.compaction.lag.ms`, for a pass to become worth the copying.
const LONGEST_DIRTY: Duration = Duration::from_hours(24);
/// After a forced promotion, groups have a tombstone's life to read their input again, or this if that is less.
const LONGEST_RESPITE: Duration = Duration::from_hours(1);

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Cleaning {
    /// No two records before this share a key.
    cleaned: Offset,
    /// Generations of tombstones, oldest first: where each ends, and when no replica served its values any more.
    tombstones: Vec<(Offset, ClusterTime)>,
    /// See [`Log::promised`].
    clean_before: Offset,
    /// The leader has said that tombstones before this are to go.
    pub purge_before: Offset,
    /// See [`Log::purged`].
    pub purged: Offset,
    /// Where the last gap ends that compaction had left in what this log was sent, between two batches or within one.
    pub gaps_before: Offset,
}

impl Cleaning {
    pub fn truncate(&mut self, to: Offset) {
        let generations = self.tombstones.iter_mut().map(|(end, _)| end);
        for offset in generations.chain([
            &mut self.cleaned,
            &mut self.clean_before,
            &mut self.purge_before,
            &mut self.purged,
        ]) {
            *offset = to.min(*offset);
        }
    }
}

/// How far compaction has come in a log. See [`Cleaning`] for the fields.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Compacted {
    cleaned: Offset,
    purged: Offset,
}

impl Compacted {
    pub const OF_NOTHING: Self = Self { cleaned: Offset::MAX, purged: 0 };

    /// No value is left that a tombstone before this offset has replaced.
    pub fn clean_before(self) -> Offset {
        self.cleaned.max(self.purged)
    }

    /// What holds of this log once it has these offsets from another. `None` if a deleted key could come back.
    pub fn with(self, theirs: Self, offsets: Range<Offset>) -> Option<Self> {
        // The patch may hold values whose tombstones we have purged.
        let brings_values = offsets.start.max(theirs.cleaned).max(theirs.purged) < self.purged;
        // It may lack tombstones whose values we still hold.
        let lacks_until = if offsets.start < theirs.purged { theirs.purged.min(offsets.end) } else { 0 };
        let lacks_tombstones = self.purged.max(self.cleaned) < lacks_until;
        let cleaned = self.cleaned.min(theirs.cleaned.max(theirs.purged).max(offsets.start));
        (!brings_values && !lacks_tombstones)
            .then_some(Self { cleaned, purged: self.purged.max(lacks_until) })
    }
}

/// What compaction needs next from a log.
pub(crate) enum Need {
    /// Its tail would have filled or outlived a segment, or holds tombstones that are to go.
    Flush,
    /// Its readers wait for a pass over this segment, whose end may not be committed for long.
    Split(FileId),
    Pass {
        until: Offset,
    },
    /// Nothing for this long, or until the log changes.
    Wait(Option<Duration>),
}

impl Log {
    /// Tombstones before this offset may be missing, and none after it is. The log holds no value that a
    /// tombstone before it replaced.
    ///
    /// It lies beyond the end while the log is being copied from one that was purged that far.
    pub fn purged(&self) -> Offset {
        self.state.cleaning.purged
    }

    /// Formats up to 8 noted no basis. This is as much of it as their logs show.
    pub(crate) fn infer_basis(&mut self) {
        if self.provenance().whole_from() == 0 {
            let mut gaps_before = self.state.cleaning.gaps_before;
            // A later format's gap may be a mirror's, in a tail that the next leader lacks.
            if self.epoch_entry_at(gaps_before - 1).is_some_and(|it| it.writer.is_some()) {
                gaps_before = gaps_before.min(self.committed());
            }
            self.raise_basis(self.compacted().clean_before().max(gaps_before));
        }
    }

    /// No client is to be served a value that a tombstone before this offset has replaced. The log is compacted that
    /// far without waiting for it to be worth the copying. Only an entry of the WAL raises it, and never past the end.
    ///
    /// An election that loses a marker opens a transaction again, and no pass gets beyond that until it has ended. Only a
    /// leader can tell this from a marker that is yet to be copied.
    pub fn promised(&self) -> Offset {
        let promised = self.state.cleaning.clean_before;
        if !self.leads || promised <= self.last_stable() {
            return promised;
        }
        self.transactions().open().values().map(|open| open.first).fold(promised, Offset::min)
    }

    /// The log holds no value that a tombstone before this offset has replaced.
    pub fn clean_before(&self) -> Offset {
        self.state.cleaning.cleaned.max(self.purged()).max(self.copied_clean).max(self.start())
    }

    /// Whether to read from this offset on could break the log's promise. It is then about to be compacted.
    pub fn must_compact_first(&self, from: Offset) -> bool {
        self.retention.is_some() && from.max(self.clean_before()) < self.promised()
    }

    /// What another replica has compacted is owed whatever the policy has become, since its tombstones may be gone there.
    pub(crate) fn is_compacted(&self) -> bool {
        self.retention.is_some_and(|retention| retention.compact || self.owed_until().is_some())
    }

    /// The life of the tombstones before this offset has begun.
    pub fn aging_before(&self) -> Offset {
        let Cleaning { tombstones, purge_before, purged, .. } = &self.state.cleaning;
        tombstones.last().map_or(0, |&(end, _)| end).max(*purge_before).max(*purged)
    }

    pub(super) fn promise(&mut self, before: Offset) {
        // Only what is committed is ever compacted, and only then can we keep the promise.
        self.commit(before);
        self.state.cleaning.clean_before = self.state.cleaning.clean_before.max(before.min(self.end()));
    }

    /// Returns whether that is news.
    pub(crate) fn age_tombstones(&mut self, before: Offset, time: ClusterTime) -> bool {
        let is_news = self.aging_before() < before;
        if is_news {
            self.state.cleaning.tombstones.truncate(MOST_GENERATIONS - 1);
            self.state.cleaning.tombstones.push((before, time));
        }
        is_news
    }

    /// The next batches come from a log that is clean up to here.
    pub(crate) fn copy_from_clean(&mut self, before: Offset) {
        let is_empty = self.start() == self.end();
        self.copied_clean = if is_empty { before } else { self.copied_clean.min(before.max(self.end())) };
    }

    pub(crate) fn set_purge_cutoff(&mut self, before: Offset) {
        let cleaning = &mut self.state.cleaning;
        cleaning.purge_before = before;
        // A checkpoint of an earlier version may hold a promise beyond the end.
        cleaning.clean_before = cleaning.clean_before.min(self.state.end);
    }

    /// Returns the offset before which tombstones have lived long enough, and how long until more have.
    pub(crate) fn expired_tombstones(
        &self,
        retention: &Retention,
        time: ClusterTime,
    ) -> (Offset, Option<Duration>) {
        let mut expired = self.state.cleaning.purge_before;
        let led_for = self.led_since.map_or(Duration::ZERO, |since| time.since(since));
        let spared_for = (retention.tombstone_life / 10).min(SPARED_BY_A_NEW_LEADER).saturating_sub(led_for);
        for &(end, since) in self.state.cleaning.tombstones.iter().filter(|_| retention.compact) {
            let life_left = retention.tombstone_life.saturating_sub(time.since(since));
            match life_left.max(spared_for).max(self.lag_left(end, since, retention, time)) {
                Duration::ZERO => expired = expired.max(end),
                time_left => return (expired, Some(time_left)),
            }
        }
        (expired, None)
    }

    /// How long `min.compaction.lag.ms`, which may have been raised, still protects a generation of tombstones. They are
    /// at least as old as the generation, and as the newest record of their segments.
    fn lag_left(
        &self,
        end: Offset,
        since: ClusterTime,
        retention: &Retention,
        time: ClusterTime,
    ) -> Duration {
        let by_generation = retention.compaction_lag.saturating_sub(time.since(since));
        if self.segments().last().map_or(self.start(), |last| last.end) < end {
            return by_generation;
        }
        let holders = self.segments().iter().take_while(|segment| segment.base < end);
        let by_segments = holders.map(|segment| time_until_ripe(segment, retention, time)).max();
        by_generation.min(by_segments.unwrap_or_default())
    }

    /// Also closes the last segment if it is due. Copying `few_bytes` is always worth it.
    pub(crate) fn compaction_need(&mut self, time: ClusterTime, few_bytes: u64) -> Need {
        let Some(retention) =
            self.retention.filter(|_| self.is_compacted() && !self.is_damaged() && !self.is_outdated())
        else {
            return Need::Wait(None);
        };
        let overdue = self.overdue_until();
        let State { segments, arrivals, .. } = &mut self.state;
        let longest_open = retention.segment_age.min(retention.longest_compaction_lag);
        let until_too_old = |since| longest_open.saturating_sub(time.since(since));
        let flush_in = arrivals.first().filter(|_| self.tail.weight() > 0).map(until_too_old);
        let flushed = segments.last().map_or(0, |last| last.end);
        let mut close_in = None;
        if let Some(open) = segments.last_mut().filter(|last| last.open) {
            close_in = Some(until_too_old(open.created));
            let holds_overdue = overdue.is_some_and(|until| open.base < until && until <= open.end);
            open.open = close_in != Some(Duration::ZERO) && !holds_overdue;
        }

        let ripe = self.ripe_segments(&retention, time);
        let cleaned = self.state.cleaning.cleaned;
        let (clean, dirty) = ripe.split_at(ripe.partition_point(|segment| segment.end <= cleaned));
        let size = |segments: &[Segment]| segments.iter().map(Segment::bytes).sum::<u64>();
        // Waiting until a share is new keeps the copying in proportion to the writing.
        let [old, new] = [clean, dirty].map(|part| u128::from(size(part)));
        let is_dirty_enough = new * 1_000_000 >= (old + new) * u128::from(retention.least_dirty_ppm);
        let longest_dirty =
            retention.compaction_lag.saturating_add(LONGEST_DIRTY).min(retention.longest_compaction_lag);
        let due_in = dirty.first().map(|oldest| longest_dirty.saturating_sub(time.since(oldest.created)));
        let is_worth_it = retention.compact
            && due_in.is_some_and(|it| it.is_zero() || is_dirty_enough || size(clean) <= few_bytes);
        if let Some(last) = ripe.last().filter(|last| is_worth_it || overdue.is_some_and(|it| it <= last.end))
        {
            return Need::Pass { until: last.end };
        }
        if let Some(next) = self.segments().get(ripe.len()).filter(|next| self.holds_up_readers(next)) {
            return Need::Split(next.file);
        }
        if flush_in == Some(Duration::ZERO)
            || self.tail.unflushed_bytes() > retention.segment_bytes
            || (overdue > Some(flushed) && flush_in.is_some())
        {
            return Need::Flush;
        }
        let ripen_in = self.segments().get(ripe.len()).map(|next| time_until_ripe(next, &retention, time));
        Need::Wait(
            [flush_in, close_in, ripen_in, due_in].into_iter().flatten().filter(|it| !it.is_zero()).min(),
        )
    }

    /// A pass takes only segments that are wholly stable, and the high watermark of a lone leader does not rise.
    fn holds_up_readers(&self, segment: &Segment) -> bool {
        self.leads
            && self.must_compact_first(segment.base)
            && (self.promised()..segment.end).contains(&self.last_stable())
    }

    /// The offset up to which the log must be compacted now, however little that gains.
    fn overdue_until(&self) -> Option<Offset> {
        self.owed_until().max(self.if_due(self.purged(), self.state.cleaning.purge_before))
    }

    /// The offset up to which another replica has been compacted, and this one has yet to be.
    fn owed_until(&self) -> Option<Offset> {
        let cleaned = self.state.cleaning.cleaned;
        self.if_due(cleaned, self.promised()).max(self.if_due(cleaned, self.asked_clean))
    }

    fn if_due(&self, done: Offset, until: Offset) -> Option<Offset> {
        (done.max(self.start()) < until && until <= self.last_stable()).then_some(until)
    }

    /// What is owed was old enough on the leader, even if it shares a segment with younger records here.
    fn ripe_segments(&self, retention: &Retention, time: ClusterTime) -> &[Segment] {
        let owed_until = self.owed_until();
        let is_ripe = |segment: &&Segment| {
            !segment.open
                && segment.end <= self.last_stable()
                && (Some(segment.base) < owed_until || self.may_replace(segment, retention, time))
        };
        &self.segments()[..self.segments().iter().take_while(is_ripe).count()]
    }

    fn may_replace(&self, segment: &Segment, retention: &Retention, time: ClusterTime) -> bool {
        self.compactable_before.is_none_or(|limit| segment.end <= limit)
            && time_until_ripe(segment, retention, time).is_zero()
    }

    /// Only after [`Need::Pass`]. `None` if no segment ends by `until`.
    pub(crate) fn plan_pass(&self, time: ClusterTime, until: Offset, skips: Vec<Skip>) -> Option<Plan> {
        let retention = self.retention.unwrap_or_default();
        let ripe = self.ripe_segments(&retention, time);
        let inputs = &ripe[..ripe.partition_point(|segment| segment.end <= until)];
        let is_any_young = inputs.iter().any(|input| !self.may_replace(input, &retention, time));
        let awaits_correction = self.awaits_correction(&skips);
        mark!("storage: a pass waits until the log is told of its transactions", if awaits_correction);
        (!inputs.is_empty() && self.generation().knows(&skips) && !awaits_correction).then(|| Plan {
            note_before: self.owed_until().filter(|_| is_any_young || !retention.compact),
            inputs: inputs.to_vec(),
            done: Vec::new(),
            start: self.start(),
            cleaned: self.state.cleaning.cleaned,
            horizon: self.state.cleaning.purge_before,
            pinned: self.pinned_batches(),
            aborted: AbortedBatches::of(self.aborted_within(self.start()..until)),
            corrections: self.corrections.count,
            evicted: self.state.producers.evicted_offsets(),
            skips,
            segment_bytes: retention.segment_bytes,
            segment_age: retention.max_age.filter(|_| retention.delete).map(|_| retention.segment_age),
            keeps_all: false,
            split_at: None,
            reopens: false,
        })
    }

    fn pinned_batches(&self) -> Vec<Offset> {
        let mut offsets = self.state.producers.remembered_batches();
        offsets.extend(self.transactions().last_markers().values().map(|last| last.offset));
        offsets.sort();
        offsets
    }

    /// Closes the segment, so that all its batches can be copied to a file of their own.
    pub(crate) fn plan_copy(&mut self, file: FileId) -> Option<Plan> {
        if self.segments().first().filter(|_| !self.is_outdated())?.file == file {
            self.note_trimmed();
        }
        let segment = self.state.segments.iter_mut().find(|segment| segment.file == file)?;
        let reopens = std::mem::take(&mut segment.open);
        let (inputs, start) = (vec![*segment], self.start());
        Some(Plan { inputs, start, segment_bytes: u64::MAX, keeps_all: true, reopens, ..Plan::default() })
    }

    /// Only after [`Need::Split`]. The segment's stable batches get a file of their own.
    pub(crate) fn plan_split(&mut self, file: FileId) -> Option<Plan> {
        Some(Plan { split_at: Some(self.last_stable()), reopens: false, ..self.plan_copy(file)? })
    }

    pub(crate) fn compacted(&self) -> Compacted {
        Compacted { cleaned: self.state.cleaning.cleaned, purged: self.purged() }
    }

    /// Puts the parts of a repaired copy in a segment's place. There are none if compaction has left nothing of it.
    pub(crate) fn replace_segment(&mut self, old: FileId, new: &[Segment], compacted: Compacted) {
        let State { segments, cleaning, .. } = &mut self.state;
        let at = segments.iter().position(|it| it.file == old).expect("a repair ends with its segment");
        // The patches say nothing of later tombstones.
        let purged = compacted.purged.min(segments[at].end);
        segments.splice(at..=at, new.iter().copied());
        cleaning.cleaned = cleaning.cleaned.min(compacted.cleaned);
        cleaning.purged = cleaning.purged.max(purged);
        self.copied_clean = self.copied_clean.min(compacted.cleaned);
    }

    /// Returns where the segment ends that has the record before this offset. That is the offset itself if none has.
    pub(crate) fn close_segment_at(&mut self, offset: Offset) -> Offset {
        let Some(segment) = self.state.segments.iter_mut().rfind(|it| it.base < offset) else {
            return offset;
        };
        segment.open = false;
        segment.end.max(offset)
    }

    /// Puts another log's batches in the place of all that this one has there, and returns the segments that had those.
    pub(crate) fn replace_offsets(
        &mut self,
        offsets: Range<Offset>,
        new: &[Segment],
        theirs: Compacted,
    ) -> Vec<Segment> {
        let State { segments, cleaning, .. } = &mut self.state;
        let [first, last] =
            [offsets.start, offsets.end].map(|end| segments.partition_point(|it| it.end <= end));
        assert!(
            segments.get(last).is_none_or(|next| next.base >= offsets.end),
            "a segment is replaced in part"
        );
        let still_purged = if cleaning.purged > offsets.end { cleaning.purged } else { 0 };
        (cleaning.cleaned, cleaning.purged) =
            (cleaning.cleaned.min(theirs.cleaned), still_purged.max(theirs.purged));
        // Values may have come back, so their tombstones must live again.
        (cleaning.tombstones, cleaning.purge_before) = (Vec::new(), cleaning.purged);
        cleaning.gaps_before = cleaning.gaps_before.max(offsets.end);
        self.copied_clean = self.copied_clean.min(theirs.cleaned);
        self.tail.raise_start(offsets.end);
        self.set_aside_from = None;
        segments.splice(first..last, new.iter().copied()).collect()
    }

    fn position_of(&self, plan: &Plan) -> usize {
        self.segments().iter().take_while(|segment| segment.file != plan.inputs[0].file).count()
    }

    /// Takes out of the plan what has been deleted from the log's front, so that retention does not call off every pass
    /// that outlasts a segment. What was copied from there lies before the start, as in any first segment.
    pub(crate) fn trim_plan(&self, plan: &mut Plan) {
        let is_gone = |input: &&Segment| {
            input.end <= self.start() && self.segments().first().is_some_and(|first| first.base >= input.end)
        };
        let gone = plan.inputs.iter().take_while(is_gone).count();
        if gone < plan.inputs.len() {
            plan.inputs.drain(..gone);
        }
    }

    /// Whether the pass's inputs are still the log's, whole, and still to be compacted.
    pub(crate) fn still_suits(&self, plan: &Plan) -> bool {
        let extent = |segment: &Segment| (segment.file, segment.end);
        let (earlier, held) = self.segments().split_at(self.position_of(plan));
        let is_rest_as_left = || plan.done.ends_with(&Vec::from_iter(earlier.iter().map(|it| it.file)));
        // A repair changes how far the log is clean, so no pass runs beside one.
        let is_owed = plan.note_before.is_some_and(|before| before <= self.promised().max(self.asked_clean));
        let is_compacted = self.retention.is_some_and(|retention| retention.compact || is_owed);
        !self.is_damaged()
            && !self.is_outdated()
            && (plan.keeps_all || is_compacted && self.generation().knows(&plan.skips) && is_rest_as_left())
            && self.has_outcomes_of(plan)
            && plan.horizon <= self.state.cleaning.purge_before
            && held.iter().take(plan.inputs.len()).map(extent).eq(plan.inputs.iter().map(extent))
    }

    /// Its inputs were stable, so no later batch has a say in what was aborted among them.
    fn has_outcomes_of(&self, plan: &Plan) -> bool {
        plan.keeps_all || plan.corrections == self.corrections.count
    }

    /// Swaps in a pass, or a part of one. Returns the outputs that the log's start has passed meanwhile.
    pub(crate) fn finish_pass(&mut self, pass: &Pass) -> Vec<Segment> {
        assert!(self.has_outcomes_of(&pass.plan), "a pass has judged by outcomes that were corrected since");
        let State { segments, start, cleaning, .. } = &mut self.state;
        let closed = pass.outputs.iter().map(|output| output.closed());
        let (useful, useless): (Vec<_>, _) = closed.partition(|output| output.end > *start);
        let replaced = BTreeSet::from_iter(pass.replaced().map(|input| input.file));
        let [has_new_first, has_new_last] =
            [segments.first(), segments.last()].map(|it| it.is_some_and(|it| replaced.contains(&it.file)));
        if let Some(first) = useful.first().filter(|_| has_new_first) {
            self.trimming.copy = Some((first.file, pass.plan.start));
        }
        let reopens = pass.plan.reopens && has_new_last && !useful.is_empty();
        segments.retain(|segment| !replaced.contains(&segment.file));
        segments.extend(useful);
        segments.sort_by_key(|segment| segment.end);
        segments.last_mut().into_iter().for_each(|last| last.open |= reopens);
        if pass.plan.keeps_all {
            return useless;
        }
        let noted_until = pass.noted_until.expect("keys are noted before anything is copied");
        let reach = pass.part_end().unwrap_or(Offset::MAX);
        let horizon = pass.plan.horizon.min(reach);
        cleaning.cleaned = noted_until.min(reach.max(pass.plan.cleaned));
        // Memory must not go on serving a value whose tombstone is gone from the segments.
        self.tail.evict(cleaning.cleaned, cleaning.cleaned);
        mark!("storage: tombstones are purged", if horizon > cleaning.purged);
        cleaning.purged = cleaning.purged.max(horizon);
        cleaning.tombstones.retain(|&(end, _)| end > horizon);
        self.state.transactions.forget_aborted(horizon);
        self.raise_basis(noted_until);
        useless
    }
}

fn time_until_ripe(segment: &Segment, retention: &Retention, time: ClusterTime) -> Duration {
    let respite = retention.tombstone_life.min(LONGEST_RESPITE);
    let respite =
        retention.renewed_unix_ms.map_or(Duration::ZERO, |it| respite.saturating_sub(time.since_date(it)));
    match retention.compaction_lag {
        Duration::ZERO => respite,
        lag => Vintage::of(segment).time_until(lag, retention, time).max(respite),
    }
}
