//! `shoal bench`: load on any Kafka-protocol cluster, and a check of every record.

use std::fs::{self, File};
use std::io::{IsTerminal, stderr, stdin};
use std::num::NonZero;
use std::ops::{Range, RangeInclusive};
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use shoal_bench::{Codec, Phase, Plan, Progress, Report, Share, Stream};

use crate::connect::Connect;

#[derive(clap::Args)]
pub struct Args {
    /// Records a second, from all producers together
    #[arg(long, default_value_t = 10_000.0)]
    rate: f64,
    /// How long to measure
    #[arg(long, default_value_t = 30)]
    seconds: u32,
    /// Load before that, checked but not timed
    #[arg(long, value_name = "SECONDS", default_value_t = 5)]
    warm_up: u32,
    /// Also write the result here, with percentiles for every second
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
    /// Also show the waits of the writes due in these seconds of the measurement
    #[arg(long, value_name = "FROM-TO,...", value_delimiter = ',', value_parser = span)]
    during: Vec<Range<usize>>,

    /// Topics to create
    #[arg(long, help_heading = "Topics", default_value_t = 4)]
    topics: u32,
    /// Partitions of each topic
    #[arg(long, help_heading = "Topics", default_value_t = 30)]
    partitions: u32,
    /// Copies of each partition
    #[arg(long, help_heading = "Topics", default_value_t = 3)]
    copies: i16,
    /// Readers that tail each topic
    #[arg(long, help_heading = "Topics", default_value = "1")]
    readers: NonZero<usize>,
    /// Read from the copies in this rack, and not only from leaders
    #[arg(long, help_heading = "Topics")]
    rack: Option<String>,
    /// In these seconds of the measurement, also read older records at twice the rate of writing
    #[arg(long, help_heading = "Topics", value_name = "FROM-TO", value_parser = span)]
    replay: Option<Range<usize>>,
    // A pause gains fewer packets: on 30 brokers, 100 ms took the median machine from 69,000 to 61,000
    // segments a second, in one run of 15 s each. It is off (0) because it delays reads and makes the load
    // lighter. Set it where packets limit a large run, and say so with the result. See journal/scale.md.
    /// How long a reader waits between fetches from a broker, which saves packets
    #[arg(long, help_heading = "Topics", default_value_t = 0)]
    read_pause_ms: u32,
    /// Leave the topics behind, as a run that finds a violation always does
    #[arg(long, help_heading = "Topics")]
    keep_topics: bool,

    /// Idempotent producers, each with its own connections and one topic
    #[arg(long, help_heading = "Producers", default_value_t = 40)]
    producers: u32,
    /// Size of a record's value
    #[arg(long, help_heading = "Producers", value_name = "LEAST[-MOST]", default_value = "120-360", value_parser = sizes)]
    bytes: RangeInclusive<u32>,
    /// Distinct keys; a key decides its record's partition
    #[arg(long, help_heading = "Producers", default_value_t = 200_000)]
    keys: u32,
    /// Skew of the keys' popularity; 0 for none
    #[arg(long, help_heading = "Producers", default_value_t = 0.9)]
    zipf: f64,
    /// How long a batch waits to fill
    #[arg(long, help_heading = "Producers", default_value_t = 5)]
    linger_ms: u32,
    /// Size at which a batch is full; 1 sends every record alone
    #[arg(long, help_heading = "Producers", default_value_t = 16_384)]
    batch_bytes: u32,
    /// none, gzip, snappy, lz4 or zstd
    #[arg(long, help_heading = "Producers", value_name = "CODEC", default_value = "none", value_parser = codec)]
    compression: Codec,
    /// How long to wait for an answer before trying again
    #[arg(long, help_heading = "Producers", default_value_t = 1_000)]
    request_timeout_ms: u32,
    /// How long to go on trying before a write counts as failed
    #[arg(long, help_heading = "Producers", default_value_t = 120_000)]
    delivery_timeout_ms: u32,

    /// Run only the I-th of N shares of the topics, counting from 0
    #[arg(long, help_heading = "Machines", value_name = "I/N", default_value = "0/1")]
    share: Share,
    /// Begin the warm-up at this Unix time, so that all shares run together
    #[arg(long, help_heading = "Machines", value_name = "SECONDS")]
    start_at: Option<u32>,
    /// Say "ready" once the topics are, and then read that time from standard input
    #[arg(long, help_heading = "Machines", conflicts_with = "start_at")]
    ask_when: bool,
    /// Threads for the load [default: one for each core]
    #[arg(long, help_heading = "Machines")]
    threads: Option<NonZero<usize>>,
    /// Run no load, but add up the --json results of a run's shares
    #[arg(long, help_heading = "Machines", value_name = "FILE", num_args = 1..)]
    merge: Vec<PathBuf>,

    #[command(flatten)]
    connect: Connect,
}

pub fn run(args: Args) -> Result<()> {
    let create =
        |path| File::create(path).with_context(|| format!("cannot write {path:?}; choose another --json"));
    let json = args.json.as_ref().map(create).transpose()?;
    let during = args.during.clone();
    let report = match args.merge.split_first() {
        Some((first, others)) => merge(first, others)?,
        None => load(args)?,
    };
    if let Some(file) = json {
        serde_json::to_writer(std::io::BufWriter::new(file), &report)?;
    }
    let verdict = conclude(&report);
    for seconds in during {
        let name = format!("due in {} to {} s", seconds.start, seconds.end);
        let waits = report.write_during(seconds).context("--during goes beyond the time measured")?;
        println!("  {name:<24}{waits}");
    }
    verdict
}

