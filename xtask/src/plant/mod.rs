//! Shows that the checks can fail: plants each bug of `xtask/bugs` in turn, and sees it caught.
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

use self::catcher::Catcher;
use crate::root;

const BUGS: &str = "xtask/bugs";
const SCRATCH: &str = "target/plant";
const CLIENTS: [&str; 5] = ["go-clients", "java-client", "java-tools", "node-client", "python-client"];

/// With no names, plants every bug.
pub fn plant(names: &[String]) -> Result<()> {
    let names = if names.is_empty() { all_bugs()? } else { names.to_vec() };
    copy_sources()?;
    link_clients()?;
    let mut bugs = Vec::new();
    for name in names {
        apply(&name, &["--check"]).with_context(|| format!("bring {BUGS}/{name}.patch up to date"))?;
        let patch = fs::read_to_string(root().join(format!("{BUGS}/{name}.patch")))?;
        bugs.push((Catcher::named_in(&patch).with_context(|| format!("in {BUGS}/{name}.patch"))?, name));
    }
    for catcher in bugs.iter().flat_map(|(catchers, _)| catchers).collect::<BTreeSet<_>>() {
        let findings = catcher.hunt()?;
        ensure!(findings.is_empty(), "{catcher} fails with no bug planted:\n{}", findings.join("\n"));
    }

    let mut missed = Vec::new();
    for (catchers, name) in bugs {
        println!("{name}");
        let originals = files_changed_by(&name)?;
        apply(&name, &[])?;
        for catcher in catchers {
            let findings = catcher.hunt().with_context(|| format!("cannot try {name}"))?;
            findings.iter().for_each(|finding| println!("    {finding}"));
            if findings.is_empty() {
                println!("    MISSED by {catcher}");
                missed.push(format!("{catcher} missed {name}"));
            }
        }
        // Reversing the patch would put a deleted line back by its number, which may be out of date.
        originals.into_iter().try_for_each(|(file, bytes)| fs::write(file, bytes))?;
    }
    ensure!(missed.is_empty(), "{}", missed.join("; "));
    Ok(())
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

/// The tests on real processes look for Kafka's clients where `cargo xtask fetch` has put them.
fn link_clients() -> Result<()> {
    fs::create_dir_all(scratch().join("target"))?;
    for folder in CLIENTS.map(|name| Path::new("target").join(name)) {
        if !scratch().join(&folder).is_symlink() {
            symlink(root().join(&folder), scratch().join(&folder))?;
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

/// Each with what it holds now.
fn files_changed_by(name: &str) -> Result<Vec<(PathBuf, Vec<u8>)>> {
    let patch = fs::read_to_string(root().join(format!("{BUGS}/{name}.patch")))?;
    let files = patch.lines().filter_map(|line| Some(scratch().join(line.strip_prefix("+++ b/")?)));
    files.map(|file| Ok((file.clone(), fs::read(file)?))).collect()
}

/// The patches have no context lines, so they outlive changes nearby.
fn apply(name: &str, options: &[&str]) -> Result<String> {
    let mut apply = git(&["apply", "--unidiff-zero", "--directory", SCRATCH]);
    stdout_of(apply.args(options).arg(format!("{BUGS}/{name}.patch")))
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
