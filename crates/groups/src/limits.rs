//! How large and how patient a group may be. `docs/limits.md` repeats these for people.

use std::time::Duration;

use bytes::Bytes;
use shoal_base::{Shares, Threshold, threshold};

/// Of a group, member or instance.
pub const LONGEST_ID: usize = 512;
/// Of the text that a client may commit along with an offset.
pub const LONGEST_NOTE: usize = 4096;
/// librdkafka joins all the patterns of a subscription into one.
pub const LONGEST_PATTERN: usize = 4096;
/// Different ones in a group. Each is tried on every topic.
pub const MOST_PATTERNS: usize = 32;
/// That one classic member may offer.
pub const MOST_PROTOCOLS: usize = 32;
pub const MOST_MEMBERS: usize = 5000;
/// Pairs of a member and a topic that it wants, which the assignors walk. A group that has this many takes no more.
pub const MOST_SUBSCRIPTIONS: usize = 250_000;
/// New topics can take a group past that limit. From this one on, further members' patterns are left out.
pub const MOST_PAIRS_ASSIGNED: usize = 2 * MOST_SUBSCRIPTIONS;
/// What an offset counts for, and a partition in a group of the consumer protocol. They take 168 and 80 bytes of memory.
/// To raise a weight is to lower every limit, and an upgraded broker that is past one lets no member join.
pub const OFFSET_BYTES: usize = 96;
pub const PARTITION_BYTES: usize = 48;
/// A member is one record.
pub const MEMBER_BYTES: usize = 4 << 20;
/// The weight of one group, of all the groups in one partition of the topic, and of all that one broker
/// coordinates. Past any of them, the groups concerned may not grow. Each leaves room in the next, so that
/// rights on one group are not enough to crowd out another.
pub const GROUP_BYTES: usize = 64 << 20;
pub const SHARD_BYTES: usize = 128 << 20;
const BROKER_BYTES: usize = 256 << 20;
/// What the groups of one broker take, by their owners. An owner who has little may grow past the last two limits.
pub type Room = Shares<BROKER_BYTES>;

/// What a classic member's protocols count for.
pub fn bytes_of_protocols(protocols: &[(String, Bytes)]) -> usize {
    protocols.iter().map(|(name, metadata)| 64 + name.len() + metadata.len()).sum()
}

/// Unless the cluster's settings name another.
pub const CONSUMER_SESSION: Threshold<Duration> =
    threshold!("groups: session of a consumer", Duration::from_secs(45), Duration::from_secs(5));
