//! What a group may see and do while it decides something.

use rand::RngExt;
use serde::Serialize;
use shoal_base::{
    Account, BrokerId, ClusterTime, Marker, Moment, Now, PartitionId, ProducerEpoch, earliest, encode,
};
use shoal_coordinator::Turn;
use shoal_metadata::Image;
use shoal_partitions::ReplicaHandle;

use crate::coordinator::Shared;
use crate::last_change::LastChange;
use crate::record::Key;
use crate::since::Clock;
use crate::{Outcome, Ticket};

/// What all the groups of a broker share.
pub struct World<'a> {
    pub now: Now,
    pub time: ClusterTime,
    /// See [`ReplicaHandle::confirmed_time`].
    pub confirmed_time: Option<ClusterTime>,
    pub image: &'a Image,
    pub shared: &'a mut Shared,
}

impl<'a> World<'a> {
    pub fn new(now: Now, replicas: &'a ReplicaHandle, shared: &'a mut Shared) -> Self {
        let (time, confirmed_time) = (replicas.timekeeper().time(now), replicas.confirmed_time());
        Self { now, time, confirmed_time, image: replicas.image(), shared }
    }
}

pub enum Output {
    Answer(Ticket, Outcome),
    Notice(TransactionNotice),
    ToLeader(shoal_shares::Post, shoal_shares::Message),
    /// See [`Shared::reminders`].
    Reminder(String, PartitionId),
}

impl Output {
    pub fn answer(&self) -> Option<(Ticket, &Outcome)> {
        if let Self::Answer(ticket, outcome) = self { Some((*ticket, outcome)) } else { None }
    }
}

/// What a partition of our topic has to say to the coordinator of a transaction.
pub enum TransactionNotice {
    /// The markers that this broker sent have taken effect, up to this one.
    Marked { sender: BrokerId, partition: PartitionId, marker: Marker },
    /// The offsets of this transaction have been pending for long.
    Overdue { partition: PartitionId, producer: ProducerEpoch, number: u64 },
}

pub struct Context<'a, 'w> {
    pub world: &'a mut World<'w>,
    /// Of our topic.
    pub partition: PartitionId,
    pub group: &'a str,
    pub owner: Account,
    pub clock: Clock,
    /// The bytes by which the group may grow.
    pub room: usize,
    pub turn: &'a mut Turn<Output>,
    /// Of all the offsets that the shard does not have.
    pub fence_of_absent: &'a mut LastChange,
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
        self.turn.outputs.push(Output::Answer(ticket, outcome));
    }

    pub fn ask_about_overdue(&mut self, producer: ProducerEpoch, number: u64) {
        let notice = TransactionNotice::Overdue { partition: self.partition, producer, number };
        self.turn.outputs.push(Output::Notice(notice));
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
        let unique = uuid::Builder::from_random_bytes(self.world.shared.rng.random()).into_uuid();
        format!("{prefix:.100}-{unique}")
    }

    pub fn write(&mut self, key: Key<'_>, value: Option<&[u8]>) {
        self.reshaped |= !matches!(key, Key::Offset(_) | Key::Pending(..));
        self.turn.records.push(self.world.time.unix_ms, &(self.group, key), value);
    }
}
