//! All that one decider has: its replicas, and what waits at their partitions.

use std::collections::VecDeque;

use shoal_base::{BrokerId, Decider, Moment, Now, TransactionMessage, earliest};
use shoal_replication::{LOOK_AHEAD, Notice, Output, Owner, Reader, Replicas};
use shoal_storage::Log;

use super::Input;
use crate::feed::Feed;
use crate::writes::{Writes, prefetch_batch};
use crate::{Asks, ConnectionId, Message, Pushes, Reply, Subscriber, transactions};

pub(crate) struct Portion {
    pub replicas: Replicas,
    pub writes: Writes,
    pub feed: Feed,
    /// Those that it has taken from its desk, and has yet to carry out.
    pub(super) orders: VecDeque<Order>,
    /// The latest time that it was told.
    now: Now,
}

/// From the front to a decider. They are carried out in order.
pub(crate) enum Order {
    Message(Message),
    Input(Input),
    Asks(Subscriber, Box<Asks>),
    Forget(ConnectionId),
    /// With `is_around`, by way of a third broker.
    SendTransaction {
        to: BrokerId,
        message: Box<TransactionMessage>,
        is_around: bool,
    },
}

/// From a decider to the front. Each list is in order, and no notice is read before a reply that came with it.
#[derive(Default)]
pub(crate) struct Report {
    pub replies: VecDeque<Reply>,
    pub notices: VecDeque<Notice>,
    pub transactions: VecDeque<(BrokerId, TransactionMessage)>,
    pub pushes: Vec<(Subscriber, Pushes)>,
    pub outputs: Vec<(Decider, Output)>,
}

impl Report {
    pub fn is_empty(&self) -> bool {
        !self.has_news() && self.pushes.is_empty() && self.outputs.is_empty()
    }

    /// Whether the connections' side has anything to read.
    pub fn has_news(&self) -> bool {
        !(self.replies.is_empty() && self.notices.is_empty() && self.transactions.is_empty())
    }

    pub fn append(&mut self, later: &mut Self) {
        self.replies.append(&mut later.replies);
        self.notices.append(&mut later.notices);
        self.transactions.append(&mut later.transactions);
        self.pushes.append(&mut later.pushes);
        self.outputs.append(&mut later.outputs);
    }
}

impl Portion {
    pub fn new(decider: Decider, replicas: Replicas, seed: u64) -> Self {
        let (writes, feed) = (Writes::new(decider, seed), Feed::new(decider));
        Self { replicas, writes, feed, orders: VecDeque::new(), now: Now::default() }
    }

    /// Two threads read the clock, and the one that comes second may have read it first. For a decider, time never goes back.
    #[inline]
    pub fn advance(&mut self, now: Now) -> Now {
        if self.now.at <= now.at {
            self.now = now;
        }
        self.now
    }

    #[inline]
    pub fn carry_out(&mut self, now: Now, order: Order) {
        let now = self.advance(now);
        let Self { replicas, writes, feed, .. } = self;
        match order {
            Order::Message(message) => self.handle_message(now, message),
            Order::Input(input) => input.hand_to(now, replicas),
            Order::Asks(subscriber, asks) => feed.handle_asks(now, subscriber, *asks, replicas),
            Order::Forget(connection) => {
                writes.forget(connection);
                replicas.forget_reader(Reader::Client(connection.0));
            }
            Order::SendTransaction { to, message, is_around: false } => {
                replicas.send_transaction(now, to, *message)
            }
            Order::SendTransaction { to, message, .. } => replicas.send_transaction_around(now, to, *message),
        }
    }

