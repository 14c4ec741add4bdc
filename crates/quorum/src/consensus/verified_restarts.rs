//! A restarted voter counts in full if it has forgotten nothing since its last trusted run.
//!
//! Its machine can say so only of the runs that it has seen (`store/sync_watermark.rs`). The same broker may since have run
//! elsewhere, or without a sync watermark, and have promised more. But such a run was trusted only once its registration had
//! committed, and every later leader holds that entry. So whoever counts a verified restart looks in its own log, to the very end.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_base::{BrokerId, Incarnation, Moment, Sender};
use shoal_metadata::Delta;

use super::Consensus;
use super::counting::Vote;
use crate::state::State;
use crate::store::{LONGEST_LINE, Past};

/// A verified restart that has been silent for this long is no reason to read the end of the log twice.
const GONE: Duration = Duration::from_secs(3);

/// The last few runs of each voter that a log registers, the newest last.
#[derive(Clone, Default)]
pub struct Runs(BTreeMap<BrokerId, Vec<Incarnation>>);

impl Runs {
    pub fn of(state: &State) -> Self {
        let mut runs = Self::default();
        runs.note(state, &state.voter_ids());
        runs
    }

    /// Call after every entry. Returns whether it names a voter's run for the first time.
    fn note(&mut self, state: &State, voters: &[BrokerId]) -> bool {
        let registered = || voters.iter().filter_map(|id| state.image.broker(*id));
        self.0.retain(|id, _| registered().any(|voter| voter.id() == *id));
        let known = self.0.len();
        for voter in registered() {
            let runs = self.0.entry(voter.id()).or_default();
            if runs.last() != Some(&voter.incarnation()) {
                runs.drain(..runs.len().saturating_sub(LONGEST_LINE - 1));
                runs.push(voter.incarnation());
            }
        }
        self.0.len() > known
    }

    /// Whether a later run has registered in the place of this one.
    pub fn is_replaced(&self, run: Sender) -> bool {
        let earlier = self.0.get(&run.id).and_then(|runs| runs.split_last());
        earlier.is_some_and(|(last, earlier)| *last != run.incarnation && earlier.contains(&run.incarnation))
    }

    /// Whether the first of the line has registered, and since then no run but the others of the line.
    fn is_unbroken(&self, id: BrokerId, line: &[Incarnation]) -> bool {
        let Some((trusted, verified_restarts)) = line.split_first() else { return false };
        self.0.get(&id).and_then(|runs| runs.iter().rfind(|run| !verified_restarts.contains(run)))
            == Some(trusted)
    }
}

impl Consensus {
    pub(super) fn past_of(&self, id: BrokerId) -> Option<&Past> {
        if id == self.me.id { Some(&self.past) } else { self.peers.get(&id).map(|peer| &peer.past) }
    }

    pub fn is_verified_restart(&self, id: BrokerId) -> bool {
        let runs = self.runs_at_end.as_ref().filter(|(end, _)| *end == self.log().end());
        self.past_of(id)
            .zip(runs)
            .is_some_and(|(past, (_, runs))| past.line.len() > 1 && runs.is_unbroken(id, &past.line))
    }

    /// Whether we are a voter that has restarted, and whose machine does not vouch for its disk.
    pub fn may_have_forgotten(&self) -> bool {
        self.is_voter() && self.past.line.is_empty()
    }

    /// Whether so many voters have restarted that the log may have gone back with their disks.
    pub fn may_have_gone_back(&self, state: &State) -> bool {
        self.rests_on_restarts(state, |_| true)
    }

    /// Whether another cluster may go on from the same past. Our own folder is the only one whose identity we can know,
    /// and without a sync watermark we do not.
    pub fn may_be_a_clone(&self, state: &State) -> bool {
        let is_original = !self.past.line.is_empty() && !self.writer.may_be_a_clone(&self.past);
        self.rests_on_restarts(state, |id| {
            is_original || self.past_of(id).is_none_or(|it| it.line.len() <= 1)
        })
    }

    /// Whether some voter has restarted, and too few of the trusted ones count.
    fn rests_on_restarts(&self, state: &State, counts: impl Fn(BrokerId) -> bool) -> bool {
        let mut runs = self.peers.values().map(|peer| peer.sender).chain([self.me]);
        let vote = |&id| Vote { trusted: self.trusts(id) && counts(id), ..self.vote_of(id) };
        runs.any(|run| state.image.broker(run.id).is_some_and(|it| it.incarnation() != run.incarnation))
            && !self.electorate(&[]).has_enough_trusted(&Vec::from_iter(self.voters.iter().map(vote)))
    }

    /// Call after every entry that is applied.
    pub fn note_entry(&mut self, state: &State) {
        if self.runs.note(state, &state.voter_ids()) && self.is_voter() {
            // If that voter comes back empty, our disk must know that it had something to forget.
            self.writer.note_change(None);
        }
    }

    /// Reads the entries that are not applied yet, for as long as there is a verified restart to count.
    pub(super) fn review_runs(&mut self, now: Moment, state: &State) {
        let end = self.log().end();
        let is_needed = self.past.line.len() > 1
            || self.peers.values().any(|it| !it.trusted && it.past.line.len() > 1 && now - it.heard < GONE);
        if !is_needed || !self.is_voter() || self.runs_at_end.as_ref().is_some_and(|(at, _)| *at == end) {
            return;
        }
        let (mut state, mut runs) = (state.clone(), self.runs.clone());
        for index in state.index() + 1..=end.index {
            let entry = self.log().entry(index).expect("only applied entries are dropped");
            if state.apply(entry.term, &entry.data, &mut Delta::for_holder(self.me.id)).is_err() {
                return;
            }
            // A voter is needed for the very entry that unseats it.
            runs.note(&state, &self.voters);
        }
        self.runs_at_end = Some((end, runs));
    }

    /// A run that is trusted begins a line of its own, and has that put in a sync watermark. A newcomer does so with the
    /// very write that makes it trusted, since the quorum may need it from its first moment.
    pub(super) fn begin_line(&mut self) {
        let is_invited =
            !self.is_voter() && self.registered.is_some_and(|(index, _)| index <= self.leaders_commit);
        if (self.is_trusted() || is_invited) && self.past.line != [self.me.incarnation] {
            self.past.line = vec![self.me.incarnation];
            if self.is_voter() { self.writer.note_change(None) } else { self.writer.note_new_log() }
        }
    }
}
