//! The words that every part of Shoal shares: identities, time, and record batches.

mod batch;
mod batches;
mod cluster_time;
mod copy_on_write;
mod encoding;
pub mod failover;
mod frame;
mod guessers;
mod health;
mod hold_down;
mod ids;
mod lanes;
pub mod marks;
mod prefetch;
mod producer_id;
mod recent;
mod retention;
mod round_trip;
mod sharers;
mod shares;
mod skip;
mod stall;
mod strangers;
pub mod thresholds;
mod time;
mod token_bucket;
mod transaction_message;
mod tunnel;
mod verdict;
mod version;

pub use batch::{Batch, BatchError, BatchHeader, NewBatch, Sequence};
pub use batches::{Batches, Packer};
pub use cluster_time::{ClusterTime, Date, Timekeeper};
pub use copy_on_write::CopyOnWrite;
pub use encoding::{Undecodable, decode, decode_next, encode, encode_onto, or_default};
pub use frame::Frame;
pub use guessers::Guessers;
pub use health::{HealthReport, Lag, LatePeer, Lateness, PeerHealth, long_pause};
pub use hold_down::HoldDown;
pub use ids::{BrokerId, ClusterId, DiskId, Incarnation, LeaderEpoch, Offset, PartitionId, Sender, TopicId};
pub use lanes::{Decider, Lane};
pub use prefetch::{prefetch, prefetch_room, prefetch_value};
pub use producer_id::ProducerOwner;
pub use recent::Recent;
pub use retention::Retention;
pub use round_trip::RoundTrip;
pub use sharers::Sharers;
pub use shares::{Account, Shares};
pub use skip::Skip;
pub use stall::{JobTimer, Stall, Work};
pub use strangers::{Network, Strangers};
pub use thresholds::Threshold;
pub use time::{Moment, Now, earliest};
pub use token_bucket::TokenBucket;
pub use transaction_message::{
    About, FoundMarker, Marker, OpenPart, ProducerEpoch, Query, Ruling, TRANSACTION_PARTITIONS, Traces,
    TransactionMessage,
};
pub use tunnel::{
    FromTunnel, Rewinding, ToTunnel, TunnelBatch, TunnelClient, TunnelMessage, TunnelRequest, TunnelWrite,
};
pub use verdict::Verdict;
pub use version::{Version, Versions};

/// The checksum of Kafka's record batches, and of everything that Shoal stores.
pub fn crc32c(bytes: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(bytes)
}

/// The same as of these pieces joined.
pub fn crc32c_of_pieces<'a>(pieces: impl Iterator<Item = &'a [u8]>) -> u32 {
    let mut digest = crc_fast::Digest::new(crc_fast::CrcAlgorithm::Crc32Iscsi);
    pieces.for_each(|piece| digest.update(piece));
    digest.finalize() as u32
}
