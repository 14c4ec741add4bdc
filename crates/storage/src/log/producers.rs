//! What each idempotent producer last wrote, so that a retry is recognised and a gap is refused.

use std::iter;
use std::num::NonZero;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_base::{BatchHeader, CopyOnWrite, LeaderEpoch, Moment, Offset, Sequence, mark, prefetch_value};

use super::evicted::{Bounds, Evicted};
use super::producer_ids::ProducerIds;
use super::producer_table::ProducerTable;
use super::tiers::{Tier, TierBytes};
use super::transactions::SharedTransactions;

/// As many batches as a Kafka producer may have in flight to one broker.
const REMEMBERED: usize = 5;
/// A producer that changes leaders may have that many in flight to the new one while it awaits as many from
/// the old. When it gives those up and sends them again, a new leader can get all of them before it answers any.
const AT_A_NEW_LEADER: usize = 2 * REMEMBERED;
/// It may still await batches from each earlier leader, while it goes on writing to the next. Those are
/// kept for a few leaders, and not for a time: a batch's timestamp can come from any clock.
const MOST_AWAITED: usize = 4 * AT_A_NEW_LEADER;
/// A silent producer is forgotten after one to two of these. Kafka's default is one.
const LAP: Duration = Duration::from_secs(24 * 60 * 60);
/// No stock client awaits a batch from an earlier leader for this long, while it writes to the next. If memory is short, these go first.
const RETRIED_FOR: Duration = Duration::from_secs(10 * 60);
/// What a producer takes besides its batches: its entry in a table that is three-fifths full.
const PRODUCER_BYTES: u64 = 80;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SequenceCheck {
    Next,
    /// By its sequence. Its records are yet to be compared with those of the [originals](crate::Log::originals).
    Duplicate {
        base_offset: Offset,
        end_offset: Offset,
        max_timestamp: i64,
    },
    OutOfOrder,
    /// The batch is transactional and no retry, though its sequence was used. Only a leader finds that out.
    Reused,
    StaleEpoch,
    /// The producer has a transaction open, and the batch is not of it.
    OutsideTransaction,
    /// The producer's state was evicted, and the batch may be one that the log has already taken or passed.
    Unknowable,
    /// The batch begins an epoch with a record that the last one has stored. Only a leader finds that out.
    Renumbered,
}

impl From<Original> for SequenceCheck {
    fn from(Original { base_offset, end_offset, max_timestamp, .. }: Original) -> Self {
        Self::Duplicate { base_offset, end_offset, max_timestamp }
    }
}

/// What a log that starts afresh cannot learn from the batches that it is yet to be sent.
#[derive(Clone, Debug, Default)]
pub struct PastProducers {
    known: Vec<(i64, Producer)>,
    forgotten: ProducerIds,
    evicted: Evicted,
    /// They are stored and sent beside it.
    pub transactions: SharedTransactions,
}

shoal_base::stored_form! {
    struct PastProducers {
        known: Vec<(i64, Producer)>,
        forgotten: ProducerIds,
        evicted: Evicted,
    }
    without transactions
}

impl PastProducers {
    pub fn with(self, transactions: SharedTransactions) -> Self {
        Self { transactions, ..self }
    }

    /// The memory that it takes. Its encoding is shorter, but for a few bytes.
    pub fn bytes(&self) -> u64 {
        let known: u64 = self.known.iter().map(|(_, producer)| producer.bytes()).sum();
        known + self.forgotten.bytes() + self.evicted.bytes()
    }
}

/// A batch of the log that a producer may send again.
#[derive(Clone, Copy, Debug)]
pub struct Original {
    pub base_offset: Offset,
    pub end_offset: Offset,
    pub max_timestamp: i64,
    /// Unknown if compaction had thinned the batch before this log got it and no leader has told, or if an earlier format noted it.
    pub checksum: Option<NonZero<u32>>,
}

/// The checksum of a batch as it was first stored, which a log cannot learn from what compaction has left of it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FirstChecksum {
    producer: i64,
    pub base_offset: Offset,
    checksum: u32,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(from = "StoredSent", into = "StoredSent")]
struct Sent {
    epoch: i16,
    first: i32,
    count: u32,
    checksum: Option<NonZero<u32>>,
    leader_epoch: LeaderEpoch,
    base_offset: Offset,
    stamp: Stamp,
}

