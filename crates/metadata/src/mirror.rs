//! Topics that are copies of another cluster's, record for record and offset for offset.
//!
//! Consumers come over with the source's leader epochs in their positions and commits. They ignore metadata with a lower
//! epoch than they have seen, and go back to where an epoch that they name has ended. So the copy's own epochs lie above
//! all of the source's, and no record here is of an epoch that means something else there.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use shoal_base::{LeaderEpoch, Version};
use uuid::Uuid;

use crate::{Refusal, RefusalKind};

/// A tagged field by which a mirror marks its own writes. On a partition of Produce it is a big-endian `i64`, the offset
/// at which the log must end. On OffsetCommit and DeleteRecords it is empty. Each is refused unless the topic is mirrored.
/// On Fetch it is empty, and asks for every placeholder of records that were given up.
pub const MIRROR_TAG: i32 = 0x536d;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mirror {
    /// The ids of the source's cluster and topic, which only the mirror reads.
    pub source: String,
    /// Every partition has reached this epoch. Lower ones are the source's, or are from before the promotion.
    pub first_epoch: LeaderEpoch,
    /// It takes producers' writes, and no longer the mirror's. That is for good.
    pub is_promoted: bool,
}

impl Mirror {
    /// The leader epoch of the commits that a mirror has copied, and of no others. No mirrored topic ever leads in it.
    pub const COPIED_COMMIT: i32 = 0;
    /// In one request, all of which a data thread appends in one go.
    pub const MOST_BATCHES: usize = 4096;

    pub fn check_exists_in(active: Version) -> Result<(), Refusal> {
        if active >= Version::SECOND {
            return Ok(());
        }
        let message =
            format!("A mirror needs cluster version {}; see `shoal raise-version`.", Version::SECOND);
        Err(Refusal::new(RefusalKind::InvalidRequest, message))
    }
}

/// Each `source_epoch` is the highest that the source's partitions are known to have had.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MirrorChange {
    Create {
        name: String,
        source: String,
        source_epoch: LeaderEpoch,
        partitions: u32,
        copies: Option<u16>,
        config: BTreeMap<String, String>,
    },
    /// The source has gained partitions, or its epochs have reached the copy's.
    Follow {
        topic: Uuid,
        source_epoch: LeaderEpoch,
        partitions: u32,
    },
    Promote {
        topic: Uuid,
        source_epoch: LeaderEpoch,
    },
}
