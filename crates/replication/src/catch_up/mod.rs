//! Feeding followers that are behind, as fast as that leaves live writes alone.
//!
//! What is still in memory, or little, goes in [rounds] of batches, on the link and through the follower's WAL. The rest
//! is [sent](sender) and [received](receiver) as a *transfer*: whole ranges of segments, on [connections](bulk) of their own.
//! Both keep a [window] in flight that covers the round trip, and both obey the broker's [pace].

mod bulk;
pub mod pace;
mod receiver;
mod rounds;
mod sender;
pub mod shared_pace;
mod sounding;
mod usual;
pub mod window;

use std::collections::BTreeMap;
use std::net::SocketAddr;

use shoal_base::{BrokerId, Moment, PartitionId};

use self::receiver::Receivers;
use self::sender::Sender;
use self::sounding::Soundings;
use self::window::RANGE_BYTES;
use crate::context::Context;
use crate::message::{RangeHead, Session, Transfer};
use crate::notice::{LinkId, Output};
use crate::role::Roles;

/// What all transfers together may be reading or have in flight. Each follower can have one range whatever the others have.
const MOST_RANGES: usize = 128;

/// Of a frame from a bulk connection.
pub fn partition_of_range(frame: &[u8]) -> Option<PartitionId> {
    postcard::take_from_bytes::<RangeHead>(frame).ok().map(|(head, _)| head.partition)
}

#[derive(Default)]
pub struct CatchUp {
    /// How many deciders feed laggards now, this one included. They have equal shares of each round, and of memory and connections.
    feeders: usize,
    senders: BTreeMap<BrokerId, Sender>,
    pub receivers: Receivers,
    pub soundings: Soundings,
    transfers_begun: u64,
    /// Counts the polls that sent something, so that each follower in turn goes first.
    turn: usize,
    /// When more can be sent, unless that waits for an answer or a read.
    pub due: Option<Moment>,
}

impl CatchUp {
    pub fn needs_review(&self) -> bool {
        !self.senders.is_empty() || !self.receivers.is_empty() || !self.soundings.is_empty()
    }

    /// Answers [`Order::DialBulk`](crate::Order::DialBulk).
    pub fn handle_dialed(&mut self, cx: &mut Context, address: SocketAddr, connection: Option<LinkId>) {
        match self.senders.values_mut().find(|sender| sender.connections.is_dialing(address)) {
            Some(sender) => sender.handle_dialed(cx, connection),
            None if connection.is_some_and(|it| self.soundings.handle_dialed(address, it)) => {}
            None => connection.into_iter().for_each(|it| cx.broker.links.hang_up(it, &cx.clock)),
        }
    }

    pub fn handle_down(&mut self, cx: &mut Context, connection: LinkId) {
        self.senders.values_mut().for_each(|sender| sender.handle_down(cx, connection));
    }

    pub fn handle_transfer(
        &mut self,
        cx: &mut Context,
        roles: &mut Roles,
        from: BrokerId,
        session: Session,
        number: u64,
        said: Transfer,
    ) {
        match said {
            Transfer::Begin => self.receivers.begin(cx, roles, from, session, number),
            Transfer::End => self.receivers.end(cx, session, number),
            Transfer::Answer(answer) => {
                if let Some(sender) = self.senders.get_mut(&from) {
                    sender.handle_answer(cx, roles, session.partition, number, answer);
                }
            }
        }
    }

    pub fn feed_laggards(&mut self, cx: &mut Context, roles: &mut Roles, outputs: &mut Vec<Output>) {
        cx.broker.pace.advance(cx.now.at, cx.image.settings().rebuild_bytes_per_second);
        while let Some(range) = cx.disk.store.next_range() {
            self.senders.values_mut().for_each(|sender| sender.handle_loaded(&range));
        }
        self.senders.retain(|_, sender| sender.is_of_use(cx));
        self.soundings.poll(cx, outputs);
        self.due = None;

        let is_behind =
            cx.broker.links.peers().filter(|it| it.has_backlog() || self.senders.contains_key(&it.who.id));
        let mut followers: Vec<_> = is_behind.map(|peer| peer.who.id).collect();
        self.feeders = cx.seat.common.feeders.note(cx.seat.decider, !followers.is_empty());
        let (first, sent_before) = (self.turn % followers.len().max(1), cx.broker.pace.sent);
        followers.rotate_left(first);
        for to in followers {
            self.feed_rounds(cx, roles, to);
            let senders = self.senders_in_all();
            if let Some(sender) = self.senders.get_mut(&to) {
                sender.send(cx, roles, (self.feeders, senders), outputs);
            }
        }
        let held: usize = self.senders.values().map(Sender::held_bytes).sum();
        let mut room = (MOST_RANGES * RANGE_BYTES.get() / self.feeders).saturating_sub(held);
        let senders = self.senders_in_all();
        self.senders.values_mut().for_each(|sender| sender.load(cx, roles, senders, &mut room));
        self.turn += usize::from(cx.broker.pace.sent > sent_before);
        self.due = self.due.or(cx.broker.pace.deadline());
    }

    /// The other deciders have about as many.
    fn senders_in_all(&self) -> usize {
        self.senders.len() * self.feeders
    }

    /// Drops the transfers whose sessions have ended.
    pub fn review(&mut self, cx: &mut Context, roles: &mut Roles) {
        self.senders.values_mut().for_each(|sender| sender.review(cx, roles));
        self.receivers.review(cx, roles);
        for peer in cx.broker.links.peers() {
            let has_transfer = self.senders.get(&peer.who.id).is_some_and(Sender::has_paced_logs);
            peer.link.iter_mut().for_each(|link| link.backlog.has_transfer = has_transfer);
        }
    }
}
