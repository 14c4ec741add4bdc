//! Room that all users share, and that none can use up for the others.
//!
//! Whoever comes first may take all of it, since most clusters have one user that matters. Beyond it lies a reserve,
//! for those who hold little. A few users together can take that too, so each also has an equal part of a second
//! reserve, which nobody else can touch.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// Stands for a user.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Account(u32);

impl Account {
    /// Of all whom no ACL binds.
    pub const UNBOUND: Self = Self(0);

    /// Records of groups hold it, so the hash must not change.
    pub fn of(principal: &str) -> Self {
        Self(crate::crc32c(principal.as_bytes()))
    }
}

#[derive(Default)]
pub struct Shares<const LIMIT: usize> {
    /// None is zero.
    held: BTreeMap<Account, usize>,
    total: usize,
    /// Of the accounts that hold little.
    total_of_little: usize,
    /// How many there may be, apart from [`Account::UNBOUND`].
    users: usize,
}

impl<const LIMIT: usize> Shares<LIMIT> {
    const LITTLE: usize = LIMIT / 16;
    const RESERVE: usize = LIMIT / 4;

    pub fn set_users(&mut self, users: usize) {
        self.users = users;
    }

    pub fn total(&self) -> usize {
        self.total
    }

    /// How much more the account may take.
    pub fn room(&self, account: Account) -> usize {
        LIMIT.saturating_sub(self.total).max(self.reserved(account))
    }

    /// How much more it may take, however much the large holders have.
    pub fn reserved(&self, account: Account) -> usize {
        let (own, accounts) = (self.held.get(&account).copied().unwrap_or(0), self.users + 1);
        // Certificates can bring more users than the cluster knows of, and there are no parts for those.
        let has_part = self.held.len() + usize::from(own == 0) <= accounts;
        let part = if has_part { Self::RESERVE / accounts } else { 0 };
        let common = Self::RESERVE.saturating_sub(self.total_of_little);
        Self::LITTLE.saturating_sub(own).min(common.max(part.saturating_sub(own)))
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

#[cfg(test)]
mod tests {
    use super::*;

    const LIMIT: usize = 1 << 20;

    /// So many accounts take all that they can, each in its turn.
    fn emptied_by(greedy: u32, users: usize) -> Shares<LIMIT> {
        let mut shares = Shares::default();
        shares.set_users(users);
        (1..=greedy).map(Account).for_each(|account| shares.change(account, 0, shares.room(account)));
        shares
    }

    #[test]
    fn all_other_users_together_leave_one_its_part() {
        for users in [6, 100, 1000] {
            let shares = emptied_by(users as u32 - 1, users);
            assert_eq!(shares.room(Account(u32::MAX)), LIMIT / 4 / (users + 1));
        }
    }

    #[test]
    fn users_that_the_cluster_does_not_know_of_take_no_more_than_the_reserves() {
        assert!(emptied_by(10_000, 20).total() <= LIMIT + LIMIT / 2);
    }
}
