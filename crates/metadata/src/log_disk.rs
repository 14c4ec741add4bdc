//! What the metadata remembers of a broker's disk of logs, so that the disk is not believed about its own age.
//!
//! A disk that was restored from a backup keeps its id. But its files may be newer than they were, and it has synced
//! fewer frames than its broker has reported. Either shows that it may be old. Neither shows a snapshot of the device
//! that was taken after the last report, but another broker's log may.
//!
//! Copied files that reach the last report may be a folder that was moved, or a backup from just before the last writes.
//! They are taken for a backup unless they are from after a clean stop, or an operator has said what they are.

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use shoal_base::DiskId;

/// A disk as it was at some moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskMark {
    pub id: DiskId,
    /// When the files of its write-ahead log were made, if its file system says.
    pub birth: Option<u64>,
    /// The write-ahead log has synced at least so many frames.
    pub frames: u64,
}

impl DiskMark {
    fn has_files_of(self, earlier: Self) -> bool {
        self.id == earlier.id && self.birth.zip(earlier.birth).is_none_or(|(now, then)| now == then)
    }

    fn is_behind(self, earlier: Self) -> bool {
        self.id == earlier.id && self.frames < earlier.frames
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LogDisk {
    pub mark: DiskMark,
    /// The count of frames that it was once found to be short of, and has since reached again with other contents.
    pub overtaken: Option<u64>,
    /// The disk on which the broker's replicas were vouched for, unless this one is known to continue it. The
    /// controller fills it in.
    pub expected: Option<DiskMark>,
    /// An election has found one of its in-sync logs to lack committed records, and not all have been vouched for since.
    pub is_contradicted: bool,
    pub copy: Option<Copied>,
}

shoal_base::stored_form! {
    struct LogDisk {
        mark: DiskMark,
        overtaken: Option<u64>,
        expected: Option<DiskMark>,
    }
    without is_contradicted, copy
}

/// What is known of a disk whose files are copies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Copied {
    /// The run on its original may have synced more than it had reported.
    MayBeBackup,
    /// A broker says so after `shoal adopt --moved`. On record, it accounts for the copy that the next run starts on.
    AllWereMoved,
    /// From cluster version 11, a broker says so if its folder has the seal of the last run's clean stop. It is never on record.
    AfterStop,
}

impl LogDisk {
    pub fn new(mark: DiskMark) -> Self {
        Self { mark, overtaken: None, expected: None, is_contradicted: false, copy: None }
    }

    /// What to record when a broker registers with this disk, after a run on `last`. `is_accounted_for` says that a copy of
    /// that disk would hide no loss.
    pub fn following(self, last: Self, is_accounted_for: bool) -> Self {
        let continues = |earlier: DiskMark| self.mark.has_files_of(earlier) && !self.mark.is_behind(earlier);
        let expected = match last.expected {
            Some(vouched) if vouched.id == self.mark.id => {
                Some(vouched).filter(|_| !continues(vouched) || self.overtaken == Some(vouched.frames))
            }
            // The disk that is missing may yet be mounted again.
            Some(missing) if last.mark.id != self.mark.id || continues(last.mark) => Some(missing),
            _ => Some(last.mark).filter(|&vouched| !continues(vouched)),
        };
        let is_copy = expected.is_some_and(|it| it.id == self.mark.id && !self.mark.has_files_of(it));
        let is_unexplained = match last.copy {
            Some(Copied::MayBeBackup) => true,
            Some(Copied::AllWereMoved | Copied::AfterStop) => false,
            None => !is_accounted_for && !self.mark.has_files_of(last.mark),
        };
        let copy = (is_copy && is_unexplained).then_some(Copied::MayBeBackup);
        Self { expected, is_contradicted: last.is_contradicted, copy, ..self }
    }

    /// Whether it is a copy of the expected disk, or has gone back. Of another disk, each replica keeps its own doubt.
    pub fn may_be_old(self) -> bool {
        self.is_contradicted || self.expected.is_some_and(|expected| expected.id == self.mark.id)
    }

    /// The count of frames that it had synced, if it is known to lack some of them.
    pub fn short_of(self) -> Option<u64> {
        let expected = self.expected.filter(|expected| expected.id == self.mark.id)?;
        (self.mark.is_behind(expected) || self.overtaken == Some(expected.frames)).then_some(expected.frames)
    }

    pub fn has_gone_back(self) -> bool {
        self.short_of().is_some()
    }

