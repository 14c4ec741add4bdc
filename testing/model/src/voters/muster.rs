//! Which answers add up. Unless the trusted are enough by themselves, a campaign counts only runs that were alive at its
//! *muster*, and what they have said since.
//!
//! A candidate's muster is the start of its ballot. A leader holds one when it is elected, and another whenever it meets
//! a new run. Here it may do so at any time, or never.

use super::state::{Part, State};
use super::{Rule, Voters};

impl Voters {
    pub(super) fn has_votes(&self, state: &State, campaign: usize) -> bool {
        self.adds_up(state, campaign, 1, |part| part.voted, |part| part.voted_trusted)
    }

    pub(super) fn has_acks(&self, state: &State, campaign: usize, end: u8) -> bool {
        self.adds_up(state, campaign, end, |part| part.acked >= end, |part| part.acked_trusted >= end)
    }

    fn adds_up(
        &self,
        state: &State,
        campaign: usize,
        least: u8,
        ever_agreed: impl Fn(&Part) -> bool,
        trusted: impl Fn(&Part) -> bool,
    ) -> bool {
        if !self.musters(state, campaign) {
            return self.is_quorum(state, campaign, ever_agreed, trusted);
        }
        let agrees = |part: &Part| part.said_since_muster >= least;
        self.is_quorum(state, campaign, &trusted, &trusted)
            || self.is_quorum(state, campaign, agrees, |part| agrees(part) && trusted(part))
    }

    fn musters(&self, state: &State, campaign: usize) -> bool {
        self.has_musters
            && match state.campaigns[campaign].won {
                true => self.keeps(Rule::AcksNeedAMuster),
                false => self.keeps(Rule::VotesNeedAMuster) && self.keeps(Rule::RepliesNameTheirRecipient),
            }
    }

    pub(super) fn note_answer(&self, state: &mut State, voter: usize, campaign: usize, answer: u8) {
        let musters = self.musters(state, campaign);
        let part = &mut state.voters[voter].parts[campaign];
        if musters && !part.missed_muster {
            part.said_since_muster = part.said_since_muster.max(answer);
        }
    }

    /// Call when this voter restarts.
    pub(super) fn miss_musters(&self, state: &mut State, voter: usize) {
        for campaign in 0..state.campaigns.len() {
            state.voters[voter].parts[campaign].missed_muster = self.musters(state, campaign);
        }
    }
}

impl State {
    pub(super) fn muster(&mut self, campaign: usize) {
        for part in self.voters.iter_mut().map(|voter| &mut voter.parts[campaign]) {
            (part.missed_muster, part.said_since_muster) = (false, 0);
        }
    }
}
