//! A disk in memory that can lose power, fill up, fail and rot, for tests and the simulator.
//!
//! A crash of the process needs no call: drop whatever used the disk, and its unsynced writes stay
//! visible, and at risk, as they do in a page cache.

mod inode;

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use self::inode::{Change, Inode};
use crate::{Disk, File, Reserve};

/// Clones are the same disk. For another with the same contents, see [`MemoryDisk::copy`].
#[derive(Clone, Default)]
pub struct MemoryDisk(Arc<Mutex<State>>);

const EIO: i32 = 5;

type Names = BTreeMap<String, u64>;

#[derive(Clone, Default)]
struct State {
    inodes: BTreeMap<u64, Inode>,
    next_inode: u64,
    names: Names,
    durable_names: Names,
    unsynced_names: Vec<NameChange>,
    /// The inode of each open handle, which keeps a removed file readable.
    handles: Vec<u64>,
    capacity: Option<u64>,
    most_files: Option<usize>,
    calls: u64,
    bytes_read: u64,
    bytes_written: u64,
    syncs: u64,
    syncs_for_writers: u64,
    failing_calls: Range<u64>,
    /// The operating system's number for the error of those calls.
    error_number: Option<i32>,
    failing_syncs: bool,
    /// By inode: the bytes that cannot be read, and the error's number.
    failing_reads: BTreeMap<u64, (Range<u64>, i32)>,
    /// By inode: whether its writes fail only when they are synced.
    failing_writes: BTreeMap<u64, bool>,
    /// By name: the error's number.
    failing_opens: BTreeMap<String, i32>,
    sync_watermark: Vec<u8>,
    has_replaced_a_folder: bool,
    /// How often its files have been copied one by one.
    copies: u64,
}

/// A creation has no `from`, and a removal no `to`.
#[derive(Clone)]
struct NameChange {
    inode: u64,
    from: Option<String>,
    to: Option<String>,
}

impl NameChange {
    fn apply(&self, names: &mut Names) {
        if let Some(from) = &self.from {
            names.remove(from);
        }
        if let Some(to) = &self.to {
            names.retain(|_, inode| *inode != self.inode);
            names.insert(to.clone(), self.inode);
        }
    }
}

impl MemoryDisk {
    pub fn new() -> Self {
        Self::default()
    }

    /// An independent disk in the same state, unsynced writes included. The two share unchanged pages.
    pub fn copy(&self) -> Self {
        Self(Arc::new(Mutex::new(State {
            handles: Vec::new(),
            sync_watermark: Vec::new(),
            has_replaced_a_folder: false,
            ..self.state().clone()
        })))
    }

    /// The same, made file by file as `cp` does it, and not from the blocks of the device.
    pub fn copy_files(&self) -> Self {
        let copy = self.copy();
        copy.state().copies += 1;
        copy
    }

    /// Keeps, drops or tears each unsynced write, and keeps or undoes each unsynced change of name.
    /// Returns how many of them did not survive whole.
    pub fn cut_power(&self, seed: u64) -> usize {
        let mut rng = SmallRng::seed_from_u64(seed);
        let state = &mut *self.state();
        let mut lost = state.inodes.values_mut().map(|inode| inode.cut_power(&mut rng)).sum();
        for change in state.unsynced_names.drain(..) {
            match rng.random() {
                true => change.apply(&mut state.durable_names),
                false => lost += 1,
            }
        }
        state.names = state.durable_names.clone();
        state.sync_watermark.clear();
        lost
    }

    /// The next process finds the sync watermark of another folder, as after a clone has taken that one's path.
    pub fn replace_by_a_clone(&self) {
        self.state().has_replaced_a_folder = true;
    }

    /// Makes every removal durable, and the changes of name before it, as a file system does before it hands out
    /// the room of a removed file again.
    pub fn commit_removals(&self) {
        let state = &mut *self.state();
        let committed =
            state.unsynced_names.iter().rposition(|it| it.to.is_none()).map_or(0, |last| last + 1);
        state.unsynced_names.drain(..committed).for_each(|change| change.apply(&mut state.durable_names));
    }

