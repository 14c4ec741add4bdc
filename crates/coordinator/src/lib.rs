//! Runs state machines whose state is a compacted partition of an internal topic.
//!
//! Each name, of a group or of a transaction, belongs to one partition, whose leader keeps that partition's [`Shard`] in
//! memory. So the state is as durable as any record, and fails over with it.
//!
//! One rule keeps every answer true. A shard decides at once, from memory, but what it says is held until all that it
//! wrote before is committed and the in-sync set has shown, since the decision, that we still lead. If either fails, the
//! memory is thrown away and read again from the log.
//!
//! This crate knows nothing of what the shards keep.

mod held;
mod record;
mod runtime;
mod sender;
mod shard;
mod topic;

pub use record::{Unwritten, read_key};
pub use runtime::{Readiness, Runtime};
pub use sender::{PresenceCheck, Sender, Tick};
pub use shard::{Shard, Term, Ticket, Turn};
pub use topic::{PARTITIONS, creation, home_of};
