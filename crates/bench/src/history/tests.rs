//! Histories written as text, one character an offset.
//!
//! One producer has sent `a` to `e`. `z` was never sent, `!` is corrupt, and `.` is an offset left out.

use super::Violation::*;
use super::*;

fn records(text: &str) -> impl Iterator<Item = (Offset, RecordId)> {
    let id = |letter| match letter {
        b'!' => RecordId::CORRUPT,
        _ => RecordId { producer: 0, number: u32::from(letter - b'a') },
    };
    (0..)
        .zip(text.bytes())
        .filter(|&(_, letter)| letter != b'.')
        .map(move |(offset, letter)| (offset, id(letter)))
}

/// Each of `passes` starts again at offset 0.
fn reading(passes: &str) -> Reading {
    let mut reading = Reading::default();
    for (offset, id) in passes.split(' ').flat_map(records) {
        reading.push(offset, id);
    }
    reading
}

fn check(acknowledged: &str, tail: &str, log: &str) -> Vec<(Violation, u64)> {
    let mut ledger = Ledger::new(1);
    ledger.sent(RecordId { producer: 0, number: 0 }, 5);
    for (offset, id) in acknowledged.split(' ').flat_map(records) {
        ledger.acknowledged(offset, id, 1);
    }
    ledger.check(&reading(tail), &reading(log)).iter().map(|(&kind, finding)| (kind, finding.count)).collect()
}

#[test]
fn unanswered_writes_may_be_present_or_absent_and_answers_may_repeat() {
    assert_eq!(check("a.d a", "ab a", "abd"), []);
}

#[test]
fn finds_acknowledged_records_that_are_lost() {
    assert_eq!(check("abc", "", "a"), [(Lost, 2)]);
}

#[test]
fn finds_an_acknowledged_record_that_moved() {
    assert_eq!(check("ac", "", "abc"), [(Lost, 1)]);
}

#[test]
fn finds_a_lost_record_in_the_middle_of_a_batch() {
    let (mut ledger, first) = (Ledger::new(1), RecordId { producer: 0, number: 0 });
    ledger.sent(first, 5);
    ledger.acknowledged(0, first, 4);
    let found = ledger.check(&reading(""), &reading("abd"));
    assert!(matches!(found.iter().collect::<Vec<_>>()[..], [(Lost, Finding { count: 2, .. })]));
}

#[test]
fn finds_an_offset_acknowledged_twice() {
    assert_eq!(check("ab .c", "", "ac"), [(Lost, 1), (AcknowledgedTwice, 1)]);
}

#[test]
fn finds_gaps_and_still_knows_the_offsets_after_them() {
    assert_eq!(check(".a..bc", "", ".a..bc"), [(Gap, 2)]);
    assert_eq!(check("ab", "", "a.b"), [(Lost, 1), (Gap, 1)]);
    assert_eq!(check("", "a.c", "abc"), [(Gap, 1)]);
}

#[test]
fn finds_a_record_that_changed_or_vanished_after_it_was_read() {
    assert_eq!(check("", "ab", "ac"), [(Changed, 1)]);
    assert_eq!(check("", "ab", "a"), [(Changed, 1)]);
    assert_eq!(check("", "ab ac", "ab"), [(Changed, 1)]);
}

#[test]
fn a_log_that_was_read_in_part_is_checked_that_far_and_never_passes() {
    let mut ledger = Ledger::new(1);
    ledger.sent(RecordId { producer: 0, number: 0 }, 5);
    records("abcd").for_each(|(offset, id)| ledger.acknowledged(offset, id, 1));
    let check = |log| {
        let found = ledger.check_start(&reading("abcd"), &reading(log));
        found.iter().map(|(&kind, finding)| (kind, finding.count)).collect::<Vec<_>>()
    };
    assert_eq!(check("ab"), [(Unreadable, 1)]);
    assert_eq!(check("ac"), [(Lost, 1), (Changed, 1), (Unreadable, 1)]);
}

#[test]
fn finds_a_duplicate() {
    assert_eq!(check("ab", "", "abbca"), [(Duplicate, 2)]);
}

#[test]
fn finds_a_reordering() {
    assert_eq!(check("", "", "acb"), [(Reordered, 1)]);
}

#[test]
fn finds_a_corrupt_record() {
    assert_eq!(check("", "", "a!c"), [(Corrupt, 1)]);
}

#[test]
fn finds_a_record_that_was_never_sent() {
    assert_eq!(check("", "", "azb"), [(NeverSent, 1)]);
}
