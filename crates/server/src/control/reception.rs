//! Decides when handshakes mean that *our* settings are the wrong ones: the secret, or the lack of logins.
//!
//! Anyone can reject a proof, so rejections end only a broker that has nothing else to go on: it has
//! never met a holder of its secret, it serves no clients, and all its join addresses turned it away.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use shoal_base::Moment;

/// Time for a restarted member to find its cluster without the join addresses.
const GRACE: Duration = Duration::from_secs(2);

/// Whom a broker takes as a client.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Openness {
    Locked,
    /// Anyone, since nothing else was asked for. It must not begin to serve a cluster that is locked.
    OpenByDefault,
    /// Anyone, because it was told to or already does. So a cluster can be locked one restart at a time.
    Open,
}

pub struct Reception {
    pub openness: Openness,
    /// It is open by default, and has met a broker that is locked.
    pub would_unlock_the_cluster: bool,
    /// It has yet to serve clients.
    pub is_starting: bool,
    /// The join addresses that are not our own. Emptied once we know that we belong.
    contacts: BTreeSet<SocketAddr>,
    rejected_by: BTreeSet<SocketAddr>,
    grace_until: Moment,
}

impl Reception {
    pub fn new(now: Moment, me: SocketAddr, join: &[SocketAddr]) -> Self {
        let contacts = join.iter().copied().filter(|&address| address != me).collect();
        Self {
            openness: Openness::Open,
            would_unlock_the_cluster: false,
            is_starting: true,
            contacts,
            rejected_by: BTreeSet::new(),
            grace_until: now + GRACE,
        }
    }

    pub fn with_openness(self, openness: Openness) -> Self {
        Self { openness, ..self }
    }

    /// It has proved the secret.
    pub fn handle_peer(&mut self, checks_clients: bool) {
        self.would_unlock_the_cluster |= checks_clients && self.openness == Openness::OpenByDefault;
        self.handle_belonging();
    }

    pub fn handle_serving(&mut self) {
        self.is_starting = false;
        if self.openness == Openness::OpenByDefault {
            self.openness = Openness::Open;
        }
        self.handle_belonging();
    }

    fn handle_belonging(&mut self) {
        self.contacts.clear();
    }

    pub fn handle_own_address(&mut self, address: SocketAddr) {
        self.contacts.remove(&address);
    }

    pub fn handle_rejection(&mut self, by: SocketAddr) {
        if self.contacts.contains(&by) {
            self.rejected_by.insert(by);
        }
    }

    /// When to give up, if nothing changes.
    pub fn deadline(&self) -> Option<Moment> {
        (!self.contacts.is_empty() && self.contacts.is_subset(&self.rejected_by)).then_some(self.grace_until)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_newcomer_whom_everyone_rejects_gives_up() {
        let [me, alias, first, second] = [1, 2, 3, 4].map(|port| SocketAddr::from(([10, 0, 0, 1], port)));
        let mut reception = Reception::new(Moment::START, me, &[me, alias, first, second]);
        reception.handle_own_address(alias);
        reception.handle_rejection(first);
        assert_eq!(reception.deadline(), None);
        reception.handle_rejection(second);
        assert_eq!(reception.deadline(), Some(Moment::START + GRACE));
        reception.handle_belonging();
        reception.handle_rejection(second);
        assert_eq!(reception.deadline(), None);
    }

    #[test]
    fn a_locked_peer_stops_only_an_open_broker_that_has_yet_to_serve() {
        for serves in [false, true] {
            let reception = Reception::new(Moment::START, ([10, 0, 0, 1], 1).into(), &[]);
            let mut reception = reception.with_openness(Openness::OpenByDefault);
            reception.handle_peer(false);
            if serves {
                reception.handle_serving();
            }
            reception.handle_peer(true);
            assert_eq!(reception.would_unlock_the_cluster, !serves);
        }
    }
}
