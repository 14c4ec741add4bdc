//! A few bytes about a folder that the machine keeps in its memory, as a file in `/dev/shm`.
//!
//! They outlive the process, but no backup of the folder has them, and a reboot ends them. Having none is always safe.
//!
//! They go by the folder's path, so an exact clone that takes its place finds them too. So they end with the folder's identity.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::UNIX_EPOCH;

const FOLDER: &str = "/dev/shm";
const LARGEST: usize = 512;
const LONGEST_NAME: usize = 200;

pub struct SyncWatermark {
    path: PathBuf,
    file: File,
    /// Of the folder that is at the path now.
    identity: Identity,
    /// It is left with the first sync watermark.
    is_identified: AtomicBool,
    was_another_folders: bool,
}

/// A folder's inode and time of birth, which a clone keeps, and then what it does not keep: the number that the kernel has given
/// the device when that was attached. Btrfs and ZFS show no such device, so there the mount and the subvolume stand in for it.
type Identity = [[u8; 8]; 4];

/// `None` if the machine does not tell enough.
fn identity_of(folder: &Path) -> Option<Identity> {
    let found = fs::metadata(folder).ok()?;
    let born = found.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok()).unwrap_or_default();
    let device = format!(
        "/sys/dev/block/{}:{}",
        rustix::fs::major(found.dev() as _),
        rustix::fs::minor(found.dev() as _)
    );
    // A partition has the number of its disk.
    let read = |file| fs::read_to_string(format!("{device}/{file}")).ok()?.trim().parse().ok();
    // A container has a new mount with each restart, so the device comes first.
    let (attachment, subvolume) = match read("diskseq").or_else(|| read("../diskseq")) {
        Some(number) => (number, 0),
        None => (mount_of(folder)?, found.dev()),
    };
    Some([found.ino(), born.as_nanos() as u64, attachment, subvolume].map(u64::to_be_bytes))
}

/// A number that no other mount gets before the next reboot. Linux tells it from 6.8 on.
#[cfg(target_os = "linux")]
fn mount_of(folder: &Path) -> Option<u64> {
    use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
    const UNIQUE_MOUNT_ID: u32 = 0x4000;
    let found = statx(CWD, folder, AtFlags::empty(), StatxFlags::from_bits_retain(UNIQUE_MOUNT_ID)).ok()?;
    (found.stx_mask & UNIQUE_MOUNT_ID != 0).then_some(found.stx_mnt_id)
}

#[cfg(not(target_os = "linux"))]
fn mount_of(_: &Path) -> Option<u64> {
    None
}

/// Where the sync watermark of the folder with this absolute path is. If two folders share it, only one has it at a time.
fn sync_watermark_path(folder: &Path) -> PathBuf {
    let name = folder.to_string_lossy().replace(|it: char| !it.is_ascii_alphanumeric(), "-");
    format!("{FOLDER}/shoal{}", &name[name.len().saturating_sub(LONGEST_NAME)..]).into()
}

/// For whoever deletes the folders under this absolute path. Nothing else removes a sync watermark before the next reboot.
pub fn remove_sync_watermarks_under(folder: &Path) {
    let prefix = sync_watermark_path(&folder.join(""));
    for sync_watermark in fs::read_dir(FOLDER).into_iter().flatten().flatten().map(|it| it.path()) {
        if sync_watermark.to_string_lossy().starts_with(&*prefix.to_string_lossy()) {
            _ = fs::remove_file(sync_watermark);
        }
    }
}

impl SyncWatermark {
    /// Anybody may make a file there, so one that is not ours alone is refused.
    pub fn open(folder: &Path) -> io::Result<Self> {
        let path = sync_watermark_path(folder);
        let mut options = File::options();
        options.read(true).write(true).create(true).mode(0o600).custom_flags(libc::O_NOFOLLOW);
        let file = options.open(&path)?;
        let found = file.metadata()?;
        let is_private = found.uid() == rustix::process::geteuid().as_raw() && found.mode() & 0o077 == 0;
        if !(found.is_file() && found.nlink() == 1 && is_private && is_in_memory(&file)?) {
            return Err(io::Error::other("it is not a private file in memory"));
        }
        file.try_lock()?;
        if found.len() < LARGEST as u64 {
            // With its room taken now, no later write can lack any.
            file.write_all_at(&[0; LARGEST], 0)?;
        }
        // Release 0.5.0 left no identity, and so no proof.
        let (identity, mut left) = (identity_of(folder), Identity::default());
        let was_another_folders =
            file.read_exact_at(left.as_flattened_mut(), LARGEST as u64).is_err() || Some(left) != identity;
        let identity = identity.unwrap_or_default();
        Ok(Self { path, file, identity, is_identified: false.into(), was_another_folders })
    }

