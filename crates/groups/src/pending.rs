//! Offsets that were committed in a transaction, and count only once its marker says so.
//!
//! They are kept by the transaction's number, so a marker that comes again or late ends no other transaction. As in Kafka,
//! of two commits of one offset the one that arrived later stays, whichever takes effect first.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use shoal_base::{Account, Moment, PartitionId, ProducerEpoch, Threshold, or_default, threshold};

use crate::context::Context;
use crate::last_change::LastChange;
use crate::offsets::weight;
use crate::record::Key;
use crate::{Committed, Partitions, Position, PresenceCheck, Refusal, Sender, Tick};

/// Then the transaction's coordinator is asked whether it knows of it.
const OVERDUE_AFTER: Threshold<Duration> = threshold!(
    "groups: time after which pending offsets are overdue",
    Duration::from_secs(5),
    Duration::from_millis(50)
);

/// A producer's id, and the number of its transaction.
pub type TransactionKey = (i64, u64);
/// A producer's id, and a slot that tells its pending offsets of one partition apart. Slots are used again, since each key
/// leaves a tombstone. In records from before cluster version 11 the slot is the transaction's number.
pub type Place = (i64, u64);

pub struct PendingOffset {
    position: Position,
    epoch: i16,
    /// Among those that are pending in the group.
    order: u64,
    /// Of the group.
    pub owner: Account,
    /// Of the transaction, unless the slot says it.
    number: Option<u64>,
    slot: u64,
    fence: LastChange,
}

shoal_base::stored_form! {
    struct PendingOffset {
        position: Position,
        epoch: i16,
        order: u64,
        owner: Account,
        #[serde(deserialize_with = "or_default")]
        number: Option<u64>,
    }
    without slot, fence
}

#[derive(Default)]
pub struct Pending {
    /// None of the inner maps is empty.
    entries: BTreeMap<TransactionKey, BTreeMap<PartitionId, Box<PendingOffset>>>,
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

    /// Whether the transaction has offsets that these would not replace.
    pub fn has_others(&self, transaction: TransactionKey, positions: &Committed) -> bool {
        self.entries.get(&transaction).is_some_and(|it| it.keys().any(|id| !positions.contains_key(id)))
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
        let fence = LastChange::against_all(cx.world.shared.tick.advance(), Tick::default()).by_transaction();
        for (id, position) in positions {
            let slot = self.slot_for(transaction, id);
            let (epoch, number) = (producer.epoch, (number != slot).then_some(number));
            let entry = PendingOffset { position, epoch, order, owner: cx.owner, number, slot, fence };
            cx.save(Key::Pending((producer.id, slot), id), &entry);
            self.set(transaction, id, Some(entry));
        }
        Ok(())
    }

    fn slot_for(&self, (producer, number): TransactionKey, id: PartitionId) -> u64 {
        let own = self.entries.get(&(producer, number)).and_then(|offsets| offsets.get(&id));
        let first = own.map_or(0, |entry| entry.slot);
        let is_free = |&slot: &u64| self.holder_of((producer, slot), id).is_none_or(|(_, it)| it == number);
        (first..u64::MAX).find(is_free).expect("few are taken")
    }

    fn holder_of(&self, (producer, slot): Place, id: PartitionId) -> Option<TransactionKey> {
        let mut its = self.entries.range((producer, 0)..=(producer, u64::MAX));
        its.find(|(_, offsets)| offsets.get(&id).is_some_and(|it| it.slot == slot)).map(|(&holder, _)| holder)
    }

    /// A plain commit takes their place, even if it equals the committed offset.
    pub fn doubt_commit(&self, sender: Sender, positions: &Committed) -> Option<PresenceCheck> {
        let doubt = |(id, new): (_, &Position)| {
            let entries = self.entries.values().filter_map(|offsets| offsets.get(id));
            let earlier = entries.filter(|old| !old.fence.has_overtaken(sender));
            earlier
                .filter_map(|old| old.fence.doubt(sender, new.offset < old.position.offset))
                .reduce(PresenceCheck::and)
        };
        positions.iter().filter_map(doubt).reduce(PresenceCheck::and)
    }

    /// Whether the commit would go back behind a transaction that may be the later of the two.
    pub fn may_undo_transaction(&self, sender: Sender, positions: &Committed) -> bool {
        positions.iter().any(|(id, new)| {
            let mut entries = self.entries.values().filter_map(|offsets| offsets.get(id));
            entries.any(|old| old.fence.may_have_passed(sender) && new.offset < old.position.offset)
        })
    }

    /// Of these offsets, or of all.
    pub fn doubt_deletion(&self, sender: Sender, doomed: Option<&Partitions>) -> Option<PresenceCheck> {
        let entries =
            self.entries.values().flatten().filter(|(id, _)| doomed.is_none_or(|it| it.contains(id)));
        entries.filter_map(|(_, entry)| entry.fence.doubt(sender, true)).reduce(PresenceCheck::and)
    }

    /// What the transaction would commit.
    pub fn offsets_of(
        &self,
        transaction: TransactionKey,
    ) -> impl Iterator<Item = (PartitionId, Position, LastChange)> {
        let entries = self.entries.get(&transaction).into_iter().flatten();
        entries.map(|(&id, entry)| (id, entry.position.clone(), entry.fence))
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
            let going = partitions.iter().filter(|id| offsets.get(id).is_some_and(|it| goes(it)));
            doomed.extend(going.map(|&id| (transaction, id)));
        }
        self.drop_all(cx, doomed);
    }

    fn drop_all(&mut self, cx: &mut Context, doomed: Vec<(TransactionKey, PartitionId)>) {
        for (transaction, id) in doomed {
            cx.erase(Key::Pending((transaction.0, self.entries[&transaction][&id].slot), id));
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

    /// Compaction may have taken the tombstone between two holders of the place.
    pub fn restore(
        &mut self,
        place: Place,
        id: PartitionId,
        entry: Option<PendingOffset>,
        fence: LastChange,
    ) {
        if let Some(former) = self.holder_of(place, id) {
            self.set(former, id, None);
        }
        if let (Some(entry), (producer, slot)) = (entry, place) {
            self.set(
                (producer, entry.number.unwrap_or(slot)),
                id,
                Some(PendingOffset { slot, fence, ..entry }),
            );
        }
    }

    /// In memory only.
    fn set(&mut self, transaction: TransactionKey, id: PartitionId, entry: Option<PendingOffset>) {
        let offsets = self.entries.entry(transaction).or_default();
        self.bytes -= offsets.remove(&id).map_or(0, |old| weight(&old.position));
        if let Some(entry) = entry {
            self.bytes += weight(&entry.position);
            self.next_order = self.next_order.max(entry.order + 1);
            offsets.insert(id, Box::new(entry));
        } else if offsets.is_empty() {
            self.entries.remove(&transaction);
        }
    }
}

#[cfg(test)]
shoal_golden::pin!("groups-pending": PendingOffset);
