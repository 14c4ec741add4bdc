//! Offsets that were committed in a transaction, and count only once its marker says so.
//!
//! They are kept by the transaction's number, so a marker that comes again or late ends no other transaction. As in Kafka,
//! of two commits of one offset the one that arrived later stays, whichever takes effect first.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_base::{Account, Moment, PartitionId, ProducerEpoch, Threshold, threshold};

use crate::context::Context;
use crate::offsets::weight;
use crate::record::Key;
use crate::{Committed, Partitions, Position, Refusal};

/// Then the transaction's coordinator is asked whether it knows of it.
const OVERDUE_AFTER: Threshold<Duration> = threshold!(
    "groups: time after which pending offsets are overdue",
    Duration::from_secs(5),
    Duration::from_millis(50)
);

/// A producer's id, and the number of its transaction.
pub type TransactionKey = (i64, u64);

#[derive(Serialize, Deserialize)]
pub struct PendingOffset {
    position: Position,
    epoch: i16,
    /// Among those that are pending in the group.
    order: u64,
    /// Of the group.
    pub owner: Account,
}

#[derive(Default)]
pub struct Pending {
    entries: BTreeMap<(TransactionKey, PartitionId), PendingOffset>,
    bytes: usize,
    next_order: u64,
    overdue: Moment,
}

impl Pending {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn transactions(&self) -> BTreeSet<TransactionKey> {
        self.entries.keys().map(|&(transaction, _)| transaction).collect()
    }

    pub fn partitions(&self) -> Partitions {
        self.entries.keys().map(|&(_, id)| id).collect()
    }

    pub fn add(
        &mut self,
        cx: &mut Context,
        producer: ProducerEpoch,
        number: u64,
        positions: Committed,
    ) -> Result<(), Refusal> {
        if positions.values().map(weight).sum::<usize>() > cx.room {
            return Err(Refusal::NoRoomForOffsets);
        }
        if self.is_empty() {
            self.resume(cx);
        }
        let (transaction, order) = ((producer.id, number), self.next_order);
        for (id, position) in positions {
            let entry = PendingOffset { position, epoch: producer.epoch, order, owner: cx.owner };
            cx.save(Key::Pending(transaction, id), &entry);
            self.set(transaction, id, Some(entry));
        }
        Ok(())
    }

    /// What the transaction would commit.
    pub fn positions_of(&self, wanted: TransactionKey) -> Committed {
        let entries = self.entries.iter().filter(|((transaction, _), _)| *transaction == wanted);
        entries.map(|(&(_, id), entry)| (id, entry.position.clone())).collect()
    }

    /// Drops what others were to commit before this transaction commits the same offsets.
    pub fn drop_superseded_by(&mut self, cx: &mut Context, winner: TransactionKey) {
        let is_superseded = |(&key, entry): (&(TransactionKey, PartitionId), &PendingOffset)| {
            self.entries.get(&(winner, key.1)).is_some_and(|later| later.order > entry.order).then_some(key)
        };
        let doomed = BTreeSet::from_iter(self.entries.iter().filter_map(is_superseded));
        self.drop_if(cx, |transaction, id| doomed.contains(&(transaction, id)));
    }

    pub fn drop_if(&mut self, cx: &mut Context, doomed: impl Fn(TransactionKey, PartitionId) -> bool) {
        for ((transaction, id), entry) in
            self.entries.extract_if(.., |&(transaction, id), _| doomed(transaction, id))
        {
            self.bytes -= weight(&entry.position);
            cx.erase(Key::Pending(transaction, id));
        }
    }

    pub fn resume(&mut self, cx: &mut Context) {
        self.overdue = cx.wake_at(cx.now() + OVERDUE_AFTER.get());
    }

    pub fn tick(&mut self, cx: &mut Context) {
        if self.is_empty() {
            return;
        }
        if self.overdue > cx.now() {
            cx.wake_at(self.overdue);
            return;
        }
        let open = self
            .entries
            .iter()
            .map(|(&((id, number), _), entry)| (ProducerEpoch { id, epoch: entry.epoch }, number));
        for (producer, number) in BTreeSet::from_iter(open) {
            cx.ask_about_overdue(producer, number);
        }
        self.resume(cx);
    }

    /// In memory only.
    pub fn set(&mut self, transaction: TransactionKey, id: PartitionId, entry: Option<PendingOffset>) {
        self.bytes -= self.entries.remove(&(transaction, id)).map_or(0, |old| weight(&old.position));
        if let Some(entry) = entry {
            self.bytes += weight(&entry.position);
            self.next_order = self.next_order.max(entry.order + 1);
            self.entries.insert((transaction, id), entry);
        }
    }
}
