//! SCRAM leaves the slow part of a guess to the guesser, and judging its proof takes no time. So verdicts are rationed.
//!
//! A network that has lately given a wrong proof for a user is told further verdicts for that user only in its turn. That
//! holds for right proofs too, or silence would be an answer. All such networks rest together after each wrong one. No
//! other user waits for them, and no other network. A user that does not exist is treated like one that has yet to log in.
//!
//! Behind a proxy, a user and its guesser differ in nothing until the verdict. So no verdict waits for long, or the guesser
//! could keep the user out. Beyond the turns, each guess thus costs a connection for the longest wait.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use shoal_auth::Fingerprint;
use shoal_base::{Guessers, Moment, Network, earliest};

use crate::ConnectionId;
use crate::alarms::Alarms;

const REST_AFTER_WRONG: Duration = Duration::from_millis(50);
/// It leaves a login most of its time.
const LONGEST_WAIT: Duration = Duration::from_secs(3);
/// Where the user has logged in before. A whole fleet there may have missed a change of its password.
const LONGEST_WAIT_IF_FAMILIAR: Duration = Duration::from_millis(100);
const MOST_FAMILIAR: usize = 1 << 16;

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
    /// Those that have given a right proof.
    familiar: BTreeSet<Attempt>,
    /// A user has a line exactly while it rests.
    lines: BTreeMap<Fingerprint, Line>,
    rests: BTreeSet<(Moment, Fingerprint)>,
    /// Each with the end of its longest wait.
    waiting: BTreeMap<ConnectionId, (Attempt, Moment)>,
    ends_of_waits: Alarms,
    /// Those that may be told.
    due: Vec<ConnectionId>,
}

impl ProofVerdicts {
    /// Returns whether the verdict may be told at once. If not, the connection comes from [`Self::next_due`].
    pub fn ask(&mut self, now: Moment, connection: ConnectionId, attempt: Attempt, is_right: bool) -> bool {
        let (user, network) = attempt;
        if let Some(line) = self.lines.get_mut(&user).filter(|_| self.guessers.contains(now, attempt)) {
            line.waiting.insert((network, connection), is_right);
            let wait = if self.familiar.contains(&attempt) { LONGEST_WAIT_IF_FAMILIAR } else { LONGEST_WAIT };
            self.waiting.insert(connection, (attempt, now + wait));
            self.ends_of_waits.set(now + wait, connection);
            return false;
        }
        self.note_told(now, attempt, is_right);
        true
    }

    pub fn forget(&mut self, connection: ConnectionId) {
        self.withdraw(connection);
    }

    pub fn next_due(&mut self, now: Moment) -> Option<ConnectionId> {
        while let Some(&(_, user)) = self.rests.first().filter(|&&(until, _)| until <= now) {
            self.rests.pop_first();
            let mut line = self.lines.remove(&user).expect("a user that rests has a line");
            while let Some(((network, connection), is_right)) = line.pop() {
                self.end_wait(connection);
                self.due.push(connection);
                self.note_told(now, (user, network), is_right);
                if !is_right {
                    self.lines.insert(user, line);
                    break;
                }
            }
        }
        while let Some(connection) = self.ends_of_waits.take_due(now) {
            let (attempt, is_right) = self.withdraw(connection).expect("a wait ends once");
            self.due.push(connection);
            self.note_told(now, attempt, is_right);
        }
        self.due.pop()
    }

    pub fn deadline(&self) -> Option<Moment> {
        earliest([self.rests.first().map(|&(until, _)| until), self.ends_of_waits.next()])
    }

    fn end_wait(&mut self, connection: ConnectionId) -> Option<Attempt> {
        let (attempt, until) = self.waiting.remove(&connection)?;
        self.ends_of_waits.cancel(until, connection);
        Some(attempt)
    }

    /// Takes it out of its line, and gives whether its proof is right.
    fn withdraw(&mut self, connection: ConnectionId) -> Option<(Attempt, bool)> {
        let attempt @ (user, network) = self.end_wait(connection)?;
        let is_right = self.lines.get_mut(&user).and_then(|line| line.waiting.remove(&(network, connection)));
        Some((attempt, is_right.expect("whoever waits is in a line")))
    }

    /// After a wrong proof the user begins a rest, unless it rests already.
    fn note_told(&mut self, now: Moment, attempt @ (user, _): Attempt, is_right: bool) {
        if is_right {
            if self.familiar.len() == MOST_FAMILIAR {
                self.familiar.clear();
            }
            self.familiar.insert(attempt);
            return;
        }
        self.guessers.add(now, attempt);
        if let Entry::Vacant(place) = self.lines.entry(user) {
            self.rests.insert((now + REST_AFTER_WRONG, user));
            place.insert(Line::default());
        }
    }
}
