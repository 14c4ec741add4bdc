//! A *tie* says which markers belong to one transaction. The target [notes](crate::cluster::Notes) it before it gets any of
//! them, so that a forced promotion can make up for the others.

use serde::{Deserialize, Serialize};
use shoal_base::Offset;
use uuid::Uuid;

use crate::cluster::Notes;
use crate::ends::Key;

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
        let has_begun = self.parts.iter().any(|it| copied(it.place) > Some(it.marker));
        let is_owed =
            move |it: &&Part| copied(it.place).is_some_and(|end| (it.end..=it.marker).contains(&end));
        self.parts.iter().filter(move |it| has_begun && is_owed(it))
    }
}
