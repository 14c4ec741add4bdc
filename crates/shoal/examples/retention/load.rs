//! The clients: writers at one broker's share of Tidewater's load, and readers of old records.

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use kafka_protocol::messages::FetchRequest;
use kafka_protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use shoal_base::{Batch, Offset};
use shoal_bench::{Codec, Plan, Stream};
use shoal_client::{Client, Target};
use shoal_local_cluster::Layout;

use crate::{LOGS, TOPIC, folder};

/// 15,000 records a second, to 400 logs of their own.
pub fn writers(layout: &Layout, seconds: u64) -> Plan {
    let stream = Stream {
        name: "live".into(),
        topics: 4,
        partitions: LOGS as u32 / 4,
        producers: 40,
        rate: 15_000.0,
        value_bytes: 120..=360,
        keys: 200_000,
        zipf: 0.9,
        linger: Duration::from_millis(5),
        batch_bytes: 16_384,
        compression: Codec::None,
    };
    let (warm_up, measure) = (Duration::from_secs(2), Duration::from_secs(seconds));
    let threads = 2.try_into().expect("it is not zero");
    Plan { copies: 1, warm_up, measure, threads, ..Plan::new(layout.bootstrap(), vec![stream]) }
}

pub async fn delete_other_topics(client: &Client) -> Result<()> {
    let names = client.metadata(None).await?.topics.into_iter().filter_map(|topic| topic.name);
    for name in names.filter(|name| name.as_str() != TOPIC) {
        client.delete_topic(&name).await?;
    }
    Ok(())
}

/// The waits, in order.
pub async fn read_at_random(client: &Client, reads: u64) -> Result<Vec<Duration>> {
    let (mut reader, end) = (Reader::new(client).await?, client.end_offset(TOPIC, 0).await? - 1);
    let mut waits = Vec::new();
    for scattered in (1..=reads).map(|read| read.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 1) {
        let began = Instant::now();
        reader.fetch((scattered % LOGS as u64) as i32, (scattered >> 16) as Offset % end).await?;
        waits.push(began.elapsed());
    }
    waits.sort_unstable();
    Ok(waits)
}

/// Reads log after log from its start, as fast as it can and never from the cache. Returns bytes a second.
pub async fn replay(client: &Client, data: &Path, stop: &AtomicBool) -> Result<f64> {
    let mut reader = Reader::new(client).await?;
    let began = Instant::now();
    for partition in (0..LOGS).cycle().take_while(|_| !stop.load(Ordering::Relaxed)) {
        if partition == 0 {
            folder::drop_from_cache(data)?;
        }
        let (mut offset, end) = (0, client.end_offset(TOPIC, partition).await?);
        while offset < end {
            offset = reader.fetch(partition, offset).await?;
        }
    }
    Ok(reader.bytes as f64 / began.elapsed().as_secs_f64())
}

struct Reader<'a> {
    client: &'a Client,
    topic: FetchTopic,
    bytes: usize,
}

impl<'a> Reader<'a> {
    async fn new(client: &'a Client) -> Result<Self> {
        let topic = client.topic(TOPIC).await?;
        let topic = FetchTopic::default().with_topic(topic.name.clone()).with_topic_id(topic.id);
        Ok(Self { client, topic, bytes: 0 })
    }

    /// Up to a megabyte, as stock consumers ask. Returns the next offset.
    async fn fetch(&mut self, partition: i32, offset: Offset) -> Result<Offset> {
        let wanted = FetchPartition::default()
            .with_partition(partition)
            .with_fetch_offset(offset)
            .with_partition_max_bytes(1 << 20);
        let topics = vec![self.topic.clone().with_partitions(vec![wanted])];
        let request = FetchRequest::default().with_max_wait_ms(5000).with_min_bytes(1).with_topics(topics);
        let response = self.client.call_once(Target::Leader(TOPIC, partition), &request).await?;
        let part = response.responses.into_iter().flat_map(|topic| topic.partitions).next();
        let mut records = part.and_then(|part| part.records).context("the fetch brought nothing")?;
        self.bytes += records.len();
        let mut next = Batch::split_from(&mut records)?.header().end_offset();
        ensure!(next == offset + 1, "asked for offset {offset}, and got {}", next - 1);
        while !records.is_empty() {
            next = Batch::split_from(&mut records)?.header().end_offset();
        }
        Ok(next)
    }
}
