//! The leader's part in [reads at followers](crate::follower_reads).

use shoal_base::BrokerId;
use shoal_metadata::{ReplicaState, Task};

use super::Leader;
use super::progress::{Feed, Progress};
use crate::context::Context;
use crate::timeouts::SLOW;

impl Leader {
    pub fn followers_for_readers(&self, cx: &mut Context) -> Vec<BrokerId> {
        let is_fit = |it: &&Progress| {
            it.replica_state == ReplicaState::Trusted
                && cx.may(it.broker, Task::StayInSync)
                && matches!(it.feed, Feed::Streaming { .. })
                && !it.is_damaged
                && it.durability.lag(&cx.clock) < Some(SLOW)
                && cx.links.peer(it.broker).is_some_and(|peer| peer.link.is_some())
        };
        self.followers.iter().filter(is_fit).map(|it| it.broker).collect()
    }
}
