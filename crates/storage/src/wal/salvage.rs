//! Finds the batches in blocks of the WAL that can no longer be replayed.

use shoal_disk::BLOCK;

use super::frame::{self, Header};
use crate::change::{Change, Entry};
use crate::lost::{Found, Salvage};

/// Those of whole frames come in the order of their writing. The others follow, as a search finds them in what is left.
pub(crate) fn salvage(mut blocks: &[u8]) -> Salvage {
    let (mut frames, mut broken) = (Vec::new(), Vec::new());
    while blocks.len() >= BLOCK {
        let header = Header::read(blocks);
        let whole = blocks.get(..header.frame_size() as usize).and_then(frame::decode);
        let size = match whole.and_then(|payload| shoal_base::decode::<Vec<Entry>>(&payload).ok()) {
            Some(entries) => {
                frames.push((header.number, entries));
                header.frame_size() as usize
            }
            None => {
                broken.extend_from_slice(frame::payload_of(&blocks[..BLOCK]));
                BLOCK
            }
        };
        blocks = &blocks[size..];
    }
    frames.sort_by_key(|&(number, _)| number);
    let placed = frames.into_iter().flat_map(|(_, entries)| entries).filter_map(|entry| match entry {
        (id, Change::Append { batch, .. }) => {
            Some(Found { log: Some(id), batch: batch.0, is_verified: true })
        }
        _ => None,
    });
    let mut salvage = Salvage { batches: placed.collect(), has_damage: false };
    salvage.search(&broken);
    salvage
}
