//! How a session begins: the two logs are compared, and then the follower cuts its own or the leader yields.

use super::state::{Broker, Record, ReplicaState, State};
use super::{Histories, Rule};

impl Histories {
    pub(super) fn open_session(&self, state: &mut State, leader: usize, follower: usize) {
        let (ours, theirs) = (state.brokers[leader], state.brokers[follower]);
        let replica_state = state.metadata.replica_states[follower];
        let parting =
            self.compare_batches(&ours, &theirs, self.compare_histories(&ours, &theirs), replica_state);
        if self.yields(&ours, &theirs, parting, replica_state) {
            state.brokers[leader].has_yielded = true;
            state.brokers[leader].stamp.take_if(|_| self.keeps(Rule::YieldingClearsTheStamp));
            return state.restart(leader);
        }
        let cut =
            if self.keeps(Rule::CutIsWhereLogsDiffer) { parting } else { parting.min(theirs.committed) };
        let shared = theirs.log.agreement(&ours.log);
        let is_alarming = |from: u8| from.max(theirs.start) < theirs.committed;
        state.harm.is_alarm_wrong |= is_alarming(cut) != is_alarming(shared);
        state.harm.is_cut_needless |= cut < shared;

        // What the leader has deleted is skipped.
        let log = if cut < ours.start { ours.log.prefix(ours.start) } else { theirs.log.prefix(cut) };
        let start = theirs.start.min(cut).max(ours.start);
        let committed = theirs.committed.min(cut).max(start);
        state.brokers[follower] = Broker { log, start, committed, has_yielded: false, ..theirs };
        state.in_session[follower] = true;
        stamp(state, leader, follower);
    }

    fn compare_histories(&self, ours: &Broker, theirs: &Broker) -> u8 {
        let is_alike = |(one, other): &(&Record, &Record)| {
            one.epoch == other.epoch && (one.writer == other.writer || !self.keeps(Rule::WritersAreCompared))
        };
        let shared = ours.log.iter().zip(theirs.log.iter()).take_while(is_alike).count() as u8;
        let epoch_before = |offset| ours.log.prefix(offset).last().map(|it| it.epoch);
        let is_forgotten =
            !self.keeps(Rule::HistoryIsKept) && epoch_before(shared) < epoch_before(ours.start);
        if is_forgotten { 0 } else { shared }
    }

    /// The first offset at which they are found to differ, or `end`.
    fn compare_batches(&self, ours: &Broker, theirs: &Broker, end: u8, replica_state: ReplicaState) -> u8 {
        let first_difference = |from: u8| {
            let mut readable = from.max(ours.start).max(theirs.start)..end;
            readable.find(|&at| ours.log[usize::from(at)].contents != theirs.log[usize::from(at)].contents)
        };
        let committed = theirs.committed.min(end);
        let from = match replica_state {
            _ if !self.keeps(Rule::TailsAreCompared) => end,
            ReplicaState::Behind if self.keeps(Rule::OutsidersLastBatchIsCompared) => {
                committed.min(ours.committed).saturating_sub(1)
            }
            _ if self.keeps(Rule::LeadersTailIsCompared) => committed.min(ours.committed),
            _ => committed,
        };
        // If a batch differs that both have committed, the logs may have parted earlier.
        first_difference(from)
            .and_then(|at| if at < committed.min(ours.committed) { first_difference(0) } else { Some(at) })
            .unwrap_or(end)
    }

    fn yields(&self, ours: &Broker, theirs: &Broker, parting: u8, replica_state: ReplicaState) -> bool {
        let has_forgotten = parting < theirs.log.end() && theirs.stamp == ours.leads;
        let lacks_a_commit =
            parting.max(theirs.start) < theirs.committed && theirs.last_commit() > ours.last_commit();
        let could_lead = match replica_state {
            ReplicaState::Trusted => self.keeps(Rule::LeaderYieldsToTheTrusted),
            ReplicaState::Suspect => self.keeps(Rule::LeaderYieldsToSuspects) && theirs.stamp.is_some(),
            ReplicaState::Behind => false,
        };
        could_lead && (lacks_a_commit || has_forgotten && self.keeps(Rule::LeaderYieldsToItsOwnStamp))
    }
}

/// A log counts in an epoch once it has reached that epoch's start.
pub(super) fn stamp(state: &mut State, leader: usize, follower: usize) {
    let (ours, theirs) = (state.brokers[leader], &mut state.brokers[follower]);
    if ours.log.get(usize::from(theirs.log.end())).is_none_or(|next| Some(next.epoch) == ours.leads) {
        theirs.stamp = ours.leads;
    }
}
