//! Keeps KafkaJS from confirming records that it has not sent, when a leadership is handed over.
//!
//! Its retry of a `send()` leaves out every broker that has answered. So if the old leader refuses one part, while the new one
//! has taken another, the first is never sent again. It asks for metadata only when it retries.
//!
//! So a new leader *reminds* it: it refuses its writes until it must have asked. A `send()` that races with the move may have
//! got past that, and the old leader fails it with an error that reaches the application. The first error to come decides, so
//! reminders wait until that race is over.

use std::time::Duration;

use rustc_hash::FxHashSet;
use shoal_base::{BatchHeader, LeaderEpoch, Moment, PartitionId, ProducerEpoch};

/// Brokers hear of a move within this. One that stops stays for longer, and KafkaJS waits longer before it retries.
const RACE: Duration = Duration::from_millis(200);
/// Its `metadataMaxAge`.
const OLDEST_METADATA: Duration = Duration::from_mins(5);
/// It has five retries, which take this long.
const ALL_RETRIES: Duration = Duration::from_secs(10);
/// Leaderships may go on coming, and must not keep it out for good.
const MOST_ROUNDS: u8 = 4;

/// Without idempotence. Other clients give no epoch where they give no id.
pub(super) fn is_of_kafkajs(version: i16, batch: BatchHeader<'_>) -> bool {
    version == 7
        && batch.producer() == ProducerEpoch { id: -1, epoch: 0 }
        && batch.leader_epoch() == LeaderEpoch(0)
}

/// The last leaderships of users' partitions that this broker has taken over and lost.
#[derive(Default)]
pub(crate) struct MovedLeaders {
    elected_at: Option<Moment>,
    elected: FxHashSet<PartitionId>,
    deposed_at: Option<Moment>,
}

/// One connection's.
#[derive(Default)]
pub(crate) struct Reminders {
    /// It needs none for the elections before this.
    knows_until: Moment,
    /// In a row. Those within [`RACE`] of the first are one round.
    rounds: u8,
    last_round: Moment,
    /// Since when a `send()` that we have refused may be waiting for its retry.
    retries_since: Option<Moment>,
}

impl Reminders {
    pub(super) fn note_answer(&mut self) {
        self.retries_since = None;
    }
}

impl MovedLeaders {
    pub fn note_elected(&mut self, now: Moment, id: PartitionId) {
        if self.elected_at.replace(now) != Some(now) {
            self.elected.clear();
        }
        self.elected.insert(id);
    }

    pub fn note_deposed(&mut self, now: Moment) {
        self.deposed_at = Some(now);
    }

    /// When to refuse a write to these partitions, if at all.
    pub(super) fn remind_at(
        &self,
        now: Moment,
        told: &mut Reminders,
        mut partitions: impl Iterator<Item = PartitionId>,
    ) -> Option<Moment> {
        let settled =
            self.elected_at.filter(|&at| told.knows_until <= at && now - at < OLDEST_METADATA)? + 2 * RACE;
        let is_new_round = told.rounds == 0 || told.last_round + RACE <= now;
        let has_asked =
            is_new_round && settled < told.last_round || partitions.any(|id| self.elected.contains(&id));
        if has_asked || is_new_round && told.rounds == MOST_ROUNDS {
            (told.knows_until, told.rounds) = (if has_asked { now } else { now + ALL_RETRIES }, 0);
            return None;
        }
        if is_new_round {
            (told.rounds, told.last_round) = (told.rounds + 1, settled.max(now));
        }
        told.retries_since = told.retries_since.filter(|&since| now - since < ALL_RETRIES).or(Some(now));
        Some(settled.max(now))
    }

    /// When to fail a write for good that has found us not to lead, if at all. Until then its client sends no other into the race.
    pub(super) fn fail_at(&self, now: Moment, told: &mut Reminders, was_under_way: bool) -> Option<Moment> {
        let sent = told.retries_since.take().filter(|&since| now - since < ALL_RETRIES).unwrap_or(now);
        let over = if was_under_way { now } else { self.deposed_at? } + RACE;
        (sent < over).then_some(over)
    }
}
