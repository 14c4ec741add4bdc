//! OffsetFetch. Version 8 took many groups, and so has other types for the same answer.

use std::collections::BTreeSet;

use shoal_base::PartitionId;
use shoal_groups::{Answer, Partitions, Position, Question};
use shoal_kafka_codec::ErrorCode;
use shoal_kafka_codec::messages::offset_fetch_request::{OffsetFetchRequestGroup, OffsetFetchRequestTopics};
use shoal_kafka_codec::messages::offset_fetch_response::*;
use shoal_kafka_codec::messages::{OffsetFetchRequest, OffsetFetchResponse};
use shoal_metadata::{Image, MIRROR_TAG, Operation};

use super::questions::{Answered, partition_code};
use super::{by_topic, caller, past_ends};
use crate::connections::Reason;
use crate::failure::Outcome;
use crate::handler::{Call, Handler};
use crate::security::Rights;
use crate::{Api, topics};

/// Four bytes ask for an entry in the answer, which is built in one piece. So a request may name only so many
/// partitions that its user cannot see, and its cost is bounded by what the cluster holds.
const MOST_UNKNOWN: usize = 20_000;
/// Librdkafka's `RD_KAFKA_OFFSET_STORED`, by which it knows that it has yet to learn the committed offset.
const YET_TO_BE_ASKED: i64 = -1000;
const PASSING_ERRORS: [ErrorCode; 4] = [
    ErrorCode::NotCoordinator,
    ErrorCode::CoordinatorNotAvailable,
    ErrorCode::CoordinatorLoadInProgress,
    ErrorCode::UnstableOffsetCommit,
];

impl Handler for OffsetFetchRequest {
    /// Shoal's own tools only look, and wait for no cut.
    fn name_offsets(&self, visit: &mut dyn FnMut(&str, Option<&str>)) {
        if self.unknown_tagged_fields.contains_key(&MIRROR_TAG) {
            return;
        }
        for group in &self.groups {
            match &group.topics {
                Some(topics) => topics.iter().for_each(|topic| visit(&group.group_id, Some(&topic.name))),
                None => visit(&group.group_id, None),
            }
        }
        match &self.topics {
            Some(topics) => topics.iter().for_each(|topic| visit(&self.group_id, Some(&topic.name))),
            None => visit(&self.group_id, None),
        }
    }

    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        answer(*self, api, call);
    }
}

fn answer(request: OffsetFetchRequest, api: &mut Api, call: Call<'_>) {
    let tag = request.unknown_tagged_fields.get(&MIRROR_TAG);
    let (is_of_tool, wants_safe) = (tag.is_some(), tag.is_some_and(|it| it[..] == [1]));
    let (version, is_stable) = (call.to.header.version, request.require_stable);
    let mut groups = if version >= 8 { request.groups } else { vec![only_group(request)] };
    let mut seen = BTreeSet::new();
    groups.retain(|group| seen.insert(group.group_id.clone()));
    let named = groups.iter().flat_map(|group| group.topics.iter().flatten());
    let unknown = named.map(|asked| count_unknown(call.replicas.image(), &call.to.rights, asked));
    if unknown.sum::<usize>() > MOST_UNKNOWN {
        return api.connections.close(call.to.connection, Reason::RequestTooLarge);
    }
    let questions = Vec::from_iter(groups.iter().map(|asked| {
        let image = call.replicas.image();
        let named = asked.topics.iter().flatten().filter_map(|it| image.topic_named(&it.name));
        call.to
            .check_cut(image, &asked.group_id, named.filter(|_| !is_of_tool))
            .map(|()| question(image, asked, wants_safe))
    }));
    let ids = Vec::from_iter(groups.iter().map(|asked| asked.group_id.clone()));
    let parts = ids.iter().zip(questions).map(|(id, question)| Ok((id.as_str(), question?)));
    let rights = call.to.rights.clone();
    let retries_only_unstable =
        api.connections.profile(call.to.connection).retries_only_unstable_offsets(version);
    api.groups.ask(call, parts, move |image, answers| {
        let groups = groups.into_iter().zip(answers).map(|(asked, answer)| {
            let has_passing_error = PASSING_ERRORS.iter().any(|it| it.code() == answer.code());
            // Version 1 can tell of an error only partition by partition.
            let lists_refused = version < 2 || retries_only_unstable && has_passing_error;
            let mut group = group(image, &rights, asked, answer, lists_refused, is_stable);
            if retries_only_unstable {
                ask_for_retry(&mut group);
            }
            group
        });
        let mut groups = Vec::from_iter(groups);
        match version {
            8.. => OffsetFetchResponse::default().with_groups(groups),
            _ => in_old_types(groups.remove(0)),
        }
    });
}

fn count_unknown(image: &Image, rights: &Rights, asked: &OffsetFetchRequestTopics) -> usize {
    let topic = rights.topic(image, Operation::Describe, &asked.name);
    let is_unknown = |&&index: &&i32| topic.and_then(|topic| topics::partition_of(topic, index)).is_err();
    asked.partition_indexes.iter().filter(is_unknown).count()
}

fn question(image: &Image, asked: &OffsetFetchRequestGroup, wants_safe: bool) -> Question {
    let caller = caller(asked.member_id.as_deref().unwrap_or_default(), &None, asked.member_epoch);
    let wanted = asked.topics.as_ref().map(|named| {
        topics::find_all(image, named.iter().map(|topic| (&topic.name, &topic.partition_indexes)))
    });
    if wants_safe { Question::SafeOffsets(caller, wanted) } else { Question::Offsets(caller, wanted) }
}

