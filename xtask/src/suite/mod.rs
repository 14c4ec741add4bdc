//! The tests in three tiers: `quick` for everyday work, `test` for CI, and `long` before a release.
//!
//! Everything is built once, in one profile. Each test is then a process of its own in a [pool], which first runs those
//! that only compute, and then those that watch a real clock.

mod catalogue;
mod declared;
pub mod lints;
mod pool;
mod starvation;

use std::thread;
use std::time::Instant;

use anyhow::{Result, ensure};

use self::catalogue::Test;
use self::declared::{Clock, Declarations};
use crate::{cargo, fresh, plant, root, run, tools};

/// With `words`, each tier runs only the tests whose names hold one of them, and no lints.
pub fn quick(words: &[String]) -> Result<()> {
    let lints = || if words.is_empty() { lints::rust() } else { Ok(()) };
    let tests = beside(&[&lints], catalogue::build)?;
    run_tests(tests, &[Clock::Simulated], words)
}

pub fn test(words: &[String]) -> Result<()> {
    let mut tests = prepare(words.is_empty())?;
    tests.push(catalogue::seeds());
    tests.extend(catalogue::as_root(catalogue::cases_of_every_run)?);
    run_tests(tests, &[Clock::Simulated, Clock::Real], words)
}

type Check = fn() -> Result<()>;

const LONG: [(&str, Check); 11] = [
    ("cases", || run_tests(catalogue::every_case()?, &[Clock::Real], &[])),
    ("fresh", || fresh::fresh(&[])),
    ("disasters", || {
        run(&mut cargo("run --locked --package shoal-sim --profile sim -- 0..5000 --disasters"))
    }),
    // Some take gigabytes.
    ("models", || {
        run(&mut cargo(
            "test --locked --no-fail-fast --package shoal-model -- --ignored --skip unfinished_ --test-threads 4",
        ))
    }),
    ("audit", || {
        let flags = "--transactions --tiering --upgrade-from target/last-release/shoal";
        run(&mut catalogue::audit("audit", flags)?)
    }),
    ("storm", || storm("storm", "--minutes 30 --locked --tiered")),
    ("squall", || storm("squall", "")),
    ("pairs", || storm("pairs", "")),
    ("rebuilds", || storm("rebuilds", "")),
    ("old-clusters", crate::old_clusters),
    ("plant", || plant::plant(&[])),
];

/// Runs the checks that are named, or all. Each runs whatever became of those before it.
pub fn long(names: &[String]) -> Result<()> {
    let known = LONG.map(|(name, _)| name);
    ensure!(names.iter().all(|name| known.contains(&&**name)), "the long checks are {}", known.join(", "));
    ensure!(rustix::process::geteuid().is_root(), "the long checks need root");
    tools::fetch()?;
    run(&mut cargo("build --release --locked --package shoal"))?;
    let chosen = LONG.iter().filter(|(name, _)| names.is_empty() || names.iter().any(|it| it == name));
    all(Vec::from_iter(chosen.map(|(_, check)| check())))
}

fn storm(tool: &str, flags: &str) -> Result<()> {
    run(&mut catalogue::python(&format!("lab/storm/{tool} target/release/shoal {flags}")))
}

fn prepare(with_lints: bool) -> Result<Vec<Test>> {
    let rust = || if with_lints { lints::rust() } else { Ok(()) };
    let others = || tools::fetch().and_then(|()| if with_lints { lints::python() } else { Ok(()) });
    beside(&[&rust, &others], catalogue::build)
}

fn run_tests(mut tests: Vec<Test>, clocks: &[Clock], words: &[String]) -> Result<()> {
    tests.retain(|test| words.is_empty() || words.iter().any(|word| test.name.contains(word)));
    let mut jobs = Declarations::read()?.jobs(tests)?;
    let (mut count, mut failed, logs) = (0, Vec::new(), root().join("target/suite"));
    for &clock in clocks {
        let (jobs, began) = (Vec::from_iter(jobs.extract_if(.., |job| job.clock == clock)), Instant::now());
        let size = jobs.len();
        let names = pool::run(jobs, &logs, thread::available_parallelism()?.get())?;
        failed.extend(names.iter().map(|name| format!("{name}: {}", pool::gist(name, &logs))));
        println!("{size} tests on a {clock} clock took {:.0?}", began.elapsed());
        count += size;
    }
    ensure!(count > 0, "no test of this tier has such a name");
    ensure!(failed.is_empty(), "{} of {count} tests failed:\n  {}", failed.len(), failed.join("\n  "));
    println!("all {count} tests passed");
    Ok(())
}

/// Does `work`, and meanwhile the chores.
fn beside<T>(chores: &[&(dyn Fn() -> Result<()> + Sync)], work: impl FnOnce() -> Result<T>) -> Result<T> {
    thread::scope(|scope| {
        let chores = Vec::from_iter(chores.iter().map(|chore| scope.spawn(chore)));
        let outcome = work();
        all(chores.into_iter().map(|chore| chore.join().expect("running a command does not panic")))?;
        outcome
    })
}

/// Fails with every error among the outcomes.
pub fn all(outcomes: impl IntoIterator<Item = Result<()>>) -> Result<()> {
    let errors = Vec::from_iter(outcomes.into_iter().filter_map(|it| Some(format!("{:#}", it.err()?))));
    ensure!(errors.is_empty(), "{}", errors.join("\n"));
    Ok(())
}
