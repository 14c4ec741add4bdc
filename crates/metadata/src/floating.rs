//! Floating addresses: which machine answers for each of them.
//!
//! An address belongs to the broker that registered with it, which is its owner, until that broker registers with another,
//! is removed, or has the address retired by an operator. While the owner is down another broker, its address holder, holds the
//! address and refuses connections there, so that clients stop waiting for the owner.

use std::net::IpAddr;

use serde::{Deserialize, Serialize};
use shoal_base::{BrokerId, Incarnation, Versions};

use crate::{Broker, Registration};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FloatingIp {
    /// The only run that may add the address to its machine. Naming the run keeps a restarted broker from acting
    /// on the old metadata that it finds on its disk.
    pub holder: Option<(BrokerId, Incarnation)>,
    /// Runs that held the address, one for each broker at most, until that or a later run of the broker reports
    /// that it has removed the address.
    pub former_holders: Vec<(BrokerId, Incarnation)>,
    /// Grows with every change. The holder adds the address again in each epoch, because a former holder's last
    /// `add` may have finished after its own.
    pub epoch: u64,
}

impl FloatingIp {
    /// The run of this broker that may have left the address on its machine.
    pub fn former_run_of(&self, broker: BrokerId) -> Option<Incarnation> {
        self.former_holders.iter().find(|(id, _)| *id == broker).map(|&(_, run)| run)
    }
}

/// Takes the place of `Register`, and of a fenced broker's `Return`, if the sender has a floating address. It first
/// makes the sender the holder of that address, and admits it only once clients can reach it there.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    pub registration: Registration,
    /// The run that is on record under the sender's id. For a fenced broker that is its own.
    pub replaces: Option<Incarnation>,
    #[serde(rename = "is_heir")]
    pub is_verified_restart: bool,
    /// The epoch in which the sender has added the address, with no former holder left to wait for.
    pub added_in: Option<u64>,
    pub versions: Versions,
    pub listeners: crate::Listeners,
}

impl Claim {
    pub fn is_return(&self) -> bool {
        self.replaces == Some(self.registration.incarnation)
    }
}

impl crate::Image {
    pub fn owner_of(&self, ip: IpAddr) -> Option<&Broker> {
        self.brokers().find(|broker| broker.registration.floating_ip == Some(ip))
    }

    /// Another broker than `claimant` that has this address, as its floating or its fixed one. It counts even while it is
    /// down, or a mistaken flag would take effect at that broker's next restart.
    pub fn rival_for(&self, ip: IpAddr, claimant: BrokerId) -> Option<&Broker> {
        let has_it = |it: &Registration| it.floating_ip == Some(ip) || it.peer_address.ip() == ip;
        self.brokers().find(|broker| broker.id() != claimant && has_it(&broker.registration))
    }
}
