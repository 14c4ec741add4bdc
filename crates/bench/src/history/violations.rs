//! The ways in which a log can break its promises, each counted and with one example.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Violation {
    Lost,
    AcknowledgedTwice,
    Gap,
    Changed,
    Duplicate,
    Reordered,
    Corrupt,
    NeverSent,
    Unreadable,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(match self {
            Self::Lost => "acknowledged records lost or moved",
            Self::AcknowledgedTwice => "offsets acknowledged twice",
            Self::Gap => "gaps in the offsets",
            Self::Changed => "records that changed after they were read",
            Self::Duplicate => "records stored twice",
            Self::Reordered => "records out of their producer's order",
            Self::Corrupt => "corrupt records",
            Self::NeverSent => "records that were never sent",
            Self::Unreadable => "partitions that could not be read to their end",
        })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Finding {
    pub count: u64,
    pub example: String,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Violations(BTreeMap<Violation, Finding>);

impl Violations {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = (&Violation, &Finding)> {
        self.0.iter()
    }

    pub(super) fn add(&mut self, violation: Violation, example: impl FnOnce() -> String) {
        self.finding(violation, example).count += 1;
    }

    /// Takes in what was found at `place`.
    pub(crate) fn absorb(&mut self, place: &str, other: Self) {
        for (violation, Finding { count, example }) in other.0 {
            self.finding(violation, || format!("{place}: {example}")).count += count;
        }
    }

    fn finding(&mut self, violation: Violation, example: impl FnOnce() -> String) -> &mut Finding {
        self.0.entry(violation).or_insert_with(|| Finding { count: 0, example: example() })
    }
}
