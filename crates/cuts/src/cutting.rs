//! The steps of one cut. Their order is the whole argument, so keep it.
//!
//! 1. Note the time, and the copies' ends. Those are the next allowance for compaction.
//! 2. Copy the source's configs. Wait until every commit that is under way has its markers, and so has moved its group's offsets.
//!    Then read the commits and starts.
//! 3. Run a [round](crate::rounds): read all ends, ask the coordinators who is committing, and read all ends again.
//! 4. List the partitions. A new one counts as 0 in the first ends. Wait until the copies or their stages have the second ends.
//! 5. Repeat from step 3 until each producer has a bound.
//! 6. Begin again if, since step 1, a gap was met before the last ends, a partition was attached anew, or a topic has come
//!    into view that is not [known to be new](Writer::handle_young).
//! 7. Record the cut. The stages may now be drained by its bounds.
//! 8. Write the commits, and mark the cut as done. Its time now counts, and the starts [may be raised](Writer::due_starts).
//!
//! A topic that the source deletes meanwhile is [left out](Writer::handle_deletions), and the cut goes on.
//!
//! While the source has an open loss alarm, it may lack what it had confirmed, so a cut keeps the time of the one before.
//! If it has lost decisions, its retention may be one that had been replaced, so a cut permits no deletion and no compaction.
//!
//! So all that was written before a commit, a deletion or a compaction was read lies before the ends, and is covered.

use std::collections::{BTreeMap, BTreeSet};

use shoal_base::{Offset, mark};
use shoal_metadata::{Alarm, Allowance, Bound, Cut, CutId, CutPart};
use uuid::Uuid;

use crate::rounds::{Commit, Rounds};
use crate::writer::{Log, Topic};
use crate::{Offsets, Outline, Place, Writer, places};

/// What the driver does next. After a step that has failed, it [begins](Writer::begin_cut) again.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    /// Gives [`Answer::Survey`], once the copies have the source's configs and the writer has [heard](Writer::handle_plan) of them.
    CopyConfigs,
    /// The driver keeps them for [`Self::WriteCommits`].
    ReadCommits,
    /// Gives [`Answer::Starts`].
    ReadStarts(Vec<Place>),
    /// Gives [`Answer::Ends`].
    ReadEnds(Vec<Place>),
    /// Likewise, but with what the leaders have yet to replicate. That may be a marker, or a write that they have confirmed.
    ReadLogEnds(Vec<Place>),
    /// Gives [`Answer::Committing`].
    AskCoordinators(Vec<Place>),
    /// Gives [`Answer::Outline`].
    ListPartitions,
    /// Gives [`Answer::Joined`]. It is repeated until the copies have caught up.
    LookAtCopies,
    RecordCut(Cut),
    /// Those of these partitions.
    WriteCommits(CutId, Vec<Place>),
    FinishCut(CutId),
    /// The cut is done.
    Done {
        unix_ms: i64,
    },
    /// The cut is void.
    BeginAgain,
}

#[derive(Clone, Debug)]
pub enum Answer {
    /// To a step that gives nothing else.
    Done,
    Survey(Survey),
    Starts(Offsets),
    Ends(BTreeMap<Place, End>),
    /// The producers that may have a commit marker under way. One that its coordinator hides is among them while it has
    /// anything open. With them comes [the source's own cut](Upstream).
    Committing(BTreeSet<i64>, Upstream),
    Outline(Outline),
    /// For each partition, the source's leader epoch in which it was last seen to have its copy's history.
    Joined(BTreeMap<Place, i32>),
}

/// The source's chosen topics.
#[derive(Clone, Debug, Default)]
pub struct Survey {
    pub outline: Outline,
    pub compacted: BTreeMap<Uuid, Compaction>,
    pub upstream: Upstream,
}

#[derive(Clone, Copy, Debug)]
pub struct Compaction {
    pub lag_ms: u64,
    pub tombstone_life_ms: u64,
}

/// An end, and the leader epoch in which it was read.
#[derive(Clone, Copy, Debug)]
pub struct End {
    pub offset: Offset,
    pub epoch: i32,
}

/// The topics that are mirrored into the source. No coordinator knows of their transactions, so our cut takes over the bounds
/// of the source's. Only its copies are read: a forced promotion there may still turn a staged commit marker into an abort.
#[derive(Clone, Debug, Default)]
pub struct Upstream {
    /// Of its last cut that is done.
    pub unix_ms: Option<i64>,
    /// Of its last cut, for each of those topics.
    pub parts: BTreeMap<Uuid, CutPart>,
    /// Of the source, whether or not it is a standby.
    pub alarm: Alarm,
}

