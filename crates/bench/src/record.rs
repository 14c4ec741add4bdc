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
use rand::{RngExt, SeedableRng};
use shoal_base::crc32c;

use crate::clock::Micros;

pub const LEAST_VALUE_BYTES: u32 = 20;
const CHECKSUM_BYTES: usize = 4;

/// Random words from a small vocabulary, so that it compresses as text does.
static FILLER: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let words = ["truck ", "depot ", "pallet ", "route ", "customs ", "invoice ", "fuel ", "arrived "];
    let mut random = SmallRng::seed_from_u64(0);
    let field = |_| format!("{}{}, ", words[random.random_range(..words.len())], random.random::<u16>());
    (0..5_000).map(field).collect::<String>().into_bytes()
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

impl Seal {
    pub fn new(topic: &str, partition: u32) -> Self {
        Self(crc32c(format!("{topic}/{partition}").as_bytes()))
    }

    /// Replaces `value` with that of a record.
    pub fn make_value(self, id: RecordId, write: &Write, value: &mut Vec<u8>) {
        let size = write.value_bytes as usize;
        value.clear();
        value.reserve(size);
        value.put_u32(0);
        value.put_u32(id.producer);
        value.put_u32(id.number);
        value.put_u64(write.due);
        while value.len() < size {
            let filler = &FILLER[write.due as usize % (FILLER.len() / 2)..];
            value.put_slice(&filler[..filler.len().min(size - value.len())]);
        }
        let (checksum, covered) = value.split_at_mut(CHECKSUM_BYTES);
        checksum.copy_from_slice(&self.checksum(write.key, covered).to_be_bytes());
    }

    /// Who wrote a record and when it was due, if it is intact and of this partition.
    pub fn open(self, key: Option<&[u8]>, value: Option<&[u8]>) -> Option<(RecordId, Micros)> {
        let key = u32::from_be_bytes(key?.try_into().ok()?);
        let mut value = value.filter(|value| value.len() >= LEAST_VALUE_BYTES as usize)?;
        let intact = value.get_u32() == self.checksum(key, value);
        intact.then(|| (RecordId { producer: value.get_u32(), number: value.get_u32() }, value.get_u64()))
    }

    fn checksum(self, key: u32, covered: &[u8]) -> u32 {
        crc32c(covered) ^ key ^ self.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ID: RecordId = RecordId { producer: 3, number: 9 };
    const KEY: Option<&[u8]> = Some(&[0, 0, 0, 5]);

    fn value(seal: Seal, value_bytes: u32) -> Vec<u8> {
        let mut value = Vec::new();
        seal.make_value(ID, &Write { due: 77, key: 5, value_bytes }, &mut value);
        value
    }

    #[test]
    fn records_of_any_size_read_back() {
        let seal = Seal::new("topic", 0);
        for size in [LEAST_VALUE_BYTES, 200, 200_000] {
            let value = value(seal, size);
            assert_eq!((value.len(), seal.open(KEY, Some(&value))), (size as usize, Some((ID, 77))));
        }
    }

    #[test]
    fn a_changed_key_or_value_or_another_partitions_record_does_not_open() {
        let seal = Seal::new("topic", 0);
        let value = value(seal, 40);
        assert_eq!(Seal::new("topic", 1).open(KEY, Some(&value)), None);
        assert_eq!(seal.open(Some(&[0, 0, 0, 6]), Some(&value)), None);
        for at in 0..value.len() {
            let mut damaged = value.clone();
            damaged[at] ^= 4;
            assert_eq!(seal.open(KEY, Some(&damaged)), None);
            assert_eq!(seal.open(KEY, Some(&value[..at])), None);
        }
    }
}
