//! Restarted replicas wait for an absent one, and what makes that wait rare.

use kafka_protocol::messages::MetadataRequest;
use shoal_base::BrokerId;
use shoal_metadata::ReplicaState;
use shoal_sim::{Drive, Sim, TopicPartition, secs};

use crate::cast::*;

async fn expect_wait_for(sim: &Sim, partition: &TopicPartition, absent: BrokerId) {
    sim.expect(FAILOVER, "it is awaited", || sim.image().awaited().contains_key(&absent)).await;
    sim.expect_throughout(FOR_GOOD, "nobody leads", || sim.leader_of(partition).is_none()).await;
    let status = sim.status_at(sim.controller().unwrap()).await.unwrap();
    assert_eq!(status.awaited, [absent.0]);
    let advice = &status.findings[0].advice;
    assert!(advice.contains(&format!("`shoal gone {absent}`")) && advice.contains("loses"), "{advice}");
}

#[test]
fn two_sound_copies_wait_until_the_third_is_gone_and_its_return_ends_that_word() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[C, A, B]).await;
        for offset in [1, 2] {
            [A, B, C].into_iter().for_each(|broker| sim.cut_power(broker));
            [A, B].into_iter().for_each(|broker| sim.start(broker));
            expect_wait_for(sim, &partition, C).await;
            assert!(sim.say_gone(A).await.is_err());
            sim.go_on_without(C).await;
            assert_eq!(sim.within(secs(5), "writes resume", producer.write()).await, offset);
            sim.start(C);
            sim.settle().await;
        }
        assert_eq!(sim.image().losses().raised, 0);
    });
}

#[test]
fn one_of_two_copies_leads_alone_once_the_other_is_gone() {
    apart_going_on(async |sim| {
        let (partition, _) = written(sim, "t", &[B, A]).await;
        [A, B].into_iter().for_each(|broker| sim.cut_power(broker));
        sim.start(A);
        sim.expect(FAILOVER, "A leads", || sim.leader_of(&partition) == Some(A)).await;
        sim.within(FAILOVER, "it serves", sim.consumer(&partition).read_to(1)).await;
    });
}

/// C is dropped, and no write follows. So it has all that the two members have forgotten.
#[test]
fn two_old_disks_do_not_outvote_a_copy_that_went_down_just_before_them() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        let old = [A, B].map(|broker| sim.copy_disks(broker));
        let last = producer.write().await;
        drop_follower(sim, &partition, C).await;
        blackout(sim);
        old.iter().for_each(|copy| sim.restore(copy, Drive::BOTH));
        sim.all_but(&[C]).into_iter().for_each(|broker| sim.start(broker));
        expect_wait_for(sim, &partition, C).await;

        sim.start(C);
        sim.expect_throughout(secs(5), "C contradicts them", || sim.leader_of(&partition).is_none()).await;
        sim.force_leader(&partition).await.unwrap();
        assert_eq!(sim.within(FAILOVER, "writes resume", producer.write()).await, last + 1);
    });
}

#[test]
fn a_process_that_crashes_counts_at_once_beside_machines_that_never_return() {
    for survivor in [A, B] {
        apart(async move |sim| {
            sim.keep_sync_watermarks_of_logs();
            let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
            let last = producer.write().await;
            sim.crash(survivor);
            [A, B, C].into_iter().filter(|&it| it != survivor).for_each(|broker| sim.cut_power(broker));
            for _ in 0..2 {
                let run = || sim.image().broker(survivor).unwrap().incarnation();
                let before = run();
                sim.start(survivor);
                sim.expect(FAILOVER, "it leads", || {
                    run() != before && sim.leader_of(&partition) == Some(survivor)
                })
                .await;
                sim.within(FAILOVER, "it serves", sim.consumer(&partition).read_to(last + 1)).await;
                sim.crash(survivor);
            }
        });
    }
}

