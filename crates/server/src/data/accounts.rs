//! What each user costs the data thread, in time and in connections.
//!
//! Opening another connection is free, so a limit for each connection would limit nobody. The time is measured
//! rather than predicted, so it covers whatever a parser or a handler does, including what nobody thought of.
//! Two rules use it, and an ordinary load meets neither:
//!
//! - An account gets one [`SLICE`] of a turn. Its other connections wait for the next turn.
//! - A connection that takes more than a whole slice at once must rest. An account's rests follow one another,
//!   so such requests get at most half of the thread. A user could get round that with fresh connections, so
//!   while its rests reach far ahead, all its connections wait. That is not done to an address, which may be
//!   shared by clients that have nothing to do with each other.
//!
//! Room for writes is shared among the same accounts, by [`shoal_node::Admission`].

use std::fmt;
use std::net::IpAddr;
use std::time::Duration;

use rustc_hash::FxHashMap;
use shoal_base::Moment;
use shoal_node::AccountId;
use slab::Slab;

use crate::clock;

pub const SLICE: Duration = Duration::from_millis(50);
/// What all accounts together get of a turn. Replication and the control thread's checkups wait meanwhile.
const WHOLE_TURN: Duration = Duration::from_millis(200);
/// Once all have had this much of a turn, requests that are at all costly to parse go to other threads.
const LONG_TURN: Duration = Duration::from_millis(10);
/// How far ahead a user's rests may reach before all its connections wait.
const CREDIT: Duration = Duration::from_secs(1);
/// How old the last reading of the CPU clock may be when a turn begins.
const CPU_READING_LASTS: Duration = Duration::from_millis(10);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Holder {
    /// All who have yet to log in.
    Strangers,
    User(String),
    /// On a broker without authentication, this is all that tells clients apart.
    Address(IpAddr),
}

impl fmt::Display for Holder {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Strangers => f.write_str("strangers"),
            Self::User(name) => write!(f, "User:{name}"),
            Self::Address(address) => address.fmt(f),
        }
    }
}

struct Account {
    holder: Holder,
    connections: usize,
    /// The time that it has had, and the number of the turn in which it had it.
    spent: Duration,
    turn: u64,
    rests_until: Moment,
}

#[derive(Default)]
pub struct Accounts {
    accounts: Slab<Account>,
    ids: FxHashMap<Holder, AccountId>,
    turn: u64,
    /// The time that all have had in this turn.
    spent: Duration,
    cpu_reading: Duration,
    cpu_read_at: Moment,
}

impl Accounts {
    /// Counts one more connection of this holder.
    pub fn join(&mut self, holder: Holder) -> AccountId {
        let id = *self.ids.entry(holder).or_insert_with_key(|holder| {
            let (connections, spent, turn, rests_until) = Default::default();
            AccountId(self.accounts.insert(Account {
                holder: holder.clone(),
                connections,
                spent,
                turn,
                rests_until,
            }))
        });
        self.accounts[id.0].connections += 1;
        id
    }

    pub fn leave(&mut self, AccountId(key): AccountId) {
        let account = &mut self.accounts[key];
        account.connections -= 1;
        // A user's debt outlasts its connections. There are only as many such accounts as users.
        let in_debt = matches!(account.holder, Holder::User(_)) && account.rests_until > clock::moment();
        if account.connections == 0 && !in_debt {
            self.ids.remove(&self.accounts.remove(key).holder);
        }
    }

    pub fn holder(&self, AccountId(key): AccountId) -> Option<&Holder> {
        self.accounts.get(key).map(|account| &account.holder)
    }

    /// Who must give up a connection for the newcomer, now that all `places` are taken. It is whoever has the
    /// most, unless the newcomer would then have more. Strangers take an eighth of the places from users at
    /// most, and then push out each other.
    pub fn must_make_room(&self, newcomer: &Holder, places: usize) -> Option<AccountId> {
        let own = self.ids.get(newcomer).copied();
        let has = own.map_or(0, |AccountId(key)| self.accounts[key].connections);
        let (largest, account) = self.accounts.iter().max_by_key(|(_, account)| account.connections)?;
        let largest = (account.connections > has + 1).then_some(AccountId(largest));
        match newcomer {
            Holder::Strangers => largest.filter(|_| has <= places / 8).or(own),
            _ => largest,
        }
    }

    /// Until when every connection of the account must wait, if they must.
    pub fn barred_until(&self, now: Moment, AccountId(key): AccountId) -> Option<Moment> {
        let account = &self.accounts[key];
        let beyond_credit = account.rests_until - (now + CREDIT);
        (!beyond_credit.is_zero() && matches!(account.holder, Holder::User(_))).then(|| now + beyond_credit)
    }

    /// The time that the account has left in this turn.
    pub fn time_left(&self, AccountId(key): AccountId) -> Duration {
        let account = &self.accounts[key];
        let spent = if account.turn == self.turn { account.spent } else { Duration::ZERO };
        SLICE.saturating_sub(spent).min(WHOLE_TURN.saturating_sub(self.spent))
    }

    /// Leaves all accounts together at most this much more of the present turn.
    pub fn shorten_turn(&mut self, left: Duration) {
        self.spent = self.spent.max(WHOLE_TURN.saturating_sub(left));
    }

    pub fn is_turn_long(&self) -> bool {
        self.spent > LONG_TURN
    }

    pub fn spend(&mut self, AccountId(key): AccountId, time: Duration) {
        let account = &mut self.accounts[key];
        if account.turn != self.turn {
            account.turn = self.turn;
            account.spent = Duration::ZERO;
        }
        account.spent += time;
        self.spent += time;
    }

    /// Until when a connection must rest, if it must, after it `took` this long at once.
    pub fn rest(&mut self, now: Moment, AccountId(key): AccountId, took: Duration) -> Option<Moment> {
        // A client is not to blame for time in which the process was paused or had no processor.
        let cost = (took > SLICE).then(|| took.min(clock::process_cpu() - self.cpu_reading))?;
        let account = &mut self.accounts[key];
        (cost > SLICE).then(|| {
            account.rests_until = account.rests_until.max(now) + 2 * cost;
            account.rests_until
        })
    }

    pub fn end_turn(&mut self, now: Moment) {
        self.turn += 1;
        self.spent = Duration::ZERO;
        if now - self.cpu_read_at > CPU_READING_LASTS {
            self.cpu_reading = clock::process_cpu();
            self.cpu_read_at = now;
        }
    }
}
