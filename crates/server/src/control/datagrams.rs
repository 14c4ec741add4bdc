//! The peer port's UDP side.
//!
//! Anybody can fill a socket's buffer, and the kernel would then drop the pings by which this broker is known to live. So
//! the port has two sockets, and the kernel gives the second only the letters that name this process's session.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::os::fd::AsRawFd;

use bytes::Bytes;
use mio::net::UdpSocket;
use mio::{Interest, Registry};
use shoal_base::Moment;
use shoal_node::ControlInput;
use socket2::{Domain, SockRef, Socket, Type};

use crate::events::Source;
use crate::peer::{Opened, ReplayWindow};

const MAX_DATAGRAM_BYTES: usize = 2048;
/// From each socket. A flood must not keep the loop from its other sockets, nor make the answer to a ping late.
const DATAGRAMS_A_TURN: [usize; 2] = [64, 1024];
/// Room for a word from every broker at once. It costs memory only while in use.
const RECEIVE_BUFFER_BYTES: usize = 4 << 20;

pub struct Datagrams {
    /// For anybody, and for acquaintances.
    sockets: [UdpSocket; 2],
    readable: [bool; 2],
    replay_window: ReplayWindow,
    /// The watermark that the kernel has been told.
    sorted_by: Option<(u32, u64)>,
}

impl Datagrams {
    pub fn new(registry: &Registry, first: UdpSocket, replay_window: ReplayWindow) -> io::Result<Self> {
        // The first was bound without this option, so no other broker has the port, and none can take it.
        SockRef::from(&first).set_reuse_port(true)?;
        let address = first.local_addr()?;
        let second = Socket::new(Domain::for_address(address), Type::DGRAM.nonblocking(), None)?;
        second.set_reuse_port(true)?;
        second.bind(&address.into())?;
        let mut sockets = [first, UdpSocket::from_std(second.into())];
        for socket in &mut sockets {
            // Some systems refuse what Linux would cap, and their default will do.
            _ = SockRef::from(&*socket).set_recv_buffer_size(RECEIVE_BUFFER_BYTES);
            registry.register(socket, Source::Datagrams.token(0), Interest::READABLE)?;
        }
        Ok(Self { sockets, readable: [false; 2], replay_window, sorted_by: None })
    }

    pub fn note(&mut self) {
        self.readable = [true; 2];
    }

    pub fn read(&mut self, now: Moment, inputs: &mut Vec<ControlInput>) {
        let watermark = self.replay_window.watermark();
        if self.sorted_by.replace(watermark) != Some(watermark)
            && let Err(error) = sort_by(&self.sockets[0], watermark)
        {
            tracing::warn!("a flood of the peer port can crowd out the peers' datagrams: {error}");
        }
        let mut datagram = [0; MAX_DATAGRAM_BYTES];
        for which in [1, 0] {
            for _ in 0..DATAGRAMS_A_TURN[which] {
                if !self.readable[which] {
                    break;
                }
                match self.sockets[which].recv_from(&mut datagram) {
                    Ok((length, from)) => match self.replay_window.open(now, from, &datagram[..length]) {
                        Opened::Payload(payload) => inputs.push(ControlInput::Datagram(payload)),
                        Opened::Send(to, answer) => self.post(to, &answer),
                        Opened::Nothing => {}
                    },
                    Err(error) => self.readable[which] = error.kind() != ErrorKind::WouldBlock,
                }
            }
        }
    }

    pub fn send(&mut self, now: Moment, to: SocketAddr, payload: Bytes) {
        let letter = self.replay_window.close(now, to, payload);
        self.post(to, &letter);
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.readable.contains(&true).then_some(Moment::START)
    }

    fn post(&self, to: SocketAddr, datagram: &[u8]) {
        if let Err(error) = self.sockets[0].send_to(datagram, to) {
            tracing::debug!("dropped a datagram for {to}: {error}");
        }
    }
}

/// Gives the kernel a classic BPF program that picks the port's second socket for datagrams with the watermark, and the
/// first for all others. A load beyond the end of a datagram picks the first too.
fn sort_by(socket: &UdpSocket, (offset, watermark): (u32, u64)) -> io::Result<()> {
    use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_LD, BPF_RET, BPF_W};
    let step = |code: u32, k, skip_if_not| libc::sock_filter { code: code as u16, jt: 0, jf: skip_if_not, k };
    let mut steps = [
        step(BPF_LD | BPF_W | BPF_ABS, offset, 0),
        step(BPF_JMP | BPF_JEQ, (watermark >> 32) as u32, 3),
        step(BPF_LD | BPF_W | BPF_ABS, offset + 4, 0),
        step(BPF_JMP | BPF_JEQ, watermark as u32, 1),
        step(BPF_RET, 1, 0),
        step(BPF_RET, 0, 0),
    ];
    let program = libc::sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
    let (option, size) = (libc::SO_ATTACH_REUSEPORT_CBPF, size_of_val(&program) as libc::socklen_t);
    // SAFETY: this option takes a `sock_fprog`, and the kernel copies the steps before the call returns.
    let status = unsafe {
        libc::setsockopt(socket.as_raw_fd(), libc::SOL_SOCKET, option, (&raw const program).cast(), size)
    };
    if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
