//! What the agent decides, without a socket or a clock.
//!
//! The agent never judges a broker: it acts only on the cluster's roster. Two rules bound the harm of a roster that is out of date.
//! The *lease*: nothing is refused or closed on a roster that is older than [`LEASE`]. The *guard*: a connection is spared if it has
//! received data since about the time of the roster ([`Sweep::judge`]).

mod addresses;
mod sources;
mod sweeps;

use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use ipnet::IpNet;
use shoal_base::{ClusterId, Moment, earliest};
use shoal_metadata::Endpoint;
use shoal_status::Roster;

use self::addresses::Addresses;
pub use self::addresses::LONGEST_BLOCK;
pub use self::sources::Ask;
use self::sources::Sources;
use self::sweeps::Sweeps;
pub use self::sweeps::{Judgement, Sweep, Swept};

/// A block must lapse before leaders move back to a broker that has returned, which takes over 3 s.
pub const LEASE: Duration = Duration::from_secs(2);
/// The kernel's entries are written again once the lease has grown by this much.
const RENEW_AFTER: Duration = Duration::from_millis(400);
/// After this long without a roster, one with a lower index is believed, or a seed's of another cluster. The cluster may have been restored.
pub const FORGET_AFTER: Duration = Duration::from_secs(10);

const _: () = assert!(Roster::LONGEST_WAIT.saturating_add(RENEW_AFTER).as_millis() < LEASE.as_millis());

#[derive(Clone, Default)]
pub struct Config {
    /// Some brokers' HTTP addresses.
    pub seeds: Vec<Endpoint>,
    /// The agent acts only on addresses in these networks, and at these ports. An empty list allows all.
    pub networks: Vec<IpNet>,
    pub ports: Vec<u16>,
}

#[derive(Debug)]
pub enum Output {
    /// To be answered by [`Agent::handle_answer`], unless the source is hung up on first.
    Ask(Ask),
    HangUp(Endpoint),
    /// To be answered by [`Agent::handle_lookup`].
    LookUp(String),
    /// Refuse new connections to these peers, and to no others. The kernel must end that at `until` by itself.
    Refuse {
        peers: BTreeSet<SocketAddr>,
        until: Moment,
    },
    /// To be answered by [`Agent::handle_swept`].
    Sweep(Sweep),
}

pub struct Agent {
    config: Config,
    sources: Sources,
    addresses: Addresses,
    sweeps: Sweeps,
    newest: Option<Newest>,
    has_lease: bool,
    /// What the kernel was last told.
    refused: BTreeSet<SocketAddr>,
    refused_until: Moment,
    polled_at: Moment,
}

/// The newest roster that has been believed.
#[derive(Clone, Copy)]
struct Newest {
    cluster: ClusterId,
    index: u64,
    /// A broker had no later roster at this time, or at some time since.
    as_of: Moment,
}

impl Agent {
    pub fn new(config: Config, seed: u64) -> Self {
        Self {
            sources: Sources::new(&config.seeds, seed),
            config,
            addresses: Addresses::default(),
            sweeps: Sweeps::default(),
            newest: None,
            has_lease: false,
            refused: BTreeSet::new(),
            refused_until: Moment::START,
            polled_at: Moment::START,
        }
    }