/// A batch's greatest timestamp in 44 bits and its place in four, so that a [`Sent`] takes 32 bytes. The timestamp matters
/// only if a broker set it, and is exact until the year 2248.
#[derive(Clone, Copy, Debug)]
struct Stamp([u8; 6]);

impl Stamp {
    fn new(max_timestamp: i64, place: u8) -> Self {
        let both = max_timestamp.clamp(-1, (1 << 43) - 1) << 4 | i64::from(place.min(15));
        let [_, _, low @ ..] = both.to_be_bytes();
        Self(low)
    }

    fn max_timestamp(self) -> i64 {
        let [a, b, c, d, e, f] = self.0;
        i64::from_be_bytes([a, b, c, d, e, f, 0, 0]) >> 20
    }

    /// How many batches of this producer that leader had taken before, up to 15.
    fn place(self) -> u8 {
        self.0[5] & 15
    }
}

/// The checksum lies in the upper half of the count. Numbers take only the bytes that they
/// need, so what formats 6 to 8 wrote reads as a batch of unknown checksum.
type StoredSent = (i16, i32, u64, LeaderEpoch, u8, Offset, i64);

impl From<StoredSent> for Sent {
    fn from((epoch, first, both, leader_epoch, place, base_offset, max_timestamp): StoredSent) -> Self {
        let (count, checksum) = (both as u32, NonZero::new((both >> 32) as u32));
        Self {
            epoch,
            first,
            count,
            checksum,
            leader_epoch,
            base_offset,
            stamp: Stamp::new(max_timestamp, place),
        }
    }
}

impl From<Sent> for StoredSent {
    fn from(it: Sent) -> Self {
        let both = u64::from(it.checksum.map_or(0, NonZero::get)) << 32 | u64::from(it.count);
        (
            it.epoch,
            it.first,
            both,
            it.leader_epoch,
            it.stamp.place(),
            it.base_offset,
            it.stamp.max_timestamp(),
        )
    }
}

impl Sent {
    fn original(&self) -> Original {
        Original {
            base_offset: self.base_offset,
            end_offset: self.end_offset(),
            max_timestamp: self.stamp.max_timestamp(),
            checksum: self.checksum,
        }
    }

    fn end_offset(&self) -> Offset {
        self.base_offset.saturating_add(self.count.into())
    }

    /// A client may use its last batch's sequence again, for other records.
    fn follows(&self, last: Option<&Self>) -> bool {
        let last = last.filter(|last| last.epoch == self.epoch);
        last.map_or(self.first == 0, |last| [last.next_sequence(), last.first].contains(&self.first))
    }

    /// Whether it ends with that sequence or a later one. Sequences wrap, so half of them count as later.
    fn reaches(&self, sequence: i32) -> bool {
        (1..1 << 30).contains(&(self.next_sequence().wrapping_sub(sequence) & i32::MAX))
    }

