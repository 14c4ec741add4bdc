//! Keeps the copies of each partition alike, and says when a write is safe.
//!
//! The metadata log names each partition's leader and in-sync set; this crate acts on it. A follower opens
//! a session with its leader, the two find where their logs agree, and from then on the leader pushes. A
//! write is acknowledged once every in-sync replica has synced it in the leader's own epoch, and then that it is
//! committed. A deposed leader therefore acknowledges nothing: its successor is in that set, and refuses it.
//!
//! All partitions that two brokers share travel on one link, and a partition with nothing outstanding
//! costs no timer and no byte. No rule that protects data reads the time. Timers only decide when to stop
//! waiting for a replica, and the controller has the last word on that.
//!
//! This crate knows nothing of Kafka's requests, sockets or files.

mod barrier;
mod catch_up;
mod confirming;
mod context;
mod damage;
mod deleted_topics;
mod expiry;
mod fingerprints;
mod follower;
mod follower_reads;
mod frames;
mod inbox;
mod inquiry;
mod isolation;
mod leader;
mod link;
mod message;
mod notice;
mod owed_compactions;
mod peer_health;
mod read;
mod replacing;
mod replicas;
mod review;
mod role;
mod safekeeping;
mod serve;
mod skips;
mod strays;
mod timeouts;
mod transaction_messages;
mod usage;
mod verification;

pub use barrier::{Arrival, Claim, Passage};
pub use inquiry::Inquiry;
pub use link::{LARGEST_FRAME, LinkId};
pub use notice::{Notice, Output, Refusal, Waiter, Written};
pub use read::{Isolation, Offsets, Read};
pub use replicas::Replicas;
pub use serve::Leading;
pub use shoal_storage::{Pick, Reader};
