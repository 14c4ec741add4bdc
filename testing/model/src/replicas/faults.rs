//! What can befall a broker's disk, and for how long it then counts as forgetful.

use super::state::{ReplicaState, Stamped, State};
use super::{Replicas, Rule};
use crate::list::List;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Crash,
    CrashProcess,
    RollBack(Stamped),
    ReplaceDisk,
    FindDamage,
    CutDamage { end: u8 },
}

impl Replicas {
    pub(super) fn fault_steps(&self, state: &State, broker: usize, mut offer: impl FnMut(Step)) {
        let (me, view) = (&state.brokers[broker], state.view_of(broker));
        if state.used.crashes < self.crashes {
            offer(Step::Crash);
        }
        if state.used.process_crashes < self.process_crashes {
            offer(Step::CrashProcess);
        }
        if state.used.rollbacks < self.rollbacks {
            if self.without.is_some() {
                offer(Step::RollBack(Stamped::default()));
                me.backups.iter().for_each(|&disk| offer(Step::RollBack(disk)));
            } else {
                earlier_disks(state, view.epoch, |disk| offer(Step::RollBack(disk)));
            }
        }
        if state.used.replacements < self.replacements {
            offer(Step::ReplaceDisk);
        }
        if state.used.damages < self.damages && !me.damaged && !me.synced.log.is_empty() {
            offer(Step::FindDamage);
        }

        let (is_recorded, is_behind) = (view.damages[broker] == me.damages, !view.is_member(broker));
        let may_cut = match self.without {
            Some(Rule::CutAwaitsItsRecord) => is_behind,
            Some(Rule::DamageEndsTheEpoch) => is_behind && is_recorded,
            _ => is_recorded,
        };
        if me.damaged && may_cut {
            (0..me.written.log.end().max(1)).for_each(|end| offer(Step::CutDamage { end }));
        }
    }

    pub(super) fn fault_strikes(&self, state: &mut State, broker: usize, step: Step) {
        let me = &mut state.brokers[broker];
        (me.leading, me.needed) = (None, None);
        match step {
            Step::Crash => {
                me.incarnation += 1;
                state.used.crashes += 1;
            }
            Step::CrashProcess => {
                me.incarnation += 1;
                state.used.process_crashes += 1;
            }
            Step::RollBack(disk) => {
                me.incarnation += 1;
                (me.synced, me.forgetful) = (disk, true);
                // Its copy of the metadata goes back too.
                me.applied = 0;
                state.used.rollbacks += 1;
            }
            Step::ReplaceDisk => {
                (me.incarnation, me.disk) = (me.incarnation + 1, me.disk + 1);
                (me.synced, me.forgetful, me.applied) = (Stamped::default(), true, 0);
                state.used.replacements += 1;
            }
            Step::FindDamage => {
                me.damages += 1;
                (me.damaged, me.forgetful) = (true, true);
                state.used.damages += 1;
                return;
            }
            Step::CutDamage { end } => {
                let stamp = if self.keeps(Rule::CutClearsTheStamp) { 0 } else { me.written.stamp };
                (me.synced, me.damaged) = (Stamped { stamp, log: me.written.log.prefix(end) }, false);
            }
        }
        me.written = me.synced;
        let is_in_doubt = match step {
            Step::RollBack(_) => self.keeps(Rule::SyncWatermarksAreCompared),
            step => matches!(step, Step::Crash | Step::ReplaceDisk),
        };
        if is_in_doubt {
            me.whole_since = me.incarnation;
        }
    }

    /// To show that a rule is needed, a disk must go back to what it really held. To show that the rules are
    /// enough, it may go back to more than that, which is a harder test and needs no history in the state.
    pub(super) fn take_backups(&self, state: &mut State) {
        for it in &mut state.brokers {
            if self.without.is_none() || state.used.rollbacks == self.rollbacks {
                it.backups = List::default();
            } else if !it.backups.contains(&it.synced) {
                it.backups.push(it.synced);
            }
        }
    }

    /// A disk is forgetful until the controller has recorded its restart or its damage, and after that for as
    /// long as it is Suspect: until it is vouched for, wins an election by reports, or is dropped.
    pub(super) fn end_forgetfulness(&self, state: &mut State) {
        let view = state.latest();
        for (broker, it) in state.brokers.iter_mut().enumerate() {
            let is_recorded =
                view.incarnations[broker] == it.incarnation && view.damages[broker] == it.damages;
            let is_suspect = view.replica_states[broker] == ReplicaState::Suspect
                && self.keeps(Rule::ForgetfulWhileSuspect);
            it.forgetful &= !is_recorded || is_suspect || view.gone[broker];
        }
    }
}

/// Every disk that a replica could have had up to `epoch`, whether or not this one did: part of some leader's
/// log, with no stamp, or with an earlier leader's and as much of that one's start as no truncation took.
fn earlier_disks(state: &State, epoch: u8, mut offer: impl FnMut(Stamped)) {
    let epoch_entries =
        &state.epoch_entries[..state.epoch_entries.partition_point(|epoch_entry| epoch_entry.epoch <= epoch)];
    for (place, first) in epoch_entries.iter().enumerate() {
        (0..=first.log.end()).for_each(|end| offer(Stamped { stamp: 0, log: first.log.prefix(end) }));
        let mut kept = first.start;
        for later in &epoch_entries[place..] {
            kept = kept.min(first.log.agreement(&later.log));
            for end in kept..=later.log.end() {
                offer(Stamped { stamp: first.epoch, log: later.log.prefix(end) });
            }
        }
    }
}
