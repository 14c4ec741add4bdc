//! Which produce request goes in next, when the broker cannot take them all.
//!
//! Every queue on a write's way lies between its admission and its answer: the leader's thread and disk, the links,
//! and the followers' threads and disks. So a limit on what has gone in and is not yet answered keeps all of them
//! short, whichever is the bottleneck. The excess waits in its producers' sockets, where it delays nobody else.
//!
//! - The [`Window`] finds that limit. Until a flood comes it is only a bound on memory.
//! - Those who find no room wait in the [`Line`], which shares it evenly among accounts and then among connections.
//! - A producer that has [`Credit`], because it takes far less than the others, does not wait at all.
//!
//! A request costs its [memory](crate::Request::memory): its bytes, and about a kilobyte for being a request.
//! The driver asks before it passes a request to the data plane, and holds the request if it is told to.

mod credit;
mod line;
#[cfg(test)]
mod tests;
mod window;

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;
use shoal_api::ConnectionId;
use shoal_base::{Moment, mark};
use shoal_view::Shedding;

use self::credit::{Credit, Earnings};
use self::line::Line;
use self::window::Window;

/// The cost of a request with one small record.
const SMALL_REQUEST: usize = 1536;
/// A producer that is called from the line may send this much even if the window is nearly full. One read then
/// takes in all its small requests, and one write answers them.
const QUANTUM: usize = 16 * SMALL_REQUEST;

/// Stands for whoever is behind a connection: a user, or an address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct AccountId(pub usize);

/// A connection that has sent a produce request.
struct Producer {
    account: AccountId,
    credit: Credit,
    /// When each unanswered request went in, and its cost. The oldest is first.
    unanswered: VecDeque<(Moment, usize)>,
    last_cost: usize,
    is_in_line: bool,
}

pub struct Admission {
    /// The bound on `in_flight` that holds for everybody.
    limit: usize,
    congested: bool,
    wait_outside: Duration,
    /// The cost of all unanswered requests.
    in_flight: usize,
    producers: FxHashMap<ConnectionId, Producer>,
    window: Window,
    line: Line,
    earnings: Earnings,
    /// The producer whose turn it is, and what is left of its quantum.
    called: Option<(ConnectionId, usize)>,
    counts: Shedding,
}

impl Admission {
    pub fn new(limit: usize) -> Self {
        Self {
            limit,
            congested: false,
            wait_outside: Duration::ZERO,
            in_flight: 0,
            producers: FxHashMap::default(),
            window: Window::default(),
            line: Line::default(),
            earnings: Earnings::default(),
            called: None,
            counts: Shedding::default(),
        }
    }

    /// While true, every produce request waits.
    pub fn set_congested(&mut self, congested: bool) {
        self.congested = congested;
    }

    /// How long requests now wait in the driver's own queues before they are offered.
    pub fn set_wait_outside(&mut self, wait: Duration) {
        self.wait_outside = wait;
    }

    /// To be called once a turn, before any request is offered.
    pub fn begin_turn(&mut self, now: Moment) {
        self.earnings.advance(now);
        self.window.advance(now, self.earnings.has_light_producers(now), !self.line.is_empty());
    }

    /// Whether the request may go in now. If not, its connection is in line, and will be called.
    pub fn offer(&mut self, now: Moment, id: ConnectionId, account: AccountId, cost: usize) -> bool {
        let (is_open, has_room) = (self.is_open(), self.has_room());
        let producer = self.producers.entry(id).or_insert_with(|| {
            self.line.enrol(account);
            let credit = self.earnings.open();
            Producer { account, credit, unanswered: VecDeque::new(), last_cost: 0, is_in_line: false }
        });
        producer.last_cost = cost;
        if producer.is_in_line {
            return false;
        }
        let is_admitted = match &mut self.called {
            _ if !is_open => false,
            Some((called, quantum)) if *called == id => {
                let has_quantum = *quantum > 0;
                if has_quantum {
                    *quantum = quantum.saturating_sub(cost);
                    self.line.charge(producer.account, id, cost);
                }
                has_quantum
            }
            _ if has_room && self.line.is_empty() => true,
            _ => {
                let has_credit = self.earnings.covers(&producer.credit, cost);
                mark!("node: a light producer passes the line", if has_credit);
                self.counts.passed += u64::from(has_credit);
                has_credit
            }
        };
        if is_admitted {
            self.earnings.spend(now, &mut producer.credit, cost);
            producer.unanswered.push_back((now, cost));
            self.in_flight += cost;
        } else {
            self.hold(id);
        }
        is_admitted
    }

