//! The licences of the libraries in the binary: checks that all may be shipped, and gathers their texts.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use spdx::{Expression, ParseMode};

use crate::{cargo, output};

/// MPL-2.0 binds only a library's own files, which Shoal does not change.
const ACCEPTED: &[&str] =
    &["Apache-2.0", "BSD-2-Clause", "BSD-3-Clause", "ISC", "MIT", "MPL-2.0", "Unicode-3.0", "Zlib"];

const PREFACE: &str = "\
Shoal's binary contains the libraries below, unchanged. The source of each is on crates.io, under its name and version.
It also contains Rust's standard library (MIT OR Apache-2.0), and is linked statically with the GNU C Library
(LGPL-2.1-or-later, https://www.gnu.org/software/libc/). To link it with another, run `cargo xtask package` in Shoal's source.
";

/// Fails if any library has no accepted licence.
pub fn notices() -> Result<String> {
    let tree =
        output(&mut cargo("tree --locked --package shoal --edges normal,no-proc-macro --prefix none"))?;
    let linked = BTreeSet::from_iter(tree.lines());
    let metadata = output(&mut cargo("metadata --locked --format-version 1 --filter-platform host-tuple"))?;
    let (metadata, mut text): (Value, _) = (serde_json::from_str(&metadata)?, PREFACE.to_owned());
    for package in metadata["packages"].as_array().context("cargo lists no packages")? {
        let field = |name: &str| package[name].as_str().unwrap_or("unknown");
        // Our own crates are listed with their paths, and so match nothing.
        let name = format!("{} v{}", field("name"), field("version"));
        if linked.contains(name.as_str()) {
            ensure!(
                is_accepted(field("license")),
                "the licence of {name} is not accepted: {}",
                field("license")
            );
            text += &format!("\n======== {name}: {}\n", field("license"));
            text += &texts_beside(Path::new(field("manifest_path")))?;
        }
    }
    Ok(text)
}

fn is_accepted(licence: &str) -> bool {
    Expression::parse_mode(licence, ParseMode::LAX).is_ok_and(|terms| {
        terms.evaluate(|term| term.license.id().is_some_and(|id| ACCEPTED.contains(&id.name)))
    })
}

/// With those of the C libraries that a crate bundles.
fn texts_beside(file: &Path) -> Result<String> {
    let (mut text, mut paths) = (String::new(), BTreeSet::from([file.with_file_name("")]));
    while let Some(path) = paths.pop_first() {
        let name = path.file_name().unwrap_or_default().to_string_lossy().to_uppercase();
        if path.is_dir() {
            for entry in fs::read_dir(&path)? {
                paths.insert(entry?.path());
            }
        } else if ["LICEN", "COPYING", "NOTICE"].iter().any(|start| name.starts_with(start)) {
            text += &format!("\n{}", String::from_utf8_lossy(&fs::read(&path)?));
        }
    }
    Ok(text)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_library_in_the_binary_may_be_shipped() {
        let notices = notices().unwrap();
        assert!(notices.contains("======== postcard v") && notices.contains("Permission is hereby granted"));
    }

    #[test]
    fn a_choice_needs_one_accepted_licence_and_a_conjunction_all() {
        let licences = ["MIT/GPL-3.0", "MIT AND GPL-3.0", "(MIT OR GPL-3.0) AND ISC", "unknown"];
        assert_eq!(licences.map(is_accepted), [true, false, true, false]);
    }
}
