//! The settings of a topic, or of the whole cluster.

use std::collections::BTreeMap;

use kafka_protocol::messages::describe_configs_request::DescribeConfigsResource;
use kafka_protocol::messages::incremental_alter_configs_request::{AlterConfigsResource, AlterableConfig};
use kafka_protocol::messages::{
    DescribeConfigsRequest, IncrementalAlterConfigsRequest, IncrementalAlterConfigsResponse,
};
use kafka_protocol::protocol::StrBytes;
use serde::Serialize;

use crate::admin::only;
use crate::{Client, Result, Target, check};

const SET: i8 = 0;
const DELETE: i8 = 1;
const FROM_TOPIC: i8 = 1;
const FROM_CLUSTER: i8 = 3;
const FROM_DEFAULT: i8 = 5;

#[derive(Clone, Copy, Debug)]
pub enum Scope<'a> {
    Cluster,
    Topic(&'a str),
}

#[derive(Clone, Debug, Serialize)]
pub struct Setting {
    pub name: String,
    pub value: String,
    pub is_default: bool,
    /// It was set on this very topic or cluster. A topic's may also come from the cluster's default for topics.
    #[serde(skip)]
    pub is_own: bool,
    pub meaning: String,
}

impl Scope<'_> {
    fn resource(self) -> (i8, StrBytes) {
        match self {
            Self::Topic(name) => (2, name.to_owned().into()),
            Self::Cluster => (4, StrBytes::default()),
        }
    }
}

impl Client {
    pub async fn settings(&self, scope: Scope<'_>) -> Result<Vec<Setting>> {
        let (kind, name) = scope.resource();
        let resource = DescribeConfigsResource::default()
            .with_resource_type(kind)
            .with_resource_name(name)
            .with_configuration_keys(None);
        let request =
            DescribeConfigsRequest::default().with_resources(vec![resource]).with_include_documentation(true);
        self.call(Target::Any, &request, |response| {
            let result = only(&response.results)?;
            check(result.error_code, result.error_message.as_deref())?;
            let settings = result.configs.iter().map(|config| Setting {
                name: config.name.to_string(),
                value: config.value.as_deref().unwrap_or_default().to_owned(),
                is_default: config.config_source == FROM_DEFAULT,
                is_own: config.config_source
                    == if let Scope::Cluster = scope { FROM_CLUSTER } else { FROM_TOPIC },
                meaning: config.documentation.as_deref().unwrap_or_default().to_owned(),
            });
            Ok(settings.collect())
        })
        .await
    }

    /// A value of `None` restores the default.
    pub async fn change_settings(
        &self,
        scope: Scope<'_>,
        changes: &[(String, Option<String>)],
    ) -> Result<()> {
        self.change_settings_tagged(scope, changes, BTreeMap::new()).await
    }

    pub async fn change_settings_tagged(
        &self,
        scope: Scope<'_>,
        changes: &[(String, Option<String>)],
        tags: BTreeMap<i32, bytes::Bytes>,
    ) -> Result<()> {
        let request = alteration(scope, changes).with_unknown_tagged_fields(tags);
        self.change_at_most_once(Target::Any, &request, outcome).await
    }

    /// Fails as the change would, and changes nothing.
    pub async fn rehearse_settings(
        &self,
        scope: Scope<'_>,
        changes: &[(String, Option<String>)],
    ) -> Result<()> {
        self.call(Target::Any, &alteration(scope, changes).with_validate_only(true), outcome).await
    }
}

fn alteration(scope: Scope<'_>, changes: &[(String, Option<String>)]) -> IncrementalAlterConfigsRequest {
    let change = |(name, value): &(String, Option<String>)| {
        AlterableConfig::default()
            .with_name(name.clone().into())
            .with_config_operation(if value.is_some() { SET } else { DELETE })
            .with_value(value.clone().map(Into::into))
    };
    let (kind, name) = scope.resource();
    let resource = AlterConfigsResource::default()
        .with_resource_type(kind)
        .with_resource_name(name)
        .with_configs(changes.iter().map(change).collect());
    IncrementalAlterConfigsRequest::default().with_resources(vec![resource])
}

fn outcome(response: IncrementalAlterConfigsResponse) -> Result<()> {
    let result = only(&response.responses)?;
    check(result.error_code, result.error_message.as_deref())
}
