//! A broker that is up but does not get its work done is relieved of it, and only such a broker.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use kafka_protocol::ResponseError;
use shoal_base::{BrokerId, Work};
use shoal_metadata::{BrokerState, ReplicaState};
use shoal_sim::{
    Bookmark, Drive, HANG, JobKind, Producer, Setup, Sim, TopicPartition, Trouble, ms, script, secs,
};

use crate::cast::*;

const PROMPTLY: Duration = secs(5);
const CRAWL: Duration = ms(2500);

/// A kind of job, how long each takes, and the work that the broker may be demoted for.
type Fault = (JobKind, Duration, &'static [Work]);

const FAULTS: [Fault; 8] = [
    (JobKind::Wal, HANG, &[Work::Wal]),
    (JobKind::Wal, secs(4), &[Work::Wal]),
    (JobKind::Wal, CRAWL, &[Work::Wal]),
    (JobKind::Wal, ms(700), &[Work::Wal]),
    (JobKind::Segments, HANG, &[Work::Segments, Work::Backlog]),
    (JobKind::Segments, secs(9), &[Work::Segments, Work::Backlog]),
    (JobKind::Reads, HANG, &[Work::Reads]),
    (JobKind::Reads, CRAWL, &[Work::Reads]),
];
/// Only voters write the metadata log as it grows.
const FAULTS_OF_VOTERS: [Fault; 2] =
    [(JobKind::Metadata, HANG, &[Work::MetadataDisk]), (JobKind::Metadata, secs(4), &[Work::MetadataDisk])];

fn broker_state(sim: &Sim, broker: BrokerId) -> BrokerState {
    sim.image().broker(broker).unwrap().health.broker_state
}

fn demotions(sim: &Sim) -> usize {
    sim.image().numbered_events().filter(|(_, event)| event.text.contains(" demoted: ")).count()
}

/// Keeps a partition's disks busy with every kind of job: it is written to, and read from its start again and again.
struct Traffic {
    acknowledged_at: Rc<Cell<Duration>>,
    tasks: [shoal_sim::Task; 2],
}

impl Traffic {
    async fn start(sim: &Sim, partition: &TopicPartition, mut producer: Producer) -> Self {
        let acknowledged_at = Rc::new(Cell::new(sim.now()));
        let (last, partition) = (Rc::clone(&acknowledged_at), partition.clone());
        producer.record_bytes = 8 << 10;
        producer.request_timeout = PROMPTLY;
        let writer = sim.spawn(async move |sim| {
            loop {
                producer.enqueue(32).await;
                producer.flush().await;
                last.set(sim.now());
                sim.sleep(ms(100)).await;
            }
        });
        let reader = sim.spawn(async move |sim| {
            loop {
                sim.consumer(&partition).poll().await;
                sim.sleep(ms(1500)).await;
            }
        });
        sim.sleep(secs(3)).await;
        Self { acknowledged_at, tasks: [writer, reader] }
    }

    fn is_flowing(&self, sim: &Sim) -> bool {
        sim.now() - self.acknowledged_at.get() < FAILOVER
    }

    fn stop(self, sim: &Sim) {
        self.tasks.into_iter().for_each(|task| sim.cancel(task));
    }
}

/// The victim leads one partition and follows in another.
async fn is_relieved_until_it_recovers(sim: &Sim, [victim, b, c]: [BrokerId; 3], fault: Fault) {
    let (kind, delay, causes) = fault;
    let (led, producer) = written(sim, "led", &[victim, b, c]).await;
    let (followed, mut bystander) = written(sim, "followed", &[b, victim, c]).await;
    let traffic = Traffic::start(sim, &led, producer).await;
    sim.delay_jobs(victim, kind, delay);
    // This gives the metadata disk something to do.
    sim.create_partition("other", &[b, c]).await;

    let is_relieved = || {
        let is_out = |partition| replica_state(sim, partition, victim) == ReplicaState::Behind;
        broker_state(sim, victim).is_demoted() && is_out(&led) && is_out(&followed)
    };
    sim.expect(FAILOVER, "it is demoted, and out of both ISRs", is_relieved).await;
    assert!(
        causes.iter().any(|&work| broker_state(sim, victim) == BrokerState::Demoted(work)),
        "{:?}",
        broker_state(sim, victim)
    );
    sim.within(secs(1), "its followed partition takes writes", bystander.write()).await;
    let is_settled = || is_relieved() && traffic.is_flowing(sim) && sim.controller() != Some(victim);
    sim.expect_throughout(secs(30), "it stays out, and writes flow", is_settled).await;
    sim.within(PROMPTLY, "old records are served", sim.consumer(&led).read_to(2)).await;
    assert!(demotions(sim) <= causes.len());

    traffic.stop(sim);
    sim.repair_disk(victim, kind.drive());
    sim.expect(secs(30), "it leads again", || sim.leader_of(&led) == Some(victim)).await;
}

#[test]
fn a_broker_is_relieved_of_work_that_hangs_or_crawls_until_it_recovers() {
    for fault in FAULTS {
        apart(async move |sim| is_relieved_until_it_recovers(sim, [A, B, C], fault).await);
    }
}

#[test]
fn so_is_the_controller_of_three_brokers() {
    for fault in FAULTS.into_iter().chain(FAULTS_OF_VOTERS) {
        script(Setup::of(3), async move |sim| {
            is_relieved_until_it_recovers(sim, voters(sim).await, fault).await
        });
    }
}

/// A monitor whose own work was late makes up its mind later than the other, and both must vote.
#[test]
fn a_useless_controller_is_replaced_however_far_apart_its_monitors_find_it_so() {
    for later_ms in (0..500).step_by(25) {
        script(Setup::of(3), async move |sim| {
            let (_, mut producer) = written(sim, "t", &sim.brokers()).await;
            let controller = sim.controller().unwrap();
            let monitor = sim.brokers().into_iter().find(|&broker| broker != controller).unwrap();
            sim.delay_jobs(controller, JobKind::Wal, HANG);
            sim.delay_jobs(monitor, JobKind::Wal, ms(520 + later_ms));
            producer.enqueue(1).await;
            let _writer = sim.spawn(async move |_| producer.flush().await);
            sim.sleep(secs(4)).await;
            sim.delay_jobs(monitor, JobKind::Wal, Duration::ZERO);
            sim.expect(secs(6), "it is demoted", || broker_state(sim, controller).is_demoted()).await;
        });
    }
}

#[test]
fn an_idle_leader_finds_out_that_its_disk_crawls() {
    apart(async |sim| {
        let (partition, _) = written(sim, "t", &[A, B, C]).await;
        sim.delay_jobs(A, JobKind::Wal, CRAWL);
        sim.expect(FAILOVER, "another leads", || sim.leader_of(&partition) != Some(A)).await;
        sim.expect_throughout(secs(60), "it stays demoted", || broker_state(sim, A).is_demoted()).await;
    });
}

/// Its rounds of writes are so small that each ends within its allowance, and no backlog builds up.
#[test]
fn a_lightly_loaded_leader_finds_out_that_its_segment_writes_crawl() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        sim.delay_jobs(A, JobKind::Segments, CRAWL);
        producer.record_bytes = 8 << 10;
        producer.enqueue(32).await;
        producer.flush().await;
        sim.expect(FAILOVER, "another leads", || sim.leader_of(&partition) != Some(A)).await;
        sim.expect_throughout(secs(60), "it stays demoted", || broker_state(sim, A).is_demoted()).await;
    });
}

