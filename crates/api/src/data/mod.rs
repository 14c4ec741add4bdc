//! Writing and reading records, on the partitions that this broker leads.

mod congestion;
mod copies;
mod describe_producers;
mod fetch;
mod gaps;
mod given_up;
mod kafkajs_warnings;
mod leadership;
mod list_offsets;
mod offset_for_leader_epoch;
mod pace;
mod produce;
mod recompression;
mod search_time;
mod split_sends;
mod throttling;
mod timestamps;
mod transactions;

pub(crate) use fetch::Fetches;
pub use gaps::GAP_MESSAGE;
pub(crate) use gaps::Gaps;
pub(crate) use given_up::GivenUp;
pub(crate) use kafkajs_warnings::KafkajsWarnings;
pub(crate) use list_offsets::Lookups;
pub(crate) use pace::Pace;
pub(crate) use produce::{Produce, Produces};
pub(crate) use recompression::Recompressing;
pub use recompression::Recompression;
use shoal_replication::Isolation;
pub(crate) use split_sends::SplitSends;
pub(crate) use throttling::ProduceQuota;
pub(crate) use transactions::{Owed, Participant, coordinator_of};

fn isolation_of(level: i8) -> Isolation {
    if level == 1 { Isolation::ReadCommitted } else { Isolation::ReadUncommitted }
}