    /// While this is on, every sync fails, and the writes that it covered can never become durable.
    pub fn fail_syncs(&self, failing: bool) {
        self.state().failing_syncs = failing;
    }

    /// Fails every read that touches these bytes of the file, with the operating system's error of this number.
    /// If they are all that it could ever have, the file cannot be removed either, like one whose inode is corrupt.
    pub fn fail_reads(&self, name: &str, bytes: Range<u64>, error: i32) {
        let state = &mut *self.state();
        state.failing_reads.insert(state.names[name], (bytes, error));
    }

    /// Fails every write to this file as a bad sector does: at once, or else at its sync.
    pub fn fail_writes(&self, name: &str, at_sync: bool) {
        let state = &mut *self.state();
        state.failing_writes.insert(state.names[name], at_sync);
    }

    /// Fails every opening of this file, with the operating system's error of this number.
    pub fn fail_opens(&self, name: &str, error: i32) {
        self.state().failing_opens.insert(name.to_owned(), error);
    }

    pub fn bytes_read(&self) -> u64 {
        self.state().bytes_read
    }

    pub fn bytes_written(&self) -> u64 {
        self.state().bytes_written
    }

    pub fn syncs(&self) -> u64 {
        self.state().syncs
    }

    pub fn syncs_for_writers(&self) -> u64 {
        self.state().syncs_for_writers
    }

    pub fn stop_failing_reads(&self) {
        self.state().failing_reads.clear();
    }

    /// How many calls this disk and its files have had.
    pub fn calls(&self) -> u64 {
        self.state().calls
    }

    /// Fails the calls with these numbers. An endless range stops the disk in the middle of a job.
    pub fn fail_calls(&self, calls: Range<u64>) {
        self.state().failing_calls = calls;
    }

    /// Calls that fail do so with the operating system's error of this number, and not with one that says nothing.
    pub fn set_error_number(&self, number: Option<i32>) {
        self.state().error_number = number;
    }

    /// Files cannot grow beyond this in all. Without a capacity there is always a terabyte free.
    pub fn set_capacity(&self, bytes: Option<u64>) {
        self.state().capacity = bytes;
    }

    /// While this is on, a file can be made only in place of one that has been removed since, as without free inodes.
    pub fn use_up_inodes(&self, are_used_up: bool) {
        let state = &mut *self.state();
        state.most_files = are_used_up.then_some(state.names.len());
    }

    /// Leaves so many bytes free, and takes away the reserve too, as a file system does that cannot keep one.
    pub fn fill_despite_reserve(&self, bytes_left: u64) {
        if self.state().names.contains_key(Reserve::FILE) {
            self.truncate(Reserve::FILE, 0);
        }
        self.set_capacity(Some(self.used_bytes() + bytes_left));
    }

    pub fn used_bytes(&self) -> u64 {
        self.state().used_bytes()
    }

    /// Names and sizes, of all but the reserve, which holds nothing. Looking is not a call, and cannot fail.
    pub fn files(&self) -> Vec<(String, u64)> {
        let state = self.state();
        let size = |inode| state.inodes[inode].visible.size() as u64;
        let holding = state.names.iter().filter(|(name, _)| !name.starts_with(Reserve::FILE));
        holding.map(|(name, inode)| (name.clone(), size(inode))).collect()
    }

    /// Flips one bit of a file for good, counting from its first.
    pub fn flip_bit(&self, name: &str, bit: u64) {
        self.flip_bit_under_cache(name, bit);
        self.state().named(name).drop_cached(0..usize::MAX);
    }

    /// The same, but readers see it only once the cache has been dropped there.
    pub fn flip_bit_under_cache(&self, name: &str, bit: u64) {
        let mut state = self.state();
        let inode = state.named(name);
        let (at, mut byte) = ((bit / 8) as usize, [0]);
        inode.visible.read(at, &mut byte);
        inode.under_cache.push((at, byte[0] ^ (1 << (bit % 8))));
    }

