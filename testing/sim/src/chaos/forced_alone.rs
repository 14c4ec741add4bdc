//! Both replicas of a partition go down just after a write. The follower returns, is forced to lead, and serves that write.

use super::settings::keeping_all;
use crate::check::TIME_TO_REPAIR;
use crate::{Sim, ms, secs};

pub async fn strike(sim: &Sim) {
    if sim.voters().len() < 3 || !sim.is_sound() {
        return;
    }
    let replicas = sim.dice().several(2, sim.brokers());
    let config = keeping_all(&[("min.insync.replicas", "2")]);
    let story = async {
        let partition = sim.create_partition_with("precious", &replicas, &config).await;
        sim.settle().await;
        let offset = sim.producer(&partition).await.write().await;
        let follower = replicas[1];
        sim.crash(replicas[0]);
        sim.cut_power(follower);
        sim.start(follower);
        sim.world().checks.excuses.allow_alarms_about(&partition.topic);
        while sim.leader_of(&partition) != Some(follower) || !sim.world().is_registered(follower) {
            sim.sleep(ms(500)).await;
            _ = sim.excuse_absent_voters().await;
            _ = sim.force_leader(&partition).await;
        }
        sim.within(
            secs(15),
            "the forced leader serves the last write",
            sim.consumer(&partition).read_to(offset + 1),
        )
        .await;
        sim.heal();
        sim.settle().await;
    };
    sim.within(4 * TIME_TO_REPAIR, "a lone follower is forced to lead", story).await;
}
