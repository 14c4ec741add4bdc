//! The partitions' side of the data plane: all that reads or changes a log on a client's behalf.
//!
//! The connections' side (`shoal-api` and the coordinators) holds only a [`ReplicaHandle`], which lends no log. The handle has
//! four kinds of methods, by how they reach a [decider](deciders) that has a thread of its own:
//!
//! - `messages`: writes and look-ups. A [`Message`] is owned and returns nothing, and a [`Reply`] or a [`Notice`] follows.
//! - `reads`: what a fetch or a coordinator asks about one partition. Question and answer are owned, and the answer comes at once.
//!   An answer that needs the disk or a peer says so, and a [`Notice`] follows.
//! - `feed`: what is pushed to the threads that serve consumers at the ends of logs.
//! - `broker`: the metadata, and other facts about the whole broker.
//!
//! See `journal/data-plane-cut.md` and `journal/deciders.md`.

mod broker;
mod deciders;
mod deletion;
mod driver;
mod feed;
mod lookups;
mod messages;
mod reads;
mod rejection;
mod transactions;
mod writes;

use std::collections::VecDeque;

use shoal_base::{Sender, Timekeeper};
use shoal_metadata::Image;

use crate::deciders::Deciders;
use crate::feed::Subscribers;
use crate::lookups::Lookups;

pub use deciders::{Deciding, Syncs, Turn};
pub use deletion::Deletion;
pub use driver::Partitions;
pub use feed::{Asks, Pushes, Subscriber, Ticket, Views, Woken};
pub use lookups::{Answer, Found, Lookup, Producer, Question, Start, Wanted};
pub use messages::{
    AfterAbort, ConnectionId, Copies, Evidence, ExplicitFlow, Gap, Message, OwedKey, Reply, Transaction,
    Write,
};
pub use reads::{Extent, FetchPosition, Leadership, Serving};
pub use rejection::{EVICTED_MESSAGE, GAP_MESSAGE, Rejection, code_of};
pub use shoal_replication::{
    Arrival, Balance, Claim, Isolation, Notice, Offsets, Owner, Pick, Read, Reader, Refusal, SequenceHint,
    Waiter, Written,
};
pub use shoal_storage::Span;
pub use transactions::coordinator_of;
pub use writes::Prefetch;

/// The connections' only way to the partitions.
///
/// ```compile_fail
/// fn borrow_a_log(replicas: &shoal_partitions::ReplicaHandle, id: shoal_base::PartitionId) {
///     replicas.log(id);
/// }
/// ```
pub struct ReplicaHandle {
    deciders: Deciders,
    /// They stay with the front, since each names many partitions and all share one budget.
    lookups: Lookups,
    subscribers: Subscribers,
    me: Sender,
    /// Every decider has the same.
    image: Image,
    /// A copy of the first decider's, for the time that it is away.
    timekeeper: Timekeeper,
}

/// The connections' side reads these after each message that it sends, so few are ever queued.
type Replies = VecDeque<Reply>;
