//! Looking at a few records of one partition.

use std::collections::{BTreeMap, VecDeque};
use std::ops::{ControlFlow, Range};

use kafka_protocol::ResponseError;
use kafka_protocol::messages::FetchRequest;
use kafka_protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use shoal_base::{Batch, Offset};
use shoal_records::{Record, Records};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};

use crate::{Client, Edge, Error, Result, Target, Topic, check};

const BYTES_TO_LOOK_AT: i32 = 64 << 10;
const BYTES_TO_COUNT: i32 = 1 << 20;
const COUNTED_AT_ONCE: usize = 16;

/// Which records count as a partition's last ones.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Counted {
    /// The committed ones before any open transaction.
    Readable,
    /// Those, and all from an open transaction on, whatever becomes of them. It suits a reader that will wait.
    ReadableOrHeld,
    All,
}

impl Client {
    /// Shows `look` the committed records at these offsets until it breaks off. The range must not pass the partition's end.
    /// Returns where a transaction is open, if that has kept the rest back.
    pub async fn look_at(
        &self,
        topic: &str,
        partition: i32,
        offsets: Range<Offset>,
        look: impl FnMut(Record<'_>) -> ControlFlow<()>,
    ) -> Result<Option<Offset>> {
        let topic = &*self.topic(topic).await?;
        let reader =
            Reader { client: self, topic, partition, uncommitted: false, bytes_a_fetch: BYTES_TO_LOOK_AT };
        timeout(self.config().patience, reader.read(offsets, look)).await.map_err(|_| Error::TimedOut)?
    }

    /// Where the last `count` records begin in each partition, given its start and end. Markers, aborted records and what
    /// compaction has taken have offsets too, so only reading tells.
    pub async fn starts_of_last(
        &self,
        topic: &str,
        partitions: BTreeMap<i32, Range<Offset>>,
        count: i64,
        counted: Counted,
    ) -> Result<BTreeMap<i32, Offset>> {
        let (topic, mut starts) = (self.topic(topic).await?, BTreeMap::new());
        for some in Vec::from_iter(partitions).chunks(COUNTED_AT_ONCE) {
            let counting = JoinSet::from_iter(some.iter().cloned().map(|(partition, offsets)| {
                let (client, topic) = (self.clone(), topic.clone());
                async move {
                    let reader = Reader {
                        client: &client,
                        topic: &topic,
                        partition,
                        uncommitted: counted == Counted::All,
                        bytes_a_fetch: BYTES_TO_COUNT,
                    };
                    (partition, reader.start_of_last(offsets, count, counted).await)
                }
            }));
            for (partition, start) in counting.join_all().await {
                starts.insert(partition, start?);
            }
        }
        Ok(starts)
    }
}

struct Reader<'a> {
    client: &'a Client,
    topic: &'a Topic,
    partition: i32,
    /// Whether it is also given the records of transactions that are open or aborted.
    uncommitted: bool,
    bytes_a_fetch: i32,
}

impl Reader<'_> {
    async fn start_of_last(
        &self,
        Range { mut start, mut end }: Range<Offset>,
        mut count: i64,
        counted: Counted,
    ) -> Result<Offset> {
        let mut width = count;
        while count > 0 {
            if end - start <= count {
                return Ok(start);
            }
            let (from, mut last) = ((end - width).max(start), VecDeque::new());
            let mut note = |record: Record<'_>| {
                last.push_back(record.offset);
                if last.len() as i64 > count {
                    last.pop_front();
                }
                ControlFlow::Continue(())
            };
            let mut read = self.read(from..end, &mut note).await;
            if let (&Ok(Some(held_at)), Counted::ReadableOrHeld) = (&read, counted) {
                read = Reader { uncommitted: true, ..*self }.read(held_at.max(from)..end, note).await;
            }
            let held_at = match read {
                Err(error) if error.code() == Some(ResponseError::OffsetOutOfRange) => {
                    start = self.start().await.filter(|&moved| moved > start).ok_or(error)?;
                    continue;
                }
                read => read?,
            };
            count -= last.len() as i64;
            end = if count == 0 { last[0] } else { held_at.unwrap_or(from).min(from) };
            width = width.saturating_mul(2);
        }
        Ok(end)
    }

    async fn start(&self) -> Option<Offset> {
        let name = self.topic.name.as_str();
        let mut topics = self.client.metadata(Some(&[name.to_owned()])).await.ok()?.topics;
        topics.first_mut()?.partitions.retain(|it| it.partition_index == self.partition);
        self.client.offsets(&topics, Edge::Start).await.get(name)?.get(&self.partition).copied()
    }

    async fn read(
        &self,
        Range { start: mut from, end }: Range<Offset>,
        mut look: impl FnMut(Record<'_>) -> ControlFlow<()>,
    ) -> Result<Option<Offset>> {
        let Self { client, topic, partition, uncommitted, bytes_a_fetch } = *self;
        let (mut moved_at, mut asked_at) = (Instant::now(), None);
        while from < end {
            let wanted = FetchPartition::default().with_partition(partition).with_fetch_offset(from);
            let wanted = FetchTopic::default()
                .with_topic(topic.name.clone())
                .with_topic_id(topic.id)
                .with_partitions(vec![wanted.with_partition_max_bytes(bytes_a_fetch)]);
            // A first fetch that waited would do so in vain at each open transaction.
            let is_repeated = asked_at.replace(from) == Some(from);
            let request = FetchRequest::default()
                .with_min_bytes(1)
                .with_max_wait_ms(if is_repeated { 500 } else { 0 })
                .with_isolation_level((!uncommitted).into())
                .with_topics(vec![wanted]);
            let fetched = client.call(Target::Leader(topic.name.as_str(), partition), &request, |response| {
                let answer =
                    response.responses.into_iter().flat_map(|it| it.partitions).next().unwrap_or_default();
                check(answer.error_code, None).map(|()| answer)
            });
            let answer = fetched.await?;
            let (bytes, stable) = (answer.records.unwrap_or_default(), answer.last_stable_offset);
            match look_through(bytes, from..end, &mut look).map_err(Error::Protocol)? {
                ControlFlow::Break(()) => break,
                ControlFlow::Continue(next) if next > from => (from, moved_at) = (next, Instant::now()),
                _ if !uncommitted && (0..=from).contains(&stable) && stable < answer.high_watermark => {
                    return Ok(Some(stable));
                }
                _ if moved_at.elapsed() >= client.config().patience => return Err(Error::TimedOut),
                _ => {}
            }
        }
        Ok(None)
    }
}

/// Continues with the offset after the last batch.
fn look_through(
    mut bytes: bytes::Bytes,
    wanted: Range<Offset>,
    look: &mut impl FnMut(Record<'_>) -> ControlFlow<()>,
) -> anyhow::Result<ControlFlow<(), Offset>> {
    let mut next = wanted.start;
    while !bytes.is_empty() {
        let batch = Batch::split_from(&mut bytes)?;
        next = next.max(batch.header().end_offset());
        if batch.header().is_control() {
            continue;
        }
        let mut records = Records::of(&batch)?;
        while let Some(record) = records.next_record()? {
            if wanted.contains(&record.offset) && look(record).is_break() {
                return Ok(ControlFlow::Break(()));
            }
        }
    }
    Ok(ControlFlow::Continue(next))
}
