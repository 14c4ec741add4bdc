//! The store's side of [a survey](crate::leading): finding the objects that a log is known to lack, and keeping copies of them.
//!
//! Only committed records are uploaded, so such an object may be the last copy of acknowledged ones. Its copy holds just its
//! batches, as a broker's set-aside file does, and no broker ever reads or deletes it. Once the copy has been read back, a
//! receipt in the topic's folder says so. An operator may therefore remove the copy at any time.

use std::io;

use bytes::Bytes;
use shoal_base::{Batches, Offset, mark};
use shoal_metadata::{Announced, BadObject, TimelineId};
use shoal_storage::{Fingerprint, History};

use crate::job::{Failure, MOST_KEYS, Outcome, Place};
use crate::leading::Upload;
use crate::listing::PAGE;
use crate::name::{Name, key_after};
use crate::object::open;

/// What the folder of a partition's receipts adds to the name of that of its objects.
pub const RECEIPTS: &str = ".copied";
const RECEIPT_TEXT: &str = "The object of this name has been copied to the folder set-aside.\n";

/// What shows a leader that its log lacks an object.
pub struct Memory {
    /// Without the epoch entries that only objects have shown, which are too rough. Its last epoch entry goes on beyond its end.
    pub history: History,
    pub announced: Announced,
    /// The metadata says that the partition has objects to set aside, and they wait for a claim.
    pub is_on_record: bool,
}

impl Memory {
    /// An object of an unknown timeline counts as soon as the start has cut it, since the log may never have served that part.
    fn lacks(&self, name: &Name, is_unknown: bool) -> bool {
        let is_unannounced = name.timeline != TimelineId::LEGACY && self.announced.excludes(name.end);
        is_excluded(&self.history, name)
            || is_unannounced
            || is_unknown && self.announced.excludes(name.base + 1)
    }
}

