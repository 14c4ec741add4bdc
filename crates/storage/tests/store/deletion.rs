//! How old records are, and what a log does with the cutoffs that it is told.

use std::time::Duration;

use shoal_base::{LeaderEpoch, NewBatch, Retention};

use crate::rig::{P, Rig, keep_all};

const HOUR_MS: i64 = 3_600_000;
const NOW_MS: i64 = 1000 * HOUR_MS;

/// For how many minutes a record with this timestamp stays, under a retention of two hours.
fn minutes_kept(timestamp: i64, is_date_agreed: bool) -> u64 {
    let mut rig = Rig::new(Retention { delete: true, max_age: Some(Duration::from_hours(2)), ..keep_all() });
    (rig.now.unix_ms, rig.is_date_agreed) = (NOW_MS, is_date_agreed);
    rig.settle();
    rig.store.append(rig.now, P, NewBatch::wrap(b"record", 1, timestamp, None).place(0, LeaderEpoch(0)));
    rig.commit_all();
    let is_gone = |_: &u64| {
        rig.wait(60);
        rig.log().start() == 1
    };
    (1..1000).find(is_gone).expect("it goes in the end")
}

#[test]
fn age_goes_by_the_timestamp_within_bounds_that_go_by_the_arrival() {
    let hours_ahead = [-100, -1, 0, 1, 100];
    let kept =
        |is_date_agreed| hours_ahead.map(|hours| minutes_kept(NOW_MS + hours * HOUR_MS, is_date_agreed));
    assert_eq!(kept(true), [5, 60, 120, 180, 180]);
    assert_eq!(kept(false), [120, 120, 120, 180, 180]);
    assert_eq!(minutes_kept(-1, true), 120);
}

#[test]
fn records_without_a_timestamp_stay_their_time_beside_one_from_a_backfill() {
    let mut rig = Rig::new(Retention { delete: true, max_age: Some(Duration::from_hours(2)), ..keep_all() });
    rig.now.unix_ms = NOW_MS;
    rig.settle();
    for offset in 0..200 {
        let timestamp = if offset == 1 { NOW_MS - 100 * HOUR_MS } else { -1 };
        let batch = NewBatch::wrap(&[0; 100], 1, timestamp, None).place(offset, LeaderEpoch(0));
        rig.store.append(rig.now, P, batch);
        rig.settle();
    }
    rig.wait(60);
    let mut rig = rig.after_power_cut(0);
    rig.lead(P, Retention { delete: true, max_age: Some(Duration::from_hours(2)), ..keep_all() });
    rig.commit_all();
    rig.wait(110 * 60);
    assert_eq!(rig.log().start(), 0);
    rig.wait(20 * 60);
    assert_eq!(rig.log().start(), 200);
}

#[test]
fn a_log_that_does_not_lead_deletes_nothing_by_itself() {
    let (max_age, max_bytes) = (Some(Duration::from_secs(1)), Some(1));
    let mut rig = Rig::new(Retention { delete: true, max_age, max_bytes, ..keep_all() });
    rig.store.stop_leading(P);
    rig.fill(50);
    rig.commit_all();
    rig.wait(60);
    assert_eq!(rig.log().start(), 0);
}

#[test]
fn a_segment_that_lies_mostly_before_the_start_gives_its_room_back() {
    let mut rig = Rig::new(Retention { segment_bytes: 100_000, ..keep_all() });
    let batches = rig.fill(200);
    rig.wait(10);
    let on_disk = |rig: &Rig| rig.segment_files().iter().map(|(_, size)| size).sum::<u64>();
    let before = on_disk(&rig);
    rig.store.raise_start(P, 180);
    rig.wait(10);
    assert!(on_disk(&rig) < before / 5, "{} of {before} bytes are left", on_disk(&rig));
    assert_eq!(rig.after_power_cut(0).read_all(P), batches[180..]);
}

/// A log with a retention of 100 minutes, which is sent batches with these ages at once.
fn copy_of(minutes_old: impl Iterator<Item = i64>) -> Rig {
    let (max_age, segment_age) = (Some(Duration::from_mins(100)), Duration::from_mins(5));
    let mut rig = Rig::new(Retention { max_age, segment_age, ..Retention::default() });
    rig.now.unix_ms = NOW_MS;
    rig.settle();
    for (offset, minutes) in (0..).zip(minutes_old) {
        let batch = NewBatch::wrap(&[0; 100], 1, NOW_MS - minutes * 60_000, None);
        rig.store.append(rig.now, P, batch.place(offset, LeaderEpoch(0)));
        rig.settle();
    }
    rig.commit_all();
    rig
}

#[test]
fn a_copy_that_was_sent_its_whole_log_at_once_lets_the_old_records_go_in_time() {
    let mut rig = copy_of((0..100).rev());
    rig.wait(60 * 60);
    assert!((50..=61).contains(&rig.log().start()), "the log starts at {}", rig.log().start());
}

#[test]
fn timestamps_that_are_far_apart_make_few_segments() {
    let rising = (-1000..1000).rev().map(|it| it * 7);
    let rig = copy_of(rising.chain([99, 0].into_iter().cycle().take(500)));
    assert!(rig.segment_files().len() <= 12);
}
