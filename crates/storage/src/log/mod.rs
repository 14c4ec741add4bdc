//! One partition's log: its segments, its tail, and what is known about its records without reading them.

mod ages;
mod arrivals;
mod cleaning;
mod damage;
mod derived;
mod epochs;
mod evicted;
mod fingerprint;
mod generation;
mod producer_ids;
mod producer_table;
mod producers;
mod remote;
mod retention;
mod tail;
mod tiers;
mod transactions;
mod transferred;

use serde::{Deserialize, Serialize};
use shoal_base::{
    Batch, BatchHeader, ClusterTime, LeaderEpoch, Moment, Offset, Retention, Sequence, mark, prefetch_value,
};
use uuid::Uuid;

pub use self::ages::Age;
use self::ages::Announced;
use self::arrivals::Arrivals;
use self::cleaning::Cleaning;
pub(crate) use self::cleaning::{Compacted, Need};
use self::damage::Damage;
use self::derived::Corrections;
use self::epochs::Epochs;
pub use self::epochs::{EpochEntry, History, Parting};
pub use self::fingerprint::Fingerprint;
pub use self::generation::{Generation, Provenance};
use self::producers::Producers;
pub use self::producers::{FirstChecksum, Original, PastProducers, SequenceCheck};
use self::retention::Trimming;
pub use self::retention::{Cutoffs, Expiry, Vintage};
use self::tail::Tail;
pub(crate) use self::tail::{PACKED_BELOW, Packed};
pub(crate) use self::tiers::{Tier, TierBytes};
pub use self::transactions::{
    Aborted, AbortedBatches, LastMarker, OpenTransaction, SharedTransactions, Transactions,
};
pub(crate) use self::transferred::{Learnt, Transferred};
use crate::change::{Change, Stored};
use crate::segment::{FileId, Piece, SealKeys, Segment, Shared};
use crate::wal::{Lsn, SharedFile};

#[derive(Default)]
pub struct Log {
    state: State,
    pub(crate) tail: Tail,
    /// Unknown after a restart until the log is opened, and nothing is deleted meanwhile.
    pub retention: Option<Retention>,
    /// The last change with a batch that a shared file may keep.
    pub(crate) last_sharable: Lsn,
    /// Likewise unknown until then.
    pub(crate) remote: Option<std::ops::Range<Offset>>,
    /// Its start when it was tiered, if this run has known it before that.
    pub(crate) untiered_start: Option<Offset>,
    /// The same as recovery would find it. It is kept only until the tier meets the log.
    pub(crate) logged_untiered_start: Option<Offset>,
    /// They outlast a restart of the log, which may be sent those records again.
    skips: Vec<shoal_base::Skip>,
    /// The high watermark that recovery would find. It is above the one in memory only after an early commit.
    pub(crate) logged_commit: Offset,
    /// The number of the first checkpoint that has the segments of its last flush.
    pub(crate) flushed_before_checkpoint: u64,
    /// All records from here to the end have been set aside.
    pub(crate) set_aside_from: Option<Offset>,
    /// Only the leader's log is asked what has expired.
    pub(crate) leads: bool,
    /// The first sweep since it last began to lead.
    pub(crate) led_since: Option<ClusterTime>,
    /// The leader would like the log compacted up to here.
    pub(crate) asked_clean: Offset,
    pub(crate) compactable_before: Option<Offset>,
    pub(crate) keeps_uncommitted: bool,
    /// What it holds before here was copied from a log that was compacted that far, which only readers rely on.
    copied_clean: Offset,
    /// Where the open transactions begin for which a leader's retention does not wait.
    pub(crate) unspared: Vec<Offset>,
    pub(crate) shortened_at: Offset,
    corrections: Corrections,
    announced: Announced,
    trimming: Trimming,
    damage: Damage,
    /// When a read of its segments last met damage.
    pub last_failed_read: Option<Moment>,
}

/// Which topic a log is of. Its number does not say: metadata that has been rolled back gives that out again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    pub uuid: Uuid,
    pub name: String,
}

