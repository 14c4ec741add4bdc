//! AlterPartitionReassignments: move a partition's copies, or call a move off.

use shoal_kafka_codec::ErrorCode;
use shoal_kafka_codec::messages::alter_partition_reassignments_request::ReassignablePartition;
use shoal_kafka_codec::messages::alter_partition_reassignments_response::{
    ReassignablePartitionResponse, ReassignableTopicResponse,
};
use shoal_kafka_codec::messages::{AlterPartitionReassignmentsRequest, AlterPartitionReassignmentsResponse};
use shoal_metadata::{Admin, Image, ReassignmentRole};

use crate::admin::ReadIndexNeed;
use crate::failure::{Failure, Outcome};
use crate::handler::{Call, Handler};
use crate::{Api, topics};

impl Handler for AlterPartitionReassignmentsRequest {
    fn read_index_need(&self) -> ReadIndexNeed {
        ReadIndexNeed::Required
    }

    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        let (image, may_resize) = (call.replicas.image(), self.allow_replication_factor_change);
        let steps = self.topics.iter().flat_map(|topic| {
            topic.partitions.iter().map(|asked| reassignment(image, &topic.name, asked, may_resize))
        });
        let steps = steps.collect();
        api.forwarded_requests.run(call.now, call.to, steps, move |_, mut outcomes| {
            let results = self.topics.into_iter().map(|topic| {
                let partitions = topic.partitions.iter().map(|asked| {
                    let outcome = outcomes.take();
                    ReassignablePartitionResponse::default()
                        .with_partition_index(asked.partition_index)
                        .with_error_code(outcome.code())
                        .with_error_message(outcome.message())
                });
                ReassignableTopicResponse::default()
                    .with_partitions(partitions.collect())
                    .with_name(topic.name)
            });
            AlterPartitionReassignmentsResponse::default()
                .with_allow_replication_factor_change(may_resize)
                .with_error_message(None)
                .with_responses(results.collect())
        });
    }
}

fn reassignment(
    image: &Image,
    topic: &str,
    asked: &ReassignablePartition,
    may_resize: bool,
) -> Result<Admin, Failure> {
    let (id, partition) = topics::find_partition(image, topic, asked.partition_index)?;
    let replicas = asked.replicas.as_deref().map(topics::from_wire);
    let copies = partition
        .replicas
        .iter()
        .filter(|replica| replica.reassignment_role != ReassignmentRole::Leaving)
        .count();
    if !may_resize && replicas.as_ref().is_some_and(|replicas| replicas.len() != copies) {
        let message = format!("The partition has {copies} copies, and the request forbids changing that.");
        return Err(Failure::new(ErrorCode::InvalidReplicationFactor, message));
    }
    Ok(Admin::Reassign { partition: id, replicas })
}
