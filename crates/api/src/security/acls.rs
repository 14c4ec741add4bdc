//! DescribeAcls, CreateAcls and DeleteAcls.

use shoal_kafka_codec::ErrorCode;
use shoal_kafka_codec::messages::create_acls_request::AclCreation;
use shoal_kafka_codec::messages::create_acls_response::AclCreationResult;
use shoal_kafka_codec::messages::delete_acls_request::DeleteAclsFilter;
use shoal_kafka_codec::messages::delete_acls_response::{DeleteAclsFilterResult, DeleteAclsMatchingAcl};
use shoal_kafka_codec::messages::describe_acls_response::{AclDescription, DescribeAclsResource};
use shoal_kafka_codec::messages::{
    CreateAclsRequest, CreateAclsResponse, DeleteAclsRequest, DeleteAclsResponse, DescribeAclsRequest,
    DescribeAclsResponse,
};
use shoal_metadata::{Acl, AclFilter, Admin, Image, MIRROR_TAG, NameFilter, Operation, ResourceKind, Rule};

use super::unheard::Success;
use crate::Api;
use crate::admin::{ReadIndexNeed, hold_to_plan};
use crate::copying::Planned;
use crate::failure::{Failure, Outcome};
use crate::handler::{Call, Handler};

/// In any field of a filter.
const ANY: i8 = 1;
const MATCH: i8 = 2;
const LITERAL: i8 = 3;
const PREFIXED: i8 = 4;
const DENY: i8 = 2;
const ALLOW: i8 = 3;

/// Each filter is tried on every ACL, here and at the controller. A request gets this many tries, or one filter.
const MOST_TRIES: usize = 250_000;

impl Handler for DescribeAclsRequest {
    fn read_index_need(&self) -> ReadIndexNeed {
        ReadIndexNeed::Description
    }

    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        let asked = DeleteAclsFilter::default()
            .with_resource_type_filter(self.resource_type_filter)
            .with_resource_name_filter(self.resource_name_filter)
            .with_pattern_type_filter(self.pattern_type_filter)
            .with_principal_filter(self.principal_filter)
            .with_host_filter(self.host_filter)
            .with_operation(self.operation)
            .with_permission_type(self.permission_type);
        let filter = enforced(api).and(call.to.confirmed()).and_then(|()| filter(&asked));
        let found = matching(call.replicas.image(), &filter);
        let resources = found.chunk_by(|a, b| (a.kind, &a.name, a.prefixed) == (b.kind, &b.name, b.prefixed));
        let response = DescribeAclsResponse::default()
            .with_error_code(filter.code())
            .with_error_message(filter.message())
            .with_resources(resources.map(describe_resource).collect());
        api.connections.respond(call.to, &response);
    }
}

impl Handler for CreateAclsRequest {
    fn read_index_need(&self) -> ReadIndexNeed {
        ReadIndexNeed::Required
    }

    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        let planned = Planned::read(call.replicas.image(), &call.to.rights, &self.unknown_tagged_fields);
        // A mirror copies the source's ACLs as they are, also those that do nothing there.
        let is_copied = self.unknown_tagged_fields.contains_key(&MIRROR_TAG);
        let step = |asked| {
            Ok(enforced(api).and(planned.clone())?.stamp(Admin::CreateAcl(creation(asked, is_copied)?)))
        };
        let steps = self.creations.iter().map(step).collect();
        let steps = hold_to_plan(call.replicas.image(), &self.unknown_tagged_fields, steps);
        api.forwarded_requests.run(call.now, call.to, steps, move |image, mut outcomes| {
            let success = Success::despite(image, &outcomes.unheard);
            let results =
                self.creations.iter().map(|_| success.unless(&outcomes.take())).map(|(code, message)| {
                    AclCreationResult::default().with_error_code(code).with_error_message(message)
                });
            CreateAclsResponse::default().with_results(results.collect())
        });
    }
}

impl Handler for DeleteAclsRequest {
    fn read_index_need(&self) -> ReadIndexNeed {
        ReadIndexNeed::Required
    }

    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        let planned = Planned::read(call.replicas.image(), &call.to.rights, &self.unknown_tagged_fields);
        let most_filters = MOST_TRIES.div_ceil(call.replicas.image().access().acls().count().max(1));
        let filters = Vec::from_iter(self.filters.iter().enumerate().map(|(position, asked)| {
            enforced(api).and(planned.clone())?;
            if position >= most_filters {
                let advice = "The request has too many filters for this many ACLs; send the rest again.";
                return Err(Failure::new(ErrorCode::ThrottlingQuotaExceeded, advice));
            }
            filter(asked)
        }));
        let steps = filters
            .iter()
            .map(|filter| Ok(planned.clone()?.stamp(Admin::DeleteAcls(filter.clone()?))))
            .collect();
        let steps = hold_to_plan(call.replicas.image(), &self.unknown_tagged_fields, steps);
        api.forwarded_requests.run(call.now, call.to, steps, move |image, mut outcomes| {
            let success = Success::despite(image, &outcomes.unheard);
            outcomes.deleted_acls.sort();
            let results = filters.into_iter().map(|filter| {
                let outcome = outcomes.take().and(filter);
                // As in Kafka, an ACL is listed under each filter that matches it.
                let acls = outcome
                    .iter()
                    .flat_map(|filter| outcomes.deleted_acls.iter().filter(|acl| filter.matches(acl)));
                let (code, message) = success.unless(&outcome);
                DeleteAclsFilterResult::default()
                    .with_error_code(code)
                    .with_error_message(message)
                    .with_matching_acls(acls.cloned().map(deleted).collect())
            });
            DeleteAclsResponse::default().with_filter_results(results.collect())
        });
    }
}

