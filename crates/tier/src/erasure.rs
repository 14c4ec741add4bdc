//! Erases deleted records from the objects that the tier's start has *cut*.
//!
//! Such an object is written again under a new name, from the start on. The old one [counts](Name::rank) for as long as it is
//! there, and goes once the new one has been read back.

use std::cmp::Reverse;
use std::io;
use std::ops::Range;

use bytes::Bytes;
use shoal_base::{Batch, Batches, LeaderEpoch, Offset};
use shoal_metadata::TimelineId;
use shoal_records::retain;
use shoal_storage::History;

use crate::job::{Failure, Outcome, Place};
use crate::listing::{Listing, PAGE, Past};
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
        let mut page = self.list(history, start, PAGE.get())?;
        page.overhanging = self.overhanging(&page, start)?;
        let names = || page.having(start).map(|it| it.name);
        // A later leader's may be garbled, and would outrank ours.
        if names().any(|it| it.rewrite > Some(attempt)) {
            return Ok(Outcome::Finished);
        }
        // An earlier erasure may have left a garbled attempt beside the sound one.
        let is_due = |name: &Name| name.end <= end && page.cut_by(start).any(|it| it.is_form_of(name));
        let mut due = Vec::from_iter(names().filter(is_due));
        due.sort_by_key(|it| Reverse(it.rank()));
        if !due.iter().all(|it| self.may_rewrite(it)) {
            return Ok(Outcome::Finished);
        }
        for &old in &due {
            // The one that counts goes last.
            let forms = || due.iter().rev().filter(|it| it.is_form_of(&old));
            // An attempt that only failed to delete is finished, and not repeated. So no form ever goes but for a later one.
            let newest = forms().max_by_key(|it| it.rewrite).expect("it is a form of itself");
            if forms().count() > 1 && self.is_sound(newest)? {
                for other in forms().filter(|&it| it != newest) {
                    self.delete(&[other.key(self.folder)])?;
                }
                return Ok(Outcome::Unfinished);
            }
            let Some(object) = self.get_object(&old, None)? else { continue };
            if let Some(contents) = contents_from(start, &old, object) {
                self.upload(Name { base: start, rewrite: Some(attempt), ..old }, contents)?;
                for other in due.iter().filter(|&&it| it.is_form_of(&old) && it != old) {
                    self.delete(&[other.key(self.folder)])?;
                }
            } else if !self.are_sound(other_holders(&page, start..old.end, &due))? {
                // It waits to be put back.
                continue;
            }
            self.delete(&[old.key(self.folder)])?;
            return Ok(Outcome::Unfinished);
        }
        Ok(Outcome::Finished)
    }

    /// The objects that are named by the start, though their first batch may have records before it. One that tells its
    /// past, that has a timeline, or that an erasure has made, was [thinned](thin).
    pub fn overhanging(&self, page: &Listing, start: Offset) -> io::Result<Vec<Name>> {
        let mut found = Vec::new();
        for name in page.having(start).filter(|it| start > 0 && it.has_its_size).map(|it| it.name) {
            if name.base == start
                && name.rewrite.is_none()
                && name.timeline == TimelineId::LEGACY
                && let Some(first) = self.read(&name, 0..size_of::<Offset>() as u64)?
                && first.first_chunk().is_some_and(|&it| Offset::from_be_bytes(it) < start)
                && matches!(self.read_past(&name)?, Past::Untold)
            {
                found.push(name);
            }
        }
        Ok(found)
    }

    /// The corrupt object that they stand in for may have the only sound copy of some record.
    fn are_sound(&self, holders: Option<Vec<Name>>) -> Result<bool, Failure> {
        let Some(holders) = holders else { return Ok(false) };
        holders.iter().try_fold(true, |all, it| Ok(all && self.is_sound(it)?))
    }

    fn is_sound(&self, name: &Name) -> Result<bool, Failure> {
        self.find_marker()?;
        let object = self.get_object(name, None)?;
        Ok(object.is_some_and(|it| open(name, it).all(|(_, batches)| batches.is_some())))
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

/// The objects that together hold all these offsets, if none of them is `due`.
fn other_holders(page: &Listing, mut offsets: Range<Offset>, due: &[Name]) -> Option<Vec<Name>> {
    let mut holders = Vec::new();
    while !offsets.is_empty() {
        let holder = page.holder_of(offsets.start).filter(|it| !due.contains(&it.name))?;
        holders.push(holder.name);
        offsets.start = holder.until;
    }
    Some(holders)
}

/// `None` if what is to stay is corrupt.
fn contents_from(start: Offset, name: &Name, object: Bytes) -> Option<Contents> {
    let index = object.get(name.bytes as usize..)?;
    let (aborted, past) = (Index::read(name, index)?.aborted, past_in(index));
    let blocks = open(name, object).filter(|it| start < it.0).map(|it| it.1).collect::<Option<Vec<_>>>()?;
    let batches = blocks.into_iter().flatten().flat_map(Batches::split);
    let pieces = batches.filter(|it| start < it.header().end_offset()).map(Batches::from).collect();
    Some(Contents { pieces, aborted, past })
}

/// Takes the records before an object's base out of its first batch. The name's totals stay.
pub fn thin(name: &mut Name, pieces: &mut Vec<Batches>) {
    let thinned = |batch: Batch| match batch.header().base_offset() < name.base {
        // Records that cannot be decoded stay, as they do in a segment.
        true => retain(&batch, |record| name.base <= record.offset).unwrap_or(batch).into(),
        false => Batches::from(batch),
    };
    let first = pieces.remove(0);
    pieces.splice(..0, first.split().map(thinned));
    let bytes = pieces.iter().map(|it| it.len() as u64).sum();
    (name.bytes, name.bytes_before) = (bytes, name.totals().0.saturating_sub(bytes));
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;
    use std::collections::BTreeMap;

    use shoal_base::{ClusterTime, NewBatch};
    use shoal_metadata::Ownership;
    use shoal_storage::Vintage;

    use super::*;
    use crate::access::{Access, Rights};
    use crate::job::ObjectStore;
    use crate::listing::Listed;
    use crate::object::seal;

    const FOLDER: &str = "partition";
    const MARKER: &str = "marker";

    struct Store(RefCell<BTreeMap<String, Bytes>>);

    impl ObjectStore for Store {
        fn put(&self, key: &str, bytes: Bytes) -> io::Result<()> {
            self.0.borrow_mut().insert(key.to_owned(), bytes);
            Ok(())
        }

        fn get(&self, key: &str, range: Option<Range<u64>>) -> io::Result<Bytes> {
            let object = self.0.borrow().get(key).cloned().ok_or(io::ErrorKind::NotFound)?;
            Ok(range.map_or(object.clone(), |it| object.slice(it.start as usize..it.end as usize)))
        }

        fn list(&self, folder: &str, after: &str, most: usize) -> io::Result<Vec<(String, u64)>> {
            let objects = self.0.borrow();
            let found = objects.iter().filter(|(key, _)| key.starts_with(folder) && key.as_str() > after);
            Ok(found.take(most).map(|(key, object)| (key.clone(), object.len() as u64)).collect())
        }

        fn delete(&self, keys: &[String]) -> io::Result<()> {
            self.0.borrow_mut().retain(|key, _| !keys.contains(key));
            Ok(())
        }
    }

    impl Store {
        /// An object with a batch for each offset. Gives its key.
        fn upload(&self, offsets: Range<Offset>, epoch: i32, is_garbled: bool) -> String {
            let batch = |offset| NewBatch::wrap(b"record", 1, 0, None).place(offset, LeaderEpoch(0)).into();
            let pieces: Vec<Batches> = offsets.clone().map(batch).collect();
            let bytes = pieces.iter().map(|it| it.len() as u64).sum();
            let mut name = Name { bytes, ..listed(offsets, epoch).name };
            let mut object = seal(&mut name, Contents { pieces, aborted: Vec::new(), past: None }).to_vec();
            object[bytes as usize - 1] ^= u8::from(is_garbled);
            self.put(&name.key(FOLDER), object.into()).unwrap();
            name.key(FOLDER)
        }

        /// Runs one step, in a cluster that owns every object.
        fn erase(&self, recorded: Range<Offset>) {
            let mut ownership = Ownership::default();
            ownership.meet(TimelineId::LEGACY, None).is_owned = true;
            let rights = Rights { delete: true, upload: true };
            let access =
                Access { marker: MARKER.into(), ownership: ownership.into(), rights, ..Access::default() };
            let place = Place { store: self, access: &access, folder: FOLDER, sightings: RefCell::default() };
            assert!(place.erase(&History::of([], recorded.end), recorded, (LeaderEpoch(3), 0)).is_ok());
        }
    }

    fn listed(Range { start, end }: Range<Offset>, epoch: i32) -> Listed {
        let name = Name {
            base: start,
            end,
            upload: (LeaderEpoch(epoch), 0),
            last: None,
            bytes: 1,
            index_bytes: 1,
            index_checksum: 0,
            vintage: Vintage { timestamp: 0, has_undated: false, arrived: ClusterTime::default() },
            bytes_before: 0,
            max_timestamp_before: 0,
            rewrite: None,
            timeline: TimelineId::LEGACY,
        };
        Listed { name, until: end, has_its_size: true, is_unknown: false, is_next: false }
    }

    /// `journal/bugs/garbled-leftover-is-never-erased.md`
    #[test]
    fn a_leftover_is_not_needed_if_several_later_objects_hold_its_records_without_a_gap() {
        for (second_begins, is_held) in [(110, true), (111, false)] {
            let objects = vec![listed(109..110, 2), listed(97..125, 1), listed(second_begins..128, 2)];
            let (due, page) = ([objects[1].name], Listing { objects, ..Listing::default() });
            assert_eq!(other_holders(&page, 109..125, &due).map(|it| it.len()), is_held.then_some(2));
        }
    }

    /// The leftover may have the only sound copy of what a garbled one holds.
    #[test]
    fn a_garbled_leftover_is_erased_only_if_every_object_that_stands_in_for_it_is_sound() {
        for garbled in [None, Some(109), Some(110)] {
            let store = Store(BTreeMap::from([(MARKER.to_owned(), Bytes::new())]).into());
            let leftover = store.upload(97..125, 1, true);
            let stand_ins =
                [109..110, 110..128].map(|it| store.upload(it.clone(), 2, garbled == Some(it.start)));
            store.erase(109..128);
            assert_eq!(store.get(&leftover, None).is_ok(), garbled.is_some(), "garbled: {garbled:?}");
            assert!(stand_ins.iter().all(|key| store.get(key, None).is_ok()));
        }
    }
}
