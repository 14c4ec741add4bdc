//! Takes a produced batch to its log. Only a transactional one can be held up on the way.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use shoal_base::{
    About, BatchHeader, Decider, NewBatch, Now, PartitionId, ProducerEpoch, Sequence, prefetch_value,
};
use shoal_replication::{Leading, Refusal, Replicas, SequenceHint, Waiter, Writer};
use shoal_storage::{Log, SequenceCheck};

use crate::deciders::Deciders;
use crate::transactions::{Owed, Participant, Retry, abort_before};
use crate::{
    AfterAbort, ConnectionId, Copies, ExplicitFlow, Gap, OwedKey, Rejection, ReplicaHandle, Replies, Reply,
    Transaction, Write,
};

/// Of a batch. The processor streams the rest of a longer one by itself.
const PREFETCHED_BYTES: usize = 512;
/// Each is needed for one retry, by a producer that has written a billion records to one partition.
const MOST_WRAPPING: usize = 64;

pub(crate) struct Writes {
    pub participant: Participant,
    /// It is kept here, and not with the connection, since a refusal must hold up the next batch before the client hears of it.
    owed: FxHashMap<ConnectionId, Owed>,
    /// Forgotten producers, with their epochs, that were refused a batch shortly before their sequences wrap.
    wrapping: VecDeque<(PartitionId, i64, i16)>,
    pub replies: Replies,
}

impl Write {
    fn explicit(&self) -> Option<ExplicitFlow> {
        self.transaction.as_ref()?.explicit
    }

    /// What to note if the batch is rejected.
    fn debt(&self) -> Option<(ConnectionId, OwedKey, Sequence)> {
        let ExplicitFlow { connection, owed, .. } = self.explicit()?;
        Some((connection, owed?, self.batch.header().sequence()?))
    }
}

impl Writes {
    pub fn new(decider: Decider, seed: u64) -> Self {
        Self {
            participant: Participant::new(decider, seed),
            owed: FxHashMap::default(),
            wrapping: VecDeque::new(),
            replies: Replies::new(),
        }
    }

    pub fn handle_write(&mut self, now: Now, write: Write, replicas: &mut Replicas) {
        let (waiter, wants_receipt, debt) = (write.waiter, write.wants_receipt, write.debt());
        let taken = match write.batch.header().transactional_producer() {
            None => self.append(now, write, replicas),
            Some(producer) => self
                .admit(now, producer, write, replicas)
                .and_then(|admitted| admitted.map_or(Ok(()), |write| self.append(now, write, replicas))),
        };
        match taken {
            Ok(()) => self.acknowledge_receipt(waiter, wants_receipt),
            Err(rejection) => self.reject(waiter, debt, rejection, false),
        }
    }

    pub fn handle_copies(&mut self, now: Now, copies: Copies, replicas: &mut Replicas) {
        let Copies { waiter, timeout, id, log_end, batches, wants_receipt } = copies;
        match replicas.append_copies(now, id, log_end, batches, Writer { waiter, timeout }) {
            Ok(()) => self.acknowledge_receipt(waiter, wants_receipt),
            Err(refusal) => self.reject(waiter, None, refusal.into(), false),
        }
    }

    /// For a transactional batch. Gives it back unless it is parked.
    fn admit(
        &mut self,
        now: Now,
        producer: ProducerEpoch,
        write: Write,
        replicas: &mut Replicas,
    ) -> Result<Option<Write>, Rejection> {
        let (participant, id) = (&mut self.participant, write.id);
        if let Some((flow, batch)) = write.explicit().zip(write.batch.header().sequence()) {
            if flow.owed.is_some() {
                self.owed.entry(flow.connection).or_default();
            }
            if !participant.writers.admit(id, batch, (flow.connection, flow.opened), replicas) {
                return Err(Rejection::LEFT_CONNECTION);
            }
            if let Some(leading) = replicas.leading(id).ok().filter(|_| flow.may_reuse_sequences) {
                match participant.writers.judge_retry(now.at, id, batch, flow.retries_in_rounds, leading.log)
                {
                    Retry::Free => {}
                    Retry::EndsDoubt => participant.doubted.vouch((id, producer.id)),
                    Retry::Doubted { until, is_final } => {
                        participant.doubted.hold((id, producer.id), (until, is_final), leading.epoch, write);
                        return Ok(None);
                    }
                }
            }
        }
        participant.permits.admit(now, (id, producer), write, replicas)
    }

