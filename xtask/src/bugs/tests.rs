//! Holds the lists of bugs, and the tests that are expected to fail, to the bugs' entries.

use std::collections::BTreeSet;
use std::fs;
use std::process::Command;

use super::{UNSHOWN, pages, read_all};
use crate::{output, root};

fn failing_cases() -> BTreeSet<String> {
    let list = fs::read_to_string(root().join("lab/cases/known-failures.txt")).unwrap();
    let names = list.lines().filter_map(|line| line.split([' ', ':', '#']).next());
    names.filter(|name| !name.is_empty()).map(String::from).collect()
}

fn panicking_tests() -> BTreeSet<String> {
    let mut grep = Command::new("git");
    grep.args(["grep", "-h", "-A1", r"^ *#\[should_panic(expected", "--", "*.rs"]).current_dir(root());
    let name = |line: &str| Some(line.trim().strip_prefix("fn ")?.split_once('(')?.0.to_owned());
    output(&mut grep).unwrap().lines().filter_map(name).collect()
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
        let Some(left) = bug.left else { continue };
        if left.tests.is_empty() != (bug.status == UNSHOWN) {
            wrong.push(format!("{} needs either `**Test:**` or the status `{UNSHOWN}`", bug.name));
        }
        let passing = left.tests.iter().filter(|test| !expected.contains(*test));
        wrong.extend(passing.map(|test| format!("{} names {test}, which is not expected to fail", bug.name)));
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
}

#[test]
fn every_case_that_is_expected_to_fail_has_an_open_bug() {
    let named = read_all().unwrap().into_iter().filter_map(|bug| bug.left).flat_map(|left| left.tests);
    let unlisted = &failing_cases() - &BTreeSet::from_iter(named);
    assert!(unlisted.is_empty(), "no open bug names {unlisted:?} after `**Test:**`");
}
