//! ShareGroupHeartbeat and ShareGroupDescribe.

use shoal_groups::{Answer, Client, Description, Members, Question, ShareQuestion};
use shoal_kafka_codec::ErrorCode;
use shoal_kafka_codec::messages::share_group_describe_response::{self as described, DescribedGroup};
use shoal_kafka_codec::messages::share_group_heartbeat_response::{Assignment, TopicPartitions};
use shoal_kafka_codec::messages::{
    ShareGroupDescribeRequest, ShareGroupDescribeResponse, ShareGroupHeartbeatRequest,
    ShareGroupHeartbeatResponse, TopicName,
};
use shoal_metadata::{Image, Operation};
use shoal_shares::{Beat, Described, Membership, Profile, Step};

use super::check_group;
use crate::Api;
use crate::failure::{Failure, Outcome};
use crate::groups::{Answered, Signed, each_once, name_of_state, operations, owned};
use crate::handler::{Call, Handler};
use crate::security::Rights;
use crate::topics::{by_topic, name_of};

impl Handler for Signed<ShareGroupHeartbeatRequest> {
    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        let Signed { client, request } = *self;
        let beat = beat(call.replicas.image(), &call.to.rights, &request, api.client(&call, client));
        let part = beat.map(|beat| (request.group_id.as_str(), Question::Share(ShareQuestion::Beat(beat))));
        let response = ShareGroupHeartbeatResponse::default().with_member_id(Some(request.member_id.clone()));
        api.groups.ask_one(call, part, move |image, answer| match answer {
            Ok(Answer::ShareBeat(Membership { epoch, interval, assignment })) => {
                let assignment = assignment.map(|partitions| {
                    let topics = by_topic(image, partitions).into_iter();
                    let topics = topics.map(|(it, own)| {
                        TopicPartitions::default().with_topic_id(it.uuid).with_partitions(own)
                    });
                    Assignment::default().with_topic_partitions(topics.collect())
                });
                response
                    .with_member_epoch(epoch)
                    .with_heartbeat_interval_ms(interval.as_millis() as i32)
                    .with_assignment(assignment)
            }
            Ok(_left) => response.with_member_epoch(-1),
            refused => response
                .with_member_id(None)
                .with_error_code(refused.code())
                .with_error_message(refused.message()),
        });
    }
}

fn beat(
    image: &Image,
    rights: &Rights,
    request: &ShareGroupHeartbeatRequest,
    client: Client,
) -> Result<Beat, Failure> {
    rights.on_group(image, Operation::Read, &request.group_id)?;
    check_group(image, &request.group_id)?;
    let names = request.subscribed_topic_names.as_ref();
    names.into_iter().flatten().try_for_each(|name| rights.on_topic(image, Operation::Describe, name))?;
    let step = match request.member_epoch {
        0 => Step::Join,
        epoch @ 1.. => Step::Stay(epoch),
        -1 => Step::Leave,
        _ => return Err(Failure::new(ErrorCode::InvalidRequest, "The member epoch means nothing.")),
    };
    Ok(Beat {
        step,
        member: request.member_id.to_string(),
        profile: Profile { client: client.name, host: client.host, rack: owned(&request.rack_id) },
        topics: names.map(|names| names.iter().map(|name| name.to_string()).collect()),
    })
}

impl Handler for ShareGroupDescribeRequest {
    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        let (groups, rights) = (each_once(self.group_ids), call.to.rights.clone());
        let (asked, tell) = (groups.clone(), self.include_authorized_operations);
        api.groups.ask(
            call,
            asked.iter().map(|it| Ok((it.as_str(), Question::Describe))),
            move |image, answers| {
                let groups = groups.into_iter().zip(answers).map(|(id, answer)| {
                    let outcome = describe(image, &rights, answer);
                    let (code, message) = (outcome.code(), outcome.message());
                    let group = outcome.unwrap_or_default().with_error_code(code).with_error_message(message);
                    group
                        .with_authorized_operations(operations(image, &rights, tell, &id, code))
                        .with_group_id(id)
                });
                ShareGroupDescribeResponse::default().with_groups(groups.collect())
            },
        );
    }
}

fn describe(image: &Image, rights: &Rights, answer: Answered) -> Result<DescribedGroup, Failure> {
    let Answer::Described(Description { summary, members: Members::Share { epoch, members } }) = answer?
    else {
        return Err(Failure::new(ErrorCode::GroupIdNotFound, "The group is not a share group."));
    };
    let mut topics = members.iter().flat_map(|it| &it.topics);
    if topics.any(|name| rights.on_topic(image, Operation::Describe, name).is_err()) {
        return Err(Failure::new(
            ErrorCode::TopicAuthorizationFailed,
            "The group reads a topic that you may not describe.",
        ));
    }
    Ok(DescribedGroup::default()
        .with_group_state(name_of_state(summary.state).into())
        .with_group_epoch(epoch)
        .with_assignment_epoch(epoch)
        .with_assignor_name("simple".into())
        .with_members(members.into_iter().map(|it| member(image, it)).collect()))
}

fn member(image: &Image, Described { id, epoch, profile, topics, assigned }: Described) -> described::Member {
    let assigned = by_topic(image, assigned).into_iter().map(|(topic, own)| {
        described::TopicPartitions::default()
            .with_topic_id(topic.uuid)
            .with_topic_name(name_of(topic))
            .with_partitions(own)
    });
    described::Member::default()
        .with_member_id(id.into())
        .with_rack_id(profile.rack.map(Into::into))
        .with_member_epoch(epoch)
        .with_client_id(profile.client.into())
        .with_client_host(profile.host.into())
        .with_subscribed_topic_names(topics.into_iter().map(|it| TopicName(it.into())).collect())
        .with_assignment(described::Assignment::default().with_topic_partitions(assigned.collect()))
}
