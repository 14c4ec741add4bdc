//! OffsetCommit. It is answered once the offsets are synced on every in-sync replica, like any write.

use shoal_base::PartitionId;
use shoal_groups::{Committed, LONGEST_NOTE, Position, Question, Sender};
use shoal_kafka_codec::messages::offset_commit_request::OffsetCommitRequestPartition;
use shoal_kafka_codec::messages::offset_commit_response::{
    OffsetCommitResponsePartition, OffsetCommitResponseTopic,
};
use shoal_kafka_codec::messages::{OffsetCommitRequest, OffsetCommitResponse};
use shoal_kafka_codec::{ErrorCode, StrBytes};
use shoal_metadata::{CommitCopy, MIRROR_TAG, Mirror, Operation, Topic};

use super::questions::partition_code;
use super::{caller, owned};
use crate::failure::Outcome;
use crate::handler::{Call, Handler};
use crate::{Api, topics};

/// A request whose partitions have been checked.
pub(crate) struct Commit {
    pub request: OffsetCommitRequest,
    pub positions: Committed,
    /// Those of a mirror or a restore.
    copies: Option<Vec<(PartitionId, Position, CommitCopy)>>,
    /// For each partition of the request.
    errors: Vec<Option<ErrorCode>>,
    sender: Sender,
}

impl Handler for OffsetCommitRequest {
    fn is_of_outsider(&self) -> bool {
        self.generation_id_or_member_epoch < 0
    }

    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        let request = *self;
        let (mut positions, mut copies, mut errors) = (Committed::new(), Vec::new(), Vec::new());
        let is_copied = request.unknown_tagged_fields.contains_key(&MIRROR_TAG);
        for asked in &request.topics {
            let topic = call.to.rights.topic(call.replicas.image(), Operation::Read, &asked.name);
            // A mirror that has yet to hear of a promotion must not take a group back.
            let takes_back =
                |it: &OffsetCommitRequestPartition| matches!(copy_of(it), Some(CommitCopy::TakeBack { .. }));
            let may_copy = |topic: &Topic| {
                topic.is_mirrored() || topic.mirror.is_some() && asked.partitions.iter().all(takes_back)
            };
            let topic = topic.and_then(|topic| match is_copied && !may_copy(topic) {
                true => Err(ErrorCode::PolicyViolation),
                false => Ok(topic),
            });
            for it in &asked.partitions {
                let (offset, epoch) = (it.committed_offset, it.committed_leader_epoch);
                let checked = topic.and_then(|topic| {
                    position(topic, it.partition_index, offset, epoch, &it.committed_metadata)
                });
                let taken = checked.and_then(|(id, position)| {
                    if is_copied {
                        copies.push((id, position, copy_of(it).ok_or(ErrorCode::InvalidRequest)?));
                    } else {
                        positions.insert(id, position);
                    }
                    Ok(())
                });
                errors.push(taken.err());
            }
        }
        let (copies, sender) = (is_copied.then_some(copies), api.groups.sender);
        api.commit_within_ends(Commit { request, positions, copies, errors, sender }, call);
    }
}

impl Commit {
    pub fn submit(self, leave: Result<(), ErrorCode>, api: &mut Api, call: Call<'_>) {
        let Self { request, positions, copies, errors, sender } = self;
        api.groups.sender = sender;
        let caller =
            caller(&request.member_id, &request.group_instance_id, request.generation_id_or_member_epoch);
        let OffsetCommitRequest { group_id, topics, .. } = request;
        let question = copies.map_or_else(|| Question::Commit(caller, positions), Question::Copy);
        let part = leave.map(|()| (group_id.as_str(), question)).map_err(Into::into);
        api.groups.ask_one(call, part, |_, answer| {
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

/// The mirror of release 0.3.0 does not say, and its commits pass for safe.
fn copy_of(asked: &OffsetCommitRequestPartition) -> Option<CommitCopy> {
    let plain = CommitCopy::Newest { safe: Some(asked.committed_offset), start: 0 };
    asked.unknown_tagged_fields.get(&MIRROR_TAG).map_or(Some(plain), |it| CommitCopy::from_bytes(it))
}

pub(crate) fn position(
    topic: &Topic,
    index: i32,
    offset: i64,
    leader_epoch: i32,
    note: &Option<StrBytes>,
) -> Result<(PartitionId, Position), ErrorCode> {
    let id = topics::partition_of(topic, index)?;
    if topic.is_closed {
        return Err(ErrorCode::PolicyViolation);
    }
    let note = owned(note).unwrap_or_default();
    if note.len() > LONGEST_NOTE {
        return Err(ErrorCode::OffsetMetadataTooLarge);
    }
    // Some consumers commit the epoch that they were given, and the mirror must not take that for its own commit.
    let is_reserved = topic.mirror.is_some() && leader_epoch == Mirror::COPIED_COMMIT;
    Ok((id, Position { offset, leader_epoch: if is_reserved { -1 } else { leader_epoch }, note }))
}
