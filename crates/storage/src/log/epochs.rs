//! Which leader wrote which of a log's records, which is how two replicas find the point at which they part.
//!
//! An epoch's number does not say that, since brokers that are restored from a backup give it out again. So each epoch is
//! noted with the run that led in it. The table outlasts the records, and a new copy is sent all of it. So even a log that
//! has been away for years can be compared with its leader's.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use shoal_base::{Incarnation, LeaderEpoch, Offset, prefetch_value};

use super::Log;

/// So many epoch entries whose records have all been deleted are remembered, and more while a broker is away. Each takes about 20
/// bytes of every checkpoint.
const DELETED_KEPT: usize = 1000;

/// One epoch of one run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EpochEntry {
    pub epoch: LeaderEpoch,
    /// Format 8 and earlier did not note it.
    pub writer: Option<Incarnation>,
}

impl EpochEntry {
    /// Whether nothing tells the two apart.
    pub fn may_be(self, other: Self) -> bool {
        self.epoch == other.epoch && self.writer.zip(other.writer).is_none_or(|(one, other)| one == other)
    }
}

/// A log's epoch entries, from its first or from a later one on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct History {
    beginnings: Vec<Beginning>,
    /// It says nothing of later offsets, but who is to write them.
    pub end: Offset,
}

/// From where on another log lacks this one's records.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Parting {
    pub earliest: Offset,
    /// It is later only if the other has a stretch there whose epoch it has forgotten, or had to guess.
    pub latest: Offset,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
struct Beginning {
    #[serde(rename = "reign")]
    epoch_entry: EpochEntry,
    from: Offset,
    /// Later than `from` if the log was told of this epoch entry only by a batch that followed a gap. It began between the two.
    first_batch: Offset,
}

/// The epoch, `from` and `first_batch`. With a writer the epoch is inverted, and the writer takes the last place.
type Stored = (i32, Offset, i64);

impl From<Beginning> for Stored {
    fn from(Beginning { epoch_entry: EpochEntry { epoch, writer }, from, first_batch }: Beginning) -> Self {
        writer.map_or((epoch.0, from, first_batch), |writer| (!epoch.0, from, writer.0.cast_signed()))
    }
}

impl From<Stored> for Beginning {
    fn from((epoch, from, last): Stored) -> Self {
        let (epoch, writer, first_batch) = match epoch {
            0.. => (epoch, None, last),
            ..0 => (!epoch, Some(Incarnation(last.cast_unsigned())), from),
        };
        Self { epoch_entry: EpochEntry { epoch: LeaderEpoch(epoch), writer }, from, first_batch }
    }
}

/// Both the epochs and their first offsets grow. Those that begin at the log's end or later are only expected.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Epochs(Vec<Beginning>);

impl Epochs {
    /// Only a WAL of format 8 or earlier has batches whose epoch entry is not expected.
    pub fn note(&mut self, Range { start, end }: Range<Offset>, epoch: LeaderEpoch, batch: Range<Offset>) {
        let first_batch = batch.start.max(end);
        let covering = self.0.iter().rfind(|it| it.from <= first_batch);
        if covering.is_none_or(|it| it.epoch_entry.epoch != epoch) {
            let expected = self.0.split_off(before(&self.0, end).len());
            let unexpected =
                Beginning { epoch_entry: EpochEntry { epoch, writer: None }, from: end, first_batch };
            // Only an emptied log can hold anything that this drops.
            if self.0.last().is_some_and(|last| last.epoch_entry.epoch > epoch) {
                self.forget_deleted(start, 0);
                self.0.retain(|it| it.epoch_entry.epoch < epoch);
            }
            self.extend(end, &[unexpected]);
            self.extend(batch.end, &expected);
        }
    }

    pub fn prefetch_last(&self) {
        self.0.last().into_iter().for_each(prefetch_value);
    }

    pub fn expect(&mut self, end: Offset, history: &History) {
        self.truncate(end);
        self.extend(if self.0.is_empty() { 0 } else { end }, &history.beginnings);
    }

    /// Adds those that are of later epochs.
    fn extend(&mut self, not_before: Offset, beginnings: &[Beginning]) {
        for &Beginning { epoch_entry, from, first_batch } in beginnings {
            if self.0.last().is_none_or(|last| last.epoch_entry.epoch < epoch_entry.epoch) {
                let from = from.max(not_before);
                self.truncate(from);
                self.0.push(Beginning { epoch_entry, from, first_batch: first_batch.max(from) });
            }
        }
    }

