//! What the shards of one broker say to each other.
//!
//! A connection lives on one shard, its home, which parses its requests and puts its replies in order. A request
//! reaches the partitions that it names in one of three ways:
//!
//! - Produce and Fetch stay at home, and send a message for each partition that another shard owns.
//! - The other requests about logs go on a tour of the shards, and the last shard words the response.
//! - Groups, metadata and administration are passed whole to the first shard.
//!
//! Messages from one shard to another arrive in order, and all those of a poll travel together. Each stands for
//! part of an unanswered request, so the limits on those bound them.

use std::mem;

use shoal_base::{Frame, NewBatch, Now, Offset, PartitionId, Shard};
use shoal_replication::{Refusal, Replicas, Waiter, Written};
use shoal_wire::messages::ApiKey;

use crate::connections::Responder;
use crate::data::FetchMessage;
use crate::handler::Call;
use crate::{Api, Output, topics};

/// One poll's messages from one shard to another.
pub struct ShardMail {
    from: u8,
    messages: Vec<Message>,
}

impl std::fmt::Debug for ShardMail {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} messages from shard {}", self.messages.len(), self.from)
    }
}

pub(crate) enum Message {
    Append {
        id: PartitionId,
        batch: NewBatch,
        waiter: Waiter,
    },
    /// Exactly one answers each `Append`.
    Written {
        waiter: Waiter,
        outcome: Result<Written, Refusal>,
        log_start: Option<Offset>,
    },
    Fetch(FetchMessage),
    /// The sender's disk is too far behind for more writes to be read, or no longer is.
    Congested(bool),
    /// Everything that is too rare to deserve a message of its own.
    Run(Task),
}

type Task = Box<dyn FnOnce(&mut Api, Now, &mut Replicas) + Send>;

/// The messages for each of the other shards, until the end of the poll.
#[derive(Default)]
pub(crate) struct Outbox(Vec<Vec<Message>>);

impl Outbox {
    pub fn send(&mut self, to: u8, message: Message) {
        let to = usize::from(to);
        if self.0.len() <= to {
            self.0.resize_with(to + 1, Vec::new);
        }
        self.0[to].push(message);
    }

    pub fn run_on(&mut self, shard: u8, task: impl FnOnce(&mut Api, Now, &mut Replicas) + Send + 'static) {
        self.send(shard, Message::Run(Box::new(task)));
    }

    pub fn send_reply(&mut self, to: Responder, frame: Frame) {
        self.run_on(to.connection.home(), move |api, _, _| api.connections.reply(to, frame));
    }

    pub fn flush(&mut self, from: Shard, outputs: &mut Vec<Output>) {
        for (to, queued) in (0..).zip(&mut self.0).filter(|(_, queued)| !queued.is_empty()) {
            let messages = mem::replace(queued, Vec::with_capacity(queued.len()));
            outputs.push(Output::ToShard(to, ShardMail { from: from.index, messages }));
        }
    }
}

/// Whether a request's handler starts on its connection's home, and not on the first shard.
pub(crate) fn starts_at_home(key: ApiKey) -> bool {
    use ApiKey::*;
    matches!(key, Produce | Fetch | ListOffsets | ApiVersions | SaslHandshake | SaslAuthenticate)
}

impl Api {
    pub fn handle_shard_mail(&mut self, now: Now, mail: ShardMail, replicas: &mut Replicas) {
        let ShardMail { from, messages } = mail;
        for message in messages {
            match message {
                Message::Append { id, batch, waiter } => {
                    self.append_for(now, replicas, from, id, batch, waiter)
                }
                Message::Written { waiter, outcome, log_start } => {
                    self.handle_written(now, waiter, outcome, log_start, replicas);
                }
                Message::Fetch(message) => self.fetches.handle_message(message),
                Message::Congested(congested) => self.note_congestion(from, congested),
                Message::Run(task) => task(self, now, replicas),
            }
        }
    }

    /// Takes whether this shard's disk is congested, and returns whether any shard's is. A connection may write
    /// to every shard, so one congested shard holds back all producers.
    pub fn share_congestion(&mut self, congested: bool, outputs: &mut Vec<Output>) -> bool {
        let (shard, before) = (self.connections.shard, self.congested_shards);
        self.note_congestion(shard.index, congested);
        if self.congested_shards != before {
            for other in (0..shard.count).filter(|&other| other != shard.index) {
                self.connections.outbox.send(other, Message::Congested(congested));
            }
            self.connections.outbox.flush(shard, outputs);
        }
        self.congested_shards != 0
    }

    fn note_congestion(&mut self, shard: u8, congested: bool) {
        self.congested_shards = self.congested_shards & !(1 << shard) | u16::from(congested) << shard;
    }

    /// For a request that needs a look at every shard's replicas, and waits on none. The tour begins and ends
    /// on the first shard.
    pub(crate) fn tour<S: Send + 'static>(
        &mut self,
        call: Call<'_>,
        mut state: S,
        visit: fn(&mut S, &Call<'_>),
        finish: fn(S, &mut Api, Call<'_>),
    ) {
        visit(&mut state, &call);
        let Shard { index, count } = self.connections.shard;
        if count == 1 {
            return finish(state, self, call);
        }
        let (next, to) = ((index + 1) % count, call.to);
        self.connections.outbox.run_on(next, move |api, now, replicas| match next {
            Shard::FIRST => finish(state, api, Call { now, replicas, to }),
            _ => api.tour(Call { now, replicas, to }, state, visit, finish),
        });
    }
}

/// Whether this shard is the one to answer for a partition on a tour. The first answers for every partition, in
/// case there is no such thing, and the owner overrules it.
pub(crate) fn answers_for(call: &Call<'_>, topic: &str, index: i32) -> bool {
    let found = topics::find_partition(call.replicas.image(), topic, index);
    call.replicas.shard().is_first() || found.is_ok_and(|(id, _)| call.replicas.other_owner(id).is_none())
}
