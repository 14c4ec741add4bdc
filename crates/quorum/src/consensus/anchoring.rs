//! When the leader sets anchors, so that a voter can restart while others are down, and when it lifts them.
//!
//! Anchors rule some majorities out. They are set only when each of those needs a process that has exited,
//! and so could never have formed, or one that has been silent for so long that a crash of another is likelier than
//! its return. That is a matter of availability alone: `counting` is safe with any
//! anchors at any time, as long as they change one step at a time.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use shoal_base::{BrokerId, Moment, Sender, mark};
use shoal_metadata::BrokerState;

use super::Consensus;
use super::counting::majority_of;
use crate::listed;
use crate::state::{Anchors, Change, State};

const KNOCK_AGAIN: Duration = Duration::from_secs(1);

/// Tells a fenced voter whose process has exited from one that may only be cut off.
#[derive(Default)]
pub struct Knocks {
    refused: BTreeMap<BrokerId, Moment>,
    next: Moment,
    /// Since when we have been knocking, for the sake of a bare majority without anchors.
    since: Option<Moment>,
}

impl Consensus {
    /// The addresses at which to knock now.
    pub fn take_knocks(&mut self, now: Moment, state: &State) -> Vec<SocketAddr> {
        let is_due = self.leadership.as_ref().is_some_and(|leadership| now >= leadership.knocks.next);
        if !is_due {
            return Vec::new();
        }
        let is_bare = self.anchors == Anchors::None && self.present(now, state).len() == self.majority();
        let fenced =
            self.voters.iter().filter(|id| is_bare && broker_state(state, **id) == Some(BrokerState::Fenced));
        let addresses: Vec<_> = fenced.filter_map(|id| state.address_of(*id)).collect();
        let knocks = &mut self.leadership.as_mut().expect("only a leader knocks").knocks;
        if addresses.is_empty() {
            knocks.since = None;
        } else {
            (knocks.next, knocks.since) = (now + KNOCK_AGAIN, knocks.since.or(Some(now)));
        }
        addresses
    }

    pub fn handle_knock_refused(&mut self, now: Moment, address: SocketAddr, state: &State) {
        if let Some(leadership) = &mut self.leadership {
            let there = self.voters.iter().filter(|id| state.address_of(**id) == Some(address));
            leadership.knocks.refused.extend(there.map(|id| (*id, now)));
        }
    }

    /// Whether we have handed over, and the anchors that will let us back in still need our acknowledgement.
    /// Only a leader knows of silent voters that are not fenced yet. A follower sees what it does about them.
    pub fn awaits_anchors(&self, now: Moment, state: &State) -> bool {
        let stays = |id: &&BrokerId| {
            state.image.is_live(**id) && (self.leadership.is_none() || self.answers(now, **id))
        };
        let staying = self.voters.iter().filter(stays).count();
        let are_unfinished = match &self.anchors {
            Anchors::None => staying + 1 == self.majority(),
            Anchors::Required(_) => staying + 1 >= self.majority(),
            // A few anchors of which we are one date from another voter's stop, and cannot vouch for us.
            Anchors::Sufficient(ids) => {
                ids.len() < self.majority() && ids.contains(&self.me.id) && staying + 1 >= self.majority()
            }
        };
        let has_handed_over =
            self.is_voter() && broker_state(state, self.me.id) == Some(BrokerState::Stopped);
        has_handed_over && (self.can_be_anchored() || self.is_amid_change()) && are_unfinished
    }

    /// Whether a voter has handed over and still answers us, though it may exit at any moment.
    pub(super) fn is_a_voter_leaving(&self, now: Moment, state: &State) -> bool {
        let is_leaving = |run: Sender| {
            broker_state(state, run.id) == Some(BrokerState::Stopped)
                && state.image.is_current(run.id, run.incarnation)
                && self.answers(now, run.id)
        };
        self.peers.values().map(|peer| peer.sender).chain([self.me]).any(is_leaving)
    }

    /// Proposes the next step towards the anchors that we want, unless too few would follow us after it.
    pub(super) fn move_anchors(&mut self, now: Moment, state: &State, voters_must_change: bool) {
        let wanted = if voters_must_change { None } else { self.wanted_anchors(now, state) };
        let next = match (&self.anchors, wanted) {
            (Anchors::None, None) | (Anchors::Sufficient(_), Some(_)) => return,
            (Anchors::None, Some(ids)) => Anchors::Required(ids),
            (Anchors::Required(_), Some(ids)) => Anchors::Sufficient(ids),
            (Anchors::Sufficient(ids), None) => Anchors::Required(ids.clone()),
            (Anchors::Required(_), None) => Anchors::None,
        };
        if !self.is_followed_under(&next, now, &self.voters, self.lately()) {
            return;
        }
        match &next {
            Anchors::Sufficient(ids) => {
                mark!("quorum: a majority become anchors", if ids.len() == self.majority());
                mark!("quorum: a clean stop leaves anchors behind", if ids.len() < self.majority());
                tracing::info!(anchors = listed(ids), "the quorum now rests on the voters that remain");
            }
            Anchors::None => {
                mark!("quorum: anchors are lifted");
                mark!("quorum: anchors are lifted for a change of voters", if voters_must_change);
                tracing::info!("the quorum no longer rests on anchors");
            }
            Anchors::Required(_) => {}
        }
        self.propose(now, &Change::Anchors(next));
    }

    fn wanted_anchors(&self, now: Moment, state: &State) -> Option<Vec<BrokerId>> {
        let leadership = self.leadership.as_ref().filter(|_| self.can_be_anchored())?;
        if self.anchors != Anchors::None {
            let mut others = self.voters.iter().filter(|id| !self.anchors.ids().contains(id));
            let is_back = |id: &BrokerId| state.image.is_live(*id) && self.answers(now, *id);
            return (!others.any(is_back)).then(|| self.anchors.ids().to_vec());
        }

        let has_exited = |id: &BrokerId| match broker_state(state, *id) {
            Some(BrokerState::Stopped) => true,
            Some(BrokerState::Fenced) => {
                leadership.knocks.refused.get(id).is_some_and(|at| now - *at < KNOCK_AGAIN)
            }
            _ => false,
        };
        let present = self.present(now, state);
        let has_waited = leadership
            .knocks
            .since
            .is_some_and(|since| now - since >= state.image.settings().silent_voter_wait);
        let is_bare_majority =
            present.len() == self.majority() && (has_waited || self.voters.iter().any(has_exited));
        let is_one_short = present.len() + 1 == self.majority() && self.is_a_voter_leaving(now, state);
        (is_bare_majority || is_one_short).then_some(present)
    }

    /// The voters that are live on record, and that we have not listened for in vain.
    fn present(&self, now: Moment, state: &State) -> Vec<BrokerId> {
        let has_listened = self.leadership.as_ref().is_some_and(|it| it.has_listened(now, self.lately()));
        let is_present =
            |id: &BrokerId| state.image.is_live(*id) && (!has_listened || self.answers(now, *id));
        self.voters.iter().copied().filter(is_present).collect()
    }

    /// One or two voters are all needed anyway, and a change of voters is finished first.
    fn can_be_anchored(&self) -> bool {
        matches!(self.voters.len(), 3 | 5)
    }

    fn majority(&self) -> usize {
        majority_of(self.voters.len())
    }
}

fn broker_state(state: &State, id: BrokerId) -> Option<BrokerState> {
    state.image.broker(id).map(|broker| broker.health.broker_state)
}
