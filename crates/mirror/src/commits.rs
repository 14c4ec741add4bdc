//! Groups' committed offsets. They need no translation, since every record keeps its offset.
//!
//! The broker gives a copied commit [a leader epoch of its own](shoal_metadata::Mirror::COPIED_COMMIT). A commit with any other is that of a
//! consumer which has moved, and is left alone.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use shoal_base::Offset;
use shoal_groups::{LONGEST_ID, LONGEST_NOTE};

use crate::ends::Key;

/// By name.
pub type Groups = BTreeMap<String, Group>;
/// Of the partitions whose commits are copied, by topic and index.
pub type Ends = BTreeMap<String, BTreeMap<i32, Offset>>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Group {
    pub has_members: bool,
    /// It takes no commits.
    #[serde(skip)]
    pub is_share_group: bool,
    /// Their ids. These and their partitions are there only if they were asked for.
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
        let is_ours = is_ours && target.get(name).is_none_or(|it| !it.is_share_group);
        is_ours.then(|| Commit { offset, is_copied: true, ..commit.clone() })
    })
}

/// Those of [`wanted`] that it does not have.
pub fn lacking(source: &Groups, target: &Groups, ends: &Ends) -> Groups {
    select(&wanted(source, target, ends), |name, topic, index, commit| {
        (find(target, name, topic, index) != Some(commit)).then(|| commit.clone())
    })
}

/// Leaves out what no Shoal takes, as Kafka's limits are wider. Gives a sentence for each group that this has changed.
pub fn make_fit(groups: &mut Groups) -> Vec<String> {
    let mut differences = Vec::new();
    groups.retain(|name, group| {
        let shown = &name[..name.floor_char_boundary(60)];
        if name.len() > LONGEST_ID {
            differences
                .push(format!("group {shown:?}...: not copied, since its id has over {LONGEST_ID} bytes"));
            return false;
        }
        let commits = group.commits.values_mut().flat_map(BTreeMap::values_mut);
        if commits.filter(|it| it.note.len() > LONGEST_NOTE).map(|it| it.note.clear()).count() > 0 {
            differences.push(format!(
                "group {name:?}: its offsets are copied without metadata of over {LONGEST_NOTE} bytes"
            ));
        }
        true
    });
    differences
}

/// Of those of the source that have commits in these topics, a sentence for each whose name is a share group's at the target.
pub fn clashes(source: &Groups, target: &Groups, is_chosen: impl Fn(&str) -> bool) -> Vec<String> {
    let clashing = source.iter().filter(|(name, group)| {
        target.get(*name).is_some_and(|it| it.is_share_group) && group.commits.keys().any(|it| is_chosen(it))
    });
    clashing
        .map(|(name, _)| format!("group {name:?}: not copied, since a share group has its name here"))
        .collect()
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

#[cfg(test)]
mod tests {
    use super::*;

    fn group(note: &str) -> Group {
        let commit = Commit { offset: 7, note: note.into(), is_copied: false };
        Group { commits: [("t".into(), [(0, commit)].into())].into(), ..Group::default() }
    }

    /// `journal/bugs/another-applications-group-stops-cuts.md`
    #[test]
    fn a_group_that_the_target_would_refuse_is_named_and_holds_up_no_other() {
        let (long_id, long_note) = ("g".repeat(LONGEST_ID + 1), "n".repeat(LONGEST_NOTE + 1));
        let groups = [(&*long_id, ""), ("noted", &long_note), ("plain", "n"), ("shared", "")];
        let mut source = Groups::from_iter(groups.map(|(name, note)| (name.into(), group(note))));
        let target = [("shared".into(), Group { is_share_group: true, ..Group::default() })].into();
        assert_eq!((make_fit(&mut source).len(), clashes(&source, &target, |_| true).len()), (2, 1));
        let lacking = lacking(&source, &target, &[("t".into(), [(0, 9)].into())].into());
        let notes = lacking.iter().map(|(name, it)| (name.as_str(), it.commits["t"][&0].note.as_str()));
        assert_eq!(Vec::from_iter(notes), [("noted", ""), ("plain", "n")]);
    }
}
