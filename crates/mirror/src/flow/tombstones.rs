//! Makes up the tombstones that compaction has removed from the source before they were copied. Without them the copy would keep
//! keys that the source has deleted.
//!
//! Before a piece with a gap is written, a *comparison* finds the keys that have a value in the sink and no record at the source.
//! Their tombstones take the next free offsets. Each has left its own offset free, unless the sink has it in a transaction that
//! has vanished from the source and is aborted. If room is lacking for that, the flow stops before the last gap, so no cut passes it.
//!
//! A comparison reads both logs, so it is repeated only once the source may have removed a tombstone that it did not see. If it
//! has missed one all the same, the [audit](crate::verify::audit) notes a flaw.

use std::collections::{BTreeMap, HashMap};
use std::mem;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use shoal_base::{Batch, LeaderEpoch, Offset, Skip};
use shoal_records::{BatchBuilder, Codec, RecordError, Records, marker_of, with_tombstones};
use tokio::time::Instant;

use super::outcomes::NO_ROOM;
use super::probe::{Probe, has_data, twice};
use crate::ends::{Batches, Bounds, Outcome, Piece, Sink, Source};

/// Of a source that keeps growing. Compaction would have to overtake each of them.
const MOST_READINGS: usize = 20;
/// A comparison that has read more is followed by as much time for copying, however short a tombstone's life is.
const LONG_COMPARISON_BYTES: u64 = 64 << 20;
/// Of a batch that holds only tombstones.
const BATCH_BYTES: usize = 256 << 10;
const RESTLESS: &str = "compaction keeps overtaking the search for keys that the source has deleted";

type Tombstone = (Offset, Vec<u8>);

/// What one partition's last comparison has found.
#[derive(Default)]
pub(super) struct Tombstones {
    /// When it began, and how long it counts at least.
    compared: Option<(Instant, Duration)>,
    /// The keys of which the source had nothing left.
    missed: Vec<Vec<u8>>,
    /// Their tombstones go before this, since the source may have later values from here on.
    until: Offset,
    /// Where the source's last gap, or its last thinned batch, ended.
    end_of_gaps: Offset,
    /// The tombstones that the source still had, and may remove before the copy gets there.
    ahead: BTreeMap<Offset, Vec<u8>>,
}

impl Tombstones {
    /// An empty sink has no key to compare.
    pub fn of_sink(Bounds { start, end }: Bounds) -> Self {
        Self { compared: (start == end).then(|| (Instant::now(), Duration::ZERO)), ..Self::default() }
    }

    /// The sink starts at `sink_start`, and must have stored all that comes before the piece.
    pub async fn fill<S: Sink>(
        &mut self,
        source: &Probe<'_, impl Source>,
        sink: &S,
        sink_start: Offset,
        piece: Piece,
    ) -> Outcome<Piece> {
        let copied = sink_start.max(source.start)..piece.from;
        if !S::GETS_MISSED_TOMBSTONES || !piece.is_thinned || copied.is_empty() {
            return Ok(piece);
        }
        let Some(life) = twice(|| source.end.tombstone_life(&piece.key)).await? else { return Ok(piece) };
        if self.compared.is_none_or(|(began, least)| began.elapsed() >= life.max(least)) {
            *self = Self::compare(source, sink, copied, &piece.batches).await?;
        }
        let bytes = piece.batches.bytes().clone();
        let piece =
            self.place(piece).map_err(|error| format!("a tombstone cannot be added to a batch: {error}"))?;
        if !self.missed.is_empty() && piece.batches.end() >= Some(self.end_of_gaps) {
            return Err(NO_ROOM.into());
        }
        if *piece.batches.bytes() != bytes {
            sink.note_made_up(&piece).await?;
        }
        Ok(piece)
    }

