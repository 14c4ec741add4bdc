//! Erases deleted records from the objects that the tier's start has *cut*.
//!
//! Such an object is written again under a new name, from the start on. The old one [counts](Name::rank) for as long as it is
//! there, and goes once the new one has been read back.

use std::cmp::Reverse;
use std::ops::Range;

use bytes::Bytes;
use shoal_base::{Batch, Batches, LeaderEpoch, Offset};
use shoal_records::retain;
use shoal_storage::History;

use crate::job::{Failure, Outcome, Place};
use crate::listing::PAGE;
use crate::name::{Name, key_after};
use crate::object::{Contents, Index, open, past_in};

impl Place<'_> {
    /// Deals with one object at most, among those that end within the recorded offsets.
    pub fn erase(
        &self,
        history: &History,
        Range { start, end }: Range<Offset>,
        attempt: (LeaderEpoch, u64),
    ) -> Result<Outcome, Failure> {
        let page = self.list(history, start, PAGE.get())?;
        let names = || page.having(start).map(|it| it.name);
        // A later leader's may be garbled, and would outrank ours.
        if names().any(|it| it.rewrite > Some(attempt)) {
            return Ok(Outcome::Finished);
        }
        // An earlier erasure may have left a garbled attempt beside the sound one.
        let is_due = |name: &Name| name.end <= end && page.cut_by(start).any(|it| it.is_form_of(name));
        let mut due = Vec::from_iter(names().filter(is_due));
        due.sort_by_key(|it| Reverse(it.rank()));
        for &old in &due {
            let Some(object) = self.get_if_there(&old.key(self.folder), None)? else { continue };
            if let Some(contents) = contents_from(start, &old, object) {
                let bytes = contents.pieces.iter().map(|it| it.len() as u64).sum();
                let bytes_before = old.totals().0.saturating_sub(bytes);
                self.upload(
                    Name { base: start, bytes, bytes_before, rewrite: Some(attempt), ..old },
                    contents,
                )?;
                for other in due.iter().filter(|&&it| it.is_form_of(&old) && it != old) {
                    self.store.delete(&[other.key(self.folder)])?;
                }
            } else if page.holder_of(start).is_none_or(|it| due.contains(&it.name) || it.until < old.end) {
                // It waits to be put back.
                continue;
            }
            self.store.delete(&[old.key(self.folder)])?;
            return Ok(Outcome::Unfinished);
        }
        Ok(Outcome::Finished)
    }

    /// For an object that a reader has found missing.
    pub fn fate_of(&self, name: &Name) -> Result<Outcome, Failure> {
        let mut is_replaced = false;
        self.list_once(&key_after(self.folder, name.end - 1), PAGE.get(), |it, _| {
            is_replaced |= it.is_form_of(name) && (name.base, name.rewrite) < (it.base, it.rewrite)
        })?;
        Ok(if is_replaced { Outcome::Replaced } else { Outcome::Bad { is_missing: true } })
    }
}

/// `None` if what is to stay is corrupt.
fn contents_from(start: Offset, name: &Name, object: Bytes) -> Option<Contents> {
    let index = object.get(name.bytes as usize..)?;
    let (aborted, past) = (Index::read(name, index)?.aborted, past_in(index));
    let blocks = open(name, object).filter(|it| start < it.0).map(|it| it.1).collect::<Option<Vec<_>>>()?;
    let batches = blocks.into_iter().flatten().flat_map(Batches::split);
    let thin = |batch: Batch| match batch.header().base_offset() < start {
        // Records that cannot be decoded stay, as they do in a segment.
        true => retain(&batch, |record| start <= record.offset).unwrap_or(batch).into(),
        false => Batches::from(batch),
    };
    let pieces = batches.filter(|it| start < it.header().end_offset()).map(thin).collect();
    Some(Contents { pieces, aborted, past })
}
