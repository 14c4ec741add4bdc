//! The front's part of the feeds: it deals a subscriber's asks among the deciders, and gathers their pushes.

use shoal_base::{Decider, Now, PartitionId};
use shoal_replication::Isolation;

use super::{Asks, Pushes, Subscriber};
use crate::deciders::Order;
use crate::{FetchPosition, ReplicaHandle};

/// By [`Subscriber`].
#[derive(Default)]
pub(crate) struct Subscribers(Vec<Subscribed>);

#[derive(Default)]
struct Subscribed {
    /// How many subscriptions it has with each decider.
    counts: [usize; Decider::MAX_COUNT],
    /// A bit for each decider with which it has subscribed since the last pushes.
    awaited: u16,
}

impl Subscribers {
    fn get(&mut self, subscriber: Subscriber) -> &mut Subscribed {
        self.0.resize_with(self.0.len().max(subscriber + 1), Subscribed::default);
        &mut self.0[subscriber]
    }
}

impl ReplicaHandle {
    /// For one session, until [`Self::unsubscribe`]. The next pushes have a view, and the batches from that offset on if they are
    /// in memory.
    pub fn subscribe(&mut self, subscriber: Subscriber, at: FetchPosition, isolation: Isolation) {
        let (index, subscribed) = (self.deciders.index_of(at.id), self.subscribers.get(subscriber));
        subscribed.counts[index] += 1;
        subscribed.awaited |= 1 << index;
        self.deciders.get_mut(index).feed.subscribe(subscriber, at, isolation);
    }

    pub fn unsubscribe(&mut self, subscriber: Subscriber, id: PartitionId, isolation: Isolation) {
        let index = self.deciders.index_of(id);
        self.subscribers.get(subscriber).counts[index] -= 1;
        self.deciders.get_mut(index).feed.unsubscribe(subscriber, id, isolation);
    }

    pub fn handle_asks(&mut self, now: Now, subscriber: Subscriber, mut asks: Asks) {
        let (count, subscribed) = (self.deciders.count(), self.subscribers.get(subscriber));
        if count == 1 {
            return self.deciders.order(now, 0, Order::Asks(subscriber, Box::new(asks)));
        }
        for index in 0..count {
            let is_its = |id| Decider::index_of(id, count) == index;
            let passes = Vec::from_iter(asks.passes.extract_if(.., |((id, _), ..)| is_its(*id)));
            let served = Vec::from_iter(asks.served.extract_if(.., |(id, _)| is_its(*id)));
            // Each message names the last ticket, so a feed that has no subscription misses nothing.
            if subscribed.counts[index] + asks.received_bytes[index] + passes.len() + served.len() > 0 {
                self.deciders.order(
                    now,
                    index,
                    Order::Asks(subscriber, Box::new(Asks { passes, served, ..asks })),
                );
            }
        }
    }

    /// To be called once a turn for each subscriber, after the notices have been read.
    pub fn take_pushes(&mut self, now: Now, subscriber: Subscriber) -> Vec<Pushes> {
        let awaited = std::mem::take(&mut self.subscribers.get(subscriber).awaited);
        // A session that came to its thread before its first view would be sent back, so for that a decider is borrowed.
        let mut fresh = Vec::new();
        for index in 0..self.deciders.count() {
            if self.deciders.is_stirred_at_home(index) || awaited >> index & 1 == 1 {
                let (portion, _) = self.deciders.heard_out(index);
                let now = portion.advance(now);
                let pushes = portion.feed.take_pushes(now, subscriber, &mut portion.replicas);
                fresh.extend((!pushes.is_empty()).then_some(pushes));
            }
        }
        let reported = self.deciders.report.pushes.extract_if(.., |(to, _)| *to == subscriber);
        fresh.splice(..0, reported.map(|(_, pushes)| pushes));
        fresh
    }
}
