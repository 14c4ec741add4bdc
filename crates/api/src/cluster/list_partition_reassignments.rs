//! ListPartitionReassignments: the copies on the move, whether an operator or the controller moved them.

use std::collections::BTreeSet;

use shoal_base::PartitionId;
use shoal_kafka_codec::messages::list_partition_reassignments_response::{
    OngoingPartitionReassignment, OngoingTopicReassignment,
};
use shoal_kafka_codec::messages::{ListPartitionReassignmentsRequest, ListPartitionReassignmentsResponse};
use shoal_metadata::{Partition, ReassignmentRole};

use crate::admin::ReadIndexNeed;
use crate::failure::Outcome;
use crate::handler::{Call, Handler};
use crate::{Api, topics};

impl Handler for ListPartitionReassignmentsRequest {
    fn read_index_need(&self) -> ReadIndexNeed {
        ReadIndexNeed::Required
    }

    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        // Whoever hears that nothing moves goes on to retire the old brokers.
        if let outcome @ Err(_) = call.to.confirmed() {
            let response = ListPartitionReassignmentsResponse::default().with_error_code(outcome.code());
            return api.connections.respond_with_list(
                call.to,
                outcome.code(),
                &response.with_error_message(outcome.message()),
            );
        }
        let image = call.replicas.image();
        let asked: Option<BTreeSet<PartitionId>> = self.topics.map(|asked| {
            topics::find_all(image, asked.iter().map(|topic| (&topic.name, &topic.partition_indexes)))
        });
        let topics = image.topics().filter_map(|topic| {
            let wanted =
                topic.partitions().filter(|(id, _)| asked.as_ref().is_none_or(|asked| asked.contains(id)));
            let moving = Vec::from_iter(wanted.filter_map(|(id, partition)| describe(id, partition)));
            let ongoing = OngoingTopicReassignment::default();
            (!moving.is_empty()).then(|| ongoing.with_name(topics::name_of(topic)).with_partitions(moving))
        });
        let response = ListPartitionReassignmentsResponse::default().with_error_message(None);
        api.connections.respond(call.to, &response.with_topics(topics.collect()));
    }
}

fn describe(id: PartitionId, partition: &Partition) -> Option<OngoingPartitionReassignment> {
    let those = |reassignment_role| {
        let replicas =
            partition.replicas.iter().filter(|replica| replica.reassignment_role == reassignment_role);
        topics::to_wire(replicas.map(|replica| replica.broker))
    };
    partition.replicas.iter().any(|replica| replica.reassignment_role != ReassignmentRole::Staying).then(
        || {
            OngoingPartitionReassignment::default()
                .with_partition_index(id.index as i32)
                .with_replicas(topics::to_wire(partition.brokers()))
                .with_adding_replicas(those(ReassignmentRole::Arriving))
                .with_removing_replicas(those(ReassignmentRole::Leaving))
        },
    )
}
