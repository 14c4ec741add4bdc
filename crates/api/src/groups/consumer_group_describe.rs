//! ConsumerGroupDescribe. It does not find a classic group, and tools then try DescribeGroups.

use shoal_groups::{Answer, ConsumerMember, Description, Members, Partitions, Question};
use shoal_kafka_codec::ErrorCode;
use shoal_kafka_codec::messages::consumer_group_describe_response::{
    Assignment, DescribedGroup, Member, TopicPartitions,
};
use shoal_kafka_codec::messages::{ConsumerGroupDescribeRequest, ConsumerGroupDescribeResponse, TopicName};
use shoal_metadata::{Image, Operation};

use super::consumer_group_heartbeat::STEPPED_OUT;
use super::questions::Answered;
use super::{by_topic, each_once, name_of_state, operations};
use crate::failure::{Failure, Outcome};
use crate::handler::{Call, Handler};
use crate::security::Rights;
use crate::{Api, topics};

/// The types of members, by the protocol that they speak.
const CLASSIC: i8 = 0;
const CONSUMER: i8 = 1;

impl Handler for ConsumerGroupDescribeRequest {
    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        let groups = each_once(self.group_ids);
        let asked = groups.clone();
        let parts = asked.iter().map(|group| Ok((group.as_str(), Question::Describe)));
        let (rights, tell) = (call.to.rights.clone(), self.include_authorized_operations);
        api.groups.ask(call, parts, move |image, answers| {
            let groups = groups.into_iter().zip(answers).map(|(id, answer)| {
                let group = unless_secret(image, &rights, group(image, answer));
                let operations = operations(image, &rights, tell, &id, group.error_code);
                group.with_authorized_operations(operations).with_group_id(id)
            });
            ConsumerGroupDescribeResponse::default().with_groups(groups.collect())
        });
    }
}

fn group(image: &Image, answer: Answered) -> DescribedGroup {
    let refused = match answer {
        Ok(Answer::Described(Description {
            summary,
            members: Members::Consumer { epoch, assignor, members },
        })) => {
            return DescribedGroup::default()
                .with_group_state(name_of_state(summary.state).into())
                .with_group_epoch(epoch)
                .with_assignment_epoch(epoch)
                .with_assignor_name(assignor.name().into())
                .with_members(members.into_iter().map(|each| member(image, each)).collect());
        }
        Ok(_) => Err(Failure::new(ErrorCode::GroupIdNotFound, "The group is a classic one.")),
        refused => refused,
    };
    DescribedGroup::default().with_error_code(refused.code()).with_error_message(refused.message())
}

/// A description is all or nothing, and must not name a topic that the client may not know of.
fn unless_secret(image: &Image, rights: &Rights, group: DescribedGroup) -> DescribedGroup {
    let refusal = (group.members.iter())
        .flat_map(|member| [&member.assignment, &member.target_assignment])
        .flat_map(|assignment| &assignment.topic_partitions)
        .find_map(|topic| rights.on_topic(image, Operation::Describe, &topic.topic_name).err());
    refusal.map_or(group, |error| DescribedGroup::default().with_error_code(error.code()))
}

fn member(image: &Image, member: ConsumerMember) -> Member {
    Member::default()
        .with_member_id(member.id.into())
        .with_instance_id(member.instance.map(Into::into))
        .with_rack_id(member.rack.map(Into::into))
        .with_member_epoch(member.epoch.unwrap_or(STEPPED_OUT))
        .with_client_id(member.client.name.into())
        .with_client_host(member.client.host.into())
        .with_subscribed_topic_names(member.topics.into_iter().map(|name| TopicName(name.into())).collect())
        .with_subscribed_topic_regex(member.pattern.map(Into::into))
        .with_assignment(assignment(image, member.assigned))
        .with_target_assignment(assignment(image, member.target))
        .with_member_type(if member.is_classic { CLASSIC } else { CONSUMER })
}

fn assignment(image: &Image, partitions: Partitions) -> Assignment {
    let topics = by_topic(image, partitions).into_iter().map(|(topic, indexes)| {
        TopicPartitions::default()
            .with_topic_id(topic.uuid)
            .with_topic_name(topics::name_of(topic))
            .with_partitions(indexes)
    });
    Assignment::default().with_topic_partitions(topics.collect())
}