    fn append(&mut self, now: Now, write: Write, replicas: &mut Replicas) -> Result<(), Rejection> {
        let debt = write.debt();
        let Write { waiter, timeout, id, batch, evidence, transaction, .. } = write;
        let writer = Writer { waiter, timeout };
        let Some(sequence) = batch.header().sequence() else {
            return Ok(replicas.append(now, id, batch, writer)?);
        };
        if let Some((connection, key, _)) = debt
            && let Some(owed) = self.owed.get_mut(&connection)
        {
            if !owed.has_earlier(key, sequence) {
                owed.forget(key);
            } else if !is_out_of_order(replicas, id, sequence) {
                return Err(Rejection::YOUNG_GAP);
            }
        }
        let may_begin = evidence.is_earliest
            && !evidence.is_replacement
            && (evidence.may_be_first && is_producer_unknown(replicas, id, sequence)
                || is_producer_forgotten(now, replicas, id, sequence));
        if !may_begin && self.follows_a_wrap(now, id, sequence, replicas) {
            return Err(Refusal::OutOfOrderSequence.into());
        }
        let begins = |log: &&Log| !log.transactions().open().contains_key(&sequence.producer);
        let explicit = transaction.as_ref().and_then(|it| it.explicit);
        let shown = match transaction.and_then(|it| Some((it.explicit, replicas.log(id).filter(begins)?))) {
            Some((None, _)) => SequenceHint::NewEpoch,
            Some((Some(flow), log)) => self.participant.writers.shown(id, sequence, flow.connection, log),
            None => SequenceHint::None,
        };
        let shown = match shown {
            SequenceHint::None if may_begin => SequenceHint::First,
            _ if may_begin && is_out_of_order(replicas, id, sequence) => SequenceHint::First,
            SequenceHint::None if evidence.is_replacement => SequenceHint::Replacement,
            SequenceHint::None => evidence.guess,
            shown => shown,
        };
        if let Some(flow) = explicit.filter(|it| it.after_abort != AfterAbort::BySequence)
            && let Ok(Leading { log, .. }) = replicas.leading(id)
        {
            let is_new =
                || shown != SequenceHint::None || log.check_batch(batch.header()) == SequenceCheck::Next;
            self.participant.writers.guard(id, sequence, flow, is_new, log)?;
        }
        // One that is turned away at once has replaced nothing yet.
        replicas.append_shown(now, id, batch, shown, writer)?;
        if evidence.is_replacement {
            self.replies.push_back(Reply::Replaced(waiter));
        }
        Ok(())
    }

    /// After a wrap, a forgotten producer's batch 0 would pass for its first, and overtake those that are being refused.
    fn follows_a_wrap(&mut self, now: Now, id: PartitionId, batch: Sequence, replicas: &Replicas) -> bool {
        let key = (id, batch.producer, batch.epoch);
        let is_forgotten = || is_producer_forgotten(now, replicas, id, batch);
        if batch.is_before(Sequence { first: 0, ..batch }) && is_forgotten() && !self.wrapping.contains(&key)
        {
            self.wrapping.truncate(MOST_WRAPPING - 1);
            self.wrapping.push_front(key);
        }
        batch.first == 0 && self.wrapping.contains(&key) && is_forgotten()
    }

    /// The batch's transaction may begin in its partition.
    pub fn append_parked(&mut self, now: Now, write: Write, replicas: &mut Replicas) {
        let (waiter, debt) = (write.waiter, write.debt());
        if let Err(rejection) = self.append(now, write, replicas) {
            self.reject(waiter, debt, rejection, true);
        }
    }

    pub fn refuse_parked(&mut self, write: &Write, rejection: Rejection) {
        self.reject(write.waiter, write.debt(), rejection, true);
    }

    fn acknowledge_receipt(&mut self, waiter: Waiter, is_wanted: bool) {
        if is_wanted {
            self.replies.push_back(Reply::Taken(waiter));
        }
    }

