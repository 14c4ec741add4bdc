//! OffsetCommit. It is answered once the offsets are synced on every in-sync replica, like any write.

use shoal_base::PartitionId;
use shoal_groups::{Committed, LONGEST_NOTE, Position, Question};
use shoal_kafka_codec::messages::offset_commit_response::{
    OffsetCommitResponsePartition, OffsetCommitResponseTopic,
};
use shoal_kafka_codec::messages::{OffsetCommitRequest, OffsetCommitResponse};
use shoal_kafka_codec::{ErrorCode, StrBytes};
use shoal_metadata::{MIRROR_TAG, Mirror, Operation, Topic};

use super::questions::partition_code;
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
            for it in &asked.partitions {
                let (offset, epoch) = (it.committed_offset, it.committed_leader_epoch);
                let checked = topic.and_then(|topic| {
                    position(topic, it.partition_index, offset, epoch, &it.committed_metadata)
                });
                let checked = checked.map(|(id, position)| match is_copied {
                    true => (id, Position { leader_epoch: Mirror::COPIED_COMMIT, ..position }),
                    false => (id, position),
                });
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

pub(crate) fn position(
    topic: &Topic,
    index: i32,
    offset: i64,
    leader_epoch: i32,
    note: &Option<StrBytes>,
) -> Result<(PartitionId, Position), ErrorCode> {
    let id = topics::partition_of(topic, index)?;
    let note = owned(note).unwrap_or_default();
    if note.len() > LONGEST_NOTE {
        return Err(ErrorCode::OffsetMetadataTooLarge);
    }
    // Some consumers commit the epoch that they were given, and the mirror must not take that for its own commit.
    let is_reserved = topic.mirror.is_some() && leader_epoch == Mirror::COPIED_COMMIT;
    Ok((id, Position { offset, leader_epoch: if is_reserved { -1 } else { leader_epoch }, note }))
}
