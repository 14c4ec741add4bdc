//! Where a connection really leads if this machine translates its peer's address, as kube-proxy does a Service's.

use std::net::SocketAddr;

use netlink_packet_netfilter::conntrack::{
    ConntrackAttribute, ConntrackMessage, IPTuple, ProtoTuple, Protocol, Tuple,
};
use netlink_packet_netfilter::{
    NetfilterHeader, NetfilterMessage, NetfilterMessageInner, NetfilterProtoFamily,
};
use netlink_sys::protocols::NETLINK_NETFILTER;
use shoal_netlink::Netlink;

use super::sockets::Connection;

/// The source of the connection's replies. `None` if the agent's own namespace does not track it, or tracks nothing.
pub fn real_peer(connection: &Connection) -> Option<SocketAddr> {
    let (from, to) = (connection.local, connection.peer);
    let original = ConntrackAttribute::CtaTupleOrig(vec![
        Tuple::Ip(vec![IPTuple::SourceAddress(from.ip()), IPTuple::DestinationAddress(to.ip())]),
        Tuple::Proto(vec![
            ProtoTuple::Protocol(Protocol::Tcp),
            ProtoTuple::SourcePort(from.port()),
            ProtoTuple::DestinationPort(to.port()),
        ]),
    ]);
    let family = if to.is_ipv4() { NetfilterProtoFamily::IPv4 } else { NetfilterProtoFamily::IPv6 };
    let request =
        NetfilterMessage::new(NetfilterHeader::new(family, 0, 0), ConntrackMessage::Get(vec![original]));
    let answer: NetfilterMessage = Netlink::open(NETLINK_NETFILTER).ok()?.ask(request, 0).ok()?.pop()?;
    let NetfilterMessageInner::Conntrack(ConntrackMessage::New(attributes)) = answer.inner else {
        return None;
    };
    let reply = attributes.into_iter().find_map(|attribute| match attribute {
        ConntrackAttribute::CtaTupleReply(parts) => Some(parts),
        _ => None,
    })?;
    let (mut ip, mut port) = (None, None);
    for part in reply {
        match part {
            Tuple::Ip(fields) => {
                ip = fields
                    .iter()
                    .find_map(|it| if let IPTuple::SourceAddress(ip) = it { Some(*ip) } else { None });
            }
            Tuple::Proto(fields) => {
                port = fields
                    .iter()
                    .find_map(|it| if let ProtoTuple::SourcePort(port) = it { Some(*port) } else { None });
            }
            _ => {}
        }
    }
    Some(SocketAddr::new(ip?, port?))
}
