//! A commit that its client has given up may still arrive, after the client has committed more over another connection.
//!
//! Commits bear no sequence number, so all that tells their order is when their connections were opened. Each offset
//! therefore has a fence, which refuses the connections that may hold an earlier commit of the same client. Such a
//! connection must then be closed. A client that is still there commits again over a new one, which no fence refuses yet.

use std::cmp::Ordering;
use std::hash::{DefaultHasher, Hash, Hasher};

use crate::{Caller, Position};

/// Who sent a commit, and how.
#[derive(Clone, Copy, Debug)]
pub struct Sender {
    /// Connections are numbered in the order in which they were opened.
    connection: u64,
    /// A hash of a member's id, or else of the name that the client gives itself.
    who: u64,
    is_member: bool,
}

impl Sender {
    pub fn new(connection: u64, caller: &Caller, client: &str) -> Self {
        let (is_member, mut hasher) = (!caller.member.is_empty(), DefaultHasher::new());
        (is_member, if is_member { &caller.member } else { client }).hash(&mut hasher);
        Self { connection, who: hasher.finish(), is_member }
    }
}

/// It is kept in memory only, since connections do not outlast their broker's run.
#[derive(Clone, Copy, Default)]
pub struct Fence {
    /// Of the last commit. If that was read from the log, the fence holds against everybody.
    last: Option<Sender>,
    /// A connection before this one may not change the position.
    oldest_to_change: u64,
    /// One before this was open at the last commit. It may not lower the offset, unless it made that commit.
    oldest_to_lower: u64,
}

impl Fence {
    /// For an offset that was read from the log.
    pub fn new(oldest_to_change: u64, oldest_to_lower: u64) -> Self {
        Self { last: None, oldest_to_change, oldest_to_lower }
    }

    pub fn refuses(&self, sender: Sender, old: &Position, new: &Position) -> bool {
        let made_the_last = self.last.is_some_and(|last| last.connection == sender.connection);
        let may_change = sender.connection >= self.oldest_to_change;
        let may_lower = sender.connection >= self.oldest_to_lower || made_the_last;
        self.holds_against(sender) && (new != old && !may_change || new.offset < old.offset && !may_lower)
    }

    /// After a commit, whose offset compares so with the one before. No connection is yet as new as `next_connection`.
    pub fn after(self, sender: Sender, step: Ordering, next_connection: u64) -> Self {
        let before = if self.holds_against(sender) { self.oldest_to_change } else { 0 };
        // A member uses one connection at a time. Outsiders of one name may be several, or may have a pool of
        // connections, so they are free to take turns while they only go forward.
        let ends_older = sender.is_member || step == Ordering::Less;
        let oldest_to_change = if ends_older { before.max(sender.connection) } else { before };
        Self { last: Some(sender), oldest_to_change, oldest_to_lower: next_connection }
    }

    /// The commits of two members are ordered by their generations, and those of two outsiders have no order.
    fn holds_against(&self, sender: Sender) -> bool {
        self.last.is_none_or(|last| last.who == sender.who)
    }
}
