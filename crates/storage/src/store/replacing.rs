//! Brings an outdated log into its leader's [generation](crate::Generation), a segment at a time.
//!
//! An old segment stays until its replacement is synced, so this takes the room of one segment, and a leader that fails
//! midway costs no record. The log stays outdated until all of it would outlast a crash. After one it begins again.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use shoal_base::{Moment, Now, Offset, PartitionId, mark};

use super::{Notice, Store};
use crate::background::Garbage;
use crate::change::Change;
use crate::log::{Compacted, Generation, Log, Provenance};
use crate::repair::Patch;
use crate::replace::{Draft, Step, Stop};
use crate::segment::Segment;
use crate::set_aside::{Certainty, SetAsideFile};
use crate::trouble::Trouble;

/// After a draft has been given up for lack of room, or for an error of the disk.
const REST: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Replacements {
    logs: BTreeMap<PartitionId, Replacement>,
    in_flight: bool,
}

struct Replacement {
    leader: Provenance,
    /// What has yet to be replaced. Beyond it both logs have every record.
    rest: Range<Offset>,
    /// What holds of all that has been.
    compacted: Compacted,
    draft: Option<Draft>,
    /// It follows the draft, and has yet to be written.
    patch: Option<Patch>,
    /// While a job has the draft: what held of the log when that was planned.
    planned_for: Option<Compacted>,
    rests_until: Moment,
}

impl Replacement {
    fn new(log: &Log, leader: Provenance) -> Self {
        let until = leader.whole_from().max(log.provenance().whole_from()).max(log.purged()).min(log.end());
        Self {
            leader,
            rest: log.start()..until,
            compacted: Compacted::OF_NOTHING,
            draft: None,
            patch: None,
            planned_for: None,
            rests_until: Moment::START,
        }
    }

    /// The next offsets, which lie in no more than one segment, and that segment.
    fn next(&self, log: &Log) -> (Range<Offset>, Option<Segment>) {
        let from = self.draft.as_ref().map_or(self.rest.start, |draft| draft.offsets.end).max(log.start());
        let input = log.segments().iter().find(|it| it.end > from);
        (from..input.map_or(self.rest.end, |it| it.end.min(self.rest.end)), input.copied())
    }
}

impl Store {
    /// For a log that leads. Its holes, if it has any, are the partition's from now on. If a crash could still change those,
    /// the log is only outdated for now, and a [`Notice::Repaired`] follows.
    pub fn begin_generation(&mut self, id: PartitionId, generation: Generation) {
        self.stop_replacing(id);
        let generation = if self.has_unsaved_repair(id) { Generation::Outdated } else { generation };
        self.set_provenance(id, self.logs[&id].as_it_stands(generation));
    }

    /// For a log that is about to take batches from this leader's.
    pub fn compare_generations(&mut self, id: PartitionId, leader: Provenance, has_our_basis: bool) {
        let log = &self.logs[&id];
        if has_our_basis && log.generation().is_shared_with(leader.generation) {
            return;
        }
        self.set_provenance(id, log.as_it_stands(Generation::Outdated));
        if self.replacements.logs.get(&id).is_none_or(|it| it.leader.generation != leader.generation) {
            self.replace_from_the_start(id, leader);
            self.finish_replacing(id);
        }
    }

    /// The next batches may lack what records up to this log's basis have replaced.
    pub fn rest_on(&mut self, id: PartitionId, source: Provenance) {
        self.set_provenance(id, self.logs[&id].provenance().resting_on(source));
    }

    pub(super) fn set_provenance(&mut self, id: PartitionId, provenance: Provenance) {
        let before = self.logs[&id].provenance();
        if provenance.generation != before.generation {
            self.call_off_repair(id);
            self.sweep.touched = true;
        }
        if provenance != before {
            self.record(id, Change::Provenance(Box::new(provenance)));
        }
    }

    pub fn logs_being_replaced(&self) -> impl Iterator<Item = PartitionId> {
        self.replacements.logs.keys().copied()
    }

    /// The log stays outdated.
    pub fn stop_replacing(&mut self, id: PartitionId) {
        let draft = self.replacements.logs.remove(&id).and_then(|it| it.draft);
        self.discard(draft);
    }

    fn replace_from_the_start(&mut self, id: PartitionId, leader: Provenance) {
        self.stop_replacing(id);
        if leader.generation != Generation::Outdated {
            self.replacements.logs.insert(id, Replacement::new(&self.logs[&id], leader));
        }
    }

