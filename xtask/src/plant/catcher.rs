//! What may catch a planted bug, and how each is run in the scratch copy.

use std::fmt;
use std::path::Path;
use std::process::Command;

use anyhow::{Result, bail, ensure};

use super::stdout_of;
use crate::{SEEDS, cargo, cases};

/// The quorum's own scripts can time a fault to a single Raft message.
const SCRIPTS: &str = "--package shoal-sim --package shoal-quorum --profile sim \
    --test scripts --test regressions --test cluster";
/// Most bugs fail one of these, which is quicker than building the scripts.
const FIRST_SEEDS: &str = "0..200";

/// A patch names each of its catchers on a line that begins with `Caught by:`, and every one must catch it.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Catcher {
    /// `the simulator`: its seeds or its scripts. This is the catcher of a patch that names none.
    Simulator,
    /// `the seeds`: those alone, which shows that they hold the fault as well as the check.
    Seeds,
    /// `cargo test ARGUMENTS`
    Tests(String),
    /// `cargo xtask fuzz SECONDS TARGET`
    Fuzzer(String),
    /// `the case NAME`
    Case(String),
}

impl Catcher {
    pub fn named_in(patch: &str) -> Result<Vec<Self>> {
        let named = patch.lines().filter_map(|line| line.strip_prefix("Caught by:"));
        let catchers: Vec<_> = named.map(|name| Self::parse(name.trim())).collect::<Result<_>>()?;
        Ok(if catchers.is_empty() { vec![Self::Simulator] } else { catchers })
    }

    fn parse(name: &str) -> Result<Self> {
        if name == "the simulator" {
            Ok(Self::Simulator)
        } else if name == "the seeds" {
            Ok(Self::Seeds)
        } else if let Some(arguments) = name.strip_prefix("cargo test ") {
            Ok(Self::Tests(arguments.to_owned()))
        } else if let Some(arguments) = name.strip_prefix("cargo xtask fuzz ") {
            Ok(Self::Fuzzer(arguments.to_owned()))
        } else if let Some(case) = name.strip_prefix("the case ") {
            Ok(Self::Case(case.to_owned()))
        } else {
            bail!(
                "`{name}` is none of `the simulator`, `the seeds`, `the case ...`, `cargo test ...` and `cargo xtask fuzz ...`"
            )
        }
    }

    /// Returns what failed. A build that fails is an error, so that it cannot pass for a catch.
    pub fn hunt(&self, scratch: &Path) -> Result<Vec<String>> {
        match self {
            Self::Simulator => {
                let mut findings = Vec::from_iter(lowest_failed_seed(scratch, FIRST_SEEDS)?);
                if findings.is_empty() {
                    findings = failed_tests(scratch, &format!("{SCRIPTS} -- --skip chaos::"))?;
                }
                if findings.is_empty() { Self::Seeds.hunt(scratch) } else { Ok(findings) }
            }
            Self::Seeds => Ok(Vec::from_iter(lowest_failed_seed(scratch, SEEDS)?)),
            Self::Tests(arguments) => failed_tests(scratch, arguments),
            Self::Fuzzer(arguments) => fuzzer_findings(scratch, arguments),
            Self::Case(name) => case_findings(scratch, name),
        }
    }
}

impl fmt::Display for Catcher {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Simulator => write!(f, "the simulator"),
            Self::Seeds => write!(f, "the seeds"),
            Self::Tests(arguments) => write!(f, "`cargo test {arguments}`"),
            Self::Fuzzer(arguments) => write!(f, "`cargo xtask fuzz {arguments}`"),
            Self::Case(name) => write!(f, "the case {name}"),
        }
    }
}

fn lowest_failed_seed(scratch: &Path, seeds: &str) -> Result<Option<String>> {
    stdout_of(&mut in_scratch(
        scratch,
        "build --package shoal-sim --package shoal-quorum --profile sim --bins",
    ))?;
    let run = Command::new(scratch.join("target/sim/shoal-sim")).args([seeds, "--fail-fast"]).output()?;
    let failed_seed = |line: &str| {
        let (seed, _) = line.strip_prefix("seed ")?.split_once(": ")?;
        Some((seed.parse::<u64>().ok()?, line.to_owned()))
    };
    let lowest = String::from_utf8_lossy(&run.stdout).lines().filter_map(failed_seed).min();
    ensure!(run.status.success() == lowest.is_none(), "the seeds ended with {}", run.status);
    Ok(lowest.map(|(_, line)| line))
}

fn failed_tests(scratch: &Path, arguments: &str) -> Result<Vec<String>> {
    stdout_of(&mut in_scratch(scratch, &format!("test --no-run {arguments}")))?;
    let run = in_scratch(scratch, &format!("test --no-fail-fast {arguments}")).output()?;
    let printed = String::from_utf8_lossy(&run.stdout);
    let failed = printed.lines().filter_map(|line| line.strip_suffix(" ... FAILED"));
    let mut failed: Vec<_> = failed.map(str::to_owned).collect();
    failed.sort();
    ensure!(run.status.success() == failed.is_empty(), "the tests ended with {}", run.status);
    ensure!(!failed.is_empty() || printed.contains(" ... ok"), "`cargo test {arguments}` runs no test");
    Ok(failed)
}

fn fuzzer_findings(scratch: &Path, arguments: &str) -> Result<Vec<String>> {
    let run = in_scratch(scratch, &format!("xtask fuzz {arguments}")).output()?;
    let printed = String::from_utf8_lossy(&run.stderr);
    let found = printed.contains("the fuzzer found something");
    ensure!(run.status.success() != found, "{}", printed.trim_end());
    let trouble = printed.lines().find(|line| line.contains("panicked") || line.contains("ERROR"));
    Ok(found.then(|| format!("fuzz {}", trouble.unwrap_or(arguments))).into_iter().collect())
}

/// A case that did not run has caught nothing.
fn case_findings(scratch: &Path, name: &str) -> Result<Vec<String>> {
    stdout_of(&mut in_scratch(scratch, "build --package shoal"))?;
    let run = cases(scratch.join("target/debug/shoal")).arg(name).output()?;
    let printed = String::from_utf8_lossy(&run.stdout);
    let verdict = printed.lines().find(|line| line.starts_with(name) && !line.contains("did not run"));
    let Some(verdict) = verdict else { bail!("{printed}{}", String::from_utf8_lossy(&run.stderr)) };
    Ok((!run.status.success()).then(|| verdict.to_owned()).into_iter().collect())
}

/// Checks the package that the file belongs to.
pub fn compile(scratch: &Path, file: &Path) -> Result<()> {
    let mut check = in_scratch(scratch, "check --quiet --message-format short");
    stdout_of(check.current_dir(file.with_file_name(""))).map(drop)
}

fn in_scratch(scratch: &Path, arguments: &str) -> Command {
    let mut command = cargo(arguments);
    command.current_dir(scratch).env("CARGO_TARGET_DIR", scratch.join("target"));
    command
}
