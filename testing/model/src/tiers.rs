//! One tiered partition: uploads, local trimming and deletion, through changes of leader, lost records and metadata that
//! is rolled back.
//!
//! Replication is taken as given, so there is one log, which every leader inherits unless an election loses its end. A
//! record is known by the epoch that wrote it. Uploads, requests to the controller and deletions take effect at any later
//! time, or never, whoever leads by then.

use stateright::{Model, Property};

use crate::Verdict;
use crate::list::List;

const OFFSETS: usize = 3;

/// A rule that can be switched off.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// An object counts only once it has been read back.
    UploadIsChecked,
    /// A local copy goes only once the metadata says that it has been uploaded.
    TrimAwaitsTheCommit,
    /// The controller believes only the present leader.
    OnlyTheLeaderCommits,
    /// An object goes only once the metadata's start has passed it.
    DeletionAwaitsTheCommit,
    /// A leader whose log ends before the uploaded records do goes on from their end.
    LeaderGoesOnFromTheEnd,
    /// An object counts only as far as the log has the epoch of its last record.
    ObjectMustFitTheLog,
    /// That holds where the log has forgotten its epochs too.
    ForgottenEpochIsNoFit,
    /// An object that counts vouches for the epoch of the one that it followed.
    HistoryIsTraced,
    /// Of two objects with the same offset, the one that was begun later counts. A reader that finds it corrupt tries the other.
    CorruptObjectGivesWay,
    /// If the log starts beyond the uploaded records, the store is searched for those between.
    GapIsSearched,
    /// What is found there may never have been checked, so it counts only up to the log's start.
    FoundObjectFreesNothing,
    /// If it has none at all, they were deleted before the topic was tiered, provided that they had been written by then.
    OldGapIsADeletion,
    /// So they were if it has only a garbled upload from since the last rollback, which begins a timeline.
    GarbledUploadIsPassedOver,
}

