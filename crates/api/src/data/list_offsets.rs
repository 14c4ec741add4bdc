//! ListOffsets: a partition's first offset, its last, or the one at a time.

use std::collections::BTreeSet;

use shoal_kafka_codec::ErrorCode;
use shoal_kafka_codec::messages::list_offsets_response::{
    ListOffsetsPartitionResponse, ListOffsetsTopicResponse,
};
use shoal_kafka_codec::messages::{ListOffsetsRequest, ListOffsetsResponse};
use shoal_metadata::Operation;
use shoal_partitions::{Found, Question, Start, Wanted};

use super::isolation_of;
use super::lookups::{OfTopic, found};
use crate::Api;
use crate::admin::repeated;
use crate::connections::{Connections, Responder};
use crate::gateway::Job;
use crate::handler::{Call, Handler};

const EARLIEST: i64 = -2;
const EARLIEST_LOCAL: i64 = -4;
const LATEST_TIERED: i64 = -5;
const EARLIEST_PENDING_UPLOAD: i64 = -6;

impl Handler for ListOffsetsRequest {
    fn handle(self: Box<Self>, api: &mut Api, Call { now, replicas, to }: Call<'_>) {
        let asked = self
            .topics
            .iter()
            .flat_map(|topic| topic.partitions.iter().map(|it| (&**topic.name, it.partition_index)));
        if api.connections.profile(to.connection).may_list_offsets_at_a_gateway(to.header.version)
            && api.passes_on(&to, asked, replicas)
        {
            let job = Job::of_offsets(now.at, to, *self, replicas.image());
            return api.pass_on(now, job, replicas);
        }
        let named = self
            .topics
            .iter()
            .flat_map(|topic| topic.partitions.iter().map(|it| (&topic.name, it.partition_index)));
        let (mut questions, mut seen, repeated) = (Vec::new(), BTreeSet::new(), repeated(named));
        for topic in &self.topics {
            for asked in topic.partitions.iter().filter(|it| seen.insert((&topic.name, it.partition_index))) {
                let found = to.rights.partition(
                    replicas.image(),
                    Operation::Describe,
                    &topic.name,
                    asked.partition_index,
                );
                let id = found.and_then(|id| match (asked.timestamp, to.header.version) {
                    _ if repeated.contains(&(&topic.name, asked.partition_index)) => {
                        Err(ErrorCode::InvalidRequest)
                    }
                    (Wanted::MAX_TIMESTAMP, ..7)
                    | (EARLIEST_LOCAL, ..8)
                    | (LATEST_TIERED, ..9)
                    | (EARLIEST_PENDING_UPLOAD, ..11) => Err(ErrorCode::UnsupportedVersion),
                    _ => Ok(id),
                });
                let (index, epoch, time) =
                    (asked.partition_index, asked.current_leader_epoch, asked.timestamp);
                let topic = topic.name.clone();
                let wanted = match time {
                    EARLIEST => Wanted::Start(Start::OfAll),
                    EARLIEST_LOCAL => Wanted::Start(Start::OnDisk),
                    LATEST_TIERED => Wanted::Start(Start::LastTiered),
                    EARLIEST_PENDING_UPLOAD => Wanted::Start(Start::ToUpload),
                    time => Wanted::Time(time, isolation_of(self.isolation_level)),
                };
                questions.push(((topic, index), Question::new(id, epoch, wanted)));
            }
        }
        api.look_up(Call { now, replicas, to }, questions, respond);
    }

    fn turn_away(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        let refusal =
            ListOffsetsPartitionResponse::default().with_error_code(ErrorCode::NotLeaderOrFollower.code());
        let topics = self.topics.into_iter().map(|topic| {
            let partitions =
                topic.partitions.iter().map(|it| refusal.clone().with_partition_index(it.partition_index));
            ListOffsetsTopicResponse::default().with_partitions(partitions.collect()).with_name(topic.name)
        });
        api.connections.respond(call.to, &ListOffsetsResponse::default().with_topics(topics.collect()));
    }
}

fn respond(to: Responder, topics: Vec<OfTopic>, connections: &mut Connections) {
    let version = to.header.version;
    let topics = topics.into_iter().map(|(name, answers)| {
        let partitions = answers.into_iter().map(|(index, answer)| {
            let partition = ListOffsetsPartitionResponse::default().with_partition_index(index);
            match answer.map(found) {
                Ok(Found { offset, time, epoch }) => partition
                    .with_offset(offset)
                    .with_timestamp(time)
                    .with_leader_epoch(if version >= 4 { epoch } else { -1 }),
                Err(ErrorCode::OffsetNotAvailable) if version < 5 => {
                    partition.with_error_code(ErrorCode::LeaderNotAvailable.code())
                }
                Err(error) => partition.with_error_code(error.code()),
            }
        });
        ListOffsetsTopicResponse::default().with_name(name).with_partitions(partitions.collect())
    });
    connections.respond(to, &ListOffsetsResponse::default().with_topics(topics.collect()));
}
