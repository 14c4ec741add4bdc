//! Damage costs only the batches that it touches, and only until they can be read again or a peer supplies them.

use shoal_base::{Batch, Offset, Retention};
use shoal_disk::Disk;

use crate::rig::{LANES, P, PREAMBLE, Rig, keep_all, stored};

const EIO: i32 = 5;
const EMFILE: i32 = 24;
const EUCLEAN: i32 = 117;

/// Two stores with the same log, all of which has left memory.
pub fn twins() -> (Rig, Rig, Vec<Batch>) {
    let mut rig = Rig::new(keep_all());
    let batches = rig.fill(60);
    rig.wait(5);
    (restarted(&rig), restarted(&rig), batches)
}

pub fn restarted(rig: &Rig) -> Rig {
    let mut rig = rig.after_power_cut(0);
    rig.store.open(P, keep_all());
    rig
}

/// Asks for each offset by itself.
pub fn unreadable(rig: &mut Rig, batches: &[Batch]) -> Vec<Offset> {
    let is_unreadable = |&offset: &Offset| {
        let found = rig.ask(|store| store.read(P, offset, Offset::MAX, 1));
        found.inspect(|found| assert_eq!(found[0], batches[offset as usize])).is_none()
    };
    (0..batches.len() as Offset).filter(is_unreadable).collect()
}

pub fn pass_a_patch(from: &mut Rig, to: &mut Rig) {
    for wanted in to.store.wanted_patches(P) {
        if let Some(patch) = from.ask(|store| store.patch(P, wanted.clone())) {
            to.store.repair(to.now.at, P, patch).unwrap();
        }
    }
}

fn offset_at(position: u64, batches: &[Batch]) -> Offset {
    ((position - PREAMBLE) / stored(&batches[0])) as Offset
}

#[test]
fn any_flipped_byte_costs_only_its_own_batch() {
    let (rig, _, batches) = twins();
    let (name, size) = rig.segment_files().remove(0);
    for at in 0..size {
        let mut rig = restarted(&rig);
        rig.disk.flip_bit(&name, at * 8 + at % 8);
        // The checkpoint has the key too, so the preamble costs nothing.
        let hit = at.checked_sub(PREAMBLE).map(|_| offset_at(at, &batches));
        assert_eq!(unreadable(&mut rig, &batches), Vec::from_iter(hit));
    }
}

/// One segment, all of which has left memory.
fn large() -> (Rig, Vec<Batch>) {
    let mut rig = Rig::new(Retention { segment_bytes: 1 << 30, ..keep_all() });
    let batches = rig.fill(100);
    rig.wait(5);
    (restarted(&rig), batches)
}

#[test]
fn a_bad_block_costs_only_the_batches_that_touch_it() {
    let (mut rig, batches) = large();
    rig.disk.fail_reads(&rig.segment_files()[0].0, 4096..8192, EIO);
    assert_eq!(
        unreadable(&mut rig, &batches),
        Vec::from_iter(offset_at(4096, &batches)..=offset_at(8191, &batches))
    );
}

#[test]
fn a_stretch_of_zeros_costs_only_the_batches_that_touch_it() {
    let (mut rig, batches) = large();
    rig.disk.open_existing(&rig.segment_files()[0].0).unwrap().write_at(1000, &[0; 5000]).unwrap();
    assert_eq!(
        unreadable(&mut rig, &batches),
        Vec::from_iter(offset_at(1000, &batches)..=offset_at(5999, &batches))
    );
}

#[test]
fn damage_is_forgotten_once_its_batches_can_be_read_again() {
    for (error, restarts) in [(EIO, false), (EIO, true), (EUCLEAN, false)] {
        let (mut rig, _, batches) = twins();
        rig.segment_files().iter().for_each(|(name, _)| rig.disk.fail_reads(name, 0..u64::MAX, error));
        assert!(unreadable(&mut rig, &batches).len() > 50);
        rig.fill(60);
        rig.wait(60);
        assert!(restarted(&rig).log().is_damaged());
        rig.disk.stop_failing_reads();
        if restarts {
            rig = restarted(&rig);
        } else {
            rig.wait(10);
        }
        assert!(!rig.log().is_damaged());
        assert_eq!(unreadable(&mut rig, &batches), []);
    }
}

