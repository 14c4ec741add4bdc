//! `shoal consume`: prints a topic's records. It joins no group and commits nothing, so looking disturbs nobody.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::io::{self, BufWriter, Write};
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::FetchRequest;
use kafka_protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use kafka_protocol::messages::fetch_response::PartitionData;
use kafka_protocol::messages::metadata_response::MetadataResponseTopic;
use shoal_base::{Batch, Offset};
use shoal_client::position::{self, Position, offsets_at};
use shoal_client::{BrokerId, Client, Counted, Edge, Target, Topic, check};
use shoal_records::Records;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};
use uuid::Uuid;

use crate::connect::{Connect, find_topic, find_whole_topic};
use crate::print::RecordFormat;

/// All leaders are asked together, so a record may wait this long for an idle one.
const POLL: Duration = Duration::from_millis(100);
/// A new leader tells no end until a second copy has confirmed it. Unless none is up, that takes less than this.
const TIME_TO_SETTLE: Duration = Duration::from_secs(2);
/// For new partitions, and for ends that were not told.
const LOOK_AGAIN: Duration = Duration::from_secs(2);
const UNKNOWN: Offset = Offset::MAX;
/// An offset this far beyond a log is taken for a time, and nobody waits for it.
const YEAR_2001_MS: i64 = 1_000_000_000_000;

#[derive(clap::Args)]
pub struct Args {
    topic: String,
    #[arg(help = format!("Where to begin in each partition: {}", position::CHOICES))]
    #[arg(long, alias = "offset", default_value = "start", allow_negative_numbers = true)]
    from: Position,
    // Kafka's name for the default.
    #[arg(long, hide = true, conflicts_with = "from")]
    from_beginning: bool,
    /// Print only the records that have this key
    #[arg(short, long)]
    key: Option<OsString>,
    /// Wait for new records, instead of stopping at the present end
    #[arg(short, long)]
    follow: bool,
    /// Also print the records of transactions that are open or aborted
    #[arg(long)]
    uncommitted: bool,
    /// Stop after this many
    #[arg(short = 'n', long, alias = "max-messages")]
    count: Option<u64>,
    /// [default: all]
    #[arg(short, long)]
    partition: Option<i32>,
    #[command(flatten)]
    format: RecordFormat,
    #[command(flatten)]
    connect: Connect,
}

/// What is left to read of one partition.
struct Part {
    /// Where to fetch.
    next: Offset,
    /// Its end is [`UNKNOWN`] unless a leader has confirmed it. A fetch's high watermark is no such thing.
    wanted: Range<Offset>,
}

type Parts = BTreeMap<i32, Part>;

