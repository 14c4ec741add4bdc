//! Files of records that have left their log, and may exist nowhere else.
//!
//! Such a file holds Kafka's record batches, one after the other, as a Kafka segment does. It depends on no
//! other file, so it can be copied anywhere and read there. The store never reads or removes one.

use std::fmt;
use std::io::{self, ErrorKind};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use shoal_base::{Batch, Offset, PartitionId};
use shoal_disk::Disk;

use crate::log::Label;
use crate::segment::{Flaw, Scan, ScanError, Segment, keep_bytes};
use crate::trouble::Trouble;

const PREFIX: &str = "set-aside.";
/// The file that is being written. It gets its own name once it is whole and synced.
pub(crate) const PARTIAL: &str = "set-aside.partial";
/// A topic's name may be nearly as long as a file's.
const LONGEST_TOPIC: usize = 150;

/// What is known of records that are set aside.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Certainty {
    /// Some were committed, or the cluster has forgotten their log altogether.
    Committed,
    /// They lay above the high watermark that this replica knew of. Most likely nobody acknowledged them.
    Unconfirmed,
}

impl Certainty {
    fn extension(self) -> &'static str {
        match self {
            Self::Committed => "committed",
            Self::Unconfirmed => "unconfirmed",
        }
    }
}

/// Displays as the file's name, such as `set-aside.1.orders-7.100-250.committed`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SetAsideFile {
    /// Higher than that of any earlier file in the folder.
    pub number: u32,
    /// The topic, the partition and the offsets.
    subject: String,
    pub certainty: Certainty,
}

impl SetAsideFile {
    pub(crate) fn new(
        number: u32,
        id: PartitionId,
        label: Option<&Label>,
        offsets: Range<Offset>,
        certainty: Certainty,
    ) -> Self {
        let topic =
            label.map_or(id.topic.to_string(), |label| label.name.chars().take(LONGEST_TOPIC).collect());
        Self { number, subject: format!("{topic}-{}.{}-{}", id.index, offsets.start, offsets.end), certainty }
    }

    pub fn parse(name: &str) -> Option<Self> {
        let (number, rest) = name.strip_prefix(PREFIX)?.split_once('.')?;
        let (subject, extension) = rest.rsplit_once('.')?;
        let certainty = [Certainty::Committed, Certainty::Unconfirmed]
            .into_iter()
            .find(|certainty| certainty.extension() == extension)?;
        Some(Self { number: number.parse().ok()?, subject: subject.to_owned(), certainty })
    }
}

impl fmt::Display for SetAsideFile {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{PREFIX}{}.{}.{}", self.number, self.subject, self.certainty.extension())
    }
}

/// Where the next part of a file comes from.
pub(crate) enum Source {
    Segment(Segment),
    /// The last batches, which end the file.
    Memory(Vec<Batch>),
}

/// How far a file has been written.
#[derive(Clone, Copy)]
pub(crate) struct Cursor {
    pub offset: Offset,
    pub position: u64,
}

/// The job that writes one part of a file.
pub(crate) struct Part {
    pub file: SetAsideFile,
    pub source: Source,
    /// Batches that end after this are left out.
    pub end: Offset,
    pub most_bytes: u64,
    /// The free space that the rest of the file needs. Rather than fill the disk, the records stay in their log.
    pub room: u64,
    /// Moves on only if the part was written.
    pub cursor: Cursor,
    pub trouble: Option<Trouble>,
}

impl Part {
    pub fn run(&mut self, disk: &dyn Disk) {
        self.trouble = self.write(disk).err();
    }

    fn write(&mut self, disk: &dyn Disk) -> Result<(), Trouble> {
        if disk.free_bytes().map_err(Trouble::Passing)? < self.room {
            return Err(Trouble::Passing(ErrorKind::StorageFull.into()));
        }
        let mut bytes = Vec::new();
        let offset = match &self.source {
            Source::Memory(batches) => {
                batches.iter().for_each(|batch| bytes.extend_from_slice(batch));
                self.end
            }
            Source::Segment(segment) => match self.read(disk, *segment, &mut bytes) {
                Ok(offset) => offset,
                Err(ScanError::Passing(error)) => return Err(Trouble::Passing(error)),
                Err(ScanError::Damaged(flaw)) => self.keep_damaged_bytes(disk, *segment, flaw)?,
            },
        };
        let partial = disk.open(PARTIAL).map_err(Trouble::Passing)?;
        // An earlier file may have been given up halfway.
        partial.resize(self.cursor.position).map_err(Trouble::of_write)?;
        partial.write_at(self.cursor.position, &bytes).map_err(Trouble::of_write)?;
        partial.sync().map_err(Trouble::Fatal)?;
        if offset >= self.end {
            disk.rename(PARTIAL, &self.file.to_string()).map_err(Trouble::Passing)?;
            disk.sync_names().map_err(Trouble::Fatal)?;
        }
        self.cursor = Cursor { offset, position: self.cursor.position + bytes.len() as u64 };
        Ok(())
    }

    /// Bytes that fail their checksums go to a file beside ours.
    /// Those that the disk refuses to read may all be right, and so they keep the whole log from being dropped.
    /// Returns the offset to go on from.
    fn keep_damaged_bytes(&self, disk: &dyn Disk, segment: Segment, flaw: Flaw) -> Result<Offset, Trouble> {
        let (Range { start, end }, source) = (flaw.offsets.clone(), segment.file.log_name());
        if let Some(error) = &flaw.error {
            let advice = "if that lasts, move the file out of the folder";
            let error =
                io::Error::other(format!("{source} is unreadable from offset {start}: {error}; {advice}"));
            return Err(Trouble::Passing(error));
        }
        let name = format!("{}.{start}-{end}.damaged", self.file);
        tracing::error!("{} lacks offsets {start} until {end}, which are damaged: see {name}", self.file);
        keep_bytes(disk, segment, &flaw, &name)?;
        Ok(end)
    }

    /// Returns the offset to go on from.
    fn read(&self, disk: &dyn Disk, segment: Segment, bytes: &mut Vec<u8>) -> Result<Offset, ScanError> {
        let mut scan = Scan::new(disk, segment, self.cursor.offset, i64::MIN)?;
        while let Some(batch) = scan.next()? {
            if scan.offset() > self.end {
                return Ok(self.end);
            }
            if scan.offset() > self.cursor.offset {
                bytes.extend_from_slice(&batch);
            }
            if bytes.len() as u64 >= self.most_bytes {
                return Ok(scan.offset());
            }
        }
        Ok(segment.end)
    }
}
