//! What brokers ask of the controller.
//!
//! A broker's own requests get no reply: it repeats them until its image shows the outcome, so a lost
//! message or a new controller needs no special case. Only [`Admin`] requests, which a client waits for,
//! are answered, and the two requests for a read index, which change nothing.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::num::NonZero;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_auth::{Credential, Hash};
use shoal_base::{
    BrokerId, HealthReport, Incarnation, LeaderEpoch, Offset, PartitionId, TopicId, Version, Versions,
};
use smallvec::SmallVec;

use crate::{
    Acl, AclFilter, Claim, ClockState, DeletionReport, Fenced, Floor, Image, QuotaEntity, QuotaKey, Refusals,
    Registration, ReplicaState, SetAside, Skip, Unreadable,
};

/// All but `Register`, `Claim`, the read indexes and `ReleaseIps` count only from the sender's current incarnation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// `replaces` keeps a delayed request of a dead process from unseating its successor.
    Register {
        registration: Registration,
        replaces: Option<Incarnation>,
        /// The machine's memory shows that the disk of logs has lost nothing since that run.
        #[serde(rename = "is_heir")]
        is_verified_restart: bool,
        versions: Versions,
        listeners: crate::Listeners,
    },
    /// The sender is fenced, demoted or full on record, and well again.
    Return,
    DiskFull,
    /// The sender is about to exit.
    HandOver,
    ChangeInSync(Vec<InSyncProposal>),
    /// The sender leads these, but reaches no second replica, or is itself too slow to acknowledge a write.
    Resign(Vec<(PartitionId, LeaderEpoch)>),
    ReportLogs(Vec<LogReport>),
    /// The sender's synced copy of these can no longer be read whole.
    ReportDamage(Vec<PartitionId>),
    /// Send this number back, with an index that has every decision from before the sender chose it.
    ReadIndex(u64),
    ReportSetAside(SetAside),
    /// The sender's wall clock is no longer what the image says of it.
    ReportClock(ClockState),
    Claim(Box<Claim>),
    /// The sender was a former holder of these floating addresses in these epochs, and has removed them.
    ReleaseIps(Vec<(IpAddr, u64)>),
    /// Whether the sender has lately failed to add or remove a floating address.
    ReportHook {
        is_failing: bool,
    },
    ReportRefusals(Refusals),
    /// The sender leads these in these epochs, and needs new ones in order to cut records that were never committed.
    RenewEpochs(Vec<(PartitionId, LeaderEpoch)>),
    ReportUnreadable {
        found: Unreadable,
        /// By the sender's monotonic clock. It shows which of two reports has overtaken the other.
        as_of: Duration,
    },
    ReportDeletions(DeletionReport),
    /// Like `ReadIndex`, but a client waits for it.
    UrgentReadIndex(u64),
    ReportHealth(Box<HealthReport>),
    /// The sender leads these in these epochs, and has deleted what an in-sync follower may still hold.
    RaiseFloors(Vec<(PartitionId, LeaderEpoch, Floor)>),
    /// In these versions, moves wait for the sender, which has read its copies through since and found no damage.
    ReportVerified(Vec<(PartitionId, u32)>),
    /// The sender's write-ahead log has synced so many frames, which hold records that its [mark](crate::DiskMark) lacks.
    ReportFrames(u64),
    /// The sender has no log of these, whose replicas it lost in these epochs.
    ReportDropped(Vec<(PartitionId, LeaderEpoch)>),
    /// The sender leads these in these epochs, and no copy can read these records.
    GiveUp(Vec<(PartitionId, LeaderEpoch, Skip)>),
    /// The sender's clients keep asking for a topic of this name, and there is none.
    ReportMissingTopic(String),
    /// These copies were damaged and are whole again, and it never came to a [`Self::ReportDamage`].
    ReportRepaired(Vec<PartitionId>),
    /// The sender could not serve these from their starts until it has compacted them.
    ReportOwedCompactions(Vec<PartitionId>),
    Tiering(crate::TierRequest),
    /// One that the sender has no room to compact, if there is any.
    ReportCrampedLog(Option<PartitionId>),
    /// From cluster version 11, in place of [`Self::ReportLogs`]. Each comes with its [`LogReport::last_epoch`].
    ReportLogsAndEpochs(Vec<(LogReport, Option<LeaderEpoch>)>),
    /// From cluster version 11.
    RecallConfigs(crate::RecalledConfigs),
    /// From cluster version 12, in place of [`Self::ReportLogs`].
    ReportLogsAndDeletions {
        /// Each comes with its [`LogReport::last_epoch`] and [`LogReport::tier_start`].
        logs: Vec<(LogReport, Option<LeaderEpoch>, Offset)>,
        /// Those that the sender's logs remember, and its metadata lacks.
        skips: Vec<(PartitionId, Skip)>,
    },
    /// From cluster version 12. The sender leads these in these epochs, and a replica that is out of sync has yet to
    /// promise to compact this far. The tombstones age once the promise is on record.
    RecordPromises(Vec<(PartitionId, LeaderEpoch, Offset)>),
}

