//! What the machine remembers of its disk, so that a restart need not cast doubt on it.
//!
//! After each sync of the log, and before anything is promised on it, a memo is left in the machine's memory. A run
//! that finds on its disk all that the memo names has forgotten nothing, and is an *heir* of the run that left it.
//! `consensus/heirs.rs` says when that counts.
//!
//! A write that cuts or rewrites the log may remove the entry that the memo names. So its own memo is first put behind
//! that one, and a disk need honour only either.

use serde::{Deserialize, Serialize};
use shoal_base::{ClusterId, Incarnation, decode, encode, or_default};
use shoal_disk::Disk;

use super::{HardState, Stored, frames};
use crate::log::Position;
use crate::state::State;

/// The longest line of runs. Beyond it each heir takes the place of the last, which ends the line if that had registered.
pub const LONGEST_LINE: usize = 4;

#[derive(Serialize, Deserialize)]
pub struct Memo {
    pub line: Vec<Incarnation>,
    pub hard_state: HardState,
    pub log_end: Position,
    /// The cluster, if it had several voters.
    pub shared: Option<ClusterId>,
    #[serde(deserialize_with = "or_default")]
    pub applied: Position,
}

pub fn shared(state: &State) -> Option<ClusterId> {
    (state.voters.len() > 1).then_some(state.image.cluster)
}

fn read(disk: &dyn Disk) -> Option<Memo> {
    read_both(disk).next()
}

/// The memo, and then any that was announced.
fn read_both(disk: &dyn Disk) -> impl Iterator<Item = Memo> {
    let bytes = disk.memo();
    let mut rest = bytes.as_slice();
    [(); 2].map(|()| decode(frames::take(&mut rest)?.payload).ok()).into_iter().map_while(|memo| memo)
}

/// The machine keeps what lies beyond the bytes that are written, so an empty frame stands for no announcement.
fn write(disk: &dyn Disk, memo: &Memo, announced: Option<&Memo>) {
    let mut bytes = Vec::new();
    frames::push(&mut bytes, &encode(memo));
    frames::push(&mut bytes, &announced.map(encode).unwrap_or_default());
    disk.leave_memo(&bytes);
}

/// Whether the machine has seen this cluster go on beyond this disk, and with other voters.
pub fn knows_of_later_voters(disk: &dyn Disk, stored: &Stored) -> bool {
    read_both(disk)
        .min_by_key(|it| it.log_end)
        .is_some_and(|it| it.shared == Some(stored.state.image.cluster) && it.log_end > stored.log.end())
}

/// The newest entry that a voter on this machine has known to be committed, whatever has become of its folder.
pub fn last_decision(disk: &dyn Disk) -> Option<(ClusterId, Position)> {
    read(disk).and_then(|memo| Some((memo.shared?, memo.applied)))
}

pub fn leave(disk: &dyn Disk, memo: &Memo) {
    write(disk, memo, None);
}

/// To be called before the write that `coming` will follow. It leaves the log alone up to `keeps`, or else rewrites it.
pub fn announce(disk: &dyn Disk, coming: &Memo, keeps: Option<Position>) {
    if let Some(last) = read(disk).filter(|last| Some(last.log_end) != keeps) {
        write(disk, &last, Some(coming));
    }
}

/// Only a write of the log leaves a new memo. So without this, a machine whose broker has lost its vote would bear witness
/// for ever to a history that was given up. Terms cannot tell, since that history may have the later one.
pub fn take_back(disk: &dyn Disk, cluster: ClusterId, witnessed: Position) {
    let is_beyond =
        |it: &Memo| it.shared == Some(cluster) && (1..=it.applied.index).contains(&witnessed.index);
    if let Some(memo) = read(disk).filter(is_beyond) {
        leave(disk, &Memo { applied: witnessed, ..memo });
    }
}

/// The line that this run continues, with itself at the end. It is empty if the disk may have forgotten something.
pub fn inherit(disk: &dyn Disk, stored: &Stored, me: Incarnation) -> Vec<Incarnation> {
    let Some(Memo { mut line, shared, applied, .. }) = read_both(disk).find(|it| it.is_honoured_by(stored))
    else {
        return Vec::new();
    };
    line.retain(|run| *run != me);
    if line.is_empty() {
        return Vec::new();
    }
    line.truncate(LONGEST_LINE - 1);
    line.push(me);
    let (hard_state, log_end) = (stored.hard_state, stored.log.end());
    leave(disk, &Memo { line: line.clone(), hard_state, log_end, shared, applied });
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
