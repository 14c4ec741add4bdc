//! The addresses that this machine has.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, UdpSocket};

use netlink_packet_core::NLM_F_DUMP;
use netlink_packet_route::RouteNetlinkMessage;
use netlink_packet_route::address::{AddressAttribute, AddressMessage};

use super::netlink;

/// Cheap enough to ask twice a second. A failure for another reason, such as a lack of descriptors, is not taken for a loss.
pub fn is_on_this_machine(ip: IpAddr) -> bool {
    // With `ip_nonlocal_bind` any address can be bound, but no route leads from it. Nothing is sent.
    let outcome = UdpSocket::bind((ip, 0)).and_then(|socket| socket.connect(socket.local_addr()?));
    !outcome
        .is_err_and(|why| matches!(why.kind(), ErrorKind::AddrNotAvailable | ErrorKind::NetworkUnreachable))
}

pub struct Assigned {
    pub ip: IpAddr,
    pub prefix: u8,
    pub interface: u32,
}

impl Assigned {
    /// Whether it brings no subnet with it, as a floating address does not.
    pub fn stands_alone(&self) -> bool {
        self.host_mask() == 0
    }

    /// Whether the other is in its subnet, and is not the address of the subnet itself or of its broadcasts.
    pub fn network_has_host(&self, other: IpAddr) -> bool {
        let (mask, host) = (self.host_mask(), bits(other) & self.host_mask());
        self.ip.is_ipv4() == other.is_ipv4()
            && bits(self.ip) | mask == bits(other) | mask
            && host != 0
            && host != mask
    }

    fn host_mask(&self) -> u128 {
        let all = if self.ip.is_ipv4() { u32::MAX.into() } else { u128::MAX };
        all.checked_shr(self.prefix.into()).unwrap_or(0)
    }
}

fn bits(ip: IpAddr) -> u128 {
    match ip {
        IpAddr::V4(ip) => ip.to_bits().into(),
        IpAddr::V6(ip) => ip.to_bits(),
    }
}

pub fn all() -> io::Result<Vec<Assigned>> {
    let answers = netlink::ask(RouteNetlinkMessage::GetAddress(AddressMessage::default()), NLM_F_DUMP)?;
    let assigned = answers.into_iter().filter_map(|answer| {
        let RouteNetlinkMessage::NewAddress(message) = answer else { return None };
        let ip = message.attributes.iter().find_map(|attribute| match attribute {
            AddressAttribute::Address(ip) => Some(*ip),
            _ => None,
        })?;
        Some(Assigned { ip, prefix: message.header.prefix_len, interface: message.header.index })
    });
    Ok(assigned.collect())
}
