//! What the machine remembers of its disk, so that a restart need not cast doubt on it.
//!
//! After each sync of the log, and before anything is promised on it, a receipt is left in the machine's memory. A run
//! that finds on its disk all that the receipt names has forgotten nothing, and is an *heir* of the run that left it.
//! `consensus/heirs.rs` says when that counts.

use serde::{Deserialize, Serialize};
use shoal_base::{Incarnation, decode, encode};
use shoal_disk::Disk;

use super::{Promise, Stored, frames};
use crate::log::Position;

/// The longest line of runs. A voter that restarts more often without being trusted is a suspect like any other.
pub const LONGEST_LINE: usize = 4;

#[derive(Serialize, Deserialize)]
struct Receipt {
    line: Vec<Incarnation>,
    promise: Promise,
    log_end: Position,
}

pub fn leave(disk: &dyn Disk, line: &[Incarnation], promise: Promise, log_end: Position) {
    let mut bytes = Vec::new();
    frames::push(&mut bytes, &encode(&Receipt { line: line.to_vec(), promise, log_end }));
    disk.leave_memo(&bytes);
}

/// The line that this run continues, with itself at the end. It is empty if the disk may have forgotten something.
pub fn inherit(disk: &dyn Disk, stored: &Stored, me: Incarnation) -> Vec<Incarnation> {
    let memo = disk.memo();
    let receipt = frames::take(&mut memo.as_slice()).and_then(|frame| decode::<Receipt>(frame.payload).ok());
    let Some(Receipt { mut line, .. }) = receipt.filter(|it| it.is_honoured_by(stored)) else {
        return Vec::new();
    };
    line.retain(|run| *run != me);
    if !(1..LONGEST_LINE).contains(&line.len()) {
        return Vec::new();
    }
    line.push(me);
    leave(disk, &line, stored.promise, stored.log.end());
    line
}

impl Receipt {
    /// The disk may hold more, since a process can die between a write and its receipt.
    fn is_honoured_by(&self, Stored { log, promise: found, .. }: &Stored) -> bool {
        let Promise { term, vote, committed, .. } = self.promise;
        let keeps_vote = found.term > term || found.term == term && (vote.is_none() || found.vote == vote);
        let keeps_log =
            log.position(self.log_end.index) == Some(self.log_end) && found.committed >= committed;
        keeps_vote && keeps_log && !found.blank
    }
}
