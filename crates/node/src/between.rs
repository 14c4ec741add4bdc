//! What the two planes of one broker tell each other, in order.

use shoal_base::BrokerId;
use shoal_metadata::{Admin, Delta, Image, QuorumStatus, Reply, Request};
use shoal_storage::Health;

pub enum ToData {
    /// The first comes once this run is registered.
    Image(Box<Image>, Delta),
    Quorum(QuorumStatus),
    AdminReply(u64, Reply),
    /// Are you still turning?
    Pulse,
}

pub enum FromData {
    Ask(Request),
    Admin(u64, Admin),
    Suspect(BrokerId),
    Pulse(Health),
}
