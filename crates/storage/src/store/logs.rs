//! The store's logs, and their saving for a checkpoint.
//!
//! A checkpoint holds every log as it was at one place in the WAL, but to copy thousands at once would hold up the writers. So
//! they are saved a part at a time, and whoever asks for a log in order to change it has that one saved first.

use std::collections::hash_map::Entry;
use std::ops::Deref;

use rustc_hash::{FxHashMap, FxHashSet};
use shoal_base::{PartitionId, Version, mark};

use crate::checkpoint::Checkpoint;
use crate::log::Log;

/// Boxed, since over half of a table's places may be empty, and a log takes 700 bytes.
type Table = FxHashMap<PartitionId, Box<Log>>;

#[derive(Default)]
pub(super) struct Logs {
    table: Table,
    saving: Option<Box<Saving>>,
}

struct Saving {
    checkpoint: Checkpoint,
    version: Version,
    unsaved: FxHashSet<PartitionId>,
}

impl Deref for Logs {
    type Target = Table;

    fn deref(&self) -> &Table {
        &self.table
    }
}

impl FromIterator<(PartitionId, Box<Log>)> for Logs {
    fn from_iter<T: IntoIterator<Item = (PartitionId, Box<Log>)>>(logs: T) -> Self {
        Self { table: logs.into_iter().collect(), saving: None }
    }
}

impl Logs {
    pub fn into_logs(self) -> impl Iterator<Item = (PartitionId, Box<Log>)> {
        self.table.into_iter()
    }

    pub fn get_mut(&mut self, id: &PartitionId) -> Option<&mut Box<Log>> {
        self.save_first(*id);
        self.table.get_mut(id)
    }

    pub fn entry(&mut self, id: PartitionId) -> Entry<'_, PartitionId, Box<Log>> {
        self.save_first(id);
        self.table.entry(id)
    }

    pub fn remove(&mut self, id: &PartitionId) {
        self.save_first(*id);
        self.table.remove(id);
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (&PartitionId, &mut Box<Log>)> {
        self.save_some(usize::MAX);
        self.table.iter_mut()
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut Box<Log>> {
        self.iter_mut().map(|(_, log)| log)
    }

    /// The checkpoint has no log yet, and gets each as it is now.
    pub fn begin_saving(&mut self, mut checkpoint: Checkpoint, version: Version) {
        assert!(self.saving.is_none(), "one checkpoint runs at a time");
        // It takes megabytes, and growing it would touch twice as much fresh memory while writers wait.
        checkpoint.logs.reserve_exact(self.table.len());
        self.saving =
            Some(Box::new(Saving { checkpoint, version, unsaved: self.table.keys().copied().collect() }));
    }

    pub fn is_saving(&self) -> bool {
        self.saving.is_some()
    }

    /// Saves so many more, and gives the checkpoint once it has all.
    pub fn go_on_saving(&mut self, most: usize) -> Option<Checkpoint> {
        self.save_some(most);
        self.saving.take_if(|saving| saving.unsaved.is_empty()).map(|saving| saving.checkpoint)
    }

    fn save_some(&mut self, most: usize) {
        if let Some(Saving { checkpoint, version, unsaved }) = self.saving.as_deref_mut() {
            unsaved
                .extract_if(|_| true)
                .take(most)
                .for_each(|id| checkpoint.add(id, &self.table[&id], *version));
        }
    }

    #[inline]
    fn save_first(&mut self, id: PartitionId) {
        if let Some(saving) = &mut self.saving
            && saving.unsaved.remove(&id)
        {
            mark!("storage: a log is saved for a checkpoint just before it changes");
            saving.checkpoint.add(id, &self.table[&id], saving.version);
        }
    }
}
