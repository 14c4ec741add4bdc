//! What the cluster has agreed on about its object store: a few numbers for each tiered partition, however many objects it has.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};
use shoal_base::{BrokerId, Incarnation, LeaderEpoch, Offset, PartitionId, ProducerEpoch, TopicId, Version};
use uuid::Uuid;

use crate::{Floor, Image, Ownership, TimelineId, TimelineReport};

/// The part of one partition that is in the object store. Its offsets only rise.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tier {
    /// The log start offset. Objects that end by here are to be deleted, and no others.
    pub start: Offset,
    /// Local copies may go up to here.
    pub end: Offset,
    /// The epoch and the run that wrote the record before `end`, if that is known.
    pub last: Option<(LeaderEpoch, Option<Incarnation>)>,
    /// Of all that was ever uploaded: its size, and its greatest timestamp.
    pub bytes: u64,
    pub max_timestamp: i64,
    /// The running time that the partition's leaders have seen pass, by which its objects age.
    pub clock_ms: i64,
    /// A replica may have deleted records before this offset while the topic was not yet tiered.
    pub local_before: Offset,
}

impl Tier {
    pub fn offsets(&self) -> Range<Offset> {
        self.start..self.end
    }

    pub fn is_empty(&self) -> bool {
        self.start == self.end
    }

    /// Until anything is known of the store: where a leader's log began when the topic was tiered, or 0.
    pub fn untiered_start(&self) -> Option<Offset> {
        (self.end == 0).then_some(self.local_before)
    }

    /// What two tiers of one history say together, in whichever order they were made.
    pub fn merged(self, other: Self) -> Self {
        Self {
            start: self.start.max(other.start),
            end: self.end.max(other.end),
            last: if other.end > self.end { other.last } else { self.last },
            bytes: self.bytes.max(other.bytes),
            max_timestamp: self.max_timestamp.max(other.max_timestamp),
            clock_ms: self.clock_ms.max(other.clock_ms),
            local_before: self.local_before.max(other.local_before),
        }
    }

    pub fn starting_at(self, start: Offset) -> Self {
        self.merged(Self { start, end: start, ..Self::default() })
    }
}

/// Who wrote a tier's records: each leader epoch with its broker's incarnation and its first offset, oldest first.
pub type TierEpochs = Arc<[(LeaderEpoch, Option<Incarnation>, Offset)]>;

/// The offsets at which a partition's objects may end. A leader has each upload announced here before it puts the object, so
/// an object that ends anywhere else is from a past that the cluster has forgotten.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Announced {
    /// Uploads may end up to here. It means nothing once the tier's end has passed it.
    pub until: Offset,
    /// The latest offsets that the start has passed before they were announced, oldest first.
    pub skipped: Vec<Range<Offset>>,
}

impl Announced {
    const MOST_SKIPPED: usize = 16;

    /// For a tier whose start is about to move.
    pub fn pass(&mut self, tier: Tier, start: Offset) {
        let skipped = self.until.max(tier.end)..start;
        match self.skipped.last_mut() {
            _ if skipped.is_empty() => {}
            Some(last) if last.end == skipped.start => last.end = start,
            _ => self.skipped.push(skipped),
        }
        self.skipped.drain(..self.skipped.len().saturating_sub(Self::MOST_SKIPPED));
    }

    pub fn excludes(&self, end: Offset) -> bool {
        self.skipped.iter().any(|it| it.contains(&(end - 1)))
    }
}

/// The transactions that have records before a tier's end, and their markers behind it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unmarked {
    /// Of the tier. They count only while it ends here.
    pub end: Offset,
    /// Each with whether it has committed.
    pub outcomes: Arc<[(ProducerEpoch, bool)]>,
}

/// Offsets that only the store should have, and that it cannot give.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BadObject {
    pub offsets: Range<Offset>,
    pub is_missing: bool,
}

impl BadObject {
    /// Of one partition. Others are found again once these have gone.
    pub const MOST: usize = 8;

