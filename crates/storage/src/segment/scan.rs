//! Walks a segment's batches, and lets none through that it has not verified. It finds its way past damage.

use std::io::{self, ErrorKind};
use std::num::NonZeroU32;
use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use bytes::{Buf, Bytes};
use shoal_base::{Batch, BatchHeader, Offset, Threshold, mark, threshold};
use shoal_disk::{BLOCK, Disk, File};

use super::Segment;
use super::entry::{Entry, Sealing, is_sound_pointer};
use super::index::{self, Point};
use super::pointed::Pointed;
use crate::wal::{SharedFile, Spot};

pub(crate) const READ_AHEAD: Threshold<usize> =
    threshold!("storage: bytes that a scan reads ahead", 256 << 10, 128);
/// Where pointers lie, a few bytes stand for many.
const LEAST_READ: usize = 4 << 10;
/// Before the first batch that is wanted.
const SEEKING_READ: usize = 16 << 10;
/// Of batches in shared files. Whatever waits at the device, the WAL waits behind.
const MOST_ANNOUNCED: usize = 1 << 20;

/// After so many bytes without a header, a search goes on at points of the index, which may pass sound batches.
const LONGEST_SEARCH: u64 = 16 << 20;

/// The least that a device loses at once.
const SECTOR: u64 = 512;
/// The bytes of the last field of a batch's header, and of all that follows its magic byte.
const COUNT_OF_RECORDS: u64 = 4;
const AFTER_MAGIC: usize = 44;

/// Where a scan's bytes may come from. The page cache can hide a device's damage until the next reboot.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Source {
    #[default]
    Cache,
    Device,
}

impl Source {
    pub(super) fn prepare(self, file: &dyn File, bytes: Range<u64>) {
        if self == Self::Device {
            file.drop_cached(bytes);
        }
    }
}

pub(crate) enum ScanError {
    /// The scan stands behind it, and can go on.
    Damaged(Flaw),
    /// Not the file's fault, as when descriptors ran out.
    Passing(io::Error),
}

/// A stretch of a segment in which no batch could be verified.
pub(crate) struct Flaw {
    /// From the end of the last sound batch to the beginning of the next.
    pub offsets: Range<Offset>,
    /// In the segment's own file.
    pub positions: Range<u64>,
    /// The disk has refused a read, so the bytes there may be sound.
    pub error: Option<io::Error>,
}

impl Flaw {
    /// For the file that keeps its bytes.
    pub fn name_in(&self, file: super::FileId) -> String {
        format!("{}.{}-{}.damaged", file.log_name(), self.offsets.start, self.offsets.end)
    }
}

/// Whether an error of opening or reading says something about the file, and not about the process.
pub(crate) fn blames_the_file(error: &io::Error) -> bool {
    const OUT_OF_DESCRIPTORS: [i32; 2] = [23, 24];
    match error.kind() {
        ErrorKind::NotFound | ErrorKind::UnexpectedEof => true,
        ErrorKind::Interrupted | ErrorKind::WouldBlock | ErrorKind::OutOfMemory => false,
        _ if shoal_disk::is_full(error) => false,
        _ => error.raw_os_error().is_some_and(|code| !OUT_OF_DESCRIPTORS.contains(&code)),
    }
}

/// Why the next batch cannot be had.
enum Fault {
    /// Its bytes are wrong or missing.
    Bad,
    Refused(io::Error),
    Passing(io::Error),
}

impl From<io::Error> for Fault {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            ErrorKind::NotFound | ErrorKind::UnexpectedEof => Self::Bad,
            _ if blames_the_file(&error) => Self::Refused(error),
            _ => Self::Passing(error),
        }
    }
}

impl Fault {
    /// Keeps the first error with which the disk has refused a read.
    fn note_in(self, refusal: &mut Option<io::Error>) -> Result<(), ScanError> {
        match self {
            Self::Bad => {}
            Self::Refused(error) => _ = refusal.get_or_insert(error),
            Self::Passing(error) => return Err(ScanError::Passing(error)),
        }
        Ok(())
    }
}

