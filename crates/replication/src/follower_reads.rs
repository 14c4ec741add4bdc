//! Which followers may serve consumers (KIP-392).
//!
//! A follower serves only what it has been told is committed, and only past the [barrier](crate::barrier). It tells its leader
//! that it has readers, and for the rest of that session hears of each commit at once. Whatever it is unsure of, it leaves
//! to the leader.

use shoal_base::Offset;
use shoal_metadata::{ReplicaState, Task};
use shoal_storage::Log;

use crate::context::Context;
use crate::follower::Follower;
use crate::notice::Notice;
use crate::timeouts::OUT_OF_TOUCH;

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

    pub fn is_fit_to_serve(&self, cx: &mut Context) -> bool {
        let ours = cx.image.partition(self.session.partition).and_then(|it| it.replica(cx.me.id));
        ours.is_some_and(|it| it.replica_state == ReplicaState::Trusted)
            && cx.may(cx.me.id, Task::StayInSync)
            && self.has_begun()
            && cx.broker.links.peer(self.leader).is_some_and(|peer| peer.silence(&cx.clock) < OUT_OF_TOUCH)
    }

    /// Whether the log may still have a value that the leader has removed for its tombstone.
    pub fn is_yet_to_compact(&self, log: &Log, from: Offset) -> bool {
        from.max(log.clean_before()) < self.asked_clean
    }
}