    /// An entry without an end says the reverse: from this offset on, the store has objects that the log lacks.
    pub fn to_set_aside(from: Offset) -> Self {
        Self { offsets: from..Offset::MAX, is_missing: true }
    }

    pub fn set_aside_from(&self) -> Option<Offset> {
        (*self == Self::to_set_aside(self.offsets.start)).then_some(self.offsets.start)
    }
}

impl fmt::Display for BadObject {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let what = if self.is_missing { "missing" } else { "corrupt or refused" };
        write!(f, "offsets {} to {} are {what}", self.offsets.start, self.offsets.end - 1)
    }
}

/// Why one broker cannot use the store. It says nothing about that broker's health.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StoreTrouble {
    NotConfigured,
    /// Its store answers, but lacks the cluster's marker.
    OtherStore,
    Away(String),
    /// Below cluster version 12: its store has the marker, but may belong to another copy of the cluster.
    NotOwned,
    /// Its store has the marker, but lacks what other brokers have just written to theirs.
    Unshared,
    /// Only release 0.4.0 reports this.
    Doubted,
    /// Its store has the marker, but is at this location, which is not the one on record.
    Elsewhere(String),
}

impl fmt::Display for StoreTrouble {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::NotConfigured => f.write_str("no object store is configured"),
            Self::OtherStore => f.write_str("the object store lacks the cluster's marker"),
            Self::NotOwned => f.write_str("the object store belongs to another copy of this cluster"),
            Self::Unshared => f.write_str("the object store lacks what other brokers write to theirs"),
            Self::Doubted => f.write_str(
                "uploads wait until no other copy of this cluster is seen to use the object store",
            ),
            Self::Elsewhere(location) => write!(f, "the object store is {location}, which is not on record"),
            Self::Away(why) => write!(f, "the object store is away or slow ({why})"),
        }
    }
}

/// Tells the cluster's store from any other, by an object whose name has this number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreId(pub u64);

impl StoreId {
    pub fn marker(self, cluster: shoal_base::ClusterId) -> String {
        format!("{}/store-{:016x}", cluster.0, self.0)
    }
}

/// Tells apart the clusters that have gone on from copies of one. It changes with each take-over, and each adoption of backups.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Lineage {
    pub leaps: u32,
    /// The date of the last, or 0 if that was before cluster version 11.
    /// The raise to version 11 replaces a 0 by its own date, negated, if there were leaps.
    pub unix_ms: i64,
}

impl Lineage {
    pub fn has_branched(self) -> bool {
        self.leaps > 0 || self.unix_ms != 0
    }