    pub fn truncate(&mut self, to: Offset) {
        self.0.truncate(before(&self.0, to).len());
        self.0.last_mut().into_iter().for_each(|last| last.first_batch = last.first_batch.min(to));
    }

    fn forget_deleted(&mut self, start: Offset, kept: usize) {
        self.0.drain(..deleted(&self.0, start).saturating_sub(kept));
    }
}

fn before(beginnings: &[Beginning], end: Offset) -> &[Beginning] {
    &beginnings[..beginnings.partition_point(|it| it.from < end)]
}

/// The epoch entry of the record just before `start` does not count, so that even an emptied log has an epoch.
fn deleted(beginnings: &[Beginning], start: Offset) -> usize {
    before(beginnings, start).len().saturating_sub(1)
}

/// Those from this epoch entry on.
fn since(beginnings: &[Beginning], epoch_entry: EpochEntry) -> Option<&[Beginning]> {
    let at = beginnings.partition_point(|it| it.epoch_entry.epoch < epoch_entry.epoch);
    beginnings.get(at).is_some_and(|it| it.epoch_entry == epoch_entry).then(|| &beginnings[at..])
}

fn end_of_epoch_entry(reached: &[Beginning], end: Offset, epoch_entry: EpochEntry) -> Option<Offset> {
    since(reached, epoch_entry).map(|it| it.get(1).map_or(end, |next| next.from))
}

impl History {
    /// How far it is known to share the records that end at `end` with one of the epoch entry `last`. Two logs agree as far as
    /// both have the records of one epoch entry.
    pub fn agrees_until(&self, last: EpochEntry, end: Offset) -> Offset {
        end_of_epoch_entry(before(&self.beginnings, self.end), self.end, last).map_or(0, |ours| ours.min(end))
    }

    /// Whether it says who wrote the record before this offset.
    pub fn remembers_before(&self, end: Offset) -> bool {
        !before(&self.beginnings, end).is_empty()
    }

    /// Adds an epoch entry that is older than all it remembers, and whose records it shares up to `end`. Returns whether it did.
    /// It then knows where its epoch entries end, but not where they begin, so no log may be given it.
    pub fn recall(&mut self, epoch_entry: EpochEntry, end: Offset) -> bool {
        let is_later = |it: &&mut Beginning| epoch_entry.epoch < it.epoch_entry.epoch && end <= it.from;
        let Some(first) = self.beginnings.first_mut().filter(is_later) else { return false };
        first.from = end;
        self.beginnings.insert(0, Beginning { epoch_entry, from: end - 1, first_batch: end - 1 });
        true
    }

    /// [Recalls](Self::recall) the older epoch entries of another history of the same log. Returns whether there were any.
    pub fn recall_all(&mut self, other: &Self) -> bool {
        other
            .beginnings
            .windows(2)
            .rfold(false, |any, pair| self.recall(pair[0].epoch_entry, pair[1].from) | any)
    }

    /// Its last epoch entries up to `end`, and at most so many.
    pub fn leading_up_to(&self, end: Offset, most: usize) -> Self {
        let reached = before(&self.beginnings, end);
        Self { beginnings: reached[reached.len().saturating_sub(most)..].to_vec(), end }
    }

    /// Whether its log is known to lack some of the records that end at `end` with one of the epoch entry `last`, however it grows.
    pub fn excludes(&self, last: EpochEntry, end: Offset) -> bool {
        !before(&self.beginnings, end).is_empty()
            && end_of_epoch_entry(&self.beginnings, Offset::MAX, last) < Some(end)
    }

    /// What a log that ends here is to expect, once it leads.
    pub fn of_leader(epoch: LeaderEpoch, writer: Incarnation, end: Offset) -> Self {
        let epoch_entry = EpochEntry { epoch, writer: Some(writer) };
        Self { beginnings: vec![Beginning { epoch_entry, from: end, first_batch: end }], end }
    }

    /// Of a log that ends here, and knows who wrote its records from each of these offsets on.
    pub fn of(epoch_entries: impl IntoIterator<Item = (EpochEntry, Offset)>, end: Offset) -> Self {
        let beginning = |(epoch_entry, from)| Beginning { epoch_entry, from, first_batch: from };
        Self { beginnings: epoch_entries.into_iter().map(beginning).collect(), end }
    }

    pub fn bytes(&self) -> u64 {
        size_of_val(&*self.beginnings) as u64
    }
}

impl Log {
    pub fn last_epoch(&self) -> Option<LeaderEpoch> {
        self.reached().last().map(|it| it.epoch_entry.epoch)
    }

