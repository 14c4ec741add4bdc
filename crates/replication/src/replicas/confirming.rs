//! Turns [a link's progress](crate::link::confirmations) into that of its partitions.

use shoal_base::BrokerId;

use super::{LOOK_AHEAD, Replicas};
use crate::link::BadFrame;
use crate::link::confirmations::Point;
use crate::role::Role;

impl Replicas {
    /// Tells each leader what has been synced since.
    pub(super) fn confirm_to_leaders(&mut self) {
        let synced = self.cx.disk.store.synced();
        for peer in self.cx.broker.links.peers() {
            let leader = peer.who.id;
            peer.confirm(synced, |point @ Point { session, end }| {
                let follower = self.roles.follower(session.partition);
                let Some(follower) = follower.filter(|it| it.is_in(leader, session) && it.has_begun()) else {
                    return false;
                };
                self.points.extend(follower.early_commit.note_own_sync(end).then_some(point));
                true
            });
        }
        // Only now, so that a busy log is committed, and its fellow told, once for the whole sync.
        for Point { session, .. } in self.points.drain(..) {
            if let Some(follower) = self.roles.follower(session.partition) {
                follower.early_commit.tell_fellow(&mut self.cx, session);
                follower.commit_early(&mut self.cx);
            }
        }
    }

    pub(super) fn handle_confirmed(
        &mut self,
        from: BrokerId,
        channel: usize,
        count: u64,
    ) -> Result<(), BadFrame> {
        let Some(peer) = self.cx.broker.links.peer(from) else { return Ok(()) };
        peer.dues.note_confirmed(0);
        let Some(channel) = peer.channel(channel) else { return Ok(()) };
        self.points.extend(channel.awaited.take(count)?);
        // The last point of a log stands for those before it, so a busy log is committed once for the whole frame.
        for points in self.points.rchunks(LOOK_AHEAD) {
            points.iter().for_each(|point| _ = self.expect(point.session.partition));
            for &point in points.iter().rev() {
                if let Some(Role::Leader(leader)) = self.roles.get_mut(&point.session.partition) {
                    leader.handle_synced(&mut self.cx, from, point);
                }
            }
        }
        self.points.clear();
        Ok(())
    }
}
