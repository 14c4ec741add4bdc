//! How long one peer takes to confirm that it has synced what we sent it.
//!
//! The time covers its processor, its disk and the network both ways, and asks nothing of the peer's own judgement.

use std::collections::VecDeque;
use std::time::Duration;

use shoal_base::Moment;

/// While the peer owes an answer, a further send is timed at most this often.
const SAMPLE_EVERY: Duration = Duration::from_millis(5);
const MOST_SAMPLES: usize = 1024;
/// A peer that confirms nothing for this long has stalled. Stalls of 2 s must move no leader, and longer ones have
/// a rule of their own, so this is no evidence of slowness. Neither is the backlog that follows.
const STALL: Duration = Duration::from_millis(1500);
const AFTER_A_STALL: Duration = Duration::from_secs(1);
/// What a round of catching up may add to the answers behind it.
const FOR_A_ROUND: Duration = Duration::from_millis(100);

/// How many periods [`Summary::worst_lately`] covers.
const REMEMBERED: usize = 8;

/// The answers of one period.
#[derive(Clone, Copy, Default)]
struct Period {
    count: u32,
    total: Duration,
    longest: Duration,
}

impl Period {
    fn mean(self) -> Duration {
        self.total / self.count.max(1)
    }
}

/// One measure of a peer's answers: in the period that has just ended, and in the worst of the last few.
#[derive(Clone, Copy)]
pub struct Summary {
    pub last: Duration,
    pub worst_lately: Duration,
}

#[derive(Clone, Copy)]
pub struct Summaries {
    pub mean: Summary,
    pub longest: Summary,
}

#[derive(Default)]
pub struct AnswerTimes {
    /// The timed sends that are unanswered, oldest first: the link's total of bytes after each, and when it left.
    samples: VecDeque<(u64, Moment)>,
    /// When the unanswered probe left. There is one at most.
    probe: Option<Moment>,
    timed_at: Option<Moment>,
    answered_at: Moment,
    /// Waiting before this moment is not held against the peer.
    excused_until: Moment,
    period: Period,
    /// The periods that have ended, newest first.
    past: [Period; REMEMBERED],
    /// The peer has sent us records, so it should be timed even if we have nothing to send it.
    pub is_of_interest: bool,
    /// When we last said that it is overdue, if it still is.
    pub complained_at: Option<Moment>,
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
        let is_useful = self.oldest().is_none();
        if is_useful {
            (self.probe, self.timed_at) = (Some(now), Some(now));
        }
        is_useful
    }

    pub fn end_probe(&mut self, now: Moment) {
        if let Some(sent_at) = self.probe.take() {
            self.note_answer(now, sent_at);
        }
    }

    pub fn excuse_a_round(&mut self, now: Moment) {
        self.excused_until = self.excused_until.max(now + FOR_A_ROUND);
    }

    fn note_answer(&mut self, now: Moment, sent_at: Moment) {
        let silence = now - sent_at.max(std::mem::replace(&mut self.answered_at, now));
        if silence >= STALL {
            (self.excused_until, self.period) = (now + AFTER_A_STALL, Period::default());
        }
        if now > self.excused_until {
            let took = now - sent_at.max(self.excused_until);
            let Period { count, total, longest } = self.period;
            self.period = Period { count: count + 1, total: total + took, longest: longest.max(took) };
        }
    }

    /// Since when it has owed the oldest answer.
    pub fn oldest(&self) -> Option<Moment> {
        let oldest = self.samples.front().map(|&(_, at)| at).into_iter().chain(self.probe).min()?;
        Some(oldest.max(self.excused_until))
    }

    /// The longest that it has lately kept us waiting, or is doing now. `None` if it has not been timed lately.
    pub fn longest_lately(&self, now: Moment) -> Option<Duration> {
        let answered = [self.period, self.past[0]].into_iter().filter(|it| it.count > 0);
        let owed = self.oldest().filter(|&since| since <= now).map(|since| now - since);
        answered.map(|period| period.longest).chain(owed).max()
    }

    pub fn was_timed_since(&self, then: Moment) -> bool {
        self.timed_at > Some(then) || self.oldest().is_some()
    }

    /// `None` if no answer came in the period.
    pub fn end_period(&mut self) -> Option<Summaries> {
        self.past.rotate_right(1);
        self.past[0] = std::mem::take(&mut self.period);
        let summary = |measure: fn(Period) -> Duration| Summary {
            last: measure(self.past[0]),
            worst_lately: self.past.into_iter().map(measure).max().unwrap_or_default(),
        };
        (self.past[0].count > 0)
            .then(|| Summaries { mean: summary(Period::mean), longest: summary(|it| it.longest) })
    }

    pub fn is_idle(&self) -> bool {
        !self.is_of_interest && self.oldest().is_none() && self.period.count + self.past[0].count == 0
    }
}
