//! The *uncommitted tail* is the end of a leader's log for which an in-sync follower has no room. It can never be committed.
//! While it is there, a new leader cannot tell its latest offset, and retention cannot pass it.
//!
//! - **If no leader can have committed it, it is cut.** That takes a new epoch, since its offsets will be used again.
//! - **Otherwise it stays until it has expired,** and the follower then skips it. That is so only if both have
//!   restarted: it may then have been acknowledged, and the follower have come back with an old disk.

use shoal_base::{Offset, mark};
use shoal_metadata::ReplicaState;

use super::Leader;
use super::progress::{Feed, Progress};
use crate::context::Context;

impl Leader {
    /// If the follower is full: from where on our log can go, because no leader can have committed any of it. That is so
    /// of our own records above the high watermark and any early commit, and of all that a trusted follower has not synced.
    pub(super) fn needless_from(&self, cx: &Context, follower: &Progress) -> Option<Offset> {
        let log = cx.log(self.id);
        let lacks_from = match follower.feed {
            _ if follower.replica_state != ReplicaState::Trusted => None,
            Feed::Unfit { end, .. } => Some(follower.unstored_from.map_or(end, |from| from.min(end))),
            Feed::Streaming { .. } | Feed::Ended { .. } if follower.durability.records.synced.is_none() => {
                follower.unstored_from
            }
            _ => None,
        };
        let inherited_end = lacks_from.map_or(self.epoch_start, |from| from.min(self.epoch_start));
        let from = inherited_end.max(log.committed()).max(self.early_commits_within(follower));
        (follower.is_full && follower.live && follower.is_in_sync() && from < log.end()).then_some(from)
    }

    /// For the moment at which our epoch ends. Any other leader may have the uncommitted tail too, and may commit it.
    pub(super) fn cut_uncommitted_tail(&self, cx: &mut Context) {
        let next = cx.image.partition(self.id).filter(|it| it.epoch == self.epoch.next());
        let leads_on = next.is_some_and(|it| it.leader == Some(cx.me.id));
        let from = self.followers.iter().filter_map(|follower| self.needless_from(cx, follower)).min();
        if let Some(from) = from.filter(|_| leads_on) {
            mark!("replication: a leader cuts what a full follower has no room for");
            cx.disk.store.truncate(self.id, from);
        }
    }

    /// Retention has no more use for the records before this offset, whether or not they were committed.
    pub fn skip_uncommitted_tail(&mut self, cx: &mut Context, expired_before: Offset) {
        let start = expired_before.min(self.epoch_start).min(cx.log(self.id).spared_from());
        for follower in self.followers.iter_mut().filter(|it| it.replica_state == ReplicaState::Suspect) {
            if let Feed::Unfit { session, end } = follower.feed
                && end.max(cx.log(self.id).committed()) < start
            {
                follower.feed = Feed::Restarting { session, not_before: start };
                cx.broker.links.peer(follower.broker).into_iter().for_each(|peer| peer.fall_behind(self.id));
            }
        }
    }
}
