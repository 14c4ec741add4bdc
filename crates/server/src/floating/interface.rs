//! Floating addresses without a hook, for brokers that share one network segment.
//!
//! Each address is added with a lifetime, after which the kernel removes it. A broker that is killed or paused
//! therefore does not leave its machine answering for an address that has moved on.

use std::io::{self, ErrorKind};
use std::net::IpAddr;

use netlink_packet_core::{NLM_F_CREATE, NLM_F_REPLACE};
use netlink_packet_route::address::{AddressAttribute, AddressHeaderFlags, AddressMessage, CacheInfo};
use netlink_packet_route::link::{LinkAttribute, LinkLayerType, LinkMessage};
use netlink_packet_route::{AddressFamily, RouteNetlinkMessage};
use shoal_node::ADDRESS_LEASE;

use super::{Error, announce, assigned, netlink};

/// The network of a broker's own floating address, on which those that it inherits are too.
pub struct Segment {
    own: IpAddr,
}

impl Segment {
    pub fn find(own: IpAddr) -> Result<Self, Error> {
        // The kernel checks the right before it looks at the request, which here names no address.
        let trial = netlink::ask(RouteNetlinkMessage::DelAddress(message_about(own, 0)), 0);
        if trial.is_err_and(|why| why.kind() == ErrorKind::PermissionDenied) {
            return Err(Error::MayNotAdd);
        }
        match announce::socket_for(own) {
            Err(why) if why.kind() == ErrorKind::PermissionDenied => return Err(Error::MayNotAnnounce),
            outcome => _ = outcome?,
        }
        let segment = Self { own };
        match segment.interface() {
            Err(why) if why.kind() == ErrorKind::NotFound => Err(Error::NoInterface(own)),
            outcome => Ok(outcome.map(|_| segment)?),
        }
    }

    pub fn add(&self, ip: IpAddr) -> io::Result<()> {
        let (index, hardware) = self.interface()?;
        lease(ip, index)?;
        announce::send(ip, index, hardware)
    }

    pub fn renew(&self, ip: IpAddr) -> io::Result<()> {
        lease(ip, self.interface()?.0)
    }

    pub fn remove(&self, ip: IpAddr) -> io::Result<()> {
        for ours in assigned::all()?.into_iter().filter(|it| it.ip == ip && it.stands_alone()) {
            match netlink::ask(RouteNetlinkMessage::DelAddress(message_about(ip, ours.interface)), 0) {
                Err(why) if why.kind() != ErrorKind::AddrNotAvailable => return Err(why),
                _ => {}
            }
        }
        Ok(())
    }

    /// Its index and its hardware address. They are looked up for each job, since a change of a bond or a VLAN makes the
    /// interface anew.
    pub fn interface(&self) -> io::Result<(u32, [u8; 6])> {
        let on_network = assigned::all()?.into_iter().filter(|it| it.network_has_host(self.own));
        if let Some(best) = on_network.max_by_key(|it| it.prefix)
            && let Some(hardware) = hardware_address(best.interface)?
        {
            return Ok((best.interface, hardware));
        }
        Err(io::Error::new(ErrorKind::NotFound, "no Ethernet interface is on its subnet"))
    }
}

fn lease(ip: IpAddr, interface: u32) -> io::Result<()> {
    // It is never preferred, so that no connection from this machine takes it as its source.
    let mut lifetime = CacheInfo::default();
    lifetime.ifa_valid = ADDRESS_LEASE.as_secs() as u32;
    let mut message = message_about(ip, interface);
    message.attributes.push(AddressAttribute::CacheInfo(lifetime));
    // Looking for a duplicate would take a second, and may find the broker that this one replaces.
    message.header.flags.set(AddressHeaderFlags::Nodad, ip.is_ipv6());
    netlink::ask(RouteNetlinkMessage::NewAddress(message), NLM_F_CREATE | NLM_F_REPLACE).map(drop)
}

/// `None` unless it is an Ethernet interface.
fn hardware_address(interface: u32) -> io::Result<Option<[u8; 6]>> {
    let mut question = LinkMessage::default();
    question.header.index = interface;
    let answer = netlink::ask(RouteNetlinkMessage::GetLink(question), 0)?.pop();
    let Some(RouteNetlinkMessage::NewLink(link)) = answer else { return Ok(None) };
    let address = link.attributes.into_iter().find_map(|attribute| match attribute {
        LinkAttribute::Address(bytes) => bytes.try_into().ok(),
        _ => None,
    });
    Ok(address.filter(|_| link.header.link_layer_type == LinkLayerType::Ether))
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
