//! The coordinator of transactions: who may write under a transactional id, and how each transaction ends.
//!
//! An id belongs to one partition of the internal topic [`TOPIC`], and has one record there. A transaction commits
//! when that record says so. Its markers then go to the leaders of its partitions until each has confirmed them, while the
//! next transaction is already under way.
//!
//! Whoever coordinates next must know every partition that needs a marker. So a partition is on record before its leader is
//! permitted to append. The record also names the producer's *usual* partitions, and a new coordinator sends its first
//! markers to all of those. A transaction that keeps to them therefore costs one write here: its decision.
//!
//! `testing/model/src/transactions.rs` checks these rules. This crate knows nothing of Kafka's request formats or versions.

mod coordinator;
mod entry;
mod inquest;
mod limits;
mod past_aborts;
mod pause;
mod producer_ids;
mod question;
mod shard;
mod spot_check;
mod state;

use shoal_base::PartitionId;
use shoal_metadata::{Admin, Image, Topic};

pub use coordinator::Coordinator;
pub use limits::LONGEST_ID;
pub use producer_ids::giver;
pub use question::{
    Answer, Asked, Description, ExpectedOffsets, Fingerprint, Flow, Outcome, Phase, Question, Refusal,
    Summary,
};

pub const TOPIC: &str = Topic::OF_TRANSACTIONS;

const _: () = assert!(shoal_base::TRANSACTION_PARTITIONS == shoal_coordinator::PARTITIONS);

pub fn creation() -> Admin {
    shoal_coordinator::creation(TOPIC)
}

/// `None` until the topic exists.
pub fn home_of(image: &Image, transactional_id: &str) -> Option<PartitionId> {
    shoal_coordinator::home_of(image, TOPIC, transactional_id)
}
