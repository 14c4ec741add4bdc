//! Consumer groups as an onlooker sees them: their members, and how far behind they are.

use std::collections::{BTreeMap, BTreeSet};

use bytes::{Buf, Bytes};
use kafka_protocol::ResponseError::{
    self, GroupAuthorizationFailed, GroupIdNotFound, InvalidGroupId, TopicAuthorizationFailed,
    UnsupportedVersion,
};
use kafka_protocol::messages::list_groups_response::ListedGroup;
use kafka_protocol::messages::offset_commit_request::{
    OffsetCommitRequestPartition, OffsetCommitRequestTopic,
};
use kafka_protocol::messages::offset_fetch_request::OffsetFetchRequestGroup;
use kafka_protocol::messages::{
    BrokerId, ConsumerGroupDescribeRequest, DeleteGroupsRequest, DescribeGroupsRequest,
    FindCoordinatorRequest, FindCoordinatorResponse, GroupId, ListGroupsRequest, OffsetCommitRequest,
    OffsetFetchRequest,
};
use serde::Serialize;
use shoal_status::{Question, UNLISTED_TAG};
use tokio::task::JoinSet;

use crate::admin::{only, topic_name};
use crate::client::metadata_request;
use crate::{Client, Error, Offsets, Result, Target, check};

const TOPIC: &str = "__consumer_offsets";
/// Of those that a broker is asked about. For a longer one, the lists must cover all groups.
const LONGEST_NAME: usize = 255;
pub(crate) const GROUPS_A_REQUEST: usize = 500;
/// To one broker.
const REQUESTS_AT_ONCE: usize = 8;

/// How much is asked about each group. Each also has what those before it have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Detail {
    Commits,
    /// As far as they are told. Whoever may not describe all of a group's topics gets none of its members.
    Members,
    Lag,
}

#[derive(Debug, Default)]
pub struct Groups {
    /// By name.
    pub found: Vec<Group>,
    /// Brokers whose groups are missing.
    pub unanswered: Vec<i32>,
    /// What went wrong at one of those.
    pub trouble: Option<String>,
    /// Some groups may be missing, because no broker that answered coordinates them.
    pub lacks_coordinator: bool,
    /// Two brokers have listed one group, and either may have been deposed.
    pub is_contested: bool,
    /// Those that were listed, and that the caller may not describe.
    pub forbidden: Vec<String>,
}

#[derive(Debug, Serialize)]
pub struct Group {
    pub name: String,
    pub state: String,
    /// `classic`, `consumer` or `share`.
    pub protocol: String,
    pub coordinator: i32,
    /// Of all its commits together. `None` if that of one is not known, or if a zero would not cover all its partitions.
    pub lag: Option<i64>,
    pub members: Vec<Member>,
    pub positions: Vec<Position>,
    /// The partitions that a member has, and in which the group has no commit. Each has -1 for that.
    pub uncommitted: Vec<Position>,
}

#[derive(Debug, Serialize)]
pub struct Member {
    pub id: String,
    pub client: String,
    pub host: String,
    /// Its partitions, by topic.
    #[serde(skip)]
    pub assigned: Vec<(String, Vec<i32>)>,
}

#[derive(Debug, Default, Serialize)]
pub struct Position {
    pub topic: String,
    pub partition: i32,
    pub committed: i64,
    #[serde(skip)]
    pub leader_epoch: i32,
    /// What Kafka calls the commit's metadata.
    #[serde(skip)]
    pub note: String,
    pub end: Option<i64>,
    /// `None` if the end is not known or lies before the commit, or if there are records and no commit.
    pub lag: Option<i64>,
}

impl Client {
    /// Every group, or the one `named`.
    pub async fn groups(&self, named: Option<&str>) -> Result<Groups> {
        let mut groups = self.groups_with_commits(named, Detail::Lag).await?;
        self.describe_shares(&mut groups.found).await?;
        Ok(groups)
    }

    /// The same, but share groups, which have no commits, are only named.
    pub async fn groups_with_commits(&self, named: Option<&str>, detail: Detail) -> Result<Groups> {
        let brokers = self.metadata(Some(&[])).await?.brokers;
        self.groups_among(brokers.iter().map(|it| it.node_id), Target::Any, named, detail).await
    }

