//! What a cluster does, and says, when its decisions are lost or cannot be made.

use shoal_sim::{Drive, JobKind, secs};

use crate::cast::*;
use crate::restores::back_up;

#[test]
fn a_retention_that_has_gone_back_deletes_nothing_until_the_alarm_is_acknowledged() {
    apart(async |sim| {
        let voters = voters::<5>(sim).await;
        let (partition, _) = written(sim, "t", &[A, B, C]).await;
        sim.configure_topic("t", &[("retention.ms", 10_000.to_string())]).await;
        sim.sleep(secs(2)).await;
        let backups = back_up(sim);
        sim.configure_topic("t", &[("retention.ms", (-1).to_string())]).await;
        sim.sleep(FOR_GOOD).await;
        blackout(sim);
        sim.waive_all();
        sim.restore_all_metadata(&backups[..voters.len()]);
        sim.heal();
        sim.expect(FAILOVER, "an alarm is raised", || sim.image().losses().open() > 0).await;
        sim.settle().await;
        let start = || sim.log_of(A, &partition).unwrap().start;
        sim.expect_throughout(FOR_GOOD, "the record stays", || start() == 0).await;
        sim.confirm_settings().await;
        sim.expect(FOR_GOOD, "the record expires", || start() == 1).await;
    });
}

#[test]
fn of_two_survivors_that_are_told_to_take_over_only_one_does() {
    apart(async |sim| {
        let [lost @ .., first, second] = voters::<5>(sim).await;
        lost.iter().for_each(|&broker| sim.cut_power(broker));
        sim.sleep(secs(5)).await;
        [first, second].into_iter().for_each(|it| sim.restart_with_take_over(it));
        sim.sleep(FOR_GOOD).await;
        for broker in [first, second] {
            let image = sim.image_of(broker).unwrap();
            let alarms = Vec::from_iter(image.losses().texts());
            assert!(
                matches!(alarms[..], [only] if only.starts_with(&format!("broker {} took", first.min(second)))),
                "{alarms:?}"
            );
        }
        lost.iter().for_each(|&broker| sim.wipe(broker, Drive::BOTH));
    });
}

#[test]
fn a_controller_whose_decisions_do_not_commit_is_not_ready() {
    apart(async |sim| {
        let [controller, others @ ..] = voters::<5>(sim).await;
        written(sim, "t", &[A, B, C]).await;
        others.iter().for_each(|&it| sim.delay_jobs(it, JobKind::Metadata, secs(15)));
        sim.crash(A);
        sim.sleep(secs(8)).await;
        sim.expect_throughout(secs(5), "it is not ready", || sim.unready(controller).is_some()).await;
        others.iter().for_each(|&it| sim.delay_jobs(it, JobKind::Metadata, secs(0)));
    });
}
