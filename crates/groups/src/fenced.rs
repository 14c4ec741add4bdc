//! The questions of one shard that wait until their clients are shown to be there.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use shoal_base::PartitionId;

use crate::{Asked, PresenceCheck, Question, Tick};

#[derive(Default)]
pub struct Fenced {
    by_connection: BTreeMap<u64, Vec<Asked<String>>>,
    /// The offsets that they would commit, and when each arrived.
    commits: BTreeSet<(OffsetId, Tick)>,
}

/// With a hash of the group's name.
type OffsetId = (u64, PartitionId);

impl Fenced {
    pub fn keep(&mut self, asked: Asked<String>) {
        self.commits.extend(committed_by(&asked).map(|offset| (offset, asked.sender.arrived)));
        self.by_connection.entry(asked.sender.connection).or_default().push(asked);
    }

    /// Commits count in the order of their arrival, so one that waits already fences those that come after it.
    pub fn doubt(&self, asked: &Asked<impl AsRef<str>>) -> Option<PresenceCheck> {
        if self.commits.is_empty() {
            return None;
        }
        let sender = asked.sender;
        let latest =
            |offset| self.commits.range((offset, sender.present)..(offset, sender.arrived)).next_back();
        let changed = committed_by(asked).filter_map(latest).map(|&(_, arrived)| arrived).max()?;
        Some(PresenceCheck { changed, looks_late: false })
    }

    pub fn take(&mut self, connection: u64) -> Vec<Asked<String>> {
        let taken = self.by_connection.remove(&connection).unwrap_or_default();
        for asked in &taken {
            committed_by(asked).for_each(|offset| _ = self.commits.remove(&(offset, asked.sender.arrived)));
        }
        taken
    }

    pub fn take_all(&mut self) -> impl Iterator<Item = Asked<String>> + use<> {
        std::mem::take(self).by_connection.into_values().flatten()
    }
}

fn committed_by(asked: &Asked<impl AsRef<str>>) -> impl Iterator<Item = OffsetId> {
    let group = BuildHasherDefault::<DefaultHasher>::new().hash_one(asked.group.as_ref());
    let positions = if let Question::Commit(_, positions) = &asked.question { Some(positions) } else { None };
    positions.into_iter().flatten().map(move |(&partition, _)| (group, partition))
}
