//! What an object holds: batches as Kafka has them, and then an index. At cluster version 11 that ends with the object's *past*,
//! which is the last epoch entries of its log.
//!
//! The name has the index's checksum, and the index has those of the *blocks*, into which it divides the batches. So nothing
//! is served that differs from what was uploaded, even in the offset and the epoch, which a batch's own checksum leaves out.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shoal_base::{
    Batch, Batches, Offset, Packer, Threshold, crc32c, decode, decode_next, encode_onto, threshold,
};
use shoal_storage::{Aborted, History};

use crate::name::Name;

/// A block ends with the batch that reaches this size.
const BLOCK_BYTES: Threshold<usize> = threshold!("tier: bytes of a block", 256 << 10, 64);
/// A larger batch would leave too much of a pack unused.
const PACKED_BELOW: usize = 16 << 10;

pub struct Contents {
    pub pieces: Vec<Batches>,
    pub aborted: Vec<Aborted>,
    pub past: Option<History>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Index {
    pub blocks: Vec<Block>,
    /// All that may have batches in the object, wherever their markers are.
    pub aborted: Vec<Aborted>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Block {
    pub end: Offset,
    pub position: u64,
    pub bytes: u32,
    pub max_timestamp: i64,
    checksum: u32,
}

/// Returns the object, and completes its name.
pub fn seal(name: &mut Name, Contents { pieces, aborted, past }: Contents) -> Bytes {
    let mut object = Vec::with_capacity(name.bytes as usize + (8 << 10));
    let (mut index, mut position, mut max_timestamp) = (Index { blocks: Vec::new(), aborted }, 0, i64::MIN);
    for batch in pieces.into_iter().flat_map(Batches::split) {
        object.extend_from_slice(&batch);
        max_timestamp = max_timestamp.max(batch.header().max_timestamp());
        let (end, block) = (batch.header().end_offset(), &object[position..]);
        if block.len() >= BLOCK_BYTES.get() || end == name.end {
            let (bytes, checksum) = (block.len() as u32, crc32c(block));
            index.blocks.push(Block { end, position: position as u64, bytes, max_timestamp, checksum });
            (position, max_timestamp) = (object.len(), i64::MIN);
        }
    }
    assert_eq!((position, object.len()), (name.bytes as usize, position), "the name is of these batches");
    encode_onto(&mut object, &index);
    past.iter().for_each(|it| encode_onto(&mut object, it));
    (name.index_bytes, name.index_checksum) = ((object.len() - position) as u32, crc32c(&object[position..]));
    object.into()
}

/// Each block's end, with its batches unless it is corrupt. Without a sound index, the object is one corrupt block.
pub fn open(name: &Name, mut object: Bytes) -> impl Iterator<Item = (Offset, Option<Vec<Batches>>)> {
    let index = object.get(name.bytes as usize..).and_then(|it| Index::read(name, it));
    let whole = index.is_none().then_some((name.end, None));
    let read =
        move |it: Block| (it.end, it.read(object.split_to(object.len().min(it.bytes as usize)), Offset::MAX));
    index.unwrap_or_default().blocks.into_iter().map(read).chain(whole)
}

/// For the bytes of a sound index.
pub fn past_in(mut index: &[u8]) -> Option<History> {
    decode_next::<Index>(&mut index).and_then(|_| decode(index)).ok()
}

impl Index {
    /// `None` if it is corrupt.
    pub fn read(name: &Name, bytes: &[u8]) -> Option<Self> {
        let index: Self = (crc32c(bytes) == name.index_checksum).then(|| decode(bytes).ok())??;
        let follows = |pair: &[Block]| {
            pair[0].end < pair[1].end
                && pair[0].position.checked_add(pair[0].bytes.into()) == Some(pair[1].position)
        };
        let (first, last) = (index.blocks.first()?, index.blocks.last()?);
        (first.position == 0 && last.end == name.end && index.blocks.windows(2).all(follows)).then_some(index)
    }
}

impl Block {
    /// The batches that end by `until`. `None` if it is corrupt. They are copies, since the cache counts and evicts each block by
    /// itself, and one shared batch would keep a whole load alive.
    pub fn read(&self, mut bytes: Bytes, until: Offset) -> Option<Vec<Batches>> {
        if crc32c(&bytes) != self.checksum {
            return None;
        }
        let mut packer = Packer::default();
        while !bytes.is_empty() {
            match Batch::split_from(&mut bytes).ok()? {
                batch if batch.header().end_offset() > until => break,
                batch if batch.len() < PACKED_BELOW => packer.copy(&batch),
                batch => packer.share(Batch::of_verified(Bytes::copy_from_slice(&batch))),
            }
        }
        Some(packer.finish())
    }
}

#[cfg(test)]
shoal_golden::pin!("tier": Index, Name);

#[cfg(test)]
mod tests {
    use shoal_base::{LeaderEpoch, NewBatch};

    use super::*;

    #[test]
    fn no_batch_of_a_block_keeps_its_load_alive() {
        let batch = |(offset, size)| {
            NewBatch::wrap(&vec![0; size], 1, 0, None).place(offset, LeaderEpoch(0)).to_vec()
        };
        let load = Bytes::from([(0, 3500), (1, 5000), (2, 100_000)].map(batch).concat());
        let block = Block {
            end: 3,
            position: 0,
            bytes: load.len() as u32,
            max_timestamp: 0,
            checksum: crc32c(&load),
        };
        let pieces = block.read(load.clone(), 3).unwrap();
        assert!(pieces.iter().flat_map(|it| it.bytes()).eq(&load));
        assert!(load.is_unique());
    }
}
