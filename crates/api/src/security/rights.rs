//! What a caller may do. Nothing is cached, so a change to the ACLs holds from the next request on.

use std::net::IpAddr;
use std::sync::Arc;

use shoal_base::{Account, PartitionId};
use shoal_kafka_codec::ErrorCode;
use shoal_metadata::{Caller, Image, Operation, ResourceKind, Topic};

use super::Policy;
use super::audit::{self, Denials};
use crate::topics::{self, TopicKey};

/// `None` on a broker that knows nobody, where every check is one branch.
#[derive(Clone)]
pub(crate) struct Rights(Option<Arc<Known>>);

struct Known {
    caller: Caller,
    is_super_user: bool,
    has_stored_password: bool,
    denials: Arc<Denials>,
}

impl Rights {
    pub const UNBOUND: Self = Self(None);

    pub(super) fn new(
        policy: &Policy,
        denials: &Arc<Denials>,
        name: &str,
        host: IpAddr,
        has_stored_password: bool,
    ) -> Self {
        let principal = format!("User:{name}");
        let is_super_user = policy.super_users.contains(&principal);
        Self(Some(Arc::new(Known {
            caller: Caller { principal, host },
            is_super_user,
            has_stored_password,
            denials: denials.clone(),
        })))
    }

    fn bound(&self) -> Option<&Caller> {
        self.0.as_deref().filter(|it| !it.is_super_user).map(|it| &it.caller)
    }

    /// Whether a change of the metadata could take them away, so that they hold only under the [`Lease`](super::Lease).
    pub fn are_leased(&self) -> bool {
        self.0.as_ref().is_some_and(|it| !it.is_super_user || it.has_stored_password)
    }

    pub fn are_audited(&self) -> bool {
        self.0.is_some()
    }

    /// Says in the audit log what the caller does.
    pub fn audit(&self, what: impl FnOnce() -> String) {
        if let Some(known) = &self.0 {
            audit::note(&known.caller, what());
        }
    }

    /// For the controller and for groups, which check by themselves.
    pub fn caller(&self) -> Option<Caller> {
        self.bound().cloned()
    }

    pub fn account(&self) -> Account {
        self.bound().map_or(Account::UNBOUND, |bound| Account::of(&bound.principal))
    }

    pub fn is_unbound(&self) -> bool {
        self.bound().is_none()
    }

    /// Whether it is bound by ACLs, and none of them is about it.
    pub fn are_none(&self, image: &Image) -> bool {
        self.bound().is_some_and(|bound| !image.access().mentions(&bound.principal))
    }

    pub fn on_cluster(&self, image: &Image, operation: Operation) -> Result<(), ErrorCode> {
        let allowed = self.demand(image, operation, ResourceKind::Cluster, ResourceKind::CLUSTER_NAME);
        allowed.ok_or(ErrorCode::ClusterAuthorizationFailed)
    }

    pub fn on_topic(&self, image: &Image, operation: Operation, name: &str) -> Result<(), ErrorCode> {
        self.demand(image, operation, ResourceKind::Topic, name).ok_or(ErrorCode::TopicAuthorizationFailed)
    }

    pub fn on_group(&self, image: &Image, operation: Operation, name: &str) -> Result<(), ErrorCode> {
        self.demand(image, operation, ResourceKind::Group, name).ok_or(ErrorCode::GroupAuthorizationFailed)
    }

    pub fn on_transactional_id(
        &self,
        image: &Image,
        operation: Operation,
        name: &str,
    ) -> Result<(), ErrorCode> {
        let allowed = self.demand(image, operation, ResourceKind::TransactionalId, name);
        allowed.ok_or(ErrorCode::TransactionalIdAuthorizationFailed)
    }

    /// For an operation that the cluster's ACLs can allow for all topics.
    pub fn on_cluster_or_topic(
        &self,
        image: &Image,
        operation: Operation,
        name: &str,
    ) -> Result<(), ErrorCode> {
        match self.may(image, operation, ResourceKind::Cluster, ResourceKind::CLUSTER_NAME) {
            true => Ok(()),
            false => self.on_topic(image, operation, name),
        }
    }

    fn demand(&self, image: &Image, operation: Operation, kind: ResourceKind, name: &str) -> Option<()> {
        let Some(denied) = self.0.as_deref().filter(|_| !self.may(image, operation, kind, name)) else {
            return Some(());
        };
        denied.denials.note(&denied.caller, operation, kind, name);
        None
    }

    /// An id that names no topic passes, to be found unknown.
    pub fn on_topic_key(&self, image: &Image, operation: Operation, key: &TopicKey) -> Result<(), ErrorCode> {
        match key {
            _ if self.is_unbound() => Ok(()),
            TopicKey::Name(name) => self.on_topic(image, operation, name),
            TopicKey::Id(_) => {
                key.find(image).map_or(Ok(()), |topic| self.on_topic(image, operation, &topic.name))
            }
        }
    }

    /// Rights come first, so that one without them does not learn which topics exist.
    pub fn topic<'a>(
        &self,
        image: &'a Image,
        operation: Operation,
        name: &str,
    ) -> Result<&'a Topic, ErrorCode> {
        self.on_topic(image, operation, name).and_then(|()| topics::named(image, name))
    }

    pub fn sees(&self, image: &Image, topic: &Topic) -> bool {
        self.may(image, Operation::Describe, ResourceKind::Topic, &topic.name)
    }

    pub fn partition(
        &self,
        image: &Image,
        operation: Operation,
        topic: &str,
        index: i32,
    ) -> Result<PartitionId, ErrorCode> {
        topics::partition_of(self.topic(image, operation, topic)?, index)
    }

    pub fn to_create(&self, image: &Image, name: &str) -> Result<(), ErrorCode> {
        self.on_cluster_or_topic(image, Operation::Create, name)
    }

    pub fn writes_somewhere(&self, image: &Image) -> bool {
        self.bound().is_none_or(|Caller { principal, host }| {
            image.access().allows_some(principal, *host, Operation::Write, ResourceKind::Topic)
        })
    }

    /// As responses tell them: one bit for each operation.
    pub fn operations(&self, image: &Image, kind: ResourceKind, name: &str) -> i32 {
        use Operation::*;
        let meaningful: &[Operation] = match kind {
            ResourceKind::Topic => {
                &[Read, Write, Create, Delete, Alter, Describe, DescribeConfigs, AlterConfigs]
            }
            ResourceKind::Group => &[Read, Delete, Describe, DescribeConfigs, AlterConfigs],
            _ => &[Create, Alter, Describe, ClusterAction, DescribeConfigs, AlterConfigs, IdempotentWrite],
        };
        let allowed = meaningful.iter().filter(|&&operation| self.may(image, operation, kind, name));
        allowed.map(|&operation| 1 << operation as i32).sum()
    }

    /// None are told to one who may not describe the cluster.
    pub fn cluster_operations(&self, image: &Image) -> i32 {
        let all = |()| self.operations(image, ResourceKind::Cluster, ResourceKind::CLUSTER_NAME);
        self.on_cluster(image, Operation::Describe).map_or(0, all)
    }

    /// For what only decides how much is shown, and so is no denial.
    pub fn may(&self, image: &Image, operation: Operation, kind: ResourceKind, name: &str) -> bool {
        self.bound().is_none_or(|it| it.may(image, operation, kind, name))
    }
}