/// Why a cut takes long.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Awaited {
    /// It is behind, or does not exist.
    Copy(Place),
    /// It has been committing in every round.
    Producer(i64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    Configs,
    Markers,
    Commits,
    Starts,
    FirstEnds,
    Coordinators,
    SecondEnds,
    Listing,
    NewProducers,
    NewEnds,
    Waiting,
    Recording,
    Committing,
    Finishing,
    Done,
    Void,
}

pub(crate) struct Attempt {
    phase: Phase,
    id: CutId,
    unix_ms: i64,
    /// The copies' ends at step 1, by the ids of their topics at the source.
    allowance: BTreeMap<Uuid, Vec<Offset>>,
    survey: Survey,
    /// The partitions that the survey has found. Only their commits and starts were read.
    surveyed: Vec<Place>,
    starts: Offsets,
    /// With the partitions that were found later.
    outline: Outline,
    rounds: Rounds,
    /// As the first round found it.
    upstream: Option<Upstream>,
    /// The gravest that the source has told of.
    alarm: Alarm,
    committing: BTreeSet<i64>,
    /// What the copies must reach in this round.
    ends: BTreeMap<Place, End>,
    /// The first of each partition.
    gaps: Offsets,
    /// The topics of which a partition has been attached anew, or whose copy has been replaced.
    pub restarted: BTreeSet<Uuid>,
    /// Those that the source is known to have made since the survey.
    young: BTreeSet<Uuid>,
    /// Those that the source has deleted since the survey.
    deleted: BTreeSet<Uuid>,
    is_void: bool,
    awaited: Option<Awaited>,
    /// Once it is ready to be recorded.
    parts: Vec<CutPart>,
}

impl Attempt {
    pub fn handle_commit(&mut self, commit: Commit) {
        if !self.survey.upstream.parts.contains_key(&commit.place.topic) {
            self.rounds.handle_commit(commit);
        }
    }

    pub fn handle_gap(&mut self, place: Place, offset: Offset) {
        self.gaps.entry(place).and_modify(|first| *first = offset.min(*first)).or_insert(offset);
    }

    /// No other topic's bounds rest on a deleted one, and the standby repeats nothing of its deletion. Gives whether there was any.
    fn leave_out_deleted(&mut self, outline: &Outline) -> bool {
        let gone = BTreeSet::from_iter(
            self.outline.extract_if(.., |it, _| !outline.contains_key(it)).map(|it| it.0),
        );
        mark!("cuts: a topic is deleted amid a cut", if !gone.is_empty());
        // A standby's copy may be deleted though its own source has the topic still.
        self.is_void |= gone.iter().any(|topic| self.survey.upstream.parts.contains_key(topic));
        self.allowance.retain(|topic, _| !gone.contains(topic));
        self.surveyed.retain(|place| !gone.contains(&place.topic));
        self.ends.retain(|place, _| !gone.contains(&place.topic));
        self.deleted.extend(&gone);
        !gone.is_empty()
    }

    fn unread(&self) -> Vec<Place> {
        places(&self.outline).filter(|place| !self.ends.contains_key(place)).collect()
    }

    /// Without those that are mirrored into it, whose open transactions no coordinator there knows of.
    fn of_the_source(&self, mut places: Vec<Place>) -> Vec<Place> {
        places.retain(|place| !self.survey.upstream.parts.contains_key(&place.topic));
        places
    }

    /// At step 1.
    fn had_copy(&self, place: Place) -> bool {
        self.allowance.get(&place.topic).is_some_and(|ends| (place.index as usize) < ends.len())
    }

    fn upstream_bound(&self, place: Place) -> Option<&Bound> {
        self.upstream.as_ref()?.parts.get(&place.topic)?.bounds.get(place.index as usize)
    }

    fn handle_second_ends(&mut self, mut ends: BTreeMap<Place, End>) {
        let is_judged = |place: &Place| !self.survey.upstream.parts.contains_key(&place.topic);
        self.rounds.handle_second_ends(offsets_of(&ends).filter(|(place, _)| is_judged(place)).collect());
        // The source's stage may still hold markers that its cut covers.
        for (&place, end) in &mut ends {
            let Some(Bound { before, producers }) = self.upstream_bound(place) else { continue };
            end.offset = producers.iter().map(|&(_, bound)| bound).fold(end.offset.max(*before), Offset::max);
        }
        self.ends.extend(ends);
    }

