//! A cluster's ACLs, users and quotas.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use kafka_protocol::ResponseError::{ClusterAuthorizationFailed, InvalidRequest, SecurityDisabled};
use kafka_protocol::messages::alter_client_quotas_request::{EntityData, EntryData, OpData};
use kafka_protocol::messages::create_acls_request::AclCreation;
use kafka_protocol::messages::delete_acls_request::DeleteAclsFilter;
use kafka_protocol::messages::{
    AlterClientQuotasRequest, CreateAclsRequest, DeleteAclsRequest, DescribeAclsRequest,
    DescribeClientQuotasRequest, DescribeUserScramCredentialsRequest,
};
use shoal_auth::Credential;
use shoal_client::{Error, Target, check};
use shoal_metadata::Stamp;
use shoal_status::Question;

use super::{Cluster, tags_of};
use crate::catalog::{Access, Acl, Quota};

const ANY: i8 = 1;
const ACLS_A_REQUEST: usize = 500;

impl Cluster {
    /// `None` if the cluster lets everybody do everything.
    pub(crate) async fn enforced_acls(&self) -> Result<Option<BTreeSet<Acl>>> {
        match self.acls().await {
            Err(error) if error.code() == Some(SecurityDisabled) => Ok(None),
            outcome => self.needed("read the ACLs", outcome).map(Some),
        }
    }

    pub(super) async fn access(&self) -> Result<Access> {
        let acls = self.enforced_acls().await.context("add --without-access to leave them out")?;
        let users = self.needed("list the users", self.users().await)?;
        Ok(Access { is_enforced: acls.is_some(), acls: acls.unwrap_or_default(), users })
    }

    async fn acls(&self) -> shoal_client::Result<BTreeSet<Acl>> {
        let request = DescribeAclsRequest::default()
            .with_resource_type_filter(ANY)
            .with_resource_name_filter(None)
            .with_pattern_type_filter(ANY)
            .with_principal_filter(None)
            .with_host_filter(None)
            .with_operation(ANY)
            .with_permission_type(ANY);
        let listing = self.ask_informed(
            &request,
            |response| {
                check(response.error_code, response.error_message.as_deref())?;
                let acls = response.resources.iter().flat_map(|resource| {
                    resource.acls.iter().map(|acl| Acl {
                        principal: acl.principal.to_string(),
                        kind: resource.resource_type,
                        name: resource.resource_name.to_string(),
                        pattern: resource.pattern_type,
                        operation: acl.operation,
                        permission: acl.permission_type,
                        host: acl.host.to_string(),
                    })
                });
                Ok(acls.collect())
            },
            PartialEq::eq,
        );
        listing.await
    }

    async fn users(&self) -> shoal_client::Result<BTreeMap<String, Vec<Credential>>> {
        let request = DescribeUserScramCredentialsRequest::default().with_users(None);
        let listing = self.ask_informed(
            &request,
            |response| {
                check(response.error_code, response.error_message.as_deref())?;
                Ok(BTreeMap::from_iter(response.results.iter().map(|it| (it.user.to_string(), Vec::new()))))
            },
            |a, b| a.keys().eq(b.keys()),
        );
        let names = match listing.await {
            // KRaft has no users before Kafka 3.5.
            Err(Error::Unsupported(_)) => BTreeMap::new(),
            outcome => outcome?,
        };
        if names.is_empty() {
            return Ok(names);
        }
        match self.client.ask(&Question::Credentials).await {
            // It is Kafka or an earlier Shoal, or we are no super user.
            Err(Error::Unsupported(_)) => Ok(names),
            Err(error) if matches!(error.code(), Some(InvalidRequest | ClusterAuthorizationFailed)) => {
                Ok(names)
            }
            outcome => outcome,
        }
    }

    pub(crate) async fn add_acls(&self, acls: &[Acl], stamp: Stamp) -> Result<()> {
        for acls in acls.chunks(ACLS_A_REQUEST) {
            let creations = acls.iter().cloned().map(|acl| {
                AclCreation::default()
                    .with_principal(acl.principal.into())
                    .with_resource_type(acl.kind)
                    .with_resource_name(acl.name.into())
                    .with_resource_pattern_type(acl.pattern)
                    .with_operation(acl.operation)
                    .with_permission_type(acl.permission)
                    .with_host(acl.host.into())
            });
            let request = CreateAclsRequest::default()
                .with_creations(creations.collect())
                .with_unknown_tagged_fields(tags_of(stamp));
            let adding = self.client.call(Target::Any, &request, |response| {
                response.results.iter().try_for_each(|it| check(it.error_code, it.error_message.as_deref()))
            });
            self.needed("add ACLs", adding.await)?;
        }
        Ok(())
    }

    pub(crate) async fn remove_acl(&self, acl: Acl, stamp: Stamp) -> Result<()> {
        let filter = DeleteAclsFilter::default()
            .with_principal_filter(Some(acl.principal.into()))
            .with_resource_type_filter(acl.kind)
            .with_resource_name_filter(Some(acl.name.into()))
            .with_pattern_type_filter(acl.pattern)
            .with_operation(acl.operation)
            .with_permission_type(acl.permission)
            .with_host_filter(Some(acl.host.into()));
        let request = DeleteAclsRequest::default()
            .with_filters(vec![filter])
            .with_unknown_tagged_fields(tags_of(stamp));
        let removing = self.client.call(Target::Any, &request, |response| {
            response
                .filter_results
                .iter()
                .try_for_each(|it| check(it.error_code, it.error_message.as_deref()))
        });
        self.needed("remove an ACL", removing.await)
    }

    /// `None` removes the user's password of that hash.
    pub(crate) async fn set_credential(
        &self,
        user: &str,
        hash: shoal_auth::Hash,
        credential: Option<Credential>,
        stamp: Stamp,
    ) -> Result<()> {
        let question = Question::SetCredential {
            user: user.to_owned(),
            hash,
            credential,
            promotions: None,
            stamp: Some(stamp),
        };
        self.needed(&format!("copy the user {user:?}"), self.client.ask(&question).await)
    }

    pub(crate) async fn quotas(&self) -> shoal_client::Result<Vec<Quota>> {
        let request = DescribeClientQuotasRequest::default();
        let listing = self.client.call(Target::Any, &request, |response| {
            check(response.error_code, response.error_message.as_deref())?;
            let quotas = response.entries.iter().flatten().map(|entry| {
                let parts = entry.entity.iter();
                Quota {
                    entity: parts
                        .map(|it| (it.entity_type.to_string(), it.entity_name.as_deref().map(Into::into)))
                        .collect(),
                    values: entry.values.iter().map(|it| (it.key.to_string(), it.value)).collect(),
                }
            });
            Ok(quotas.collect())
        });
        listing.await
    }

    pub(crate) async fn set_quota(&self, Quota { entity, values }: Quota, stamp: Stamp) -> Result<()> {
        let parts = entity.into_iter().map(|(kind, name)| {
            EntityData::default().with_entity_type(kind.into()).with_entity_name(name.map(Into::into))
        });
        let ops =
            values.into_iter().map(|(key, value)| OpData::default().with_key(key.into()).with_value(value));
        let entry = EntryData::default().with_entity(parts.collect()).with_ops(ops.collect());
        let request = AlterClientQuotasRequest::default()
            .with_entries(vec![entry])
            .with_unknown_tagged_fields(tags_of(stamp));
        let altering = self.client.call(Target::Any, &request, |response| {
            response.entries.iter().try_for_each(|it| check(it.error_code, it.error_message.as_deref()))
        });
        self.needed("set a quota", altering.await)
    }
}
