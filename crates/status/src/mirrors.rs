//! What mirrors and backups are told: the topics that a mirror has made, and whether commits stand still.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_base::{LeaderEpoch, Moment};
use shoal_metadata::words::number;
use shoal_metadata::{Image, Mirror};
use uuid::Uuid;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MirroredTopic {
    pub name: String,
    pub id: Uuid,
    pub mirror: Mirror,
}

impl MirroredTopic {
    /// Those that have been promoted too, but no stages.
    pub fn all(image: &Image) -> Vec<Self> {
        let mirrored = image.listed_topics().filter_map(|topic| {
            Some(Self { name: topic.name.clone(), id: topic.uuid, mirror: topic.mirror.as_deref()?.clone() })
        });
        mirrored.collect()
    }
}

impl crate::Finding {
    /// There must be at least one.
    pub fn of_waiting_groups(groups: &BTreeSet<String>) -> Self {
        let others = groups.len() - 1;
        let more = if others > 0 { format!(", and {} more,", number(others)) } else { String::new() };
        let first = groups.first().expect("there is one");
        Self {
            what: format!("Group {first:?}{more} cannot read or commit offsets of mirrored topics, since the mirror takes no cut."),
            advice: "Run `shoal mirror`, or promote the topics. If the group does not run at the source, use `shoal mirror release-group`.".into(),
        }
    }
}

/// Tells which requests had come to one run of a broker by some moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Turnstile {
    pub run: u64,
    pub reading: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Arrivals {
    pub turnstile: Turnstile,
    /// Some of the groups whose requests wait for a cut now.
    pub waiting: Vec<String>,
}

/// A shard of transactions whose commits all have their markers. If it gives the same twice, it has decided none between.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Standstill {
    pub shard: u32,
    pub epoch: LeaderEpoch,
    pub loaded: Moment,
    /// Since then.
    pub commits: u64,
}

impl Standstill {
    /// A tagged field of ListTransactions, which then lists none. In the request it is a big-endian `u32`, the milliseconds
    /// for which commits are to wait from now on. In the response it is [`Standstills`].
    pub const TAG: i32 = 0x5370;
    /// A backup that dies holds commits up for no longer.
    pub const LONGEST: Duration = Duration::from_secs(5);
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standstills {
    /// How many the cluster has, which is none until the first transaction.
    pub shards: usize,
    pub here: Vec<Standstill>,
}
