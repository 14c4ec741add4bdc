//! What the WAL records. A live store and a recovering one apply the very same changes.

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use shoal_base::{Batch, ClusterTime, LeaderEpoch, Offset, PartitionId, Skip, Version};

use crate::log::{FirstChecksum, History, Label, PastProducers, Provenance, SharedTransactions, Transferred};
use crate::segment::SealKeys;

pub(crate) type Entry = (PartitionId, Change);

#[derive(Serialize, Deserialize)]
pub(crate) enum Change {
    /// `committed` rides along, so that recovery knows nearly all of it at no cost. The batch comes last,
    /// which is how it is found in a shared frame.
    Append {
        arrived: ClusterTime,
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
        /// Format 8 and earlier gave that of the record before `start`. Today an `Expect` follows.
        epoch: Option<LeaderEpoch>,
        past: Box<PastProducers>,
    },
    Remove,
    Label(Label),
    Match(LeaderEpoch),
    /// The high watermark, when no batch is there to carry it.
    Commit(Offset),
    /// Sets [`Log::purged`](crate::Log::purged).
    Purged(Offset),
    /// The store's uptime had come this far. It changes no log.
    Uptime(u64),
    /// Raises [`Log::promised`](crate::Log::promised).
    Promise(Offset),
    /// Who has written, or will write, the records that the log has yet to get.
    Expect(History),
    Provenance(Box<Provenance>),
    Adopt(Box<Transferred>),
    /// Since version 10, for a log that has held transactions.
    RestartWith {
        start: Offset,
        past: Box<PastProducers>,
        transactions: SharedTransactions,
    },
    /// Likewise.
    AdoptWith(Box<Transferred>, SharedTransactions),
    /// Since version 10: what the leader knows of the transactions up to the log's end, and how far its log is purged.
    Transactions(SharedTransactions, Offset),
    /// Since version 11.
    Checksums(Vec<FirstChecksum>),
    /// Since version 11: raises [`Log::tier_start`](crate::Log::tier_start).
    TierStart(Offset),
    /// Since version 11: the log's start, while it [is newly tiered](crate::Log::is_newly_tiered).
    UntieredStart(Option<Offset>),
    /// Since version 12: sets [`Log::skips`](crate::Log::skips).
    Skips(Vec<Skip>),
    /// Since version 12: an `AdoptWith` whose segments have keys.
    AdoptKeyed(#[serde(with = "with_keys")] Box<Transferred>, SharedTransactions),
}

mod with_keys {
    use super::{Deserialize, Deserializer, SealKeys, Serialize, Serializer, Transferred};

    pub fn serialize<S: Serializer>(transferred: &Transferred, to: S) -> Result<S::Ok, S::Error> {
        (transferred, SealKeys::of(&transferred.segments)).serialize(to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Box<Transferred>, D::Error> {
        let (mut transferred, keys) = <(Box<Transferred>, SealKeys)>::deserialize(from)?;
        keys.restore(&mut transferred.segments);
        Ok(transferred)
    }
}

impl Change {
    pub fn adopted(&self) -> Option<&Transferred> {
        match self {
            Self::Adopt(it) | Self::AdoptWith(it, _) | Self::AdoptKeyed(it, _) => Some(it),
            _ => None,
        }
    }

    /// Whether it alters what the log has derived from its batches, in a way that the adoption of a transfer which began before
    /// would undo. An adoption goes by the log's high watermark and start, and is itself the transfer's.
    pub fn alters_derived(&self) -> bool {
        match self {
            Self::Append { .. }
            | Self::Truncate { .. }
            | Self::Restart { .. }
            | Self::RestartWith { .. }
            | Self::Remove
            | Self::Purged(_)
            | Self::Transactions(..)
            | Self::Checksums(_) => true,
            Self::Adopt(_)
            | Self::AdoptWith(..)
            | Self::AdoptKeyed(..)
            | Self::Commit(_)
            | Self::RaiseStart(_)
            | Self::Promise(_)
            | Self::Stamp(_)
            | Self::Label(_)
            | Self::Match(_)
            | Self::Uptime(_)
            | Self::Expect(_)
            | Self::Provenance(_)
            | Self::TierStart(_)
            | Self::UntieredStart(_)
            | Self::Skips(_) => false,
        }
    }

    /// The store's uptime was at least this when the change was made.
    pub fn uptime_ms(&self) -> u64 {
        match self {
            Self::Append { arrived, .. } => arrived.uptime_ms.max(0).cast_unsigned(),
            Self::Uptime(uptime_ms) => *uptime_ms,
            _ => 0,
        }
    }

    /// Whoever has sent us this had reached that cluster version, even if our own metadata has not.
    pub fn since(&self) -> Version {
        match self {
            Self::Append { batch, .. } if batch.0.header().is_transactional() => Version::V10,
            Self::RestartWith { .. } | Self::AdoptWith(..) | Self::Transactions(..) => Version::V10,
            Self::AdoptKeyed(..) => Version::V12,
            _ => Version::V9,
        }
    }

    /// Roughly what it takes to hold this in memory.
    pub fn weight(&self) -> u64 {
        let carried = match self {
            Self::Append { batch, .. } => batch.0.len() as u64,
            Self::Adopt(transferred) => transferred.bytes(),
            Self::Restart { past, .. } => past.bytes(),
            Self::Checksums(checksums) => size_of_val(&**checksums) as u64,
            Self::Skips(skips) => size_of_val(&**skips) as u64,
            Self::Expect(history) => history.bytes(),
            Self::Transactions(transactions, _) => transactions.get().bytes(),
            Self::AdoptWith(transferred, transactions) | Self::AdoptKeyed(transferred, transactions) => {
                transferred.bytes() + transactions.get().bytes()
            }
            Self::RestartWith { past, transactions, .. } => past.bytes() + transactions.get().bytes(),
            _ => 0,
        };
        size_of::<Entry>() as u64 + carried
    }
}

/// A batch inside the WAL or a checkpoint.
#[derive(Clone, Debug)]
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