impl Place<'_> {
    /// Looks at the page of keys behind `after`, and copies one object at most. It passes over those that it may not copy.
    pub fn survey(&self, memory: &Memory, after: &str, may_copy: bool) -> Result<Outcome, Failure> {
        // A stale copy of the store lacks the objects, which must not pass for their having been set aside.
        if may_copy && !self.unless_held(self.access.rights.upload) {
            return Ok(Outcome::Finished);
        }
        let mut found = self.store.list(self.folder, after, PAGE.get())?;
        for name in found.iter().filter_map(|(key, _)| self.see_here(key)) {
            if !self.must_set_aside(memory, &name)? {
                continue;
            } else if !may_copy {
                return Ok(Outcome::Lacking(name.base));
            } else if self.may_set_aside(&name) {
                self.set_aside(&name)?;
                return Ok(Outcome::Surveyed(name.key(self.folder)));
            }
        }
        Ok(match found.len() < PAGE.get() {
            true => Outcome::Finished,
            false => Outcome::Surveyed(found.pop().expect("the page is full").0),
        })
    }

    pub fn find_unsaved(&self, from: Offset) -> Result<Outcome, Failure> {
        for folder in [self.folder.to_owned(), format!("{}{RECEIPTS}", self.folder)] {
            let mut after = Some(key_after(&folder, from));
            while let Some(key) = after {
                let mut found = self.store.list(&folder, &key, MOST_KEYS)?;
                if found.iter().any(|(key, _)| self.see(key).is_some_and(|it| it.base == from)) {
                    return Ok(Outcome::Finished);
                }
                after = (found.len() == MOST_KEYS).then(|| found.swap_remove(MOST_KEYS - 1).0);
            }
        }
        Ok(Outcome::Absent(BadObject::to_set_aside(from)))
    }

    pub fn must_set_aside(&self, memory: &Memory, name: &Name) -> io::Result<bool> {
        // Without a right to copy it, a receipt matters only until one object is known to have none.
        let waits = memory.is_on_record && !self.access.ownership.owns(name.timeline);
        Ok(memory.lacks(name, self.is_unknown(name))
            && (waits || self.get_if_there(&self.receipt_of(name), None)?.is_none()))
    }

    /// An upload looks for rivals, then has its end announced, and then puts. An announcement before the look could cover a
    /// forgotten object, which a sweep would then delete.
    pub fn look_and_upload(&self, mut upload: Box<Upload>) -> Result<Outcome, Failure> {
        self.find_marker()?;
        let ours = upload.name;
        if let Some(look) = &upload.look {
            let (mut later, mut last_key) =
                (Vec::new(), Some(key_after(self.folder, ours.base.min(look.announced))));
            while let Some(key) = last_key {
                last_key = self.list_once(&key, MOST_KEYS, |name, _| later.push(name))?;
            }
            later.retain(|it| !is_excluded(&look.history, it));
            let rivals = self.rivals_among(&later, &ours, &upload.contents.pieces)?;
            if !rivals.is_empty() {
                return Ok(Outcome::Rivals(rivals));
            }
            if look.announced < ours.end {
                let until = if later.iter().all(|it| it.end <= look.announced) {
                    // Whatever is uploaded up to there from now on, in any past, has the records that the log has now.
                    look.stable.max(ours.end)
                } else if ours.base <= look.announced {
                    ours.end
                } else {
                    // The upload before it has yet to compare its part.
                    look.announced
                };
                upload.look.take_if(|_| ours.end <= until);
                return Ok(Outcome::Unannounced(upload, until));
            }
        }
        self.upload(ours, upload.contents).map(|()| Outcome::Finished)
    }

    /// A broker that is reverted with its memory writes its offsets again in the same epoch entry, so only the contents can tell.
    fn rivals_among(&self, others: &[Name], ours: &Name, pieces: &[Batches]) -> io::Result<Vec<Name>> {
        let mut rivals = Vec::new();
        for &name in others.iter().filter(|it| it.base < ours.end && ours.base < it.end) {
            let theirs = sound_fingerprints(&name, self.store.get(&name.key(self.folder), None)?);
            let differs = |our: Fingerprint| {
                let their = theirs.get(theirs.partition_point(|it| it.end <= our.base));
                their.is_some_and(|it| it.base < our.end && *it != our)
            };
            rivals.extend(fingerprints(pieces).any(differs).then_some(name));
        }
        Ok(rivals)
    }

    pub fn displace(&self, rivals: &[Name]) -> Result<Outcome, Failure> {
        if !rivals.iter().all(|it| self.may_rewrite(it)) {
            return Ok(Outcome::Held);
        }
        for name in rivals {
            match self.set_aside(name) {
                Err(Failure::Away(error)) if error.kind() == io::ErrorKind::NotFound => {}
                copied => copied.and_then(|()| self.delete(&[name.key(self.folder)]))?,
            }
        }
        Ok(Outcome::Finished)
    }

    fn set_aside(&self, name: &Name) -> Result<(), Failure> {
        let key = name.key(self.folder);
        let (copy, mut batches) = (key.replacen('/', "/set-aside/", 1), self.store.get(&key, None)?);
        batches.truncate(name.bytes as usize);
        self.put(&copy, batches.clone())?;
        if self.store.get(&copy, None)? != batches {
            return Err(io::Error::other("a copy was not read back as it was written").into());
        }
        mark!("tier: an object that the log lacks is set aside");
        Ok(self.store.put(&self.receipt_of(name), RECEIPT_TEXT.into())?)
    }

    fn receipt_of(&self, name: &Name) -> String {
        name.key(&format!("{}{RECEIPTS}", self.folder))
    }
}

fn is_excluded(history: &History, name: &Name) -> bool {
    name.last.is_some_and(|last| history.excludes(last, name.end))
}

fn fingerprints(pieces: &[Batches]) -> impl Iterator<Item = Fingerprint> {
    pieces.iter().flat_map(Batches::headers).filter_map(Fingerprint::of)
}

/// Of the blocks that a reader could be served.
fn sound_fingerprints(name: &Name, object: Bytes) -> Vec<Fingerprint> {
    fingerprints(&Vec::from_iter(open(name, object).filter_map(|it| it.1).flatten())).collect()
}
