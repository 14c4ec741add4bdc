//! Each sync of the real disk code, held against a real power cut.
//!
//! The simulator shows that a broker asks for the right syncs, but never runs this code. The stories with brokers
//! do run it, but on ext4 any later sync saves the folder's names too. So here the power fails right after each one.

use std::fs;

use shoal_disk::{BLOCK, Blocks, Disk as _, FolderDisk};

use crate::rig::{Disk, with_disk};

/// Does the work, cuts the power, and returns the name and the size of each file that is left.
fn left_after(disk: &Disk, work: impl FnOnce(&FolderDisk)) -> Vec<(String, u64)> {
    let folder = FolderDisk::new(disk.data()).unwrap();
    work(&folder);
    disk.fail();
    drop(folder);
    disk.remount();
    let files = fs::read_dir(disk.data()).expect("the folder itself was made durable").flatten();
    files.map(|file| (file.file_name().into_string().unwrap(), file.metadata().unwrap().len())).collect()
}

#[test]
fn what_the_real_disk_has_synced_outlasts_a_power_cut() {
    with_disk(|disk| {
        let only = |name: &str, size| vec![(name.to_owned(), size)];
        assert_eq!(left_after(disk, |_| {}), []);

        let created = left_after(disk, |folder| {
            folder.open("a").unwrap();
            folder.sync_names().unwrap();
        });
        assert_eq!(created, only("a", 0));

        let written = left_after(disk, |folder| {
            let file = folder.open("a").unwrap();
            file.write_at(0, b"synced").unwrap();
            file.sync().unwrap();
        });
        assert_eq!(written, only("a", 6));

        let written_through = left_after(disk, |folder| {
            folder.open("a").unwrap().write_through(BLOCK as u64, &Blocks::zeroed(1)).unwrap();
        });
        assert_eq!(written_through, only("a", 2 * BLOCK as u64));

        let renamed = left_after(disk, |folder| {
            folder.rename("a", "b").unwrap();
            folder.sync_names().unwrap();
        });
        assert_eq!(renamed, only("b", 2 * BLOCK as u64));

        let removed = left_after(disk, |folder| {
            folder.remove("b").unwrap();
            folder.sync_names().unwrap();
        });
        assert_eq!(removed, []);
    });
}

#[test]
fn a_failed_write_back_is_not_forgotten_with_a_closed_file() {
    with_disk(|outer| {
        fs::create_dir(outer.data()).unwrap();
        let thin = Disk::new(outer.data().join("thin"), 16 << 20);
        let folder = FolderDisk::new(thin.data()).unwrap().keeping_open(1);
        outer.fill();
        folder.open("a").unwrap().write_at(0, &[1; 1 << 20]).unwrap();
        folder.open("b").unwrap();
        // Linux forgets the failure once anybody has been told, just as when the inode leaves memory.
        _ = FolderDisk::new(thin.data()).unwrap().open("a").unwrap().write_back();
        outer.make_room();
        folder.open("b").unwrap().sync().unwrap();
        assert!(folder.open("a").unwrap().sync().is_err());
    });
}