    /// Whether disks that are all like this one must not elect a leader among themselves.
    pub fn needs_override(self) -> bool {
        self.has_gone_back() || self.copy == Some(Copied::MayBeBackup)
    }

    pub(crate) fn end_doubt(&mut self) {
        (self.expected, self.is_contradicted, self.copy) = (None, false, None);
    }

    /// Its broker may have yet to register on the copy.
    pub(crate) fn take_for_moved(&mut self) {
        self.copy = self.expected.is_none().then_some(Copied::AllWereMoved);
    }

    /// The same run has synced so many frames by now.
    pub(crate) fn reach(&mut self, frames: u64) {
        self.overtaken = self.short_of().or(self.overtaken);
        self.mark.frames = self.mark.frames.max(frames);
    }
}

/// The first two variants have the bytes of the `Option<DiskId>` that registrations used to hold.
#[derive(Serialize, Deserialize)]
enum Stored {
    Unknown,
    Id(DiskId),
    Whole(LogDisk),
    Contradicted(LogDisk),
    Copied { disk: LogDisk, is_contradicted: bool, copy: Copied },
}

pub(crate) fn serialize<S: Serializer>(disk: &Option<LogDisk>, to: S) -> Result<S::Ok, S::Error> {
    let stored = |disk: LogDisk| match (disk.copy, disk.is_contradicted) {
        (Some(copy), is_contradicted) => Stored::Copied { disk, is_contradicted, copy },
        (None, true) => Stored::Contradicted(disk),
        (None, false) => Stored::Whole(disk),
    };
    disk.map_or(Stored::Unknown, stored).serialize(to)
}

pub(crate) fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Option<LogDisk>, D::Error> {
    Ok(match Stored::deserialize(from)? {
        Stored::Unknown => None,
        Stored::Id(id) => Some(LogDisk::new(DiskMark { id, birth: None, frames: 0 })),
        Stored::Whole(disk) => Some(disk),
        Stored::Contradicted(disk) => Some(LogDisk { is_contradicted: true, ..disk }),
        Stored::Copied { disk, is_contradicted, copy } => {
            Some(LogDisk { is_contradicted, copy: Some(copy), ..disk })
        }
    })
}

#[cfg(test)]
mod tests {
    use std::num::NonZero;

    use shoal_base::{decode, encode};

    use super::*;

    fn mark(id: u32, birth: u64, frames: u64) -> DiskMark {
        DiskMark { id: DiskId(NonZero::new(id).unwrap()), birth: Some(birth), frames }
    }

    /// Whether the last of these may be old and has gone back, when nobody has vouched since the first.
    fn verdict(starts: &[LogDisk]) -> (bool, bool) {
        let last = starts[1..].iter().fold(starts[0], |last, next| next.following(last, true));
        (last.may_be_old(), last.has_gone_back())
    }

    #[test]
    fn a_disk_may_be_old_unless_it_continues_the_one_that_was_vouched_for() {
        let disk = |id, birth, frames| LogDisk::new(mark(id, birth, frames));
        let (vouched, older, blank) = (disk(1, 1, 10), disk(1, 1, 9), disk(2, 2, 5));
        assert_eq!(verdict(&[vouched, vouched]), (false, false));
        assert_eq!(verdict(&[vouched, disk(1, 2, 10)]), (true, false));
        assert_eq!(verdict(&[vouched, disk(1, 2, 9)]), (true, true));
        assert_eq!(
            verdict(&[vouched, older, LogDisk { overtaken: Some(10), ..disk(1, 1, 11) }]),
            (true, true)
        );
        assert_eq!(verdict(&[vouched, older, vouched]), (false, false));
        assert_eq!(verdict(&[vouched, blank, blank, older]), (true, true));
        assert_eq!(verdict(&[vouched, blank, blank, vouched]), (false, false));
        assert_eq!(verdict(&[vouched, blank, blank]), (false, false));
        assert_eq!(verdict(&[vouched, blank, disk(2, 2, 4)]), (true, true));
    }

    #[test]
    fn a_registration_with_only_an_id_is_read_and_casts_no_doubt() {
        #[derive(Deserialize)]
        struct Field(#[serde(with = "super")] Option<LogDisk>);
        let present = mark(300, 1, 10);
        let Field(stored) = decode(&encode(&Some(present.id))).unwrap();
        assert!(!LogDisk::new(present).following(stored.unwrap(), true).may_be_old());
    }
}
