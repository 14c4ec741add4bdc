//! Terms and cuts. Records reach a copy at any time, but only a cut makes a step final: commit markers, groups' commits,
//! deletions and compaction all wait for one. See journal/mirror-terms.md.

use std::fmt;

use serde::{Deserialize, Serialize};
use shoal_base::Offset;
use uuid::Uuid;

/// One command's time as the only writer of some copies. A cluster gives out each number once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Term(pub u64);

impl Term {
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

impl fmt::Display for Term {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// The command that holds a term.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    Mirror,
    Restore,
    Promotion,
    ForcedPromotion,
}

impl Purpose {
    /// Whether the source may have had records beyond the copy's end, whose offsets the promoted topic gives out again.
    pub fn reuses_offsets(self) -> bool {
        matches!(self, Self::Restore | Self::ForcedPromotion)
    }
}

/// Numbers begin at 1 in each term. They must rise, and may skip.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CutId {
    pub term: Term,
    pub number: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CutHead {
    pub id: CutId,
    /// The copies and their stages hold all that the source had confirmed by then.
    pub unix_ms: i64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    pub id: CutId,
    /// See [`CutHead::unix_ms`].
    pub unix_ms: i64,
    pub scope: CutScope,
    /// One for each copy that the cut names.
    pub parts: Vec<CutPart>,
}

/// The patterns by which a term's mirror chooses its source's topics. One that fits, and that a cut does not name, was younger than the cut,
/// or hidden from the mirror, or had been promoted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CutScope {
    pub included: Vec<String>,
    pub excluded: Vec<String>,
}

impl CutScope {
    pub fn has(&self, topic: &str) -> bool {
        Self::chooses(&self.included, &self.excluded, topic)
    }

    /// Without any pattern that includes topics, all are included.
    pub fn chooses(included: &[String], excluded: &[String], topic: &str) -> bool {
        let names_it = |pattern: &String| Self::fits(pattern, topic);
        (included.is_empty() || included.iter().any(names_it)) && !excluded.iter().any(names_it)
    }

    /// A pattern is a name, or a prefix followed by `*`.
    pub fn fits(pattern: &str, topic: &str) -> bool {
        pattern.trim().strip_suffix('*').map_or(pattern.trim() == topic, |prefix| topic.starts_with(prefix))
    }
}

/// What a cut permits in one copy.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CutPart {
    /// The id of the copy, and not of its stage.
    pub topic: Uuid,
    /// Without one, the copy is not compacted.
    pub allowance: Option<Allowance>,
    /// By partition index. A topic without a stage needs none.
    pub bounds: Vec<Bound>,
}

impl CutPart {
    /// Whether this producer's commit marker at this offset may go into the copy.
    pub fn covers(&self, index: u32, producer: i64, offset: Offset) -> bool {
        self.bounds.get(index as usize).is_some_and(|bound| offset < bound.of(producer))
    }
}

/// The offsets in one partition before which commit markers are of transactions that the target has whole.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bound {
    /// Of every producer that is not listed.
    pub before: Offset,
    /// By producer id.
    pub producers: Vec<(i64, Offset)>,
}

impl Bound {
    pub fn of(&self, producer: i64) -> Offset {
        self.producers.iter().find(|(id, _)| *id == producer).map_or(self.before, |&(_, offset)| offset)
    }
}

/// How far a copy may be compacted. A later record must not replace another while what was made of that one may be missing here.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Allowance {
    /// By partition index.
    pub ends: Vec<Offset>,
    /// The source's `min.compaction.lag.ms` at the cut. A copy with a shorter one is not compacted.
    pub lag_ms: u64,
    /// Likewise, its `delete.retention.ms`.
    pub tombstone_life_ms: u64,
}
