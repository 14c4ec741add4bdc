//! Decides whether a batch is new, a retry, or refused. What can be shown to be neither of the first two is refused.
//!
//! A sequence alone does not say. KafkaJS winds back the sequences of all partitions after one's error, and librdkafka
//! uses those of an aborted transaction again. The first row that fits gives the answer.
//!
//! | Epoch and sequence | Its producer's transaction | Contents | Answer |
//! |---|---|---|---|
//! | An older epoch | | | `StaleEpoch` |
//! | A newer epoch's first | None | It begins with a record of the last epoch's, with its timestamp | `Renumbered` |
//! | The next, or a newer epoch's first | | | New |
//! | Further ahead, or midway for a producer that the log does not know | | | `OutOfOrder`, or new as a [`SequenceHint::First`] |
//! | Perhaps used, by an evicted producer | | | `Unknowable`, or new as a [`SequenceHint::Replacement`], [`SequenceHint::NewEpoch`] or [`SequenceHint::Redone`] |
//! | Used | Has no batch here yet | | `Reused`, or new as a [`SequenceHint::Redone`] |
//! | Used, but not by one batch since the last marker | Open | | `Reused` |
//! | Used, but not by one remembered batch | None | | `OutOfOrder`, or new as a [`SequenceHint::SequenceReset`] if it is *apart* |
//! | Used | | The same, or with headers repeated | A retry |
//! | Used | | Other headers, or too little left to compare | `Unknowable`, or new as a [`SequenceHint::Replacement`] |
//! | Used | Open | Other keys or values | `Reused`: either batch may be a late one of an aborted transaction |
//! | Used by the last batch | None | Other keys or values | New |
//! | Used by an earlier one | None | Other keys or values | `OutOfOrder`, or new as a [`SequenceHint::SequenceReset`] if it is *apart* |
//!
//! A batch is *apart* if it begins as the last one did, and is seen to share no record with any that it overlaps. Sarama
//! can look like KafkaJS, and cuts its batches anew for a retry.
//!
//! Behind a [`SequenceHint::Abandoned`] batch one need not be apart. One that has [`SequenceHint::LostCount`] may begin anywhere, if it shares no
//! record with any remembered batch.
//!
//! What begins as the last batch did, and is not its retry, is `Unknowable` in its connection's first request, since KafkaJS deals
//! out records without keys anew for a retry. What would be new is refused for now if it [may overtake](SequenceHint::MayOvertake) that retry.
//!
//! Nearly every retry is its original byte for byte, which the checksum shows. Some clients date a retry anew, so if the
//! checksums differ, the original is read and the records are compared. A write that is no retry pays for none of this.

use std::mem;
use std::ops::Range;
use std::task::Poll;
use std::time::Duration;

use shoal_base::{Batch, BrokerId, NewBatch, Offset, PartitionId, Sequence};
use shoal_records::{Likeness, RecordError, begins_among, has_same_bytes, likeness, may_share_a_record};
use shoal_storage::{Lookup, Original, SequenceCheck};

use super::Leader;
use super::writes::Doubted;
use crate::context::Context;
use crate::message::{FromLeader, Message, Session};
use crate::notice::{Notice, Refusal, SequenceHint, Writer};

/// What all comparisons of a broker may go through in a second, since writers wait meanwhile.
const COMPARED_BYTES_A_SECOND: usize = 16 << 20;
const CHECKSUMS_A_MESSAGE: usize = 4096;

enum Verdict {
    Retry(Original),
    OtherRecords,
    /// It is not its original byte for byte, and a comparison does not settle it.
    Unknowable,
    Loading,
}

impl Leader {
    pub fn append(
        &mut self,
        cx: &mut Context,
        batch: NewBatch,
        shown: SequenceHint,
        writer: Writer,
    ) -> Result<(), Refusal> {
        let mut check = self.decide(cx, &batch, shown)?;
        let is_wound_back = || {
            let sequence = batch.header().sequence().filter(|_| !batch.header().is_transactional());
            sequence.is_some_and(|it| cx.log(self.id).begins_as_last(it))
        };
        match (shown, check) {
            (SequenceHint::MayOvertake { .. }, Some(SequenceCheck::Next)) if is_wound_back() => {
                return Err(Refusal::Overtaking);
            }
            (
                SequenceHint::SequenceReset { is_first: true },
                Some(SequenceCheck::Next | SequenceCheck::OutOfOrder),
            ) if is_wound_back() => check = Some(SequenceCheck::Unknowable),
            _ => {}
        }
        // After an error that it retries, librdkafka takes the next batch's success for this one's too.
        if check != Some(SequenceCheck::Reused) {
            cx.may_take(self.id, batch.len())?;
        }
        if let Some(check) = check {
            return self.take(cx, batch, check, writer);
        }
        self.writes.doubted.push(Doubted { batch, shown, writer, since: cx.now.at });
        self.watch(cx);
        Ok(())
    }

