//! What a group may see and do while it decides something.

use rand::RngExt;
use rand::rngs::SmallRng;
use serde::Serialize;
use shoal_base::{Account, ClusterTime, Moment, Now, earliest, encode};
use shoal_metadata::Image;
use shoal_replication::Replicas;

use crate::fence::Fence;
use crate::limits::Room;
use crate::record::{Key, Unwritten};
use crate::since::Clock;
use crate::{Outcome, Ticket};

/// What all the groups of a broker share.
pub struct World<'a> {
    pub now: Now,
    pub time: ClusterTime,
    /// See [`Replicas::confirmed_time`].
    pub confirmed_time: Option<ClusterTime>,
    /// Set by a group that has something which has expired since then.
    pub wants_time_confirmed: bool,
    pub image: &'a Image,
    /// Grows when a topic is created, grown or deleted, and when an ACL changes.
    pub topics_version: u64,
    pub rng: &'a mut SmallRng,
    pub room: &'a mut Room,
}

impl<'a> World<'a> {
    pub fn new(
        now: Now,
        replicas: &Replicas,
        image: &'a Image,
        topics_version: u64,
        rng: &'a mut SmallRng,
        room: &'a mut Room,
    ) -> Self {
        let (time, confirmed_time) = (replicas.timekeeper().time(now), replicas.confirmed_time());
        Self { now, time, confirmed_time, wants_time_confirmed: false, image, topics_version, rng, room }
    }
}

/// What the groups of one partition have decided since the last poll.
#[derive(Default)]
pub struct Turn {
    pub records: Unwritten,
    pub answers: Vec<(Ticket, Outcome)>,
}

pub struct Context<'a, 'w> {
    pub world: &'a mut World<'w>,
    pub group: &'a str,
    pub owner: Account,
    pub clock: Clock,
    /// The bytes by which the group may grow.
    pub room: usize,
    pub turn: &'a mut Turn,
    /// Of all the offsets that the shard does not have.
    pub fence_of_absent: &'a mut Fence,
    /// When the group next wants a tick. Too early does no harm, so a heartbeat need not move it.
    pub alarm: Option<Moment>,
    /// Whether the members may have changed, so that the group must be weighed again.
    pub reshaped: bool,
}

impl Context<'_, '_> {
    pub fn now(&self) -> Moment {
        self.world.now.at
    }

    pub fn answer(&mut self, ticket: Ticket, outcome: Outcome) {
        self.turn.answers.push((ticket, outcome));
    }

    pub fn save(&mut self, key: Key<'_>, value: &impl Serialize) {
        self.write(key, Some(&encode(value)));
    }

    pub fn erase(&mut self, key: Key<'_>) {
        self.write(key, None);
    }

    /// Returns its argument, to be kept as a deadline.
    pub fn wake_at(&mut self, at: Moment) -> Moment {
        self.alarm = earliest([self.alarm, Some(at)]);
        at
    }

    pub fn new_member_id(&mut self, prefix: &str) -> String {
        let unique = uuid::Builder::from_random_bytes(self.world.rng.random()).into_uuid();
        format!("{prefix:.100}-{unique}")
    }

    fn write(&mut self, key: Key<'_>, value: Option<&[u8]>) {
        self.reshaped |= !matches!(key, Key::Offset(_));
        self.turn.records.push(self.world.time.unix_ms, self.group, key, value);
    }
}
