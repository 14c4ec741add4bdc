//! Fills an answer from one partition: reads what its window offers, and promises that to the member.

use std::ops::Range;
use std::task::Poll;

use shoal_base::{Batch, Now, Offset, PartitionId, mark};
use shoal_kafka_codec::ErrorCode;
use shoal_metadata::GroupConfig;
use shoal_partitions::{Extent, FetchPosition, Pick, Read, Reader, ReplicaHandle, Serving, code_of};
use shoal_records::Records;

use super::inflation::Inflater;
use super::window::{Offer, SessionId, Window, length};
use super::{Delivery, Fetch, isolation};
use crate::{Claim, Claimant, Company};

/// For one answer and partition. Aborted transactions can leave long stretches without a record.
const MOST_READS: usize = 8;
const LARGEST_READ: usize = 1 << 20;

/// What a partition was last found to have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Supply {
    Perhaps,
    /// The disk or a peer must do something first. The reader for which that was asked may leave, so each new fetch tries again.
    Stalled,
    /// Nothing, until the log or the window changes.
    Drained,
}

/// What an answer still has room for.
pub struct Budget {
    left: Fetch,
    /// The records that it has.
    taken: u64,
    /// Of those, even if a batch is cut for it.
    most: u64,
    /// The last delivery that it is, if it is one.
    pub last_delivery: Option<(PartitionId, Offset)>,
}

impl Budget {
    pub fn of(fetch: Fetch) -> Self {
        Self { left: fetch, taken: 0, most: u64::MAX, last_delivery: None }
    }

    pub fn is_spent(&self) -> bool {
        self.left.max_records == 0
    }

    /// The answer may have so many records in all.
    fn limit(&mut self, most: u64) {
        let rest = most.saturating_sub(self.taken);
        self.left.max_records = self.left.max_records.min(rest);
        self.most = self.most.min(most);
    }

    /// Ends the answer, with a batch that it has begun too.
    fn close(&mut self) {
        (self.left.max_records, self.left.is_exact) = (0, true);
    }
}

pub struct Taking<'a> {
    pub id: PartitionId,
    pub session: SessionId,
    pub claimant: Claimant,
    pub passes_last_deliveries: bool,
    pub reader: Reader,
    pub config: &'a GroupConfig,
    /// Of the records that may be unsettled.
    pub most_locks: u64,
    pub window: &'a mut Window,
    /// Of a record, lately. It keeps a read near what is wanted.
    pub record_bytes: &'a mut usize,
    pub budget: &'a mut Budget,
    pub inflater: Inflater<'a>,
    pub delivery: Delivery,
    /// The strictest that any of its records needs.
    pub company: Company,
}

