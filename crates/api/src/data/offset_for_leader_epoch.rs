//! OffsetForLeaderEpoch: where an epoch ended, which a consumer asks after a leader change to be sure
//! that nothing it has read was cut off. Here nothing ever is, but clients insist.

use shoal_metadata::Operation;
use shoal_replication::{Leading, Replicas};
use shoal_wire::ErrorCode;
use shoal_wire::messages::offset_for_leader_epoch_request::OffsetForLeaderPartition;
use shoal_wire::messages::offset_for_leader_epoch_response::{EpochEndOffset, OffsetForLeaderTopicResult};
use shoal_wire::messages::{OffsetForLeaderEpochRequest, OffsetForLeaderEpochResponse};

use super::leadership::leading_in;
use crate::Api;
use crate::handler::{Call, Handler};
use crate::security::Rights;
use crate::shards::answers_for;

/// The request, and an answer for each partition that it names.
type Progress = (OffsetForLeaderEpochRequest, Vec<Result<(i32, i64), ErrorCode>>);

impl Handler for OffsetForLeaderEpochRequest {
    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        let named = self.topics.iter().map(|topic| topic.partitions.len()).sum();
        api.tour(call, (*self, vec![Err(ErrorCode::NotLeaderOrFollower); named]), visit, respond);
    }
}

fn visit((request, answers): &mut Progress, call: &Call<'_>) {
    let named = request.topics.iter().flat_map(|topic| topic.partitions.iter().map(|it| (&topic.topic, it)));
    for ((topic, asked), answer) in named.zip(answers) {
        if answers_for(call, topic, asked.partition) {
            *answer = look_up(call.replicas, &call.to.rights, topic, asked);
        }
    }
}

fn respond((request, answers): Progress, api: &mut Api, call: Call<'_>) {
    let mut answers = answers.into_iter();
    let topics = request.topics.into_iter().map(|topic| {
        let partitions = topic.partitions.iter().zip(&mut answers).map(|(asked, found)| {
            let answer = EpochEndOffset::default().with_partition(asked.partition);
            match found {
                Ok((epoch, end)) => answer.with_leader_epoch(epoch).with_end_offset(end),
                Err(error) => answer.with_error_code(error.code()),
            }
        });
        OffsetForLeaderTopicResult::default().with_partitions(partitions.collect()).with_topic(topic.topic)
    });
    let response = OffsetForLeaderEpochResponse::default().with_topics(topics.collect());
    api.connections.respond(call.to, &response);
}

fn look_up(
    replicas: &Replicas,
    rights: &Rights,
    topic: &str,
    asked: &OffsetForLeaderPartition,
) -> Result<(i32, i64), ErrorCode> {
    let id = rights.partition(replicas.image(), Operation::Describe, topic, asked.partition)?;
    let Leading { epoch, log, .. } = leading_in(replicas, id, asked.current_leader_epoch)?;
    Ok(match asked.leader_epoch {
        asked if asked == epoch.0 => (asked, log.end()),
        asked if !(0..epoch.0).contains(&asked) => (-1, -1),
        asked => match log.end_of_epoch(shoal_base::LeaderEpoch(asked)) {
            Some((found, end)) => (found.0, end),
            None => (asked, log.start()),
        },
    })
}