    /// The same, if these are the cluster's brokers. The `guide` is asked which of them are coordinators.
    pub async fn groups_among(
        &self,
        brokers: impl Iterator<Item = BrokerId>,
        guide: Target<'_>,
        named: Option<&str>,
        detail: Detail,
    ) -> Result<Groups> {
        let mut calls = JoinSet::new();
        for id in brokers {
            let (client, named) = (self.clone(), named.map(str::to_owned));
            calls.spawn(async move { (id, client.groups_at(id, named, detail).await) });
        }
        let (mut groups, mut asked) = (Groups::default(), BTreeSet::new());
        let mut unlisted = u64::MAX;
        for (broker, answer) in calls.join_all().await {
            asked.insert(broker);
            match answer {
                Ok((Groups { found, forbidden, .. }, unlisted_there)) => {
                    unlisted &= unlisted_there;
                    groups.found.extend(found);
                    groups.forbidden.extend(forbidden);
                }
                Err(error) => {
                    groups.unanswered.push(broker.0);
                    groups.trouble = Some(error.to_string());
                }
            }
        }
        // A coordinator that has moved may have left one broker before it was asked, and come to the other after.
        if unlisted != 0 && groups.unanswered.is_empty() {
            asked.clear();
        }
        groups.lacks_coordinator = match named {
            Some(_) if !groups.found.is_empty() => false,
            _ => !self.are_coordinators_among(&asked, guide, named).await?,
        };
        groups.forbidden.sort();
        groups.found.sort_by(|a, b| a.name.cmp(&b.name));
        groups.is_contested = groups.found.windows(2).any(|it| it[0].name == it[1].name);
        groups.found.dedup_by(|a, b| a.name == b.name);
        groups.unanswered.sort_unstable();

        if detail == Detail::Lag {
            self.measure(&mut groups.found).await?;
        }
        Ok(groups)
    }

    /// Those that one broker coordinates.
    pub async fn groups_of(&self, broker: BrokerId) -> Result<Vec<Group>> {
        let mut groups = self.groups_at(broker, None, Detail::Lag).await?.0.found;
        self.measure(&mut groups).await?;
        self.describe_shares(&mut groups).await?;
        Ok(groups)
    }

    /// A broker lists only its own groups, so the lists prove a group absent only if its coordinator gave one.
    async fn are_coordinators_among(
        &self,
        asked: &BTreeSet<BrokerId>,
        guide: Target<'_>,
        named: Option<&str>,
    ) -> Result<bool> {
        let topic = self
            .call(guide, &metadata_request(Some(&[TOPIC.to_owned()])), |response| Ok(self.absorb(response)))
            .await?
            .topics
            .pop()
            .ok_or(Error::missing("the topic"))?;
        match (ResponseError::try_from_code(topic.error_code), named) {
            (Some(ResponseError::UnknownTopicOrPartition), _) => Ok(true),
            (_, Some(name)) => {
                match self.call_once(Target::Any, &find_coordinator(name)).await.and_then(found_coordinator) {
                    Ok(broker) => Ok(asked.contains(&broker)),
                    Err(error) if error.is_retriable() => Ok(false),
                    Err(error) => Err(error),
                }
            }
            (Some(TopicAuthorizationFailed), None) => {
                let coordinators: Vec<i32> = self.ask(&Question::Coordinators).await?;
                Ok(coordinators.into_iter().all(|broker| asked.contains(&BrokerId(broker))))
            }
            (error, None) => {
                Ok(error.is_none() && topic.partitions.iter().all(|it| asked.contains(&it.leader_id)))
            }
        }
    }

    /// Also gives what the list does not cover: see [`UNLISTED_TAG`]. A broker of an earlier version does not say.
    async fn groups_at(
        &self,
        broker: BrokerId,
        named: Option<String>,
        detail: Detail,
    ) -> Result<(Groups, u64)> {
        let there = Target::Broker(broker);
        let name = named.clone().filter(|name| name.len() <= LONGEST_NAME).unwrap_or_default();
        let request = ListGroupsRequest::default().with_unknown_tagged_field(UNLISTED_TAG, name.into());
        let mut listed = self.call_once(there, &request).await?;
        check(listed.error_code, None)?;
        let unlisted = unlisted(&listed.unknown_tagged_fields);
        listed.groups.retain(|group| named.as_ref().is_none_or(|name| **group.group_id == **name));
        let (mut groups, mut left) = (Groups::default(), listed.groups);
        while !left.is_empty() {
            let mut calls = JoinSet::new();
            while !left.is_empty() && calls.len() < REQUESTS_AT_ONCE {
                let (client, some) =
                    (self.clone(), left.split_off(left.len().saturating_sub(GROUPS_A_REQUEST)));
                calls.spawn(async move { client.describe_groups(broker, some, detail).await });
            }
            for described in calls.join_all().await {
                let (Groups { found, forbidden, .. }, again) = described?;
                groups.found.extend(found);
                groups.forbidden.extend(forbidden);
                left.extend(again);
            }
        }
        Ok((groups, unlisted))
    }

