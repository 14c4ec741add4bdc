//! The two files of the metadata folder, beside which lies a [`shoal_disk::Reserve`] for a full disk.
//!
//! `identity` says whose folder this is, in which cluster, whom to call, and how far the log had got. `log` is a voter's:
//! a snapshot, then one frame for each sync. Other brokers keep no log, and fetch the state anew when they start.

mod frames;
mod job;
mod recover;
mod sync_watermark;
mod writer;

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use shoal_base::{BrokerId, ClusterId, Incarnation, or_default};

pub use self::job::{Done, Job};
pub use self::recover::{Found, StartError, recover};
pub use self::sync_watermark::{LONGEST_LINE, last_decision};
pub use self::writer::{Lsn, Writer};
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
    /// The newest entry that this broker has known to be committed, unless its own log holds that.
    #[serde(deserialize_with = "or_default")]
    pub witnessed: Position,
}

/// Raft's hard state. `committed` is never worth a sync of its own, but is written with every entry.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct HardState {
    pub term: u64,
    pub vote: Option<BrokerId>,
    /// The log was copied from peers onto an empty disk, or cut at some damage, and no controller has yet brought it
    /// up to date.
    pub blank: bool,
    pub committed: u64,
}

/// Where a voter's disk comes from, as far as it can tell.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Past {
    /// Its log file is a copy, or lacks what its machine remembers. So it may be a backup, and it has not registered since.
    pub is_copy: bool,
    /// The first state that it was given did not name its broker. So if it is blank, it has had nothing to forget.
    pub is_first: bool,
    /// The last trusted run and its verified restarts, if the disk has lost nothing since. Only a sync watermark keeps this, never the log.
    pub line: Vec<Incarnation>,
}

/// One sync's worth of the log file. The run replaces whatever followed its place.
#[derive(Debug, Serialize, Deserialize)]
struct Step {
    hard_state: HardState,
    run: Run,
    #[serde(deserialize_with = "or_default")]
    origin: Origin,
}

/// What the log keeps of a [`Past`].
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Origin {
    is_copy: bool,
    is_first: bool,
    /// Of the file into which the step was written.
    birth: Option<u64>,
}

impl Past {
    fn origin(&self) -> Origin {
        Origin { is_copy: self.is_copy, is_first: self.is_first, birth: None }
    }
}

/// A snapshot and the entries that follow it.
pub struct Stored {
    pub state: State,
    pub log: Log,
    pub hard_state: HardState,
    pub past: Past,
    /// The machine remembers more than this, from a time when there were several voters.
    pub had_later_voters: bool,
    /// The log itself says so, whatever the machine remembers.
    pub has_copied_files: bool,
}

impl Stored {
    pub fn at(state: State) -> Self {
        let log = Log::starting_after(Position { term: state.term, index: state.index() });
        Self {
            hard_state: HardState { term: state.term, vote: None, blank: false, committed: state.index() },
            past: Past::default(),
            had_later_voters: false,
            has_copied_files: false,
            log,
            state,
        }
    }
}

#[cfg(test)]
shoal_golden::pin!("quorum-files": Identity, Step);
