//! How long one peer takes to confirm that it has synced what we sent it.
//!
//! The time covers its processor, its disk and the network both ways, and asks nothing of the peer's own judgement.

use std::collections::VecDeque;
use std::time::Duration;

use shoal_base::Moment;

use crate::timeouts::REVIEW;

/// While the peer owes an answer, a further send is timed at most this often.
const SAMPLE_EVERY: Duration = Duration::from_millis(5);
const MOST_SAMPLES: usize = 1024;
/// A peer that confirms nothing for this long has stalled. Stalls of 2 s must move no leader, and longer ones have
/// a rule of their own, so this is no evidence of slowness. Neither is the backlog that follows.
const STALL: Duration = Duration::from_millis(1500);
const AFTER_A_STALL: Duration = Duration::from_secs(1);
/// What a round of catching up may add to the answers behind it.
const FOR_A_ROUND: Duration = Duration::from_millis(100);

/// An answer counts as recent for between one and two of these.
const PERIOD: Duration = Duration::from_secs(1);

/// What one decider has seen of a peer's answers since it last told the first, which judges for the whole broker.
pub struct Timing {
    longest: Option<Duration>,
    /// For how long the oldest answer has been owed.
    owed: Option<Duration>,
    last_took: Duration,
    timed_at: Option<Moment>,
    excused_until: Moment,
    is_of_interest: bool,
}

#[derive(Default)]
pub struct AnswerTimes {
    /// The timed sends that are unanswered, oldest first: the link's total of bytes after each, and when it left.
    samples: VecDeque<(u64, Moment)>,
    /// When the unanswered probe left. There is one at most.
    probe: Option<Moment>,
    timed_at: Option<Moment>,
    answered_at: Moment,
    pub last_took: Duration,
    /// Waiting before this moment is not held against the peer.
    excused_until: Moment,
    /// The excuse for rounds that left after the probe. It begins to count once that is answered.
    excused_after_probe: Moment,
    /// The longest answer since it was last taken.
    longest: Option<Duration>,
    /// When each of the last two periods with an answer began, and their longest answers. The newer comes first.
    recent: [Option<(Moment, Duration)>; 2],
    /// The peer has sent us records, so it should be timed even if we have nothing to send it.
    pub is_of_interest: bool,
    /// The other deciders that are owed an answer: for how long, and when they said so. Such a wait does not grow here,
    /// since it may have ended.
    owed_to_others: Vec<(usize, Duration, Moment)>,
}

impl AnswerTimes {
    /// The link has now carried `total` bytes.
    pub fn note_send(&mut self, now: Moment, total: u64) {
        let is_due = self.samples.back().is_none_or(|&(_, at)| now - at >= SAMPLE_EVERY);
        if is_due && self.samples.len() < MOST_SAMPLES {
            self.samples.push_back((total, now));
            self.timed_at = Some(now);
        }
    }

    pub fn note_credit(&mut self, now: Moment, credited: u64, sent: u64) {
        while let Some((_, sent_at)) = self.samples.pop_front_if(|&mut (total, _)| total <= credited) {
            self.note_answer(now, sent_at);
        }
        if self.samples.is_empty() && credited < sent {
            self.note_send(now, sent);
        }
    }

    /// Returns whether to send a probe, which is pointless while the peer owes an answer anyway.
    pub fn begin_probe(&mut self, now: Moment) -> bool {
        let is_useful = self.owed(now).is_none();
        if is_useful {
            (self.probe, self.timed_at) = (Some(now), Some(now));
        }
        is_useful
    }

    pub fn end_probe(&mut self, now: Moment) {
        if let Some(sent_at) = self.probe.take() {
            self.note_answer(now, sent_at);
            self.excused_until = self.excused_until.max(self.excused_after_probe);
        }
    }

