//! ListGroups: those that this broker coordinates. Clients ask every broker.

use shoal_groups::{Answer, Kind, Summary};
use shoal_metadata::Operation;
use shoal_wire::messages::list_groups_response::ListedGroup;
use shoal_wire::messages::{GroupId, ListGroupsRequest, ListGroupsResponse};
use shoal_wire::{ErrorCode, StrBytes};

use super::name_of_state;
use crate::Api;
use crate::handler::{Call, Handler};

impl Handler for ListGroupsRequest {
    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        let rights = call.to.rights.clone();
        api.groups.list(call, move |image, answers| {
            let sees_all = rights.on_cluster(image, Operation::Describe).is_ok();
            let mut groups = Vec::new();
            for answer in answers {
                // Part of a list would pass for the whole. This is the error on which tools ask again.
                let Ok(Answer::Listed(listed)) = answer else {
                    return ListGroupsResponse::default()
                        .with_error_code(ErrorCode::CoordinatorLoadInProgress.code());
                };
                groups.extend(listed.into_iter().map(|(id, summary)| group(id, summary)));
            }
            groups.retain(|group| {
                (sees_all || rights.on_group(image, Operation::Describe, &group.group_id).is_ok())
                    && passes(&self.states_filter, &group.group_state)
                    && passes(&self.types_filter, &group.group_type)
            });
            ListGroupsResponse::default().with_groups(groups)
        });
    }
}

fn group(id: String, summary: Summary) -> ListedGroup {
    let kind = match summary.kind {
        Kind::Classic => "classic",
        Kind::Consumer => "consumer",
    };
    ListedGroup::default()
        .with_group_id(GroupId(id.into()))
        .with_protocol_type(summary.protocol_type.into())
        .with_group_state(name_of_state(summary.state).into())
        .with_group_type(kind.into())
}

/// There are only so many states and types, so the rest of a longer filter is not read.
fn passes(filter: &[StrBytes], name: &str) -> bool {
    filter.is_empty() || filter.iter().take(64).any(|wanted| wanted.eq_ignore_ascii_case(name))
}
