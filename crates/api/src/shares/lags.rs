//! DescribeShareGroupOffsets. A lag needs to know where the log ends, so the partitions' leaders are asked first.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use shoal_base::{BrokerId, LeaderEpoch, Moment, Now, PartitionId, Version, earliest};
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
use shoal_partitions::ReplicaHandle;
use shoal_shares::{Bounds, Message, Post, Progress, Viewpoint};

use crate::connections::Responder;
use crate::failure::Outcome;
use crate::groups::Answered;
use crate::handler::{Call, Handler};
use crate::security::Rights;
use crate::topics::{self, by_topic, name_of};
use crate::{Api, ConnectionId};

/// The lags that are then unknown are told as -1.
const LAG_QUERY_TIMEOUT: Duration = Duration::from_secs(1);
/// A leader that is silent for so long is also asked by way of a third broker.
const DETOUR_AFTER: Duration = Duration::from_millis(250);
/// Of the partitions that all waiting requests ask about. Further requests get no lags.
pub(super) const MOST_ASKED: usize = 500_000;

type Extents = BTreeMap<Viewpoint, Bounds>;

pub(crate) struct Lags {
    /// By serial, which is also the order of their deadlines.
    waiting: BTreeMap<u64, Waiting>,
    detours: VecDeque<(Moment, u64)>,
    serial: u64,
}

struct Waiting {
    groups: Vec<AskedGroup>,
    to: Responder,
    due: Moment,
    asked: usize,
    /// The leaders that have yet to answer.
    missing: BTreeMap<BrokerId, BTreeSet<Viewpoint>>,
    extents: Extents,
}

impl Lags {
    pub fn new(seed: u64) -> Self {
        // An answer to an earlier run's question must not pass for one to ours.
        Self { waiting: BTreeMap::new(), detours: VecDeque::new(), serial: seed >> 1 }
    }

    pub fn forget(&mut self, connection: ConnectionId) {
        self.waiting.retain(|_, it| it.to.connection != connection);
    }

    pub fn deadline(&self) -> Option<Moment> {
        earliest([self.waiting.first_key_value().map(|(_, it)| it.due), self.detours.front().map(|it| it.0)])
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
            for (id, epoch) in api.groups.coordinator.share_partitions(image, &group.group_id) {
                if let Some((leader, _)) = replicas.leader_of(id) {
                    questions.entry(leader).or_default().insert(viewpoint(image, &group.group_id, id, epoch));
                }
            }
        }
        let (lags, asked) = (&mut api.shares.lags, questions.values().map(BTreeSet::len).sum());
        if asked == 0 || lags.waiting.values().map(|it| it.asked).sum::<usize>() + asked > MOST_ASKED {
            return api.tell_lags(Call { now, replicas, to }, groups, Extents::new());
        }
        lags.serial += 1;
        let (serial, due) = (lags.serial, now.at + LAG_QUERY_TIMEOUT);
        let waiting = Waiting { groups, to, due, asked, missing: questions, extents: Extents::new() };
        waiting.ask(now, replicas, serial, Post::send);
        lags.waiting.insert(serial, waiting);
        lags.detours.push_back((now.at + DETOUR_AFTER, serial));
    }
}

/// An older broker could not read a question that names an epoch.
fn viewpoint(image: &Image, group: &str, id: PartitionId, epoch: Option<LeaderEpoch>) -> Viewpoint {
    let (reads_committed, epoch) =
        (image.group_config(group).reads_committed, epoch.filter(|_| image.version >= Version::V13));
    Viewpoint { id, reads_committed, epoch }
}

impl Waiting {
    fn ask(
        &self,
        now: Now,
        replicas: &mut ReplicaHandle,
        serial: u64,
        send: fn(Post, Now, &mut ReplicaHandle, &Message),
    ) {
        for (&leader, asked) in &self.missing {
            let message = if replicas.image().version >= Version::V13 {
                Message::AskBounds { serial, asked: asked.iter().copied().collect() }
            } else {
                Message::AskExtents {
                    serial,
                    partitions: asked.iter().map(|it| (it.id, it.reads_committed)).collect(),
                }
            };
            send(Post::direct(replicas.me(), leader), now, replicas, &message);
        }
    }
}

impl Api {
    pub(super) fn handle_bounds(
        &mut self,
        now: Now,
        replicas: &mut ReplicaHandle,
        from: BrokerId,
        serial: u64,
        bounds: Vec<(Viewpoint, Bounds)>,
    ) {
        let Some(waiting) = self.shares.lags.waiting.get_mut(&serial) else { return };
        waiting.extents.extend(bounds);
        waiting.missing.remove(&from);
        if waiting.missing.is_empty() {
            self.end_wait_for_extents(now, replicas, serial);
        }
    }

    pub(super) fn poll_lags(&mut self, now: Now, replicas: &mut ReplicaHandle) {
        let lags = &mut self.shares.lags;
        while let Some((_, serial)) = lags.detours.pop_front_if(|(at, _)| *at <= now.at) {
            lags.waiting
                .get(&serial)
                .into_iter()
                .for_each(|it| it.ask(now, replicas, serial, Post::send_around));
        }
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
    let topics = wanted.into_iter().map(|(name, indexes)| {
        let right = rights.on_topic(image, Operation::Describe, &name);
        let topic = right.ok().and_then(|()| image.topic_named(&name));
        let partitions = indexes.into_iter().map(|index| {
            let id = topic.and_then(|it| topics::partition_of(it, index).ok());
            let progress = id.and_then(|id| all.get(&id));
            let seen = id.zip(progress).map(|(id, it)| viewpoint(image, &asked.group_id, id, it.epoch()));
            let told = partition(progress, seen.and_then(|it| extents.get(&it)));
            told.with_partition_index(index).with_error_code(right.err().map_or(0, |it| it.code()))
        });
        let told = ToldTopic::default().with_partitions(partitions.collect());
        told.with_topic_id(topic.map(|it| it.uuid).unwrap_or_default()).with_topic_name(name)
    });
    told.with_topics(topics.collect())
}

fn partition(progress: Option<&Progress>, log: Option<&Bounds>) -> ToldPartition {
    let mut progress = progress.cloned();
    if let Some((progress, end)) = progress.as_mut().zip(log.and_then(|it| it.end_of_epoch)) {
        progress.cut_back(end);
    }
    let (progress, log) = (progress.as_ref(), log.map(|it| &it.readable));
    ToldPartition::default()
        .with_start_offset(progress.map_or(-1, |it| it.start().max(log.map_or(0, |log| log.start))))
        .with_leader_epoch(-1)
        .with_lag(progress.zip(log).map_or(-1, |(it, log)| it.lag(log.clone())))
}
