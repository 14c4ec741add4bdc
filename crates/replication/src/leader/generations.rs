//! Giving records up begins a new [generation](shoal_storage::Generation), so that all copies of a compacted partition come to
//! have the leader's holes, and no others. `shoal_model::generations` checks these rules.
//!
//! - **A leader begins one** if its basis is lost, if it is outdated itself, or if a record has been skipped.
//! - **A follower is outdated** if it is of another, or if the leader lacks its basis. Nobody vouches for it until it has been
//!   [replaced](crate::replacing). A copy from which nothing was compacted has nothing to replace.
//! - **Readers get past a skip** only once every follower that counts is of the new generation, so that any successor serves the same.

use shoal_base::{BrokerId, mark};
use shoal_metadata::{ReassignmentRole, ReplicaState};
use shoal_storage::{Generation, Provenance};

use super::Leader;
use crate::context::Context;
use crate::message::{FromLeader, Message, Session};

impl Leader {
    /// To be called when the metadata has changed, and when the log has been repaired.
    pub fn review_generation(&mut self, cx: &mut Context) {
        let (id, log, skips) = (self.id, cx.log(self.id), cx.image.skips(self.id));
        if !log.generation().knows(skips) || !log.has_basis_of(log.provenance()) {
            mark!("replication: a leader begins a generation");
            cx.disk.store.begin_generation(id, Generation::begun(cx.me.incarnation, cx.now.at, skips));
            for follower in self.followers.iter_mut() {
                follower.is_damaged |= follower.replica_state != ReplicaState::Trusted;
            }
            self.matched_sessions().for_each(|(to, session)| tell(cx, to, session, true));
        }
    }

    /// For a follower whose log has proved to be a prefix of ours, before it is told so.
    pub(super) fn compare_generations(
        &mut self,
        cx: &mut Context,
        with: BrokerId,
        session: Session,
        theirs: Provenance,
    ) {
        let log = cx.log(self.id);
        let has_their_basis = log.has_basis_of(theirs);
        let generation = if has_their_basis { theirs.generation } else { Generation::Outdated };
        self.follower(with).into_iter().for_each(|follower| follower.generation = generation);
        if !generation.is_shared_with(log.generation()) {
            tell(cx, with, session, has_their_basis);
        }
    }

    pub fn shares_generation_with(&self, cx: &Context, broker: BrokerId) -> bool {
        self.followers
            .iter()
            .any(|it| it.broker == broker && it.generation.is_shared_with(cx.log(self.id).generation()))
    }

    /// Whether empty batches may take the place of what has been given up.
    pub fn may_step_over_skips(&self, cx: &Context) -> bool {
        let (ours, partition) = (cx.log(self.id).generation(), cx.image.partition(self.id));
        let is_leaving = |broker| {
            partition
                .and_then(|it| it.replica(broker))
                .is_some_and(|it| it.reassignment_role == ReassignmentRole::Leaving)
        };
        self.followers.iter().filter(|it| it.counts()).all(|it| {
            it.generation.is_shared_with(ours)
                || !it.live && (is_leaving(it.broker) || cx.image.is_gone(it.broker))
        })
    }
}

fn tell(cx: &mut Context, to: BrokerId, session: Session, has_your_basis: bool) {
    let id = session.partition;
    let (ours, is_served) = (Box::new(cx.log(id).provenance()), cx.given_up_damage(id).is_empty());
    cx.broker.links.send(
        to,
        &Message::ToFollower(session, FromLeader::Outdated { leader: ours, has_your_basis, is_served }),
    );
}
