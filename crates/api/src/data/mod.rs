//! The connections' side of writing and reading records. The logs' side is `shoal-partitions`.

mod copies;
mod dealings;
mod describe_producers;
mod fetch;
mod gaps;
mod given_up;
mod kafkajs_warnings;
mod leadership;
mod list_offsets;
mod lookups;
mod offset_for_leader_epoch;
mod pace;
mod produce;
mod producer_nudges;
mod recompression;
mod rewinds;
mod shortage;
mod split_sends;
mod throttling;
pub(crate) mod timestamps;
mod unconfirmed;

pub use fetch::{Borrower, FromBorrower, ToBorrower};
pub(crate) use fetch::{CLOSING_EPOCH, FetchNotes, Fetches};
pub(crate) use gaps::Gaps;
pub(crate) use given_up::GivenUp;
pub(crate) use kafkajs_warnings::KafkajsWarnings;
pub(crate) use lookups::AskedOffsets;
pub(crate) use pace::{Pace, Trickles};
pub(crate) use produce::{Produce, Produces};
pub(crate) use producer_nudges::ProducerNudges;
pub(crate) use recompression::Recompressing;
pub use recompression::Recompression;
pub(crate) use rewinds::{Rewinds, Told};
use shoal_partitions::Isolation;
pub use shortage::ThreadTimes;
pub(crate) use split_sends::{SplitSender, SplitSends};
pub(crate) use throttling::ProduceQuota;
pub(crate) use unconfirmed::Unconfirmed;

fn isolation_of(level: i8) -> Isolation {
    if level == 1 { Isolation::ReadCommitted } else { Isolation::ReadUncommitted }
}
