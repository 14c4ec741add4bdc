//! How the replicas of a partition come to delete the same records. Only the leader decides what has expired,
//! and only by [settings that are known to be in force](crate::expiry).
//!
//! - **The log start offset moves on the followers first.** The leader's own moves once every in-sync follower
//!   in service has synced the new one, so what a client has seen deleted is deleted on any successor.
//! - **Every session begins with the higher of the two starts,** so a replica that was away, or that leads with
//!   an old disk, catches up with what was deleted meanwhile.
//! - **A follower never skips a tombstone.** The leader purges none that a follower in session has yet to be
//!   sent, and one that comes back too late for a tombstone must drop its log and copy the leader's.

use shoal_base::{Offset, PartitionId, mark};
use shoal_metadata::Task;
use shoal_storage::{Cutoffs, Log};

use super::progress::{Feed, Progress};
use crate::context::Context;
use crate::message::{FromLeader, Message, Position};
use crate::safekeeping::raise_start;

/// Whether a follower that has our log up to `end` may hold a value whose tombstone we can no longer send.
///
/// It holds none if it has nothing that we still keep, or if all it has was copied from a log that was already
/// purged as far as ours.
pub fn would_miss_tombstones(log: &Log, end: Offset, purged: Offset) -> bool {
    let would_miss = log.start() < end && end.max(purged) < log.purged();
    mark!("replication: a follower is too late for a tombstone", if would_miss);
    would_miss
}

#[derive(Default)]
pub struct Deletion {
    /// How much of the log is to go. Our own log follows once the followers have been dealt with.
    expired: Cutoffs,
}

impl Deletion {
    pub fn add(&mut self, expired: Cutoffs) {
        self.expired = self.expired.furthest(expired);
    }

    /// For a follower whose log has proved to be a prefix of ours. Returns the cutoffs that it must apply, and
    /// how far our log is purged.
    pub fn compare(
        &mut self,
        cx: &mut Context,
        id: PartitionId,
        follower: Option<&mut Progress>,
        theirs: Position,
    ) -> (Cutoffs, Offset) {
        // An earlier leader deleted this. Their log is a prefix of ours, so the offset is of our history.
        if theirs.start > self.expired.start {
            self.expired.start = theirs.start;
            cx.disk.store.raise_start(id, theirs.start.min(cx.log(id).committed()));
        }
        // A purge that has been decided, and has yet to happen, would overtake this follower.
        if theirs.end < cx.log(id).cutoffs().purge {
            cx.disk.store.call_off_purge(id);
        }
        let (cutoffs, purged) = (cx.log(id).cutoffs(), cx.log(id).purged());
        if let Some(deletions) = follower.and_then(|follower| follower.deletions.as_mut()) {
            (deletions.told, deletions.start, deletions.purged) =
                (cutoffs, theirs.start.max(cutoffs.start), purged);
        }
        (cutoffs, purged)
    }

    /// Takes the next steps towards deleting what has expired. Returns whether any remain.
    pub fn review(&mut self, cx: &mut Context, id: PartitionId, followers: &mut [Progress]) -> bool {
        let log = cx.log(id);
        self.expired = self.expired.furthest(log.cutoffs());
        let (Cutoffs { start, purge }, committed) = (self.expired, log.committed());

        if followers.iter().all(|follower| !is_yet_to_be_sent(cx, follower, purge)) {
            cx.disk.store.purge_before(id, purge);
        }
        mark!("replication: a purge waits for a follower", if cx.log(id).cutoffs().purge < purge);
        let cutoffs = Cutoffs { start, ..cx.log(id).cutoffs() };
        let mut all_told = true;
        for follower in followers.iter_mut() {
            all_told &= tell(cx, follower, cutoffs);
        }
        if start <= committed && !followers.iter().any(|follower| holds_up(cx, follower, start)) {
            raise_start(cx, id, start);
        }
        !all_told || cx.log(id).cutoffs() != self.expired
    }
}

/// A session is on record until the next link replaces it, so one whose link is gone must not be waited for.
fn is_yet_to_be_sent(cx: &mut Context, follower: &Progress, offset: Offset) -> bool {
    matches!(follower.feed, Feed::Streaming { sent, .. } if sent < offset)
        && cx.broker.links.peer(follower.broker).is_some_and(|peer| peer.link.is_some())
}

/// Returns false if the follower must be told later, because it would take batches before the start afterwards.
fn tell(cx: &mut Context, follower: &mut Progress, cutoffs: Cutoffs) -> bool {
    let is_too_early = is_yet_to_be_sent(cx, follower, cutoffs.start);
    let Some(deletions) = follower.deletions.as_mut().filter(|it| it.told != cutoffs) else { return true };
    if !is_too_early {
        deletions.told = cutoffs;
        cx.broker
            .links
            .send(follower.broker, &Message::ToFollower(deletions.session, FromLeader::Delete(cutoffs)));
    }
    !is_too_early
}

/// We do not wait for a follower that is down or whose disk is full, since deleting may be what ends the trouble.
fn holds_up(cx: &Context, follower: &Progress, start: Offset) -> bool {
    follower.counts() && !follower.has_deleted(start) && cx.may(follower.broker, Task::StoreWrites)
}
