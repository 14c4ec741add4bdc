//! What the two APIs that alter configs share: from the resources that they name to the controller's steps.

use std::collections::BTreeMap;

use shoal_kafka_codec::{ErrorCode, StrBytes};
use shoal_metadata::{Admin, Operation, tidy_config_name, tidy_config_value};

use super::{named_twice, rehearsed_if, repeated};
use crate::configs::Resource;
use crate::failure::Failure;
use crate::handler::Call;
use crate::topics;

/// One step for each of the `resources`, which `name` gives a kind and a name.
pub(super) fn steps<'a, R>(
    call: &Call<'_>,
    resources: &'a [R],
    name: impl Fn(&'a R) -> (i8, &'a StrBytes),
    step: impl Fn(&'a R, Resource<'_>) -> Result<Admin, Failure>,
) -> Vec<Result<Admin, Failure>> {
    let (image, repeated) = (call.replicas.image(), repeated(resources.iter().map(&name)));
    let steps = resources.iter().map(|asked| match name(asked) {
        named if repeated.contains(&named) => Err(named_twice()),
        (kind, name) => {
            step(asked, Resource::find(image, &call.to.rights, Operation::AlterConfigs, kind, name)?)
        }
    });
    steps.collect()
}

/// A change to `None` restores the default.
pub(super) fn change<'a>(
    resource: Resource<'_>,
    wanted: impl Iterator<Item = Result<(&'a StrBytes, Option<String>), Failure>>,
    replace: bool,
) -> Result<Admin, Failure> {
    let mut changes = BTreeMap::new();
    for change in wanted {
        let (name, value) = change?;
        if changes.insert(tidy_config_name(name), value.as_deref().map(tidy_config_value)).is_some() {
            return Err(named_twice());
        }
    }
    match resource {
        Resource::Topic(topic) => {
            topics::refuse_internal(topic)?;
            Ok(Admin::ConfigureTopic { topic: topic.id, changes, replace })
        }
        Resource::Group(name) => Ok(Admin::ConfigureGroup { group: name.to_owned(), changes, replace }),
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
