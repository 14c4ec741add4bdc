//! Topics that are copies of another cluster's, record for record and offset for offset.
//!
//! Consumers come over with the source's leader epochs in their positions and commits. They ignore metadata with a lower
//! epoch than they have seen, and go back to where an epoch that they name has ended. So the copy's own epochs lie above
//! all of the source's, and no record here is of an epoch that means something else there.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_base::{LeaderEpoch, Offset, Version};
use uuid::Uuid;

use crate::{Refusal, RefusalKind};

/// A tagged field by which a mirror marks its own writes. On a partition of Produce it is a big-endian `i64`, the offset
/// at which the log must end. On OffsetCommit and DeleteRecords it is empty, and on a partition of the former it is a
/// [`CommitCopy`]. Each is refused unless the topic is mirrored. On a change of ACLs, configs or quotas it is [`Promotions`].
/// On Fetch it is empty, and asks for every placeholder of records that were given up. On ListTransactions and its response it
/// is empty, and a producer with any commit marker under way is then in PrepareCommit. On OffsetFetch it is one byte, which asks
/// for the safe commits if it is 1, and else for the newest.
pub const MIRROR_TAG: i32 = 0x536d;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mirror {
    /// The ids of the source's cluster and topic, which only the mirror reads.
    pub source: String,
    /// Every partition has reached this epoch. Lower ones are the source's, or are from before the promotion.
    pub first_epoch: LeaderEpoch,
    /// It takes producers' writes, and no longer the mirror's. That is for good.
    pub is_promoted: bool,
}

impl Mirror {
    /// The leader epoch of the commits that a mirror has copied, and of no others. No mirrored topic ever leads in it.
    pub const COPIED_COMMIT: i32 = 0;
    /// In one request, all of which a data thread appends in one go.
    pub const MOST_BATCHES: usize = 4096;

    pub fn check_exists_in(active: Version) -> Result<(), Refusal> {
        if active >= Version::V10 {
            return Ok(());
        }
        let message = format!("A mirror needs cluster version {}; see `shoal raise-version`.", Version::V10);
        Err(Refusal::new(RefusalKind::InvalidRequest, message))
    }
}

/// Each `source_epoch` is the highest that the source's partitions are known to have had.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MirrorChange {
    Create {
        name: String,
        source: String,
        source_epoch: LeaderEpoch,
        partitions: u32,
        copies: Option<u16>,
        config: BTreeMap<String, String>,
    },
    /// The source has gained partitions, or its epochs have reached the copy's.
    Follow {
        topic: Uuid,
        source_epoch: LeaderEpoch,
        partitions: u32,
    },
    Promote {
        topic: Uuid,
        source_epoch: LeaderEpoch,
    },
    Note(Vec<CopyNote>),
}

/// What a cluster remembers for mirrors and restores, which may be killed at any time. The brokers read only those that are named here.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyNote {
    /// It goes when this topic does.
    pub topic: Option<Uuid>,
    pub name: String,
    /// `None` removes it.
    pub text: Option<String>,
}

impl CopyNote {
    pub const SINCE: Version = Version::V11;
    /// Of a mirrored topic: a forced promotion has begun, and it takes only the markers which that makes up.
    pub const SEALED: &str = "sealed";
    /// Of a topic in which a forced promotion leaves a group with records to read. The promotion makes its date the text.
    pub const UNREAD: &str = "unread";
    /// Of any topic: see [`Topic::is_closed`](crate::Topic::is_closed).
    pub const CLOSED: &str = "closed";
    /// How the names begin of those that come and go with each round of transactions.
    pub const TIES: &str = "ties/";
    /// Of a mirrored topic: some of those rest on Kafka's clocks. It may come and go as often.
    pub const GUESSED: &str = "doubt/torn/guessed";

    /// How the names begin of a topic's [ends](Self::name_of_ends) at its promotion.
    pub const ENDS: &str = "ends/";
    /// Likewise, of those beyond which another history had records.
    pub const REUSED: &str = "reused/";
    /// Likewise, of those up to which a mirrored topic [may be compacted](crate::Image::compactable_before).
    pub const COMPACTABLE: &str = "compactable/";
    /// They stand in the order of their partitions, with spaces between them.
    pub const ENDS_A_NOTE: u32 = 1000;

    pub fn name_of_ends(prefix: &str, index: u32) -> String {
        format!("{prefix}{}", index / Self::ENDS_A_NOTE)
    }

    pub fn end_in(text: &str, index: u32) -> Option<Offset> {
        text.split(' ').nth((index % Self::ENDS_A_NOTE) as usize)?.parse().ok()
    }

    /// The last word of a [`COMPACTABLE`](Self::COMPACTABLE) one: the source's `min.compaction.lag.ms` and
    /// `delete.retention.ms`, at a moment when it had those records and compacted them.
    pub fn terms(lag_ms: u64, tombstone_life_ms: u64) -> String {
        format!("{lag_ms}/{tombstone_life_ms}")
    }

    pub fn terms_in(text: &str) -> Option<(Duration, Duration)> {
        let (lag, life) = text.rsplit(' ').next()?.split_once('/')?;
        Some((Duration::from_millis(lag.parse().ok()?), Duration::from_millis(life.parse().ok()?)))
    }

    /// One that says nothing but its name.
    pub fn mark(topic: Uuid, name: &str, is_set: bool) -> Self {
        Self { topic: Some(topic), name: name.into(), text: is_set.then(String::new) }
    }
}

/// Stands for the set of promoted topics. A change that was planned under another set is refused.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Promotions(pub Uuid);

impl Promotions {
    pub fn of<'a>(copies: impl Iterator<Item = (Uuid, &'a Mirror)>) -> Self {
        let promoted = copies.filter(|(_, mirror)| mirror.is_promoted);
        Self(Uuid::from_u128(promoted.fold(0, |all, (id, _)| all ^ id.as_u128())))
    }
}

/// What a mirror's commit means. A group that moves needs its newest commit, and a forced promotion needs the last *safe*
/// one, whose output has been copied. So the coordinator keeps both.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CommitCopy {
    /// It is the source's newest, or -1 if the source has none. Without a safe one, that stays what it was,
    /// but not before the log's `start`.
    Newest { safe: Option<Offset>, start: Offset },
    /// A group that is still at `from` goes back to this commit, or to its safe one, but not before the log's `start`.
    TakeBack { from: Offset, start: Offset },
}

impl CommitCopy {
    pub fn to_bytes(self) -> Vec<u8> {
        let (kind, offset, start) = match self {
            Self::Newest { safe, start } => (0, safe.unwrap_or(-1), start),
            Self::TakeBack { from, start } => (1, from, start),
        };
        [offset, start].into_iter().flat_map(Offset::to_be_bytes).chain([kind]).collect()
    }

    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (&[offset, start], &[kind]) = bytes.as_chunks() else { return None };
        let [offset, start] = [offset, start].map(Offset::from_be_bytes);
        match kind {
            0 => Some(Self::Newest { safe: (offset >= 0).then_some(offset), start }),
            1 => Some(Self::TakeBack { from: offset, start }),
            _ => None,
        }
    }
}
