//! A full disk gets back the room that the write-ahead log took.

use shoal_storage::{Limits, Store};

use crate::rig::{P, Rig, keep_all};

fn journal_bytes(rig: &Rig) -> u64 {
    rig.disk.files().iter().filter(|(name, _)| name.starts_with("journal-")).map(|(_, size)| size).sum()
}

/// A start removes the segments that no checkpoint names, and another program may take their room before they
/// are written again. The records are then only in the write-ahead log, so removing their log frees no file.
#[test]
fn removing_a_log_makes_room_although_only_the_write_ahead_log_holds_its_records() {
    let disk = shoal_disk::MemoryDisk::new();
    let mut rig = Rig::with(Store::recover_with(&disk, Limits::default()).unwrap(), disk);
    rig.lead(P, keep_all());
    rig.fill(5000);
    assert!(journal_bytes(&rig) > 16 << 20 && rig.segment_files().is_empty());

    rig.disk.set_capacity(Some(rig.disk.used_bytes()));
    rig.wait(2);
    rig.store.remove(P);
    rig.wait(60);
    assert!(!rig.store.health(rig.now).full);

    rig.lead(P, keep_all());
    let written = rig.fill(300);
    let disk = rig.disk.copy();
    disk.cut_power(1);
    let mut restarted = Rig::with(Store::recover_with(&disk, Limits::default()).unwrap(), disk);
    assert_eq!(restarted.read_all(P), written);
}