impl Request {
    pub fn of_log_reports(
        reports: Vec<LogReport>,
        skips: Vec<(PartitionId, Skip)>,
        version: Version,
    ) -> Self {
        let reports = reports.into_iter();
        match version >= Version::V12 {
            true => Self::ReportLogsAndDeletions {
                logs: reports.map(|it| (it, it.last_epoch, it.tier_start)).collect(),
                skips,
            },
            false => Self::ReportLogsAndEpochs(reports.map(|it| (it, it.last_epoch)).collect()),
        }
    }

    /// Whether the sender asks to serve again, in the run that is on record.
    pub fn is_return(&self) -> bool {
        match self {
            Self::Claim(claim) => claim.is_return(),
            request => *request == Self::Return,
        }
    }

    /// Whether no write waits for it.
    pub fn is_routine(&self, image: &Image) -> bool {
        match self {
            Self::ChangeInSync(proposals) => proposals.iter().all(|proposal| proposal.is_routine(image)),
            Self::ReportHealth(report) => report.peers.lost.is_empty(),
            Self::ReportClock(_)
            | Self::ReportMissingTopic(_)
            | Self::ReportRefusals { .. }
            | Self::ReportFrames(_)
            | Self::RecallConfigs(_)
            | Self::RecordPromises(_)
            | Self::ReportOwedCompactions(_)
            | Self::Tiering(_)
            | Self::ReportDropped(_) => true,
            _ => false,
        }
    }
}

/// A leader's wish for a new in-sync set.
///
/// If `version` is the partition's, the controller raises it whether or not it grants the wish. Once the
/// leader sees a newer version, it therefore knows that the proposal can no longer take effect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InSyncProposal {
    pub partition: PartitionId,
    pub version: u32,
    /// The leader is among them.
    pub members: SmallVec<[(BrokerId, Incarnation); 3]>,
}

impl InSyncProposal {
    pub fn names(&self, broker: BrokerId) -> bool {
        self.members.iter().any(|&(member, _)| member == broker)
    }

    /// Whether no write waits for it: it only adds to a set that is large enough already.
    pub fn is_routine(&self, image: &Image) -> bool {
        let id = self.partition;
        let (Some(topic), Some(partition)) = (image.topic(id.topic), image.partition(id)) else {
            return true;
        };
        let trusted =
            partition.replicas.iter().filter(|replica| replica.replica_state == ReplicaState::Trusted);
        partition.in_sync().all(|member| self.names(member))
            && trusted.count() >= topic.config.min_in_sync_of(partition)
    }
}

/// What ranks logs: a stamp, and an end.
pub type Reach = (Option<LeaderEpoch>, Offset);

/// How far a replica's synced log reaches, told during a leaderless epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LogReport {
    pub partition: PartitionId,
    pub epoch: LeaderEpoch,
    /// The last epoch whose start this log has reached.
    pub stamp: Option<LeaderEpoch>,
    pub start: Offset,
    /// How far it has promised to serve no value that a tombstone has replaced.
    pub promised: Offset,
    /// The high watermark, as far as the log knows it.
    pub committed: Offset,
    pub end: Offset,
    /// Only a deposed leader can know of a [reach](Self::reach), short of its own, beyond which nothing was committed.
    pub committed_within: Option<Reach>,
    /// This run has been trusted with the log, and is a suspect only for its damage.
    pub was_trusted: bool,
    /// The last epoch in its history. A copy that is catching up has that before it has a stamp.
    pub last_epoch: Option<LeaderEpoch>,
    /// The log start offset of a tiered partition, as far as this log has seen it rise.
    pub tier_start: Offset,
}

