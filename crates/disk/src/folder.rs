//! A real folder, with its most recently used files kept open.
//!
//! The path is looked up once, and every later call names a file within the folder that was found then. If a disk
//! is mounted on that path afterwards, its files are none of ours, whatever they are called.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::DirBuilderExt;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::UNIX_EPOCH;
use std::{fs, io, iter, thread};

use rustix::fs::{AtFlags, Dir, FileType, Mode, OFlags, fstatvfs, openat, renameat, statat, unlinkat};

use crate::closings::Closings;
use crate::sync_watermark::SyncWatermark;
use crate::turns::Turns;
use crate::{Blocks, Disk, File, Turn};

/// A broker may hold far more segments than it may have descriptors.
const MOST_OPEN: usize = 256;
/// Four times as many were no quicker. See journal/following-the-stores-bottleneck.md.
const SYNCS_AT_ONCE: usize = 8;

pub struct FolderDisk {
    folder: fs::File,
    most_open: usize,
    open: Mutex<OpenFiles>,
    closings: Arc<Closings>,
    turns: Arc<Turns>,
    path: PathBuf,
    sync_watermark: Option<SyncWatermark>,
}

/// The lock around this is never held across a system call, so one slow file delays no other.
#[derive(Default)]
struct OpenFiles {
    /// Each with the tick of its last use.
    files: HashMap<String, (Arc<FolderFile>, u64)>,
    names_by_tick: BTreeMap<u64, String>,
    tick: u64,
    /// Counts renamings and removals: a file opened across one may no longer bear its name.
    name_changes: u64,
}

impl FolderDisk {
    /// Creates the folder, durably, if it is missing.
    pub fn new(path: impl Into<PathBuf>) -> io::Result<Self> {
        let path = std::path::absolute(path.into())?;
        create_folder(&path)?;
        Ok(Self {
            folder: fs::File::open(&path)?,
            most_open: MOST_OPEN,
            open: Mutex::default(),
            closings: Arc::default(),
            turns: Arc::default(),
            path,
            sync_watermark: None,
        })
    }

    pub fn keeping_open(self, most_open: usize) -> Self {
        Self { most_open, ..self }
    }

    /// Until this has succeeded, sync watermarks are dropped.
    pub fn keep_sync_watermarks(&mut self) -> io::Result<()> {
        SyncWatermark::open(&self.path).map(|sync_watermark| self.sync_watermark = Some(sync_watermark))
    }

    /// Keeps every other process of this machine from locking the same folder, by whatever path, until ours ends.
    pub fn lock(&self) -> Result<(), fs::TryLockError> {
        self.folder.try_lock()?;
        // Never released, since a worker may be writing until the very end.
        self.folder.try_clone().map(std::mem::forget).map_err(fs::TryLockError::Error)
    }

    /// Whether the path has ceased to lead to this folder, as when a disk is mounted over it.
    pub fn is_hidden(&self) -> bool {
        match (self.folder.metadata(), fs::metadata(&self.path)) {
            (Ok(ours), Ok(there)) => (ours.dev(), ours.ino()) != (there.dev(), there.ino()),
            (_, there) => there.is_err_and(|why| why.kind() == io::ErrorKind::NotFound),
        }
    }

    fn open_files(&self) -> MutexGuard<'_, OpenFiles> {
        self.open.lock().expect("nothing panics under this lock")
    }

    fn get(&self, name: &str, create: bool) -> io::Result<Arc<dyn File>> {
        let mut open = self.open_files();
        if let Some(file) = open.reuse(name) {
            return Ok(file);
        }
        let name_changes = open.name_changes;
        drop(open);

        let flags = OFlags::RDWR | OFlags::CLOEXEC | if create { OFlags::CREATE } else { OFlags::empty() };
        let file = openat(&self.folder, name, flags, Mode::from_raw_mode(0o666))?.into();
        let (direct, is_unsynced, reads_only_what_is_asked) = Default::default();
        let file = Arc::new(FolderFile {
            file,
            direct,
            is_unsynced,
            reads_only_what_is_asked,
            closings: self.closings.clone(),
            turns: self.turns.clone(),
        });
        let _evicted = self.open_files().keep(name, file.clone(), name_changes, self.most_open);
        Ok(file)
    }

    fn forget(&self, name: &str) {
        let mut open = self.open_files();
        open.name_changes += 1;
        let _closed_after_unlocking = open.remove(name);
        drop(open);
    }
}

