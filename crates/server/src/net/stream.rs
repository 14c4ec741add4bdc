//! A byte stream that remembers what the kernel last said of it, and so makes no call in vain.
//!
//! Nothing above this type touches a connected socket, or need know whether it is encrypted.

use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::net::{Shutdown, SocketAddr};
use std::os::fd::AsRawFd;
use std::time::Duration;

use bytes::BytesMut;
use mio::event::Event;
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use shoal_node::Keepalive;
use shoal_tls::rustls::Connection;
use socket2::{SockRef, TcpKeepalive};

use super::tls::{Tls, Wire};

/// Longer than any stall that a broker outlasts without being fenced.
const CLOSED_WINDOW_PATIENCE: Duration = Duration::from_secs(15);
/// Since the answer to the one before it.
const PROBE_OVERDUE_MS: u32 = 1500;

// Places in `struct tcp_info`, in words.
const SINCE_DATA_MS: usize = 13;
const SINCE_ACKNOWLEDGEMENT_MS: usize = 14;
const ROUND_TRIP_US: usize = 17;
const UNSENT_BYTES: usize = 36;
const SEND_WINDOW: usize = 57;

pub struct Stream {
    socket: Socket,
    tls: Option<Box<Tls>>,
    /// Zero leaves it to the kernel.
    patience: Duration,
    had_closed_window: bool,
}

struct Socket {
    tcp: TcpStream,
    readable: bool,
    writable: bool,
    /// The other side will send no more, though some of what it sent may be unread.
    hung_up: bool,
    broken: bool,
    is_shut: bool,
}

/// What an event said of a socket.
#[derive(Clone, Copy, Default)]
pub struct Readiness {
    readable: bool,
    writable: bool,
    hung_up: bool,
}

impl From<&Event> for Readiness {
    fn from(event: &Event) -> Self {
        let hung_up = event.is_read_closed() || event.is_error();
        Self { readable: event.is_readable(), writable: event.is_writable(), hung_up }
    }
}

impl Stream {
    pub(super) fn accepted(tcp: TcpStream) -> Self {
        Self {
            socket: Socket {
                tcp,
                readable: false,
                writable: true,
                hung_up: false,
                broken: false,
                is_shut: false,
            },
            tls: None,
            patience: Duration::ZERO,
            had_closed_window: false,
        }
    }

    /// Starts to connect. Ask `connected` after the first event.
    pub fn dial(to: SocketAddr) -> io::Result<Self> {
        Ok(Self::accepted(TcpStream::connect(to)?))
    }

    pub fn connected(&self) -> io::Result<()> {
        if let Some(error) = self.socket.tcp.take_error()? {
            return Err(error);
        }
        // Dialling a free port of one's own machine now and then connects a socket to itself.
        if self.socket.tcp.peer_addr()? == self.socket.tcp.local_addr()? {
            self.reset_on_close();
            return Err(ErrorKind::ConnectionRefused.into());
        }
        Ok(())
    }

    /// Sends without delay, and breaks two minutes after the other machine has vanished, if it is idle.
    pub fn tune(&self) -> io::Result<()> {
        self.socket.tcp.set_nodelay(true)?;
        self.keep_alive(Keepalive::Rarely)
    }

    pub fn keep_alive(&self, how: Keepalive) -> io::Result<()> {
        let (first, then, count) = match how {
            Keepalive::Rarely => (60, 10, 6),
            Keepalive::Often => (1, 1, 120),
            Keepalive::Strictly => (1, 1, 2),
        };
        // While an answer is unacknowledged, the kernel repeats that in place of any probe.
        let strictly = Duration::from_secs(first + then * u64::from(count));
        self.set_user_timeout(if how == Keepalive::Strictly { strictly } else { self.patience })?;
        let probes = TcpKeepalive::new().with_time(Duration::from_secs(first)).with_retries(count);
        SockRef::from(&self.socket.tcp).set_tcp_keepalive(&probes.with_interval(Duration::from_secs(then)))
    }

    /// For one that is probed often.
    pub fn is_out_of_reach(&self) -> bool {
        self.info([SINCE_DATA_MS, SINCE_ACKNOWLEDGEMENT_MS, ROUND_TRIP_US]).is_some_and(
            |[data, acknowledgement, round_trip]| {
                data.min(acknowledgement) > PROBE_OVERDUE_MS + round_trip / 1000
            },
        )
    }

    /// Has the acknowledgement of what comes next wait for our answer, and share its packet.
    pub fn delay_acknowledgements(&self) {
        #[cfg(target_os = "linux")]
        let _ = SockRef::from(&self.socket.tcp).set_tcp_quickack(false);
    }

