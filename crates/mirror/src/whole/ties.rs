//! A *tie* says which markers belong to one transaction. The target [notes](crate::cluster::Notes) it before it gets any of
//! them, so that a forced promotion or a backup can make up for the others.

use std::collections::HashMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_base::Offset;
use uuid::Uuid;

use crate::cluster::Notes;
use crate::ends::{Key, Open};

/// A note stays for so long after its last marker, so that none escapes a [watch](super::watching).
pub const LINGERING: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Tie {
    pub producer: i64,
    pub parts: Vec<Part>,
}

/// The copy's topic id, and the partition's index.
pub type Place = (Uuid, i32);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Part {
    pub place: Place,
    /// Of the transaction's last batch there.
    pub end: Offset,
    pub marker: Offset,
}

pub fn place_of(key: &Key) -> Place {
    (key.topic.copy_id, key.index)
}

impl Part {
    pub fn of(key: &Key, end: Offset, marker: Offset) -> Self {
        Self { place: place_of(key), end, marker }
    }
}

impl Tie {
    /// By the names of their notes.
    pub fn all_in(notes: &Notes) -> impl Iterator<Item = (String, Vec<Self>)> {
        let prefix = shoal_metadata::CopyNote::TIES;
        let read = move |(name, text)| Some((format!("{prefix}{name}"), serde_json::from_str(text).ok()?));
        notes.under(None, prefix).filter_map(read)
    }

    /// The parts that lack their marker, if another has it. `copied` tells where the source's batches end in a partition.
    pub fn owed(&self, copied: impl Fn(Place) -> Option<Offset>) -> impl Iterator<Item = &Part> {
        let has_begun = self.has_begun(&copied);
        let is_owed =
            move |it: &&Part| copied(it.place).is_some_and(|end| (it.end..=it.marker).contains(&end));
        self.parts.iter().filter(move |it| has_begun && is_owed(it))
    }

    fn has_begun(&self, copied: impl Fn(Place) -> Option<Offset>) -> bool {
        self.parts.iter().any(|it| copied(it.place) > Some(it.marker))
    }
}

/// Ends are not all read at one moment, so one may lie behind a transaction's marker and another before its records.
pub fn extend_to_records(ties: &[Tie], ends: &mut HashMap<Place, Offset>) {
    let mut has_moved = true;
    while std::mem::take(&mut has_moved) {
        for tie in ties {
            let has_begun = tie.has_begun(|place| ends.get(&place).copied());
            for part in tie.parts.iter().filter(|_| has_begun) {
                if let Some(end) = ends.get_mut(&part.place).filter(|end| **end < part.end) {
                    (*end, has_moved) = (part.end, true);
                }
            }
        }
    }
}

/// The commit markers that are lacking. Each producer comes with an offset before which its transaction has begun.
#[derive(Default)]
pub struct Owed(HashMap<Place, Vec<(i64, Offset)>>);

impl Owed {
    pub fn of(ties: &[Tie], copied: impl Fn(Place) -> Option<Offset>) -> Self {
        let mut owed = Self::default();
        for tie in ties {
            for part in tie.owed(&copied) {
                owed.0.entry(part.place).or_default().push((tie.producer, part.end));
            }
        }
        owed
    }

    pub fn has_any_in(&self, place: Place) -> bool {
        self.0.contains_key(&place)
    }

    pub fn commits(&self, place: Place, open: &Open) -> bool {
        let mut owed = self.0.get(&place).into_iter().flatten();
        owed.any(|&(producer, end)| open.producer.id == producer && open.offsets.start < end)
    }
}
