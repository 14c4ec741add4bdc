//! Runs a range of seeds on several threads, or replays one.

use std::num::NonZero;
use std::ops::Range;
use std::process::ExitCode;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Instant;

use clap::Parser;
use mimalloc::MiMalloc;
use shoal_sim::{
    has_queues, has_transactions, run_calm_seed, run_disaster_seed, run_seed_with, run_seeds,
    run_standby_seed, traced,
};
use tracing::Level;

#[global_allocator]
static ALLOCATOR: MiMalloc = MiMalloc;

/// A mark is rare if fewer than one seed in this many reach it. Other seeds would miss a mark that 3 of 2,000 reach one
/// time in twenty, and one that 16 reach once in nine million.
const RARE: u64 = 125;

/// About one seed in 2,000 reaches these, so a test asserts that it does.
const LEFT_TO_TESTS: &[&str] = &[
    "api: a permit comes after its transaction's marker",
    "api: trickles are further apart, since their consumer is late",
    "controller: slowness after a stall demotes nobody",
    "replication: writes make room for a follower that is behind",
    "shares: a leader is fenced",
    "shares: a request gives up waiting for its coordinator",
    "shares: progress lies beyond the end of its log",
    "storage: a pass waits until the log is told of its transactions",
];

/// Runs simulated clusters through faults, and checks every promise.
#[derive(Parser)]
struct Args {
    /// One seed, or a range such as 0..2000.
    #[arg(value_parser = parse_seeds)]
    seeds: Range<u64>,
    /// Tell what happens: info for faults and decisions, debug for what each client sees too.
    #[arg(long, value_name = "LEVEL", num_args = 0..=1, default_missing_value = "info")]
    trace: Option<Level>,
    /// How many seeds to run at once [default: one for each core].
    #[arg(long)]
    threads: Option<usize>,
    /// The size of every cluster [default: each seed draws one, up to 12].
    #[arg(long)]
    brokers: Option<NonZero<usize>>,
    /// Instead of faults, have ordinary weather, and fail on any reaction to it.
    #[arg(long)]
    calm: bool,
    /// Instead of a storm, have an object store and a disaster.
    #[arg(long, conflicts_with = "calm")]
    disasters: bool,
    /// Of each seed, only the mirrors between models of their clusters.
    #[arg(long, conflicts_with_all = ["calm", "disasters"])]
    standbys: bool,
    /// Only those of the seeds that have transactions.
    #[arg(long)]
    transactions: bool,
    /// Only those that have share groups.
    #[arg(long)]
    queues: bool,
    /// Begin no more seeds once one has failed.
    #[arg(long)]
    fail_fast: bool,
    /// Fail unless the seeds, taken together, reach every coverage mark in the brokers' code and let every two features
    /// meet. Name the rare ones.
    #[arg(long)]
    every_mark: bool,
}

fn parse_seeds(text: &str) -> Result<Range<u64>, std::num::ParseIntError> {
    match text.split_once("..") {
        Some((from, to)) => Ok(from.parse()?..to.parse()?),
        None => text.parse().map(|seed: u64| seed..seed + 1),
    }
}

fn main() -> ExitCode {
    let (args, began) = (Args::parse(), Instant::now());
    let run_seed = if args.calm {
        run_calm_seed
    } else if args.disasters {
        run_disaster_seed
    } else if args.standbys {
        run_standby_seed
    } else {
        run_seed_with
    };
    let run_seed = |seed| run_seed(seed, args.brokers.map(NonZero::get));
    let (mut count, has_failed) = (0, AtomicBool::new(false));
    let seeds = args
        .seeds
        .filter(|&seed| (!args.transactions || has_transactions(seed)) && (!args.queues || has_queues(seed)));
    let seeds = seeds.take_while(|_| !(args.fail_fast && has_failed.load(Relaxed)));
    let seeds = seeds.inspect(|_| count += 1);
    let fingerprint = AtomicU64::new(0);
    let run = |seed| {
        let outcome = run_seed(seed).inspect_err(|_| has_failed.store(true, Relaxed));
        outcome.inspect(|report| _ = fingerprint.fetch_xor(report.fingerprint, Relaxed))
    };
    let (tally, failures) = match args.trace {
        Some(level) => run_seeds(seeds, Some(1), |seed| traced(level, || run(seed))),
        None => run_seeds(seeds, args.threads, run),
    };
    println!("{tally}fingerprint {:016x}", fingerprint.into_inner());
    println!("{} of {count} seeds passed in {:.1?}", count - failures.len(), began.elapsed());
    let marks = if args.every_mark { tally.marks() } else { Vec::new() };
    let is_rare = |seeds| seeds * RARE < count as u64 || seeds == 0;
    for &(seeds, mark) in marks.iter().filter(|it| is_rare(it.0)) {
        match seeds {
            0 => println!("no seed reached the mark \"{mark}\""),
            _ => println!("only {seeds} of the seeds reached the mark \"{mark}\""),
        }
    }
    let meetings = if args.every_mark { tally.meetings() } else { Vec::new() };
    for &(seeds, (one, other)) in meetings.iter().filter(|it| is_rare(it.0)) {
        match seeds {
            0 => println!("no seed had both {one} and {other}"),
            _ => println!("only {seeds} of the seeds had both {one} and {other}"),
        }
    }
    let has_missed = marks.iter().any(|it| it.0 == 0 && !LEFT_TO_TESTS.contains(&it.1))
        || meetings.iter().any(|it| it.0 == 0);
    if failures.is_empty() && !has_missed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
