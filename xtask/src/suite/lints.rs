//! Format, lints and types.

use std::fs::{self, File};
use std::io::Read;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;

use super::all;
use crate::{cargo, root, run, tools};

/// Python in these folders is tests, which need no type annotations.
const TESTS: [&str; 2] = ["lab/cases", "crates"];
const NOT_SOURCE: [&str; 2] = [".git", "node_modules"];

/// Clippy gets a folder of its own, since it would otherwise wait for the build's lock.
pub fn rust() -> Result<()> {
    run(&mut cargo("fmt --all --check"))?;
    run(&mut cargo(
        "clippy --quiet --workspace --all-targets --locked --target-dir target/clippy -- --deny warnings",
    ))
}

pub fn python() -> Result<()> {
    let (linters, older) =
        (tools::fetch_python_linters()?, fs::read_to_string(root().join("xtask/older-python.txt"))?);
    let mut files = python_under(Path::new(""))?;
    files.retain(|file| !older.lines().any(|line| file == line));
    let lint = |line: &str, files: &[PathBuf]| {
        let mut linter = Command::new("python3");
        linter.arg("-m").args(line.split(' ')).args(files).env("PYTHONPATH", &linters).current_dir(root());
        if files.is_empty() { Ok(()) } else { run(&mut linter) }
    };
    let (lints, format) = (lint("ruff check", &files), lint("ruff format --check", &files));
    files.retain(|file| !TESTS.iter().any(|folder| file.starts_with(folder)));
    all([lints, format, lint("mypy", &files)])
}

fn python_under(folder: &Path) -> Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(root().join(folder))? {
        let entry = entry?;
        let (path, kind) = (folder.join(entry.file_name()), entry.file_type()?);
        if kind.is_dir() && path != Path::new("target") && !NOT_SOURCE.iter().any(|name| path.ends_with(name))
        {
            files.extend(python_under(&path)?);
        } else if kind.is_file() && is_python(&entry.path())? {
            files.push(path);
        }
    }
    Ok(files)
}

fn is_python(file: &Path) -> Result<bool> {
    const SHEBANG: &[u8] = b"#!/usr/bin/env python";
    let mut start = Vec::new();
    File::open(file)?.take(SHEBANG.len() as u64).read_to_end(&mut start)?;
    Ok(start == SHEBANG || file.extension().is_some_and(|it| it == "py"))
}
