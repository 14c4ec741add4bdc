//! Mends a backup that compaction has overtaken: a value that it has read may since have gone, along with its tombstone.
//!
//! So the source is read once more, and each value that it no longer has leaves the backup too. A value that is still there
//! had its tombstone, if any, when the backup read that offset.

use std::sync::Arc;

use shoal_base::{Batch, Offset};
use shoal_records::{RecordError, retain};

use super::records::Records;
use crate::ends::{Batches, Key, Outcome};
use crate::verify::{Reader, Side};

pub async fn sift(source: &Arc<impl Side>, backup: &Records, key: &Key) -> Outcome<()> {
    let log = backup.manifest().log(key).clone();
    let mut theirs = Reader::new(source.clone(), key.clone(), log.bounds.start..Offset::MAX, false);
    for extent in log.extents {
        let (ours, mut kept) = (backup.get(&extent).await?, Vec::new());
        for batch in ours.clone().split() {
            kept.push(sift_batch(&mut theirs, batch).await?);
        }
        let kept = Batches::from_iter(kept);
        if kept.bytes() != ours.bytes() {
            let sifted = backup.put(&[&kept]).await?.remove(0);
            if let Some(old) =
                backup.manifest().log_mut(key).extents.iter_mut().find(|it| it.end == extent.end)
            {
                *old = sifted;
            }
        }
    }
    Ok(())
}

async fn sift_batch(theirs: &mut Reader<impl Side>, ours: Batch) -> Outcome<Batch> {
    let base = ours.header().base_offset();
    if ours.header().is_control() || ours.header().record_count() == 0 || base < theirs.start {
        return Ok(ours);
    }
    theirs.end = base + 1;
    while theirs.peek().await?.is_some_and(|next| next < base) {
        theirs.take();
    }
    // Compaction is not why the source lacks these.
    if base < theirs.start || theirs.is_at_placeholder() {
        return Ok(ours);
    }
    let twin = theirs.peek().await?.and_then(|_| theirs.take());
    if twin.as_ref().is_some_and(|it| it.header().record_count() >= ours.header().record_count()) {
        return Ok(ours);
    }
    let left = twin.as_ref().map_or(Ok(Vec::new()), offsets_in);
    left.and_then(|left| retain(&ours, |it| it.value.is_none() || left.binary_search(&it.offset).is_ok()))
        .map_err(|error| format!("the batch at {base} cannot be opened: {error}"))
}

fn offsets_in(batch: &Batch) -> Result<Vec<Offset>, RecordError> {
    let (mut records, mut offsets) = (shoal_records::Records::of(batch)?, Vec::new());
    while let Some(record) = records.next_record()? {
        offsets.push(record.offset);
    }
    Ok(offsets)
}
