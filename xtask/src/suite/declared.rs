//! What the tests declare in `xtask/cores.txt`.

use std::{fmt, fs};

use anyhow::{Context, Result};

use super::catalogue::Test;
use super::pool::Job;
use crate::root;

const FILE: &str = "xtask/cores.txt";

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Clock {
    /// The test's verdict is the same however slowly it runs.
    Simulated,
    Real,
}

impl fmt::Display for Clock {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(if *self == Self::Real { "real" } else { "simulated" })
    }
}

struct Row {
    clock: Clock,
    cores: f64,
    /// How the names of its tests begin.
    prefix: String,
}

impl Row {
    fn parse(line: &str) -> Option<Self> {
        let mut words = line.split_whitespace();
        let (clock, cores) = (words.next()?, words.next()?);
        let clock = [Clock::Simulated, Clock::Real].into_iter().find(|it| it.to_string() == clock)?;
        let cores = if cores == "all" { f64::INFINITY } else { cores.parse().ok().filter(|&it| it > 0.0)? };
        Some(Self { clock, cores, prefix: Vec::from_iter(words).join(" ") })
    }
}

pub struct Declarations(Vec<Row>);

impl Declarations {
    pub fn read() -> Result<Self> {
        let text = fs::read_to_string(root().join(FILE))?;
        let lines = text.lines().filter(|line| !line.trim().is_empty() && !line.starts_with('#'));
        let rows =
            lines.map(|line| Row::parse(line).with_context(|| format!("{FILE} has a bad line: {line}")));
        Ok(Self(rows.collect::<Result<_>>()?))
    }

    /// In the order of their rows.
    pub fn jobs(&self, mut tests: Vec<Test>) -> Result<Vec<Job>> {
        let mut jobs = Vec::new();
        for &Row { clock, cores, ref prefix } in &self.0 {
            let named = tests.extract_if(.., |test| test.name.starts_with(prefix));
            jobs.extend(named.map(|test| Job { test, clock, cores }));
        }
        tests.first().map_or(Ok(jobs), |test| anyhow::bail!("{FILE} has no row for {}", test.name))
    }
}
