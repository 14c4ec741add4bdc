//! Room that all users share, and that none can use up for the others.
//!
//! Whoever comes first may take all of it, since most clusters have one user that matters. Beyond it lies a reserve,
//! for those who hold little.

use rustc_hash::FxHashMap;

/// Stands for a user. See [`Rights::account`](crate::security::Rights::account).
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Account(pub u32);

#[derive(Default)]
pub(crate) struct Shares<const LIMIT: usize> {
    /// None is zero.
    held: FxHashMap<Account, usize>,
    total: usize,
    /// Of the accounts that hold little.
    total_of_little: usize,
}

impl<const LIMIT: usize> Shares<LIMIT> {
    const LITTLE: usize = LIMIT / 16;
    const RESERVE: usize = LIMIT / 4;

    pub fn total(&self) -> usize {
        self.total
    }

    /// How much more the account may take.
    pub fn room(&self, account: Account) -> usize {
        LIMIT.saturating_sub(self.total).max(self.reserved(account))
    }

    /// How much more it may take, however much the large holders have.
    pub fn reserved(&self, account: Account) -> usize {
        let own = self.held.get(&account).copied().unwrap_or(0);
        Self::LITTLE.saturating_sub(own).min(Self::RESERVE.saturating_sub(self.total_of_little))
    }

    /// Something of the account's has grown or shrunk.
    pub fn change(&mut self, account: Account, from: usize, to: usize) {
        if from == to {
            return;
        }
        let before = self.held.remove(&account).unwrap_or(0);
        let after = before + to - from;
        self.held.extend((after > 0).then_some((account, after)));
        let if_little = |held| if held <= Self::LITTLE { held } else { 0 };
        self.total = self.total + after - before;
        self.total_of_little = self.total_of_little + if_little(after) - if_little(before);
    }
}
