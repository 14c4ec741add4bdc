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
//! A broker has one [`Replicas`] for each of its deciders, and one [`Switchboard`] between those and its links.
//!
//! This crate knows nothing of Kafka's requests, sockets or files.

mod asks;
mod barrier;
mod catch_up;
mod context;
mod damage;
mod deleted_topics;
mod early_commit;
mod expiry;
mod fingerprints;
mod follower;
mod follower_reads;
mod inquiry;
mod isolation;
mod leader;
mod link;
mod message;
mod notice;
mod peer_health;
mod replacing;
mod replicas;
mod role;
mod safekeeping;
mod seat;
mod skips;
mod soundness;
mod strays;
mod switchboard;
mod timeouts;
mod usage;
mod verification;

pub use barrier::{Arrival, Claim, Passage, Peers};
pub use link::LARGEST_FRAME;
pub use link::delivery::{Balance, Deliveries};
pub use message::Inquiry;
pub use notice::{LinkId, Notice, Output, Owner, Refusal, SequenceHint, Waiter, Writer, Written};
pub use replicas::read::{Isolation, Offsets, Read};
pub use replicas::reports::Checkup;
pub use replicas::serve::Leading;
pub use replicas::{LOOK_AHEAD, Replicas};
pub use seat::{Rounds, Seat};
pub use shoal_storage::{Pick, Reader};
pub use switchboard::Switchboard;
pub use switchboard::post::{LinkOutput, Mail, Order};
