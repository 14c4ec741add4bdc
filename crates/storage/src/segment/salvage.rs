//! Finds the batches in the bytes of a segment that no checkpoint names, or of a piece of one.

use shoal_base::Batch;

use super::entry::{Sealing, is_sound_pointer};
use crate::lost::{Found, Salvage};
use crate::seal::Preamble;

/// The bytes begin with a preamble, or else where an entry of an older segment does.
pub(crate) fn salvage(bytes: &[u8]) -> Salvage {
    match Preamble::read(bytes) {
        Some(preamble) => with_key(preamble, &bytes[Preamble::SIZE..]),
        None => without_key(bytes),
    }
}

fn with_key(Preamble { key, position }: Preamble, bytes: &[u8]) -> Salvage {
    let (sealing, mut salvage) = (Sealing::Keyed(key), Salvage::default());
    let (mut at, mut sealed_until) = (0, 0);
    while at < bytes.len() {
        let Some(entry) = sealing.read(&bytes[at..], position.wrapping_add(at as u64)) else {
            at += 1;
            continue;
        };
        salvage.search(&bytes[sealed_until..at]);
        if !entry.is_pointer {
            match Batch::copy_from(&bytes[at + sealing.seal_len()..]) {
                Ok(batch) => salvage.batches.push(Found { log: None, batch, is_verified: true }),
                Err(_) => salvage.has_damage = true,
            }
        }
        at = bytes.len().min(at + entry.len);
        sealed_until = at;
    }
    salvage.search(&bytes[sealed_until..]);
    salvage
}

/// Its seals prove nothing, so only the batches that follow each other from its first byte are verified.
fn without_key(mut bytes: &[u8]) -> Salvage {
    let (sealing, mut salvage) = (Sealing::Checksum { file_number: 0 }, Salvage::default());
    while let Some(behind_seal) = bytes.get(sealing.seal_len()..) {
        let len = if let Ok(batch) = Batch::copy_from(behind_seal) {
            let len = sealing.entry_len(batch.len(), false);
            salvage.batches.push(Found { log: None, batch, is_verified: true });
            len
        } else if is_sound_pointer(behind_seal) {
            sealing.entry_len(0, true)
        } else {
            break;
        };
        bytes = &bytes[len..];
    }
    salvage.search(bytes);
    salvage
}
