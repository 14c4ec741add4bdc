//! What promise 5 allows whatever else befalls the cluster: one forgetful disk at a time, as `journal/model-check.md`
//! defines it. In a storm any two may come to be all that hold a write. `chaos::absence` lets more forget.

use shoal_base::BrokerId;
use shoal_metadata::ReplicaState;

use crate::Sim;
use crate::world::World;

impl Sim {
    /// Whether the promises still hold if this broker's disks are now wiped, rolled back or damaged.
    pub fn may_forget(&self, broker: BrokerId) -> bool {
        let world = self.world();
        let image = &world.checks.order.newest;
        let others_remember = image.brokers().count() == world.setup.brokers
            && world.voters().len() >= 3
            && image.partitions().all(|(_, partition)| partition.lowest_min_isr() > 1);
        others_remember
            && !world.checks.is_unattended
            && world.checks.forgetful.is_none_or(|last| last == broker || world.has_recovered(last))
    }
}

impl World {
    fn has_recovered(&self, broker: BrokerId) -> bool {
        let Some(process) = self.process(broker) else { return false };
        let image = &self.checks.order.newest;
        let replica_states =
            image.partitions().filter_map(|(_, partition)| Some(partition.replica(broker)?.replica_state));
        self.machine(broker).devices.iter().all(|device| !device.rot.is_any())
            && image.is_current(broker, process.incarnation)
            && replica_states.into_iter().all(|replica_state| replica_state != ReplicaState::Suspect)
            && (process.control.is_trusted() || !self.voters().contains(&broker))
    }
}
