//! Equal epochs and offsets do not make equal records, and only records that the leader lacks raise an alarm.

use shoal_base::{BrokerId, Offset};
use shoal_sim::{Cut, Drive, Sim, TopicPartition, ms, secs};

use crate::cast::*;
use crate::own_word::take_over;

fn batch_at(sim: &Sim, broker: BrokerId, partition: &TopicPartition, offset: Offset) -> Vec<u8> {
    sim.batches_on_disk(broker, partition)[offset as usize].to_vec()
}

/// The only fault is one revert, and it is noticed at once. But the run takes one record before it exits.
#[test]
fn a_revert_that_is_noticed_leaves_no_other_record_behind() {
    apart(async move |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        let mut other = sim.producer(&partition).await;
        let snapshot = sim.copy_disks(A);
        let last = producer.write().await;
        sim.sleep(secs(5)).await;
        let acknowledged = batch_at(sim, C, &partition, last);
        sim.revert(&snapshot);
        // The simulator's reverted run must fetch the metadata anew. Its followers call 20 ms later.
        sim.cut(&[A], &[B, C]);
        sim.expect(FAILOVER, "it is back", || sim.log_of(A, &partition).is_some()).await;
        other.request_timeout = ms(20);
        _ = other.try_write_at(A).await;
        sim.repair(&[A], &[B, C]);
        sim.sleep(secs(5)).await;
        sim.within(FAILOVER, "writes resume", other.write()).await;
        sim.settle().await;
        assert_eq!([A, B, C].map(|it| batch_at(sim, it, &partition, last) == acknowledged), [true; 3]);
    });
}

/// No voter hears of offset 1 or remembers a pong. A is then reverted, and writes another record there while it cannot
/// reach the other copies. Returns the batch that was acknowledged.
async fn write_one_offset_twice(sim: &Sim, replicas: &[BrokerId]) -> (TopicPartition, Vec<u8>) {
    let (partition, mut producer) = written(sim, "t", replicas).await;
    let (voters, snapshot) = (sim.voters(), sim.copy_disks(A));
    voters.iter().for_each(|&voter| sim.crash(voter));
    assert_eq!(producer.write().await, 1);
    sim.sleep(ms(200)).await;
    let acknowledged = batch_at(sim, B, &partition, 1);
    sim.pause(A);
    voters.iter().for_each(|&voter| sim.start(voter));
    sim.expect(FAILOVER, "there is a controller", || sim.controller().is_some()).await;
    replicas[1..].iter().for_each(|&broker| sim.pause_data(broker));
    sim.revert(&snapshot);
    sim.expect(FAILOVER, "it is back", || sim.log_of(A, &partition).is_some()).await;
    sim.timeout(ms(100), sim.scribble(&partition, 1)).await;
    assert_ne!(batch_at(sim, A, &partition, 1), acknowledged);
    (partition, acknowledged)
}

fn after_one_offset_was_written_twice(story: fn(&Sim)) {
    apart(async move |sim| {
        let (partition, acknowledged) = write_one_offset_twice(sim, &[A, B, C]).await;
        story(sim);
        sim.heal();
        sim.within(FAILOVER, "writes resume", sim.producer(&partition).await.write()).await;
        sim.settle().await;
        assert_eq!([A, B, C].map(|it| batch_at(sim, it, &partition, 1) == acknowledged), [true; 3]);
    });
}

#[test]
fn a_reverted_leader_that_has_appended_as_much_again_is_noticed() {
    after_one_offset_was_written_twice(|_| {});
}

/// All three then report the same stamp and end.
#[test]
fn a_reverted_leaders_record_does_not_prevail_through_a_blackout() {
    after_one_offset_was_written_twice(blackout);
}

/// The loss cannot be prevented. But B must not pass for a copy of the new history.
#[test]
fn a_holder_that_a_reverted_leader_has_replaced_keeps_its_record_and_raises_an_alarm() {
    apart(async |sim| {
        let (partition, _) = write_one_offset_twice(sim, &[A, B]).await;
        sim.waive(&partition.topic);
        sim.crash(B);
        sim.reassign_at(A, &partition, Some(&[A, B, C])).await.unwrap();
        sim.expect(FAILOVER, "A commits with C", || sim.log_of(A, &partition).unwrap().committed == 2).await;
        sim.start(B);
        expect_file(sim, B, "t-0.1-2.committed").await;
        sim.settle().await;
        assert_eq!(batch_at(sim, B, &partition, 1), batch_at(sim, A, &partition, 1));
    });
}

async fn expect_file(sim: &Sim, broker: BrokerId, ending: &str) {
    let file = || sim.image().broker(broker).unwrap().set_aside.newest_committed.clone().unwrap_or_default();
    sim.expect(FOR_GOOD, "the records are set aside", || file().ends_with(ending)).await;
    assert!(sim.image().losses().texts().any(|text| text.contains(&file())));
}

/// The leader has deleted its own records at those offsets, so there are no batches to compare.
#[test]
fn a_partition_that_is_added_again_after_a_restore_is_told_from_the_lost_one() {
    apart_going_on(async |sim| {
        let (first, _) = written(sim, "t", &[A, B, C]).await;
        let second = TopicPartition { index: 1, ..first };
        let grow_and_write = async |records| {
            while sim.grow_topic("t", 2, false).await.is_err() {}
            sim.reassign_at(A, &second, Some(&[A, B, C])).await.unwrap();
            let mut producer = sim.producer(&second).await;
            while producer.write().await + 1 < records {}
        };
        let backups = Vec::from_iter(sim.brokers().into_iter().map(|broker| sim.copy_disks(broker)));
        sim.waive_all();
        grow_and_write(3).await;
        sim.settle().await;
        blackout(sim);
        sim.restore_all_metadata(&backups);
        backups[..C.0 as usize].iter().for_each(|backup| sim.restore(backup, &[Drive::Logs]));
        sim.all_but(&[C]).into_iter().for_each(|broker| sim.start(broker));
        sim.expect(FAILOVER, "C is fenced", || sim.controller().is_some() && !sim.image().is_live(C)).await;
        grow_and_write(5).await;
        while sim.delete_records(sim.leader_of(&second).unwrap(), &second, 4).await.is_err() {}
        sim.start(C);
        expect_file(sim, C, "t-1.0-3.committed").await;
    });
}

