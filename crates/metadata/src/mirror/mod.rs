//! Topics that are copies of another cluster's, record for record and offset for offset.
//!
//! Consumers come over with the source's leader epochs in their positions and commits. They ignore metadata with a lower
//! epoch than they have seen, and go back to where an epoch that they name has ended. So the copy's own epochs lie above
//! all of the source's, and no record here is of an epoch that means something else there.
//!
//! - `cut`: terms and cuts, by which a copy has one writer and moves from one whole state to the next.
//! - `requests`: what that writer asks for, and the tags by which it names its term.
//! - `copies`: what the metadata keeps of all this.
//! - `old_notes`: how it was kept and asked for before cluster version 12.

mod copies;
mod cut;
mod old_notes;
mod requests;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use shoal_base::LeaderEpoch;
use uuid::Uuid;

pub use self::copies::{Copies, CopiesView, CopyRecord, CopyState, CopyView, Tenure};
pub use self::cut::{Allowance, Bound, Cut, CutHead, CutId, CutPart, CutScope, Purpose, Term};
pub use self::old_notes::{CommitCopy, CopyNote};
pub use self::requests::{
    ClosedLimit, Closure, Copying, Fact, Move, Promotion, RightState, Stamp, Step, Warrant,
};

/// A tagged field by which a mirror marks its own requests. Each is refused unless the topic is mirrored.
///
/// | On | It holds |
/// |---|---|
/// | a partition of Produce | [`Warrant::produce_tag`] |
/// | OffsetCommit, DeleteRecords | a [`Warrant`] |
/// | a change of ACLs, configs or quotas | a [`Stamp`] |
/// | Fetch | nothing. It asks for every placeholder of records that were given up. |
/// | ListTransactions and its response | nothing. A producer with any commit marker under way is then in PrepareCommit. |
/// | OffsetFetch | one byte. The request is a tool's, and waits for no cut. |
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

    /// The name of the backup that it was restored from. A restore of release 0.3.0 did not note that.
    pub fn backup(&self) -> Option<&str> {
        Some(self.source.rsplit_once('/')?.1.split_once('@')?.1)
    }

    /// The id of the cluster in a [`source`](Self::source).
    pub fn cluster_in(source: &str) -> &str {
        source.split('/').next().unwrap_or_default()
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
    Follow { topic: Uuid, source_epoch: LeaderEpoch, partitions: u32 },
    /// Only before cluster version 12. See [`Step::Promote`].
    Promote { topic: Uuid, source_epoch: LeaderEpoch },
    /// Only before cluster version 12. See [`Fact`].
    Note(Vec<CopyNote>),
}

/// Stands for the set of promoted topics. A change that was planned under another set is refused.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Promotions(pub Uuid);

impl Promotions {
    pub fn of<'a>(copies: impl Iterator<Item = (Uuid, &'a Mirror)>) -> Self {
        let promoted = copies.filter(|(_, mirror)| mirror.is_promoted);
        Self(Uuid::from_u128(promoted.fold(0, |all, (id, _)| all ^ id.as_u128())))
    }
}
