//! Offsets that were committed in a transaction, and count only once its marker says so.
//!
//! They are kept by the transaction's number, so a marker that comes again or late ends no other transaction. As in Kafka,
//! of two commits of one offset the one that arrived later stays, whichever takes effect first.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use shoal_base::{Account, Moment, PartitionId, ProducerEpoch, Threshold, threshold};

use crate::context::Context;
use crate::fence::Fence;
use crate::offsets::weight;
use crate::record::Key;
use crate::{Committed, Doubt, Partitions, Position, Refusal, Sender, Tick};

/// Then the transaction's coordinator is asked whether it knows of it.
const OVERDUE_AFTER: Threshold<Duration> = threshold!(
    "groups: time after which pending offsets are overdue",
    Duration::from_secs(5),
    Duration::from_millis(50)
);

/// A producer's id, and the number of its transaction.
pub type TransactionKey = (i64, u64);

pub struct PendingOffset {
    position: Position,
    epoch: i16,
    /// Among those that are pending in the group.
    order: u64,
    /// Of the group.
    pub owner: Account,
    fence: Fence,
}

shoal_base::stored_form! {
    struct PendingOffset {
        position: Position,
        epoch: i16,
        order: u64,
        owner: Account,
    }
    without fence
}

#[derive(Default)]
pub struct Pending {
    /// None of the inner maps is empty.
    entries: BTreeMap<TransactionKey, BTreeMap<PartitionId, PendingOffset>>,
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
        self.entries.keys().copied().collect()
    }

    pub fn partitions(&self) -> Partitions {
        self.entries.values().flat_map(BTreeMap::keys).copied().collect()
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
        let fence = Fence::against_all(cx.world.shared.tick.advance(), Tick::default());
        for (id, position) in positions {
            let entry = PendingOffset { position, epoch: producer.epoch, order, owner: cx.owner, fence };
            cx.save(Key::Pending(transaction, id), &entry);
            self.set(transaction, id, Some(entry));
        }
        Ok(())
    }

    /// A plain commit takes their place, even if it equals the committed offset.
    pub fn doubt_commit(&self, sender: Sender, positions: &Committed) -> Option<Doubt> {
        let entries =
            self.entries.values().flat_map(|offsets| positions.keys().filter_map(|id| offsets.get(id)));
        let earlier = entries.filter(|entry| !entry.fence.has_overtaken(sender));
        earlier.filter_map(|entry| entry.fence.doubt(sender, true)).reduce(Doubt::and)
    }

    /// Of these offsets, or of all.
    pub fn doubt_deletion(&self, sender: Sender, doomed: Option<&Partitions>) -> Option<Doubt> {
        let entries =
            self.entries.values().flatten().filter(|(id, _)| doomed.is_none_or(|it| it.contains(id)));
        entries.filter_map(|(_, entry)| entry.fence.doubt(sender, true)).reduce(Doubt::and)
    }

    /// What the transaction would commit.
    pub fn positions_of(&self, transaction: TransactionKey) -> Committed {
        self.entries
            .get(&transaction)
            .into_iter()
            .flatten()
            .map(|(&id, entry)| (id, entry.position.clone()))
            .collect()
    }

    /// Drops what others were to commit before this transaction commits the same offsets.
    pub fn drop_superseded_by(&mut self, cx: &mut Context, winner: TransactionKey) {
        let mut doomed = Vec::new();
        for (&id, later) in self.entries.get(&winner).into_iter().flatten() {
            let earlier = self
                .entries
                .iter()
                .filter(|(_, offsets)| offsets.get(&id).is_some_and(|it| it.order < later.order));
            doomed.extend(earlier.map(|(&transaction, _)| (transaction, id)));
        }
        self.drop_all(cx, doomed);
    }

    pub fn drop_transaction(&mut self, cx: &mut Context, transaction: TransactionKey) {
        let offsets = self.entries.get(&transaction).into_iter().flat_map(BTreeMap::keys);
        self.drop_all(cx, offsets.map(|&id| (transaction, id)).collect());
    }

    /// In whichever transaction they are.
    pub fn drop_partitions(&mut self, cx: &mut Context, partitions: &Partitions) {
        self.drop_if(cx, partitions, |_| true);
    }

    /// The same for a plain commit, which leaves those that have come while it waited for its client.
    pub fn drop_earlier(&mut self, cx: &mut Context, sender: Sender, partitions: &Partitions) {
        self.drop_if(cx, partitions, |entry| !entry.fence.has_overtaken(sender));
    }

    fn drop_if(&mut self, cx: &mut Context, partitions: &Partitions, goes: impl Fn(&PendingOffset) -> bool) {
        let mut doomed = Vec::new();
        for (&transaction, offsets) in &self.entries {
            let going = partitions.iter().filter(|id| offsets.get(id).is_some_and(&goes));
            doomed.extend(going.map(|&id| (transaction, id)));
        }
        self.drop_all(cx, doomed);
    }

    fn drop_all(&mut self, cx: &mut Context, doomed: Vec<(TransactionKey, PartitionId)>) {
        for (transaction, id) in doomed {
            cx.erase(Key::Pending(transaction, id));
            self.set(transaction, id, None);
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
        for (&(id, number), offsets) in &self.entries {
            let epoch = offsets.values().next().expect("a transaction is kept only with its offsets").epoch;
            cx.ask_about_overdue(ProducerEpoch { id, epoch }, number);
        }
        self.resume(cx);
    }

    pub fn restore(
        &mut self,
        transaction: TransactionKey,
        id: PartitionId,
        entry: Option<PendingOffset>,
        fence: Fence,
    ) {
        self.set(transaction, id, entry.map(|entry| PendingOffset { fence, ..entry }));
    }

    /// In memory only.
    fn set(&mut self, transaction: TransactionKey, id: PartitionId, entry: Option<PendingOffset>) {
        let offsets = self.entries.entry(transaction).or_default();
        self.bytes -= offsets.remove(&id).map_or(0, |old| weight(&old.position));
        if let Some(entry) = entry {
            self.bytes += weight(&entry.position);
            self.next_order = self.next_order.max(entry.order + 1);
            offsets.insert(id, entry);
        } else if offsets.is_empty() {
            self.entries.remove(&transaction);
        }
    }
}

#[cfg(test)]
shoal_golden::pin!("groups-pending": PendingOffset);
