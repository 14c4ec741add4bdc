//! What the machine remembers of its disk, so that a restart need not cast doubt on it.
//!
//! After each sync of the log, and before anything is promised on it, a memo is left in the machine's memory. A run
//! that finds on its disk all that the memo names has forgotten nothing, and is an *heir* of the run that left it.
//! `consensus/heirs.rs` says when that counts.

use serde::{Deserialize, Serialize};
use shoal_base::{ClusterId, Incarnation, decode, encode, or_default};
use shoal_disk::Disk;

use super::{HardState, Stored, frames};
use crate::log::Position;
use crate::state::State;

/// The longest line of runs. Beyond it each heir takes the place of the last, which ends the line if that had registered.
pub const LONGEST_LINE: usize = 4;

#[derive(Serialize, Deserialize)]
struct Memo {
    line: Vec<Incarnation>,
    hard_state: HardState,
    log_end: Position,
    /// The cluster, if it had several voters.
    shared: Option<ClusterId>,
    #[serde(deserialize_with = "or_default")]
    applied: Position,
}

pub fn shared(state: &State) -> Option<ClusterId> {
    (state.voters.len() > 1).then_some(state.image.cluster)
}

fn read(disk: &dyn Disk) -> Option<Memo> {
    decode(frames::take(&mut disk.memo().as_slice())?.payload).ok()
}

/// Whether the machine has seen this cluster go on beyond this disk, and with other voters.
pub fn knows_of_later_voters(disk: &dyn Disk, stored: &Stored) -> bool {
    read(disk)
        .is_some_and(|it| it.shared == Some(stored.state.image.cluster) && it.log_end > stored.log.end())
}

/// The newest entry that a voter on this machine has known to be committed, whatever has become of its folder.
pub fn last_decision(disk: &dyn Disk) -> Option<(ClusterId, Position)> {
    read(disk).and_then(|memo| Some((memo.shared?, memo.applied)))
}

pub fn leave(
    disk: &dyn Disk,
    line: &[Incarnation],
    hard_state: HardState,
    log_end: Position,
    shared: Option<ClusterId>,
    applied: Position,
) {
    let mut bytes = Vec::new();
    frames::push(&mut bytes, &encode(&Memo { line: line.to_vec(), hard_state, log_end, shared, applied }));
    disk.leave_memo(&bytes);
}

/// Only a write of the log leaves a new memo. So without this, a machine whose broker has lost its vote would bear witness
/// for ever to a history that was given up. Terms cannot tell, since that history may have the later one.
pub fn take_back(disk: &dyn Disk, cluster: ClusterId, witnessed: Position) {
    let is_beyond =
        |it: &Memo| it.shared == Some(cluster) && (1..=it.applied.index).contains(&witnessed.index);
    if let Some(Memo { line, hard_state, log_end, shared, .. }) = read(disk).filter(is_beyond) {
        leave(disk, &line, hard_state, log_end, shared, witnessed);
    }
}

/// The line that this run continues, with itself at the end. It is empty if the disk may have forgotten something.
pub fn inherit(disk: &dyn Disk, stored: &Stored, me: Incarnation) -> Vec<Incarnation> {
    let Some(Memo { mut line, shared, applied, .. }) = read(disk).filter(|it| it.is_honoured_by(stored))
    else {
        return Vec::new();
    };
    line.retain(|run| *run != me);
    if line.is_empty() {
        return Vec::new();
    }
    line.truncate(LONGEST_LINE - 1);
    line.push(me);
    leave(disk, &line, stored.hard_state, stored.log.end(), shared, applied);
    line
}

impl Memo {
    /// The disk may hold more, since a process can die between a write and its memo.
    fn is_honoured_by(&self, Stored { log, hard_state: found, .. }: &Stored) -> bool {
        let HardState { term, vote, committed, .. } = self.hard_state;
        let keeps_vote = found.term > term || found.term == term && (vote.is_none() || found.vote == vote);
        let keeps_log =
            log.position(self.log_end.index) == Some(self.log_end) && found.committed >= committed;
        keeps_vote && keeps_log && !found.blank
    }
}

#[cfg(test)]
shoal_golden::pin!("quorum-memo": Memo);
