//! Host names, which are looked up once, at the start. Where machines start together, a name may
//! appear only once its machine is up, so one that does not resolve is waited for.

use std::net::{SocketAddr, ToSocketAddrs};
use std::thread;
use std::time::Duration;

use shoal_metadata::Endpoint;

use crate::clock;
use crate::complaint::Complaint;

const RETRY_AFTER: Duration = Duration::from_millis(500);
const MEMBER_WAITS: Duration = Duration::from_secs(3);

pub fn resolve(endpoint: &Endpoint) -> SocketAddr {
    resolve_all(std::slice::from_ref(endpoint), || false)[0]
}

/// A dead machine's name may vanish with it, and that must not keep a member from restarting. Anyone
/// else needs the whole list, or it might found a cluster that the missing one would have known better of.
pub fn resolve_all(endpoints: &[Endpoint], is_member: impl FnOnce() -> bool) -> Vec<SocketAddr> {
    let (started, mut complaint, mut is_member) = (clock::moment(), Complaint::default(), Some(is_member));
    loop {
        let found: Vec<_> = endpoints.iter().map(look_up).collect();
        let addresses: Vec<_> = found.iter().flatten().copied().collect();
        let Some(missing) = found.iter().position(Option::is_none) else { return addresses };
        let host = &endpoints[missing].host;
        let could_go_on = !addresses.is_empty() && clock::moment() - started >= MEMBER_WAITS;
        if could_go_on && is_member.take().is_some_and(|ask| ask()) {
            tracing::warn!("the name {host} does not resolve; going on with the rest of --join");
            return addresses;
        }
        if complaint.is_due() {
            tracing::warn!("waiting for the name {host} to resolve; check its spelling if this goes on");
        }
        thread::sleep(RETRY_AFTER);
    }
}

/// Every broker must pick the same one of several addresses, and IPv4 sorts first.
fn look_up(Endpoint { host, port }: &Endpoint) -> Option<SocketAddr> {
    (host.as_str(), *port).to_socket_addrs().ok()?.min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_member_goes_on_without_a_name_that_is_gone() {
        // No resolver is asked about a name with a zero byte in it.
        let endpoints = ["gone\0", "localhost"].map(|host| Endpoint { host: host.into(), port: 9093 });
        assert_eq!(resolve_all(&endpoints, || true), [([127, 0, 0, 1], 9093).into()]);
    }
}
