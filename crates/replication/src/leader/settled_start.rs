//! Clients are told of a log start offset only once no successor can have a lower one.
//!
//! Our own start can be ahead of an in-sync follower's: we do not wait for one that is down or full, and we may have
//! been elected in the middle of a deletion. If that follower does not catch up, the start goes into the metadata log.
//! Our own disk counts like a follower's, or the start might be on one disk alone.

use std::time::Duration;

use shoal_base::{Moment, Offset};
use shoal_metadata::{Floor, Task};

use super::Leader;
use super::progress::Progress;
use crate::context::{AfterSync, Asked, Context};
use crate::notice::Notice;
use crate::review::Asks;

/// For a follower that is in service. After the loss of a rack, a record for every partition would be too many.
const PATIENCE: Duration = Duration::from_secs(2);

/// The time that an earlier leader has to send what it has gathered for reads that arrived while it led.
const OUTLIVED_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct SettledStart {
    offset: Offset,
    /// When our own start was found to be ahead of it.
    behind_since: Option<Moment>,
    asked: Asked,
    /// The last start of our own that we have had the disk confirm, and the last that it has confirmed.
    own_written: Offset,
    own_synced: Offset,
}

impl Leader {
    /// Until then an earlier leader may still serve what we have deleted.
    pub fn predecessors_serve_until(&self, cx: &Context) -> Moment {
        let is_first = self.epoch == cx.image.first_epochs.of(self.id.topic);
        if is_first { Moment::START } else { self.elected_at + OUTLIVED_AFTER }
    }

    pub fn is_start_settled(&self, cx: &Context) -> bool {
        let start = cx.log(self.id).start();
        let floors = || cx.image.topic(self.id.topic).map_or(&[][..], |topic| topic.floors_of(self.id.index));
        start <= self.settled_start.offset
            || start <= self.settled_start.own_synced && self.followers_before(start).next().is_none()
            || floors().iter().any(|floor| floor.offset >= start)
    }

    pub fn handle_own_start(&mut self, cx: &mut Context, start: Offset) {
        self.settled_start.own_synced = start;
        cx.notices.push_back(Notice::Readable(self.id));
    }

    /// Returns whether anything is still outstanding.
    pub(super) fn review_start(&mut self, cx: &mut Context, asks: &mut Asks) -> bool {
        let (offset, now) = (cx.log(self.id).start(), cx.now.at);
        if self.is_start_settled(cx) {
            cx.notices.extend((self.settled_start.offset < offset).then_some(Notice::Readable(self.id)));
            self.settled_start = SettledStart { offset, ..SettledStart::default() };
            return false;
        }
        if std::mem::replace(&mut self.settled_start.own_written, offset) < offset {
            cx.after_sync(AfterSync::LeaderDeleted(self.id, self.epoch, offset));
        }
        let is_hopeless = now - *self.settled_start.behind_since.get_or_insert(now) >= PATIENCE
            || self.followers_before(offset).any(|follower| !cx.may(follower.broker, Task::StoreWrites));
        if is_hopeless && self.settled_start.asked.again(cx) {
            let floor = Floor { offset, epoch: cx.log(self.id).epoch_at(offset - 1).unwrap_or(self.epoch) };
            asks.floors.push((self.id, self.epoch, floor));
        }
        true
    }

    /// The start that a session began with is on the follower's disk only once it has reported a sync.
    fn followers_before(&self, start: Offset) -> impl Iterator<Item = &Progress> {
        let has_synced = move |it: &Progress| it.has_deleted(start) && it.durability.records.synced.is_some();
        self.followers.iter().filter(move |follower| follower.counts() && !has_synced(follower))
    }
}
