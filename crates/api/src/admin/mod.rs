//! Changes to the cluster. Any broker takes them and passes them to the controller.

mod alter_configs;
mod alter_partition_reassignments;
mod configuring;
mod create_partitions;
mod create_topics;
mod delete_records;
mod delete_topics;
mod elect_leaders;
mod forwarded_requests;
mod gate;
mod incremental_alter_configs;
mod plans;
mod repeated_deletions;
mod unregister_broker;
mod update_features;

use std::collections::BTreeSet;

use shoal_kafka_codec::ErrorCode;
use shoal_metadata::{Admin, Refusal};

use crate::failure::Failure;

pub(crate) use forwarded_requests::ForwardedRequests;
pub(crate) use gate::{ReadIndexNeed, ReadIndexWait};
pub(crate) use plans::hold_to_plan;
pub(crate) use repeated_deletions::RepeatedDeletions;

fn rehearsed_if(validate_only: bool, admin: Admin) -> Admin {
    if validate_only { Admin::Rehearse(Box::new(admin)) } else { admin }
}

/// What a request names more than once, which Kafka refuses rather than choose between.
pub(crate) fn repeated<T: Ord + Clone>(named: impl Iterator<Item = T>) -> BTreeSet<T> {
    let mut seen = BTreeSet::new();
    named.filter(|name| !seen.insert(name.clone())).collect()
}

/// For a request that has ended its [`ReadIndexWait`] without its read index.
pub(crate) fn unconfirmed() -> Failure {
    Refusal::untried("No controller answered this broker").into()
}

fn named_twice() -> Failure {
    Failure::new(ErrorCode::InvalidRequest, "The request names this twice.")
}
