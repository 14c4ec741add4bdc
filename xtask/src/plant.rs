//! Shows that the simulator's checks can fail: plants each bug of `xtask/bugs` in turn, and sees it caught.
//!
//! A bug is a patch, applied to a scratch copy in which only simulators are built. So there is no switch
//! in the source that could turn one on in a broker.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};

use crate::{SEEDS, cargo, root};

const BUGS: &str = "xtask/bugs";
const SCRATCH: &str = "target/plant";
/// The quorum's own scripts can time a fault to a single Raft message.
const SIMULATORS: &str = "--package shoal-sim --package shoal-quorum --profile sim";
const SCRIPTS: &str = "--test scripts --test regressions --test cluster";

#[derive(Default, PartialEq)]
struct Findings {
    /// The lowest that fails, and what it says.
    seed: Option<(u64, String)>,
    scripts: Vec<String>,
}

/// With no names, plants every bug.
pub fn plant(names: &[String]) -> Result<()> {
    let names = if names.is_empty() { all_bugs()? } else { names.to_vec() };
    copy_sources()?;
    for name in &names {
        apply(name, &["--check"]).with_context(|| format!("bring {BUGS}/{name}.patch up to date"))?;
    }
    let control = hunt()?;
    ensure!(control == Findings::default(), "the simulator fails with no bug planted:\n{}", control.told());

    let mut missed = Vec::new();
    for name in names {
        apply(&name, &[])?;
        let findings = hunt().with_context(|| format!("cannot try {name}"))?;
        apply(&name, &["--reverse"])?;
        println!("{name}\n{}", findings.told());
        missed.extend((findings == Findings::default()).then_some(name));
    }
    ensure!(missed.is_empty(), "nothing caught {}", missed.join(", "));
    Ok(())
}

impl Findings {
    fn told(&self) -> String {
        let seeds = match &self.seed {
            Some((seed, what)) => format!("    seed {seed}: {what}\n"),
            None => format!("    seeds {SEEDS} pass\n"),
        };
        self.scripts.iter().fold(seeds, |told, script| format!("{told}    script {script}\n"))
    }
}

fn all_bugs() -> Result<Vec<String>> {
    let name = |entry: fs::DirEntry| Some(entry.file_name().to_str()?.strip_suffix(".patch")?.to_owned());
    let mut names: Vec<_> = fs::read_dir(root().join(BUGS))?.flatten().filter_map(name).collect();
    names.sort();
    Ok(names)
}

fn scratch() -> PathBuf {
    root().join(SCRATCH)
}

/// Writes only what differs, so that the last run's build stays good.
fn copy_sources() -> Result<()> {
    let files = stdout_of(&mut git(&["ls-files", "--cached", "--others", "--exclude-standard"]))?;
    remove_leftovers(Path::new("crates"))?;
    for file in files.lines().map(Path::new) {
        let (Ok(source), copy) = (fs::read(root().join(file)), scratch().join(file)) else { continue };
        if fs::read(&copy).ok().as_ref() != Some(&source) {
            fs::create_dir_all(copy.parent().expect("it lies in the scratch folder"))?;
            fs::write(copy, source)?;
        }
    }
    Ok(())
}

/// Of sources that have since been moved or deleted.
fn remove_leftovers(folder: &Path) -> Result<()> {
    for entry in fs::read_dir(scratch().join(folder)).into_iter().flatten().flatten() {
        let path = folder.join(entry.file_name());
        match (root().join(&path).exists(), entry.path().is_dir()) {
            (true, true) => remove_leftovers(&path)?,
            (true, false) => {}
            (false, true) => fs::remove_dir_all(entry.path())?,
            (false, false) => fs::remove_file(entry.path())?,
        }
    }
    Ok(())
}

/// The patches have no context lines, so they outlive changes nearby.
fn apply(name: &str, options: &[&str]) -> Result<String> {
    let mut apply = git(&["apply", "--unidiff-zero", "--directory", SCRATCH]);
    stdout_of(apply.args(options).arg(format!("{BUGS}/{name}.patch")))
}

fn hunt() -> Result<Findings> {
    let in_scratch = |arguments: &str| {
        let mut command = cargo(arguments);
        command.current_dir(scratch()).env("CARGO_TARGET_DIR", scratch().join("target"));
        command
    };
    stdout_of(&mut in_scratch(&format!("build {SIMULATORS} --bins {SCRIPTS}")))?;
    let seeds = Command::new(scratch().join("target/sim/shoal-sim")).args([SEEDS, "--fail-fast"]).output()?;
    let scripts =
        in_scratch(&format!("test {SIMULATORS} {SCRIPTS} --no-fail-fast -- --skip chaos::")).output()?;

    let failed_seed = |line: &str| {
        let (seed, what) = line.strip_prefix("seed ")?.split_once(": ")?;
        Some((seed.parse().ok()?, what.to_owned()))
    };
    let failed_script =
        |line: &str| Some(line.strip_prefix("test ")?.strip_suffix(" ... FAILED")?.to_owned());
    let mut findings = Findings {
        seed: String::from_utf8_lossy(&seeds.stdout).lines().filter_map(failed_seed).min(),
        scripts: String::from_utf8_lossy(&scripts.stdout).lines().filter_map(failed_script).collect(),
    };
    findings.scripts.sort();
    ensure!(seeds.status.success() == findings.seed.is_none(), "the seeds ended with {}", seeds.status);
    ensure!(scripts.status.success() == findings.scripts.is_empty(), "scripts ended with {}", scripts.status);
    Ok(findings)
}

fn git(arguments: &[&str]) -> Command {
    let mut command = Command::new("git");
    command.args(arguments).current_dir(root());
    command
}

fn stdout_of(command: &mut Command) -> Result<String> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim_end());
    Ok(String::from_utf8(output.stdout)?)
}
