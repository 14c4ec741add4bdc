//! A broker as the metadata log knows it.

use std::collections::BTreeMap;
use std::fmt;
use std::net::{IpAddr, SocketAddr};

use serde::{Deserialize, Serialize};
use shoal_base::{BrokerId, DiskId, Incarnation, Sender, Versions};

use crate::{BrokerHealth, LogDisk, SetAside, Unreadable};

/// Where clients are told to connect.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Endpoint {
    pub host: String,
    pub port: u16,
}

impl fmt::Display for Endpoint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { host, port } = self;
        if host.contains(':') { write!(f, "[{host}]:{port}") } else { write!(f, "{host}:{port}") }
    }
}

/// A broker's further client listeners, by their names.
pub type Listeners = BTreeMap<String, Endpoint>;

/// What a broker says of itself, at every start.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Registration {
    pub id: BrokerId,
    pub incarnation: Incarnation,
    pub rack: String,
    pub client_endpoint: Endpoint,
    pub peer_address: SocketAddr,
    /// The disk that holds its logs. It is known once they have been recovered.
    #[serde(with = "crate::log_disk")]
    pub disk: Option<LogDisk>,
    /// The address at which it takes clients, if another broker is to hold that while this one is down.
    pub floating_ip: Option<IpAddr>,
}

impl Registration {
    pub fn disk_id(&self) -> Option<DiskId> {
        self.disk.map(|disk| disk.mark.id)
    }

    pub fn sender(&self) -> Sender {
        Sender { id: self.id, incarnation: self.incarnation, address: self.peer_address }
    }
}

/// How a broker's wall clock compares with the voters'. It is on record for operators, and decides nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClockState {
    /// Or there is no other clock to compare it with.
    Right,
    Wrong {
        ahead_ms: i64,
    },
    /// Enough voters answer, but no majority of them agrees on the date.
    Disputed,
    /// Only folders of format 8 have this. It means no more than `Right`.
    Leapt {
        ahead_ms: i64,
    },
}

/// The writes that a broker refuses although the rest of the image shows no reason. It is on record for operators, and
/// decides nothing. Older formats have only the lowest bit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "u8", into = "u8")]
pub struct Refusals {
    /// It has lately refused a batch that may have been the retry of a producer that it had evicted.
    pub evicted: bool,
    /// It leads a partition that has long acknowledged no write, because all are overdue.
    pub overdue: bool,
    /// It cannot read the log of some that it coordinates. Both are since cluster version 11.
    pub groups: bool,
    pub transactions: bool,
}

impl From<u8> for Refusals {
    fn from(bits: u8) -> Self {
        Self {
            evicted: bits & 1 != 0,
            overdue: bits & 2 != 0,
            groups: bits & 4 != 0,
            transactions: bits & 8 != 0,
        }
    }
}

impl From<Refusals> for u8 {
    fn from(refusals: Refusals) -> Self {
        u8::from(refusals.evicted)
            | u8::from(refusals.overdue) << 1
            | u8::from(refusals.groups) << 2
            | u8::from(refusals.transactions) << 3
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Broker {
    pub registration: Registration,
    /// Counts the cluster's registrations, so it orders incarnations and is never given twice.
    pub ordinal: u32,
    pub health: BrokerHealth,
    /// An operator wants it emptied for good. This outlasts restarts.
    pub draining: bool,
    /// It has the controller's leave to stop. This outlasts restarts.
    pub in_maintenance: bool,
    /// As it last reported. This outlasts restarts.
    pub set_aside: SetAside,
    /// Likewise.
    pub unreadable: Unreadable,
    /// When its present run made that report, by its own monotonic clock.
    pub unreadable_as_of: Option<std::time::Duration>,
    pub clock: ClockState,
    /// It has lately failed to add or remove a floating address.
    pub hook_fails: bool,
    /// The cluster versions that its binary supports.
    pub versions: Versions,
    pub listeners: Listeners,
    pub refusals: Refusals,
    /// The other brokers have no room for its replicas. This outlasts restarts.
    pub is_irreplaceable: bool,
}

shoal_base::stored_form! {
    struct Broker {
        registration: Registration,
        ordinal: u32,
        health: BrokerHealth,
        draining: bool,
        set_aside: SetAside,
        unreadable: Unreadable,
        clock: ClockState,
        hook_fails: bool,
        refusals: Refusals,
        is_irreplaceable: bool,
    }
    without versions, listeners, unreadable_as_of, in_maintenance
}

impl Broker {
    pub fn id(&self) -> BrokerId {
        self.registration.id
    }

    pub fn incarnation(&self) -> Incarnation {
        self.registration.incarnation
    }

    pub fn rack(&self) -> &str {
        &self.registration.rack
    }

    /// Where the clients of a listener find it, if it has that one. The first listener has no name.
    pub fn endpoint(&self, listener: Option<&str>) -> Option<&Endpoint> {
        listener.map_or(Some(&self.registration.client_endpoint), |name| self.listeners.get(name))
    }

    pub fn is_live(&self) -> bool {
        self.health.broker_state.is_live()
    }
}