#[test]
fn a_group_leaves_a_coordinator_whose_disk_crawls() {
    script(Setup::of(6), async |sim| {
        let (partition, _) = written(sim, "t", &[0, 1, 2].map(BrokerId)).await;
        let bookmark = Bookmark { group: "g".into(), partition };
        let commit = async || {
            while sim.commit(&mut sim.connect(sim.coordinator(&bookmark).await), &bookmark).await.is_err() {
                sim.sleep(ms(50)).await;
            }
        };
        commit().await;
        let victim = sim.coordinator(&bookmark).await;
        sim.delay_jobs(victim, JobKind::Wal, CRAWL);
        sim.within(FAILOVER, "the group commits elsewhere", async {
            while sim.coordinator(&bookmark).await == victim {
                commit().await;
            }
            commit().await;
        })
        .await;
    });
}

/// Each stall is short enough to be ridden out by itself.
#[test]
fn a_data_thread_that_only_ever_gets_a_moment_is_relieved() {
    apart(async |sim| {
        let (partition, _) = written(sim, "t", &[A, B, C]).await;
        let starve = sim.spawn(async |sim| {
            loop {
                sim.pause_data(A);
                sim.sleep(secs(2)).await;
                sim.resume(A);
                sim.sleep(ms(1) / 5).await;
            }
        });
        sim.expect(FAILOVER, "another leads", || sim.leader_of(&partition) != Some(A)).await;
        assert_eq!(broker_state(sim, A), BrokerState::Demoted(Work::DataThread));
        sim.cancel(starve);
        sim.pause_data(A);
        sim.expect(PROMPTLY, "it is fenced once it is stuck for good", || {
            broker_state(sim, A) == BrokerState::Fenced
        })
        .await;
    });
}

