//! A cluster's groups and their [commits](crate::commits).

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::join_all;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::offset_commit_request::{
    OffsetCommitRequestPartition, OffsetCommitRequestTopic,
};
use kafka_protocol::messages::offset_fetch_request::{OffsetFetchRequestGroup, OffsetFetchRequestTopics};
use kafka_protocol::messages::{GroupId, OffsetCommitRequest, OffsetFetchRequest};
use shoal_base::Moment;
use shoal_client::{BrokerId, Error, Target, check, topic_name};
use shoal_metadata::{MIRROR_TAG, Mirror};
use shoal_status::Question;
use tokio::time::{Instant, sleep, timeout};
use uuid::Uuid;

use super::Cluster;
use crate::commits::{self, Commit, Group, Groups, without_ends};
use crate::ends::Key;

/// With the longest metadata they take 8 MB.
const COMMITS_A_REQUEST: usize = 2000;
const TOPICS_A_REQUEST: usize = 20_000;
/// A silent broker must not hold up the commits of the others' groups.
const TELLING: Duration = Duration::from_secs(1);

impl Cluster {
    /// All that the user may see. It fails if a coordinator stays away, since its groups would seem to have no commits.
    pub(crate) async fn groups(&self) -> Result<Groups> {
        self.list_groups(false).await
    }

    /// Likewise, with the [safe](shoal_metadata::CommitCopy) commits of mirrored topics. Those of a group that has moved do not look copied.
    pub(crate) async fn safe_groups(&self) -> Result<Groups> {
        self.list_groups(true).await
    }

    async fn list_groups(&self, only_safe: bool) -> Result<Groups> {
        let give_up = Instant::now() + self.client.config().patience;
        loop {
            let listed =
                if only_safe { self.client.safe_groups().await } else { self.client.groups(None).await };
            let listed = self.needed("list the groups", listed)?;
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
                let assigned = found.members.into_iter().flat_map(|it| it.assigned).collect();
                let mut group = Group { has_members, assigned, commits: BTreeMap::new() };
                for it in found.positions {
                    let commit = Commit {
                        offset: it.committed,
                        note: it.note,
                        is_copied: it.leader_epoch == Mirror::COPIED_COMMIT,
                        how: None,
                    };
                    group.commits.entry(it.topic).or_default().insert(it.partition, commit);
                }
                (found.name, group)
            });
            return Ok(groups.collect());
        }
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
            let told = self.client.call_once(self.client.coordinator(name).await?, &request).await?.groups;
            let mut existing =
                told.iter().filter(|it| it.error_code != ResponseError::GroupIdNotFound.code());
            existing.try_for_each(|it| check(it.error_code, None))?;
            Ok::<_, Error>(told.iter().flat_map(|it| &it.topics).any(|topic| {
                topic.partitions.iter().any(|it| {
                    it.error_code == ResponseError::UnstableOffsetCommit.code()
                        && commits::end_in(&meant, &topic.name, it.partition_index).is_some()
                })
            }))
        };
        let insist = async |name: &String| {
            let give_up = Instant::now() + self.client.config().patience;
            loop {
                match ask(name).await {
                    Err(error) if error.is_retriable() && Instant::now() < give_up => {
                        sleep(self.client.config().retry_backoff).await;
                    }
                    outcome => return outcome.map(|is_pending| is_pending.then(|| name.clone())),
                }
            }
        };
        let found = crate::at_once(groups.keys(), insist).await.into_iter().find_map(Result::transpose);
        self.needed("ask for the offsets of open transactions", found.transpose())
    }

    /// Gives the groups that it could not write to, because they have members here. Only release 0.3.0 refuses a mirror for that.
    pub(crate) async fn commit(&self, groups: &Groups, only_while_mirrored: bool) -> Result<Vec<String>> {
        let write = async |name: &String, piece: &[(&String, i32, &Commit)]| {
            let topics = piece.chunk_by(|a, b| a.0 == b.0).map(|commits| {
                let partitions = commits.iter().map(|&(_, index, commit)| {
                    OffsetCommitRequestPartition::default()
                        .with_partition_index(index)
                        .with_committed_offset(commit.offset)
                        .with_committed_metadata(Some(commit.note.clone().into()))
                        .with_unknown_tagged_fields(
                            commit.how.iter().map(|how| (MIRROR_TAG, how.to_bytes().into())).collect(),
                        )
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

    /// The removals of copied commits that this source, whose groups are `listed`, has deleted.
    ///
    /// A list also lacks what we may not see, and the commits of a deleted topic, whose copy is kept. So both are ruled out.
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
            let request = OffsetFetchRequest::default().with_groups(vec![asked]);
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
        let found = meant.iter().zip(self.ends_now(&meant, false).await).filter(|(_, end)| end.is_ok());
        let found = without_ends(&Vec::from_iter(found.map(|(key, _)| key.clone())));
        commits::select(&gone, |_, topic, index, commit| {
            commits::end_in(&found, topic, index).map(|_| commit.clone())
        })
    }

    /// See [`Question::CommitsCopied`]. Gives the present moment of each broker that has answered.
    pub(crate) async fn tell_commits_copied(
        &self,
        topics: &[Uuid],
        as_of: &BTreeMap<BrokerId, Moment>,
        again_within: Duration,
    ) -> BTreeMap<BrokerId, Moment> {
        let brokers = self.client.metadata(Some(&[])).await.map(|it| it.brokers).unwrap_or_default();
        let tell = async |broker, topics: &[Uuid]| {
            let question = Question::CommitsCopied {
                topics: topics.to_vec(),
                as_of: as_of.get(&broker).copied().unwrap_or_default(),
                again_within_ms: again_within.as_millis() as u32,
            };
            Some((
                broker,
                timeout(TELLING, self.client.ask_once(Target::Broker(broker), &question)).await.ok()?.ok()?,
            ))
        };
        let pieces = topics.chunks(TOPICS_A_REQUEST).chain(topics.is_empty().then_some(topics));
        let calls = pieces.flat_map(|topics| brokers.iter().map(|it| tell(it.node_id, topics)));
        join_all(calls).await.into_iter().flatten().collect()
    }
}
