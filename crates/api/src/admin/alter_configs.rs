//! AlterConfigs, which replaces all of a resource's configs.

use std::collections::BTreeMap;

use shoal_metadata::{Admin, Operation};
use shoal_wire::messages::alter_configs_response::AlterConfigsResourceResponse;
use shoal_wire::messages::{AlterConfigsRequest, AlterConfigsResponse};
use shoal_wire::{ErrorCode, StrBytes};

use super::{named_twice, rehearsed_if, repeated};
use crate::configs::Resource;
use crate::failure::{Failure, Outcome};
use crate::handler::{Call, Handler};
use crate::{Api, topics};

impl Handler for AlterConfigsRequest {
    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        let repeated =
            repeated(self.resources.iter().map(|asked| (asked.resource_type, &asked.resource_name)));
        let steps = self.resources.iter().map(|asked| {
            if repeated.contains(&(asked.resource_type, &asked.resource_name)) {
                return Err(named_twice());
            }
            let resource = Resource::find(
                call.replicas.image(),
                &call.to.rights,
                Operation::AlterConfigs,
                asked.resource_type,
                &asked.resource_name,
            )?;
            let changes = asked
                .configs
                .iter()
                .map(|config| Ok((&config.name, config.value.as_deref().map(Into::into))));
            Ok(rehearsed_if(self.validate_only, configuring(resource, changes, true)?))
        });
        let steps = steps.collect();
        api.errands.run(call.now, call.to, steps, move |_, mut outcomes| {
            let results = self.resources.into_iter().map(|asked| {
                let outcome = outcomes.take();
                AlterConfigsResourceResponse::default()
                    .with_error_code(outcome.code())
                    .with_error_message(outcome.message())
                    .with_resource_type(asked.resource_type)
                    .with_resource_name(asked.resource_name)
            });
            AlterConfigsResponse::default().with_responses(results.collect())
        });
    }
}

/// A change to `None` restores the default.
pub(super) fn configuring<'a>(
    resource: Resource<'_>,
    wanted: impl Iterator<Item = Result<(&'a StrBytes, Option<String>), Failure>>,
    replace: bool,
) -> Result<Admin, Failure> {
    let mut changes = BTreeMap::new();
    for change in wanted {
        let (name, value) = change?;
        if changes.insert(name.to_string(), value).is_some() {
            return Err(named_twice());
        }
    }
    match resource {
        Resource::Topic(topic) => {
            topics::refuse_internal(topic)?;
            Ok(Admin::ConfigureTopic { topic: topic.id, changes, replace })
        }
        Resource::Cluster => Ok(Admin::ConfigureCluster { changes, replace }),
        // Kafka's reassignment tool ends by clearing throttles on every broker. There is nothing to clear.
        Resource::Broker(_) if changes.values().all(Option::is_none) => {
            Ok(rehearsed_if(true, Admin::ConfigureCluster { changes: BTreeMap::new(), replace: false }))
        }
        Resource::Broker(_) => Err(Failure::new(
            ErrorCode::InvalidConfig,
            "Shoal's settings hold for the whole cluster: set them on the default broker (--entity-default).",
        )),
    }
}
