//! `shoal acl`: what each user may do. Something must allow a request, and nothing deny it.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{self, Display};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::create_acls_request::AclCreation;
use kafka_protocol::messages::delete_acls_request::DeleteAclsFilter;
use kafka_protocol::messages::describe_acls_response::DescribeAclsResource;
use kafka_protocol::messages::{CreateAclsRequest, DeleteAclsRequest, DescribeAclsRequest};
use serde::{Deserialize, Serialize};
use shoal_client::{Client, Error, Tags, Target, check};
use shoal_metadata::words::count;
use shoal_metadata::{Acl, Operation, ResourceKind, Rule};

use super::unheard::Unheard;
use crate::print::{self, Table};

// Kafka's numbers.
const ANY: i8 = 1;
const DENY: i8 = 2;
const ALLOW: i8 = 3;
const LITERAL: i8 = 3;
const PREFIXED: i8 = 4;

pub const EXAMPLES: &str = "\
A producer: shoal acl allow billing write --topic invoices
A consumer: shoal acl allow audit read --topic 'invoices*' --group audit
One with transactions: shoal acl allow billing write --topic invoices --transactional-id 'billing*'
An onlooker: shoal acl allow oncall describe --cluster --topic '*' --group '*'";

pub type Args = super::Family<Action>;

#[derive(clap::Subcommand)]
pub enum Action {
    /// Show the ACLs of one user, or of all (the default)
    List {
        #[arg(value_name = "USER")]
        who: Option<String>,
    },
    /// Let a user do something
    Allow(Grant),
    /// Forbid it, whatever else allows it
    Deny(Grant),
    /// Take back an `allow` or a `deny`
    Remove {
        #[command(flatten)]
        grant: Grant,
        /// Which of the two, if both are written just so
        #[arg(long)]
        only: Option<Permission>,
    },
}

#[derive(Clone, Copy, ValueEnum)]
pub enum Permission {
    Allow = ALLOW as isize,
    Deny = DENY as isize,
}

#[derive(clap::Args)]
pub struct Grant {
    /// A name, a certificate's subject, or * for everyone
    #[arg(value_name = "USER")]
    who: String,
    #[arg(value_delimiter = ',', num_args = 1, required = true, action = clap::ArgAction::Set)]
    operations: Vec<Deed>,
    #[command(flatten)]
    resources: Resources,
    /// Only from this IP address
    #[arg(long, default_value = "*")]
    host: String,
}

#[derive(clap::Args)]
#[group(required = true)]
struct Resources {
    /// A name, a prefix followed by *, or *
    #[arg(long)]
    topic: Vec<String>,
    /// A name, a prefix followed by *, or *
    #[arg(long)]
    group: Vec<String>,
    /// A name, a prefix followed by *, or *
    #[arg(long, value_name = "ID")]
    transactional_id: Vec<String>,
    /// The cluster itself: its status, settings, users and ACLs
    #[arg(long)]
    cluster: bool,
}

#[derive(Clone, Copy, ValueEnum)]
enum Deed {
    All = Operation::All as isize,
    Read = Operation::Read as isize,
    Write = Operation::Write as isize,
    Create = Operation::Create as isize,
    Delete = Operation::Delete as isize,
    Alter = Operation::Alter as isize,
    Describe = Operation::Describe as isize,
    DescribeConfigs = Operation::DescribeConfigs as isize,
    AlterConfigs = Operation::AlterConfigs as isize,
}

#[derive(Serialize, PartialEq, Eq, PartialOrd, Ord)]
struct Entry {
    user: String,
    kind: String,
    name: String,
    operation: String,
    allowed: bool,
    host: String,
    /// A name may end in a star without being a prefix.
    prefixed: bool,
}

/// One ACL, as a file declares it.
#[derive(Clone, Serialize, Deserialize, PartialEq, Eq, PartialOrd, Ord)]
#[serde(try_from = "Written", into = "Written")]
pub struct Binding {
    principal: String,
    pub allowed: bool,
    operation: String,
    kind: String,
    name: String,
    prefixed: bool,
    host: String,
}

/// A [`Binding`] as it is written.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Written {
    principal: String,
    allowed: bool,
    operation: String,
    kind: String,
    name: String,
    prefixed: Option<bool>,
    #[serde(default = "any_host")]
    host: String,
}

/// The flags take such a name for a prefix, and Kafka takes it as it stands.
fn looks_like_a_prefix(name: &str) -> bool {
    name.len() > 1 && name.ends_with('*')
}

impl From<Binding> for Written {
    fn from(Binding { principal, allowed, operation, kind, name, prefixed, host }: Binding) -> Self {
        let prefixed = (prefixed || looks_like_a_prefix(&name)).then_some(prefixed);
        Self { principal, allowed, operation, kind, name, prefixed, host }
    }
}

impl TryFrom<Written> for Binding {
    type Error = String;

