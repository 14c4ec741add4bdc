//! A copy repeats a deletion only once it has everything that its source held when that deletion was seen. Any partition may
//! have what was made of the deleted records, and a copy with neither has lost that work for good.
//!
//! So no flow deletes a record by itself. A backup takes the [`Deletions`] first, and then the ends of its cut. It hands the
//! deletions back once it cannot be used without those ends. A mirror's deletions go [with its cuts](shoal_cuts::Writer::due_starts).

use std::collections::BTreeMap;

use shoal_base::Offset;

use super::{Flow, State};
use crate::ends::Key;

/// Where a source's partitions were seen to start.
#[derive(Default)]
pub struct Deletions(pub BTreeMap<Key, Offset>);

impl Deletions {
    pub fn of(keys: &[Key], starts: impl IntoIterator<Item = Offset>) -> Self {
        Self(keys.iter().cloned().zip(starts).collect())
    }

    pub fn start_of(&self, key: &Key) -> Offset {
        self.0.get(key).copied().unwrap_or(0)
    }

    pub fn go_beyond(&self, others: &Self) -> bool {
        self.0.iter().any(|(key, &start)| others.start_of(key) < start)
    }
}

impl Flow {
    pub fn repeat(&self, deletions: &Deletions) {
        self.board.all().iter().for_each(|it| it.state().allow_start(deletions.start_of(&it.key)));
    }

    /// All that it has met so far.
    pub fn seen_deletions(&self) -> Deletions {
        self.deletions(|state| state.source.start)
    }

    /// Those that took records before they were copied. The sink has a *hole* until they are repeated.
    pub fn overtaking_deletions(&self) -> Deletions {
        self.deletions(|state| state.hole_end)
    }

    fn deletions(&self, start_of: fn(&State) -> Offset) -> Deletions {
        Deletions(self.board.all().iter().map(|it| (it.key.clone(), start_of(&it.state()))).collect())
    }
}
