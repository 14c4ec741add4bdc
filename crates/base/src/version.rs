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
    /// For whatever release 0.5.0 cannot read.
    pub const V13: Self = Self(13);
    /// Its name among the features of Kafka's protocol.
    pub const FEATURE: &str = "shoal.version";
}

/// The versions at which a binary serves clients, both included. It opens the folders of earlier ones only to raise their
/// cluster to the oldest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Versions {
    pub oldest: Version,
    pub newest: Version,
}

impl Versions {
    /// Of this binary. The state machines are given theirs, so that tests can mix them.
    pub const SUPPORTED: Self = Self { oldest: Version::V11, newest: Version::V13 };

    /// As near as this code can play release 0.5.0. A cluster that it founds stays at version 12.
    pub const LAST_RELEASE: Self = Self { oldest: Version::V11, newest: Version::V12 };

    /// The same for release 0.4.0, whose clusters stay at version 11.
    pub const OF_VERSION_11: Self = Self { oldest: Version::V11, newest: Version::V11 };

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
