//! Large batches are written once, into files that logs share, and the room still comes back.

use std::time::Duration;

use shoal_base::{Batch, LeaderEpoch, NewBatch, Offset, PartitionId, Retention};
use shoal_storage::{Limits, Notice};

use crate::rig::{LANES, P, Rig, keep_all, partition};

const OTHER: PartitionId = partition(1);
const SIZE: u64 = 4000;

fn append(rig: &mut Rig, id: PartitionId) -> Batch {
    let offset = rig.store.log(id).unwrap().end();
    let records: Vec<u8> = (0..SIZE).map(|at| (at / 7 + offset as u64) as u8).collect();
    let batch = NewBatch::wrap(&records, 1, 0, None).place(offset, LeaderEpoch(0));
    rig.store.append(rig.now, id, batch.clone());
    rig.store.commit(id, Offset::MAX);
    rig.settle();
    batch
}

/// Twenty batches of `P`, each followed by four of `OTHER`.
fn interleaved() -> (Rig, Vec<Batch>) {
    interleaved_in_segments_of(5 * SIZE)
}

fn interleaved_in_segments_of(segment_bytes: u64) -> (Rig, Vec<Batch>) {
    let retention = Retention { segment_bytes, ..keep_all() };
    let mut rig = Rig::new(retention);
    rig.lead(OTHER, retention);
    let mut batches = Vec::new();
    for _ in 0..20 {
        batches.push(append(&mut rig, P));
        (0..4).for_each(|_| drop(append(&mut rig, OTHER)));
    }
    rig.wait(5);
    (rig, batches)
}

fn shared_files(rig: &Rig) -> Vec<(String, u64)> {
    rig.disk.files().into_iter().filter(|(name, _)| name.starts_with("journal-shared")).collect()
}

fn size(files: Vec<(String, u64)>) -> u64 {
    files.iter().map(|(_, size)| size).sum()
}

#[test]
fn large_batches_are_not_copied_to_segments() {
    let (rig, batches) = interleaved();
    assert!(size(rig.segment_files()) < 15 * SIZE);
    let mut after = rig.after_power_cut(0);
    assert_eq!(after.read_all(P), batches);
    assert!(after.log().bytes() >= 20 * SIZE);
}

#[test]
fn shared_files_go_with_their_last_user_even_from_a_full_disk() {
    let (mut rig, _) = interleaved();
    rig.disk.fill_despite_reserve(0);
    rig.store.remove(P);
    rig.store.raise_start(OTHER, Offset::MAX);
    rig.wait(10);
    assert_eq!(shared_files(&rig).len(), 1);
}

#[test]
fn what_outlives_its_neighbours_is_copied_out_though_power_fails_at_any_disk_call() {
    for call in 0.. {
        let (mut rig, batches) = interleaved();
        rig.store.remove(OTHER);
        rig.settle();
        let failing = rig.disk.calls() + call;
        rig.disk.fail_calls(failing..u64::MAX);
        rig.wait(10);
        let finished = rig.disk.calls() <= failing;
        rig.disk.fail_calls(0..0);

        let mut after = rig.after_power_cut(call);
        assert_eq!(after.read_all(P), batches);
        after.wait(10);
        assert_eq!(after.after_power_cut(call).read_all(P), batches);
        assert!(size(shared_files(&after)) <= 25 * SIZE);
        if finished {
            break;
        }
    }
}

#[test]
fn a_damaged_log_keeps_only_its_own_shared_files() {
    const SOUND: PartitionId = partition(2);
    let retention = Retention { segment_bytes: 5 * SIZE, ..keep_all() };
    let mut rig = Rig::new(retention);
    [OTHER, SOUND].into_iter().for_each(|id| rig.lead(id, retention));
    for (id, batches) in [(P, 6), (SOUND, 20)] {
        for _ in 0..batches {
            append(&mut rig, id);
            (0..4).for_each(|_| drop(append(&mut rig, OTHER)));
        }
        rig.wait(5);
    }
    let mut rig = rig.after_power_cut(0);
    [P, SOUND].into_iter().for_each(|id| rig.lead(id, retention));
    rig.disk.flip_bit("journal-shared-1", 2000 * 8);
    rig.read_all(P);
    assert!(rig.log().is_damaged());
    rig.store.remove(OTHER);
    rig.wait(60);
    let left = size(shared_files(&rig));
    assert!(left <= 60 * SIZE, "{left} bytes of shared files are left");
    assert_eq!(rig.read_all(SOUND).len(), 20);
}

