//! A leader that has synced a record may delegate its commit. A follower then commits the record by itself, once it and the
//! other follower, if one counts, have synced it. The leader may never hear of that.
//!
//! Delegations and the followers' words to each other stay in the epoch entry for good, so they can arrive however late. A follower
//! commits as soon as it may, since no later moment could ask more of the next leaders.

use super::state::{Delegation, Leading, State, brokers};
use super::{Replicas, Rule};

impl Replicas {
    /// What the leader would delegate now, if that is news.
    pub(super) fn delegation(&self, state: &State, leader: usize, leading: &Leading) -> Option<Delegation> {
        let (me, view) = (&state.brokers[leader], state.view_of(leader));
        let epoch_entry = &state.epoch_entries[state.epoch_entry_of(leader)?];
        let end = if self.keeps(Rule::DelegationAwaitsTheSync) { me.synced } else { me.written }.log.end();
        let counts = |b: usize| {
            view.is_member(b)
                || leading.proposed.is_some_and(|set| set[b]) && self.keeps(Rule::DelegationAwaitsProposed)
        };
        let runs = std::array::from_fn(|b| (b != leader && counts(b)).then_some(view.incarnations[b]));
        let is_stamped = me.synced.stamp == epoch_entry.epoch || !self.keeps(Rule::DelegationAwaitsTheSync);
        let is_due = state.used.delegations < self.delegations
            && is_stamped
            && end > epoch_entry.start.max(epoch_entry.watermark).max(epoch_entry.delegated())
            && brokers().all(|b| !counts(b) || view.is_trusted(b));
        is_due.then_some(Delegation { end, runs })
    }

    pub(super) fn commit_at_followers(&self, state: &mut State) {
        for follower in 0..self.live {
            let Some(place) = self.followed_by(state, follower).filter(|_| self.delegations > 0) else {
                continue;
            };
            let (me, epoch_entry) = (state.brokers[follower], &mut state.epoch_entries[place]);
            let held = |rule| {
                let held = if self.keeps(rule) { me.synced } else { me.written };
                if held.stamp == epoch_entry.epoch { held.log.agreement(&epoch_entry.log) } else { 0 }
            };
            let (own, told) =
                (held(Rule::FollowersAwaitTheirOwnSync), held(Rule::FellowsTellOnlyWhatIsSynced));
            let word = &mut epoch_entry.words[follower][usize::from(me.incarnation)];
            *word = told.max(*word);

            for it in epoch_entry.delegations.iter().filter(|it| it.runs[follower] == Some(me.incarnation)) {
                let word_of = |fellow: usize, run: u8| match self.keeps(Rule::WordsAreOfARun) {
                    true => epoch_entry.words[fellow][usize::from(run)],
                    false => epoch_entry.words[fellow].into_iter().max().unwrap_or(0),
                };
                let fellows =
                    brokers().filter(|&b| b != follower && self.keeps(Rule::FollowersAwaitTheirFellow));
                let end =
                    fellows.filter_map(|b| Some(word_of(b, it.runs[b]?))).fold(own.min(it.end), u8::min);
                epoch_entry.committed_early = epoch_entry.committed_early.max(end);
            }
        }
    }
}