/// The leader's copy is made after the records that C holds, and those of the next epoch, were deleted.
#[test]
fn a_log_whose_epochs_the_leader_never_had_raises_no_alarm_after_a_take_over() {
    apart(async |sim| {
        let [lost @ .., successor] = voters::<5>(sim).await;
        let (partition, mut producer) = written(sim, "t", &[C, A]).await;
        let move_to = async |replicas: &[BrokerId]| {
            sim.reassign_at(A, &partition, Some(replicas)).await.unwrap();
            sim.expect(FAILOVER, "the move ends", || !sim.state_of(&partition).unwrap().is_moving()).await;
        };
        sim.crash(C);
        move_to(&[A]).await;
        let last = producer.write().await;
        while sim.delete_records(A, &partition, last + 1).await.is_err() {}
        move_to(&[B]).await;
        take_over(sim, successor, &lost).await;
        sim.start(C);
        sim.sleep(FOR_GOOD).await;
        assert_eq!(sim.records_on_disk(C, &partition), 0);
        assert_eq!(sim.image().losses().raised, 1, "only the take-over raises an alarm");
        lost.iter().for_each(|&broker| sim.wipe(broker, Drive::BOTH));
    });
}

#[test]
fn a_removed_log_stays_until_the_leader_has_said_that_it_has_those_records() {
    apart(async |sim| {
        let (partition, _) = written(sim, "t", &[A, B, C]).await;
        sim.reassign(&partition, Some(&[A, B])).await.unwrap();
        sim.expect(FAILOVER, "C is removed", || sim.state_of(&partition).unwrap().replica(C).is_none()).await;
        sim.cut(&[C], &[A]);
        sim.sleep(FOR_GOOD).await;
        assert_eq!(sim.records_on_disk(C, &partition), 1);
        sim.heal();
        sim.sleep(secs(5)).await;
        assert_eq!(sim.records_on_disk(C, &partition), 0);
    });
}

/// A's disk has a longer history that was lost, and wins while B's is not mounted. So no election has given up B's record.
#[test]
fn a_leader_on_an_old_disk_yields_to_a_disk_that_is_mounted_late() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B]).await;
        let lead_from = async |backup| {
            [A, B].into_iter().for_each(|broker| sim.cut_power(broker));
            sim.restore(backup, &[Drive::Logs]);
            sim.wipe(B, &[Drive::Logs]);
            sim.heal();
            sim.sleep(secs(2)).await;
            _ = sim.force_leader(&partition).await;
            sim.settle().await;
        };
        sim.waive_all();
        let short = sim.copy_disks(A);
        while producer.write().await < 100 {}
        let long = sim.copy_disks(A);
        lead_from(&short).await;
        assert_eq!(sim.producer(&partition).await.write().await, 1);
        let (acknowledged, unmounted) = (batch_at(sim, B, &partition, 1), sim.copy_disks(B));
        lead_from(&long).await;
        sim.restore(&unmounted, &[Drive::Logs]);
        sim.start(B);
        sim.sleep(secs(5)).await;
        sim.settle().await;
        assert_eq!([A, B].map(|it| batch_at(sim, it, &partition, 1) == acknowledged), [true; 2]);
    });
}

/// B says that the metadata has not changed, while it has yet to show its last batch. Each answer is checked as it comes.
#[test]
fn a_reverted_leader_ends_no_epoch_until_the_logs_have_been_compared() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B]).await;
        let (snapshot, epoch) = (sim.copy_disks(A), sim.state_of(&partition).unwrap().epoch.0);
        producer.write().await;
        sim.consumer(&partition).read_to(2).await;
        sim.filter(&sim.all_but(&[A]), &[A], Cut::Udp);
        sim.cut(&[A], &[B]);
        sim.revert(&snapshot);
        sim.expect(FAILOVER, "it is back", || sim.log_of(A, &partition).is_some()).await;
        for _ in 0..20 {
            assert!(sim.end_of_epoch(A, &partition, epoch).await.is_err());
            sim.sleep(ms(1)).await;
        }
    });
}

#[test]
fn a_reverted_leader_gives_no_latest_offset_until_the_logs_have_been_compared() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B]).await;
        let snapshot = sim.copy_disks(A);
        producer.write().await;
        sim.filter(&sim.all_but(&[A]), &[A], Cut::Udp);
        sim.cut(&[A], &[B]);
        sim.revert(&snapshot);
        sim.expect(FAILOVER, "it is back", || sim.log_of(A, &partition).is_some()).await;
        sim.timeout(ms(20), sim.scribble(&partition, 1)).await;
        let asked = partition.clone();
        sim.spawn(async move |sim| {
            loop {
                _ = sim.latest_offset(&mut sim.connect(A), &asked).await;
                sim.sleep(ms(1)).await;
            }
        });
        sim.repair(&[A], &[B]);
        sim.filter(&[B], &[A], Cut::Udp);
        sim.sleep(secs(2)).await;
        sim.heal();
        sim.sleep(secs(5)).await;
        assert_eq!(sim.log_of(A, &partition).unwrap().committed, 2);
    });
}
