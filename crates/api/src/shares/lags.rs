//! DescribeShareGroupOffsets. A lag needs to know where the log ends, so the partitions' leaders are asked first.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use shoal_base::{BrokerId, Moment, Now, Offset, PartitionId};
use shoal_groups::{Answer, Question, ShareQuestion};
use shoal_kafka_codec::ErrorCode;
use shoal_kafka_codec::messages::describe_share_group_offsets_request::DescribeShareGroupOffsetsRequestGroup as AskedGroup;
use shoal_kafka_codec::messages::describe_share_group_offsets_response::{
    DescribeShareGroupOffsetsResponseGroup as ToldGroup,
    DescribeShareGroupOffsetsResponsePartition as ToldPartition,
    DescribeShareGroupOffsetsResponseTopic as ToldTopic,
};
use shoal_kafka_codec::messages::{
    DescribeShareGroupOffsetsRequest, DescribeShareGroupOffsetsResponse, TopicName,
};
use shoal_metadata::{Image, Operation, ResourceKind};
use shoal_partitions::{FetchPosition, Isolation, ReplicaHandle};
use shoal_shares::{Message, Post, Progress};

use crate::connections::Responder;
use crate::failure::Outcome;
use crate::groups::Answered;
use crate::handler::{Call, Handler};
use crate::security::Rights;
use crate::topics::{self, by_topic, name_of};
use crate::{Api, ConnectionId};

/// The lags that are then unknown are told as -1.
const LAG_QUERY_TIMEOUT: Duration = Duration::from_secs(1);
/// Of the partitions that all waiting requests ask about. Further requests get no lags.
const MOST_ASKED: usize = 500_000;

/// By partition, and whether only committed records count.
type Extents = BTreeMap<(PartitionId, bool), Range<Offset>>;

pub(crate) struct Lags {
    /// By serial, which is also the order of their deadlines.
    waiting: BTreeMap<u64, Waiting>,
    serial: u64,
}

struct Waiting {
    groups: Vec<AskedGroup>,
    to: Responder,
    due: Moment,
    asked: usize,
    /// The leaders that have yet to answer.
    missing: usize,
    extents: Extents,
}

impl Lags {
    pub fn new(seed: u64) -> Self {
        // An answer to an earlier run's question must not pass for one to ours.
        Self { waiting: BTreeMap::new(), serial: seed >> 1 }
    }

    pub fn forget(&mut self, connection: ConnectionId) {
        self.waiting.retain(|_, it| it.to.connection != connection);
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.waiting.first_key_value().map(|(_, it)| it.due)
    }
}

impl Handler for DescribeShareGroupOffsetsRequest {
    fn handle(self: Box<Self>, api: &mut Api, Call { now, replicas, to }: Call<'_>) {
        let (mut groups, mut seen, image) = (self.groups, BTreeSet::new(), replicas.image());
        groups.retain(|it| seen.insert(it.group_id.clone()));
        let mut questions = BTreeMap::<BrokerId, BTreeSet<_>>::new();
        let may_ask =
            |it: &&AskedGroup| to.rights.may(image, Operation::Describe, ResourceKind::Group, &it.group_id);
        for group in groups.iter().filter(may_ask).filter(|_| to.header.version >= 1) {
            let reads_committed = image.group_config(&group.group_id).reads_committed;
            for id in api.groups.coordinator.share_partitions(image, &group.group_id) {
                if let Some((leader, _)) = replicas.leader_of(id) {
                    questions.entry(leader).or_default().insert((id, reads_committed));
                }
            }
        }
        let (lags, asked) = (&mut api.shares.lags, questions.values().map(BTreeSet::len).sum());
        if asked == 0 || lags.waiting.values().map(|it| it.asked).sum::<usize>() + asked > MOST_ASKED {
            return api.tell_lags(Call { now, replicas, to }, groups, Extents::new());
        }
        lags.serial += 1;
        let (serial, due, missing) = (lags.serial, now.at + LAG_QUERY_TIMEOUT, questions.len());
        lags.waiting.insert(serial, Waiting { groups, to, due, asked, missing, extents: Extents::new() });
        for (leader, partitions) in questions {
            let partitions = Vec::from_iter(partitions);
            Post::direct(api.me, leader).send(now, replicas, &Message::AskExtents { serial, partitions });
        }
    }
}

