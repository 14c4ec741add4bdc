//! Repairs one damaged segment: copies it to a new file, with another replica's batches in place of those that cannot
//! be read. The old file is not touched, and stays until a checkpoint has synced the new one and named it.
//!
//! Offsets that no replica has become a *hole*, which is damage in the new file too. If an operator has given them up,
//! empty batches take their place instead. Either way the bytes that fail their checksums are kept.

use std::ops::Range;

use shoal_base::{Batch, Offset, Skip};
use shoal_disk::Disk;

use crate::change::Stored;
use crate::limits::Limits;
use crate::log::{Compacted, Provenance};
use crate::segment::{Flaw, Scan, ScanError, Segment, WriteBack, keep_bytes};
use crate::trouble::Trouble;

/// All that one replica holds of some offsets, for another that has the same history but cannot read them.
#[derive(Clone, Debug)]
pub struct Patch {
    pub(crate) offsets: Range<Offset>,
    pub(crate) batches: Vec<Stored>,
    pub(crate) compacted: Compacted,
    pub(crate) provenance: Provenance,
    /// It is our own word that nobody has these offsets. Its batches, if any, are empty ones.
    pub(crate) is_hole: bool,
}

shoal_base::stored_form! {
    struct Patch {
        offsets: Range<Offset>,
        batches: Vec<Stored>,
        compacted: Compacted,
        provenance: Provenance,
    }
    without is_hole
}

impl Patch {
    pub fn offsets(&self) -> Range<Offset> {
        self.offsets.clone()
    }

    /// What has been given up has no values and no tombstones, and so fits any log.
    pub fn knowing(self, skips: &[Skip]) -> Self {
        let covers =
            |skip: &Skip| skip.offsets.start <= self.offsets.start && self.offsets.end <= skip.offsets.end;
        let is_of_its_epochs =
            |skip: &Skip| self.batches.last().is_some_and(|last| skip.hides(last.0.header()));
        match skips.iter().any(|skip| covers(skip) && is_of_its_epochs(skip)) {
            true => Self { compacted: Compacted::OF_NOTHING, ..self },
            false => self,
        }
    }

    /// Whether it covers the first of these offsets, with batches that are in order. The first may begin before them.
    pub(crate) fn fits(&self, wanted: &Range<Offset>) -> bool {
        let Range { start, end } = self.offsets;
        let headers = || self.batches.iter().map(|batch| batch.0.header());
        wanted.start == start
            && start < end
            && end <= wanted.end
            && headers().flat_map(|it| [it.base_offset(), it.end_offset()]).is_sorted()
            && headers().all(|it| start < it.end_offset() && it.end_offset() <= end)
    }
}

/// The job that adds one slice to the new segment.
pub(crate) struct Slice {
    pub input: Segment,
    pub output: Segment,
    /// The output has every batch that ends no later than this. Moves on only if the slice was written.
    pub cursor: Offset,
    /// Where the patch ends, or the input's next damage begins.
    pub until: Offset,
    /// Without one, the slice comes from the input.
    pub patch: Option<Vec<Batch>>,
    /// The patch may lack records that are damaged here. So it is taken only in place of bad bytes, and those are kept.
    pub may_lack_ours: bool,
    /// Whether damage at the cursor is to become a hole. Afterwards, whether it has.
    pub makes_hole: bool,
    /// The empty batches that fill that hole, up to `until`.
    pub fillers: Vec<Batch>,
    pub limits: Limits,
    pub flaw: Option<Flaw>,
    pub trouble: Option<Trouble>,
    pub free_bytes: Option<u64>,
}

impl Slice {
    pub fn run(&mut self, disk: &dyn Disk) {
        self.trouble = self.write(disk).err();
        self.free_bytes = disk.free_bytes().ok();
    }

    fn write(&mut self, disk: &dyn Disk) -> Result<(), Trouble> {
        let (mut batches, mut reached) = (Vec::new(), self.cursor);
        if self.patch.is_none() || self.may_lack_ours {
            match self.read(disk, &mut batches, &mut reached) {
                Ok(()) => {}
                Err(ScanError::Damaged(flaw)) => self.flaw = Some(flaw),
                Err(ScanError::Passing(error)) => return Err(Trouble::Passing(error)),
            }
        }
        // Bytes that the disk refuses to read may all be right, and cannot be kept.
        let bad_bytes = self.flaw.as_ref().filter(|flaw| batches.is_empty() && flaw.error.is_none());
        if let Some(patch) = self.patch.take().filter(|_| !self.may_lack_ours || bad_bytes.is_some()) {
            bad_bytes
                .map_or(Ok(()), |flaw| keep_bytes(disk, self.input, flaw, &flaw.name_in(self.input.file)))?;
            (batches, reached) = (patch, self.until);
        }
        self.makes_hole &= bad_bytes.is_some();
        if let Some(flaw) = self.flaw.as_ref().filter(|_| self.makes_hole) {
            let name = format!("{}.{}-{}.damaged", self.input.file.log_name(), self.cursor, flaw.offsets.end);
            keep_bytes(disk, self.input, flaw, &name)?;
            // The damage may end with a gap, in which another replica has records.
            reached = flaw.offsets.end.min(self.until);
            if reached == self.until && !self.fillers.is_empty() {
                tracing::error!("the records that are kept as {name} are skipped from now on");
                (batches, self.makes_hole) = (std::mem::take(&mut self.fillers), false);
            } else {
                if self.output.size == 0 {
                    self.output = Segment::new(self.output.file, self.cursor, self.input.created);
                }
                self.output.leave_hole(reached, &self.input);
            }
        }
        if let Some(first) = batches.first() {
            if self.output.size == 0 {
                self.output =
                    Segment::new(self.output.file, first.header().base_offset(), self.input.created);
            }
            let mut piece = self.output.begin_piece();
            batches.iter().for_each(|it| self.output.push(it, &mut piece, self.limits.index_interval));
            self.output.arrived = self.input.arrived;
            piece.write(disk, &mut Vec::new(), WriteBack::InTurns)?;
        }
        self.cursor = reached;
        Ok(())
    }

    fn read(&self, disk: &dyn Disk, batches: &mut Vec<Batch>, reached: &mut Offset) -> Result<(), ScanError> {
        let (mut scan, mut bytes) =
            (Scan::new(disk, self.input.up_to(self.until), self.cursor, i64::MIN)?, 0);
        while let Some(batch) = scan.next()? {
            if scan.offset() > self.cursor {
                (*reached, bytes) = (scan.offset(), bytes + batch.len() as u64);
                batches.push(batch);
            }
            if bytes >= self.limits.slice {
                return Ok(());
            }
        }
        *reached = self.until;
        Ok(())
    }
}
