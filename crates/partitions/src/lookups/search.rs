//! Searches a log by time, a share of a poll at a time.

use std::ops::Range;
use std::task::Poll;

use shoal_base::{Batch, Offset, PartitionId};
use shoal_kafka_codec::ErrorCode;
use shoal_records::Records;
use shoal_replication::{Isolation, Pick, Read, Reader, Replicas};

use super::question::NOTHING;
use super::{Found, SEARCH_BYTES_A_POLL};
use crate::code_of;

const SCAN_BYTES: usize = 1 << 20;
/// What a byte counts for while it is compressed. Even one that yields nothing can take a decoder this long.
const COMPRESSED_BYTE: usize = 256;

/// For the first record at or after a time.
pub(super) struct Search {
    pub reader: Reader,
    pub isolation: Isolation,
    pub time: i64,
    /// Set if the batch that the index named had lost its match to deletion or compaction.
    pub scan_from: Option<Offset>,
    /// When the search began.
    pub log_end: Offset,
    /// Set if it does not stop at the first match, but goes on for a later time. This is the best so far.
    pub greatest: Option<Found>,
}

impl Search {
    pub fn resume(
        &mut self,
        replicas: &mut Replicas,
        id: PartitionId,
        readable: Range<Offset>,
        searched_bytes: &mut usize,
    ) -> Result<Option<Found>, ErrorCode> {
        while *searched_bytes < SEARCH_BYTES_A_POLL {
            let log = replicas.leading(id).map_err(code_of)?.log;
            let from = self.scan_from.map(|from| from.max(readable.start));
            let until = if self.greatest.is_some() { self.log_end.min(readable.end) } else { readable.end };
            let (from, pick) = match from {
                None => (0, Pick::AsLateAs(self.time)),
                // The object store is searched, and never scanned.
                Some(from) if from < log.start().min(until) => (from, Pick::AsLateAs(self.time)),
                Some(from) if log.skip_earlier(from, self.time) < until => {
                    (log.skip_earlier(from, self.time), Pick::Bytes(SCAN_BYTES))
                }
                Some(_) => return Ok(Some(self.greatest.unwrap_or(NOTHING))),
            };
            // A committed scan would get a stand-in for each aborted batch, with the time of another record.
            let isolation =
                if matches!(pick, Pick::Bytes(_)) { Isolation::ReadUncommitted } else { self.isolation };
            let read = Read { reader: self.reader, id, from, isolation, pick };
            let Poll::Ready(span) = replicas.read(read).map_err(code_of)? else { return Ok(None) };
            if span.pieces.is_empty() {
                return Ok(Some(self.greatest.unwrap_or(NOTHING)));
            }
            for batch in span.into_batches() {
                if batch.header().base_offset() >= readable.end {
                    return Ok(Some(self.greatest.unwrap_or(NOTHING)));
                }
                self.scan_from = Some(batch.header().end_offset());
                if let Some(found) = self.first_in(&batch, readable.start, searched_bytes) {
                    return Ok(Some(found));
                }
                if *searched_bytes >= SEARCH_BYTES_A_POLL {
                    break;
                }
            }
        }
        Ok(None)
    }

    fn first_in(&mut self, batch: &Batch, start: Offset, searched_bytes: &mut usize) -> Option<Found> {
        *searched_bytes += batch.len();
        if batch.header().max_timestamp() < self.time {
            return None;
        }
        let (header, mut records) = (batch.header(), Records::of(batch));
        let (epoch, mut unread, mut found) = (header.leader_epoch().0, header.base_offset().max(start), None);
        while found.is_none() {
            match records.as_mut().map(Records::next_record) {
                Ok(Ok(None)) => break,
                Ok(Ok(Some(record))) if record.offset < start => {}
                Ok(Ok(Some(record))) => {
                    unread = record.offset.saturating_add(1);
                    found = self.weigh(Found { offset: record.offset, time: record.timestamp, epoch });
                }
                // A mirror's batch may inflate to more than this thread has time for. Whoever reads from here misses nothing.
                Ok(Err(_)) | Err(_) => {
                    if unread < header.end_offset() {
                        found = self.weigh(Found { offset: unread, time: header.max_timestamp(), epoch });
                    }
                    break;
                }
            }
        }
        if let Ok(inflated @ 1..) = records.map(|it| it.inflated()) {
            *searched_bytes += inflated + COMPRESSED_BYTE * batch.len();
        }
        found
    }

    /// Returns the candidate if it ends the search.
    fn weigh(&mut self, candidate: Found) -> Option<Found> {
        let mut found = Some(candidate).filter(|it| it.time >= self.time);
        if found.is_some() && self.greatest.is_some() {
            (self.greatest, self.time) = (found.take(), candidate.time.saturating_add(1));
        }
        found
    }
}
