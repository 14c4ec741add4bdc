//! What an admin request brings to the controller, so that it is neither obeyed too late nor for one who has lost the right.

use std::net::IpAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_base::Moment;

use crate::{Admin, Image, Operation, ResourceKind};

/// The moment of an echo, by the clock of the controller that gave it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Issued {
    pub term: u64,
    pub at: Moment,
    /// How long the request had then waited at its broker, if that was long enough for a client to give up. A broker that
    /// is cut off from the controller may not have heard of that either.
    pub held_for: Duration,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Warrant {
    /// The request had been sent before this, and its broker saw the client still waiting after it.
    pub issued: Issued,
    /// `None` is one whom no ACL binds.
    pub caller: Option<Caller>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Caller {
    pub principal: String,
    pub host: IpAddr,
}

impl Caller {
    /// The kind of resource on which it lacks the right for this request, if any. A topic that is gone needs none, and is
    /// found unknown.
    pub fn lacks_right(&self, image: &Image, admin: &Admin) -> Option<ResourceKind> {
        use Operation::*;
        let lacks = |operation, kind, name: &str| {
            (!image.access().allows(&self.principal, self.host, operation, kind, name)).then_some(kind)
        };
        let on_cluster = |operation| lacks(operation, ResourceKind::Cluster, ResourceKind::CLUSTER_NAME);
        let on_topic = |operation, id| lacks(operation, ResourceKind::Topic, &image.topic(id)?.name);
        match admin {
            Admin::CreateTopic { name, .. } => {
                on_cluster(Create).and(lacks(Create, ResourceKind::Topic, name))
            }
            Admin::DeleteTopic(topic) => on_cluster(Delete).and(on_topic(Delete, *topic)),
            Admin::AddPartitions { topic, .. } => on_topic(Alter, *topic),
            Admin::ConfigureTopic { topic, .. } | Admin::EditTopicLists { topic, .. } => {
                on_topic(AlterConfigs, *topic)
            }
            Admin::DeleteRecords { partition, .. } => on_topic(Delete, partition.topic),
            Admin::ConfigureCluster { .. } | Admin::ChangeQuotas { .. } => on_cluster(AlterConfigs),
            Admin::Rehearse(admin) => self.lacks_right(image, admin),
            _ => on_cluster(Alter),
        }
    }
}
