//! OffsetCommit. It is answered once the offsets are synced on every in-sync replica, like any write.

use shoal_base::{PartitionId, mark};
use shoal_groups::{Committed, LONGEST_NOTE, Position, Question, Sender};
use shoal_kafka_codec::messages::offset_commit_request::OffsetCommitRequestPartition;
use shoal_kafka_codec::messages::offset_commit_response::{
    OffsetCommitResponsePartition, OffsetCommitResponseTopic,
};
use shoal_kafka_codec::messages::{OffsetCommitRequest, OffsetCommitResponse};
use shoal_kafka_codec::{ErrorCode, StrBytes};
use shoal_metadata::{CommitCopy, Image, MIRROR_TAG, Mirror, Operation, Topic};

use super::arrivals::awaits_cuts;
use super::questions::partition_code;
use super::{caller, owned, past_ends};
use crate::copying::Copier;
use crate::failure::Outcome;
use crate::handler::{Call, Handler};
use crate::{Api, topics};

/// A request whose partitions have been checked.
pub(crate) struct Commit {
    pub request: OffsetCommitRequest,
    pub positions: Committed,
    /// Those of a mirror or a restore.
    copies: Option<Question>,
    /// For each partition of the request.
    errors: Vec<Option<ErrorCode>>,
    sender: Sender,
}

impl Handler for OffsetCommitRequest {
    fn is_of_outsider(&self) -> bool {
        self.generation_id_or_member_epoch < 0
    }

    fn name_offsets(&self, visit: &mut dyn FnMut(&str, Option<&str>)) {
        if !self.unknown_tagged_fields.contains_key(&MIRROR_TAG) {
            self.topics.iter().for_each(|topic| visit(&self.group_id, Some(&topic.name)));
        }
    }

    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        if let Some(client) =
            api.connections.client_name(call.to.connection).filter(|_| self.is_of_outsider())
        {
            api.groups.note_outsider(client);
        }
        let request = *self;
        let (mut positions, mut copies, mut errors) = (Committed::new(), Vec::new(), Vec::new());
        let image = call.replicas.image();
        let copier = Copier::read(image, &call.to.rights, &request.unknown_tagged_fields)
            .map_err(|failure| failure.code);
        let (is_copied, profile) =
            (copier != Ok(Copier::Nobody), api.connections.profile(call.to.connection));
        for asked in &request.topics {
            let topic = copier.and(call.to.rights.topic(image, Operation::Read, &asked.name));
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
                    // Sarama also repeats the epoch that it was given, which in a copy may show a lost history.
                    let epoch = if topic.mirror.is_some() { epoch } else { profile.meant_epoch(epoch) };
                    position(topic, it.partition_index, offset, epoch, &it.committed_metadata)
                });
                let taken = checked.and_then(|(id, position)| {
                    if is_copied {
                        copies.push((id, position, copy_of(it).ok_or(ErrorCode::InvalidRequest)?));
                    } else {
                        check_commit(image, &request.group_id, id, &position)?;
                        positions.insert(id, position);
                    }
                    Ok(())
                });
                errors.push(taken.err());
            }
        }
        let committed = positions.keys().filter_map(|id| image.topic(id.topic));
        let leave = call.to.check_cut(image, &request.group_id, committed);
        let copies = match copier {
            Ok(Copier::Under(warrant)) => {
                Some(Question::Copy(warrant, copies.into_iter().map(|(id, it, _)| (id, it)).collect()))
            }
            Ok(Copier::Termless) => Some(Question::CopyTermless(copies)),
            Ok(Copier::Nobody) | Err(_) => None,
        };
        let commit = Commit { request, positions, copies, errors, sender: api.groups.sender };
        if leave.is_err() { commit.submit(leave, api, call) } else { api.commit_within_ends(commit, call) }
    }
}

impl Commit {
    pub fn submit(self, leave: Result<(), ErrorCode>, api: &mut Api, call: Call<'_>) {
        let Self { request, positions, copies, errors, sender } = self;
        api.groups.sender = sender;
        let caller =
            caller(&request.member_id, &request.group_instance_id, request.generation_id_or_member_epoch);
        let OffsetCommitRequest { group_id, topics, .. } = request;
        let question = copies.unwrap_or_else(|| Question::Commit(caller, positions));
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

/// Only the commands of release 0.4.0 say how.
fn copy_of(asked: &OffsetCommitRequestPartition) -> Option<CommitCopy> {
    let plain = CommitCopy::Newest { safe: Some(asked.committed_offset), start: 0 };
    asked.unknown_tagged_fields.get(&MIRROR_TAG).map_or(Some(plain), |it| CommitCopy::from_bytes(it))
}

/// Refuses a group's own commit that would skip records, or work whose output is lost with the source.
pub(crate) fn check_commit(
    image: &Image,
    group: &str,
    id: PartitionId,
    position: &Position,
) -> Result<(), ErrorCode> {
    let topic = image.topic(id.topic).filter(|topic| awaits_cuts(image, group, topic));
    // No cut will come, and a consumer that was started anew has no position before the promotion.
    let is_sealed = topic.and_then(|it| image.copies.state(it.uuid)).is_some_and(|it| it.is_sealed);
    if is_sealed || past_ends::is_of_lost_history(image, id, position) {
        mark!("api: a commit from before a restore or a forced promotion is refused");
        return Err(ErrorCode::PolicyViolation);
    }
    Ok(())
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