fn group(
    image: &Image,
    rights: &Rights,
    asked: OffsetFetchRequestGroup,
    answer: Answered,
    lists_refused: bool,
    requires_stable: bool,
) -> OffsetFetchResponseGroup {
    let code = answer.code();
    let response = OffsetFetchResponseGroup::default().with_group_id(asked.group_id).with_error_code(code);
    let (committed, unstable) = match answer {
        Ok(Answer::Offsets(committed, pending)) if requires_stable => (committed, pending),
        Ok(Answer::Offsets(committed, _)) => (committed, Partitions::new()),
        _ if lists_refused => Default::default(),
        _ => return response,
    };
    let named = match asked.topics {
        Some(named) => Vec::from_iter(named.into_iter().map(|topic| (topic.name, topic.partition_indexes))),
        None => {
            let all = by_topic(image, Partitions::from_iter(committed.keys().chain(&unstable).copied()))
                .into_iter();
            all.filter(|(topic, _)| rights.sees(image, topic))
                .map(|(topic, indexes)| (topics::name_of(topic), indexes))
                .collect()
        }
    };
    let mut told = BTreeSet::new();
    let topics = named.into_iter().map(|(name, indexes)| {
        let hidden = rights.on_topic(image, Operation::Describe, &name).err();
        let topic = rights.topic(image, Operation::Describe, &name);
        let partitions = indexes.into_iter().filter_map(|index| {
            let id = topic.and_then(|topic| topics::partition_of(topic, index)).ok();
            let is_unstable = id.is_some_and(|id| unstable.contains(&id));
            let position = id.and_then(|id| committed.get(&id)).filter(|_| !is_unstable);
            let repeated = id.is_some_and(|id| !told.insert(id));
            (!repeated).then(|| {
                let epoch = id.and_then(|id| image.partition(id)).map_or(-1, |partition| partition.epoch.0);
                // Sarama commits the epoch that it was given, however far it has read since.
                let is_untrue = id.zip(position).is_some_and(|(id, it)| {
                    past_ends::is_of_lost_epoch(image, id, it) || is_of_unused_epoch(image, id, it)
                });
                partition(position, if is_untrue { -1 } else { epoch })
                    .with_partition_index(index)
                    .with_error_code(partition_code(
                        code,
                        hidden.or(is_unstable.then_some(ErrorCode::UnstableOffsetCommit)),
                    ))
            })
        });
        OffsetFetchResponseTopics::default().with_partitions(partitions.collect()).with_name(name)
    });
    response.with_topics(topics.collect())
}

/// The group keeps its own error, by which the client looks for its coordinator.
fn ask_for_retry(group: &mut OffsetFetchResponseGroup) {
    let partitions = group.topics.iter_mut().flat_map(|topic| &mut topic.partitions);
    for it in partitions.filter(|it| PASSING_ERRORS.iter().any(|error| error.code() == it.error_code)) {
        (it.error_code, it.committed_offset) = (ErrorCode::UnstableOffsetCommit.code(), YET_TO_BE_ASKED);
    }
}

/// Whether no record under the topic's name has had this epoch, as when a Go program leaves the field at zero. Java would ask where
/// it ended, and go back to the start. If there may have been a namesake, that is what saves a group from skipping records.
fn is_of_unused_epoch(image: &Image, id: PartitionId, position: &Position) -> bool {
    position.leader_epoch < image.first_epochs.of(id.topic).0
        && image.losses().raised == 0
        && image
            .topic(id.topic)
            .is_some_and(|it| it.mirror.is_none() && !image.deleted_names().may_have_been_used(&it.name))
}

/// An epoch beyond the partition's is of a deleted topic, or of a lost history. A consumer that was told of it would take
/// all metadata for stale, and read nothing.
fn partition(position: Option<&Position>, newest_epoch: i32) -> OffsetFetchResponsePartitions {
    let none = Position { offset: -1, leader_epoch: -1, note: String::new() };
    let Position { offset, leader_epoch, note } = position.cloned().unwrap_or(none);
    OffsetFetchResponsePartitions::default()
        .with_committed_offset(offset)
        .with_committed_leader_epoch(if leader_epoch > newest_epoch { -1 } else { leader_epoch })
        .with_metadata(Some(note.into()))
}

fn only_group(request: OffsetFetchRequest) -> OffsetFetchRequestGroup {
    let topics = request.topics.map(|topics| {
        let topics = topics.into_iter().map(|topic| {
            OffsetFetchRequestTopics::default()
                .with_name(topic.name)
                .with_partition_indexes(topic.partition_indexes)
        });
        topics.collect()
    });
    OffsetFetchRequestGroup::default().with_group_id(request.group_id).with_topics(topics)
}

fn in_old_types(group: OffsetFetchResponseGroup) -> OffsetFetchResponse {
    let topics = group.topics.into_iter().map(|topic| {
        let partitions = topic.partitions.into_iter().map(|partition| {
            OffsetFetchResponsePartition::default()
                .with_partition_index(partition.partition_index)
                .with_committed_offset(partition.committed_offset)
                .with_committed_leader_epoch(partition.committed_leader_epoch)
                .with_metadata(partition.metadata)
                .with_error_code(partition.error_code)
        });
        OffsetFetchResponseTopic::default().with_name(topic.name).with_partitions(partitions.collect())
    });
    OffsetFetchResponse::default().with_error_code(group.error_code).with_topics(topics.collect())
}