#[test]
fn a_leader_that_gets_gossip_but_no_metadata_is_replaced_even_if_all_its_followers_restart() {
    apart_going_on(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        sim.delay_metadata(A, secs(60));
        for follower in [B, C] {
            sim.crash(follower);
            sim.start(follower);
        }
        sim.within(FAILOVER, "writes resume", async {
            refusal(sim, &mut producer, A, PROMPTLY).await;
            producer.flush().await;
        })
        .await;
        assert_eq!(broker_state(sim, A), BrokerState::Demoted(Work::Metadata));
        let stays_out = || broker_state(sim, A).is_demoted() && sim.leader_of(&partition) != Some(A);
        sim.expect_throughout(secs(30), "it stays out", stays_out).await;
    });
}

#[test]
fn a_leader_that_nobody_can_replace_refuses_promptly_and_still_serves_reads() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "only-copy", &[A]).await;
        (producer.record_bytes, producer.request_timeout) = (8 << 10, PROMPTLY);
        sim.delay_jobs(A, JobKind::Segments, HANG);
        let mut end = 0;
        let first_failure = loop {
            producer.enqueue(32).await;
            match producer.try_write_at(A).await {
                Ok(offset) => end = offset,
                Err(trouble) => break trouble,
            }
        };
        assert_eq!(first_failure, Trouble::Refused(ResponseError::KafkaStorageError));
        for _ in 0..20 {
            refusal(sim, &mut producer, A, ms(20)).await;
            sim.sleep(secs(1)).await;
        }
        assert!(broker_state(sim, A).is_demoted());
        sim.within(PROMPTLY, "it serves reads", sim.consumer(&partition).read_to(end)).await;
        sim.repair_disk(A, Drive::Logs);
        sim.within(FAILOVER, "writes resume", producer.flush()).await;
    });
}

#[test]
fn the_record_says_when_a_demoted_broker_stops_storing_writes() {
    apart(async |sim| {
        let (partition, producer) = written(sim, "only-copy", &[A]).await;
        let traffic = Traffic::start(sim, &partition, producer).await;
        sim.delay_jobs(A, JobKind::Reads, HANG);
        sim.expect(FAILOVER, "it is demoted", || broker_state(sim, A) == BrokerState::Demoted(Work::Reads))
            .await;
        sim.delay_jobs(A, JobKind::Segments, HANG);
        sim.expect(FAILOVER, "its backlog is on record", || !broker_state(sim, A).can_store_writes()).await;
        traffic.stop(sim);
    });
}