#[test]
fn damage_to_a_pointer_or_to_what_it_leads_to_is_found_by_reading() {
    let (rig, batches) = interleaved();
    let (segment, size) = rig.segment_files().remove(0);
    let in_pointers = (size - 77..size).map(|at| (segment.clone(), at));
    for (name, at) in in_pointers.chain([("journal-shared-1".to_owned(), 2000)]) {
        let mut rig = rig.after_power_cut(0);
        rig.disk.flip_bit(&name, at * 8 + at % 8);
        let read = rig.read_all(P);
        assert!(read.len() < batches.len() && batches.starts_with(&read), "{name} at {at}");
        assert!(std::iter::from_fn(|| rig.next_notice()).any(|notice| notice == Notice::Damaged(P)));
    }
}

/// Batches of three blocks or so, four of `OTHER` for each of `P`, on a disk that has no byte left.
fn full_of_interleaved() -> (Rig, Vec<Batch>) {
    let (mut rig, mut kept) = (Rig::new(keep_all()), Vec::new());
    rig.store.open(OTHER, Retention { segment_bytes: 100_000, ..keep_all() });
    for offset in 0..20 {
        // One frame holds them all, so every shared file has a batch that stays.
        for (id, offset) in (0..4).map(|n| (OTHER, 4 * offset + n)).chain([(P, offset)]) {
            let batch = NewBatch::wrap(&[offset as u8 | 1; 13_000], 1, 0, None).place(offset, LeaderEpoch(0));
            rig.store.append(rig.now, id, batch.clone());
            kept.extend((id == P).then_some(batch));
        }
        rig.settle();
    }
    rig.disk.set_capacity(Some(rig.disk.used_bytes()));
    (rig.after_power_cut(0), kept)
}

#[test]
fn a_full_disk_gets_room_from_shared_files_that_must_stay_and_no_power_cut_harms_what_is_kept() {
    let (mut rig, kept) = full_of_interleaved();
    assert!(rig.store.health(rig.now).full);
    let used = rig.disk.used_bytes();
    rig.store.remove(OTHER);
    for (seed, lane) in (0..60).zip(LANES.iter().cycle()) {
        rig.poll();
        rig.run_one(*lane);
        assert_eq!(rig.after_power_cut(seed).read_all(P), kept);
        rig.report_one();
    }
    rig.wait(2);
    if crate::DEALS.len() > 1 {
        // Several stores have written less twice. What they keep is still being copied out, which takes room until
        // a checkpoint, two seconds later, and the sweep after that.
        assert!(!rig.store.health(rig.now).full);
        rig.wait(3);
    }
    assert!(!rig.store.health(rig.now).full && rig.disk.used_bytes() < used / 2);
    assert_eq!(rig.after_power_cut(0).read_all(P), kept);
}

#[test]
fn no_hole_is_made_in_a_frame_that_recovery_may_replay() {
    for calls in 0..150 {
        let mut rig = Rig::new(keep_all());
        rig.store.open(OTHER, keep_all());
        rig.append(None);
        // The frame is too short to bring a checkpoint, and a whole block of it is the doomed batch's.
        let [doomed, kept] = [(9000, 0), (300, 1)]
            .map(|(size, offset)| NewBatch::wrap(&vec![1; size], 1, 0, None).place(offset, LeaderEpoch(0)));
        rig.wait(1);
        rig.store.append(rig.now, OTHER, doomed);
        rig.store.append(rig.now, P, kept.clone());
        rig.settle();
        rig.disk.set_capacity(Some(rig.disk.used_bytes()));
        let mut rig = Rig::on(rig.disk.copy());
        rig.store.remove(OTHER);
        rig.disk.fail_calls(rig.disk.calls() + calls..u64::MAX);
        rig.wait(2);
        rig.disk.fail_calls(0..0);
        assert_eq!(Rig::on(rig.disk.copy()).read_all(P).last(), Some(&kept), "after {calls} calls");
    }
}

#[test]
fn a_copy_that_loses_its_room_is_given_up_before_the_disk_counts_as_full() {
    for room in (2 * SIZE..4 * SIZE).step_by(1000) {
        let (mut rig, batches) = interleaved_in_segments_of(20 * SIZE);
        rig.store.remove(OTHER);
        let (before, mut has_begun) = (rig.segment_files(), false);
        let is_copy =
            |(name, size): &(String, u64)| *size > SIZE && before.iter().all(|(old, _)| old != name);
        for &lane in LANES.iter().cycle().take(3000) {
            rig.tick(Duration::from_millis(2));
            rig.poll();
            rig.run_one(lane);
            rig.report_one();
            if !has_begun && rig.segment_files().iter().any(is_copy) {
                rig.disk.set_capacity(Some(rig.disk.used_bytes() + Limits::tiny().margin() + room));
                has_begun = true;
            }
            assert!(!rig.store.health(rig.now).full, "with {room} bytes of room");
        }
        assert!(has_begun);
        assert_eq!(rig.read_all(P), batches);
    }
}
