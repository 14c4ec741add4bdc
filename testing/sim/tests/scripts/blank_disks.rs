//! Several disks at once that are empty or old.

use shoal_base::BrokerId;
use shoal_sim::{Drive, Setup, ms, script};

use crate::cast::*;

/// Execution 13.
#[test]
fn two_empty_disks_do_not_outvote_the_third_copy() {
    apart_going_on(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        blackout(sim);
        [A, B].into_iter().for_each(|broker| sim.wipe(broker, Drive::BOTH));
        sim.all_but(&[C]).into_iter().for_each(|broker| sim.start(broker));
        sim.expect(FAILOVER, "C is fenced", || !sim.image().is_live(C)).await;
        sim.expect_throughout(FOR_GOOD, "nobody leads", || sim.leader_of(&partition).is_none()).await;
        assert!(
            waiting_for(sim, &partition).starts_with("waiting for broker 7 to return, which may hold more")
        );

        sim.start(C);
        assert_eq!(sim.within(FAILOVER, "writes resume", producer.write()).await, 1);
    });
}

/// They are the same disks as ever, so only their reports can show that they are blank.
#[test]
fn two_disks_from_before_the_topic_do_not_outvote_the_third_copy() {
    apart_going_on(async |sim| {
        let copies = [A, B].map(|broker| sim.copy_disks(broker));
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        blackout(sim);
        copies.iter().for_each(|copy| sim.restore(copy, Drive::BOTH));
        sim.all_but(&[C]).into_iter().for_each(|broker| sim.start(broker));
        sim.expect(FAILOVER, "C is fenced", || !sim.image().is_live(C)).await;
        sim.expect_throughout(FOR_GOOD, "nobody leads", || sim.leader_of(&partition).is_none()).await;
        assert!(waiting_for(sim, &partition).ends_with("or for broker 7 to return if a log is blank"));

        sim.start(C);
        assert_eq!(sim.within(FAILOVER, "writes resume", producer.write()).await, 1);
    });
}

#[test]
fn two_old_disks_give_a_third_copy_that_is_up_the_time_to_report() {
    apart(async |sim| {
        let (_, mut producer) = written(sim, "t", &[C, A, B]).await;
        let copies = [A, B].map(|broker| sim.copy_disks(broker));
        let last = producer.write().await;
        blackout(sim);
        copies.iter().for_each(|copy| sim.restore(copy, Drive::BOTH));
        sim.delay_metadata(C, ms(150));
        sim.brokers().into_iter().for_each(|broker| sim.start(broker));
        assert_eq!(sim.within(FAILOVER, "writes resume", producer.write()).await, last + 1);
    });
}

#[test]
fn voters_without_their_disks_do_not_start_from_the_metadata_of_a_former_voter() {
    script(Setup::of(7), async |sim| {
        let [_, former, ..] = voters::<5>(sim).await;
        sim.drain(former).await.unwrap();
        sim.expect(FAILOVER, "it has left", || !sim.voters().contains(&former)).await;
        let voters: [BrokerId; 5] = voters(sim).await;
        let (_, mut producer) = written(sim, "t", &voters[..3]).await;
        blackout(sim);
        let unmounted = voters.map(|voter| sim.copy_disks(voter));
        voters.iter().for_each(|&voter| sim.wipe(voter, &[Drive::Metadata]));
        sim.heal();
        assert!(sim.belief_of(former).image.index > 0, "the former voter has metadata");
        sim.expect_throughout(FOR_GOOD, "nobody is elected", || sim.controller().is_none()).await;

        unmounted.iter().for_each(|disk| sim.restore(disk, &[Drive::Metadata]));
        sim.heal();
        assert_eq!(sim.within(FAILOVER, "writes resume", producer.write()).await, 1);
    });
}

#[test]
fn copies_in_sync_that_are_all_unmounted_are_waited_for() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B]).await;
        blackout(sim);
        let unmounted = [A, B].map(|broker| sim.copy_disks(broker));
        [A, B].into_iter().for_each(|broker| sim.wipe(broker, Drive::BOTH));
        sim.heal();
        sim.expect(FAILOVER, "both are blank", || sim.state_of(&partition).unwrap().is_all_blank()).await;
        sim.expect_throughout(FOR_GOOD, "nobody leads", || sim.leader_of(&partition).is_none()).await;

        unmounted.iter().for_each(|disk| sim.restore(disk, Drive::BOTH));
        sim.heal();
        assert_eq!(sim.within(FAILOVER, "writes resume", producer.write()).await, 1);
    });
}

