//! Finding out, while nothing is being written, whether a write could succeed.
//!
//! A hung disk or a cut link shows only to what waits for it. So every few seconds a broker that holds any
//! partition makes one small write, and one that leads any pings each peer, however many partitions it has.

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
        cx.store.probe();
        if now.at - self.sounded_at >= EVERY {
            self.sounded_at = now.at;
            if let Some(&id) = self.roles.keys().next() {
                cx.store.touch(id);
            }
            if self.roles.values().any(|role| matches!(role, Role::Leader(_))) {
                cx.links.peers().for_each(|peer| peer.ping(now.at));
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
