//! What can happen, and when.

use super::session::stamp;
use super::state::{BROKERS, Broker, Record, ReplicaState, Snapshot, State};
use super::{Fault, Histories, Rule};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Write(usize),
    Follow(usize),
    TakeRecord(usize),
    TakeWatermark(usize),
    Drop(usize),
    Vouch(usize),
    /// A trusted replica, or with none left the furthest suspect.
    Elect(usize),
    Restart(usize),
    Blackout,
    Delete,
    SnapshotMachine(usize),
    BackUp,
    GoBack,
    /// A reverted machine catches up with the metadata.
    Learn(usize),
}

impl Step {
    pub fn all() -> impl Iterator<Item = Self> {
        use Step::*;
        let of_one =
            [Write, Follow, TakeRecord, TakeWatermark, Drop, Vouch, Elect, Restart, SnapshotMachine, Learn];
        of_one.into_iter().flat_map(|step| (0..BROKERS).map(step)).chain([Blackout, Delete, BackUp, GoBack])
    }
}

impl Histories {
    pub(super) fn allows(&self, state: &State, step: Step) -> bool {
        let State { brokers, used, in_session, metadata, .. } = state;
        let leader = state.leader().map(|it| &brokers[it]);
        let leader_of = |it: usize| leader.filter(|_| in_session[it]);
        let is_informed = |it: usize| brokers[it].leads == state.role_of(it);
        let is_follower = |it| leader.is_some() && state.leader() != Some(it);
        let may_change_set = used.set_changes < self.set_changes;
        match step {
            Step::Write(it) => used.writes < self.writes && brokers[it].leads.is_some(),
            Step::Follow(it) => is_follower(it) && is_informed(it) && !in_session[it],
            Step::TakeRecord(it) => {
                leader_of(it).is_some_and(|leader| brokers[it].log.end() < leader.log.end())
            }
            Step::TakeWatermark(it) => leader_of(it)
                .is_some_and(|leader| brokers[it].committed < leader.committed.min(brokers[it].log.end())),
            Step::Drop(it) => {
                let others = || state.in_sync().filter(move |&other| other != it);
                let is_assumed = self.keeps(Rule::SomeHolderIsHeard) && !self.holders_may_be_away;
                may_change_set
                    && is_follower(it)
                    && metadata.replica_states[it] != ReplicaState::Behind
                    && others().all(|other| metadata.replica_states[other] == ReplicaState::Trusted)
                    && others().count() == 2
                    && (!is_assumed || others().any(|other| state.knows_what_clients_were_told(other)))
            }
            Step::Vouch(it) => {
                let is_fit = |leader: &Broker| {
                    brokers[it].stamp == leader.leads && brokers[it].committed >= leader.committed
                };
                may_change_set
                    && metadata.replica_states[it] != ReplicaState::Trusted
                    && leader_of(it).is_some_and(is_fit)
            }
            Step::Elect(it) => {
                used.elections < self.elections && state.role_of(it).is_none() && can_win(state, it)
            }
            Step::Restart(_) | Step::Blackout => used.restarts < self.restarts,
            Step::Delete => {
                used.deletions < self.deletions && leader.is_some_and(|it| it.start < it.committed)
            }
            Step::SnapshotMachine(_) => state.snapshot == Snapshot::NotTaken && self.fault == Fault::Revert,
            Step::BackUp => {
                state.snapshot == Snapshot::NotTaken
                    && self.fault == Fault::Restore
                    && state.with(ReplicaState::Behind).all(|it| it == 2)
            }
            Step::GoBack => match state.snapshot {
                // Any other run is refused by its peers, and comes back as an old disk does.
                Snapshot::OfMachine(it, then) => brokers[usize::from(it)].run == then.run,
                Snapshot::OfCluster { .. } => true,
                Snapshot::NotTaken | Snapshot::Spent => false,
            },
            Step::Learn(it) => !is_informed(it),
        }
    }

    pub(super) fn take(&self, state: &mut State, step: Step) {
        let leader = state.leader().unwrap_or_default();
        let ours = state.brokers[leader];
        match step {
            Step::Write(it) => {
                let Broker { log, leads, run, .. } = &mut state.brokers[it];
                let epoch = leads.expect("only a leader writes");
                log.push(Record { contents: state.used.writes, epoch, writer: (it as u8, *run) });
                state.used.writes += 1;
            }
            Step::Follow(it) => self.open_session(state, leader, it),
            Step::TakeRecord(it) => {
                let log = &mut state.brokers[it].log;
                log.push(ours.log[log.len()]);
                stamp(state, leader, it);
            }
            Step::TakeWatermark(it) => {
                state.brokers[it].committed = ours.committed.min(state.brokers[it].log.end())
            }
            Step::Drop(it) | Step::Vouch(it) => {
                state.metadata.replica_states[it] =
                    if step == Step::Drop(it) { ReplicaState::Behind } else { ReplicaState::Trusted };
                state.used.set_changes += 1;
            }
            Step::Elect(it) => {
                let has_better =
                    state.in_sync().any(|other| state.brokers[other].stamp.is_some() && other != it);
                state.harm.wins_in_vain |= state.brokers[it].has_yielded && has_better;
                state.metadata.replica_states[it] = ReplicaState::Trusted;
                state.begin_epoch(Some(it));
                state.used.elections += 1;
            }
            Step::Restart(it) => {
                state.restart(it);
                state.used.restarts += 1;
            }
            Step::Blackout => {
                (0..BROKERS).for_each(|it| state.restart(it));
                state.used.restarts += 1;
            }
            Step::Delete => {
                state.brokers[leader].start = ours.committed;
                state.used.deletions += 1;
            }
            Step::SnapshotMachine(it) => state.snapshot = Snapshot::OfMachine(it as u8, state.brokers[it]),
            Step::BackUp => {
                let State { metadata, brokers: [first, second, _], acknowledged, .. } = *state;
                state.snapshot = Snapshot::OfCluster { metadata, brokers: [first, second], acknowledged };
            }
            Step::GoBack => go_back(state),
            Step::Learn(it) => state.learn(it),
        }
    }
}

fn can_win(state: &State, it: usize) -> bool {
    let reach = |it: usize| (state.brokers[it].stamp, state.brokers[it].log.end());
    match state.metadata.replica_states[it] {
        ReplicaState::Trusted => true,
        ReplicaState::Suspect => {
            state.with(ReplicaState::Trusted).count() == 0
                && state.in_sync().all(|other| reach(other) <= reach(it))
        }
        ReplicaState::Behind => false,
    }
}

fn go_back(state: &mut State) {
    match std::mem::replace(&mut state.snapshot, Snapshot::Spent) {
        Snapshot::OfMachine(it, then) => {
            state.brokers[usize::from(it)] = then;
            // No link outlasts it.
            state.in_session[usize::from(it)] = false;
            if state.metadata.leader == Some(it) {
                state.in_session = Default::default();
            }
        }
        Snapshot::OfCluster { metadata, brokers, acknowledged } => {
            (state.metadata, state.acknowledged) = (metadata, acknowledged);
            for (now, then) in state.brokers.iter_mut().zip(brokers) {
                *now = Broker { run: now.run, ..then };
            }
            (0..BROKERS).for_each(|it| state.restart(it));
            // The present epoch ends even if the backup names no leader whose restart would end it.
            state.begin_epoch(None);
            state.metadata.replica_states[2] = ReplicaState::Behind;
        }
        Snapshot::NotTaken | Snapshot::Spent => unreachable!("there is nothing to go back to"),
    }
}
