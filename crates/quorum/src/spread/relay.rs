//! The giving side: pushing down the tree, and answering pulls.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use shoal_base::{BrokerId, Moment, Threshold, mark, threshold};
use shoal_metadata::BrokerState;

use super::tree::{Branches, branches, children_after_a_loss};
use crate::log::Log;
use crate::message::Body;
use crate::state::{State, pack};

/// A push repeats the small entries before it. After a rack is lost, its brokers' children have missed the
/// new controller's first entry, and would otherwise spend a round trip on it in every row.
const REPEATED_ENTRIES: u64 = 3;
const REPEATED_ENTRY_BYTES: Threshold<usize> = threshold!("quorum: bytes of a repeated entry", 512, 16);
/// When a large entry is slow to come down the tree, every broker asks a voter for it. Answering them all would keep
/// that voter from its heartbeats.
const ANSWERED_BYTES_A_SECOND: Threshold<u64> =
    threshold!("quorum: bytes of answers to pulls, a second", 32 << 20, 2 << 10);
const BURST: Duration = Duration::from_millis(500);
/// Well within the minute after which an unused connection is closed.
const KEEP_IN_TOUCH: Duration = Duration::from_secs(20);

#[derive(Default)]
pub struct Relay {
    branches: Branches,
    /// Children that have just handed over. They send their clients on once they have that entry too.
    leaving: Vec<SocketAddr>,
    pushed: u64,
    next_greeting: Moment,
    /// Packed once for all who ask, for as long as the log can take them on from there.
    snapshot: Option<(u64, Bytes)>,
    /// When the answers so far would all have left, at the rate allowed.
    answering_until: Moment,
}

impl Relay {
    pub fn take_place(&mut self, state: &State, me: BrokerId) {
        let before = std::mem::replace(&mut self.branches, branches(state, me));
        let stopped =
            state.image.brokers().filter(|broker| broker.health.broker_state == BrokerState::Stopped);
        let stopped = stopped.map(|broker| broker.registration.peer_address);
        self.leaving.extend(stopped.filter(|address| before.children.contains(address)));
        self.next_greeting = Moment::START;
    }

    /// Keeps connections open to the children that a rack's loss would bring.
    pub fn greet(&mut self, now: Moment, me: BrokerId, state: &State, out: &mut Vec<(SocketAddr, Body)>) {
        if now >= self.next_greeting {
            self.next_greeting = now + KEEP_IN_TOUCH;
            let Branches { children, neighbours_children } = &self.branches;
            let mut strangers = children_after_a_loss(state, me);
            strangers.retain(|it| !children.contains(it) && !neighbours_children.contains(it));
            out.extend(strangers.into_iter().map(|child| (child, Body::Beacon)));
        }
    }

    pub fn has_pushed_all(&self, state: &State) -> bool {
        state.index() <= self.pushed
    }

    /// Passes on what was applied since the last call, or else a new heartbeat.
    pub fn push(&mut self, state: &State, log: &Log, new_heartbeat: bool, out: &mut Vec<(SocketAddr, Body)>) {
        let moved = !self.has_pushed_all(state);
        if !moved && !new_heartbeat {
            return;
        }
        let is_small =
            |index: &u64| log.entry(*index).is_some_and(|it| it.data.len() <= REPEATED_ENTRY_BYTES.get());
        let repeated =
            (self.pushed.saturating_sub(REPEATED_ENTRIES) + 1..=self.pushed).rev().take_while(is_small);
        let run = log.run(self.pushed - repeated.count() as u64, state.index()).filter(|_| moved);
        let aside = if moved { Body::Nudge } else { Body::Beacon };
        let body = run.map_or(Body::Beacon, Body::Committed);
        out.extend(self.branches.children.iter().map(|child| (*child, body.clone())));
        out.extend(self.leaving.drain(..).map(|child| (child, body.clone())));
        out.extend(self.branches.neighbours_children.iter().map(|child| (*child, aside.clone())));
        self.pushed = state.index();
        self.snapshot.take_if(|(index, _)| *index < log.base().index);
    }

    /// `None` if others have pulled too much of late. The asker then looks for another source.
    ///
    /// A voter that lacks only entries is always answered. It may learn of its seat in no other way, and the quorum needs it.
    /// So is a broker that has yet to give up our floating address, since we are not admitted until it has.
    pub fn answer_pull(
        &mut self,
        now: Moment,
        me: BrokerId,
        from: BrokerId,
        applied: u64,
        state: &State,
        log: &Log,
    ) -> Option<Body> {
        if applied >= state.index() {
            return Some(Body::Beacon);
        }
        let our_address = state.image.broker(me).and_then(|it| it.registration.floating_ip);
        let our_address = our_address.and_then(|ip| state.image.floating_ip(ip));
        let is_urgent = state.voters.iter().any(|seat| seat.id == from) && applied >= log.base().index
            || our_address.is_some_and(|it| it.former_run_of(from).is_some());
        if self.answering_until > now + BURST && !is_urgent {
            mark!("quorum: a pull goes unanswered, as too many came");
            return None;
        }
        let (bytes, answer) = match log.run(applied, state.index()) {
            Some(run) => (run.entries.iter().map(|entry| entry.data.len()).sum(), Body::Committed(run)),
            None => {
                mark!("quorum: a snapshot is sent");
                self.snapshot.take_if(|(index, _)| *index < log.base().index);
                let (index, packed) =
                    self.snapshot.get_or_insert_with(|| (state.index(), pack(state))).clone();
                (packed.len(), Body::Snapshot { index, packed })
            }
        };
        let takes = Duration::from_micros(bytes as u64 * 1_000_000 / ANSWERED_BYTES_A_SECOND.get());
        self.answering_until = self.answering_until.max(now) + takes;
        Some(answer)
    }
}

#[cfg(test)]
mod tests {
    use shoal_base::ClusterId;
    use shoal_metadata::Delta;

    use super::*;
    use crate::log::{Entry, Position, Run};
    use crate::state::VoterAddress;

    #[test]
    fn a_voter_gets_the_entries_that_it_lacks_however_much_others_have_pulled() {
        let (voter, other) = (BrokerId(0), BrokerId(1));
        let seat = VoterAddress { id: voter, address: ([10, 0, 0, 1], 9093).into() };
        let mut state = State::founded(ClusterId::default(), vec![seat]);
        let after = Position { term: state.term, index: state.index() };
        let mut log = Log::starting_after(after);
        log.splice(Run { after, entries: vec![Entry { term: after.term, data: Bytes::new() }] });
        state.apply(after.term, &[], &mut Delta::default()).unwrap();

        let mut relay = Relay { answering_until: Moment::START + 10 * BURST, ..Relay::default() };
        let mut is_answered =
            |from| relay.answer_pull(Moment::START, BrokerId(2), from, after.index, &state, &log).is_some();
        assert!(is_answered(voter) && !is_answered(other));
    }
}