/// The leader cannot tell that its only follower is at fault, and asks to resign.
#[test]
fn a_leader_does_not_resign_in_favour_of_a_demoted_follower() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B]).await;
        sim.hang_disk(B, Drive::Logs);
        refusal(sim, &mut producer, A, PROMPTLY).await;
        assert_eq!(sim.latest_offset(&mut sim.connect(A), &partition).await, Ok(1));
        sim.cut(&[A], &[B]);
        sim.expect_throughout(FOR_GOOD, "A leads", || sim.leader_of(&partition) == Some(A)).await;
    });
}

#[test]
fn a_demoted_follower_whose_disk_hangs_stops_taking_records_into_memory() {
    apart(async |sim| {
        let (partition, producer) = written(sim, "t", &[B, A, C]).await;
        let traffic = Traffic::start(sim, &partition, producer).await;
        sim.delay_jobs(A, JobKind::Wal, HANG);
        sim.sleep(FAILOVER).await;
        let end = sim.log_of(A, &partition).unwrap().end;
        for _ in 0..5 {
            sim.reset_connections(A, 1.0);
            sim.sleep(secs(2)).await;
        }
        assert_eq!(sim.log_of(A, &partition).unwrap().end, end);
        traffic.stop(sim);
    });
}

#[test]
fn a_broker_that_was_demoted_for_its_reads_stores_writes_when_it_is_needed() {
    apart(async |sim| {
        let (partition, producer) = written(sim, "t", &[A, B, C]).await;
        let traffic = Traffic::start(sim, &partition, producer).await;
        sim.delay_jobs(A, JobKind::Reads, HANG);
        sim.expect(FAILOVER, "it is dropped", || replica_state(sim, &partition, A) == ReplicaState::Behind)
            .await;
        sim.crash(sim.leader_of(&partition).unwrap());
        sim.expect_throughout(secs(30), "writes flow", || traffic.is_flowing(sim)).await;
        assert!(broker_state(sim, A).is_demoted() && sim.leader_of(&partition) != Some(A));

        [B, C].into_iter().for_each(|broker| sim.start(broker));
        sim.expect(FAILOVER, "it is dropped again", || {
            replica_state(sim, &partition, A) == ReplicaState::Behind
        })
        .await;
        traffic.stop(sim);
    });
}

#[test]
fn a_follower_whose_reads_hang_shows_the_writes_that_were_under_way() {
    apart(async |sim| {
        let (partition, producer) = written(sim, "t", &[B, A]).await;
        let traffic = Traffic::start(sim, &partition, producer).await;
        sim.delay_jobs(A, JobKind::Reads, HANG);
        // Meanwhile the follower writes a batch to its segment and evicts it.
        sim.delay_jobs(B, JobKind::Wal, secs(1));
        sim.sleep(ms(500)).await;
        sim.delay_jobs(B, JobKind::Wal, Duration::ZERO);
        sim.reset_connections(A, 1.0);
        sim.expect_throughout(secs(30), "writes flow", || traffic.is_flowing(sim)).await;
        traffic.stop(sim);
    });
}

#[test]
fn so_does_one_that_has_restarted_since() {
    apart(async |sim| {
        let (partition, producer) = written(sim, "t", &[B, A]).await;
        let traffic = Traffic::start(sim, &partition, producer).await;
        sim.delay_jobs(B, JobKind::Wal, secs(1));
        sim.expect(secs(1), "a write is under way", || {
            sim.log_of(A, &partition).is_some_and(|it| it.committed < it.end)
        })
        .await;
        // The checkpoint of a clean stop leaves that write in a segment only.
        sim.delay_jobs(B, JobKind::Wal, Duration::ZERO);
        sim.cut(&[A], &[B]);
        sim.terminate(A);
        sim.expect(FAILOVER, "it exits", || !sim.is_up(A)).await;
        sim.repair(&[A], &[B]);
        sim.start(A);
        sim.delay_jobs(A, JobKind::Reads, HANG);
        sim.sleep(FAILOVER).await;
        sim.expect_throughout(secs(10), "writes flow", || traffic.is_flowing(sim)).await;
        traffic.stop(sim);
    });
}

