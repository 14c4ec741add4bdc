//! Reads the journal back, up to the first frame that is missing or not whole.

use std::io;
use std::sync::Arc;

use shoal_disk::{BLOCK, Blocks, Disk, File};

use super::frame::{self, Header};
use super::{FILES, Journal, Mark};
use crate::change::Entry;

const READ_AHEAD: u64 = 1 << 20;

pub(crate) struct Replay {
    files: [Reader; 2],
    first: Mark,
    next: Mark,
    /// Where the frames of `first`'s file ended, once they have gone on in the other.
    left_at: Option<u64>,
    last_frame: Option<(Mark, u64)>,
    length: u64,
}

impl Replay {
    /// Creates the files if they are missing.
    pub fn open(disk: &dyn Disk, first: Mark) -> io::Result<Self> {
        let files = [Reader::open(disk, FILES[0])?, Reader::open(disk, FILES[1])?];
        Ok(Self { files, first, next: first, left_at: None, last_frame: None, length: 0 })
    }

    pub fn next_frame(&mut self) -> io::Result<Option<Vec<Entry>>> {
        let mut found = self.frame_at(self.next)?;
        if found.is_none() && self.next.file == self.first.file {
            found = self.frame_at(self.next.in_other_file())?;
            if found.is_some() {
                self.left_at = Some(self.next.position);
                self.next = self.next.in_other_file();
            }
        }
        let Some((payload, size)) = found else { return Ok(None) };
        self.last_frame = Some((self.next, size));
        self.next = self.next.after(size);
        self.length += size;
        let entries = shoal_base::decode(&payload);
        entries.map(Some).map_err(|_| io::Error::other("the journal was written by another version of Shoal"))
    }

    fn frame_at(&mut self, mark: Mark) -> io::Result<Option<(Vec<u8>, u64)>> {
        let file = &mut self.files[mark.file];
        let header = file.read(mark.position, BLOCK as u64)?.map(Header::read);
        let Some(header) = header.filter(|header| header.number == mark.number) else { return Ok(None) };
        let size = header.frame_size();
        Ok(file.read(mark.position, size)?.and_then(frame::decode).map(|payload| (payload, size)))
    }

    /// Makes what was replayed durable, and all that lies beyond it impossible to replay.
    pub fn finish(mut self) -> io::Result<Journal> {
        // A killed process may have left its last frame in the page cache only. If that frame's sync had
        // failed, another sync would store nothing, so it is written again.
        if let Some((mark, size)) = self.last_frame {
            let reader = &mut self.files[mark.file];
            let mut blocks = Blocks::zeroed(size as usize);
            reader.file.read_at(mark.position, &mut blocks)?;
            reader.file.write_through(mark.position, &blocks)?;
        }
        let Mark { file, position, number } = self.next;
        let here = self.files[file].erase_from(position, number)?;
        let there = self.files[1 - file].erase_from(self.left_at.unwrap_or(0), number)?;
        if here.max(there) > number {
            tracing::error!(
                "the journal is damaged at byte {position} of {}: the synced changes after it are lost here, \
                 and must come back from other replicas",
                FILES[file]
            );
        }
        let prepared = self.files.map(|reader| reader.size);
        Ok(Journal::new(self.next, prepared, self.left_at.is_none(), self.length))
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
    fn open(disk: &dyn Disk, name: &str) -> io::Result<Self> {
        let file = disk.open(name)?;
        let size = file.size()? / BLOCK as u64 * BLOCK as u64;
        Ok(Self { file, size, window: Vec::new(), window_at: 0 })
    }

    /// `None` if the file ends first.
    fn read(&mut self, at: u64, len: u64) -> io::Result<Option<&[u8]>> {
        if at + len > self.size {
            return Ok(None);
        }
        if at < self.window_at || at + len > self.window_at + self.window.len() as u64 {
            self.window.resize(len.max(READ_AHEAD).min(self.size - at) as usize, 0);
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
