//! JoinGroup, SyncGroup, Heartbeat and LeaveGroup: the classic protocol.
//!
//! What a group keeps is copied out of the request, or a few bytes could keep a large frame alive.

use bytes::Bytes;
use shoal_groups::{Answer, Join, Joined, Question, Sync};
use shoal_kafka_codec::ErrorCode;
use shoal_kafka_codec::messages::join_group_response::JoinGroupResponseMember;
use shoal_kafka_codec::messages::leave_group_response::MemberResponse;
use shoal_kafka_codec::messages::*;

use super::{Signed, caller, millis, owned};
use crate::Api;
use crate::failure::{Failure, Outcome};
use crate::handler::{Call, Handler};

const NO_GENERATION: i32 = -1;

impl Handler for Signed<JoinGroupRequest> {
    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        let (Signed { client, request }, version) = (*self, call.to.header.version);
        let session = millis(request.session_timeout_ms).unwrap_or_default();
        let protocols = request.protocols.iter();
        let join = Join {
            caller: caller(&request.member_id, &request.group_instance_id, NO_GENERATION),
            client: api.client(&call, client),
            session,
            rebalance_timeout: millis(request.rebalance_timeout_ms).unwrap_or(session),
            protocol_type: request.protocol_type.to_string(),
            protocols: protocols
                .map(|each| (each.name.to_string(), Bytes::copy_from_slice(&each.metadata)))
                .collect(),
            takes_id_first: version >= 4,
            can_skip_assigning: version >= 9,
        };
        let member = join.caller.member.clone();
        api.groups.ask_one(call, Ok((&request.group_id, Question::Join(join))), move |_, answer| {
            let (code, member) = match answer {
                Ok(Answer::Joined(joined)) => return welcome(joined),
                Ok(Answer::Named(member)) => (ErrorCode::MemberIdRequired.code(), member),
                refused => (refused.code(), member),
            };
            JoinGroupResponse::default()
                .with_error_code(code)
                .with_generation_id(NO_GENERATION)
                .with_protocol_name((version < 7).then(Default::default))
                .with_member_id(member.into())
        });
    }
}

fn welcome(joined: Joined) -> JoinGroupResponse {
    let members = joined.members.into_iter().map(|member| {
        JoinGroupResponseMember::default()
            .with_member_id(member.id.into())
            .with_group_instance_id(member.instance.map(Into::into))
            .with_metadata(member.metadata)
    });
    JoinGroupResponse::default()
        .with_generation_id(joined.generation)
        .with_protocol_type(Some(joined.protocol_type.into()))
        .with_protocol_name(Some(joined.protocol.into()))
        .with_leader(joined.leader.into())
        .with_skip_assignment(joined.skip_assigning)
        .with_member_id(joined.member.into())
        .with_members(members.collect())
}

impl Handler for SyncGroupRequest {
    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        let assignments = self.assignments.iter();
        let sync = Sync {
            caller: caller(&self.member_id, &self.group_instance_id, self.generation_id),
            protocol_type: owned(&self.protocol_type),
            protocol: owned(&self.protocol_name),
            assignments: assignments
                .map(|each| (each.member_id.to_string(), Bytes::copy_from_slice(&each.assignment)))
                .collect(),
        };
        api.groups.ask_one(call, Ok((&self.group_id, Question::Sync(sync))), |_, answer| match answer {
            Ok(Answer::Synced { protocol_type, protocol, assignment }) => SyncGroupResponse::default()
                .with_protocol_type(Some(protocol_type.into()))
                .with_protocol_name(Some(protocol.into()))
                .with_assignment(assignment),
            // Java's `poll` throws on that code here. On this one it joins again, where it may be told to wait.
            Err(failure) if failure.code == ErrorCode::CoordinatorLoadInProgress => {
                SyncGroupResponse::default().with_error_code(ErrorCode::RebalanceInProgress.code())
            }
            refused => SyncGroupResponse::default().with_error_code(refused.code()),
        });
    }
}

impl Handler for HeartbeatRequest {
    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        let question =
            Question::Heartbeat(caller(&self.member_id, &self.group_instance_id, self.generation_id));
        api.groups.ask_one(call, Ok((&self.group_id, question)), |_, answer| match answer {
            // Kafka never gives that code here, and aiokafka stops for good on it. On this one clients ask again.
            Err(failure) if failure.code == ErrorCode::CoordinatorLoadInProgress => {
                HeartbeatResponse::default().with_error_code(ErrorCode::CoordinatorNotAvailable.code())
            }
            answer => HeartbeatResponse::default().with_error_code(answer.code()),
        });
    }
}

impl Handler for LeaveGroupRequest {
    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        let LeaveGroupRequest { group_id, member_id, members, .. } = *self;
        let names_many = call.to.header.version >= 3;
        let callers = match names_many {
            true => members
                .iter()
                .map(|each| caller(&each.member_id, &each.group_instance_id, NO_GENERATION))
                .collect(),
            false => vec![caller(&member_id, &None, NO_GENERATION)],
        };
        api.groups.ask_one(call, Ok((&group_id, Question::Leave(callers))), move |_, answer| {
            let response = LeaveGroupResponse::default().with_error_code(answer.code());
            let Ok(Answer::Left(outcomes)) = answer else { return response };
            let mut codes = outcomes.into_iter().map(|outcome| outcome.map_err(Failure::from).code());
            if !names_many {
                return response.with_error_code(codes.next().unwrap_or_default());
            }
            let members = members.into_iter().zip(codes).map(|(member, code)| {
                MemberResponse::default()
                    .with_member_id(member.member_id)
                    .with_group_instance_id(member.group_instance_id)
                    .with_error_code(code)
            });
            response.with_members(members.collect())
        });
    }
}
