//! What a folder says of itself is there when a later start needs it.

use shoal_base::{BrokerId, ClusterId, Date, NewBatch};
use shoal_disk::MemoryDisk;
use shoal_storage::{Identity, Lane};

use crate::rig::{LANES, P, Rig, keep_all};

/// A store that has just started, and whose first round of background work is still under way.
fn in_its_first_round() -> Rig {
    let mut rig = Rig::new(keep_all());
    Identity::claim(&rig.disk, BrokerId(1), 1).unwrap();
    rig.fill(60);
    let mut rig = rig.after_power_cut(0);
    rig.lead(P, keep_all());
    rig.poll();
    rig.run_one(Lane::Background);
    rig
}

/// Whether a start on this disk would show that it has been short of these frames, if it has them by now.
fn admits_to(disk: MemoryDisk, frames: u64) -> bool {
    let after = Rig::on(disk);
    after.store.frames() < frames
        || Identity::overtaken(&after.disk, after.store.frames()).unwrap() == Some(frames)
        || Identity::read(&after.disk).unwrap().disk.is_none()
}

#[test]
fn a_folder_gets_its_marks_although_a_round_is_under_way() {
    let (mut rig, cluster) = (in_its_first_round(), ClusterId::default());
    let short_of = rig.store.frames() + 5;
    rig.store.dedicate_to(cluster);
    rig.store.note_short_of(short_of);
    rig.fill(5);
    let after = rig.after_power_cut(0);
    assert!(admits_to(after.disk.copy(), short_of), "a disk that went back passes for one that did not");
    assert_eq!(Identity::read(&after.disk).unwrap().cluster, Some(cluster));
}

#[test]
fn a_disk_never_has_the_frames_that_it_was_short_of_without_saying_so() {
    for (lane, seed) in LANES.into_iter().flat_map(|lane| (0..10).map(move |seed| (lane, seed))) {
        let mut rig = in_its_first_round();
        rig.settle();
        let short_of = rig.store.frames() + 1;
        rig.store.note_short_of(short_of);
        // The other lanes hang, so the count rises by a frame, or by a checkpoint that overtakes one.
        for _ in 0..60 {
            let batch = NewBatch::wrap(&[7; 3000], 1, 0, None).place(rig.log().end(), Default::default());
            rig.store.append(rig.now, P, batch);
            rig.tick(std::time::Duration::from_secs(1));
            rig.poll();
            rig.run_one(lane);
            rig.report_one();
            assert!(admits_to(rig.after_power_cut(seed).disk, short_of), "only {lane:?} works");
        }
    }
}

/// Its broker has yet to hear how many frames it is expected to have, and one more might be that many.
#[test]
fn a_store_whose_logs_nobody_has_opened_counts_no_frame() {
    let mut rig = Rig::new(keep_all());
    rig.fill(3);
    rig.store.promise(P, 3);
    rig.settle();
    let mut rig = rig.after_power_cut(0);
    let frames = rig.store.frames();
    rig.store.set_date(Date { agreed: true, ..Date::by_own_clock(rig.now) });
    rig.wait(60);
    assert_eq!((rig.store.frames(), rig.after_power_cut(0).store.frames()), (frames, frames));
}
