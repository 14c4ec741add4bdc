//! Telling producers that leaders have moved, when the old leaders cannot.
//!
//! A broker without power closes no connection, so a producer learns of it only when a request to it times
//! out, and until then queues everything for that broker. Kafka's protocol has no way to push metadata. But
//! a producer asks for it after any error about leadership. So just after a fence, survivors turn away one
//! batch of each producer, before appending it and only where a retry is known to follow.

use std::hash::BuildHasher;
use std::time::Duration;

use rustc_hash::{FxBuildHasher, FxHashSet};
use shoal_base::{BrokerId, Moment, TopicId};
use shoal_metadata::{Delta, Duty, Image};

/// Short, because each nudge makes a producer fetch metadata once more.
const SEASON: Duration = Duration::from_millis(200);
/// About how many brokers nudge each producer. Not all of them will hear from it within the season.
const NUDGERS: u64 = 6;

pub(crate) struct Nudges {
    me: BrokerId,
    season: Option<Season>,
}

struct Season {
    ends: Moment,
    /// Those whose partitions changed with the fence.
    topics: FxHashSet<TopicId>,
    live_brokers: u64,
    nudged: FxHashSet<i64>,
}

impl Nudges {
    pub fn new(me: BrokerId) -> Self {
        Self { me, season: None }
    }

    pub fn handle_image(&mut self, now: Moment, image: &Image, delta: &Delta) {
        if delta.brokers.iter().filter_map(|&id| image.broker(id)).any(|broker| broker.duty == Duty::Fenced) {
            self.season = Some(Season {
                ends: now + SEASON,
                topics: delta.partitions.iter().map(|id| id.topic).collect(),
                live_brokers: image.brokers().filter(|broker| broker.is_live()).count() as u64,
                nudged: FxHashSet::default(),
            });
        }
    }

    /// Whether to turn away this batch of an idempotent producer.
    pub fn is_due(&mut self, now: Moment, topic: TopicId, producer: i64) -> bool {
        self.season.take_if(|season| season.ends <= now);
        self.season.as_mut().is_some_and(|season| {
            let is_our_turn =
                FxBuildHasher.hash_one((producer, self.me)) % season.live_brokers.max(1) < NUDGERS;
            is_our_turn && season.topics.contains(&topic) && season.nudged.insert(producer)
        })
    }
}
