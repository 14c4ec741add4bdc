//! DescribeProducers: who has lately written to a partition, and whose transactions are open there.
//! It waits at the read barrier, since a replica that is out of date would leave some out.

use std::collections::BTreeSet;

use shoal_kafka_codec::ErrorCode;
use shoal_kafka_codec::messages::describe_producers_response::{
    PartitionResponse, ProducerState, TopicResponse,
};
use shoal_kafka_codec::messages::{DescribeProducersRequest, DescribeProducersResponse, ProducerId};
use shoal_metadata::Operation;
use shoal_partitions::{Answer, Producer, Question, Wanted};

use super::lookups::OfTopic;
use crate::Api;
use crate::connections::{Connections, Responder};
use crate::handler::{Call, Handler};
use crate::topics::missing;

const TOO_MANY: &str = "The response is full. Ask for fewer partitions at a time.";

impl Handler for DescribeProducersRequest {
    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        let (mut seen, mut questions) = (BTreeSet::new(), Vec::new());
        for topic in &self.topics {
            for &index in topic.partition_indexes.iter().filter(|&&index| seen.insert((&topic.name, index))) {
                let id = call.to.rights.partition(call.replicas.image(), Operation::Read, &topic.name, index);
                questions.push(((topic.name.clone(), index), Question::new(id, -1, Wanted::Producers)));
            }
        }
        api.look_up(call, questions, respond);
    }
}

fn respond(to: Responder, topics: Vec<OfTopic>, connections: &mut Connections) {
    let topics = topics.into_iter().map(|(name, answers)| {
        let partitions = answers.into_iter().map(|(index, answer)| {
            let response = PartitionResponse::default().with_partition_index(index).with_error_message(None);
            match answer {
                Ok(Answer::Producers(producers)) => {
                    response.with_active_producers(producers.into_iter().map(state_of).collect())
                }
                Ok(Answer::Found(_)) => unreachable!("no offset was asked for"),
                Err(error @ ErrorCode::PolicyViolation) => {
                    response.with_error_code(error.code()).with_error_message(Some(TOO_MANY.into()))
                }
                Err(ErrorCode::UnknownTopicOrPartition) => response.with_error_code(missing(&name).code()),
                Err(error) => response.with_error_code(error.code()),
            }
        });
        TopicResponse::default().with_partitions(partitions.collect()).with_name(name)
    });
    connections.respond(to, &DescribeProducersResponse::default().with_topics(topics.collect()));
}

fn state_of(producer: Producer) -> ProducerState {
    ProducerState::default()
        .with_producer_id(ProducerId(producer.id))
        .with_producer_epoch(producer.epoch.into())
        .with_last_sequence(producer.last_sequence)
        .with_last_timestamp(producer.last_timestamp)
        .with_coordinator_epoch(producer.coordinator_epoch)
        .with_current_txn_start_offset(producer.transaction_start)
}
