//! Feeding followers that are behind, as fast as that leaves live writes alone.
//!
//! What is still in memory, or little, goes in [rounds] of batches, on the link and through the follower's WAL. The rest
//! is [sent](sender) and [received](receiver) as a *transfer*: whole ranges of segments, on [connections](bulk) of their own.
//! Both keep a [window] in flight that covers the round trip, and both obey the broker's [pace].

mod bulk;
mod pace;
mod receiver;
mod rounds;
mod sender;
mod window;

use std::collections::BTreeMap;
use std::net::SocketAddr;

use shoal_base::{BrokerId, Moment, Now, PartitionId, Threshold, threshold};

pub use self::pace::{Hurry, Pace};
use self::receiver::Receiver;
use self::sender::Sender;
pub use self::window::Window;
use crate::message::{Session, Transfer};
use crate::{LinkId, Output, Replicas};

/// The other sizes of a transfer are multiples of this.
pub const RANGE_BYTES: Threshold<usize> = threshold!("replication: bytes of a range", 1 << 20, 256);
/// What all transfers together may be reading or have in flight. Each follower can have one range whatever the others have.
const MOST_RANGES: usize = 128;

#[derive(Default)]
pub struct CatchUp {
    senders: BTreeMap<BrokerId, Sender>,
    receivers: BTreeMap<PartitionId, Receiver>,
    transfers_begun: u64,
    /// Counts the polls that sent something, so that each follower in turn goes first.
    turn: usize,
    /// When more can be sent, unless that waits for an answer or a read.
    pub due: Option<Moment>,
}

impl CatchUp {
    pub fn needs_review(&self) -> bool {
        !self.senders.is_empty() || !self.receivers.is_empty()
    }
}

impl Replicas {
    /// Answers [`Output::DialBulk`].
    pub fn handle_bulk_dialed(&mut self, now: Now, address: SocketAddr, connection: Option<LinkId>) {
        self.set_time(now);
        match self.catch_up.senders.values_mut().find(|sender| sender.connections.is_dialing(address)) {
            Some(sender) => sender.handle_dialed(&mut self.cx, connection),
            None => connection.into_iter().for_each(|it| self.cx.links.hang_up(it, &self.cx.clock)),
        }
    }

    pub(crate) fn handle_bulk_down(&mut self, connection: LinkId) {
        self.catch_up.senders.values_mut().for_each(|sender| sender.handle_down(&mut self.cx, connection));
    }

    pub(crate) fn handle_transfer(&mut self, from: BrokerId, session: Session, number: u64, said: Transfer) {
        match said {
            Transfer::Begin => self.begin_receiving(from, session, number),
            Transfer::End => self.end_receiving(session, number),
            Transfer::Answer(answer) => {
                if let Some(sender) = self.catch_up.senders.get_mut(&from) {
                    sender.handle_answer(&mut self.cx, &mut self.roles, session.partition, number, answer);
                }
            }
        }
    }

    pub(crate) fn feed_laggards(&mut self, outputs: &mut Vec<Output>) {
        let (cx, catch_up) = (&mut self.cx, &mut self.catch_up);
        cx.pace.advance(cx.now.at, cx.image.settings().rebuild_bytes_per_second);
        while let Some(range) = cx.store.next_range() {
            catch_up.senders.values_mut().for_each(|sender| sender.handle_loaded(&range));
        }
        catch_up.senders.retain(|_, sender| sender.is_of_use(cx));
        catch_up.due = None;

        let is_behind =
            cx.links.peers().filter(|it| it.has_backlog() || catch_up.senders.contains_key(&it.who.id));
        let mut followers: Vec<_> = is_behind.map(|peer| peer.who.id).collect();
        let (first, sent_before) = (catch_up.turn % followers.len().max(1), cx.pace.sent);
        followers.rotate_left(first);
        for to in followers {
            self.feed_rounds(to);
            if let Some(sender) = self.catch_up.senders.get_mut(&to) {
                sender.send(&mut self.cx, &mut self.roles, outputs);
            }
        }
        let (cx, catch_up) = (&mut self.cx, &mut self.catch_up);
        let held: usize = catch_up.senders.values().map(Sender::held_bytes).sum();
        let mut room = (MOST_RANGES * RANGE_BYTES.get()).saturating_sub(held);
        catch_up.senders.values_mut().for_each(|sender| sender.load(cx, &mut self.roles, &mut room));
        catch_up.turn += usize::from(cx.pace.sent > sent_before);
        catch_up.due = catch_up.due.or(cx.pace.deadline());
    }

    /// Drops the transfers whose sessions have ended.
    pub(crate) fn review_transfers(&mut self) {
        self.catch_up.senders.values_mut().for_each(|sender| sender.review(&mut self.cx, &mut self.roles));
        self.review_receivers();
    }
}
