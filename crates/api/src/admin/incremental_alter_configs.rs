//! IncrementalAlterConfigs, which changes only the configs that it names.

use std::collections::BTreeMap;

use shoal_kafka_codec::ErrorCode;
use shoal_kafka_codec::messages::incremental_alter_configs_request::AlterableConfig;
use shoal_kafka_codec::messages::incremental_alter_configs_response::AlterConfigsResourceResponse;
use shoal_kafka_codec::messages::{IncrementalAlterConfigsRequest, IncrementalAlterConfigsResponse};
use shoal_metadata::{Admin, ListEdit, MIRROR_TAG, tidy_config_name, tidy_config_value};

use super::{configuring, rehearsed_if};
use crate::Api;
use crate::admin::ReadIndexNeed;
use crate::configs::Resource;
use crate::copying::Planned;
use crate::failure::{Failure, Outcome};
use crate::handler::{Call, Handler};

const SET: i8 = 0;
const DELETE: i8 = 1;
const APPEND: i8 = 2;
const SUBTRACT: i8 = 3;

impl Handler for IncrementalAlterConfigsRequest {
    fn read_index_need(&self) -> ReadIndexNeed {
        ReadIndexNeed::Required
    }

    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        let copied = self.unknown_tagged_fields.get(&MIRROR_TAG);
        let planned = Planned::read(call.replicas.image(), &call.to.rights, &self.unknown_tagged_fields);
        let steps = configuring::steps(
            &call,
            &self.resources,
            |it| (it.resource_type, &it.resource_name),
            |asked, resource| match resource {
                Resource::Topic(topic) if copied.is_some() && !topic.is_mirrored() => {
                    Err(ErrorCode::PolicyViolation.into())
                }
                _ => Ok(rehearsed_if(
                    self.validate_only,
                    planned.clone()?.stamp(change(resource, &asked.configs)?),
                )),
            },
        );
        let steps = super::hold_to_plan(call.replicas.image(), &self.unknown_tagged_fields, steps);
        api.forwarded_requests.run(call.now, call.to, steps, move |_, mut outcomes| {
            let results = self.resources.into_iter().map(|asked| {
                let outcome = outcomes.take();
                AlterConfigsResourceResponse::default()
                    .with_error_code(outcome.code())
                    .with_error_message(outcome.message())
                    .with_resource_type(asked.resource_type)
                    .with_resource_name(asked.resource_name)
            });
            IncrementalAlterConfigsResponse::default().with_responses(results.collect())
        });
    }
}

/// A list is edited by the controller, since another request may change it first.
fn change(resource: Resource<'_>, asked: &[AlterableConfig]) -> Result<Admin, Failure> {
    let mut edits = BTreeMap::new();
    let changes = asked.iter().map(|change| {
        let value = change.value.as_deref().map(String::from);
        let edit = match (change.config_operation, value) {
            (DELETE, _) => return Ok((&change.name, None)),
            (SET, Some(value)) => return Ok((&change.name, Some(value))),
            (APPEND, Some(items)) => ListEdit::Append(tidy_config_value(&items)),
            (SUBTRACT, Some(items)) => ListEdit::Subtract(tidy_config_value(&items)),
            _ => {
                return Err(Failure::new(
                    ErrorCode::InvalidRequest,
                    "The operation is unknown, or has no value.",
                ));
            }
        };
        if !matches!(resource, Resource::Topic(_)) {
            return Err(Failure::new(
                ErrorCode::InvalidConfig,
                format!("Only a topic's lists can be edited; set all of {:.100}.", &*change.name),
            ));
        }
        edits.insert(tidy_config_name(&change.name), edit);
        // It keeps the name's place, so that naming it twice is noticed.
        Ok((&change.name, None))
    });
    Ok(match configuring::change(resource, changes, false)? {
        Admin::ConfigureTopic { topic, changes, .. } if !edits.is_empty() => {
            Admin::EditTopicLists { topic, changes, edits }
        }
        admin => admin,
    })
}
