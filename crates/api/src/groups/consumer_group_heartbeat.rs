//! ConsumerGroupHeartbeat: the whole of the consumer protocol (KIP-848).

use shoal_groups::{Answer, Assignor, Beat, Client, Partitions, Question, Step};
use shoal_kafka_codec::ErrorCode;
use shoal_kafka_codec::messages::consumer_group_heartbeat_response::{Assignment, TopicPartitions};
use shoal_kafka_codec::messages::{ConsumerGroupHeartbeatRequest, ConsumerGroupHeartbeatResponse};
use shoal_metadata::{Image, Operation};

use super::{Signed, by_topic, millis, owned};
use crate::failure::{Failure, Outcome};
use crate::handler::{Call, Handler};
use crate::security::Rights;
use crate::{Api, topics};

pub(super) const STEPPED_OUT: i32 = -2;

impl Handler for Signed<ConsumerGroupHeartbeatRequest> {
    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        let Signed { client, request } = *self;
        let (image, rights) = (call.replicas.image(), call.to.rights.clone());
        let beat = allowed(image, &rights, &request)
            .and_then(|()| named(&request, call.to.header.version))
            .and_then(|()| beat(image, &rights, &request, api.client(&call, client)));
        let part = beat.map(|beat| (request.group_id.as_str(), Question::Beat(beat)));
        let (member, epoch) = (request.member_id.clone(), request.member_epoch);
        api.groups.ask_one(call, part, move |image, answer| {
            let response = ConsumerGroupHeartbeatResponse::default();
            match answer {
                Ok(Answer::Beat { member, epoch, interval, assignment }) => response
                    .with_member_id(Some(member.into()))
                    .with_member_epoch(epoch)
                    .with_heartbeat_interval_ms(interval.as_millis() as i32)
                    .with_assignment(assignment.map(|partitions| to_wire(image, partitions))),
                Ok(_left) => response.with_member_id(Some(member)).with_member_epoch(epoch),
                refused => response.with_error_code(refused.code()).with_error_message(refused.message()),
            }
        });
    }
}

fn allowed(image: &Image, rights: &Rights, request: &ConsumerGroupHeartbeatRequest) -> Result<(), Failure> {
    rights.on_group(image, Operation::Read, &request.group_id)?;
    let mut named = request.subscribed_topic_names.iter().flatten();
    Ok(named.try_for_each(|name| rights.on_topic(image, Operation::Describe, name))?)
}

/// From version 1 a member chooses its own id.
fn named(request: &ConsumerGroupHeartbeatRequest, version: i16) -> Result<(), Failure> {
    let unnamed = request.group_id.is_empty() || version >= 1 && request.member_id.is_empty();
    if unnamed {
        Err(Failure::new(ErrorCode::InvalidRequest, "The group and the member need ids."))
    } else {
        Ok(())
    }
}

fn beat(
    image: &Image,
    rights: &Rights,
    request: &ConsumerGroupHeartbeatRequest,
    client: Client,
) -> Result<Beat, Failure> {
    let step = match request.member_epoch {
        0 => Step::Join,
        epoch @ 1.. => Step::Stay(epoch),
        -1 => Step::Leave,
        STEPPED_OUT => Step::StepOut,
        _ => return Err(Failure::new(ErrorCode::InvalidRequest, "The member epoch means nothing.")),
    };
    let unknown = || Failure::new(ErrorCode::UnsupportedAssignor, "The assignors are uniform and range.");
    let assignor = request.server_assignor.as_ref().map(|name| Assignor::named(name).ok_or_else(unknown));
    let partitions = request.topic_partitions.as_ref().map(|owned| {
        let known =
            owned.iter().filter_map(|each| Some((image.topic_with_uuid(each.topic_id)?, &each.partitions)));
        known
            .flat_map(|(topic, indexes)| {
                indexes.iter().filter_map(|&index| topics::partition_of(topic, index).ok())
            })
            .collect()
    });
    Ok(Beat {
        step,
        member: request.member_id.to_string(),
        instance: owned(&request.instance_id),
        client,
        user: rights.caller(),
        rack: owned(&request.rack_id),
        rebalance_timeout: millis(request.rebalance_timeout_ms),
        topics: request
            .subscribed_topic_names
            .as_ref()
            .map(|names| names.iter().map(|name| name.to_string()).collect()),
        pattern: owned(&request.subscribed_topic_regex),
        assignor: assignor.transpose()?,
        owned: partitions,
    })
}

/// Nothing is hidden here, since the group counts all of it as the member's.
fn to_wire(image: &Image, partitions: Partitions) -> Assignment {
    let topics = by_topic(image, partitions).into_iter().map(|(topic, indexes)| {
        TopicPartitions::default().with_topic_id(topic.uuid).with_partitions(indexes)
    });
    Assignment::default().with_topic_partitions(topics.collect())
}
