//! Which addresses belong to brokers that are down.
//!
//! Addresses are kept for each incarnation, since a pod returns at a new one while its clients still wait at the old. Names are
//! resolved while their brokers live, since a dead pod's name may resolve to nothing, or to its successor.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use shoal_base::{BrokerId, Incarnation, Moment};
use shoal_status::{Presence, RosterEntry};

/// A freed client asks any broker for metadata, so all should have applied the fence. franz-go asks again only after 5 s.
const AFTER_A_FENCE: Duration = Duration::from_millis(50);
/// A broker that has handed over still answers its last requests. Its machine may vanish before it has closed its connections.
const AFTER_A_STOP: Duration = Duration::from_millis(1500);
/// By then clients have long left the broker, and its address may have gone to something else.
pub const LONGEST_BLOCK: Duration = Duration::from_secs(300);
/// A name may lag behind its broker, so it is looked up often after a restart. The pause then doubles.
const FIRST_LOOKUP_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_LOOKUP_PAUSE: Duration = Duration::from_secs(300);

#[derive(Default)]
pub struct Addresses {
    /// Those on the roster, and those that have left it less than [`LONGEST_BLOCK`] ago.
    incarnations: BTreeMap<(BrokerId, Incarnation), Known>,
    /// The hosts on the roster that are no IP addresses.
    names: BTreeMap<String, Name>,
}

struct Known {
    entry: RosterEntry,
    /// What its hosts resolved to. Each stays as it was when the broker went down.
    resolved: BTreeMap<String, Vec<IpAddr>>,
    is_listed: bool,
    listed_at: Moment,
    /// When its addresses are blocked. `None` while it is live.
    block: Option<std::ops::Range<Moment>>,
}

#[derive(Default)]
struct Name {
    ips: Vec<IpAddr>,
    due: Moment,
    pause: Duration,
    is_being_looked_up: bool,
}

impl Addresses {
    /// `age` is the cluster's.
    pub fn follow(&mut self, now: Moment, brokers: &[RosterEntry], age: Duration) {
        self.incarnations.values_mut().for_each(|known| known.is_listed = false);
        for entry in brokers {
            let known = self.incarnations.entry((entry.id, entry.incarnation)).or_insert_with(|| Known {
                resolved: resolve_anew(now, entry, &mut self.names),
                entry: RosterEntry { presence: Presence::Live, ..entry.clone() },
                is_listed: true,
                listed_at: now,
                block: None,
            });
            (known.is_listed, known.listed_at) = (true, now);
            let block = |since_ms, delay| {
                let down_for = age.saturating_sub(Duration::from_millis(since_ms));
                Some(now + delay..now + LONGEST_BLOCK.saturating_sub(down_for))
            };
            match entry.presence {
                Presence::Live => known.block = None,
                presence if presence == known.entry.presence => {}
                Presence::Fenced { since_ms } => known.block = block(since_ms, AFTER_A_FENCE),
                Presence::Stopped { since_ms } => known.block = block(since_ms, AFTER_A_STOP),
            }
            if known.entry != *entry {
                known.entry = entry.clone();
                known.resolved = resolve_anew(now, entry, &mut self.names)
                    .into_iter()
                    .chain(std::mem::take(&mut known.resolved))
                    .collect();
            }
        }
        // A successor's registration does all that a fence would, so an incarnation may leave without one.
        self.incarnations.retain(|_, known| {
            let since_listed = now + AFTER_A_FENCE..known.listed_at + LONGEST_BLOCK;
            known.is_listed || now < known.block.get_or_insert(since_listed).end
        });
        let hosts: BTreeSet<_> =
            brokers.iter().flat_map(|it| &it.listeners).map(|(_, it)| &it.host).collect();
        self.names.retain(|name, _| hosts.contains(name));
    }

