//! `shoal consume`: prints a topic's records. It joins no group and commits nothing, so looking disturbs nobody.

use std::collections::BTreeMap;
use std::io::{self, BufWriter, Write};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::FetchRequest;
use kafka_protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use kafka_protocol::messages::fetch_response::PartitionData;
use shoal_base::{Batch, Offset};
use shoal_client::{BrokerId, Client, Edge, Target, Topic, check};
use shoal_records::Records;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::connect::{Connect, find_topic};
use crate::print::RecordFormat;

/// All leaders are asked together, so a record may wait this long for an idle one.
const POLL: Duration = Duration::from_millis(100);
/// A new leader tells no end until a second copy has confirmed it. Unless none is up, that takes less than this.
const TIME_TO_SETTLE: Duration = Duration::from_secs(2);
const UNKNOWN: Offset = Offset::MAX;

#[derive(clap::Args)]
pub struct Args {
    topic: String,
    /// Where to begin in each partition: start, end, an offset, or -N for the last N
    #[arg(long, default_value = "start", allow_negative_numbers = true, value_parser = position)]
    from: Position,
    /// Wait for new records, instead of stopping at the present end
    #[arg(short, long)]
    follow: bool,
    /// Stop after this many
    #[arg(short = 'n', long)]
    count: Option<u64>,
    /// [default: all]
    #[arg(short, long)]
    partition: Option<i32>,
    #[command(flatten)]
    format: RecordFormat,
    #[command(flatten)]
    connect: Connect,
}

#[derive(Clone, Copy)]
enum Position {
    At(Offset),
    BeforeEnd(Offset),
}

fn position(text: &str) -> Result<Position, &'static str> {
    match (text, text.parse::<Offset>()) {
        ("start", _) => Ok(Position::At(0)),
        ("end", _) => Ok(Position::BeforeEnd(0)),
        (_, Ok(offset @ 0..)) => Ok(Position::At(offset)),
        (_, Ok(back)) => Ok(Position::BeforeEnd(back.saturating_neg())),
        _ => Err("give start, end, an offset, or -N for the last N"),
    }
}

/// What is left to read, by partition.
type Ranges = BTreeMap<i32, std::ops::Range<Offset>>;

pub fn run(Args { topic: name, from, follow, count, partition, format, connect }: Args) -> Result<()> {
    connect.run(async |client| {
        let mut ranges = bounds(&client, &name, partition).await?;
        for range in ranges.values_mut() {
            let wanted = match from {
                Position::At(offset) => offset,
                Position::BeforeEnd(_) if range.end == UNKNOWN => bail!(lacks_end(&name)),
                Position::BeforeEnd(back) => range.end - back,
            };
            *range = wanted.clamp(range.start, range.end)..if follow { UNKNOWN } else { range.end };
        }
        let mut printer =
            Printer { out: BufWriter::new(io::stdout()), left: count.unwrap_or(u64::MAX), format };
        let (topic, mut last_whole_round) = (client.topic(&name).await?, Instant::now());
        let mut cut_short = false;
        loop {
            ranges.retain(|_, range| !range.is_empty());
            if ranges.is_empty() || printer.left == 0 {
                ensure!(!cut_short, lacks_end(&name));
                return Ok(());
            }
            let (asked, mut answered) = (ranges.len(), 0);
            for part in fetch(&client, &topic, &ranges).await {
                let Some(range) = ranges.get_mut(&part.partition_index) else { continue };
                match check(part.error_code, None) {
                    Ok(()) => {
                        if !follow
                            && range.end == UNKNOWN
                            && part.records.as_ref().is_none_or(|it| it.is_empty())
                        {
                            cut_short |= part.high_watermark < 0;
                            range.end = range.start;
                        }
                        printer.print(part, range)?;
                        answered += 1;
                    }
                    Err(error) if error.is_retriable() => {}
                    Err(error) if error.code() == Some(ResponseError::OffsetOutOfRange) => {
                        return Err(error).context("retention has deleted the next records; run it again");
                    }
                    Err(error) => return Err(error.into()),
                }
            }
            if answered == asked {
                last_whole_round = Instant::now();
                continue;
            }
            let is_patient = follow || last_whole_round.elapsed() < client.config().patience;
            ensure!(is_patient, "some partitions of {name} cannot be read; see `shoal status`");
            sleep(POLL).await;
            find_topic(&client, &name).await?;
        }
    })
}