    fn next_sequence(&self) -> i32 {
        self.first.wrapping_add_unsigned(self.count) & i32::MAX
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Producer {
    /// Its uncommitted batches and five before them, so that no truncation leaves too few, and the last
    /// five of recent leader epochs. Never empty.
    sent: Vec<Sent>,
    /// The latest first timestamp of its batches. Unlike their maximum, the broker never overwrites that.
    latest_timestamp: i64,
    /// How many it has written, as far as this counts.
    batches: u8,
    /// Whether the log has a batch of it that does not follow the one before, as after an eviction. A skip that
    /// compaction can explain does not count.
    has_skipped: bool,
}

impl Producer {
    fn tier(&self) -> Tier {
        Tier::after(self.batches)
    }

    fn bytes(&self) -> u64 {
        PRODUCER_BYTES + size_of_val(self.sent.as_slice()) as u64
    }

    fn bounds(&self) -> Bounds {
        Bounds {
            highest_epoch: self.sent.iter().map(|sent| sent.epoch).max().unwrap_or(0),
            latest_timestamp: self.latest_timestamp,
            base_offset: self.sent.first().map_or(0, |sent| sent.base_offset),
            end_offset: self.end_offset(),
        }
    }

    /// Of the batches that it may send again. One that wraps has the highest there is.
    fn highest_sequence(&self) -> i32 {
        self.sent
            .iter()
            .map(|sent| sent.first.saturating_add_unsigned(sent.count.saturating_sub(1)))
            .max()
            .unwrap_or(0)
    }

    /// Whether the batch comes before its newest. Sequences wrap, so half of them count as earlier.
    fn has_passed(&self, sequence: Sequence) -> bool {
        let is_earlier = |newest: &Sent| newest.first.wrapping_sub(sequence.first) & i32::MAX < 1 << 30;
        self.sent.last().is_some_and(|newest| newest.epoch == sequence.epoch && is_earlier(newest))
    }

    /// Whether it skipped so lately that it may still await a batch from before. Compaction spares the last five, so
    /// it cannot explain that.
    fn has_lately_skipped(&self) -> bool {
        let mut newest = (0..self.sent.len()).rev().take(REMEMBERED - 1);
        newest.any(|at| !self.sent[at].follows(self.sent[..at].last()))
    }

    /// Compaction may have removed batches of it that lay before `gaps_before`.
    fn push(&mut self, batch: Sent, first_timestamp: i64, gaps_before: Offset) {
        let last = self.sent.last();
        mark!("storage: a forgotten producer goes on writing", if last.is_none() && batch.first != 0);
        self.has_skipped |= !batch.follows(last) && gaps_before <= last.map_or(0, Sent::end_offset);
        self.latest_timestamp = last.map_or(first_timestamp, |_| self.latest_timestamp.max(first_timestamp));
        self.batches = self.batches.saturating_add(1);
        if self.sent.len() <= MOST_AWAITED {
            self.sent.shrink_to(MOST_AWAITED + 1);
            self.sent.reserve_exact(1);
        }
        self.sent.push(batch);
    }

    fn end_offset(&self) -> Offset {
        self.sent.last().map_or(0, Sent::end_offset)
    }

    /// Whether the batch is among the last five that its leader took, or that leader followed another and took no
    /// more than ten.
    fn closes_an_epoch(&self, at: usize) -> bool {
        let epoch = self.sent[at].leader_epoch;
        let of_its_leader = || self.sent[at..].iter().take_while(|it| it.leader_epoch == epoch);
        of_its_leader().nth(REMEMBERED).is_none()
            || epoch > LeaderEpoch(0)
                && of_its_leader().all(|sent| usize::from(sent.stamp.place()) < AT_A_NEW_LEADER)
    }

    /// The batches that it may send again, newest first. Any number may be uncommitted, so the rest of an epoch is
    /// leapt over.
    fn awaited(&self) -> impl Iterator<Item = &Sent> {
        let closing_before = |end: usize| {
            let at = end.checked_sub(1)?;
            let of_earlier_leader = |sent: &Sent| sent.leader_epoch < self.sent[at].leader_epoch;
            match self.closes_an_epoch(at) {
                true => Some(at),
                false => self.sent[..at].partition_point(of_earlier_leader).checked_sub(1),
            }
        };
        let closing = iter::successors(closing_before(self.sent.len()), move |&at| closing_before(at));
        closing.take(MOST_AWAITED).map(|at| &self.sent[at])
    }

    /// How many of its oldest batches it can do without. No truncation takes its last committed one.
    fn dispensable(&self, committed: Offset) -> usize {
        self.sent.partition_point(|sent| sent.end_offset() <= committed).saturating_sub(1)
    }

    /// Its new batches are judged as before, and a retry of one of these is [unknowable](SequenceCheck::Unknowable).
    fn forget_oldest(&mut self, count: usize) {
        if count > 0 {
            self.sent.drain(..count);
            self.sent.shrink_to_fit();
            self.has_skipped = true;
        }
    }

    /// Lets go of the batches that it can no longer send again.
    fn trim(&mut self, committed: Offset) {
        // A mirror leaves thousands uncommitted, and a search through those would miss the cache at each step.
        if self.sent.get(REMEMBERED).is_none_or(|sent| sent.end_offset() > committed) {
            return;
        }
        let settled = self.sent.partition_point(|sent| sent.end_offset() <= committed);
        let (old, mut kept) = (settled.saturating_sub(REMEMBERED), 0);
        for at in 0..old {
            let may_be_awaited = self.closes_an_epoch(at) && settled - at <= MOST_AWAITED;
            if may_be_awaited {
                self.sent[kept] = self.sent[at];
                kept += 1;
            }
        }
        self.sent.drain(kept..old);
    }
}

#[derive(Clone, Default)]
pub(super) struct Producers {
    /// Shared with a checkpoint while that is encoded, which so takes none of the writers' time.
    known: CopyOnWrite<ProducerTable<Producer>>,
    /// Those that expired. A producer that is not known, expired or evicted has never written to the log.
    forgotten: ProducerIds,
    evicted: Evicted,
    /// Of all the above. See [`Self::recount`].
    bytes: TierBytes,
    /// When the present lap ends, and the log's end when it began. A restart begins a new one.
    lap: Option<(Moment, Offset)>,
    /// From this moment on, the batches before this offset are old.
    ageing: Option<(Moment, Offset)>,
}

shoal_base::stored_form! {
    struct Producers {
        known: CopyOnWrite<ProducerTable<Producer>>,
        forgotten: ProducerIds,
        evicted: Evicted,
    }
    without bytes, lap, ageing
}

impl Producers {
    pub fn starting_with(past: &PastProducers) -> Self {
        let PastProducers { known, forgotten, evicted, .. } = past.clone();
        let known =
            ProducerTable::from_iter(known.into_iter().filter(|(_, producer)| !producer.sent.is_empty()));
        let mut producers = Self { known: known.into(), forgotten, evicted, ..Self::default() };
        producers.recount();
        producers
    }

    pub fn bytes(&self) -> TierBytes {
        self.bytes
    }

    /// Must follow decoding, and any change to more than one producer.
    pub fn recount(&mut self) {
        self.bytes = TierBytes::default();
        self.bytes[Tier::IDS] = self.forgotten.bytes() + self.evicted.bytes();
        self.known.values().for_each(|producer| self.bytes[producer.tier()] += producer.bytes());
    }

    /// Whether eviction has left the log unable to tell if the batch may be stored.
    pub fn is_unknowable(&self, sequence: Sequence, first_timestamp: i64) -> bool {
        match self.known.get(sequence.producer) {
            None => self.evicted.may_hold_date(sequence, first_timestamp),
            Some(producer) => {
                producer.has_passed(sequence)
                    && (producer.has_skipped || producer.has_lately_skipped())
                    && self.check(sequence) == SequenceCheck::OutOfOrder
            }
        }
    }

    /// Whether an evicted producer may have used the batch's sequence. If so, it may be a retry with a new date.
    pub fn may_have_evicted(&self, sequence: Sequence) -> bool {
        !self.evicted.is_empty() && !self.knows(sequence.producer) && self.evicted.may_hold_sequence(sequence)
    }

    /// Whether the log may have forgotten its producer's last batch, and so cannot tell if another is missing before this one.
    ///
    /// A copy of a compacted log knows nothing of a producer that had expired, or only the batches whose values were still the latest.
    pub fn may_have_forgotten(&self, sequence: Sequence, gaps_before: Offset, unix_ms: i64) -> bool {
        let id = sequence.producer;
        match self.known.get(id).and_then(|producer| producer.sent.last()) {
            None => gaps_before > 0 || self.forgotten.covers(id) || self.evicted.covers(id),
            Some(newest) => {
                newest.end_offset() <= gaps_before
                    && unix_ms - newest.stamp.max_timestamp() > LAP.as_millis() as i64
                    && !self.has_used(sequence)
            }
        }
    }

    /// Whether the batch lies ahead of its producer's last, and a leader of an earlier epoch than this one took that.
    pub fn is_ahead_since(&self, sequence: Sequence, epoch: LeaderEpoch) -> bool {
        let newest = self.known.get(sequence.producer).and_then(|producer| producer.sent.last());
        newest.is_some_and(|it| it.leader_epoch < epoch && it.epoch <= sequence.epoch)
            && !self.has_used(sequence)
    }

    /// An unknown producer may begin anywhere if it has been forgotten. Whether that is its earliest batch is for the caller to find out.
    pub fn check(&self, sequence: Sequence) -> SequenceCheck {
        let next_if = |in_order| if in_order { SequenceCheck::Next } else { SequenceCheck::OutOfOrder };
        let Some(producer) = self.known.get(sequence.producer) else {
            let may_have_written = |id| self.forgotten.covers(id) || self.evicted.covers(id);
            return next_if(sequence.first == 0 || may_have_written(sequence.producer));
        };
        let newest = producer.sent.last().expect("a known producer has written");
        if sequence.epoch < newest.epoch {
            return SequenceCheck::StaleEpoch;
        }
        if sequence.epoch > newest.epoch {
            return next_if(sequence.first == 0);
        }
        if sequence.first == newest.next_sequence() {
            return SequenceCheck::Next;
        }
        self.originals(sequence).next().map_or(SequenceCheck::OutOfOrder, SequenceCheck::from)
    }

    /// Whether its producer has written this far in this epoch.
    pub fn has_used(&self, sequence: Sequence) -> bool {
        let newest = self.known.get(sequence.producer).and_then(|producer| producer.sent.last());
        newest.is_some_and(|newest| newest.epoch == sequence.epoch && newest.reaches(sequence.first))
    }

    pub fn begins_as_last(&self, sequence: Sequence) -> bool {
        let newest = self.known.get(sequence.producer).and_then(|producer| producer.sent.last());
        newest.is_some_and(|newest| (newest.epoch, newest.first) == (sequence.epoch, sequence.first))
    }

    /// The batches that had this sequence, newest first.
    pub fn originals(&self, sequence: Sequence) -> impl Iterator<Item = Original> {
        let asked = (sequence.first, sequence.last.wrapping_add(1) & i32::MAX);
        self.awaited_in_epoch(sequence)
            .filter(move |it| (it.first, it.next_sequence()) == asked)
            .map(Sent::original)
    }

    pub fn reaching(&self, sequence: Sequence) -> impl Iterator<Item = Original> {
        self.awaited_in_epoch(sequence).filter(move |it| it.reaches(sequence.first)).map(Sent::original)
    }

    /// The producer's last epoch here, and those of its batches that it may send again, newest first.
    pub fn last_epoch(&self, producer: i64) -> Option<(i16, impl Iterator<Item = Original>)> {
        let epoch = self.known.get(producer)?.sent.last()?.epoch;
        Some((
            epoch,
            self.awaited_in_epoch(Sequence { producer, epoch, first: 0, last: 0 }).map(Sent::original),
        ))
    }

    fn awaited_in_epoch(&self, Sequence { producer, epoch, .. }: Sequence) -> impl Iterator<Item = &Sent> {
        self.known.get(producer).into_iter().flat_map(Producer::awaited).filter(move |it| it.epoch == epoch)
    }

    pub fn checksums_within(&self, offsets: Range<Offset>) -> Vec<FirstChecksum> {
        let all =
            self.known.sorted().flat_map(|(id, producer)| producer.sent.iter().map(move |sent| (id, sent)));
        let within = all.filter(|(_, sent)| offsets.contains(&(sent.end_offset() - 1)));
        Vec::from_iter(within.filter_map(|(producer, sent)| {
            Some(FirstChecksum { producer, base_offset: sent.base_offset, checksum: sent.checksum?.get() })
        }))
    }

    /// The place of its batch among its producer's, if that has no checksum.
    pub fn place_for(&self, told: &FirstChecksum) -> Option<usize> {
        let sent = &self.known.get(told.producer)?.sent;
        let at = sent.binary_search_by_key(&told.base_offset, |it| it.base_offset).ok()?;
        sent[at].checksum.is_none().then_some(at)
    }

    pub fn learn_checksum(&mut self, told: &FirstChecksum) {
        if let Some(at) = self.place_for(told) {
            self.known.get_or_insert(told.producer, Producer::default).sent[at].checksum =
                NonZero::new(told.checksum);
        }
    }

    /// Where the producer's last batch ends.
    /// Where the producer's first batch begins that is beyond this offset, which must not be below the high watermark.
    pub fn first_from(&self, producer: i64, from: Offset) -> Option<Offset> {
        self.known.get(producer)?.sent.iter().map(|it| it.base_offset).find(|&it| it >= from)
    }

    pub fn end_of(&self, producer: i64) -> Option<Offset> {
        self.known.get(producer).map(Producer::end_offset)
    }

    pub fn last_batches(&self) -> impl Iterator<Item = (Sequence, i64)> {
        self.known.sorted().filter_map(|(producer, state)| {
            let sent @ Sent { epoch, first, stamp, .. } = *state.sent.last()?;
            let last = sent.next_sequence().wrapping_sub(1) & i32::MAX;
            Some((Sequence { producer, epoch, first, last }, stamp.max_timestamp()))
        })
    }

    pub fn knows(&self, producer: i64) -> bool {
        self.known.get(producer).is_some()
    }

    pub fn prefetch_table(&self) {
        prefetch_value(&*self.known);
    }

    /// Starts to bring the producer's entry into the cache.
    pub fn prefetch_entry(&self, producer: i64) {
        self.known.prefetch(producer);
    }

    /// The same for its batches, which takes its entry.
    pub fn prefetch_batches(&self, producer: i64) {
        if let Some(Producer { sent, .. }) = self.known.get(producer) {
            prefetch_value(sent.as_slice());
        }
    }

    pub fn note(&mut self, header: BatchHeader<'_>, committed: Offset, gaps_before: Offset) {
        let Some(Sequence { producer, epoch, first, .. }) = header.sequence() else { return };
        let was_dropped = || self.evicted.covers(producer) || self.forgotten.covers(producer);
        let gaps_before = if gaps_before > 0 && was_dropped() { 0 } else { gaps_before };
        let producer = self.known.get_or_insert(producer, Producer::default);
        if !producer.sent.is_empty() {
            self.bytes[producer.tier()] -= producer.bytes();
        }
        producer.trim(committed);
        let (base_offset, max_timestamp) = (header.base_offset(), header.max_timestamp());
        let (count, leader_epoch) = ((header.end_offset() - base_offset) as u32, header.leader_epoch());
        let before = producer.sent.last().filter(|last| last.leader_epoch == leader_epoch);
        let place = before.map_or(0, |before| before.stamp.place() + 1);
        let checksum = NonZero::new(header.checksum()).filter(|_| !header.is_thinned());
        let sent = Sent {
            epoch,
            first,
            count,
            checksum,
            leader_epoch,
            base_offset,
            stamp: Stamp::new(max_timestamp, place),
        };
        producer.push(sent, header.base_timestamp(), gaps_before);
        self.bytes[producer.tier()] += producer.bytes();
    }

    /// Forgets old batches, but for each producer's last five, which a patient one may retry at any time. A batch's timestamp is
    /// its client's, so the old ones are those that an earlier call found committed.
    pub fn forget_old_batches(&mut self, committed: Offset, now: Moment) {
        if let Some((_, old)) = self.ageing.take_if(|(from, _)| *from <= now) {
            let is_old = |sent: &&Sent| sent.end_offset() <= old;
            let surplus = |it: &Producer| it.dispensable(committed).saturating_sub(REMEMBERED - 1);
            self.shrink(|it| it.sent[..surplus(it)].iter().take_while(is_old).count());
        }
        self.ageing.get_or_insert((now + RETRIED_FOR, committed));
    }

    /// Has each producer forget so many of its oldest batches. Returns whether any did.
    fn shrink(&mut self, count: impl Fn(&Producer) -> usize) -> bool {
        let has_any = self.known.values().any(|producer| count(producer) > 0);
        if has_any {
            mark!("storage: producers keep fewer batches for lack of memory");
            self.known.retain(|_, producer| {
                producer.forget_oldest(count(producer));
                true
            });
            self.recount();
        }
        has_any
    }

    /// Has the half of the tier that has been silent longest keep only their last batches, which gets no new batch refused.
    /// Returns whether that has freed any memory.
    pub fn shrink_tier(&mut self, tier: Tier, committed: Offset) -> bool {
        let can_shrink =
            |producer: &&Producer| producer.tier() == tier && producer.dispensable(committed) > 0;
        let mut ends = Vec::from_iter(self.known.values().filter(can_shrink).map(Producer::end_offset));
        let Some(middle) = ends.len().checked_sub(1).map(|last| last / 2) else { return false };
        let silent_from = *ends.select_nth_unstable(middle).1;
        let is_chosen = |producer: &Producer| producer.tier() == tier && producer.end_offset() <= silent_from;
        self.shrink(|producer| if is_chosen(producer) { producer.dispensable(committed) } else { 0 })
    }

    /// Evicts the quarter of the tier that has been silent longest, and returns how many that were. If the
    /// tier takes any memory, it takes less afterwards.
    ///
    /// It spares the half whose batches are dated latest. One with a fast clock would otherwise raise the bound on
    /// evicted timestamps into the future, and the new batches of all the others would be refused until then.
    pub fn evict(&mut self, tier: Tier) -> u64 {
        let members = self.known.sorted().filter(|(_, producer)| producer.tier() == tier);
        let mut members: Vec<_> =
            members.map(|(id, it)| (it.latest_timestamp, it.end_offset(), id)).collect();
        let (half, count) = (members.len().div_ceil(2), members.len().div_ceil(4));
        // To cover more ids as expired gets no batch refused, so those give way first.
        if tier == Tier::IDS && self.forgotten.bytes() > 0 {
            self.forgotten.coarsen();
        } else if tier == Tier::IDS {
            self.evicted.coarsen();
        } else if count > 0 {
            members.select_nth_unstable(half - 1);
            members[..half].select_nth_unstable_by_key(count - 1, |&(_, end_offset, id)| (end_offset, id));
            let leaving = ProducerTable::from_iter(members[..count].iter().map(|&(.., id)| (id, ())));
            for &(.., id) in &members[..count] {
                let producer = self.known.get(id).expect("it is a member");
                self.bytes[tier] -= producer.bytes();
                self.evicted.add(id, producer.bounds(), producer.highest_sequence());
            }
            self.known.retain(|id, _| leaving.get(id).is_none());
        }
        self.bytes[Tier::IDS] = self.forgotten.bytes() + self.evicted.bytes();
        count as u64
    }

    pub fn truncate(&mut self, to: Offset) {
        self.lap = self.lap.map(|(ends, end_then)| (ends, end_then.min(to)));
        self.ageing = self.ageing.map(|(from, old)| (from, old.min(to)));
        self.evicted.truncate(to);
        self.known.retain(|_, producer| {
            producer.sent.retain(|sent| sent.end_offset() <= to);
            !producer.sent.is_empty()
        });
        self.recount();
    }

    /// Forgets those that have written nothing since a lap began, and begins the next. Returns when it ends.
    ///
    /// Laps go by the monotonic clock. If a jump of the wall clock could end one, a retry would be stored twice.
    pub fn expire(&mut self, now: Moment, log_end: Offset) -> Option<Moment> {
        if let Some((_, end_then)) = self.lap.take_if(|(ends, _)| *ends <= now) {
            self.forget(end_then);
        }
        let has_any = !(self.known.is_empty() && self.evicted.is_empty());
        has_any.then(|| self.lap.get_or_insert((now + LAP, log_end)).0)
    }

    /// Lets the producers expire that have written nothing beyond this offset.
    fn forget(&mut self, silent_from: Offset) {
        let expired = self.known.sorted().filter(|(_, producer)| producer.end_offset() <= silent_from);
        expired.for_each(|(id, _)| self.forgotten.add(id));
        self.known.retain(|_, producer| producer.end_offset() > silent_from);
        self.evicted.expire(silent_from, &mut self.forgotten);
        self.recount();
    }

    pub fn evicted_offsets(&self) -> Range<Offset> {
        self.evicted.offsets()
    }

    /// Their base offsets, in order.
    pub fn remembered_batches(&self) -> Vec<Offset> {
        let all = self.known.values().flat_map(|producer| &producer.sent);
        let mut offsets: Vec<_> = all.map(|sent| sent.base_offset).collect();
        offsets.sort_unstable();
        offsets
    }

    /// What a log would lack if it had only the batches from `start` on.
    pub fn before(&self, start: Offset) -> PastProducers {
        let earlier = self.known.sorted().filter_map(|(id, producer)| {
            let sent: Vec<_> = producer.sent.iter().copied().filter(|it| it.end_offset() <= start).collect();
            (!sent.is_empty()).then_some((id, Producer { sent, ..*producer }))
        });
        let (forgotten, evicted) = (self.forgotten.clone(), self.evicted.clone());
        PastProducers { known: earlier.collect(), forgotten, evicted, ..PastProducers::default() }
    }
}

#[cfg(test)]
mod tests {
    use shoal_base::NewBatch;

    use super::*;

    /// Of 20 batches that one leader took and 80 that the next did, each `apart_ms` after the last.
    fn recognised(apart_ms: i64) -> Vec<i32> {
        let sequence = |first| Sequence { producer: 1, epoch: 0, first, last: first };
        let mut producers = Producers::default();
        for n in 0..100 {
            let leader_epoch = LeaderEpoch(i32::from(n >= 20));
            let timestamp = i64::from(n) * apart_ms;
            let batch = NewBatch::wrap(b"", 1, timestamp, Some(sequence(n))).place(n.into(), leader_epoch);
            producers.note(batch.header(), n.into(), 0);
        }
        let is_known = |n: &i32| matches!(producers.check(sequence(*n)), SequenceCheck::Duplicate { .. });
        (0..100).filter(is_known).collect()
    }

    #[test]
    fn a_retry_is_recognised_after_any_number_of_writes_to_the_next_leader() {
        assert_eq!(recognised(0), [15, 16, 17, 18, 19, 95, 96, 97, 98, 99]);
    }

    #[test]
    fn a_new_leader_recognises_all_of_its_first_ten_batches_until_it_takes_an_eleventh() {
        let sequence = |first| Sequence { producer: 1, epoch: 0, first, last: first };
        let mut producers = Producers::default();
        for n in 0..20 {
            let batch = NewBatch::wrap(b"", 1, 0, Some(sequence(n))).place(n.into(), LeaderEpoch(1));
            producers.note(batch.header(), n.into(), 0);
            let is_known = |n: &i32| matches!(producers.check(sequence(*n)), SequenceCheck::Duplicate { .. });
            assert_eq!((0..=n).find(is_known), Some(if n < 10 { 0 } else { n - 4 }));
        }
    }

    #[test]
    fn a_retry_is_recognised_whatever_the_timestamps_say() {
        assert_eq!(recognised(24 * 60 * 60 * 1000), recognised(0));
    }

    #[test]
    fn batches_of_earlier_leaders_grow_old_by_the_logs_own_clock_and_the_last_five_never() {
        let sequence = |first| Sequence { producer: 1, epoch: 0, first, last: first };
        let batch = |n| NewBatch::wrap(b"", 1, 0, Some(sequence(n))).place(n.into(), LeaderEpoch(n / 4));
        let oldest = |it: &Producers| {
            (0..12).find(|&n| matches!(it.check(sequence(n)), SequenceCheck::Duplicate { .. }))
        };
        let (mut producers, began) = (Producers::default(), Moment::START + LAP);
        (0..2).for_each(|n| producers.note(batch(n).header(), 0, 0));
        producers.forget_old_batches(2, began);
        (2..12).for_each(|n| producers.note(batch(n).header(), 2, 0));
        for (after, kept_from) in [(RETRIED_FOR / 2, 0), (RETRIED_FOR, 2), (2 * RETRIED_FOR, 7), (LAP, 7)] {
            producers.forget_old_batches(12, began + after);
            assert_eq!(oldest(&producers), Some(kept_from), "{after:?}");
        }
    }

    /// If each retry looked at every batch, or each batch were removed alone, this would take about an hour.
    #[test]
    fn a_million_uncommitted_batches_make_no_retry_and_no_commit_dear() {
        const COUNT: i32 = 1 << 20;
        let sequence = |first| Sequence { producer: 1, epoch: 0, first, last: first };
        let batch = |n| NewBatch::wrap(b"", 1, 0, Some(sequence(n))).place(n.into(), LeaderEpoch(0));
        let mut producers = Producers::default();
        (0..COUNT).for_each(|n| producers.note(batch(n).header(), 0, 0));
        let is_known = |n: &i32| matches!(producers.check(sequence(*n)), SequenceCheck::Duplicate { .. });
        assert!((0..COUNT).filter(is_known).eq(COUNT - 5..COUNT));
        producers.note(batch(COUNT).header(), COUNT.into(), 0);
        assert_eq!(producers.remembered_batches().len(), 6);
    }

    #[test]
    fn a_checksum_is_stored_and_a_batch_of_an_earlier_format_has_none() {
        let earlier = shoal_base::encode(&(1i16, 2i32, u32::MAX, LeaderEpoch(4), 5u8, 6i64, 7i64));
        let sent: Sent = shoal_base::decode(&earlier).unwrap();
        assert_eq!((sent.count, sent.checksum, sent.stamp.max_timestamp()), (u32::MAX, None, 7));
        let checksum = NonZero::new(u32::MAX);
        let again: Sent = shoal_base::decode(&shoal_base::encode(&Sent { checksum, ..sent })).unwrap();
        assert_eq!((again.count, again.checksum, again.stamp.max_timestamp()), (u32::MAX, checksum, 7));
    }
}
