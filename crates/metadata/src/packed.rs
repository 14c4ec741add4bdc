//! Finds one's way in encoded partitions without decoding them.
//!
//! This follows by hand what serde derives for [`Record`](crate::Record) and [`Partition`](crate::Partition). All
//! that it accepts must decode, and it must accept all that we encode. `tests/packed.rs` holds it to both.

use shoal_base::{BrokerId, PartitionId, TopicId};

/// The place of `PartitionChanged` among the records.
const PARTITION_CHANGED: u32 = 8;
const REPLICA_STATES: u32 = 3;
const REASSIGNMENT_ROLES: u32 = 3;

/// One partition's encoding, and the one thing that a broker must know of every partition.
#[derive(Clone, Copy, Default)]
pub struct Packed<'a> {
    pub bytes: &'a [u8],
    /// Whether the broker that was asked about has a replica.
    pub is_held: bool,
}

impl<'a> Packed<'a> {
    /// Takes a partition off the front of `from`.
    #[inline]
    pub fn take(from: &mut &'a [u8], holder: Option<BrokerId>) -> Option<Self> {
        let (mut rest, mut is_held) = (*from, false);
        for _replica in 0..number(&mut rest).filter(|&replicas| replicas > 0)? {
            let zigzag = number(&mut rest)?;
            is_held |= holder == Some(BrokerId((zigzag >> 1) as i32 ^ -((zigzag & 1) as i32)));
            let (replica_state, reassignment_role, missing_disk) =
                (number(&mut rest)?, number(&mut rest)?, optional(&mut rest)?);
            if replica_state >= REPLICA_STATES
                || reassignment_role >= REASSIGNMENT_ROLES
                || missing_disk == Some(0)
            {
                return None;
            }
        }
        let (_leader, _epoch) = (optional(&mut rest)?, number(&mut rest)?);
        let (_version, _load_leader) = (number(&mut rest)?, optional(&mut rest)?);
        Some(Self { bytes: from.split_off(..from.len() - rest.len())?, is_held })
    }

    /// Takes a record off the front of `from`, if it is a `PartitionChanged`.
    #[inline]
    pub fn take_change(from: &mut &'a [u8], holder: Option<BrokerId>) -> Option<(PartitionId, Self)> {
        let mut rest = *from;
        number(&mut rest).filter(|&kind| kind == PARTITION_CHANGED)?;
        let id = PartitionId { topic: TopicId(number(&mut rest)?), index: number(&mut rest)? };
        let changed = Self::take(&mut rest, holder)?;
        *from = rest;
        Some((id, changed))
    }
}

#[inline]
fn number(from: &mut &[u8]) -> Option<u32> {
    let mut value = 0;
    for shift in [0, 7, 14, 21] {
        let byte = *from.split_off_first()?;
        value |= u32::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(value);
        }
    }
    let last = *from.split_off_first().filter(|&&last| last < 0x10)?;
    Some(value | u32::from(last) << 28)
}

#[inline]
fn optional(from: &mut &[u8]) -> Option<Option<u32>> {
    match from.split_off_first()? {
        0 => Some(None),
        1 => number(from).map(Some),
        _ => None,
    }
}
