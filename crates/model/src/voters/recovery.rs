//! No state is a dead end: once the faults stop, any majority plus one can elect a leader and become trusted.

use super::Voters;
use super::state::State;
use super::steps::{Step, rank};

impl Voters {
    pub(super) fn can_recover(&self, state: &State) -> bool {
        let needed = self.voters.min(self.majority() + 1);
        (0u32..1 << self.voters).filter(|set| set.count_ones() as usize == needed).all(|set| {
            let live: Vec<usize> = (0..self.voters).filter(|voter| set >> voter & 1 == 1).collect();
            self.recovers_with(*state, &live)
        })
    }

    fn recovers_with(&self, mut state: State, live: &[usize]) -> bool {
        let best = *live.iter().max_by_key(|&&voter| rank(&state.voters[voter].log)).expect("some are live");
        let campaign = state.campaigns.len();
        state = self.take(state, Step::Campaign { voter: best, term: state.unused_term() });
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