impl Taking<'_> {
    pub fn take(&mut self, now: Now, replicas: &mut ReplicaHandle) -> Result<Supply, ErrorCode> {
        let (id, isolation, mut at) = (self.id, isolation(self.config), 0);
        for _ in 0..MOST_READS {
            let Offer { offsets: offered, .. } = self.offer(at);
            at = offered.start;
            let Extent { offsets, serving, .. } =
                replicas.examine(now, FetchPosition { id, offset: at, epoch: -1, may_follow: false })?;
            let readable = offsets.end_for(isolation);
            if readable <= at || self.room_for(&offered) == 0 {
                return Ok(Supply::Drained);
            }
            let wanted = (self.budget.left.max_records.min(length(&offered)) as usize)
                .saturating_mul(*self.record_bytes);
            let pick = Pick::Bytes(wanted.min(self.budget.left.max_bytes).min(LARGEST_READ));
            let read = Read { reader: self.reader, id, from: at, isolation, pick };
            if self.budget.is_spent() {
                if !replicas.is_in_memory(id, at) {
                    replicas.read_ahead(read);
                }
                break;
            }
            match serving {
                Serving::AsLeader { settled_start: Some(start), .. } if at < start => {
                    mark!("shares: records are deleted before they are settled");
                    self.window.pass(at..start.min(offered.end));
                    continue;
                }
                Serving::AsLeader { must_compact_first: false, .. } if offsets.start <= at => {}
                _ => return Ok(Supply::Stalled),
            }
            let Poll::Ready(span) = replicas.read(read).map_err(code_of)? else { return Ok(Supply::Stalled) };
            if span.pieces.is_empty() {
                self.window.pass(at..readable.min(offered.end));
            }
            for batch in span.into_batches() {
                if self.budget.is_spent() {
                    break;
                }
                let stretches = match at < batch.header().end_offset() {
                    true => stretches_of_records(&batch, &mut self.inflater),
                    false => Poll::Ready(Vec::new()),
                };
                let Poll::Ready(stretches) = stretches else { return Ok(Supply::Stalled) };
                if !self.take_from(&batch, &stretches, &mut at) {
                    break;
                }
            }
        }
        Ok(Supply::Perhaps)
    }

    fn offer(&self, mut from: Offset) -> Offer {
        loop {
            let offer = self.window.offer(from, self.config);
            if !self.passes_last_deliveries
                || offer.company != Company::None
                || offer.offsets.end == Offset::MAX
            {
                return offer;
            }
            from = offer.offsets.end;
        }
    }

    fn room_for(&self, offered: &Range<Offset>) -> u64 {
        if offered.end == Offset::MAX {
            self.most_locks.saturating_sub(self.window.unsettled())
        } else {
            u64::MAX
        }
    }

    /// No record from `at` on lies before the batch. Returns whether all that it has on offer was taken.
    fn take_from(&mut self, batch: &Batch, stretches: &[Range<Offset>], at: &mut Offset) -> bool {
        let header = batch.header();
        loop {
            let offer = self.offer(*at);
            *at = offer.offsets.start;
            let next = stretches.get(stretches.partition_point(|it| it.end <= *at));
            let Range { start: first, end } =
                next.cloned().unwrap_or(header.end_offset()..header.end_offset());
            if *at < first {
                mark!("shares: offsets without records are passed");
                self.window.pass(*at..first.min(offer.offsets.end));
            } else if header.end_offset() <= *at {
                return true;
            } else if !self.promise(batch, offer, end) {
                return false;
            }
        }
    }

    /// Returns whether there was room for any of the offer, which has records in the batch until there.
    fn promise(
        &mut self,
        batch: &Batch,
        Offer { offsets, deliveries, most_together, company }: Offer,
        until: Offset,
    ) -> bool {
        let (header, room, left) = (batch.header(), self.room_for(&offsets), self.budget.left);
        let is_included =
            self.delivery.batches.last().is_some_and(|it| it.header().end_offset() == header.end_offset());
        let (is_first, is_last) = (self.budget.taken == 0, most_together == 1);
        let room_beside = most_together.min(self.budget.most).saturating_sub(self.budget.taken);
        let count = match length(&(offsets.start..offsets.end.min(until))).min(room_beside) {
            _ if left.max_records == 0 && (left.is_exact || !is_included) => 0,
            _ if !is_first && !is_included && batch.len() > left.max_bytes => 0,
            all if left.is_exact => all.min(left.max_records).min(room),
            // Its rest would have to be sent again.
            all if all > room && !is_first => 0,
            all => all.min(room),
        };
        if count == 0 {
            if !is_first {
                self.budget.close();
            }
            return false;
        }
        let promised = offsets.start..offsets.start + count as i64;
        self.window.promise(promised.clone(), self.session, Claim { by: self.claimant, company });
        self.company = self.company.max(company);
        match self.delivery.locked.last_mut() {
            Some((last, number)) if (last.end, *number) == (promised.start, deliveries + 1) => {
                last.end = promised.end
            }
            _ => self.delivery.locked.push((promised, deliveries + 1)),
        }
        if !is_included {
            self.delivery.batches.push(batch.clone());
            self.budget.left.max_bytes = left.max_bytes.saturating_sub(batch.len());
            *self.record_bytes = batch.len().div_ceil(header.record_count() as usize);
        }
        self.budget.left.max_records = left.max_records.saturating_sub(count);
        self.budget.taken += count;
        self.budget.limit(most_together);
        if is_last {
            mark!("shares: a last delivery goes alone");
            self.budget.last_delivery = Some((self.id, offsets.start));
        }
        true
    }
}

/// Only these are locked. Librdkafka acknowledges nothing of a response whose locked offsets compaction has all removed.
fn stretches_of_records(batch: &Batch, inflater: &mut Inflater) -> Poll<Vec<Range<Offset>>> {
    let (header, whole) = (batch.header(), batch.header().base_offset()..batch.header().end_offset());
    let search = |records: &mut Records| {
        let mut stretches = Vec::<Range<Offset>>::new();
        while let Some(record) = records.next_record().ok()? {
            match stretches.last_mut().filter(|last| last.end == record.offset) {
                Some(last) => last.end += 1,
                None => stretches.push(record.offset..record.offset + 1),
            }
        }
        Some(stretches)
    };
    match header.record_count() {
        count if count == 0 || header.is_control() => Poll::Ready(Vec::new()),
        count if count as u64 == length(&whole) => Poll::Ready(Vec::from([whole])),
        _ => inflater.read(batch, search).map(|found| found.flatten().unwrap_or_else(|| Vec::from([whole]))),
    }
}
