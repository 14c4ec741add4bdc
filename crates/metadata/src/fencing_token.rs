//! What an admin request brings to the controller, so that it is neither obeyed too late nor for one who has lost the right.

use std::net::IpAddr;

use serde::{Deserialize, Serialize};
use shoal_base::Moment;

use crate::{Admin, Author, Image, Operation, ResourceKind};

/// The moment of a read index, by the clock of the controller that gave it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Issued {
    pub term: u64,
    pub at: Moment,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FencingToken {
    /// The request had been sent before this.
    pub issued: Issued,
    pub author: Author,
    /// Its client was still on this connection after the decisions up to this index had been made.
    pub present_at: u64,
    /// `None` is one whom no ACL binds.
    pub caller: Option<Caller>,
}

/// A request that was not carried out, because it would undo what another connection has decided. See [`Fences`](crate::Fences).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fenced {
    pub admin: Admin,
    /// Of the latest such decision.
    pub index: u64,
    /// If it would destroy data or grant a right, the latest that is at stake. For a deletion, or a change of configs, that may also be
    /// where another connection has deleted a topic of that name. Otherwise zero.
    #[serde(rename = "namesake_deleted_at")]
    pub grave_index: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Caller {
    pub principal: String,
    pub host: IpAddr,
}

impl Caller {
    pub fn may(&self, image: &Image, operation: Operation, kind: ResourceKind, name: &str) -> bool {
        image.access().allows(&self.principal, self.host, operation, kind, name)
    }

    /// The kind of resource on which it lacks the right for this request, if any. A topic that is gone needs none, and is
    /// found unknown.
    pub fn lacks_right(&self, image: &Image, admin: &Admin) -> Option<ResourceKind> {
        use Operation::*;
        let lacks = |operation, kind, name: &str| (!self.may(image, operation, kind, name)).then_some(kind);
        let on_cluster = |operation| lacks(operation, ResourceKind::Cluster, ResourceKind::CLUSTER_NAME);
        let on_topic = |operation, id| lacks(operation, ResourceKind::Topic, &image.topic(id)?.name);
        match admin {
            Admin::Stamped(_, admin) | Admin::Warranted(_, admin) => {
                on_cluster(Alter).or_else(|| self.lacks_right(image, admin))
            }
            Admin::CreateTopic { name, .. } => {
                on_cluster(Create).and(lacks(Create, ResourceKind::Topic, name))
            }
            Admin::DeleteTopic(topic) => on_cluster(Delete).and(on_topic(Delete, *topic)),
            Admin::AddPartitions { topic, .. } => on_topic(Alter, *topic),
            Admin::ConfigureTopic { topic, .. } | Admin::EditTopicLists { topic, .. } => {
                on_topic(AlterConfigs, *topic)
            }
            Admin::ConfigureGroup { group, .. } => lacks(AlterConfigs, ResourceKind::Group, group),
            Admin::DeleteRecords { partition, .. } => on_topic(Delete, partition.topic),
            Admin::ConfigureCluster { .. } | Admin::ChangeQuotas { .. } => on_cluster(AlterConfigs),
            Admin::Rehearse(admin) | Admin::Planned(_, admin) => self.lacks_right(image, admin),
            _ => on_cluster(Alter),
        }
    }
}
