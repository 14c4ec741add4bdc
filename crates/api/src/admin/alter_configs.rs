//! AlterConfigs, which replaces all of a resource's configs.

use shoal_kafka_codec::messages::alter_configs_response::AlterConfigsResourceResponse;
use shoal_kafka_codec::messages::{AlterConfigsRequest, AlterConfigsResponse};

use super::{configuring, rehearsed_if};
use crate::Api;
use crate::admin::ReadIndexNeed;
use crate::failure::Outcome;
use crate::handler::{Call, Handler};

impl Handler for AlterConfigsRequest {
    fn read_index_need(&self) -> ReadIndexNeed {
        ReadIndexNeed::Required
    }

    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        let steps = configuring::steps(
            &call,
            &self.resources,
            |it| (it.resource_type, &it.resource_name),
            |asked, resource| {
                let changes =
                    asked.configs.iter().map(|it| Ok((&it.name, it.value.as_deref().map(Into::into))));
                Ok(rehearsed_if(self.validate_only, configuring::change(resource, changes, true)?))
            },
        );
        api.forwarded_requests.run(call.now, call.to, steps, move |_, mut outcomes| {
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
