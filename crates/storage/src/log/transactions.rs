//! Which transactions are open in a log, which were aborted, and each producer's last marker.
//!
//! All of it follows from the batches, so every replica knows the same. It is kept apart from the producers' sequences, which
//! may be evicted, and a log that has never held a transaction has none of it.
//!
//! Compaction leaves enough for a copy to learn it again: the headers of aborted batches and all markers until they are purged,
//! and each producer's last marker while it is remembered. Whatever lies before [`Log::purged`] was committed.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use shoal_base::{Batch, BatchHeader, Marker, Offset, ProducerEpoch, Threshold, mark, threshold};
use shoal_records::marker_of;

use super::{Log, State};

/// Beyond those of open transactions. To forget one is safe: see [`Transactions::may_have_forgotten`].
const MOST_LAST_MARKERS: Threshold<usize> = threshold!("storage: last markers that a log remembers", 256, 1);

/// The batches of one producer from `first` up to an abort marker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Aborted {
    pub producer: i64,
    pub first: Offset,
    pub marker: Offset,
    epoch: i16,
    /// No transaction with a later marker began before this, which ends a search.
    stable: Offset,
}

/// Tells the aborted batches among those of some range of offsets.
#[derive(Default)]
pub struct AbortedBatches(BTreeMap<(i64, Offset), Offset>);

