//! The peer port's UDP side.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;

use bytes::Bytes;
use mio::net::UdpSocket;
use mio::{Interest, Registry};
use shoal_base::Moment;
use shoal_node::ControlInput;
use socket2::SockRef;

use crate::events::Source;
use crate::peer::{Opened, Postmarks};

const MAX_DATAGRAM_BYTES: usize = 2048;
/// A flood must not keep the loop from its other sockets.
const DATAGRAMS_A_TURN: usize = 1024;
/// Room for a word from every broker at once. It costs memory only while in use.
const RECEIVE_BUFFER_BYTES: usize = 4 << 20;

pub struct Datagrams {
    socket: UdpSocket,
    postmarks: Postmarks,
    readable: bool,
}

impl Datagrams {
    pub fn new(registry: &Registry, mut socket: UdpSocket, postmarks: Postmarks) -> io::Result<Self> {
        // Some systems refuse what Linux would cap, and their default will do.
        _ = SockRef::from(&socket).set_recv_buffer_size(RECEIVE_BUFFER_BYTES);
        registry.register(&mut socket, Source::Datagrams.token(0), Interest::READABLE)?;
        Ok(Self { socket, postmarks, readable: false })
    }

    pub fn note(&mut self) {
        self.readable = true;
    }

    pub fn read(&mut self, now: Moment, inputs: &mut Vec<ControlInput>) {
        let mut datagram = [0; MAX_DATAGRAM_BYTES];
        for _ in 0..DATAGRAMS_A_TURN {
            if !self.readable {
                break;
            }
            match self.socket.recv_from(&mut datagram) {
                Ok((length, from)) => match self.postmarks.open(now, from, &datagram[..length]) {
                    Opened::Payload(payload) => inputs.push(ControlInput::Datagram(payload)),
                    Opened::Send(to, answer) => self.post(to, &answer),
                    Opened::Nothing => {}
                },
                Err(error) => self.readable = error.kind() != ErrorKind::WouldBlock,
            }
        }
    }

    pub fn send(&mut self, now: Moment, to: SocketAddr, payload: Bytes) {
        let letter = self.postmarks.close(now, to, payload);
        self.post(to, &letter);
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.readable.then_some(Moment::START)
    }

    fn post(&self, to: SocketAddr, datagram: &[u8]) {
        if let Err(error) = self.socket.send_to(datagram, to) {
            tracing::debug!("dropped a datagram for {to}: {error}");
        }
    }
}
