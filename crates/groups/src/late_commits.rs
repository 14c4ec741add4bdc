//! A commit that its client has given up may still arrive, after the client has committed more over another connection.
//!
//! Commits bear no sequence number, so all that tells their order is when their connections were opened. Each offset
//! therefore has a fence, which doubts the connections that may hold an earlier commit of the same client. Most of those
//! are innocent, so nothing is refused. But a client that gives up closes its connection, and the close follows the commit
//! closely. So a doubted commit waits a moment, and is dropped if the close comes.

use std::cmp::Ordering;
use std::collections::VecDeque;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use shoal_base::{Moment, mark};

use crate::{Asked, Caller, Position, Question, Ticket};

/// A few round trips, and well under any client's time-out.
const WAIT_FOR_CLOSE: Duration = Duration::from_millis(500);

/// The commits that wait, oldest first. A connection has one at most.
#[derive(Default)]
pub struct Doubted(VecDeque<(Moment, Asked<String>)>);

impl Doubted {
    pub fn keep(&mut self, now: Moment, asked: Asked<impl Into<String>>) {
        let Asked { ticket, account, group, mut question } = asked;
        if let Question::Commit(_, sender, _) = &mut question {
            sender.has_waited = true;
        }
        self.0.push_back((now + WAIT_FOR_CLOSE, Asked { ticket, account, group: group.into(), question }));
    }

    pub fn give_up(&mut self, connection: u64) -> Option<Ticket> {
        let at = self.0.iter().position(|(_, asked)| asked.question.is_commit_over(connection))?;
        mark!("groups: a late commit is dropped");
        self.0.remove(at).map(|(_, asked)| asked.ticket)
    }

    pub fn take_due(&mut self, now: Moment) -> Option<Asked<String>> {
        self.0.pop_front_if(|(until, _)| *until <= now).map(|(_, asked)| asked)
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.0.front().map(|&(until, _)| until)
    }
}

/// Who sent a commit, and how.
#[derive(Clone, Copy, Debug)]
pub struct Sender {
    /// Connections are numbered in the order in which they were opened.
    pub(crate) connection: u64,
    /// A hash of a member's id, or else of the name that the client gives itself.
    who: u64,
    is_member: bool,
    has_waited: bool,
}

impl Sender {
    pub fn new(connection: u64, caller: &Caller, client: &str) -> Self {
        let (is_member, mut hasher) = (!caller.member.is_empty(), DefaultHasher::new());
        (is_member, if is_member { &caller.member } else { client }).hash(&mut hasher);
        Self { connection, who: hasher.finish(), is_member, has_waited: false }
    }
}

/// It is kept in memory only, since connections do not outlast their broker's run.
#[derive(Clone, Copy, Default)]
pub struct Fence {
    /// Of the last commit. If that was read from the log, the fence holds against everybody.
    last: Option<Sender>,
    /// A connection before this one is doubted if it changes the position.
    oldest_to_change: u64,
    /// One before this was open at the last commit. It is doubted if it lowers the offset.
    oldest_to_lower: u64,
    /// The last to be opened between two commits and to bring the second. Its client may have left the older ones, so each
    /// is doubted if it changes the position, until it or a still older one has shown that it is in use.
    successor: u64,
}

impl Fence {
    /// For an offset that was read from the log.
    pub fn new(oldest_to_change: u64, oldest_to_lower: u64) -> Self {
        Self { last: None, oldest_to_change, oldest_to_lower, successor: 0 }
    }

    pub fn doubts(&self, sender: Sender, old: &Position, new: &Position) -> bool {
        let made_the_last = self.last.is_some_and(|last| last.connection == sender.connection);
        let may_change = sender.connection >= self.oldest_to_change.max(self.successor);
        let may_lower = sender.connection >= self.oldest_to_lower;
        !sender.has_waited
            && !made_the_last
            && self.holds_against(sender)
            && (new != old && !may_change || new.offset < old.offset && !may_lower)
    }

    /// After a commit, whose offset compares so with the one before. No connection is yet as new as `next_connection`.
    pub fn after(self, sender: Sender, step: Ordering, next_connection: u64) -> Self {
        let before = if self.holds_against(sender) { self.oldest_to_change } else { 0 };
        // A member uses one connection at a time. Outsiders of one name may be several, or may have a pool of
        // connections, so they are free to take turns while they only go forward.
        let ends_older = sender.is_member || step == Ordering::Less;
        let oldest_to_change = if ends_older { before.max(sender.connection) } else { before };
        let successor = match self.last {
            Some(_) if sender.connection >= self.oldest_to_lower => sender.connection,
            Some(last) if last.who != sender.who => 0,
            _ if sender.has_waited => self.successor.min(sender.connection),
            _ => self.successor,
        };
        Self { last: Some(sender), oldest_to_change, oldest_to_lower: next_connection, successor }
    }

    /// The commits of two members are ordered by their generations, and those of two outsiders have no order.
    fn holds_against(&self, sender: Sender) -> bool {
        self.last.is_none_or(|last| last.who == sender.who)
    }
}
