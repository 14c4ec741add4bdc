//! ListGroups: those that this broker coordinates. Clients ask every broker.

use shoal_groups::{Answer, Kind, PARTITIONS, Summary, home_of};
use shoal_kafka_codec::messages::list_groups_response::ListedGroup;
use shoal_kafka_codec::messages::{GroupId, ListGroupsRequest, ListGroupsResponse};
use shoal_kafka_codec::{ErrorCode, StrBytes};
use shoal_metadata::{Image, Operation, ResourceKind};
use shoal_partitions::ReplicaHandle;
use shoal_status::UNLISTED_TAG;

use super::name_of_state;
use crate::Api;
use crate::admin::ReadIndexNeed;
use crate::handler::{Call, Handler};
use crate::inquiries::Parts;
use crate::lists::{self, Listed};

impl Handler for ListGroupsRequest {
    fn read_index_need(&self) -> ReadIndexNeed {
        lists::read_index_need(&self.unknown_tagged_fields)
    }

    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        let cover =
            match api.lists.cover(&call, Listed::Groups, &self.unknown_tagged_fields, &mut api.connections) {
                Ok(cover) => cover,
                Err(error) => {
                    let response = ListGroupsResponse::default().with_error_code(error.code());
                    return api.connections.respond_with_shards(
                        call.now.at,
                        call.to,
                        Listed::Groups,
                        error.code(),
                        &response,
                    );
                }
            };
        let (now, rights) = (call.now, call.to.rights.clone());
        let ask_peers = |parts: &mut Parts<Answer>, replicas: &mut ReplicaHandle| {
            api.peer_lists.ask(now, cover, parts, replicas)
        };
        api.groups.list(call, ask_peers, move |image, answers| {
            let sees_all =
                rights.may(image, Operation::Describe, ResourceKind::Cluster, ResourceKind::CLUSTER_NAME);
            let (mut groups, mut covered) = (Vec::new(), 0_u64);
            for answer in answers {
                // Part of a list would pass for the whole. This is the error on which tools ask again.
                let Ok(Answer::Listed(index, listed)) = answer else {
                    return ListGroupsResponse::default()
                        .with_error_code(ErrorCode::CoordinatorLoadInProgress.code());
                };
                covered |= 1 << index;
                groups.extend(listed.into_iter().map(|(id, summary)| group(id, summary)));
            }
            groups.retain(|group| {
                (sees_all || rights.may(image, Operation::Describe, ResourceKind::Group, &group.group_id))
                    && passes(&self.states_filter, &group.group_state)
                    && passes(&self.types_filter, &group.group_type)
            });
            let unlisted =
                self.unknown_tagged_fields.get(&UNLISTED_TAG).map(|name| homes(image, name) & !covered);
            let tag = unlisted.map(|bits| (UNLISTED_TAG, bits.to_be_bytes().to_vec().into()));
            ListGroupsResponse::default()
                .with_groups(groups)
                .with_unknown_tagged_fields(tag.into_iter().collect())
        });
    }
}

/// A bit for each partition that may hold the group. An empty name stands for every group.
fn homes(image: &Image, name: &[u8]) -> u64 {
    let home =
        str::from_utf8(name).ok().filter(|name| !name.is_empty()).and_then(|name| home_of(image, name));
    home.map_or((1 << PARTITIONS) - 1, |home| 1 << home.index)
}

fn group(id: String, summary: Summary) -> ListedGroup {
    let kind = match summary.kind {
        Kind::Classic => "classic",
        Kind::Consumer => "consumer",
        Kind::Share => "share",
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