pub fn run(
    Args { topic: name, from, key, follow, uncommitted, count, partition, format, connect, .. }: Args,
) -> Result<()> {
    connect.run(async |client| {
        let confirmed = find_whole_topic(&client, &name, TIME_TO_SETTLE).await?;
        let needs_list = confirmed.is_none() && partition.is_none();
        let (id, ranges) = bounds(&client, &name, partition, confirmed).await?;
        let listed = ranges.len();
        let (mut parts, mut looked_up) = (Parts::new(), BTreeMap::new());
        if let Position::Time(time) = from {
            let mut found = find_topic(&client, &name).await?;
            found.partitions.retain(|it| ranges.contains_key(&it.partition_index));
            ensure!(found.partitions.len() == listed, unreadable(&name));
            looked_up = offsets_at(&client, &found, time).await?;
        } else if let Position::BeforeEnd(back) = from {
            ensure!(ranges.values().all(|it| it.end != UNKNOWN), lacks_end(&name));
            let counted = match (uncommitted, follow) {
                (true, _) => Counted::All,
                (false, true) => Counted::ReadableOrHeld,
                (false, false) => Counted::Readable,
            };
            looked_up = client.starts_of_last(&name, ranges.clone(), back, counted).await.context(unreadable(&name))?;
        }
        if let Position::At(offset) = from
            && let Some(end) = ranges.values().map(|it| it.end).max().filter(|&end| end < offset)
        {
            ensure!(follow && offset < YEAR_2001_MS, beyond_every_end(&name, offset, end));
        }
        for (at, Range { start, end }) in ranges {
            let first = match from {
                Position::At(offset) if offset < start => {
                    let deleted = format!("offset {offset} of partition {at} is deleted, and its first is {start}");
                    ensure!(partition.is_none(), "{deleted}; give that, or --from start");
                    eprintln!("{deleted}");
                    start
                }
                Position::At(offset) => offset,
                Position::Start => start,
                _ if looked_up.contains_key(&at) => looked_up[&at],
                _ if end == UNKNOWN => bail!(lacks_end(&name)),
                _ => end,
            };
            parts
                .insert(at, Part { next: first.min(end), wanted: first..if follow { UNKNOWN } else { end } });
        }
        let mut printer =
            Printer { out: BufWriter::new(io::stdout()), left: count.unwrap_or(u64::MAX), key, format };
        let mut topic = client.topic(&name).await?;
        let (mut moved_at, mut looked_at) = (Instant::now(), Instant::now());
        loop {
            ensure!(topic.id == id, "{name} has been deleted and made again");
            parts.retain(|_, part| part.next.max(part.wanted.start) < part.wanted.end);
            if printer.left == 0 || parts.is_empty() && !needs_list {
                return Ok(());
            }
            if parts.is_empty() {
                let whole = find_whole_topic(&client, &name, client.config().patience).await?;
                ensure!(
                    whole.is_some_and(|it| it.topic_id == id && it.partitions.len() == listed),
                    "no controller confirms that {name} has no further partitions; see `shoal status`, or name one with -p"
                );
                return Ok(());
            }
            let (mut answered, mut has_moved) = (0, false);
            for answer in fetch(&client, &topic, &parts, uncommitted).await {
                let Some(part) = parts.get_mut(&answer.partition_index) else { continue };
                match check(answer.error_code, None) {
                    Ok(()) => {
                        let (at, stable) = (answer.partition_index, answer.last_stable_offset);
                        let is_held_up = (0..=part.next).contains(&stable) && stable < answer.high_watermark;
                        if is_held_up && !follow && !uncommitted && moved_at.elapsed() >= POLL {
                            eprintln!("partition {at} is read up to offset {stable}, where a transaction is still open");
                            part.wanted.end = stable;
                        }
                        has_moved |= printer.print(answer, part)?;
                        answered += 1;
                    }
                    Err(error) if error.is_retriable() => {}
                    Err(error) if error.code() == Some(ResponseError::OffsetOutOfRange) => {
                        return Err(error)
                            .context("the next records have been deleted, or do not exist; run it again");
                    }
                    Err(error) => return Err(error.into()),
                }
            }
            let is_whole = answered == parts.len();
            if has_moved {
                moved_at = Instant::now();
            } else if !follow && moved_at.elapsed() >= client.config().patience {
                bail!(if is_whole { lacks_end(&name) } else { unreadable(&name) });
            } else if !is_whole {
                sleep(POLL).await;
            }
            if is_whole && looked_at.elapsed() < LOOK_AGAIN {
                continue;
            }
            let mut found = [find_topic(&client, &name).await?];
            topic = client.topic(&name).await?;
            if !follow {
                let lacks_end = |at| parts.get(&at).is_some_and(|part| part.wanted.end == UNKNOWN);
                found[0].partitions.retain(|it| lacks_end(it.partition_index));
                for (at, end) in client.offsets(&found, Edge::End).await.remove(&name).unwrap_or_default() {
                    parts.entry(at).and_modify(|part| part.wanted.end = end);
                }
            } else if partition.is_none() {
                found[0].partitions.retain(|it| !parts.contains_key(&it.partition_index));
                for (at, start) in client.offsets(&found, Edge::Start).await.remove(&name).unwrap_or_default()
                {
                    parts.insert(at, Part { next: start, wanted: start..UNKNOWN });
                }
            }
            looked_at = Instant::now();
        }
    })
}

fn unreadable(topic: &str) -> String {
    format!("some partitions of {topic} cannot be read; see `shoal status`")
}

fn lacks_end(topic: &str) -> String {
    format!(
        "some partitions of {topic} need a second copy, or a controller, before their last records can be read; see `shoal status`"
    )
}

