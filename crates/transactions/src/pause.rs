//! A backup stops commits for a moment, so that it can read ends and offsets at which every transaction is whole.
//!
//! Nothing rests on the pause's timer. The backup believes what it has read only if every shard gives the same
//! [`Standstill`] before and after. A commit that waits is like one that was slow on its way.

use std::time::Duration;

use shoal_base::{Account, Moment, ProducerEpoch};
use shoal_coordinator::{Tick, Ticket};
use shoal_status::Standstill;

use crate::{Asked, Flow, Question};

/// A connection has one at most, unless its client hangs up. Any more are not held.
const MOST_HELD: usize = 100_000;

#[derive(Default)]
pub struct Pause {
    until: Option<Moment>,
    held: Vec<Held>,
    /// Those that were let through, whatever came of them.
    pub commits: u64,
}

pub struct Held {
    pub ticket: Ticket,
    account: Account,
    connected: Tick,
    name: String,
    producer: ProducerEpoch,
    flow: Flow,
}

impl Pause {
    pub fn set(&mut self, now: Moment, length: Duration) {
        self.until = Some(now + length.min(Standstill::LONGEST));
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.until
    }

    /// Whether the question must wait for the pause to end.
    pub fn hold(&mut self, asked: &Asked) -> bool {
        let &Asked { ticket, account, connected, transactional_id, ref question } = asked;
        let &Question::End { producer, commits: true, flow, .. } = question else { return false };
        let holds = self.until.is_some() && self.held.len() < MOST_HELD;
        if holds {
            self.held.push(Held {
                ticket,
                account,
                connected,
                name: transactional_id.into(),
                producer,
                flow,
            });
        } else {
            self.commits += 1;
        }
        holds
    }

    /// Gives the commits that have waited, if the pause is over.
    pub fn poll(&mut self, now: Moment) -> Vec<Held> {
        self.until.take_if(|until| *until <= now).map(|_| std::mem::take(&mut self.held)).unwrap_or_default()
    }

    pub fn waiting(&self) -> impl Iterator<Item = Ticket> {
        self.held.iter().map(|held| held.ticket)
    }
}

impl Held {
    pub fn asked(&self) -> Asked<'_> {
        let &Self { ticket, account, connected, ref name, producer, flow } = self;
        let question = Question::End { producer, commits: true, flow, may_abort_nothing: false };
        Asked { ticket, account, connected, transactional_id: name, question }
    }
}
