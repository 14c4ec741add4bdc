//! TLS over a stream's socket. It reads and writes as much in one call as a plain stream would, and
//! holds back no more than one call's worth.

use std::cell::RefCell;
use std::io::{self, BufRead, ErrorKind, IoSlice, Write};

use bytes::{Buf, BytesMut};
use shoal_tls::rustls::Connection;

/// Rustls alone would ask the kernel for 4 KB at a time.
const MAX_READ_BYTES: usize = 256 << 10;
const LEAST_READ_BYTES: usize = 4 << 10;
const MAX_WRITE_BYTES: usize = 256 << 10;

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
    /// Decrypted, but more than the reader had room for.
    surplus: BytesMut,
    /// Encrypted, but more than the socket had room for.
    unwritten_bytes: usize,
    /// The other side has said goodbye, which the reader is told after all that came before.
    ended: bool,
}

impl Tls {
    pub fn new(mut session: Connection) -> Self {
        session.set_buffer_limit(Some(MAX_WRITE_BYTES));
        Self { session, surplus: BytesMut::new(), unwritten_bytes: 0, ended: false }
    }

    /// Whether `read` has something to say even if the socket has not.
    pub fn is_readable(&self) -> bool {
        !self.surplus.is_empty() || self.ended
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
            return Err(ErrorKind::UnexpectedEof.into());
        }
        let decrypted = CIPHERTEXT.with_borrow_mut(|ciphertext| {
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
        let mut filled = 0;
        while !ciphertext.is_empty() && !self.ended {
            self.session.read_tls(&mut ciphertext)?;
            let state = self.session.process_new_packets();
            self.ended = state.map_err(|why| io::Error::new(ErrorKind::InvalidData, why))?.peer_has_closed();
            let mut reader = self.session.reader();
            while let Ok(plain @ [_, ..]) = reader.fill_buf() {
                let (fits, surplus) = plain.split_at(plain.len().min(into.len() - filled));
                into[filled..][..fits.len()].copy_from_slice(fits);
                filled += fits.len();
                self.surplus.extend_from_slice(surplus);
                let count = plain.len();
                reader.consume(count);
            }
        }
        Ok(filled)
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