/// The metadata has yet to hear of the write. A second restart finds the disk as the first has left it.
#[test]
fn a_disk_that_lacks_only_the_last_write_is_no_verified_restart_however_often_it_starts() {
    for registers_in_between in [false, true] {
        apart(async move |sim| {
            sim.keep_sync_watermarks_of_logs();
            let (partition, mut producer) = written(sim, "t", &[B, A]).await;
            let old = sim.copy_disks(A);
            producer.write().await;
            sim.cut_power(B);
            sim.restore(&old, &[Drive::Logs]);
            sim.start(A);
            if registers_in_between {
                sim.sleep(secs(1)).await;
            }
            sim.crash(A);
            sim.start(A);
            expect_wait_for(sim, &partition, B).await;
            assert_eq!(replica_state(sim, &partition, A), ReplicaState::Suspect);
        });
    }
}

#[test]
fn reboots_in_turn_need_no_operator_beside_a_machine_that_is_down() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        sim.cut_power(C);
        for broker in [A, B, A] {
            sim.cut_power(broker);
            sim.sleep(secs(5)).await;
            sim.start(broker);
            sim.within(FAILOVER, "writes resume", producer.write()).await;
            sim.expect(FAILOVER, "it is vouched for", || {
                replica_state(sim, &partition, broker) == ReplicaState::Trusted
            })
            .await;
        }
    });
}

/// The winner of the election after a blackout never reaches its followers.
async fn elect_beyond_a_cut(sim: &Sim, partition: &TopicPartition) {
    let epoch = sim.state_of(partition).unwrap().epoch;
    blackout(sim);
    sim.cut(&[A], &[B, C]);
    sim.brokers().into_iter().for_each(|broker| sim.start(broker));
    let has_registered = |broker| sim.image_of(broker).is_some_and(|image| image.index > 0);
    let has_won = || sim.state_of(partition).is_some_and(|it| it.leader == Some(A) && it.epoch > epoch);
    sim.expect(FAILOVER, "A is elected", || [A, B, C].into_iter().all(has_registered) && has_won()).await;
}

async fn lose_the_winner(sim: &Sim, partition: &TopicPartition) {
    elect_beyond_a_cut(sim, partition).await;
    sim.cut_power(A);
}

#[test]
fn equal_logs_succeed_a_leader_that_dies_just_after_a_blackout() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        lose_the_winner(sim, &partition).await;
        assert_eq!(sim.within(FAILOVER, "writes resume", producer.write()).await, 1);
    });
}

#[test]
#[should_panic(expected = "a shorter log leads")]
fn shorter_logs_succeed_a_leader_that_dies_just_after_a_blackout() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        sim.cut(&[A], &[B, C]);
        producer.enqueue(1).await;
        producer.work_for(shoal_sim::ms(50)).await;
        lose_the_winner(sim, &partition).await;
        sim.expect(FAILOVER, "a shorter log leads", || sim.leader_of(&partition).is_some_and(|it| it != A))
            .await;
    });
}

#[test]
fn a_run_that_has_died_in_a_blackout_is_not_named_as_leader() {
    for late in [A, B] {
        apart(async move |sim| {
            let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
            let named = async || {
                let request = MetadataRequest::default().with_topics(None);
                let answer = sim.connect(BrokerId(0)).call(&request, 12, secs(1)).await.ok()?;
                let topic = answer.topics.iter().find(|it| it.name == Some(partition.topic_name()))?;
                Some(BrokerId(topic.partitions[0].leader_id.0)).filter(|it| it.0 >= 0)
            };
            blackout(sim);
            sim.all_but(&[late]).into_iter().for_each(|broker| sim.start(broker));
            sim.spawn(async move |sim| {
                sim.sleep(secs(1)).await;
                sim.start(late);
            });
            let leader = sim.within(FAILOVER, "a leader is named", async {
                loop {
                    match named().await {
                        Some(leader) => break leader,
                        None => sim.sleep(shoal_sim::ms(1)).await,
                    }
                }
            });
            let leader = leader.await;
            assert!(sim.is_up(leader), "a dead run is named");
            sim.cut_power(leader);
            assert_eq!(sim.within(FAILOVER, "writes resume", producer.write()).await, 1);
        });
    }
}

/// The first winner has stamped its log, and the others have not.
#[test]
fn equal_records_succeed_a_leader_that_dies_just_after_two_blackouts() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        elect_beyond_a_cut(sim, &partition).await;
        sim.sleep(secs(1)).await;
        lose_the_winner(sim, &partition).await;
        assert_eq!(sim.within(FAILOVER, "writes resume", producer.write()).await, 1);
    });
}
