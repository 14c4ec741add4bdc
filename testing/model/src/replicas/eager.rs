//! Steps that are taken at once, because waiting could not lead anywhere new. They keep the search small.

use super::state::{Progress, State, brokers};
use super::{Replicas, Rule};

impl Replicas {
    pub(super) fn take_eager_steps(&self, state: &mut State) {
        for broker in brokers() {
            while state.lags(broker) && self.gains_nothing_by_lagging(state, broker) {
                self.apply_next_view(state, broker);
            }
            if (state.used.crashes, state.used.process_crashes) == (self.crashes, self.process_crashes) {
                state.brokers[broker].synced = state.brokers[broker].written;
            }
            let is_asked =
                state.latest().leader.is_none() && state.view_of(broker).epoch == state.latest().epoch;
            if is_asked && broker < self.live && state.reports[broker].is_none() && state.may_report(broker) {
                self.report(state, broker);
            }
        }
        self.deliver_acks(state);
        self.commit_at_followers(state);

        let oldest = state.brokers.iter().map(|broker| broker.applied).min().unwrap_or(0);
        state.views = state.views[oldest as usize..].iter().copied().collect();
        state.brokers.iter_mut().for_each(|broker| broker.applied -= oldest);
    }

    fn gains_nothing_by_lagging(&self, state: &State, broker: usize) -> bool {
        let (me, view) = (&state.brokers[broker], state.view_of(broker));
        if broker >= self.live {
            return true;
        }
        if !state.is_registered(broker) {
            return self.keeps(Rule::FollowingAwaitsRegistration);
        }
        let stays_in_epoch = state.views[me.applied as usize + 1].epoch == view.epoch;
        me.leading.is_none() && !me.damaged && (stays_in_epoch || view.leader.is_none())
    }

    /// Every leader learns at once what it and those who follow it have synced.
    fn deliver_acks(&self, state: &mut State) {
        for leader in brokers() {
            let (Some(mut leading), Some(place)) =
                (state.brokers[leader].leading, state.epoch_entry_of(leader))
            else {
                continue;
            };
            let (view, epoch_entry) = (state.view_of(leader), &state.epoch_entries[place]);
            for (broker, it) in state.brokers[..self.live].iter().enumerate() {
                let is_known = view.incarnations[broker] == it.incarnation;
                let follows = self.followed_by(state, broker) == Some(place)
                    && (is_known || !self.keeps(Rule::FollowingAwaitsRegistration))
                    && epoch_entry.log.starts_with(&it.written.log);
                if broker == leader || follows {
                    let held = if self.keeps(Rule::AcksAwaitTheSync) { it.synced } else { it.written };
                    let end = held.log.agreement(&it.written.log);
                    let ack = Progress { end, stamped: held.stamp == epoch_entry.epoch, damaged: it.damaged };
                    // After a cut, the follower opens a new session.
                    let earlier = leading.progress[broker].filter(|earlier| earlier.damaged == ack.damaged);
                    leading.progress[broker] = earlier.max(Some(ack));
                }
            }
            state.brokers[leader].leading = Some(leading);
        }
    }
}
