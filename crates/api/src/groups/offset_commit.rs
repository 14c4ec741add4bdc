//! OffsetCommit. It is answered once the offsets are synced on every in-sync replica, like any write.

use shoal_base::PartitionId;
use shoal_groups::{Committed, LONGEST_NOTE, Position, Question};
use shoal_kafka_codec::ErrorCode;
use shoal_kafka_codec::messages::offset_commit_request::OffsetCommitRequestPartition;
use shoal_kafka_codec::messages::offset_commit_response::{
    OffsetCommitResponsePartition, OffsetCommitResponseTopic,
};
use shoal_kafka_codec::messages::{OffsetCommitRequest, OffsetCommitResponse};
use shoal_metadata::{MIRROR_TAG, Operation, Topic};

use super::inquiries::partition_code;
use super::{caller, owned};
use crate::failure::Outcome;
use crate::handler::{Call, Handler};
use crate::{Api, topics};

impl Handler for OffsetCommitRequest {
    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        let request = *self;
        let (mut positions, mut errors) = (Committed::new(), Vec::new());
        let is_copied = request.unknown_tagged_fields.contains_key(&MIRROR_TAG);
        for asked in &request.topics {
            let topic = call.to.rights.topic(call.replicas.image(), Operation::Read, &asked.name);
            // A mirror that has yet to hear of a promotion must not take a group back.
            let topic = topic.and_then(|topic| match is_copied && !topic.is_mirrored() {
                true => Err(ErrorCode::PolicyViolation),
                false => Ok(topic),
            });
            for partition in &asked.partitions {
                let checked = topic.and_then(|topic| position(topic, partition));
                errors.push(checked.map(|(id, position)| positions.insert(id, position)).err());
            }
        }
        let caller =
            caller(&request.member_id, &request.group_instance_id, request.generation_id_or_member_epoch);
        let OffsetCommitRequest { group_id, topics, .. } = request;
        api.groups.ask_one(call, Ok((&group_id, Question::Commit(caller, positions))), |_, answer| {
            let mut errors = errors.into_iter();
            let topics = topics.into_iter().map(|topic| {
                let partitions = topic.partitions.iter().zip(&mut errors).map(|(partition, error)| {
                    OffsetCommitResponsePartition::default()
                        .with_partition_index(partition.partition_index)
                        .with_error_code(partition_code(answer.code(), error))
                });
                OffsetCommitResponseTopic::default()
                    .with_partitions(partitions.collect())
                    .with_name(topic.name)
            });
            OffsetCommitResponse::default().with_topics(topics.collect())
        });
    }
}

fn position(
    topic: &Topic,
    asked: &OffsetCommitRequestPartition,
) -> Result<(PartitionId, Position), ErrorCode> {
    let id = topics::partition_of(topic, asked.partition_index)?;
    let note = owned(&asked.committed_metadata).unwrap_or_default();
    if note.len() > LONGEST_NOTE {
        return Err(ErrorCode::OffsetMetadataTooLarge);
    }
    Ok((id, Position { offset: asked.committed_offset, leader_epoch: asked.committed_leader_epoch, note }))
}
