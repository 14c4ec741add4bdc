//! What a broker does, as leader or follower, on the metadata it has applied.

use super::state::{Delegation, EpochEntry, Leading, Report, Set, Stamped, State, brokers};
use super::{Replicas, Rule};

const SETS_OF_TWO_OR_MORE: [Set; 4] =
    [[true, true, true], [true, true, false], [true, false, true], [false, true, true]];

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    ApplyMetadata,
    Sync,
    Write,
    RaiseWatermark(u8),
    Delegate(Delegation),
    Propose(Set),
    HearRefusal,
    /// One write to the follower's log: a truncation, a record or the stamp. A crash may fall between any two.
    Follow(Stamped),
    ReportUnasked,
}

impl Replicas {
    pub(super) fn broker_steps(&self, state: &State, broker: usize, mut offer: impl FnMut(Step)) {
        let me = &state.brokers[broker];
        if state.lags(broker) {
            offer(Step::ApplyMetadata);
        }
        if me.written != me.synced {
            offer(Step::Sync);
        }
        if let Some(leading) = &me.leading {
            self.leader_steps(state, broker, leading, &mut offer);
        } else if let Some(epoch_entry) = self.followed_by(state, broker) {
            offer(Step::Follow(next_write(me.written, &state.epoch_entries[epoch_entry])));
        }
        if !self.keeps(Rule::ReportsAreOfTheEpoch) && state.may_report(broker) {
            offer(Step::ReportUnasked);
        }
    }

    fn leader_steps(&self, state: &State, leader: usize, leading: &Leading, offer: &mut impl FnMut(Step)) {
        let view = state.view_of(leader);
        let epoch_entry = state.epoch_entries[state.epoch_entry_of(leader).expect("a leader has a reign")];
        if state.used.writes < self.writes {
            offer(Step::Write);
        }

        let holds = |broker: usize, end: u8, needs_stamp: Rule| {
            leading.progress[broker]
                .is_some_and(|it| it.end >= end && (it.stamped || !self.keeps(needs_stamp)))
        };
        let is_awaited = |&broker: &usize| {
            view.is_trusted(broker)
                || view.is_member(broker) && self.keeps(Rule::WatermarkAwaitsSuspects)
                || leading.proposed.is_some_and(|set| set[broker])
                    && self.keeps(Rule::WatermarkAwaitsProposed)
        };
        let awaited = brokers().filter(is_awaited);
        for end in epoch_entry.watermark + 1..=epoch_entry.log.end() {
            let is_held = awaited.clone().count() >= 2
                && awaited.clone().all(|b| holds(b, end, Rule::WatermarkAwaitsStamps));
            // It may also hear of a commit from the follower that made it.
            if is_held || end <= epoch_entry.committed_early {
                offer(Step::RaiseWatermark(end));
            }
        }
        if let Some(delegation) = self.delegation(state, leader, leading) {
            offer(Step::Delegate(delegation));
        }

        if leading.proposed.is_some() {
            offer(Step::HearRefusal);
        } else if state.used.set_changes < self.set_changes {
            let bar = if self.keeps(Rule::JoiningNeedsTheWatermark) { epoch_entry.watermark } else { 0 };
            let bar = if self.keeps(Rule::JoiningNeedsWhatIsDelegated) {
                bar.max(epoch_entry.delegated())
            } else {
                bar
            };
            let is_sound = |b: usize| {
                leading.progress[b].is_none_or(|it| !it.damaged) || !self.keeps(Rule::VouchingAwaitsTheCut)
            };
            let stays_unheard = |b: usize| {
                view.is_trusted(b) || view.is_member(b) && !self.keeps(Rule::OnlyTheTrustedStayUnheard)
            };
            let is_fit = |b| stays_unheard(b) || is_sound(b) && holds(b, bar, Rule::JoiningNeedsTheStamp);
            for set in SETS_OF_TWO_OR_MORE.into_iter().filter(|set| set[leader]) {
                let is_news = brokers().any(|b| if set[b] { !view.is_trusted(b) } else { view.is_member(b) });
                if is_news && brokers().all(|b| !set[b] || is_fit(b)) {
                    offer(Step::Propose(set));
                }
            }
        }
    }

    /// The epoch entry whose appends `broker` takes.
    pub(super) fn followed_by(&self, state: &State, broker: usize) -> Option<usize> {
        let may_follow = state.is_registered(broker) || !self.keeps(Rule::FollowingAwaitsRegistration);
        let (me, view) = (&state.brokers[broker], state.view_of(broker));
        let carries_on = view.damages[broker] == me.damages && view.is_member(broker);
        let is_follower = (!me.damaged || carries_on) && !view.is_led_by(broker);
        state.epoch_entry_of(broker).filter(|_| may_follow && is_follower)
    }

