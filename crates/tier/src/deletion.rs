//! The jobs that delete whole objects: those that a tier's start has passed, and those of a deleted topic.
//!
//! Objects that the cluster [does not own](crate::access) stay, in any number. So each job says where the next is to go on.

use shoal_base::{Offset, mark};
use shoal_storage::History;

use crate::job::{Failure, Outcome, Place};
use crate::listing::{Listing, PAGE};
use crate::name::key_after;
use crate::set_aside::{Memory, RECEIPTS};

/// For one job. Each takes a request, and a job that takes long makes the store count as away.
const MOST_DELETIONS: usize = 100;
const MOST_LISTINGS: usize = 12;

/// How far a deleted topic's folder has been emptied. Each subfolder is listed by itself, since Azure with a hierarchical
/// namespace sorts `0/` before `0.copied/`, and other stores sort it after.
#[derive(Clone, Default)]
pub struct Emptied {
    /// The subfolders of one partition that are left, each with the last key that has been dealt with.
    subfolders: Vec<(String, String)>,
    /// The next partition is sought behind this key.
    after: String,
}

impl Place<'_> {
    /// Deletes a page of the objects that end by `start`, behind the key `after`. If those were the last, it lists the next.
    pub fn sweep(
        &self,
        history: &History,
        memory: &Memory,
        after: &str,
        start: Offset,
    ) -> Result<Outcome, Failure> {
        let first_kept = key_after(self.folder, start);
        let mut keys = if start > 0 { self.store.list(self.folder, after, PAGE.get())? } else { Vec::new() };
        keys.retain(|(key, _)| *key < first_kept);
        let mut dead = Vec::new();
        for (key, name) in keys.iter().filter_map(|(key, _)| Some((key, self.see_here(key)?))) {
            let may_delete = self.may_delete(&name);
            if !self.must_set_aside(memory, &name)? {
                dead.extend(may_delete.then(|| key.clone()));
            } else if self.may_set_aside(&name) || !memory.is_on_record {
                return Ok(Outcome::Lacking(name.base));
            }
        }
        mark!("tier: objects are deleted", if !dead.is_empty());
        self.delete(&dead)?;
        if keys.len() == PAGE.get() {
            let has_any_stayed = dead.len() < keys.len();
            return Ok(keys
                .pop()
                .filter(|_| has_any_stayed)
                .map_or(Outcome::Unfinished, |it| Outcome::Surveyed(it.0)));
        }
        self.discard_unfinished(|name| name.end <= start)?;
        let mut page = self.list(history, start, PAGE.get())?;
        // An object that cannot be read must still expire. The next sweep looks again.
        page.overhanging = self.overhanging(&page, start).unwrap_or_default();
        for name in page.cut_by(start).filter(|it| self.is_unknown(it)) {
            if self.must_set_aside(memory, &name)? && (self.may_set_aside(&name) || !memory.is_on_record) {
                return Ok(Outcome::Lacking(name.base));
            }
        }
        let is_erasable = page.cut_by(start).all(|it| self.may_rewrite(&it));
        Ok(Outcome::Listing(Listing { is_erasable, ..page }))
    }

    pub fn empty(&self, mut emptied: Emptied) -> Result<Outcome, Failure> {
        let mut dead = Vec::new();
        for _ in 0..MOST_LISTINGS {
            if let Some((subfolder, after)) = emptied.subfolders.pop() {
                let most = MOST_DELETIONS - dead.len();
                let keys =
                    Vec::from_iter(self.store.list(&subfolder, &after, most)?.into_iter().map(|it| it.0));
                emptied.subfolders.extend(keys.get(most - 1).map(|last| (subfolder, last.clone())));
                dead.extend(
                    keys.into_iter().filter(|key| self.see(key).is_some_and(|it| self.may_delete(&it))),
                );
                if dead.len() == MOST_DELETIONS {
                    break;
                }
            } else if let Some((key, _)) = self.store.list(self.folder, &emptied.after, 1)?.pop() {
                emptied = self.partition_of(key);
            } else {
                self.delete(&dead)?;
                self.discard_unfinished(|_| true)?;
                return Ok(Outcome::Finished);
            }
        }
        self.delete(&dead)?;
        Ok(Outcome::Emptied(emptied))
    }

    /// The work that this key in a topic's folder leads to.
    fn partition_of(&self, key: String) -> Emptied {
        let within = key.strip_prefix(self.folder).and_then(|it| it.get(1..)?.split_once('/'));
        let Some((subfolder, _)) = within else { return Emptied { subfolders: Vec::new(), after: key } };
        let objects = format!("{}/{}", self.folder, subfolder.trim_end_matches(RECEIPTS));
        let after = format!("{objects}/~").max(key);
        Emptied {
            subfolders: [format!("{objects}{RECEIPTS}"), objects].map(|it| (it, String::new())).into(),
            after,
        }
    }
}
