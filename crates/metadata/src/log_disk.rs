//! What the metadata remembers of a broker's disk of logs, so that the disk is not believed about its own age.
//!
//! A disk that was restored from a backup keeps its id. But its files may be newer than they were, and it has synced
//! fewer frames than its broker has reported. Either shows that it may be old. Neither shows a snapshot of the device
//! that was taken after the last report.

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

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogDisk {
    pub mark: DiskMark,
    /// The disk on which the broker's replicas were vouched for, unless this one is known to continue it. The
    /// controller fills it in.
    pub expected: Option<DiskMark>,
}

impl LogDisk {
    pub fn new(mark: DiskMark) -> Self {
        Self { mark, expected: None }
    }

    /// What to record when a broker registers with this disk, and its replicas were vouched for on that one.
    pub fn compared_with(self, vouched: DiskMark) -> Self {
        let expected = match (self.mark.has_files_of(vouched), self.mark.is_behind(vouched)) {
            (true, false) => None,
            // It will count those frames again, with other contents.
            (true, true) => Some(DiskMark { frames: u64::MAX, ..vouched }),
            (false, _) => Some(vouched),
        };
        Self { expected, ..self }
    }

    /// Whether it is another disk, a copy, or one that has gone back.
    pub fn may_be_old(self) -> bool {
        self.expected.is_some()
    }

    /// Whether it is known to lack frames that it had synced.
    pub fn has_gone_back(self) -> bool {
        self.expected.is_some_and(|expected| self.mark.is_behind(expected))
    }
}

/// The first two variants have the bytes of the `Option<DiskId>` that registrations used to hold.
#[derive(Serialize, Deserialize)]
enum Stored {
    Unknown,
    Id(DiskId),
    Whole(LogDisk),
}

pub(crate) fn serialize<S: Serializer>(disk: &Option<LogDisk>, to: S) -> Result<S::Ok, S::Error> {
    disk.map_or(Stored::Unknown, Stored::Whole).serialize(to)
}

pub(crate) fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Option<LogDisk>, D::Error> {
    Ok(match Stored::deserialize(from)? {
        Stored::Unknown => None,
        Stored::Id(id) => Some(LogDisk::new(DiskMark { id, birth: None, frames: 0 })),
        Stored::Whole(disk) => Some(disk),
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
    fn verdict(starts: &[DiskMark]) -> (bool, bool) {
        let register =
            |before: LogDisk, &next| LogDisk::new(next).compared_with(before.expected.unwrap_or(before.mark));
        let last = starts[1..].iter().fold(LogDisk::new(starts[0]), register);
        (last.may_be_old(), last.has_gone_back())
    }

    #[test]
    fn a_disk_may_be_old_unless_it_continues_the_one_that_was_vouched_for() {
        let vouched = mark(1, 1, 10);
        assert_eq!(verdict(&[vouched, vouched]), (false, false));
        assert_eq!(verdict(&[vouched, mark(1, 2, 10)]), (true, false));
        assert_eq!(verdict(&[vouched, mark(1, 2, 9)]), (true, true));
        assert_eq!(verdict(&[vouched, mark(1, 1, 9), mark(1, 1, 11)]), (true, true));
        assert_eq!(verdict(&[vouched, mark(2, 2, 0), mark(1, 1, 9)]), (true, true));
        assert_eq!(verdict(&[vouched, mark(2, 2, 0), vouched]), (false, false));
        assert_eq!(verdict(&[vouched, mark(1, 2, 9), vouched]), (false, false));
    }

    #[test]
    fn a_registration_with_only_an_id_is_read_and_casts_no_doubt() {
        #[derive(Deserialize)]
        struct Field(#[serde(with = "super")] Option<LogDisk>);
        let present = mark(300, 1, 10);
        let Field(stored) = decode(&encode(&Some(present.id))).unwrap();
        assert!(!LogDisk::new(present).compared_with(stored.unwrap().mark).may_be_old());
    }
}
