//! Who loses a connection when connections or memory run out. Waiting would free neither, and would let a few clients
//! stop all others.

use std::cmp::Reverse;
use std::io::{self, ErrorKind};

use shoal_api::ConnectionId;
use shoal_base::Moment;

use super::tenants::TenantId;
use super::{Connection, Driver, Scheduler, Socket, Tenant};

/// The quietest connection is sought among this many, so that a crowd of newcomers cannot make the search the load.
const CANDIDATES: usize = 64;

impl<S: Socket> Scheduler<S> {
    pub fn is_full(&self) -> bool {
        self.connections.len() >= self.limits.connections
    }

    /// The connection that must be closed to let the newcomer into a full broker, unless that must be turned away.
    ///
    /// It is one of the tenant that has the most, unless the newcomer would then have more. Strangers take at most an
    /// eighth of the places from users, and then push out each other, by address.
    pub fn displaced_by(&self, newcomer: &Tenant) -> Option<ConnectionId> {
        let own = self.tenants.find(newcomer);
        let has = own.map_or(0, |own| self.tenants[own].connections.len());
        let (largest, usage) = self.tenants.iter().max_by_key(|(_, usage)| usage.connections.len())?;
        let largest = (usage.connections.len() > has + 1).then_some(largest);
        let tenant = match newcomer {
            Tenant::Strangers => largest.filter(|_| has <= self.limits.connections / 8).or(own),
            _ => largest,
        }?;
        if self.tenants[tenant].tenant == Tenant::Strangers {
            return self.strangers.next_to_go();
        }
        let quietest = self.connections_of(tenant).take(CANDIDATES).min_by_key(|it| it.socket.moved_at());
        quietest.map(|connection| connection.id)
    }

    /// Of the tenant that holds most, a slow reader of much data goes before a quick one. The search looks at every
    /// connection, so it frees enough to be seldom needed.
    ///
    /// A reply can be asked for again, and a write that wants none is lost. So input counts only once it has passed its own bound.
    pub(super) fn evict_hoarders(&mut self, now: Moment, driver: &mut impl Driver<S>) {
        while self.held_bytes > self.limits.held_bytes {
            let has_overflowed = self.has_input_overflowed();
            let bytes =
                |it: &Connection<S>| it.counted_bytes - if has_overflowed { 0 } else { it.input.bytes };
            let held = |&tenant: &TenantId| self.connections_of(tenant).map(bytes).sum::<usize>();
            let tenant = self.tenants.iter().map(|(id, _)| id).max_by_key(held).expect("someone holds it");
            let harm =
                |it: &Connection<S>| bytes(it) as u128 * (1 + (now - it.socket.moved_at()).as_millis());
            let mut hoarders =
                Vec::from_iter(self.connections_of(tenant).map(|it| (Reverse(harm(it)), it.id)));
            hoarders.sort_unstable();
            for (Reverse(harm), id) in hoarders {
                if harm == 0 || self.held_bytes <= self.limits.held_bytes / 16 * 15 {
                    break;
                }
                let why = "memory for clients ran short, and it held the most for longest";
                self.disconnect(id, io::Error::new(ErrorKind::OutOfMemory, why), driver);
            }
        }
    }

    /// The oldest comes first.
    fn connections_of(&self, tenant: TenantId) -> impl Iterator<Item = &Connection<S>> {
        self.tenants[tenant].connections.iter().map(|id| &*self.connections[self.slots[id]])
    }
}
