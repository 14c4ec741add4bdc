//! The records that the load writes. Each says who wrote it and when it was due, under a checksum.
//!
//! ```text
//! key:    rank of the key (4)
//! value:  checksum (4) | producer (4) | number (4) | due (8) | filler
//! ```
//!
//! A record's bytes follow from its [`Write`] and [`RecordId`], so a waiting one takes 16 bytes, whatever its size.

use std::fmt;
use std::sync::LazyLock;

use bytes::{Buf, BufMut};
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use shoal_base::crc32c;

use crate::context::Micros;

pub const LEAST_VALUE_BYTES: u32 = 20;
const KEY_BYTES: usize = 4;
const CHECKSUM_BYTES: usize = 4;

static FILLER: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let mut filler = vec![0; 1 << 16];
    SmallRng::seed_from_u64(0).fill_bytes(&mut filler);
    filler
});

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Write {
    pub due: Micros,
    pub key: u32,
    pub value_bytes: u32,
}

/// The `number`th record that one of a topic's producers sent to one partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct RecordId {
    pub producer: u32,
    pub number: u32,
}

impl RecordId {
    /// Stands for bytes that no producer of ours could have written there.
    pub const CORRUPT: Self = Self { producer: u32::MAX, number: u32::MAX };

    pub fn plus(self, records: u32) -> Self {
        Self { number: self.number + records, ..self }
    }
}

impl fmt::Display for RecordId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match *self {
            Self::CORRUPT => write!(f, "a corrupt record"),
            Self { producer, number } => write!(f, "record {number} of producer {producer}"),
        }
    }
}

/// Goes into the checksums of one partition's records, so that they are valid nowhere else.
#[derive(Clone, Copy)]
pub struct Seal(u32);

/// A record as a reader finds it.
pub struct Found {
    pub offset_delta: i64,
    pub id: RecordId,
    pub due: Micros,
}

impl Seal {
    pub fn new(topic: &str, partition: u32) -> Self {
        Self(crc32c(format!("{topic}/{partition}").as_bytes()))
    }

    /// The records of one batch, in Kafka's format 2.
    pub fn encode(self, first: RecordId, writes: &[Write]) -> Vec<u8> {
        let mut out = Vec::with_capacity(writes.iter().map(|write| write.value_bytes as usize + 24).sum());
        for (delta, write) in (0..).zip(writes) {
            let value_bytes = write.value_bytes as usize;
            let fixed = 4 + KEY_BYTES; // attributes, timestamp, key length, header count
            put_varint(
                &mut out,
                fixed + varint_size(delta as usize) + varint_size(value_bytes) + value_bytes,
            );
            out.put_slice(&[0, 0]);
            put_varint(&mut out, delta as usize);
            put_varint(&mut out, KEY_BYTES);
            out.put_u32(write.key);
            put_varint(&mut out, value_bytes);
            self.put_value(&mut out, first.plus(delta), write);
            out.put_u8(0);
        }
        out
    }

    fn put_value(self, out: &mut Vec<u8>, id: RecordId, write: &Write) {
        let (start, end) = (out.len(), out.len() + write.value_bytes as usize);
        out.put_u32(0);
        out.put_u32(id.producer);
        out.put_u32(id.number);
        out.put_u64(write.due);
        while out.len() < end {
            let filler = &FILLER[write.due as usize % (FILLER.len() / 2)..];
            out.put_slice(&filler[..filler.len().min(end - out.len())]);
        }
        let (checksum, covered) = out[start..].split_at_mut(CHECKSUM_BYTES);
        checksum.copy_from_slice(&self.checksum(write.key, covered).to_be_bytes());
    }

    /// Takes one record off the front of `records`. `None` if it is not one of this partition's, intact.
    pub fn decode(self, records: &mut &[u8]) -> Option<Found> {
        let mut record = take_sized(records)?;
        let _attributes = record.try_get_u8().ok()?;
        let _timestamp_delta = take_varint(&mut record)?;
        let offset_delta = take_varint(&mut record)?;
        let key = u32::from_be_bytes(take_sized(&mut record)?.try_into().ok()?);
        let mut value = take_sized(&mut record).filter(|value| value.len() >= LEAST_VALUE_BYTES as usize)?;
        if value.get_u32() != self.checksum(key, value) {
            return None;
        }
        let id = RecordId { producer: value.get_u32(), number: value.get_u32() };
        Some(Found { offset_delta, id, due: value.get_u64() })
    }

    fn checksum(self, key: u32, covered: &[u8]) -> u32 {
        crc32c(covered) ^ key ^ self.0
    }
}

fn varint_size(length: usize) -> usize {
    (length << 1 | 1).ilog2() as usize / 7 + 1
}

fn put_varint(out: &mut Vec<u8>, length: usize) {
    let mut zigzag = length << 1;
    while zigzag >= 0x80 {
        out.put_u8(zigzag as u8 | 0x80);
        zigzag >>= 7;
    }
    out.put_u8(zigzag as u8);
}

fn take_varint(bytes: &mut &[u8]) -> Option<i64> {
    let mut zigzag = 0;
    for shift in (0..64).step_by(7) {
        let byte = bytes.try_get_u8().ok()?;
        zigzag |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some((zigzag >> 1) as i64 ^ -((zigzag & 1) as i64));
        }
    }
    None
}

fn take_sized<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let size = usize::try_from(take_varint(bytes)?).ok()?;
    bytes.split_off(..size)
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIRST: RecordId = RecordId { producer: 3, number: 9 };

    #[test]
    fn records_of_any_size_read_back() {
        let seal = Seal::new("topic", 0);
        let sizes = (LEAST_VALUE_BYTES..200).chain([8191, 8192, 200_000]);
        let writes: Vec<_> =
            sizes.map(|size| Write { due: u64::from(size) * 77, key: 5, value_bytes: size }).collect();
        let encoded = seal.encode(FIRST, &writes);
        let mut rest = encoded.as_slice();
        for (delta, write) in (0..).zip(&writes) {
            let found = seal.decode(&mut rest).unwrap();
            assert_eq!(
                (found.offset_delta, found.id, found.due),
                (delta.into(), FIRST.plus(delta), write.due)
            );
        }
        assert!(rest.is_empty());
    }

    #[test]
    fn a_changed_key_or_value_or_another_partitions_record_is_corrupt() {
        let seal = Seal::new("topic", 0);
        let encoded = seal.encode(FIRST, &[Write { due: 1, key: 2, value_bytes: 40 }]);
        assert!(Seal::new("topic", 1).decode(&mut encoded.as_slice()).is_none());
        for at in 4..encoded.len() - 1 {
            let mut damaged = encoded.clone();
            damaged[at] ^= 4;
            assert!(seal.decode(&mut damaged.as_slice()).is_none(), "byte {at}");
        }
    }
}
