//! An outage that lasts: as many voters as the quorum can spare stay down, while the others restart in turn.
//!
//! A storm's faults overlap, and end too soon to show that a cluster which could go on does so. Here it must,
//! after every restart.

use std::time::Duration;

use shoal_base::{BrokerId, mark};

use crate::{Backup, Dice, Drive, Sim, ms, secs};

/// For the dead to be fenced, and for the quorum to prepare itself.
const TIME_TO_NOTICE: Duration = secs(5);
/// A cluster with brokers to spare then has new voters. A restart in the midst of that change may have to wait.
const TIME_TO_REPLACE: Duration = secs(16);

/// Waits until the cluster has got over the storm. Returns whether it is fit for faults after which it must go on.
pub async fn is_whole_again(sim: &Sim) -> bool {
    sim.await_sound_hooks().await;
    // With lowered thresholds, a follower may catch up only once the load has stopped. The audit waits for that.
    // Anchors cannot cost us the outage, since those that outlast everything else fail the run.
    let is_whole = sim.timeout(secs(20), sim.settle_but_for_anchors()).await.is_some();
    let obstacles = [
        (sim.voters().len() < 3, "outage skipped: there are too few voters"),
        (!sim.is_sound(), "outage skipped: a disk hides damage"),
        (!is_whole, "outage skipped: the cluster had not settled"),
    ];
    if let Some((_, skipped)) = obstacles.into_iter().find(|(is_so, _)| *is_so) {
        sim.world().tally.add(skipped, 1);
        return false;
    }
    sim.settle().await;
    true
}

pub async fn endure(sim: &Sim) {
    if !is_whole_again(sim).await {
        return;
    }
    let (dice, voters) = (&mut sim.dice(), sim.voters());
    let backups: Vec<_> = voters.iter().map(|&voter| sim.copy_disks(voter)).collect();
    let dead = dice.several((voters.len() - 1) / 2, voters.clone());
    let are_silent = dice.chance(0.4);
    for &voter in &dead {
        match (are_silent, dice.chance(0.5)) {
            (true, _) => sim.cut_power(voter),
            (false, true) => sim.crash(voter),
            (false, false) => sim.terminate(voter),
        }
    }
    mark!("fault: outage of a minority of the voters");
    sim.sleep(if sim.brokers().len() > voters.len() { TIME_TO_REPLACE } else { TIME_TO_NOTICE }).await;
    sim.expect_progress().await;

    let survivors: Vec<_> = backups.iter().filter(|backup| !dead.contains(&backup.broker)).collect();
    for _ in 0..dice.between(1, 3) {
        let backup = dice.pick(&survivors);
        // A silent voter may be alive. Only a clean stop, or a sync watermark, shows that we have decided nothing with it.
        if are_silent || dice.chance(0.2) {
            stop(sim, backup.broker).await;
        } else {
            knock_down(sim, dice, backup.broker);
        }
        if dice.chance(0.7) {
            sim.clear_memory(backup.broker);
        }
        if dice.chance(0.4) && sim.may_forget(backup.broker) {
            forget(sim, dice, backup);
        }
        sim.sleep(dice.span(ms(1), secs(4))).await;
        sim.start(backup.broker);
        sim.expect_progress().await;
    }
    if dice.chance(0.5) {
        // The first sync watermark after a reboot takes a sync.
        sim.sleep(secs(1)).await;
        sim.keep_sync_watermarks_of_logs();
        let count = dice.between(1, survivors.len() as u64) as usize;
        let crashing = dice.several(count, survivors);
        mark!("fault: processes crash beside silent voters", if are_silent);
        crashing.iter().for_each(|it| sim.crash(it.broker));
        sim.sleep(dice.span(ms(1), secs(4))).await;
        crashing.iter().for_each(|it| sim.start(it.broker));
        sim.expect_progress().await;
    }
    sim.expect_addresses_in_place().await;
    sim.heal();
}

async fn stop(sim: &Sim, broker: BrokerId) {
    sim.terminate(broker);
    sim.expect(secs(15), "it exits", || !sim.is_up(broker)).await;
}

fn knock_down(sim: &Sim, dice: &mut Dice, broker: BrokerId) {
    if dice.chance(0.5) { sim.crash(broker) } else { sim.cut_power(broker) }
}

fn forget(sim: &Sim, dice: &mut Dice, backup: &Backup) {
    if dice.chance(0.5) { sim.restore(backup, Drive::BOTH) } else { sim.wipe(backup.broker, Drive::BOTH) }
}
