//! A cluster's groups and their [commits](crate::commits).

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use futures_util::{StreamExt, stream};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::offset_commit_request::{
    OffsetCommitRequestPartition, OffsetCommitRequestTopic,
};
use kafka_protocol::messages::offset_fetch_request::{OffsetFetchRequestGroup, OffsetFetchRequestTopics};
use kafka_protocol::messages::{GroupId, OffsetCommitRequest, OffsetCommitResponse, OffsetFetchRequest};
use kafka_protocol::protocol::Request;
use shoal_client::{BrokerId, Detail, Error, Target, check, topic_name};
use shoal_metadata::{Alarm, MIRROR_TAG, Mirror, Warrant};
use shoal_status::Question;
use tokio::time::{Instant, sleep};

use super::Cluster;
use crate::catalog::Selection;
use crate::commits::{self, Commit, Group, Groups, without_ends};
use crate::ends::Key;

/// With the longest metadata they take 8 MB.
const COMMITS_A_REQUEST: usize = 2000;
/// A broker answers a connection's requests one by one, and each waits for a sync. So many connections share those.
const PIPELINES: usize = 64;
const REQUESTS_A_PIPELINE: usize = 32;
const GROUPS_A_LOOKUP: usize = 500;

impl Cluster {
    /// All that the user may see. It fails if a coordinator stays away, since its groups would seem to have no commits.
    pub(crate) async fn groups(&self) -> Result<Groups> {
        self.fit_groups(Detail::Commits).await
    }

    pub(crate) async fn groups_with_members(&self) -> Result<Groups> {
        self.fit_groups(Detail::Members).await
    }

    async fn fit_groups(&self, detail: Detail) -> Result<Groups> {
        let mut groups = self.all_groups(detail).await?;
        commits::make_fit(&mut groups);
        Ok(groups)
    }

    /// Of a source: a sentence for each group with commits in these topics that the target cannot take as it is.
    pub(crate) async fn unfit_groups(&self, target: &Self, selection: &Selection) -> Result<Vec<String>> {
        let (mut groups, present) = tokio::try_join!(self.all_groups(Detail::Commits), target.groups())?;
        groups.retain(|_, group| group.commits.keys().any(|it| selection.has(it)));
        Ok([commits::make_fit(&mut groups), commits::clashes(&groups, &present, |_| true)].concat())
    }

    async fn all_groups(&self, detail: Detail) -> Result<Groups> {
        let give_up = Instant::now() + self.client.config().patience;
        loop {
            let listed = self.needed("list the groups", self.list_groups(detail).await)?;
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
                let is_share_group = found.protocol.eq_ignore_ascii_case("share");
                let mut group =
                    Group { has_members, is_share_group, members, assigned, commits: BTreeMap::new() };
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
    async fn list_groups(&self, detail: Detail) -> shoal_client::Result<shoal_client::Groups> {
        if !self.may_answer_from_the_past().await {
            return self.client.groups_with_commits(None, detail).await;
        }
        let informed = self.informed().await?;
        if !informed.is_borne_out() {
            return Ok(shoal_client::Groups { lacks_coordinator: true, ..Default::default() });
        }
        self.client
            .groups_among(informed.brokers.into_iter(), Target::Broker(informed.witnesses[0]), None, detail)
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
        let mut requests = Vec::new();
        for (name, group) in groups {
            let commits = Vec::from_iter(group.all());
            requests
                .extend(commits.chunks(COMMITS_A_REQUEST).map(|piece| commit_request(warrant, name, piece)));
        }
        let insist = async |request: OffsetCommitRequest| {
            let name = request.group_id.as_str();
            self.needed(
                &format!("commit for the group {name:?}"),
                self.call_coordinator(name, &request, check_commits).await,
            )
        };
        crate::at_once(self.commit_at_once(requests).await, insist).await.into_iter().collect()
    }

    /// One attempt, in a few round trips. Gives the requests that have not succeeded.
    async fn commit_at_once(&self, requests: Vec<OffsetCommitRequest>) -> Vec<OffsetCommitRequest> {
        let names = Vec::from_iter(requests.iter().map(|it| it.group_id.as_str()));
        let found =
            crate::at_once(names.chunks(GROUPS_A_LOOKUP), |names| self.client.coordinators(names)).await;
        let coordinators = BTreeMap::from_iter(found.into_iter().flatten().flatten());
        let mut by_broker = BTreeMap::<_, Vec<_>>::new();
        for request in requests {
            by_broker.entry(coordinators.get(request.group_id.as_str()).copied()).or_default().push(request);
        }
        let length = (by_broker.values().map(Vec::len).sum::<usize>().div_ceil(PIPELINES))
            .clamp(1, REQUESTS_A_PIPELINE);
        let send = async |broker: Option<BrokerId>, requests: &[OffsetCommitRequest]| {
            let mut is_done = vec![false; requests.len()];
            if let Some(broker) = broker {
                let read = |at: usize, response| is_done[at] = check_commits(response).is_ok();
                _ = self.client.pipeline(Target::Broker(broker), requests, read).await;
            }
            Vec::from_iter(
                requests.iter().zip(is_done).filter(|(_, is_done)| !is_done).map(|(it, _)| it.clone()),
            )
        };
        let mut pipelines = Vec::new();
        for (&broker, requests) in &by_broker {
            pipelines.extend(requests.chunks(length).map(|it| send(broker, it)));
        }
        stream::iter(pipelines).buffer_unordered(PIPELINES).concat().await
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

fn commit_request(warrant: Warrant, group: &str, commits: &[(&String, i32, &Commit)]) -> OffsetCommitRequest {
    let topics = commits.chunk_by(|a, b| a.0 == b.0).map(|commits| {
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
    OffsetCommitRequest::default()
        .with_group_id(GroupId(group.to_owned().into()))
        .with_topics(topics.collect())
        .with_unknown_tagged_field(MIRROR_TAG, warrant.to_bytes().into())
}

fn check_commits(response: OffsetCommitResponse) -> shoal_client::Result<()> {
    response.topics.iter().flat_map(|it| &it.partitions).try_for_each(|it| check(it.error_code, None))
}