    fn bound_in(&self, place: Place) -> Bound {
        let ours = self.rounds.bound_in(place);
        let Some(theirs) = self.upstream_bound(place) else { return ours };
        mark!("cuts: a standby's bounds are taken over");
        // Every marker that the source's copy had before its cut was read is covered by that cut.
        let producers = theirs.producers.iter().map(|&(producer, bound)| (producer, bound.max(ours.before)));
        Bound { before: theirs.before.max(ours.before), producers: producers.collect() }
    }

    fn allowance_of(&self, source: Uuid) -> Option<Allowance> {
        (self.alarm < Alarm::Decisions).then_some(())?;
        let &Compaction { lag_ms, tombstone_life_ms } = self.survey.compacted.get(&source)?;
        let mut ends = self.allowance.get(&source)?.clone();
        // A standby serves plain records that its own cut has not reached.
        if let Some(theirs) = self.upstream.as_ref().and_then(|it| it.parts.get(&source)) {
            ends = ends
                .into_iter()
                .zip(&theirs.allowance.as_ref()?.ends)
                .map(|(ours, &it)| ours.min(it))
                .collect();
        }
        Some(Allowance { ends, lag_ms, tombstone_life_ms })
    }

    fn part_of(&self, source: Uuid, topic: &Topic) -> CutPart {
        let bound = |(log, index): (&Log, _)| match self.outline.contains_key(&source) {
            true => self.bound_in(Place { topic: source, index }),
            // The source had deleted the topic before the first round, so its transactions are covered in all other topics.
            false => Bound { before: log.tails.unwrap_or_default().end(), producers: Vec::new() },
        };
        let bounds = topic.logs.iter().zip(0..).filter(|_| topic.has_stage).map(bound);
        CutPart { topic: topic.copy, allowance: self.allowance_of(source), bounds: bounds.collect() }
    }
}

impl Writer {
    /// Gives up any cut that is under way.
    pub fn begin_cut(&mut self, unix_ms: i64) {
        self.last_number += 1;
        let ends_of =
            |topic: &Topic| topic.logs.iter().map(|it| it.tails.unwrap_or_default().copy_end).collect();
        self.attempt = Some(Attempt {
            phase: Phase::Configs,
            id: CutId { term: self.term, number: self.last_number },
            unix_ms,
            allowance: self.topics.iter().map(|(&source, topic)| (source, ends_of(topic))).collect(),
            survey: Survey::default(),
            surveyed: Vec::new(),
            starts: Offsets::new(),
            outline: Outline::new(),
            rounds: Rounds::default(),
            upstream: None,
            alarm: Alarm::None,
            committing: BTreeSet::new(),
            ends: BTreeMap::new(),
            gaps: Offsets::new(),
            restarted: BTreeSet::new(),
            young: BTreeSet::new(),
            deleted: BTreeSet::new(),
            is_void: false,
            awaited: None,
            parts: Vec::new(),
        });
    }

    /// The same step comes until it has been [answered](Self::handle).
    pub fn step(&self) -> Step {
        let Some(attempt) = &self.attempt else { return Step::BeginAgain };
        let (id, unix_ms, all) = (attempt.id, attempt.unix_ms, || places(&attempt.outline).collect());
        match attempt.phase {
            Phase::Configs => Step::CopyConfigs,
            Phase::Commits => Step::ReadCommits,
            Phase::Starts => Step::ReadStarts(all()),
            Phase::FirstEnds => Step::ReadEnds(all()),
            Phase::SecondEnds => Step::ReadLogEnds(all()),
            Phase::Markers | Phase::Coordinators => Step::AskCoordinators(attempt.of_the_source(all())),
            Phase::Listing => Step::ListPartitions,
            Phase::NewProducers => Step::AskCoordinators(attempt.of_the_source(attempt.unread())),
            Phase::NewEnds => Step::ReadLogEnds(attempt.unread()),
            Phase::Waiting => Step::LookAtCopies,
            Phase::Recording => {
                Step::RecordCut(Cut { id, unix_ms, scope: self.scope.clone(), parts: attempt.parts.clone() })
            }
            Phase::Committing => Step::WriteCommits(id, attempt.surveyed.clone()),
            Phase::Finishing => Step::FinishCut(id),
            Phase::Done => Step::Done { unix_ms },
            Phase::Void => Step::BeginAgain,
        }
    }

