//! Shows that the checks can fail: plants each bug of `testing/planted` in turn, and sees it caught.
//!
//! A bug is a patch, applied to a scratch copy. So there is no switch in the source that could turn one on in a
//! broker. The text above a patch may name what must catch it: see [`Catcher`].

mod catcher;

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};

use self::catcher::{Catcher, compile};
use crate::root;

const BUGS: &str = "testing/planted";
const SCRATCH: &str = "target/plant";
const CLIENTS: [&str; 12] = [
    "last-release",
    "release-0.4.0",
    "release-0.3.0",
    "release-0.2.0",
    "s3-server",
    "helm",
    "go-clients",
    "java-client",
    "java-tools",
    "node-client",
    "python-client",
    "old-python-clients",
];

#[derive(Clone, Copy, PartialEq)]
enum Mode {
    Whole,
    Tested,
    Compile,
}

/// With no names, plants every bug. `--share K/N` takes every Nth of them from the Kth on, in a scratch copy of its own.
/// Before that, `--tested` says that the suite has passed on this tree, so no catcher is first run without a bug.
/// In its place, `--compile` only sees that each bug compiles, since a patch without context may apply in the wrong place.
///
/// Whatever goes wrong with one bug is reported at the end, and the others are still tried.
pub fn plant(arguments: &[String]) -> Result<()> {
    let (mode, arguments) = match arguments {
        [flag, rest @ ..] if flag == "--tested" => (Mode::Tested, rest),
        [flag, rest @ ..] if flag == "--compile" => (Mode::Compile, rest),
        all => (Mode::Whole, all),
    };
    let ((share, shares), names) = match arguments {
        [flag, share, names @ ..] if flag == "--share" => (parse_share(share)?, names),
        names => ((1, 1), names),
    };
    let names = if names.is_empty() { all_bugs()? } else { names.to_vec() };
    let scratch = root().join(if share == 1 { SCRATCH.to_owned() } else { format!("{SCRATCH}-{share}") });
    copy_sources(&scratch)?;
    link_clients(&scratch)?;

    let (mut sound, mut failures, mut caught) = (BTreeSet::new(), Vec::new(), 0);
    for name in names.iter().skip(share - 1).step_by(shares) {
        println!("{name}");
        match try_bug(&scratch, name, mode, &mut sound) {
            Ok(()) => caught += 1,
            Err(why) => {
                println!("    NOT CAUGHT: {why:#}");
                failures.push(name.as_str());
            }
        }
    }
    let success = if mode == Mode::Compile { "compile" } else { "were caught" };
    println!("{caught} of {} bugs {success}", caught + failures.len());
    ensure!(failures.is_empty(), "not caught: {}", failures.join(" "));
    Ok(())
}

fn parse_share(text: &str) -> Result<(usize, usize)> {
    let numbers = text.split_once('/').and_then(|(k, n)| k.parse().ok().zip(n.parse().ok()));
    numbers.filter(|&(k, n)| (1..=n).contains(&k)).context("a share is K/N, with K from 1 to N")
}

/// `sound` holds the catchers that have been seen to pass with no bug planted.
fn try_bug(scratch: &Path, name: &str, mode: Mode, sound: &mut BTreeSet<Catcher>) -> Result<()> {
    let file = format!("{BUGS}/{name}.patch");
    let patch = fs::read_to_string(root().join(&file)).with_context(|| format!("cannot read {file}"))?;
    apply(scratch, &file, &["--check"]).with_context(|| format!("bring {file} up to date"))?;
    let catchers = Catcher::named_in(&patch).with_context(|| format!("in {file}"))?;
    for catcher in &catchers {
        if mode == Mode::Whole && !sound.contains(catcher) {
            let findings = catcher.hunt(scratch)?;
            ensure!(findings.is_empty(), "{catcher} fails with no bug planted:\n{}", findings.join("\n"));
            sound.insert(catcher.clone());
        }
    }

    let originals = files_changed_by(scratch, &patch)?;
    apply(scratch, &file, &[])?;
    let (compiled, hunts) = match mode {
        Mode::Compile => (originals.iter().try_for_each(|(file, _)| compile(scratch, file)), Vec::new()),
        _ => (Ok(()), Vec::from_iter(catchers.iter().map(|catcher| catcher.hunt(scratch)))),
    };
    // Reversing the patch would put a deleted line back by its number, which may be out of date.
    originals.into_iter().try_for_each(|(file, bytes)| fs::write(file, bytes))?;
    compiled?;
    let mut missed = Vec::new();
    for (catcher, findings) in catchers.iter().zip(hunts) {
        let findings = findings.with_context(|| format!("cannot try {catcher}"))?;
        findings.iter().for_each(|finding| println!("    {finding}"));
        missed.extend(findings.is_empty().then(|| catcher.to_string()));
    }
    ensure!(missed.is_empty(), "missed by {}", missed.join(" and "));
    Ok(())
}

fn all_bugs() -> Result<Vec<String>> {
    let name = |entry: fs::DirEntry| Some(entry.file_name().to_str()?.strip_suffix(".patch")?.to_owned());
    let mut names: Vec<_> = fs::read_dir(root().join(BUGS))?.flatten().filter_map(name).collect();
    names.sort();
    Ok(names)
}

/// Writes only what differs, so that the last run's build stays good.
fn copy_sources(scratch: &Path) -> Result<()> {
    let files = stdout_of(&mut git(&["ls-files", "--cached", "--others", "--exclude-standard"]))?;
    remove_leftovers(scratch, Path::new("crates"))?;
    remove_leftovers(scratch, Path::new("testing"))?;
    for file in files.lines().map(Path::new) {
        let (Ok(source), copy) = (fs::read(root().join(file)), scratch.join(file)) else { continue };
        if fs::read(&copy).ok().as_ref() != Some(&source) {
            fs::create_dir_all(copy.parent().expect("it lies in the scratch folder"))?;
            fs::write(copy, source)?;
        }
    }
    Ok(())
}

/// The tests on real processes look for Kafka's clients where `cargo xtask fetch` has put them.
fn link_clients(scratch: &Path) -> Result<()> {
    fs::create_dir_all(scratch.join("target"))?;
    for folder in CLIENTS.map(|name| Path::new("target").join(name)) {
        if !scratch.join(&folder).is_symlink() {
            symlink(root().join(&folder), scratch.join(&folder))?;
        }
    }
    Ok(())
}

/// Of sources that have since been moved or deleted.
fn remove_leftovers(scratch: &Path, folder: &Path) -> Result<()> {
    for entry in fs::read_dir(scratch.join(folder)).into_iter().flatten().flatten() {
        let path = folder.join(entry.file_name());
        match (root().join(&path).exists(), entry.path().is_dir()) {
            (true, true) => remove_leftovers(scratch, &path)?,
            (true, false) => {}
            (false, true) => fs::remove_dir_all(entry.path())?,
            (false, false) => fs::remove_file(entry.path())?,
        }
    }
    Ok(())
}

/// Each with what it holds now.
fn files_changed_by(scratch: &Path, patch: &str) -> Result<Vec<(PathBuf, Vec<u8>)>> {
    let files = patch.lines().filter_map(|line| Some(scratch.join(line.strip_prefix("+++ b/")?)));
    files.map(|file| Ok((file.clone(), fs::read(file)?))).collect()
}

/// The patches have no context lines, so they outlive changes nearby.
fn apply(scratch: &Path, file: &str, options: &[&str]) -> Result<String> {
    let mut apply = git(&["apply", "--unidiff-zero", "--directory"]);
    stdout_of(apply.arg(scratch.strip_prefix(root())?).args(options).arg(file))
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
