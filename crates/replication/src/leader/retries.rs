//! Tells a retry from a batch that only has the sequence of an earlier one. KafkaJS sends such batches, since one
//! partition's error makes it wind back the sequences of all.
//!
//! Nearly every retry is its original byte for byte, which the checksum shows. Some clients date a retry anew, so if the
//! checksums differ, the original is read and the records are compared. A write that is no retry pays for none of this.

use std::mem;
use std::time::Duration;

use shoal_base::{Batch, NewBatch, Sequence};
use shoal_records::{has_same_bytes, has_same_records};
use shoal_storage::{Lookup, Original, SequenceCheck};

use super::Leader;
use super::writes::Doubted;
use crate::context::Context;
use crate::notice::{Notice, Refusal, Waiter};

/// What all comparisons of a broker may go through in a second, since writers wait meanwhile.
const COMPARED_BYTES_A_SECOND: usize = 16 << 20;

enum Verdict {
    Retry(Original),
    OtherRecords,
    /// It is not its original byte for byte, and too little of that is left to compare.
    Unknowable,
    Loading,
}

impl Leader {
    /// As [`Self::take`], once it is settled whether what has a retry's sequence is one.
    pub(super) fn examine(
        &mut self,
        cx: &mut Context,
        batch: NewBatch,
        check: SequenceCheck,
        if_unknowable: SequenceCheck,
        waiter: Waiter,
    ) -> Result<(), Refusal> {
        if !matches!(check, SequenceCheck::Duplicate { .. }) {
            return self.take(cx, batch, check, waiter);
        }
        let sequence = batch.header().sequence().expect("only a sequence makes a duplicate");
        let check = match self.judge(cx, &batch, sequence)? {
            Verdict::Retry(original) => original.into(),
            Verdict::OtherRecords => SequenceCheck::Next,
            Verdict::Unknowable => if_unknowable,
            Verdict::Loading => {
                self.writes.doubted.push(Doubted { batch, if_unknowable, waiter, since: cx.now.at });
                self.watch(cx);
                return Ok(());
            }
        };
        // It must not be stored behind a batch that its producer numbered later.
        let log = cx.log(self.id);
        let is_last =
            log.originals(sequence).next().map(|it| it.end_offset) == log.end_of_producer(sequence.producer);
        let check = if check == SequenceCheck::Next && !is_last { SequenceCheck::OutOfOrder } else { check };
        self.take(cx, batch, check, waiter)
    }

    /// A read of this log has ended.
    pub fn reexamine(&mut self, cx: &mut Context) {
        for Doubted { batch, if_unknowable, waiter, since } in mem::take(&mut self.writes.doubted) {
            let (check, before) = (cx.log(self.id).check_batch(batch.header()), self.writes.doubted.len());
            let taken =
                cx.may_take(batch.len()).and_then(|()| self.examine(cx, batch, check, if_unknowable, waiter));
            if let Err(refusal) = taken {
                cx.notices.push_back(Notice::Written(waiter, Err(refusal)));
            }
            self.writes.doubted[before..].iter_mut().for_each(|again| again.since = since);
        }
    }

    fn judge(&self, cx: &mut Context, batch: &NewBatch, sequence: Sequence) -> Result<Verdict, Refusal> {
        if let Some(original) = cx.log(self.id).originals(sequence).find(|it| has_checksum_of(batch, it)) {
            return Ok(Verdict::Retry(original));
        }
        let mut verdict = Verdict::OtherRecords;
        for original in Vec::from_iter(cx.log(self.id).originals(sequence)) {
            let found = match cx.store.read(self.id, original.base_offset, original.end_offset, 0) {
                Lookup::Loading => return Ok(Verdict::Loading),
                Lookup::Found(found) => found,
                Lookup::Damaged => Vec::new(),
            };
            let stored = found.first().filter(|stored| stored.header().sequence() == Some(sequence));
            match stored.map(|stored| is_same(cx, batch, stored)).transpose()?.flatten() {
                Some(false) => {}
                None if original.checksum.is_some() => verdict = Verdict::Unknowable,
                // With no checksum to differ from, nothing speaks against its sequence.
                Some(true) | None => return Ok(Verdict::Retry(original)),
            }
        }
        Ok(verdict)
    }
}

/// The topic's codec or its type of timestamps may have changed since the original was stored.
fn has_checksum_of(batch: &NewBatch, original: &Original) -> bool {
    let fits = |batch: &NewBatch| original.checksum.is_some_and(|it| it.get() == batch.header().checksum());
    let fits_with = |date: fn(&mut NewBatch, i64)| {
        let mut as_then = batch.clone();
        date(&mut as_then, original.max_timestamp);
        fits(&as_then)
    };
    fits(batch)
        || fits_with(NewBatch::set_log_append_time)
        || fits_with(NewBatch::set_create_time)
        || batch.as_sent.as_ref().is_some_and(|as_sent| has_checksum_of(as_sent, original))
}

/// `None` if they are too large to compare, or agree only as far as compaction has left `stored`.
fn is_same(cx: &mut Context, batch: &NewBatch, stored: &Batch) -> Result<Option<bool>, Refusal> {
    if has_same_bytes(batch, stored) {
        return Ok(Some(true));
    }
    if !cx.comparisons.debt(cx.now.at).is_zero() {
        return Err(Refusal::Overdue);
    }
    let mut bytes = batch.len() + stored.len();
    let agree = has_same_records(batch, stored, COMPARED_BYTES_A_SECOND, &mut bytes).ok();
    cx.comparisons.take(cx.now.at, Duration::from_secs_f64(bytes as f64 / COMPARED_BYTES_A_SECOND as f64));
    Ok(agree.filter(|&agree| !agree || stored.header().record_count() == batch.header().record_count()))
}
