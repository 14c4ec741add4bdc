//! `shoal produce`: one record for each line of input. It writes as an idempotent producer does, so a
//! failover doubles nothing.

use std::collections::BTreeMap;
use std::io::{self, BufRead, BufReader, IsTerminal, Stdin};
use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::ProduceRequest;
use kafka_protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use shoal_base::{Batch, LeaderEpoch, Sequence};
use shoal_client::{Client, Error, Target, Topic, check};
use shoal_metadata::words::count;
use shoal_records::{BatchBuilder, Codec};
use tokio::task::JoinSet;

use crate::connect::{Connect, find_topic};

/// Read before anything is sent, if that much is there. It keeps a batch under a topic's default limit.
const ROUND_BYTES: usize = 256 << 10;
const RECORD_OVERHEAD: usize = 8;
const ALL_IN_SYNC: i16 = -1;

#[derive(clap::Args)]
pub struct Args {
    topic: String,
    /// The key of every record
    #[arg(short, long)]
    key: Option<String>,
    /// Take what comes before this character as a line's key
    #[arg(short = 's', long, value_name = "CHAR", conflicts_with = "key")]
    key_separator: Option<char>,
    /// [default: by key as Kafka's Java client does; lines without a key all go to one partition, in order]
    #[arg(short, long)]
    partition: Option<u32>,
    #[command(flatten)]
    connect: Connect,
}

pub fn run(Args { topic: name, key, key_separator, partition, connect }: Args) -> Result<()> {
    let separator = key_separator.map(String::from);
    connect.run(async |client| {
        find_topic(&client, &name).await?;
        let topic = client.topic(&name).await?;
        let partitions = topic.partitions() as u32;
        ensure!(partition.is_none_or(|at| at < partitions), "{name} has partitions 0 to {}", partitions - 1);
        let (producer, epoch) = client.new_producer().await?;
        let keyless = std::process::id() % partitions;
        if io::stdin().is_terminal() {
            eprintln!("Each line is a record for {name}. Ctrl-D ends.");
        }

        let mut input = BufReader::with_capacity(ROUND_BYTES, io::stdin());
        let (mut sequences, mut written) = (BTreeMap::<u32, i32>::new(), 0);
        while let lines @ [_, ..] = &next_lines(&mut input, key.as_ref().map_or(0, String::len))?[..] {
            let now = SystemTime::now().duration_since(UNIX_EPOCH)?.as_millis() as i64;
            let mut records = BTreeMap::<u32, Vec<_>>::new();
            for line in lines {
                let (own_key, value) = split(line, separator.as_deref());
                let key = own_key.or(key.as_deref().map(str::as_bytes));
                let at = partition.or(key.map(|key| partition_of(key, partitions))).unwrap_or(keyless);
                records.entry(at).or_default().push((key.map(<[u8]>::to_vec), value.to_vec()));
            }
            let mut writes = JoinSet::new();
            for (at, records) in records {
                let next = sequences.entry(at).or_default();
                let sequence = Sequence { producer: producer.0, epoch, first: *next, last: *next };
                *next = advance(*next, records.len());
                writes.spawn(write_all(client.clone(), topic.clone(), at as i32, now, sequence, records));
            }
            let outcome: Result<(), Error> = writes.join_all().await.into_iter().collect();
            outcome.with_context(|| {
                format!(
                    "the first {} got through, and the next {} may have",
                    count(written, "line"),
                    lines.len()
                )
            })?;
            written += lines.len();
        }
        eprintln!("Wrote {} to {name}.", count(written, "record"));
        Ok(())
    })
}

/// Waits for one line, and takes those that have arrived with it.
fn next_lines(input: &mut BufReader<Stdin>, key_bytes: usize) -> io::Result<Vec<Vec<u8>>> {
    let (mut lines, mut bytes) = (Vec::new(), 0);
    loop {
        let mut line = Vec::new();
        if input.read_until(b'\n', &mut line)? == 0 {
            return Ok(lines);
        }
        bytes += key_bytes + line.len() + RECORD_OVERHEAD;
        line.pop_if(|last| *last == b'\n');
        lines.push(line);
        if bytes >= ROUND_BYTES || !input.buffer().contains(&b'\n') {
            return Ok(lines);
        }
    }
}

fn split<'a>(line: &'a [u8], separator: Option<&str>) -> (Option<&'a [u8]>, &'a [u8]) {
    let halves = separator.and_then(|separator| {
        let at = line.windows(separator.len()).position(|window| window == separator.as_bytes())?;
        Some((Some(&line[..at]), &line[at + separator.len()..]))
    });
    halves.unwrap_or((None, line))
}

fn partition_of(key: &[u8], partitions: u32) -> u32 {
    (murmur2::murmur2(key, murmur2::KAFKA_SEED) & i32::MAX as u32) % partitions
}

fn advance(sequence: i32, records: usize) -> i32 {
    sequence.wrapping_add(records as i32) & i32::MAX
}

/// In one batch, or in smaller ones if the topic refuses that as too large.
async fn write_all(
    client: Client,
    topic: Arc<Topic>,
    at: i32,
    unix_ms: i64,
    mut sequence: Sequence,
    records: Vec<(Option<Vec<u8>>, Vec<u8>)>,
) -> Result<(), Error> {
    let (mut rest, mut most) = (&records[..], records.len());
    while !rest.is_empty() {
        let (some, others) = rest.split_at(most.min(rest.len()));
        let mut batch = BatchBuilder::default();
        some.iter().for_each(|(key, value)| batch.push(unix_ms, key.as_deref(), Some(value)));
        let batch = batch.finish(Codec::None, Some(sequence)).place(0, LeaderEpoch(-1));
        match write(&client, &topic, at, batch).await {
            Ok(()) => (rest, sequence.first) = (others, advance(sequence.first, some.len())),
            Err(error) if error.code() == Some(ResponseError::MessageTooLarge) && some.len() > 1 => {
                most = some.len() / 2
            }
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

async fn write(client: &Client, topic: &Topic, at: i32, batch: Batch) -> Result<(), Error> {
    let records = PartitionProduceData::default().with_index(at).with_records(Some(batch.bytes().clone()));
    let data = TopicProduceData::default().with_name(topic.name.clone()).with_topic_id(topic.id);
    let request = ProduceRequest::default()
        .with_acks(ALL_IN_SYNC)
        .with_timeout_ms(client.config().request_timeout.as_millis() as i32)
        .with_topic_data(vec![data.with_partition_data(vec![records])]);
    let outcome = |response: kafka_protocol::messages::ProduceResponse| {
        let mut partitions = response.responses.iter().flat_map(|topic| &topic.partition_responses);
        partitions.try_for_each(|it| check(it.error_code, it.error_message.as_deref()))
    };
    client.call(Target::Leader(&topic.name, at), &request, outcome).await
}
