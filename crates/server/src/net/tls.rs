//! TLS over a stream's socket. It reads and writes as much in one call as a plain stream would, and
//! holds back no more than one call's worth.

use std::cell::RefCell;
use std::io::{self, BufRead, ErrorKind, IoSlice, Write};
use std::mem;
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use shoal_tls::rustls::{self, Connection};

use crate::clock;

/// Rustls alone would ask the kernel for 4 KB at a time.
const MAX_READ_BYTES: usize = 256 << 10;
const LEAST_READ_BYTES: usize = 4 << 10;
const MAX_WRITE_BYTES: usize = 256 << 10;
/// An honest read takes a fraction of this. One that is full of requests for new keys would take a hundred times as long.
const TIME_TO_DECRYPT: Duration = Duration::from_millis(1);

thread_local! {
    static CIPHERTEXT: RefCell<Box<[u8]>> = RefCell::new(vec![0; MAX_READ_BYTES].into());
}

/// A socket that never blocks: zero means nothing for now.
pub trait Wire {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize>;
    fn write(&mut self, pieces: &[IoSlice<'_>]) -> usize;
    fn is_writable(&self) -> bool;
}

pub struct Tls {
    pub session: Connection,
    /// Read, but more than there was time to decrypt.
    undecrypted: Bytes,
    /// Decrypted, but more than the reader had room for.
    surplus: BytesMut,
    /// Encrypted, but more than the socket had room for.
    unwritten_bytes: usize,
    /// The other side has said goodbye or the session has failed, which the reader is told after all that came before.
    ended: bool,
    failure: Option<rustls::Error>,
}

impl Tls {
    pub fn new(mut session: Connection) -> Self {
        session.set_buffer_limit(Some(MAX_WRITE_BYTES));
        Self {
            session,
            undecrypted: Bytes::new(),
            surplus: BytesMut::new(),
            unwritten_bytes: 0,
            ended: false,
            failure: None,
        }
    }

    /// Whether `read` has something to say even if the socket has not.
    pub fn is_readable(&self) -> bool {
        self.unread_bytes() > 0 || self.ended
    }

    pub fn unread_bytes(&self) -> usize {
        self.surplus.len() + self.undecrypted.len()
    }

    pub fn unwritten_bytes(&self) -> usize {
        self.unwritten_bytes
    }

    /// Reads the socket at most once, which may bring too little to decrypt.
    pub fn read(&mut self, wire: &mut impl Wire, into: &mut [u8]) -> io::Result<usize> {
        if !self.surplus.is_empty() && !into.is_empty() {
            let count = self.surplus.len().min(into.len());
            self.surplus.copy_to_slice(&mut into[..count]);
            if self.surplus.is_empty() {
                self.surplus = BytesMut::new();
            }
            return Ok(count);
        }
        if self.ended {
            return Err(self.failure().unwrap_or(ErrorKind::UnexpectedEof.into()));
        }
        let decrypted = CIPHERTEXT.with_borrow_mut(|ciphertext| {
            if !self.undecrypted.is_empty() {
                let earlier = mem::take(&mut self.undecrypted);
                return self.decrypt(&earlier, into);
            }
            let count = wire.read(&mut ciphertext[..into.len().clamp(LEAST_READ_BYTES, MAX_READ_BYTES)])?;
            self.decrypt(&ciphertext[..count], into)
        });
        // The handshake's next message, or an alert that says what was wrong.
        self.flush(wire);
        decrypted
    }

    /// Takes nothing while earlier bytes wait, so that a slow reader holds back its writer.
    pub fn write(&mut self, wire: &mut impl Wire, pieces: &[IoSlice<'_>]) -> usize {
        self.flush(wire);
        if !wire.is_writable() {
            return 0;
        }
        let taken = self.session.writer().write_vectored(pieces).expect("it only writes to memory");
        self.flush(wire);
        taken
    }

    pub fn flush(&mut self, wire: &mut impl Wire) {
        while self.session.wants_write() && wire.is_writable() {
            self.session.write_tls(&mut Sink(wire)).expect("a wire's failures show when it is read");
        }
        self.unwritten_bytes = match self.session.wants_write() {
            true => self.session.process_new_packets().map_or(0, |state| state.tls_bytes_to_write()),
            false => 0,
        };
    }

    fn decrypt(&mut self, mut ciphertext: &[u8], into: &mut [u8]) -> io::Result<usize> {
        // A short read is always finished, since a handshake does not come back for the rest.
        let until = (ciphertext.len() > LEAST_READ_BYTES).then(|| clock::moment() + TIME_TO_DECRYPT);
        let mut filled = 0;
        while !ciphertext.is_empty() && !self.ended {
            self.session.read_tls(&mut ciphertext)?;
            let state = self.session.process_new_packets();
            self.ended = state.as_ref().map_or(true, |state| state.peer_has_closed());
            self.failure = state.err();
            let mut reader = self.session.reader();
            while let Ok(plain @ [_, ..]) = reader.fill_buf() {
                let (fits, surplus) = plain.split_at(plain.len().min(into.len() - filled));
                into[filled..][..fits.len()].copy_from_slice(fits);
                filled += fits.len();
                self.surplus.extend_from_slice(surplus);
                let count = plain.len();
                reader.consume(count);
            }
            if until.is_some_and(|until| clock::moment() > until) {
                self.undecrypted = Bytes::copy_from_slice(ciphertext);
                break;
            }
        }
        self.failure().filter(|_| filled == 0 && self.surplus.is_empty()).map_or(Ok(filled), Err)
    }

    fn failure(&self) -> Option<io::Error> {
        self.failure.clone().map(|why| io::Error::new(ErrorKind::InvalidData, why))
    }
}

struct Sink<'a, W>(&'a mut W);

impl<W: Wire> Write for Sink<'_, W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    fn write_vectored(&mut self, pieces: &[IoSlice<'_>]) -> io::Result<usize> {
        Ok(self.0.write(pieces))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;
    use std::io::Read;
    use std::sync::Arc;

