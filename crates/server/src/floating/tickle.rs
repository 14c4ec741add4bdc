//! Sends tickles: packets that make a client's kernel speak on a connection whose other end is gone.
//!
//! A tickle is a SYN-ACK with arbitrary sequence numbers. TCP answers it with an ACK that bears the true ones (RFC 5961),
//! and the kernel that now has the address answers that with a reset which the client believes. A bare ACK would do the
//! same on an open network, but a Linux NAT drops one whose numbers are wrong, and lets a SYN-ACK through.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr};
use std::sync::Once;
use std::thread;
use std::time::Duration;

use shoal_base::Moment;
use socket2::{Domain, Protocol, Socket, Type};

use crate::clock;

const HEADER_BYTES: u8 = 20;
const SYN_ACK: u8 = 0x12;
const TCP: u8 = 6;
/// One round is spread evenly over this time. A Java client that loses two connections at the same moment takes the second loss
/// for a failed update of its metadata, and backs off for 100 ms or more. See journal/spread-tickles.md.
const SPREAD: Duration = Duration::from_millis(50);

/// `server` must be an address of this machine. It blocks until the last tickle has gone.
pub fn send(server: SocketAddr, clients: &[SocketAddr]) {
    static WARNED: Once = Once::new();
    match try_send(server, clients) {
        Ok(sent) => tracing::debug!("tickled {sent} of the {} former clients of {server}", clients.len()),
        Err(error) if error.kind() == ErrorKind::PermissionDenied => WARNED.call_once(|| {
            tracing::warn!(
                "some consumers of a dead broker will wait for their time-outs; give this broker CAP_NET_RAW"
            )
        }),
        Err(error) => tracing::warn!("cannot tickle the former clients of {server}: {error}"),
    }
}

fn try_send(server: SocketAddr, clients: &[SocketAddr]) -> io::Result<usize> {
    let (mut socket, mut sent) = (socket_at(server)?, 0);
    for (due, client) in schedule(clock::moment(), clients) {
        thread::sleep(due - clock::moment());
        let client = SocketAddr::new(client.ip().to_canonical(), client.port());
        let (segment, host) = (segment(server, client), SocketAddr::new(client.ip(), 0).into());
        let mut outcome = socket.send_to(&segment, &host);
        // Clients that died with their broker answer no ARP, and their packets hold the socket's buffer for seconds.
        // The living must not wait for that, so they get a new socket.
        if outcome.is_err() {
            socket = socket_at(server)?;
            outcome = socket.send_to(&segment, &host);
        }
        sent += usize::from(outcome.is_ok());
    }
    Ok(sent)
}

fn schedule(began: Moment, clients: &[SocketAddr]) -> impl Iterator<Item = (Moment, &SocketAddr)> {
    (0..).map(move |number| began + SPREAD * number / clients.len().max(1) as u32).zip(clients)
}

fn socket_at(server: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(server), Type::RAW.nonblocking(), Some(Protocol::TCP))?;
    socket.bind(&SocketAddr::new(server.ip(), 0).into())?;
    Ok(socket)
}

/// A TCP header without options, whose sequence and acknowledgement numbers are zero.
fn segment(from: SocketAddr, to: SocketAddr) -> [u8; HEADER_BYTES as usize] {
    let mut header = [0; HEADER_BYTES as usize];
    header[0..2].copy_from_slice(&from.port().to_be_bytes());
    header[2..4].copy_from_slice(&to.port().to_be_bytes());
    header[12] = (HEADER_BYTES / 4) << 4;
    header[13] = SYN_ACK;
    header[14..16].copy_from_slice(&u16::MAX.to_be_bytes());
    // The pseudo-headers of IPv4 and IPv6 differ only in order and in zeros, which do not change the sum.
    let covered = [&octets(from.ip())[..], &octets(to.ip()), &[0, TCP, 0, HEADER_BYTES], &header].concat();
    header[16..18].copy_from_slice(&checksum(&covered).to_be_bytes());
    header
}

fn octets(ip: IpAddr) -> Vec<u8> {
    match ip {
        IpAddr::V4(ip) => ip.octets().into(),
        IpAddr::V6(ip) => ip.octets().into(),
    }
}

/// The Internet checksum (RFC 1071) of an even number of bytes.
fn checksum(bytes: &[u8]) -> u16 {
    let words = bytes.chunks(2).map(|pair| u16::from_be_bytes([pair[0], pair[1]]));
    !words.fold(0, |sum: u16, word| {
        let (sum, carried) = sum.overflowing_add(word);
        sum + u16::from(carried)
    })
}
