//! The questions to one peer, or to the controller, and the answers.

use std::collections::VecDeque;
use std::time::Duration;

use shoal_base::Moment;

pub struct Answer<T> {
    pub round: u64,
    /// It counts only once our image has reached this.
    pub index: u64,
    pub with: T,
}

#[derive(Default)]
pub struct Source<T> {
    /// Since the last turn.
    is_wanted: bool,
    /// The round of each question, and when it was asked.
    in_flight: VecDeque<(u64, Moment)>,
    /// The first and the last of the answers that are ahead of our image. If a later one replaced the first, an image that
    /// keeps lagging would never reach any.
    early: VecDeque<Answer<T>>,
    reached: Option<Answer<T>>,
    last_delay: Duration,
}

impl<T> Source<T> {
    pub fn answer_for(&self, round: u64) -> Option<&T> {
        self.reached.as_ref().filter(|it| it.round >= round).map(|it| &it.with)
    }

    pub fn answered_round(&self) -> Option<u64> {
        self.reached.as_ref().map(|it| it.round)
    }

    pub fn is_asked_for(&self, round: u64) -> bool {
        let answered = self.reached.iter().chain(&self.early).map(|it| it.round);
        self.is_wanted || answered.chain(self.in_flight.back().map(|&(asked, _)| asked)).any(|it| it >= round)
    }

    /// It is forgotten at the end of the turn if too many questions are in flight.
    pub fn want(&mut self, round: u64) {
        self.is_wanted |= !self.is_asked_for(round);
    }

    /// Whether to ask now. If so, notes it as done.
    pub fn ask(&mut self, now: Moment, round: u64, most_in_flight: usize) -> bool {
        let is_due = std::mem::take(&mut self.is_wanted) && self.in_flight.len() < most_in_flight;
        self.in_flight.extend(is_due.then_some((round, now)));
        is_due
    }

    pub fn hear(&mut self, now: Moment, answer: Answer<T>) {
        while let Some((_, asked_at)) = self.in_flight.pop_front_if(|(round, _)| *round <= answer.round) {
            self.last_delay = now - asked_at;
        }
        if self.early.back().or(self.reached.as_ref()).is_none_or(|last| last.round < answer.round) {
            self.early.truncate(1);
            self.early.push_back(answer);
        }
    }

    /// Returns whether an answer has come to count.
    pub fn reach(&mut self, index: u64) -> bool {
        let Some(last) = self.early.iter().rposition(|answer| answer.index <= index) else { return false };
        self.reached = self.early.drain(..=last).next_back();
        true
    }

    /// How long its last answer took, or its next has already.
    pub fn delay(&self, now: Moment) -> Duration {
        self.in_flight.front().map_or(self.last_delay, |&(_, asked_at)| self.last_delay.max(now - asked_at))
    }

    /// Takes the questions that have gone unanswered for so long to be lost.
    pub fn give_up_after(&mut self, now: Moment, timeouts: Duration) {
        self.in_flight.retain(|&(_, asked_at)| now - asked_at < timeouts);
    }
}