/// `start <= committed <= end`.
#[derive(Clone, Default)]
struct State {
    label: Option<Label>,
    start: Offset,
    committed: Offset,
    end: Offset,
    stamp: Option<LeaderEpoch>,
    /// An epoch whose leader found this log to be a prefix of its own.
    matched: Option<LeaderEpoch>,
    /// Set only in a checkpoint, and until recovery has read there again.
    first_damage: Option<Offset>,
    arrivals: Arrivals,
    cleaning: Cleaning,
    /// A checkpoint has it at its end.
    provenance: Provenance,
    /// Likewise.
    transactions: SharedTransactions,
    /// Likewise. It is never beyond `start`.
    tier_start: Offset,
    epochs: Epochs,
    producers: Producers,
    /// In order, each ending after `start`. The tail's unflushed batches follow the last.
    segments: Vec<Segment>,
}

shoal_base::stored_form! {
    struct State {
        label: Option<Label>,
        start: Offset,
        committed: Offset,
        end: Offset,
        stamp: Option<LeaderEpoch>,
        matched: Option<LeaderEpoch>,
        first_damage: Option<Offset>,
        arrivals: Arrivals,
        cleaning: Cleaning,
        epochs: Epochs,
        producers: Producers,
        segments: Vec<Segment>,
    }
    without provenance, transactions, tier_start
}

/// A log as a checkpoint holds it.
#[derive(Serialize, Deserialize)]
pub(crate) struct SavedLog {
    state: State,
    unflushed: Vec<Stored>,
}

impl SavedLog {
    /// Whether its parts lie in order and within its bounds, as those of every live log do.
    pub fn is_possible(&self) -> bool {
        let State { start, committed, end, segments, arrivals, .. } = &self.state;
        let in_segments = segments.iter().map(|segment| segment.end);
        let in_tail = self.unflushed.iter().map(|batch| batch.0.header().end_offset());
        [0, *start, *committed, *end].is_sorted()
            && (self.unflushed.is_empty() || arrivals.reach(*end))
            && segments.iter().filter_map(|segment| segment.shared).all(Shared::is_possible)
            && [*start].into_iter().chain(in_segments).chain(in_tail).chain([*end]).is_sorted()
    }
}

impl Log {
    pub fn label(&self) -> Option<&Label> {
        self.state.label.as_ref()
    }

    /// What its partition has given up. The metadata has the same, unless it has gone back.
    pub fn skips(&self) -> &[shoal_base::Skip] {
        &self.skips
    }

    pub fn start(&self) -> Offset {
        self.state.start
    }

    pub fn end(&self) -> Offset {
        self.state.end
    }

    pub fn committed(&self) -> Offset {
        self.state.committed
    }

    /// The high watermark, or an [early commit](crate::Store::save_early_commit) above it.
    pub fn saved_commit(&self) -> Offset {
        self.committed().max(self.logged_commit)
    }

    pub fn has_early_commit(&self) -> bool {
        self.logged_commit > self.committed()
    }

    pub fn stamp(&self) -> Option<LeaderEpoch> {
        self.state.stamp
    }

    /// The newest epoch whose leader is known to have had every record of this log.
    pub fn agreed_epoch(&self) -> Option<LeaderEpoch> {
        self.stamp().max(self.last_epoch()).max(self.state.matched)
    }

    /// Whether to read from this offset on needs no disk.
    pub fn is_in_memory(&self, from: Offset) -> bool {
        from.max(self.start()) >= self.tail.from()
    }

    /// Of every batch between this offset and those in memory, or else of none.
    pub fn evicted_fingerprints(&self, from: Offset) -> &[Fingerprint] {
        self.tail.evicted_fingerprints(from)
    }

    pub fn bytes(&self) -> u64 {
        self.segments().iter().map(Segment::bytes).sum::<u64>() + self.tail.unflushed_bytes()
    }

    /// Records that were cut off a segment still count until it goes.
    pub fn max_timestamp(&self) -> Option<i64> {
        let unflushed = self.tail.unflushed_headers().map(BatchHeader::max_timestamp);
        self.segments().iter().map(|segment| segment.max_timestamp).chain(unflushed).max()
    }

