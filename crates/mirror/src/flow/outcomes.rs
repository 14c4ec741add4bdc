//! Gives each transaction its outcome though compaction may have purged its marker. In a log, one without a marker gets the
//! outcome of its producer's next.
//!
//! Both Kafka and Shoal purge a marker only after every record of its transaction. So where one is open across a gap, the source
//! is asked for its records. If any is left, the marker was not in the gap. If none is, they were aborted or have all been
//! replaced, and an abort is right either way. Or else they were tombstones that have been purged.

use std::collections::{BTreeMap, BTreeSet};

use shoal_base::{Batch, BatchHeader, LeaderEpoch, Marker, NewBatch, Offset, ProducerEpoch, Skip};
use shoal_records::{Record, marker_batch, marker_of};

use super::probe::{Probe, has_data, twice};
use crate::ends::{Batches, Open, Outcome, Piece, Sink, Source};

const OVERTAKEN: &str = "compaction has removed records of a transaction while they were being copied";
pub(super) const NO_ROOM: &str = "compaction has removed transactions that are open in the copy: delete the copy, and mirror the topic again";

/// So far a piece may grow in search of room for aborts.
const MOST_BYTES: usize = 64 << 20;

pub(crate) fn stand_in(producer: ProducerEpoch, commits: bool, offset: Offset, epoch: LeaderEpoch) -> Batch {
    marker_batch(Marker { producer, number: 0, commits, coordinator_epoch: -1 }, 0).place(offset, epoch)
}

/// The sink must have stored all that comes before the piece. That may grow, as far as the source's `end`.
pub(super) async fn mend(
    source: &Probe<'_, impl Source>,
    sink: &impl Sink,
    mut piece: Piece,
    end: Offset,
) -> Outcome<Piece> {
    if !piece.batches.has_gaps(piece.from) {
        return Ok(piece);
    }
    let held = if piece.from > 0 { twice(|| sink.open_transactions(&piece.key)).await? } else { Vec::new() };
    if held.is_empty() && !piece.batches.headers().any(BatchHeader::is_transactional) {
        return Ok(piece);
    }
    loop {
        let batches = mend_emptied(piece.batches.clone().split(), &held);
        if !vanished(source, open_across_gaps(&batches)).await?.is_empty() {
            return Err(OVERTAKEN.into());
        }
        let gap = gaps(piece.from, &batches).first().map_or(Offset::MAX, |gap| gap.start);
        let doubted = held.iter().filter(|open| gap < deadline(open, &batches));
        let doubted =
            doubted.map(|it| Open { offsets: it.offsets.start..it.offsets.end.min(piece.from), ..*it });
        let doubted = Vec::from_iter(doubted);
        let mut ended = Vec::new();
        for open in vanished(source, doubted).await? {
            let commits = only_deletes_what_is_gone(source, sink, &open, end).await?;
            ended.push((open, commits));
        }
        if let Some(batches) = with_outcomes(piece.from, batches, ended) {
            return Ok(Piece { batches, ..piece });
        }
        let next = piece.batches.end().filter(|&it| it < end && piece.batches.bytes().len() < MOST_BYTES);
        let more = source.read(next.ok_or(NO_ROOM)?).await?;
        if more.headers().any(Skip::is_placeholder) {
            return Err(NO_ROOM.into());
        }
        piece.batches = Batches::concat(&[piece.batches, more]);
    }
}

/// Whether all its records are tombstones, of keys that the source no longer has. A commit is then right either way.
async fn only_deletes_what_is_gone(
    source: &Probe<'_, impl Source>,
    sink: &impl Sink,
    open: &Open,
    end: Offset,
) -> Outcome<bool> {
    let mut keys = BTreeSet::new();
    let is_its =
        |batch: BatchHeader<'_>| batch.transactional_producer().is_some_and(|it| it.id == open.producer.id);
    let deletes = |record: &Record<'_>| {
        keys.extend(record.key.map(<[u8]>::to_vec));
        record.value.is_none()
    };
    if !source.of(sink).has_only(open.offsets.clone(), is_its, deletes).await? || keys.is_empty() {
        return Ok(false);
    }
    source.has_only(0..end, |_| true, |record| record.key.is_none_or(|key| !keys.contains(key))).await
}

/// Whether the batch adds to this transaction's producer's records, or ends them.
fn concerns(batch: BatchHeader<'_>, open: &Open) -> bool {
    batch.aborts_all() || batch.transactional_producer().is_some_and(|it| it.id == open.producer.id)
}

/// A transaction needs its outcome by its producer's next batch.
fn deadline(open: &Open, batches: &[Batch]) -> Offset {
    let next = batches.iter().map(Batch::header).find(|&it| concerns(it, open));
    next.map_or(Offset::MAX, BatchHeader::base_offset)
}