    pub(super) fn broker_takes(&self, state: &mut State, broker: usize, step: Step) {
        let (view, latest, epoch_entry) =
            (state.view_of(broker), state.latest(), state.epoch_entry_of(broker));
        let me = &mut state.brokers[broker];
        match (step, &mut me.leading, epoch_entry) {
            (Step::ApplyMetadata, ..) => self.apply_next_view(state, broker),
            (Step::Sync, ..) => me.synced = me.written,
            (Step::Follow(written), ..) => me.written = written,
            (Step::ReportUnasked, ..) => self.report(state, broker),
            (Step::Write, _, Some(epoch_entry)) => {
                me.written.log.push(view.epoch);
                state.epoch_entries[epoch_entry].log = me.written.log;
                state.used.writes += 1;
            }
            (Step::RaiseWatermark(end), _, Some(epoch_entry)) => {
                state.epoch_entries[epoch_entry].watermark = end;
                if self.keeps(Rule::WinnersHoldTheWatermark) {
                    me.needed = me.needed.max(Some((view.epoch, end)));
                }
            }
            (Step::Delegate(delegation), _, Some(epoch_entry)) => {
                state.epoch_entries[epoch_entry].delegations.push(delegation);
                if self.keeps(Rule::WinnersHoldWhatIsDelegated) {
                    me.needed = Some((view.epoch, delegation.end));
                }
                state.used.delegations += 1;
            }
            (Step::Propose(set), Some(leading), _) => {
                leading.proposed = Some(set);
                if self.would_accept(set, &view, &latest) {
                    state.proposal = Some(set);
                }
            }
            (Step::HearRefusal, Some(leading), _) if view.version == latest.version => {
                leading.proposed = None;
                state.proposal = state.proposal.filter(|_| !self.keeps(Rule::RefusalIsFinal));
            }
            // A refusal at a later version says nothing of whether an earlier copy was accepted.
            (Step::HearRefusal, ..) => {}
            _ => unreachable!("only a leader is offered {step:?}"),
        }
    }

    pub(super) fn report(&self, state: &mut State, broker: usize) {
        let me = &state.brokers[broker];
        // One that is trusted could be elected as it is, so it need not wait for its disk.
        let told = if state.view_of(broker).is_trusted(broker) { me.written } else { me.synced };
        let last_epoch = told.log.last().copied().unwrap_or(0);
        let rank = if self.keeps(Rule::ReportsRankByStamp) { told.stamp } else { last_epoch };
        let reach = (rank, told.log.agreement(&me.written.log));
        state.reports[broker] = Some(Report { reach, needed: me.needed.map_or(reach, |it| it.min(reach)) });
    }

    pub(super) fn apply_next_view(&self, state: &mut State, broker: usize) {
        let old = state.view_of(broker);
        state.brokers[broker].applied += 1;
        let (new, is_registered) = (state.view_of(broker), state.is_registered(broker));
        let me = &mut state.brokers[broker];

        me.leading = me.leading.filter(|_| new.epoch == old.epoch);
        me.needed = me.needed.filter(|_| new.leader.is_none() || new.is_led_by(broker));
        if let Some(leading) = &mut me.leading {
            leading.proposed = leading.proposed.filter(|_| new.version == old.version);
            for restarted in brokers().filter(|&b| new.incarnations[b] != old.incarnations[b]) {
                leading.progress[restarted].take_if(|_| self.keeps(Rule::ProgressIsOfAnIncarnation));
            }
        } else if new.is_led_by(broker) && is_registered && !me.damaged {
            me.leading = Some(Leading::default());
            let before = (me.written.stamp, me.written.log.end());
            me.needed.get_or_insert(if self.keeps(Rule::WinnersHoldWhatCameBefore) {
                before
            } else {
                (0, 0)
            });
            me.written.stamp = new.epoch;
            let log = me.written.log;
            state.epoch_entries.push(EpochEntry {
                epoch: new.epoch,
                start: log.end(),
                log,
                ..EpochEntry::default()
            });
            state.epoch_entries.sort_by_key(|epoch_entry| epoch_entry.epoch);
        }
    }
}

/// The next thing that a follower of `epoch_entry` writes; nothing new if it is level.
fn next_write(mut mine: Stamped, epoch_entry: &EpochEntry) -> Stamped {
    let agreed = mine.log.agreement(&epoch_entry.log);
    if agreed < mine.log.end() {
        mine.log = mine.log.prefix(agreed);
    } else if agreed >= epoch_entry.start && mine.stamp != epoch_entry.epoch {
        mine.stamp = epoch_entry.epoch;
    } else {
        mine.log = epoch_entry.log.prefix(agreed + 1);
    }
    mine
}
