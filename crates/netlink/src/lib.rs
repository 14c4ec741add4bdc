//! Requests to the kernel about its network, and the answers.

use std::io;

use netlink_packet_core::{
    NLM_F_ACK, NLM_F_REQUEST, NetlinkDeserializable, NetlinkHeader, NetlinkMessage, NetlinkPayload,
    NetlinkSerializable,
};
use netlink_sys::{Socket, SocketAddr};

/// A netlink socket. It stays in the network namespace in which it was opened, and keeps that namespace alive.
pub struct Netlink {
    socket: Socket,
    /// Unique among the namespace's open sockets of this protocol.
    pub port: u32,
}

impl Netlink {
    pub fn open(protocol: isize) -> io::Result<Self> {
        let mut socket = Socket::new(protocol)?;
        let port = socket.bind_auto()?.port_number();
        Ok(Self { socket, port })
    }

    pub fn ask<Answer: NetlinkDeserializable>(
        &self,
        request: impl NetlinkSerializable,
        flags: u16,
    ) -> io::Result<Vec<Answer>> {
        self.send([(request, NLM_F_ACK | flags)])?;
        let mut answers = Vec::new();
        while !self.receive(&mut answers)? {}
        Ok(answers)
    }

    /// Sends requests that have no answers in one datagram, as a transaction of nftables needs, and gives the first error.
    pub fn apply<Request: NetlinkSerializable + NetlinkDeserializable>(
        &self,
        requests: impl IntoIterator<Item = (Request, u16)>,
    ) -> io::Result<()> {
        self.send(requests)?;
        // The kernel has done the work by the time that `send` returns, so all its errors are queued.
        self.socket.set_non_blocking(true)?;
        let mut outcome = Ok(());
        loop {
            match self.receive(&mut Vec::<Request>::new()) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
                received => outcome = outcome.and(received.map(drop)),
            }
        }
        self.socket.set_non_blocking(false).and(outcome)
    }

    fn send(&self, requests: impl IntoIterator<Item = (impl NetlinkSerializable, u16)>) -> io::Result<()> {
        let mut bytes = Vec::new();
        for (request, flags) in requests {
            let mut message =
                NetlinkMessage::new(NetlinkHeader::default(), NetlinkPayload::InnerMessage(request));
            message.header.flags = NLM_F_REQUEST | flags;
            message.finalize();
            let start = bytes.len();
            bytes.resize(start + message.buffer_len().next_multiple_of(4), 0);
            message.serialize(&mut bytes[start..]);
        }
        self.socket.send_to(&bytes, &SocketAddr::new(0, 0), 0).map(drop)
    }

    /// Reads one datagram, and says whether it ends the answers.
    fn receive<Answer: NetlinkDeserializable>(&self, answers: &mut Vec<Answer>) -> io::Result<bool> {
        let (datagram, _) = self.socket.recv_from_full()?;
        let mut rest = datagram.as_slice();
        while !rest.is_empty() {
            let message = NetlinkMessage::<Answer>::deserialize(rest).map_err(io::Error::other)?;
            rest = rest.get((message.header.length as usize).next_multiple_of(4)..).unwrap_or_default();
            match message.payload {
                NetlinkPayload::InnerMessage(answer) => answers.push(answer),
                NetlinkPayload::Error(error) if error.code.is_some() => return Err(error.to_io()),
                NetlinkPayload::Done(done) if done.code < 0 => {
                    return Err(io::Error::from_raw_os_error(-done.code));
                }
                NetlinkPayload::Error(_) | NetlinkPayload::Done(_) => return Ok(true),
                _ => {}
            }
        }
        Ok(false)
    }
}
