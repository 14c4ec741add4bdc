//! Has Java's producers ask for metadata just before an address holder resets their connections to a dead broker.
//!
//! Such a producer asks when it loses a connection. But it takes a second loss at that moment for a failed request, and backs
//! off, for twice as long each time. A rack's loss ends several connections at once. So a few survivors each turn away one
//! batch, before appending it, and the producer knows the new leaders by the time of the resets.
//!
//! Without resets, its next batches would only overtake those that wait at the dead. See journal/rack-loss-tail.md.

use std::hash::BuildHasher;
use std::time::Duration;

use rustc_hash::{FxBuildHasher, FxHashSet};
use shoal_base::{BrokerId, Moment, Sequence, TopicId};
use shoal_metadata::{Broker, BrokerState, Delta, Image};

/// By then the resets have done the same.
const ROUND: Duration = Duration::from_millis(100);
/// About so many brokers nudge each producer, since it need not write to all of them in time.
const NUDGERS: u64 = 6;

#[derive(Default)]
pub(crate) struct ProducerNudges {
    round: Option<Round>,
}

struct Round {
    me: BrokerId,
    ends_at: Moment,
    /// Those whose partitions changed with the fence.
    topics: FxHashSet<TopicId>,
    live_brokers: u64,
    nudged: FxHashSet<i64>,
}

impl ProducerNudges {
    pub fn handle_image(&mut self, now: Moment, me: BrokerId, image: &Image, delta: &Delta) {
        let will_be_reset = |broker: &Broker| {
            broker.health.broker_state == BrokerState::Fenced && broker.registration.floating_ip.is_some()
        };
        let mut changed = delta.brokers.iter().filter_map(|&id| image.broker(id));
        if !delta.stirred_topics.is_empty() && changed.any(will_be_reset) {
            self.round = Some(Round {
                me,
                ends_at: now + ROUND,
                topics: delta.stirred_topics.iter().copied().collect(),
                live_brokers: image.brokers().filter(|it| it.is_live()).count() as u64,
                nudged: FxHashSet::default(),
            });
        }
    }

    pub fn is_in_a_round(&mut self, now: Moment) -> bool {
        self.round.take_if(|round| round.ends_at <= now);
        self.round.is_some()
    }

    /// Whether to turn this batch away. A producer's first one stays, so that those behind it find the producer known.
    pub fn take(&mut self, topic: TopicId, batch: Sequence) -> bool {
        self.round.as_mut().is_some_and(|round| {
            batch.first > 0
                && FxBuildHasher.hash_one((batch.producer, round.me)) % round.live_brokers.max(1) < NUDGERS
                && round.topics.contains(&topic)
                && round.nudged.insert(batch.producer)
        })
    }
}