    /// `None` while an original is read from the disk.
    fn decide(
        &self,
        cx: &mut Context,
        batch: &NewBatch,
        shown: SequenceHint,
    ) -> Result<Option<SequenceCheck>, Refusal> {
        use SequenceCheck::{Duplicate, Next, OutOfOrder, Reused, Unknowable};
        let (log, header) = (cx.log(self.id), batch.header());
        let check = match shown {
            SequenceHint::Replacement => log.check_replacement(header),
            _ => log.check_batch(header),
        };
        // An earlier batch of a forgotten producer may have been refused just now, and librdkafka would take this one's success for that one's too.
        // The order of transactional batches is kept by what their connections owe.
        let begins_midway = |it: Sequence| it.first != 0 && !log.knows_producer(it.producer);
        let is_in_doubt = check == Next
            && shown != SequenceHint::Replacement
            && !header.is_transactional()
            && header.sequence().is_some_and(begins_midway);
        let check = if is_in_doubt { OutOfOrder } else { check };
        if let Some(sequence) = header.sequence().filter(|it| check == Next && it.first == 0 && it.epoch > 0)
            && !header.is_transactional()
        {
            return self.next_unless_renumbered(cx, batch, sequence);
        }
        let Some(sequence) = header.sequence().filter(|_| check != Next) else { return Ok(Some(check)) };
        let began = log.transactions().open().get(&sequence.producer).map(|open| open.first);
        let is_used = header.is_transactional() && log.has_used(sequence);
        let may_be_wound_back =
            matches!(shown, SequenceHint::SequenceReset { .. } | SequenceHint::MayOvertake { is_wide: true })
                && log.begins_as_last(sequence)
                || shown == SequenceHint::LostCount && log.knows_producer(sequence.producer);
        let is_abandoned = shown == SequenceHint::Abandoned && log.begins_as_last(sequence);
        // That a producer once skipped hides nothing of its last batch.
        let check =
            if check == Unknowable && (may_be_wound_back || is_abandoned) { OutOfOrder } else { check };
        let settled = match (check, shown) {
            (_, SequenceHint::Redone) if is_used && began.is_none() => Some(Next),
            (Duplicate { .. }, _) if began.is_some() || !header.is_transactional() => None,
            (Duplicate { .. }, _) => Some(Reused),
            _ if is_used => Some(Reused),
            (OutOfOrder, SequenceHint::First) | (Unknowable, SequenceHint::Redone) => Some(Next),
            (OutOfOrder, _) if is_abandoned => Some(Next),
            (OutOfOrder, _) if may_be_wound_back => return self.next_if_apart(cx, batch, sequence, shown),
            (Unknowable, SequenceHint::NewEpoch) if sequence.first == 0 => Some(Next),
            _ => Some(check),
        };
        if settled.is_some() {
            return Ok(settled);
        }
        let originals = Vec::from_iter(log.originals(sequence).filter(|it| began <= Some(it.base_offset)));
        // It must not be stored behind a batch that its producer numbered later.
        let is_last = originals.first().map(|it| it.end_offset) == log.end_of_producer(sequence.producer);
        Ok(Some(match self.judge(cx, batch, &originals)? {
            Verdict::Loading => return Ok(None),
            Verdict::Retry(original) => original.into(),
            Verdict::Unknowable if shown != SequenceHint::Replacement => Unknowable,
            Verdict::OtherRecords if header.is_transactional() => Reused,
            _ if is_last || is_abandoned => Next,
            _ if may_be_wound_back => return self.next_if_apart(cx, batch, sequence, shown),
            _ => OutOfOrder,
        }))
    }

    /// `None` while an original is read from the disk.
    fn next_if_apart(
        &self,
        cx: &mut Context,
        batch: &NewBatch,
        sequence: Sequence,
        shown: SequenceHint,
    ) -> Result<Option<SequenceCheck>, Refusal> {
        let log = cx.log(self.id);
        let originals = match log.last_epoch_of_producer(sequence.producer) {
            Some((_, all)) if shown == SequenceHint::LostCount && !log.begins_as_last(sequence) => {
                Vec::from_iter(all)
            }
            _ => Vec::from_iter(log.reaching(sequence)),
        };
        for original in originals {
            let Poll::Ready(stored) = read(cx, self.id, &original) else { return Ok(None) };
            let count = original.end_offset - original.base_offset;
            let whole = stored.filter(|it| count == Offset::from(it.header().record_count()));
            let shares = whole.map(|it| within_budget(cx, batch, &it, may_share_a_record)).transpose()?;
            if shares.flatten() != Some(false) {
                return Ok(Some(SequenceCheck::OutOfOrder));
            }
        }
        Ok(Some(SequenceCheck::Next))
    }

