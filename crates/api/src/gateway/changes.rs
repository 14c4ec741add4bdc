//! Gets a client from one gateway to the next while the first still serves, as when that is demoted, or a broker returns.
//!
//! - A consumer has a fetcher for each broker, and the new gateway's would ask for the records that the old one's is about to get. So
//!   the new gateway hangs up on its first fetch. KafkaJS then drops that broker, and ends all its fetches before it goes on.
//! - A call to several topics awaits a connection between two look-ups of its gateway. So the answer that changes the gateway is held
//!   back. No call begins while expired metadata is renewed, and those that have begun have their connections by then.

use std::collections::BTreeSet;
use std::time::Duration;

use rustc_hash::FxHashMap;
use shoal_base::{BrokerId, Incarnation, Moment, Recent, TunnelMessage, crc32c, encode};
use shoal_kafka_codec::messages::FetchRequest;
use shoal_metadata::{Broker, BrokerState, Image};
use shoal_partitions::{ConnectionId, ReplicaHandle};

use super::{Gateway, MOST_SHOWN};
use crate::connections::{ClientName, Connections};
use crate::lists::METADATA_IS_KEPT_FOR;

/// KafkaJS gives a connection up after one second.
pub(super) const CONNECTS_WITHIN: Duration = Duration::from_millis(1500);
/// A consumer that was hung up on is back by then, and after two of its polls.
const RETURNS_WITHIN: Duration = Duration::from_mins(1);

#[derive(Default)]
pub(super) struct Changes {
    /// By a checksum of their id, the clients that a listed broker was passed over for.
    contested: Recent<u32, Contest, MOST_SHOWN>,
    /// By a checksum of their positions, the fetches that were hung up on, and until when each may come again.
    hung_up: Recent<(ClientName, u32), Moment, MOST_SHOWN>,
    /// Of each broker that has been well: its run if it is so now, and when that last changed.
    standings: FxHashMap<BrokerId, (Option<Incarnation>, Option<Moment>)>,
}

#[derive(Clone, Copy)]
struct Contest {
    at: Moment,
    /// When the client last went to another broker than this.
    elsewhere_at: Option<Moment>,
}

pub(super) fn is_well(broker: &Broker) -> bool {
    broker.health.broker_state == BrokerState::Serving
}

impl Changes {
    pub fn handle_image(&mut self, now: Moment, image: &Image) {
        self.standings.retain(|&id, _| image.broker(id).is_some());
        for broker in image.brokers() {
            let run = (broker.is_live() && is_well(broker)).then(|| broker.incarnation());
            match self.standings.get_mut(&broker.id()) {
                Some(standing) if standing.0 != run => *standing = (run, Some(now)),
                None if run.is_some() => _ = self.standings.insert(broker.id(), (run, None)),
                _ => {}
            }
        }
    }

    /// Whether the broker has returned, recovered or fallen ill since then.
    pub fn has_changed(&self, id: BrokerId, since: Option<Moment>, now: Moment) -> bool {
        let changed = self.standings.get(&id).and_then(|it| it.1);
        changed.is_some_and(|at| since.map_or(now < at + METADATA_IS_KEPT_FOR, |since| since < at))
    }

    pub fn note_contest(&mut self, now: Moment, client: u32, is_elsewhere: bool) {
        let earlier = self.contested.get(&client).and_then(|it| it.elsewhere_at);
        self.contested
            .insert(client, Contest { at: now, elsewhere_at: is_elsewhere.then_some(now).or(earlier) });
    }
}

impl Gateway {
    /// Whether a fetch of KafkaJS may run beside one for the same records at another gateway. It is then to be hung up on.
    pub fn may_fetch_twice(
        &mut self,
        now: Moment,
        connection: ConnectionId,
        request: &FetchRequest,
        replicas: &ReplicaHandle,
        connections: &mut Connections,
    ) -> bool {
        let Some(client) = connections.client_name(connection) else { return false };
        let Some(contest) = self.changes.contested.get(&client.1) else { return false };
        let poll = Duration::from_millis(request.max_wait_ms.max(0) as u64);
        let comes_from_elsewhere = match connections.notes(connection).and_then(|it| it.fetches.answered) {
            None => now < contest.at + METADATA_IS_KEPT_FOR,
            // A fetcher without partitions sleeps for as long as a poll.
            Some(answered) => {
                now - answered >= poll && contest.elsewhere_at.is_some_and(|at| answered < at + poll)
            }
        };
        if !comes_from_elsewhere {
            return false;
        }
        let positions = request.topics.iter().flat_map(|topic| {
            topic.partitions.iter().map(|it| (topic.topic.as_str(), it.partition, it.fetch_offset))
        });
        // KafkaJS shuffles them for each fetch.
        let key = (client, crc32c(&encode(&BTreeSet::from_iter(positions))));
        let is_back = self.changes.hung_up.get(&key).is_some_and(|&until| now < until);
        self.changes.hung_up.insert(key, if is_back { now } else { now + RETURNS_WITHIN + 2 * poll });
        if let Some(me) = replicas.own_registration().filter(|_| !is_back) {
            // Here it would begin the six minutes anew.
            self.tell_all_but(Some(me.id()), TunnelMessage::Contested(client.1, me.id()), replicas);
        }
        !is_back
    }
}