    pub fn handle_answer(&mut self, now: Moment, ask: &Ask, answer: Result<Roster, String>) {
        let remembered = self.newest.filter(|it| now - it.as_of < FORGET_AFTER);
        let may_change_cluster = remembered.is_none() && self.config.seeds.contains(&ask.source);
        let answer = answer.and_then(|roster| match self.newest {
            Some(newest) if newest.cluster != roster.cluster && !may_change_cluster => {
                Err(format!("it belongs to the cluster {}, and not to {}", roster.cluster, newest.cluster))
            }
            _ => Ok(roster),
        });
        let Some((roster, brokers)) = self.sources.handle_answer(now, ask, answer) else { return };
        // A broker that lags must not take back a fence, or bring back one that has ended.
        if remembered.is_some_and(|it| roster.index < it.index) {
            return;
        }
        if self.newest.is_some_and(|it| it.cluster != roster.cluster) {
            self.addresses = Addresses::default();
        }
        // Time in transit counts against the lease, so no clock but this machine's is trusted.
        let shift = Duration::from_millis(roster.read_after_ms.unsigned_abs());
        let read_at = if roster.read_after_ms < 0 { before(ask.at, shift) } else { now.min(ask.at + shift) };
        let as_of = remembered.map_or(read_at, |it| it.as_of.max(read_at));
        self.newest = Some(Newest { cluster: roster.cluster, index: roster.index, as_of });
        self.addresses.follow(now, &brokers, Duration::from_millis(roster.age_ms));
        self.sources.follow(now, &brokers);
    }

    /// `found` is empty if the name could not be resolved.
    pub fn handle_lookup(&mut self, now: Moment, name: &str, found: Vec<IpAddr>) {
        self.addresses.handle_lookup(now, name, found);
    }

    pub fn handle_swept(&mut self, now: Moment, swept: Swept) {
        self.sweeps.handle_swept(now, swept);
    }

    pub fn poll(&mut self, now: Moment, outputs: &mut Vec<Output>) {
        self.polled_at = now;
        let as_of = self.newest.map(|it| it.as_of).filter(|&as_of| now < as_of + LEASE);
        match (std::mem::replace(&mut self.has_lease, as_of.is_some()), self.newest) {
            (false, Some(newest)) if self.has_lease => {
                tracing::info!("watching the cluster {}", newest.cluster)
            }
            (true, _) if !self.has_lease => {
                tracing::warn!("no broker has answered for {LEASE:?}, so nothing is blocked until one does")
            }
            _ => {}
        }
        let mut peers = as_of.map(|_| self.addresses.blocked(now)).unwrap_or_default();
        peers.retain(|peer| self.config.covers(peer));
        let until = as_of.map_or(now, |as_of| as_of + LEASE);

        if !peers.is_subset(&self.refused) {
            self.sweeps.restart(now);
        }
        if peers != self.refused {
            tracing::info!("blocking {peers:?}");
        }
        if peers != self.refused || !peers.is_empty() && until - self.refused_until >= RENEW_AFTER {
            (self.refused, self.refused_until) = (peers.clone(), until);
            outputs.push(Output::Refuse { peers, until });
        }
        if let Some(as_of) = as_of.filter(|_| !self.refused.is_empty() && self.sweeps.begin_if_due(now)) {
            outputs.push(Output::Sweep(Sweep::new(self.refused.clone(), self.addresses.live(), as_of)));
        }
        outputs.extend(self.addresses.take_lookups(now).into_iter().map(Output::LookUp));

        // The guard can let go of a connection only on a roster that is newer than its last data.
        let next_look = self.sweeps.awaits_roster_by(now).filter(|_| !self.refused.is_empty());
        let wanted_by = earliest([next_look, self.addresses.next_change(now)]);
        self.sources.poll(now, wanted_by.map_or(Duration::MAX, |at| at - now), self.has_lease, outputs);
    }

    pub fn deadline(&self) -> Option<Moment> {
        earliest([
            self.newest.filter(|_| self.has_lease).map(|it| it.as_of + LEASE),
            self.sweeps.deadline().filter(|_| !self.refused.is_empty()),
            self.addresses.next_change(self.polled_at),
            self.addresses.next_lookup(),
            self.sources.deadline(self.polled_at),
        ])
    }
}

impl Config {
    fn covers(&self, peer: &SocketAddr) -> bool {
        (self.networks.is_empty() || self.networks.iter().any(|it| it.contains(&peer.ip())))
            && (self.ports.is_empty() || self.ports.contains(&peer.port()))
    }
}

/// No earlier than the start of the process.
pub(crate) fn before(moment: Moment, by: Duration) -> Moment {
    Moment::START + (moment - Moment::START).saturating_sub(by)
}