impl OpenFiles {
    fn reuse(&mut self, name: &str) -> Option<Arc<FolderFile>> {
        let (file, used) = self.files.get_mut(name)?;
        let name = self.names_by_tick.remove(used).expect("each open file has a tick");
        self.tick += 1;
        *used = self.tick;
        self.names_by_tick.insert(self.tick, name);
        Some(file.clone())
    }

    fn remove(&mut self, name: &str) -> Option<Arc<FolderFile>> {
        let (file, used) = self.files.remove(name)?;
        self.names_by_tick.remove(&used);
        Some(file)
    }

    fn keep(
        &mut self,
        name: &str,
        file: Arc<FolderFile>,
        name_changes: u64,
        most: usize,
    ) -> Option<Arc<FolderFile>> {
        if name_changes != self.name_changes {
            return None;
        }
        let opened_meanwhile = self.remove(name);
        self.tick += 1;
        self.files.insert(name.to_owned(), (file, self.tick));
        self.names_by_tick.insert(self.tick, name.to_owned());
        if self.files.len() <= most {
            return opened_meanwhile;
        }
        let coldest = self.names_by_tick.first_key_value()?.1.clone();
        self.remove(&coldest)
    }
}

fn create_folder(path: &Path) -> io::Result<()> {
    let Some(parent) = path.parent().filter(|_| !path.is_dir()) else { return Ok(()) };
    create_folder(parent)?;
    // It will hold records and credentials.
    fs::DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    fs::File::open(parent)?.sync_all()
}

impl Disk for FolderDisk {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.get(name, true)
    }

    fn open_existing(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.get(name, false)
    }

    fn list(&self) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in Dir::read_from(&self.folder)? {
            let entry = entry?;
            let kind = match entry.file_type() {
                // Not every file system puts it in the listing.
                FileType::Unknown => {
                    let found = statat(&self.folder, entry.file_name(), AtFlags::SYMLINK_NOFOLLOW)?;
                    FileType::from_raw_mode(found.st_mode)
                }
                kind => kind,
            };
            if kind != FileType::Directory {
                names.extend(entry.file_name().to_str().map(str::to_owned));
            }
        }
        names.sort();
        Ok(names)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let renamed = renameat(&self.folder, from, &self.folder, to);
        self.forget(from);
        self.forget(to);
        Ok(renamed?)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let removed = unlinkat(&self.folder, name, AtFlags::empty());
        self.forget(name);
        Ok(removed?)
    }

    fn sync_names(&self) -> io::Result<()> {
        self.folder.sync_all()
    }

    fn free_bytes(&self) -> io::Result<u64> {
        let stats = fstatvfs(&self.folder)?;
        Ok(stats.f_bavail.saturating_mul(stats.f_frsize))
    }

    /// If the system refuses a thread, the others do its share.
    fn sync_together(&self, files: &[Arc<dyn File>]) -> io::Result<()> {
        let next = AtomicUsize::new(0);
        let take = || files.get(next.fetch_add(1, Ordering::Relaxed));
        let work = || iter::from_fn(take).try_for_each(|file| file.sync());
        thread::scope(|scope| {
            let start = |_| thread::Builder::new().name("sync".into()).spawn_scoped(scope, work).ok();
            let others = Vec::from_iter((1..files.len().min(SYNCS_AT_ONCE)).map_while(start));
            others.into_iter().fold(work(), |all, other| all.and(other.join().expect("no sync panics")))
        })
    }

    fn for_writers(&self, bytes: usize, sync: &mut dyn FnMut()) {
        self.turns.time_sync(bytes, sync);
    }

    fn sync_watermark(&self) -> Vec<u8> {
        self.sync_watermark.as_ref().map(SyncWatermark::read).unwrap_or_default()
    }

    fn has_replaced_a_folder(&self) -> bool {
        self.sync_watermark.as_ref().is_some_and(SyncWatermark::was_another_folders)
    }

    fn leave_sync_watermark(&self, bytes: &[u8]) {
        self.sync_watermark.iter().for_each(|sync_watermark| sync_watermark.write(bytes));
    }

    fn discard_sync_watermark(&self) {
        self.sync_watermark.iter().for_each(SyncWatermark::discard);
    }
}

