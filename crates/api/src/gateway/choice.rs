//! Which broker a client is shown as the leader of everything.
//!
//! It must not change while the last one still serves: KafkaJS would fetch the same offsets from both, and split a call to several
//! topics between them. So it depends on no leader and no topic. When a broker comes or goes, KafkaJS first ends all its fetches.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use shoal_base::{BrokerId, TunnelMessage};
use shoal_metadata::BrokerState;
use shoal_partitions::ReplicaHandle;

use super::{FarEnd, Gateway};
use crate::cluster::serves;
use crate::connections::{Connections, Responder};

impl Gateway {
    /// Brokers that know the same give a client the same answer, and clients are spread by their names. `None` if this client is to
    /// be shown the true leaders.
    pub fn choose(
        &mut self,
        to: &Responder,
        replicas: &ReplicaHandle,
        connections: &mut Connections,
    ) -> Option<BrokerId> {
        let image = replicas.image();
        if image.version < super::SINCE
            || !connections.profile(to.connection).needs_a_gateway(to.header.version)
        {
            return None;
        }
        connections.note_shown_a_gateway(to.connection);
        let (host, client_id) = connections.client_name(to.connection)?;
        let best = image.brokers().filter(|it| serves(it, to.listener)).max_by_key(|broker| {
            let id = broker.id();
            let is_in_reach = !replicas.lacks_link_to(id)
                && !replicas.may_be_down_unfenced(id)
                && !replicas.beyond_a_cut().contains(&id)
                && !image.unheard().contains(&id);
            let is_well = broker.health.broker_state == BrokerState::Serving;
            (
                is_in_reach,
                is_well,
                BuildHasherDefault::<DefaultHasher>::new().hash_one((host, client_id, id)),
                id,
            )
        })?;
        let end = FarEnd { broker: best.id(), tunnel: 0, is_around: false };
        self.post.push_back((end, TunnelMessage::Shown(host, client_id)));
        Some(end.broker)
    }
}
