//! What an operator sees of a cluster. The command line, the dashboard and the metrics all show these same
//! judgements, so they cannot disagree.
//!
//! The types travel as JSON and are what `--json` prints: fields may be added, but not renamed.

mod census;
mod configuration;
mod deleted_topics;
mod findings;
mod leaderless;
mod losses;
mod mirrors;
mod object_store;
mod question;
mod roster;
mod sample;
mod status;
mod topic_loads;
mod traffic;

pub use census::{Counts, TopicSummary};
pub use configuration::{Configuration, ConfiguredTopic, Parts};
pub use deleted_topics::DeletedTopics;
pub use leaderless::Leaderless;
pub use losses::{Losses, SetAside};
pub use mirrors::{Arrivals, MirroredTopic, Standstill, Standstills, Turnstile};
pub use object_store::{ObjectStore, TimelineStatus};
pub use question::{DID_NOTHING, IN_DOUBT_TAG, Question, UNKNOWN_QUESTION, UNLISTED_TAG};
pub use roster::{Presence, Roster, RosterEntry};
pub use sample::{
    Busiest, Debt, Floating, Freshness, Load, Modes, Sample, Shedding, Throttling, TransactionTally,
};
pub use shoal_metadata::MIRROR_TAG;
pub use status::{BrokerStatus, Finding, Happening, Health, ShownState, Status, Viewpoint};
pub use topic_loads::{TopicLoad, TopicLoads, TopicTraffic};
pub use traffic::{Meter, Second, Traffic, Waits};