    /// Cuts a file short for good.
    pub fn truncate(&self, name: &str, size: u64) {
        self.state().named(name).damage(&Change::Resize(size as usize));
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(|poisoned| poisoned.into_inner())
    }

    fn call(&self) -> io::Result<MutexGuard<'_, State>> {
        let mut state = self.state();
        state.count_call()?;
        Ok(state)
    }

    fn handle(&self, state: &mut State, name: &str) -> io::Result<Arc<dyn File>> {
        if let Some(&error) = state.failing_opens.get(name) {
            return Err(io::Error::from_raw_os_error(error));
        }
        let inode = state.find(name)?;
        state.handles.push(inode);
        Ok(Arc::new(MemoryFile { disk: self.clone(), inode }))
    }
}

impl State {
    fn count_call(&mut self) -> io::Result<()> {
        self.calls += 1;
        match self.failing_calls.contains(&(self.calls - 1)) {
            true => Err(self
                .error_number
                .map_or_else(|| io::Error::other("the simulated disk failed"), io::Error::from_raw_os_error)),
            false => Ok(()),
        }
    }

    fn count_sync(&mut self) -> io::Result<()> {
        self.syncs += 1;
        self.count_call()?;
        if self.failing_syncs { Err(io::Error::other("the simulated sync failed")) } else { Ok(()) }
    }

    fn find(&self, name: &str) -> io::Result<u64> {
        self.names.get(name).copied().ok_or(io::ErrorKind::NotFound.into())
    }

    fn named(&mut self, name: &str) -> &mut Inode {
        self.inode(self.names[name])
    }

    fn inode(&mut self, inode: u64) -> &mut Inode {
        self.inodes.get_mut(&inode).expect("an inode outlives its names and handles")
    }

    fn change_name(&mut self, inode: u64, from: Option<&str>, to: Option<&str>) {
        let change = NameChange { inode, from: from.map(str::to_owned), to: to.map(str::to_owned) };
        change.apply(&mut self.names);
        self.unsynced_names.push(change);
    }

    fn used_bytes(&self) -> u64 {
        self.names.values().map(|inode| self.inodes[inode].visible.used_bytes() as u64).sum()
    }

    fn free_bytes(&self) -> u64 {
        self.capacity.map_or(1 << 40, |capacity| capacity.saturating_sub(self.used_bytes()))
    }

    fn largest_size(&self, inode: u64) -> usize {
        self.inodes[&inode].visible.size() + self.free_bytes() as usize
    }
}

impl Disk for MemoryDisk {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let mut state = self.call()?;
        if !state.names.contains_key(name) {
            if state.most_files.is_some_and(|most| state.names.len() >= most) {
                return Err(io::ErrorKind::StorageFull.into());
            }
            state.next_inode += 1;
            let inode = state.next_inode;
            state.inodes.insert(inode, Inode::default());
            state.change_name(inode, None, Some(name));
        }
        self.handle(&mut state, name)
    }

    fn open_existing(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.handle(&mut *self.call()?, name)
    }

    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.call()?.names.keys().cloned().collect())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = self.call()?;
        let inode = state.find(from)?;
        state.change_name(inode, Some(from), Some(to));
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut state = self.call()?;
        let inode = state.find(name)?;
        if let Some((_, error)) = state.failing_reads.get(&inode).filter(|(bad, _)| *bad == (0..u64::MAX)) {
            return Err(io::Error::from_raw_os_error(*error));
        }
        state.change_name(inode, Some(name), None);
        Ok(())
    }

    fn sync_names(&self) -> io::Result<()> {
        let state = &mut *self.state();
        state.count_sync()?;
        state.unsynced_names.clear();
        state.durable_names = state.names.clone();
        let mut live: Vec<u64> = state.names.values().chain(&state.handles).copied().collect();
        live.sort_unstable();
        state.inodes.retain(|inode, _| live.binary_search(inode).is_ok());
        Ok(())
    }

    fn free_bytes(&self) -> io::Result<u64> {
        Ok(self.call()?.free_bytes())
    }

    fn for_writers(&self, _bytes: usize, sync: &mut dyn FnMut()) {
        self.state().syncs_for_writers += 1;
        sync();
    }

    fn sync_watermark(&self) -> Vec<u8> {
        self.state().sync_watermark.clone()
    }

    fn has_replaced_a_folder(&self) -> bool {
        self.state().has_replaced_a_folder
    }

    fn leave_sync_watermark(&self, bytes: &[u8]) {
        let mut state = self.state();
        (state.sync_watermark, state.has_replaced_a_folder) = (bytes.to_vec(), false);
    }

    fn discard_sync_watermark(&self) {
        self.state().sync_watermark.clear();
    }
}

