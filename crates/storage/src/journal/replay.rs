//! Reads the journal back, up to the first frame that is missing or not whole.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use shoal_base::{Threshold, threshold};
use shoal_disk::{BLOCK, Blocks, Disk, File};

use super::frame::{self, Header};
use super::{FILES, Journal, Mark, SharedFile, Written};
use crate::identity::Identity;
use crate::limits::Limits;

const READ_AHEAD: Threshold<u64> = threshold!("storage: bytes that a replay reads ahead", 1 << 20, 4 << 10);

pub(crate) struct Replay<'a> {
    disk: &'a dyn Disk,
    files: [Reader; 2],
    /// The shared file that was last looked into.
    shared: Option<(SharedFile, Reader)>,
    first: Mark,
    next: Mark,
    /// Where the frames of `first`'s file ended, once they have gone on in the other.
    left_at: Option<u64>,
    /// Its file, position and size.
    last_frame: Option<(Arc<dyn File>, u64, u64)>,
    length: u64,
}

impl<'a> Replay<'a> {
    /// Creates the two files if they are missing.
    pub fn open(disk: &'a dyn Disk, first: Mark) -> io::Result<Self> {
        let files = [Reader::new(disk.open(FILES[0])?)?, Reader::new(disk.open(FILES[1])?)?];
        Ok(Self { disk, files, shared: None, first, next: first, left_at: None, last_frame: None, length: 0 })
    }

    pub fn next_frame(&mut self) -> io::Result<Option<Written>> {
        let next = self.next;
        let places = [(next, false), (next, true), (next.in_next_shared_file(), true)];
        let other_file = (next.file == self.first.file).then_some((next.in_other_file(), false));
        for (mark, is_shared) in places.into_iter().chain(other_file) {
            let (reader, position) = match is_shared {
                true => (self.shared_reader(mark.shared.file)?, mark.shared.position),
                false => (Some(&mut self.files[mark.file]), mark.position),
            };
            let Some(reader) = reader else { continue };
            let Some((payload, size)) = reader.frame_at(position, mark.number)? else { continue };
            self.last_frame = Some((reader.file.clone(), position, size));
            self.left_at = self.left_at.or((mark.file != next.file).then_some(next.position));
            self.next = mark.after(size, is_shared);
            self.length += size;
            let entries = shoal_base::decode(&payload)
                .map_err(|_| io::Error::other("the journal was written by another version of Shoal"))?;
            return Ok(Some(Written { entries, shared_at: is_shared.then_some((mark.shared, size)) }));
        }
        Ok(None)
    }

    fn shared_reader(&mut self, file: SharedFile) -> io::Result<Option<&mut Reader>> {
        if self.shared.as_ref().is_none_or(|(open, _)| *open != file) {
            match self.disk.open_existing(&file.name()) {
                Ok(opened) => self.shared = Some((file, Reader::new(opened)?)),
                Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
                Err(error) => return Err(error),
            }
        }
        Ok(self.shared.as_mut().map(|(_, reader)| reader))
    }

    /// Makes what was replayed durable, and all that lies beyond it impossible to replay.
    pub fn finish(mut self, limits: Limits) -> io::Result<Journal> {
        // A killed process may have left its last frame in the page cache only. If that frame's sync had
        // failed, another sync would store nothing, so it is written again.
        if let Some((file, position, size)) = self.last_frame.take() {
            let mut blocks = Blocks::zeroed(size as usize);
            file.read_at(position, &mut blocks)?;
            file.write_through(position, &blocks)?;
        }
        let Mark { file, position, shared, number } = self.next;
        let mut highest = self.files[file].erase_from(position, number)?;
        highest = highest.max(self.files[1 - file].erase_from(self.left_at.unwrap_or(0), number)?);
        for file in self.disk.list()?.iter().filter_map(|name| SharedFile::parse(name)) {
            if file >= shared.file
                && let Some(reader) = self.shared_reader(file)?
            {
                let from = if file == shared.file { shared.position } else { 0 };
                highest = highest.max(reader.erase_from(from, number)?);
            }
        }
        if highest > number {
            tracing::error!(
                "frame {number} of the journal is damaged: the synced changes after it are lost here, and must \
                 come back from other replicas"
            );
            Identity::disown_disk(self.disk)?;
        }
        let prepared = self.files.map(|reader| reader.size);
        Ok(Journal::new(limits, self.next, prepared, self.left_at.is_none(), self.length))
    }
}

struct Reader {
    file: Arc<dyn File>,
    /// Of its whole blocks.
    size: u64,
    window: Vec<u8>,
    window_at: u64,
}

impl Reader {
    fn new(file: Arc<dyn File>) -> io::Result<Self> {
        let size = file.size()? / BLOCK as u64 * BLOCK as u64;
        Ok(Self { file, size, window: Vec::new(), window_at: 0 })
    }

    /// The frame's payload and size, if it is there and whole.
    fn frame_at(&mut self, position: u64, number: u64) -> io::Result<Option<(Vec<u8>, u64)>> {
        let header = self.read(position, BLOCK as u64)?.map(Header::read);
        let Some(header) = header.filter(|header| header.number == number) else { return Ok(None) };
        let size = header.frame_size();
        Ok(self.read(position, size)?.and_then(frame::decode).map(|payload| (payload, size)))
    }

    /// `None` if the file ends first.
    fn read(&mut self, at: u64, len: u64) -> io::Result<Option<&[u8]>> {
        if at + len > self.size {
            return Ok(None);
        }
        if at < self.window_at || at + len > self.window_at + self.window.len() as u64 {
            self.window.resize(len.max(READ_AHEAD.get()).min(self.size - at) as usize, 0);
            self.file.read_at(at, &mut self.window)?;
            self.window_at = at;
        }
        Ok(Some(&self.window[(at - self.window_at) as usize..][..len as usize]))
    }

    /// Zeroes every block from `at` on whose number is about to be used again, and returns the highest.
    fn erase_from(&mut self, mut at: u64, reused: u64) -> io::Result<u64> {
        let mut highest = 0;
        while let Some(Header { number, .. }) = self.read(at, BLOCK as u64)?.map(Header::read) {
            if number >= reused {
                highest = highest.max(number);
                self.file.write_at(at, &[0; BLOCK])?;
            }
            at += BLOCK as u64;
        }
        if self.size > 0 {
            self.file.sync()?;
        }
        Ok(highest)
    }
}