shoal_base::stored_form! {
    struct LogReport {
        partition: PartitionId,
        epoch: LeaderEpoch,
        stamp: Option<LeaderEpoch>,
        start: Offset,
        promised: Offset,
        committed: Offset,
        end: Offset,
        committed_within: Option<Reach>,
        was_trusted: bool,
    }
    without last_epoch, tier_start
}

impl LogReport {
    /// The `end` of a damaged log that has seen another hold all it had committed, and wants to lose to it.
    pub const YIELDS: Offset = -1;

    pub fn reach(&self) -> Reach {
        (self.stamp, self.end)
    }

    /// Whether this log has every record of the other that may have been committed.
    pub fn covers(&self, other: &Self) -> bool {
        self.reach() >= other.reach() || other.committed_within.is_some_and(|it| self.reach() >= it)
    }

    /// Whether the log has never caught up with any leader, as when its disk is new or older than its topic.
    pub fn is_blank(&self) -> bool {
        self.stamp.is_none() && self.end != Self::YIELDS
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NewPartitions {
    /// The controller places them. `None` is the cluster's default.
    Placed {
        count: Option<u32>,
        copies: Option<u16>,
    },
    Assigned(Vec<Vec<BrokerId>>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Admin {
    CreateTopic {
        name: String,
        partitions: NewPartitions,
        config: BTreeMap<String, String>,
    },
    DeleteTopic(TopicId),
    /// Grows a topic to `total` partitions.
    AddPartitions {
        topic: TopicId,
        total: u32,
        assigned: Option<Vec<Vec<BrokerId>>>,
    },
    /// A value of `None` restores the default; `replace` restores all that are not named.
    ConfigureTopic {
        topic: TopicId,
        changes: BTreeMap<String, Option<String>>,
        replace: bool,
    },
    ConfigureCluster {
        changes: BTreeMap<String, Option<String>>,
        replace: bool,
    },
    /// From the partition's leader, who has checked the offset against its high watermark.
    DeleteRecords {
        partition: PartitionId,
        floor: Floor,
        /// The same for the logs that end before each election at which histories may have parted.
        earlier: Vec<Floor>,
    },
    /// `None` cancels a reassignment.
    Reassign {
        partition: PartitionId,
        replicas: Option<Vec<BrokerId>>,
    },
    ElectPreferred(PartitionId),
    Drain {
        broker: BrokerId,
        cancel: bool,
    },
    /// The operator's override: lead with what is left, though acknowledged writes may be missing.
    /// The brokers are those with copies that were up when the operator was told the risk, and must still be.
    ElectUnvouched(PartitionId, Vec<BrokerId>),
    /// Answers as the request would, and changes nothing.
    Rehearse(Box<Admin>),
    /// `None` removes it.
    SetCredential {
        user: String,
        hash: Hash,
        credential: Option<Credential>,
    },
    CreateAcl(Acl),
    DeleteAcls(AclFilter),
    /// Ends the alarms of this many losses, counted from the founding.
    AcknowledgeLosses(u64),
    /// A rate of `None` removes that quota.
    ChangeQuotas {
        entity: QuotaEntity,
        changes: BTreeMap<QuotaKey, Option<NonZero<u64>>>,
    },
    /// Takes a floating address from its owner, which must be down, and so from its address holder.
    RetireAddress(IpAddr),
    /// Like `ConfigureTopic`, and it also edits lists, as they are when the controller decides.
    EditTopicLists {
        topic: TopicId,
        changes: BTreeMap<String, Option<String>>,
        edits: BTreeMap<String, ListEdit>,
    },
    RaiseVersion(Version),
    /// Go on without this broker, which is down, though it may hold what restarted brokers have forgotten.
    Gone {
        broker: BrokerId,
        /// Of its [health](crate::BrokerHealth::since). It keeps a late request from excusing a later absence.
        since: Duration,
    },
    Mirror(Box<crate::MirrorChange>),
    /// From cluster version 12: gives this timeline the objects of all earlier ones, in the store at this location.
    ClaimStore {
        timeline: crate::TimelineId,
        location: String,
    },
    Copying(Box<crate::Copying>),
    /// A change that a mirror or a restore has planned.
    Stamped(crate::Stamp, Box<Admin>),
    /// A mirror's or a restore's deletion of records.
    Warranted(crate::Warrant, Box<Admin>),
    /// From cluster version 12.
    Maintenance {
        broker: BrokerId,
        begins: bool,
    },
    /// From cluster version 12. As `ConfigureTopic`.
    ConfigureGroup {
        group: String,
        changes: BTreeMap<String, Option<String>>,
        replace: bool,
    },
    /// From cluster version 13. A step of `shoal apply`.
    Planned(crate::Plan, Box<Admin>),
}

impl Admin {
    /// The change itself, without the term, cut or plan that it names.
    pub fn bare(&self) -> &Self {
        match self {
            Self::Stamped(_, admin) | Self::Warranted(_, admin) | Self::Planned(_, admin) => admin.bare(),
            admin => admin,
        }
    }
}

/// The items are separated by commas.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ListEdit {
    Append(String),
    Subtract(String),
}

pub type Reply = Result<Done, Refusal>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Done {
    /// The log index from which images show the outcome.
    pub index: u64,
    pub deleted_acls: Vec<Acl>,
    /// If it has taken a password or a right away, the brokers that have not said that they know.
    pub unheard: Vec<BrokerId>,
}

impl Done {
    pub fn at(index: u64) -> Self {
        Self { index, deleted_acls: Vec::new(), unheard: Vec::new() }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct Refusal {
    pub kind: RefusalKind,
    /// One sentence for a person, which says what to do.
    pub message: String,
    pub fenced: Option<Box<Fenced>>,
}

impl Refusal {
    /// Kafka's code for a time-out leaves the outcome open. By these words Shoal's commands know that they may repeat a change.
    pub const DID_NOTHING: &str = "the request did nothing";

    /// For a request that no controller has looked at, or ever will.
    pub fn untried(why: &str) -> Self {
        Self::new(RefusalKind::NoController, format!("{why}, and {}: try again.", Self::DID_NOTHING))
    }

    pub fn new(kind: RefusalKind, message: impl Into<String>) -> Self {
        Self { kind, message: message.into(), fenced: None }
    }
}

impl From<Fenced> for Refusal {
    fn from(fenced: Fenced) -> Self {
        let message =
            "This request may be older than a change that it would undo, so it did nothing; send it again.";
        Self { fenced: Some(Box::new(fenced)), ..Self::new(RefusalKind::Fenced, message) }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RefusalKind {
    /// No controller answered in time. The request may still take effect.
    NoController,
    TopicExists,
    UnknownTopic,
    UnknownBroker,
    InvalidName,
    InvalidPartitions,
    InvalidCopies,
    InvalidAssignment,
    InvalidConfig,
    InvalidRequest,
    NoReassignment,
    ElectionNotNeeded,
    PreferredUnavailable,
    UnknownUser,
    /// A broker may still answer for a deleted topic of that name. Nothing was done.
    NameHeld,
    ForbiddenOnTopic,
    ForbiddenOnCluster,
    InvalidVersion,
    Fenced,
    /// It names a term, a serial or a cut that is not the present one. Nothing was done.
    Displaced,
}

/// One voter's absence, as one run of another has seen it. No later absence is equal to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Absence {
    pub of: BrokerId,
    pub seen_by: shoal_base::Sender,
    /// By that run's clock.
    pub since: shoal_base::Moment,
}

impl Absence {
    /// Those who are absent, in order and once each.
    pub fn voters(absences: &[Self]) -> Vec<BrokerId> {
        Vec::from_iter(std::collections::BTreeSet::from_iter(absences.iter().map(|it| it.of)))
    }
}

/// The metadata quorum as one broker sees it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuorumStatus {
    /// `None` while this broker is in touch with no controller.
    pub controller: Option<BrokerId>,
    pub term: u64,
    pub committed: u64,
    pub voters: Vec<VoterStatus>,
    /// The voters on which the quorum rests while the others are down. Usually there are none.
    pub anchors: Vec<BrokerId>,
    /// Those that alone keep the voters from electing a controller.
    pub absences: Vec<Absence>,
}

impl QuorumStatus {
    pub fn voter_ids(&self) -> Vec<BrokerId> {
        self.voters.iter().map(|voter| voter.id).collect()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoterStatus {
    pub id: BrokerId,
    /// How far its log is known to reach.
    pub log_end: Option<u64>,
}
