//! Tells a segment's hosts and routers that an address is now at this machine. Without that they would go on
//! sending to the last holder until their neighbour caches expire, which takes longer than a client's time-out.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddrV6};

use socket2::{Domain, Protocol, SockAddr, SockAddrStorage, Socket, Type};

const ALL_NODES: Ipv6Addr = Ipv6Addr::new(0xff02, 0, 0, 0, 0, 0, 0, 1);

/// Both kinds need CAP_NET_RAW.
pub fn socket_for(ip: IpAddr) -> io::Result<Socket> {
    let socket = match ip {
        IpAddr::V4(_) => Socket::new(Domain::PACKET, Type::DGRAM, None)?,
        IpAddr::V6(_) => Socket::new(Domain::IPV6, Type::RAW, Some(Protocol::ICMPV6))?,
    };
    socket.set_nonblocking(true)?;
    Ok(socket)
}

pub fn send(ip: IpAddr, interface: u32, hardware: [u8; 6]) -> io::Result<()> {
    let socket = socket_for(ip)?;
    match ip {
        IpAddr::V4(ip) => socket.send_to(&gratuitous_arp(ip, hardware), &arp_broadcast(interface))?,
        IpAddr::V6(ip) => {
            socket.bind(&SocketAddrV6::new(ip, 0, 0, interface).into())?;
            // Receivers drop an advertisement with any other limit, since it may have passed a router.
            socket.set_multicast_hops_v6(255)?;
            socket.set_multicast_loop_v6(false)?;
            let everyone = SocketAddrV6::new(ALL_NODES, 0, 0, interface);
            socket.send_to(&neighbour_advertisement(ip, hardware), &everyone.into())?
        }
    };
    Ok(())
}

/// An ARP announcement, as in RFC 5227: a request whose sender and target are both the address.
fn gratuitous_arp(ip: Ipv4Addr, hardware: [u8; 6]) -> Vec<u8> {
    const ETHERNET_IPV4_REQUEST: [u8; 8] = [0, 1, 8, 0, 6, 4, 0, 1];
    [&ETHERNET_IPV4_REQUEST[..], &hardware, &ip.octets(), &[0; 6], &ip.octets()].concat()
}

/// An unsolicited advertisement, as in RFC 4861, section 7.2.6. The kernel fills in the checksum.
fn neighbour_advertisement(ip: Ipv6Addr, hardware: [u8; 6]) -> Vec<u8> {
    const ADVERTISEMENT_THAT_OVERRIDES: [u8; 8] = [136, 0, 0, 0, 0x20, 0, 0, 0];
    const TARGET_HARDWARE_ADDRESS: [u8; 2] = [2, 1];
    [&ADVERTISEMENT_THAT_OVERRIDES[..], &ip.octets(), &TARGET_HARDWARE_ADDRESS, &hardware].concat()
}

fn arp_broadcast(interface: u32) -> SockAddr {
    let mut storage = SockAddrStorage::zeroed();
    // SAFETY: `sockaddr_ll` is one of this platform's socket addresses, and all zeros is a valid one.
    let address = unsafe { storage.view_as::<libc::sockaddr_ll>() };
    address.sll_family = libc::AF_PACKET as u16;
    address.sll_protocol = (libc::ETH_P_ARP as u16).to_be();
    address.sll_ifindex = interface as i32;
    address.sll_halen = 6;
    address.sll_addr[..6].fill(0xff);
    // SAFETY: the storage holds an address of the family and the length that are given.
    unsafe { SockAddr::new(storage, size_of::<libc::sockaddr_ll>() as u32) }
}
