//! A broker that hears from nobody has probably been replaced, and would never learn of it. It sends its
//! clients away, to brokers that know.

use shoal_base::{BrokerId, Moment, PartitionId};
use shoal_metadata::Partition;

use crate::context::Context;
use crate::notice::{Notice, Refusal};
use crate::role::{Role, Roles};
use crate::timeouts::{ASK_AGAIN, OUT_OF_TOUCH, SLOW};

#[derive(Default)]
pub struct Contact {
    /// Neither a controller nor any peer has been heard for seconds.
    pub is_cut_off: bool,
    /// Every peer has fallen silent, which may be the start of being cut off.
    pub peers_just_fell_silent: bool,
    /// The peers that are out of reach while there is no controller. They may have one, and have replaced us.
    pub beyond_a_cut: Vec<BrokerId>,
    pinged_at: Moment,
    /// The peers that have been silent for seconds, while there is no controller.
    pub lost_peers: Vec<BrokerId>,
}

impl Contact {
    pub fn needs_review(&self) -> bool {
        self.is_cut_off || self.peers_just_fell_silent || !self.beyond_a_cut.is_empty()
    }

    /// Whether some in-sync replica is beyond a cut.
    pub fn is_split(&self, partition: &Partition) -> bool {
        partition.in_sync().any(|id| self.beyond_a_cut.contains(&id))
    }

    /// If not, clients are told that we are not the leader. No other refusal makes them all look for one.
    pub fn may_lead(&self, cx: &Context, id: PartitionId) -> bool {
        !self.is_cut_off
            && (self.beyond_a_cut.is_empty() || !cx.image.partition(id).is_some_and(|it| self.is_split(it)))
    }

    pub fn review(&mut self, cx: &mut Context, roles: &mut Roles) {
        let adrift = cx.broker.controller.is_none();
        if adrift && cx.now.at - self.pinged_at >= ASK_AGAIN {
            self.pinged_at = cx.now.at;
            cx.broker.links.peers().for_each(|peer| peer.ping(cx.now.at));
        }
        let shortest_silence = cx.broker.links.peers().map(|peer| peer.silence(&cx.clock)).min();
        self.peers_just_fell_silent =
            shortest_silence.is_some_and(|silence| (2 * SLOW..=OUT_OF_TOUCH).contains(&silence));
        let cut_off = adrift && shortest_silence > Some(OUT_OF_TOUCH);
        if cut_off && !self.is_cut_off {
            tracing::warn!("cut off from the controller and from every peer: sending clients elsewhere");
            for (&id, role) in roles.iter_mut() {
                if let Role::Leader(leader) = role {
                    leader.fail_waiting(cx, Refusal::NotLeader);
                    cx.notices.push_back(Notice::Readable(id));
                }
            }
        }
        self.is_cut_off = cut_off;
        self.beyond_a_cut = cx
            .broker
            .links
            .peers()
            .filter(|peer| adrift && peer.is_out_of_reach)
            .map(|peer| peer.who.id)
            .collect();
        // An idle session comes to the read barrier only when it is woken, and would else be left with an old end.
        let lost = cx.broker.links.peers().filter(|peer| adrift && peer.silence(&cx.clock) > OUT_OF_TOUCH);
        let before = std::mem::replace(&mut self.lost_peers, lost.map(|peer| peer.who.id).collect());
        if before.len() < self.lost_peers.len() {
            cx.notices.extend(roles.iter_mut().map(|(&id, _)| Notice::Readable(id)));
        }
    }
}
