//! What Kafka's protocol has no request for.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use shoal_auth::{Credential, Hash};
use shoal_metadata::{CutId, Stamp};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "ask", rename_all = "snake_case")]
pub enum Question {
    /// Gives a [`Status`](crate::Status). Even a broker that is cut off, or has not registered, answers.
    Status,
    /// Gives the [`Happening`](crate::Happening)s whose number is higher.
    Events {
        after: u64,
    },
    /// Gives this broker's [`Second`](crate::Second)s from that Unix time on.
    Traffic {
        since: i64,
    },
    /// Gives this broker's [`TopicLoads`](crate::TopicLoads), of all topics or of the one named.
    Topics {
        named: Option<String>,
    },
    /// Gives the [`Configuration`](crate::Configuration). Each part needs the right that Kafka's own request for it does.
    Configuration {
        parts: crate::Parts,
    },
    /// Gives a sentence for each client that keeps this broker busy, or is among the furthest over a quota.
    Greedy,
    /// Gives a [`Leaderless`](crate::Leaderless) for each such partition.
    Leaderless,
    Drain {
        broker: i32,
        cancel: bool,
    },
    RetireAddress {
        ip: std::net::IpAddr,
    },
    /// Begins to give the current timeline the objects of all earlier ones. The [status](crate::ObjectStore) tells the outcome.
    ClaimStore {
        timeline: String,
        location: String,
    },
    /// Go on without this broker. It is refused with a retriable error for as long as the broker serves on record.
    Gone {
        broker: i32,
        /// As in its [status](crate::BrokerStatus::since_unix_ms). It is refused if the broker's state has changed since.
        since_unix_ms: Option<i64>,
    },
    /// Let the voters elect a controller despite these [absences](crate::Status::absences). A broker that has not
    /// registered takes it too.
    Excuse {
        absences: Vec<shoal_metadata::Absence>,
    },
    /// Lead with what is left, though acknowledged writes may be missing.
    ForceLeaders {
        topic: String,
        partitions: Vec<u32>,
        /// The brokers that were up when the risk was told. No partition is forced if one with a copy of it has gone.
        #[serde(default)]
        up: BTreeSet<i32>,
    },
    /// Ends the alarms up to [`Losses::raised`](crate::Losses::raised).
    AcknowledgeLosses {
        through: u64,
    },
    /// Gives the broker that coordinates each share of the groups, or -1. It needs no right, since anyone may list groups.
    Coordinators,
    /// Gives whether this broker's metadata now has every decision from before the question. It needs no right either.
    IsCurrent,
    /// Gives a [`MirroredTopic`](crate::MirroredTopic) for each such topic.
    Mirrors,
    Mirror {
        change: shoal_metadata::MirrorChange,
        /// Only a command from before cluster version 12 has none.
        #[serde(default)]
        stamp: Option<Stamp>,
    },
    /// Gives each user's [`Credential`]s, by name. Only a super user may ask.
    Credentials,
    /// Gives a user the password that it has in another cluster, or had in a backup. `None` removes the one of that hash.
    SetCredential {
        user: String,
        hash: Hash,
        credential: Option<Credential>,
        /// The [`Promotions`](shoal_metadata::Promotions) under which a command from before cluster version 12 has planned it.
        #[serde(default)]
        promotions: Option<uuid::Uuid>,
        #[serde(default)]
        stamp: Option<Stamp>,
    },
    /// Gives every [`CopyNote`](shoal_metadata::CopyNote). Only cluster version 11 has those.
    CopyNotes,
    /// Gives the [`DeletedTopics`](crate::DeletedTopics).
    DeletedTopics,
    /// Gives the [`CopiesView`](shoal_metadata::CopiesView). It is refused before cluster version 12.
    Copies,
    Copying {
        change: shoal_metadata::Copying,
    },
    /// A mirror is about to begin a cut. Gives this broker's [`Arrivals`](crate::Arrivals).
    BeginCut,
    /// This cut is done, and began after this broker had given that reading.
    CutDone {
        cut: CutId,
        before: crate::Turnstile,
    },
    /// Gives the names of some groups that have lately waited in vain for a cut at this broker.
    WaitingGroups,
    Maintenance {
        broker: i32,
        begins: bool,
    },
    /// Gives a clause for each reason why the broker cannot stop now.
    Obstacles {
        broker: i32,
    },
    /// Gives the gravest open [`Alarm`](shoal_metadata::Alarm), at less cost than a status.
    Alarm,
}

/// A tagged field of ListGroups, by which Shoal's own tools learn whether the brokers' lists add up to the whole. In the
/// request it is a group's name, or empty for all groups. In the response it is a big-endian `u64`, with a bit for each
/// partition of `__consumer_offsets` that may hold such a group and that the list does not cover.
pub const UNLISTED_TAG: i32 = 0x5368;

/// A tagged field for a transaction whose decision its coordinator has lost. In an answer to DescribeTransactions it says
/// in words why the outcome is not known. In EndTxn it makes the request an operator's choice of that outcome.
/// A commit lists its partitions there, as `[["topic", 0]]`, and the others are aborted.
pub const IN_DOUBT_TAG: i32 = 0x5364;

/// What a broker says to a question that its release does not have.
pub const UNKNOWN_QUESTION: &str =
    "This broker does not know that request; use a `shoal` of the broker's own version.";

/// See [`shoal_metadata::Refusal::DID_NOTHING`].
pub const DID_NOTHING: &str = shoal_metadata::Refusal::DID_NOTHING;
