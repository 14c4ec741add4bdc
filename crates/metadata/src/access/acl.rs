//! One entry of the access control lists, and the filters that find them. The numbers are Kafka's.

use std::net::IpAddr;

use serde::{Deserialize, Serialize};

use crate::Topic;

/// As a literal name, every name. As a host, every host.
pub(super) const ANY: &str = "*";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ResourceKind {
    Topic = 2,
    Group,
    Cluster,
    TransactionalId,
    // Nothing asks about these two, but tools make ACLs for them along with the others.
    DelegationToken,
    User,
}

impl ResourceKind {
    /// The one name that a cluster has.
    pub const CLUSTER_NAME: &str = "kafka-cluster";

    pub fn numbered(number: i8) -> Option<Self> {
        use ResourceKind::*;
        [Topic, Group, Cluster, TransactionalId, DelegationToken, User]
            .into_iter()
            .find(|&it| it as i8 == number)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Operation {
    All = 2,
    Read,
    Write,
    Create,
    Delete,
    Alter,
    Describe,
    ClusterAction,
    DescribeConfigs,
    AlterConfigs,
    IdempotentWrite,
    CreateTokens,
    DescribeTokens,
    TwoPhaseCommit,
}

impl Operation {
    pub fn numbered(number: i8) -> Option<Self> {
        use Operation::*;
        let usual = [All, Read, Write, Create, Delete, Alter, Describe, ClusterAction, DescribeConfigs];
        let rare = [AlterConfigs, IdempotentWrite, CreateTokens, DescribeTokens, TwoPhaseCommit];
        usual.into_iter().chain(rare).find(|&it| it as i8 == number)
    }

    /// Whoever may use or change a thing may also look at it.
    fn implies(self, other: Self) -> bool {
        use Operation::*;
        matches!((self, other), (Read | Write | Delete | Alter, Describe) | (AlterConfigs, DescribeConfigs))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Acl {
    pub kind: ResourceKind,
    pub name: String,
    /// It is about every name that starts with `name`.
    pub prefixed: bool,
    /// Such as `User:billing`.
    pub principal: String,
    pub rule: Rule,
}

impl Acl {
    /// Why it is no ACL. Each of these would never match, which for a denial is a hole.
    pub fn flaw(&self) -> Option<&'static str> {
        Some(match self.kind {
            _ if self.name.is_empty() => "An ACL needs a resource name.",
            ResourceKind::Cluster if self.name != ResourceKind::CLUSTER_NAME => {
                "The cluster is called kafka-cluster."
            }
            _ if self.principal.strip_prefix("User:").is_none_or(str::is_empty) => {
                "Write a principal as User:NAME."
            }
            _ if !Rule::is_host(&self.rule.host) => "A host is one IP address, or *.",
            _ => return None,
        })
    }

    /// Why it denies nothing, though Kafka would take it.
    pub fn void_denial(&self) -> Option<&'static str> {
        let can_match = match self.prefixed {
            true => Topic::is_legal_name(&self.name) || matches!(&*self.name, "." | ".."),
            false => Topic::is_legal_name(&self.name) || self.name == ANY,
        };
        (self.kind == ResourceKind::Topic && !self.rule.allow && !can_match).then_some(
            "No topic can have that name, so nothing would be denied. Write a prefix as a prefixed pattern, with no star.",
        )
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Rule {
    /// An IP address as it was written, or `*`.
    pub host: String,
    pub operation: Operation,
    pub allow: bool,
}

impl Rule {
    pub fn is_host(text: &str) -> bool {
        text == ANY || text.parse::<IpAddr>().is_ok()
    }

    pub(super) fn covers(&self, host: IpAddr, operation: Operation) -> bool {
        let same = |own: IpAddr| own.to_canonical() == host.to_canonical();
        self.is_about(operation) && (self.host == ANY || self.host.parse().is_ok_and(same))
    }

    pub(super) fn is_about(&self, operation: Operation) -> bool {
        let named = self.operation == operation || self.operation == Operation::All;
        named || self.allow && self.operation.implies(operation)
    }
}

/// A field that is `None` matches anything.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AclFilter {
    pub kind: Option<ResourceKind>,
    pub name: Option<String>,
    pub name_filter: NameFilter,
    pub principal: Option<String>,
    pub host: Option<String>,
    pub operation: Option<Operation>,
    pub allow: Option<bool>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NameFilter {
    /// Those written with this name, prefixed or not.
    Written { prefixed: Option<bool> },
    /// All that bear on a resource of this name.
    Bearing,
}

impl AclFilter {
    pub fn matches(&self, acl: &Acl) -> bool {
        fn fits<T: PartialEq>(wanted: &Option<T>, actual: &T) -> bool {
            wanted.as_ref().is_none_or(|wanted| wanted == actual)
        }
        let named = match (self.name_filter, &self.name) {
            (NameFilter::Written { prefixed }, name) => {
                fits(&prefixed, &acl.prefixed) && fits(name, &acl.name)
            }
            (NameFilter::Bearing, None) => true,
            (NameFilter::Bearing, Some(name)) if acl.prefixed => name.starts_with(&acl.name),
            (NameFilter::Bearing, Some(name)) => acl.name == *name || acl.name == ANY,
        };
        named
            && fits(&self.kind, &acl.kind)
            && fits(&self.principal, &acl.principal)
            && fits(&self.host, &acl.rule.host)
            && fits(&self.operation, &acl.rule.operation)
            && fits(&self.allow, &acl.rule.allow)
    }
}
