//! Sending a consumer that names its rack to the follower there (KIP-392).
//!
//! A leader cannot know that the consumer reaches that follower, or that the follower will serve it. So one that comes back
//! no further than it left is served here for much longer than it was away.

use std::time::Duration;

use shoal_base::{BrokerId, LeaderEpoch, Moment, Offset, PartitionId, Recent, mark};
use shoal_metadata::{Broker, Image};
use shoal_partitions::ReplicaHandle;

use crate::ConnectionId;
use crate::connections::{FetchHabits, Responder};

const TIMES_ITS_ABSENCE: u32 = 20;
const SHORTEST_STAY: Duration = Duration::from_secs(5);
const LONGEST_STAY: Duration = Duration::from_hours(1);
const REMEMBERED: usize = 1 << 16;
const BETWEEN_WARNINGS: Duration = Duration::from_mins(10);

/// Where a fetch says that its consumer is.
pub(super) enum Whereabouts {
    Unknown,
    /// It names a rack, but is to read from leaders. It may have been sent to a follower before.
    Ignored,
    Here,
    Rack(String),
}

#[derive(Clone, Copy)]
enum Course {
    Sent { at: Moment, offset: Offset },
    Stays { until: Moment },
}

#[derive(Default)]
pub(super) struct Racks {
    courses: Recent<(ConnectionId, PartitionId), Course, REMEMBERED>,
    /// The leader's epoch when each consumer that names none was last refused.
    refusals: Recent<(ConnectionId, PartitionId), LeaderEpoch, REMEMBERED>,
    next_warning: Moment,
}

fn is_in(broker: &Broker, rack: &str) -> bool {
    broker.registration.rack.trim().eq_ignore_ascii_case(rack)
}

impl Racks {
    /// `me` is this broker, while it is registered.
    pub fn locate(
        &mut self,
        now: Moment,
        image: &Image,
        me: Option<BrokerId>,
        rack: &str,
        habits: FetchHabits,
    ) -> Whereabouts {
        let rack = rack.trim();
        if rack.is_empty() {
            Whereabouts::Unknown
        } else if !image.settings().fetch_from_followers {
            Whereabouts::Ignored
        } else if me.and_then(|me| image.broker(me)).is_some_and(|me| is_in(me, rack)) {
            Whereabouts::Here
        } else if image.brokers().any(|broker| is_in(broker, rack)) {
            match habits.clings_to_preferred_replica {
                true => Whereabouts::Ignored,
                false => Whereabouts::Rack(rack.to_owned()),
            }
        } else {
            if self.next_warning <= now {
                self.next_warning = now + BETWEEN_WARNINGS;
                let rack = String::from_iter(rack.chars().take(100));
                tracing::warn!(
                    "a consumer's client.rack is {rack:?}, which is no broker's --rack, so it reads from leaders"
                );
            }
            Whereabouts::Unknown
        }
    }

    /// Notes a refusal, and returns whether the consumer has had one under this leader already. One that only lacked news
    /// must not be told to prefer the leader, since KafkaJS would go on preferring it after its death.
    pub fn refuse(&mut self, key: (ConnectionId, PartitionId), epoch: LeaderEpoch) -> bool {
        let is_repeated = self.refusals.get(&key) == Some(&epoch);
        self.refusals.insert(key, epoch);
        is_repeated
    }

    /// For a partition that we lead. `has_news` if it has committed records from the consumer's offset on.
    pub fn choose(
        &mut self,
        now: Moment,
        replicas: &mut ReplicaHandle,
        to: &Responder,
        rack: &str,
        (id, offset): (PartitionId, Offset),
        has_news: bool,
    ) -> Option<BrokerId> {
        let key = (to.connection, id);
        match self.courses.get(&key) {
            Some(&Course::Stays { until }) if now < until => return None,
            Some(&Course::Sent { at, offset: left_at }) if left_at == offset => {
                mark!("api: a consumer comes back from a follower with nothing");
                let stay = if has_news { TIMES_ITS_ABSENCE * (now - at) } else { Duration::ZERO };
                self.courses
                    .insert(key, Course::Stays { until: now + stay.clamp(SHORTEST_STAY, LONGEST_STAY) });
                return None;
            }
            _ => {}
        }
        let mut near = replicas.followers_for_readers(id);
        let is_near = |broker: &Broker| is_in(broker, rack) && broker.endpoint(to.listener).is_some();
        near.retain(|&it| replicas.image().broker(it).is_some_and(is_near));
        let chosen = near[(to.connection.0 as usize).checked_rem(near.len())?];
        mark!("api: a consumer is sent to a follower in its rack");
        self.courses.insert(key, Course::Sent { at: now, offset });
        Some(chosen)
    }
}
