//! IncrementalAlterConfigs, which changes only the configs that it names.

use std::collections::BTreeSet;

use shoal_metadata::{ConfigKind, Image};
use shoal_wire::ErrorCode;
use shoal_wire::messages::incremental_alter_configs_request::AlterableConfig;
use shoal_wire::messages::incremental_alter_configs_response::AlterConfigsResourceResponse;
use shoal_wire::messages::{IncrementalAlterConfigsRequest, IncrementalAlterConfigsResponse};

use super::{configuring, rehearsed_if};
use crate::Api;
use crate::configs::Resource;
use crate::failure::{Failure, Outcome};
use crate::handler::{Call, Handler};

const SET: i8 = 0;
const DELETE: i8 = 1;
const APPEND: i8 = 2;
const SUBTRACT: i8 = 3;

impl Handler for IncrementalAlterConfigsRequest {
    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        let image = call.replicas.image();
        let steps = configuring::steps(
            &call,
            &self.resources,
            |it| (it.resource_type, &it.resource_name),
            |asked, resource| {
                let changes = asked.configs.iter().map(|it| Ok((&it.name, new_value(image, resource, it)?)));
                Ok(rehearsed_if(self.validate_only, configuring::change(resource, changes, false)?))
            },
        );
        api.errands.run(call.now, call.to, steps, move |_, mut outcomes| {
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

fn new_value(
    image: &Image,
    resource: Resource<'_>,
    change: &AlterableConfig,
) -> Result<Option<String>, Failure> {
    match (change.config_operation, change.value.as_deref()) {
        (DELETE, _) => Ok(None),
        (SET, Some(value)) => Ok(Some(value.into())),
        (operation @ (APPEND | SUBTRACT), Some(named)) => {
            let mut configs = resource.configs(image).into_iter();
            let Some(list) =
                configs.find(|config| change.name == *config.name && config.kind == ConfigKind::List)
            else {
                return Err(Failure::new(
                    ErrorCode::InvalidConfig,
                    format!("{:.100} is not a list.", &*change.name),
                ));
            };
            let mentioned = BTreeSet::from_iter(items(named));
            let kept = items(&list.value).filter(|item| !mentioned.contains(item));
            let added = items(named).filter(|_| operation == APPEND);
            Ok(Some(Vec::from_iter(kept.chain(added)).join(",")))
        }
        _ => Err(Failure::new(ErrorCode::InvalidRequest, "The operation is unknown, or has no value.")),
    }
}

fn items(list: &str) -> impl Iterator<Item = &str> {
    list.split(',').map(str::trim).filter(|item| !item.is_empty())
}
