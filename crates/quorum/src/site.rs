//! Keeping a cluster apart from copies of itself, such as backups that are started for a drill.
//!
//! A copy has the cluster's id and knows its addresses, and a clone of a device cannot even tell that it is one. But it
//! runs at an address that is not on record, and was given a join list that leads to none of our brokers. A broker that has
//! merely moved has the first mark and not the second. We never answer one that has both, so it learns nothing from us either.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use shoal_base::Sender;

use crate::Config;
use crate::state::State;

/// The first addresses of a broker's join list, which go with all that it sends.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Site([Option<SocketAddr>; 3]);

impl Site {
    pub(crate) fn of(config: &Config) -> Self {
        Self(std::array::from_fn(|place| config.join.get(place).copied()))
    }

    /// Whether its sender belongs with the broker that has this `config`, `state` and `contacts`.
    pub(crate) fn is_ours(
        self,
        from: Sender,
        config: &Config,
        state: Option<&State>,
        contacts: &[SocketAddr],
    ) -> bool {
        if state.is_some_and(|state| state.address_of(from.id) == Some(from.address)) {
            return true;
        }
        let registered =
            state.iter().flat_map(|it| it.image.brokers()).map(|it| &it.registration.peer_address);
        let mut ours = config.join.iter().chain([&config.me.address]).chain(contacts).chain(registered);
        ours.any(|&address| address == from.address || self.0.contains(&Some(address)))
    }
}
