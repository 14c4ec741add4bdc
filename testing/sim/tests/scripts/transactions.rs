//! Transactions through single faults. The clients' own checks find aborted reads and torn transactions.

use std::time::Duration;

use shoal_base::{BrokerId, Versions};
use shoal_metadata::{BrokerState, Topic};
use shoal_sim::{
    Cleanup, Drive, Flow, Habit, Setup, Sim, TopicPartition, TransactionalProducer, Work, ms, script, secs,
};

use crate::cast::*;

const NAME: &str = "biller";

async fn output(sim: &Sim, topic: &str, replicas: &[BrokerId]) -> TopicPartition {
    let partition = sim.create_partition(topic, replicas).await;
    sim.dedicate_to_transactions(&partition, Cleanup::None);
    partition
}

async fn producer(sim: &Sim, flow: Flow, timeout: Duration) -> TransactionalProducer {
    let mut producer = sim.transactional_producer(NAME, NAME, flow);
    producer.transaction_timeout = timeout;
    producer.init().await.unwrap();
    producer
}

/// Begins a transaction, with one record in each partition.
async fn write(producer: &mut TransactionalProducer, partitions: &[TopicPartition]) {
    producer.begin();
    for partition in partitions {
        producer.write(&mut Work::new(std::slice::from_ref(partition), &[(0, false)])).await.unwrap();
    }
}

async fn read_to(sim: &Sim, partition: &TopicPartition, end: i64) {
    let mut reader = sim.committed_reader(partition);
    while reader.position < end {
        reader.poll().await;
    }
}

fn coordinator(sim: &Sim) -> BrokerId {
    let image = sim.image();
    image.partition(shoal_transactions::home_of(&image, NAME).unwrap()).unwrap().leader.unwrap()
}

#[test]
fn the_loss_of_the_coordinators_rack_amid_markers_holds_no_reader_up_for_a_second() {
    for flow in [Flow::Explicit, Flow::Implicit] {
        script(Setup::of(6), async move |sim| {
            let mut partitions = Vec::new();
            for first in 0..3 {
                let replicas = [0, 1, 2].map(|at| BrokerId((first + at) % 3 + 3));
                partitions.push(output(sim, &format!("t{first}"), &replicas).await);
            }
            let mut producer = producer(sim, flow, secs(60)).await;
            sim.sleep(secs(5)).await;
            write(&mut producer, &partitions).await;
            producer.commit().await.unwrap();
            sim.rack_of(coordinator(sim)).into_iter().for_each(|broker| sim.cut_power(broker));
            let is_stable = |it| {
                sim.leader_of(it)
                    .and_then(|leader| sim.log_of(leader, it))
                    .is_some_and(|log| log.last_stable == 2)
            };
            assert!(!partitions.iter().any(is_stable));
            sim.expect(secs(1), "every marker is committed", || partitions.iter().all(is_stable)).await;
            for partition in &partitions {
                read_to(sim, partition, 2).await;
            }
        });
    }
}

#[test]
fn an_acknowledged_commit_outlasts_a_blackout_before_any_marker_is_stored() {
    for flow in [Flow::Explicit, Flow::Implicit] {
        apart(async move |sim| {
            let partitions = [output(sim, "one", &[A, B, C]).await, output(sim, "two", &[B, C, A]).await];
            let mut producer = producer(sim, flow, secs(60)).await;
            write(&mut producer, &partitions).await;
            let position = producer.send_offset(&partitions[0], None, 1).await.unwrap();
            producer.commit().await.unwrap();
            sim.brokers().into_iter().for_each(|broker| sim.cut_power(broker));
            sim.heal();
            for partition in &partitions {
                sim.within(FAILOVER, "the record is read", read_to(sim, partition, 2)).await;
            }
            assert_eq!(producer.position(&partitions[0]).await, Ok(position));
        });
    }
}

fn set_all_clocks(sim: &Sim, error_ms: i64) {
    sim.brokers().into_iter().for_each(|broker| sim.set_wall_clock_error(broker, error_ms));
}