    /// What sets it apart from all that went on from the same backups, when the cluster version is raised to 11.
    pub fn dating(self, unix_ms: i64) -> Option<TierChange> {
        (self.leaps > 0).then_some(TierChange::Branched(-unix_ms.max(1)))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TierChange {
    StoreMarked(StoreId),
    TroubleReported(BrokerId, Option<StoreTrouble>),
    Moved(PartitionId, Tier),
    BadObjectsFound(PartitionId, Vec<BadObject>),
    /// Whether the objects of this deleted topic have yet to be deleted.
    Emptying(Uuid, bool),
    /// The date of the cluster's [`Lineage`].
    Branched(i64),
    OwnershipChanged(Ownership),
    EpochsRecorded(PartitionId, TierEpochs),
    Announced(PartitionId, Announced),
    UnmarkedChanged(PartitionId, Unmarked),
}

impl TierChange {
    pub(crate) fn since(&self) -> Version {
        match self {
            Self::OwnershipChanged(_)
            | Self::EpochsRecorded(..)
            | Self::Announced(..)
            | Self::UnmarkedChanged(..)
            | Self::TroubleReported(_, Some(StoreTrouble::Elsewhere(_))) => Version::V12,
            Self::Branched(_)
            | Self::TroubleReported(_, Some(StoreTrouble::NotOwned | StoreTrouble::Unshared)) => Version::V11,
            _ => Version::V10,
        }
    }

    pub(crate) fn partition(&self) -> Option<PartitionId> {
        match *self {
            Self::Moved(id, _)
            | Self::BadObjectsFound(id, _)
            | Self::EpochsRecorded(id, _)
            | Self::Announced(id, _)
            | Self::UnmarkedChanged(id, _) => Some(id),
            _ => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TierRequest {
    /// The sender has put this marker in its store.
    MarkStore(StoreId),
    ReportTrouble(Option<StoreTrouble>),
    /// The sender leads these in these epochs.
    Move(Vec<TierProposal>),
    ReportEmptied(Uuid),
    /// Only release 0.4.0 sends this, and it is ignored.
    BranchFrom(Lineage),
    /// The sender follows these in these epochs, and their starts were once on record.
    RecallStarts(Vec<(PartitionId, Floor)>),
    /// From cluster version 12, in place of [`Self::Move`]. Each comes with the epochs of its tier, and the markers that it lacks.
    MoveWithEpochs(Vec<(TierProposal, TierEpochs, Unmarked)>),
    /// From cluster version 12: the sender leads these in these epochs, and wants to upload up to these offsets.
    Announce(Vec<(PartitionId, LeaderEpoch, Offset)>),
    /// From cluster version 12.
    OfTimeline(TimelineId, TimelineReport),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TierProposal {
    pub partition: PartitionId,
    pub epoch: LeaderEpoch,
    pub tier: Tier,
    pub bad_objects: Vec<BadObject>,
}

impl TierProposal {
    /// It is of no leader, and says only that the store has objects of a topic that is not tiered.
    pub fn of_untiered(partition: PartitionId) -> Self {
        Self { partition, epoch: LeaderEpoch(-1), tier: Tier::default(), bad_objects: Vec::new() }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Tiers {
    /// `None` until some broker has been given a store, and has written to it.
    pub store: Option<StoreId>,
    partitions: OrdMap<PartitionId, Tier>,
    pub bad_objects: OrdMap<PartitionId, Vec<BadObject>>,
    /// Of each broker's present run.
    pub troubles: OrdMap<BrokerId, StoreTrouble>,
    pub deleted_topics: OrdSet<Uuid>,
    pub(crate) branched_ms: Option<i64>,
    pub ownership: Arc<Ownership>,
    epochs: OrdMap<PartitionId, TierEpochs>,
    announced: OrdMap<PartitionId, Announced>,
    /// None is empty.
    unmarked: OrdMap<PartitionId, Unmarked>,
}

impl Tiers {
    /// A tiered partition without one has the default.
    pub fn get(&self, id: PartitionId) -> Option<Tier> {
        self.partitions.get(&id).copied()
    }

    /// `None` unless they reach the tier's end. They do not until a leader has proposed them, at cluster version 12.
    pub fn epochs_of(&self, id: PartitionId) -> Option<&TierEpochs> {
        let last = self.get(id)?.last?;
        self.epochs.get(&id).filter(|it| it.last().is_some_and(|it| (it.0, it.1) == last))
    }

    pub fn announced(&self, id: PartitionId) -> Announced {
        self.announced.get(&id).cloned().unwrap_or_default()
    }

    /// `None` if no marker is known to lie behind the tier's end.
    pub fn unmarked(&self, id: PartitionId) -> Option<&Unmarked> {
        self.unmarked.get(&id).filter(|it| self.get(id).is_some_and(|tier| tier.end == it.end))
    }

    pub fn of_topic(&self, topic: TopicId) -> impl Iterator<Item = (PartitionId, Tier)> {
        let all = PartitionId { topic, index: 0 }..=PartitionId { topic, index: u32::MAX };
        self.partitions.range(all).map(|(&id, &tier)| (id, tier))
    }

    pub fn bad_objects_of(&self, id: PartitionId) -> &[BadObject] {
        self.bad_objects.get(&id).map_or(&[], Vec::as_slice)
    }

    /// `None` if the topic may have objects, or if that alarm is open.
    pub fn alarm_for_objects_of(image: &Image, topic: TopicId) -> Option<String> {
        let topic = image.topic(topic).filter(|it| !it.config.tiering.is_enabled)?;
        let text = format!(
            "the cluster has forgotten that {} was tiered, and does not serve its records in the folder {}/{} of the object store, unless those are a drill's; check its retention, and set remote.storage.enable=true",
            topic.name, image.cluster.0, topic.uuid
        );
        image.losses().texts().all(|it| *it != text).then_some(text)
    }

    /// The partitions whose logs lack objects that have yet to be set aside.
    pub fn awaiting_set_aside(&self) -> impl Iterator<Item = PartitionId> {
        let waits = |bad: &[BadObject]| bad.iter().any(|it| it.set_aside_from().is_some());
        self.bad_objects.iter().filter(move |(_, bad)| waits(bad)).map(|(&id, _)| id)
    }

    pub(crate) fn apply(&mut self, change: TierChange) {
        match change {
            TierChange::StoreMarked(store) => self.store = Some(store),
            TierChange::TroubleReported(id, Some(trouble)) => _ = self.troubles.insert(id, trouble),
            TierChange::TroubleReported(id, None) => _ = self.troubles.remove(&id),
            TierChange::Moved(id, tier) => _ = self.partitions.insert(id, tier),
            TierChange::BadObjectsFound(id, bad) if bad.is_empty() => _ = self.bad_objects.remove(&id),
            TierChange::BadObjectsFound(id, bad) => _ = self.bad_objects.insert(id, bad),
            TierChange::Branched(unix_ms) => self.branched_ms = Some(unix_ms),
            TierChange::OwnershipChanged(ownership) => self.ownership = ownership.into(),
            TierChange::EpochsRecorded(id, epochs) => _ = self.epochs.insert(id, epochs),
            TierChange::Announced(id, announced) => _ = self.announced.insert(id, announced),
            TierChange::UnmarkedChanged(id, it) if it.outcomes.is_empty() => _ = self.unmarked.remove(&id),
            TierChange::UnmarkedChanged(id, it) => _ = self.unmarked.insert(id, it),
            TierChange::Emptying(uuid, true) => _ = self.deleted_topics.insert(uuid),
            TierChange::Emptying(uuid, false) => _ = self.deleted_topics.remove(&uuid),
        }
    }

    pub(crate) fn forget_topic(&mut self, topic: TopicId) {
        for (id, _) in self.clone().of_topic(topic) {
            self.partitions.remove(&id);
            self.bad_objects.remove(&id);
            self.epochs.remove(&id);
            self.announced.remove(&id);
            self.unmarked.remove(&id);
        }
    }

    /// Those that build this from nothing.
    pub(crate) fn changes(&self) -> impl Iterator<Item = TierChange> {
        let troubles =
            self.troubles.iter().map(|(&id, it)| TierChange::TroubleReported(id, Some(it.clone())));
        let ownership = Some(Ownership::clone(&self.ownership)).filter(|it| *it != Ownership::default());
        (self.store.map(TierChange::StoreMarked).into_iter())
            .chain(troubles)
            .chain(self.branched_ms.map(TierChange::Branched))
            .chain(self.partitions.iter().map(|(&id, &tier)| TierChange::Moved(id, tier)))
            .chain(self.bad_objects.iter().map(|(&id, bad)| TierChange::BadObjectsFound(id, bad.clone())))
            .chain(self.deleted_topics.iter().map(|&uuid| TierChange::Emptying(uuid, true)))
            .chain(ownership.map(TierChange::OwnershipChanged))
            .chain(self.epochs.iter().map(|(&id, it)| TierChange::EpochsRecorded(id, it.clone())))
            .chain(self.announced.iter().map(|(&id, it)| TierChange::Announced(id, it.clone())))
            .chain(self.unmarked.iter().map(|(&id, it)| TierChange::UnmarkedChanged(id, it.clone())))
    }
}