struct MemoryFile {
    disk: MemoryDisk,
    inode: u64,
}

impl File for MemoryFile {
    fn size(&self) -> io::Result<u64> {
        Ok(self.disk.call()?.inode(self.inode).visible.size() as u64)
    }

    fn birth(&self) -> Option<u64> {
        Some(self.disk.state().copies)
    }

    fn read_at(&self, position: u64, into: &mut [u8]) -> io::Result<()> {
        let mut state = self.disk.call()?;
        if let Some((bad, error)) = state.failing_reads.get(&self.inode)
            && position < bad.end
            && bad.start < position.saturating_add(into.len() as u64)
        {
            return Err(io::Error::from_raw_os_error(*error));
        }
        state.bytes_read += into.len() as u64;
        let contents = &state.inode(self.inode).visible;
        if position.saturating_add(into.len() as u64) > contents.size() as u64 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        contents.read(position as usize, into);
        Ok(())
    }

    /// On a full disk, writes as much as fits before it fails.
    fn write_at(&self, position: u64, bytes: &[u8]) -> io::Result<()> {
        let mut state = self.disk.call()?;
        if state.failing_writes.get(&self.inode) == Some(&false) {
            return Err(io::Error::from_raw_os_error(EIO));
        }
        let at = position as usize;
        let fits = bytes.len().min(state.largest_size(self.inode).saturating_sub(at));
        state.bytes_written += fits as u64;
        if fits > 0 {
            state.inode(self.inode).change(Change::Write { at, bytes: bytes[..fits].into() });
        }
        if fits < bytes.len() { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn resize(&self, size: u64) -> io::Result<()> {
        let mut state = self.disk.call()?;
        if size as usize > state.largest_size(self.inode) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        state.inode(self.inode).change(Change::Resize(size as usize));
        Ok(())
    }

    fn drop_cached(&self, bytes: Range<u64>) {
        self.disk.state().inode(self.inode).drop_cached(bytes.start as usize..bytes.end as usize);
    }

    fn allocate(&self, range: Range<u64>) -> io::Result<()> {
        if range.end > self.size()? { self.resize(range.end) } else { Ok(()) }
    }

    fn punch_hole(&self, blocks: Range<u64>) -> io::Result<()> {
        self.disk.call()?.inode(self.inode).change(Change::Punch(blocks.start as usize..blocks.end as usize));
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let mut state = self.disk.state();
        let is_bad = state.failing_writes.get(&self.inode) == Some(&true);
        let outcome = if is_bad { Err(io::Error::from_raw_os_error(EIO)) } else { state.count_sync() };
        match outcome {
            Ok(()) => state.inode(self.inode).sync(),
            // A disk that has stopped for good never began this sync.
            Err(_) if state.failing_calls.end == u64::MAX => {}
            Err(_) => state.inode(self.inode).fail_sync(),
        }
        outcome
    }
}

impl Drop for MemoryFile {
    fn drop(&mut self) {
        let handles = &mut self.disk.state().handles;
        if let Some(at) = handles.iter().position(|&inode| inode == self.inode) {
            handles.swap_remove(at);
        }
    }
}
