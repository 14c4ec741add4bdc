//! A tombstone's life begins only when no leader, now or later, can serve a value that it replaced.
//!
//! Replicas compact at different times. If each counted from its own pass, a consumer could read a value from one leader,
//! and find its tombstone purged by the next. So a replica [promises](shoal_storage::Log::promised) on its disk to serve
//! no such value, and the life begins once all that count have promised.
//!
//! - **A trusted follower is asked to compact,** and promises when it has. Its readers then need never wait.
//! - **Any other must promise at once,** before it is vouched for, since tombstones may have aged without it. If it is
//!   elected before it has compacted, its readers wait for that.
//! - **For one that is away, the promise goes on record,** since an operator may force it to lead with no other copy up.

use shoal_base::{BrokerId, LeaderEpoch, Offset, PartitionId, Version, mark};
use shoal_metadata::ReplicaState;

use super::progress::{Feed, Progress};
use crate::asks::Asks;
use crate::context::{AfterSync, Asked, Context};
use crate::message::{Compaction, FromLeader, Message};
use crate::timeouts::ASK_AGAIN_AT_LEISURE;

#[derive(Default)]
pub struct Tombstones {
    /// How far our own log has promised.
    own_written: Offset,
    pub own_synced: Offset,
    asked: Asked,
}

impl Tombstones {
    /// Returns whether to look again, though nobody says anything.
    /// It `is_too_early` while an earlier leader may still serve.
    pub fn review(
        &mut self,
        cx: &mut Context,
        id: PartitionId,
        epoch: LeaderEpoch,
        followers: &mut [Progress],
        is_too_early: bool,
        asks: &mut Asks,
    ) -> bool {
        let before = cx.log(id).promised();
        if before == 0 {
            return false;
        }
        if std::mem::replace(&mut self.own_written, before) != before {
            cx.after_sync(AfterSync::LeaderPromised(id, epoch, before));
        }
        let counted = followers.iter().filter(|follower| follower.counts());
        let promised = counted.map(Progress::promised).fold(self.own_synced, Offset::min);
        let binding = promised.min(binding_on_all(cx, id, followers));
        if !is_too_early {
            cx.disk.store.age_tombstones(cx.now, id, binding);
        }
        let awaits_record = binding.max(cx.log(id).aging_before()) < promised;
        if awaits_record && self.asked.again_after(cx, ASK_AGAIN_AT_LEISURE) {
            mark!("replication: a promise goes on record for a replica that is away");
            asks.promises.push((id, epoch, promised));
        }
        let aging_before = cx.log(id).aging_before();
        let mut is_any_untold = false;
        for follower in followers {
            let is_binding = follower.replica_state != ReplicaState::Trusted;
            is_any_untold |= !tell(cx, follower, Compaction { before, is_binding, aging_before });
        }
        is_any_untold || awaits_record || is_too_early && aging_before < before
    }
}

/// How far every other log would have to compact, if it were forced to lead.
fn binding_on_all(cx: &Context, id: PartitionId, followers: &[Progress]) -> Offset {
    if cx.image.version < Version::V12 {
        return Offset::MAX;
    }
    let of_strays = cx.image.has_strays(id).then_some(0);
    let promised = followers.iter().map(Progress::promised).chain(of_strays).min().unwrap_or(Offset::MAX);
    promised.max(cx.image.election_history(id).map_or(0, |it| it.forgotten_promise))
}

/// Returns false if the follower has yet to be sent the records in question.
fn tell(cx: &mut Context, follower: &mut Progress, compaction: Compaction) -> bool {
    let (Feed::Streaming { session, sent, .. } | Feed::Ended { session, sent, .. }) = follower.feed else {
        return true;
    };
    if sent < compaction.before {
        return !is_being_fed(cx, follower.broker, &follower.feed);
    }
    if let Some(deletions) = follower.deletions.as_mut().filter(|it| it.compaction != Some(compaction)) {
        mark!("replication: a returning follower is bound to compact", if compaction.is_binding);
        deletions.compaction = Some(compaction);
        cx.broker.links.send(follower.broker, &Message::ToFollower(session, FromLeader::Compact(compaction)));
    }
    true
}

fn is_being_fed(cx: &mut Context, broker: BrokerId, feed: &Feed) -> bool {
    matches!(feed, Feed::Streaming { .. })
        && cx.broker.links.peer(broker).is_some_and(|peer| peer.link.is_some())
}
