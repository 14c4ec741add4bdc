//! Cluster versions. One number covers all that brokers store and send to each other.

use std::fmt;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version(pub u8);

impl Version {
    /// Folders of formats 6 to 8 are older than cluster versions, and become this one when they are opened.
    pub const V9: Self = Self(9);
    /// It brings transactions, tiered topics and mirrored topics.
    pub const V10: Self = Self(10);
    /// For whatever release 0.3.0 cannot read.
    pub const V11: Self = Self(11);
    /// For whatever release 0.4.0 cannot read.
    pub const V12: Self = Self(12);
    /// Its name among the features of Kafka's protocol.
    pub const FEATURE: &str = "shoal.version";
}

/// The versions at which a binary can work, both included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Versions {
    pub oldest: Version,
    pub newest: Version,
}

impl Versions {
    /// Of this binary. The state machines are given theirs, so that tests can mix them.
    pub const SUPPORTED: Self = Self { oldest: Version::V9, newest: Version::V12 };

    /// Of release 0.2.0.
    pub const FIRST: Self = Self { oldest: Version::V9, newest: Version::V9 };

    /// Of release 0.3.0.
    pub const SECOND: Self = Self { oldest: Version::V9, newest: Version::V10 };

    /// Of release 0.4.0.
    pub const THIRD: Self = Self { oldest: Version::V9, newest: Version::V11 };

    pub fn contains(self, version: Version) -> bool {
        (self.oldest..=self.newest).contains(&version)
    }
}

/// That of metadata in which no raise is on record.
impl Default for Version {
    fn default() -> Self {
        Self::V9
    }
}

impl fmt::Display for Version {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl fmt::Display for Versions {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.oldest == self.newest {
            true => write!(f, "{}", self.newest),
            false => write!(f, "{} to {}", self.oldest, self.newest),
        }
    }
}