    pub fn is_tuned(&self) -> bool {
        self.socket.tcp.nodelay().unwrap_or(true)
    }

    /// Breaks once the other machine has acknowledged nothing for this long, instead of retrying ever more rarely for a
    /// quarter of an hour. Linux counts the time of a closed window too, so the owner must [mind](Self::mind_window) that.
    pub fn give_up_after(&mut self, patience: Duration) -> io::Result<()> {
        self.patience = patience;
        if self.had_closed_window { Ok(()) } else { self.set_user_timeout(patience) }
    }

    /// Gives a process that does not read, on a machine that does answer, longer than a silent machine.
    pub fn mind_window(&mut self) {
        let is_closed = self.is_window_closed();
        if std::mem::replace(&mut self.had_closed_window, is_closed) != is_closed {
            _ = self.set_user_timeout(if is_closed { CLOSED_WINDOW_PATIENCE } else { self.patience });
        }
    }

    fn set_user_timeout(&self, timeout: Duration) -> io::Result<()> {
        #[cfg(target_os = "linux")]
        SockRef::from(&self.socket.tcp).set_tcp_user_timeout(Some(timeout))?;
        Ok(())
    }

    /// What the kernel has taken, and has yet to send for the first time.
    pub fn unsent_bytes(&self) -> usize {
        self.info([UNSENT_BYTES]).map_or(0, |[bytes]| bytes as usize)
    }

    fn is_window_closed(&self) -> bool {
        self.info([SEND_WINDOW]) == Some([0])
    }

    /// These words of `struct tcp_info`, if the kernel has them.
    #[cfg(target_os = "linux")]
    fn info<const N: usize>(&self, words: [usize; N]) -> Option<[u32; N]> {
        let mut info = [0u32; SEND_WINDOW + 1];
        let (fd, mut size) = (self.socket.tcp.as_raw_fd(), size_of_val(&info) as libc::socklen_t);
        // SAFETY: the kernel writes no more than `size` bytes.
        let status = unsafe {
            libc::getsockopt(fd, libc::IPPROTO_TCP, libc::TCP_INFO, info.as_mut_ptr().cast(), &raw mut size)
        };
        (status == 0 && words.iter().all(|&word| word < size as usize / 4))
            .then(|| words.map(|word| info[word]))
    }

    #[cfg(not(target_os = "linux"))]
    fn info<const N: usize>(&self, _: [usize; N]) -> Option<[u32; N]> {
        None
    }

    /// A reset leaves nothing behind in either kernel, where a close holds a port for a minute.
    pub fn reset_on_close(&self) {
        _ = SockRef::from(&self.socket.tcp).set_linger(Some(Duration::ZERO));
    }

    /// Later writes are dropped. Linux keeps what has arrived even if reading is shut, and answers any more with a reset.
    pub fn shut(&mut self, how: Shutdown) {
        _ = self.socket.tcp.shutdown(how);
        self.socket.is_shut = true;
    }

