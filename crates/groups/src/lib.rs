//! Consumer groups: who is in them, who reads which partition, and how far they have read.
//!
//! A group belongs to one partition of the internal topic [`TOPIC`], and is coordinated by that partition's
//! leader. A [`Question`] is decided at once, from memory, and `shoal-coordinator` holds its [`Answer`] until it is
//! known to be true.
//!
//! This crate knows nothing of Kafka's request formats or versions.

mod answer;
mod classic;
mod consumer;
mod context;
mod coordinator;
mod early_commits;
mod embedded;
mod epoch;
mod fenced;
mod group;
mod hosted;
mod last_change;
mod limits;
mod migration;
mod offsets;
mod pending;
mod producer_connections;
mod question;
mod record;
mod roster;
mod shard;
mod share;
mod silence;
mod since;
mod topic;

pub use answer::{
    Answer, ClassicMember, Committed, ConsumerMember, Description, Joined, Kind, Members, Outcome, Refusal,
    State, Summary,
};
pub use consumer::{Assignor, NamePattern};
pub use context::TransactionNotice;
pub use coordinator::Coordinator;
pub use limits::{LONGEST_ID, LONGEST_NOTE};
pub use question::{
    Asked, Beat, Caller, Client, EarlierSets, Join, Partitions, Position, Question, Step, Sync, Transaction,
};
pub use share::ShareQuestion;
pub use shoal_coordinator::{PARTITIONS, Ticket};
pub use shoal_coordinator::{PresenceCheck, Sender, Tick};
pub use topic::{TOPIC, creation, home_of};
