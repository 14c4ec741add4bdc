//! Clients are told of a log start offset only once no successor can have a lower one.
//!
//! Our own start can be ahead of an in-sync follower's: we do not wait for one that is down or full, and we may have
//! been elected in the middle of a deletion. If that follower does not catch up, the start goes into the metadata log.
//! Our own disk counts like a follower's, or the start might be on one disk alone.

use std::ops::Range;
use std::time::Duration;

use shoal_base::{LeaderEpoch, Moment, Offset, PartitionId};
use shoal_metadata::{Floor, Task};
use shoal_storage::Log;

use super::progress::Progress;
use crate::asks::Asks;
use crate::context::{AfterSync, Asked, Context};
use crate::notice::Notice;

/// For a follower that is in service. After the loss of a rack, a record for every partition would be too many.
const PATIENCE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct SettledStart {
    offset: Offset,
    /// When our own start was found to be ahead of it.
    behind_since: Option<Moment>,
    asked: Asked,
    /// The last start of our own that we have had the disk confirm, and the last that it has confirmed.
    own_written: Offset,
    pub own_synced: Offset,
}

impl SettledStart {
    pub fn is_settled(&self, cx: &Context, id: PartitionId, followers: &[Progress]) -> bool {
        let start = cx.log(id).start();
        // A tier's start is in the metadata, unless that has yet to hear of what was deleted before the topic was tiered.
        if let Some(remote) = tier_to_go_by(cx.log(id)) {
            return !remote.is_empty() || start <= remote.end.max(self.offset);
        }
        let floors = || cx.image.topic(id.topic).map_or(&[][..], |topic| topic.floors_of(id.index));
        start <= self.offset
            || start <= self.own_synced && followers_before(followers, start).next().is_none()
            || floors().iter().any(|floor| floor.offset >= start)
    }

    /// Returns whether anything is still outstanding.
    pub fn review(
        &mut self,
        cx: &mut Context,
        id: PartitionId,
        epoch: LeaderEpoch,
        followers: &[Progress],
        asks: &mut Asks,
    ) -> bool {
        let (offset, now) = (cx.log(id).start(), cx.now.at);
        if tier_to_go_by(cx.log(id)).is_some() {
            return false;
        }
        if self.is_settled(cx, id, followers) {
            cx.notices.extend((self.offset < offset).then_some(Notice::Readable(id)));
            *self = Self { offset, ..Self::default() };
            return false;
        }
        if std::mem::replace(&mut self.own_written, offset) < offset {
            cx.after_sync(AfterSync::LeaderDeleted(id, epoch, offset));
        }
        let is_hopeless = now - *self.behind_since.get_or_insert(now) >= PATIENCE
            || followers_before(followers, offset)
                .any(|follower| !cx.may(follower.broker, Task::StoreWrites));
        if is_hopeless && self.asked.again(cx) {
            let floor = Floor { offset, epoch: cx.log(id).epoch_at(offset - 1).unwrap_or(epoch) };
            asks.floors.push((id, epoch, floor));
        }
        true
    }
}

/// A topic that has just been tiered keeps its start as it did before, until the store has been heard.
fn tier_to_go_by(log: &Log) -> Option<Range<Offset>> {
    log.remote().filter(|_| !log.is_newly_tiered())
}

/// The start that a session began with is on the follower's disk only once it has reported a sync.
fn followers_before(followers: &[Progress], start: Offset) -> impl Iterator<Item = &Progress> {
    let has_synced = move |it: &Progress| it.has_deleted(start) && it.durability.records.synced.is_some();
    followers.iter().filter(move |follower| follower.counts() && !has_synced(follower))
}