    async fn compare(
        source: &Probe<'_, impl Source>,
        sink: &impl Sink,
        copied: Range<Offset>,
        next: &Batches,
    ) -> Outcome<Self> {
        let (began, bytes_before) = (Instant::now(), source.bytes.load(Relaxed));
        let mut values = values_in(&source.of(sink), copied.clone(), next).await?;
        let (mut ahead, mut reading) = (BTreeMap::new(), Reading::default());
        let (mut at, mut until) = (copied.start, None);
        // A value may give way to a successor beyond the end that is being read to. Only a reading without gaps has hidden none.
        for count in 1.. {
            let locate = || async { source.end.locate(std::slice::from_ref(source.key)).await.remove(0) };
            let end = twice(locate).await?.bounds.end;
            until.get_or_insert(end);
            let from = mem::replace(&mut at, end);
            let read = reading.read(source, from..end, |key, entry| {
                if values.get(key).is_some_and(|&ours| !entry.is_tombstone || ours <= entry.offset) {
                    values.remove(key);
                    ahead.extend(entry.is_tombstone.then(|| (entry.offset, key.to_vec())));
                }
            });
            read.await?;
            if reading.end_of_gaps <= from || values.is_empty() {
                break;
            } else if count == MOST_READINGS {
                return Err(RESTLESS.into());
            }
        }
        // The source has not deleted a value that it has given up, nor one whose transaction it has yet to end.
        values.retain(|_, ours| !reading.given_up.iter().any(|it| it.contains(ours)));
        let mut until = until.expect("the source was read once");
        for (key, Entry { offset, .. }) in reading.open.into_values().flatten() {
            match values.get(&key) {
                Some(_) if offset < copied.end => _ = values.remove(&key),
                Some(_) => until = until.min(offset),
                None => {}
            }
        }
        let mut missed = Vec::from_iter(values.into_keys());
        missed.sort_unstable();
        let is_long = source.bytes.load(Relaxed) - bytes_before > LONG_COMPARISON_BYTES;
        let least = if is_long { 2 * began.elapsed() } else { Duration::ZERO };
        Ok(Self { compared: Some((began, least)), missed, until, end_of_gaps: reading.end_of_gaps, ahead })
    }

    /// A tombstone goes into a batch of its own, or into the thinned batch that spans its offset. So each of the source's batches
    /// keeps its first and last offsets, by which a flow knows it again.
    fn place(&mut self, piece: Piece) -> Result<Piece, RecordError> {
        if self.missed.is_empty() && self.ahead.is_empty() {
            return Ok(piece);
        }
        let (mut from, mut filled) = (piece.from, Vec::new());
        for batch in piece.batches.split() {
            let header = batch.header();
            let gap = mem::replace(&mut from, header.end_offset())..header.base_offset();
            filled.extend(batches_of(self.take(gap), header.max_timestamp()));
            let has_room = header.is_thinned() && !header.is_control() && !Skip::is_placeholder(header);
            // A batch that cannot be opened is copied as it is.
            let free = has_room.then(|| free_offsets(&batch).ok()).flatten().into_iter().flatten();
            let inside = Vec::from_iter(free.flat_map(|free| self.take(free)));
            filled.push(if inside.is_empty() { batch } else { with_tombstones(&batch, &inside)? });
        }
        self.ahead = self.ahead.split_off(&from);
        Ok(Piece { batches: filled.into_iter().collect(), ..piece })
    }

    /// The tombstones for these free offsets, in order.
    fn take(&mut self, free: Range<Offset>) -> Vec<Tombstone> {
        let mut taken = BTreeMap::from_iter(self.ahead.extract_if(free.clone(), |_, _| true));
        let left = (free.start..free.end.min(self.until)).filter(|it| !taken.contains_key(it));
        let missed = Vec::from_iter(left.map_while(|offset| Some((offset, self.missed.pop()?))));
        taken.extend(missed);
        taken.into_iter().collect()
    }
}

/// Where the last value of each key is, unless a committed tombstone follows it. One in an open transaction counts, unless a
/// marker among the `next` batches aborts it.
async fn values_in(
    sink: &Probe<'_, impl Source>,
    offsets: Range<Offset>,
    next: &Batches,
) -> Outcome<HashMap<Vec<u8>, Offset>> {
    let (mut last, mut reading) = (HashMap::<Vec<u8>, Entry>::new(), Reading::default());
    let mut note = |key: &[u8], entry: Entry| match last.get_mut(key) {
        Some(known) => *known = entry.max(*known),
        None => _ = last.insert(key.to_vec(), entry),
    };
    reading.read(sink, offsets, &mut note).await?;
    for marker in next.clone().split().filter(|it| it.header().is_control()) {
        reading.note(&marker, 0, &mut note).expect("only records can be malformed");
    }
    let open = reading.open.into_values().flatten().filter(|(_, entry)| !entry.is_tombstone);
    open.for_each(|(key, entry)| note(&key, entry));
    Ok(last.into_iter().filter(|(_, it)| !it.is_tombstone).map(|(key, it)| (key, it.offset)).collect())
}

/// A record with a key.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Entry {
    offset: Offset,
    is_tombstone: bool,
}

/// Reads a log's committed records. It goes by the markers, since a sink may hold some that its readers do not see yet.
#[derive(Default)]
struct Reading {
    /// By producer id, the records of the transactions without a marker so far.
    open: BTreeMap<i64, Vec<(Vec<u8>, Entry)>>,
    /// The offsets of the source's placeholders.
    given_up: Vec<Range<Offset>>,
    /// See [`Tombstones::end_of_gaps`].
    end_of_gaps: Offset,
}