    /// Carries out the next few orders, which takes a short time. Returns whether there were any.
    pub fn carry_out_some(&mut self, now: Now) -> bool {
        let writes = self.orders.iter().take(LOOK_AHEAD).map_while(|order| match order {
            Order::Message(Message::Write(write)) => Some(write),
            _ => None,
        });
        let mut count = 0;
        let appends = writes.inspect(|_| count += 1).filter_map(|write| {
            prefetch_batch(&write.batch);
            Some((self.replicas.expect(write.id)?, write.batch.header()))
        });
        Log::expect_appends(&Vec::from_iter(appends));
        for _ in 0..count.max(1) {
            let Some(order) = self.orders.pop_front() else { return false };
            self.carry_out(now, order);
        }
        true
    }

    #[inline]
    fn handle_message(&mut self, now: Now, message: Message) {
        let Self { replicas, writes, .. } = self;
        match message {
            Message::Write(write) => writes.handle_write(now, write, replicas),
            Message::Copies(copies) => writes.handle_copies(now, copies, replicas),
            Message::ExplainGap { waiter, id, batch, owed } => {
                writes.explain_gap(now, waiter, id, batch, owed, replicas)
            }
            Message::Owes { connection, key, batch, .. } => writes.note_owed(connection, key, batch),
            Message::Failed { connection, id, batch } => {
                if let Some(log) = replicas.log(id) {
                    writes.participant.writers.note_failure(id, batch, connection, log);
                }
            }
            Message::Ruling { serial, partition, ruling } => {
                writes.handle_answer(now, serial, partition, ruling, replicas)
            }
            Message::Markers { from, partition, markers } => {
                writes.participant.markers.handle_mark(now, from, partition, &markers, replicas)
            }
            Message::IsOpen { from, query, may_yet_open } => {
                writes.participant.tell_if_open(now, from, query, may_yet_open, replicas)
            }
            Message::LastMarker { from, query } => transactions::tell_last_marker(now, from, query, replicas),
            Message::Lookup(_) | Message::CancelLookup(_) | Message::Closed(_) | Message::Traces { .. } => {
                unreachable!("these are not about one partition")
            }
        }
    }

    /// It has acted on the notice first, which may have brought replies.
    #[inline]
    pub fn next_notice(&mut self, now: Now) -> Option<Notice> {
        let notice = self.replicas.next_notice()?;
        let now = self.advance(now);
        let Self { replicas, writes, feed, .. } = self;
        match notice {
            Notice::Written(waiter, outcome) if waiter.owner == Owner::Markers => {
                writes.participant.markers.handle_written(now, waiter, outcome.is_ok(), replicas)
            }
            Notice::Written(..) | Notice::Confirmed(..) => {}
            Notice::Readable(id) | Notice::AtBarrier(id) => {
                feed.wake(id, matches!(notice, Notice::Readable(_)))
            }
            Notice::Elected(id) => {
                writes.participant.watch(now, id, replicas);
                writes.participant.writers.handle_elected(id, replicas);
                feed.wake(id, true);
            }
            Notice::Deposed(id) => {
                writes.turn_away_parked(id);
                feed.wake(id, true);
            }
        }
        Some(notice)
    }

    /// Moves all that it has to tell the connections' side into the report.
    pub fn tell(&mut self, now: Now, report: &mut Report) {
        report.notices.extend(std::iter::from_fn(|| self.next_notice(now)));
        report.replies.append(&mut self.writes.replies);
        report.transactions.extend(std::iter::from_fn(|| self.replicas.next_transaction()));
    }

    /// What follows the orders in a turn of its own. At home the front does the same, between its own steps.
    pub fn finish_turn(&mut self, now: Now, report: &mut Report, outputs: &mut Vec<Output>) {
        let now = self.advance(now);
        self.replicas.settle(now);
        self.tell(now, report);
        self.writes.poll(now, &mut self.replicas);
        self.tell(now, report);
        self.feed.push_to_all(now, &mut self.replicas, &mut report.pushes);
        self.replicas.poll(now, outputs);
    }

    pub fn deadline(&self) -> Option<Moment> {
        earliest([self.replicas.deadline(), self.writes.participant.deadline()])
    }
}
