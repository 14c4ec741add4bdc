//! A blackout under load, from which some machines return late or never. No loss and no alarm is excused.

use std::collections::BTreeSet;

use shoal_base::{BrokerId, mark};

use super::outage::is_whole_again;
use crate::promise::broken;
use crate::{Backup, Dice, Drive, Sim, ms, secs};

pub async fn endure(sim: &Sim) {
    if !is_whole_again(sim).await {
        return;
    }
    let (dice, mut backups) = (&mut sim.dice(), Vec::new());
    if dice.chance(0.15) {
        sim.go_unattended().await;
        // For every voter to have it on its disk.
        sim.sleep(secs(2)).await;
    }
    // Disks that go back to one moment agree with each other, and those of the last moments have nothing against them.
    let gap = dice.pick(&[ms(0), ms(100), secs(2)]);
    for broker in sim.brokers() {
        backups.push(sim.copy_disks(broker));
        sim.sleep(dice.up_to(gap)).await;
    }
    sim.sleep(dice.span(ms(1), secs(2))).await;
    let is_unattended = sim.image().settings().gone_after.is_some();
    if !is_unattended && dice.chance(0.6) {
        wait_for_those_that_remember(sim, dice, &backups).await;
    } else {
        go_on_without_one(sim, dice, &backups, is_unattended).await;
    }
    sim.heal();
}

/// Every disk goes back but those of one voter, and of one in-sync replica of each partition. Some of those are late.
async fn wait_for_those_that_remember(sim: &Sim, dice: &mut Dice, backups: &[Backup]) {
    if sim.timeout(secs(10), await_lull(sim)).await.is_none() {
        return;
    }
    let mut keepers = BTreeSet::from([dice.pick(&sim.voters())]);
    for (_, partition) in sim.image().partitions() {
        if partition.is_moving() || partition.in_sync().count() < partition.replicas.len() {
            // A decision that nobody has applied yet may change who is in sync.
            keepers.extend(partition.brokers());
        } else if !partition.in_sync().any(|it| keepers.contains(&it)) {
            keepers.extend(dice.pick_any(partition.in_sync()));
        }
    }
    sim.brokers().into_iter().for_each(|broker| sim.cut_power(broker));
    for backup in backups.iter().filter(|backup| !keepers.contains(&backup.broker)) {
        sim.restore(backup, dice.pick(&[Drive::BOTH, Drive::BOTH, &[Drive::Logs]]));
    }
    mark!("fault: several disks go back, and one that remembers is late", if backups.len() > keepers.len() + 1);
    let late = dice.scale(1, keepers.len() as u64) as usize;
    let late = dice.several(late, Vec::from_iter(keepers));
    sim.all_but(&late).into_iter().for_each(|broker| sim.start(broker));
    sim.sleep(dice.span(secs(8), secs(20))).await;
}

/// Waits until every voter has had ample time to sync the last decision.
async fn await_lull(sim: &Sim) {
    loop {
        sim.settle().await;
        let index = sim.image().index;
        sim.sleep(ms(200)).await;
        if sim.image().index == index {
            return;
        }
    }
}

/// One other broker's logs may go back too, if no write is then left without a holder.
async fn go_on_without_one(sim: &Sim, dice: &mut Dice, backups: &[Backup], is_unattended: bool) {
    let (absent, image) = (sim.any_broker(), sim.image());
    let present = sim.all_but(&[absent]);
    sim.brokers().into_iter().for_each(|broker| sim.cut_power(broker));
    if image.partitions().all(|(_, it)| it.in_sync().count() >= 3 && !it.is_moving()) && dice.chance(0.7) {
        sim.restore(&backups[dice.pick(&present).0 as usize], &[Drive::Logs]);
    }
    present.iter().for_each(|&broker| sim.start(broker));
    if !is_unattended {
        sim.sleep(dice.span(ms(100), secs(20))).await;
        let is_led_without_it =
            |(_, it): &(_, &shoal_metadata::Partition)| it.leader.is_some_and(|leader| leader != absent);
        let after = sim.image();
        for (id, partition) in after.partitions().filter(is_led_without_it) {
            let has_restarted =
                |it: BrokerId| after.broker(it).map(|it| it.ordinal) != image.broker(it).map(|it| it.ordinal);
            if image.partition(id).is_some_and(|was| was.holders().any(|it| it == absent) && !was.is_moving())
                && partition.leader.is_some_and(has_restarted)
            {
                broken!(
                    Durability,
                    "partition {id} has elected without broker {absent}, which nobody gave up"
                );
            }
        }
        let limit = secs(15) + sim.world().past_is_heard_for();
        sim.within(limit, "an operator can say that a broker is gone", sim.go_on_without(absent)).await;
    }
    sim.expect_progress().await;
}
