//! What mirrors, restores and promotions ask for from cluster version 12 on. Each request names its term.

use serde::{Deserialize, Serialize};
use shoal_base::{LeaderEpoch, Offset, Version, decode, encode};
use uuid::Uuid;

use super::{Copies, Cut, CutId, Promotions, Purpose, Term};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Copying {
    /// `term` must follow the last one that was given out, so a late or repeated request takes nothing. It ends every term
    /// that holds one of these copies, and begins new leader epochs in them and their stages.
    TakeTerm { term: Term, purpose: Purpose, topics: Vec<Uuid> },
    /// It is refused once the term has ended.
    InTerm(Term, Step),
    /// Of topics at a source.
    Close { topics: Vec<Uuid>, closure: Closure },
    /// The copy's source is Kafka, and has been closed by its configs. `None` once it is open again.
    NoteLimit { topic: Uuid, limit: Option<ClosedLimit> },
    /// A released group belongs to this cluster. It waits for no cut, and no mirror writes its commits.
    Release { group: String, is_released: bool },
    /// The topics with these [sources](super::Mirror::source) have been [reopened](Move::CalledOff) there, or else closed again.
    CallOff { sources: Vec<String>, is_called_off: bool },
}

impl Copying {
    /// An older controller could not even read the request.
    pub fn since(&self) -> Version {
        match self {
            Self::CallOff { .. } => Version::V13,
            Self::InTerm(_, Step::Note { facts, .. })
                if facts.iter().any(|it| matches!(it, Fact::Unborn(..) | Fact::SawAll)) =>
            {
                Version::V13
            }
            _ => Copies::SINCE,
        }
    }
}

/// What has become of a topic's move to this cluster since its promotion.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Move {
    /// It was promoted as planned, and has been deleted. No mirror copies it again.
    Deleted,
    /// It was restored, or promoted by force, which may have been a drill, and has been deleted.
    DeletedAfterForce,
    /// The source's topic is in use again. The promoted one is no copy of it, and a mirror makes a new one once that is deleted.
    CalledOff,
    /// It was promoted by force, and no other topic of its source was left mirrored. It may still exist.
    TakenOver,
    /// As `Deleted`, and the promotion had closed a Kafka. If that is found open, the move has been called off.
    DeletedAfterClosing,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step {
    /// `serial` must not fall, and counts apart from that of a [`Stamp`]. Without facts it only shows that the writer is alive.
    Note {
        serial: u64,
        facts: Vec<Fact>,
    },
    MakeStage(Uuid),
    /// The configs and rights are those of the [`Stamp`] with this serial, so earlier stamps are refused from now on.
    RecordCut {
        cut: Cut,
        serial: u64,
    },
    /// The commits of the last cut, which has this number, are written.
    FinishCut(u64),
    /// These copies get no further cut, and no term but that of a forced promotion.
    Seal(Vec<Uuid>),
    /// The copy's consumers have been started anew. Its partitions were copied up to these ends.
    ConfirmRestart {
        topic: Uuid,
        ends: Vec<Offset>,
    },
    Promote(Promotion),
    End,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Promotion {
    pub topic: Uuid,
    /// The highest that the source's partitions are known to have had.
    pub source_epoch: LeaderEpoch,
    /// Where the source's records end, by partition index.
    pub ends: Vec<Offset>,
    /// A group has records left to read that may be long overdue, so their retention counts from the promotion.
    pub renews_retention: bool,
}

/// What a target remembers for a command that may be killed at any time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fact {
    /// A partition was found to differ from the source's. `None` says that it no longer does. The words are only shown.
    Flaw { topic: Uuid, index: u32, words: Option<String> },
    /// The topic was restored without the backup's settings, rights and quotas.
    Alone(Uuid),
    /// A restore has brought those.
    Restored,
    /// A right, known by a hash, that was seen at the source with this cluster id. `None` forgets it.
    Right { source: String, mark: String, state: Option<RightState> },
    /// See [`CopyView::unborn_unix_ms`](super::CopyView::unborn_unix_ms).
    Unborn(Uuid, i64),
    /// See [`CopiesView::saw_all`](super::CopiesView::saw_all). It counts from the term's first cut on.
    SawAll,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RightState {
    Planned,
    Copied,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClosedLimit {
    /// The topic's own values, from before, of the configs that closing it changes.
    pub before: std::collections::BTreeMap<String, String>,
}

/// Of a topic at a source.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Closure {
    #[default]
    Open,
    /// See [`Topic::is_closed`](crate::Topic::is_closed).
    Closed,
    /// An operator has undone that, so a repeated promotion leaves it open.
    Reopened,
}

/// Goes with each change of topics, configs, rights or quotas. All steps of one plan have the same.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    pub term: Term,
    /// The controller refuses one that is lower than any that it has taken in this term.
    pub serial: u64,
    pub promotions: Promotions,
}

impl Stamp {
    pub fn to_bytes(self) -> Vec<u8> {
        [&self.promotions.0.as_bytes()[..], &encode(&(self.term, self.serial))].concat()
    }

    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (promotions, rest) = bytes.split_first_chunk()?;
        let (term, serial) = decode(rest).ok()?;
        Some(Self { term, serial, promotions: Promotions(Uuid::from_bytes(*promotions)) })
    }
}

/// Goes with each copied commit and each deletion of records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Warrant {
    pub term: Term,
    /// The number of the term's last cut, which must name the topic. Without one, records go only from a stage or from a copy
    /// that has had no cut, and commits are written only to a sealed copy, where they replace even a moved group's own.
    /// With 0, before the term's first cut, no records go, and copied commits are only lowered.
    pub cut: Option<u64>,
}

impl Warrant {
    pub fn to_bytes(self) -> Vec<u8> {
        encode(&self).to_vec()
    }

    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        decode(bytes).ok()
    }

    /// A write of batches names its term, and the offset at which the log must end.
    pub fn produce_tag(term: Term, log_end: Offset) -> Vec<u8> {
        [log_end.to_be_bytes(), term.0.to_be_bytes()].concat()
    }

    /// A command from before cluster version 12 names no term.
    pub fn read_produce_tag(bytes: &[u8]) -> Option<(Option<Term>, Offset)> {
        match bytes.as_chunks() {
            (&[end], []) => Some((None, Offset::from_be_bytes(end))),
            (&[end, term], []) => Some((Some(Term(u64::from_be_bytes(term))), Offset::from_be_bytes(end))),
            _ => None,
        }
    }
}

impl From<CutId> for Warrant {
    fn from(CutId { term, number }: CutId) -> Self {
        Self { term, cut: Some(number) }
    }
}
