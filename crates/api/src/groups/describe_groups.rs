//! DescribeGroups, which finds only classic groups.

use shoal_groups::{Answer, ClassicMember, Description, Members, Question};
use shoal_kafka_codec::ErrorCode;
use shoal_kafka_codec::messages::describe_groups_response::{DescribedGroup, DescribedGroupMember};
use shoal_kafka_codec::messages::{DescribeGroupsRequest, DescribeGroupsResponse};

use super::questions::Answered;
use super::{DEAD, each_once, name_of_state, operations};
use crate::Api;
use crate::failure::{Failure, Outcome};
use crate::handler::{Call, Handler};

impl Handler for DescribeGroupsRequest {
    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        let (groups, version) = (each_once(self.groups), call.to.header.version);
        let asked = groups.clone();
        let parts = asked.iter().map(|group| Ok((group.as_str(), Question::Describe)));
        let (rights, tell) = (call.to.rights.clone(), self.include_authorized_operations);
        api.groups.ask(call, parts, move |image, answers| {
            let groups = groups.into_iter().zip(answers).map(|(id, answer)| {
                let group = group(answer, version);
                let operations = operations(image, &rights, tell, &id, group.error_code);
                group.with_authorized_operations(operations).with_group_id(id)
            });
            DescribeGroupsResponse::default().with_groups(groups.collect())
        });
    }
}

fn group(answer: Answered, version: i16) -> DescribedGroup {
    let refused = match answer {
        Ok(Answer::Described(Description { summary, members: Members::Classic { protocol, members } })) => {
            return DescribedGroup::default()
                .with_group_state(name_of_state(summary.state).into())
                .with_protocol_type(summary.protocol_type.into())
                .with_protocol_data(protocol.into())
                .with_members(members.into_iter().map(member).collect());
        }
        Ok(_) => Err(Failure::new(ErrorCode::GroupIdNotFound, "The group is not a classic one.")),
        refused => refused,
    };
    let missing = refused.code() == ErrorCode::GroupIdNotFound.code();
    let group = DescribedGroup::default().with_group_state(if missing { DEAD } else { "" }.into());
    match version {
        6.. => group.with_error_code(refused.code()).with_error_message(refused.message()),
        _ if missing => group,
        _ => group.with_error_code(refused.code()),
    }
}

fn member(member: ClassicMember) -> DescribedGroupMember {
    DescribedGroupMember::default()
        .with_member_id(member.id.into())
        .with_group_instance_id(member.instance.map(Into::into))
        .with_client_id(member.client.name.into())
        .with_client_host(member.client.host.into())
        .with_member_metadata(member.metadata)
        .with_member_assignment(member.assignment)
}
