//! A folder whose reads and writes are counted and go past the page cache, so that every read is cold.

use std::fs::{self, File};
use std::io::Result;
use std::ops::{Deref, DerefMut};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::PathBuf;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread::sleep;
use std::time::{Duration, Instant};

use rustix::fs::OFlags;

pub const BLOCK: usize = 4096;
pub const MB: usize = 1 << 20;

/// Bytes that begin at a block's boundary in memory, as direct I/O requires.
pub struct Buffer {
    bytes: Vec<u8>,
    start: usize,
}

impl Buffer {
    pub fn with_capacity(capacity: usize) -> Self {
        let mut bytes = Vec::<u8>::with_capacity(capacity + 2 * BLOCK);
        let start = bytes.as_ptr().align_offset(BLOCK);
        bytes.resize(start, 0);
        Self { bytes, start }
    }

    pub fn push(&mut self, more: &[u8]) {
        assert!(self.bytes.len() + more.len() <= self.bytes.capacity(), "growing would move the bytes");
        self.bytes.extend_from_slice(more);
    }

    /// Adds zeros up to this length, and on to the end of that block.
    pub fn pad(&mut self, len: usize) {
        self.bytes.resize(self.start + len.next_multiple_of(BLOCK), 0);
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes[self.start..]
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.bytes[self.start..]
    }
}

#[derive(Default)]
pub struct Device {
    folder: PathBuf,
    /// When a modelled volume will have served all that it has been asked.
    volume_free_at: Option<Mutex<Instant>>,
    pub written: AtomicU64,
    pub read: AtomicU64,
    pub reads: AtomicU64,
    pub syncs: AtomicU64,
}

impl Device {
    pub fn new(folder: PathBuf, is_volume: bool) -> Self {
        Self { folder, volume_free_at: is_volume.then(|| Mutex::new(Instant::now())), ..Self::default() }
    }

    pub fn path(&self, name: impl ToString) -> PathBuf {
        self.folder.join(name.to_string())
    }

    pub fn open(&self, name: impl ToString) -> Result<File> {
        let direct = OFlags::DIRECT.bits() as i32;
        File::options().read(true).write(true).create(true).custom_flags(direct).open(self.path(name))
    }

    /// The volume serves one queue, at 125 MB and 3,000 operations a second. An operation is at most 256 KB.
    fn queue(&self, len: usize) {
        let Some(free_at) = &self.volume_free_at else { return };
        let seconds = (len as f64 / 125e6).max(len.div_ceil(256 << 10) as f64 / 3000.0);
        let mut free_at = free_at.lock().unwrap();
        *free_at = Instant::now().max(*free_at) + Duration::from_secs_f64(seconds);
        let done = *free_at;
        drop(free_at);
        sleep(done.saturating_duration_since(Instant::now()));
    }

    pub fn write(&self, file: &File, at: usize, bytes: &[u8]) -> Result<()> {
        self.written.fetch_add(bytes.len() as u64, Relaxed);
        self.queue(bytes.len());
        file.write_all_at(bytes, at as u64)
    }

    pub fn read_into(&self, file: &File, at: usize, bytes: &mut [u8]) -> Result<()> {
        self.read.fetch_add(bytes.len() as u64, Relaxed);
        self.reads.fetch_add(1, Relaxed);
        self.queue(bytes.len());
        file.read_exact_at(bytes, at as u64)
    }

    /// Reads the blocks that hold these bytes.
    pub fn read(&self, file: &File, at: usize, len: usize) -> Result<Buffer> {
        let mut buffer = Buffer::with_capacity(at % BLOCK + len);
        buffer.pad(at % BLOCK + len);
        self.read_into(file, at - at % BLOCK, &mut buffer)?;
        buffer.start += at % BLOCK;
        buffer.bytes.truncate(buffer.start + len);
        Ok(buffer)
    }

    pub fn sync(&self, file: &File) -> Result<()> {
        self.syncs.fetch_add(1, Relaxed);
        if self.volume_free_at.is_some() {
            sleep(Duration::from_millis(1));
        }
        file.sync_data()
    }

    pub fn sync_folder(&self) -> Result<()> {
        self.sync(&File::open(&self.folder)?)
    }

    /// The room that the files take. One that is removed meanwhile takes none.
    pub fn room(&self) -> Result<u64> {
        Ok(fs::read_dir(&self.folder)?
            .flatten()
            .flat_map(|it| it.metadata())
            .map(|it| it.blocks() * 512)
            .sum())
    }
}
