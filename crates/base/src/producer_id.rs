//! What a producer id says of itself: whose it is, which run of a broker gave it out, and a count.
//!
//! Ids are easy to guess, so one that anybody could use would let a user fence another's producers.

use serde::{Deserialize, Serialize};

const COUNT_BITS: u32 = 32;
const ORDINAL_BITS: u32 = 19;
const OWNERS: u32 = 1 << (63 - ORDINAL_BITS - COUNT_BITS);

/// A hash of the name of the user that an id was given to. One pair of users in 4,095 shares theirs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ProducerOwner(u16);

impl ProducerOwner {
    /// Of the ids of a cluster without logins, and of those that earlier versions gave out.
    pub const NOBODY: Self = Self(0);

    pub fn of_user(name: &str) -> Self {
        Self((1 + crate::crc32c(name.as_bytes()) % (OWNERS - 1)) as u16)
    }

    pub fn of_id(producer: i64) -> Self {
        Self((producer as u64 >> (ORDINAL_BITS + COUNT_BITS)) as u16)
    }

    pub fn id(self, ordinal: u32, count: u32) -> i64 {
        let giver = u32::from(self.0) << ORDINAL_BITS | ordinal & ((1 << ORDINAL_BITS) - 1);
        i64::from(giver) << COUNT_BITS | i64::from(count)
    }

    pub fn may_use(self, producer: i64) -> bool {
        [self, Self::NOBODY].contains(&Self::of_id(producer))
    }
}