    /// The greatest timestamp of a segment, or of the tail, among those that have nothing as late as this.
    pub fn max_timestamp_before(&self, unix_ms: i64) -> Option<i64> {
        let unflushed = self.tail.unflushed_headers().map(BatchHeader::max_timestamp).max();
        let all = self.segments().iter().map(|segment| segment.max_timestamp).chain(unflushed);
        all.filter(|&greatest| greatest < unix_ms).max()
    }

    /// Moves an offset past the segments that have no record as late as this.
    pub fn skip_earlier(&self, from: Offset, unix_ms: i64) -> Offset {
        let later = self.segments().iter().skip_while(|segment| segment.end <= from);
        later.take_while(|segment| segment.max_timestamp < unix_ms).last().map_or(from, |last| last.end)
    }

    /// What a log that starts here must be told, to recognise the same retries as this one.
    pub fn producers_before(&self, start: Offset) -> PastProducers {
        self.state.producers.before(start).with(self.state.transactions.before(start))
    }

    /// Whether a leader may append the batch. It never says `Next` of a batch that the log has taken, unless
    /// that batch's producer has expired.
    pub fn check_batch(&self, header: BatchHeader<'_>) -> SequenceCheck {
        if header.sequence().is_some_and(|sequence| self.state.producers.may_have_evicted(sequence)) {
            mark!("storage: a batch may be an evicted producer's retry");
            return SequenceCheck::Unknowable;
        }
        self.check_replacement(header)
    }

    /// The same, if the producer was told to give up a batch, and this one takes its place.
    pub fn check_replacement(&self, header: BatchHeader<'_>) -> SequenceCheck {
        match header.sequence() {
            None => SequenceCheck::Next,
            Some(Sequence { producer, .. })
                if !header.is_transactional() && self.state.transactions.is_open_for(producer) =>
            {
                SequenceCheck::OutsideTransaction
            }
            Some(sequence) if self.state.producers.is_unknowable(sequence, header.base_timestamp()) => {
                mark!("storage: a batch may be an evicted producer's retry");
                SequenceCheck::Unknowable
            }
            Some(sequence) => self.check_sequence(sequence),
        }
    }

    /// What the sequence alone says. It takes an evicted producer for one that has expired.
    pub fn check_sequence(&self, sequence: Sequence) -> SequenceCheck {
        self.state.producers.check(sequence)
    }

    /// The remembered batches of its producer and epoch that have its first sequence or a later one, newest first.
    pub fn reaching(&self, sequence: Sequence) -> impl Iterator<Item = Original> {
        self.state.producers.reaching(sequence)
    }

    /// The producer's last epoch here, and those of its batches that it may send again, newest first.
    pub fn last_epoch_of_producer(&self, producer: i64) -> Option<(i16, impl Iterator<Item = Original>)> {
        self.state.producers.last_epoch(producer)
    }

    /// Whether its producer's last batch had the same first sequence.
    pub fn begins_as_last(&self, sequence: Sequence) -> bool {
        self.state.producers.begins_as_last(sequence)
    }

    /// Of the batches that end within these offsets, and that their producers may send again.
    pub fn checksums_within(&self, offsets: std::ops::Range<Offset>) -> Vec<FirstChecksum> {
        self.state.producers.checksums_within(offsets)
    }

    pub(crate) fn lacks_checksum(&self, told: &FirstChecksum) -> bool {
        self.state.producers.place_for(told).is_some()
    }

    /// Whether its producer has written this far in this epoch.
    pub fn has_used(&self, sequence: Sequence) -> bool {
        self.state.producers.has_used(sequence)
    }

    /// The batches that had this sequence and may be sent again, newest first.
    pub fn originals(&self, sequence: Sequence) -> impl Iterator<Item = Original> {
        self.state.producers.originals(sequence)
    }

    /// Where the producer's last batch ends.
    pub fn end_of_producer(&self, producer: i64) -> Option<Offset> {
        self.state.producers.end_of(producer)
    }

    /// Of each producer that it knows, with the batch's greatest timestamp.
    pub fn last_batches(&self) -> impl Iterator<Item = (Sequence, i64)> {
        self.state.producers.last_batches()
    }

