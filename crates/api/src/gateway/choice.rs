//! Which broker a client is shown as the leader of everything.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::net::IpAddr;

use rustc_hash::FxHashSet;
use shoal_base::{BrokerId, TunnelMessage, crc32c};
use shoal_metadata::{BrokerState, Topic};
use shoal_partitions::{ConnectionId, ReplicaHandle};

use super::{FarEnd, Gateway};
use crate::cluster::serves;
use crate::connections::{Connections, Responder};

/// All that a client's connections have in common: its address, and a checksum of its id.
pub(super) fn name_of(connection: ConnectionId, connections: &mut Connections) -> Option<(IpAddr, u32)> {
    Some((connections.origin(connection)?.address.ip(), crc32c(&connections.notes(connection)?.client_id)))
}

impl Gateway {
    /// One of the true leaders of `topics`, so a topic with a single leader costs no hop. Brokers that know the same give a client the
    /// same answer, and clients are spread by their names. `None` if this client is to be shown the true leaders.
    pub fn choose<'a>(
        &mut self,
        to: &Responder,
        topics: impl Iterator<Item = &'a Topic>,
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
        let mut leaders = FxHashSet::default();
        topics.for_each(|topic| topic.partitions.peek_at_each(|_, it| leaders.extend(it.leader)));
        let (host, client_id) = name_of(to.connection, connections)?;
        let usable = leaders.iter().filter_map(|&id| image.broker(id)).filter(|it| serves(it, to.listener));
        let best = usable.max_by_key(|broker| {
            let id = broker.id();
            let is_in_reach = !replicas.lacks_link_to(id)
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
        Some(end.broker).filter(|_| leaders.len() > 1)
    }
}
