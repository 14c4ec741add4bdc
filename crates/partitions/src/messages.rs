//! What the connections' side sends to the partitions, and what comes back. Nothing here borrows from either side.

use std::time::Duration;

use shoal_base::{
    BrokerId, LeaderEpoch, Marker, NewBatch, Now, Offset, PartitionId, Query, Ruling, Sequence, Traces,
    TransactionMessage,
};
use shoal_kafka_codec::ErrorCode;
use shoal_replication::{Notice, SequenceHint, Waiter};
use smol_str::SmolStr;

use crate::deciders::Order;
use crate::{Answer, Lookup, Rejection, ReplicaHandle};

const _: () = {
    const fn may_cross_threads<T: Send + 'static>() {}
    may_cross_threads::<(Message, Reply, Notice)>();
};

/// Chosen by the driver, and never used twice. A later connection has a higher one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

impl ConnectionId {
    /// From here on they are not the driver's, and each stands for a client's connection to another broker.
    pub const FIRST_TUNNEL: Self = Self(1 << 63);

    #[inline]
    pub fn is_tunnel(self) -> bool {
        self >= Self::FIRST_TUNNEL
    }
}

pub enum Message {
    /// It ends in one [`Reply::Rejected`] or one [`Notice::Written`], within a few seconds or its time-out.
    Write(Write),
    /// Likewise.
    Copies(Copies),
    /// A write was refused as out of order. [`Reply::Gap`] follows.
    ExplainGap {
        waiter: Waiter,
        id: PartitionId,
        batch: Sequence,
        owed: Option<(ConnectionId, OwedKey)>,
    },
    /// The client is told to send this batch of the explicit flow again.
    Owes {
        connection: ConnectionId,
        /// Without it, every decider notes the debt.
        id: Option<PartitionId>,
        key: OwedKey,
        batch: Sequence,
    },
    /// The request with this transactional batch is answered with an error that no client retries.
    Failed {
        connection: ConnectionId,
        id: PartitionId,
        batch: Sequence,
    },
    /// A connection has one at a time. [`Reply::LookedUp`] follows, unless it is cancelled.
    Lookup(Lookup),
    CancelLookup(ConnectionId),
    /// The last message about this connection.
    Closed(ConnectionId),
    /// A transaction coordinator answers a leader's question.
    Ruling {
        serial: u64,
        partition: PartitionId,
        ruling: Ruling,
    },
    /// A transaction coordinator wants these appended.
    Markers {
        from: BrokerId,
        partition: PartitionId,
        markers: Vec<Marker>,
    },
    /// A new transaction coordinator asks whether a transaction is open. With `may_yet_open`, it is told only that it is.
    IsOpen {
        from: BrokerId,
        query: Query,
        may_yet_open: bool,
    },
    /// A transaction coordinator asks for a producer's last marker.
    LastMarker {
        from: BrokerId,
        query: Query,
    },
    /// A transaction coordinator that has lost records asks what logs have of a producer, after a marker's number.
    Traces {
        from: BrokerId,
        producer: i64,
        after: u64,
        /// Each with the least leader epoch that may answer.
        asked: Vec<(PartitionId, LeaderEpoch)>,
        /// What the group coordinator has said of its own partitions, for the same answer.
        found: Vec<(PartitionId, Traces)>,
    },
}

pub enum Reply {
    /// The batch is appended, or parked. Only a write that asks for a receipt gets this.
    Taken(Waiter),
    /// A batch with [`Evidence::is_replacement`] is appended.
    Replaced(Waiter),
    /// Nothing was stored. `was_taken` if the batch had been parked.
    Rejected {
        waiter: Waiter,
        rejection: Rejection,
        was_taken: bool,
    },
    Gap(Waiter, Gap),
    /// The connection owes more batches than can be remembered, and must be closed.
    OwesTooMuch(ConnectionId),
    /// One answer to each question, in their order.
    LookedUp(ConnectionId, Vec<Result<Answer, ErrorCode>>),
}

/// One produced batch, which has passed all checks that need no log.
pub struct Write {
    pub waiter: Waiter,
    pub timeout: Duration,
    pub id: PartitionId,
    pub batch: NewBatch,
    pub evidence: Evidence,
    /// Present exactly if the batch is transactional.
    pub transaction: Option<Transaction>,
    pub wants_receipt: bool,
}

/// What a batch's connection knows about it from the answers that its client has had.
#[derive(Clone, Copy)]
pub struct Evidence {
    /// If the log does not know the producer, this batch may be its first there, whatever its sequence.
    pub may_be_first: bool,
    /// Its client has shown that it has no earlier batch to send. That is enough if the log has forgotten the producer.
    pub is_earliest: bool,
    /// See [`SequenceHint::Replacement`].
    pub is_replacement: bool,
    /// What counts if nothing else is shown.
    pub guess: SequenceHint,
}

pub struct Transaction {
    pub transactional_id: SmolStr,
    /// `None` in the implicit flow, in which a write adds its partition to its transaction.
    pub explicit: Option<ExplicitFlow>,
}