    /// Whether what was there at the opening may have been left for another folder of this path.
    pub fn was_another_folders(&self) -> bool {
        self.was_another_folders
    }

    pub fn read(&self) -> Vec<u8> {
        let mut bytes = vec![0; LARGEST];
        self.file.read_exact_at(&mut bytes, 0).map_or(Vec::new(), |()| bytes)
    }

    pub fn write(&self, bytes: &[u8]) {
        assert!(bytes.len() <= LARGEST);
        let identify = |()| match self.is_identified.swap(true, Ordering::Relaxed) {
            true => Ok(()),
            false => self.file.write_all_at(self.identity.as_flattened(), LARGEST as u64),
        };
        if self.file.write_all_at(bytes, 0).and_then(identify).is_err() {
            self.discard();
        }
    }

    /// Whatever is still written goes to a file without a name.
    pub fn discard(&self) {
        let is_gone = fs::remove_file(&self.path).err().is_none_or(|it| it.kind() == io::ErrorKind::NotFound);
        assert!(is_gone, "{} is out of date, and cannot be removed", self.path.display());
    }
}

#[cfg(target_os = "linux")]
fn is_in_memory(file: &File) -> io::Result<bool> {
    Ok(rustix::fs::fstatfs(file)?.f_type == libc::TMPFS_MAGIC as rustix::fs::FsWord)
}

#[cfg(not(target_os = "linux"))]
fn is_in_memory(_: &File) -> io::Result<bool> {
    Ok(false)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    /// `journal/bugs/clone-on-the-same-machines-deletes-production-objects.md`
    #[test]
    fn a_sync_watermark_tells_its_folder_from_another_at_the_same_path() {
        let parent = tempfile::tempdir().unwrap();
        let folder = parent.path().join("metadata");
        let restart = || {
            let sync_watermark = SyncWatermark::open(&folder).unwrap();
            sync_watermark.write(b"kept");
            sync_watermark.was_another_folders()
        };
        fs::create_dir(&folder).unwrap();
        assert_eq!([restart(), restart()], [true, false]);
        // `journal/bugs/clone-of-the-last-release-deletes-production-objects.md`
        File::options()
            .write(true)
            .open(sync_watermark_path(&folder))
            .unwrap()
            .set_len(LARGEST as u64)
            .unwrap();
        assert_eq!([restart(), restart()], [true, false]);
        fs::rename(&folder, parent.path().join("original")).unwrap();
        fs::create_dir(&folder).unwrap();
        assert_eq!([restart(), restart()], [true, false]);
        remove_sync_watermarks_under(parent.path());
    }

    #[test]
    fn a_sync_watermark_outlives_its_writer_unless_it_was_discarded_or_others_could_write_it() {
        let folder = tempfile::tempdir().unwrap();
        let open = || SyncWatermark::open(&folder.path().join("metadata"));
        open().unwrap().write(b"kept");
        let sync_watermark = open().unwrap();
        assert!(sync_watermark.read().starts_with(b"kept") && open().is_err());

        sync_watermark.discard();
        sync_watermark.write(b"late");
        let sync_watermark = open().unwrap();
        assert_eq!(sync_watermark.read(), [0; LARGEST]);

        sync_watermark.file.set_permissions(fs::Permissions::from_mode(0o666)).unwrap();
        sync_watermark.file.unlock().unwrap();
        assert!(open().is_err());
        remove_sync_watermarks_under(folder.path());
        assert!(!sync_watermark.path.exists());
    }
}
