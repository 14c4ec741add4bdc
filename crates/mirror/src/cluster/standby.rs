//! A source that is itself a standby. A copy of it is no better than a forced promotion of it would be.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use shoal_metadata::CopyNote;
use uuid::Uuid;

use super::{Cluster, DOUBTS, TEARS};
use crate::commits::{Ends, Groups, end_in, ends_of, find};
use crate::ends::Key;

/// Where a forced promotion would take groups back to.
#[derive(Default)]
pub(crate) struct Fallback {
    safe: Groups,
    /// Of the partitions that are mirrored.
    starts: Ends,
}

/// What a forced promotion would report: the first of each kind, by topic.
#[derive(Default)]
pub(crate) struct Flaws {
    /// A backlog is among these.
    pub of_records: BTreeMap<Uuid, String>,
    /// Transactions may be there in part.
    pub tears: BTreeMap<Uuid, String>,
    /// Likewise, but only if Kafka's clocks disagree. A standby of a busy Kafka may never be without one.
    pub guesses: BTreeMap<Uuid, String>,
}

impl Cluster {
    /// The ids of the topics that are still mirrored into it.
    pub(crate) async fn standby_topics(&self) -> Result<BTreeSet<Uuid>> {
        Ok(self.mirrors_if_any().await?.iter().filter(|it| !it.mirror.is_promoted).map(|it| it.id).collect())
    }

    /// The names of the topics that may keep records for a group which their configs would let go.
    pub(crate) async fn holding_topics(&self) -> Result<Vec<String>> {
        let mut mirrors = self.mirrors_if_any().await?;
        if mirrors.iter().any(|it| it.mirror.is_promoted) {
            let notes = self.notes().await?;
            mirrors.retain(|it| !it.mirror.is_promoted || notes.has(Some(it.id), CopyNote::UNREAD));
        }
        Ok(mirrors.into_iter().map(|it| it.name).collect())
    }

    pub(crate) async fn flaws_of(&self, mirrored: &BTreeSet<Uuid>) -> Result<Flaws> {
        let mut flaws = Flaws::default();
        if mirrored.is_empty() {
            return Ok(flaws);
        }
        let notes = self.notes().await?;
        for &topic in mirrored {
            flaws.of_records.extend(notes.flaws(topic).next().map(|words| (topic, words.into())));
            for (name, words) in notes.under(Some(topic), DOUBTS) {
                let kind = if format!("{DOUBTS}{name}").starts_with(CopyNote::GUESSED) {
                    &mut flaws.guesses
                } else if name.starts_with(TEARS) {
                    &mut flaws.tears
                } else {
                    &mut flaws.of_records
                };
                kind.entry(topic).or_insert_with(|| words.into());
            }
        }
        Ok(flaws)
    }

    /// The topics were `mirrored` before any groups were read that it is used on.
    pub(crate) async fn fallback(&self, keys: &[Key], mirrored: &BTreeSet<Uuid>) -> Result<Fallback> {
        let keys = Vec::from_iter(keys.iter().filter(|key| mirrored.contains(&key.topic.source_id)).cloned());
        if keys.is_empty() {
            return Ok(Fallback::default());
        }
        let starts = ends_of(&keys, self.locate_all(&keys).await?.iter().map(|it| it.bounds.start));
        Ok(Fallback { safe: self.safe_groups().await?, starts })
    }
}

impl Fallback {
    /// The `first` were read before this was.
    pub fn take_back(&self, groups: &mut Groups, first: &Groups) {
        let Self { safe, starts } = self;
        for (name, group) in groups {
            for (topic, commits) in &mut group.commits {
                for (&index, commit) in commits {
                    let Some(start) = end_in(starts, topic, index) else { continue };
                    let safe = find(safe, name, topic, index);
                    // A group that runs here, and awaits no output from the source, has only gone on meanwhile.
                    let first = find(first, name, topic, index).unwrap_or(commit).offset;
                    if !commit.is_copied && safe.is_none_or(|it| !it.is_copied && first <= it.offset) {
                        continue;
                    }
                    let offset = safe.map_or(start, |it| it.offset.max(start));
                    if offset < commit.offset {
                        (commit.offset, commit.note) =
                            (offset, safe.map(|it| it.note.clone()).unwrap_or_default());
                    }
                }
            }
        }
    }
}