/// The id of the topic, and where its partitions start and end.
async fn bounds(
    client: &Client,
    name: &str,
    only: Option<i32>,
    mut confirmed: Option<MetadataResponseTopic>,
) -> Result<(Uuid, BTreeMap<i32, Range<Offset>>)> {
    let (began, least) = (Instant::now(), confirmed.as_ref().map_or(0, |it| it.partitions.len()));
    loop {
        let mut topics = [match confirmed.take() {
            Some(topic) => topic,
            None => find_topic(client, name).await?,
        }];
        let last = topics[0].partitions.len() - 1;
        topics[0].partitions.retain(|it| only.is_none_or(|only| it.partition_index == only));
        ensure!(!topics[0].partitions.is_empty(), "{name} has partitions 0 to {last}");
        let starts = client.offsets(&topics, Edge::Start).await.remove(name).unwrap_or_default();
        let ends = client.offsets(&topics, Edge::End).await.remove(name).unwrap_or_default();
        let end = |at| ends.get(&at).copied().or((began.elapsed() >= TIME_TO_SETTLE).then_some(UNKNOWN));
        let ranges: BTreeMap<_, _> =
            starts.iter().filter_map(|(&at, &start)| Some((at, start..end(at)?))).collect();
        if ranges.len() == topics[0].partitions.len() && last + 1 >= least {
            return Ok((topics[0].topic_id, ranges));
        }
        ensure!(began.elapsed() < client.config().patience, unreadable(name));
        sleep(POLL).await;
    }
}

/// One request to each leader. What fails is left out.
async fn fetch(client: &Client, topic: &Topic, parts: &Parts, uncommitted: bool) -> Vec<PartitionData> {
    let mut by_leader = BTreeMap::<BrokerId, Vec<_>>::new();
    for (&at, part) in parts {
        let wanted = FetchPartition::default().with_partition(at).with_fetch_offset(part.next);
        let Some(leader) = topic.leader(at) else { continue };
        by_leader.entry(leader).or_default().push(wanted.with_partition_max_bytes(1 << 20));
    }
    let mut calls = JoinSet::new();
    for (leader, partitions) in by_leader {
        let wanted = FetchTopic::default().with_topic(topic.name.clone()).with_topic_id(topic.id);
        let request = FetchRequest::default()
            .with_max_wait_ms(POLL.as_millis() as i32)
            .with_min_bytes(1)
            .with_isolation_level((!uncommitted).into())
            .with_topics(vec![wanted.with_partitions(partitions)]);
        let client = client.clone();
        calls.spawn(async move { client.call_once(Target::Broker(leader), &request).await });
    }
    let responses = calls.join_all().await.into_iter().flatten();
    let mut answers: Vec<_> = responses.flat_map(|it| it.responses).flat_map(|it| it.partitions).collect();
    answers.sort_by_key(|answer| answer.partition_index);
    answers
}

struct Printer {
    out: BufWriter<io::Stdout>,
    left: u64,
    key: Option<OsString>,
    format: RecordFormat,
}

impl Printer {
    /// Prints what is wanted of the answer, and moves past it. Returns whether there was anything new.
    fn print(&mut self, answer: PartitionData, part: &mut Part) -> Result<bool> {
        let (mut bytes, from) = (answer.records.unwrap_or_default(), part.next);
        while !bytes.is_empty() {
            let batch = Batch::split_from(&mut bytes)?;
            let mut records = Records::of(&batch)?;
            while let Some(record) = records.next_record()?.filter(|_| !batch.header().is_control()) {
                let has_key = self.key.as_ref().is_none_or(|key| record.key == Some(key.as_encoded_bytes()));
                if has_key && record.offset >= from && part.wanted.contains(&record.offset) && self.left > 0 {
                    self.left -= 1;
                    self.format.write(&mut self.out, Some(answer.partition_index), record)?;
                }
            }
            part.next = part.next.max(batch.header().end_offset());
        }
        self.out.flush()?;
        Ok(part.next > from)
    }
}

/// `--json` prints times in milliseconds, and such a number reads as an offset.
fn beyond_every_end(topic: &str, offset: Offset, end: Offset) -> String {
    let as_time = jiff::Timestamp::from_millisecond(offset).ok().filter(|_| offset >= YEAR_2001_MS);
    let hint = as_time.map(|time| format!("; if that is a time, give --from {time}")).unwrap_or_default();
    format!("{topic} has no offset {offset} yet, and ends at {end}{hint}")
}
