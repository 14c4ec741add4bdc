//! What control planes send each other. The driver proves that it came from a holder of the secret; the
//! envelope says from whom, and of which cluster.

use std::net::SocketAddr;
use std::sync::Once;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use shoal_base::{ClusterId, Sender};
use shoal_metadata::{Admin, Reply, Request, UsageReport, Warrant};

use super::echoes::Echo;
use super::tickles::ClientList;

/// Raised when a message changes in a way that older brokers cannot skip.
const VERSION: u8 = 1;

#[derive(Serialize, Deserialize)]
pub struct Envelope<T> {
    version: u8,
    /// `None` from a broker that has not found its cluster yet.
    pub cluster: Option<ClusterId>,
    pub from: Sender,
    pub body: T,
}

/// The body of everything but gossip. New variants go at the end.
#[derive(Serialize, Deserialize)]
pub enum Letter {
    Quorum(shoal_quorum::Message),
    Request(Request),
    Admin(Errand, Admin, Option<Warrant>),
    /// `None` if the receiver was not the controller, and has done nothing.
    AdminReply(Errand, Option<Reply>),
    /// The controller got a `Request`.
    Heard,
    /// A request of this sender's, to be passed on to the controller once.
    Detour(Sender, Request),
    /// Who was connected to a floating address, from its owner or from one that kept the list.
    Clients(ClientList),
    /// It is neither answered nor repeated, since the next one follows soon.
    Usage(UsageReport),
    /// Answers [`Request::Echo`]. Whoever passed that on passes this back.
    Echo(Echo),
    /// Those to add to the sender's last list of `Clients`.
    NewClients(ClientList),
    /// Answers a registration: the witnesses still hear the run on record, at this address.
    IdInUse(SocketAddr),
    /// A copy of a datagram, since those do not seem to get through.
    Datagram(shoal_membership::Message),
    Inquiry(shoal_replication::Inquiry),
}

/// Names an admin request. The incarnation keeps a late reply from reaching a later run's client.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Errand {
    pub origin: Sender,
    pub token: u64,
}

pub fn seal<T: Serialize>(cluster: Option<ClusterId>, from: Sender, body: T) -> Bytes {
    shoal_base::encode(&Envelope { version: VERSION, cluster, from, body }).into()
}

pub fn open<T: DeserializeOwned>(bytes: &[u8]) -> Option<Envelope<T>> {
    static TOLD: Once = Once::new();
    let envelope =
        Some(bytes).filter(|it| it.first() == Some(&VERSION)).and_then(|it| shoal_base::decode(it).ok());
    if envelope.is_none() {
        // Its sender has proved the secret, so this is no noise.
        TOLD.call_once(|| {
            tracing::warn!("ignoring messages from another version of Shoal; run the same everywhere")
        });
    }
    envelope
}