    fn try_from(
        Written { principal, allowed, operation, kind, name, prefixed, host }: Written,
    ) -> Result<Self, String> {
        if prefixed.is_none() && looks_like_a_prefix(&name) {
            let prefix = &name[..name.len() - 1];
            return Err(format!(
                "write a prefix as name = \"{prefix}\", prefixed = true; or add prefixed = false if the star is part of the name"
            ));
        }
        Ok(Self { principal, allowed, operation, kind, name, prefixed: prefixed == Some(true), host })
    }
}

impl From<Acl> for Binding {
    fn from(Acl { kind, name, prefixed, principal, rule: Rule { host, operation, allow } }: Acl) -> Self {
        let (operation, kind) = (as_typed(Some(operation)), as_typed(Some(kind)));
        Self { principal, allowed: allow, operation, kind, name, prefixed, host }
    }
}

fn any_host() -> String {
    "*".to_owned()
}

pub fn run(Args { action, format, connect }: Args) -> Result<()> {
    connect.run(async |client| match action.unwrap_or(Action::List { who: None }) {
        Action::List { who } => format.show(&list(&client, who).await?, |entries| {
            let mut table = Table::new(&["user", "may", "operation", "on", "name", "from"]);
            for Entry { user, kind, name, operation, allowed, host, prefixed } in entries {
                let is_misleading = !prefixed && looks_like_a_prefix(name);
                let name = &if is_misleading { format!("{name} (literal)") } else { name.clone() };
                table.row(&[user, &if *allowed { "yes" } else { "NO" }, operation, kind, name, host]);
            }
            table.or("There are no such ACLs. Add one with `shoal acl allow`.")
        }),
        Action::Allow(grant) => format.done(add(&client, grant.acls(ALLOW), Tags::new()).await?),
        Action::Deny(grant) => format.done(add(&client, grant.acls(DENY), Tags::new()).await?),
        Action::Remove { grant, only } => {
            let permission = match only {
                Some(permission) => permission as i8,
                None => only_permission(&client, grant.acls(ANY)).await?,
            };
            format.done(remove(&client, grant.acls(permission), Tags::new()).await?)
        }
    })
}

impl Grant {
    fn acls(&self, permission: i8) -> Vec<AclCreation> {
        let Resources { topic, group, transactional_id, cluster } = &self.resources;
        let topics = topic.iter().map(|name| (ResourceKind::Topic, name.as_str()));
        let groups = group.iter().map(|name| (ResourceKind::Group, name.as_str()));
        let cluster = cluster.then_some((ResourceKind::Cluster, ResourceKind::CLUSTER_NAME));
        let ids = transactional_id.iter().map(|name| (ResourceKind::TransactionalId, name.as_str()));
        let acls = topics.chain(groups).chain(ids).chain(cluster).flat_map(|(kind, name)| {
            let prefix = name.strip_suffix('*').filter(|prefix| !prefix.is_empty());
            self.operations.iter().map(move |&operation| {
                AclCreation::default()
                    .with_principal(principal(&self.who).into())
                    .with_host(self.host.clone().into())
                    .with_operation(operation as i8)
                    .with_permission_type(permission)
                    .with_resource_type(kind as i8)
                    .with_resource_name(prefix.unwrap_or(name).to_owned().into())
                    .with_resource_pattern_type(if prefix.is_some() { PREFIXED } else { LITERAL })
            })
        });
        acls.collect()
    }
}

fn principal(user: &str) -> String {
    format!("User:{}", user.strip_prefix("User:").unwrap_or(user))
}

pub async fn add(client: &Client, acls: Vec<AclCreation>, tags: Tags) -> Result<String> {
    let request = CreateAclsRequest::default().with_creations(acls).with_unknown_tagged_fields(tags);
    let unheard = Unheard::default();
    let adding = client.change_at_most_once(Target::Any, &request, |response| {
        response.results.iter().try_for_each(|it| unheard.check(it.error_code, it.error_message.as_deref()))
    });
    adding.await?;
    unheard.tell()?;
    Ok(format!("Added {}.", count(request.creations.len(), "ACL")))
}

/// Whoever takes an allow back must not lose a deny with it unawares, nor the other way round.
async fn only_permission(client: &Client, acls: Vec<AclCreation>) -> Result<i8> {
    let mut found = BTreeSet::new();
    for acl in acls {
        let request = DescribeAclsRequest::default()
            .with_principal_filter(Some(acl.principal))
            .with_host_filter(Some(acl.host))
            .with_operation(acl.operation)
            .with_permission_type(acl.permission_type)
            .with_resource_type_filter(acl.resource_type)
            .with_resource_name_filter(Some(acl.resource_name))
            .with_pattern_type_filter(acl.resource_pattern_type);
        let resources = describe(client, &request).await?;
        found.extend(resources.iter().flat_map(|it| &it.acls).map(|it| it.permission_type));
    }
    ensure!(found.len() < 2, "both an allow and a deny are written so; add --only allow, or --only deny");
    Ok(found.pop_first().unwrap_or(ALLOW))
}

async fn describe(client: &Client, request: &DescribeAclsRequest) -> Result<Vec<DescribeAclsResource>> {
    let listing = client.call(Target::Any, request, |it| {
        check(it.error_code, it.error_message.as_deref()).map(|()| it.resources)
    });
    Ok(listing.await?)
}