    /// Once for both directions: events are edge-triggered, so the interest never has to change.
    pub fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        registry.register(&mut self.socket.tcp, token, Interest::READABLE | Interest::WRITABLE)
    }

    pub fn deregister(&mut self, registry: &Registry) -> io::Result<()> {
        registry.deregister(&mut self.socket.tcp)
    }

    pub fn note(&mut self, readiness: impl Into<Readiness>) {
        let Readiness { readable, writable, hung_up } = readiness.into();
        self.socket.hung_up |= hung_up;
        self.socket.readable |= readable || hung_up;
        self.socket.writable |= writable;
    }

    pub fn is_readable(&self) -> bool {
        self.socket.readable || self.tls.as_ref().is_some_and(|tls| tls.is_readable())
    }

    pub fn is_writable(&self) -> bool {
        self.socket.writable
    }

    pub fn has_hung_up(&self) -> bool {
        self.socket.hung_up
    }

    pub fn is_broken(&self) -> bool {
        self.socket.broken
    }

    /// Whether the other kernel has acknowledged all that ours has taken.
    pub fn is_acknowledged(&self) -> bool {
        let mut bytes: libc::c_int = 0;
        // SAFETY: this request writes one integer.
        let status = unsafe { libc::ioctl(self.socket.tcp.as_raw_fd(), libc::TIOCOUTQ, &raw mut bytes) };
        status == 0 && bytes == 0 && !self.socket.hung_up
    }

    /// Zero means nothing for now. The end of the stream is an error.
    pub fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        match &mut self.tls {
            None => self.socket.read(into),
            Some(tls) => tls.read(&mut self.socket, into),
        }
    }

    /// As [`Self::read`], onto the end of a buffer that has room for `scratch.len()` bytes. Only TLS goes by way of `scratch`.
    pub fn append_to(&mut self, buffer: &mut BytesMut, scratch: &mut [u8]) -> io::Result<usize> {
        if self.tls.is_some() {
            return self.read(scratch).inspect(|&count| buffer.extend_from_slice(&scratch[..count]));
        }
        let room = &mut buffer.spare_capacity_mut()[..scratch.len()];
        let count = self.socket.read_with(room.len(), |tcp| Ok(rustix::io::read(tcp, room)?.0.len()))?;
        // SAFETY: the kernel has written so many bytes behind the buffer's end.
        unsafe { buffer.set_len(buffer.len() + count) };
        Ok(count)
    }

    /// How much was taken. A failure shows in `read`, after whatever had already arrived.
    pub fn write(&mut self, pieces: &[IoSlice<'_>]) -> usize {
        match &mut self.tls {
            None => self.socket.write(pieces),
            Some(tls) => tls.write(&mut self.socket, pieces),
        }
    }

    /// What the kernel gave and `read` has not, which only TLS leaves.
    pub fn unread_bytes(&self) -> usize {
        self.tls.as_ref().map_or(0, |tls| tls.unread_bytes())
    }

    /// What `write` took and the kernel has not, which only TLS leaves.
    pub fn unwritten_bytes(&self) -> usize {
        self.tls.as_ref().map_or(0, |tls| tls.unwritten_bytes())
    }

    pub fn flush(&mut self) {
        if let Some(tls) = &mut self.tls {
            tls.flush(&mut self.socket);
        }
    }

    /// All that follows is encrypted, once `shake_hands` has said so.
    pub fn start_tls(&mut self, session: Connection) {
        self.tls = Some(Box::new(Tls::new(session)));
    }

    pub fn tls(&self) -> Option<&Connection> {
        self.tls.as_ref().map(|tls| &tls.session)
    }

    /// Goes as far as it can without waiting, and says whether that was to the end.
    pub fn shake_hands(&mut self) -> io::Result<bool> {
        let Some(tls) = &mut self.tls else { return Ok(true) };
        tls.flush(&mut self.socket);
        while tls.session.is_handshaking() && self.socket.readable {
            tls.read(&mut self.socket, &mut [])?;
        }
        Ok(!tls.session.is_handshaking())
    }
}

impl Socket {
    /// `read` asks the kernel for so many bytes.
    fn read_with(
        &mut self,
        wanted: usize,
        read: impl FnOnce(&mut TcpStream) -> io::Result<usize>,
    ) -> io::Result<usize> {
        if !self.readable {
            return Ok(0);
        }
        match read(&mut self.tcp) {
            Ok(0) => Err(ErrorKind::UnexpectedEof.into()),
            Ok(count) => {
                // A short read emptied the socket, and more bytes will bring a new event.
                // An end that is already there will not.
                self.readable = count == wanted || self.hung_up;
                Ok(count)
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock && !self.broken => {
                self.readable = false;
                Ok(0)
            }
            Err(error) => Err(error),
        }
    }
}

impl Wire for Socket {
    fn is_writable(&self) -> bool {
        self.writable
    }

    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        self.read_with(into.len(), |tcp| tcp.read(into))
    }

    fn write(&mut self, pieces: &[IoSlice<'_>]) -> usize {
        let result = match pieces {
            _ if self.is_shut => Ok(pieces.iter().map(|piece| piece.len()).sum()),
            [only] => self.tcp.write(only),
            _ => self.tcp.write_vectored(pieces),
        };
        let count = result.unwrap_or_else(|error| {
            if error.kind() != ErrorKind::WouldBlock {
                (self.broken, self.hung_up, self.readable) = (true, true, true);
            }
            0
        });
        self.writable = count == pieces.iter().map(|piece| piece.len()).sum::<usize>();
        count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reader_that_stalls_is_not_taken_for_a_silent_machine() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let [(mut minded, _reader), (unminded, _other)] = [(); 2].map(|()| {
            let mut stream = Stream::dial(listener.local_addr().unwrap()).unwrap();
            let reader = listener.accept().unwrap();
            stream.give_up_after(Duration::from_secs(1)).unwrap();
            while stream.write(&[IoSlice::new(&[0; 1 << 16])]) > 0 {}
            (stream, reader)
        });
        for _ in 0..40 {
            minded.mind_window();
            std::thread::sleep(Duration::from_millis(100));
        }
        assert_eq!(unminded.connected().unwrap_err().kind(), ErrorKind::TimedOut);
        minded.connected().unwrap();
    }
}