    use shoal_tls::rustls::{ClientConnection, ServerConnection};
    use shoal_tls::{Callers, Identity};

    use super::*;

    /// What is written to it is read from it.
    impl Wire for VecDeque<u8> {
        fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
            self.make_contiguous();
            Read::read(self, into)
        }

        fn write(&mut self, pieces: &[IoSlice<'_>]) -> usize {
            self.write_vectored(pieces).unwrap()
        }

        fn is_writable(&self) -> bool {
            true
        }
    }

    /// A client and a broker that have shaken hands.
    fn sessions() -> (Tls, Tls) {
        let made = rcgen::generate_simple_self_signed(["broker".to_owned()]).unwrap();
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, made.cert.pem() + &made.signing_key.serialize_pem()).unwrap();
        let identity = Identity::read(file.path(), file.path()).unwrap();
        let client = Arc::new(shoal_tls::for_client(Some(file.path()), None).unwrap());
        let broker = Arc::new(shoal_tls::for_client_port(&identity, Callers::Anyone));
        let mut client =
            Tls::new(ClientConnection::new(client, "broker".try_into().unwrap()).unwrap().into());
        let (mut broker, mut wire) =
            (Tls::new(ServerConnection::new(broker).unwrap().into()), VecDeque::new());
        client.flush(&mut wire);
        while broker.session.is_handshaking() {
            broker.read(&mut wire, &mut []).unwrap();
            client.read(&mut wire, &mut []).unwrap();
        }
        (client, broker)
    }

    #[test]
    fn a_failure_is_told_after_all_that_was_decrypted_before_it() {
        for room in [100, MAX_READ_BYTES] {
            let ((mut client, mut broker), mut wire) = (sessions(), VecDeque::new());
            assert_eq!(client.write(&mut wire, &[IoSlice::new(&[7; 20_000])]), 20_000);
            wire.extend([0xff; 30]);
            let (mut scratch, mut received) = (vec![0; room], Vec::new());
            let failure = (0..1000).find_map(|_| {
                let count = broker.read(&mut wire, &mut scratch);
                assert!(broker.is_readable() || !wire.is_empty(), "nobody would come back for the failure");
                count.map(|count| received.extend_from_slice(&scratch[..count])).err()
            });
            assert_eq!((received.len(), failure.unwrap().kind()), (20_000, ErrorKind::InvalidData));
        }
    }

    #[test]
    fn a_read_that_is_full_of_key_updates_is_decrypted_in_parts() {
        let ((mut client, mut broker), mut wire) = (sessions(), VecDeque::new());
        let sent = Vec::from_iter(0..=u8::MAX);
        for &byte in &sent {
            (0..30).for_each(|_| client.session.refresh_traffic_keys().unwrap());
            assert_eq!(client.write(&mut wire, &[IoSlice::new(&[byte])]), 1);
        }
        let (mut scratch, mut parts) = (vec![0; MAX_READ_BYTES], Vec::new());
        while parts.is_empty() || broker.is_readable() {
            let count = broker.read(&mut wire, &mut scratch).unwrap();
            parts.push(scratch[..count].to_vec());
        }
        assert!(parts.len() > 1);
        assert_eq!(parts.concat(), sent);
    }
}
