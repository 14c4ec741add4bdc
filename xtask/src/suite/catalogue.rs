//! Which tests there are, and the command that runs each.

use std::path::Path;
use std::process::Command;
use std::{env, fs};

use anyhow::{Context, Result};
use serde_json::Value;

use crate::{SEEDS, cargo, output, root};

pub struct Test {
    pub name: String,
    pub command: Command,
    /// A test has passed if it exits with 0 and has printed this. So one that did not run has failed.
    pub proof: &'static str,
}

/// Builds the workspace's programs and tests. A test is called `CRATE/TARGET PATH`, as in `sim/scripts calm::hiccups`.
pub fn build() -> Result<Vec<Test>> {
    let mut tests = Vec::new();
    let messages =
        output(&mut cargo("test --workspace --locked --no-run --message-format json-render-diagnostics"))?;
    for message in messages.lines() {
        let message: Value = serde_json::from_str(message)?;
        if let Some(program) = message["executable"].as_str().filter(|_| message["profile"]["test"] == true) {
            let manifest = Path::new(message["manifest_path"].as_str().context("a test has no manifest")?);
            let target = match message["target"]["kind"][0].as_str() {
                Some("test") => message["target"]["name"].as_str(),
                kind => kind,
            };
            tests.extend(tests_in(program, &manifest.with_file_name(""), target.unwrap_or_default())?);
        }
    }
    let command = cargo("test --workspace --locked --doc");
    tests.push(Test { name: "examples in comments".into(), command, proof: "test result: ok." });
    Ok(tests)
}

fn tests_in(program: &str, folder: &Path, target: &str) -> Result<Vec<Test>> {
    let list =
        |flags: &[&str]| output(Command::new(program).args(["--list", "--format", "terse"]).args(flags));
    let (all, ignored) = (list(&[])?, list(&["--ignored"])?);
    let wanted = all.lines().filter(|line| !ignored.lines().any(|ignored| ignored == *line));
    let package = folder.file_name().unwrap_or_default().display();
    let test = |path| {
        let mut command = Command::new(program);
        command.args(["--exact", path]).current_dir(folder).env("CARGO_MANIFEST_DIR", folder);
        Test { name: format!("{package}/{target} {path}"), command, proof: "test result: ok. 1 passed;" }
    };
    Ok(wanted.filter_map(|line| line.strip_suffix(": test")).map(test).collect())
}

pub fn seeds() -> Test {
    let mut command = Command::new(root().join("target/debug/shoal-sim"));
    command.args([SEEDS, "--every-mark"]);
    Test { name: format!("seeds {SEEDS}"), command, proof: " seeds passed" }
}

/// CI skips nothing, so without root these tests fail there.
pub fn as_root(tests: fn() -> Result<Vec<Test>>) -> Result<Vec<Test>> {
    if rustix::process::geteuid().is_root() || env::var_os("CI").is_some() {
        return tests();
    }
    eprintln!("SKIPPED: the fault tests, the cases and the audit, which need root");
    Ok(Vec::new())
}

/// With three short audits, and a short run of the harder target.
pub fn cases_of_every_run() -> Result<Vec<Test>> {
    let mut tests = cases("target/debug/shoal", "--ci")?;
    for (name, flags) in [
        ("audit", "--seed 1 --seconds 75 --flood 2000"),
        (
            "audit-of-features",
            "--seed 1 --seconds 45 --flood 500 --rate 20 --brokers 3 --transactions --tiering",
        ),
        // The first seed that takes two brokers away at once.
        (
            "audit-of-an-upgrade",
            "one_copy_acknowledges_nothing --seed 5 --seconds 60 --flood 500 --rate 20 --brokers 3 \
             --upgrade-from target/last-release/shoal",
        ),
    ] {
        let command = audit(name, &format!("--shoal target/debug/shoal --short {flags}"))?;
        tests.push(Test { name: name.into(), command, proof: " held" });
    }
    tests.push(harder_target()?);
    Ok(tests)
}

/// It judges no wait, since the machine is busy. Each fault must happen, no write may fail, and every record is checked.
fn harder_target() -> Result<Test> {
    let mut command = recording(
        "harder-target",
        "lab/target/target run target/debug/shoal --old target/last-release/shoal --fraction 1/20000 \
         --machines 3 --share-cores --rows upgrade+replay+replace+zone \
         --change row_s=6 --change warmup_s=3 --change pauseless_load=0",
    )?;
    // So short a run would spend most of its CPU in Java's optimising compiler.
    command.env("JDK_JAVA_OPTIONS", "-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2");
    command.env("YARDSTICK_CACHE", root().join("target/yardstick"));
    Ok(Test { name: "harder-target".into(), command, proof: "No write failed, and the check found nothing." })
}

pub fn audit(name: &str, flags: &str) -> Result<Command> {
    recording(name, &format!("lab/audit/local.py {flags}"))
}

/// The script's record, in `target`, replaces the last one of this name.
fn recording(name: &str, line: &str) -> Result<Command> {
    let record = root().join("target").join(name);
    if record.exists() {
        fs::remove_dir_all(record)?;
    }
    Ok(python(&format!("{line} --out target/{name}")))
}

pub fn every_case() -> Result<Vec<Test>> {
    cases("target/release/shoal", "")
}

fn cases(shoal: &str, selection: &str) -> Result<Vec<Test>> {
    let test = |name| Test {
        name: format!("cases {name}"),
        command: python(&format!("lab/cases/cases {shoal} {name}")),
        proof: "\n1 passed, 0 failed",
    };
    Ok(output(&mut python(&format!("lab/cases/cases --list {selection}")))?.lines().map(test).collect())
}

/// One of the project's scripts and its arguments, with the Kafka client that `cargo xtask fetch` brings.
pub fn python(line: &str) -> Command {
    let mut command = Command::new("python3");
    command
        .args(line.split_whitespace())
        .current_dir(root())
        .env("PYTHONPATH", root().join("target/python-client"));
    command
}
