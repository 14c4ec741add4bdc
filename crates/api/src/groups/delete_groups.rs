//! DeleteGroups, with their offsets.

use shoal_groups::Question;
use shoal_kafka_codec::messages::delete_groups_response::DeletableGroupResult;
use shoal_kafka_codec::messages::{DeleteGroupsRequest, DeleteGroupsResponse};
use shoal_metadata::{Operation, ResourceKind};

use super::each_once;
use crate::Api;
use crate::failure::Outcome;
use crate::handler::{Call, Handler};

impl Handler for DeleteGroupsRequest {
    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        let groups = each_once(self.groups_names);
        let asked = groups.clone();
        let parts = asked.iter().map(|group| Ok((group.as_str(), Question::Delete)));
        let rights = call.to.rights.clone();
        // No answer is built for a client that has gone, so the request itself is noted.
        let allowed =
            |group: &&str| rights.may(call.replicas.image(), Operation::Delete, ResourceKind::Group, group);
        let named = Vec::from_iter(asked.iter().map(|group| group.as_str()).filter(allowed));
        if !named.is_empty() {
            rights.audit(|| format!("asks to delete the groups {named:?}"));
        }
        api.groups.ask(call, parts, move |_, answers| {
            let results = groups.into_iter().zip(answers).map(|(id, answer)| {
                DeletableGroupResult::default().with_group_id(id).with_error_code(answer.code())
            });
            let results = Vec::from_iter(results);
            let deleted =
                Vec::from_iter(results.iter().filter(|it| it.error_code == 0).map(|it| it.group_id.as_str()));
            if !deleted.is_empty() {
                rights.audit(|| format!("has deleted the groups {deleted:?}"));
            }
            DeleteGroupsResponse::default().with_results(results)
        });
    }
}
