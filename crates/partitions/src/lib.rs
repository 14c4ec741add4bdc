//! The partitions' side of the data plane: all that reads or changes a log on a client's behalf.
//!
//! The connections' side (`shoal-api` and the coordinators) holds only a [`ReplicaHandle`], which lends no log. The handle has
//! four kinds of methods, by what each would become if the two sides ran on different threads:
//!
//! - `messages`: writes and look-ups. A [`Message`] is owned and returns nothing, and a [`Reply`] or a [`Notice`] follows.
//! - `reads`: what a fetch or a coordinator asks about one partition. Question and answer are owned, and the answer comes at once.
//!   An answer that needs the disk or a peer says so, and a [`Notice`] follows.
//! - `feed`: what is pushed to the threads that serve consumers at the ends of logs.
//! - `broker`: the metadata, and other facts about the whole broker. Each side could keep its own copy.
//!
//! Both sides run on the data thread, so a message is carried out as it is sent. See `journal/data-plane-cut.md`.

mod broker;
mod deletion;
mod feed;
mod lookups;
mod messages;
mod reads;
mod rejection;
mod transactions;
mod writes;

use std::collections::VecDeque;
use std::ops::{Deref, DerefMut};

use shoal_base::{Moment, Now, earliest};
use shoal_metadata::{Delta, Image};
use shoal_replication::Replicas;

use crate::feed::Feed;
use crate::lookups::Lookups;
use crate::writes::Writes;

pub use deletion::Deletion;
pub use feed::{Asks, Pushes, Subscriber, Ticket, Views, Woken};
pub use lookups::{Answer, Found, Lookup, Producer, Question, Wanted};
pub use messages::{
    ConnectionId, Copies, Evidence, ExplicitFlow, Gap, Message, OwedKey, Reply, Transaction, Write,
};
pub use reads::{Extent, FetchPosition, Leadership, Serving};
pub use rejection::{EVICTED_MESSAGE, GAP_MESSAGE, Rejection, code_of};
pub use shoal_replication::{
    Arrival, Claim, Isolation, Notice, Offsets, Owner, Pick, Read, Reader, Refusal, Shown, Waiter, Written,
};
pub use shoal_storage::Span;
pub use transactions::coordinator_of;
pub use writes::Prefetch;

/// The partitions' side, as its driver holds it. Only the driver reaches the [`Replicas`], and with them the logs.
pub struct Partitions(ReplicaHandle);

/// The connections' only way to the partitions.
///
/// ```compile_fail
/// fn borrow_a_log(replicas: &shoal_partitions::ReplicaHandle, id: shoal_base::PartitionId) {
///     replicas.log(id);
/// }
/// ```
pub struct ReplicaHandle {
    replicas: Replicas,
    writes: Writes,
    lookups: Lookups,
    feed: Feed,
}

/// The connections' side reads these after each message that it sends, so few are ever queued.
type Replies = VecDeque<Reply>;

impl Partitions {
    pub fn new(replicas: Replicas, seed: u64) -> Self {
        Self(ReplicaHandle {
            replicas,
            writes: Writes::new(seed),
            lookups: Lookups::default(),
            feed: Feed::default(),
        })
    }

    pub fn handle(&mut self) -> &mut ReplicaHandle {
        &mut self.0
    }

    /// In place of [`Replicas::handle_image`].
    pub fn handle_image(&mut self, now: Now, image: Image, delta: &Delta) {
        let ReplicaHandle { replicas, writes, .. } = &mut self.0;
        replicas.handle_image(now, image, delta);
        writes.participant.permits.handle_image(now, replicas);
    }

    /// When the connections' side must poll for the sake of parked writes and look-ups.
    pub fn requests_due(&self) -> Option<Moment> {
        earliest([self.0.writes.participant.deadline(), self.0.lookups.deadline()])
    }
}

impl Deref for Partitions {
    type Target = Replicas;

    fn deref(&self) -> &Replicas {
        &self.0.replicas
    }
}

impl DerefMut for Partitions {
    fn deref_mut(&mut self) -> &mut Replicas {
        &mut self.0.replicas
    }
}
