//! No state is a dead end: once the faults stop, all who are not gone can elect a leader and become trusted.
//! So can sufficient anchors, with only as many others as make a majority. And so can a bare majority of verified restarts.

use super::Voters;
use super::anchors::Anchoring;
use super::state::State;
use super::steps::{Step, rank};

impl Voters {
    pub(super) fn can_recover(&self, state: &State) -> bool {
        self.sets_of(self.everybody()).all(|live| self.recovers_with(*state, &live))
    }

    pub(super) fn verified_restarts_can_recover(&self, state: &State) -> bool {
        let counts = |&voter: &usize| {
            let me = &state.voters[voter];
            me.trusted || me.is_verified_restart && me.successor.is_none()
        };
        let mut sets = self.sets_of(self.majority()).filter(|live| live.iter().all(counts));
        self.anchors > 0 || self.moves == 0 || sets.all(|live| self.recovers_with(*state, &live))
    }

    /// Of anchors that are a majority, one may have restarted and forgotten everything.
    pub(super) fn anchors_can_recover(&self, state: &State) -> bool {
        let anchors = || state.voters.iter().enumerate().filter(|(_, voter)| voter.is_anchor);
        let are_fit = anchors().filter(|(_, anchor)| !anchor.trusted).count() <= self.suspect_anchors();
        let with_anchors = |live: &Vec<usize>| anchors().all(|(anchor, _)| live.contains(&anchor));
        let know_it = |live: &Vec<usize>| self.best_of(state, live).1 == Anchoring::Sufficient;
        let mut sets = self.sets_of(self.majority()).filter(with_anchors).filter(know_it);
        !are_fit || sets.all(|live| self.recovers_with(*state, &live))
    }

    /// The voter with the newest log, and what it goes by once it has been told what is committed.
    fn best_of(&self, state: &State, live: &[usize]) -> (usize, Anchoring) {
        let best = *live.iter().max_by_key(|&&voter| rank(&state.voters[voter].log)).expect("some are live");
        let known = self.known_anchorings(state, &state.voters[best].log).last();
        (best, known.expect("it goes by something"))
    }

    fn recovers_with(&self, mut state: State, live: &[usize]) -> bool {
        let (best, anchoring) = self.best_of(&state, live);
        let campaign = state.campaigns.len();
        state = self.take(state, Step::Campaign { voter: best, term: state.unused_term(), anchoring });
        for &voter in live {
            if !state.campaigns[campaign].won && self.would_vote(&state, &state.voters[voter], campaign) {
                state = self.take(state, Step::Vote { voter, campaign });
            }
        }
        if !state.campaigns[campaign].won {
            return false;
        }
        state = self.take(state, Step::Write { campaign });
        for &voter in live {
            state =
                self.take(state, Step::Append { voter, campaign, end: state.campaigns[campaign].log.end() });
        }
        live.iter().all(|&voter| state.voters[voter].trusted)
    }
}
