//! OffsetForLeaderEpoch: where an epoch ended, which a consumer asks after a leader change to be sure
//! that nothing it has read was cut off. Here nothing ever is, but clients insist.

use shoal_kafka_codec::messages::offset_for_leader_epoch_response::{
    EpochEndOffset, OffsetForLeaderTopicResult,
};
use shoal_kafka_codec::messages::{OffsetForLeaderEpochRequest, OffsetForLeaderEpochResponse};
use shoal_metadata::Operation;
use shoal_partitions::{Question, Wanted};

use super::lookups::{OfTopic, found};
use crate::Api;
use crate::connections::{Connections, Responder};
use crate::handler::{Call, Handler};

impl Handler for OffsetForLeaderEpochRequest {
    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        let named = self.topics.iter().flat_map(|topic| topic.partitions.iter().map(|it| (&topic.topic, it)));
        let questions = Vec::from_iter(named.map(|(topic, asked)| {
            let id =
                call.to.rights.partition(call.replicas.image(), Operation::Describe, topic, asked.partition);
            let wanted = Wanted::EndOfEpoch(asked.leader_epoch);
            ((topic.clone(), asked.partition), Question::new(id, asked.current_leader_epoch, wanted))
        }));
        api.look_up(call, questions, respond);
    }
}

fn respond(to: Responder, topics: Vec<OfTopic>, connections: &mut Connections) {
    let topics = topics.into_iter().map(|(name, answers)| {
        let partitions = answers.into_iter().map(|(index, answer)| {
            let partition = EpochEndOffset::default().with_partition(index);
            match answer.map(found) {
                Ok(found) => partition.with_leader_epoch(found.epoch).with_end_offset(found.offset),
                Err(error) => partition.with_error_code(error.code()),
            }
        });
        OffsetForLeaderTopicResult::default().with_partitions(partitions.collect()).with_topic(name)
    });
    connections.respond(to, &OffsetForLeaderEpochResponse::default().with_topics(topics.collect()));
}
