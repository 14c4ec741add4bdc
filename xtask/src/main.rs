//! The project's chores, run as `cargo xtask`.

mod bugs;
mod fresh;
mod fuzz;
mod image;
mod licences;
mod package;
mod plant;
mod suite;
mod tools;

use std::path::Path;
use std::process::{Command, ExitCode, Stdio};
use std::{env, fs};

use anyhow::{Context, Result, bail, ensure};

const USAGE: &str = "\
name a task:
  cargo xtask quick [WORDS]    check Rust's format and lints, and run the tests that need no real cluster
  cargo xtask test [WORDS]     all that CI runs; with words, either runs only the tests whose names hold one
  cargo xtask long [CHECKS]    every case, model and planted bug, fresh inputs, disasters, the audit and the storm (hours)
  cargo xtask fetch            only fetch what the tests need
  cargo xtask python           only lint and type-check the Python
  cargo xtask fresh [NUMBER]   try new inputs in the property tests, the simulator and the fuzzers, which CI never does
  cargo xtask cases [WORDS]    run every case on real processes, or those of a subject, a file or a name
  cargo xtask bugs             write the index of bugs and docs/known-issues.md from journal/bugs/*.md
  cargo xtask old-clusters     build the commits whose folders are no longer opened, and mirror a cluster of each
  cargo xtask package          build a static tarball, a Debian package, an OCI image and the Helm chart, in target/dist
  cargo xtask image SHOAL TAR  pack only the image, of a static binary
  cargo xtask fuzz [SECONDS]   fuzz every port and file format, or the targets named after the seconds
  cargo xtask plant [BUGS]     plant each bug of testing/planted in a scratch copy, and see it caught
                               (first `--tested` if the suite has passed, or `--compile` to do only that;
                               then `--share K/N` to divide them among N runs)
  cargo xtask yardstick ARGS   measure Shoal beside Apache Kafka (see lab/yardstick/README.md)
  cargo xtask duel SYSTEMS     run three brokers of each under Kafka's own performance tools
  cargo xtask compare run      run every workload beside Kafka and two early builds (four hours)
  cargo xtask guard [ARGS]     take turns with the last release for half an hour, and fail on a loss of a fifth
  cargo xtask capacity SYSTEMS find the highest rates that three brokers hold (see docs/performance/capacity.md)
  cargo xtask target ARGS      run the harder target at any fraction, or report on such runs (see docs/performance/scale.md)
  cargo xtask neighbours       measure what bad neighbours and overload do to other writers
  cargo xtask backlog SYSTEMS  time reading, catching up, moving and compacting (see lab/yardstick/README.md)
  cargo xtask mirror [ARGS]    time the mirror beside MirrorMaker 2 (see docs/guides/coming-from-kafka.md)
  cargo xtask retention DIR    measure a broker that keeps 30 GB (see docs/performance/scale.md)
  cargo xtask scale N...       measure coordination among N brokers on this machine (see docs/performance/scale.md)
  cargo xtask endure MINUTES   see whether anything grows in a cluster that runs for long (see docs/performance/scale.md)";

/// The simulator's, in every run of the tests.
const SEEDS: &str = "0..2000";
/// Built for comparison, as in `lab/yardstick/series.py`.
const EARLIER: [&str; 2] = ["6c9468c", "cfeff3c"];
const LAST_RELEASE: &str = include_str!("../last-release.txt").trim_ascii();

fn main() -> ExitCode {
    let arguments: Vec<_> = env::args().skip(1).collect();
    perform(&arguments).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}

fn perform(arguments: &[String]) -> Result<ExitCode> {
    match arguments.split_first() {
        Some((task, rest)) if task == "quick" => suite::quick(rest).map(|()| ExitCode::SUCCESS),
        Some((task, rest)) if task == "test" => suite::test(rest).map(|()| ExitCode::SUCCESS),
        Some((task, rest)) if task == "long" => suite::long(rest).map(|()| ExitCode::SUCCESS),
        Some((task, [])) if task == "fetch" => tools::fetch().map(|()| ExitCode::SUCCESS),
        Some((task, [])) if task == "python" => suite::lints::python().map(|()| ExitCode::SUCCESS),
        Some((task, rest)) if task == "fresh" => fresh::fresh(rest).map(|()| ExitCode::SUCCESS),
        Some((task, rest)) if task == "cases" => run_cases(rest).map(|()| ExitCode::SUCCESS),
        Some((task, [])) if task == "bugs" => bugs::list().map(|()| ExitCode::SUCCESS),
        Some((task, [])) if task == "old-clusters" => old_clusters().map(|()| ExitCode::SUCCESS),
        Some((task, [])) if task == "package" => package::package().map(|()| ExitCode::SUCCESS),
        Some((task, [binary, archive])) if task == "image" => {
            package::image_of(binary, archive).map(|()| ExitCode::SUCCESS)
        }
        Some((task, rest)) if task == "fuzz" => fuzz::fuzz(rest).map(|()| ExitCode::SUCCESS),
        Some((task, rest)) if task == "plant" => plant::plant(rest).map(|()| ExitCode::SUCCESS),
        Some((task, rest)) if task == "yardstick" => measure("lab/yardstick/yardstick", rest),
        Some((task, rest)) if task == "duel" => measure("lab/yardstick/duel", rest),
        Some((task, rest)) if task == "compare" => compare(rest),
        Some((task, rest)) if task == "guard" => guard(rest),
        Some((task, rest)) if task == "capacity" => measure("lab/yardstick/capacity", rest),
        Some((task, rest)) if task == "target" => target(rest),
        Some((task, rest)) if task == "neighbours" => measure("lab/yardstick/neighbours", rest),
        Some((task, rest)) if task == "mirror" => measure("lab/yardstick/mirror", rest),
        Some((task, rest)) if task == "scale" => measure("lab/scale/scale", rest),
        Some((task, rest)) if task == "backlog" => measure_with_librdkafka("lab/yardstick/backlog", rest),
        Some((task, rest)) if task == "endure" => measure_with_librdkafka("lab/scale/endure", rest),
        Some((task, rest)) if task == "retention" => retention(rest).map(|()| ExitCode::SUCCESS),
        _ => bail!(USAGE),
    }
}

fn run_cases(arguments: &[String]) -> Result<()> {
    tools::fetch()?;
    run(&mut cargo("build --release --locked --package shoal"))?;
    run(cases("target/release/shoal").args(arguments))
}

fn cases(binary: impl AsRef<Path>) -> Command {
    let mut command = Command::new(root().join("lab/cases/cases"));
    command.arg(root().join(binary)).env("PYTHONPATH", root().join("target/python-client"));
    command
}

/// Builds `target/release/shoal` first, and ends with the script's own exit code.
fn measure(script: &str, arguments: &[String]) -> Result<ExitCode> {
    tools::install(tools::FOR_MEASURING)?;
    run(&mut cargo("build --release --locked --package shoal"))?;
    let status = Command::new(root().join(script)).args(arguments).status()?;
    Ok(status.code().map_or(ExitCode::FAILURE, |code| ExitCode::from(code as u8)))
}

fn measure_with_librdkafka(script: &str, arguments: &[String]) -> Result<ExitCode> {
    tools::fetch_python_client()?;
    measure(script, arguments)
}

fn compare(arguments: &[String]) -> Result<ExitCode> {
    if arguments.first().is_some_and(|first| first == "run") {
        for commit in EARLIER {
            build_commit(commit, &format!("target/{commit}"))?;
        }
    }
    measure("lab/yardstick/compare", arguments)
}

fn guard(arguments: &[String]) -> Result<ExitCode> {
    let builds = [optimised_last_release()?, root().join("target/release/shoal").display().to_string()];
    measure("lab/yardstick/guard", &[&builds, arguments].concat())
}

/// Unless a run names other binaries, its load is made by the working tree, and its upgrade is from the last release.
fn target(arguments: &[String]) -> Result<ExitCode> {
    let is_run = arguments.first().is_some_and(|verb| verb == "run");
    let lacks = |flag| is_run && !arguments.iter().any(|it| it.starts_with(flag) || it == "--help");
    let mut arguments = arguments.to_vec();
    if lacks("--bench") {
        arguments.push(format!("--bench={}", root().join("target/release/shoal").display()));
    }
    if lacks("--old") {
        arguments.push(format!("--old={}", optimised_last_release()?));
    }
    tools::install(&[tools::HAPROXY, tools::OPENSSL])?;
    measure("lab/target/target", &arguments)
}

/// Builds it, and gives the path of its binary.
fn optimised_last_release() -> Result<String> {
    let folder = format!("target/{LAST_RELEASE}");
    build_commit(LAST_RELEASE, &folder)?;
    Ok(root().join(folder).join("target/release/shoal").display().to_string())
}

fn old_clusters() -> Result<()> {
    tools::fetch()?;
    let mut programs = Vec::new();
    for commit in ["02ccf13", "a6a1108"] {
        build_commit(commit, &format!("target/{commit}"))?;
        programs.push(root().join(format!("target/{commit}/target/release/shoal")));
    }
    let mut test = cargo("test --workspace --test processes -- --ignored mirror::old_clusters");
    run(test.env("OLD_SHOALS", env::join_paths(programs)?))
}

fn build_commit(commit: &str, folder: &str) -> Result<()> {
    let folder = root().join(folder);
    unpack(commit, &folder)?;
    run(cargo("build --release --locked --package shoal --target-dir target").current_dir(&folder))
}

/// The archive's files bear the commit's time, so unpacking them again rebuilds nothing.
fn unpack(commit: &str, folder: &Path) -> Result<()> {
    let archive = folder.join("sources.tar");
    fs::create_dir_all(folder)?;
    run(Command::new("git").args(["archive", commit, "--output"]).arg(&archive).current_dir(root()))?;
    run(Command::new("tar").arg("-xf").arg(&archive).current_dir(folder))
}

fn retention(arguments: &[String]) -> Result<()> {
    run(&mut cargo("build --release --locked --package shoal"))?;
    run(cargo("run --release --locked --package shoal --example retention target/release/shoal")
        .args(arguments))
}

fn root() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).parent().expect("xtask lies in the repository")
}

fn cargo(arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO"));
    command.args(arguments.split(' ')).current_dir(root());
    // `cargo run` has set these for xtask. Build scripts watch them, and would rebuild all that plain cargo has built.
    let is_ours = |name: &str| name.starts_with("CARGO_PKG_") || name.starts_with("CARGO_MANIFEST_");
    for (name, _) in env::vars_os().filter(|(name, _)| name.to_str().is_some_and(is_ours)) {
        command.env_remove(name);
    }
    command
}

fn line_of(command: &Command) -> String {
    let program = Path::new(command.get_program()).file_name().unwrap_or_default();
    let words: Vec<_> =
        [program].into_iter().chain(command.get_args()).map(|word| word.to_string_lossy()).collect();
    words.join(" ")
}

fn run(command: &mut Command) -> Result<()> {
    let line = line_of(command);
    eprintln!("$ {line}");
    let status = command.status().with_context(|| format!("cannot run `{line}`"))?;
    ensure!(status.success(), "`{line}` failed");
    Ok(())
}

fn output(command: &mut Command) -> Result<String> {
    let line = line_of(command);
    let output = command.stderr(Stdio::inherit()).output().with_context(|| format!("cannot run `{line}`"))?;
    ensure!(output.status.success(), "`{line}` failed");
    Ok(String::from_utf8(output.stdout)?)
}
