//! AlterShareGroupOffsets and DeleteShareGroupOffsets, for a group without members. Either ends the leaders' tenures.

use std::collections::{BTreeMap, BTreeSet};

use shoal_groups::{Answer, Question, ShareQuestion};
use shoal_kafka_codec::ErrorCode;
use shoal_kafka_codec::messages::alter_share_group_offsets_response::{
    AlterShareGroupOffsetsResponsePartition, AlterShareGroupOffsetsResponseTopic,
};
use shoal_kafka_codec::messages::delete_share_group_offsets_response::DeleteShareGroupOffsetsResponseTopic;
use shoal_kafka_codec::messages::{
    AlterShareGroupOffsetsRequest, AlterShareGroupOffsetsResponse, DeleteShareGroupOffsetsRequest,
    DeleteShareGroupOffsetsResponse,
};
use shoal_metadata::{Operation, ResourceKind};

use super::check_group;
use crate::admin::ReadIndexNeed;
use crate::failure::{Failure, Outcome};
use crate::handler::{Call, Handler};
use crate::security::Rights;
use crate::{Api, topics};

/// For the audit log, if the caller has the right.
fn line(call: &Call<'_>, operation: Operation, group: &str, verb: &str) -> Option<String> {
    let may = call.to.rights.may(call.replicas.image(), operation, ResourceKind::Group, group);
    may.then(|| format!("asks to {verb} offsets of the share group {group:?}"))
}

/// Says in the audit log how the request of that [`line`] has ended.
fn conclude(rights: &Rights, group: &str, verb: &str, answer: &Result<Answer, Failure>) {
    let what = format_args!("{verb} offsets of the share group {group:?}");
    match answer {
        Ok(_) => rights.audit(|| format!("has asked to {what}: done")),
        Err(_) if is_forbidden(answer) => {}
        Err(failure) => rights.audit(|| format!("has asked to {what}: {:?}", failure.code)),
    }
}

/// Then nothing is said of its topics.
fn is_forbidden(answer: &Result<Answer, Failure>) -> bool {
    answer.code() == ErrorCode::GroupAuthorizationFailed.code()
}

impl Handler for AlterShareGroupOffsetsRequest {
    /// The new progress takes its partition's epoch from the image, and would be cut back to the end of an old one.
    fn read_index_need(&self) -> ReadIndexNeed {
        ReadIndexNeed::Required
    }

    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        let line = line(&call, Operation::Read, &self.group_id, "reset");
        api.delete_once_logged(call, line, |api, call, logged| reset(*self, api, call, logged));
    }
}

fn reset(request: AlterShareGroupOffsetsRequest, api: &mut Api, call: Call<'_>, logged: Result<(), Failure>) {
    let (image, mut starts) = (call.replicas.image(), BTreeMap::new());
    let mut topics = Vec::from_iter(request.topics.into_iter().map(|asked| {
        let topic = call.to.rights.topic(image, Operation::Read, &asked.topic_name);
        let partitions = asked.partitions.iter().map(|it| {
            let id = topic.and_then(|topic| topics::partition_of(topic, it.partition_index));
            let id = id.and_then(|id| {
                (0..i64::MAX).contains(&it.start_offset).then_some(id).ok_or(ErrorCode::InvalidRequest)
            });
            starts.extend(id.map(|id| (id, it.start_offset)));
            let told =
                AlterShareGroupOffsetsResponsePartition::default().with_partition_index(it.partition_index);
            told.with_error_code(id.err().map_or(0, |it| it.code()))
        });
        let told = AlterShareGroupOffsetsResponseTopic::default().with_partitions(partitions.collect());
        told.with_topic_id(topic.map(|it| it.uuid).unwrap_or_default()).with_topic_name(asked.topic_name)
    }));
    let (group, question) = (request.group_id.as_str(), Question::Share(ShareQuestion::Reset(starts)));
    let part = logged.and(call.to.confirmed()).and(check_group(image, group)).map(|()| (group, question));
    let (rights, name) = (call.to.rights.clone(), request.group_id.clone());
    api.groups.ask_one(call, part, move |_, answer| {
        conclude(&rights, &name, "reset", &answer);
        topics.retain(|_| !is_forbidden(&answer));
        let partitions = topics.iter_mut().flat_map(|it| &mut it.partitions);
        partitions.filter(|it| it.error_code == 0).for_each(|it| it.error_code = answer.code());
        let response = AlterShareGroupOffsetsResponse::default().with_error_code(answer.code());
        response.with_error_message(answer.message()).with_responses(topics)
    });
}

impl Handler for DeleteShareGroupOffsetsRequest {
    /// The image says whether dead letters are owed.
    fn read_index_need(&self) -> ReadIndexNeed {
        ReadIndexNeed::Required
    }

    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        let line = line(&call, Operation::Delete, &self.group_id, "delete");
        api.delete_once_logged(call, line, |api, call, logged| forget(*self, api, call, logged));
    }
}

fn forget(
    request: DeleteShareGroupOffsetsRequest,
    api: &mut Api,
    call: Call<'_>,
    logged: Result<(), Failure>,
) {
    let find = |name: &str| {
        call.to.rights.topic(call.replicas.image(), Operation::Read, name).map(|it| (it.id, it.uuid))
    };
    let topics = Vec::from_iter(request.topics.into_iter().map(|it| (find(&it.topic_name), it.topic_name)));
    let doomed = BTreeSet::from_iter(topics.iter().filter_map(|it| Some(it.0.ok()?.0)));
    let part = logged
        .and(call.to.confirmed())
        .map(|()| (request.group_id.as_str(), Question::Share(ShareQuestion::Forget(doomed))));
    let (rights, name) = (call.to.rights.clone(), request.group_id.clone());
    api.groups.ask_one(call, part, move |_, answer| {
        conclude(&rights, &name, "delete", &answer);
        let response = DeleteShareGroupOffsetsResponse::default().with_error_code(answer.code());
        let response = response.with_error_message(answer.message());
        let topics = topics.into_iter().filter(|_| !is_forbidden(&answer)).map(|(found, name)| {
            let outcome = found.map_err(Failure::from).and_then(|(id, _)| match &answer {
                Ok(Answer::Forgotten(forgotten)) if forgotten.contains(&id) => Ok(()),
                Ok(_) => Err(Failure::new(
                    ErrorCode::UnknownTopicOrPartition,
                    "The group has no offsets in this topic.",
                )),
                Err(failure) => Err(failure.clone()),
            });
            DeleteShareGroupOffsetsResponseTopic::default()
                .with_topic_name(name)
                .with_topic_id(found.map(|it| it.1).unwrap_or_default())
                .with_error_code(outcome.code())
                .with_error_message(outcome.message())
        });
        response.with_responses(topics.collect())
    });
}