pub(super) fn tell_extents(
    now: Now,
    replicas: &mut ReplicaHandle,
    back: Post,
    serial: u64,
    asked: Vec<(PartitionId, bool)>,
) {
    let extents = asked.into_iter().filter_map(|(id, reads_committed)| {
        replicas.leading(id).ok().filter(|it| it.is_settled)?;
        let offsets =
            replicas.offsets_for(now, FetchPosition { id, offset: 0, epoch: -1, may_follow: false })?;
        let isolation = if reads_committed { Isolation::ReadCommitted } else { Isolation::ReadUncommitted };
        Some(((id, reads_committed), offsets.start..offsets.end_for(isolation)))
    });
    let message = Message::Extents { serial, extents: extents.collect() };
    back.send(now, replicas, &message);
}

impl Api {
    pub(super) fn handle_extents(
        &mut self,
        now: Now,
        replicas: &mut ReplicaHandle,
        serial: u64,
        extents: Vec<((PartitionId, bool), Range<Offset>)>,
    ) {
        let Some(waiting) = self.shares.lags.waiting.get_mut(&serial) else { return };
        waiting.extents.extend(extents);
        waiting.missing -= 1;
        if waiting.missing == 0 {
            self.end_wait_for_extents(now, replicas, serial);
        }
    }

    pub(super) fn poll_lags(&mut self, now: Now, replicas: &mut ReplicaHandle) {
        while let Some((&serial, _)) =
            self.shares.lags.waiting.first_key_value().filter(|(_, it)| it.due <= now.at)
        {
            self.end_wait_for_extents(now, replicas, serial);
        }
    }

    fn end_wait_for_extents(&mut self, now: Now, replicas: &mut ReplicaHandle, serial: u64) {
        if let Some(Waiting { groups, to, extents, .. }) = self.shares.lags.waiting.remove(&serial) {
            self.tell_lags(Call { now, replicas, to }, groups, extents);
        }
    }

    fn tell_lags(&mut self, call: Call<'_>, groups: Vec<AskedGroup>, extents: Extents) {
        let (names, rights) =
            (Vec::from_iter(groups.iter().map(|it| it.group_id.clone())), call.to.rights.clone());
        let parts = names.iter().map(|it| Ok((it.as_str(), Question::Share(ShareQuestion::Progress))));
        self.groups.ask(call, parts, move |image, answers| {
            let groups = groups
                .into_iter()
                .zip(answers)
                .map(|(asked, answer)| group(image, &rights, &extents, asked, answer));
            DescribeShareGroupOffsetsResponse::default().with_groups(groups.collect())
        });
    }
}

fn group(
    image: &Image,
    rights: &Rights,
    extents: &Extents,
    asked: AskedGroup,
    answer: Answered,
) -> ToldGroup {
    let told = ToldGroup::default().with_group_id(asked.group_id.clone());
    let all = match answer {
        Ok(Answer::ShareProgress(all)) => all,
        // As in Kafka, a group that does not exist has no offsets.
        _ if answer.code() == ErrorCode::GroupIdNotFound.code() => BTreeMap::new(),
        _ => return told.with_error_code(answer.code()).with_error_message(answer.message()),
    };
    let wanted: Vec<(TopicName, Vec<i32>)> = match asked.topics {
        Some(topics) => topics.into_iter().map(|it| (it.topic_name, it.partitions)).collect(),
        None => {
            let topics = by_topic(image, all.keys().copied()).into_iter();
            topics.filter(|it| rights.sees(image, it.0)).map(|(it, indexes)| (name_of(it), indexes)).collect()
        }
    };
    let reads_committed = image.group_config(&asked.group_id).reads_committed;
    let topics = wanted.into_iter().map(|(name, indexes)| {
        let right = rights.on_topic(image, Operation::Describe, &name);
        let topic = right.ok().and_then(|()| image.topic_named(&name));
        let partitions = indexes.into_iter().map(|index| {
            let id = topic.and_then(|it| topics::partition_of(it, index).ok());
            let told = partition(
                id.and_then(|id| all.get(&id)),
                id.and_then(|id| extents.get(&(id, reads_committed))),
            );
            told.with_partition_index(index).with_error_code(right.err().map_or(0, |it| it.code()))
        });
        let told = ToldTopic::default().with_partitions(partitions.collect());
        told.with_topic_id(topic.map(|it| it.uuid).unwrap_or_default()).with_topic_name(name)
    });
    told.with_topics(topics.collect())
}

fn partition(progress: Option<&Progress>, log: Option<&Range<Offset>>) -> ToldPartition {
    ToldPartition::default()
        .with_start_offset(progress.map_or(-1, |it| it.start().max(log.map_or(0, |log| log.start))))
        .with_leader_epoch(-1)
        .with_lag(progress.zip(log).map_or(-1, |(it, log)| it.lag(log.clone())))
}
