//! What the metadata keeps of terms, cuts and copies.
//!
//! A mirror takes a cut about once a second. So a cut is recorded once for its term, and a copy gets a record only when its
//! own part has changed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};
use shoal_base::{Offset, Version};
use uuid::Uuid;

use super::old_notes::OldNotes;
use super::{ClosedLimit, Closure, CutHead, CutPart, CutScope, Move, Purpose, RightState, Term, Warrant};
use crate::{Image, Record, Refusal, RefusalKind, Topic};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Copies {
    pub last_term: Term,
    /// Only those that have not ended.
    pub terms: OrdMap<Term, Tenure>,
    /// Of those that have taken a cut, for as long as a copy rests on one.
    pub scopes: OrdMap<Term, Arc<CutScope>>,
    /// None is the default.
    pub(super) topics: OrdMap<Uuid, Arc<CopyState>>,
    pub(super) parts: OrdMap<Uuid, Arc<CutPart>>,
    pub released: OrdSet<String>,
    /// By source and mark.
    pub rights: OrdMap<(String, String), RightState>,
    pub is_restored: bool,
    /// See [`CopyView::unborn_unix_ms`].
    pub(super) unborn: OrdMap<Uuid, i64>,
    /// See [`CopiesView::saw_all`]. Each goes with its scope.
    pub(super) saw_all: OrdSet<Term>,
    /// By [`Mirror::source`](super::Mirror::source), so each outlasts its copy.
    pub moves: OrdMap<String, Move>,
    pub(super) old_notes: OldNotes,
}

/// A term that has not ended. It changes whenever its holder is heard from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tenure {
    pub purpose: Purpose,
    /// The highest of any [`Stamp`](super::Stamp).
    pub serial: u64,
    /// That of the last [`Step::Note`](super::Step::Note).
    pub noted: u64,
    pub cut: Option<CutHead>,
    /// The last cut whose commits were all written.
    pub done: Option<CutHead>,
}

/// Of a copy, or of a topic that is a copy's source.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyState {
    /// One that has not ended.
    pub term: Option<Term>,
    /// Every cut of that term from this number on has named it.
    pub named_since: Option<u64>,
    /// The last cut before those that named it.
    pub earlier_cut: Option<CutHead>,
    /// Likewise, the last that was done.
    pub earlier_done: Option<CutHead>,
    /// The name of a topic on which its last cut rests, and which has been deleted or given a leader by force since. It is the
    /// copy's own name if that has had such a leader, so that it may lack what its stage goes on from.
    pub lost: Option<String>,
    pub stage: Option<Uuid>,
    pub is_sealed: bool,
    /// By partition index.
    pub flaws: BTreeMap<u32, String>,
    /// By partition index, where the source's records ended at the promotion.
    pub ends: Vec<Offset>,
    /// Likewise, if the source had records beyond them, or may have.
    pub reused: Vec<Offset>,
    /// A mirror does not write a commit again that has not changed, so none expires sooner than a new one of this date would.
    pub promoted_unix_ms: Option<i64>,
    /// The promotion left a group with records to read, and retention counts from then.
    pub renewed_unix_ms: Option<i64>,
    pub is_alone: bool,
    pub source_limit: Option<ClosedLimit>,
    pub closure: Closure,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CopyRecord {
    LastTerm(Term),
    /// `None` ends the term.
    Tenure(Term, Option<Tenure>),
    Scope(Term, Option<CutScope>),
    State(Uuid, CopyState),
    Part(CutPart),
    Released(String, bool),
    Right {
        source: String,
        mark: String,
        state: Option<RightState>,
    },
    Restored,
    Unborn(Uuid, i64),
    Move(String, Option<Move>),
    SawAll(Term),
}

impl CopyRecord {
    pub fn since(&self) -> Version {
        if matches!(self, Self::Unborn(..) | Self::Move(..) | Self::SawAll(_)) {
            Version::V13
        } else {
            Copies::SINCE
        }
    }
}

