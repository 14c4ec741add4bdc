//! Ports, which are claimed at the start and may begin to take connections later.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::time::Duration;

use mio::net::TcpListener;
use mio::{Interest, Registry};
use shoal_base::Moment;
use socket2::{Domain, Socket, Type};

use super::Stream;
use crate::events::Source;
use crate::log_throttle::LogThrottle;

/// A crowd of newcomers must not hold up those who are already connected.
pub const ACCEPTS_A_TURN: usize = 64;
const RETRY_AFTER: Duration = Duration::from_millis(50);

/// Bound, but still refusing connections.
pub struct Port {
    socket: Socket,
    pub address: SocketAddr,
    is_floating: bool,
}

impl Port {
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        Self::bind_socket(Socket::new(Domain::for_address(address), Type::STREAM, None)?, address)
    }

    /// For an address that comes and goes. The port takes connections whenever the machine has it.
    pub fn bind_absent(address: SocketAddr) -> io::Result<Self> {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        socket.set_freebind_v4(true)?; // Linux has one such option for both families.
        Ok(Self { is_floating: true, ..Self::bind_socket(socket, address)? })
    }

    fn bind_socket(socket: Socket, address: SocketAddr) -> io::Result<Self> {
        socket.set_reuse_address(true)?;
        socket.set_nonblocking(true)?;
        socket.bind(&address.into())?;
        let address = socket.local_addr()?.as_socket().expect("it is an internet socket");
        Ok(Self { socket, address, is_floating: false })
    }

    /// A second handle to the same port.
    pub fn try_clone(&self) -> io::Result<Self> {
        Ok(Self { socket: self.socket.try_clone()?, ..*self })
    }

    /// From now on the kernel queues connections, until a [`Listener`] takes them. It may be called again.
    pub fn open(&self) -> io::Result<()> {
        // The kernel lowers this to its limit. A stalled broker looks alive only while there is room.
        self.socket.listen(i32::MAX)?;
        // Nobody could tickle a newcomer yet, so the kernel is to acknowledge its bytes with their answer, or else after 40 ms.
        // If the machine dies first, the client sends them again, and the address holder resets it. Connections inherit the option.
        if self.is_floating {
            self.socket.set_tcp_quickack(false)?;
        }
        Ok(())
    }

    /// One connection then fills the kernel's queue.
    #[cfg(test)]
    pub fn shorten_queue(&self) {
        self.socket.listen(0).unwrap();
    }

    pub fn is_open(&self) -> bool {
        self.socket.is_listener().unwrap_or(false)
    }

    pub fn listen(self, registry: &Registry) -> io::Result<Listener> {
        self.open()?;
        let mut socket = TcpListener::from_std(self.socket.into());
        registry.register(&mut socket, Source::Listener.token(0), Interest::READABLE)?;
        Ok(Listener { socket, due: None, failure: LogThrottle::default() })
    }
}

pub struct Listener {
    socket: TcpListener,
    due: Option<Moment>,
    failure: LogThrottle,
}

impl Listener {
    pub fn note(&mut self) {
        self.due = Some(Moment::START);
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.due
    }

    pub fn accept(&mut self, now: Moment) -> Vec<(Stream, SocketAddr)> {
        let mut accepted = Vec::new();
        while self.due.is_some_and(|due| due <= now) && accepted.len() < ACCEPTS_A_TURN {
            match self.socket.accept() {
                Ok((socket, from)) => accepted.push((Stream::accepted(socket), from)),
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.due = None,
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => {}
                Err(error) => {
                    // Out of files, most likely. Those still queued will cause no new event.
                    self.due = Some(now + RETRY_AFTER);
                    if self.failure.is_due() {
                        tracing::warn!("cannot accept a connection: {error}");
                    }
                }
            }
        }
        accepted
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpStream;

    use super::*;

    #[test]
    fn a_newcomers_bytes_are_not_acknowledged_at_once_at_a_floating_address() {
        let port = Port::bind_absent(([127, 0, 0, 1], 0).into()).unwrap();
        port.try_clone().unwrap().open().unwrap();
        let _client = TcpStream::connect(port.address).unwrap();
        port.socket.set_nonblocking(false).unwrap();
        assert!(!port.socket.accept().unwrap().0.tcp_quickack().unwrap());
    }
}