pub async fn remove(client: &Client, acls: Vec<AclCreation>, tags: Tags) -> Result<String> {
    let filters = acls.into_iter().map(|acl| {
        DeleteAclsFilter::default()
            .with_principal_filter(Some(acl.principal))
            .with_host_filter(Some(acl.host))
            .with_operation(acl.operation)
            .with_permission_type(acl.permission_type)
            .with_resource_type_filter(acl.resource_type)
            .with_resource_name_filter(Some(acl.resource_name))
            .with_pattern_type_filter(acl.resource_pattern_type)
    });
    let request =
        DeleteAclsRequest::default().with_filters(filters.collect()).with_unknown_tagged_fields(tags);
    let unheard = Unheard::default();
    let removing = client.change_at_most_once(Target::Any, &request, |response| {
        let results = response.filter_results.iter();
        let removed = results.map(|it| {
            unheard.check(it.error_code, it.error_message.as_deref()).map(|()| it.matching_acls.len())
        });
        match removed.sum::<shoal_client::Result<usize>>()? {
            0 => Err(Error::Refused {
                code: ResponseError::ResourceNotFound,
                message: Some("there is no ACL written just so; see `shoal acl list`".into()),
            }),
            removed => Ok(removed),
        }
    });
    let removed = removing.await?;
    unheard.tell()?;
    Ok(format!("Removed {}.", count(removed, "ACL")))
}

async fn list(client: &Client, user: Option<String>) -> Result<Vec<Entry>> {
    let entries = bindings_of(client, user).await?.into_iter().map(|it| Entry {
        user: it.principal.strip_prefix("User:").unwrap_or(&it.principal).to_owned(),
        kind: it.kind,
        name: it.name + if it.prefixed { "*" } else { "" },
        operation: it.operation,
        allowed: it.allowed,
        host: it.host,
        prefixed: it.prefixed,
    });
    let mut entries = Vec::from_iter(entries);
    entries.sort();
    Ok(entries)
}

async fn bindings_of(client: &Client, user: Option<String>) -> Result<BTreeSet<Binding>> {
    let request = DescribeAclsRequest::default()
        .with_principal_filter(user.map(|user| principal(&user).into()))
        .with_host_filter(None)
        .with_operation(ANY)
        .with_permission_type(ANY)
        .with_resource_type_filter(ANY)
        .with_resource_name_filter(None)
        .with_pattern_type_filter(ANY);
    let mut bindings = BTreeSet::new();
    for resource in describe(client, &request).await? {
        bindings.extend(resource.acls.iter().map(|acl| Binding {
            principal: acl.principal.to_string(),
            kind: as_typed(ResourceKind::numbered(resource.resource_type)),
            name: resource.resource_name.to_string(),
            prefixed: resource.pattern_type == PREFIXED,
            operation: as_typed(Operation::numbered(acl.operation)),
            allowed: acl.permission_type == ALLOW,
            host: acl.host.to_string(),
        }));
    }
    Ok(bindings)
}

impl Binding {
    pub fn to_acl(&self) -> Result<Acl> {
        let operation = variant_of(&self.operation, Operation::numbered)?;
        Ok(Acl {
            kind: variant_of(&self.kind, ResourceKind::numbered)?,
            name: self.name.clone(),
            prefixed: self.prefixed,
            principal: self.principal.clone(),
            rule: Rule { host: self.host.clone(), operation, allow: self.allowed },
        })
    }

    pub fn to_wire(&self) -> Result<AclCreation> {
        let Acl { kind, name, prefixed, principal, rule } = self.to_acl()?;
        Ok(AclCreation::default()
            .with_principal(principal.into())
            .with_host(rule.host.into())
            .with_operation(rule.operation as i8)
            .with_permission_type(if rule.allow { ALLOW } else { DENY })
            .with_resource_type(kind as i8)
            .with_resource_name(name.into())
            .with_resource_pattern_type(if prefixed { PREFIXED } else { LITERAL }))
    }
}

impl Display for Binding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { principal, kind, name, operation, host, .. } = self;
        let (may, prefix) =
            (if self.allowed { "may" } else { "may not" }, if self.prefixed { " prefix" } else { "" });
        write!(f, "{principal} {may} {operation} {kind}{prefix} {name} from {host}")
    }
}

/// The reverse of [`as_typed`].
fn variant_of<T: Copy + fmt::Debug>(typed: &str, numbered: fn(i8) -> Option<T>) -> Result<T> {
    let known = BTreeMap::from_iter((0..i8::MAX).filter_map(numbered).map(|it| (as_typed(Some(it)), it)));
    known.get(typed).copied().with_context(|| format!("{typed} is none of {}", print::list(known.keys())))
}

/// `DescribeConfigs` as `describe-configs`.
fn as_typed(variant: Option<impl fmt::Debug>) -> String {
    variant.map_or("unknown".to_owned(), |variant| heck::AsKebabCase(format!("{variant:?}")).to_string())
}
