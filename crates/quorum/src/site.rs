//! Keeping a cluster apart from copies of itself, such as backups that are started for a drill.
//!
//! A copy has the cluster's id and knows its addresses, and a clone of a device cannot even tell that it is one. But it
//! runs at an address that is not on record, and was given a join list that leads to none of our brokers. A broker that has
//! merely moved has the first mark and not the second. We never answer one that has both, so it learns nothing from us either.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use shoal_base::Sender;

use crate::message::Body;
use crate::state::State;
use crate::{Config, Message};

/// Where a broker's join list leads. It goes with all that the broker sends.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Site {
    /// The [digests](digest) of the first of the list, which take half the bytes of their addresses.
    seeds: [[u8; 4]; 3],
    /// The first member that this run has heard, unless that is one of those. A list may name it by an address that
    /// nobody else knows, such as a load balancer's, or only further down.
    introducer: Option<SocketAddr>,
    call: Option<Call>,
}

/// The exchange in which a broker first hears a member.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum Call {
    ToJoinAddress,
    AnsweredAt(SocketAddr),
}

impl Site {
    pub(crate) fn of(config: &Config, introducer: Option<SocketAddr>, message: Option<&Message>) -> Self {
        let seeds = std::array::from_fn(|place| config.join.get(place).copied());
        let call = message.and_then(|message| match message.body {
            Body::Call { dialed, .. } if config.join.contains(&dialed) => Some(Call::ToJoinAddress),
            Body::Founded { dialed, .. } => Some(Call::AnsweredAt(dialed)),
            _ => None,
        });
        let introducer = introducer.filter(|_| !seeds.contains(&introducer));
        Self { seeds: seeds.map(digest), introducer, call }
    }

    /// Whether its sender belongs with the broker that has this `config`, `state` and `contacts`.
    pub(crate) fn is_ours(
        self,
        from: Sender,
        config: &Config,
        state: Option<&State>,
        contacts: &[SocketAddr],
    ) -> bool {
        let is_by_join_address = self.call.is_some_and(|call| match call {
            Call::ToJoinAddress => true,
            Call::AnsweredAt(dialed) => config.join.contains(&dialed),
        });
        if is_by_join_address || state.is_some_and(|state| state.address_of(from.id) == Some(from.address)) {
            return true;
        }
        let registered =
            state.iter().flat_map(|it| it.image.brokers()).map(|it| &it.registration.peer_address);
        let mut ours = config.join.iter().chain([&config.me.address]).chain(contacts).chain(registered);
        ours.any(|&address| {
            let is_seed = self.seeds.contains(&digest(Some(address)));
            address == from.address || is_seed || self.introducer == Some(address)
        })
    }
}

/// No two IPv4 addresses with the same port have the same one.
fn digest(address: Option<SocketAddr>) -> [u8; 4] {
    shoal_base::crc32c(&shoal_base::encode(&address)).to_be_bytes()
}
