//! Whether two compacted copies of one history give every key the same value.
//!
//! Compaction drops a record because a later one has its key. If that later one is then given up, the copy has a hole where
//! another may still have the record. So each log notes its *basis*, the last record that may have replaced any of its own, and
//! its *generation*. Copies of one generation have the same holes, as long as the partition keeps their bases.

use serde::{Deserialize, Serialize};
use shoal_base::{Incarnation, Moment, Offset, Skip, crc32c, encode};

use super::{EpochEntry, Log};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Generation {
    /// It has no holes.
    #[default]
    First,
    /// It has those of one leader's log at one moment. A count would not do, since two leaders may begin one for the same loss.
    Begun { by: Incarnation, at: Moment, skips: u32 },
    /// It may have holes of its own, and is not compacted further.
    Outdated,
}

impl Generation {
    pub fn begun(by: Incarnation, at: Moment, skips: &[Skip]) -> Self {
        Self::Begun { by, at, skips: checksum(skips) }
    }

    /// Whether just these had been given up when it began.
    pub fn knows(self, given_up: &[Skip]) -> bool {
        match self {
            Self::First => given_up.is_empty(),
            Self::Begun { skips, .. } => skips == checksum(given_up),
            Self::Outdated => false,
        }
    }

    pub fn is_shared_with(self, other: Self) -> bool {
        self == other && self != Self::Outdated
    }
}

fn checksum(skips: &[Skip]) -> u32 {
    crc32c(&encode(skips))
}

/// Where the record ends, and who wrote it. It lies beyond the end of a log that is still being copied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Basis {
    end: Offset,
    #[serde(rename = "reign")]
    epoch_entry: EpochEntry,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Provenance {
    pub generation: Generation,
    basis: Option<Basis>,
}

impl Provenance {
    /// No record from here on has been dropped by any compaction.
    pub fn whole_from(self) -> Offset {
        self.basis.map_or(0, |basis| basis.end)
    }

    /// Once the log has taken records from the other.
    pub(crate) fn resting_on(self, source: Self) -> Self {
        Self {
            basis: if source.whole_from() > self.whole_from() { source.basis } else { self.basis },
            ..self
        }
    }
}

impl Log {
    pub fn provenance(&self) -> Provenance {
        self.state.provenance
    }

    pub fn generation(&self) -> Generation {
        self.provenance().generation
    }

    pub fn is_outdated(&self) -> bool {
        self.generation() == Generation::Outdated
    }

    /// Whether this log's history has that basis, or has deleted all that it may have replaced.
    pub fn has_basis_of(&self, provenance: Provenance) -> bool {
        provenance
            .basis
            .is_none_or(|it| it.end <= self.start() || self.has_epoch_entry(it.epoch_entry, it.end))
    }

    /// For this log with the holes that it has, whether or not its basis is lost.
    pub(crate) fn as_it_stands(&self, generation: Generation) -> Provenance {
        Provenance { generation, ..self.compacted_by(self.provenance().whole_from()) }
    }

    fn compacted_by(&self, end: Offset) -> Provenance {
        let end = end.min(self.end());
        Provenance {
            basis: self.epoch_entry_at(end - 1).map(|epoch_entry| Basis { end, epoch_entry }),
            ..self.provenance()
        }
    }

    /// Records before this offset have replaced others. Like the segments that show it, only a checkpoint saves this.
    pub(crate) fn raise_basis(&mut self, end: Offset) {
        self.rest_on(self.compacted_by(end));
    }

    pub(crate) fn rest_on(&mut self, source: Provenance) {
        self.state.provenance = self.provenance().resting_on(source);
    }
}
