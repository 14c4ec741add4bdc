//! What the machine remembers of its disk, so that a restart need not cast doubt on it.
//!
//! After each sync of the log, and before anything is promised on it, a sync watermark is left in the machine's memory. A run
//! that finds on its disk all that the sync watermark names has forgotten nothing, and is a *verified restart* of the run that left it.
//! `consensus/verified_restarts.rs` says when that counts.
//!
//! A write that cuts or rewrites the log may remove the entry that the sync watermark names. So its own sync watermark is first put behind
//! that one, and a disk need honour only either.

use serde::{Deserialize, Serialize};
use shoal_base::{ClusterId, Incarnation, decode, encode, or_default};
use shoal_disk::Disk;

use super::{HardState, Stored, frames};
use crate::log::Position;
use crate::state::State;

/// The longest line of runs. Beyond it each verified restart takes the place of the last, which ends the line if that had registered.
pub const LONGEST_LINE: usize = 4;

#[derive(Serialize, Deserialize)]
pub struct SyncWatermark {
    pub line: Vec<Incarnation>,
    pub hard_state: HardState,
    pub log_end: Position,
    /// The cluster, if it had several voters.
    pub shared: Option<ClusterId>,
    #[serde(deserialize_with = "or_default")]
    pub applied: Position,
    /// Whether the folder may have been replaced by a clone since the first run of the line.
    #[serde(deserialize_with = "or_default")]
    pub may_be_a_clone: bool,
}

pub fn shared(state: &State) -> Option<ClusterId> {
    (state.voters.len() > 1).then_some(state.image.cluster)
}

fn read(disk: &dyn Disk) -> Option<SyncWatermark> {
    read_both(disk).next()
}

/// The sync watermark, and then any that was announced.
fn read_both(disk: &dyn Disk) -> impl Iterator<Item = SyncWatermark> {
    let bytes = disk.sync_watermark();
    let mut rest = bytes.as_slice();
    [(); 2]
        .map(|()| decode(frames::take(&mut rest)?.payload).ok())
        .into_iter()
        .map_while(|sync_watermark| sync_watermark)
}

/// The machine keeps what lies beyond the bytes that are written, so an empty frame stands for no announcement.
fn write(disk: &dyn Disk, sync_watermark: &SyncWatermark, announced: Option<&SyncWatermark>) {
    let mut bytes = Vec::new();
    frames::push(&mut bytes, &encode(sync_watermark));
    frames::push(&mut bytes, &announced.map(encode).unwrap_or_default());
    disk.leave_sync_watermark(&bytes);
}

/// Whether the machine has seen this cluster go on beyond this disk, and with other voters.
pub fn knows_of_later_voters(disk: &dyn Disk, stored: &Stored) -> bool {
    read_both(disk)
        .min_by_key(|it| it.log_end)
        .is_some_and(|it| it.shared == Some(stored.state.image.cluster) && it.log_end > stored.log.end())
}

/// The newest entry that a voter on this machine has known to be committed, whatever has become of its folder.
pub fn last_decision(disk: &dyn Disk) -> Option<(ClusterId, Position)> {
    read(disk).and_then(|sync_watermark| Some((sync_watermark.shared?, sync_watermark.applied)))
}

pub fn leave(disk: &dyn Disk, sync_watermark: &SyncWatermark) {
    write(disk, sync_watermark, None);
}

/// To be called before the write that `coming` will follow. It leaves the log alone up to `keeps`, or else rewrites it.
pub fn announce(disk: &dyn Disk, coming: &SyncWatermark, keeps: Option<Position>) {
    if let Some(last) = read(disk).filter(|last| Some(last.log_end) != keeps) {
        write(disk, &last, Some(coming));
    }
}

/// Only a write of the log leaves a new sync watermark. So without this, a machine whose broker has lost its vote would bear witness
/// for ever to a history that was given up. Terms cannot tell, since that history may have the later one.
pub fn take_back(disk: &dyn Disk, cluster: ClusterId, witnessed: Position) {
    let is_beyond =
        |it: &SyncWatermark| it.shared == Some(cluster) && (1..=it.applied.index).contains(&witnessed.index);
    if let Some(sync_watermark) = read(disk).filter(is_beyond) {
        leave(disk, &SyncWatermark { applied: witnessed, ..sync_watermark });
    }
}

/// The line that this run continues, with itself at the end, and whether its folder may be a clone. There is none if the disk may
/// have forgotten something. A clone has not, so it may vote, but its original may go on as well.
pub fn inherit(disk: &dyn Disk, stored: &Stored, me: Incarnation) -> Option<(Vec<Incarnation>, bool)> {
    let SyncWatermark { mut line, shared, applied, may_be_a_clone, .. } =
        read_both(disk).find(|it| it.is_honoured_by(stored))?;
    line.retain(|run| *run != me);
    if line.is_empty() {
        return None;
    }
    let may_be_a_clone = may_be_a_clone || disk.has_replaced_a_folder();
    line.truncate(LONGEST_LINE - 1);
    line.push(me);
    let (hard_state, log_end) = (stored.hard_state, stored.log.end());
    leave(disk, &SyncWatermark { line: line.clone(), hard_state, log_end, shared, applied, may_be_a_clone });
    Some((line, may_be_a_clone))
}

impl SyncWatermark {
    /// The disk may hold more, since a process can die between a write and its sync watermark.
    fn is_honoured_by(&self, Stored { log, hard_state: found, .. }: &Stored) -> bool {
        let HardState { term, vote, committed, .. } = self.hard_state;
        let keeps_vote = found.term > term || found.term == term && (vote.is_none() || found.vote == vote);
        let keeps_log =
            log.position(self.log_end.index) == Some(self.log_end) && found.committed >= committed;
        keeps_vote && keeps_log && !found.blank
    }
}

#[cfg(test)]
shoal_golden::pin!("quorum-memo": SyncWatermark);
