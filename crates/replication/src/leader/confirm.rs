//! Finding out whether we still lead, for the few answers that a deposed leader must not give.
//!
//! Any successor comes from the copies that count. If each of them, asked after the question arose, knows
//! of no later epoch, then none had begun. While one of them is down, an [echo](crate::echo) answers instead.

use std::collections::VecDeque;
use std::time::Duration;

use shoal_base::{BrokerId, Moment};

use super::Leader;
use crate::context::Context;
use crate::message::Message;
use crate::notice::{Notice, Refusal, Waiter};
use crate::patience::PROMPT;

#[derive(Clone, Copy)]
pub(super) enum Purpose {
    Caller,
    Refuse(Refusal),
}

struct Question {
    round: u64,
    waiter: Waiter,
    purpose: Purpose,
    since: Moment,
}

impl Question {
    fn answer(self, outcome: Result<(), Refusal>) -> Notice {
        match self.purpose {
            Purpose::Caller => Notice::Confirmed(self.waiter, outcome),
            Purpose::Refuse(refusal) => Notice::Written(self.waiter, outcome.and(Err(refusal))),
        }
    }
}

#[derive(Default)]
pub(super) struct Confirmations {
    round: u64,
    open: VecDeque<Question>,
}

impl Confirmations {
    pub fn oldest_wait(&self, cx: &Context) -> Option<Duration> {
        self.open.front().map(|oldest| cx.now.at - oldest.since)
    }
}

impl Leader {
    pub fn confirm(&mut self, cx: &mut Context, waiter: Waiter) {
        self.begin_confirmation(cx, waiter, Purpose::Caller);
    }

    pub(super) fn begin_confirmation(&mut self, cx: &mut Context, waiter: Waiter, purpose: Purpose) {
        let question = Question { round: self.begin_round(cx), waiter, purpose, since: cx.now.at };
        self.confirmations.open.push_back(question);
        self.finish_confirmations(cx);
        self.watch(cx);
    }

    pub(super) fn begin_round(&mut self, cx: &mut Context) -> u64 {
        self.confirmations.round = cx.next_round();
        for follower in &self.followers {
            self.check_with(cx, follower.broker);
        }
        self.confirmations.round
    }

    /// Also sent on every new link, which is how a leader with stale metadata learns that it is deposed.
    pub fn check_with(&self, cx: &mut Context, broker: BrokerId) {
        if self.followers.iter().any(|follower| follower.broker == broker) {
            let check =
                Message::Check { partition: self.id, epoch: self.epoch, round: self.confirmations.round };
            cx.links.send(broker, &check);
        }
    }

    pub fn handle_checked(&mut self, cx: &mut Context, from: BrokerId, round: u64) {
        if let Some(follower) = self.follower(from) {
            follower.checked = follower.checked.max(round);
            self.finish_confirmations(cx);
        }
    }

    pub(super) fn finish_confirmations(&mut self, cx: &mut Context) {
        let counted = self.followers.iter().filter(|follower| follower.counts());
        let checked = counted.map(|follower| follower.checked).min().unwrap_or(u64::MAX);
        let round = checked.max(cx.echoed);
        while let Some(question) = self.confirmations.open.pop_front_if(|oldest| oldest.round <= round) {
            cx.notices.push_back(question.answer(Ok(())));
        }
        self.finish_renewal(cx, checked);
    }

    pub(super) fn needs_echo(&self, cx: &Context) -> bool {
        let renewing_for = self.renewals.asked.map(|(_, since)| cx.now.at - since);
        let is_any_down = || self.followers.iter().any(|f| f.counts() && !f.live);
        // Readers need no follower, so one that is merely out of reach must not keep them waiting.
        renewing_for >= Some(if self.renewals.was_echoed { Duration::ZERO } else { PROMPT })
            || (renewing_for.is_some() || !self.confirmations.open.is_empty()) && is_any_down()
    }

    pub(super) fn fail_confirmations(&mut self, cx: &mut Context) {
        cx.notices.extend(self.confirmations.open.drain(..).map(|open| open.answer(Err(Refusal::NotLeader))));
    }
}