#[test]
fn voters_whose_reads_hang_still_elect_a_controller() {
    script(Setup::of(3), async |sim| {
        let [controller, b, c] = voters(sim).await;
        let mut traffic = Vec::new();
        for (name, replicas) in [("b", [b, c]), ("c", [c, b])] {
            let (partition, producer) = written(sim, name, &replicas).await;
            traffic.push(Traffic::start(sim, &partition, producer).await);
        }
        [b, c].into_iter().for_each(|broker| sim.delay_jobs(broker, JobKind::Reads, HANG));
        sim.sleep(secs(10)).await;
        sim.crash(controller);
        sim.expect(FAILOVER, "the dead one is fenced", || {
            broker_state(sim, controller) == BrokerState::Fenced
        })
        .await;
        traffic.into_iter().for_each(|it| it.stop(sim));
    });
}

#[test]
fn when_every_disk_crawls_nobody_is_demoted_or_fenced() {
    for (brokers, delay) in [(3, ms(700)), (3, secs(4)), (8, ms(700)), (8, CRAWL), (8, secs(4))] {
        script(Setup::of(brokers), async move |sim| {
            let mut traffic = Vec::new();
            for first in 0..brokers as i32 {
                let replicas = [0, 1, 2].map(|next| BrokerId((first + next) % brokers as i32));
                let (partition, producer) = written(sim, &format!("t{first}"), &replicas).await;
                traffic.push(Traffic::start(sim, &partition, producer).await);
            }
            for broker in sim.brokers() {
                sim.delay_jobs(broker, JobKind::Wal, delay);
                sim.delay_jobs(broker, JobKind::Metadata, delay);
                sim.sleep(ms(200)).await;
            }
            let is_calm = || {
                let keeps_leader =
                    |(_, it): (_, &shoal_metadata::Partition)| it.leader == it.brokers().next();
                sim.image().brokers().all(|broker| broker.may(shoal_metadata::Task::Lead))
                    && sim.image().partitions().all(keeps_leader)
                    && (delay > secs(1) || traffic.iter().all(|it| it.is_flowing(sim)))
            };
            sim.expect_throughout(secs(30), "nothing changes", is_calm).await;
            traffic.into_iter().for_each(|it| it.stop(sim));
        });
    }
}

#[test]
fn repeated_stalls_of_two_seconds_in_any_kind_of_work_demote_nobody() {
    apart(async |sim| {
        let (partition, producer) = written(sim, "t", &[A, B, C]).await;
        let traffic = Traffic::start(sim, &partition, producer).await;
        for &kind in JobKind::ALL {
            for _ in 0..8 {
                sim.delay_jobs(A, kind, HANG);
                sim.sleep(secs(2)).await;
                sim.repair_disk(A, kind.drive());
                sim.sleep(ms(500)).await;
            }
        }
        assert_eq!((demotions(sim), sim.state_of(&partition).unwrap().epoch.0), (0, 0));
        traffic.stop(sim);
    });
}

#[test]
fn a_disk_that_keeps_relapsing_soon_gets_no_leadership_back() {
    apart(async |sim| {
        let (partition, _) = written(sim, "t", &[A, B, C]).await;
        let relapse = async || {
            sim.delay_jobs(A, JobKind::Wal, CRAWL);
            sim.sleep(secs(12)).await;
            sim.repair_disk(A, Drive::Logs);
            sim.sleep(secs(20)).await;
        };
        for _ in 0..3 {
            relapse().await;
        }
        let epoch = sim.state_of(&partition).unwrap().epoch;
        for _ in 0..5 {
            relapse().await;
        }
        assert_eq!(sim.state_of(&partition).unwrap().epoch, epoch);
    });
}

