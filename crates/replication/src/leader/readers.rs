//! The leader's part in [reads at followers](crate::follower_reads).

use shoal_base::{BrokerId, Offset};
use shoal_metadata::{ReplicaState, Task};

use super::Leader;
use super::progress::{Feed, Progress};
use crate::context::Context;
use crate::message::{FromLeader, Message};
use crate::timeouts::SLOW;

impl Leader {
    pub fn followers_for_readers(&self, cx: &mut Context) -> Vec<BrokerId> {
        let is_fit = |it: &&Progress| {
            it.replica_state == ReplicaState::Trusted
                && cx.may(it.broker, Task::StayInSync)
                && matches!(it.feed, Feed::Streaming { .. })
                && !it.is_damaged
                && it.durability.lag(&cx.clock) < Some(SLOW)
                && cx.broker.links.peer(it.broker).is_some_and(|peer| peer.link.is_some())
        };
        self.followers.iter().filter(is_fit).map(|it| it.broker).collect()
    }

    pub(super) fn tell_followers_with_readers(&self, cx: &mut Context, high_watermark: Offset) {
        for follower in self.followers.iter() {
            if let Some(session) = follower.readers_in.filter(|&it| follower.was_sent(it, high_watermark)) {
                cx.broker.links.send(
                    follower.broker,
                    &Message::ToFollower(session, FromLeader::Readable(high_watermark)),
                );
            }
        }
    }
}
