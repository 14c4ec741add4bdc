//! Dead letters (KIP-1191): a record in another topic for each that is rejected or given up.
//!
//! A dead record stays unsettled until its letter is committed. So a letter may be written twice, and is never lost.

use std::ops::Range;
use std::task::Poll;

use shoal_base::{Batch, NewBatch, Now, Offset, PartitionId, mark};
use shoal_metadata::{GroupConfig, Image, Topic};
use shoal_partitions::{Read, ReplicaHandle};
use shoal_records::{BatchBuilder, Codec, Record, Records};

use crate::progress::Death;

/// Of the records that one batch of letters is about.
const READ_BYTES: usize = 256 << 10;
const BATCH_BYTES: usize = 512 << 10;
/// More than a letter adds to the key and value that it copies, and to the names of its group and topic.
const OVERHEAD_BYTES: usize = 512;

pub type Dead = (Range<Offset>, u16, Death);

/// The error says what is wrong with it.
pub fn check_topic(topic: Option<&Topic>) -> Result<&Topic, &'static str> {
    match topic.ok_or("does not exist")? {
        topic if !topic.config.takes_dead_letters => Err("lacks errors.deadletterqueue.group.enable=true"),
        topic if topic.config.retention.compact => Err("is compacted"),
        topic if topic.is_mirrored() || topic.is_closed => Err("takes no writes here"),
        topic => Ok(topic),
    }
}

/// One batch of letters, as it is written.
pub struct Letters<'a> {
    group: &'a str,
    source: (&'a str, PartitionId),
    target: &'a Topic,
    unix_ms: i64,
    builder: BatchBuilder,
    covered: Vec<Range<Offset>>,
}

impl<'a> Letters<'a> {
    pub fn new(
        now: Now,
        image: &'a Image,
        group: &'a str,
        id: PartitionId,
        target: &'a Topic,
    ) -> Option<Self> {
        let (source, builder) = ((image.topic(id.topic)?.name.as_str(), id), BatchBuilder::default());
        Some(Self { group, source, target, unix_ms: now.unix_ms, builder, covered: Vec::new() })
    }

    /// For the first of the dead. The `batches` begin there, unless nothing is to be copied.
    pub fn write(mut self, dead: &[Dead], batches: &[Batch]) -> (NewBatch, Vec<Range<Offset>>) {
        let mut dead = dead.iter().flat_map(|it| it.0.clone().map(|offset| (offset, it.1, it.2))).peekable();
        let end = batches.last().map_or(Offset::MAX, |last| last.header().end_offset());
        let mut has_room = true;
        for batch in batches {
            let is_wanted = has_room && dead.peek().is_some_and(|it| it.0 < batch.header().end_offset());
            let Some(mut records) = is_wanted.then(|| Records::of(batch).ok()).flatten() else { continue };
            while has_room && let Ok(Some(record)) = records.next_record() {
                while has_room && let Some(next) = dead.next_if(|it| it.0 <= record.offset) {
                    has_room = self.push(next, Some(&record).filter(|it| it.offset == next.0));
                }
            }
        }
        while has_room && let Some(next) = dead.next_if(|it| it.0 < end) {
            has_room = self.push(next, None);
        }
        let mut batch = self.builder.finish(Codec::None, None);
        if self.target.config.log_append_time {
            batch.set_log_append_time(self.unix_ms);
        }
        (batch, self.covered)
    }

    /// Returns whether there was room, as there always is for the first. A record that no batch could hold is not copied.
    fn push(&mut self, (offset, deliveries, death): (Offset, u16, Death), record: Option<&Record>) -> bool {
        let (limit, (topic, id)) = (self.target.config.max_batch_bytes, self.source);
        let bare = OVERHEAD_BYTES + self.group.len() + topic.len();
        let record = record.filter(|it| bare + it.size() <= limit);
        let bytes = self.builder.size() + bare + record.map_or(0, Record::size);
        if !self.builder.is_empty() && bytes > limit.min(BATCH_BYTES) {
            return false;
        }
        let [partition, position, count] =
            [id.index.into(), offset, deliveries.into()].map(|it: i64| it.to_string());
        let message = match death {
            Death::Rejected => "Offset rejected by client.",
            Death::TooManyDeliveries => "Offset delivery count exceeded the threshold.",
        };
        let headers = [
            ("__dlq.errors.topic", topic.as_bytes()),
            ("__dlq.errors.partition", partition.as_bytes()),
            ("__dlq.errors.offset", position.as_bytes()),
            ("__dlq.errors.group", self.group.as_bytes()),
            ("__dlq.errors.delivery.count", count.as_bytes()),
            ("__dlq.errors.message", message.as_bytes()),
        ];
        let (key, value) = record.map_or((None, None), |it| (it.key, it.value));
        mark!("shares: a dead letter copies its record", if record.is_some());
        self.builder.push_with_headers(self.unix_ms, key, value, &headers);
        match self.covered.last_mut().filter(|last| last.end == offset) {
            Some(last) => last.end += 1,
            None => self.covered.push(offset..offset + 1),
        }
        true
    }
}

/// What the letters from this offset on copy. `None` until the partition is readable again.
pub fn read_copied(
    replicas: &mut ReplicaHandle,
    id: PartitionId,
    from: Offset,
    config: &GroupConfig,
) -> Option<Vec<Batch>> {
    if !config.copies_dead_letters {
        return Some(Vec::new());
    }
    let is_readable = from < replicas.leading(id).ok()?.high_watermark;
    match replicas.read(Read::by_broker(id, from, READ_BYTES)) {
        Ok(Poll::Ready(span)) if is_readable => Some(span.into_batches().collect()),
        _ => None,
    }
}
