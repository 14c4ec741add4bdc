//! When the machine's connections are searched, and which of them are closed.
//!
//! Where the kernel refuses new connections, the first sweep closes all that there is, and later ones grow rare. Where it
//! cannot, as in a network that bypasses netfilter, they go on finding connections, and so stay frequent.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use shoal_base::Moment;

use super::{LEASE, before};

/// How far the broker that gave a roster may lag behind the controller.
const GUARD_MARGIN: Duration = Duration::from_millis(200);
const SHORTEST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

/// An order to close the connections to `peers`.
#[derive(Clone, Debug)]
pub struct Sweep {
    pub peers: BTreeSet<SocketAddr>,
    live: BTreeSet<SocketAddr>,
    /// Of the roster.
    as_of: Moment,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Judgement {
    Leave,
    /// Its peer is blocked, but may be alive. A later sweep looks again.
    Spare,
    Close,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Swept {
    pub closed: usize,
    pub spared: usize,
}

impl Sweep {
    pub(super) fn new(peers: BTreeSet<SocketAddr>, live: BTreeSet<SocketAddr>, as_of: Moment) -> Self {
        Self { peers, live, as_of }
    }

    /// Whether this machine may be translating `peer` to a blocked address, as it does a Kubernetes Service's.
    pub fn may_be_translated(&self, peer: SocketAddr) -> bool {
        !self.peers.contains(&peer)
            && !self.live.contains(&peer)
            && self.peers.iter().any(|it| it.port() == peer.port())
    }

    /// To be asked just before a connection is closed. `heard_at` is when it last received data, or `None` if it has yet to open.
    pub fn judge(&self, now: Moment, peer: SocketAddr, heard_at: Option<Moment>) -> Judgement {
        if !self.peers.contains(&peer) {
            Judgement::Leave
        } else if now >= self.as_of + LEASE
            || heard_at.is_some_and(|at| at >= before(self.as_of, GUARD_MARGIN))
        {
            Judgement::Spare
        } else {
            Judgement::Close
        }
    }
}

#[derive(Default)]
pub struct Sweeps {
    is_running: bool,
    /// `None` from the start of a sweep to its end, unless more peers are blocked meanwhile.
    due: Option<Moment>,
    pause: Duration,
    /// The last sweep spared nothing, and no peer has been added since it began.
    is_clean: bool,
}

impl Sweeps {
    /// More peers are blocked.
    pub fn restart(&mut self, now: Moment) {
        (self.due, self.pause, self.is_clean) = (Some(now), Duration::ZERO, false);
    }

    pub fn begin_if_due(&mut self, now: Moment) -> bool {
        let begins = !self.is_running && self.due.take_if(|due| *due <= now).is_some();
        self.is_running |= begins;
        begins
    }

    pub fn handle_swept(&mut self, now: Moment, swept: Swept) {
        self.is_running = false;
        if self.due.is_none() {
            let pause = if swept.closed > 0 { Duration::ZERO } else { 2 * self.pause };
            self.pause = pause.clamp(SHORTEST_PAUSE, LONGEST_PAUSE);
            (self.due, self.is_clean) = (Some(now + self.pause), swept.spared == 0);
        }
    }

    /// When the next sweep needs a newer roster, if it does.
    pub fn awaits_roster_by(&self, now: Moment) -> Option<Moment> {
        (!self.is_clean).then(|| self.due.unwrap_or(now + self.pause))
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.due.filter(|_| !self.is_running)
    }
}
