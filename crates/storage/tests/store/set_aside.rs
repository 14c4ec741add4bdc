//! Records that are copied out of a log before it is cut, and what a folder says of itself.

use bytes::Bytes;
use shoal_base::{Batch, BrokerId, Offset};
use shoal_disk::{Disk, MemoryDisk};
use shoal_storage::{Certainty, Identity, Notice};

use crate::rig::{LANES, P, PREAMBLE, Rig, keep_all};

fn ask(rig: &mut Rig, from: Offset) -> bool {
    rig.store.set_aside(P, from, Certainty::Committed)
}

/// Of the one file that has been set aside, if there is one.
fn batches_set_aside(rig: &Rig) -> Option<Vec<Batch>> {
    let file = rig.disk.open_existing(&rig.store.set_aside_files().next()?.to_string()).ok()?;
    let mut bytes = vec![0; file.size().unwrap() as usize];
    file.read_at(0, &mut bytes).unwrap();
    let mut bytes = Bytes::from(bytes);
    Some(std::iter::from_fn(|| (!bytes.is_empty()).then(|| Batch::split_from(&mut bytes).unwrap())).collect())
}

#[test]
fn whenever_the_power_fails_the_records_are_in_the_log_or_in_a_whole_file() {
    let mut rig = Rig::new(keep_all());
    let written = rig.fill(60);
    rig.wait(2);
    assert!(rig.segment_files().len() > 2 && !ask(&mut rig, 7));
    for step in 0..200 {
        rig.poll();
        rig.run_one(LANES[step % 3]);
        rig.report_one();
        if rig.store.next_notice() == Some(Notice::SetAside(P)) {
            assert!(ask(&mut rig, 7));
            rig.store.truncate(P, 7);
        }
        let mut after = rig.after_power_cut(step as u64);
        match batches_set_aside(&after) {
            Some(batches) => assert_eq!(batches, written[7..]),
            None => assert_eq!(after.read_all(P), written),
        }
    }
    assert_eq!(rig.log().end(), 7);
}

#[test]
fn a_copy_waits_for_room_and_is_listed_meanwhile() {
    let mut rig = Rig::new(keep_all());
    let written = rig.fill(400);
    rig.disk.set_capacity(Some(rig.disk.used_bytes() + 64_000));
    rig.append(None);
    rig.store.truncate(P, 400);
    assert!(!ask(&mut rig, 0));
    rig.wait(5);
    assert!(!ask(&mut rig, 0) && !rig.store.health(rig.now).full);
    assert_eq!((rig.store.set_aside_files().count(), batches_set_aside(&rig)), (1, None));

    rig.disk.set_capacity(None);
    rig.wait(5);
    assert!(ask(&mut rig, 0));
    assert_eq!(batches_set_aside(&rig).unwrap(), written);
}

#[test]
fn damage_costs_only_its_own_batch_whose_bytes_are_kept() {
    let mut rig = Rig::new(keep_all());
    let written = rig.fill(60);
    rig.wait(5);
    let (first, _) = rig.segment_files().remove(0);
    rig.disk.flip_bit(&first, 8 * (PREAMBLE + 1));
    assert!(!ask(&mut rig, 0));
    rig.wait(1);
    assert_eq!(batches_set_aside(&rig).unwrap(), written[1..]);
    let (name, size) = rig.disk.files().into_iter().find(|(name, _)| name.ends_with(".damaged")).unwrap();
    let mut bytes = vec![0; size as usize];
    rig.disk.open_existing(&name).unwrap().read_at(0, &mut bytes).unwrap();
    assert!(bytes.ends_with(&written[0]));
}

#[test]
fn a_log_that_cannot_be_read_is_kept_until_it_can() {
    let mut rig = Rig::new(keep_all());
    let written = rig.fill(60);
    rig.wait(5);
    rig.disk.fail_reads(&rig.segment_files()[1].0, 500..501, 5);
    assert!(!ask(&mut rig, 0));
    rig.wait(60);
    assert!(!ask(&mut rig, 0));
    rig.disk.stop_failing_reads();
    rig.wait(1);
    assert!(ask(&mut rig, 0));
    assert_eq!(batches_set_aside(&rig).unwrap(), written);
}

#[test]
fn records_that_came_after_a_copy_are_not_taken_for_set_aside() {
    let mut rig = Rig::new(keep_all());
    rig.fill(3);
    assert!(!ask(&mut rig, 1));
    rig.settle();
    assert!(ask(&mut rig, 1) && ask(&mut rig, 2));
    rig.append(None);
    assert!(!ask(&mut rig, 1));
}

#[test]
fn a_quiet_log_recalls_its_high_watermark_after_a_power_cut() {
    let mut rig = Rig::new(keep_all());
    rig.fill(3);
    rig.commit_all();
    rig.wait(1);
    assert_eq!(rig.after_power_cut(0).log().committed(), 3);
}

#[test]
fn a_disk_keeps_its_id_until_it_loses_what_it_had_synced() {
    let claim = |disk: &MemoryDisk, random| Identity::claim(disk, BrokerId(1), random).unwrap();
    let mut rig = Rig::new(keep_all());
    let id = claim(&rig.disk, 1);
    rig.fill(200);
    rig.wait(5);
    assert_eq!(claim(&rig.after_power_cut(0).disk, 2), id);

    ["checkpoint-0", "checkpoint-1"].into_iter().for_each(|copy| rig.disk.flip_bit(copy, 100));
    assert_ne!(claim(&rig.after_power_cut(0).disk, 2), id);
}
