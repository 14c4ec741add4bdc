//! Which broker a client is shown as the leader of everything.
//!
//! A [change](super::changes) while the last one still serves costs its client a pause. So the choice depends on no leader and no topic.
//! Nor does it on the client's address, which behind NAT or proxies is another at each broker.

use std::cmp::Reverse;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use shoal_base::{BrokerId, Moment, TunnelMessage};
use shoal_metadata::Broker;
use shoal_partitions::ReplicaHandle;

use super::changes::{CONNECTS_WITHIN, is_well};
use super::{FarEnd, Gateway};
use crate::cluster::serves;
use crate::connections::{Connections, Responder};

#[derive(Clone, Copy)]
pub(crate) struct Choice {
    pub gateway: BrokerId,
    /// The client is not to hear of it before then.
    pub held_until: Option<Moment>,
    made: Moment,
}

fn hash(of: impl std::hash::Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(of)
}

impl Gateway {
    /// Brokers that know the same give a client the same answer, and clients are spread by their ids. `None` if this client is to
    /// be shown the true leaders.
    pub fn choose(
        &mut self,
        now: Moment,
        to: &Responder,
        replicas: &ReplicaHandle,
        connections: &mut Connections,
    ) -> Option<Choice> {
        let (image, profile) = (replicas.image(), connections.profile(to.connection));
        if image.version < super::SINCE || !profile.needs_a_gateway(to.header.version) {
            return None;
        }
        connections.note_shown_a_gateway(to.connection);
        let (host, client_id) = connections.client_name(to.connection)?;
        let is_in_reach = |id| {
            !replicas.lacks_link_to(id)
                && !replicas.may_be_down_unfenced(id)
                && !replicas.beyond_a_cut().contains(&id)
                && !image.unheard().contains(&id)
        };
        let mut ranked = Vec::from_iter(image.brokers().filter(|it| serves(it, to.listener)));
        ranked.sort_by_cached_key(|it| Reverse((hash((client_id, it.id())), it.id())));
        let fitness = |it: &Broker| (is_in_reach(it.id()), is_well(it));
        let place = (0..ranked.len()).min_by_key(|&place| Reverse(fitness(ranked[place])))?;
        let gateway = ranked[place].id();
        let end = FarEnd { broker: gateway, tunnel: 0, is_around: false };
        self.post.push_back((end, TunnelMessage::Shown(host, client_id)));
        if place > 0 {
            self.tell_all(TunnelMessage::Contested(client_id, gateway), replicas);
        }

        let notes = connections.notes(to.connection)?;
        let runs = hash(Vec::from_iter(ranked.iter().map(|it| it.incarnation().0)));
        if profile.has_name_of_kafkajs() && notes.announced_to.replace(runs) != Some(runs) {
            self.tell_all(TunnelMessage::OfKafkaJs(host, client_id), replicas);
        }

        // A client asks any of its connections, and greets only over its first.
        let (last, is_starting) = (notes.choice, notes.choice.is_none() && profile.has_asked_for_versions());
        let may_change = ranked.iter().enumerate().any(|(at, it)| {
            let was_chosen = at != place && last.is_some_and(|last| last.gateway == it.id());
            let has_changed = at <= place && self.changes.has_changed(it.id(), last.map(|it| it.made), now);
            (was_chosen || has_changed && !is_starting) && is_in_reach(it.id())
        });
        notes.choice =
            Some(Choice { gateway, held_until: may_change.then(|| now + CONNECTS_WITHIN), made: now });
        notes.choice
    }
}