/// A transaction of 40 s is open. Its neighbour writes to the same log of the coordinator.
async fn leap_amid_a_transaction(sim: &Sim, story: Leap) -> (TransactionalProducer, TopicPartition) {
    let partitions = [output(sim, "t", &[A, B, C]).await];
    let mut producer = producer(sim, Flow::Explicit, secs(40)).await;
    let home = |name: &str| shoal_transactions::home_of(&sim.image(), name);
    let name = (0..).map(|it| format!("neighbour{it}")).find(|it| home(it) == home(NAME)).unwrap();
    let mut neighbour = sim.transactional_producer(&name, &name, Flow::Explicit);
    write(&mut producer, &partitions).await;
    sim.sleep(secs(10)).await;
    for step in story {
        match *step {
            Step::Clocks(error_ms) => set_all_clocks(sim, error_ms),
            Step::Neighbour => neighbour.init().await.unwrap(),
            Step::Crash => {
                let broker = coordinator(sim);
                sim.crash(broker);
                sim.sleep(secs(1)).await;
                sim.start(broker);
            }
            Step::Blackout(error_ms) => {
                blackout(sim);
                set_all_clocks(sim, error_ms);
                sim.brokers().into_iter().for_each(|broker| sim.start(broker));
            }
        }
        sim.sleep(secs(4)).await;
    }
    let [partition] = partitions;
    (producer, partition)
}

enum Step {
    Clocks(i64),
    Neighbour,
    Crash,
    Blackout(i64),
}

type Leap = &'static [Step];

const HOUR_MS: i64 = 3_600_000;
const LEAPS: [Leap; 5] = [
    &[Step::Clocks(HOUR_MS), Step::Crash],
    &[Step::Clocks(HOUR_MS), Step::Neighbour, Step::Crash],
    &[Step::Clocks(-HOUR_MS), Step::Neighbour, Step::Crash],
    &[Step::Blackout(HOUR_MS)],
    &[Step::Blackout(HOUR_MS), Step::Neighbour, Step::Crash],
];

/// `journal/bugs/leap-of-the-clocks-aborts-transactions.md`
#[test]
fn a_leap_of_all_wall_clocks_times_no_transaction_out_at_a_new_coordinator() {
    for leap in LEAPS {
        apart(async move |sim| {
            let (mut producer, _) = leap_amid_a_transaction(sim, leap).await;
            producer.commit().await.unwrap();
        });
    }
}

#[test]
fn nor_does_it_let_the_time_out_begin_anew() {
    for leap in LEAPS {
        apart(async move |sim| {
            let (_producer, partition) = leap_amid_a_transaction(sim, leap).await;
            // Up to 10 s of running time are forgotten in a blackout.
            let slack = if matches!(leap[0], Step::Blackout(_)) { 12 } else { 2 };
            // Its time-out has a grace of 4 s.
            let left = secs(34 - 4 * leap.len() as u64 + slack);
            sim.within(left, "readers get past the transaction", read_to(sim, &partition, 2)).await;
        });
    }
}

#[test]
fn a_transaction_that_began_without_a_write_is_aborted_though_its_producer_and_its_coordinator_are_gone() {
    apart(async |sim| {
        let partitions = [output(sim, "t", &[A, B, C]).await];
        let mut producer = producer(sim, Flow::Implicit, secs(2)).await;
        write(&mut producer, &partitions).await;
        producer.commit().await.unwrap();
        sim.sleep(secs(3)).await;
        write(&mut producer, &partitions).await;
        sim.cut_power(coordinator(sim));
        sim.within(FAILOVER + secs(6), "readers get past the transaction", read_to(sim, &partitions[0], 4))
            .await;
        assert!(producer.commit().await.is_err());
    });
}

#[test]
fn retention_waits_for_an_open_transaction() {
    apart(async |sim| {
        let partitions = [sim.create_partition_with("t", &[A, B, C], &[("retention.ms", "500")]).await];
        sim.dedicate_to_transactions(&partitions[0], Cleanup::Delete);
        let mut producer = producer(sim, Flow::Implicit, secs(60)).await;
        write(&mut producer, &partitions).await;
        let start = || sim.log_of(A, &partitions[0]).unwrap().start;
        sim.expect_throughout(secs(10), "the record stays", || start() == 0).await;
        producer.commit().await.unwrap();
        sim.within(ms(100), "the record is read", read_to(sim, &partitions[0], 2)).await;
        sim.expect(secs(10), "it expires", || start() == 2).await;
    });
}