/// In the explicit flow only its connection tells which transaction a batch is of.
#[derive(Clone, Copy)]
pub struct ExplicitFlow {
    pub connection: ConnectionId,
    /// When its client connected, in microseconds of this broker's clock. A tunnel's may have done so before that began.
    pub opened: i64,
    /// The client may abort with a write in doubt and keep its epoch, so some of its retries must wait.
    pub may_reuse_sequences: bool,
    pub after_abort: AfterAbort,
    /// The client bears the failure of a transaction that another leader was watching. KafkaJS would lose it at each move.
    pub is_watched_anew: bool,
    /// The client may send only some of its retries at a time.
    pub retries_in_rounds: bool,
    /// Present if the batch must not overtake one that its client was told to send again.
    pub owed: Option<OwedKey>,
}

/// How a producer's first batch after an abort is told from a late one of the aborted transaction.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum AfterAbort {
    /// It is refused once.
    Repeat,
    /// Likewise if none of that transaction's batches has come. Otherwise as [`Self::Watch`].
    RepeatIfNoneCame,
    /// It is stored. If it was late, its client has left that connection, and will bring a new batch over another. That is refused.
    Watch,
    /// Its client would use a late one's sequence again, and the log refuses one of the two.
    BySequence,
}

/// A hash of a producer and of its client's name for a partition, since a broker may refuse one that it does not know yet.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct OwedKey(pub u64);

/// At least one batch of a mirror's. They keep their offsets, and the log must end at `log_end`.
pub struct Copies {
    pub waiter: Waiter,
    pub timeout: Duration,
    pub id: PartitionId,
    pub log_end: Offset,
    pub batches: Vec<NewBatch>,
    pub wants_receipt: bool,
}

/// What a partition knows about a gap in a producer's sequence.
#[derive(Clone, Copy)]
pub struct Gap {
    /// We lead, and the log has no batch of the producer.
    pub is_producer_unknown: bool,
    /// We lead, and the log may have forgotten the batches that would fill the gap.
    pub is_producer_forgotten: bool,
    /// The batch would begin a transaction, and its producer's last one here was aborted.
    pub follows_abort: bool,
    /// Its client may owe an earlier batch.
    pub owes_earlier: bool,
}

impl ReplicaHandle {
    /// The caller must then read the [replies](Self::next_reply) before its turn ends.
    #[inline]
    pub fn send(&mut self, now: Now, message: Message) {
        let Self { deciders, lookups, .. } = self;
        let id = match message {
            Message::Write(Write { id, .. })
            | Message::Copies(Copies { id, .. })
            | Message::ExplainGap { id, .. }
            | Message::Owes { id: Some(id), .. }
            | Message::Failed { id, .. }
            | Message::Ruling { partition: id, .. }
            | Message::Markers { partition: id, .. }
            | Message::IsOpen { query: Query { partition: id, .. }, .. }
            | Message::LastMarker { query: Query { partition: id, .. }, .. } => id,
            Message::Owes { connection, id: None, key, batch } => {
                let owes = || Order::Message(Message::Owes { connection, id: None, key, batch });
                return (0..deciders.count()).for_each(|index| deciders.order(now, index, owes()));
            }
            Message::Lookup(lookup) => return lookups.begin(now, lookup, deciders),
            Message::CancelLookup(connection) => return lookups.forget(connection),
            Message::Closed(connection) => {
                lookups.forget(connection);
                return (0..deciders.count())
                    .for_each(|index| deciders.order(now, index, Order::Forget(connection)));
            }
            Message::Traces { from, producer, after, asked, mut found } => {
                for (id, epoch) in asked {
                    let portion = deciders.caught_up(now, deciders.index_of(id));
                    let (now, participant) = (portion.advance(now), &mut portion.writes.participant);
                    let traces =
                        participant.traces_in(now, (id, epoch), (producer, after), &mut portion.replicas);
                    found.extend(traces.map(|traces| (id, traces)));
                }
                let traces = TransactionMessage::Traces { producer, after, partitions: found };
                return self.send_transaction(now, from, traces);
            }
        };
        deciders.order(now, deciders.index_of(id), Order::Message(message));
    }

    /// Whether a message is carried out as it is sent. Otherwise its replies come in a later turn.
    #[inline]
    pub fn replies_at_once(&self) -> bool {
        !self.deciders.are_away()
    }

    #[inline]
    pub fn next_reply(&mut self) -> Option<Reply> {
        self.deciders.report.replies.pop_front().or_else(|| self.lookups.replies.pop_front())
    }

    /// The replies must have been read. The partitions' side has acted on the notice first, which may have brought more.
    #[inline]
    pub fn next_notice(&mut self, now: Now) -> Option<Notice> {
        let notice = self.deciders.next_notice(now)?;
        match notice {
            Notice::Written(..) | Notice::Confirmed(..) => {}
            Notice::Readable(id) | Notice::AtBarrier(id) | Notice::Elected(id) | Notice::Deposed(id) => {
                self.lookups.wake(id)
            }
        }
        Some(notice)
    }

    /// Some of those that [`Self::next_notice`] is about to give.
    pub fn coming_notices(&self) -> impl Iterator<Item = Notice> {
        self.deciders.coming_notices()
    }

    /// Gives parked writes their part of a poll, which may bring replies.
    pub fn poll_writes(&mut self, now: Now) {
        self.deciders.poll_writes(now);
    }

    /// The same for look-ups.
    pub fn poll_lookups(&mut self, now: Now) {
        self.lookups.poll(now, &mut self.deciders);
    }
}
