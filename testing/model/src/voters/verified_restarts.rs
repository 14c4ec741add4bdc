//! Verified restarts: restarted voters whose machines vouch that their disks have lost nothing since a trusted run.
//!
//! A voter *leaves* a machine, which keeps its disk and its sync watermark, and goes on elsewhere from a copy as a suspect. It
//! may *return* at any time. If it does so at once, that is a crash of its process. If it has promised anything
//! meanwhile, that is a rollback of which the sync watermark knows nothing.

use super::state::{Entry, Log, State, Voter};
use super::steps::Step;
use super::{Rule, Voters};

/// A disk for which a sync watermark vouches.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Parked {
    term: u8,
    vote: Option<u8>,
    log: Log,
}

impl Parked {
    fn of(voter: &Voter) -> Self {
        Self { term: voter.term, vote: voter.vote, log: voter.log }
    }
}

impl Voters {
    pub(super) fn possible_moves(&self, state: &State, voter: usize, steps: &mut Vec<Step>) {
        let me = &state.voters[voter];
        if state.moves < self.moves && me.trusted {
            // Trust no longer only adds to what a run can do, so its registration may come late or never.
            let latest = if self.tries_recovery { me.log.end() } else { self.entries + self.anchorings };
            let places = me.log.end()..=latest;
            steps.extend(places.map(|registers_from| Step::Leave { voter, registers_from }));
        }
        if me.parked.is_some() {
            steps.push(Step::Return { voter });
        }
    }

    pub(super) fn leave(&self, state: &mut State, voter: usize, registers_from: u8) {
        state.moves += 1;
        self.restart(state, voter);
        let me = &mut state.voters[voter];
        (me.parked, me.successor, me.registers_from) = (Some(Parked::of(me)), None, registers_from);
    }

    pub(super) fn come_back(&self, state: &mut State, voter: usize) {
        let me = &mut state.voters[voter];
        let parked = me.parked.take().expect("it has left a machine");
        if parked != Parked::of(me) {
            me.forget();
            me.has_old_sync_watermark = true;
        }
        (me.term, me.vote, me.log) = (parked.term, parked.vote, parked.log);
        state.returns += 1;
        self.restart(state, voter);
        state.voters[voter].is_verified_restart = true;
    }

    /// Whether the candidate or leader of a campaign takes this voter's word as that of a trusted one.
    pub(super) fn counts_in_full(&self, state: &State, voter: usize, campaign: usize) -> bool {
        let (me, it) = (&state.voters[voter], &state.campaigns[campaign]);
        let seen = match self.without {
            Some(Rule::VerifiedRestartsAreLookedUp) => Log::default(),
            Some(Rule::VerifiedRestartsAreLookedUpToTheEnd) => it.log.prefix(it.log.end().saturating_sub(1)),
            _ => it.log,
        };
        let is_seen = |(place, entry): (u8, Entry)| seen.get(place as usize) == Some(&entry);
        me.trusted || me.is_verified_restart && !me.successor.is_some_and(is_seen)
    }
}
