//! Which followers may serve consumers (KIP-392).
//!
//! A follower serves only what it has been told is committed, and only past the [barrier](crate::barrier). It tells its leader
//! that it has readers, and for the rest of that session hears of each commit at once. Whatever it is unsure of, it leaves
//! to the leader.

use shoal_base::{BrokerId, Now, Offset, PartitionId};
use shoal_metadata::{ReplicaState, Task};
use shoal_storage::Log;

use crate::Replicas;
use crate::context::Context;
use crate::follower::Follower;
use crate::message::{FromFollower, Message};
use crate::notice::Notice;
use crate::role::Role;
use crate::timeouts::GIVE_UP;

impl Replicas {
    /// The log, if we follow and may serve from this offset. A [`Notice::Readable`] comes whenever that may have changed.
    pub fn read_as_follower(&mut self, now: Now, id: PartitionId, from: Offset) -> Option<&Log> {
        self.set_time(now);
        let (Role::Follower(follower), cx) = (self.roles.get_mut(&id)?, &mut self.cx) else { return None };
        let log = cx.log(id);
        let has_it = (log.start()..=log.end()).contains(&from) && !log.must_compact_first(from);
        if self.cut_off || !has_it || follower.is_yet_to_compact(log, from) || !follower.is_fit_to_serve(cx) {
            return None;
        }
        if follower.readers_know.replace(cx.log(id).committed()).is_none() {
            cx.links.send(follower.leader, &Message::ToLeader(follower.session, FromFollower::HasReaders));
            cx.links.peer(follower.leader)?.link.as_mut()?.has_readers = true;
        }
        Some(cx.log(id))
    }

    /// The followers to which we, as the leader, would send consumers.
    pub fn followers_for_readers(&mut self, id: PartitionId) -> Vec<BrokerId> {
        match self.roles.get(&id) {
            Some(Role::Leader(leader)) => leader.followers_for_readers(&mut self.cx),
            _ => Vec::new(),
        }
    }

    /// A follower that is cut off hears of no record, and not that it has been dropped. Its readers must not wait there.
    pub(crate) fn ping_leaders_of_readers(&mut self) {
        let (cx, mut is_any_silent) = (&mut self.cx, false);
        for peer in cx.links.peers() {
            if peer.link.as_ref().is_some_and(|link| link.has_readers) {
                peer.ping(cx.now.at);
            }
            is_any_silent |= peer.silence(&cx.clock) >= GIVE_UP;
        }
        for role in self.roles.values().take_while(|_| is_any_silent) {
            if let Role::Follower(follower) = role {
                follower.wake_readers(cx);
            }
        }
    }
}

impl Follower {
    pub fn wake_readers(&self, cx: &mut Context) {
        cx.notices.extend(self.readers_know.map(|_| Notice::Readable(self.session.partition)));
    }

    pub fn tell_readers_of_commit(&mut self, cx: &mut Context) {
        let Some(known) = &mut self.readers_know else { return };
        let committed = cx.log(self.session.partition).committed();
        if *known < committed {
            *known = committed;
            self.wake_readers(cx);
        }
    }

    fn is_fit_to_serve(&self, cx: &mut Context) -> bool {
        let ours = cx.image.partition(self.session.partition).and_then(|it| it.replica(cx.me.id));
        ours.is_some_and(|it| it.replica_state == ReplicaState::Trusted)
            && cx.may(cx.me.id, Task::StayInSync)
            && self.has_begun()
            && cx.links.peer(self.leader).is_some_and(|peer| peer.silence(&cx.clock) < GIVE_UP)
    }

    /// Whether the log may still have a value that the leader has removed for its tombstone.
    fn is_yet_to_compact(&self, log: &Log, from: Offset) -> bool {
        log.retention.is_some_and(|it| it.compact) && from.max(log.clean_before()) < self.asked_clean
    }
}
