//! DeleteGroups, with their offsets.

use shoal_groups::Question;
use shoal_kafka_codec::ErrorCode;
use shoal_kafka_codec::messages::delete_groups_response::DeletableGroupResult;
use shoal_kafka_codec::messages::{DeleteGroupsRequest, DeleteGroupsResponse, GroupId};
use shoal_metadata::{Operation, ResourceKind};

use super::each_once;
use crate::Api;
use crate::failure::{Failure, Outcome};
use crate::handler::{Call, Handler};

impl Handler for DeleteGroupsRequest {
    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        let groups = each_once(self.groups_names);
        // No answer is built for a client that has gone, so the request itself is noted.
        let (rights, image) = (&call.to.rights, call.replicas.image());
        let allowed = |group: &&str| rights.may(image, Operation::Delete, ResourceKind::Group, group);
        let named = Vec::from_iter(groups.iter().map(|group| group.as_str()).filter(allowed));
        let line = (!named.is_empty()).then(|| format!("asks to delete the groups {named:?}"));
        api.delete_once_logged(call, line, |api, call, logged| delete(groups, api, call, logged));
    }
}

fn delete(groups: Vec<GroupId>, api: &mut Api, call: Call<'_>, logged: Result<(), Failure>) {
    let (asked, rights) = (groups.clone(), call.to.rights.clone());
    let parts = asked.iter().map(|group| logged.clone().map(|()| (group.as_str(), Question::Delete)));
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
        let is_refused = |code| ![0, ErrorCode::GroupAuthorizationFailed.code()].contains(&code);
        let kept = results.iter().filter(|it| is_refused(it.error_code));
        let kept = Vec::from_iter(kept.map(|it| (it.group_id.as_str(), it.error_code)));
        if !kept.is_empty() {
            rights.audit(|| {
                format!("is refused the deletion of these groups, with these error codes: {kept:?}")
            });
        }
        DeleteGroupsResponse::default().with_results(results)
    });
}