pub(crate) struct Scan<'a> {
    disk: &'a dyn Disk,
    from: Offset,
    until: Offset,
    min_timestamp: i64,
    segment: Segment,
    sealing: Sealing,
    file: Arc<dyn File>,
    /// Less than the segment's size if its end is lost, or still on its way.
    file_size: u64,
    /// Where the batches passed so far end.
    offset: Offset,
    /// Of the next batch, which `ahead` starts with.
    position: u64,
    ahead: Bytes,
    /// The disk has refused a read. It may take seconds to refuse another, so no further block is read ahead.
    is_wary: bool,
    /// The bytes of the entries since the last pointer.
    since_pointer: usize,
    pointed: Pointed,
    /// How many more bytes of batches are wanted. The first batch may be larger.
    room: usize,
    has_found_any: bool,
    unfit_bytes: Option<usize>,
}

impl<'a> Scan<'a> {
    /// Starts shortly before the first batch that ends after `from` and is as late as `min_timestamp`.
    pub fn new(
        disk: &'a dyn Disk,
        segment: Segment,
        from: Offset,
        min_timestamp: i64,
    ) -> Result<Self, ScanError> {
        Self::at(None, disk, segment, from, min_timestamp)
    }

    /// The same, without a search if an earlier scan has given the [point](Self::point) just before that batch.
    pub fn at(
        point: Option<Point>,
        disk: &'a dyn Disk,
        segment: Segment,
        from: Offset,
        min_timestamp: i64,
    ) -> Result<Self, ScanError> {
        let trouble = |error| {
            let mut flaw = Flaw { offsets: segment.base..segment.end, positions: 0..0, error: None };
            Fault::from(error).note_in(&mut flaw.error).err().unwrap_or(ScanError::Damaged(flaw))
        };
        let file = disk.open_existing(&segment.file.log_name()).map_err(trouble)?;
        file.stop_reading_ahead();
        let file_size = file.size().map_err(trouble)?.min(segment.size);
        let fits = |point: Point| {
            let passes_nothing_wanted = point.offset <= from || point.max_timestamp < min_timestamp;
            passes_nothing_wanted && point.offset <= segment.end && point.position <= file_size
        };
        let Point { offset, position, .. } =
            point.filter(|&point| fits(point)).unwrap_or_else(|| index::search(disk, &segment, fits));
        Ok(Self {
            disk,
            from,
            until: Offset::MAX,
            min_timestamp,
            segment,
            sealing: segment.file.sealing(),
            file,
            file_size,
            offset,
            position: position.max(segment.file.first_position()).min(file_size),
            ahead: Bytes::new(),
            is_wary: false,
            since_pointer: 0,
            pointed: Pointed::default(),
            room: usize::MAX,
            has_found_any: false,
            unfit_bytes: None,
        })
    }

    /// It ends before the batch that would bring those from here on past this size, unless that is the first.
    pub fn limit(&mut self, max_bytes: usize) {
        (self.room, self.has_found_any) = (max_bytes, false);
    }

    /// The size of the next batch, if the limit has ended the scan.
    pub fn unfit_bytes(&self) -> Option<usize> {
        self.unfit_bytes
    }

    /// Just behind the batch that it has last given.
    pub fn point(&self) -> Point {
        Point { offset: self.offset, position: self.position, max_timestamp: i64::MAX }
    }

    /// It stops before the first batch that ends later.
    pub fn ending_by(self, until: Offset) -> Self {
        Self { until, ..self }
    }

    pub fn reading_from(mut self, source: Source) -> Self {
        self.pointed.source = source;
        self
    }

    pub fn offset(&self) -> Offset {
        self.offset
    }

    /// Has the device begin with about so many further bytes, unless writers would wait behind them.
    pub fn read_ahead(&mut self, bytes: usize) {
        if self.is_wary || self.file.has_writers() {
            return;
        }
        let mut pointed = pointed_by(&self.ahead, &self.segment, self.position, self.until, bytes).peekable();
        match pointed.peek() {
            Some(_) => self.pointed.announce(self.disk, pointed),
            None => self.file.expect_read(self.position..self.file_size.min(self.position + bytes as u64)),
        }
    }

