//! What the log holds: a key for each thing that changes on its own, so that compaction keeps its last value.
//!
//! A crash keeps a prefix of the records, and compaction leaves the keys in any order. So each record must
//! make sense by itself, and whoever writes several puts first the one that makes the others safe.

use serde::{Deserialize, Serialize};
use shoal_base::PartitionId;

use crate::pending::TransactionKey;

/// It follows the name of its group.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Key<'a> {
    Group,
    /// Topic ids never return, so a new topic does not inherit the offsets of a deleted namesake.
    Offset(PartitionId),
    Classic,
    ClassicMember(&'a str),
    Consumer,
    ConsumerMember(&'a str),
    /// Of a member of either protocol.
    Silence(&'a str),
    /// Of the whole partition, under a group without a name.
    Clock,
    /// Since cluster version 10. Since 11 a [slot](crate::pending::Place) stands for the number.
    Pending(TransactionKey, PartitionId),
    /// Since cluster version 12.
    Share(#[serde(borrow)] shoal_shares::Key<'a>),
}
