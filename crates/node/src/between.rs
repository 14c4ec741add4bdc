//! What the two planes of one broker tell each other, in order.

use std::net::SocketAddr;

use shoal_api::Troubles;
use shoal_base::{BrokerId, Date, PeerHealth, RoundTrip, Sender};
use shoal_metadata::{
    Absence, Admin, Delta, FencingToken, Image, Issued, LogDisk, QuorumStatus, Reply, Request, UsageReport,
};
use shoal_replication::Inquiry;
use shoal_status::Load;
use shoal_storage::Health;

pub enum ToData {
    /// The first comes once this run is registered.
    Image(Box<Image>, Delta),
    Quorum(QuorumStatus),
    AdminReply(u64, Reply),
    /// Answers [`Request::ReadIndex`] and [`Request::UrgentReadIndex`].
    ReadIndex {
        number: u64,
        index: u64,
        issued: Issued,
    },
    /// Comes before the first image, and at least with every health check.
    Date(Date),
    /// Whenever it has changed.
    RoundTrip(RoundTrip),
    /// Asks whether the data thread and its disk still work, and tells it what the control thread knows.
    HealthCheck(Troubles),
    /// From another broker's data plane.
    Inquiry(Sender, Inquiry),
}

pub enum FromData {
    /// Comes first: the logs on this disk have been recovered.
    Recovered {
        disk: LogDisk,
        verified_restart_of: Vec<shoal_base::Incarnation>,
        sealed_by: Option<Vec<shoal_base::Incarnation>>,
    },
    Ask(Request),
    Admin(u64, Admin, Option<FencingToken>),
    /// An operator says that the voters may elect a controller despite these.
    Excuse(Vec<Absence>),
    Suspect(BrokerId),
    /// All who are connected now. Only a broker with a floating address says so, and only after a change.
    Clients(Vec<SocketAddr>),
    /// Those who have just connected, and cannot wait for the next such list.
    NewClients(Vec<SocketAddr>),
    Usage(UsageReport),
    PeerHealth(PeerHealth),
    HealthCheck(Health, Box<Load>),
    /// A follower has shown that this machine was put back to a snapshot with its memory.
    Reverted,
    /// For another broker's data plane.
    Inquiry(Sender, Inquiry),
}

impl ToData {
    /// The index of an image in which some broker has changed, as in a failover.
    pub fn index_if_brokers_changed(&self) -> Option<u64> {
        match self {
            Self::Image(image, delta) if !delta.brokers.is_empty() => Some(image.index),
            _ => None,
        }
    }
}
