//! Looking at a few records of one partition.

use std::ops::{ControlFlow, Range};

use kafka_protocol::messages::FetchRequest;
use kafka_protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use shoal_base::{Batch, Offset};
use shoal_records::{Record, Records};
use tokio::time::Instant;

use crate::{Client, Error, Result, Target, check};

const BYTES_A_FETCH: i32 = 64 << 10;

impl Client {
    /// Shows `look` the records at these offsets until it breaks off. The range must not pass the partition's end.
    pub async fn look_at(
        &self,
        topic: &str,
        partition: i32,
        Range { start: mut from, end }: Range<Offset>,
        mut look: impl FnMut(Record<'_>) -> ControlFlow<()>,
    ) -> Result<()> {
        let (known, began) = (self.topic(topic).await?, Instant::now());
        while from < end {
            if began.elapsed() >= self.config().patience {
                return Err(Error::TimedOut);
            }
            let wanted = FetchPartition::default().with_partition(partition).with_fetch_offset(from);
            let wanted = FetchTopic::default()
                .with_topic(known.name.clone())
                .with_topic_id(known.id)
                .with_partitions(vec![wanted.with_partition_max_bytes(BYTES_A_FETCH)]);
            let request =
                FetchRequest::default().with_min_bytes(1).with_max_wait_ms(500).with_topics(vec![wanted]);
            let fetched = self.call(Target::Leader(topic, partition), &request, |response| {
                let answer =
                    response.responses.into_iter().flat_map(|it| it.partitions).next().unwrap_or_default();
                check(answer.error_code, None).map(|()| answer.records.unwrap_or_default())
            });
            match look_through(fetched.await?, from..end, &mut look).map_err(Error::Protocol)? {
                ControlFlow::Continue(next) => from = next,
                ControlFlow::Break(()) => break,
            }
        }
        Ok(())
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