/// `journal/bugs/full-follower-lets-retention-tear-a-transaction.md`
#[test]
fn on_full_disks_retention_waits_until_the_transaction_is_aborted_but_not_for_its_marker() {
    for full in [&[C][..], &[B, C], &[A, B, C]] {
        apart(async move |sim| {
            let partitions = [sim.create_partition_with("t", &[A, B, C], &[("retention.ms", "500")]).await];
            sim.dedicate_to_transactions(&partitions[0], Cleanup::Delete);
            let (_, mut other) = written(sim, "other", &[A, B, C]).await;
            let mut producer = producer(sim, Flow::Implicit, secs(40)).await;
            write(&mut producer, &partitions).await;
            full.iter().for_each(|&it| sim.fill_disk(it, Drive::Logs, 0));
            other.record_bytes = 2000;
            let is_full = |&it: &BrokerId| sim.image().broker_state(it) == Some(BrokerState::Full);
            sim.timeout(secs(10), async {
                loop {
                    other.write().await;
                }
            })
            .await;
            assert!(full.iter().all(is_full));
            let start = || sim.log_of(A, &partitions[0]).unwrap().start;
            sim.expect_throughout(secs(20), "the record stays", || start() == 0).await;
            sim.expect(secs(30), "it goes after the time-out", || start() > 0).await;
        });
    }
}

/// `journal/bugs/full-disks-tear-a-confirmed-commit.md`
#[test]
fn a_retention_that_is_shortened_on_full_disks_passes_a_transaction_only_once_that_is_decided() {
    for commits_first in [false, true] {
        let setup = Setup { storage: Default::default(), ..Setup::of(3) };
        let bytes_left = setup.storage.margin() - 1;
        script(setup, async move |sim| {
            let brokers = sim.brokers();
            let partitions = [sim.create_partition_with("t", &brokers, &[("retention.ms", "600000")]).await];
            sim.dedicate_to_transactions(&partitions[0], Cleanup::Delete);
            let mut producer = producer(sim, Flow::Implicit, secs(300)).await;
            write(&mut producer, &partitions).await;
            brokers.iter().for_each(|&it| sim.fill_disk(it, Drive::Logs, bytes_left));
            let is_full = |&it: &BrokerId| sim.image().broker_state(it) == Some(BrokerState::Full);
            sim.expect(secs(30), "all are full", || brokers.iter().all(is_full)).await;
            if commits_first {
                producer.commit().await.unwrap();
            }
            sim.configure_topic("t", &[("retention.ms", "500".into())]).await;
            let start = || sim.log_of(brokers[0], &partitions[0]).unwrap().start;
            sim.expect(secs(30), "it goes long before the time-out", || start() > 0).await;
            assert!(commits_first || producer.commit().await.is_err(), "it commits without its record");
        });
    }
}

fn shorten_retention_on_full_disks(versions: Versions, leader_crashes: bool) {
    let setup = Setup { storage: Default::default(), versions, ..Setup::of(3) };
    let bytes_left = setup.storage.margin() - 1;
    script(setup, async move |sim| {
        let brokers = sim.brokers();
        let partitions = [sim.create_partition_with("t", &brokers, &[("retention.ms", "600000")]).await];
        sim.dedicate_to_transactions(&partitions[0], Cleanup::Delete);
        let mut producer = producer(sim, Flow::Implicit, secs(300)).await;
        write(&mut producer, &partitions).await;
        brokers.iter().for_each(|&it| sim.fill_disk(it, Drive::Logs, bytes_left));
        let is_full = |&it: &BrokerId| sim.image().broker_state(it) == Some(BrokerState::Full);
        sim.expect(secs(30), "all are full", || brokers.iter().all(is_full)).await;
        sim.configure_topic("t", &[("retention.ms", "500".into())]).await;
        if leader_crashes {
            sim.sleep(ms(100)).await;
            let leader = sim.leader_of(&partitions[0]).unwrap();
            sim.crash(leader);
            sim.start(leader);
        }
        let has_gone = |&it: &BrokerId| sim.log_of(it, &partitions[0]).is_some_and(|log| log.start > 0);
        sim.expect(secs(30), "it goes long before the time-out", || brokers.iter().any(has_gone)).await;
        assert!(producer.commit().await.is_err(), "it commits without its record");
    });
}

/// `journal/bugs/shortened-retention-frees-nothing-before-the-raise.md`
#[test]
fn a_shortened_retention_frees_full_disks_before_the_raise_too() {
    shorten_retention_on_full_disks(Versions::LAST_RELEASE, false);
}

/// `journal/bugs/new-leader-forgets-a-shortened-retention.md`
#[test]
fn a_shortened_retention_frees_full_disks_although_the_leader_crashes() {
    shorten_retention_on_full_disks(Versions::SUPPORTED, true);
}

#[test]
fn a_coordinator_aborts_a_transaction_in_the_margin_of_full_disks() {
    // The margin of a real broker.
    let setup = Setup { storage: Default::default(), ..Setup::of(3) };
    time_out_on_full_disks(setup.storage.margin() - 1, setup);
}