/// An ACL or a password that nothing enforces would only give false comfort, and keep this broker from starting again.
pub(super) fn enforced(api: &Api) -> Result<(), Failure> {
    let message = "This broker does not know who its clients are: start it with --sasl or --tls-client-ca.";
    api.logins.policy.authenticates().then_some(()).ok_or(Failure::new(ErrorCode::SecurityDisabled, message))
}

fn creation(asked: &AclCreation, is_copied: bool) -> Result<Acl, Failure> {
    let acl = Acl {
        kind: known(ResourceKind::numbered(asked.resource_type))?,
        name: asked.resource_name.to_string(),
        prefixed: known(is_prefixed(asked.resource_pattern_type))?,
        principal: asked.principal.to_string(),
        rule: Rule {
            host: asked.host.to_string(),
            operation: known(Operation::numbered(asked.operation))?,
            allow: known(is_allow(asked.permission_type))?,
        },
    };
    let flaw = acl.flaw().or(acl.void_denial().filter(|_| !is_copied));
    flaw.map_or(Ok(acl), |flaw| Err(Failure::new(ErrorCode::InvalidRequest, flaw)))
}

fn filter(asked: &DeleteAclsFilter) -> Result<AclFilter, Failure> {
    fn field<T>(number: i8, read: fn(i8) -> Option<T>) -> Result<Option<T>, Failure> {
        (number != ANY).then(|| known(read(number))).transpose()
    }
    Ok(AclFilter {
        kind: field(asked.resource_type_filter, ResourceKind::numbered)?,
        name: asked.resource_name_filter.as_deref().map(Into::into),
        name_filter: match asked.pattern_type_filter {
            MATCH => NameFilter::Bearing,
            other => NameFilter::Written { prefixed: field(other, is_prefixed)? },
        },
        principal: asked.principal_filter.as_deref().map(Into::into),
        host: asked.host_filter.as_deref().map(Into::into),
        operation: field(asked.operation, Operation::numbered)?,
        allow: field(asked.permission_type, is_allow)?,
    })
}

fn known<T>(meaning: Option<T>) -> Result<T, Failure> {
    let message = "The resource type, pattern type, operation or permission means nothing here.";
    meaning.ok_or(Failure::new(ErrorCode::InvalidRequest, message))
}

fn is_prefixed(pattern: i8) -> Option<bool> {
    matches!(pattern, LITERAL | PREFIXED).then_some(pattern == PREFIXED)
}

fn is_allow(permission: i8) -> Option<bool> {
    matches!(permission, DENY | ALLOW).then_some(permission == ALLOW)
}

/// In the order of their resources.
fn matching(image: &Image, filter: &Result<AclFilter, Failure>) -> Vec<Acl> {
    let found = filter.iter().flat_map(|filter| image.access().acls().filter(|acl| filter.matches(acl)));
    let mut found = Vec::from_iter(found);
    found.sort();
    found
}

fn describe_resource(acls: &[Acl]) -> DescribeAclsResource {
    let entries = acls.iter().map(|Acl { principal, rule, .. }| {
        AclDescription::default()
            .with_principal(principal.clone().into())
            .with_host(rule.host.clone().into())
            .with_operation(rule.operation as i8)
            .with_permission_type(if rule.allow { ALLOW } else { DENY })
    });
    DescribeAclsResource::default()
        .with_resource_type(acls[0].kind as i8)
        .with_resource_name(acls[0].name.clone().into())
        .with_pattern_type(if acls[0].prefixed { PREFIXED } else { LITERAL })
        .with_acls(entries.collect())
}

fn deleted(Acl { kind, name, prefixed, principal, rule }: Acl) -> DeleteAclsMatchingAcl {
    DeleteAclsMatchingAcl::default()
        .with_error_message(None)
        .with_resource_type(kind as i8)
        .with_resource_name(name.into())
        .with_pattern_type(if prefixed { PREFIXED } else { LITERAL })
        .with_principal(principal.into())
        .with_host(rule.host.into())
        .with_operation(rule.operation as i8)
        .with_permission_type(if rule.allow { ALLOW } else { DENY })
}