impl Reading {
    /// Shows each record once it is known to be committed.
    async fn read(
        &mut self,
        log: &Probe<'_, impl Source>,
        Range { start: mut at, end }: Range<Offset>,
        mut show: impl FnMut(&[u8], Entry),
    ) -> Outcome<()> {
        let start = at;
        while at < end {
            let batches = log.read(at).await?;
            let from = mem::replace(&mut at, batches.end().expect("a probe gives a batch"));
            let mut last_end = from;
            for batch in batches.split() {
                let header = batch.header();
                let offsets = mem::replace(&mut last_end, header.end_offset())..header.end_offset();
                if header.is_thinned() {
                    self.end_of_gaps = offsets.end;
                } else if offsets.start < header.base_offset() {
                    self.end_of_gaps = header.base_offset();
                }
                if header.base_offset() >= end {
                    break;
                }
                self.given_up.extend(Skip::is_placeholder(header).then_some(offsets));
                let unreadable =
                    |error| format!("the batch at {} cannot be opened: {error}", header.base_offset());
                self.note(&batch, start, &mut show).map_err(unreadable)?;
            }
        }
        Ok(())
    }

    fn note(
        &mut self,
        batch: &Batch,
        start: Offset,
        mut show: impl FnMut(&[u8], Entry),
    ) -> Result<(), RecordError> {
        let producer = batch.header().transactional_producer().map(|it| it.id);
        if batch.header().aborts_all() {
            self.open.clear();
        } else if let Some(producer) = producer.filter(|_| batch.header().is_control()) {
            let ended = self.open.remove(&producer).filter(|_| marker_of(batch).is_some_and(|it| it.commits));
            ended.into_iter().flatten().for_each(|(key, entry)| show(&key, entry));
        } else if has_data(batch.header()) {
            let mut records = Records::of_stored(batch)?;
            while let Some(record) = records.next_record()? {
                let Some(key) = record.key.filter(|_| record.offset >= start) else { continue };
                let entry = Entry { offset: record.offset, is_tombstone: record.value.is_none() };
                match producer {
                    Some(producer) => self.open.entry(producer).or_default().push((key.to_vec(), entry)),
                    None => show(key, entry),
                }
            }
        }
        Ok(())
    }
}

/// Those that the batch spans, and has no record at.
fn free_offsets(batch: &Batch) -> Result<Vec<Range<Offset>>, RecordError> {
    let (mut records, mut from, mut free) = (Records::of(batch)?, batch.header().base_offset(), Vec::new());
    while let Some(record) = records.next_record()? {
        if !(from..batch.header().end_offset()).contains(&record.offset) {
            return Err(RecordError::Invalid("the offsets of a batch's records do not rise within it"));
        }
        free.push(mem::replace(&mut from, record.offset + 1)..record.offset);
    }
    free.push(from..batch.header().end_offset());
    free.retain(|it| !it.is_empty());
    Ok(free)
}

/// Neighbours share a batch.
fn batches_of(tombstones: Vec<Tombstone>, timestamp: i64) -> Vec<Batch> {
    let (mut batches, mut tombstones) = (Vec::new(), tombstones.into_iter().peekable());
    while let Some(&(base, _)) = tombstones.peek() {
        let (mut builder, mut next) = (BatchBuilder::default(), base);
        while let Some((_, key)) = tombstones.next_if(|(at, _)| *at == next && builder.size() < BATCH_BYTES) {
            builder.push(timestamp, Some(&key), None);
            next += 1;
        }
        batches.push(builder.finish(Codec::None, None).place(base, LeaderEpoch(0)));
    }
    batches
}

#[cfg(test)]
mod tests {
    use shoal_base::NewBatch;

    use super::*;

    #[test]
    fn a_batch_whose_offsets_do_not_rise_has_none_free() {
        // Its length, attributes, timestamp and offset, and no key, value or header. Varints are doubled.
        let record = |offset: u8| [12, 0, 0, 2 * offset, 1, 1, 0];
        let batch = |offsets: [u8; 2]| {
            NewBatch::wrap(&offsets.map(record).concat(), 2, 0, None).place(0, LeaderEpoch(0))
        };
        assert_eq!(free_offsets(&batch([0, 1])).unwrap(), []);
        assert!(free_offsets(&batch([1, 0])).is_err());
        assert!(with_tombstones(&batch([1, 0]), &[(1, b"key".to_vec())]).is_err());
    }
}
