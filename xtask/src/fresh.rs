//! Tries inputs that no run has tried. CI uses fixed ones, so that it judges the commit and not the dice.

use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, bail};

use crate::{cargo, fuzz, run, suite};

const SEEDS: u64 = 2000;
const FUZZ_SECONDS: &str = "60";
/// The crates that have property tests.
const WITH_PROPERTIES: &str = "--package shoal-controller --package shoal-groups --package shoal-metadata";

/// The argument is the number that an earlier run printed. It repeats that run's properties and seeds.
pub fn fresh(arguments: &[String]) -> Result<()> {
    let number: u32 = match arguments {
        [] => UNIX_EPOCH.elapsed()?.as_secs() as u32,
        [number] => number.parse().context("give the number that an earlier run printed")?,
        _ => bail!("give one number at most"),
    };
    eprintln!(
        "`cargo xtask fresh {number}` repeats this run, but for the fuzzers, which save what they find"
    );
    let first = u64::from(number) * SEEDS;
    let mut properties = cargo(&format!("test --locked --no-fail-fast {WITH_PROPERTIES}"));
    let outcomes = [
        run(properties.env("PROPTEST_RNG_SEED", number.to_string())),
        run(&mut cargo(&format!(
            "run --locked --package shoal-sim --profile sim -- {first}..{}",
            first + SEEDS
        ))),
        fuzz::fuzz(&[FUZZ_SECONDS.into()]),
    ];
    suite::all(outcomes).with_context(|| format!("each of these is a bug, from the number {number}"))
}
