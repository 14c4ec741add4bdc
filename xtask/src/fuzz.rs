//! Builds the fuzzer with coverage, on the stable compiler, and runs its targets side by side.

use std::fs::{self, File};
use std::path::Path;
use std::process::{Child, Command};

use anyhow::{Context, Result, ensure};

use crate::{cargo, root, run};

const TARGETS: [&str; 8] =
    ["kafka", "large-requests", "doorway", "gossip", "control", "replication", "log-files", "metadata-files"];
const DEFAULT_SECONDS: u32 = 60;

/// What cargo-fuzz passes when it is told to use no sanitizer.
const COVERAGE: &str = "-Cpasses=sancov-module -Cllvm-args=-sanitizer-coverage-level=3 \
    -Cllvm-args=-sanitizer-coverage-inline-8bit-counters -Cllvm-args=-sanitizer-coverage-pc-table";

/// The arguments are the seconds for each target, and the targets if not all.
pub fn fuzz(arguments: &[String]) -> Result<()> {
    let seconds = arguments
        .first()
        .map_or(Ok(DEFAULT_SECONDS), |text| text.parse())
        .context("give the seconds first")?;
    let chosen = arguments.get(1..).unwrap_or_default();
    let targets: Vec<_> =
        TARGETS.into_iter().filter(|name| chosen.is_empty() || chosen.iter().any(|it| it == name)).collect();
    ensure!(targets.len() >= chosen.len(), "the targets are {}", TARGETS.join(", "));

    // With a platform named, the flags spare the build scripts.
    let folder = root().join("target/fuzz");
    let mut build = cargo("build --locked --package shoal-fuzz --features libfuzzer --target host-tuple");
    run(build.arg("--target-dir").arg(&folder).env("RUSTFLAGS", COVERAGE))?;
    let host = String::from_utf8(Command::new("rustc").arg("--print=host-tuple").output()?.stdout)?;
    let fuzzer = folder.join(host.trim()).join("debug/shoal-fuzz");

    let running = targets.iter().map(|name| start(&fuzzer, &folder.join(name), name, seconds));
    let mut clean = true;
    for (name, mut child) in targets.iter().zip(running.collect::<Result<Vec<_>>>()?) {
        let passed = child.wait()?.success();
        let log = String::from_utf8_lossy(&fs::read(folder.join(name).join("log"))?).into_owned();
        let lines: Vec<_> = log.lines().collect();
        let trouble = lines.iter().position(|line| line.contains("panicked") || line.contains("ERROR"));
        let shown = &lines[trouble.unwrap_or(lines.len().saturating_sub(1))..];
        shown.iter().for_each(|line| eprintln!("{name}: {line}"));
        clean &= passed;
    }
    ensure!(
        clean,
        "the fuzzer found something; once it is fixed, keep its input in testing/fuzz/findings/TARGET"
    );
    Ok(())
}

fn start(fuzzer: &Path, folder: &Path, name: &str, seconds: u32) -> Result<Child> {
    let corpus = folder.join("corpus");
    fs::create_dir_all(&corpus)?;
    let mut command = Command::new(fuzzer);
    command.current_dir(folder).env("SHOAL_FUZZ_TARGET", name).env("SHOAL_FUZZ_CORPUS", &corpus);
    command
        .args([&format!("-max_total_time={seconds}"), "-timeout=60", "-max_len=1024", "-len_control=20"])
        .arg(&corpus);
    Ok(command.stderr(File::create(folder.join("log"))?).spawn()?)
}