/// [`Copies`] as commands are told of them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopiesView {
    pub last_term: Term,
    /// Only those that have not ended.
    pub terms: BTreeMap<Term, Tenure>,
    /// For the term of each cut below.
    pub scopes: BTreeMap<Term, CutScope>,
    /// Every copy, promoted or not, and every topic that has been closed. Stages have none.
    pub topics: BTreeMap<Uuid, CopyView>,
    pub released: BTreeSet<String>,
    /// By source and mark.
    pub rights: BTreeMap<String, BTreeMap<String, RightState>>,
    pub is_restored: bool,
    /// The cluster's. Release 0.5.0 does not tell it.
    #[serde(default)]
    pub version: Option<Version>,
    /// By [`Mirror::source`](super::Mirror::source).
    #[serde(default)]
    pub moves: BTreeMap<String, Move>,
    /// The terms whose source had no ACLs, so that it hid no topic from their cuts.
    #[serde(default)]
    pub saw_all: BTreeSet<Term>,
}

impl CopiesView {
    pub fn has_version_13(&self) -> bool {
        self.version >= Some(Version::V13)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyView {
    /// The last cut that has named it.
    pub cut: Option<CutHead>,
    /// The last of those that was done.
    pub done: Option<CutHead>,
    /// Of `cut`.
    pub part: CutPart,
    pub state: CopyState,
    /// The source's topic was seen not to exist yet at this time, and so no cut that lacks it rests on its records.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unborn_unix_ms: Option<i64>,
    /// The indexes of its partitions of which this cluster cannot read some records, or has given some up.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub damaged: BTreeSet<u32>,
}

impl std::ops::Deref for CopyView {
    type Target = CopyState;

    fn deref(&self) -> &CopyState {
        &self.state
    }
}

impl Copies {
    pub const SINCE: Version = Version::V12;

    pub fn check_exist_in(active: Version) -> Result<(), Refusal> {
        Self::check_version(active, Self::SINCE)
    }

    pub fn check_version(active: Version, needed: Version) -> Result<(), Refusal> {
        let message = format!("This needs cluster version {needed}; see `shoal raise-version`.");
        (active >= needed).then_some(()).ok_or(Refusal::new(RefusalKind::InvalidRequest, message))
    }

    /// For a request of a mirror, restore or promotion that names no term.
    pub fn check_termless_in(active: Version) -> Result<(), Refusal> {
        let message = "This `shoal` is older than the cluster's version; use that of the brokers.";
        (active < Self::SINCE).then_some(()).ok_or(Refusal::new(RefusalKind::Displaced, message))
    }

    pub fn state(&self, topic: Uuid) -> Option<&CopyState> {
        self.topics.get(&topic).map(Arc::as_ref)
    }

    pub fn states(&self) -> impl Iterator<Item = (Uuid, &CopyState)> {
        self.topics.iter().map(|(&id, state)| (id, &**state))
    }

    pub fn part(&self, topic: Uuid) -> Option<&CutPart> {
        self.parts.get(&topic).map(Arc::as_ref)
    }

    pub fn tenure_of(&self, state: &CopyState) -> Option<&Tenure> {
        self.terms.get(&state.term?)
    }

    /// Whether this copy's cuts leave the group alone. A restore's never do: its commits are this cluster's own.
    pub fn spare(&self, group: &str, copy: Uuid) -> bool {
        let purpose = || Some(self.tenure_of(self.state(copy)?)?.purpose);
        self.released.contains(group) && purpose() != Some(Purpose::Restore)
    }

    /// The last cut that has named the copy.
    pub fn cut_of(&self, state: &CopyState) -> Option<CutHead> {
        state.named_since.and_then(|_| self.tenure_of(state)?.cut).or(state.earlier_cut)
    }

    /// The last cut that has named the copy, and was done.
    pub fn done_of(&self, state: &CopyState) -> Option<CutHead> {
        let done = self.tenure_of(state).and_then(|it| it.done);
        done.filter(|it| state.named_since.is_some_and(|since| since <= it.id.number)).or(state.earlier_done)
    }

    /// The copy as it is once its term's later cuts do not name it.
    pub fn left_out(&self, state: &CopyState) -> CopyState {
        let (earlier_cut, earlier_done) = (self.cut_of(state), self.done_of(state));
        CopyState { named_since: None, earlier_cut, earlier_done, ..state.clone() }
    }

    /// Gives the topic whose configs or closure it may have changed.
    pub(crate) fn apply(&mut self, record: CopyRecord) -> Option<Uuid> {
        match record {
            CopyRecord::LastTerm(term) => self.last_term = term,
            CopyRecord::Tenure(term, Some(tenure)) => _ = self.terms.insert(term, tenure),
            CopyRecord::Tenure(term, None) => _ = self.terms.remove(&term),
            CopyRecord::Scope(term, Some(scope)) => _ = self.scopes.insert(term, Arc::new(scope)),
            CopyRecord::Scope(term, None) => {
                self.scopes.remove(&term);
                self.saw_all.remove(&term);
            }
            CopyRecord::SawAll(term) => _ = self.saw_all.insert(term),
            CopyRecord::State(topic, state) => {
                self.topics.remove(&topic);
                self.topics.extend((state != CopyState::default()).then(|| (topic, Arc::new(state))));
                return Some(topic);
            }
            CopyRecord::Part(part) => {
                let (topic, before) = (part.topic, self.parts.remove(&part.topic));
                let compacts_anew =
                    before.as_ref().and_then(|it| it.allowance.as_ref()) != part.allowance.as_ref();
                let is_blank = part.allowance.is_none() && part.bounds.is_empty();
                self.parts.extend((!is_blank).then(|| (topic, Arc::new(part))));
                return compacts_anew.then_some(topic);
            }
            CopyRecord::Released(group, true) => _ = self.released.insert(group),
            CopyRecord::Released(group, false) => _ = self.released.remove(&group),
            CopyRecord::Right { source, mark, state: Some(it) } => _ = self.rights.insert((source, mark), it),
            CopyRecord::Right { source, mark, state: None } => _ = self.rights.remove(&(source, mark)),
            CopyRecord::Restored => self.is_restored = true,
            CopyRecord::Unborn(topic, unix_ms) => _ = self.unborn.insert(topic, unix_ms),
            CopyRecord::Move(source, Some(state)) => _ = self.moves.insert(source, state),
            CopyRecord::Move(source, None) => _ = self.moves.remove(&source),
        }
        None
    }

    pub(crate) fn forget_topic(&mut self, topic: Uuid) {
        self.topics.remove(&topic);
        self.parts.remove(&topic);
        self.unborn.remove(&topic);
        self.old_notes.forget_topic(topic);
    }

    /// For when later decisions have been lost. Those may have given out terms, and the logs may hold commit markers of cuts
    /// that are forgotten now. So every term ends, and no copy has a cut.
    pub(crate) fn forget_terms_and_cuts(&mut self, leap: u64) {
        self.last_term.0 += leap;
        self.terms.clear();
        self.unborn.clear();
        for (topic, state) in self.topics.clone() {
            let (term, named_since, earlier_cut, earlier_done) = Default::default();
            let state =
                CopyState { term, named_since, earlier_cut, earlier_done, ..CopyState::clone(&state) };
            self.apply(CopyRecord::State(topic, state));
        }
    }

    /// For a snapshot's supplement.
    pub(crate) fn records(&self, version: Version) -> Vec<Record> {
        let notes = self.old_notes().map(|note| Record::CopyNoted(note.into()));
        if version < Self::SINCE {
            return notes.collect();
        }
        let mut records = vec![CopyRecord::LastTerm(self.last_term)];
        records.extend(self.terms.iter().map(|(&term, &it)| CopyRecord::Tenure(term, Some(it))));
        records
            .extend(self.scopes.iter().map(|(&term, it)| CopyRecord::Scope(term, Some(CutScope::clone(it)))));
        records.extend(self.states().map(|(topic, it)| CopyRecord::State(topic, it.clone())));
        records.extend(self.parts.values().map(|it| CopyRecord::Part(CutPart::clone(it))));
        records.extend(self.released.iter().map(|it| CopyRecord::Released(it.clone(), true)));
        records.extend(self.rights.iter().map(|((source, mark), &state)| CopyRecord::Right {
            source: source.clone(),
            mark: mark.clone(),
            state: Some(state),
        }));
        records.extend(self.is_restored.then_some(CopyRecord::Restored));
        records.extend(self.unborn.iter().map(|(&topic, &unix_ms)| CopyRecord::Unborn(topic, unix_ms)));
        records.extend(self.moves.iter().map(|(source, &it)| CopyRecord::Move(source.clone(), Some(it))));
        records.extend(self.saw_all.iter().copied().map(CopyRecord::SawAll));
        notes.chain(records.into_iter().map(|it| Record::Copying(it.into()))).collect()
    }
}

impl Image {
    /// The state of a mirrored topic, or of the copy whose stage it is, if this term holds that.
    ///
    /// Every request of a copy's writer passes here, at whichever broker decides it.
    pub fn held_in(&self, term: Term, topic: &Topic) -> Result<&CopyState, Refusal> {
        let copy = self.topic_named(Topic::name_without_stage(&topic.name)).filter(|it| it.is_mirrored());
        let state = copy.and_then(|it| self.copies.state(it.uuid)).filter(|it| it.term == Some(term));
        state.ok_or_else(|| {
            let why = "has been promoted, or another mirror, restore or promotion has taken it over";
            Refusal::new(RefusalKind::Displaced, format!("{} {why}.", topic.name))
        })
    }

    /// As [`Self::held_in`], and the cut, if it names one, must be the last that has named the copy. Until the term has one, that is 0.
    pub fn held_under(&self, warrant: Warrant, topic: &Topic) -> Result<&CopyState, Refusal> {
        let state = self.held_in(warrant.term, topic)?;
        let last = state.named_since.and(self.copies.cut_of(state)).map(|it| it.id.number);
        if warrant.cut.is_some_and(|cut| cut != last.unwrap_or(0)) {
            return Err(Refusal::new(RefusalKind::Displaced, format!("{} is at another cut.", topic.name)));
        }
        Ok(state)
    }

    pub fn copies_view(&self) -> CopiesView {
        let (copies, blank) = (&self.copies, CopyState::default());
        let mut damaged = self.damaged_copies();
        let topics = self.listed_topics().filter_map(|topic| {
            let state = copies.state(topic.uuid).or(topic.mirror.as_ref().map(|_| &blank))?;
            let part = CutPart { topic: topic.uuid, ..copies.part(topic.uuid).cloned().unwrap_or_default() };
            let (cut, done) = (copies.cut_of(state), copies.done_of(state));
            let unborn_unix_ms = copies.unborn.get(&topic.uuid).copied();
            let damaged = damaged.remove(topic.name.as_str()).unwrap_or_default();
            Some((topic.uuid, CopyView { cut, done, part, state: state.clone(), unborn_unix_ms, damaged }))
        });
        let mut rights = BTreeMap::<_, BTreeMap<_, _>>::new();
        for ((source, mark), &state) in &copies.rights {
            rights.entry(source.clone()).or_default().insert(mark.clone(), state);
        }
        CopiesView {
            last_term: copies.last_term,
            terms: copies.terms.iter().map(|(&term, &tenure)| (term, tenure)).collect(),
            scopes: copies.scopes.iter().map(|(&term, it)| (term, CutScope::clone(it))).collect(),
            topics: topics.collect(),
            released: copies.released.iter().cloned().collect(),
            rights,
            is_restored: copies.is_restored,
            version: Some(self.version),
            saw_all: copies.saw_all.iter().copied().collect(),
            moves: copies.moves.iter().map(|(source, &it)| (source.clone(), it)).collect(),
        }
    }

    /// See [`CopyView::damaged`]. A stage's damage counts as its copy's.
    fn damaged_copies(&self) -> BTreeMap<&str, BTreeSet<u32>> {
        let unreadable = self.brokers().flat_map(|it| &it.unreadable.lost);
        let unreadable = unreadable.filter_map(|(id, _)| Some((self.topic(id.topic)?, id.index)));
        let given_up = self.topics().flat_map(|topic| {
            let histories = topic.election_histories.iter().filter(|(_, it)| !it.skips().is_empty());
            histories.map(move |(&index, _)| (topic, index))
        });
        let mut damaged = BTreeMap::<_, BTreeSet<_>>::new();
        for (topic, index) in unreadable.chain(given_up).filter(|(topic, _)| topic.is_mirrored()) {
            damaged.entry(Topic::name_without_stage(&topic.name)).or_default().insert(index);
        }
        damaged
    }
}
