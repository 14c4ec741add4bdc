//! SCRAM leaves the slow part of a guess to the guesser, and judging its proof takes no time. So verdicts are rationed.
//!
//! A network that has lately given a wrong proof for a user is told further verdicts for that user only in its turn. That
//! holds for right proofs too, or silence would be an answer. All such networks rest together after each wrong one. No
//! other user waits for them, and no other network. A user that does not exist is treated like any other.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use shoal_auth::Fingerprint;
use shoal_base::{Guessers, Moment, Network};

use crate::ConnectionId;

const REST_AFTER_WRONG: Duration = Duration::from_millis(50);
/// Where a user was logged in when its password changed, a whole fleet may go on trying the old one. No two of its
/// proofs are alike, so they cannot be told from guesses. For a while they pass faster, or they would keep out the new one.
const REST_AFTER_STALE: Duration = Duration::from_millis(1);
const STALE_FOR: Duration = Duration::from_secs(3600);

/// A fingerprint stands for the user, so that long names take no room.
type Attempt = (Fingerprint, Network);

/// The proofs for one user that wait for a turn.
#[derive(Default)]
struct Line {
    /// Each with whether it is right.
    waiting: BTreeMap<(Network, ConnectionId), bool>,
    last_served: Option<Network>,
}

impl Line {
    /// The oldest of the next network.
    fn pop(&mut self) -> Option<((Network, ConnectionId), bool)> {
        let after_last = self.last_served.map_or(Unbounded, |last| Excluded((last, ConnectionId(u64::MAX))));
        let (&next, _) = self.waiting.range((after_last, Unbounded)).chain(&self.waiting).next()?;
        self.last_served = Some(next.0);
        self.waiting.remove_entry(&next)
    }
}

#[derive(Default)]
pub(super) struct ProofVerdicts {
    guessers: Guessers<Attempt>,
    /// Until when each is expected to come with an old password.
    stale: BTreeMap<Attempt, Moment>,
    /// A user has a line exactly while it rests.
    lines: BTreeMap<Fingerprint, Line>,
    rests: BTreeSet<(Moment, Fingerprint)>,
    waiting: BTreeMap<ConnectionId, Attempt>,
    /// Those that may be told.
    due: Vec<ConnectionId>,
}

impl ProofVerdicts {
    /// Returns whether the verdict may be told at once. If not, the connection comes from [`Self::next_due`].
    pub fn ask(&mut self, now: Moment, connection: ConnectionId, attempt: Attempt, is_right: bool) -> bool {
        let (user, network) = attempt;
        if let Some(line) = self.lines.get_mut(&user).filter(|_| self.guessers.contains(now, attempt)) {
            line.waiting.insert((network, connection), is_right);
            self.waiting.insert(connection, attempt);
            return false;
        }
        if !is_right {
            self.note_wrong(now, attempt, Line::default());
        }
        true
    }

    /// These have been hung up on because their passwords changed.
    pub fn expect_old_passwords(&mut self, now: Moment, attempts: impl IntoIterator<Item = Attempt>) {
        self.stale.retain(|_, until| now < *until);
        self.stale.extend(attempts.into_iter().map(|attempt| (attempt, now + STALE_FOR)));
    }

    pub fn forget(&mut self, connection: ConnectionId) {
        if let Some((user, network)) = self.waiting.remove(&connection) {
            let line = self.lines.get_mut(&user).expect("whoever waits is in a line");
            line.waiting.remove(&(network, connection));
        }
    }

    pub fn next_due(&mut self, now: Moment) -> Option<ConnectionId> {
        while let Some(&(_, user)) = self.rests.first().filter(|&&(until, _)| until <= now) {
            self.rests.pop_first();
            let mut line = self.lines.remove(&user).expect("a user that rests has a line");
            while let Some(((network, connection), is_right)) = line.pop() {
                self.waiting.remove(&connection);
                self.due.push(connection);
                if !is_right {
                    self.note_wrong(now, (user, network), line);
                    break;
                }
            }
        }
        self.due.pop()
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.rests.first().map(|&(until, _)| until)
    }

    /// The user begins a rest with this line, unless it rests already.
    fn note_wrong(&mut self, now: Moment, attempt @ (user, _): Attempt, line: Line) {
        self.guessers.add(now, attempt);
        if let Entry::Vacant(place) = self.lines.entry(user) {
            let is_stale = self.stale.get(&attempt).is_some_and(|&until| now < until);
            self.rests.insert((now + if is_stale { REST_AFTER_STALE } else { REST_AFTER_WRONG }, user));
            place.insert(line);
        }
    }
}
