//! A broker that lets work gather takes its turns in pairs: one starts a sync, and the next sends to peers.
//!
//! A follower cannot answer before the turn after its sync anyway. So the pairs halve the syncs and the packets
//! between brokers, and add far less to a write's wait than turns of twice the length would.

use std::time::Duration;

use shoal_base::Moment;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Step {
    Sync,
    Send,
    #[default]
    Both,
}

#[derive(Default)]
pub struct Stride {
    step: Step,
    taken_at: Moment,
    pace: Duration,
    /// Counts the turns that did only one half.
    pub paired_turns: u64,
}

impl Stride {
    /// `pace` is the time between turns, which is zero unless work gathers.
    pub fn next(&mut self, now: Moment, pace: Duration, sync_ended: bool) -> Step {
        let is_behind = now - self.taken_at >= 2 * pace || shoal_base::switch!("X_PAIRS", 0) == 0;
        let step = match self.step {
            _ if is_behind => Step::Both,
            Step::Sync => Step::Send,
            // A slow sync has missed its turn to be told, and need not wait for another.
            Step::Send if sync_ended => Step::Both,
            Step::Send => Step::Sync,
            Step::Both => Step::Send,
        };
        let paired_turns = self.paired_turns + u64::from(step != Step::Both);
        *self = Self { step, taken_at: now, pace, paired_turns };
        step
    }

    /// For the half that the last step left undone.
    pub fn deadline(&self) -> Option<Moment> {
        (self.step != Step::Both).then(|| self.taken_at + self.pace)
    }
}

#[cfg(test)]
mod tests {
    use super::Step::{Both, Send, Sync};
    use super::*;

    const PACE: Duration = Duration::from_millis(1);

    /// Each turn's time in milliseconds, and whether a sync ended just before it.
    fn steps(pace: Duration, turns: &[(u32, bool)]) -> (Vec<Step>, Option<Moment>) {
        let mut stride = Stride::default();
        let mut step = |&(at, synced)| stride.next(Moment::START + at * PACE, pace, synced);
        (turns.iter().map(&mut step).collect(), stride.deadline())
    }

    #[test]
    fn paced_turns_alternate_and_ask_for_the_other_half() {
        let (steps, deadline) = steps(PACE, &[(10, false), (11, true), (12, false), (13, true), (14, false)]);
        assert_eq!(steps, [Both, Send, Sync, Send, Sync]);
        assert_eq!(deadline, Some(Moment::START + 15 * PACE));
    }

    #[test]
    fn a_slow_sync_is_told_in_the_turn_that_finds_it_done() {
        let turns = [(10, false), (11, true), (12, false), (13, false), (14, true)];
        assert_eq!(steps(PACE, &turns).0, [Both, Send, Sync, Send, Both]);
    }

    #[test]
    fn a_broker_that_is_unpaced_or_behind_holds_nothing_back() {
        assert_eq!(steps(Duration::ZERO, &[(10, false), (10, true), (11, false)]), (vec![Both; 3], None));
        assert_eq!(steps(PACE, &[(10, false), (12, true), (15, false)]), (vec![Both; 3], None));
    }
}
