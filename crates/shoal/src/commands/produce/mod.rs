//! `shoal produce`: one record for each line of input. It writes as an idempotent producer does, so a
//! failover doubles nothing.

mod writer;

use std::cell::Cell;
use std::io::{self, BufRead, BufReader, IsTerminal, Stdin};
use std::mem;
use std::pin::pin;
use std::thread::{self, JoinHandle};
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Result, ensure};
use shoal_base::Sequence;
use shoal_metadata::words::{REFUSED_AS_MIRRORED, count};
use tokio::sync::mpsc;

use self::writer::{Round, Writer};
use crate::BYTE_ORDER_MARK;
use crate::connect::{Connect, find_topic};

const READ_BYTES: usize = 64 << 10;
const READS_AHEAD: usize = 64;
const RECORD_OVERHEAD: usize = 8;
const HEADER_OVERHEAD: usize = 4;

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
    /// A header of every record. It may be given several times
    #[arg(short = 'H', long = "header", value_name = "NAME=VALUE", value_parser = header)]
    headers: Vec<(String, String)>,
    /// Write a tombstone where the value is just this text, which may be empty
    #[arg(long, value_name = "TEXT")]
    null_marker: Option<String>,
    // It is off because a file of Windows would otherwise write other keys and values than it shows, and no tombstones.
    // Turn it on for lines that are not text. See journal/bugs/produce-writes-no-tombstone-for-a-windows-file.md.
    /// Keep a carriage return at the end of a line, and a byte-order mark at the start of the input
    #[arg(long)]
    raw: bool,
    #[command(flatten)]
    connect: Connect,
}

fn header(typed: &str) -> Result<(String, String), &'static str> {
    let sides = typed.split_once('=').filter(|(name, _)| !name.is_empty());
    sides.map(|(name, value)| (name.into(), value.into())).ok_or("write it as NAME=VALUE")
}

pub fn run(
    Args { topic: name, key, key_separator, partition, headers, null_marker, raw, connect }: Args,
) -> Result<()> {
    let headers = Vec::from_iter(headers.iter().map(|(name, value)| (name.as_str(), value.as_bytes())));
    let header_bytes: usize =
        headers.iter().map(|(name, value)| name.len() + value.len() + HEADER_OVERHEAD).sum();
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

        let mut input = read_in_thread(key.as_ref().map_or(0, String::len) + header_bytes, raw);
        let has_dropped = Cell::new(false);
        let add = |round: &mut Round, text: Vec<u8>| -> Result<()> {
            let now = SystemTime::now().duration_since(UNIX_EPOCH)?.as_millis() as i64;
            let mut start = 0;
            for end in memchr::memchr_iter(b'\n', &text) {
                let line = &text[mem::replace(&mut start, end + 1)..end];
                let bare = line.strip_suffix(b"\r").filter(|_| !raw);
                let line = bare.inspect(|_| has_dropped.set(true)).unwrap_or(line);
                let (own_key, value) = split(line, separator.as_deref());
                let key = own_key.or(key.as_deref().map(str::as_bytes));
                let at = partition.or(key.map(|key| partition_of(key, partitions))).unwrap_or(keyless);
                let value = Some(value).filter(|&it| Some(it) != null_marker.as_deref().map(str::as_bytes));
                round.push(at as i32, now, key, value, &headers);
            }
            Ok(())
        };

        let first = Sequence { producer: producer.0, epoch, first: 0, last: 0 };
        let mut writer = Writer::new(client, topic, first);
        let (mut next, mut written) = (Round::default(), 0);
        loop {
            if next.records() == 0 {
                let Some(text) = input.lines.recv().await else { break };
                add(&mut next, text)?;
            }
            let (lines, most_bytes) = (next.records(), writer.round_bytes());
            let mut writing = pin!(writer.write(mem::take(&mut next)));
            let outcome = loop {
                tokio::select! {
                    biased;
                    outcome = &mut writing => break outcome,
                    Some(text) = input.lines.recv(), if next.has_room(most_bytes) => add(&mut next, text)?,
                }
            };
            outcome.map_err(|error| {
                // A mirrored topic takes nothing in any partition, and never has.
                let fate = match written {
                    0 if error.to_string() == REFUSED_AS_MIRRORED => "nothing was written".to_owned(),
                    _ => format!(
                        "the first {} got through, and the next {lines} may have",
                        count(written, "line")
                    ),
                };
                anyhow::Error::new(error).context(fate)
            })?;
            written += lines;
        }
        input.thread.join().expect("reading does not panic")?;
        let note = if has_dropped.get() {
            ", without the carriage returns that ended lines; --raw keeps those"
        } else {
            ""
        };
        eprintln!("Wrote {} to {name}{note}.", count(written, "record"));
        Ok(())
    })
}

struct Input {
    /// Some at a time, each with its line end.
    lines: mpsc::Receiver<Vec<u8>>,
    thread: JoinHandle<io::Result<()>>,
}

/// `added_bytes` is what the flags add to each line.
fn read_in_thread(added_bytes: usize, is_raw: bool) -> Input {
    let (sender, lines) = mpsc::channel(READS_AHEAD);
    let thread = thread::spawn(move || {
        let mut input = BufReader::with_capacity(READ_BYTES, io::stdin());
        let mut may_have_mark = !is_raw;
        loop {
            let mut text = next_lines(&mut input, added_bytes)?;
            if mem::take(&mut may_have_mark) && text.starts_with(BYTE_ORDER_MARK.as_bytes()) {
                text.drain(..BYTE_ORDER_MARK.len());
            }
            if text.is_empty() || sender.blocking_send(text).is_err() {
                return Ok(());
            }
        }
    });
    Input { lines, thread }
}

/// Waits for one line, and takes those that have arrived with it.
fn next_lines(input: &mut BufReader<Stdin>, added_bytes: usize) -> io::Result<Vec<u8>> {
    let (mut text, mut overhead) = (Vec::with_capacity(READ_BYTES), 0);
    while input.read_until(b'\n', &mut text)? > 0 {
        if !text.ends_with(b"\n") {
            text.push(b'\n');
        }
        overhead += added_bytes + RECORD_OVERHEAD;
        if text.len() + overhead >= READ_BYTES || !input.buffer().contains(&b'\n') {
            break;
        }
    }
    Ok(text)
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