/// The words of the alarm depend on whether C's disk has had the time to learn that its record was committed.
#[test]
fn a_record_that_two_old_disks_have_outvoted_is_set_aside() {
    for quiet_for in [ms(0), ms(2000)] {
        apart_going_on(async move |sim| {
            let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
            let copies = [A, B].map(|broker| sim.copy_disks(broker));
            lose_counts_of_frames(sim);
            producer.write().await;
            sim.sleep(quiet_for).await;
            blackout(sim);
            sim.waive(&partition.topic);
            copies.iter().for_each(|copy| sim.restore(copy, Drive::BOTH));
            sim.all_but(&[C]).into_iter().for_each(|broker| sim.start(broker));
            let is_outvoted = || !sim.image().is_live(C) && sim.leader_of(&partition).is_some();
            sim.expect(FAILOVER, "an old disk leads", is_outvoted).await;

            sim.start(C);
            let files = || sim.image().broker(C).unwrap().set_aside.clone();
            sim.expect(FAILOVER, "C sets the record aside", || files() != Default::default()).await;
            assert_eq!((files().committed_files, files().unconfirmed_files), (1, 0));
            assert_eq!(sim.image().losses().open(), 1);

            // The file holds just that record, outlasts a restart, and raises no second alarm.
            let kept = || {
                let all = sim.files(C, Drive::Logs).into_iter();
                Vec::from_iter(all.filter(|(name, _)| name.starts_with("set-aside.")))
            };
            let before = kept();
            assert!(
                matches!(&before[..], [(name, 1..)] if name.ends_with(".t-0.1-2.committed")),
                "{before:?}"
            );
            sim.cut_power(C);
            sim.start(C);
            sim.settle().await;
            sim.sleep(ms(5000)).await;
            assert_eq!((kept(), files().committed_files, sim.image().losses().open()), (before, 1, 1));
        });
    }
}

/// C reports from an empty disk, which says nothing of what its own disk holds.
#[test]
fn a_disk_that_was_unmounted_during_an_election_keeps_what_the_winner_lacks() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        let copies = [A, B].map(|broker| sim.copy_disks(broker));
        committed_unbeknown(sim, &partition, &mut producer, &[B, C]).await;
        blackout(sim);
        sim.waive(&partition.topic);
        let unmounted = sim.copy_disks(C);
        copies.iter().for_each(|copy| sim.restore(copy, Drive::BOTH));
        sim.wipe(C, Drive::BOTH);
        sim.heal();
        sim.settle().await;

        sim.restore(&unmounted, Drive::BOTH);
        sim.start(C);
        let files = || sim.image().broker(C).unwrap().set_aside.unconfirmed_files;
        sim.expect(FAILOVER, "C sets the record aside", || files() == 1).await;
    });
}

/// Three of five voters decide on a topic, and two of those come back empty. The other two lack it through no
/// fault of their disks. The empty ones copy their metadata, and must not pass for sound when they restart on it.
#[test]
fn two_empty_voters_and_two_that_lag_wait_for_the_fifth() {
    script(Setup::of(5), async |sim| {
        let [fifth, empty_a, empty_b, lagging @ ..] = voters::<5>(sim).await;
        let empty = [empty_a, empty_b];
        lagging.iter().for_each(|&voter| sim.cut_power(voter));
        let partition = sim.create_partition("t", &[fifth, empty_a]).await;
        let mut producer = sim.producer(&partition).await;
        producer.write().await;
        blackout(sim);
        empty.iter().for_each(|&voter| sim.wipe(voter, &[Drive::Metadata]));

        lagging.iter().for_each(|&voter| sim.start(voter));
        for _ in 0..2 {
            for voter in empty {
                sim.crash(voter);
                sim.start(voter);
            }
            sim.expect_throughout(FOR_GOOD, "nobody is elected", || sim.controller().is_none()).await;
            assert!(empty.iter().all(|&voter| sim.belief_of(voter).image.index > 0));
        }
        sim.start(fifth);
        assert_eq!(sim.within(FAILOVER, "writes resume", producer.write()).await, 1);
    });
}

/// One empty disk is within the promises, so it costs no more than any restart.
#[test]
fn one_empty_voter_and_three_that_restarted_do_not_wait_for_the_fifth() {
    for way in Way::BOTH {
        script(Setup::of(5), async move |sim| {
            way.prepare(sim).await;
            let [dead, empty, holders @ ..] = voters::<5>(sim).await;
            let (_, mut producer) = written(sim, "t", &holders).await;
            blackout(sim);
            sim.wipe(empty, Drive::BOTH);
            sim.all_but(&[dead]).into_iter().for_each(|broker| sim.start(broker));
            assert_eq!(sim.within(FAILOVER, "writes resume", producer.write()).await, 1);
        });
    }
}

/// Each disk has gone back, so an election among them would lose an acknowledged record without a word.
#[test]
fn copies_whose_write_ahead_logs_were_all_emptied_do_not_pass_for_whole() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        producer.write().await;
        blackout(sim);
        sim.waive(&partition.topic);
        for broker in [A, B, C] {
            ["journal-0", "journal-1"]
                .iter()
                .for_each(|file| sim.truncate_file(broker, Drive::Logs, file, 0));
        }
        let disks = || [A, B, C].map(|broker| sim.image().broker(broker).unwrap().registration.disk);
        let before = disks();
        sim.heal();
        let are_others = || disks().iter().zip(before).all(|(now, before)| *now != before);
        sim.expect(FAILOVER, "each counts as another disk", are_others).await;
        sim.expect_throughout(FOR_GOOD, "nobody leads", || sim.leader_of(&partition).is_none()).await;
        sim.delete_topic("t").await;
    });
}