    /// For a log that has been cut, emptied or removed.
    pub(super) fn review_replacement(&mut self, id: PartitionId) {
        let log = self.logs.get(&id).filter(|log| log.is_outdated());
        match (self.replacements.logs.get(&id), log) {
            (Some(it), Some(log)) if log.end() < it.rest.end => self.replace_from_the_start(id, it.leader),
            (Some(_), None) => self.stop_replacing(id),
            _ => {}
        }
    }

    fn discard(&mut self, draft: Option<Draft>) {
        self.remove_when_synced(draft.iter().flat_map(Draft::files).map(Garbage::Segment));
    }

    fn finish_replacing(&mut self, id: PartitionId) {
        let Some((replacement, log)) = self.replacements.logs.get(&id).zip(self.log(id)) else { return };
        if replacement.rest.end <= replacement.rest.start.max(log.start()) && !self.has_unsaved_repair(id) {
            let mut provenance = log.provenance();
            provenance.generation = replacement.leader.generation;
            self.stop_replacing(id);
            self.set_provenance(id, provenance);
            self.notices.push_back(Notice::Repaired(id));
        }
    }

    /// To be called now and then while the log is being replaced. Returns the offsets for which [`Store::replace`] would take
    /// a patch now.
    pub fn go_on_replacing(&mut self, now: Moment, id: PartitionId) -> Option<Range<Offset>> {
        self.finish_replacing(id);
        let replacement = self.replacements.logs.get(&id).filter(|_| self.wal.has_begun())?;
        if replacement.patch.is_some() || replacement.planned_for.is_some() || now < replacement.rests_until {
            return None;
        }
        let until = replacement.rest.end;
        if self.logs[&id].tail.unflushed().next().is_some_and(|first| first.header().base_offset() < until) {
            self.flush(id, true);
        }
        let until = self.logs.get_mut(&id)?.close_segment_at(until);
        self.replacements.logs.get_mut(&id)?.rest.end = until;
        let (offsets, _) = self.replacements.logs[&id].next(&self.logs[&id]);
        (self.evict_early(id, until) && !offsets.is_empty()).then_some(offsets)
    }

    /// One that is not wanted is ignored.
    pub fn replace(&mut self, now: Moment, id: PartitionId, patch: &Patch) {
        if self.go_on_replacing(now, id).is_some_and(|wanted| patch.fits(&wanted))
            && let Some(replacement) = self.replacements.logs.get_mut(&id)
            && replacement.leader.generation == patch.provenance.generation
        {
            replacement.patch = Some(patch.clone());
        }
    }

    /// For offsets that no replica can read. They are damage in the new segment too.
    pub fn replace_with_hole(&mut self, now: Moment, id: PartitionId, offsets: Range<Offset>) {
        if let Some(provenance) = self.replacements.logs.get(&id).map(|it| it.leader) {
            let (batches, compacted) = (Vec::new(), Compacted::OF_NOTHING);
            self.replace(now, id, &Patch { offsets, batches, compacted, provenance, is_hole: true });
        }
    }

    pub(super) fn next_step_to_replace(&mut self, now: Now) -> Option<Box<Step>> {
        while !self.replacements.in_flight {
            let (id, patch) =
                self.replacements.logs.iter_mut().find_map(|(&id, it)| Some((id, it.patch.take()?)))?;
            if let Some(step) = self.plan_step(now, id, patch) {
                self.replacements.in_flight = true;
                return Some(Box::new(step));
            }
        }
        None
    }

