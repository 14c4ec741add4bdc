//! Finding out, while nothing is being written, whether a write could succeed.
//!
//! A hung disk or a cut link shows only to what waits for it. So every few seconds a broker that holds any
//! partition makes one small write and pings each peer, however many partitions it has. A leader then stops waiting
//! for a follower that it has lost, and a follower tells the controller of a leader that it has lost.

use std::time::Duration;

use shoal_base::{BrokerId, Now};
use shoal_metadata::{Motion, Request};

use crate::Replicas;
use crate::patience::UNREACHABLE;
use crate::role::Role;

/// Short enough that a sounding, the wait for its answer and an election fit well into 15 s.
const EVERY: Duration = Duration::from_secs(4);

impl Replicas {
    /// To be called about twice a second.
    pub fn sound(&mut self, now: Now) {
        self.set_time(now);
        self.sound_leaders_of_readers();
        let cx = &mut self.cx;
        cx.store.probe();
        if now.at - self.sounded_at >= EVERY {
            self.sounded_at = now.at;
            if let Some(&id) = self.roles.keys().next() {
                cx.store.touch(id);
            }
            cx.links.peers().for_each(|peer| peer.ping(now.at));
        } else {
            cx.links.peers().filter(|peer| peer.is_on_trial()).for_each(|peer| peer.ping(now.at));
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

    /// To be called after [`Self::sound`]. The leader may be unable to say that it is cut off, or not know it.
    pub fn report_lost_leaders(&mut self) -> Option<Request> {
        let cx = &mut self.cx;
        // What cost the cluster its controller may have silenced every link.
        if cx.now.at - cx.controller_since <= UNREACHABLE {
            return None;
        }
        let lost = cx.links.peers().filter(|peer| peer.is_lost(&cx.clock));
        let lost: Vec<BrokerId> = lost.map(|peer| peer.who.id).collect();
        if lost.is_empty() {
            return None;
        }
        let is_awaited = |id| {
            let ours = cx.image.partition(id).and_then(|partition| partition.replica(cx.me.id));
            ours.is_some_and(|it| it.is_in_sync() || it.motion == Motion::Arriving)
        };
        let followed = self.roles.iter().filter_map(|(&id, role)| match role {
            Role::Follower(it) if lost.contains(&it.leader) && is_awaited(id) => Some((id, it.session.epoch)),
            _ => None,
        });
        let followed = Vec::from_iter(followed);
        (!followed.is_empty()).then_some(Request::ReportLostLeaders { followed, peers: lost })
    }
}
