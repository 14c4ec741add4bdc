//! What lets another thread serve the consumers at the end of a log, without borrowing that log.
//!
//! The thread is a *subscriber*. The [`Feed`] pushes it a [`View`] of each partition that it subscribes to, and the batches that
//! have been committed since the last. The subscriber keeps them in its [`Views`], which answer a fetch's questions.
//!
//! A view is always somewhat old, and the read barrier makes that harmless. The subscriber gives each fetch a [`Ticket`], and the
//! feed counts a ticket as arrived when it hears of it. A view names the last ticket that had passed the barrier at the instant at
//! which the view was made. So a fetch that a view lets pass gets what the log itself would have given at that instant, which
//! lies between the request and its response. A view never refuses: whatever it cannot serve is left to the partition's owner.
//!
//! Most fetches begin at the end of their logs, and need no pass until a record comes. They only have the peers asked, which
//! costs the feed nothing for each fetch, and the view that brings the record then covers them.
//!
//! Views and passes are about one partition each, so a subscriber has its partitions from the feeds of several deciders. See
//! `journal/fetch-sessions.md`.

mod publisher;
mod routing;
mod views;

use std::ops::Range;

use shoal_base::{Batches, Decider, LeaderEpoch, Offset, PartitionId, Threshold, threshold};
use shoal_replication::{Claim, Isolation, Peers};

pub(crate) use self::publisher::Feed;
pub(crate) use self::routing::Subscribers;
pub use self::views::{Views, Woken};
use crate::Extent;

/// A feed pushes a subscriber nothing more while so many bytes are unacknowledged.
const WINDOW: Threshold<usize> = threshold!("partitions: bytes on their way to a subscriber", 16 << 20, 2048);
/// What an [`Update`] counts for in that window, beside its records.
const UPDATE_BYTES: usize = 160;

/// A thread, by its number.
pub type Subscriber = usize;

/// A fetch's place among the arrivals at one subscriber. No fetch has the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(u64);

/// A partition as the consumers of one isolation level read it.
type Stream = (PartitionId, Isolation);

/// The last ticket for each [`Claim`].
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Tickets([Ticket; 2]);

impl Tickets {
    fn covers(self, ticket: Ticket, claim: Claim) -> bool {
        ticket <= self.0[claim as usize]
    }

    /// An absence takes all that a presence does, so it counts for both.
    fn raise(&mut self, ticket: Ticket, claim: Claim) {
        self.0[..=claim as usize].iter_mut().for_each(|last| *last = ticket.max(*last));
    }
}

/// A replica that could serve consumers, at one instant.
#[derive(Clone, Copy)]
struct View {
    epoch: LeaderEpoch,
    extent: Extent,
    /// The records before this offset may have been deleted or compacted since they were pushed.
    intact_from: Offset,
    /// More than one session reads the stream.
    is_shared: bool,
    passed: Tickets,
    /// Those whose answers let a read pass, as a rule.
    peers: Peers,
}

struct Update {
    stream: Stream,
    /// `None` voids all that was pushed or asked of the stream.
    view: Option<View>,
    /// Whether more may have changed than the tickets that have passed.
    is_news: bool,
    /// The offsets whose batches come with it, and how many of [`Pushes::pieces`] those are.
    offsets: Range<Offset>,
    pieces: usize,
}

/// From a feed to a subscriber. They must arrive in order.
#[derive(Default)]
pub struct Pushes {
    /// The index of the feed's decider.
    feed: usize,
    updates: Vec<Update>,
    pieces: Vec<Batches>,
    /// Of the [`WINDOW`].
    bytes: usize,
}

impl Pushes {
    pub fn is_empty(&self) -> bool {
        self.updates.is_empty()
    }
}

/// From a subscriber to a feed. They must arrive in order.
#[derive(Default)]
pub struct Asks {
    /// The fetches up to this one have arrived.
    last_ticket: Ticket,
    /// To be asked now, so that the next commits' views cover the last ticket although nobody has asked for a pass.
    peers: Peers,
    /// Each is answered by a view that covers it, or by the end of the stream's views.
    passes: Vec<(Stream, Ticket, Claim)>,
    /// Of each feed's [`WINDOW`], since the last.
    received_bytes: [usize; Decider::MAX_COUNT],
    /// The bytes of records that consumers have been sent since the last.
    served: Vec<(PartitionId, usize)>,
}

impl Asks {
    pub fn served(&self) -> &[(PartitionId, usize)] {
        &self.served
    }
}