#[test]
fn a_broker_that_stays_demoted_loses_its_vote_and_has_its_copies_rebuilt() {
    script(Setup::of(9), async |sim| {
        sim.configure_cluster(&[("rebuild.after.ms", "20000".into())]).await;
        let [_, victim, ..] = voters::<5>(sim).await;
        let replicas = [0, 1, 2].map(|next| BrokerId((victim.0 + next) % 9));
        let (partition, _) = written(sim, "t", &replicas).await;
        sim.delay_jobs(victim, JobKind::Wal, HANG);
        let is_replaced =
            || !sim.voters().contains(&victim) && sim.state_of(&partition).unwrap().replica(victim).is_none();
        sim.expect(secs(60), "others have its seat and its copy", is_replaced).await;
    });
}

/// A broker that is demoted for its reads passes for one that stores writes, so the record must say that it is full.
#[test]
fn the_record_says_that_a_disk_is_full_although_its_reads_hang() {
    for fills_first in [false, true] {
        apart(async move |sim| {
            let (partition, producer) = written(sim, "only-copy", &[A]).await;
            let traffic = Traffic::start(sim, &partition, producer).await;
            sim.delay_jobs(A, JobKind::Reads, HANG);
            if !fills_first {
                sim.expect(FAILOVER, "it is demoted", || {
                    broker_state(sim, A) == BrokerState::Demoted(Work::Reads)
                })
                .await;
            }
            // The broker's next checkpoints free some room, which is taken too.
            for _ in 0..20 {
                sim.fill_disk(A, Drive::Logs, 0);
                sim.sleep(ms(100)).await;
            }
            sim.expect(FAILOVER, "it is full", || broker_state(sim, A) == BrokerState::Full).await;
            sim.expect_throughout(FOR_GOOD, "it stays full", || broker_state(sim, A) == BrokerState::Full)
                .await;
            traffic.stop(sim);
        });
    }
}

/// With two copies it has only one peer, whose complaints count for nothing.
#[test]
fn a_leader_whose_wal_is_in_time_only_now_and_then_is_replaced() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B]).await;
        let load = sim.spawn(async move |_| {
            loop {
                producer.write().await;
            }
        });
        let fault = sim.spawn(async |sim| {
            loop {
                sim.delay_jobs(A, JobKind::Wal, secs(2));
                sim.sleep(ms(1900)).await;
                sim.delay_jobs(A, JobKind::Wal, ms(0));
                sim.sleep(ms(100)).await;
            }
        });
        sim.expect(FAILOVER, "B leads", || sim.leader_of(&partition) == Some(B)).await;
        [load, fault].into_iter().for_each(|task| sim.cancel(task));
    });
}

/// A request may have waited out the pause, and be answered before the broker has taken a turn.
#[test]
fn a_broker_that_was_fenced_during_a_pause_is_not_ready_as_it_wakes() {
    for is_the_controller in [false, true] {
        apart(async move |sim| {
            let sleeper = if is_the_controller { sim.controller().unwrap() } else { A };
            assert_eq!(sim.unready(sleeper), None);
            sim.pause(sleeper);
            sim.sleep(ms(1100)).await;
            sim.isolate(&[sleeper]);
            sim.sleep(secs(10)).await;
            sim.resume(sleeper);
            sim.expect_throughout(secs(10), "it is not ready", || sim.unready(sleeper).is_some()).await;
        });
    }
}

/// A leads and hears no metadata, and both of its followers have restarted. Returns when A has made way for them.
async fn make_way(sim: &Sim) -> TopicPartition {
    let (partition, _) = written(sim, "t", &[A, B, C]).await;
    sim.delay_metadata(A, secs(300));
    [B, C].into_iter().for_each(|broker| sim.crash(broker));
    [B, C].into_iter().for_each(|broker| sim.start(broker));
    sim.expect(FAILOVER, "it makes way", || sim.leader_of(&partition).is_none()).await;
    partition
}

