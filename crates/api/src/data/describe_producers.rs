//! DescribeProducers: who has lately written to a partition, and whose transactions are open there.
//! It waits at the read barrier, since a replica that is out of date would leave some out.

use std::collections::{BTreeMap, BTreeSet};

use shoal_kafka_codec::ErrorCode;
use shoal_kafka_codec::messages::describe_producers_response::{
    PartitionResponse, ProducerState, TopicResponse,
};
use shoal_kafka_codec::messages::{DescribeProducersRequest, DescribeProducersResponse, ProducerId};
use shoal_metadata::Operation;
use shoal_replication::Replicas;
use shoal_storage::Log;

use super::list_offsets::{Found, Question, Wanted};
use crate::Api;
use crate::connections::{Connections, Responder};
use crate::handler::{Call, Handler};
use crate::topics::missing;

/// Once a response has so many, its further partitions are refused.
const MOST_PRODUCERS: usize = 100_000;
const TOO_MANY: &str = "The response is full. Ask for fewer partitions at a time.";

impl Handler for DescribeProducersRequest {
    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        let (mut seen, mut questions) = (BTreeSet::new(), Vec::new());
        for topic in &self.topics {
            for &index in topic.partition_indexes.iter().filter(|&&index| seen.insert((&topic.name, index))) {
                let id = call.to.rights.partition(call.replicas.image(), Operation::Read, &topic.name, index);
                questions.push(Question::new(topic.name.clone(), index, id, -1, Wanted::WholeLog));
            }
        }
        api.lookups.begin(call, questions, respond, &mut api.connections);
    }
}

fn respond(
    to: Responder,
    questions: &[Question],
    answers: &[Result<Found, ErrorCode>],
    replicas: &Replicas,
    connections: &mut Connections,
) {
    let (mut answers, mut count) = (answers.iter(), 0);
    let topics = questions.chunk_by(|a, b| a.topic == b.topic).map(|questions| {
        let partitions = questions.iter().zip(&mut answers).map(|(question, answer)| {
            let response =
                PartitionResponse::default().with_partition_index(question.index).with_error_message(None);
            match answer
                .and(question.id)
                .and_then(|id| replicas.log(id).ok_or(ErrorCode::NotLeaderOrFollower))
            {
                Ok(_) if count >= MOST_PRODUCERS => response
                    .with_error_code(ErrorCode::PolicyViolation.code())
                    .with_error_message(Some(TOO_MANY.into())),
                Ok(log) => {
                    let producers = producers_of(log);
                    count += producers.len();
                    response.with_active_producers(producers)
                }
                Err(ErrorCode::UnknownTopicOrPartition) => {
                    response.with_error_code(missing(&question.topic).code())
                }
                Err(error) => response.with_error_code(error.code()),
            }
        });
        TopicResponse::default().with_partitions(partitions.collect()).with_name(questions[0].topic.clone())
    });
    connections.respond(to, &DescribeProducersResponse::default().with_topics(topics.collect()));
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
