//! DescribeProducers: who has lately written to a partition, and whose transactions are open there.

use std::collections::{BTreeMap, BTreeSet};

use shoal_kafka_codec::ErrorCode;
use shoal_kafka_codec::messages::describe_producers_response::{
    PartitionResponse, ProducerState, TopicResponse,
};
use shoal_kafka_codec::messages::{DescribeProducersRequest, DescribeProducersResponse, ProducerId};
use shoal_metadata::Operation;
use shoal_storage::Log;

use crate::Api;
use crate::handler::{Call, Handler};
use crate::topics::missing;

/// Once a response has so many, its further partitions are refused.
const MOST_PRODUCERS: usize = 100_000;
const TOO_MANY: &str = "The response is full. Ask for fewer partitions at a time.";

impl Handler for DescribeProducersRequest {
    fn handle(self: Box<Self>, api: &mut Api, Call { replicas, to, .. }: Call<'_>) {
        let (mut seen, mut count) = (BTreeSet::new(), 0);
        let topics = self.topics.iter().map(|topic| {
            let indexes = topic.partition_indexes.iter().filter(|&&index| seen.insert((&topic.name, index)));
            let partitions = indexes.map(|&index| {
                let response =
                    PartitionResponse::default().with_partition_index(index).with_error_message(None);
                let id = to.rights.partition(replicas.image(), Operation::Read, &topic.name, index);
                match id.and_then(|id| replicas.log(id).ok_or(ErrorCode::NotLeaderOrFollower)) {
                    Ok(_) if count >= MOST_PRODUCERS => response
                        .with_error_code(ErrorCode::PolicyViolation.code())
                        .with_error_message(Some(TOO_MANY.into())),
                    Ok(log) => {
                        let producers = producers_of(log);
                        count += producers.len();
                        response.with_active_producers(producers)
                    }
                    Err(ErrorCode::UnknownTopicOrPartition) => {
                        response.with_error_code(missing(&topic.name).code())
                    }
                    Err(error) => response.with_error_code(error.code()),
                }
            });
            TopicResponse::default().with_name(topic.name.clone()).with_partitions(partitions.collect())
        });
        let response = DescribeProducersResponse::default().with_topics(topics.collect());
        api.connections.respond(to, &response);
    }
}

fn producers_of(log: &Log) -> Vec<ProducerState> {
    let unknown = |id| {
        ProducerState::default()
            .with_producer_id(ProducerId(id))
            .with_last_sequence(-1)
            .with_last_timestamp(-1)
            .with_coordinator_epoch(-1)
            .with_current_txn_start_offset(-1)
    };
    let mut states = BTreeMap::new();
    for (last, timestamp) in log.last_batches() {
        let state = unknown(last.producer).with_producer_epoch(last.epoch.into());
        states.insert(last.producer, state.with_last_sequence(last.last).with_last_timestamp(timestamp));
    }
    for (&id, marker) in log.transactions().last_markers() {
        let state = states.entry(id).or_insert_with(|| unknown(id));
        if state.producer_epoch < marker.epoch.into() {
            (state.producer_epoch, state.last_sequence) = (marker.epoch.into(), -1);
        }
        if log.end_of_producer(id) <= Some(marker.offset) {
            state.last_timestamp = marker.timestamp;
        }
        state.coordinator_epoch = marker.coordinator_epoch;
    }
    for (&id, open) in log.transactions().open() {
        let state = states.entry(id).or_insert_with(|| unknown(id));
        state.producer_epoch = state.producer_epoch.max(open.epoch.into());
        state.current_txn_start_offset = open.first;
    }
    states.into_values().collect()
}