/// Seed 150024700 of c22cd685.
#[test]
fn a_demoted_leader_makes_way_for_restarted_followers_of_which_one_is_full() {
    apart_going_on(async |sim| {
        let (partition, _) = written(sim, "t", &[A, B, C]).await;
        sim.delay_metadata(A, secs(300));
        [B, C].into_iter().for_each(|broker| sim.crash(broker));
        sim.leave_room(C, 0);
        [B, C].into_iter().for_each(|broker| sim.start(broker));
        sim.expect(secs(2), "C is full", || broker_state(sim, C) == BrokerState::Full).await;
        sim.expect(FAILOVER, "B leads", || sim.leader_of(&partition) == Some(B)).await;
    });
}

/// Seeds 210096501 of 11325419 and 770008831 of 55896bb3, and `journal/bugs/demoted-leader-returns-beside-a-fenced-follower.md`.
#[test]
#[should_panic(expected = "the one follower that is left leads")]
fn a_demoted_leader_that_has_made_way_stays_away_if_one_follower_is_fenced() {
    apart(async |sim| {
        sim.go_unattended().await;
        let partition = make_way(sim).await;
        sim.crash(C);
        let leads = || sim.leader_of(&partition) == Some(B);
        sim.expect(FAILOVER, "the one follower that is left leads", leads).await;
    });
}

/// Seed 78017661 of eaaf552.
#[test]
fn a_reassignment_does_not_bring_back_a_demoted_leader_that_has_made_way() {
    apart_going_on(async |sim| {
        let partition = make_way(sim).await;
        sim.reassign_at(B, &partition, Some(&[A, B, C])).await.unwrap();
        let is_led = || sim.leader_of(&partition).is_some_and(|leader| leader != A);
        sim.expect(secs(8), "the restarted replicas elect a leader", is_led).await;
    });
}

/// Seed 78094306 of eaaf552, and 98009818 of d6bdc8e.
#[test]
fn a_new_controller_does_not_wait_for_a_demoted_leader_that_is_gone() {
    apart(async |sim| {
        let partition = make_way(sim).await;
        sim.expect_throughout(FOR_GOOD, "its report is awaited", || sim.leader_of(&partition).is_none())
            .await;
        [B, C].into_iter().for_each(|broker| sim.pause_data(broker));
        let controller = sim.controller().unwrap();
        sim.ask_as_shoal(controller, &format!(r#""ask":"gone","broker":{A}"#)).await.unwrap();
        sim.terminate(controller);
        sim.expect(secs(1), "it hands over", || sim.controller() != Some(controller)).await;
        [B, C].into_iter().for_each(|broker| sim.resume(broker));
        sim.expect(secs(2), "the restarted replicas elect a leader", || sim.leader_of(&partition).is_some())
            .await;
    });
}

#[test]
fn a_new_controller_does_not_wait_all_over_for_the_report_of_a_demoted_leader() {
    apart(async |sim| {
        sim.configure_cluster(&[("auto.gone.after.ms", "5000".to_owned())]).await;
        let partition = make_way(sim).await;
        sim.expect_throughout(ms(4500), "its report is awaited", || sim.leader_of(&partition).is_none())
            .await;
        sim.terminate(sim.controller().unwrap());
        sim.expect(secs(3), "the restarted replicas elect a leader", || sim.leader_of(&partition).is_some())
            .await;
    });
}

#[test]
fn but_it_waits_in_full_if_a_replica_has_only_just_restarted() {
    apart(async |sim| {
        let partition = make_way(sim).await;
        sim.sleep(ms(4500)).await;
        sim.crash(B);
        sim.start(B);
        sim.terminate(sim.controller().unwrap());
        sim.expect_throughout(secs(3), "its report is awaited", || sim.leader_of(&partition).is_none()).await;
    });
}

#[test]
fn and_time_without_a_controller_does_not_count_as_waiting() {
    apart(async |sim| {
        let partition = make_way(sim).await;
        sim.sleep(secs(1)).await;
        let (voters, controller) = (sim.voters(), sim.controller().unwrap());
        voters.iter().for_each(|&voter| sim.pause(voter));
        sim.sleep(secs(10)).await;
        sim.cut_power(controller);
        voters.iter().filter(|&&it| it != controller).for_each(|&voter| sim.resume(voter));
        let is_succeeded = || sim.controller().is_some_and(|it| it != controller);
        sim.expect(FAILOVER, "there is another controller", is_succeeded).await;
        let is_awaited = || sim.leader_of(&partition).is_none();
        sim.expect_throughout(ms(4500), "its report is awaited", is_awaited).await;
    });
}

fn is_replaced_if_stalled_again_and_again(stall: fn(&Sim), length_ms: u64, relieve: fn(&Sim)) {
    apart(async move |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B]).await;
        let writer = sim.spawn(async move |_| {
            loop {
                producer.write().await;
            }
        });
        let fault = sim.spawn(async move |sim| {
            loop {
                stall(&sim);
                sim.sleep(ms(length_ms)).await;
                relieve(&sim);
                sim.sleep(ms(400)).await;
            }
        });
        let what = "a leader that is late most of the time is replaced";
        sim.expect(FOR_GOOD, what, || sim.leader_of(&partition) == Some(B)).await;
        sim.cancel(fault);
        sim.cancel(writer);
    });
}

