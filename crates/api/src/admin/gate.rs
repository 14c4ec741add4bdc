//! No operator is answered from the past. A request that changes the cluster, or whose answer permits a destructive
//! step, goes to its handler only once an echo shows that our image has every decision from before it was read.
//!
//! So names, rights and refusals are all judged by a current image. Meanwhile the request waits in the scheduler, which
//! drops it if its client hangs up, and charges its handler's time to its tenant as that of any other request.

use std::time::Duration;

use rustc_hash::FxHashMap;
use shoal_base::Moment;
use shoal_metadata::{Issued, Request};

use crate::{ConnectionId, Output};

/// Long enough for an election.
const PATIENCE: Duration = Duration::from_secs(8);
const SHORT_PATIENCE: Duration = Duration::from_secs(2);
const ASK_AGAIN: Duration = Duration::from_millis(200);
/// The scheduler looks again after a quarter of the wait so far, within these bounds.
const SHORTEST_DELAY: Duration = Duration::from_millis(1);
const LONGEST_DELAY: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum EchoNeed {
    None,
    /// Its answer can say that it is unconfirmed, so without a controller it does not wait.
    Preferred,
    /// It is required, but another broker may have one sooner.
    Description,
    Required,
}

#[derive(Clone, Copy)]
struct Echo {
    number: u64,
    index: u64,
    issued: Issued,
}

#[derive(Default)]
pub(crate) struct Gate {
    /// The first number that will do for each connection's next request, and since when it waits.
    waiting: FxHashMap<ConnectionId, (u64, Moment)>,
    asked: u64,
    /// When the last number was sent, until it is back.
    asked_at: Option<Moment>,
    /// One that is ahead of our image. If a later one replaced it, an image that keeps lagging would never reach any.
    early: Option<Echo>,
    reached: Option<Echo>,
    unsent: Option<u64>,
}

impl Gate {
    /// Zero once the request has its echo, or has waited long enough.
    pub fn delay(
        &mut self,
        now: Moment,
        connection: ConnectionId,
        need: EchoNeed,
        has_controller: bool,
    ) -> Duration {
        let patience = match need {
            EchoNeed::Required => PATIENCE,
            EchoNeed::Description => SHORT_PATIENCE,
            EchoNeed::Preferred if has_controller => SHORT_PATIENCE,
            _ => return Duration::ZERO,
        };
        let (number, since) = *self.waiting.entry(connection).or_insert((self.asked + 1, now));
        if self.echo_for(number).is_some() || now - since >= patience {
            return Duration::ZERO;
        }
        let is_on_its_way = self.early.is_some_and(|echo| echo.number >= number);
        if !is_on_its_way && self.asked_at.is_none_or(|at| now - at >= ASK_AGAIN) {
            self.asked += 1;
            (self.asked_at, self.unsent) = (Some(now), Some(self.asked));
        }
        ((now - since) / 4).clamp(SHORTEST_DELAY, LONGEST_DELAY)
    }

    /// For every request, as it goes to its handler. Ends its wait, and gives its echo if that has come.
    pub fn leave(&mut self, connection: ConnectionId) -> Option<Issued> {
        let (number, _) = self.waiting.remove(&connection)?;
        self.echo_for(number)
    }

    pub fn forget(&mut self, connection: ConnectionId) {
        self.waiting.remove(&connection);
    }

    pub fn handle_echo(&mut self, number: u64, index: u64, issued: Issued, own_index: u64) {
        self.asked_at.take_if(|_| number >= self.asked);
        self.early.get_or_insert(Echo { number: number.min(self.asked), index, issued });
        self.handle_image(own_index);
    }

    pub fn handle_image(&mut self, index: u64) {
        let reached = self.early.take_if(|echo| echo.index <= index);
        self.reached = self.reached.into_iter().chain(reached).max_by_key(|echo| echo.number);
    }

    pub fn poll(&mut self, outputs: &mut Vec<Output>) {
        outputs.extend(self.unsent.take().map(|number| Output::Ask(Request::EchoForAdmin(number))));
    }

    fn echo_for(&self, number: u64) -> Option<Issued> {
        self.reached.filter(|echo| echo.number >= number).map(|echo| echo.issued)
    }
}