#[test]
fn retention_passes_a_transaction_that_has_timed_out_although_every_disk_is_full() {
    time_out_on_full_disks(0, Setup::of(3));
}

/// `journal/bugs/full-cluster-cannot-end-a-transaction.md`
#[test]
#[should_panic(expected = "it goes although its marker has found no room")]
fn retention_passes_a_transaction_that_has_committed_although_every_disk_is_full() {
    script(Setup::of(3), async |sim| {
        let brokers = sim.brokers();
        let partitions = [sim.create_partition_with("t", &brokers, &[("retention.ms", "500")]).await];
        sim.dedicate_to_transactions(&partitions[0], Cleanup::Delete);
        let mut producer = producer(sim, Flow::Implicit, secs(40)).await;
        write(&mut producer, &partitions).await;
        brokers.iter().for_each(|&it| sim.fill_disk(it, Drive::Logs, 0));
        let is_full = |&it: &BrokerId| sim.image().broker_state(it) == Some(BrokerState::Full);
        sim.expect(secs(30), "all are full", || brokers.iter().all(is_full)).await;
        producer.commit().await.unwrap();
        let has_gone = |&it: &BrokerId| sim.log_of(it, &partitions[0]).unwrap().start > 0;
        sim.expect(secs(60), "it goes although its marker has found no room", || {
            brokers.iter().any(has_gone)
        })
        .await;
    });
}

fn time_out_on_full_disks(bytes_left: u64, setup: Setup) {
    script(setup, async move |sim| {
        let brokers = sim.brokers();
        let partitions = [sim.create_partition_with("t", &brokers, &[("retention.ms", "500")]).await];
        sim.dedicate_to_transactions(&partitions[0], Cleanup::Delete);
        let mut producer = producer(sim, Flow::Implicit, secs(40)).await;
        write(&mut producer, &partitions).await;
        brokers.iter().for_each(|&it| sim.fill_disk(it, Drive::Logs, bytes_left));
        let is_full = |&it: &BrokerId| sim.image().broker_state(it) == Some(BrokerState::Full);
        sim.expect(secs(30), "all are full", || brokers.iter().all(is_full)).await;
        let start = || sim.log_of(brokers[0], &partitions[0]).unwrap().start;
        sim.expect(secs(120), "it goes although the coordinator is full", || start() > 0).await;
    });
}

#[test]
fn a_replica_that_is_built_after_a_marker_was_given_up_gives_its_transaction_the_same_outcome() {
    for (lost_marker, lowered) in [(1, vec![]), (3, vec![]), (1, vec![("replication: bytes of a range", 1)])]
    {
        apart_on(Setup { lowered: lowered.into_iter().collect(), ..Setup::of(8) }, async move |sim| {
            let config = [("unclean.record.skip.enable", "true")];
            let partitions = [sim.create_partition_with("t", &[A, B], &config).await];
            let partition = &partitions[0];
            sim.dedicate_to_transactions(partition, Cleanup::None);
            let mut producer = producer(sim, Flow::Implicit, secs(60)).await;
            for commits in [false, true].repeat(50) {
                write(&mut producer, &partitions).await;
                if commits { producer.commit().await } else { producer.abort().await }.unwrap();
            }
            sim.sleep(secs(5)).await;
            sim.allow_alarms();
            [A, B].into_iter().for_each(|broker| sim.damage_batch(broker, partition, lost_marker));
            sim.within(4 * FAILOVER, "readers get past the damage", read_to(sim, partition, 200)).await;
            assert_eq!(
                sim.image()
                    .skips(shoal_base::PartitionId {
                        topic: sim.image().topic_named("t").unwrap().id,
                        index: 0
                    })
                    .len(),
                1
            );

            sim.reassign(partition, Some(&[C])).await.unwrap();
            sim.expect(FAILOVER, "the new replica leads", || sim.leader_of(partition) == Some(C)).await;
            read_to(sim, partition, 200).await;
        });
    }
}

