//! Lists and closes the TCP connections of one network namespace, with sock_diag(7). The owner of one that is closed gets `ECONNABORTED`.

use std::net::SocketAddr;
use std::time::Duration;
use std::{fs, io};

use netlink_packet_core::NLM_F_DUMP;
use netlink_packet_sock_diag::inet::nlas::Nla;
use netlink_packet_sock_diag::inet::{ExtensionFlags, InetRequest, InetResponse, SocketId, StateFlags};
use netlink_packet_sock_diag::message::SockDiagDestroy;
use netlink_packet_sock_diag::{AF_INET, AF_INET6, IPPROTO_TCP, SockDiagMessage, TCP_ESTABLISHED};
use netlink_sys::protocols::NETLINK_SOCK_DIAG;
use rustix::io::Errno;
use shoal_base::Moment;
use shoal_netlink::Netlink;

/// Where `tcpi_last_data_recv` lies in `struct tcp_info`. The struct's length depends on the kernel, so it is not parsed whole.
const LAST_DATA_RECEIVED_AT: usize = 52;

pub struct Sockets(Netlink);

/// How many TCP sockets of each family a namespace has. Listing a family takes a millisecond or more even if it has none,
/// because the kernel walks one table for the whole machine.
#[derive(Clone, Copy)]
pub struct Census {
    ipv4: usize,
    ipv6: usize,
}

impl Census {
    /// Of this thread's namespace. A family whose count cannot be read is taken to have one.
    pub fn take() -> Self {
        let count = |file, label| {
            let text = fs::read_to_string(format!("/proc/thread-self/net/{file}")).ok()?;
            text.split_once(label)?.1.split_whitespace().next()?.parse().ok()
        };
        Self {
            ipv4: count("sockstat", "TCP: inuse").unwrap_or(1),
            ipv6: count("sockstat6", "TCP6: inuse").unwrap_or(1),
        }
    }

    pub fn total(self) -> usize {
        self.ipv4 + self.ipv6
    }
}

pub struct Connection {
    pub local: SocketAddr,
    pub peer: SocketAddr,
    /// Since it opened or last received data. `None` if it has yet to open.
    silent_for: Option<Duration>,
    family: u8,
    /// It holds the socket's cookie, so it can never name a later socket with the same ports.
    id: SocketId,
}

impl Sockets {
    pub fn open() -> io::Result<Self> {
        Netlink::open(NETLINK_SOCK_DIAG).map(Self)
    }

    /// Asks the kernel to close a socket that cannot exist.
    pub fn check_support(&self) -> io::Result<()> {
        self.list(Census { ipv4: 1, ipv6: 1 }, Some(1))?;
        self.destroy(AF_INET, SocketId::new_v4()).map(drop)
    }

    /// The connections that are open or opening, to `port` or to any. Java's are of the IPv6 family even when their peer is IPv4.
    pub fn list(&self, census: Census, port: Option<u16>) -> io::Result<Vec<Connection>> {
        let mut connections = Vec::new();
        let families =
            [(AF_INET, SocketId::new_v4(), census.ipv4), (AF_INET6, SocketId::new_v6(), census.ipv6)];
        for (family, any, _) in families.into_iter().filter(|&(.., count)| count > 0) {
            let request = request(family, SocketId { destination_port: port.unwrap_or(0), ..any });
            for answer in self.0.ask(request, NLM_F_DUMP)? {
                if let SockDiagMessage::InetResponse(socket) = answer {
                    connections.push(Connection::of(&socket));
                }
            }
        }
        Ok(connections)
    }

    /// Says whether the connection was still there.
    pub fn close(&self, connection: &Connection) -> io::Result<bool> {
        self.destroy(connection.family, connection.id.clone())
    }

    fn destroy(&self, family: u8, id: SocketId) -> io::Result<bool> {
        match self.0.ask::<SockDiagMessage>(SockDiagDestroy::new(request(family, id)), 0) {
            Err(why) if matches!(Errno::from_io_error(&why), Some(Errno::NOENT | Errno::STALE)) => Ok(false),
            outcome => outcome.map(|_| true),
        }
    }
}

fn request(family: u8, socket_id: SocketId) -> SockDiagMessage {
    let (extensions, states) = (ExtensionFlags::INFO, StateFlags::ESTABLISHED | StateFlags::SYN_SENT);
    SockDiagMessage::InetRequest(InetRequest { family, protocol: IPPROTO_TCP, extensions, states, socket_id })
}

impl Connection {
    fn of(socket: &InetResponse) -> Self {
        let (family, id) = (socket.header.family, socket.header.socket_id.clone());
        let silent_ms = socket.nlas.iter().find_map(|attribute| match attribute {
            Nla::TcpInfo(info) => {
                info.get(LAST_DATA_RECEIVED_AT..)?.first_chunk().copied().map(u32::from_ne_bytes)
            }
            _ => None,
        });
        let is_open = socket.header.state == TCP_ESTABLISHED;
        Self {
            local: SocketAddr::new(id.source_address.to_canonical(), id.source_port),
            peer: SocketAddr::new(id.destination_address.to_canonical(), id.destination_port),
            silent_for: is_open.then(|| Duration::from_millis(silent_ms.unwrap_or(0).into())),
            family,
            id,
        }
    }

    pub fn heard_at(&self, listed_at: Moment) -> Option<Moment> {
        self.silent_for.map(|silent_for| crate::decide::before(listed_at, silent_for))
    }
}
