//! Notices a client that is about to leave a broker out of a list, because that was away when it fetched its metadata.
//!
//! The broker that gave it that metadata is among those that it asks. So each broker remembers only what it has told itself.

use std::sync::Arc;

use shoal_base::{BrokerId, Moment, Recent};
use shoal_metadata::{Broker, Image};

use super::METADATA_IS_KEPT_FOR;
use crate::cluster::serves;
use crate::connections::{ClientName, Connections, Responder};

const MOST_CLIENTS: usize = 1024;
/// A script that starts a client for each list could otherwise fail for minutes.
const MOST_NAMESAKES: u8 = 4;

#[derive(Clone)]
pub(crate) struct ToldBrokers {
    at: Moment,
    /// In the order of their ids.
    brokers: Arc<[BrokerId]>,
}

/// By name too, since a client closes the connection over which it has fetched its first metadata.
#[derive(Default)]
pub(crate) struct Told(Recent<ClientName, Namesakes, MOST_CLIENTS>);

/// The clients of one name. A new connection may be that of any.
#[derive(Clone)]
struct Namesakes {
    /// The brokers that all of them were told of.
    told: ToldBrokers,
    /// How many more are hung up on for a broker that this lacks.
    suspects: u8,
    /// So many were, and have yet to come back with new metadata.
    refreshing: u8,
}

impl ToldBrokers {
    fn has(&self, broker: BrokerId) -> bool {
        self.brokers.binary_search(&broker).is_ok()
    }

    fn is_kept(&self, now: Moment) -> bool {
        now - self.at < METADATA_IS_KEPT_FOR
    }
}

fn listed<'a>(image: &'a Image, to: &'a Responder) -> impl Iterator<Item = BrokerId> + 'a {
    image.brokers().filter(|it| serves(it, to.listener)).map(Broker::id)
}

impl Told {
    /// To be called for each answer to Metadata.
    pub fn note(&mut self, now: Moment, to: &Responder, image: &Image, connections: &mut Connections) {
        let name = connections.client_name(to.connection);
        let name = name.filter(|_| connections.profile(to.connection).lists_by_cached_brokers());
        let Some((name, notes)) = name.zip(connections.notes(to.connection)) else { return };
        let told = ToldBrokers { at: now, brokers: listed(image, to).collect() };
        let is_new = notes.told_brokers.replace(told.clone()).is_none();
        let namesakes = match self.0.get(&name).filter(|it| it.suspects > 0 && it.told.is_kept(now)) {
            Some(Namesakes { told: earlier, suspects, refreshing }) => {
                let brokers = Arc::from_iter(earlier.brokers.iter().copied().filter(|&it| told.has(it)));
                let (at, suspects) =
                    match brokers.len() == told.brokers.len() || brokers.len() < earlier.brokers.len() {
                        true => (now, MOST_NAMESAKES),
                        false => (earlier.at, *suspects),
                    };
                Namesakes {
                    told: ToldBrokers { at, brokers },
                    suspects,
                    refreshing: refreshing.saturating_sub(is_new.into()),
                }
            }
            None => Namesakes { told, suspects: MOST_NAMESAKES, refreshing: 0 },
        };
        self.0.insert(name, namesakes);
    }

    /// Whether the client of a list may lack a broker. It is then to be hung up on, and its next connection is not suspected.
    pub fn take_if_short(
        &mut self,
        now: Moment,
        to: &Responder,
        image: &Image,
        connections: &mut Connections,
    ) -> bool {
        let name = connections.client_name(to.connection);
        let name = name.filter(|_| connections.profile(to.connection).lists_by_cached_brokers());
        let Some((name, notes)) = name.zip(connections.notes(to.connection)) else { return false };
        let mut namesakes = self.0.get(&name).filter(|it| it.suspects > 0).cloned();
        if let Some(namesakes) = namesakes.as_mut().filter(|_| notes.told_brokers.is_none()) {
            let is_back = namesakes.refreshing > 0;
            namesakes.refreshing -= u8::from(is_back);
            let fresh = || ToldBrokers { at: now, brokers: listed(image, to).collect() };
            notes.told_brokers = Some(if is_back { fresh() } else { namesakes.told.clone() });
        }
        let is_short = notes
            .told_brokers
            .as_ref()
            .is_some_and(|told| told.is_kept(now) && !listed(image, to).all(|it| told.has(it)));
        if let Some(mut namesakes) = namesakes {
            namesakes.suspects -= u8::from(is_short);
            namesakes.refreshing = namesakes.refreshing.saturating_add(is_short.into());
            self.0.insert(name, namesakes);
        }
        is_short
    }
}
