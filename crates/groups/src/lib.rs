//! Consumer groups: who is in them, who reads which partition, and how far they have read.
//!
//! A group belongs to one partition of the internal topic [`TOPIC`], and is coordinated by that partition's
//! leader. Its offsets and members are that partition's records, so they are as durable as any record and
//! fail over with it.
//!
//! One rule keeps every answer true. A [`Question`] is decided at once, from memory, but its [`Answer`] is
//! held until all that was written before it is committed and the in-sync set has shown, since the question,
//! that we still lead. If either fails, the memory is thrown away and read again from the log.
//!
//! This crate knows nothing of Kafka's request formats or versions.

mod answer;
mod classic;
mod consumer;
mod context;
mod coordinator;
mod early_commits;
mod epoch;
mod fence;
mod fenced;
mod group;
mod held;
mod limits;
mod offsets;
mod question;
mod record;
mod shard;
mod silence;
mod since;
mod topic;

pub use answer::{
    Answer, ClassicMember, Committed, ConsumerMember, Description, Joined, Kind, Members, Outcome, Refusal,
    State, Summary,
};
pub use consumer::Assignor;
pub use coordinator::Coordinator;
pub use fence::{Doubt, Sender, Tick};
pub use limits::LONGEST_NOTE;
pub use question::{Asked, Beat, Caller, Client, Join, Partitions, Position, Question, Step, Sync, Ticket};
pub use topic::{PARTITIONS, TOPIC, creation, home_of};
