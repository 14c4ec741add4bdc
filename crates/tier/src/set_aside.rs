//! The store's side of [a survey](crate::leading): finding the objects that a log is known to lack, and keeping copies of them.
//!
//! Only committed records are uploaded, so such an object may be the last copy of acknowledged ones. Its copy holds just its
//! batches, as a broker's set-aside file does, and no broker ever reads or deletes it. Once the copy has been read back, a
//! receipt in the topic's folder says so. An operator may therefore remove the copy at any time.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use shoal_base::{Batches, LeaderEpoch, Offset, mark};
use shoal_storage::{Fingerprint, History};

use crate::job::{Failure, MOST_KEYS, Outcome, Place};
use crate::listing::PAGE;
use crate::name::{Name, key_after};
use crate::object::open;

const RECEIPT_TEXT: &str = "The object of this name has been copied to the folder set-aside.\n";

/// What shows a leader that its log lacks an object.
pub struct Memory {
    /// Without the reigns that only objects have shown, which are too rough. Its last reign goes on beyond its end.
    pub history: History,
    pub epoch: LeaderEpoch,
    /// The start has passed these before this leader sent any. So only a past from which it was reverted can have done that.
    pub unsent: Vec<Range<Offset>>,
}

impl Memory {
    fn lacks(&self, name: &Name) -> bool {
        is_excluded(&self.history, name)
            || self.epoch <= name.upload.0 && self.unsent.iter().any(|it| it.contains(&(name.end - 1)))
    }
}

impl Place<'_> {
    /// Looks at the page of keys behind `after`, and copies one object at most.
    pub fn survey(&self, memory: &Memory, after: &str, may_copy: bool) -> Result<Outcome, Failure> {
        let mut found = self.store.list(self.folder, after, PAGE.get())?;
        let names = found.iter().filter_map(|(key, _)| Name::parse(self.folder, key));
        Ok(match self.first_to_set_aside(memory, names)? {
            Some(name) if may_copy => {
                self.set_aside(&name)?;
                Outcome::Surveyed(name.key(self.folder))
            }
            Some(name) => Outcome::Lacking(name.base),
            None if found.len() < PAGE.get() => self.find_marker().map(|()| Outcome::Finished)?,
            None => Outcome::Surveyed(found.pop().expect("the page is full").0),
        })
    }

    pub fn first_to_set_aside(
        &self,
        memory: &Memory,
        names: impl Iterator<Item = Name>,
    ) -> io::Result<Option<Name>> {
        for name in names.filter(|name| memory.lacks(name)) {
            if self.get_if_there(&self.receipt_of(&name), None)?.is_none() {
                return Ok(Some(name));
            }
        }
        Ok(None)
    }

    /// A run that is reverted with its memory writes its offsets again in the same reign, so only the contents can tell.
    pub fn rivals_of(&self, ours: &Name, pieces: &[Batches], history: &History) -> io::Result<Vec<Name>> {
        let (mut later, mut rivals, mut last_key) =
            (Vec::new(), Vec::new(), Some(key_after(self.folder, ours.base)));
        while let Some(key) = last_key {
            last_key = self.list_once(&key, MOST_KEYS, |name, _| later.push(name))?;
        }
        for name in later.into_iter().filter(|it| it.base < ours.end && !is_excluded(history, it)) {
            let theirs = sound_fingerprints(&name, self.store.get(&name.key(self.folder), None)?);
            let differs = |our: Fingerprint| {
                let their = theirs.get(theirs.partition_point(|it| it.end <= our.base));
                their.is_some_and(|it| it.base < our.end && *it != our)
            };
            rivals.extend(fingerprints(pieces).any(differs).then_some(name));
        }
        Ok(rivals)
    }

    pub fn displace(&self, rivals: &[Name]) -> io::Result<()> {
        rivals.iter().try_for_each(|name| match self.set_aside(name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            copied => copied.and_then(|()| self.store.delete(&[name.key(self.folder)])),
        })
    }

    fn set_aside(&self, name: &Name) -> io::Result<()> {
        let key = name.key(self.folder);
        let (copy, mut batches) = (key.replacen('/', "/set-aside/", 1), self.store.get(&key, None)?);
        batches.truncate(name.bytes as usize);
        self.store.put(&copy, batches.clone())?;
        if self.store.get(&copy, None)? != batches {
            return Err(io::Error::other("a copy was not read back as it was written"));
        }
        mark!("tier: an object that the log lacks is set aside");
        self.store.put(&self.receipt_of(name), RECEIPT_TEXT.into())
    }

    fn receipt_of(&self, name: &Name) -> String {
        name.key(&format!("{}.copied", self.folder))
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
