//! A cluster's groups and their [commits](crate::commits).

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::offset_commit_request::{
    OffsetCommitRequestPartition, OffsetCommitRequestTopic,
};
use kafka_protocol::messages::offset_fetch_request::{OffsetFetchRequestGroup, OffsetFetchRequestTopics};
use kafka_protocol::messages::{GroupId, OffsetCommitRequest, OffsetFetchRequest};
use kafka_protocol::protocol::Request;
use shoal_client::{Error, Target, check, topic_name};
use shoal_metadata::{Alarm, MIRROR_TAG, Mirror, Warrant};
use shoal_status::Question;
use tokio::time::{Instant, sleep};

use super::Cluster;
use crate::commits::{self, Commit, Group, Groups, without_ends};
use crate::ends::Key;

/// With the longest metadata they take 8 MB.
const COMMITS_A_REQUEST: usize = 2000;

impl Cluster {
    /// All that the user may see. It fails if a coordinator stays away, since its groups would seem to have no commits.
    pub(crate) async fn groups(&self) -> Result<Groups> {
        let give_up = Instant::now() + self.client.config().patience;
        loop {
            let listed = self.needed("list the groups", self.list_groups().await)?;
            if listed.lacks_coordinator || listed.is_contested || !listed.unanswered.is_empty() {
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
                let members = found.members.iter().map(|it| it.id.clone()).collect();
                let assigned = found.members.into_iter().flat_map(|it| it.assigned).collect();
                let mut group = Group { has_members, members, assigned, commits: BTreeMap::new() };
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

    /// A coordinator of Kafka that has been deposed unawares would list its groups' old commits.
    async fn list_groups(&self) -> shoal_client::Result<shoal_client::Groups> {
        if !self.may_answer_from_the_past().await {
            return self.client.groups_with_commits(None).await;
        }
        let informed = self.informed().await?;
        if !informed.is_borne_out() {
            return Ok(shoal_client::Groups { lacks_coordinator: true, ..Default::default() });
        }
        self.client
            .groups_among(informed.brokers.into_iter(), Target::Broker(informed.witnesses[0]), None)
            .await
    }

    /// Any group for which a transaction that has not ended has sent an offset of these partitions.
    pub(crate) async fn group_in_transaction(&self, keys: &[Key]) -> Result<Option<String>> {
        let (groups, meant) = (self.groups().await?, without_ends(keys));
        // Unless they are named, Kafka tells only of the partitions that have a commit already.
        let may_be_kafka = self.client.ask::<Vec<i32>>(&Question::Coordinators).await.is_err();
        let named = meant.iter().map(|(topic, indexes)| {
            OffsetFetchRequestTopics::default()
                .with_name(topic_name(topic))
                .with_partition_indexes(indexes.keys().copied().collect())
        });
        let named = may_be_kafka.then(|| Vec::from_iter(named));
        let ask = async |name: &String| {
            let asked = OffsetFetchRequestGroup::default()
                .with_group_id(GroupId(name.clone().into()))
                .with_topics(named.clone());
            let request = OffsetFetchRequest::default()
                .with_groups(vec![asked])
                .with_require_stable(true)
                .with_unknown_tagged_field(MIRROR_TAG, vec![0].into());
            let asking = self.call_coordinator(name, &request, |response| {
                let mut existing = response
                    .groups
                    .iter()
                    .filter(|it| it.error_code != ResponseError::GroupIdNotFound.code());
                existing.try_for_each(|it| check(it.error_code, None)).map(|()| response.groups)
            });
            let is_pending = asking.await?.iter().flat_map(|it| &it.topics).any(|topic| {
                topic.partitions.iter().any(|it| {
                    it.error_code == ResponseError::UnstableOffsetCommit.code()
                        && commits::end_in(&meant, &topic.name, it.partition_index).is_some()
                })
            });
            Ok::<_, Error>(is_pending.then(|| name.clone()))
        };
        let found = crate::at_once(groups.keys(), ask).await.into_iter().find_map(Result::transpose);
        self.needed("ask for the offsets of open transactions", found.transpose())
    }

    /// It tries again after a retriable error, for as long as the client's patience lasts.
    pub(super) async fn call_coordinator<R: Request, T>(
        &self,
        group: &str,
        request: &R,
        read: impl Fn(R::Response) -> shoal_client::Result<T>,
    ) -> shoal_client::Result<T> {
        let give_up = Instant::now() + self.client.config().patience;
        loop {
            match self.client.call_once(self.client.coordinator(group).await?, request).await.and_then(&read)
            {
                Err(error) if error.is_retriable() && Instant::now() < give_up => {
                    sleep(self.client.config().retry_backoff).await
                }
                outcome => return outcome,
            }
        }
    }

    /// An offset of -1 deletes a copied commit.
    pub(crate) async fn commit_under(&self, warrant: Warrant, groups: &Groups) -> Result<()> {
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
            let request = OffsetCommitRequest::default()
                .with_group_id(GroupId(name.clone().into()))
                .with_topics(topics.collect())
                .with_unknown_tagged_field(MIRROR_TAG, warrant.to_bytes().into());
            let committing = self.call_coordinator(name, &request, |response| {
                response
                    .topics
                    .iter()
                    .flat_map(|it| &it.partitions)
                    .try_for_each(|it| check(it.error_code, None))
            });
            self.needed(&format!("commit for the group {name:?}"), committing.await)
        };
        let write_all = async |(name, group): (&String, &Group)| {
            for piece in Vec::from_iter(group.all()).chunks(COMMITS_A_REQUEST) {
                write(name, piece).await?;
            }
            Ok(())
        };
        crate::at_once(groups, write_all).await.into_iter().collect()
    }

    /// The removals of copied commits that this source, whose groups are `listed`, has deleted.
    ///
    /// A list also lacks what we may not see, what the source has lost, and the commits of a deleted topic, whose copy is kept.
    /// So all those are ruled out.
    pub(crate) async fn deleted_commits(&self, listed: &Groups, present: &Groups, keys: &[Key]) -> Groups {
        let unlisted = commits::surplus(listed, present, &without_ends(keys));
        let has_none = async |(name, group): (&String, &Group)| {
            let topics = group.commits.iter().map(|(topic, commits)| {
                OffsetFetchRequestTopics::default()
                    .with_name(topic_name(topic))
                    .with_partition_indexes(commits.keys().copied().collect())
            });
            let asked = OffsetFetchRequestGroup::default()
                .with_group_id(GroupId(name.clone().into()))
                .with_topics(Some(topics.collect()));
            let request = OffsetFetchRequest::default()
                .with_groups(vec![asked])
                .with_unknown_tagged_field(MIRROR_TAG, vec![0].into());
            let told = self
                .client
                .call_once(self.client.coordinator(name).await.ok()?, &request)
                .await
                .ok()?
                .groups
                .pop()?;
            let mut partitions = told.topics.iter().flat_map(|it| &it.partitions);
            (told.error_code == 0 && partitions.all(|it| it.error_code == 0 && it.committed_offset < 0))
                .then(|| (name.clone(), group.clone()))
        };
        let gone = Groups::from_iter(crate::at_once(&unlisted, has_none).await.into_iter().flatten());
        let is_meant =
            |key: &&Key| gone.values().any(|group| group.get(&key.topic.text, key.index).is_some());
        let meant = Vec::from_iter(keys.iter().filter(is_meant).cloned());
        if meant.is_empty() {
            return gone;
        }
        if !matches!(self.alarm().await, Ok(Alarm::None)) {
            return Groups::new();
        }
        let found = meant.iter().zip(self.ends_now(&meant, false).await).filter(|(_, end)| end.is_ok());
        let found = without_ends(&Vec::from_iter(found.map(|(key, _)| key.clone())));
        commits::select(&gone, |_, topic, index, commit| {
            commits::end_in(&found, topic, index).map(|_| commit.clone())
        })
    }
}