    /// May pass over batches that were not asked for, and over damage among them.
    pub fn next(&mut self) -> Result<Option<Batch>, ScanError> {
        loop {
            let fault = match self.next_with(|scan, size| scan.follow_pointer(size).map(Some)) {
                Ok(next) => return Ok(next),
                Err(fault) => fault,
            };
            let flaw = self.pass_damage(fault)?;
            if flaw.offsets.end > self.from || flaw.offsets.end == self.segment.end {
                return Err(ScanError::Damaged(flaw));
            }
        }
    }

    /// Tells of each batch that is in a shared file an offset from which a scan finds it, where it lies, and its size, without
    /// reading it. It stops at damage.
    pub fn visit_pointers(mut self, mut visit: impl FnMut(Offset, Spot, usize) -> ControlFlow<()>) {
        let mut pass = |scan: &mut Self, size| {
            let spot = spot_of(&scan.ahead[scan.sealing.seal_len()..]).ok_or(Fault::Bad)?;
            visit(scan.offset, spot, size).continue_value().map(|()| None).ok_or(Fault::Bad)
        };
        while let Ok(Some(_)) = self.next_with(&mut pass) {}
    }

    fn next_with(
        &mut self,
        mut follow: impl FnMut(&mut Self, usize) -> Result<Option<Batch>, Fault>,
    ) -> Result<Option<Batch>, Fault> {
        while self.offset < self.segment.end.min(self.until) {
            let entry = self.entry()?;
            if entry.base >= self.segment.end {
                // The segment was truncated in a gap that compaction left.
                self.offset = self.segment.end;
                break;
            }
            if self.until < entry.end.min(self.segment.end) {
                // The seal covers where a batch begins, and only its checksum covers where it ends.
                if entry.base < self.until {
                    self.body(entry, |_, _| Ok(None))?;
                }
                break;
            }
            let is_wanted = entry.end > self.from && entry.max_timestamp >= self.min_timestamp;
            if is_wanted && self.has_found_any && entry.size > self.room {
                self.unfit_bytes = Some(entry.size);
                break;
            }
            let batch =
                self.body(entry, |scan, size| if is_wanted { follow(scan, size) } else { Ok(None) })?;
            self.advance(entry.len as u64);
            self.offset = entry.end;
            self.has_found_any |= is_wanted;
            self.room = self.room.saturating_sub(if is_wanted { entry.size } else { 0 });
            self.since_pointer = if entry.is_pointer { 0 } else { self.since_pointer + entry.len };
            if batch.is_some() {
                return Ok(batch);
            }
        }
        Ok(None)
    }

    /// Moves on to the next batch that can be verified, or to the segment's end. A sealed header says where the next
    /// begins. Without one, every byte is tried if the seals are keyed, since no record can hold one that fits.
    fn pass_damage(&mut self, fault: Fault) -> Result<Flaw, ScanError> {
        let (from, from_position, mut error) = (self.offset, self.position, None);
        fault.note_in(&mut error)?;
        let (mut until, mut leap) = (self.segment.end, BLOCK as u64);
        let mut searched = 0;
        while self.position + self.sealing.header_len() as u64 <= self.file_size {
            let step = match self.entry() {
                Ok(entry) if entry.base >= self.segment.end => break,
                Ok(entry) => match self.body(entry, |scan, size| scan.follow_pointer(size).map(Some)) {
                    Ok(_) if entry.base > from => {
                        until = entry.base;
                        break;
                    }
                    outcome => {
                        outcome.err().map_or(Ok(()), |fault| fault.note_in(&mut error))?;
                        entry.len as u64
                    }
                },
                Err(Fault::Bad) if self.ahead.len() >= self.sealing.header_len() => {
                    let step = match self.sealing {
                        Sealing::Keyed(_) => self.step_to_next_candidate(searched),
                        Sealing::Checksum { .. } => self.step_to_next_entry(),
                    };
                    searched += step;
                    step
                }
                Err(fault) => {
                    fault.note_in(&mut error)?;
                    // A disk may take seconds to refuse each read, so a long stretch is crossed in ever longer leaps.
                    let target = (self.position + 1).next_multiple_of(leap);
                    leap = leap.saturating_mul(2).min(1 << 30);
                    match self.sealing {
                        Sealing::Keyed(_) => target - self.position,
                        Sealing::Checksum { .. } => self.step_to_point(target),
                    }
                }
            };
            self.advance(step);
        }
        self.offset = until;
        Ok(Flaw { offsets: from..until, positions: from_position..self.position, error })
    }

