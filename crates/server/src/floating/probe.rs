//! Finds out whether an address is in use, before a broker takes it for the first time.
//!
//! The probe is a TCP connect, to which most machines answer, if only with a refusal. On a segment it also makes the kernel
//! ask who has the address, by ARP or neighbour discovery, and even a machine whose firewall drops everything answers that.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr, TcpStream};
use std::time::Duration;

use netlink_packet_route::neighbour::{
    NeighbourAddress, NeighbourAttribute, NeighbourMessage, NeighbourState,
};
use netlink_packet_route::{AddressFamily, RouteNetlinkMessage};

use super::{assigned, is_on_this_machine, netlink};

/// A question may be lost, so it is asked more than once.
const TRIES: u32 = 3;
const PROBE_TIMEOUT: Duration = Duration::from_millis(150);

/// Fails with the evidence if the address is in use. `segment` is the interface that is on its subnet, if no hook moves it.
pub fn ensure_unused(address: SocketAddr, segment: Option<u32>) -> io::Result<()> {
    let ip = address.ip();
    if assigned::all()?.iter().any(|it| it.ip == ip && !it.stands_alone()) {
        return Err(io::Error::other("it is a fixed address of this machine"));
    }
    // An earlier run has left it here, and no question about it would leave the machine.
    if is_on_this_machine(ip) {
        return Ok(());
    }
    for _ in 0..TRIES {
        // The kernel would believe an old answer, and asks only once a second.
        if let Some(interface) = segment.filter(|&interface| !is_a_neighbour(ip, interface)) {
            _ = netlink::ask(RouteNetlinkMessage::DelNeighbour(message_about(ip, interface)), 0);
        }
        let answer = TcpStream::connect_timeout(&address, PROBE_TIMEOUT).map_err(|why| why.kind());
        if matches!(answer, Ok(_) | Err(ErrorKind::ConnectionRefused)) {
            return Err(io::Error::other("another machine answers there"));
        }
        if segment.is_some_and(|interface| is_a_neighbour(ip, interface)) {
            return Err(io::Error::other("another machine on the segment has it"));
        }
    }
    Ok(())
}

/// Whether the kernel has lately heard from a machine at this address, or has been told of one for good.
fn is_a_neighbour(ip: IpAddr, interface: u32) -> bool {
    let answers = netlink::ask(RouteNetlinkMessage::GetNeighbour(message_about(ip, interface)), 0);
    answers.unwrap_or_default().iter().any(|answer| {
        let RouteNetlinkMessage::NewNeighbour(entry) = answer else { return false };
        matches!(entry.header.state, NeighbourState::Reachable | NeighbourState::Permanent)
    })
}

fn message_about(ip: IpAddr, interface: u32) -> NeighbourMessage {
    let (family, address) = match ip {
        IpAddr::V4(ip) => (AddressFamily::Inet, NeighbourAddress::Inet(ip)),
        IpAddr::V6(ip) => (AddressFamily::Inet6, NeighbourAddress::Inet6(ip)),
    };
    let mut message = NeighbourMessage::default();
    (message.header.family, message.header.ifindex) = (family, interface);
    message.header.state = NeighbourState::None;
    message.attributes = vec![NeighbourAttribute::Destination(address)];
    message
}