#[test]
fn a_follower_that_cuts_off_a_commit_which_a_forced_leader_lacks_gives_the_transaction_the_leaders_outcome() {
    apart(async |sim| {
        let partitions = [output(sim, "t", &[A, B]).await];
        let (partition, mut producer) = (&partitions[0], producer(sim, Flow::Implicit, secs(60)).await);
        write(&mut producer, &partitions).await;
        let without_marker = sim.copy_disks(A);
        producer.commit().await.unwrap();
        sim.sleep(secs(5)).await;
        [A, B].into_iter().for_each(|broker| sim.cut_power(broker));
        sim.waive_all();
        sim.restore(&without_marker, &[Drive::Logs]);
        sim.start(A);
        sim.sleep(secs(6)).await;
        sim.force_leader(partition).await.unwrap();
        sim.start(B);
        sim.within(FAILOVER, "the transaction ends again", read_to(sim, partition, 2)).await;
        sim.settle().await;
        sim.audit_transactions(partition, 2);
    });
}

#[test]
fn more_markers_are_repeated_than_a_log_remembers() {
    let lowered = [("storage: last markers that a log remembers", 1)].into();
    apart_on(Setup { lowered, ..Setup::of(8) }, async |sim| {
        let (partitions, mut producers) = ([output(sim, "t", &[A, B]).await], Vec::new());
        for name in ["a", "b", "c", "d"] {
            let mut producer = sim.transactional_producer(name, name, Flow::Explicit);
            producer.transaction_timeout = secs(60);
            producer.init().await.unwrap();
            write(&mut producer, &partitions).await;
            producers.push(producer);
        }
        sim.delay_jobs(B, shoal_sim::JobKind::Wal, secs(1));
        for mut producer in producers {
            sim.spawn(async move |_| _ = producer.commit().await);
        }
        let is_short = || sim.log_of(A, &partitions[0]).is_some_and(|log| log.end <= 8);
        sim.expect_throughout(secs(5), "each marker is stored once", is_short).await;
    });
}

/// Begins a transaction with one request, which only its last partition refuses. All its sequences will be used again.
async fn fail_in_part(producer: &mut TransactionalProducer, partitions: &[TopicPartition]) -> Work {
    let mut work = Work::new(partitions, &[(0, false)]);
    (producer.writer.habit, work.is_spoilt) = (Habit::SequenceReset, true);
    producer.begin();
    producer.write(&mut work).await.unwrap_err();
    work.is_spoilt = false;
    work
}

#[test]
fn work_that_is_redone_after_a_request_has_failed_in_part_is_read_once() {
    apart(async |sim| {
        let partitions = [output(sim, "one", &[A, B, C]).await, output(sim, "two", &[A, B, C]).await];
        let mut producer = producer(sim, Flow::Explicit, secs(60)).await;
        let mut work = fail_in_part(&mut producer, &partitions).await;
        producer.abort().await.unwrap();
        producer.begin();
        producer.write(&mut work).await.unwrap();
        producer.commit().await.unwrap();
        for (partition, end) in partitions.iter().zip([4, 2]) {
            sim.within(FAILOVER, "the record is read", read_to(sim, partition, end)).await;
        }
    });
}

#[test]
fn a_batch_that_got_no_permit_is_not_confirmed_by_the_next() {
    apart(async |sim| {
        let mut producer = producer(sim, Flow::Explicit, secs(60)).await;
        let stalled = coordinator(sim);
        let replicas = Vec::from_iter([A, B, C].into_iter().filter(|&it| it != stalled));
        let partitions = [output(sim, "one", &replicas).await, output(sim, "two", &replicas).await];
        fail_in_part(&mut producer, &partitions).await;
        producer.abort().await.unwrap();
        // This only adds the partition.
        fail_in_part(&mut producer, &partitions[..1]).await;
        sim.pause(stalled);
        sim.spawn(async move |sim| {
            sim.sleep(ms(2050)).await;
            sim.resume(stalled);
        });
        (producer.writer.habit, producer.writer.linger) = (Habit::InfersSuccess, ms(2100));
        match producer.write(&mut Work::new(&partitions[..1], &[(1, false), (2, false)])).await {
            Ok(()) => producer.commit().await.unwrap(),
            Err(_) => producer.abort().await.unwrap(),
        }
        sim.sleep(secs(1)).await;
        sim.settle().await;
        let end = sim.committed_reader(&partitions[0]).high_watermark().await;
        sim.audit_transactions(&partitions[0], end);
    });
}

