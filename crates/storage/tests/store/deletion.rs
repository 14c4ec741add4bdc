//! How old records are, and what a log does with the cutoffs that it is told.

use std::time::Duration;

use shoal_base::{LeaderEpoch, NewBatch, Retention};

use crate::rig::{P, Rig, keep_all};

const HOUR_MS: i64 = 3_600_000;
const GRACE: Option<Duration> = Some(Duration::from_mins(5));
const NOW_MS: i64 = 1000 * HOUR_MS;

/// For how many minutes a record with this timestamp stays, under a retention of two hours.
fn minutes_kept(timestamp: i64, is_date_agreed: bool, grace: Option<Duration>) -> u64 {
    let mut rig =
        Rig::new(Retention { delete: true, grace, max_age: Some(Duration::from_hours(2)), ..keep_all() });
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

fn minutes_kept_by_timestamp(is_date_agreed: bool, grace: Option<Duration>) -> [u64; 5] {
    let hours_ahead = [-100, -1, 0, 1, 100];
    hours_ahead.map(|hours| minutes_kept(NOW_MS + hours * HOUR_MS, is_date_agreed, grace))
}

#[test]
fn no_timestamp_shortens_a_records_stay() {
    assert_eq!(minutes_kept_by_timestamp(true, Retention::default().grace), [120, 120, 120, 180, 180]);
}

#[test]
fn with_a_grace_age_goes_by_the_timestamp_within_bounds_that_go_by_the_arrival() {
    assert_eq!(minutes_kept_by_timestamp(true, GRACE), [5, 60, 120, 180, 180]);
    assert_eq!(minutes_kept_by_timestamp(false, GRACE), [120, 120, 120, 180, 180]);
    assert_eq!(minutes_kept(-1, true, GRACE), 120);
}

#[test]
fn records_without_a_timestamp_stay_their_time_beside_one_from_a_backfill() {
    let mut rig = Rig::new(Retention {
        delete: true,
        grace: GRACE,
        max_age: Some(Duration::from_hours(2)),
        ..keep_all()
    });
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
    rig.lead(
        P,
        Retention { delete: true, grace: GRACE, max_age: Some(Duration::from_hours(2)), ..keep_all() },
    );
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

fn log_of_100_minutes(unix_ms: i64) -> Rig {
    let (max_age, segment_age) = (Some(Duration::from_mins(100)), Duration::from_mins(5));
    let mut rig = Rig::new(Retention { max_age, segment_age, ..Retention::default() });
    rig.now.unix_ms = unix_ms;
    rig.settle();
    rig
}

/// Each batch is large enough to be flushed at once.
fn write_for(rig: &mut Rig, minutes: i64) {
    for _ in 0..minutes {
        rig.wait(60);
        let batch = NewBatch::wrap(&[0; 20_000], 1, rig.now.unix_ms, None);
        rig.store.append(rig.now, P, batch.place(rig.log().end(), LeaderEpoch(0)));
        rig.commit_all();
    }
}

/// On a store that has only just been made.
fn copy_of(source: &mut Rig) -> Rig {
    let mut copy = log_of_100_minutes(source.now.unix_ms);
    for batch in source.read_all(P) {
        let (header, time) = (batch.header(), source.store.timekeeper().time(source.now));
        let ages = source.log().ages_to_copy(header.base_offset(), header.end_offset(), time);
        copy.store.learn_ages(copy.now, P, &ages);
        copy.store.append(copy.now, P, batch);
        copy.settle();
    }
    copy.commit_all();
    copy
}

#[test]
fn a_copy_that_was_sent_its_whole_log_at_once_lets_the_old_records_go_in_time() {
    let mut source = log_of_100_minutes(NOW_MS);
    write_for(&mut source, 100);
    let mut rig = copy_of(&mut source);
    rig.wait(60 * 60);
    assert!((50..=61).contains(&rig.log().start()), "the log starts at {}", rig.log().start());
}

#[test]
fn so_does_one_that_is_moved_more_often_than_its_segments_close() {
    let mut rig = log_of_100_minutes(NOW_MS);
    for _ in 0..30 {
        write_for(&mut rig, 4);
        rig = copy_of(&mut rig);
    }
    let first = rig.read_all(P)[0].header().base_offset();
    assert!((15..=20).contains(&first), "the first record is at {first}");
}

#[test]
fn timestamps_that_are_far_apart_make_few_segments() {
    let rising = (-1000..1000).rev().map(|it| it * 7);
    let mut rig = log_of_100_minutes(NOW_MS);
    for (offset, minutes) in (0..).zip(rising.chain([99, 0].into_iter().cycle().take(500))) {
        let batch = NewBatch::wrap(&[0; 100], 1, NOW_MS - minutes * 60_000, None);
        rig.store.append(rig.now, P, batch.place(offset, LeaderEpoch(0)));
        rig.settle();
    }
    assert!(rig.segment_files().len() <= 12);
}

#[test]
fn a_log_forgets_no_epoch_entry_whose_records_are_in_the_object_store() {
    let mut rig = Rig::new(keep_all());
    for epoch in 0..1100 {
        let batch = NewBatch::wrap(b"record", 1, 0, None).place(epoch.into(), LeaderEpoch(epoch));
        rig.store.append(rig.now, P, batch);
    }
    rig.commit_all();
    rig.store.set_remote(P, Some(0..1100));
    rig.store.raise_start(P, 1090);
    rig.store.forget_old_epoch_entries(P, || true);
    rig.store.append(rig.now, P, NewBatch::wrap(b"record", 1, 0, None).place(1100, LeaderEpoch(1099)));
    rig.settle();
    let restarted = rig.after_power_cut(0);
    assert!(restarted.log().start() == 1090 && restarted.log().epoch_entry_at(0).is_some());
    assert_eq!(rig.log().epoch_at(0), Some(LeaderEpoch(0)));

    rig.store.set_remote(P, Some(1090..1100));
    rig.store.raise_start(P, 1100);
    rig.store.forget_old_epoch_entries(P, || true);
    assert_eq!(rig.log().epoch_entry_at(0), None);
}

/// `journal/bugs/quiet-topic-outstays-segment-ms.md`
#[test]
fn a_tail_that_is_flushed_late_is_divided_by_the_segments_age() {
    let (max_age, segment_age) = (Some(Duration::from_secs(60)), Duration::from_secs(1));
    let mut rig = Rig::new(Retention { delete: true, max_age, segment_age, ..keep_all() });
    rig.fill(1);
    rig.wait(50);
    rig.fill(100);
    rig.commit_all();
    rig.wait(13);
    assert_eq!(rig.log().start(), 1);
}

/// Metadata that has gone back shows an empty tier too, and the store may then hold what the log has let go.
#[test]
fn a_log_is_newly_tiered_across_restarts_until_its_tier_has_met_it() {
    for (has_met, batches) in [(false, 1), (false, 100), (true, 1), (true, 100)] {
        let mut rig = Rig::new(keep_all());
        rig.store.set_version(shoal_base::Version::V11);
        rig.fill(5);
        rig.commit_all();
        rig.store.raise_start(P, 3);
        for remote in [None, Some(0..0), Some(if has_met { 0..5 } else { 0..0 })] {
            rig.store.set_remote(P, remote);
        }
        rig.fill(batches);
        let mut rig = rig.after_power_cut(0);
        rig.store.set_remote(P, Some(0..0));
        assert_eq!(rig.log().is_newly_tiered(), !has_met);
    }
}
