//! What becomes of a copy that storage has found damaged. It gives up its standing, but only if another can
//! take over: most of it is still good. Cutting it is its leader's to allow.

use shoal_base::PartitionId;
use shoal_metadata::Standing;

use crate::Replicas;
use crate::context::Asked;
use crate::role::Role;

#[derive(Default)]
pub struct Damage {
    asked: Asked,
    /// We won an election with records that we cannot pass on, so we must lose the next.
    pub yields: bool,
}

impl Replicas {
    /// Adds the partitions whose damage the controller should hear of now.
    pub(crate) fn review_damage(&mut self, to_report: &mut Vec<PartitionId>) {
        let cx = &self.cx;
        self.damaged.retain(|&id, _| cx.store.log(id).is_some_and(|log| log.is_damaged()));
        for (&id, Damage { asked, yields }) in &mut self.damaged {
            *yields |=
                matches!(self.roles.get(&id), Some(Role::Leader(leader)) if leader.strands_a_suspect(cx));
            let replicas = cx.image.partition(id).into_iter().flat_map(|partition| &partition.replicas);
            let trusted = replicas.filter(|r| r.standing == Standing::Trusted && cx.image.is_live(r.broker));
            let (ours, others): (Vec<_>, Vec<_>) =
                trusted.map(|r| r.broker).partition(|&broker| broker == cx.me.id);
            if !ours.is_empty() && (*yields || !others.is_empty()) && asked.again(cx) {
                to_report.push(id);
            }
        }
    }
}
