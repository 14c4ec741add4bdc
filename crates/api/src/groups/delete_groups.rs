//! DeleteGroups, with their offsets.

use shoal_groups::Question;
use shoal_wire::messages::delete_groups_response::DeletableGroupResult;
use shoal_wire::messages::{DeleteGroupsRequest, DeleteGroupsResponse};

use super::each_once;
use crate::Api;
use crate::failure::Outcome;
use crate::handler::{Call, Handler};

impl Handler for DeleteGroupsRequest {
    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        let groups = each_once(self.groups_names);
        let asked = groups.clone();
        let parts = asked.iter().map(|group| Ok((group.as_str(), Question::Delete)));
        api.groups.ask(call, parts, |_, answers| {
            let results = groups.into_iter().zip(answers).map(|(id, answer)| {
                DeletableGroupResult::default().with_group_id(id).with_error_code(answer.code())
            });
            DeleteGroupsResponse::default().with_results(results.collect())
        });
    }
}
