//! Turns [a link's progress](crate::link::confirmations) into that of its partitions.

use shoal_base::BrokerId;

use crate::Replicas;
use crate::link::BadFrame;
use crate::link::confirmations::{Pairing, Point};
use crate::role::Role;

impl Replicas {
    /// Tells each leader what has been synced since.
    pub(crate) fn confirm_to_leaders(&mut self) {
        let synced = self.cx.store.synced();
        for peer in self.cx.links.peers() {
            let leader = peer.who;
            peer.confirm(synced, |point, is_on_both| match self.roles.get_mut(&point.session.partition) {
                Some(Role::Follower(follower)) => follower.pair_with(leader, point, is_on_both),
                _ => Pairing::Declined,
            });
        }
    }

    pub(crate) fn handle_confirmed(
        &mut self,
        from: BrokerId,
        synced: u64,
        paired: u64,
    ) -> Result<(), BadFrame> {
        let Some(link) = self.cx.links.peer(from).and_then(|peer| peer.link.as_mut()) else { return Ok(()) };
        link.awaited.hear(synced, paired)?;
        self.points.extend(link.awaited.take_paired(paired));
        for point in self.points.drain(..) {
            if let Some(Role::Leader(leader)) = self.roles.get_mut(&point.session.partition) {
                leader.handle_paired(&mut self.cx, from, point);
            }
        }
        Ok(())
    }

    /// No write waits for this. It keeps a follower from being blamed for its leader's disk.
    pub(crate) fn review_synced(&mut self) {
        for peer in self.cx.links.peers() {
            let points = peer.link.iter_mut().flat_map(|link| link.awaited.newly_synced());
            for point @ Point { session, .. } in points {
                if let Some((Role::Leader(leader), log)) =
                    self.roles.get_mut(&session.partition).zip(self.cx.store.log(session.partition))
                {
                    leader.handle_synced(self.cx.now.at, log, peer.who.id, point);
                }
            }
        }
    }
}
