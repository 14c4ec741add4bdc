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
/// A shorter wait is not told to the controller. Much of it may lie after the echo, and then a client's last change could
/// pass for a later one.
const LONG_WAIT: Duration = Duration::from_secs(1);
/// What lay behind a long wait has come up within this. Without a limit, a connection that is never empty would stay held.
const BACKLOG_LASTS: Duration = Duration::from_secs(2);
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
    /// For a connection with requests that lay behind a long wait: when that began, and when it ended.
    held_up: FxHashMap<ConnectionId, (Moment, Moment)>,
    asked: u64,
    /// When the last number was sent, until it is back.
    asked_at: Option<Moment>,
    /// One that is ahead of our image. If a later one replaced it, an image that keeps lagging would never reach any.
    early: Option<Echo>,
    reached: Option<Echo>,
    unsent: Option<u64>,
}

impl Gate {
    /// Zero once the request has its echo, or has waited long enough. While it may have been given up, no echo will do.
    pub fn delay(
        &mut self,
        now: Moment,
        connection: ConnectionId,
        need: EchoNeed,
        has_controller: bool,
        may_be_given_up: bool,
    ) -> Duration {
        let patience = match need {
            EchoNeed::Required => PATIENCE,
            EchoNeed::Description => SHORT_PATIENCE,
            EchoNeed::Preferred if has_controller => SHORT_PATIENCE,
            _ => return Duration::ZERO,
        };
        let waiting = self.waiting.entry(connection).or_insert((self.asked + 1, now));
        if may_be_given_up {
            waiting.0 = self.asked + 1;
        }
        let (number, since) = *waiting;
        if self.echo_for(number).is_some() || now - since >= patience {
            return Duration::ZERO;
        }
        let is_on_its_way = self.early.is_some_and(|echo| echo.number >= number);
        if !may_be_given_up && !is_on_its_way && self.asked_at.is_none_or(|at| now - at >= ASK_AGAIN) {
            self.asked += 1;
            (self.asked_at, self.unsent) = (Some(now), Some(self.asked));
        }
        ((now - since) / 4).clamp(SHORTEST_DELAY, LONGEST_DELAY)
    }

    /// For every request, as it goes to its handler. Ends its wait, and gives its echo if that has come.
    pub fn leave(&mut self, now: Moment, connection: ConnectionId, is_followed: bool) -> Option<Issued> {
        let (waited, before) = (self.waiting.remove(&connection), self.held_up.remove(&connection));
        let began = waited.map_or(now, |(_, since)| since);
        let before = before.filter(|&(_, ended)| began - ended <= BACKLOG_LASTS);
        let since = before.map_or(began, |(since, _)| since);
        let held_for = Some(now - since).filter(|&wait| wait >= LONG_WAIT).unwrap_or_default();
        let behind = if now - began >= LONG_WAIT { Some((since, now)) } else { before };
        self.held_up.extend(behind.filter(|_| is_followed).map(|it| (connection, it)));
        self.echo_for(waited?.0).map(|issued| Issued { held_for, ..issued })
    }

    pub fn forget(&mut self, connection: ConnectionId) {
        self.waiting.remove(&connection);
        self.held_up.remove(&connection);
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_that_lay_behind_a_held_one_was_held_as_long() {
        let (mut gate, connection) = (Gate::default(), ConnectionId(1));
        let mut held_for = |from, to, is_followed| {
            let [from, to] = [from, to].map(|it| Moment::START + Duration::from_secs(it));
            gate.delay(from, connection, EchoNeed::Required, true, false);
            gate.handle_echo(gate.asked, 0, Issued::default(), 0);
            gate.leave(to, connection, is_followed).unwrap().held_for.as_secs()
        };
        assert_eq!([held_for(0, 3, true), held_for(3, 3, true), held_for(4, 4, false)], [3, 3, 4]);
        assert_eq!(held_for(4, 4, true), 0, "its client has sent this one since it had an answer");
        assert_eq!([held_for(10, 13, true), held_for(15, 15, true), held_for(16, 16, true)], [3, 5, 0]);
    }

    #[test]
    fn a_request_that_may_have_been_given_up_takes_no_echo_from_that_time_and_counts_as_held() {
        let (mut gate, [doubted, other]) = (Gate::default(), [1, 2].map(ConnectionId));
        let at = |seconds| Moment::START + Duration::from_secs(seconds);
        let waits = |gate: &mut Gate, now, connection, may_be_given_up| {
            let delay = gate.delay(at(now), connection, EchoNeed::Required, true, may_be_given_up);
            gate.handle_echo(gate.asked, 0, Issued::default(), 0);
            !delay.is_zero()
        };
        assert!(waits(&mut gate, 0, doubted, true) && waits(&mut gate, 0, other, false));
        assert!(waits(&mut gate, 1, doubted, true) && waits(&mut gate, 2, doubted, false));
        assert!(!waits(&mut gate, 2, doubted, false));
        assert_eq!(gate.leave(at(2), doubted, false).unwrap().held_for.as_secs(), 2);

        assert!(waits(&mut gate, 3, doubted, true) && !waits(&mut gate, 11, doubted, true));
        assert_eq!(gate.leave(at(11), doubted, false), None);
    }
}