#[derive(Clone, Copy, Debug)]
pub struct Tiers {
    /// At most three.
    pub offsets: u8,
    pub epochs: u8,
    pub uploads: u8,
    /// Elections that lose the end of the log.
    pub losses: u8,
    pub rollbacks: u8,
    /// Whether a replica may have deleted more than the leader, before the topic was tiered.
    pub was_local: bool,
    /// Whether the store may lose an object. Reads may then fail, but not be wrong.
    pub store_forgets: bool,
    pub without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Tier {
    start: u8,
    end: u8,
    local_before: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Object {
    /// The epoch of its leader, and its number among the uploads.
    uploader: (u8, u8),
    base: u8,
    end: u8,
    records: [u8; OFFSETS],
    is_garbled: bool,
    /// The rollbacks before its upload.
    timeline: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    epoch: u8,
    recorded: Tier,
    /// What a rollback would bring back.
    backup: Tier,
    /// The leader's, and what some leader has asked for.
    wanted: Tier,
    request: Option<(u8, Tier)>,
    /// The partition's history, of which the log holds a part, and knows the epochs from `known_from` on.
    records: [u8; OFFSETS],
    local_start: u8,
    end: u8,
    known_from: u8,
    /// How far another replica had deleted when tiering began.
    other_start: u8,
    /// For the checks: the same, which no loss takes back.
    deleted_elsewhere: u8,
    upload: Option<Object>,
    late_upload: Option<Object>,
    store: List<Object, 4>,
    uploads: u8,
    losses: u8,
    rollbacks: u8,
    /// The offsets of the object that the store has lost.
    forgotten: Option<(u8, u8)>,
    /// For the checks: how far this leader's retention has come, how far deletion was ever decided, and the records
    /// that were on record as uploaded.
    expired: u8,
    deleted: u8,
    tiered: [u8; OFFSETS],
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Write,
    DeleteElsewhere,
    HearOfOtherStart,
    BeginUpload { end: u8 },
    FinishUpload { is_garbled: bool, is_answered: bool },
    LateUploadLands,
    Expire,
    Ask,
    Commit,
    Trim,
    CloseGap,
    Sweep,
    Elect { end: u8 },
    BackUp,
    RollBack,
    Forget(usize),
}

impl Tiers {
    pub fn check(self, threads: usize) -> Verdict {
        Verdict::of(self, threads)
    }

    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    /// Two logs agree as far as both have the records of one epoch.
    fn fitting_part(&self, it: &State, object: Object) -> Object {
        let is_guessed = object.end <= it.known_from && !self.keeps(Rule::ForgottenEpochIsNoFit);
        if is_guessed || !self.keeps(Rule::ObjectMustFitTheLog) {
            return object;
        }
        let last_of = |object: &Object| object.records[usize::from(object.end - 1)];
        let mut known = it.records;
        known[..usize::from(it.known_from)].fill(0);
        // An epoch that is known at a later offset vouches for all before it.
        let shared = |known: [u8; OFFSETS], object: &Object| {
            known
                .iter()
                .rposition(|&epoch| epoch == last_of(object))
                .map_or(0, |at| object.end.min(at as u8 + 1))
        };
        for base in (1..=it.known_from).rev().filter(|_| self.keeps(Rule::HistoryIsTraced)) {
            // The totals in a name are taken to tell the objects of two histories apart.
            let at = usize::from(base - 1);
            let is_there =
                |epoch| it.store.iter().any(|before| before.end == base && last_of(before) == epoch);
            let mut next = it.store.iter().filter(|next| next.base == base && base < shared(known, next));
            known[at] = next.next().map(|next| next.records[at]).filter(|&it| is_there(it)).unwrap_or(0);
        }
        Object { end: shared(known, &object), ..object }
    }

    /// The latest upload is the first.
    fn objects_at(&self, it: &State, offset: u8) -> Vec<Object> {
        let fitting = it.store.iter().rev().map(|&object| self.fitting_part(it, object));
        fitting.filter(|object| (object.base..object.end).contains(&offset)).collect()
    }

    fn object_at(&self, it: &State, offset: u8) -> Option<Object> {
        self.objects_at(it, offset).first().copied()
    }

    /// What a consumer gets for each offset that only the store has. `None` is an error.
    fn remote_reads(&self, it: &State) -> impl Iterator<Item = (u8, Option<u8>)> {
        (it.recorded.start..it.local_start).map(|offset| {
            let tried = if self.keeps(Rule::CorruptObjectGivesWay) { usize::MAX } else { 1 };
            let sound = self.objects_at(it, offset).into_iter().take(tried).find(|object| !object.is_garbled);
            (offset, sound.map(|object| object.records[usize::from(offset)]))
        })
    }

    /// The offsets at which a consumer gets an error, though nothing excuses that.
    fn unexcused(&self, it: &State) -> impl Iterator<Item = u8> {
        // A missing object may also be the only one that could vouch for those before it.
        let is_missing = |at| {
            it.forgotten.is_some_and(|(base, end)| (base..end).contains(&at) || at < base.min(it.known_from))
        };
        // After both disasters, the log may have lost every record by which it could tell that an object is of its history.
        let is_unrecognised = move |at: u8| {
            let has_the_record = |object: &&Object| {
                object.base <= at && object.records[usize::from(at)] == it.records[usize::from(at)]
            };
            let mut holders = it.store.iter().filter(has_the_record);
            it.rollbacks > 0
                && it.losses > 0
                && holders.any(|&object| !object.is_garbled && self.fitting_part(it, object).end <= at)
        };
        let failed = self.remote_reads(it).filter(|(_, read)| read.is_none()).map(|(at, _)| at);
        failed.filter(move |&at| !is_missing(at) && !is_unrecognised(at))
    }

    fn elect(&self, it: &mut State, end: u8) {
        (it.epoch, it.wanted, it.expired) = (it.epoch + 1, it.recorded, 0);
        it.late_upload = it.upload.take().or(it.late_upload);
        if end < it.end {
            (it.losses, it.other_start) = (it.losses + 1, 0);
            (it.local_start, it.known_from, it.end) = (it.local_start.min(end), it.known_from.min(end), end);
            if end < it.recorded.end && self.keeps(Rule::LeaderGoesOnFromTheEnd) {
                (it.local_start, it.end, it.known_from) =
                    (it.recorded.end, it.recorded.end, it.recorded.end - 1);
            }
            it.records[usize::from(it.end)..].fill(0);
        }
    }

    fn close_gap(&self, it: &mut State) {
        let Tier { start, end, local_before } = it.wanted;
        let has_any = it.store.iter().any(|object| (object.base..object.end).contains(&end));
        match self.object_at(it, end).filter(|_| self.keeps(Rule::GapIsSearched)) {
            Some(Object { is_garbled: true, timeline, .. })
                if timeline == it.rollbacks
                    && (start == end || end < local_before)
                    && self.keeps(Rule::GarbledUploadIsPassedOver) =>
            {
                (it.wanted.start, it.wanted.end) = (end + 1, end + 1)
            }
            Some(object) if self.keeps(Rule::FoundObjectFreesNothing) => {
                it.wanted.end = object.end.min(it.local_start)
            }
            Some(object) => it.wanted.end = object.end,
            None if has_any && self.keeps(Rule::GapIsSearched) => it.wanted.end += 1,
            None if start == end || end < local_before && self.keeps(Rule::OldGapIsADeletion) => {
                (it.wanted.start, it.wanted.end) = (end + 1, end + 1)
            }
            None => it.wanted.end += 1,
        }
        if start == end {
            it.wanted.local_before = it.end;
        }
    }
}

impl State {
    fn put(&mut self, object: Object) {
        let mut objects = Vec::from_iter(self.store.iter().copied().filter(|it| *it != object));
        objects.push(object);
        objects.sort();
        self.store = objects.into_iter().collect();
    }
}

impl Model for Tiers {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State { epoch: 1, ..State::default() }]
    }

