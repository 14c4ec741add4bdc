//! Every copy of a few batches of a transactional partition is damaged, and they are given up. A replica is then built anew.
//!
//! Those batches may be lost. But each transaction keeps its outcome on every replica, even if its marker is among them.

use std::time::Duration;

use crate::check::TIME_TO_REPAIR;
use crate::{JobKind, Sim, TopicPartition, ms, secs};

pub async fn strike(sim: &Sim, partition: &TopicPartition) {
    if sim.is_sound() {
        sim.within(4 * TIME_TO_REPAIR, "the cluster gets over batches that are lost", unfold(sim, partition))
            .await;
    }
}

async fn unfold(sim: &Sim, partition: &TopicPartition) {
    let dice = &mut sim.dice();
    sim.configure_topic(&partition.topic, &[("unclean.record.skip.enable", "true".to_owned())]).await;
    sim.waive(&partition.topic);
    sim.sleep(dice.up_to(secs(3))).await;
    let replicas = Vec::from_iter(sim.state_of(partition).expect("it exists").brokers());
    let hits_markers = dice.chance(0.7);
    let mut batches = sim.batches_on_disk(replicas[0], partition);
    batches.retain(|batch| batch.header().is_control() == hits_markers);
    let count = dice.between(1, 3) as usize;
    for batch in dice.several(count, batches) {
        let offset = batch.header().end_offset() - 1;
        sim.world().checks.transactions.give_up(partition, offset);
        replicas.iter().for_each(|&broker| sim.damage_batch(broker, partition, offset));
    }
    // Their memory may still have the batches.
    for &broker in &replicas {
        sim.crash(broker);
        sim.start(broker);
        sim.sleep(dice.span(ms(10), secs(2))).await;
    }
    let mut reader = sim.committed_reader(partition);
    let end = reader.high_watermark().await;
    while reader.position < end {
        reader.poll().await;
    }
    let id = sim.world().id_of(partition).expect("it exists");
    let skips = sim.image().skips(id).len() as u64;
    sim.world().tally.add("transactions: batches that are given up", skips);
    for copies in [2, 3] {
        // A transfer that outlasts a sweep lets a pass begin before the new replica is told of its transactions.
        let (chosen, is_slow) = (dice.several(copies, sim.brokers()), dice.chance(0.5));
        let delay_transfers =
            |delay| sim.brokers().into_iter().for_each(|it| sim.delay_jobs(it, JobKind::Reads, delay));
        delay_transfers(if is_slow { dice.span(ms(20), ms(300)) } else { Duration::ZERO });
        _ = sim.reassign(partition, Some(&chosen)).await;
        sim.sleep(dice.span(ms(200), secs(3)) + secs(3 * u64::from(is_slow))).await;
        delay_transfers(Duration::ZERO);
    }
}
