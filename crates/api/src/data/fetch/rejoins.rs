//! Makes consumers of KafkaJS look for their coordinators after a broker has been fenced.
//!
//! Such a consumer looks only when it joins its group, and a coordinator that cannot be reached does not make it join again.
//! It pauses, fetches, and tries the same broker, until its retries are spent and it crashes. A fetch that is refused with
//! NOT_LEADER_OR_FOLLOWER does make it join. That can rebalance its group, so consumers that have not paused are left alone.

use std::collections::BTreeSet;
use std::time::Duration;

use rustc_hash::FxHashMap;
use shoal_base::Moment;
use shoal_partitions::ReplicaHandle;

use crate::ConnectionId;
use crate::connections::{ClientName, Connections};
use crate::topics::TopicKey;

/// Its first retry comes after 240 ms at least.
const PAUSE: Duration = Duration::from_millis(200);
/// It may take a poll of 5 s to notice the loss, and another to stop its fetchers.
const ROUND: Duration = Duration::from_secs(15);

/// Whether one of such a consumer's topics goes on here in part, behind a cut. KafkaJS takes no metadata in which a partition lacks a
/// leader, so the other side has nothing for it.
pub(super) fn has_nowhere_to_go<'a>(
    topics: impl Iterator<Item = &'a TopicKey>,
    replicas: &ReplicaHandle,
) -> bool {
    let mut goes_on = false;
    for topic in BTreeSet::from_iter(topics).iter().filter_map(|it| it.find(replicas.image()).ok()) {
        topic.partitions.peek_at_each(|_, it| goes_on = goes_on || replicas.is_wholly_on_our_side(it));
    }
    goes_on && !replicas.is_cut_off()
}

pub(super) struct Rejoins {
    began: Moment,
    /// When each connection was last answered, or `None` once it has been refused.
    answered: FxHashMap<ConnectionId, Option<Moment>>,
    last_refused: FxHashMap<ClientName, ConnectionId>,
}

impl Rejoins {
    pub fn new(now: Moment) -> Self {
        Self { began: now, answered: FxHashMap::default(), last_refused: FxHashMap::default() }
    }

    pub fn are_over(&self, now: Moment) -> bool {
        self.began + ROUND <= now
    }

    pub fn note_answer(&mut self, now: Moment, connection: ConnectionId) {
        let answered = self.answered.entry(connection).or_insert(Some(now));
        *answered = answered.and(Some(now));
    }

    /// Whether the fetch that has just come is to be refused. KafkaJS keeps its connection then. A client that connects anew
    /// would be refused for the whole round.
    pub fn take(&mut self, now: Moment, connection: ConnectionId, connections: &Connections) -> bool {
        let Some(name) = connections.client_name(connection) else { return false };
        let has_left = self.last_refused.get(&name).is_some_and(|&it| !connections.is_open(it));
        let answered = self.answered.entry(connection).or_insert((!has_left).then_some(self.began));
        let is_refused = answered.take_if(|at| *at + PAUSE <= now).is_some();
        self.last_refused.extend(is_refused.then_some((name, connection)));
        is_refused
    }
}
