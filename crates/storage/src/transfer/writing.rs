//! Turns ranges into segments. One log's ranges are checked in order, and then written side by side.

use bytes::Bytes;
use shoal_base::{Batch, ClusterTime, Offset};
use shoal_disk::Disk;

use crate::limits::Limits;
use crate::log::{Learnt, Log};
use crate::segment::{FileId, Piece, Segment, WriteBack};
use crate::trouble::Trouble;

pub struct ReceivedRange {
    /// Nothing has checked them yet.
    pub batches: Bytes,
    /// With them the log has all that ends by this offset.
    pub until: Offset,
    pub high_watermark: Offset,
    /// They were all stored by then.
    pub arrived: ClusterTime,
    pub ends_segment: bool,
}

/// The log as it will be once it has all the ranges that have been checked.
pub(crate) struct Draft {
    end: Offset,
    is_empty: bool,
    pub learnt: Learnt,
    /// `None` until a batch follows the last one's end.
    pub segment: Option<Segment>,
}

impl Draft {
    pub fn continuing(log: &Log) -> Self {
        Self { end: log.end(), is_empty: log.start() == log.end(), learnt: log.learnt(), segment: None }
    }

    /// Returns what is to be written of the range, if it has any batch.
    fn check(
        &mut self,
        range: &ReceivedRange,
        file: FileId,
        limits: &Limits,
    ) -> std::io::Result<Option<Piece>> {
        let (mut rest, mut piece) = (range.batches.clone(), None);
        while !rest.is_empty() {
            let batch = Batch::split_from(&mut rest).map_err(std::io::Error::other)?;
            let (base, end) = (batch.header().base_offset(), batch.header().end_offset());
            // An empty log may start inside its first batch.
            if end <= self.end || end > range.until || base < if self.is_empty { 0 } else { self.end } {
                return Err(std::io::Error::other("a batch is out of turn"));
            }
            self.learnt.note(&batch, self.end, range.high_watermark, limits.producers_of_a_log);
            (self.end, self.is_empty) = (end, false);
            let segment = self.segment.get_or_insert_with(|| Segment::new(file, base, range.arrived));
            let piece = piece.get_or_insert_with(|| segment.begin_piece());
            segment.push(&batch, piece, limits.index_interval);
            segment.arrived = range.arrived;
        }
        Ok(piece)
    }
}

pub(crate) enum Task {
    /// The ranges are all of one segment. There is an entry in `pieces` for each.
    Check {
        draft: Box<Draft>,
        file: FileId,
        ranges: Vec<ReceivedRange>,
        pieces: Vec<Option<Piece>>,
        limits: Box<Limits>,
    },
    /// With the number of ranges before it.
    Write(usize, Piece),
    Sync(Segment),
}

pub(crate) struct Step {
    /// The transfer's first file, by which a later one of the same log is told from it.
    pub transfer: FileId,
    pub task: Task,
    pub free_bytes: Option<u64>,
    pub trouble: Option<Trouble>,
}

impl Step {
    pub fn run(&mut self, disk: &dyn Disk) {
        self.trouble = self.try_to_run(disk).err();
    }

    fn try_to_run(&mut self, disk: &dyn Disk) -> Result<(), Trouble> {
        match &mut self.task {
            Task::Check { draft, file, ranges, pieces, limits } => {
                let checked = ranges.iter().map(|range| draft.check(range, *file, limits));
                *pieces = checked.collect::<Result<_, _>>().map_err(Trouble::Passing)?;
                self.free_bytes = disk.free_bytes().ok();
                Ok(())
            }
            Task::Write(_, piece) => {
                let outcome = piece.write(disk, &mut Vec::new(), WriteBack::InTurns);
                piece.clear();
                self.free_bytes = disk.free_bytes().ok();
                outcome
            }
            Task::Sync(segment) => {
                let index = (segment.index_points > 0).then(|| segment.file.index_name());
                for name in index.into_iter().chain([segment.file.log_name()]) {
                    disk.open_existing(&name).map_err(Trouble::Passing)?.sync().map_err(Trouble::Fatal)?;
                }
                disk.sync_names().map_err(Trouble::Fatal)
            }
        }
    }
}
