//! Holds the lists of bugs, and their tests, to the bugs' entries.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::process::Command;

use super::{Bug, Owner, UNSHOWN, pages, read_all};
use crate::{output, root};

fn failing_cases() -> BTreeSet<String> {
    cases_in(&["--failing"])
}

fn cases_in(filters: &[&str]) -> BTreeSet<String> {
    let mut list = Command::new(root().join("lab/cases/cases"));
    output(list.arg("--list").args(filters)).unwrap().lines().map(String::from).collect()
}

/// The file and the name of each function whose last attribute begins so.
fn functions_with(attribute: &str) -> Vec<(String, String)> {
    let mut grep = Command::new("git");
    grep.args(["grep", "-z", "-A1", &format!(r"^ *#\[{attribute}"), "--", "*.rs"]).current_dir(root());
    let function = |line: &str| {
        let (file, line) = line.split_once('\0')?;
        let name = line.trim().trim_start_matches("async ").strip_prefix("fn ")?.split_once('(')?.0;
        Some((file.to_owned(), name.to_owned()))
    };
    output(&mut grep).unwrap().lines().filter_map(function).collect()
}

fn rust_tests() -> Vec<(String, String)> {
    ["test]", "tokio::test"].map(functions_with).concat()
}

fn panicking_tests() -> BTreeSet<String> {
    functions_with("should_panic(expected").into_iter().map(|(_, name)| name).collect()
}

#[test]
fn every_open_bug_has_its_lines() {
    for (path, text) in pages(&read_all().unwrap()).unwrap() {
        assert!(
            fs::read_to_string(&path).unwrap() == text,
            "{path:?} is out of date: run `cargo xtask bugs`"
        );
    }
}

#[test]
fn every_open_bug_has_a_test_that_is_expected_to_fail() {
    let expected = &failing_cases() | &panicking_tests();
    let mut wrong = Vec::new();
    for bug in read_all().unwrap() {
        let Some(left) = bug.left.filter(|left| left.owner != Owner::Nobody) else { continue };
        if left.tests.is_empty() != (bug.status == UNSHOWN) {
            wrong.push(format!("{} needs either `**Test:**` or the status `{UNSHOWN}`", bug.name));
        }
        let passing = left.tests.iter().filter(|test| !expected.contains(*test));
        wrong.extend(passing.map(|test| format!("{} names {test}, which is not expected to fail", bug.name)));
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
}

#[test]
fn every_fault_of_a_client_has_a_remedy_and_a_twin_on_kafka() {
    let cases = cases_in(&[]);
    let is_unproven = |bug: &Bug| {
        let left = bug.left.as_ref().filter(|left| left.owner == Owner::Client);
        left.is_some_and(|left| left.grounds.is_empty() || !left.twins.iter().any(|it| cases.contains(it)))
    };
    let unproven = Vec::from_iter(read_all().unwrap().into_iter().filter(is_unproven).map(|bug| bug.name));
    assert!(unproven.is_empty(), "these need `**Remedy:**`, and a case after `**On Kafka:**`: {unproven:#?}");
}

#[test]
fn every_limit_has_its_two_histories_and_a_test_of_what_happens() {
    let mut holding = &cases_in(&[]) - &failing_cases();
    holding.extend(rust_tests().into_iter().map(|(_, name)| name));
    let holding = &holding - &panicking_tests();
    let is_unproven = |bug: &Bug| {
        bug.left.as_ref().filter(|left| left.owner == Owner::Nobody).is_some_and(|left| {
            let is_tested = !left.tests.is_empty() && left.tests.iter().all(|it| holding.contains(it));
            left.grounds.is_empty() || !is_tested
        })
    };
    let unproven = Vec::from_iter(read_all().unwrap().into_iter().filter(is_unproven).map(|bug| bug.name));
    assert!(unproven.is_empty(), "these need `**Two histories:**`, and tests that hold: {unproven:#?}");
}

#[test]
fn every_case_that_is_expected_to_fail_has_an_open_bug() {
    let named = read_all().unwrap().into_iter().filter_map(|bug| bug.left).flat_map(|left| left.tests);
    let unlisted = &failing_cases() - &BTreeSet::from_iter(named);
    assert!(unlisted.is_empty(), "no open bug names {unlisted:?} after `**Test:**`");
}

#[test]
fn every_fixed_loss_or_wrong_answer_has_a_test_that_ci_runs() {
    let (cases, tests) = (&cases_in(&["--ci"]) - &failing_cases(), rust_tests());
    let is_run = |words: &str| {
        let wanted = words.rsplit("::").next().unwrap();
        let is_meant = |(file, name): &(String, String)| match wanted.strip_suffix('…') {
            Some(beginning) => beginning.contains('_') && name.starts_with(beginning),
            None => name == wanted || file.contains("/tests") && Path::new(file).ends_with(words),
        };
        cases.contains(words) || !words.is_empty() && tests.iter().any(is_meant)
    };
    let has_none = |name: &String| {
        let entry = fs::read_to_string(root().join(format!("journal/bugs/{name}.md"))).unwrap();
        !is_run(name) && !entry.split('`').skip(1).step_by(2).any(is_run)
    };
    let fixed =
        read_all().unwrap().into_iter().filter(|bug| bug.status.ends_with("fixed") && bug.kind <= "B");
    let untested = Vec::from_iter(fixed.map(|bug| bug.name).filter(has_none));
    assert!(untested.is_empty(), "name a Rust test in each entry, or mark its case `ci=True`: {untested:#?}");
}
