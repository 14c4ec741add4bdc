//! How far a log's start may rise by age and by size.

use std::time::Duration;

use shoal_base::{Offset, Retention};

use super::Log;

pub(super) fn later(unix_ms: i64, by: Duration) -> i64 {
    unix_ms.saturating_add(i64::try_from(by.as_millis()).unwrap_or(i64::MAX))
}

impl Log {
    /// Returns the start that retention allows now, and when age will next raise it.
    ///
    /// Segments go whole. Batches that have no segment yet go one by one, since a quiet log may never
    /// get one.
    pub(crate) fn retained_start(&self, retention: &Retention, unix_ms: i64) -> (Offset, Option<i64>) {
        let mut start = self.start();
        if !retention.delete {
            return (start, None);
        }
        // Not the files' sizes: our own framing, and batches that were cut off, must not push records out.
        let in_segments = self.segments().iter().map(|segment| segment.least_batch_bytes);
        let mut bytes = in_segments.fold(self.tail.unflushed_bytes(), u64::saturating_add);
        let segments = self
            .segments()
            .iter()
            .map(|segment| (segment.end, segment.least_batch_bytes, segment.newest_ms()));
        let batches = self.tail.unflushed().map(|batch| {
            let (header, size) = (batch.header(), batch.len() as u64);
            let newest_ms = Some(header.max_timestamp()).filter(|&ms| ms >= 0).unwrap_or(self.appended_ms());
            (header.end_offset(), size, newest_ms)
        });
        for (end, size, newest_ms) in segments.chain(batches).take_while(|&(end, ..)| end <= self.committed())
        {
            let expiry = retention.max_age.map(|age| later(newest_ms, age));
            let is_surplus = retention.max_bytes.is_some_and(|most| bytes.saturating_sub(size) >= most);
            if !is_surplus && expiry.is_none_or(|expiry| unix_ms < expiry) {
                return (start, expiry);
            }
            (start, bytes) = (end, bytes.saturating_sub(size));
        }
        (start, None)
    }
}
