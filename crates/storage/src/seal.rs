//! Seals that a writer cannot make.
//!
//! A record's value may hold any bytes, and so a batch. A search past damage tells such a batch from a stored one only by its
//! seal: a keyed hash of the batch's header and of its position. Each file has a key of its own, which no client learns.

use std::fmt;

use serde::{Deserialize, Serialize};
use shoal_base::crc32c;
use siphasher::sip::SipHasher13;

/// The bytes of a seal.
pub const SEAL: usize = 8;
/// The bytes that a seal covers: a batch's header up to and including its own checksum, which covers the rest.
pub const SEALED: usize = 21;

/// What the keys of one run's files are drawn from.
#[derive(Clone, Copy, Default)]
pub struct Secret(pub [u64; 2]);

impl Secret {
    pub fn key_for(&self, file_number: u64) -> Key {
        let half = |half: u8| {
            let message = [&file_number.to_le_bytes()[..], &[half]].concat();
            u128::from(SipHasher13::new_with_keys(self.0[0], self.0[1]).hash(&message))
        };
        Key((half(0) | half(1) << 64).to_le_bytes())
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Key([u8; 16]);

impl Key {
    /// `position` is that of the seal, in its file.
    pub fn seal(&self, position: u64, header: &[u8]) -> u64 {
        let mut message = [0; 8 + SEALED];
        message[..8].copy_from_slice(&position.to_le_bytes());
        message[8..].copy_from_slice(&header[..SEALED]);
        SipHasher13::new_with_key(&self.0).hash(&message)
    }
}

/// The first bytes of a file with seals, or of a piece of one. They let it be read when no checkpoint names it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Preamble {
    pub key: Key,
    /// The position that the seals give to the byte behind the preamble.
    pub position: u64,
}

impl Preamble {
    pub const SIZE: usize = Self::MAGIC.len() + 16 + 8 + 4;
    /// Its fifth byte would make the first offset of an older segment negative.
    const MAGIC: &[u8] = b"SEAL\xff\x01";

    pub fn to_bytes(self) -> Vec<u8> {
        let fields = [Self::MAGIC, &self.key.0, &self.position.to_le_bytes()].concat();
        [&fields[..], &crc32c(&fields).to_le_bytes()].concat()
    }

    pub fn read(bytes: &[u8]) -> Option<Self> {
        let (key, rest) = bytes.strip_prefix(Self::MAGIC)?.split_first_chunk()?;
        let preamble = Self { key: Key(*key), position: u64::from_le_bytes(*rest.first_chunk()?) };
        bytes.starts_with(&preamble.to_bytes()).then_some(preamble)
    }
}

/// Logs and panics must not show a key or a secret.
impl fmt::Debug for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Key")
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Stored files depend on these bytes. The seal is also what `lab/cases/support/seals.py` computes by itself.
    #[test]
    fn a_seal_and_a_preamble_never_change() {
        let key = Key(std::array::from_fn(|at| at as u8));
        assert_eq!(key.seal(34, &[7; SEALED]), 0x0138_fe5c_1f84_b78e);
        let bytes = Preamble { key, position: 34 }.to_bytes();
        assert_eq!((bytes.len(), &bytes[..7], &bytes[22..24]), (34, &b"SEAL\xff\x01\0"[..], &[34, 0][..]));
    }

    #[test]
    fn a_preamble_with_any_flipped_bit_is_none() {
        let preamble = Preamble { key: Secret::default().key_for(1), position: 1 << 40 };
        assert_eq!(Preamble::read(&preamble.to_bytes()), Some(preamble));
        for bit in 0..Preamble::SIZE * 8 {
            let mut bytes = preamble.to_bytes();
            bytes[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(Preamble::read(&bytes), None);
        }
    }
}
