//! The crates depend on each other only as the table in ARCHITECTURE.md says.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("..")
}

/// Each crate's row of the table, counted from the top.
fn rows() -> BTreeMap<String, usize> {
    let text = fs::read_to_string(root().join("ARCHITECTURE.md")).unwrap();
    let cells = text.lines().filter(|line| line.starts_with("| `")).filter_map(|line| line.split('|').nth(1));
    let names = |(row, cell): (usize, &str)| -> Vec<_> {
        cell.split('`').skip(1).step_by(2).map(|name| (name.to_owned(), row)).collect()
    };
    cells.enumerate().flat_map(names).collect()
}

/// The folder of every crate, whether it ships or tests.
fn folders() -> BTreeMap<String, PathBuf> {
    let entries = ["crates", "testing"].into_iter().flat_map(|top| fs::read_dir(root().join(top)).unwrap());
    let named = entries.map(Result::unwrap).map(|it| (it.file_name().into_string().unwrap(), it.path()));
    named.filter(|(_, folder)| folder.join("Cargo.toml").exists()).collect()
}

/// Tests may use anything, so their dependencies are left out.
fn dependencies(name: &str) -> Vec<String> {
    let manifest = fs::read_to_string(folders()[name].join("Cargo.toml")).unwrap();
    let section = manifest.lines().skip_while(|line| *line != "[dependencies]").skip(1);
    let lines = section.take_while(|line| !line.starts_with('['));
    lines.filter_map(|line| Some(line.split(['.', ' ']).next()?.to_owned())).collect()
}

#[test]
fn the_table_names_every_crate() {
    assert_eq!(Vec::from_iter(folders().into_keys()), Vec::from_iter(rows().into_keys()));
}

#[test]
fn a_crate_uses_only_the_rows_below_it() {
    let rows = rows();
    for (name, row) in &rows {
        for used in dependencies(name).iter().filter_map(|used| used.strip_prefix("shoal-")) {
            assert!(rows[used] > *row, "{name} uses {used}, which is not below it");
        }
    }
}

#[test]
fn nothing_that_a_node_is_made_of_uses_a_runtime_or_the_systems_randomness() {
    let mut parts = vec!["node".to_owned()];
    while let Some(name) = parts.pop() {
        for used in dependencies(&name) {
            assert!(
                !["mio", "tokio", "rayon", "socket2", "getrandom"].contains(&&*used),
                "{name} uses {used}"
            );
            parts.extend(used.strip_prefix("shoal-").map(str::to_owned));
        }
    }
}
