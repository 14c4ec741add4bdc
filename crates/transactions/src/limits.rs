//! How much the state of transactions may grow. `docs/limits.md` repeats these for people.

use std::time::Duration;

use shoal_base::{Shares, Threshold, threshold};

pub const LONGEST_ID: usize = 512;
/// By which a transaction may outlast its time-out.
pub const LONGEST_GRACE: Duration = Duration::from_secs(10);
/// In one transaction.
pub const MOST_PARTITIONS: usize = 50_000;
/// Transactions of one id whose markers are not all confirmed. Its next does not begin until there are fewer.
pub const MOST_ENDINGS: Threshold<usize> = threshold!("transactions: unconfirmed ends of one id", 64, 2);
/// While there are no more usual partitions than this, they keep those that the last transaction did not use.
pub const FEW_USUAL: Threshold<usize> = threshold!("transactions: usual partitions that are kept", 128, 1);
/// So many replaced producers of one id can have their last commits confirmed again.
pub const MOST_FORMER_COMMITS: usize = 8;
/// The highest that a producer is given, so that a marker can still fence it.
pub const LAST_EPOCH: Threshold<usize> =
    threshold!("transactions: last epoch of a producer", i16::MAX as usize - 1, 3);
/// What the ids of one broker take, by their owners.
pub type Room = Shares<{ 256 << 20 }>;
