//! Share groups (KIP-932): work queues, whose members lock single records and then accept, release or reject them.
//!
//! A group has two homes. Its coordinator keeps the [`Group`]: the members, and the [`Progress`] in each partition.
//! That is stored with the consumer groups, whose names it shares. The leader of each partition keeps the locks, in the memory of
//! its [`Dispatcher`].
//!
//! One rule keeps the promises. A leader opens a *tenure* at the coordinator, which ends the one before it, and it neither
//! confirms an acknowledgement nor hands out a record until the coordinator has saved the progress under that tenure.
//! See `journal/share-groups.md`.
//!
//! This crate knows nothing of Kafka's request formats or versions.

mod group;
mod leader;
mod message;
mod progress;

pub use group::{Beat, Described, Group, Host, Key, Membership, Profile, Refusal, Step};
pub use leader::{
    Acknowledgement, Answer, Delivery, Dispatcher, Fetch, Named, Part, Request, SessionStep, Verdict,
    check_topic_for_letters,
};
pub use message::{
    Bounds, Claim, Claimant, Company, Grip, Holdings, Message, Post, ToCoordinator, ToLeader, Viewpoint,
};
pub use progress::Progress;

/// The cluster version from which there are share groups.
pub const SINCE: shoal_base::Version = shoal_base::Version::V12;

#[cfg(test)]
shoal_golden::pin!("shares": Message, Key<'static>, group::Member, group::Saved);
