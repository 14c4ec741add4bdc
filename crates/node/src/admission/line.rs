//! The order in which waiting producers are called: start-time fair queueing, among accounts and then among each
//! account's connections.
//!
//! Each has a tag, which grows by the cost of what it sends when it is called, and the lowest tag is next. So all who
//! keep waiting get equal bytes, whatever the size of their requests. A user gains nothing from more connections, and
//! clients that share one address are still told apart.

use std::collections::BTreeSet;
use std::hash::Hash;

use rustc_hash::FxHashMap;
use shoal_api::ConnectionId;

use super::AccountId;

struct FairQueue<K> {
    tags: FxHashMap<K, u64>,
    waiting: BTreeSet<(u64, K)>,
    /// The tag of the last to be called. Nobody joins ahead of it, so staying away saves nothing up.
    front: u64,
}

impl<K> Default for FairQueue<K> {
    fn default() -> Self {
        Self { tags: FxHashMap::default(), waiting: BTreeSet::new(), front: 0 }
    }
}

impl<K: Copy + Ord + Hash> FairQueue<K> {
    /// One that is waiting already keeps its place.
    fn push(&mut self, key: K) {
        let tag = self.tags.entry(key).or_default();
        *tag = self.front.max(*tag);
        self.waiting.insert((*tag, key));
    }

    fn pop(&mut self) -> Option<K> {
        let (tag, key) = self.waiting.pop_first()?;
        self.front = tag;
        Some(key)
    }

    fn charge(&mut self, key: K, cost: usize) {
        let was_waiting = self.withdraw(key);
        *self.tags.entry(key).or_default() += cost as u64;
        if was_waiting {
            self.push(key);
        }
    }

    /// Whether it was waiting.
    fn withdraw(&mut self, key: K) -> bool {
        self.tags.get(&key).is_some_and(|&tag| self.waiting.remove(&(tag, key)))
    }
}

#[derive(Default)]
struct Account {
    producers: usize,
    connections: FairQueue<ConnectionId>,
}

/// An account waits in `order` exactly while any of its connections waits.
#[derive(Default)]
pub struct Line {
    accounts: FxHashMap<AccountId, Account>,
    order: FairQueue<AccountId>,
}

impl Line {
    /// Counts one more producer of the account, until that is removed.
    pub fn enrol(&mut self, account: AccountId) {
        self.accounts.entry(account).or_default().producers += 1;
    }

    pub fn remove(&mut self, account: AccountId, id: ConnectionId) {
        let Account { producers, connections } = self.accounts.get_mut(&account).expect("it was enrolled");
        connections.withdraw(id);
        connections.tags.remove(&id);
        if connections.waiting.is_empty() {
            self.order.withdraw(account);
        }
        *producers -= 1;
        if *producers == 0 {
            self.accounts.remove(&account);
            self.order.tags.remove(&account);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.order.waiting.is_empty()
    }

    pub fn push(&mut self, account: AccountId, id: ConnectionId) {
        self.connections(account).push(id);
        self.order.push(account);
    }

    pub fn pop(&mut self) -> Option<ConnectionId> {
        let account = self.order.pop()?;
        let connections = self.connections(account);
        let id = connections.pop().expect("a waiting account has a waiting connection");
        if !connections.waiting.is_empty() {
            self.order.push(account);
        }
        Some(id)
    }

    pub fn charge(&mut self, account: AccountId, id: ConnectionId, cost: usize) {
        self.connections(account).charge(id, cost);
        self.order.charge(account, cost);
    }

    /// Each waiting account, and how many of its connections wait.
    pub fn lengths(&self) -> impl Iterator<Item = (AccountId, usize)> {
        let length = |account| self.accounts[&account].connections.waiting.len();
        self.order.waiting.iter().map(move |&(_, account)| (account, length(account)))
    }

    fn connections(&mut self, account: AccountId) -> &mut FairQueue<ConnectionId> {
        &mut self.accounts.get_mut(&account).expect("it was enrolled").connections
    }
}
