//! Finding out, while nothing is being written, whether a write could succeed.
//!
//! A hung disk or a cut link shows only to what waits for it. So a broker that leads anything makes one
//! small write and pings each peer every few seconds, however many partitions it has.

use std::time::Duration;

use shoal_base::{BrokerId, Now};

use crate::Replicas;
use crate::patience::UNREACHABLE;
use crate::role::Role;

/// Short enough that a sounding, the wait for its answer and an election fit well into 15 s.
const EVERY: Duration = Duration::from_secs(4);

impl Replicas {
    /// To be called about twice a second.
    pub fn sound(&mut self, now: Now) {
        self.set_time(now);
        let cx = &mut self.cx;
        if now.at - self.sounded_at >= EVERY {
            self.sounded_at = now.at;
            if let Some((&id, _)) = self.roles.iter().find(|(_, role)| matches!(role, Role::Leader(_))) {
                cx.links.peers().for_each(|peer| peer.ping(now.at));
                cx.store.touch(id);
            }
        }

        let lost =
            cx.links.peers().filter(|peer| peer.link.is_none() && peer.silence(&cx.clock) > UNREACHABLE);
        let lost: Vec<BrokerId> = lost.map(|peer| peer.who.id).collect();
        if lost.is_empty() {
            return;
        }
        for role in self.roles.values_mut() {
            if let Role::Leader(leader) = role {
                leader.handle_lost_links(cx, &lost);
            }
        }
    }
}
