//! Which producer state gives way when there is too much of it.
//!
//! Producers are ranked by how many batches they have written to the partition: 1, 2 to 3, 4 to 7, 8 to 15,
//! or more. The lowest tier gives way first, so a flood of short-lived producers pushes out only its own kind.
//! Each tier keeps a sixteenth of the budget all the same. Without that, producers that were once busy and
//! are now gone would keep every newcomer out until they expired.

use std::ops::{AddAssign, Index, IndexMut, SubAssign};

const TIERS: usize = 6;
const PROTECTED_SHARE: u64 = 16;
/// Of a larger budget, producers of one batch get only this much, or a quarter. An application that makes one for each record would fill any.
const FOR_THE_FLEETING: u64 = 256 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Tier(usize);

impl Tier {
    /// The lowest holds no producers, but the ids of those that have expired or been evicted.
    pub const IDS: Self = Self(0);
    const FLEETING: Self = Self(1);
    const STEADY: Self = Self(TIERS - 1);

    pub fn after(batches: u8) -> Self {
        Self((1 + batches.max(1).ilog2() as usize).min(Self::STEADY.0))
    }
}

/// The memory that each tier takes, in one log or in all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct TierBytes([u64; TIERS]);

impl TierBytes {
    pub fn total(&self) -> u64 {
        self.0.iter().sum()
    }

    pub fn combine(self, other: Self, with: fn(u64, u64) -> u64) -> Self {
        Self(std::array::from_fn(|tier| with(self.0[tier], other.0[tier])))
    }

    /// The tier that must give up some of its memory, if the total exceeds the budget. It is never empty.
    pub fn giving_way(&self, budget: u64) -> Option<Tier> {
        self.giving_way_to_leave(0, budget)
    }

    /// The same, if so much is to be left free.
    pub fn giving_way_to_leave(&self, free: u64, budget: u64) -> Option<Tier> {
        let exceeds_its_share = |&tier: &Tier| self[tier] > (budget - free) / PROTECTED_SHARE;
        match self.total() + free > budget {
            true => (0..TIERS).map(Tier).find(exceeds_its_share),
            false => {
                (self[Tier::FLEETING] + free > FOR_THE_FLEETING.max(budget / 4)).then_some(Tier::FLEETING)
            }
        }
    }
}

impl Index<Tier> for TierBytes {
    type Output = u64;

    fn index(&self, tier: Tier) -> &u64 {
        &self.0[tier.0]
    }
}

impl IndexMut<Tier> for TierBytes {
    fn index_mut(&mut self, tier: Tier) -> &mut u64 {
        &mut self.0[tier.0]
    }
}

impl AddAssign for TierBytes {
    fn add_assign(&mut self, other: Self) {
        self.0.iter_mut().zip(other.0).for_each(|(ours, theirs)| *ours += theirs);
    }
}

impl SubAssign for TierBytes {
    fn sub_assign(&mut self, other: Self) {
        self.0.iter_mut().zip(other.0).for_each(|(ours, theirs)| *ours -= theirs);
    }
}
