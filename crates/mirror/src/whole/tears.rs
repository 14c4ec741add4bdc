//! Why a copy may have transactions in part. The target notes each reason before the markers that it is about, and each
//! passes at a [horizon](Horizon) of its own.

use std::collections::BTreeSet;

use shoal_base::Offset;
use shoal_metadata::CopyNote;
use uuid::Uuid;

use crate::cluster::{DOUBTS, TEARS};
use crate::ends::Key;
use crate::horizon::Horizon;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Tear {
    /// Markers are written as they come. Only this one fails a backup, so it must pass beside a busy source: once all is
    /// copied, it becomes the next if the source cannot tell about an open transaction.
    Backlog,
    /// A commit has waited long enough for markers that it may lack.
    Unsure,
    /// See [`Order::guessed`](super::order::Order::guessed).
    Guessed,
}

/// The topics that have the note of one reason.
#[derive(Default)]
pub struct Torn {
    pub topics: BTreeSet<Uuid>,
    /// They are whole again there. It comes with the ends that it began with.
    pub whole_at: Option<(Horizon, Vec<(Key, Offset)>)>,
}

impl Tear {
    pub const ALL: [Self; 3] = [Self::Backlog, Self::Unsure, Self::Guessed];

    pub fn name(self) -> String {
        match self {
            Self::Backlog => format!("{DOUBTS}backlog"),
            Self::Unsure => format!("{DOUBTS}{TEARS}"),
            Self::Guessed => CopyNote::GUESSED.into(),
        }
    }

    pub fn note_on(self, topic: Uuid, is_set: bool) -> CopyNote {
        let words = match self {
            Self::Backlog => "a backlog was being copied, so transactions may be here in part",
            Self::Unsure => {
                "the source could not tell an open transaction from a committed one, which may be here in part"
            }
            Self::Guessed => {
                "only Kafka's clocks told a producer's last transactions apart, so one may be here in part"
            }
        };
        CopyNote { topic: Some(topic), name: self.name(), text: is_set.then(|| words.into()) }
    }
}
