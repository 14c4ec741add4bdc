//! What the controller may commit. Each step adds one view to the metadata log.

use super::state::{ReplicaState, Set, State, View, brokers};
use super::{Replicas, Rule};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Register(usize),
    RecordDamage(usize),
    Drop(usize),
    RecordGone(usize),
    Accept(Set),
    BeginLeaderlessEpoch,
    ElectTrusted(usize),
    ElectByReports(usize),
}

impl Replicas {
    pub(super) fn controller_steps(&self, state: &State, mut offer: impl FnMut(Step)) {
        let view = state.latest();
        let may_elect = state.used.elections < self.elections;
        let may_change_set = state.used.set_changes < self.set_changes;
        if let Some(set) = state.proposal.filter(|_| may_change_set) {
            offer(Step::Accept(set));
        }
        if may_elect && view.leader.is_some() {
            offer(Step::BeginLeaderlessEpoch);
        }
        for (broker, it) in state.brokers.iter().enumerate() {
            if view.incarnations[broker] != it.incarnation {
                offer(Step::Register(broker));
            }
            if view.damages[broker] != it.damages {
                offer(Step::RecordDamage(broker));
            }
            if state.used.absentees < self.absentees && view.is_member(broker) && !view.gone[broker] {
                offer(Step::RecordGone(broker));
            }
            let two_remain = brokers().all(|other| other == broker || view.is_trusted(other))
                || !self.keeps(Rule::DropsLeaveTwoTrusted);
            if may_change_set && view.is_member(broker) && !view.is_led_by(broker) && two_remain {
                offer(Step::Drop(broker));
            }
            if may_elect && view.is_trusted(broker) && !view.is_led_by(broker) {
                offer(Step::ElectTrusted(broker));
            }
            if may_elect && view.leader.is_none() && !view.is_trusted(broker) && self.wins(state, broker) {
                offer(Step::ElectByReports(broker));
            }
        }
    }

    /// The winner need not have the furthest log, so any that has what every other needs may win.
    fn wins(&self, state: &State, broker: usize) -> bool {
        let view = state.latest();
        let members = || brokers().filter(|&b| view.is_member(b));
        let Some(mine) = state.reports[broker].filter(|_| view.is_member(broker)) else { return false };
        let is_covered = |b: usize| state.reports[b].is_some_and(|theirs| theirs.needed <= mine.reach);
        let covered = || members().filter(|&b| is_covered(b));
        let are_enough = members().all(|b| is_covered(b) || view.gone[b])
            || covered().any(|b| view.is_trusted(b))
            || covered().count() >= 2 && !self.keeps(Rule::EveryMemberReports);
        are_enough && (covered().any(|b| !view.blank[b]) || !self.keeps(Rule::SomeMemberKeepsItsDisk))
    }

    /// Whether a proposal made on the view `then` passes the controller's checks on the view `now`.
    pub(super) fn would_accept(&self, set: Set, then: &View, now: &View) -> bool {
        let same_members = brokers().all(|b| !set[b] || then.incarnations[b] == now.incarnations[b]);
        then.epoch == now.epoch
            && (then.version == now.version || !self.keeps(Rule::ProposalsNameTheVersion))
            && (same_members || !self.keeps(Rule::ProposalsNameIncarnations))
    }

    pub(super) fn controller_takes(&self, state: &mut State, step: Step) {
        let old = state.latest();
        let mut new = old;
        match step {
            Step::Register(broker) => {
                new.incarnations[broker] = state.brokers[broker].incarnation;
                new.disks[broker] = state.brokers[broker].disk;
                new.blank[broker] |= new.disks[broker] != old.disks[broker];
                state.reports[broker].take_if(|_| self.keeps(Rule::ReportsAreOfAnIncarnation));
                new.gone[broker] = false;
                let whole_since = state.brokers[broker].whole_since;
                let is_verified_restart = whole_since <= old.incarnations[broker]
                    || whole_since < new.incarnations[broker]
                        && !self.keeps(Rule::VerifiedRestartsContinueTheRecord);
                if !is_verified_restart && self.keeps(Rule::EveryStartIsSuspect) {
                    new.suspect(broker);
                }
                if old.is_led_by(broker) && self.keeps(Rule::RestartEndsTheEpoch) {
                    new.begin_epoch(None);
                }
            }
            Step::RecordDamage(broker) => {
                new.damages[broker] = state.brokers[broker].damages;
                new.suspect(broker);
                new.version += 1;
                let is_news =
                    old.leader.is_some() || old.is_trusted(broker) || state.reports[broker].is_some();
                if old.is_led_by(broker) || is_news && self.keeps(Rule::DamageEndsTheEpoch) {
                    new.begin_epoch(old.leader.filter(|_| !old.is_led_by(broker)));
                }
            }
            Step::RecordGone(broker) => {
                (new.gone[broker], state.brokers[broker].forgetful) = (true, true);
                state.used.absentees += 1;
            }
            Step::Drop(broker) => {
                new.replica_states[broker] = ReplicaState::Behind;
                state.used.set_changes += 1;
            }
            Step::Accept(set) => {
                new.replica_states =
                    set.map(|is_in| if is_in { ReplicaState::Trusted } else { ReplicaState::Behind });
                state.proposal = None;
                state.used.set_changes += 1;
            }
            Step::BeginLeaderlessEpoch => new.begin_epoch(None),
            Step::ElectTrusted(broker) | Step::ElectByReports(broker) => {
                new.replica_states[broker] = ReplicaState::Trusted;
                new.begin_epoch(Some(broker as u8));
                state.used.elections += 1;
            }
        }
        brokers().for_each(|b| new.blank[b] &= new.replica_states[b] == ReplicaState::Suspect);
        if (new.epoch, new.replica_states) != (old.epoch, old.replica_states) {
            new.version = old.version + 1;
        }
        if new.epoch != old.epoch && self.keeps(Rule::ReportsAreOfTheEpoch) {
            state.reports = [None; 3];
        }
        state.proposal = state.proposal.filter(|&set| self.would_accept(set, &old, &new));
        state.views.push(new);
    }
}

impl View {
    fn suspect(&mut self, broker: usize) {
        if self.is_trusted(broker) {
            self.replica_states[broker] = ReplicaState::Suspect;
        }
    }

    fn begin_epoch(&mut self, leader: Option<u8>) {
        self.epoch += 1;
        self.leader = leader;
    }
}