/// Whether its producer's first marker among these is an abort.
fn is_aborted_next(open: &Open, batches: &[Batch]) -> bool {
    let next = batches.iter().find(|it| it.header().is_control() && concerns(it.header(), open));
    next.and_then(|it| marker_of(it)).is_some_and(|it| !it.commits)
}

/// Each comes with whether it commits. Its stand-in takes the place of a marker that would end nothing else, or goes into a gap. `None` if there is no room.
fn with_outcomes(from: Offset, mut batches: Vec<Batch>, mut ended: Vec<(Open, bool)>) -> Option<Batches> {
    ended.sort_by_cached_key(|(open, _)| deadline(open, &batches));
    let mut room = gaps(from, &batches).into_iter().flatten();
    for (open, commits) in ended {
        if !commits && is_aborted_next(&open, &batches) {
            continue;
        }
        let deadline = deadline(&open, &batches);
        let is_its_marker =
            |it: BatchHeader<'_>| it.base_offset() == deadline && it.is_control() && !it.aborts_all();
        match batches.iter_mut().find(|it| is_its_marker(it.header())) {
            Some(marker) => {
                *marker = stand_in(open.producer, commits, deadline, marker.header().leader_epoch())
            }
            None => batches.push(stand_in(
                open.producer,
                commits,
                room.next().filter(|&it| it < deadline)?,
                LeaderEpoch(0),
            )),
        }
    }
    batches.sort_by_key(|it| it.header().base_offset());
    Some(batches.into_iter().collect())
}

/// A batch that compaction has emptied may outlast its marker, and must open no transaction. An emptied marker has no outcome.
fn mend_emptied(batches: impl Iterator<Item = Batch>, held: &[Open]) -> Vec<Batch> {
    let mut open = BTreeSet::from_iter(held.iter().map(|it| it.producer.id));
    let mend = |batch: Batch| {
        let header = batch.header();
        let Some(producer) = header.transactional_producer() else { return batch };
        if has_data(header) {
            open.insert(producer.id);
        } else if !header.is_control() {
            let mut plain = NewBatch::copy_from(&batch).expect("it has been verified");
            plain.clear_transactional();
            return plain.place(header.base_offset(), header.leader_epoch());
        } else if header.aborts_all() {
            open.clear();
            return stand_in(producer, false, header.base_offset(), header.leader_epoch());
        } else if open.remove(&producer.id) && header.record_count() == 0 {
            return stand_in(producer, false, header.base_offset(), header.leader_epoch());
        }
        batch
    };
    batches.map(mend).collect()
}

fn gaps(mut from: Offset, batches: &[Batch]) -> Vec<std::ops::Range<Offset>> {
    let before_each = batches
        .iter()
        .map(Batch::header)
        .map(|it| std::mem::replace(&mut from, it.end_offset())..it.base_offset());
    before_each.filter(|gap| !gap.is_empty()).collect()
}

/// Each with its offsets up to its first gap.
fn open_across_gaps(batches: &[Batch]) -> Vec<Open> {
    let (mut open, mut fresh, mut found, mut end) = (BTreeSet::new(), BTreeMap::new(), Vec::new(), 0);
    for batch in batches.iter().map(Batch::header) {
        if end < batch.base_offset() {
            found.extend(
                std::mem::take(&mut fresh)
                    .into_values()
                    .map(|(producer, first)| Open { producer, offsets: first..end }),
            );
        }
        match batch.transactional_producer() {
            Some(_) if batch.aborts_all() => (open, fresh) = Default::default(),
            Some(producer) if batch.is_control() => {
                _ = (open.remove(&producer.id), fresh.remove(&producer.id))
            }
            Some(producer) if open.insert(producer.id) => {
                _ = fresh.insert(producer.id, (producer, batch.base_offset()))
            }
            _ => {}
        }
        end = batch.end_offset();
    }
    found
}

/// Those of which the source has no record left.
async fn vanished(source: &Probe<'_, impl Source>, mut doubted: Vec<Open>) -> Outcome<Vec<Open>> {
    let mut at = source.start;
    while let Some(from) =
        doubted.iter().filter(|it| at < it.offsets.end).map(|it| it.offsets.start.max(at)).min()
    {
        let batches = source.read(from).await?;
        for batch in batches.headers().filter(|&it| has_data(it)) {
            if let Some(producer) = batch.transactional_producer() {
                doubted
                    .retain(|it| it.producer.id != producer.id || !it.offsets.contains(&batch.base_offset()));
            }
        }
        at = batches.end().expect("a probe gives a batch");
    }
    Ok(doubted)
}