    pub fn take_lookups(&mut self, now: Moment) -> Vec<String> {
        let due = self.names.iter_mut().filter(|(_, it)| !it.is_being_looked_up && it.due <= now);
        due.map(|(host, name)| {
            name.is_being_looked_up = true;
            host.clone()
        })
        .collect()
    }

    pub fn handle_lookup(&mut self, now: Moment, host: &str, found: Vec<IpAddr>) {
        let Some(name) = self.names.get_mut(host) else { return };
        if found.is_empty() && name.ips.is_empty() && name.pause.is_zero() {
            tracing::warn!("cannot resolve {host}; its clients get no help until that works");
        }
        name.pause = (2 * name.pause).clamp(FIRST_LOOKUP_PAUSE, LONGEST_LOOKUP_PAUSE);
        (name.due, name.is_being_looked_up) = (now + name.pause, false);
        if found.is_empty() {
            return;
        }
        name.ips = found.iter().map(IpAddr::to_canonical).collect();
        for known in self.incarnations.values_mut().filter(|it| it.is_listed) {
            if let Some(ips) =
                known.resolved.get_mut(host).filter(|it| known.block.is_none() || it.is_empty())
            {
                ips.clone_from(&name.ips);
            }
        }
    }

    /// Where live brokers may take clients. These are never blocked, whichever broker had them before.
    pub fn live(&self) -> BTreeSet<SocketAddr> {
        let addresses = self.live_brokers().flat_map(|known| {
            let ports = known.entry.listeners.iter().map(|(_, it)| it.port);
            known.addresses().chain(ports.map(|port| SocketAddr::new(known.entry.machine, port)))
        });
        addresses.collect()
    }

    pub fn blocked(&self, now: Moment) -> BTreeSet<SocketAddr> {
        let down =
            self.incarnations.values().filter(|it| it.block.as_ref().is_some_and(|it| it.contains(&now)));
        // An earlier incarnation's address may still lead to its successor, as a load balancer's does. Only a machine
        // that the broker has left is sure not to.
        let is_left = |known: &Known, ip: IpAddr| {
            ip == known.entry.machine && self.live_brokers().all(|it| it.entry.machine != ip)
        };
        let mut blocked: BTreeSet<_> = down
            .flat_map(|known| known.addresses().filter(move |it| known.is_listed || is_left(known, it.ip())))
            .collect();
        if !blocked.is_empty() {
            self.live().iter().for_each(|address| _ = blocked.remove(address));
        }
        blocked
    }

    /// When a block next begins or ends.
    pub fn next_change(&self, now: Moment) -> Option<Moment> {
        let blocks = self.incarnations.values().filter_map(|it| it.block.as_ref());
        blocks.flat_map(|it| [it.start, it.end]).filter(|&at| at > now).min()
    }

    pub fn next_lookup(&self) -> Option<Moment> {
        self.names.values().filter(|it| !it.is_being_looked_up).map(|it| it.due).min()
    }

    fn live_brokers(&self) -> impl Iterator<Item = &Known> {
        self.incarnations.values().filter(|it| it.block.is_none())
    }
}

/// What is known of an entry's hosts so far. Their names are looked up again at once.
fn resolve_anew(
    now: Moment,
    entry: &RosterEntry,
    names: &mut BTreeMap<String, Name>,
) -> BTreeMap<String, Vec<IpAddr>> {
    let mut resolve = |host: &String| match host.parse::<IpAddr>() {
        Ok(ip) => vec![ip.to_canonical()],
        Err(_) => {
            let name = names.entry(host.clone()).or_default();
            (name.due, name.pause) = (now, Duration::ZERO);
            name.ips.clone()
        }
    };
    entry.listeners.iter().map(|(_, it)| (it.host.clone(), resolve(&it.host))).collect()
}

impl Known {
    fn addresses(&self) -> impl Iterator<Item = SocketAddr> {
        self.entry.listeners.iter().flat_map(|(_, endpoint)| {
            self.resolved[&endpoint.host].iter().map(|&ip| SocketAddr::new(ip, endpoint.port))
        })
    }
}