    /// Gives at least one, and those that must be asked about again, as when the answer had no room for them.
    async fn describe_groups(
        &self,
        broker: BrokerId,
        mut listed: Vec<ListedGroup>,
        detail: Detail,
    ) -> Result<(Groups, Vec<ListedGroup>)> {
        let there = Target::Broker(broker);
        let ids = Vec::from_iter(listed.iter().map(|group| group.group_id.clone()));
        // Each of the two protocols has its own request, which finds only its own groups.
        let (mut classic, mut modern) = Default::default();
        if detail != Detail::Commits {
            classic =
                self.call_once(there, &DescribeGroupsRequest::default().with_groups(ids.clone())).await?;
            let request = ConsumerGroupDescribeRequest::default().with_group_ids(ids.clone());
            modern = match self.call_once(there, &request).await {
                // Kafka 3 has only the classic protocol.
                Err(Error::Unsupported(_)) => Default::default(),
                outcome => outcome?,
            };
        }
        let everything = |id| OffsetFetchRequestGroup::default().with_group_id(id).with_topics(None);
        let request = OffsetFetchRequest::default()
            .with_groups(ids.into_iter().map(everything).collect())
            .with_unknown_tagged_field(shoal_status::MIRROR_TAG, vec![0].into());
        let committed = self.call_once(there, &request).await?;

        let (mut forbidden, mut refused) = (BTreeSet::new(), BTreeMap::new());
        let codes = classic.groups.iter().map(|it| (&it.group_id, it.error_code));
        let codes = codes.chain(modern.groups.iter().map(|it| (&it.group_id, it.error_code)));
        // Kafka keeps the commits of the group without a name, and describes no such group.
        let is_untold = |code| {
            code == InvalidGroupId.code()
                || code == TopicAuthorizationFailed.code() && detail == Detail::Members
        };
        let codes = codes.filter(|&(_, code)| !is_untold(code));
        for (id, code) in codes.chain(committed.groups.iter().map(|it| (&it.group_id, it.error_code))) {
            match ResponseError::try_from_code(code) {
                None | Some(GroupIdNotFound | UnsupportedVersion) => {}
                Some(GroupAuthorizationFailed | TopicAuthorizationFailed) => {
                    _ = forbidden.insert(id.to_string())
                }
                Some(_) => _ = refused.insert(id, code),
            }
        }
        if refused.len() >= listed.len() {
            refused.values().try_for_each(|&code| check(code, None))?;
        }
        let again = Vec::from_iter(listed.extract_if(.., |group| refused.contains_key(&group.group_id)));
        listed.retain(|group| !forbidden.contains(group.group_id.as_str()));

        let member = |id: &str, client: &str, host: &str, assigned| Member {
            id: id.into(),
            client: client.into(),
            host: host.into(),
            assigned,
        };
        let classic = BTreeMap::from_iter(classic.groups.iter().map(|it| (&it.group_id, it)));
        let modern = BTreeMap::from_iter(modern.groups.iter().map(|it| (&it.group_id, it)));
        let committed = BTreeMap::from_iter(committed.groups.iter().map(|it| (&it.group_id, it)));
        let found = listed.iter().map(|group| {
            let id = &group.group_id;
            let classic = classic.get(id).into_iter().flat_map(|it| &it.members);
            let modern = modern.get(id).into_iter().flat_map(|it| &it.members);
            let members = classic
                .map(|it| {
                    member(
                        &it.member_id,
                        &it.client_id,
                        &it.client_host,
                        assigned(&it.member_assignment).unwrap_or_default(),
                    )
                })
                .chain(modern.map(|it| {
                    let topics =
                        it.assignment.topic_partitions.iter().chain(&it.target_assignment.topic_partitions);
                    let assigned = topics.map(|it| (it.topic_name.to_string(), it.partitions.clone()));
                    member(&it.member_id, &it.client_id, &it.client_host, assigned.collect())
                }));
            let topics = committed.get(id).into_iter().flat_map(|it| &it.topics);
            let positions = topics.flat_map(|topic| {
                topic.partitions.iter().filter(|it| it.committed_offset >= 0).map(|it| Position {
                    topic: topic.name.to_string(),
                    partition: it.partition_index,
                    committed: it.committed_offset,
                    leader_epoch: it.committed_leader_epoch,
                    note: it.metadata.as_deref().unwrap_or_default().to_owned(),
                    end: None,
                    lag: None,
                })
            });
            Group {
                name: id.to_string(),
                state: group.group_state.to_string(),
                protocol: group.group_type.to_string(),
                coordinator: broker.0,
                lag: None,
                members: members.collect(),
                positions: positions.collect(),
                uncommitted: Vec::new(),
            }
        });
        Ok((
            Groups {
                found: found.collect(),
                forbidden: forbidden.into_iter().collect(),
                ..Groups::default()
            },
            again,
        ))
    }

