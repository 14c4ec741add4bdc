//! ElectLeaders. Only preferred elections are held: an unclean one could lose acknowledged writes.

use shoal_kafka_codec::ErrorCode;
use shoal_kafka_codec::messages::elect_leaders_request::TopicPartitions;
use shoal_kafka_codec::messages::elect_leaders_response::{PartitionResult, ReplicaElectionResult};
use shoal_kafka_codec::messages::{ElectLeadersRequest, ElectLeadersResponse};
use shoal_metadata::{Admin, Image, Partition};

use crate::admin::ReadIndexNeed;
use crate::failure::{Failure, Outcome};
use crate::handler::{Call, Handler};
use crate::{Api, topics};

const PREFERRED: i8 = 0;
const UNCLEAN: i8 = 1;

impl Handler for ElectLeadersRequest {
    fn read_index_need(&self) -> ReadIndexNeed {
        ReadIndexNeed::Required
    }

    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        let (image, kind) = (call.replicas.image(), self.election_type);
        let asked = self.topic_partitions.unwrap_or_else(|| all_in_need(image, kind));
        let named =
            asked.iter().flat_map(|topic| topic.partitions.iter().map(move |&index| (&topic.topic, index)));
        let steps = named.map(|(topic, index)| election(image, kind, topic, index)).collect();
        api.forwarded_requests.run(call.now, call.to, steps, move |_, mut outcomes| {
            let results = asked.into_iter().map(|topic| {
                let partitions = topic.partitions.iter().map(|&index| {
                    let outcome = outcomes.take();
                    PartitionResult::default()
                        .with_partition_id(index)
                        .with_error_code(outcome.code())
                        .with_error_message(outcome.message())
                });
                ReplicaElectionResult::default()
                    .with_partition_result(partitions.collect())
                    .with_topic(topic.topic)
            });
            ElectLeadersResponse::default().with_replica_election_results(results.collect())
        });
    }
}

fn is_needed(kind: i8, partition: &Partition) -> bool {
    partition.leader.is_none() || (kind == PREFERRED && partition.leader != partition.brokers().next())
}

fn all_in_need(image: &Image, kind: i8) -> Vec<TopicPartitions> {
    let topics = image.topics().map(|topic| {
        let in_need = topic.partitions().filter(|(_, partition)| is_needed(kind, partition));
        let indexes = in_need.map(|(id, _)| id.index as i32).collect();
        TopicPartitions::default().with_topic(topics::name_of(topic)).with_partitions(indexes)
    });
    topics.filter(|topic| !topic.partitions.is_empty()).collect()
}

fn election(image: &Image, kind: i8, topic: &str, index: i32) -> Result<Admin, Failure> {
    let (id, partition) = topics::find_partition(image, topic, index)?;
    match kind {
        PREFERRED => Ok(Admin::ElectPreferred(id)),
        UNCLEAN if !is_needed(kind, partition) => Err(ErrorCode::ElectionNotNeeded.into()),
        UNCLEAN => Err(Failure::new(
            ErrorCode::EligibleLeadersNotAvailable,
            "Shoal holds no unclean elections. Bring back an in-sync replica of this partition.",
        )),
        _ => Err(ErrorCode::InvalidRequest.into()),
    }
}