#[test]
fn damage_goes_with_the_records_that_are_deleted() {
    let (mut rig, _, batches) = twins();
    rig.disk.flip_bit(&rig.segment_files()[0].0, 800);
    assert_eq!(unreadable(&mut rig, &batches), [0]);
    rig.store.raise_start(P, 1);
    assert!(!rig.log().is_damaged());
    assert_eq!(rig.read_all(P), batches[1..]);
}

#[test]
fn the_scrub_goes_on_behind_damage_of_any_kind() {
    let (mut rig, ..) = twins();
    let files = rig.segment_files();
    rig.disk.fail_reads(&files[0].0, 0..u64::MAX, EUCLEAN);
    rig.disk.flip_bit(&files[2].0, 800);
    (0..60).for_each(|_| rig.wait(1));
    assert_eq!(Vec::from_iter(rig.log().damage()), [0..12, 24..25]);
}

#[test]
fn a_segment_that_cannot_be_opened_does_not_make_the_disk_full() {
    let mut rig = Rig::new(keep_all());
    rig.fill(30);
    rig.wait(5);
    rig.segment_files().iter().for_each(|(name, _)| rig.disk.fail_opens(name, EUCLEAN));
    rig.fill(30);
    rig.wait(600);
    assert!(!rig.store.health(rig.now).full, "a disk with room counts as full");
}

#[test]
fn it_fails_the_store_and_a_restart_keeps_what_the_segment_was_to_take() {
    for before in 30..35 {
        let mut rig = Rig::new(keep_all());
        let mut batches = rig.fill(before);
        rig.wait(5);
        let broken = rig.segment_files().pop().unwrap().0;
        rig.disk.fail_opens(&broken, EUCLEAN);
        batches.extend(rig.fill(30));
        rig.wait(9);
        assert_eq!(rig.store.health(rig.now).failed, None, "the error may yet pass");
        rig.wait(2);
        assert!(rig.store.health(rig.now).failed.unwrap().contains(&broken));

        let mut rig = restarted(&rig);
        batches.extend(rig.fill(30));
        rig.wait(600);
        let health = rig.store.health(rig.now);
        assert!(!health.full && health.failed.is_none());
        let lost = unreadable(&mut rig, &batches);
        assert!(lost.iter().all(|offset| (24..before as Offset).contains(offset)), "{before}: {lost:?}");
    }
}

#[test]
fn a_lack_of_descriptors_never_fails_the_store() {
    let mut rig = Rig::new(keep_all());
    rig.fill(30);
    rig.wait(5);
    rig.segment_files().iter().for_each(|(name, _)| rig.disk.fail_opens(name, EMFILE));
    rig.fill(30);
    rig.wait(600);
    assert_eq!(rig.store.health(rig.now).failed, None);
}

#[test]
fn a_short_segment_that_cannot_be_read_does_not_stop_a_start() {
    let (rig, _, batches) = twins();
    let (name, size) = rig.segment_files().remove(0);
    rig.disk.truncate(&name, size - 1);
    rig.disk.fail_reads(&name, 0..u64::MAX, EUCLEAN);
    assert_eq!(unreadable(&mut restarted(&rig), &batches), Vec::from_iter(0..12));
}

#[test]
fn two_damaged_logs_repair_each_other_and_no_power_cut_costs_a_sound_batch() {
    let (mut one, mut other, batches) = twins();
    let files = one.segment_files();
    [800, 8000].into_iter().for_each(|bit| one.disk.flip_bit(&files[0].0, bit));
    one.disk.remove(&files[1].0).and_then(|()| one.disk.sync_names()).unwrap();
    other.disk.flip_bit(&files[0].0, 4000);
    let damaged = unreadable(&mut one, &batches);
    assert_eq!((damaged.len(), unreadable(&mut other, &batches).len()), (14, 1));
    for step in 0..300 {
        pass_a_patch(&mut other, &mut one);
        one.poll();
        one.run_one(LANES[step % 3]);
        one.report_one();
        let lost = unreadable(&mut one.after_power_cut(step as u64), &batches);
        assert!(lost.iter().all(|offset| damaged.contains(offset)));
    }
    pass_a_patch(&mut one, &mut other);
    for mut rig in [one, other] {
        rig.wait(1);
        assert!(!rig.log().is_damaged());
        assert_eq!(restarted(&rig).read_all(P), batches);
        assert_eq!(rig.segment_files().len(), files.len());
    }
}