    fn plan_step(&mut self, now: Now, id: PartitionId, patch: Patch) -> Option<Step> {
        let has_room = self.has_room_to_copy(patch.batches.iter().map(|it| it.0.len() as u64).sum());
        let (log, replacement) = (&self.logs[&id], self.replacements.logs.get_mut(&id)?);
        let (Range { start, end }, (wanted, input)) = (patch.offsets.clone(), replacement.next(log));
        if !has_room {
            tracing::warn!("an outdated segment of {id} cannot be replaced until the disk has room for it");
            replacement.rests_until = now.at + REST;
            let draft = replacement.draft.take();
            self.discard(draft);
            self.hasten_checkpoint(now.at);
            return None;
        }
        // No deleted key may come back: not between two of the leader's batches, nor between those and what stays of ours.
        let may_precede_ours = |compacted: Compacted| log.purged() <= compacted.clean_before().max(end);
        let compacted = replacement.draft.as_ref().map_or(replacement.compacted, |draft| draft.compacted);
        let compacted = compacted.with(patch.compacted, start..end);
        let Some(compacted) = compacted.filter(|&it| end < replacement.rest.end || may_precede_ours(it))
        else {
            self.replace_from_the_start(id, patch.provenance);
            return None;
        };
        let mut draft = replacement.draft.take().unwrap_or_else(|| Draft {
            offsets: replacement.rest.clone(),
            outputs: Vec::new(),
            damage: Vec::new(),
            compacted,
            source: patch.provenance,
            surplus: self.upkeep.new_file(id),
            surplus_bytes: 0,
        });
        (draft.offsets.end, draft.compacted) = (end, compacted);
        draft.source = draft.source.resting_on(patch.provenance);
        let arrived = input.map_or(self.timekeeper.time(now), |input| input.arrived);
        // A hole gets a segment of its own, so that a read finds no more offsets damaged here than the leader does.
        let segment_bytes = log.retention.unwrap_or_default().segment_bytes;
        let may_go_on = draft.outputs.last().is_some_and(|last| last.open && last.size < segment_bytes);
        let first = patch.batches.first().filter(|_| !may_go_on).map(|it| it.0.header().base_offset());
        if let Some(base) = first.or(patch.is_hole.then_some(start)) {
            let created = input.map_or(arrived, |input| input.created);
            draft.outputs.push(Segment::new(self.upkeep.new_file(id), base, created));
        }
        let name_of_surplus = (end == wanted.end && may_precede_ours(compacted)).then(|| {
            let number = self.seat.lock().set_aside.next_number();
            SetAsideFile::new(number, id, log.label(), draft.offsets.clone(), Certainty::Unconfirmed)
        });
        replacement.planned_for = Some(log.compacted());
        let index_interval = self.limits.index_interval;
        Some(Step {
            draft,
            patch,
            input,
            arrived,
            name_of_surplus,
            index_interval,
            stop: None,
            free_bytes: None,
        })
    }

    pub(super) fn finish_step_to_replace(&mut self, now: Moment, step: Step) -> Result<(), Trouble> {
        let Step { draft, input, name_of_surplus, stop, free_bytes, .. } = step;
        let (id, is_complete) = (draft.surplus.partition, name_of_surplus.is_some());
        self.replacements.in_flight = false;
        self.note_free_bytes(free_bytes);
        if let Some(file) = name_of_surplus.filter(|_| draft.surplus_bytes > 0 && stop.is_none()) {
            tracing::warn!("records of an outdated copy, which its leader lacks, are set aside in {file}");
            self.seat.lock().set_aside.add(file);
        }
        if let Some((replacement, log)) = self.replacements.logs.get_mut(&id).zip(self.logs.get(&id)) {
            let still_suits = replacement.planned_for.take() == Some(log.compacted())
                && input.is_none_or(|input| log.segment(input.file).is_some());
            if stop.is_some() {
                replacement.rests_until = now + REST;
            } else if still_suits && is_complete {
                (replacement.rest.start, replacement.compacted) = (draft.offsets.end, draft.compacted);
                self.put_in_place(now, id, draft);
                return Ok(());
            } else if still_suits {
                mark!("storage: a part of an outdated segment is fetched");
                replacement.draft = Some(draft);
                return Ok(());
            }
        }
        self.discard(Some(draft));
        match stop {
            Some(Stop::Trouble(trouble)) => return Err(trouble),
            Some(Stop::Refused(file, flaw)) => self.note_damage(file, flaw),
            None => {}
        }
        Ok(())
    }

    fn put_in_place(&mut self, now: Moment, id: PartitionId, draft: Draft) {
        mark!("storage: an outdated segment is replaced");
        let log = self.logs.get_mut(&id).expect("a replacement ends with its log");
        let closed = draft.outputs.into_iter().map(Segment::closed);
        let (useful, useless): (Vec<_>, Vec<_>) = closed.partition(|it| it.end > log.start());
        let old = log.replace_offsets(draft.offsets, &useful, draft.compacted);
        log.rest_on(draft.source);
        let was_damaged = log.is_damaged();
        draft.damage.into_iter().for_each(|(file, offsets)| _ = log.note_damage(file, offsets));
        self.notices.extend((log.is_damaged() && !was_damaged).then_some(Notice::Damaged(id)));
        useful.iter().for_each(|output| self.background.sync_with_checkpoint(output.file));
        // There may be no old segment, and the surplus file's name is of no more use.
        let token = Segment::new(draft.surplus, 0, Default::default());
        self.await_checkpoint(token.file);
        self.note_deletion();
        self.remove_after_checkpoint(now, old.into_iter().chain(useless).chain([token]));
        self.hasten_checkpoint(now);
        self.call_off_repair(id);
        self.forget_past(id);
    }
}
