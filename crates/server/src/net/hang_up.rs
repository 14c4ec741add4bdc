//! Hangs up on the clients of a data thread that is stuck, from another thread.
//!
//! The sockets are found among the process's open files, so the data thread shares nothing and pays nothing for this.
//! None is closed under it. Each is only shut for writing, which tells the client to go elsewhere.

use std::net::{Shutdown, SocketAddr};
use std::os::fd::{FromRawFd, RawFd};
use std::{fs, io};

use socket2::{Socket, Type};

/// `ports` are where the broker takes clients. Those who still wait to be accepted there are turned away too.
pub fn hang_up(ports: &[SocketAddr]) -> io::Result<()> {
    let is_for_clients = |socket: &Socket| {
        let is_at = |local: SocketAddr, port: &SocketAddr| {
            local.port() == port.port() && (port.ip().is_unspecified() || local.ip() == port.ip())
        };
        let local = socket.local_addr().ok().and_then(|address| address.as_socket());
        local.is_some_and(|local| ports.iter().any(|port| is_at(local, port)))
            && socket.r#type().is_ok_and(|kind| kind == Type::STREAM)
    };
    let is_socket = |entry: &fs::DirEntry| {
        fs::read_link(entry.path()).is_ok_and(|target| target.to_string_lossy().starts_with("socket:"))
    };
    let sockets = fs::read_dir("/proc/self/fd")?.flatten().filter(is_socket);
    let numbers = Vec::from_iter(sockets.filter_map(|entry| entry.file_name().to_str()?.parse().ok()));
    for socket in numbers.into_iter().filter_map(duplicate).filter(is_for_clients) {
        if socket.is_listener().unwrap_or(true) {
            // The port never blocks. The bound is for clients that come back as fast as they are turned away.
            (0..1 << 16).map_while(|_| socket.accept().ok()).for_each(drop);
        } else {
            _ = socket.shutdown(Shutdown::Write);
        }
    }
    Ok(())
}

/// The number may have been closed and used again by now, so only the duplicate can say what it is.
fn duplicate(number: RawFd) -> Option<Socket> {
    // SAFETY: the call touches no memory of ours, and fails if the number is not open.
    let copy = unsafe { libc::fcntl(number, libc::F_DUPFD_CLOEXEC, 0) };
    // SAFETY: the copy is open, and nobody else knows of it.
    (copy >= 0).then(|| unsafe { Socket::from_raw_fd(copy) })
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn only_the_clients_of_these_ports_are_hung_up_on_and_the_port_stays_open() {
        let [port, other] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let connect = |port: &TcpListener| TcpStream::connect(port.local_addr().unwrap()).unwrap();
        let (mut client, mut served) = (connect(&port), port.accept().unwrap().0);
        let (mut peer, mut link) = (connect(&other), other.accept().unwrap().0);
        client.write_all(b"x").unwrap();
        port.set_nonblocking(true).unwrap();
        hang_up(&[port.local_addr().unwrap()]).unwrap();

        assert_eq!((client.read(&mut [0]).unwrap(), served.read(&mut [0]).unwrap()), (0, 1));
        link.write_all(b"x").unwrap();
        assert_eq!(peer.read(&mut [0]).unwrap(), 1);
        connect(&port);
    }
}
