//! A disk of a broker's own: ext4 on a loop device, whose image is in memory so that tests do not slow each
//! other. A power cut loses what is in the file system's cache. The device itself has no cache to lose.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use super::system::{ioctl, run};

pub(super) const USUAL_BYTES: u64 = 512 << 20;
const FREEZE: libc::Ioctl = 0xC004_5877;
const THAW: libc::Ioctl = 0xC004_5878;
const SHUT_DOWN: libc::Ioctl = 0x8004_587D;
const WITHOUT_FLUSHING: u32 = 2;

pub struct Disk {
    root: PathBuf,
}

impl Disk {
    pub fn new(root: PathBuf, bytes: u64) -> Self {
        let disk = Self { root };
        fs::create_dir(&disk.root).unwrap();
        File::create(disk.image()).unwrap().set_len(bytes).unwrap();
        run("mkfs.ext4 -q -b 4096 -m 0", [disk.image()]);
        disk.mount();
        disk
    }

    /// The broker's `--data-dir`.
    pub fn data(&self) -> PathBuf {
        self.root.join("data")
    }

    /// Every write hangs.
    pub fn freeze(&self) {
        self.command(FREEZE, 0).unwrap();
    }

    /// Harmless if it is not frozen.
    pub fn thaw(&self) {
        let _ = self.command(THAW, 0);
    }

    /// Every write and sync fails from now on, and what was not synced is gone.
    pub fn fail(&self) {
        self.command(SHUT_DOWN, WITHOUT_FLUSHING).unwrap();
    }

    /// After [`Self::fail`], once nothing has a file open.
    pub fn remount(&self) {
        // A child that another thread is starting holds our descriptors for a moment.
        let unmounted =
            || std::process::Command::new("umount").arg(&self.root).output().unwrap().status.success();
        super::observer::wait_for("the disk is let go", || unmounted().then_some(()));
        self.mount();
    }

    /// What a reboot does to the broker's sync watermarks.
    pub fn clear_memory(&self) {
        shoal_disk::remove_sync_watermarks_under(&self.data());
    }

    /// Takes every free byte.
    pub fn fill(&self) {
        let mut ballast = File::options().create(true).append(true).open(self.ballast()).unwrap();
        for size in [1 << 20, 1 << 10] {
            let zeros = vec![0; size];
            while ballast.write_all(&zeros).is_ok() {}
        }
    }

    pub fn fill_but_for(&self, bytes: u64) {
        self.fill();
        let ballast = File::options().write(true).open(self.ballast()).unwrap();
        ballast.set_len(ballast.metadata().unwrap().len() - bytes).unwrap();
        ballast.sync_all().unwrap();
    }

    pub fn make_room(&self) {
        fs::remove_file(self.ballast()).unwrap();
    }

    pub fn wipe(&self) {
        fs::remove_dir_all(self.data()).unwrap();
    }

    /// As if this part of the data folder were a disk that has not been mounted. `""` is all of it.
    pub fn unmount(&self, part: &str) {
        fs::rename(self.data().join(part), self.unmounted()).unwrap();
    }

    /// Hides whatever was written there meanwhile.
    pub fn mount_again(&self, part: &str) {
        _ = fs::remove_dir_all(self.data().join(part));
        fs::rename(self.unmounted(), self.data().join(part)).unwrap();
    }

    /// Mounts the disk over the folder that a running broker has made in its place. Dropping the result undoes it,
    /// which [`Self::mount_again`] needs.
    pub fn mount_late(&self, part: &str) -> impl Drop + use<> {
        struct Mount(PathBuf);
        impl Drop for Mount {
            fn drop(&mut self) {
                run("umount --lazy", [&self.0]);
            }
        }
        run("mount --bind", [self.unmounted(), self.data().join(part)]);
        Mount(self.data().join(part))
    }

    /// The name of each, and when it was last written.
    pub fn files_in(&self, part: &str) -> BTreeMap<OsString, SystemTime> {
        let files = fs::read_dir(self.data().join(part)).unwrap().flatten();
        files.map(|file| (file.file_name(), file.metadata().unwrap().modified().unwrap())).collect()
    }

    /// Puts back only this part of the data folder.
    pub fn restore_part(&self, part: &str) {
        let (log, kept) = (self.data().join("metadata/log"), self.root.join("kept"));
        let keeps_log = log.starts_with(self.data().join(part)) && fs::rename(&log, &kept).is_ok();
        fs::remove_dir_all(self.data().join(part)).unwrap();
        copy(&self.backup().join(part), &self.data().join(part));
        // As after a snapshot of the device, the voter cannot tell by the birth of its file.
        if keeps_log && fs::copy(&log, &kept).is_ok() {
            fs::rename(kept, log).unwrap();
        }
    }

    fn unmounted(&self) -> PathBuf {
        self.root.join("unmounted")
    }

    pub fn back_up(&self) {
        copy(&self.data(), &self.backup());
    }

    pub fn restore(&self) {
        self.restore_part("");
    }

    fn mount(&self) {
        run("mount -o loop", [&self.image(), &self.root]);
    }

    fn command(&self, request: libc::Ioctl, mut flags: u32) -> std::io::Result<()> {
        // SAFETY: each of the three requests reads one `u32` at most.
        unsafe { ioctl(&File::open(&self.root)?, request, &mut flags) }
    }

    fn image(&self) -> PathBuf {
        self.root.with_extension("image")
    }

    pub fn backup(&self) -> PathBuf {
        self.root.with_extension("backup")
    }

    fn ballast(&self) -> PathBuf {
        self.root.join("ballast")
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        self.clear_memory();
    }
}

fn copy(from: &Path, to: &Path) {
    run("cp -a -T", [from, to]);
}

#[test]
fn a_failed_disk_keeps_only_what_was_synced() {
    super::in_private(|| {
        let disk = Disk::new(super::cluster::scratch_folder().join("disk"), USUAL_BYTES);
        let mut file = File::create(disk.data()).unwrap();
        file.write_all(b"synced").and_then(|()| file.sync_all()).unwrap();
        file.write_all(b", and not").unwrap();
        disk.fail();
        assert!(file.sync_all().is_err());
        drop(file);
        disk.remount();
        assert_eq!(fs::read(disk.data()).unwrap(), b"synced");
    });
}