impl AbortedBatches {
    pub fn of<'a>(aborted: impl IntoIterator<Item = &'a Aborted>) -> Self {
        Self(aborted.into_iter().map(|it| ((it.producer, it.marker), it.first)).collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains(&self, header: BatchHeader<'_>) -> bool {
        let Some(ProducerEpoch { id, .. }) = header.transactional_producer() else { return false };
        let next = self.0.range((id, header.end_offset())..=(id, Offset::MAX)).next();
        next.is_some_and(|(_, &first)| first <= header.base_offset()) && !header.is_control()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenTransaction {
    pub first: Offset,
    pub epoch: i16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastMarker {
    pub offset: Offset,
    pub epoch: i16,
    pub number: u64,
    pub coordinator_epoch: i32,
    pub timestamp: i64,
    /// Whether it ended a transaction that had batches in this log.
    has_closed: bool,
}

impl LastMarker {
    /// Whether a coordinator has sent it for a transaction of which no batch had come.
    pub fn found_nothing(&self) -> bool {
        !self.has_closed && self.coordinator_epoch >= 0
    }
}

/// What it takes to undo a marker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Ending {
    offset: Offset,
    producer: i64,
    closed: Option<OpenTransaction>,
    replaced: Option<LastMarker>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transactions {
    open: BTreeMap<i64, OpenTransaction>,
    /// The markers above the high watermark, in order.
    endings: VecDeque<Ending>,
    /// Where the transactions of both those begin.
    unstable: BTreeSet<Offset>,
    /// In the order of their markers, which are all still in the log.
    aborted: VecDeque<Aborted>,
    last_markers: BTreeMap<i64, LastMarker>,
    has_forgotten: bool,
}

static NONE: Transactions = Transactions {
    open: BTreeMap::new(),
    endings: VecDeque::new(),
    unstable: BTreeSet::new(),
    aborted: VecDeque::new(),
    last_markers: BTreeMap::new(),
    has_forgotten: false,
};

impl Transactions {
    /// By producer id. Their first batches need not be committed.
    pub fn open(&self) -> &BTreeMap<i64, OpenTransaction> {
        &self.open
    }

    pub fn is_open(&self, producer: ProducerEpoch) -> bool {
        self.open.get(&producer.id).is_some_and(|open| open.epoch == producer.epoch)
    }

    pub fn last_markers(&self) -> &BTreeMap<i64, LastMarker> {
        &self.last_markers
    }

    /// Zero if it has none.
    pub fn last_number(&self, producer: i64) -> u64 {
        self.last_markers.get(&producer).map_or(0, |last| last.number)
    }

    /// Whether the log may have had a marker of up to this number, a late copy of which it would now take for a new one. That would
    /// end the producer's next transaction, so a leader first appends another. A marker that closed nothing may be such a copy.
    pub fn may_have_forgotten(&self, producer: i64, number: u64) -> bool {
        let has_closed = self.last_markers.get(&producer).is_some_and(|last| last.has_closed);
        self.has_forgotten && !has_closed && self.last_number(producer) < number
    }

    /// False if the marker is known to have made no batch of this log readable.
    pub fn may_have_committed(&self, marker: &LastMarker) -> bool {
        marker.has_closed && self.aborted.binary_search_by_key(&marker.offset, |it| it.marker).is_err()
    }

    /// Whether the marker has aborted a transaction of an earlier epoch than its own, as one does that fences its producer.
    pub fn has_fenced(&self, marker: &LastMarker) -> bool {
        let found = self.aborted.binary_search_by_key(&marker.offset, |it| it.marker);
        found.is_ok_and(|at| self.aborted[at].epoch < marker.epoch)
    }

    pub fn fences(&self, ProducerEpoch { id, epoch }: ProducerEpoch) -> bool {
        let known =
            self.last_markers.get(&id).map(|last| last.epoch).max(self.open.get(&id).map(|it| it.epoch));
        Some(epoch) < known
    }

    /// Whether the marker is of a transaction that has yet to end here.
    pub fn lacks(&self, marker: Marker) -> bool {
        marker.number > self.last_number(marker.producer.id) && !self.fences(marker.producer)
    }

    /// Whether a pass would judge each batch as it would by the other.
    pub(super) fn has_outcomes_of(&self, other: &Self) -> bool {
        let extent = |it: &Aborted| (it.producer, it.first, it.marker);
        self.open == other.open && self.aborted.iter().map(extent).eq(other.aborted.iter().map(extent))
    }

    pub fn aborted_count(&self) -> usize {
        self.aborted.len()
    }

    /// Roughly the memory that it takes, which is more than its encoding does.
    pub fn bytes(&self) -> u64 {
        64 * (self.open.len() + self.last_markers.len() + 2 * self.endings.len() + self.aborted.len()) as u64
    }

    fn begin(&mut self, ProducerEpoch { id, epoch }: ProducerEpoch, first: Offset) {
        self.open.entry(id).or_insert_with(|| {
            self.unstable.insert(first);
            OpenTransaction { first, epoch }
        });
    }

    /// A marker that another cluster's compaction has emptied has no outcome. Nor has its transaction any records left.
    fn end(&mut self, producer: ProducerEpoch, header: BatchHeader<'_>, marker: Option<Marker>) {
        let (id, offset) = (producer.id, header.base_offset());
        let closed = self.close(id, offset, marker.is_some_and(|it| !it.commits));
        let Some(Marker { number, coordinator_epoch, .. }) = marker else { return };
        let (epoch, timestamp) = (producer.epoch, header.max_timestamp());
        self.last_markers.insert(
            id,
            LastMarker { offset, epoch, number, coordinator_epoch, timestamp, has_closed: closed.is_some() },
        );
        if self.last_markers.len() > MOST_LAST_MARKERS.get() + self.open.len() {
            self.forget_oldest_marker();
        }
    }

    /// See [`BatchHeader::aborts_all`]. It is nobody's last marker.
    fn abort_all(&mut self, offset: Offset) {
        for producer in Vec::from_iter(self.open.keys().copied()) {
            self.close(producer, offset, true);
        }
    }

    /// Gives the transaction that the marker at `offset` has ended, if the producer had one open.
    fn close(&mut self, producer: i64, offset: Offset, aborts: bool) -> Option<OpenTransaction> {
        let (closed, replaced) = (self.open.remove(&producer), self.last_markers.get(&producer).copied());
        self.endings.push_back(Ending { offset, producer, closed, replaced });
        if let Some(OpenTransaction { first, epoch }) = closed.filter(|_| aborts) {
            let stable = self.unstable.first().map_or(first, |&it| it);
            self.aborted.push_back(Aborted { producer, first, marker: offset, epoch, stable });
        }
        closed
    }

    fn forget_oldest_marker(&mut self) {
        mark!("storage: a producer's last marker is forgotten");
        let idle = self.last_markers.iter().filter(|(id, _)| !self.open.contains_key(id));
        let (&oldest, _) = idle.min_by_key(|(_, last)| last.offset).expect("more have markers than are open");
        self.last_markers.remove(&oldest);
        self.has_forgotten = true;
    }

    fn commit(&mut self, high_watermark: Offset) {
        while let Some(ending) = self.endings.pop_front_if(|ending| ending.offset < high_watermark) {
            ending.closed.into_iter().for_each(|closed| _ = self.unstable.remove(&closed.first));
        }
    }

    /// Below the high watermark, a committed transaction whose marker goes is not opened again. It stays committed.
    fn truncate(&mut self, to: Offset) {
        while let Some(Ending { offset, producer, closed, replaced }) =
            self.endings.pop_back_if(|it| it.offset >= to)
        {
            mark!("storage: a marker is cut off");
            self.aborted.pop_back_if(|it| it.marker == offset);
            put(&mut self.open, producer, closed);
            put(&mut self.last_markers, producer, replaced);
        }
        while let Some(Aborted { producer, first, epoch, .. }) =
            self.aborted.pop_back_if(|it| it.marker >= to)
        {
            self.open.insert(producer, OpenTransaction { first, epoch });
        }
        self.has_forgotten |= self.last_markers.extract_if(.., |_, last| last.offset >= to).count() > 0;
        self.keep_open(|first| first < to);
    }

    fn keep_open(&mut self, began_at: impl Fn(Offset) -> bool) {
        self.open.retain(|_, open| began_at(open.first));
        let closed = self.endings.iter().filter_map(|ending| ending.closed);
        self.unstable = self.open.values().copied().chain(closed).map(|it| it.first).collect();
    }

    fn aborted_within(&self, offsets: Range<Offset>) -> impl Iterator<Item = &Aborted> {
        let later = self.aborted.range(self.aborted.partition_point(|it| it.marker < offsets.start)..);
        later.take_while(move |it| it.stable < offsets.end).filter(move |it| it.first < offsets.end)
    }
}

fn put<T>(map: &mut BTreeMap<i64, T>, producer: i64, value: Option<T>) {
    match value {
        Some(value) => map.insert(producer, value),
        None => map.remove(&producer),
    };
}

/// A log's [`Transactions`], if it has ever held any. They are shared with a checkpoint while that is encoded.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SharedTransactions(Option<Arc<Transactions>>);

impl SharedTransactions {
    pub fn is_none(&self) -> bool {
        self.0.is_none()
    }

    pub fn get(&self) -> &Transactions {
        self.0.as_deref().unwrap_or(&NONE)
    }

    pub(super) fn is_open_for(&self, producer: i64) -> bool {
        self.0.as_ref().is_some_and(|it| it.open.contains_key(&producer))
    }

    #[inline]
    fn change_if(&mut self, is_needed: impl FnOnce(&Transactions) -> bool) -> Option<&mut Transactions> {
        self.0.as_mut().filter(|it| is_needed(it)).map(Arc::make_mut)
    }

    /// The batch comes from a log that was purged this far.
    pub(super) fn note(&mut self, batch: &Batch, purged: Offset) {
        let header = batch.header();
        let Some(producer) = header.transactional_producer() else { return };
        let transactions = Arc::make_mut(self.0.get_or_insert_default());
        transactions.has_forgotten |= purged > 0;
        if !header.is_control() && header.base_offset() >= purged {
            transactions.begin(producer, header.base_offset());
        } else if header.aborts_all() {
            transactions.abort_all(header.base_offset());
        } else if header.is_control() {
            transactions.end(producer, header, marker_of(batch));
        }
    }

    #[inline]
    pub(super) fn commit(&mut self, high_watermark: Offset) {
        let has_ended = |it: &Transactions| it.endings.front().is_some_and(|it| it.offset < high_watermark);
        self.change_if(has_ended).into_iter().for_each(|it| it.commit(high_watermark));
    }

    pub(super) fn truncate(&mut self, to: Offset) {
        self.change_if(|_| true).into_iter().for_each(|it| it.truncate(to));
    }

    /// The log has no aborted record before this offset any more.
    pub(super) fn forget_aborted(&mut self, before: Offset) {
        if let Some(it) = self.change_if(|it| it.aborted.front().is_some_and(|it| it.marker < before)) {
            it.aborted.drain(..it.aborted.partition_point(|it| it.marker < before));
            it.aborted.shrink_to(2 * it.aborted.len());
        }
    }

    /// The markers before this offset may never come, and the log has no record that they would have aborted.
    pub(super) fn close_before(&mut self, purged: Offset) {
        let has_any = |it: &Transactions| it.unstable.first().is_some_and(|&first| first < purged);
        self.change_if(has_any).into_iter().for_each(|it| it.keep_open(|first| first >= purged));
    }

    /// What a log would lack if it had only the batches from `start` on.
    pub(super) fn before(&self, start: Offset) -> Self {
        let mut past = self.clone();
        past.truncate(start);
        past.commit(start);
        past.forget_aborted(start);
        past
    }
}

impl Log {
    pub fn transactions(&self) -> &Transactions {
        self.state.transactions.get()
    }

    pub(crate) fn shared_transactions(&self) -> SharedTransactions {
        self.state.transactions.clone()
    }

    /// They are those of a log that ends where this one does, and may not know all that is committed.
    pub(crate) fn set_transactions(&mut self, transactions: SharedTransactions) {
        let State { transactions: ours, committed, start, .. } = &mut self.state;
        *ours = transactions;
        ours.commit(*committed);
        ours.forget_aborted(*start);
    }

    /// They began as this log's own, perhaps after a pass that no checkpoint has saved. A replay then still has the aborted
    /// records that the pass had purged, and must go on knowing them.
    pub(super) fn adopt_transactions(&mut self, learnt: &SharedTransactions) {
        let first_known = learnt.get().aborted.front().map_or(Offset::MAX, |it| it.marker);
        if self.transactions().aborted.front().is_some_and(|it| it.marker < first_known) {
            self.correct_transactions(learnt, first_known);
        } else {
            self.set_transactions(learnt.clone());
        }
    }

    /// What a log knows that has our batches up to here, and has missed no marker.
    pub fn transactions_until(&self, end: Offset) -> SharedTransactions {
        let mut then = self.shared_transactions();
        then.truncate(end);
        then
    }

    /// Takes another log's word for all that it knows. That one has forgotten what was aborted before it was `purged`.
    pub(super) fn correct_transactions(&mut self, theirs: &SharedTransactions, purged: Offset) {
        let ours = self.transactions().aborted.iter().take_while(|it| it.marker < purged);
        let ours = ours.map(|&it| Aborted { stable: 0, ..it });
        let later = theirs.get().aborted.iter().copied().skip_while(|it| it.marker < purged);
        let corrected = Transactions { aborted: ours.chain(later).collect(), ..theirs.get().clone() };
        self.set_transactions(SharedTransactions(Some(Arc::new(corrected))));
    }

    /// Every record before this is committed, and so is the marker of its transaction, if it is of one.
    pub fn last_stable(&self) -> Offset {
        let unstable = self.transactions().unstable.first();
        unstable.map_or(self.committed(), |&first| first.clamp(self.start(), self.committed()))
    }

    /// The first batch that has joined an open transaction, and is not known to be committed.
    pub fn first_unsettled_in_transaction(&self) -> Option<Offset> {
        let later_batch = |(&producer, open): (&i64, &OpenTransaction)| {
            self.state
                .producers
                .first_from(producer, self.saved_commit().max(self.start()).max(open.first + 1))
        };
        self.transactions().open.iter().filter_map(later_batch).min()
    }

    /// Retention goes no further than here, where the first transaction begins that is not stable and may yet commit.
    pub fn spared_from(&self) -> Offset {
        let Transactions { unstable, aborted, .. } = self.transactions();
        let unsettled = || aborted.iter().rev().take_while(|it| it.marker >= self.committed());
        let may_commit =
            |first: &Offset| !self.unspared.contains(first) && unsettled().all(|it| it.first != *first);
        unstable.iter().copied().find(may_commit).unwrap_or(Offset::MAX)
    }

    /// Where it ended when its retention was last shortened in order to make room. The transactions that began before are aborted
    /// early if they are in the way, and their records stay until that is decided. A crash forgets this.
    pub fn shortened_at(&self) -> Offset {
        self.shortened_at
    }

    pub(crate) fn stop_sparing(&mut self, producer: i64) {
        let Transactions { open, unstable, .. } = self.state.transactions.get();
        let first = open.get(&producer).map(|it| it.first);
        self.unspared.retain(|it| unstable.contains(it) && Some(*it) != first);
        self.unspared.extend(first);
    }

    /// The aborted transactions that may have batches among these offsets, which must be stable.
    pub fn aborted_within(&self, offsets: Range<Offset>) -> impl Iterator<Item = &Aborted> {
        self.transactions().aborted_within(offsets)
    }
}
