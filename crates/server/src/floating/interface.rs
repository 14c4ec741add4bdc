//! Floating addresses without a hook, for brokers that share one network segment.
//!
//! Each address is added with a lifetime, after which the kernel removes it. A broker that is killed or paused
//! therefore does not leave its machine answering for an address that has moved on.

use std::io::{self, ErrorKind};
use std::net::IpAddr;

use netlink_packet_core::{NLM_F_CREATE, NLM_F_DUMP, NLM_F_REPLACE};
use netlink_packet_route::address::{AddressAttribute, AddressHeaderFlags, AddressMessage, CacheInfo};
use netlink_packet_route::link::{LinkAttribute, LinkLayerType, LinkMessage};
use netlink_packet_route::{AddressFamily, RouteNetlinkMessage};
use shoal_node::{ADDRESS_LEASE, AddressAction, AddressJob};

use super::{Error, announce, netlink};

pub struct Interface {
    index: u32,
}

impl Interface {
    /// The interface whose network has the floating address, or else the one that has the address of `--listen`.
    pub fn find(floating: IpAddr, listen: IpAddr) -> Result<Self, Error> {
        // The kernel checks the right before it looks at the request, which here names no address.
        let probe = netlink::ask(RouteNetlinkMessage::DelAddress(message_about(floating, 0)), 0);
        if probe.is_err_and(|why| why.kind() == ErrorKind::PermissionDenied) {
            return Err(Error::MayNotAdd);
        }
        match announce::socket_for(floating) {
            Err(why) if why.kind() == ErrorKind::PermissionDenied => return Err(Error::MayNotAnnounce),
            outcome => _ = outcome?,
        }
        let known = addresses()?;
        let on_network = known.iter().filter(|it| it.ip != floating && it.network_has(floating));
        let best = on_network.max_by_key(|it| it.prefix).or_else(|| known.iter().find(|it| it.ip == listen));
        let interface = Self { index: best.ok_or(Error::NoInterface(floating))?.interface };
        interface.hardware_address()?.ok_or(Error::NoInterface(floating))?;
        Ok(interface)
    }

    pub fn run(&self, AddressJob { ip, action }: AddressJob) -> io::Result<()> {
        match action {
            AddressAction::Add => {
                self.lease(ip)?;
                let hardware = self.hardware_address()?.ok_or(ErrorKind::Unsupported)?;
                announce::send(ip, self.index, hardware)
            }
            AddressAction::Renew => self.lease(ip),
            AddressAction::Remove => {
                match netlink::ask(RouteNetlinkMessage::DelAddress(message_about(ip, self.index)), 0) {
                    Err(why) if why.kind() != ErrorKind::AddrNotAvailable => Err(why),
                    _ => Ok(()),
                }
            }
        }
    }

    fn lease(&self, ip: IpAddr) -> io::Result<()> {
        // It is never preferred, so that no connection from this machine takes it as its source.
        let mut lifetime = CacheInfo::default();
        lifetime.ifa_valid = ADDRESS_LEASE.as_secs() as u32;
        let mut message = message_about(ip, self.index);
        message.attributes.push(AddressAttribute::CacheInfo(lifetime));
        // Looking for a duplicate would take a second, and may find the broker that this one replaces.
        message.header.flags.set(AddressHeaderFlags::Nodad, ip.is_ipv6());
        netlink::ask(RouteNetlinkMessage::NewAddress(message), NLM_F_CREATE | NLM_F_REPLACE).map(drop)
    }

    /// `None` unless it is an Ethernet interface. It is read each time, since a bond may change it.
    fn hardware_address(&self) -> io::Result<Option<[u8; 6]>> {
        let mut question = LinkMessage::default();
        question.header.index = self.index;
        let answer = netlink::ask(RouteNetlinkMessage::GetLink(question), 0)?.pop();
        let Some(RouteNetlinkMessage::NewLink(link)) = answer else { return Ok(None) };
        let address = link.attributes.into_iter().find_map(|attribute| match attribute {
            LinkAttribute::Address(bytes) => bytes.try_into().ok(),
            _ => None,
        });
        Ok(address.filter(|_| link.header.link_layer_type == LinkLayerType::Ether))
    }
}

/// The address stands alone, as a /32 or a /128, so that it changes none of the machine's routes.
fn message_about(ip: IpAddr, interface: u32) -> AddressMessage {
    let mut message = AddressMessage::default();
    (message.header.family, message.header.prefix_len) = match ip {
        IpAddr::V4(_) => (AddressFamily::Inet, 32),
        IpAddr::V6(_) => (AddressFamily::Inet6, 128),
    };
    message.header.index = interface;
    message.attributes = vec![AddressAttribute::Local(ip), AddressAttribute::Address(ip)];
    message
}

struct Assigned {
    ip: IpAddr,
    prefix: u8,
    interface: u32,
}

impl Assigned {
    fn network_has(&self, other: IpAddr) -> bool {
        let common_bits = match (self.ip, other) {
            (IpAddr::V4(one), IpAddr::V4(other)) => (one.to_bits() ^ other.to_bits()).leading_zeros(),
            (IpAddr::V6(one), IpAddr::V6(other)) => (one.to_bits() ^ other.to_bits()).leading_zeros(),
            _ => return false,
        };
        common_bits >= self.prefix.into()
    }
}

fn addresses() -> io::Result<Vec<Assigned>> {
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