#[test]
fn what_nobody_has_stays_damage_in_a_repaired_segment_and_its_bytes_are_kept() {
    for lost in [0, 5, 11] {
        let (mut one, mut other, batches) = twins();
        let (name, stored) = (one.segment_files().remove(0).0, stored(&batches[0]) as Offset);
        [lost, 3, 8]
            .into_iter()
            .for_each(|offset| one.disk.flip_bit(&name, 8 * (offset * stored + 99) as u64));
        other.disk.flip_bit(&name, 8 * (lost * stored + 99) as u64);
        assert_eq!(unreadable(&mut one, &batches).len(), 3);
        for _ in 0..10 {
            one.store.step_over(one.now.at, P, std::slice::from_ref(&(lost..lost + 1)), false);
            pass_a_patch(&mut other, &mut one);
            one.wait(1);
        }
        assert!(one.log().damage().flatten().eq([lost]));
        assert_eq!(unreadable(&mut restarted(&one), &batches), [lost]);
        let kept = one.disk.files().into_iter().filter(|(name, _)| name.ends_with(".damaged"));
        assert!(kept.map(|(_, size)| size).eq([stored as u64]));
    }
}

#[test]
fn a_corrupt_file_that_cannot_be_removed_holds_up_nothing() {
    let (mut one, mut other, batches) = twins();
    one.disk.fail_reads(&one.segment_files()[0].0, 0..u64::MAX, EUCLEAN);
    assert_eq!(unreadable(&mut one, &batches).len(), 12);
    for _ in 0..10 {
        pass_a_patch(&mut other, &mut one);
        one.wait(1);
    }
    assert_eq!(unreadable(&mut one, &batches), []);
    assert!(one.store.can_store(100));
}

/// Seed 9100686, on the third form of this check.
#[test]
fn a_log_is_verified_on_its_disk_although_memory_still_has_its_end() {
    for (batches, seconds) in (20..40).flat_map(|batches| (0..4).map(move |seconds| (batches, seconds))) {
        let mut rig = Rig::new(keep_all());
        rig.fill(batches);
        rig.wait(seconds);
        let (name, size) = rig.segment_files().pop().unwrap();
        rig.disk.flip_bit(&name, 8 * (size - 1));
        rig.store.verify(P);
        rig.settle();
        assert!(!rig.store.is_verifying(P) && rig.log().is_damaged(), "{batches}");
    }
}

/// Seed 8000184, on the first form of this check.
#[test]
fn a_log_is_verified_on_its_disk_although_it_has_just_been_read() {
    let mut rig = Rig::new(keep_all());
    rig.fill(40);
    rig.wait(5);
    rig.read_all(P);
    let (name, size) = rig.segment_files().remove(0);
    rig.disk.flip_bit(&name, 8 * (size - 1));
    rig.store.verify(P);
    assert!(rig.store.is_verifying(P));
    rig.settle();
    assert!(!rig.store.is_verifying(P) && rig.log().is_damaged());
}

/// Seed 6000922 of 88dcde9e. The leader's damage lay in two segments, so its parts were reported by themselves.
#[test]
fn damage_that_is_lost_in_two_parts_is_not_mended_again_and_again() {
    let (mut rig, _, batches) = twins();
    let (name, stored) = (rig.segment_files().remove(0).0, stored(&batches[0]));
    [3, 4].into_iter().for_each(|offset| rig.disk.flip_bit(&name, 8 * (offset * stored + 99)));
    assert_eq!(unreadable(&mut rig, &batches), [3, 4]);
    let files = rig.segment_files();
    for _ in 0..10 {
        rig.store.step_over(rig.now.at, P, &[3..4, 4..5], false);
        rig.wait(1);
    }
    assert_eq!(rig.segment_files(), files, "there is nothing to mend");
}