/// Seed 1799529622585 of 0a88f6ce, and `journal/bugs/revived-record-tears-a-transaction.md`.
#[test]
fn a_record_that_one_coordinator_lacked_and_the_next_has_tears_no_transaction() {
    apart(async |sim| {
        let apart = [BrokerId(2), BrokerId(3), BrokerId(4)];
        let partitions = [output(sim, "kept", &apart).await, output(sim, "thinned", &apart).await];
        let mut producer = producer(sim, Flow::Implicit, secs(60)).await;
        let index = shoal_transactions::home_of(&sim.image(), NAME).unwrap().index as i32;
        let home = TopicPartition { topic: shoal_transactions::TOPIC.into(), index };
        sim.reassign(&home, Some(&[A, B, C])).await.unwrap();
        sim.expect(FOR_GOOD, "A coordinates", || coordinator(sim) == A).await;
        sim.settle().await;

        // The second thinning drops one of the two usual partitions. Its record reaches C, but not B.
        write(&mut producer, &partitions).await;
        producer.commit().await.unwrap();
        sim.sleep(ms(1200)).await;
        write(&mut producer, &partitions[..1]).await;
        producer.commit().await.unwrap();
        sim.sleep(ms(600)).await;
        sim.cut(&[B], &[A, C]);
        let end = |broker| sim.log_of(broker, &home).unwrap().end;
        sim.expect(secs(1), "C has a record that B lacks", || end(B) < end(C)).await;
        sim.crash(A);

        let leads = move |sim: &Sim, broker| {
            sim.leader_of(&TopicPartition { topic: shoal_transactions::TOPIC.into(), index }) == Some(broker)
        };
        sim.expect(FAILOVER, "B coordinates", || leads(sim, B)).await;
        let faults = sim.spawn(async move |sim| {
            sim.sleep(ms(500)).await;
            sim.crash(B);
            sim.expect(FAILOVER, "C coordinates", || leads(&sim, C)).await;
            sim.heal();
        });
        producer.begin();
        for partition in &partitions {
            let mut work = Work::new(std::slice::from_ref(partition), &[(0, false)]);
            while producer.write(&mut work).await.is_err() {}
        }
        sim.expect(FAILOVER, "all is healed", || !sim.is_running(&faults)).await;
        producer.commit().await.unwrap();
        sim.within(FAILOVER, "both records are read", read_to(sim, &partitions[1], 4)).await;
    });
}

/// Seed 1559 of 967bd31c5. The survivor has the first transaction's decision, and not its marker.
#[test]
fn a_deposed_leader_that_takes_over_commits_no_write_of_the_next_transaction() {
    for loses_power in [false, true] {
        script(Setup::of(3), async move |sim| {
            sim.keep_sync_watermarks_of_logs();
            let brokers = voters::<3>(sim).await;
            let mut producer = producer(sim, Flow::Explicit, secs(60)).await;
            let survivor = brokers[1..].iter().copied().find(|&it| it != coordinator(sim)).unwrap();
            let lost = sim.all_but(&[survivor]);
            let partitions = [output(sim, "t", &[survivor, lost[0], lost[1]]).await];
            write(&mut producer, &partitions).await;
            sim.sleep(secs(1)).await;

            let home = shoal_transactions::home_of(&sim.image(), NAME).unwrap();
            let home = TopicPartition { topic: Topic::OF_TRANSACTIONS.into(), index: home.index as i32 };
            let end = move |sim: &Sim| sim.log_of(survivor, &home).unwrap().end;
            let undecided = end(sim);
            sim.hang_disk(survivor, Drive::Logs);
            sim.spawn(async move |sim| {
                sim.expect(secs(1), "it has the decision", || end(&sim) > undecided).await;
                sim.isolate(&[survivor]);
                sim.repair_disk(survivor, Drive::Logs);
            });
            producer.commit().await.unwrap();
            sim.timeout(secs(10), write(&mut producer, &partitions)).await;
            let log = || sim.log_of(survivor, &partitions[0]).unwrap();
            assert_eq!((log().last_stable, log().end), (0, 2), "the next write has joined the first");

            sim.waive_all();
            sim.waive_lost_decisions();
            lost.iter().for_each(|&it| sim.cut_power(it));
            lost.iter().for_each(|&it| sim.wipe(it, Drive::BOTH));
            sim.sleep(secs(5)).await;
            if loses_power {
                sim.cut_power(survivor);
                sim.start(survivor);
                sim.sleep(secs(5)).await;
            }
            sim.restart_with_take_over(survivor);
            sim.expect(FAILOVER, "it takes over", || sim.controller() == Some(survivor)).await;
            sim.heal();
            sim.sleep(FAILOVER).await;
            sim.force_leaders().await;
            sim.expect(secs(60), "the first is committed", || log().last_stable > 0).await;
            assert_eq!(log().end, 2, "one record and its marker");
            assert_eq!(sim.image().broker(survivor).unwrap().set_aside.unconfirmed_files, 1);
        });
    }
}
