//! The attempts that make up each dial.
//!
//! A lost SYN is best repeated soon, and a slow one is best waited for. Nobody can tell which it is, so a dial does both: it
//! begins an attempt every [`CONNECT_AGAIN`], keeps the earlier ones open, and goes on with the first that connects.

use std::collections::BTreeMap;

use shoal_base::failover::{CONNECT_AGAIN, CONNECT_TIMEOUT, HANDSHAKE_TIMEOUT};
use shoal_base::{Moment, earliest, mark};

/// Unlike any other of this process.
pub type Attempt = u64;

#[derive(Debug, PartialEq, Eq)]
pub enum DialStep<K> {
    Connect(Attempt, K),
    /// Nothing answered in time, and the dial is over.
    Silence(K),
}

/// `K` says what is dialled. There is one dial at a time for each.
pub struct Dials<K> {
    dials: BTreeMap<K, Dial>,
    keys: BTreeMap<Attempt, K>,
    last_attempt: Attempt,
    abandoned: Vec<Attempt>,
    /// No dial needs a look before this.
    look_at: Option<Moment>,
}

struct Dial {
    wanted_until: Moment,
    /// `None` once an attempt has connected.
    next_attempt: Option<Moment>,
    open: Vec<Open>,
}

struct Open {
    attempt: Attempt,
    expires: Moment,
}

impl Dial {
    fn next_attempt(&self) -> Option<Moment> {
        self.next_attempt.filter(|&at| at <= self.wanted_until)
    }
}

impl<K> Default for Dials<K> {
    fn default() -> Self {
        let (dials, keys, abandoned) = Default::default();
        Self { dials, keys, last_attempt: 0, abandoned, look_at: None }
    }
}

impl<K: Copy + Ord> Dials<K> {
    /// Fresh attempts are made until then. It ends with [`DialStep::Silence`] or with [`Self::end`].
    pub fn want(&mut self, now: Moment, key: K, until: Moment) {
        let dial = Dial { wanted_until: now, next_attempt: Some(now), open: Vec::new() };
        let dial = self.dials.entry(key).or_insert(dial);
        dial.wanted_until = dial.wanted_until.max(until);
        self.look_at = earliest([self.look_at, dial.next_attempt()]);
    }

    /// The attempt has connected, or has passed a stage of its handshake.
    pub fn handle_progress(&mut self, now: Moment, attempt: Attempt) {
        let Some(dial) = self.keys.get(&attempt).and_then(|key| self.dials.get_mut(key)) else { return };
        mark!("node: an attempt connects after a later one has begun", if dial.open.last().is_some_and(|it| it.attempt != attempt));
        for other in dial.open.extract_if(.., |it| it.attempt != attempt) {
            self.keys.remove(&other.attempt);
            self.abandoned.push(other.attempt);
        }
        (dial.next_attempt, dial.open[0].expires) = (None, now + HANDSHAKE_TIMEOUT);
    }

    /// The attempt has succeeded or been refused, which ends its dial.
    pub fn end(&mut self, attempt: Attempt) {
        let Some(dial) = self.keys.get(&attempt).and_then(|key| self.dials.remove(key)) else { return };
        dial.open.iter().for_each(|it| _ = self.keys.remove(&it.attempt));
        self.abandoned.extend(dial.open.iter().map(|it| it.attempt).filter(|&it| it != attempt));
    }

    /// The attempts whose sockets must be reset. To be called after each of the other calls.
    pub fn take_abandoned(&mut self) -> impl Iterator<Item = Attempt> {
        self.abandoned.drain(..)
    }

    pub fn poll(&mut self, now: Moment) -> Vec<DialStep<K>> {
        let mut steps = Vec::new();
        if self.look_at.take_if(|at| *at <= now).is_none() {
            return steps;
        }
        self.dials.retain(|&key, dial| {
            for expired in dial.open.extract_if(.., |it| it.expires <= now) {
                self.keys.remove(&expired.attempt);
                self.abandoned.push(expired.attempt);
            }
            if dial.next_attempt().is_some_and(|at| at <= now) {
                self.last_attempt += 1;
                self.keys.insert(self.last_attempt, key);
                dial.open.push(Open { attempt: self.last_attempt, expires: now + CONNECT_TIMEOUT });
                dial.next_attempt = Some(now + CONNECT_AGAIN);
                steps.push(DialStep::Connect(self.last_attempt, key));
            }
            let Some(oldest) = dial.open.first() else {
                steps.push(DialStep::Silence(key));
                return false;
            };
            self.look_at = earliest([self.look_at, Some(oldest.expires), dial.next_attempt()]);
            true
        });
        steps
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.look_at.filter(|_| !self.dials.is_empty())
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::DialStep::{Connect, Silence};
    use super::*;

    fn at(millis: u64) -> Moment {
        Moment::START + Duration::from_millis(millis)
    }

    #[test]
    fn no_attempt_is_given_up_for_another_and_each_stage_has_its_own_time() {
        let mut dials = Dials::default();
        dials.want(at(0), 'a', at(3000));
        for (attempt, millis) in (1..).zip([0, 500, 1000, 1500]) {
            assert_eq!(dials.deadline(), Some(at(millis)));
            assert_eq!(dials.poll(at(millis)), [Connect(attempt, 'a')]);
        }
        dials.handle_progress(at(1900), 1);
        assert!(dials.take_abandoned().eq([2, 3, 4]));
        dials.want(at(3000), 'a', at(6000));
        assert_eq!(dials.poll(at(5700)), []);
        dials.handle_progress(at(5700), 1);
        assert_eq!(dials.poll(at(9500)), []);
        dials.end(1);
        assert_eq!((dials.deadline(), dials.take_abandoned().count()), (None, 0));
    }

    #[test]
    fn a_dial_that_nobody_wants_any_more_ends_with_its_last_attempt() {
        let mut dials = Dials::default();
        dials.want(at(0), 'a', at(700));
        let mut steps = Vec::new();
        while let Some(now) = dials.deadline() {
            steps.extend(dials.poll(now));
        }
        assert_eq!(steps, [Connect(1, 'a'), Connect(2, 'a'), Silence('a')]);
        assert!(dials.take_abandoned().eq([1, 2]));
    }
}