    /// It does not excuse a lone probe that is ahead of it. Or a broker that feeds a peer steadily could never second another's finding.
    pub fn excuse_a_round(&mut self, now: Moment) {
        let is_behind_probe = self.probe.is_some() && self.samples.is_empty();
        let until = if is_behind_probe { &mut self.excused_after_probe } else { &mut self.excused_until };
        *until = (now + FOR_A_ROUND).max(*until);
    }

    fn note_answer(&mut self, now: Moment, sent_at: Moment) {
        let silence = now - sent_at.max(std::mem::replace(&mut self.answered_at, now));
        if silence >= STALL {
            self.excused_until = now + AFTER_A_STALL;
        }
        let took = now - sent_at.max(self.excused_until);
        self.last_took = took;
        self.note_wait(now, took);
    }

    fn note_wait(&mut self, now: Moment, took: Duration) {
        if now > self.excused_until {
            self.longest = self.longest.max(Some(took));
            match &mut self.recent[0] {
                Some((began, longest)) if now - *began < PERIOD => *longest = took.max(*longest),
                _ => self.recent = [Some((now, took)), self.recent[0]],
            }
        }
    }

    /// `None` if there is nothing to tell.
    pub fn take_timing(&mut self, now: Moment) -> Option<Timing> {
        (!self.is_idle(now)).then(|| Timing {
            longest: self.longest.take(),
            owed: self.owed(now),
            last_took: self.last_took,
            timed_at: self.timed_at,
            excused_until: self.excused_until,
            is_of_interest: std::mem::take(&mut self.is_of_interest),
        })
    }

    /// A stall or a round holds up the whole link, so one decider's excuse counts for all.
    pub fn add_timing(&mut self, now: Moment, from: usize, timing: &Timing) {
        self.excused_until = self.excused_until.max(timing.excused_until);
        self.timed_at = self.timed_at.max(timing.timed_at);
        self.is_of_interest |= timing.is_of_interest;
        if let Some(took) = timing.longest {
            self.last_took = timing.last_took;
            self.note_wait(now, took.min(now - self.excused_until));
        }
        self.owed_to_others.retain(|&(decider, ..)| decider != from);
        self.owed_to_others.extend(timing.owed.map(|owed| (from, owed, now)));
    }

    /// For how long it has owed any decider the oldest answer. It is zero while that is excused.
    pub fn owed(&self, now: Moment) -> Option<Duration> {
        let fresh = self.owed_to_others.iter().filter(|&&(.., told_at)| now - told_at <= 2 * REVIEW);
        let to_others = fresh.map(|&(_, owed, _)| owed.min(now - self.excused_until));
        to_others.chain(self.oldest().map(|since| now - since)).max()
    }

    /// The longest answer that has come since the last call.
    pub fn take_longest(&mut self) -> Option<Duration> {
        self.longest.take()
    }

    /// When this decider sent the oldest bytes that are unconfirmed, whatever has been excused.
    pub fn oldest_send(&self) -> Option<Moment> {
        self.samples.front().map(|&(_, at)| at)
    }

    /// Since when it has owed this decider the oldest answer.
    pub fn oldest(&self) -> Option<Moment> {
        let oldest = self.samples.front().map(|&(_, at)| at).into_iter().chain(self.probe).min()?;
        Some(oldest.max(self.excused_until))
    }

    /// The longest that it has lately kept us waiting, or is doing now. `None` if it has not been timed lately.
    pub fn longest_lately(&self, now: Moment) -> Option<Duration> {
        let answered = self.recent.into_iter().flatten().filter(|&(began, _)| now - began < 2 * PERIOD);
        let owed = self.owed(now).filter(|_| self.excused_until <= now);
        answered.map(|(_, longest)| longest).chain(owed).max()
    }

    pub fn was_timed_since(&self, then: Moment) -> bool {
        self.timed_at > Some(then) || self.oldest().is_some()
    }

    pub fn is_idle(&self, now: Moment) -> bool {
        !self.is_of_interest && self.owed(now).is_none() && self.longest.is_none()
    }
}