fn load(args: Args) -> Result<Report> {
    let (start_at, asks_when, plan) = (args.start_at, args.ask_when, args.plan()?);
    let mut meter = Meter::new(plan.warm_up + plan.measure);
    let outcome = shoal_bench::run(&plan, |progress| {
        meter.show(progress);
        match progress.phase {
            Phase::Ready if asks_when => {
                let line = stdin().lines().next().transpose()?.unwrap_or_default();
                sleep_until(line.trim().parse().context("--ask-when needs a Unix time on standard input")?)
            }
            Phase::Ready => start_at.map_or(Ok(()), sleep_until),
            _ => Ok(()),
        }
    });
    meter.bar.finish_and_clear();
    outcome
}

fn sleep_until(unix_time: u32) -> Result<()> {
    let wait = (UNIX_EPOCH + Duration::from_secs(unix_time.into())).duration_since(SystemTime::now()).ok();
    wait.map(sleep).context("the start time passed before the topics were ready; choose a later one")
}

fn merge(first: &Path, others: &[PathBuf]) -> Result<Report> {
    let read = |path: &Path| -> Result<Report> {
        let json = fs::read(path).with_context(|| format!("cannot read {path:?}"))?;
        serde_json::from_slice(&json).with_context(|| format!("{path:?} is not the result of a finished run"))
    };
    let mut all = read(first)?;
    others.iter().try_for_each(|path| all.absorb(&path.to_string_lossy(), read(path)?))?;
    Ok(all)
}

/// Prints a report, and fails unless it is clean.
pub fn conclude(report: &Report) -> Result<()> {
    println!("{report}");
    ensure!(report.violations.is_empty(), "the cluster broke its promises");
    ensure!(report.failed == 0, "{} writes failed", report.failed);
    Ok(())
}

impl Args {
    fn plan(self) -> Result<Plan> {
        let config = self.connect.config()?;
        let seconds = |count: u32| Duration::from_secs(count.into());
        let millis = |count: u32| Duration::from_millis(count.into());
        let stream = Stream {
            name: "bench".to_owned(),
            topics: self.topics,
            partitions: self.partitions,
            producers: self.producers,
            rate: self.rate,
            value_bytes: self.bytes,
            keys: self.keys,
            zipf: self.zipf,
            linger: millis(self.linger_ms),
            batch_bytes: self.batch_bytes,
            compression: self.compression,
        };
        let usual = Plan::new(config.bootstrap, vec![stream]);
        Ok(Plan {
            security: config.security,
            copies: self.copies,
            warm_up: seconds(self.warm_up),
            measure: seconds(self.seconds),
            readers: self.readers,
            rack: self.rack.unwrap_or_default(),
            replay: self.replay,
            share: self.share,
            request_timeout: millis(self.request_timeout_ms),
            delivery_timeout: millis(self.delivery_timeout_ms),
            read_pause: millis(self.read_pause_ms),
            threads: self.threads.unwrap_or(usual.threads),
            keep_topics: self.keep_topics,
            ..usual
        })
    }
}

fn sizes(text: &str) -> Result<RangeInclusive<u32>> {
    let (least, most) = text.split_once('-').unwrap_or((text, text));
    Ok(least.parse()?..=most.parse()?)
}

fn span(text: &str) -> Result<Range<usize>> {
    let (from, to) = text.split_once('-').context("write FROM-TO, such as 0-60")?;
    Ok(from.parse()?..to.parse()?)
}

fn codec(name: &str) -> Result<Codec> {
    let named = |codec: &Codec| format!("{codec:?}").eq_ignore_ascii_case(name);
    Codec::ALL.into_iter().find(named).context("use none, gzip, snappy, lz4 or zstd")
}

/// A progress bar on a terminal, and elsewhere a line for each phase.
struct Meter {
    bar: ProgressBar,
    phase: Option<Phase>,
}

impl Meter {
    fn new(load: Duration) -> Self {
        let style =
            ProgressStyle::with_template("{prefix:>10} {bar:30} {msg}").expect("the template is valid");
        Self { bar: ProgressBar::new(load.as_millis() as u64).with_style(style), phase: None }
    }

    fn show(&mut self, &Progress { phase, elapsed, counts, .. }: &Progress) {
        if self.phase.replace(phase) != Some(phase) {
            let name = match phase {
                Phase::Preparing => "preparing",
                Phase::Ready => "ready",
                Phase::WarmingUp => "warming up",
                Phase::Measuring => "measuring",
                Phase::Draining => "draining",
                Phase::Checking => "checking",
            };
            self.bar.set_prefix(name);
            if !stderr().is_terminal() {
                eprintln!("{name}");
            }
        }
        if phase == Phase::Checking {
            self.bar.set_length(counts.acknowledged);
            self.bar.set_position(counts.checked);
        } else {
            self.bar.set_position(elapsed.as_millis() as u64);
        }
        let (acknowledged, waiting, failed) = (counts.acknowledged, counts.waiting(), counts.failed);
        self.bar.set_message(format!("{acknowledged} acknowledged, {waiting} waiting, {failed} failed"));
    }
}
