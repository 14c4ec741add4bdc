//! Epochs and offsets are given out twice: by a machine that is reverted with its memory, or by a restored cluster.
//!
//! A revert excuses nothing while the other copies are in reach. Otherwise records may be lost, as
//! `journal/bugs/reverted-machine-stays-trusted.md` proves, and so they may after a restore. What a disk still held is then
//! set aside with an alarm, and all copies come to agree.

use std::rc::Rc;

use shoal_base::{BrokerId, mark};

use super::load::Crowd;
use super::settings::keeping_all;
use crate::check::{Demands, Survivors, TIME_TO_REPAIR};
use crate::promise::broken;
use crate::{Cut, Drive, Sim, TopicPartition, ms, secs};

const TOPIC: &str = "precious";

pub async fn strike(sim: &Sim) {
    if sim.brokers().len() < 3 || !sim.is_sound() {
        return;
    }
    if sim.roll(|dice| dice.chance(0.4)) {
        sim.within(4 * TIME_TO_REPAIR, "the cluster gets over a restore", restore(sim)).await;
    } else if let Some(victim) = Some(sim.any_broker()).filter(|&it| sim.may_forget(it)) {
        sim.within(4 * TIME_TO_REPAIR, "the cluster gets over a revert", revert(sim, victim)).await;
    }
}

async fn create(sim: &Sim, replicas: &[BrokerId]) -> TopicPartition {
    let config = keeping_all(&[("min.insync.replicas", "2")]);
    sim.create_partition_with(TOPIC, replicas, &config).await
}

async fn revert(sim: &Sim, victim: BrokerId) {
    let (dice, crowd) = (&mut sim.dice(), Rc::<Crowd>::default());
    let others = dice.pick(&[1, 2, 2]);
    let holders = dice.several(others, sim.all_but(&[victim]));
    let mut replicas = holders.clone();
    replicas.insert(dice.pick(&[0, 0, 1]), victim);
    let partition = create(sim, &replicas).await;
    let (mut producer, mut latecomer) = (sim.producer(&partition).await, sim.producer(&partition).await);
    crowd.gather_at(sim, &partition, ms(20));
    producer.write().await;
    sim.sleep(dice.span(ms(1), ms(300))).await;

    let snapshot = sim.copy_disks(victim);
    producer.write().await;
    if replicas[0] != victim && dice.chance(0.7) {
        replicas.swap(0, 1);
        _ = sim.reassign(&partition, Some(&replicas)).await;
        _ = sim.elect_preferred_leaders().await;
    }
    sim.sleep(dice.span(ms(1), ms(500))).await;
    // No witness's ping tells it first.
    if dice.chance(0.8) {
        sim.filter(&sim.all_but(&[victim]), &[victim], Cut::Udp);
    }
    let mut survivors = dice.chance(0.3).then(|| Survivors::of(sim, std::slice::from_ref(&partition)));
    if survivors.is_some() {
        crowd.disperse(sim);
        sim.waive_all();
    }
    sim.cut(&[victim], &holders);
    let was_pinged = sim.world().process(victim).is_some_and(|it| it.control.pongs() > 0);
    // Its own count excuses only a young run.
    let was_pinged = was_pinged || sim.world().is_steady(victim);
    sim.revert(&snapshot);
    latecomer.request_timeout = dice.span(ms(2), ms(15));
    _ = latecomer.try_write_at(victim).await;
    if let Some(survivors) = &mut survivors {
        sim.brokers().into_iter().for_each(|broker| survivors.look_at(sim, broker));
        let stand_in = dice.pick_any(sim.all_but(&replicas));
        let without_holders = Vec::from_iter([victim].into_iter().chain(stand_in));
        sim.timeout(secs(1), sim.reassign_at(victim, &partition, Some(&without_holders))).await;
        sim.sleep(dice.up_to(secs(6))).await;
    }
    let have_holders_left = survivors.is_some()
        && sim.state_of(&partition).is_some_and(|it| !it.in_sync().any(|it| holders.contains(&it)));
    sim.repair(&[victim], &holders);
    sim.filter(&holders, &[victim], Cut::Udp);
    sim.sleep(ms(500)).await;
    sim.heal();
    expect_exit(sim, victim, was_pinged || !have_holders_left).await;
    match survivors {
        Some(survivors) => check_survivors(sim, &survivors).await,
        None => {
            producer.write().await;
            crowd.disperse(sim);
            sim.audit().await;
            mark!("fault: a machine is reverted with its memory, and nothing is lost");
        }
    }
    expect_copies_to_agree(sim, &partition).await;
}

