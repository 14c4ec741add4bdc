//! Notices a client that is about to leave a broker out of a list, because that was away when it fetched its metadata.
//!
//! The broker that gave it that metadata is among those that it asks. So each broker remembers only what it has told itself.

use std::sync::Arc;
use std::time::Duration;

use shoal_base::{BrokerId, Moment, Recent};
use shoal_metadata::{Broker, Image};

use crate::cluster::serves;
use crate::connections::{ClientName, Connections, Responder};

/// Clients keep metadata for five minutes.
const CACHED_FOR: Duration = Duration::from_mins(6);
const MOST_CLIENTS: usize = 1024;

#[derive(Clone)]
pub(crate) struct ToldBrokers {
    at: Moment,
    /// In the order of their ids.
    brokers: Arc<[BrokerId]>,
}

/// By name too, since a client closes the connection over which it has fetched its first metadata.
#[derive(Default)]
pub(crate) struct Told(Recent<ClientName, Option<ToldBrokers>, MOST_CLIENTS>);

fn listed<'a>(image: &'a Image, to: &'a Responder) -> impl Iterator<Item = BrokerId> + 'a {
    image.brokers().filter(|it| serves(it, to.listener)).map(Broker::id)
}

impl Told {
    /// To be called for each answer to Metadata.
    pub fn note(&mut self, now: Moment, to: &Responder, image: &Image, connections: &mut Connections) {
        if connections.profile(to.connection).lists_by_cached_brokers() {
            self.set(to, Some(ToldBrokers { at: now, brokers: listed(image, to).collect() }), connections);
        }
    }

    /// Whether the client of a list may lack a broker. It is then to be hung up on, and is not suspected again.
    pub fn take_if_short(
        &mut self,
        now: Moment,
        to: &Responder,
        image: &Image,
        connections: &mut Connections,
    ) -> bool {
        if !connections.profile(to.connection).lists_by_cached_brokers() {
            return false;
        }
        let of_name = connections.client_name(to.connection).and_then(|it| self.0.get(&it)?.as_ref());
        let own = connections.notes(to.connection).and_then(|it| it.told_brokers.as_ref());
        let is_short = own.or(of_name).is_some_and(|told| {
            now - told.at < CACHED_FOR && listed(image, to).any(|it| told.brokers.binary_search(&it).is_err())
        });
        if is_short {
            self.set(to, None, connections);
        }
        is_short
    }

    fn set(&mut self, to: &Responder, told: Option<ToldBrokers>, connections: &mut Connections) {
        if let Some((name, notes)) =
            connections.client_name(to.connection).zip(connections.notes(to.connection))
        {
            notes.told_brokers.clone_from(&told);
            self.0.insert(name, told);
        }
    }
}
