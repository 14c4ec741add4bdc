//! A broker with a single copy ends, its write-ahead log is harmed, and its next starts are cut short.
//!
//! - It never goes on as if it had lost nothing.
//! - No start destroys a batch that the harm has left whole.

use shoal_base::{Batch, BrokerId};

use super::settings::keeping_all;
use crate::check::TIME_TO_REPAIR;
use crate::promise::broken;
use crate::{Dice, Drive, Sim, ms, secs};

pub async fn strike(sim: &Sim) {
    let staying = Vec::from_iter(sim.image().brokers().filter(|it| !it.draining).map(|it| it.id()));
    if !staying.is_empty() && sim.is_sound() {
        let broker = sim.roll(|dice| dice.pick(&staying));
        sim.within(4 * TIME_TO_REPAIR, "a broker starts on a harmed write-ahead log", unfold(sim, broker))
            .await;
    }
}

async fn unfold(sim: &Sim, broker: BrokerId) {
    let dice = &mut sim.dice();
    let config = keeping_all(&[("min.insync.replicas", "1")]);
    let partition = &sim.create_partition_with("precious", &[broker], &config).await;
    let mut producer = sim.producer(partition).await;
    for _ in 0..dice.scale(1, 20) {
        producer.write().await;
    }
    if dice.chance(0.3) {
        sim.sleep(dice.up_to(secs(3))).await;
    }
    match dice.between(0, 2) {
        0 => sim.crash(broker),
        1 => sim.cut_power(broker),
        _ => sim.terminate(broker),
    }
    sim.expect(TIME_TO_REPAIR, "it stops", || !sim.is_up(broker)).await;
    let end = sim.world().checks.ledger.end(partition);
    let batches = sim.batches_on_disk(broker, partition);
    sim.waive_all();
    harm(sim, dice, broker, &batches);

    let whole = sim.places_of(broker, &batches);
    for _ in 0..dice.between(0, 3) {
        sim.start_partly(broker, dice.scale(1, 100));
    }
    sim.start(broker);
    let (kept, served) = (sim.places_of(broker, &batches), sim.batches_on_disk(broker, partition));
    for ((batch, whole), kept) in batches.iter().zip(whole).zip(kept) {
        if !whole.is_empty() && kept.is_empty() && !served.contains(batch) {
            let offset = batch.header().base_offset();
            broken!(
                NoSilentLoss,
                "offset {offset} of {partition} was whole in {whole:?}, and a start destroyed it"
            );
        }
    }
    for _ in 0..50 {
        sim.sleep(ms(100)).await;
        let is_leading = sim.image_of(broker).is_some() && sim.leader_of(partition) == Some(broker);
        if let Some(log) = sim.log_of(broker, partition).filter(|log| is_leading && log.end < end) {
            broken!(NoSilentLoss, "{partition} had {end} records, and goes on unasked from {}", log.end);
        }
    }
}

/// Most often at the last write.
fn harm(sim: &Sim, dice: &mut Dice, broker: BrokerId, batches: &[Batch]) {
    let places = sim.places_of(broker, batches).into_iter().flatten();
    let places = Vec::from_iter(places.filter(|(name, _)| name.starts_with("journal-")));
    let Some(last) = places.last().cloned() else { return };
    let (name, at) = if dice.chance(0.6) { last } else { dice.pick_any(places).expect("there is a last") };
    sim.world().tally.add("fault: the write-ahead log of a single copy is harmed", 1);
    let block = at / shoal_disk::BLOCK as u64 * shoal_disk::BLOCK as u64;
    match dice.between(0, 3) {
        0 => sim.truncate_file(broker, Drive::Logs, &name, dice.pick(&[0, block])),
        1 => sim.zero_file(broker, Drive::Logs, &name, block),
        _ => sim.flip_bit(broker, Drive::Logs, &name, 8 * at + dice.between(0, 400)),
    }
}
