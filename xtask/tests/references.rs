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
        let text = fs::read_to_string(&patch).unwrap();
        let only_adds = text.lines().any(|line| line.starts_with("@@ -") && line.contains(",0 +"));
        assert!(!only_adds, "a hunk of {} fits anywhere, so let it replace a line", patch.display());
    }
}

/// The anchor that a heading gets in a rendered page.
fn anchor(heading: &str) -> String {
    let kept =
        heading.trim_start_matches('#').trim().chars().filter(|c| c.is_alphanumeric() || " -_".contains(*c));
    String::from_iter(kept).to_lowercase().replace(' ', "-")
}

fn pages() -> Vec<PathBuf> {
    let listed =
        Command::new("git").args(["ls-files", "*.md", ":!journal"]).current_dir(root()).output().unwrap();
    String::from_utf8(listed.stdout).unwrap().lines().map(|page| root().join(page)).collect()
}

#[test]
fn every_link_leads_to_a_file_and_a_heading_that_exist() {
    let mut broken = Vec::new();
    for page in pages() {
        let text = fs::read_to_string(&page).unwrap();
        let links = text.split("](").skip(1).filter_map(|rest| Some(rest.split_once(')')?.0));
        for link in links.filter(|link| !link.contains("://")) {
            let (file, fragment) = link.split_once('#').unwrap_or((link, ""));
            let target = if file.is_empty() { page.clone() } else { page.with_file_name(file) };
            let has_heading = || {
                let text = fs::read_to_string(&target).unwrap();
                text.lines().any(|line| line.starts_with('#') && anchor(line) == fragment)
            };
            if !(target.exists() && (fragment.is_empty() || has_heading())) {
                broken.push(format!("{}: {link}", page.strip_prefix(root()).unwrap().display()));
            }
        }
    }
    assert!(broken.is_empty(), "{broken:#?}");
}

#[test]
fn the_manuals_index_names_every_page() {
    let index = fs::read_to_string(root().join("docs/README.md")).unwrap();
    for page in pages() {
        if let Ok(name) = page.strip_prefix(root().join("docs")) {
            assert!(name == "README.md" || index.contains(&format!("]({})", name.display())), "{name:?}");
        }
    }
}

#[test]
fn the_manual_stays_short() {
    let manual = pages().into_iter().filter(|page| page.starts_with(root().join("docs")));
    let words: usize = manual.map(|page| fs::read_to_string(page).unwrap().split_whitespace().count()).sum();
    assert!(words <= 55_000, "the manual has {words} words: shorten it, or move history to the journal");
}

#[test]
fn the_promises_name_only_cases_that_exist() {
    let listed = Command::new(root().join("lab/cases/cases")).arg("--list").output().unwrap();
    let cases = String::from_utf8(listed.stdout).unwrap();
    let promises = fs::read_to_string(root().join("lab/promises.md")).unwrap();
    let lists = promises.split(" case: ").skip(1).filter_map(|rest| rest.split([';', '|']).next());
    for case in lists.flat_map(|list| list.split([' ', ','])).filter(|word| word.contains('-')) {
        assert!(cases.lines().any(|it| it == case), "no case is {case}");
    }
}

#[test]
fn every_promise_has_one_row_and_a_verdict() {
    let page = fs::read_to_string(root().join("lab/promises.md")).unwrap();
    let (tables, _) = page.split_once("\n## Narrowed for safety").unwrap();
    let mut seen = std::collections::BTreeSet::new();
    for row in tables.lines().filter_map(|line| line.strip_prefix("| ")?.strip_suffix(" |")) {
        let (id, verdict) = (row.split(' ').next().unwrap(), row.rsplit(" | ").next().unwrap());
        if id.strip_prefix(char::is_uppercase).is_some_and(|it| it.parse::<u8>().is_ok()) {
            assert!(seen.insert(id), "{id} has two rows");
            let verdicts = ["**Broken**", "Held", "Fixed since", "Not judged"];
            assert!(verdicts.iter().any(|it| verdict.starts_with(it)), "{id} has no verdict");
        }
    }
    assert!(seen.len() >= 343, "no promise may be dropped");
}

#[test]
fn the_counterparts_of_kafkas_names_exist() {
    let read = |page: &str| fs::read_to_string(root().join("docs").join(page)).unwrap();
    let reference =
        ["commands", "settings", "metrics"].map(|it| read(&format!("reference/{it}.md"))).concat();
    let page = read("reference/kafka-names.md");
    let (_, tables) = page.split_once("## Broker configs").unwrap();
    let ours = tables.lines().filter_map(|row| row.strip_prefix("| ")?.split(" | ").nth(1));
    for name in ours.flat_map(|cell| cell.split('`').skip(1).step_by(2)) {
        assert!(reference.contains(name), "Shoal has no {name}");
    }
}
