//! What the cluster has agreed on.
//!
//! A broker sends the controller a [`Request`]. The controller decides, and its decision is a list of
//! [`Record`]s. Every broker applies the same records in the same order to its [`Image`], and reads its
//! new roles from the [`Delta`]. Nothing else ever changes an image.

mod access;
mod age;
mod broker;
mod careful;
mod config;
mod deleted_names;
mod delta;
mod edit;
mod election_history;
mod event;
mod fences;
mod fencing_token;
mod first_epochs;
mod floating;
mod health;
mod image;
mod log_disk;
mod loss;
mod mirror;
mod packed;
mod page;
mod partition;
mod partitions;
mod plans;
mod quotas;
mod racks;
mod recalled;
mod record;
mod request;
mod stopping;
mod subjects;
mod tiers;
mod timelines;
mod topic;
mod usage;
mod waiting;
pub mod words;

pub use access::{Access, Acl, AclFilter, NameFilter, Operation, ResourceKind, Rule, both_spellings};
pub use age::AgeClock;
pub use broker::{Broker, ClockState, Endpoint, Listeners, Refusals, Registration};
pub use config::{
    ConfigKey, ConfigKind, GroupConfig, OffsetReset, Settings, TieringConfig, TopicConfig, TopicDefault,
    check_keys_exist_in, tidy_config_name, tidy_config_value,
};
pub use deleted_names::{DeletedNames, DeletionReport, NameHold};
pub use delta::Delta;
pub use edit::PartitionEdit;
pub use election_history::ElectionHistory;
pub use event::{Event, EventKind};
pub use fences::{Author, Fences, SubjectId};
pub use fencing_token::{Caller, Fenced, FencingToken, Issued};
pub use first_epochs::FirstEpochs;
pub use floating::{Claim, FloatingIp};
pub use health::{BrokerHealth, BrokerState, Budget, Fitness, Task};
pub use image::{Image, LEAP};
pub use log_disk::{Copied, DiskMark, LogDisk};
pub use loss::{Alarm, Losses, SetAside, Unreadable};
pub use mirror::{
    Allowance, Bound, ClosedLimit, Closure, CommitCopy, Copies, CopiesView, CopyNote, CopyRecord, CopyState,
    CopyView, Copying, Cut, CutHead, CutId, CutPart, CutScope, Fact, MIRROR_TAG, Mirror, MirrorChange, Move,
    Promotion, Promotions, Purpose, RightState, Stamp, Step, Tenure, Term, Warrant,
};
pub use partition::{Partition, ReassignmentRole, Replica, ReplicaState};
pub use partitions::Partitions;
pub use plans::{PLAN_TAG, Plan};
pub use quotas::{EntityName, QuotaEntity, QuotaKey, Quotas, Rates};
pub use racks::{Crowding, Racks};
pub use recalled::RecalledConfigs;
pub use record::Record;
pub use request::{
    Absence, Admin, Done, InSyncProposal, ListEdit, LogReport, NewPartitions, QuorumStatus, Reach, Refusal,
    RefusalKind, Reply, Request, VoterStatus,
};
pub use shoal_base::Skip;
pub use stopping::Obstacles;
pub use subjects::{Subjects, subject_of_config};
pub use tiers::{
    Announced, BadObject, Lineage, StoreId, StoreTrouble, Tier, TierChange, TierEpochs, TierProposal,
    TierRequest, Tiers, Unmarked,
};
pub use timelines::{Ownership, Relation, StoreClaim, Timeline, TimelineId, TimelineReport};
pub use topic::{Floor, Topic};
pub use usage::{DiskUsage, Usage, UsageReport};
