//! OffsetForLeaderEpoch: where an epoch ended, which a consumer asks after a leader change to be sure
//! that nothing it has read was cut off. Here nothing ever is, but clients insist.

use shoal_base::LeaderEpoch;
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

impl Handler for OffsetForLeaderEpochRequest {
    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        let topics = self.topics.into_iter().map(|topic| {
            let partitions = topic.partitions.iter().map(|asked| {
                let answer = EpochEndOffset::default().with_partition(asked.partition);
                match look_up(call.replicas, &call.to.rights, &topic.topic, asked) {
                    Ok((epoch, end)) => answer.with_leader_epoch(epoch).with_end_offset(end),
                    Err(error) => answer.with_error_code(error.code()),
                }
            });
            OffsetForLeaderTopicResult::default()
                .with_partitions(partitions.collect())
                .with_topic(topic.topic)
        });
        let response = OffsetForLeaderEpochResponse::default().with_topics(topics.collect());
        api.connections.respond(call.to, &response);
    }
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
        asked => {
            let end = log.first_batch_after(LeaderEpoch(asked));
            match log.end_of_epoch(LeaderEpoch(asked)) {
                Some((found, _)) => (found.0, end),
                None => (asked, end.max(log.start())),
            }
        }
    })
}