    /// Whether the batch's producer may have written here, and the log has forgotten how far.
    pub fn may_have_forgotten(&self, sequence: Sequence, unix_ms: i64) -> bool {
        self.state.producers.may_have_forgotten(sequence, self.state.cleaning.gaps_before, unix_ms)
    }

    /// Whether the batch lies ahead of its producer's last, which is from before this epoch.
    pub fn is_ahead_since(&self, sequence: Sequence, epoch: LeaderEpoch) -> bool {
        self.state.producers.is_ahead_since(sequence, epoch)
    }

    pub fn knows_producer(&self, producer: i64) -> bool {
        self.state.producers.knows(producer)
    }

    /// A hint that these batches will soon be appended to these logs. Each step takes what the last has fetched. So they wait
    /// for memory together, where the appends would wait one after another.
    pub fn expect_appends(coming: &[(&Self, BatchHeader<'_>)]) {
        let producers =
            || coming.iter().filter_map(|(log, it)| Some((&log.state.producers, it.sequence()?.producer)));
        coming.iter().for_each(|&(log, _)| prefetch_value(log));
        for &(Self { state, tail, .. }, header) in coming {
            state.producers.prefetch_table();
            state.epochs.prefetch_last();
            state.arrivals.entries().last().into_iter().for_each(prefetch_value);
            tail.expect_push(header.size());
        }
        producers().for_each(|(all, producer)| all.prefetch_entry(producer));
        producers().for_each(|(all, producer)| all.prefetch_batches(producer));
    }

    /// A hint that its high watermark will soon be looked at, or raised.
    pub fn expect_commit(&self) {
        [&self.state.committed, &self.state.end, &self.logged_commit].into_iter().for_each(prefetch_value);
        prefetch_value(&self.state.transactions);
    }

    pub(crate) fn producer_bytes(&self) -> TierBytes {
        self.state.producers.bytes()
    }

    pub(crate) fn evict_producers(&mut self, tier: Tier) -> u64 {
        let producers = &mut self.state.producers;
        if producers.shrink_tier(tier, self.state.committed) { 0 } else { producers.evict(tier) }
    }

    pub(crate) fn forget_old_batches_of_producers(&mut self, uptime: Moment) {
        self.state.producers.forget_old_batches(self.state.committed, uptime);
    }

    pub(crate) fn segments(&self) -> &[Segment] {
        &self.state.segments
    }

    /// Returns whether it moved.
    pub(crate) fn commit(&mut self, high_watermark: Offset) -> bool {
        let before = self.state.committed;
        self.state.committed = high_watermark.clamp(before, self.state.end);
        self.state.transactions.commit(self.state.committed);
        self.state.committed > before
    }

    /// Returns when to call again.
    pub(crate) fn expire_producers(&mut self, now: Moment) -> Option<Moment> {
        self.state.producers.expire(now, self.state.end)
    }

    pub(crate) fn admits(&self, change: &Change) -> bool {
        match change {
            Change::Append { batch, .. } => self.is_before(&batch.0),
            Change::Adopt(transferred)
            | Change::AdoptWith(transferred, _)
            | Change::AdoptKeyed(transferred, _) => self.is_continued_by(transferred),
            Change::Truncate { to } => (0..=self.end()).contains(to),
            Change::RaiseStart(start) => (self.start()..=self.end()).contains(start),
            Change::Restart { start, .. } | Change::RestartWith { start, .. } => *start >= 0,
            Change::Stamp(_)
            | Change::Remove
            | Change::Label(_)
            | Change::Match(_)
            | Change::Commit(_)
            | Change::Purged(_)
            | Change::Promise(_)
            | Change::Expect(_)
            | Change::Provenance(_)
            | Change::Transactions(..)
            | Change::Checksums(_)
            | Change::TierStart(_)
            | Change::UntieredStart(_)
            | Change::Skips(_)
            | Change::Uptime(_) => true,
        }
    }

    /// An empty log may start in the middle of its first batch.
    fn is_before(&self, batch: &Batch) -> bool {
        let (header, is_empty) = (batch.header(), self.start() == self.end());
        self.end() <= if is_empty { header.end_offset() - 1 } else { header.base_offset() }
    }

    /// Returns the segments that the change made useless.
    pub(crate) fn apply(&mut self, change: &Change) -> Vec<Segment> {
        assert!(self.admits(change), "a change does not fit the log {}..{}", self.start(), self.end());
        let useless = self.carry_out(change);
        assert!([self.start(), self.committed(), self.end()].is_sorted(), "a log's offsets stay in order");
        useless
    }

    fn carry_out(&mut self, change: &Change) -> Vec<Segment> {
        match change {
            Change::Append { batch, arrived, committed } => {
                self.commit(*committed);
                (self.logged_commit, self.set_aside_from) = (self.logged_commit.max(*committed), None);
                self.append(&batch.0, *arrived);
                Vec::new()
            }
            Change::Commit(committed) => {
                self.commit(*committed);
                self.logged_commit = self.logged_commit.max(*committed);
                Vec::new()
            }
            Change::Match(epoch) => {
                self.state.matched = Some(*epoch);
                Vec::new()
            }
            Change::Label(label) => {
                self.state.label = Some(label.clone());
                Vec::new()
            }
            Change::Stamp(stamp) => {
                self.state.stamp = *stamp;
                Vec::new()
            }
            Change::Purged(purged) => {
                self.state.cleaning.purged = *purged;
                self.state.transactions.close_before(*purged);
                Vec::new()
            }
            Change::Promise(before) => {
                self.promise(*before);
                Vec::new()
            }
            Change::Expect(history) => {
                self.state.epochs.expect(self.state.end, history);
                Vec::new()
            }
            Change::Provenance(provenance) => {
                self.state.provenance = **provenance;
                Vec::new()
            }
            Change::AdoptWith(transferred, transactions) | Change::AdoptKeyed(transferred, transactions) => {
                self.add_segments(transferred);
                self.adopt_transactions(transactions);
                Vec::new()
            }
            Change::Transactions(theirs, purged) => {
                self.take_correction(theirs, *purged);
                Vec::new()
            }
            Change::Adopt(transferred) => {
                self.add_segments(transferred);
                Vec::new()
            }
            Change::Checksums(checksums) => {
                checksums.iter().for_each(|it| self.state.producers.learn_checksum(it));
                Vec::new()
            }
            Change::TierStart(start) => {
                self.state.tier_start = self.start().min(*start);
                Vec::new()
            }
            Change::UntieredStart(start) => {
                self.logged_untiered_start = *start;
                Vec::new()
            }
            Change::Skips(skips) => {
                self.skips.clone_from(skips);
                Vec::new()
            }
            Change::Uptime(_) => Vec::new(),
            Change::Truncate { to } => self.truncate(*to),
            Change::RaiseStart(start) => self.raise_start(*start),
            Change::Restart { start, epoch, past } => self.restart(*start, *epoch, past),
            Change::RestartWith { start, past, transactions } => {
                let useless = self.restart(*start, None, past);
                self.set_transactions(transactions.clone());
                useless
            }
            Change::Remove => self.restart(0, None, &PastProducers::default()),
        }
    }

    fn append(&mut self, batch: &Batch, arrived: ClusterTime) {
        let (state, header) = (&mut self.state, batch.header());
        state.epochs.note(
            state.start..state.end,
            header.leader_epoch(),
            header.base_offset()..header.end_offset(),
        );
        let (end, committed) = (state.end, state.committed);
        state.derived().note(batch, end, committed);
        state.end = header.end_offset();
        state.arrivals.note(state.end, arrived);
        self.announced.forget_arrivals_until(state.end);
        self.tail.push(batch);
        self.tail.known_commit.note_append(batch.header().end_offset(), self.state.committed);
    }

    fn truncate(&mut self, to: Offset) -> Vec<Segment> {
        let state = &mut self.state;
        state.epochs.truncate(to);
        (state.start, state.committed, state.end) = (state.start.min(to), state.committed.min(to), to);
        (state.tier_start, self.logged_commit) = (state.tier_start.min(to), self.logged_commit.min(to));
        state.arrivals.truncate(to);
        state.cleaning.truncate(to);
        (self.asked_clean, self.copied_clean) = (self.asked_clean.min(to), self.copied_clean.min(to));
        state.derived().truncate(to);
        self.corrections.told_until = self.corrections.told_until.min(to);
        self.tail.truncate(to);
        let kept = state.segments.partition_point(|segment| segment.base.max(state.start) < to);
        let useless = state.segments.split_off(kept);
        if let Some(last) = state.segments.last_mut().filter(|last| last.end > to) {
            (last.end, last.open, last.least_batch_bytes) = (to, false, 0);
        }
        useless
    }

    fn raise_start(&mut self, start: Offset) -> Vec<Segment> {
        let state = &mut self.state;
        (state.start, state.committed) = (start, state.committed.max(start));
        state.transactions.commit(start);
        state.transactions.forget_aborted(start);
        state.arrivals.forget_until(start);
        self.tail.raise_start(start);
        state.segments.drain(..state.segments.partition_point(|segment| segment.end <= start)).collect()
    }

    fn restart(&mut self, start: Offset, epoch: Option<LeaderEpoch>, past: &PastProducers) -> Vec<Segment> {
        let producers = Producers::starting_with(past);
        let label = self.state.label.take();
        let mut empty = State { label, start, committed: start, end: start, producers, ..State::default() };
        if let Some(epoch) = epoch.filter(|_| start > 0) {
            empty.epochs.note(0..start - 1, epoch, start - 1..start);
        }
        (self.tail, self.asked_clean, self.copied_clean) = (Tail::starting_at(start), 0, 0);
        (self.logged_commit, self.corrections.told_until) = (start, 0);
        std::mem::replace(&mut self.state, empty).segments
    }

    /// Gives unflushed batches their places in segments, and returns the writes that put them there.
    pub(crate) fn flush(
        &mut self,
        all: bool,
        open_from: SharedFile,
        index_interval: u64,
        mut new_file: impl FnMut() -> FileId,
    ) -> Vec<Piece> {
        let Retention { segment_bytes, segment_age, .. } = self.retention.unwrap_or_default();
        let State { segments, arrivals, .. } = &mut self.state;
        let mut pieces: Vec<Piece> = Vec::new();
        let mut arrival = (Offset::MIN, ClusterTime::default());
        for mut batch in self.tail.flush(all) {
            if arrival.0 < batch.header().end_offset() {
                arrival = arrivals.entry_of(batch.header().end_offset());
            }
            let (_, arrived) = arrival;
            if let Some(last) = segments.last_mut() {
                last.open &= last.bytes() + batch.header().size() as u64 <= segment_bytes
                    && arrived.since(last.created) < segment_age
                    && !self.announced.take_boundary(last.end);
            }
            if segments.last().is_none_or(|last| !last.open) {
                segments.push(Segment::new(new_file(), batch.header().base_offset(), arrived));
            }
            let segment = segments.last_mut().expect("one was just made if need be");
            if pieces.last().is_none_or(|piece| piece.file != segment.file) {
                pieces.push(segment.begin_piece());
            }
            batch.spot.take_if(|spot| spot.file < open_from);
            segment.push_packed(&batch, pieces.last_mut().expect("likewise"), index_interval);
            segment.arrived = arrived;
        }
        arrivals.forget_until(segments.last().map_or(0, |last| last.end));
        pieces
    }

    /// `None` for a log that opening would make anew.
    pub(crate) fn save(&self) -> Option<SavedLog> {
        (self.end() > 0 || self.stamp().is_some() || self.label().is_some()).then(|| SavedLog {
            state: State {
                committed: self.saved_commit(),
                first_damage: self.damage().next().map(|it| it.start),
                ..self.state.clone()
            },
            unflushed: self.tail.unflushed().map(Stored).collect(),
        })
    }

    pub(crate) fn restore(SavedLog { mut state, unflushed }: SavedLog) -> Self {
        state.producers.recount();
        let mut tail = Tail::starting_at(state.segments.last().map_or(state.start, |last| last.end));
        unflushed.iter().for_each(|batch| tail.push(&batch.0));
        Self { logged_commit: state.committed, state, tail, ..Self::default() }
    }

    pub(crate) fn restore_keys(&mut self, keys: &SealKeys) {
        keys.restore(&mut self.state.segments);
    }
}