    /// Whether a connection that has sent more should wait in line before any of that is read. Reading is work
    /// too, and is wasted if the client gives up meanwhile.
    pub fn holds_unread(&mut self, id: ConnectionId) -> bool {
        if !self.is_shedding() || self.called.is_some_and(|(called, _)| called == id) {
            return false;
        }
        let Some(producer) = self.producers.get(&id) else { return false };
        if producer.is_in_line {
            return true;
        }
        let would_pass = self.has_room() && self.line.is_empty() || self.is_light(id);
        if !would_pass {
            self.hold(id);
        }
        !would_pass
    }

    /// The next in line, if there is room. Its turn lasts until the next call, or [`Self::end_calls`].
    pub fn call_next(&mut self) -> Option<ConnectionId> {
        self.called = None;
        if !self.can_call() {
            return None;
        }
        let id = self.line.pop()?;
        let producer = self.producers.get_mut(&id).expect("a producer leaves the line when it goes");
        producer.is_in_line = false;
        // What it earned while it waited is no sign that it is light.
        self.earnings.forfeit(&mut producer.credit);
        self.called = Some((id, QUANTUM));
        Some(id)
    }

    pub fn end_calls(&mut self) {
        self.called = None;
    }

    /// For every reply, whatever kind of request it answers.
    pub fn handle_reply(&mut self, now: Moment, id: ConnectionId) {
        if let Some((since, cost)) = self.producers.get_mut(&id).and_then(|it| it.unanswered.pop_front()) {
            self.in_flight -= cost;
            self.window.note_answer(now - since + self.wait_outside, cost);
        }
    }

    pub fn handle_gone(&mut self, id: ConnectionId) {
        let Some(producer) = self.producers.remove(&id) else { return };
        mark!("node: a producer gives up while it waits in line", if producer.is_in_line);
        self.counts.gave_up += u64::from(producer.is_in_line);
        self.in_flight -= producer.unanswered.iter().map(|&(_, cost)| cost).sum::<usize>();
        self.line.remove(producer.account, id);
    }

    /// Whether it is a producer whose next request would probably pass the line.
    pub fn is_light(&self, id: ConnectionId) -> bool {
        self.producers
            .get(&id)
            .is_some_and(|it| !it.is_in_line && self.earnings.covers(&it.credit, it.last_cost))
    }

    pub fn is_shedding(&self) -> bool {
        self.window.size().is_some()
    }

    /// When the driver must next take a turn. A reply may bring that forward.
    pub fn deadline(&self) -> Option<Moment> {
        if self.can_call() && !self.line.is_empty() { Some(Moment::START) } else { self.window.deadline() }
    }

    /// The accounts that have most connections in line, and how many each has.
    pub fn most_held(&self, at_most: usize) -> Vec<(AccountId, usize)> {
        let mut held = Vec::from_iter(self.line.lengths());
        held.sort_unstable_by_key(|&(account, length)| (std::cmp::Reverse(length), account));
        held.truncate(at_most);
        held
    }

    /// The driver fills in the names of those who are held back.
    pub fn report(&self) -> Shedding {
        let waiting = self.line.lengths().map(|(_, length)| length).sum();
        Shedding { window_bytes: self.window.size(), waiting, ..self.counts.clone() }
    }

    fn hold(&mut self, id: ConnectionId) {
        let producer = self.producers.get_mut(&id).expect("only a producer is held");
        producer.is_in_line = true;
        self.line.push(producer.account, id);
        self.counts.held += 1;
    }

    fn is_open(&self) -> bool {
        !self.congested && self.in_flight < self.limit
    }

    fn has_room(&self) -> bool {
        self.window.size().is_none_or(|size| self.in_flight < size)
    }

    fn can_call(&self) -> bool {
        self.is_open() && self.has_room()
    }
}
