//! A broker that hears from nobody has probably been replaced, and would never learn of it. It sends its
//! clients away, to brokers that know.

use crate::Replicas;
use crate::notice::{Notice, Refusal};
use crate::role::Role;
use crate::timeouts::{ASK_AGAIN, GIVE_UP, SLOW};

impl Replicas {
    pub(crate) fn review_isolation(&mut self) {
        let cx = &mut self.cx;
        let adrift = cx.controller.is_none();
        if adrift && cx.now.at - self.pinged_at >= ASK_AGAIN {
            self.pinged_at = cx.now.at;
            cx.links.peers().for_each(|peer| peer.ping(cx.now.at));
        }
        let shortest_silence = cx.links.peers().map(|peer| peer.silence(&cx.clock)).min();
        self.peers_just_fell_silent =
            shortest_silence.is_some_and(|silence| (2 * SLOW..=GIVE_UP).contains(&silence));
        let cut_off = adrift && shortest_silence > Some(GIVE_UP);
        if cut_off && !self.cut_off {
            tracing::warn!("cut off from the controller and from every peer: sending clients elsewhere");
            for (&id, role) in &mut self.roles {
                if let Role::Leader(leader) = role {
                    leader.fail_waiting(cx, Refusal::NotLeader);
                    cx.notices.push_back(Notice::Readable(id));
                }
            }
        }
        self.cut_off = cut_off;
    }
}