    /// Known from the record just before the first that is kept, here or in an object store, to the last.
    pub fn epoch_at(&self, offset: Offset) -> Option<LeaderEpoch> {
        let epoch = self.epoch_entry_at(offset)?.epoch;
        (self.held().first()?.epoch_entry.epoch <= epoch).then_some(epoch)
    }

    /// Known of deleted records too.
    pub fn epoch_entry_at(&self, offset: Offset) -> Option<EpochEntry> {
        Some(before(self.reached(), (offset < self.end()).then(|| offset + 1)?).last()?.epoch_entry)
    }

    /// Those of these offsets and of the one before, each with its first offset.
    pub fn epoch_entries_within(&self, offsets: Range<Offset>) -> impl Iterator<Item = (EpochEntry, Offset)> {
        let reached = before(self.reached(), offsets.end);
        reached[deleted(reached, offsets.start)..].iter().map(|it| (it.epoch_entry, it.from))
    }

    /// The largest epoch up to `epoch` that has records, and where they end.
    pub fn end_of_epoch(&self, epoch: LeaderEpoch) -> Option<(LeaderEpoch, Offset)> {
        let held = self.held();
        let (up_to, later) = held.split_at(held.partition_point(|it| it.epoch_entry.epoch <= epoch));
        Some((up_to.last()?.epoch_entry.epoch, later.first().map_or(self.end(), |it| it.from)))
    }

    /// No record of this epoch, or of an earlier one, ever lay at or after this offset. It exceeds the
    /// [end of the epoch](Self::end_of_epoch) if that had to be guessed.
    pub fn first_batch_after(&self, epoch: LeaderEpoch) -> Offset {
        self.held().iter().find(|it| it.epoch_entry.epoch > epoch).map_or(self.end(), |it| it.first_batch)
    }

    /// Whether it has, or has deleted, that epoch entry's records up to `end`.
    pub fn has_epoch_entry(&self, epoch_entry: EpochEntry, end: Offset) -> bool {
        self.end_of_epoch_entry(epoch_entry).is_some_and(|ours| end <= ours)
    }

    pub fn end_of_epoch_entry(&self, epoch_entry: EpochEntry) -> Option<Offset> {
        end_of_epoch_entry(self.reached(), self.end(), epoch_entry)
    }

    /// What a log whose last record is of this epoch entry needs to know, to be compared with this one or to continue it.
    pub fn history_for(&self, last: Option<EpochEntry>) -> History {
        let known = last.and_then(|last| since(self.reached(), last));
        let skipped = known.map_or(0, |known| self.reached().len() - known.len());
        History { beginnings: self.state.epochs.0[skipped..].to_vec(), end: self.end() }
    }

    /// Logs agree as far as both have the last epoch entry that they share.
    pub fn parting_from(&self, other: &History) -> Parting {
        let (ours, theirs) = (self.reached(), before(&other.beginnings, other.end));
        let after = |at: usize| Some((ours.get(at + 1), since(theirs, ours[at].epoch_entry)?.get(1)));
        let (earliest, our_next, their_next) = match (0..ours.len()).rev().find_map(after) {
            Some((our_next, their_next)) => {
                let their_end = their_next.map_or(other.end, |it| it.from);
                (our_next.map_or(self.end(), |it| it.from).min(their_end), our_next, their_next.copied())
            }
            None => (0, None, theirs.first().map(|&first| Beginning { from: 0, ..first })),
        };
        let earliest = earliest.max(0);
        let our_next_record = our_next.filter(|it| it.from == earliest).map_or(earliest, |it| it.first_batch);
        let unknown = their_next.filter(|it| it.from <= our_next_record);
        Parting {
            earliest,
            latest: unknown.map_or(earliest, |it| it.first_batch.min(other.end).max(earliest)),
        }
    }

    pub(crate) fn has_old_epoch_entries(&self) -> bool {
        deleted(&self.state.epochs.0, self.kept_from().min(self.start())) > DELETED_KEPT
    }

    /// A replay of the WAL must not do this, since it cannot know what an object store still has.
    pub(crate) fn forget_old_epoch_entries(&mut self) {
        self.state.epochs.forget_deleted(self.kept_from().min(self.start()), DELETED_KEPT);
    }

    fn reached(&self) -> &[Beginning] {
        before(&self.state.epochs.0, self.end())
    }

    fn held(&self) -> &[Beginning] {
        &self.reached()[deleted(self.reached(), self.kept_from().min(self.start()))..]
    }
}
