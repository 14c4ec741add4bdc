//! Every copy of a partition is damaged, unseen, but each record is sound on one of them. Replicas then restart, or a
//! move takes some away.
//!
//! Nothing may be lost, and no alarm be raised.

use std::collections::BTreeSet;

use shoal_base::BrokerId;

use super::settings::keeping_all;
use crate::check::TIME_TO_REPAIR;
use crate::promise::broken;
use crate::{Drive, Sim, ms, secs};

pub async fn strike(sim: &Sim) {
    let staying = Vec::from_iter(sim.image().brokers().filter(|it| !it.draining).map(|it| it.id()));
    if staying.len() >= 2 && sim.is_sound() {
        let replicas = sim.roll(|dice| {
            let copies = dice.pick(&[2, 3]).min(staying.len());
            dice.several(copies, staying)
        });
        sim.within(4 * TIME_TO_REPAIR, "the cluster gets over damage in every copy", unfold(sim, &replicas))
            .await;
    }
}

async fn unfold(sim: &Sim, replicas: &[BrokerId]) {
    let dice = &mut sim.dice();
    let config = keeping_all(&[("segment.bytes", "2048"), ("min.insync.replicas", "1")]);
    let partition = &sim.create_partition_with("precious", replicas, &config).await;
    let mut producer = sim.producer(partition).await;
    producer.record_bytes = 100;
    for _ in 0..dice.between(30, 60) {
        producer.write().await;
    }
    sim.sleep(secs(5)).await;
    sim.settle().await;

    let batches = sim.batches_on_disk(replicas[0], partition);
    let places = Vec::from_iter(replicas.iter().map(|&broker| sim.places_of(broker, &batches)));
    let share = dice.pick(&[0.05, 0.2]);
    for (which, batch) in batches.iter().enumerate() {
        let spared = dice.pick(replicas);
        for (&broker, places) in replicas.iter().zip(&places).filter(|&(&it, _)| it != spared) {
            let in_segment = places[which].iter().find(|(name, _)| crate::world::holds_segments(name));
            if let Some((name, at)) = in_segment.filter(|_| dice.chance(share)) {
                sim.world().tally.add("fault: a record is damaged while other copies have damage too", 1);
                sim.flip_bit(broker, Drive::Logs, name, 8 * at + dice.between(0, 8 * batch.len() as u64 - 1));
            }
        }
    }
    if dice.chance(0.3) {
        let restarted = dice.pick(replicas);
        sim.crash(restarted);
        sim.start(restarted);
    }
    if dice.chance(0.7) {
        let fewer = dice.between(1, replicas.len() as u64 - 1) as usize;
        _ = sim.reassign(partition, Some(&dice.several(fewer, replicas.to_vec()))).await;
        sim.sleep(ms(500)).await;
    }
    sim.settle().await;

    let holders = Vec::from_iter(sim.state_of(partition).expect("it exists").brokers());
    let held = holders.iter().flat_map(|&broker| sim.batches_on_disk(broker, partition));
    let held = BTreeSet::from_iter(held.map(|batch| batch.header().base_offset()));
    if let Some(lost) = batches.iter().map(|it| it.header().base_offset()).find(|it| !held.contains(it)) {
        broken!(Durability, "offset {lost} of {partition} had a sound copy, and now no replica can read it");
    }
    sim.consumer(partition).read_to(batches.len() as i64).await;
    sim.world().audit_alarms();
}
