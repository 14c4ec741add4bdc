//! Dead letters (KIP-1191): a record in another topic for each that is rejected or given up.
//!
//! A dead record stays unsettled until its letter is committed. So a letter may be written twice, and is never lost.

use std::ops::Range;
use std::task::Poll;

use shoal_base::{Batch, NewBatch, Now, Offset, PartitionId, mark};
use shoal_metadata::{Image, Topic};
use shoal_partitions::{FetchPosition, Read, ReplicaHandle, Serving};
use shoal_records::{BatchBuilder, Codec, Record};

use super::inflation::Inflater;
use crate::progress::Death;

/// Of the records that one batch of letters is about.
const READ_BYTES: usize = 256 << 10;
const BATCH_BYTES: usize = 512 << 10;
/// More than a letter adds to the key and value that it copies, and to the names of its group and topic.
const OVERHEAD_BYTES: usize = 512;

pub type Dead = (Range<Offset>, u16, Death);

/// The error says what is wrong with it.
pub fn check_topic_for_letters(topic: Option<&Topic>) -> Result<&Topic, &'static str> {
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
        unix_ms: i64,
        image: &'a Image,
        group: &'a str,
        id: PartitionId,
        target: &'a Topic,
    ) -> Option<Self> {
        let (source, builder) = ((image.topic(id.topic)?.name.as_str(), id), BatchBuilder::default());
        Some(Self { group, source, target, unix_ms, builder, covered: Vec::new() })
    }

    /// For the first of the dead. `None` if not even one letter may be written yet.
    pub fn write(
        mut self,
        dead: &[Dead],
        copied: &Copied,
        inflater: &mut Inflater,
    ) -> Option<(NewBatch, Vec<Range<Offset>>)> {
        let mut dead = dead.iter().flat_map(|it| it.0.clone().map(|offset| (offset, it.1, it.2))).peekable();
        let end = copied.batches.last().map_or(Offset::MAX, |last| last.header().end_offset());
        let mut goes_on = true;
        for batch in &copied.batches {
            let batch_end = batch.header().end_offset();
            if !goes_on || dead.peek().is_none_or(|it| batch_end <= it.0) {
                continue;
            }
            let read = inflater.read(batch, |records| {
                while goes_on
                    && dead.peek().is_some_and(|it| it.0 < batch_end)
                    && let Ok(Some(record)) = records.next_record()
                {
                    while goes_on && let Some(next) = dead.next_if(|it| it.0 <= record.offset) {
                        let is_its_own = record.offset == next.0 && copied.start <= next.0;
                        goes_on = self.push(next, is_its_own.then_some(&record));
                    }
                }
            });
            goes_on &= read.is_ready();
        }
        while goes_on && let Some(next) = dead.next_if(|it| it.0 < end) {
            goes_on = self.push(next, None);
        }
        (!self.builder.is_empty()).then(|| (self.builder.finish(Codec::None, None), self.covered))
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

/// The records that letters copy.
#[derive(Default)]
pub struct Copied {
    batches: Vec<Batch>,
    /// Of the log. The first batch may still hold deleted records from before that.
    start: Offset,
}

impl Copied {
    /// From this offset on. `None` until the partition is readable again.
    pub fn read(now: Now, replicas: &mut ReplicaHandle, id: PartitionId, from: Offset) -> Option<Self> {
        let extent =
            replicas.examine(now, FetchPosition { id, offset: from, epoch: -1, may_follow: false }).ok()?;
        let is_clean = matches!(extent.serving, Serving::AsLeader { must_compact_first: false, .. });
        if !is_clean || extent.offsets.high_watermark <= from {
            return None;
        }
        let Poll::Ready(span) = replicas.read(Read::by_broker(id, from, READ_BYTES)).ok()? else {
            return None;
        };
        Some(Self { batches: span.into_batches().collect(), start: extent.offsets.start })
    }
}
