//! Makes consumers of KafkaJS look for their coordinators after a broker has been fenced.
//!
//! Such a consumer looks only when it joins its group, and a coordinator that cannot be reached does not make it join again.
//! It pauses, fetches, and tries the same broker, until its retries are spent and it crashes. A fetch that is refused with
//! NOT_LEADER_OR_FOLLOWER does make it join. That can rebalance its group, so consumers that have not paused are left alone.

use std::time::Duration;

use rustc_hash::FxHashMap;
use shoal_base::Moment;
use shoal_kafka_codec::messages::FetchRequest;

use super::CLOSING_EPOCH;
use crate::ConnectionId;

/// Its first retry comes after 240 ms at least.
const PAUSE: Duration = Duration::from_millis(200);
/// It may take a poll of 5 s to notice the loss, and another to stop its fetchers.
const ROUND: Duration = Duration::from_secs(15);

/// Its newest version, for committed records as is its default, with no session and no leader's epoch.
/// It also fetches over a connection that never asks for versions.
pub(super) fn may_have_sent(request: &FetchRequest, version: i16) -> bool {
    let first = request.topics.first().and_then(|topic| topic.partitions.first());
    version == 11
        && request.isolation_level == 1
        && request.session_epoch == CLOSING_EPOCH
        && first.is_some_and(|it| it.current_leader_epoch < 0)
}

pub(super) struct Rejoins {
    began: Moment,
    /// When each connection was last answered, or `None` once it has been refused.
    answered: FxHashMap<ConnectionId, Option<Moment>>,
}

impl Rejoins {
    pub fn new(now: Moment) -> Self {
        Self { began: now, answered: FxHashMap::default() }
    }

    pub fn are_over(&self, now: Moment) -> bool {
        self.began + ROUND <= now
    }

    pub fn note_answer(&mut self, now: Moment, connection: ConnectionId) {
        let answered = self.answered.entry(connection).or_insert(Some(now));
        *answered = answered.and(Some(now));
    }

    /// Whether the fetch that has just come is to be refused.
    pub fn take(&mut self, now: Moment, connection: ConnectionId) -> bool {
        self.answered.entry(connection).or_insert(Some(self.began)).take_if(|at| *at + PAUSE <= now).is_some()
    }
}