#[test]
fn a_leader_whose_wal_is_late_for_nearly_three_seconds_again_and_again_is_replaced() {
    is_replaced_if_stalled_again_and_again(
        |sim| sim.delay_jobs(A, JobKind::Wal, ms(2800)),
        2700,
        |sim| sim.delay_jobs(A, JobKind::Wal, ms(0)),
    );
}

#[test]
fn so_is_one_whose_data_thread_is() {
    is_replaced_if_stalled_again_and_again(|sim| sim.pause_data(A), 2800, |sim| sim.resume(A));
}

/// It is on time in each of a write's two rounds, and both together take longer than a write may.
#[test]
fn a_follower_that_can_be_spared_makes_no_write_overdue() {
    for sync in (600..2400).step_by(200).map(ms) {
        apart(async move |sim| {
            let (_, mut producer) = written(sim, "t", &[A, B, C]).await;
            sim.configure_cluster(&[("slow.broker.detection.enable", false.to_string())]).await;
            sim.delay_jobs(C, JobKind::Wal, sync);
            producer.request_timeout = secs(5);
            for _ in 0..4 {
                let outcome = producer.try_write_at(A).await;
                assert!(outcome.is_ok(), "with syncs of {sync:?}: {outcome:?}");
            }
        });
    }
}

/// At some of these moments, the follower has written a batch to its segment that the leader has yet to sync.
fn reboot_the_leader_amid_a_write(followers_reads: Duration) {
    for moment in (500..2900).step_by(200).map(ms) {
        apart(async move |sim| {
            let (partition, producer) = written(sim, "t", &[B, A]).await;
            let traffic = Traffic::start(sim, &partition, producer).await;
            sim.delay_jobs(A, JobKind::Reads, followers_reads);
            sim.delay_jobs(B, JobKind::Wal, secs(1));
            sim.sleep(moment).await;
            sim.cut_power(B);
            sim.delay_jobs(B, JobKind::Wal, Duration::ZERO);
            sim.start(B);
            sim.sleep(FAILOVER).await;
            sim.expect_throughout(secs(10), "writes flow", || traffic.is_flowing(sim)).await;
            traffic.stop(sim);
        });
    }
}

#[test]
fn writes_resume_after_a_leader_of_two_copies_reboots_amid_one() {
    reboot_the_leader_amid_a_write(Duration::ZERO);
}

#[test]
fn writes_resume_after_a_leader_reboots_beside_a_follower_whose_reads_hang() {
    reboot_the_leader_amid_a_write(HANG);
}
