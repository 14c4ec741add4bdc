//! A broker as the metadata log knows it.

use std::net::{IpAddr, SocketAddr};

use serde::{Deserialize, Serialize};
use shoal_base::{BrokerId, DiskId, Incarnation, Lag, Sender, Work};

use crate::{Image, SetAside};

/// Where clients are told to connect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Endpoint {
    pub host: String,
    pub port: u16,
}

/// What a broker says of itself, at every start.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Registration {
    pub id: BrokerId,
    pub incarnation: Incarnation,
    pub rack: String,
    pub client_endpoint: Endpoint,
    pub peer_address: SocketAddr,
    /// The disk that holds its logs. It is known once they have been recovered.
    pub disk: Option<DiskId>,
    /// The address at which it takes clients, if another broker is to hold that while this one is down.
    pub floating_ip: Option<IpAddr>,
}

impl Registration {
    pub fn sender(&self) -> Sender {
        Sender { id: self.id, incarnation: self.incarnation, address: self.peer_address }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Duty {
    Serving,
    /// Its disk is full. It serves what nobody else can, but is given nothing.
    Full,
    /// Found dead, stuck or unreachable. It may ask to return.
    Fenced,
    /// Has handed over in order to exit. Only a new registration brings it back.
    Stopped,
    /// It answers, but is too slow at this work. It leads, and is in an ISR, only where no serving broker can take
    /// its place. It goes on copying, and may ask to return.
    Demoted(Work),
}

impl Duty {
    pub fn is_live(self) -> bool {
        matches!(self, Self::Serving | Self::Full | Self::Demoted(_))
    }

    /// Whether the broker can do its part in a write, as far as the record says.
    pub fn can_store_writes(self) -> bool {
        match self {
            Self::Demoted(work) => !work.holds_up_writes(),
            duty => duty.is_live(),
        }
    }

    /// Whether a demotion for this work would be news. A second one is, if it says that writes are now held up.
    pub fn can_be_demoted_for(self, work: Work) -> bool {
        let would_hide_fullness = self == Self::Full && Self::Demoted(work).can_become_full();
        self.can_store_writes() && (!self.is_demoted() || work.holds_up_writes()) && !would_hide_fullness
    }

    /// Whether a full disk would be news. It is graver than slow reads or segment writes, which stop no write.
    pub fn can_become_full(self) -> bool {
        matches!(self, Self::Serving | Self::Demoted(Work::Reads | Work::Segments))
    }

    pub fn is_demoted(self) -> bool {
        matches!(self, Self::Demoted(_))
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
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Broker {
    pub registration: Registration,
    /// Counts the cluster's registrations, so it orders incarnations and is never given twice.
    pub ordinal: u32,
    pub duty: Duty,
    /// An operator wants it emptied for good. This outlasts restarts.
    pub draining: bool,
    /// The highest [`Request::Echo`](crate::Request::Echo) of this run.
    pub echo: u64,
    /// As it last reported. This outlasts restarts.
    pub set_aside: SetAside,
    pub clock: ClockState,
    /// It has lately failed to add or remove a floating address.
    pub hook_fails: bool,
    /// The evidence that it answers later than its peers, for as long as it does.
    pub lagging: Option<Lag>,
    /// It has lately refused a batch that may have been the retry of a producer that it had evicted.
    pub refuses_evicted: bool,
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

    pub fn is_live(&self) -> bool {
        self.duty.is_live()
    }

    /// Whether it is live, but so slow that it belongs only in an ISR that cannot do without it.
    pub fn is_sidelined(&self) -> bool {
        self.duty.is_demoted() || self.is_live() && self.lagging.is_some()
    }
}

impl Image {
    /// How many brokers may be sidelined before no further one is for being slower than its peers: two and a
    /// twentieth of the live brokers, but never more than a third.
    pub fn most_sidelined(&self) -> usize {
        let live = self.brokers().filter(|broker| broker.is_live()).count();
        (2 + live / 20).min(live / 3)
    }

    pub fn can_sideline(&self, id: BrokerId) -> bool {
        let others = self.brokers().filter(|broker| broker.id() != id && broker.is_sidelined());
        self.is_live(id) && others.count() < self.most_sidelined()
    }
}
