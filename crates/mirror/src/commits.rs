//! Groups' committed offsets. They need no translation, since every record keeps its offset.
//!
//! The broker gives a copied commit [a leader epoch of its own](shoal_metadata::Mirror::COPIED_COMMIT). A commit with any other is that of a
//! consumer which has moved, and is left alone.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use shoal_base::Offset;

use crate::ends::Key;

/// By name.
pub type Groups = BTreeMap<String, Group>;
/// Of the partitions whose commits are copied, by topic and index.
pub type Ends = BTreeMap<String, BTreeMap<i32, Offset>>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Group {
    pub has_members: bool,
    /// Their ids.
    #[serde(skip)]
    pub members: Vec<String>,
    /// The members' partitions, by topic.
    #[serde(skip)]
    pub assigned: Vec<(String, Vec<i32>)>,
    /// By topic and partition.
    pub commits: BTreeMap<String, BTreeMap<i32, Commit>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commit {
    pub offset: Offset,
    pub note: String,
    #[serde(skip)]
    pub is_copied: bool,
}

impl Group {
    pub fn all(&self) -> impl Iterator<Item = (&String, i32, &Commit)> {
        self.commits
            .iter()
            .flat_map(|(topic, commits)| commits.iter().map(move |(&index, it)| (topic, index, it)))
    }

    pub fn get(&self, topic: &str, index: i32) -> Option<&Commit> {
        self.commits.get(topic)?.get(&index)
    }
}

pub fn end_in(ends: &Ends, topic: &str, index: i32) -> Option<Offset> {
    ends.get(topic)?.get(&index).copied()
}

/// While a topic is mirrored, a consumer may be ahead of its end. It waits there.
pub fn without_ends(keys: &[Key]) -> Ends {
    ends_of(keys, std::iter::repeat(Offset::MAX))
}

pub fn ends_of(keys: &[Key], ends: impl IntoIterator<Item = Offset>) -> Ends {
    let mut all = Ends::new();
    for (Key { topic, index }, end) in keys.iter().zip(ends) {
        all.entry(topic.text.clone()).or_default().insert(*index, end);
    }
    all
}

pub fn find<'a>(groups: &'a Groups, name: &str, topic: &str, index: i32) -> Option<&'a Commit> {
    groups.get(name)?.get(topic, index)
}

/// What `choose` makes of each commit, given its group, topic and partition.
pub fn select(groups: &Groups, mut choose: impl FnMut(&str, &str, i32, &Commit) -> Option<Commit>) -> Groups {
    let mut chosen = Groups::new();
    for (name, group) in groups {
        for (topic, index, commit) in group.all() {
            if let Some(commit) = choose(name, topic, index, commit) {
                chosen
                    .entry(name.clone())
                    .or_default()
                    .commits
                    .entry(topic.clone())
                    .or_default()
                    .insert(index, commit);
            }
        }
    }
    chosen
}

/// The source's commits as the target should have them. None lies beyond what has been copied, so that a group which moves
/// misses nothing that is written after the promotion.
pub fn wanted(source: &Groups, target: &Groups, ends: &Ends) -> Groups {
    select(source, |name, topic, index, commit| {
        let offset = commit.offset.min(end_in(ends, topic, index)?);
        let is_ours = find(target, name, topic, index).is_none_or(|present| present.is_copied);
        is_ours.then(|| Commit { offset, is_copied: true, ..commit.clone() })
    })
}

/// Those of [`wanted`] that it does not have.
pub fn lacking(source: &Groups, target: &Groups, ends: &Ends) -> Groups {
    select(&wanted(source, target, ends), |name, topic, index, commit| {
        (find(target, name, topic, index) != Some(commit)).then(|| commit.clone())
    })
}

/// Those that lie before their counterparts in the `earlier` groups.
pub fn rewound(later: &Groups, earlier: &Groups) -> Groups {
    select(later, |name, topic, index, commit| {
        (commit.offset < find(earlier, name, topic, index)?.offset).then(|| commit.clone())
    })
}

/// The removals of copied commits that the source lacks. A group that has moved keeps its own, whatever becomes of it there.
pub fn surplus(source: &Groups, target: &Groups, ends: &Ends) -> Groups {
    let mut surplus = select(target, |name, topic, index, commit| {
        let is_gone = end_in(ends, topic, index).is_some() && find(source, name, topic, index).is_none();
        is_gone.then(|| Commit { offset: -1, ..commit.clone() })
    });
    surplus.retain(|name, _| !target[name].has_members && target[name].all().all(|(.., it)| it.is_copied));
    surplus
}