    /// The last [step](Self::step) has succeeded.
    pub fn handle(&mut self, answer: Answer) {
        if let Answer::Ends(ends) = &answer {
            offsets_of(ends).for_each(|(place, end)| self.handle_source_end(place, end));
        }
        let mut attempt = self.attempt.take().expect("a cut has been begun");
        attempt.phase = self.advance(&mut attempt, answer);
        self.attempt = Some(attempt);
    }

    /// For when a step has failed, or the copies are long awaited. The list must be newer than the cut's last.
    /// Gives whether the source has deleted any of the cut's topics, so that the step is worth another try.
    pub fn handle_deletions(&mut self, outline: &Outline) -> bool {
        self.attempt.as_mut().is_some_and(|attempt| attempt.leave_out_deleted(outline))
    }

    /// These topics have been [proved](crate::Sightings) to be new. Any other that a cut meets late may have been hidden or promoted
    /// until then, and have commits and markers from before the cut's first ends.
    pub fn handle_young(&mut self, topics: impl IntoIterator<Item = Uuid>) {
        if let Some(attempt) = &mut self.attempt {
            attempt.young.extend(topics);
        }
    }

    /// What the cut under way has last waited for.
    pub fn awaited(&self) -> Option<Awaited> {
        self.attempt.as_ref()?.awaited
    }

    /// How many offsets the target lacks of the ends that this round waits for. Once the cut is done, the stages do not count.
    pub fn shortfall(&self) -> u64 {
        let Some(attempt) = &self.attempt else { return 0 };
        let lacking = attempt.ends.iter().map(|(&place, end)| {
            let tails = self.log(place).and_then(|log| log.tails).unwrap_or_default();
            end.offset - if attempt.phase == Phase::Done { tails.copy_end } else { tails.end() }
        });
        lacking.map(|offsets| offsets.max(0) as u64).fold(0, u64::saturating_add)
    }

    fn advance(&mut self, attempt: &mut Attempt, answer: Answer) -> Phase {
        match (attempt.phase, answer) {
            (Phase::Configs, Answer::Survey(survey)) => {
                attempt.outline = self.without_promoted(survey.outline.clone());
                attempt.surveyed = places(&attempt.outline).collect();
                attempt.unix_ms = attempt.unix_ms.min(survey.upstream.unix_ms.unwrap_or(i64::MAX));
                attempt.alarm = survey.upstream.alarm;
                attempt.survey = survey;
                Phase::Markers
            }
            // The source confirms a transaction before its offsets show.
            (Phase::Markers, Answer::Committing(producers, _)) => {
                attempt.committing =
                    if attempt.awaited.is_some() { &attempt.committing & &producers } else { producers };
                attempt.awaited = attempt.committing.first().copied().map(Awaited::Producer);
                if attempt.awaited.is_some() { Phase::Markers } else { Phase::Commits }
            }
            (Phase::Commits, Answer::Done) => Phase::Starts,
            (Phase::Starts, Answer::Starts(starts)) => {
                attempt.starts = starts;
                Phase::FirstEnds
            }
            (Phase::FirstEnds, Answer::Ends(ends)) => {
                attempt.ends.clear();
                attempt.rounds.handle_first_ends(offsets_of(&ends).collect());
                Phase::Coordinators
            }
            (Phase::Coordinators, Answer::Committing(producers, upstream)) => {
                // A topic that has been promoted there may share transactions with the source's own.
                attempt.is_void |= !upstream.parts.keys().eq(attempt.survey.upstream.parts.keys());
                attempt.alarm = attempt.alarm.max(upstream.alarm);
                attempt.upstream.get_or_insert(upstream);
                attempt.committing = producers;
                Phase::SecondEnds
            }
            (Phase::SecondEnds, Answer::Ends(ends)) => {
                attempt.handle_second_ends(ends);
                Phase::Listing
            }
            (Phase::Listing, Answer::Outline(outline)) => {
                let outline = self.without_promoted(outline);
                attempt.leave_out_deleted(&outline);
                let has_shrunk =
                    attempt.outline.iter().any(|(topic, partitions)| outline[topic] < *partitions);
                attempt.outline = outline;
                let new = attempt.unread();
                // One of the lists was out of date, and markers of a partition may have passed unseen.
                attempt.is_void |= has_shrunk
                    || new.iter().any(|&it| attempt.had_copy(it) || attempt.deleted.contains(&it.topic));
                if new.is_empty() { Phase::Waiting } else { Phase::NewProducers }
            }
            // A hidden producer may have had nothing open but in a new partition.
            (Phase::NewProducers, Answer::Committing(producers, _)) => {
                attempt.committing.extend(producers);
                Phase::NewEnds
            }
            (Phase::NewEnds, Answer::Ends(ends)) => {
                mark!("cuts: a partition is added amid a cut");
                attempt.handle_second_ends(ends);
                Phase::Waiting
            }
            (Phase::Waiting, Answer::Joined(joined)) => self.end_round(attempt, &joined),
            (Phase::Recording, Answer::Done) => {
                self.handle_recorded(std::mem::take(&mut attempt.parts));
                Phase::Committing
            }
            (Phase::Committing, Answer::Done) => Phase::Finishing,
            (Phase::Finishing, Answer::Done) => {
                let starts = std::mem::take(&mut attempt.starts);
                self.starts = (attempt.alarm < Alarm::Decisions).then_some((attempt.id, starts));
                self.done_unix_ms = Some(attempt.unix_ms);
                Phase::Done
            }
            (phase, answer) => panic!("{answer:?} is no answer in the phase {phase:?}"),
        }
    }

