//! ListConfigResources.

use shoal_kafka_codec::ErrorCode;
use shoal_kafka_codec::messages::list_config_resources_response::ConfigResource;
use shoal_kafka_codec::messages::{ListConfigResourcesRequest, ListConfigResourcesResponse};

use crate::Api;
use crate::configs::{BROKER, GROUP, TOPIC};
use crate::handler::{Call, Handler};

/// Kafka's loggers, and subscriptions to clients' metrics. Neither has configs here.
const OTHER_KINDS: [i8; 2] = [8, 16];

impl Handler for ListConfigResourcesRequest {
    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        let Some(Call { replicas, to, .. }) = api.unless_cut_off(call) else { return };
        let (image, kinds) = (replicas.image(), &self.resource_types);
        let mut response = ListConfigResourcesResponse::default();
        if kinds.iter().any(|kind| ![TOPIC, BROKER, GROUP].contains(kind) && !OTHER_KINDS.contains(kind)) {
            return api
                .connections
                .respond(to, &response.with_error_code(ErrorCode::UnsupportedVersion.code()));
        }
        // Version 0 asks only for subscriptions to metrics.
        let is_wanted = |kind| to.header.version > 0 && (kinds.is_empty() || kinds.contains(&kind));
        let mut list = |kind, name: String| {
            let resource = ConfigResource::default().with_resource_type(kind).with_resource_name(name.into());
            response.config_resources.push(resource);
        };
        if is_wanted(BROKER) {
            image.brokers().for_each(|broker| list(BROKER, broker.id().to_string()));
        }
        if is_wanted(GROUP) {
            image.configured_groups().for_each(|name| list(GROUP, name.clone()));
        }
        if is_wanted(TOPIC) {
            let visible = image.listed_topics().filter(|topic| to.rights.sees(image, topic));
            visible.for_each(|topic| list(TOPIC, topic.name.clone()));
        }
        api.connections.respond(to, &response);
    }
}