    /// When one record times out, librdkafka takes a new epoch, and numbers anew all that has no answer, in every partition. An
    /// application may also send an equal record, so the batch can only be refused. `None` while an original is read from the disk.
    fn next_unless_renumbered(
        &self,
        cx: &mut Context,
        batch: &NewBatch,
        sequence: Sequence,
    ) -> Result<Option<SequenceCheck>, Refusal> {
        let last =
            cx.log(self.id).last_epoch_of_producer(sequence.producer).filter(|it| it.0 < sequence.epoch);
        let created = batch.header().base_timestamp();
        let originals =
            Vec::from_iter(last.into_iter().flat_map(|it| it.1).filter(|it| created <= it.max_timestamp));
        // Only here, or a batch with several comparisons might never get through all.
        if !originals.is_empty() {
            may_compare(cx)?;
        }
        for original in originals {
            let Poll::Ready(stored) = read(cx, self.id, &original) else { return Ok(None) };
            let Some(stored) = stored else { continue };
            // A busy producer's next batch begins in the millisecond in which its last one ended.
            let (records, mut bytes) =
                if created < original.max_timestamp { (usize::MAX, stored.len()) } else { (1, 0) };
            let is_renumbered =
                begins_among(batch, &stored, records, COMPARED_BYTES_A_SECOND, &mut bytes) == Ok(true);
            charge_comparison(cx, bytes);
            if is_renumbered {
                return Ok(Some(SequenceCheck::Renumbered));
            }
        }
        Ok(Some(SequenceCheck::Next))
    }

    /// A read of this log has ended.
    pub fn reexamine(&mut self, cx: &mut Context) {
        for Doubted { batch, shown, writer, since } in mem::take(&mut self.writes.doubted) {
            let before = self.writes.doubted.len();
            if let Err(refusal) = self.append(cx, batch, shown, writer) {
                cx.notices.push_back(Notice::Written(writer.waiter, Err(refusal)));
            }
            self.writes.doubted[before..].iter_mut().for_each(|again| again.since = since);
        }
    }

    fn judge(&self, cx: &mut Context, batch: &NewBatch, originals: &[Original]) -> Result<Verdict, Refusal> {
        if let Some(&original) = originals.iter().find(|it| has_checksum_of(batch, it)) {
            return Ok(Verdict::Retry(original));
        }
        let mut verdict = Verdict::OtherRecords;
        for &original in originals {
            let Poll::Ready(found) = read(cx, self.id, &original) else { return Ok(Verdict::Loading) };
            let stored = found.as_ref().filter(|it| it.header().sequence() == batch.header().sequence());
            match stored.map(|stored| compare(cx, batch, stored)).transpose()?.flatten() {
                Some(Likeness::Same | Likeness::HeadersRepeated) => return Ok(Verdict::Retry(original)),
                Some(Likeness::OtherHeaders) | None => verdict = Verdict::Unknowable,
                Some(Likeness::Other) => {}
            }
        }
        Ok(verdict)
    }
}

/// What is left of it.
fn read(cx: &mut Context, id: PartitionId, original: &Original) -> Poll<Option<Batch>> {
    match cx.disk.store.read(id, original.base_offset, original.end_offset, 0) {
        Lookup::Loading => Poll::Pending,
        Lookup::Found(found) => Poll::Ready(
            found.into_iter().next().filter(|it| it.header().base_offset() == original.base_offset),
        ),
        Lookup::Damaged => Poll::Ready(None),
    }
}

/// The follower has got these offsets, perhaps after compaction had thinned their batches, or an erasure the first.
pub(super) fn tell_checksums(cx: &mut Context, to: BrokerId, session: Session, got: Range<Offset>) {
    let log = cx.log(session.partition);
    let whole_from = log.provenance().whole_from().max(log.start());
    if whole_from > 0 && got.start <= whole_from && !got.is_empty() {
        let mut checksums = log.checksums_within(got);
        checksums.retain(|it| it.base_offset < whole_from);
        for some in checksums.chunks(CHECKSUMS_A_MESSAGE) {
            cx.broker.links.send(to, &Message::ToFollower(session, FromLeader::Checksums(some.to_vec())));
        }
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
fn compare(cx: &mut Context, batch: &NewBatch, stored: &Batch) -> Result<Option<Likeness>, Refusal> {
    if has_same_bytes(batch, stored) {
        return Ok(Some(Likeness::Same));
    }
    let is_whole = stored.header().record_count() == batch.header().record_count();
    Ok(within_budget(cx, batch, stored, likeness)?.filter(|&it| it >= Likeness::OtherHeaders || is_whole))
}

/// `None` if they are too large to compare.
fn within_budget<T>(
    cx: &mut Context,
    batch: &NewBatch,
    stored: &Batch,
    comparison: impl FnOnce(&NewBatch, &Batch, usize, &mut usize) -> Result<T, RecordError>,
) -> Result<Option<T>, Refusal> {
    may_compare(cx)?;
    let mut bytes = batch.len() + stored.len();
    let found = comparison(batch, stored, COMPARED_BYTES_A_SECOND, &mut bytes).ok();
    charge_comparison(cx, bytes);
    Ok(found)
}

fn may_compare(cx: &mut Context) -> Result<(), Refusal> {
    if cx.broker.comparisons.debt(cx.now.at).is_zero() { Ok(()) } else { Err(Refusal::Overdue) }
}

fn charge_comparison(cx: &mut Context, bytes: usize) {
    cx.broker
        .comparisons
        .take(cx.now.at, Duration::from_secs_f64(bytes as f64 / COMPARED_BYTES_A_SECOND as f64));
}