    /// The debt is noted at once, since the batches behind this one may be appended before the reply is read.
    fn reject(
        &mut self,
        waiter: Waiter,
        debt: Option<(ConnectionId, OwedKey, Sequence)>,
        rejection: Rejection,
        was_taken: bool,
    ) {
        if let Some((connection, key, batch)) = debt.filter(|_| rejection.code.is_retriable())
            && let Some(owed) = self.owed.get_mut(&connection)
        {
            owed.note(key, batch);
        }
        self.replies.push_back(Reply::Rejected { waiter, rejection, was_taken });
    }

    pub fn note_owed(&mut self, connection: ConnectionId, key: OwedKey, batch: Sequence) {
        let owed = self.owed.entry(connection).or_default();
        owed.note(key, batch);
        if owed.is_too_much() {
            self.replies.push_back(Reply::OwesTooMuch(connection));
        }
    }

    pub fn forget(&mut self, connection: ConnectionId) {
        self.owed.remove(&connection);
    }

    pub fn explain_gap(
        &mut self,
        now: Now,
        waiter: Waiter,
        id: PartitionId,
        batch: Sequence,
        owed: Option<(ConnectionId, OwedKey)>,
        replicas: &Replicas,
    ) {
        let has_earlier =
            |(connection, key)| self.owed.get(&connection).is_some_and(|it| it.has_earlier(key, batch));
        let gap = Gap {
            is_producer_unknown: is_producer_unknown(replicas, id, batch),
            is_producer_forgotten: is_producer_forgotten(now, replicas, id, batch),
            follows_abort: replicas.log(id).is_some_and(|log| abort_before(log, batch).is_some()),
            owes_earlier: owed.is_some_and(has_earlier),
        };
        self.replies.push_back(Reply::Gap(waiter, gap));
    }
}

impl Transaction {
    /// What a leader asks the coordinator before the transaction's first batch.
    pub(crate) fn question(&self) -> About {
        let id = self.transactional_id.as_str().into();
        if self.explicit.is_some() { About::Verify(id) } else { About::Add(id) }
    }
}

fn is_out_of_order(replicas: &Replicas, id: PartitionId, batch: Sequence) -> bool {
    replicas.log(id).is_some_and(|log| log.check_sequence(batch) == SequenceCheck::OutOfOrder)
}

fn is_producer_unknown(replicas: &Replicas, id: PartitionId, batch: Sequence) -> bool {
    replicas.leading(id).is_ok_and(|leading| !leading.log.knows_producer(batch.producer))
}

fn is_producer_forgotten(now: Now, replicas: &Replicas, id: PartitionId, batch: Sequence) -> bool {
    let unix_ms = replicas.timekeeper().time(now).unix_ms;
    // A restored log knows a producer only as far as it had got at the backup.
    let is_past_its_backup = |log: &Log| {
        let restored = replicas
            .image()
            .topic(id.topic)
            .and_then(|it| it.mirror.as_ref())
            .filter(|it| it.backup().is_some());
        restored.is_some_and(|it| {
            is_out_of_order(replicas, id, batch) && log.is_ahead_since(batch, it.first_epoch)
        })
    };
    replicas
        .leading(id)
        .is_ok_and(|it| it.log.may_have_forgotten(batch, unix_ms) || is_past_its_backup(it.log))
}

/// A hint that some writes will soon be sent. In one pass their cache misses overlap.
pub struct Prefetch<'a> {
    deciders: &'a Deciders,
    appends: Vec<(&'a Log, BatchHeader<'a>)>,
}

impl ReplicaHandle {
    pub fn prefetch(&self, writes: usize) -> Prefetch<'_> {
        Prefetch { deciders: &self.deciders, appends: Vec::with_capacity(writes) }
    }
}

impl<'a> Prefetch<'a> {
    /// Deciders that are away give themselves such hints, and the front reads only the batch's header.
    #[inline]
    pub fn add(&mut self, batch: &'a NewBatch, id: impl FnOnce() -> Option<PartitionId>) {
        if self.deciders.are_away() {
            return prefetch_value(&batch[..BatchHeader::SIZE]);
        }
        prefetch_batch(batch);
        self.appends
            .extend(id().and_then(|id| self.deciders.of(id).expect(id)).map(|log| (log, batch.header())));
    }

    pub fn finish(self) {
        Log::expect_appends(&self.appends);
    }
}

pub(crate) fn prefetch_batch(batch: &NewBatch) {
    prefetch_value(&batch[..batch.len().min(PREFETCHED_BYTES)]);
}