fn lacks_end(topic: &str) -> String {
    format!(
        "some partitions of {topic} need a second copy before their last records can be read; see `shoal status`"
    )
}

async fn bounds(client: &Client, name: &str, only: Option<i32>) -> Result<Ranges> {
    let began = Instant::now();
    loop {
        let mut topics = [find_topic(client, name).await?];
        let last = topics[0].partitions.len() - 1;
        topics[0].partitions.retain(|it| only.is_none_or(|only| it.partition_index == only));
        ensure!(!topics[0].partitions.is_empty(), "{name} has partitions 0 to {last}");
        let starts = client.offsets(&topics, Edge::Start).await.remove(name).unwrap_or_default();
        let ends = client.offsets(&topics, Edge::End).await.remove(name).unwrap_or_default();
        let end = |at| ends.get(&at).copied().or((began.elapsed() >= TIME_TO_SETTLE).then_some(UNKNOWN));
        let ranges: Ranges = starts.iter().filter_map(|(&at, &start)| Some((at, start..end(at)?))).collect();
        if ranges.len() == topics[0].partitions.len() {
            return Ok(ranges);
        }
        ensure!(
            began.elapsed() < client.config().patience,
            "some partitions of {name} cannot be read; see `shoal status`"
        );
        sleep(POLL).await;
    }
}

/// One request to each leader. What fails is left out.
async fn fetch(client: &Client, topic: &Topic, ranges: &Ranges) -> Vec<PartitionData> {
    let mut by_leader = BTreeMap::<BrokerId, Vec<_>>::new();
    for (&at, range) in ranges {
        let wanted = FetchPartition::default().with_partition(at).with_fetch_offset(range.start);
        let Some(leader) = topic.leader(at) else { continue };
        by_leader.entry(leader).or_default().push(wanted.with_partition_max_bytes(1 << 20));
    }
    let mut calls = JoinSet::new();
    for (leader, partitions) in by_leader {
        let wanted = FetchTopic::default().with_topic(topic.name.clone()).with_topic_id(topic.id);
        let request = FetchRequest::default()
            .with_max_wait_ms(POLL.as_millis() as i32)
            .with_min_bytes(1)
            .with_topics(vec![wanted.with_partitions(partitions)]);
        let client = client.clone();
        calls.spawn(async move { client.call_once(Target::Broker(leader), &request).await });
    }
    let responses = calls.join_all().await.into_iter().flatten();
    let mut parts: Vec<_> = responses.flat_map(|it| it.responses).flat_map(|it| it.partitions).collect();
    parts.sort_by_key(|part| part.partition_index);
    parts
}

struct Printer {
    out: BufWriter<io::Stdout>,
    left: u64,
    format: RecordFormat,
}

impl Printer {
    /// Prints what lies in `range`, and moves its start past that.
    fn print(&mut self, part: PartitionData, range: &mut std::ops::Range<Offset>) -> Result<()> {
        let mut bytes = part.records.unwrap_or_default();
        while !bytes.is_empty() {
            let batch = Batch::split_from(&mut bytes)?;
            let mut records = Records::of(&batch)?;
            while let Some(record) = records.next_record()? {
                if range.contains(&record.offset) && self.left > 0 {
                    self.left -= 1;
                    self.format.write(&mut self.out, Some(part.partition_index), record)?;
                }
            }
            range.start = batch.header().end_offset();
        }
        Ok(self.out.flush()?)
    }
}
