//! Every broker starts before its logs are mounted. The operator forces leaders, clients write anew at the old
//! offsets, and then one broker comes back with its old disk.
//!
//! What it holds must be set aside. And every promise holds for the new records, whatever was deleted among the old.

use shoal_base::BrokerId;

use super::settings::keeping_all;
use crate::check::{Demands, Survivors, TIME_TO_REPAIR};
use crate::{Dice, Drive, Sim, TopicPartition, ms, secs};

pub async fn strike(sim: &Sim) {
    let staying = Vec::from_iter(sim.image().brokers().filter(|it| !it.draining).map(|it| it.id()));
    if staying.len() >= 3 && sim.is_sound() {
        sim.world().tally.add("fault: leaders are forced before the logs are mounted", 1);
        let replicas = sim.roll(|dice| dice.several(3, staying));
        sim.within(4 * TIME_TO_REPAIR, "the cluster gets over a late mount", unfold(sim, &replicas)).await;
    }
}

async fn unfold(sim: &Sim, replicas: &[BrokerId]) {
    let (dice, late) = (&mut sim.dice(), replicas[0]);
    let config = keeping_all(&[("segment.bytes", "2048"), ("min.insync.replicas", "2")]);
    let partition = &sim.create_partition_with("precious", replicas, &config).await;
    write(sim, dice, partition).await;
    let start = dice.between(0, sim.world().checks.ledger.end(partition) as u64);
    _ = sim.delete_records(sim.leader_of(partition).unwrap_or(late), partition, start as i64).await;
    // A replica that was rebuilt knows only by hearsay what lay before its start.
    if dice.chance(0.7) && sim.may_forget(late) {
        sim.wipe(late, &[Drive::Logs]);
        sim.start(late);
    }
    sim.settle().await;

    let everyone = sim.brokers();
    everyone.iter().for_each(|&broker| sim.cut_power(broker));
    let (mut survivors, unmounted) =
        (Survivors::of(sim, std::slice::from_ref(partition)), sim.copy_disks(late));
    sim.waive_all();
    everyone.iter().for_each(|&broker| sim.wipe(broker, &[Drive::Logs]));
    sim.heal();
    // Until then the quorum cannot do without one of them.
    let is_back = |&broker: &BrokerId| {
        sim.image_of(broker).is_some_and(|image| image.index > 0)
            && (sim.belief_of(broker).is_trusted || !sim.voters().contains(&broker))
    };
    let are_back = || everyone.iter().all(is_back) && sim.voters().len() >= 3;
    sim.expect(TIME_TO_REPAIR, "the brokers register, and three or more vote", are_back).await;
    sim.terminate(late);
    sim.expect(TIME_TO_REPAIR, "it stops", || !sim.is_up(late)).await;
    while sim.force_leader(partition).await.is_err() && sim.leader_of(partition).is_none() {
        sim.sleep(ms(500)).await;
    }
    sim.world().checks.begin_anew(partition);
    write(sim, dice, partition).await;

    sim.restore(&unmounted, &[Drive::Logs]);
    everyone.iter().for_each(|&broker| survivors.look_at(sim, broker));
    sim.heal();
    sim.sleep(secs(6)).await;
    while sim.force_leaders().await {
        sim.sleep(secs(1)).await;
    }
    sim.settle().await;
    _ = sim.elect_preferred_leaders().await;
    sim.audit().await;
    sim.sleep(secs(2)).await;
    survivors.check(sim, Demands { knows_what_is_blank: true, serves_survivors: false }).await;
}

async fn write(sim: &Sim, dice: &mut Dice, partition: &TopicPartition) {
    let mut producer = sim.producer(partition).await;
    for _ in 0..dice.scale(1, 40) {
        producer.enqueue(dice.pick(&[1, 1, 1, 2, 6])).await;
    }
    producer.flush().await;
}
