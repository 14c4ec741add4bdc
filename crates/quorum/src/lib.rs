//! The metadata log: one order of decisions, which every broker applies.
//!
//! - `founding` gets a broker with an empty folder into a cluster, or makes one on the word of an `operator`.
//! - `consensus` is Raft among a few voters, with stricter counting for those that have restarted.
//! - `spread` carries committed entries to everybody else, and to voters that have fallen behind.
//! - `site` keeps a cluster apart from copies of itself that run elsewhere.
//! - `store` keeps a voter's log, and every broker's identity, on disk.
//! - `member` passes events between those, and [`Quorum`] is the face of it all.
//!
//! What the records mean is not this crate's business, with one exception: a voter is believed once the
//! log shows the registration of its present run.

mod consensus;
mod founding;
mod log;
mod member;
mod message;
mod operator;
mod quorum;
mod site;
mod snapshot;
mod spread;
mod state;
mod store;

use std::net::SocketAddr;

use shoal_base::{ClusterId, Sender};

pub use message::Message;
pub use operator::{Copies, Instruction, Report, Situation, Step, next_step_of_adopt, next_step_of_init};
pub use quorum::{Quorum, Read};
pub use site::Site;
pub use store::{Done, Job, StartError};

#[derive(Clone, Debug)]
pub struct Config {
    pub me: Sender,
    pub rack: String,
    pub join: Vec<SocketAddr>,
    /// Belong to this cluster only, and never found one.
    pub pinned: Option<ClusterId>,
    /// The cluster whose logs this broker holds. Like a pinned one, it is the only one that the broker joins.
    pub logs_of: Option<ClusterId>,
    /// The operator's override: if no controller appears and the term is still no newer than this, become
    /// the only voter. Decisions that this broker cannot find are lost. Naming the term makes the
    /// override work once, so a flag that is left in place does no harm.
    pub take_over: Option<u64>,
    /// The newest cluster version of this binary, at which a cluster that it founds begins.
    pub version: shoal_base::Version,
    pub seed: u64,
}

/// The metadata that a broker had, until it was given another history's.
pub struct LostHistory {
    pub image: shoal_metadata::Image,
    /// The index of the last entry that is in both.
    pub shared_until: u64,
}

/// What a join list with host names stands for at present.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct JoinList {
    /// Empty only for a member, since to anyone else an empty list means a cluster of one.
    pub addresses: Vec<SocketAddr>,
    /// The names that have not resolved yet.
    pub unresolved: Vec<String>,
}

#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "nearly every output is a message")]
pub enum Output {
    Send {
        to: SocketAddr,
        message: Message,
    },
    Disk(Job),
    /// A bare TCP connect. If it is refused, say so with [`Quorum::handle_knock_refused`].
    Knock(SocketAddr),
    /// The broker must exit with this sentence.
    Fatal(String),
}

/// "a, b, c", for sentences that people read.
fn listed<T: ToString>(items: impl IntoIterator<Item = T>) -> String {
    items.into_iter().map(|item| item.to_string()).collect::<Vec<_>>().join(", ")
}
