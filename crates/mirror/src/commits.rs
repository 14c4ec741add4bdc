//! Groups' committed offsets. They need no translation, since every record keeps its offset.
//!
//! The broker gives a copied commit [a leader epoch of its own](Mirror::COPIED_COMMIT). A commit with any other is that of a
//! consumer which has moved, and is left alone.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::offset_commit_request::{
    OffsetCommitRequestPartition, OffsetCommitRequestTopic,
};
use kafka_protocol::messages::{GroupId, OffsetCommitRequest};
use serde::{Deserialize, Serialize};
use shoal_base::Offset;
use shoal_client::{check, topic_name};
use shoal_metadata::{MIRROR_TAG, Mirror};
use tokio::time::{Instant, sleep};

use crate::cluster::Cluster;

/// With the longest metadata they take 8 MB.
const COMMITS_A_REQUEST: usize = 2000;

/// By name.
pub type Groups = BTreeMap<String, Group>;
/// Of the partitions whose commits are copied, by topic and index.
pub type Ends = BTreeMap<String, BTreeMap<i32, Offset>>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Group {
    pub has_members: bool,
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

/// What must be written for the target to have the source's commits. None lies beyond what has been copied, so that a group
/// which moves misses nothing that is written after the promotion.
pub fn lacking(source: &Groups, target: &Groups, ends: &Ends) -> Groups {
    let mut lacking = Groups::new();
    for (name, group) in source {
        for (topic, index, commit) in group.all() {
            let Some(end) = end_in(ends, topic, index) else { continue };
            let wanted =
                Commit { offset: commit.offset.min(end), note: commit.note.clone(), is_copied: true };
            let present = target.get(name).and_then(|it| it.get(topic, index));
            if present.is_none_or(|present| present.is_copied && *present != wanted) {
                let commits = &mut lacking.entry(name.clone()).or_default().commits;
                commits.entry(topic.clone()).or_default().insert(index, wanted);
            }
        }
    }
    lacking
}

impl Cluster {
    /// All that the user may see. It fails if a coordinator stays away, since its groups would seem to have no commits.
    pub(crate) async fn groups(&self) -> Result<Groups> {
        let give_up = Instant::now() + self.client.config().patience;
        loop {
            let listed = self.needed("list the groups", self.client.groups(None).await)?;
            if listed.lacks_coordinator || !listed.unanswered.is_empty() {
                ensure!(
                    Instant::now() < give_up,
                    "cannot list the groups: {} lacks a coordinator",
                    self.role()
                );
                sleep(10 * self.client.config().retry_backoff).await;
                continue;
            }
            if let Some(name) = listed.forbidden.first() {
                anyhow::bail!("this user may not read the commits of the group {name:?} at {}", self.role());
            }
            let groups = listed.found.into_iter().map(|found| {
                let has_members = !matches!(found.state.as_str(), "Empty" | "Dead");
                let mut group = Group { has_members, commits: BTreeMap::new() };
                for it in found.positions {
                    let commit = Commit {
                        offset: it.committed,
                        note: it.note,
                        is_copied: it.leader_epoch == Mirror::COPIED_COMMIT,
                    };
                    group.commits.entry(it.topic).or_default().insert(it.partition, commit);
                }
                (found.name, group)
            });
            return Ok(groups.collect());
        }
    }

    /// Gives the groups that it could not write to, because they have members here.
    pub(crate) async fn commit(&self, groups: &Groups, only_while_mirrored: bool) -> Result<Vec<String>> {
        let write = async |name: &String, piece: &[(&String, i32, &Commit)]| {
            let topics = piece.chunk_by(|a, b| a.0 == b.0).map(|commits| {
                let partitions = commits.iter().map(|&(_, index, commit)| {
                    OffsetCommitRequestPartition::default()
                        .with_partition_index(index)
                        .with_committed_offset(commit.offset)
                        .with_committed_metadata(Some(commit.note.clone().into()))
                });
                OffsetCommitRequestTopic::default()
                    .with_name(topic_name(commits[0].0))
                    .with_partitions(partitions.collect())
            });
            let mut request = OffsetCommitRequest::default()
                .with_group_id(GroupId(name.clone().into()))
                .with_topics(topics.collect());
            request
                .unknown_tagged_fields
                .extend(only_while_mirrored.then(|| (MIRROR_TAG, Default::default())));
            let give_up = Instant::now() + self.client.config().patience;
            loop {
                let response = self.client.call_once(self.client.coordinator(name).await?, &request).await;
                let outcome = response.and_then(|response| {
                    let codes = response.topics.iter().flat_map(|it| &it.partitions).map(|it| it.error_code);
                    // Its topic has just been promoted.
                    codes
                        .filter(|&code| code != ResponseError::PolicyViolation.code())
                        .try_for_each(|code| check(code, None))
                });
                match outcome {
                    Err(error) if error.code() == Some(ResponseError::UnknownMemberId) => {
                        return Ok(Some(name.clone()));
                    }
                    Err(error) if error.is_retriable() && Instant::now() < give_up => {
                        sleep(self.client.config().retry_backoff).await;
                    }
                    outcome => return outcome.map(|()| None),
                }
            }
        };
        let write_all = async |(name, group): (&String, &Group)| {
            for piece in Vec::from_iter(group.all()).chunks(COMMITS_A_REQUEST) {
                if let Some(refused) = write(name, piece).await? {
                    return Ok(Some(refused));
                }
            }
            Ok(None)
        };
        let outcomes = crate::at_once(groups, write_all).await.into_iter().zip(groups.keys());
        let refused =
            outcomes.map(|(outcome, name)| self.needed(&format!("commit for the group {name:?}"), outcome));
        refused.filter_map(Result::transpose).collect()
    }
}