    /// In a segment without a key, from a bad header to the next place where an entry is known to begin.
    fn step_to_next_entry(&self) -> u64 {
        let is_unwritten = self.ahead[..self.sealing.header_len()].iter().all(|&byte| byte == 0);
        let known = match is_unwritten {
            true => self.len_of_hole(),
            false => self.sealing.len_despite_damage(&self.ahead, self.position),
        };
        known.map_or_else(|| self.step_to_point(self.position + 1), |len| len as u64)
    }

    /// For the holes of release 0.4.0, which have no point behind them. A hole is as long as a header, and an entry follows it.
    /// Sectors of zeros that end before a header's count of records
    /// leave that count, and those that end behind the next header's magic byte leave no entry there.
    fn len_of_hole(&self) -> Option<usize> {
        let len = self.sealing.header_len();
        let (end, mut next) = (self.position + len as u64, vec![0; len]);
        let may_be_sectors =
            (end - COUNT_OF_RECORDS).next_multiple_of(SECTOR) <= end + (len - AFTER_MAGIC) as u64;
        self.file.read_at(end, &mut next).ok().filter(|()| !may_be_sectors)?;
        self.sealing.read(&next, end).map(|_| len)
    }

    /// To the first point of the index from this position on, or else to the file's end.
    fn step_to_point(&self, least: u64) -> u64 {
        mark!("storage: a scan of a segment without a key goes on at a point of its index");
        let point = index::first_from(self.disk, &self.segment, least);
        point.map_or(self.file_size, |it| it.position) - self.position
    }

    /// From a place without a header to the next that may have one.
    fn step_to_next_candidate(&self, searched: u64) -> u64 {
        if searched >= LONGEST_SEARCH {
            let limit = self.file_size.min(self.position + searched / 4);
            let fits = |point: Point| point.position <= limit && point.offset <= self.segment.end;
            let step = index::search(self.disk, &self.segment, fits).position.saturating_sub(self.position);
            if step > 0 {
                return step;
            }
        }
        let mut headers = self.ahead[self.sealing.seal_len() + 1..].windows(BatchHeader::SIZE);
        let count = headers.len();
        1 + headers.position(|header| BatchHeader::read(header).is_ok()).unwrap_or(count) as u64
    }

    fn advance(&mut self, bytes: u64) {
        self.ahead.advance(self.ahead.len().min(bytes as usize));
        self.position = self.file_size.min(self.position + bytes);
    }

    /// Reads the header that comes next.
    fn entry(&mut self) -> Result<Entry, Fault> {
        self.fill(self.sealing.header_len())?;
        self.sealing.read(&self.ahead, self.position).filter(|it| it.base >= self.offset).ok_or(Fault::Bad)
    }

    /// Verifies what follows that header.
    fn body(
        &mut self,
        entry: Entry,
        follow: impl FnOnce(&mut Self, usize) -> Result<Option<Batch>, Fault>,
    ) -> Result<Option<Batch>, Fault> {
        if entry.end > self.segment.end {
            return Err(Fault::Bad);
        }
        self.fill(entry.len)?;
        if !entry.is_pointer {
            return Batch::split_from(&mut self.ahead.slice(self.sealing.seal_len()..))
                .map(Some)
                .map_err(|_| Fault::Bad);
        }
        if !is_sound_pointer(&self.ahead[self.sealing.seal_len()..]) {
            return Err(Fault::Bad);
        }
        follow(self, entry.size)
    }