/// Unless a witness or a follower remembers more of a reverted run than it does itself, only the metadata can tell it.
async fn expect_exit(sim: &Sim, victim: BrokerId, is_remembered: bool) {
    let exit = async {
        while sim.world().machine(victim).reverts_to.is_some() {
            sim.sleep(ms(1)).await;
        }
    };
    if sim.timeout(secs(30), exit).await.is_none() {
        let synced = sim.world().process(victim).map(|it| it.data.replicas().first().store().frames());
        if is_remembered || sim.image().disk_of(victim).map(|it| it.mark.frames) > synced {
            broken!(Progress, "not within 30s: the reverted run exits");
        }
    }
}

/// The topic gains a partition after the backup, and gains it again after the restore. Both begin in the same epoch.
async fn restore(sim: &Sim) {
    let dice = &mut sim.dice();
    let first = create(sim, &dice.several(3, sim.brokers())).await;
    let partitions = [first.clone(), TopicPartition { index: 1, ..first }];
    let grow = async || {
        while sim.state_of(&partitions[1]).is_none() {
            _ = sim.grow_topic(TOPIC, 2, false).await;
            sim.sleep(ms(100)).await;
        }
    };
    sim.settle().await;
    let backups = Vec::from_iter(sim.brokers().into_iter().map(|broker| sim.copy_disks(broker)));
    grow().await;
    for partition in &partitions {
        let mut producer = sim.producer(partition).await;
        for _ in 0..dice.scale(1, 8) {
            producer.write().await;
        }
    }
    let late = dice.pick(&Vec::from_iter(sim.state_of(&partitions[1]).expect("it was added").in_sync()));
    sim.brokers().into_iter().for_each(|broker| sim.cut_power(broker));
    let mut survivors = Survivors::of(sim, &partitions);
    sim.waive_all();
    sim.restore_all_metadata(&backups);
    backups.iter().filter(|it| it.broker != late).for_each(|backup| sim.restore(backup, &[Drive::Logs]));
    sim.brokers().into_iter().for_each(|broker| survivors.look_at(sim, broker));
    sim.all_but(&[late]).into_iter().for_each(|broker| sim.start(broker));
    let go_on_without_it = async {
        while sim.controller().is_none() || sim.say_gone(late).await.is_err() {
            _ = sim.excuse_absent_voters().await;
            sim.sleep(ms(500)).await;
        }
        grow().await;
        sim.sleep(secs(1)).await;
        for partition in &partitions {
            sim.scribble(partition, dice.scale(1, 20) as usize).await;
            if let Some(leader) = sim.leader_of(partition).filter(|_| dice.chance(0.5)) {
                _ = sim.delete_records(leader, partition, -1).await;
            }
        }
        mark!("fault: a restored cluster writes the offsets of its lost history again");
    };
    sim.timeout(secs(20), go_on_without_it).await;
    sim.heal();
    check_survivors(sim, &survivors).await;
    for partition in &partitions {
        expect_copies_to_agree(sim, partition).await;
    }
}

async fn check_survivors(sim: &Sim, survivors: &Survivors) {
    sim.force_leaders_and_settle().await;
    survivors.check(sim, Demands { knows_what_is_blank: false, serves_survivors: false }).await;
}

async fn expect_copies_to_agree(sim: &Sim, partition: &TopicPartition) {
    let brokers = || Vec::from_iter(sim.state_of(partition).iter().flat_map(|it| it.brokers()));
    let are_level =
        || brokers().windows(2).all(|it| sim.log_of(it[0], partition) == sim.log_of(it[1], partition));
    // A replica that is arriving has its last batches in memory a moment before its disk does.
    let end_on_disk = |it| sim.batches_on_disk(it, partition).last().map(|last| last.header().end_offset());
    let are_stored = || brokers().windows(2).all(|it| end_on_disk(it[0]) == end_on_disk(it[1]));
    sim.expect(TIME_TO_REPAIR, "all copies reach as far", || are_level() && are_stored()).await;
    let differ =
        |it: &&[BrokerId]| sim.batches_on_disk(it[0], partition) != sim.batches_on_disk(it[1], partition);
    if let Some(pair) = brokers().windows(2).find(differ) {
        broken!(Offsets, "brokers {pair:?} are in sync, and hold different records of {partition}");
    }
}
