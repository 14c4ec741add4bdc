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

/// Each check runs whatever became of those before it.
pub fn long() -> Result<()> {
    ensure!(rustix::process::geteuid().is_root(), "the long checks need root");
    prepare(false)?;
    run(&mut cargo("build --release --locked --package shoal"))?;
    all([
        catalogue::every_case().and_then(|cases| run_tests(cases, &[Clock::Real], &[])),
        fresh::fresh(&[]),
        catalogue::audit("audit", "--transactions --tiering --upgrade-from target/last-release/shoal")
            .and_then(|mut audit| run(&mut audit)),
        run(&mut catalogue::python("lab/storm/storm target/release/shoal --minutes 30")),
        crate::old_clusters(),
        plant::plant(&[]),
    ])
}

fn prepare(with_lints: bool) -> Result<Vec<Test>> {
    let rust = || if with_lints { lints::rust() } else { Ok(()) };
    let others = || tools::fetch().and_then(|()| if with_lints { lints::python() } else { Ok(()) });
    beside(&[&rust, &others], catalogue::build)
}

fn run_tests(mut tests: Vec<Test>, clocks: &[Clock], words: &[String]) -> Result<()> {
    tests.retain(|test| words.is_empty() || words.iter().any(|word| test.name.contains(word)));
    let mut jobs = Declarations::read()?.jobs(tests)?;
    let (mut count, mut failed) = (0, Vec::new());
    for &clock in clocks {
        let (jobs, began) = (Vec::from_iter(jobs.extract_if(.., |job| job.clock == clock)), Instant::now());
        let size = jobs.len();
        failed.extend(pool::run(jobs, &root().join("target/suite"), thread::available_parallelism()?.get())?);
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
