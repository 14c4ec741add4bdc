//! DescribeConfigs.

use std::collections::BTreeSet;

use shoal_kafka_codec::messages::describe_configs_response::{
    DescribeConfigsResourceResult, DescribeConfigsResult, DescribeConfigsSynonym,
};
use shoal_kafka_codec::messages::{DescribeConfigsRequest, DescribeConfigsResponse};
use shoal_metadata::{ConfigKind, Operation};

use crate::Api;
use crate::admin::ReadIndexNeed;
use crate::configs::{Config, Resource, Source};
use crate::failure::Outcome;
use crate::handler::{Call, Handler};

impl Handler for DescribeConfigsRequest {
    fn read_index_need(&self) -> ReadIndexNeed {
        ReadIndexNeed::Description
    }

    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        let image = call.replicas.image();
        // A few bytes ask for a few kilobytes, so they may do it only once.
        let mut seen = BTreeSet::new();
        let distinct =
            self.resources.iter().filter(|asked| seen.insert((asked.resource_type, &asked.resource_name)));
        let results = distinct.map(|asked| {
            let resource = call.to.confirmed().and_then(|()| {
                Resource::find(
                    image,
                    &call.to.rights,
                    Operation::DescribeConfigs,
                    asked.resource_type,
                    &asked.resource_name,
                )
            });
            let keys = asked.configuration_keys.as_deref().unwrap_or_default();
            let configs = resource.iter().flat_map(|resource| resource.configs(image));
            let configs =
                configs.filter(|config| keys.is_empty() || keys.iter().any(|key| key == config.name));
            DescribeConfigsResult::default()
                .with_error_code(resource.code())
                .with_error_message(resource.message())
                .with_resource_type(asked.resource_type)
                .with_resource_name(asked.resource_name.clone())
                .with_configs(configs.map(|config| describe(&self, config)).collect())
        });
        let response = DescribeConfigsResponse::default().with_results(results.collect());
        api.connections.respond(call.to, &response);
    }
}

fn describe(request: &DescribeConfigsRequest, config: Config) -> DescribeConfigsResourceResult {
    let synonyms = if request.include_synonyms { synonyms(&config) } else { Vec::new() };
    DescribeConfigsResourceResult::default()
        .with_name(config.name.into())
        .with_value(Some(config.value.into()))
        .with_read_only(config.source == Source::CommandLine)
        .with_config_source(config.source as i8)
        .with_synonyms(synonyms)
        .with_documentation(request.include_documentation.then(|| config.doc.into()))
        .with_config_type(match config.kind {
            ConfigKind::Boolean => 1,
            ConfigKind::Text => 2,
            ConfigKind::Int => 3,
            ConfigKind::Long => 5,
            ConfigKind::Double => 6,
            ConfigKind::List => 7,
        })
}

/// Where it is set, beginning with the place that counts.
fn synonyms(config: &Config) -> Vec<DescribeConfigsSynonym> {
    let is_inherited = config.source == Source::Cluster && config.cluster_default.is_some();
    let own = (!is_inherited).then(|| (config.name, config.value.clone(), config.source));
    let default = config.cluster_default.clone().map(|(name, value)| (name, value, Source::Cluster));
    let synonyms = own.into_iter().chain(default).map(|(name, value, source)| {
        DescribeConfigsSynonym::default()
            .with_name(name.into())
            .with_value(Some(value.into()))
            .with_source(source as i8)
    });
    synonyms.collect()
}
