//! The two ways in which disk work fails: one can be tried again, and the other must not be.

use std::io;

use shoal_disk::is_full;

#[derive(Debug)]
pub(crate) enum Trouble {
    /// Nothing is in doubt, as when there was no room or no descriptor. The work can be done again.
    Passing(io::Error),
    /// What the disk holds is unknown, and trying again would prove nothing.
    Fatal(io::Error),
}

impl Trouble {
    pub fn of_write(error: io::Error) -> Self {
        if is_full(&error) { Self::Passing(error) } else { Self::Fatal(error) }
    }

    pub fn is_lack_of_room(&self) -> bool {
        matches!(self, Self::Passing(error) if is_full(error))
    }

    /// For recovery, which must get by on a full disk.
    pub fn unless_full(self) -> io::Result<()> {
        match self {
            Self::Passing(error) if is_full(&error) => Ok(()),
            Self::Passing(error) | Self::Fatal(error) => Err(error),
        }
    }
}

/// What an error of recovery holds if a file's checksums are right and it still cannot be read. The disk is not to blame.
#[derive(Debug, thiserror::Error)]
#[error("the {0} was written by another version of Shoal")]
pub struct OtherVersion(pub(crate) &'static str);
