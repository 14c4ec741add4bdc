//! What the journal records. A live store and a recovering one apply the very same changes.

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use shoal_base::{Batch, LeaderEpoch, Offset, PartitionId};

use crate::log::{Label, PastProducers};

pub(crate) type Entry = (PartitionId, Change);

#[derive(Serialize, Deserialize)]
pub(crate) enum Change {
    /// `committed` rides along, so that recovery knows nearly all of it at no cost. The batch comes last,
    /// which is how it is found in a shared frame.
    Append {
        unix_ms: i64,
        committed: Offset,
        batch: Stored,
    },
    Truncate {
        to: Offset,
    },
    Stamp(Option<LeaderEpoch>),
    RaiseStart(Offset),
    Restart {
        start: Offset,
        past: Box<PastProducers>,
    },
    Remove,
    Label(Label),
    Match(LeaderEpoch),
    /// The high watermark, when no batch is there to carry it.
    Commit(Offset),
}

impl Change {
    /// Roughly what it takes to hold this in memory.
    pub fn weight(&self) -> u64 {
        let carried = match self {
            Self::Append { batch, .. } => batch.0.len() as u64,
            Self::Restart { past, .. } => past.bytes(),
            _ => 0,
        };
        size_of::<Entry>() as u64 + carried
    }
}

/// A batch inside the journal or a checkpoint.
pub(crate) struct Stored(pub Batch);

impl Serialize for Stored {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.0)
    }
}

impl<'de> Deserialize<'de> for Stored {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Batch::copy_from(<&[u8]>::deserialize(deserializer)?).map(Self).map_err(de::Error::custom)
    }
}
