//! Running seeds: each on one thread, with a panic turned into the command that replays it.

use std::cell::Cell;
use std::fmt;
use std::num::NonZero;
use std::panic::{self, PanicHookInfo};
use std::sync::{Mutex, Once};
use std::thread;

use crate::trace::Stamp;
use crate::{Report, Tally, chaos, standby};

#[derive(Debug)]
pub struct Failure {
    pub seed: u64,
    pub brokers: Option<usize>,
    /// What chooses this kind of seed on the command line.
    pub flag: &'static str,
    pub what: String,
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { seed, brokers, flag, what } = self;
        let size = brokers.map(|count| format!(" --brokers {count}")).unwrap_or_default();
        write!(
            f,
            "seed {seed}: {what}\n    replay: cargo run -p shoal-sim --profile sim -- {seed}{size}{flag} --trace"
        )
    }
}

thread_local! {
    /// `Some` during a seed, and then filled in by a panic.
    static LAST_WORDS: Cell<Option<String>> = const { Cell::new(None) };
}

pub fn run_seed(seed: u64) -> Result<Report, Failure> {
    run_seed_with(seed, None)
}

/// With this many brokers, if not with the few that the seed draws.
pub fn run_seed_with(seed: u64, brokers: Option<usize>) -> Result<Report, Failure> {
    let mirrors = run_standby_seed(seed, None)?.tally;
    let mut report = run_caught(seed, brokers, chaos::run, "")?;
    mirrors.counts().for_each(|(what, count)| report.tally.add(what, count));
    Ok(report)
}

/// Only the part of a seed in which mirrors run between models of their clusters.
pub fn run_standby_seed(seed: u64, _brokers: Option<usize>) -> Result<Report, Failure> {
    run_caught(seed, None, |seed, _| Report { tally: standby::run(seed), fingerprint: 0 }, " --standbys")
}

/// A run of ordinary weather, which fails on any reaction.
pub fn run_calm_seed(seed: u64, brokers: Option<usize>) -> Result<Report, Failure> {
    run_caught(seed, brokers, chaos::calm::run, " --calm")
}

/// A cluster with an object store, and a disaster without a storm before it.
pub fn run_disaster_seed(seed: u64, brokers: Option<usize>) -> Result<Report, Failure> {
    run_caught(seed, brokers, chaos::run_disaster, " --disasters")
}

fn run_caught(
    seed: u64,
    brokers: Option<usize>,
    run: fn(u64, Option<usize>) -> Report,
    flag: &'static str,
) -> Result<Report, Failure> {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let usual = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            if !keep_last_words(panic) || tracing::enabled!(tracing::Level::INFO) || cfg!(panic = "abort") {
                usual(panic);
            }
        }));
    });
    LAST_WORDS.set(Some(String::new()));
    let outcome = panic::catch_unwind(|| run(seed, brokers));
    let what = LAST_WORDS.take().unwrap_or_default();
    outcome.map_err(|_| Failure { seed, brokers, flag, what })
}

/// Returns whether the panic was in a seed.
fn keep_last_words(panic: &PanicHookInfo) -> bool {
    let in_seed = LAST_WORDS.take().is_some();
    if let Some(place) = panic.location().filter(|_| in_seed) {
        let (what, when) = (panic.payload_as_str().unwrap_or("a panic"), Stamp::current().to_string());
        LAST_WORDS.set(Some(format!("{what} [at {}, {place}]", when.trim())));
    }
    in_seed
}

/// Prints failures as they come, and returns them with the tally of the seeds that passed.
pub fn run_seeds(
    seeds: impl Iterator<Item = u64> + Send,
    threads: Option<usize>,
    run: impl Fn(u64) -> Result<Report, Failure> + Sync,
) -> (Tally, Vec<Failure>) {
    let threads = threads.unwrap_or_else(|| thread::available_parallelism().map_or(1, NonZero::get));
    let (seeds, results) = (Mutex::new(seeds), Mutex::new((Tally::default(), Vec::new())));
    let next_seed = || seeds.lock().expect("nothing panics under the lock").next();
    let work = || {
        while let Some(seed) = next_seed() {
            if seed % 10_000 == 0 && seed > 0 {
                println!("at seed {seed}");
            }
            let outcome = run(seed).inspect_err(|failure| println!("{failure}"));
            let (tally, failures) = &mut *results.lock().expect("nothing panics under the lock");
            match outcome {
                Ok(report) => tally.merge(&report.tally),
                Err(failure) => failures.push(failure),
            }
        }
    };
    thread::scope(|scope| (0..threads).for_each(|_| _ = scope.spawn(work)));
    results.into_inner().expect("nothing panics under the lock")
}