    /// Refused while the group has members.
    pub async fn commit_offsets(&self, group: &str, offsets: &Offsets) -> Result<()> {
        let topics = offsets.iter().map(|(topic, offsets)| {
            let partitions = offsets.iter().map(|(&index, &offset)| {
                OffsetCommitRequestPartition::default()
                    .with_partition_index(index)
                    .with_committed_offset(offset)
            });
            OffsetCommitRequestTopic::default()
                .with_name(topic_name(topic))
                .with_partitions(partitions.collect())
        });
        let request =
            OffsetCommitRequest::default().with_group_id(group_id(group)).with_topics(topics.collect());
        self.change_at_most_once(self.coordinator(group).await?, &request, |response| {
            response.topics.iter().flat_map(|it| &it.partitions).try_for_each(|it| check(it.error_code, None))
        })
        .await
    }

    pub async fn delete_group(&self, group: &str) -> Result<()> {
        let request = DeleteGroupsRequest::default().with_groups_names(vec![group_id(group)]);
        self.change_at_most_once(self.coordinator(group).await?, &request, |it| {
            let code = only(&it.results)?.error_code;
            // This answer has no room for words.
            let why = "the group has members, or is a share group that has dead letters yet to write";
            check(code, (code == ResponseError::NonEmptyGroup.code()).then_some(why))
        })
        .await
    }

    /// In one attempt. A group whose coordinator is not told is left out.
    pub async fn coordinators(&self, groups: &[&str]) -> Result<BTreeMap<String, BrokerId>> {
        let request = FindCoordinatorRequest::default()
            .with_coordinator_keys(groups.iter().map(|it| group_id(it).0).collect());
        let found = self.call_once(Target::Any, &request).await?.coordinators.into_iter();
        Ok(found.filter(|it| it.error_code == 0).map(|it| (it.key.to_string(), it.node_id)).collect())
    }

    pub async fn coordinator(&self, group: &str) -> Result<Target<'static>> {
        self.call(Target::Any, &find_coordinator(group), found_coordinator).await.map(Target::Broker)
    }
}

/// `None` unless the bytes are an assignment of the classic protocol's consumers. Any member may have made them up.
fn assigned(bytes: &[u8]) -> Option<Vec<(String, Vec<i32>)>> {
    let mut rest = bytes.get(size_of::<i16>()..)?;
    let topics = (0..rest.try_get_i32().ok()?).map(|_| {
        let length = rest.try_get_u16().ok()?;
        let name = String::from_utf8_lossy(rest.split_off(..usize::from(length))?).into_owned();
        Some((name, (0..rest.try_get_i32().ok()?).map(|_| rest.try_get_i32().ok()).collect::<Option<_>>()?))
    });
    topics.collect()
}

pub(crate) fn unlisted(tagged: &BTreeMap<i32, Bytes>) -> u64 {
    tagged.get(&UNLISTED_TAG).and_then(|bits| bits[..].try_into().ok()).map_or(0, u64::from_be_bytes)
}

fn find_coordinator(group: &str) -> FindCoordinatorRequest {
    FindCoordinatorRequest::default().with_coordinator_keys(vec![group_id(group).0])
}

pub(crate) fn found_coordinator(response: FindCoordinatorResponse) -> Result<BrokerId> {
    let found = only(&response.coordinators)?;
    check(found.error_code, found.error_message.as_deref()).map(|()| found.node_id)
}

pub(crate) fn group_id(name: &str) -> GroupId {
    GroupId(name.to_owned().into())
}
