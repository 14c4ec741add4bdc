//! The two files of the metadata folder, beside which lies a [`shoal_disk::Reserve`] for a full disk.
//!
//! `identity` says whose folder this is, in which cluster, and whom to call. `log` is a voter's: a snapshot,
//! then one frame for each sync. Other brokers keep no log, and fetch the state anew when they start.

mod frames;
mod job;
mod recover;
mod writer;

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use shoal_base::{BrokerId, ClusterId};

pub use self::job::{Done, Job};
pub use self::recover::{Found, StartError, recover};
pub use self::writer::{Ticket, Writer};
use crate::log::{Log, Position, Run};
use crate::state::State;

const IDENTITY: &str = "identity";
const LOG: &str = "log";

/// Its file holds it twice, and the log opens with a third copy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    pub broker: BrokerId,
    pub cluster: ClusterId,
    pub contacts: Vec<SocketAddr>,
}

/// Raft's hard state. `committed` is never worth a sync of its own, but is written with every entry.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Promise {
    pub term: u64,
    pub vote: Option<BrokerId>,
    /// The log was copied from peers onto an empty disk, or cut at some damage, and no controller has yet brought it
    /// up to date.
    pub blank: bool,
    pub committed: u64,
}

/// One sync's worth of the log file. The run replaces whatever followed its place.
#[derive(Debug, Serialize, Deserialize)]
struct Step {
    promise: Promise,
    run: Run,
}

/// A snapshot and the entries that follow it.
pub struct Stored {
    pub state: State,
    pub log: Log,
    pub promise: Promise,
}

impl Stored {
    pub fn at(state: State) -> Self {
        let log = Log::starting_after(Position { term: state.term, index: state.index() });
        Self {
            promise: Promise { term: state.term, vote: None, blank: false, committed: state.index() },
            log,
            state,
        }
    }
}
