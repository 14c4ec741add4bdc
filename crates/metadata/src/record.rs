//! The facts that the metadata log is made of. A record says what is now so, never how to work it out,
//! so brokers of different versions build the same image. New kinds go at the end.

use std::net::IpAddr;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_auth::{Credential, Hash};
use shoal_base::{BrokerId, DiskId, LeaderEpoch, PartitionId, TopicId, Version, Versions};
use uuid::Uuid;

use crate::{
    Acl, Author, BrokerHealth, Budget, ClockState, ElectionHistory, Event, Fences, FloatingIp, Floor,
    NameHold, Partition, QuotaEntity, Rates, Refusals, Registration, SetAside, Settings, SubjectId,
    TopicConfig, Unreadable,
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Record {
    /// It serves from now on.
    BrokerRegistered(Box<Registration>),
    HealthChanged(BrokerId, Box<BrokerHealth>),
    DrainingChanged(BrokerId, bool),
    BrokerRemoved(BrokerId),
    TopicCreated {
        id: TopicId,
        uuid: Uuid,
        name: String,
    },
    TopicConfigured(TopicId, Box<TopicConfig>),
    TopicDeleted(TopicId),
    PartitionsAdded(TopicId, Vec<Partition>),
    PartitionChanged(PartitionId, Partition),
    FloorRaised(PartitionId, Floor),
    SettingsChanged(Box<Settings>),
    Noted(Event),
    PartitionsPinned(TopicId, Range<u32>),
    /// The event of this number took so long to commit.
    EventTimed(u64, Duration),
    /// `None` removes the user's credential of that hash, and with its last the user.
    CredentialChanged {
        user: String,
        hash: Hash,
        credential: Option<Box<Credential>>,
    },
    AclAdded(Box<Acl>),
    AclRemoved(Box<Acl>),
    ElectionHistoryChanged(PartitionId, Box<ElectionHistory>),
    SetAsideChanged(BrokerId, Box<SetAside>),
    /// Acknowledged records are gone, or may be. This is also an event.
    LossRaised(Event),
    /// An operator has seen this many losses, counted from the founding.
    LossesAcknowledged(u64),
    ClockCompared(BrokerId, ClockState),
    /// `None` forgets the address.
    FloatingIpChanged(IpAddr, Option<Box<FloatingIp>>),
    /// Whether the broker fails to add or remove floating addresses.
    HookReported(BrokerId, bool),
    BudgetChanged(Budget),
    QuotasChanged(Box<QuotaEntity>, Rates),
    /// Whether the broker refuses batches because it has evicted producers.
    RefusalsReported(BrokerId, Refusals),
    /// Whether the other brokers have no room for this one's replicas.
    RoomForecast(BrokerId, bool),
    /// The broker, which is down, no longer owns a floating address.
    AddressRetired(BrokerId),
    UnreadableChanged(BrokerId, Box<Unreadable>),
    /// Who has yet to confirm the deletion of the topic of this name. `None` frees the name.
    NameHeld(String, Option<Box<NameHold>>),
    /// The write-ahead log of each of these brokers has synced at least so many frames.
    FramesSynced(Vec<(BrokerId, u64)>),
    /// The broker's disk may have been old, but each of its replicas has since been vouched for or dropped.
    DiskVouchedFor(BrokerId),
    /// A log that is in sync on record lacks committed records, so the broker's other logs may be old too.
    DiskContradicted(BrokerId),
    /// Only logs of format 8 have this. It changes nothing.
    DateRenewed(i64),
    /// No election waits for this broker, which is down or demoted. That lapses as soon as it is neither.
    BrokerGone(BrokerId),
    /// Brokers may store and send what this version has, and those that do not support it are refused.
    VersionRaised(Version),
    /// What the broker's present run supports.
    VersionsReported(BrokerId, Versions),
    /// The topic got fewer copies than the default, only for want of brokers.
    TopicBeganNarrow(TopicId),
    /// The broker was drained and removed while it had this disk. `None` once it is back with it.
    DiskDrained(BrokerId, Option<DiskId>),
    /// An admin request has decided these, even if it left them as they were.
    Decided {
        index: u64,
        author: Author,
        subjects: Vec<SubjectId>,
    },
    /// Only a snapshot has this.
    FencesRestated(Box<Fences>),
    /// Clients may have seen any lower leader epoch, of partitions that are gone or forgotten.
    EpochsUsedBefore(LeaderEpoch),
    /// The topic's first leader epoch, if that is not zero.
    TopicBegan(TopicId, LeaderEpoch),
    /// Those of the broker's present run.
    ListenersReported(BrokerId, crate::Listeners),
    /// An operator has said that the copied folders from which the cluster has started are no backups.
    DisksMoved,
    Tiering(Box<crate::TierChange>),
    TopicMirrored(TopicId, Box<crate::Mirror>),
    /// One edit for each partition of a topic from this one on.
    PartitionsEdited(PartitionId, Vec<crate::PartitionEdit>),
    CopyNoted(Box<crate::CopyNote>),
    CrampedLogReported(BrokerId, Option<PartitionId>),
    /// Another machine has this broker's id. To the hold on this deleted topic's name, only a run on this disk is that broker.
    NameAwaitsDisk(TopicId, BrokerId, DiskId),
    /// These are now the [unheard](crate::Image::unheard) brokers.
    UnheardChanged(Vec<BrokerId>),
    /// These are now the [displaced](crate::Image::displaced_disks) disks.
    DisplacedDisksChanged(Vec<DiskId>),
    /// This partition and the later ones of its topic were added when every coordinator of groups had reached this epoch.
    CommitsCountFrom(PartitionId, LeaderEpoch),
    /// The broker's present run made its last report of unreadable records at this time of its own.
    UnreadableDated(BrokerId, Duration),
    Copying(Box<crate::CopyRecord>),
    MaintenanceChanged(BrokerId, bool),
    GroupConfigured(String, Box<crate::GroupConfig>),
    /// It follows each `GroupConfigured` of a group that has [setters](crate::GroupConfig::setters).
    GroupConfiguredBy(String, Vec<(String, crate::Caller)>),
}

impl Record {
    /// The cluster version from which it may be written. An older broker could not read it.
    pub fn since(&self) -> Version {
        match self {
            Self::UnreadableDated(..) | Self::MaintenanceChanged(..) | Self::GroupConfigured(..) => {
                Version::V12
            }
            Self::GroupConfiguredBy(..) => Version::V13,
            Self::CrampedLogReported(..) | Self::NameAwaitsDisk(..) => Version::V11,
            Self::UnheardChanged(_) | Self::DisplacedDisksChanged(_) | Self::CommitsCountFrom(..) => {
                Version::V11
            }
            Self::Tiering(change) => change.since(),
            Self::TopicMirrored(..) | Self::PartitionsEdited(..) => Version::V10,
            Self::CopyNoted(_) => crate::CopyNote::SINCE,
            Self::Copying(record) => record.since(),
            _ => Version::V9,
        }
    }
}