    fn actions(&self, it: &State, steps: &mut Vec<Step>) {
        let mut allow = |step, condition: bool| steps.extend(condition.then_some(step));
        let is_untouched = it.uploads == 0 && it.epoch == 1 && it.wanted == Tier::default();
        allow(Step::Write, it.end < self.offsets);
        allow(Step::DeleteElsewhere, self.was_local && is_untouched && it.other_start < it.end);
        allow(Step::HearOfOtherStart, it.local_start < it.other_start);
        for end in it.wanted.end + 1..=it.end {
            let may_begin =
                it.upload.is_none() && it.uploads < self.uploads && it.local_start <= it.wanted.end;
            allow(Step::BeginUpload { end }, may_begin);
        }
        for (is_garbled, is_answered) in [(false, true), (false, false), (true, true)] {
            allow(Step::FinishUpload { is_garbled, is_answered }, it.upload.is_some());
        }
        allow(Step::LateUploadLands, it.late_upload.is_some());
        allow(Step::Expire, it.wanted.start < it.end);
        allow(Step::Ask, it.wanted != it.recorded);
        allow(Step::Commit, it.request.is_some());
        let uploaded = if self.keeps(Rule::TrimAwaitsTheCommit) { it.recorded.end } else { it.wanted.end };
        allow(Step::Trim, it.local_start < uploaded.min(it.end));
        allow(Step::CloseGap, it.wanted.end < it.local_start);
        allow(Step::Sweep, true);
        for end in 0..=it.end {
            allow(Step::Elect { end }, it.epoch < self.epochs && (end == it.end || it.losses < self.losses));
        }
        allow(Step::BackUp, it.rollbacks < self.rollbacks);
        allow(Step::RollBack, it.rollbacks < self.rollbacks && it.epoch < self.epochs);
        (0..it.store.len())
            .for_each(|at| allow(Step::Forget(at), self.store_forgets && it.forgotten.is_none()));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut it = *state;
        match step {
            Step::Write => (it.records[usize::from(it.end)], it.end) = (it.epoch, it.end + 1),
            Step::DeleteElsewhere => {
                (it.other_start, it.deleted) = (it.other_start + 1, it.other_start + 1);
                it.deleted_elsewhere = it.other_start;
            }
            Step::HearOfOtherStart => it.local_start = it.other_start,
            Step::BeginUpload { end } => {
                let (base, mut records) = (it.wanted.end, it.records);
                records[usize::from(end)..].fill(0);
                it.upload = Some(Object {
                    uploader: (it.epoch, it.uploads),
                    base,
                    end,
                    records,
                    is_garbled: false,
                    timeline: it.rollbacks,
                });
                it.uploads += 1;
            }
            Step::FinishUpload { is_garbled, is_answered } => {
                let object = Object { is_garbled, ..it.upload.take()? };
                it.put(object);
                let has_failed = !is_answered || is_garbled && self.keeps(Rule::UploadIsChecked);
                if !has_failed && object.base <= it.wanted.end {
                    it.wanted.local_before =
                        if it.wanted.start == it.wanted.end { it.end } else { it.wanted.local_before };
                    it.wanted.end = it.wanted.end.max(object.end);
                }
            }
            Step::LateUploadLands => {
                let object = it.late_upload.take()?;
                it.put(object);
            }
            Step::Expire => {
                (it.wanted.start, it.wanted.end) =
                    (it.wanted.start + 1, it.wanted.end.max(it.wanted.start + 1));
                it.expired = it.wanted.start;
            }
            Step::Ask => it.request = Some((it.epoch, it.wanted)),
            Step::Commit => {
                let (epoch, asked) = it.request.take()?;
                if epoch == it.epoch || !self.keeps(Rule::OnlyTheLeaderCommits) {
                    let Tier { start, end, local_before } = it.recorded;
                    it.recorded = Tier {
                        start: start.max(asked.start),
                        end: end.max(asked.end),
                        local_before: local_before.max(asked.local_before),
                    };
                    // To skip a gap is no decision to delete.
                    it.deleted = it.deleted.max(it.expired.min(asked.start));
                    (usize::from(end)..usize::from(it.recorded.end))
                        .for_each(|at| it.tiered[at] = it.records[at]);
                }
            }
            Step::Trim => it.local_start += 1,
            Step::CloseGap => self.close_gap(&mut it),
            Step::Sweep => {
                let start =
                    if self.keeps(Rule::DeletionAwaitsTheCommit) { it.recorded } else { it.wanted }.start;
                it.store = it.store.iter().copied().filter(|object| object.end > start).collect();
            }
            Step::Elect { end } => self.elect(&mut it, end),
            Step::BackUp => it.backup = it.recorded,
            Step::RollBack => {
                (it.recorded, it.rollbacks) = (it.backup, it.rollbacks + 1);
                it.tiered[usize::from(it.recorded.end)..].fill(0);
                self.elect(&mut it, state.end);
            }
            Step::Forget(at) => {
                it.store = it.store.iter().copied().filter(|object| *object != state.store[at]).collect();
                it.forgotten = Some((state.store[at].base, state.store[at].end));
            }
        }
        Some(it)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no wrong record is served", |model: &Self, it: &State| {
                model
                    .remote_reads(it)
                    .all(|(at, read)| read.is_none_or(|read| read == it.records[usize::from(at)]))
            }),
            Property::always("what has not been deleted can be read", |model: &Self, it: &State| {
                model.unexcused(it).all(|at| at < it.deleted)
            }),
            Property::always("the start passes only what was deleted", |_, it: &State| {
                it.recorded.start <= it.deleted
            }),
            Property::always("an uploaded record never changes", |_, it: &State| {
                (0..usize::from(it.recorded.end))
                    .all(|at| it.tiered[at] == it.records[at] && it.records[at] > 0)
            }),
            Property::always("no consumer is stopped at what was deleted", |model: &Self, it: &State| {
                let is_settled = it.wanted == it.recorded && it.local_start <= it.recorded.end;
                // A garbled upload from before a rollback looks like a forgotten one that has rotted.
                let is_old = |object: Object| object.timeline < it.rollbacks;
                let is_garbled = |at| {
                    let garbled = model
                        .object_at(it, at)
                        .filter(|object| object.is_garbled && at < it.deleted_elsewhere);
                    garbled.is_some_and(is_old)
                };
                let is_rolled_back = |at| it.rollbacks > 0 && at < it.deleted;
                !is_settled || model.unexcused(it).all(|at| is_garbled(at) || is_rolled_back(at))
            }),
        ]
    }
}
