//! What the two planes of one broker tell each other, in order.

use shoal_api::Troubles;
use shoal_base::{BrokerId, Date, DiskId};
use shoal_metadata::{Admin, Delta, Image, QuorumStatus, Reply, Request};
use shoal_storage::Health;
use shoal_view::Load;

#[derive(Clone)]
pub enum ToData {
    /// The first comes once this run is registered.
    Image(Box<Image>, Delta),
    Quorum(QuorumStatus),
    AdminReply(u64, Reply),
    /// Comes before the first image, and at least with every checkup.
    Date(Date),
    /// Asks whether the data thread and its disk still work, and tells it what the control thread knows.
    Checkup(Troubles),
}

impl ToData {
    /// Only the first shard passes requests to the controller.
    pub fn is_for_every_shard(&self) -> bool {
        !matches!(self, Self::AdminReply(..))
    }
}

pub enum FromData {
    /// Comes first: the logs on this disk have been recovered.
    Recovered(DiskId),
    Ask(Request),
    Admin(u64, Admin),
    Suspect(BrokerId),
    Checkup(Health, Box<Load>),
}
