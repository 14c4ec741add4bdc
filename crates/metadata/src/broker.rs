//! A broker as the metadata log knows it.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use shoal_base::{BrokerId, DiskId, Incarnation, Sender};

use crate::SetAside;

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
    /// Found dead, hung or unreachable. It may ask to return.
    Fenced,
    /// Has handed over in order to exit. Only a new registration brings it back.
    Stopped,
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
        matches!(self.duty, Duty::Serving | Duty::Full)
    }
}
