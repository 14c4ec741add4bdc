//! Writes the leader's batches to new segments, which are to take the place of an outdated log's own.
//!
//! The old segments are not touched. Whatever they hold that the leader lacks is set aside before they can go.

use std::ops::Range;

use shoal_base::{Batch, ClusterTime, Offset};
use shoal_disk::Disk;
use shoal_records::Records;

use crate::log::{Compacted, Provenance};
use crate::repair::Patch;
use crate::segment::{FileId, Flaw, Scan, ScanError, Segment, WriteBack, keep_bytes};
use crate::set_aside::SetAsideFile;
use crate::trouble::Trouble;

/// What has been written, and has yet to take its place in the log.
pub(crate) struct Draft {
    pub offsets: Range<Offset>,
    pub outputs: Vec<Segment>,
    /// What no replica can read.
    pub damage: Vec<(FileId, Range<Offset>)>,
    /// What holds of all the leader's batches so far, in this draft and in earlier ones.
    pub compacted: Compacted,
    pub source: Provenance,
    /// Takes the batches that the leader lacks. It is named like a segment until it is whole, so that a start removes it.
    pub surplus: FileId,
    pub surplus_bytes: u64,
}

impl Draft {
    pub fn files(&self) -> impl Iterator<Item = FileId> {
        self.outputs.iter().map(|output| output.file).chain([self.surplus])
    }
}

pub(crate) enum Stop {
    /// The disk refuses to read the old segment, which may hold more than the leader's.
    Refused(FileId, Flaw),
    Trouble(Trouble),
}

impl From<Trouble> for Stop {
    fn from(trouble: Trouble) -> Self {
        Self::Trouble(trouble)
    }
}

/// The job that adds one patch to a draft.
pub(crate) struct Step {
    pub draft: Draft,
    pub patch: Patch,
    /// The only old segment with any of the patch's offsets, or else the one that follows them.
    pub input: Option<Segment>,
    /// Of the patch's batches, at the latest.
    pub arrived: ClusterTime,
    /// Given if the patch completes the draft.
    pub name_of_surplus: Option<SetAsideFile>,
    pub index_interval: u64,
    pub stop: Option<Stop>,
    pub free_bytes: Option<u64>,
}

impl Step {
    pub fn run(&mut self, disk: &dyn Disk) {
        self.stop = self.keep_surplus(disk).and_then(|()| Ok(self.write_patch(disk)?)).err();
        self.free_bytes = disk.free_bytes().ok();
    }

    fn write_patch(&mut self, disk: &dyn Disk) -> Result<(), Trouble> {
        let Some(output) = self.draft.outputs.last_mut() else { return Ok(()) };
        if self.patch.is_hole {
            self.draft.damage.push((output.file, self.patch.offsets.clone()));
            output.leave_hole(self.patch.offsets.end, &self.input.unwrap_or(*output));
            output.open = false;
        }
        if self.patch.batches.is_empty() {
            return Ok(());
        }
        let mut piece = output.begin_piece();
        self.patch.batches.iter().for_each(|it| output.push(&it.0, &mut piece, self.index_interval));
        output.arrived = self.arrived;
        piece.write(disk, &mut Vec::new(), WriteBack::InTurns)
    }

    fn keep_surplus(&mut self, disk: &dyn Disk) -> Result<(), Stop> {
        let name = self.draft.surplus.log_name();
        let mut from = self.patch.offsets.start;
        while let Some(input) = self.input.map(|it| it.up_to(self.patch.offsets.end))
            && from.max(input.base) < input.end
            && let Some(flaw) = self.copy_surplus(disk, input, from)?
        {
            if flaw.error.is_some() {
                return Err(Stop::Refused(input.file, flaw));
            }
            keep_bytes(disk, input, &flaw, &flaw.name_in(input.file))?;
            from = flaw.offsets.end;
        }
        if let Some(whole) = self.name_of_surplus.as_ref().filter(|_| self.draft.surplus_bytes > 0) {
            disk.rename(&name, &whole.to_string()).map_err(Trouble::Passing)?;
            disk.sync_names().map_err(Trouble::Fatal)?;
        }
        Ok(())
    }

    /// Returns the damage at which it had to stop.
    fn copy_surplus(
        &mut self,
        disk: &dyn Disk,
        input: Segment,
        from: Offset,
    ) -> Result<Option<Flaw>, Trouble> {
        let mut file = None;
        let mut scan = Scan::new(disk, input, from, i64::MIN);
        while let Ok(open) = &mut scan {
            match open.next() {
                Ok(None) => break,
                Ok(Some(batch)) if batch.header().end_offset() <= from || self.patch_has(&batch) => {}
                Ok(Some(batch)) => {
                    let opened = file.map_or_else(|| disk.open(&self.draft.surplus.log_name()), Ok);
                    let opened = opened.map_err(Trouble::Passing)?;
                    opened.write_at(self.draft.surplus_bytes, &batch).map_err(Trouble::of_write)?;
                    self.draft.surplus_bytes += batch.len() as u64;
                    file = Some(opened);
                }
                Err(error) => scan = Err(error),
            }
        }
        file.map_or(Ok(()), |file| file.sync()).map_err(Trouble::Fatal)?;
        match scan {
            Ok(_) => Ok(None),
            Err(ScanError::Damaged(flaw)) => Ok(Some(flaw)),
            Err(ScanError::Passing(error)) => Err(Trouble::Passing(error)),
        }
    }

    fn patch_has(&self, ours: &Batch) -> bool {
        let (batches, end) = (&self.patch.batches, ours.header().end_offset());
        let theirs =
            batches.binary_search_by_key(&end, |it| it.0.header().end_offset()).map(|at| &batches[at].0);
        let covers = |theirs| {
            let both = offsets_in(ours).zip(offsets_in(theirs));
            both.is_some_and(|(ours, theirs)| ours.iter().all(|it| theirs.binary_search(it).is_ok()))
        };
        ours.header().record_count() == 0 || theirs.is_ok_and(|theirs| theirs == ours || covers(theirs))
    }
}

fn offsets_in(batch: &Batch) -> Option<Vec<Offset>> {
    let (mut records, mut offsets) = (Records::of(batch).ok()?, Vec::new());
    while let Some(record) = records.next_record().ok()? {
        offsets.push(record.offset);
    }
    Some(offsets)
}