struct FolderFile {
    file: fs::File,
    /// The same file opened for direct, synchronous writes, if its file system has them.
    direct: OnceLock<Option<fs::File>>,
    is_unsynced: AtomicBool,
    reads_only_what_is_asked: AtomicBool,
    closings: Arc<Closings>,
    turns: Arc<Turns>,
}

impl Drop for FolderFile {
    fn drop(&mut self) {
        if *self.is_unsynced.get_mut()
            && let Ok(found) = self.file.metadata()
            && found.nlink() > 0
        {
            self.closings.write_back(found.ino(), || match self.write_back_all() {
                Err(error) if error.kind() == io::ErrorKind::Unsupported => self.file.sync_data(),
                outcome => outcome,
            });
        }
    }
}

#[cfg(target_os = "linux")]
fn reopen_direct(file: &fs::File) -> Option<fs::File> {
    use std::os::unix::fs::OpenOptionsExt;
    let same_file = format!("/proc/self/fd/{}", file.as_raw_fd());
    fs::File::options().write(true).custom_flags(libc::O_DIRECT | libc::O_DSYNC).open(same_file).ok()
}

#[cfg(not(target_os = "linux"))]
fn reopen_direct(_: &fs::File) -> Option<fs::File> {
    None
}

enum Space {
    Take,
    GiveBack,
}

impl FolderFile {
    #[cfg(target_os = "linux")]
    fn sync_file_range(&self, flags: libc::c_uint) -> io::Result<()> {
        let flags = flags | libc::SYNC_FILE_RANGE_WRITE;
        // SAFETY: the descriptor is open, and the call touches no memory of ours.
        match unsafe { libc::sync_file_range(self.file.as_raw_fd(), 0, 0, flags) } {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        }
    }

    /// Also the pages that were changed while they were on their way to the device.
    fn write_back_all(&self) -> io::Result<()> {
        #[cfg(target_os = "linux")]
        return self.sync_file_range(libc::SYNC_FILE_RANGE_WAIT_BEFORE | libc::SYNC_FILE_RANGE_WAIT_AFTER);
        #[cfg(not(target_os = "linux"))]
        Err(io::ErrorKind::Unsupported.into())
    }

    #[cfg(target_os = "linux")]
    fn fallocate(&self, space: Space, range: Range<u64>) -> io::Result<()> {
        let mode = match space {
            Space::Take => 0,
            Space::GiveBack => libc::FALLOC_FL_PUNCH_HOLE | libc::FALLOC_FL_KEEP_SIZE,
        };
        let (start, len) = (range.start as libc::off_t, (range.end - range.start) as libc::off_t);
        // SAFETY: the descriptor is open, and the call touches no memory of ours.
        match unsafe { libc::fallocate(self.file.as_raw_fd(), mode, start, len) } {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        }
    }

    #[cfg(not(target_os = "linux"))]
    fn fallocate(&self, _: Space, _: Range<u64>) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
}

