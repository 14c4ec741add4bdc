//! OffsetDelete, for topics that the group no longer reads.

use shoal_groups::{Answer, Question};
use shoal_kafka_codec::ErrorCode;
use shoal_kafka_codec::messages::offset_delete_response::{
    OffsetDeleteResponsePartition, OffsetDeleteResponseTopic,
};
use shoal_kafka_codec::messages::{OffsetDeleteRequest, OffsetDeleteResponse};
use shoal_metadata::{Operation, ResourceKind};

use crate::Api;
use crate::failure::{Failure, Outcome};
use crate::handler::{Call, Handler};

impl Handler for OffsetDeleteRequest {
    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        let (group, image) = (self.group_id.as_str(), call.replicas.image());
        let line = call.to.rights.may(image, Operation::Delete, ResourceKind::Group, group).then(|| {
            let topics = Vec::from_iter(self.topics.iter().map(|it| it.name.as_str()));
            format!("asks to delete offsets of group {group:?} in {topics:?}")
        });
        api.delete_once_logged(call, line, |api, call, logged| delete(*self, api, call, logged));
    }
}

fn delete(request: OffsetDeleteRequest, api: &mut Api, call: Call<'_>, logged: Result<(), Failure>) {
    let OffsetDeleteRequest { group_id, topics, .. } = request;
    let image = call.replicas.image();
    let named = topics
        .iter()
        .flat_map(|topic| topic.partitions.iter().map(|each| (&topic.name, each.partition_index)));
    let found = Vec::from_iter(
        named.map(|(name, index)| call.to.rights.partition(image, Operation::Read, name, index)),
    );
    let question = Question::DeleteOffsets(found.iter().flatten().copied().collect());
    api.groups.ask_one(call, logged.map(|()| (group_id.as_str(), question)), move |_, answer| {
        let response = OffsetDeleteResponse::default().with_error_code(answer.code());
        let Ok(Answer::DeletedExcept(in_use)) = answer else { return response };
        let mut errors = found.into_iter().map(|found| match found {
            Ok(id) => in_use.contains(&id).then_some(ErrorCode::GroupSubscribedToTopic),
            Err(error) => Some(error),
        });
        let topics = topics.into_iter().map(|topic| {
            let partitions = topic.partitions.iter().zip(&mut errors).map(|(partition, error)| {
                OffsetDeleteResponsePartition::default()
                    .with_partition_index(partition.partition_index)
                    .with_error_code(error.map_or(0, |error| error.code()))
            });
            OffsetDeleteResponseTopic::default().with_partitions(partitions.collect()).with_name(topic.name)
        });
        response.with_topics(topics.collect())
    });
}