    fn follow_pointer(&mut self, size: usize) -> Result<Batch, Fault> {
        let pointer = &self.ahead[self.sealing.seal_len()..];
        let (header, spot) = (&pointer[..BatchHeader::SIZE], spot_of(pointer).ok_or(Fault::Bad)?);
        let room = if self.is_wary { 0 } else { self.room.min(MOST_ANNOUNCED) };
        let later = || pointed_by(&self.ahead, &self.segment, self.position, self.until, room).skip(1);
        let mut bytes = match self.pointed.read(self.disk, (spot, size), later()).map_err(Fault::from) {
            // A bad block further on says nothing of this batch.
            Err(Fault::Bad | Fault::Refused(_)) if later().next().is_some() => {
                self.is_wary = true;
                return self.follow_pointer(size);
            }
            read => read?,
        };
        Batch::split_from(&mut bytes).ok().filter(|batch| batch.starts_with(header)).ok_or(Fault::Bad)
    }

    /// How much of the file, from the next entry on, is likely to be of use.
    fn worth_reading(&self) -> usize {
        let likely = match self.segment.shared {
            _ if !self.has_found_any && (self.offset < self.from || self.min_timestamp > i64::MIN) => {
                SEEKING_READ
            }
            Some(_) => self.room.min(2 * self.since_pointer),
            None => self.room.saturating_add(self.room / 64 + self.sealing.header_len()),
        };
        likely.max(LEAST_READ).min(READ_AHEAD.get())
    }

    fn fill(&mut self, wanted: usize) -> Result<(), Fault> {
        let left = (self.file_size - self.position) as usize;
        if self.ahead.len() >= wanted {
            return Ok(());
        }
        if left < wanted {
            return Err(Fault::Bad);
        }
        if !self.is_wary {
            // Reading the next header too saves a small read before each large batch.
            match self.read_up_to((wanted + self.sealing.header_len()).max(self.worth_reading()).min(left)) {
                // A bad block further on says nothing of this batch.
                Err(Fault::Bad | Fault::Refused(_)) => self.is_wary = true,
                outcome => return outcome,
            }
        }
        let block_end = (self.position + wanted as u64).next_multiple_of(BLOCK as u64);
        self.read_up_to(left.min((block_end - self.position) as usize))
    }

    fn read_up_to(&mut self, len: usize) -> Result<(), Fault> {
        let (held, mut bytes) = (self.ahead.len(), Vec::with_capacity(len));
        bytes.extend_from_slice(&self.ahead);
        self.pointed.source.prepare(&*self.file, self.position + held as u64..self.position + len as u64);
        self.file.read_in_turns(self.position + held as u64, len - held, &mut bytes)?;
        self.ahead = bytes.into();
        Ok(())
    }
}

/// The bytes begin behind the seal.
pub(super) fn spot_of(pointer: &[u8]) -> Option<Spot> {
    let mut rest = &pointer[BatchHeader::SIZE..];
    Some(Spot { file: SharedFile(rest.get_u32_le()), position: NonZeroU32::new(rest.get_u32_le())? })
}

/// Where the pointers lead that `bytes` start with, as far as their batches fit in `room` and end by `until`.
fn pointed_by(
    bytes: &[u8],
    segment: &Segment,
    position: u64,
    until: Offset,
    room: usize,
) -> impl Iterator<Item = (Spot, usize)> + Clone {
    let sealing = segment.file.sealing();
    let len = sealing.entry_len(0, true);
    let pointers = bytes.chunks_exact(len).zip((position..).step_by(len));
    pointers.scan(room, move |room, (bytes, position)| {
        let entry =
            sealing.read(bytes, position).filter(|it| it.is_pointer && it.end <= segment.end.min(until))?;
        *room = room.checked_sub(entry.size)?;
        Some((spot_of(&bytes[sealing.seal_len()..])?, entry.size))
    })
}
