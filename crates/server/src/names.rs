//! Host names. Where machines start together, a name may appear only once its machine is up, so one that does not
//! resolve is waited for. A broker's own are looked up once. Those of `--join` are looked up for as long as it runs,
//! since a machine that is replaced often keeps its name and not its address.

use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::time::Duration;
use std::{io, thread};

use shoal_metadata::Endpoint;
use shoal_node::ControlInput;
use shoal_node::quorum::JoinList;

use crate::clock;
use crate::events::Mailbox;
use crate::log_throttle::LogThrottle;
use crate::mail::ControlMail;

const LOOK_UP_EVERY: Duration = Duration::from_secs(2);
const RETRY_AFTER: Duration = Duration::from_millis(500);
/// A dead machine's name may vanish with it, so after this long a broker starts with the names that it has.
const WAIT_FOR_ALL: Duration = Duration::from_secs(3);

pub fn resolve(endpoint: &Endpoint) -> SocketAddr {
    let mut log_throttle = LogThrottle::default();
    loop {
        match look_up(endpoint) {
            Some(address) => return address,
            None => wait_for(&endpoint.host, &mut log_throttle),
        }
    }
}

pub struct JoinNames {
    /// Each with the last address that it had, so that a resolver that fails takes nothing away.
    entries: Vec<(Endpoint, Option<SocketAddr>)>,
    advertised: SocketAddr,
    own_port: u16,
}

impl JoinNames {
    /// Returns once some name has an address, or without any for a member, whose folder knows its peers.
    /// The quorum founds no cluster until all have one.
    pub fn resolve(
        join: Vec<Endpoint>,
        advertised: SocketAddr,
        own_port: u16,
        is_member: impl FnOnce() -> bool,
    ) -> Self {
        let mut is_member = Some(is_member);
        let mut names =
            Self { entries: join.into_iter().map(|it| (it, None)).collect(), advertised, own_port };
        let (started, mut log_throttle) = (clock::moment(), LogThrottle::default());
        loop {
            names.refresh(look_up);
            let JoinList { addresses, unresolved } = names.list();
            let Some(host) = unresolved.first() else { return names };
            if clock::moment() - started >= WAIT_FOR_ALL
                && (!addresses.is_empty() || is_member.take().is_some_and(|ask| ask()))
            {
                tracing::warn!("the name {host} does not resolve; going on with the rest of --join");
                return names;
            }
            wait_for(host, &mut log_throttle);
        }
    }

    pub fn has_names(&self) -> bool {
        self.entries.iter().any(|(endpoint, _)| is_name(endpoint))
    }

    pub fn list(&self) -> JoinList {
        let unresolved = self.entries.iter().filter(|(_, address)| address.is_none());
        JoinList {
            addresses: self.entries.iter().filter_map(|(_, address)| *address).collect(),
            unresolved: unresolved.map(|(endpoint, _)| endpoint.host.clone()).collect(),
        }
    }

    /// Tells the control thread of each change. A resolver may block, so this has a thread of its own.
    pub fn watch(mut self, control: Mailbox<ControlMail>) -> io::Result<()> {
        let watch = move || {
            loop {
                thread::sleep(LOOK_UP_EVERY);
                let before = self.list();
                self.refresh(look_up);
                if self.list() != before {
                    tracing::info!(addresses = ?self.list().addresses, "the names of --join have changed");
                    control.send(ControlMail::Input(ControlInput::JoinList(self.list())));
                }
            }
        };
        thread::Builder::new().name("names".into()).spawn(watch).map(drop)
    }

    fn refresh(&mut self, look_up: impl Fn(&Endpoint) -> Option<SocketAddr>) {
        let Self { entries, advertised, own_port } = self;
        for (endpoint, address) in entries {
            let Some(found) = look_up(endpoint) else { continue };
            // Debian gives a machine's own name a loopback address, where other machines find the advertised one.
            let is_ours =
                found.ip().is_loopback() && found.port() == *own_port && !advertised.ip().is_loopback();
            *address = Some(if is_ours { *advertised } else { found });
        }
    }
}

fn is_name(endpoint: &Endpoint) -> bool {
    endpoint.host != "localhost" && endpoint.host.parse::<IpAddr>().is_err()
}

fn wait_for(host: &str, log_throttle: &mut LogThrottle) {
    if log_throttle.is_due() {
        tracing::warn!("waiting for the name {host} to resolve; check its spelling if this goes on");
    }
    thread::sleep(RETRY_AFTER);
}

/// Every broker must pick the same one of several addresses, and IPv4 sorts first.
pub fn look_up(Endpoint { host, port }: &Endpoint) -> Option<SocketAddr> {
    (host.as_str(), *port).to_socket_addrs().ok()?.min()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ip: [u8; 4]) -> SocketAddr {
        (ip, 9093).into()
    }

    fn endpoint(host: &str) -> Endpoint {
        Endpoint { host: host.into(), port: 9093 }
    }

    #[test]
    fn a_broker_goes_on_without_a_name_that_is_gone() {
        // No resolver is asked about a name with a zero byte in it.
        let names = JoinNames::resolve(
            ["gone\0", "localhost"].map(endpoint).into(),
            at([127, 0, 0, 2]),
            9093,
            || false,
        );
        assert_eq!(
            names.list(),
            JoinList { addresses: vec![at([127, 0, 0, 1])], unresolved: vec!["gone\0".into()] }
        );
    }

    #[test]
    fn a_member_goes_on_without_any_name() {
        let names = JoinNames::resolve(vec![endpoint("gone\0")], at([127, 0, 0, 2]), 9093, || true);
        assert!(names.list().addresses.is_empty());
    }

    #[test]
    fn a_name_follows_its_machine_and_keeps_its_last_address() {
        let advertised = at([10, 0, 0, 9]);
        let mut names = JoinNames { entries: vec![(endpoint("seed"), None)], advertised, own_port: 9093 };
        for (found, kept) in [
            (Some(at([10, 0, 0, 1])), at([10, 0, 0, 1])),
            (Some(at([10, 0, 0, 2])), at([10, 0, 0, 2])),
            (None, at([10, 0, 0, 2])),
            (Some(at([127, 0, 1, 1])), advertised),
        ] {
            names.refresh(|_| found);
            assert_eq!(names.list(), JoinList { addresses: vec![kept], unresolved: Vec::new() });
        }
    }
}
