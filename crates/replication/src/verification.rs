//! No move gives up a copy on the strength of one that nobody has read.
//!
//! Damage can lie unseen for days, and the copy that leaves may be the only one that could repair it. A replica that
//! arrives with an empty log is sent every batch, which verifies them. The other cases need a read of their own:
//!
//! - **No replica arrives.** Those that stay read their logs through, and the move ends on the word of one that has no damage.
//! - **One arrives with a log from before.** It reads that through, and until then nobody vouches for it.

use std::collections::BTreeMap;

use shoal_base::PartitionId;
use shoal_metadata::{Partition, ReplicaState};

use crate::context::{Asked, Context};
use crate::role::{Role, Roles};

enum Verification {
    /// The move waits for our word.
    Staying(Asked),
    /// Our leader waits for a session in which we no longer call our log damaged.
    Arriving,
}

#[derive(Default)]
pub struct Verifications(BTreeMap<PartitionId, Verification>);

impl Verifications {
    pub fn needs_review(&self) -> bool {
        !self.0.is_empty()
    }

    /// To be called with each state of a partition of ours, before it is given a role.
    pub fn plan(&mut self, cx: &mut Context, roles: &Roles, id: PartitionId, partition: &Partition) {
        let planned = self.0.get(&id);
        let verification = if partition.awaits_word_of(cx.me.id) {
            if matches!(planned, Some(Verification::Staying(_))) {
                return;
            }
            Verification::Staying(Asked::default())
        } else if cx.is_arriving(id) && !roles.contains_key(&id) && cx.log(id).end() > 0 {
            Verification::Arriving
        } else {
            return;
        };
        cx.disk.store.verify(id);
        self.0.insert(id, verification);
    }

    /// Adds the partitions, with their versions, whose moves the controller may now end.
    pub fn review(&mut self, cx: &mut Context, roles: &mut Roles, verified: &mut Vec<(PartitionId, u32)>) {
        self.0.retain(|&id, verification| {
            let (partition, role) = (cx.image.partition(id), roles.get_mut(&id));
            match (verification, partition, role) {
                (Verification::Staying(asked), Some(partition), Some(_))
                    if partition.awaits_word_of(cx.me.id) =>
                {
                    let is_trusted = partition
                        .replica(cx.me.id)
                        .is_some_and(|it| it.replica_state == ReplicaState::Trusted);
                    // Not even what counts as lost is let through, since reads may only be failing for a while.
                    if is_trusted && cx.disk.store.is_sound(id) && asked.again(cx) {
                        verified.push((id, partition.version));
                    }
                    true
                }
                (Verification::Arriving, ..) if cx.disk.store.is_verifying(id) && cx.is_arriving(id) => true,
                (.., role) => {
                    cx.disk.store.stop_verifying(id);
                    if let Some(Role::Follower(follower)) = role {
                        follower.review_damage(cx);
                    }
                    false
                }
            }
        });
    }
}