    fn end_round(&mut self, attempt: &mut Attempt, joined: &BTreeMap<Place, i32>) -> Phase {
        let has_reached = |place: &Place, end: &End| {
            let stored = self.log(*place).and_then(|log| log.tails).map(|tails| tails.end());
            stored >= Some(end.offset) && joined.get(place) >= Some(&end.epoch)
        };
        let behind =
            attempt.ends.iter().find(|(place, end)| !has_reached(place, end)).map(|(&place, _)| place);
        let orphan = || self.unattached().find(|&place| attempt.had_copy(place));
        let has_gap = attempt
            .gaps
            .iter()
            .any(|(place, &gap)| attempt.ends.get(place).is_some_and(|it| gap < it.offset));
        let behind = behind.or_else(orphan);
        attempt.awaited = behind.map(Awaited::Copy);
        // A new leader may never reach the end that its predecessor has told.
        attempt.is_void |= behind
            .is_some_and(|it| attempt.ends.get(&it).is_some_and(|end| joined.get(&it) > Some(&end.epoch)));
        if behind.is_some() && !attempt.is_void {
            return Phase::Waiting;
        }
        // What was made of missing records, or what has replaced them, may lie beyond the ends.
        if attempt.is_void || has_gap || attempt.restarted.iter().any(|it| attempt.outline.contains_key(it)) {
            mark!("cuts: a gap voids a cut", if has_gap);
            return Phase::Void;
        }
        let is_surveyed = |topic| attempt.surveyed.binary_search(&Place { topic, index: 0 }).is_ok();
        if attempt.outline.keys().any(|it| !is_surveyed(*it) && !attempt.young.contains(it)) {
            mark!("cuts: an old topic comes into view amid a cut");
            return Phase::Void;
        }
        let is_unread = |topic| self.topics.get(topic).is_some_and(|it| it.first_unread().is_some());
        if !self.unread.is_empty() || attempt.deleted.iter().any(is_unread) {
            return Phase::Void;
        }
        attempt.rounds.judge(&attempt.committing);
        attempt.awaited = attempt.rounds.unbounded_producer().map(Awaited::Producer);
        if attempt.awaited.is_some() {
            return Phase::FirstEnds;
        }
        if attempt.alarm > Alarm::None {
            mark!("cuts: a source's loss alarm stops the time");
            attempt.unix_ms = attempt.unix_ms.min(self.done_unix_ms.unwrap_or(i64::MAX));
        }
        let is_named = |&(source, _): &(&Uuid, &Topic)| {
            attempt.outline.contains_key(source) || attempt.allowance.contains_key(source)
        };
        attempt.parts =
            self.topics.iter().filter(is_named).map(|(&id, it)| attempt.part_of(id, it)).collect();
        // The target refuses the last cut's deletions once it has this one.
        self.starts = None;
        Phase::Recording
    }

    fn handle_recorded(&mut self, parts: Vec<CutPart>) {
        let mut parts = BTreeMap::from_iter(parts.into_iter().map(|part| (part.topic, part)));
        for topic in self.topics.values_mut() {
            topic.cut = parts.remove(&topic.copy).or(topic.cut.take());
            topic.logs.iter_mut().for_each(|log| log.is_held = false);
        }
    }

    fn without_promoted(&self, mut outline: Outline) -> Outline {
        outline.retain(|topic, _| !self.promoted.contains(topic));
        outline
    }
}

fn offsets_of(ends: &BTreeMap<Place, End>) -> impl Iterator<Item = (Place, Offset)> {
    ends.iter().map(|(&place, end)| (place, end.offset))
}
