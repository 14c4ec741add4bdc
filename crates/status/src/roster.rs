//! What a broker tells `shoal agent` at `GET /roster`: every broker, where its clients find it, and whether it is down.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_base::{BrokerId, ClusterId, Incarnation};
use shoal_metadata::{BrokerState, Endpoint, Image};

/// The answer to `/roster?known=DIGEST&wait_ms=MS`. A broker holds the request until the digest differs or the wait is over.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Roster {
    pub cluster: ClusterId,
    /// Of the metadata. It orders the answers of different brokers.
    pub index: u64,
    /// The age of the cluster, which is the clock of [`Presence`].
    pub age_ms: u64,
    /// The metadata was read no sooner than this long after the request arrived. It is negative if it was read before.
    pub read_after_ms: i64,
    /// Stands for `brokers`. It means something only to the broker that gave it.
    pub digest: u64,
    /// Left out if the request knew the digest.
    pub brokers: Option<Arc<[RosterEntry]>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RosterEntry {
    pub id: BrokerId,
    pub incarnation: Incarnation,
    pub rack: String,
    /// Where the other brokers find it.
    pub machine: IpAddr,
    /// What it advertises to clients, by listener. The first listener's name is empty.
    pub listeners: Vec<(String, Endpoint)>,
    pub presence: Presence,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Presence {
    Live,
    Fenced { since_ms: u64 },
    Stopped { since_ms: u64 },
}

impl Roster {
    pub const PATH: &str = "/roster";
    /// A broker answers within this time, whatever wait was asked for.
    pub const LONGEST_WAIT: Duration = Duration::from_secs(1);

    /// The entries and their digest.
    pub fn entries_of(image: &Image) -> (Arc<[RosterEntry]>, u64) {
        let entries = image.brokers().map(|broker| {
            let since_ms = broker.health.since.as_millis() as u64;
            let first = (String::new(), broker.registration.client_endpoint.clone());
            RosterEntry {
                id: broker.id(),
                incarnation: broker.incarnation(),
                rack: broker.rack().to_owned(),
                machine: broker.registration.peer_address.ip().to_canonical(),
                listeners: [first].into_iter().chain(broker.listeners.clone()).collect(),
                presence: match broker.health.broker_state {
                    BrokerState::Fenced => Presence::Fenced { since_ms },
                    BrokerState::Stopped => Presence::Stopped { since_ms },
                    _ => Presence::Live,
                },
            }
        });
        let entries: Arc<[_]> = entries.collect();
        let mut hasher = DefaultHasher::new();
        entries.hash(&mut hasher);
        (entries, hasher.finish())
    }
}
