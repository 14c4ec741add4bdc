//! Keeps the old records of tiered topics in an object store.
//!
//! A partition's leader uploads stable records as immutable *objects*, reads each back, and then has the controller move
//! the end of the partition's [`Tier`](shoal_metadata::Tier). Local copies go only up to that end, and objects only
//! once the tier's start has passed them. Every later leader has both numbers, since its election follows them in the metadata.
//!
//! There is no manifest. An object's name says what it holds, and names sort by offset, so the store's own listing is
//! the index. What a deposed leader or a lost answer has left there is harmless, and goes with the records around it.
//! `testing/model/src/tiers.rs` shows that each rule is needed.
//!
//! A clone of the cluster may have the same store. So each name has a [timeline](shoal_metadata::Ownership), and a cluster deletes
//! only the objects of those that it owns (`access.rs`).
//!
//! [`Tiering`] never touches the store. It hands out [`Job`]s, and hears how they went. No write waits for one.

mod access;
mod colleagues;
mod deletion;
mod erasure;
mod job;
mod lanes;
mod leading;
mod listing;
mod name;
mod object;
mod reads;
mod set_aside;
mod sharing;
mod tiering;
mod timelines;
mod upkeep;

pub use colleagues::{Budgets, Word};
pub use job::{Done, Job, MOST_JOBS, ObjectStore};
pub use leading::Shortfall;
pub use reads::Remote;
pub use tiering::{Counts, Output, Tiering};
