//! What points into the code from outside it, where no compiler would notice a move.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("..")
}

#[test]
fn the_guides_name_only_files_that_exist() {
    for guide in ["ARCHITECTURE.md", "CONTRIBUTING.md"] {
        let text = fs::read_to_string(root().join(guide)).unwrap();
        let quoted = text.split('`').skip(1).step_by(2);
        for path in quoted.filter(|it| it.contains('/') && !it.contains(char::is_whitespace)) {
            let exists =
                ["", "crates", "testing"].iter().any(|folder| root().join(folder).join(path).exists());
            assert!(exists, "{guide} names {path}");
        }
    }
}

#[test]
fn every_planted_bug_still_fits() {
    for patch in fs::read_dir(root().join("testing/planted")).unwrap().map(|file| file.unwrap().path()) {
        let mut apply = Command::new("git");
        apply.args(["apply", "--check", "--unidiff-zero"]).arg(&patch).current_dir(root());
        assert!(apply.status().unwrap().success(), "bring {} up to date", patch.display());
    }
}