impl File for FolderFile {
    fn size(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn birth(&self) -> Option<u64> {
        Some(self.file.metadata().ok()?.created().ok()?.duration_since(UNIX_EPOCH).ok()?.as_nanos() as u64)
    }

    fn read_at(&self, position: u64, into: &mut [u8]) -> io::Result<()> {
        self.file.read_exact_at(into, position)
    }

    /// Zeroing the memory first took a tenth of a replay's CPU. See journal/replay-copies.md.
    #[cfg(target_os = "linux")]
    fn read_onto(&self, mut position: u64, len: usize, onto: &mut Vec<u8>) -> io::Result<()> {
        onto.reserve_exact(len);
        let end = onto.len() + len;
        while let left @ 1.. = end - onto.len() {
            let room = onto.spare_capacity_mut()[..left].as_mut_ptr();
            // SAFETY: the descriptor is open, and the call writes at most `left` bytes, for which there is room.
            match unsafe { libc::pread64(self.file.as_raw_fd(), room.cast(), left, position as i64) } {
                0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                ..0 => match io::Error::last_os_error() {
                    error if error.kind() == io::ErrorKind::Interrupted => {}
                    error => return Err(error),
                },
                read => {
                    // SAFETY: the kernel has written so many more.
                    unsafe { onto.set_len(onto.len() + read as usize) };
                    position += read as u64;
                }
            }
        }
        Ok(())
    }

    fn write_at(&self, position: u64, bytes: &[u8]) -> io::Result<()> {
        let outcome = self.file.write_all_at(bytes, position);
        self.is_unsynced.store(true, Ordering::SeqCst);
        outcome
    }

    fn resize(&self, size: u64) -> io::Result<()> {
        self.file.set_len(size)
    }

    fn sync(&self) -> io::Result<()> {
        self.is_unsynced.store(false, Ordering::SeqCst);
        self.file.sync_data()?;
        self.closings.check(|| Ok(self.file.metadata()?.ino()))
    }

    fn allocate(&self, range: Range<u64>) -> io::Result<()> {
        let size = range.end;
        if self.fallocate(Space::Take, range).is_ok() {
            return Ok(());
        }
        // Not every file system can do that. If it was room that was lacking, this takes what there is.
        let zeros = vec![0; 64 << 10];
        for at in (self.size()?..size).step_by(zeros.len()) {
            self.write_at(at, &zeros[..zeros.len().min((size - at) as usize)])?;
        }
        Ok(())
    }

    fn punch_hole(&self, blocks: Range<u64>) -> io::Result<()> {
        self.fallocate(Space::GiveBack, blocks)
    }

    fn write_through(&self, position: u64, blocks: &Blocks) -> io::Result<()> {
        if let Some(direct) = self.direct.get_or_init(|| reopen_direct(&self.file)) {
            match direct.write_all_at(blocks, position) {
                // The device wants a coarser alignment, and refused before it tried to write.
                Err(error) if error.kind() == io::ErrorKind::InvalidInput => {}
                outcome => return outcome,
            }
        }
        self.write_at(position, blocks)?;
        self.sync()
    }

    #[cfg(target_os = "linux")]
    fn write_back(&self) -> io::Result<()> {
        match self.sync_file_range(libc::SYNC_FILE_RANGE_WAIT_AFTER) {
            Err(error) if error.kind() == io::ErrorKind::Unsupported => Ok(()),
            outcome => outcome,
        }
    }

    #[cfg(target_os = "linux")]
    fn begin_writing_back(&self) {
        _ = self.sync_file_range(0);
    }

    fn has_writers(&self) -> bool {
        self.turns.has_writers()
    }

    fn take_turn(&self, wanted: usize) -> Turn<'_> {
        self.turns.take(wanted)
    }

    #[cfg(target_os = "linux")]
    fn stop_reading_ahead(&self) {
        if !self.reads_only_what_is_asked.swap(true, Ordering::Relaxed) {
            _ = rustix::fs::fadvise(&self.file, 0, None, rustix::fs::Advice::Random);
        }
    }

    #[cfg(target_os = "linux")]
    fn expect_read(&self, bytes: Range<u64>) {
        if let Ok(len) = (bytes.end - bytes.start).try_into() {
            _ = rustix::fs::fadvise(&self.file, bytes.start, Some(len), rustix::fs::Advice::WillNeed);
        }
    }

    #[cfg(target_os = "linux")]
    fn drop_cached(&self, bytes: Range<u64>) {
        // The kernel caches in pieces of up to this size, and keeps one that lies partly outside the range.
        const LARGEST_FOLIO: u64 = 2 << 20;
        let start = bytes.start / LARGEST_FOLIO * LARGEST_FOLIO;
        if let Ok(len) = (bytes.end.next_multiple_of(LARGEST_FOLIO) - start).try_into() {
            _ = rustix::fs::fadvise(&self.file, start, Some(len), rustix::fs::Advice::DontNeed);
        }
    }
}
