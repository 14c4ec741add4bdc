//! A second look at what has been copied already, where compaction has left a doubt.

use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use shoal_base::{BatchHeader, Offset};
use shoal_records::{Record, Records};

use crate::ends::{Batches, Cursor, Digest, Key, Limits, Outcome, Source};

const LIMITS: Limits = Limits { bytes: 256 << 10, wait: Duration::from_millis(500), only_committed: false };
/// A cold read or a quota may leave an answer empty.
const MOST_EMPTY_ANSWERS: usize = 60;

pub(crate) struct Probe<'a, S> {
    pub end: &'a S,
    pub key: &'a Key,
    /// As in a [`Cursor`].
    pub epoch: i32,
    /// Nothing before this is looked at.
    pub start: Offset,
    /// The bytes that all probes have read, so that a long look does not pass for a standstill.
    pub bytes: &'a AtomicU64,
}

pub(super) fn has_data(batch: BatchHeader<'_>) -> bool {
    !batch.is_control() && batch.record_count() > 0
}

/// One lost answer should not cost all that has been read so far.
pub(super) async fn twice<T, F: Future<Output = Outcome<T>>>(ask: impl Fn() -> F) -> Outcome<T> {
    if let Ok(answer) = ask().await {
        return Ok(answer);
    }
    ask().await
}

impl<S: Source> Probe<'_, S> {
    /// At least one batch. The log must be known to reach beyond the offset.
    pub async fn read(&self, offset: Offset) -> Outcome<Batches> {
        let cursors = [Cursor { epoch: self.epoch, ..Cursor::at(self.key.clone(), offset) }];
        for _ in 0..MOST_EMPTY_ANSWERS {
            let batches = twice(|| async { self.end.read(&cursors, LIMITS).await.remove(0) }).await?.batches;
            if batches.end() > Some(offset) {
                self.bytes.fetch_add(batches.bytes().len() as u64, Relaxed);
                return Ok(batches);
            }
        }
        Err(format!("offset {offset} cannot be read again"))
    }

    pub fn of<'a, T>(&'a self, sink: &'a T) -> Probe<'a, T> {
        Probe { end: sink, key: self.key, epoch: -1, start: self.start, bytes: self.bytes }
    }

    /// Whether every record fits, in the batches that are meant.
    pub async fn has_only(
        &self,
        offsets: Range<Offset>,
        is_meant: impl Fn(BatchHeader<'_>) -> bool,
        mut fits: impl FnMut(&Record<'_>) -> bool,
    ) -> Outcome<bool> {
        let mut at = offsets.start.max(self.start);
        while at < offsets.end {
            let batches = self.read(at).await?;
            at = batches.end().expect("a probe gives a batch");
            let within = batches.split().take_while(|it| it.header().base_offset() < offsets.end);
            for batch in within.filter(|it| has_data(it.header()) && is_meant(it.header())) {
                let mut records = Records::of(&batch).map_err(|error| error.to_string())?;
                while let Some(record) = records.next_record().map_err(|error| error.to_string())? {
                    if !fits(&record) {
                        return Ok(false);
                    }
                }
            }
        }
        Ok(true)
    }

    /// Whether the last batch before `end` that both logs still have differs. Compaction has removed the one at `end`.
    pub async fn has_parted_from(&self, sink: &impl Source, mut end: Offset) -> Outcome<bool> {
        let ours = self.of(sink);
        let mut step: Offset = 4;
        while self.start < end {
            let from = self.start.max(end - step);
            let (mut at, mut theirs) = (from, Vec::new());
            while at < end {
                let batches = self.read(at).await?;
                let earlier = batches.headers().filter(|&it| it.base_offset() < end && has_data(it));
                theirs.extend(earlier.map(|it| (it.base_offset(), Digest::of(it))));
                at = batches.end().expect("a probe gives a batch");
            }
            for (base, theirs) in theirs.into_iter().rev() {
                let batches = ours.read(base.max(self.start)).await?;
                if let Some(twin) =
                    batches.headers().next().filter(|&it| it.base_offset() < theirs.end && has_data(it))
                {
                    return Ok(!theirs.may_be(Digest::of(twin)));
                }
            }
            (end, step) = (from, step.saturating_mul(2));
        }
        Ok(false)
    }
}
