//! Brokers that are up but do not get their work done are relieved of it, say so, and come back when they recover.

use std::thread::sleep;
use std::time::{Duration, Instant};

use kafka_protocol::ResponseError;
use kafka_protocol::messages::FindCoordinatorRequest;
use shoal_client::{Offsets, Target};

use crate::limits::{FAILOVER, REFUSAL};
use crate::rig::{Broker, Cluster, DiskCalls, HANG, Probe, Setup, under_load, wait_for};

const CRAWL: Duration = Duration::from_millis(2500);
/// With this, not even a job of two calls takes as long as one that is said to hang.
const MILD_CRAWL: Duration = Duration::from_millis(1200);
/// An acknowledgement that takes longer is of no use to a client with quick settings.
const USEFUL: Duration = Duration::from_secs(1);
/// Several times as long as a broker that looked well would need to return.
const NO_RETURN_FOR: Duration = Duration::from_secs(8);
const LARGE: usize = 500_000;

fn partition_led_by(cluster: &Cluster, leader: Broker) -> Probe {
    Probe::of_new_topic(cluster, "probe", &[leader, (leader + 1) % 3, (leader + 2) % 3])
}

fn output_of(cluster: &Cluster, broker: Broker, command: &str) -> String {
    String::from_utf8(cluster.shoal(broker, &[command]).stdout).unwrap()
}

/// Writes to whichever of the three brokers will take it until one of the others does. Every answer must be prompt,
/// and there must never be 15 s without a useful acknowledgement.
fn write_until_replaced(cluster: &Cluster, probe: &Probe, victim: Broker, value: &[u8]) {
    let mut probes = [0, 1, 2].map(|broker| probe.at(cluster, broker));
    let mut acknowledged_at = Instant::now();
    wait_for("another broker takes the writes", || {
        (0..3).find(|&broker| {
            let sent = Instant::now();
            let outcome = probes[broker as usize].write_value(cluster, value);
            assert!(outcome.is_ok() || outcome.is_err_and(|refusal| refusal.is_retriable()), "{outcome:?}");
            assert!(acknowledged_at.elapsed() <= FAILOVER, "no write for {:?}", acknowledged_at.elapsed());
            let is_useful = outcome.is_ok() && sent.elapsed() <= USEFUL;
            if is_useful {
                acknowledged_at = Instant::now();
            }
            is_useful && broker != victim
        })
    });
}

/// For as long as the fault lasts, the victim stays out, and every way of asking says why. Then the fault is lifted.
fn assert_stays_demoted(cluster: &Cluster, victim: Broker, causes: &[&str]) {
    let other = cluster.all_but(&[victim])[0];
    cluster.await_each_partition(other, "it is in no ISR", |it| it.isr_nodes.iter().all(|id| id.0 != victim));
    cluster.await_writes(other);
    sleep(NO_RETURN_FOR);
    assert!(cluster.disk_calls_delayed(victim) > 0, "the fault took hold");
    assert_ne!(cluster.controller(), victim);

    let names_cause = |text: &str| causes.iter().any(|cause| text.contains(&format!("too slow at {cause}")));
    let (status, events) = (output_of(cluster, other, "status"), output_of(cluster, other, "events"));
    assert!(
        status.contains("Degraded") && status.contains(&format!("Broker {victim} is demoted")),
        "{status}"
    );
    assert!(names_cause(&status) && names_cause(&events), "{status}\n{events}");
    let since_the_first = events.split_once(" demoted: ").unwrap().1;
    assert!(!since_the_first.contains("returned to service"), "{events}");
    assert_eq!(cluster.http(victim, "/readyz").unwrap().0, 503);
    assert_eq!(cluster.metric(other, "shoal_cluster_brokers{state=\"demoted\"}"), Some(1.0));
    cluster.await_alert("ShoalBrokerDemoted");

    cluster.lift_disk_delay(victim);
    wait_for("it is ready again", || cluster.http(victim, "/readyz").filter(|(code, _)| *code == 200));
}

fn with_wal_delayed_by(delay: Duration) {
    under_load(Setup::of(3), |cluster| {
        let victim = cluster.not_the_controller();
        let probe = partition_led_by(cluster, victim);
        cluster.delay_disk(victim, Some("journal"), DiskCalls::Writes, delay);
        write_until_replaced(cluster, &probe, victim, b"small");
        assert_stays_demoted(cluster, victim, &["syncing its write-ahead log"]);
    });
}

#[test]
fn a_broker_whose_wal_crawls_is_demoted() {
    with_wal_delayed_by(CRAWL);
}

#[test]
fn a_broker_whose_wal_hangs_is_demoted() {
    with_wal_delayed_by(HANG);
}

fn with_segment_writes_delayed_by(delay: Duration) {
    under_load(Setup::of(3), |cluster| {
        let victim = cluster.not_the_controller();
        let probe = partition_led_by(cluster, victim);
        cluster.delay_disk(victim, Some("background"), DiskCalls::Writes, delay);
        write_until_replaced(cluster, &probe, victim, &[7; LARGE]);
        assert_stays_demoted(cluster, victim, &["writing segments", "getting its backlog"]);
    });
}

#[test]
fn a_broker_whose_segment_writes_hang_is_demoted() {
    with_segment_writes_delayed_by(HANG);
}

#[test]
fn a_broker_whose_segment_writes_crawl_is_demoted() {
    with_segment_writes_delayed_by(CRAWL);
}

fn with_reads_delayed_by(delay: Duration) {
    under_load(Setup::of(3), |cluster| {
        let victim = cluster.not_the_controller();
        let mut probe = partition_led_by(cluster, victim);
        // This is more than a broker keeps in memory.
        (0..100).for_each(|_| _ = probe.write_value(cluster, &[7; LARGE]).unwrap());
        cluster.delay_disk(victim, Some("read"), DiskCalls::Reads, delay);
        cluster.assert_failover(&[victim], FAILOVER, |cluster, _| probe.begin_reading(cluster, victim));
        let mut successors = cluster.all_but(&[victim]).into_iter().map(|broker| probe.at(cluster, broker));
        assert!(successors.any(|mut probe| probe.read_up_to(cluster, 100).is_ok()));
        assert_stays_demoted(cluster, victim, &["reading records"]);
    });
}

#[test]
fn a_broker_whose_reads_hang_is_demoted() {
    with_reads_delayed_by(HANG);
}

#[test]
fn a_broker_whose_reads_crawl_is_demoted() {
    with_reads_delayed_by(CRAWL);
}

#[test]
fn a_controller_whose_disk_crawls_or_whose_metadata_disk_hangs_is_replaced() {
    under_load(Setup::of(3), |cluster| {
        for (topic, thread, delay) in [("one", None, MILD_CRAWL), ("two", Some("metadata"), HANG)] {
            let victim = cluster.controller();
            let others = cluster.all_but(&[victim]);
            cluster.assert_failover(&[victim], FAILOVER, |cluster, _| {
                cluster.delay_disk(victim, thread, DiskCalls::All, delay);
                // This gives the controller a decision to store, and may time out.
                cluster.shoal(others[0], &["topic", "create", topic]);
            });
            assert_ne!(cluster.controller(), victim);
            cluster.lift_disk_delay(victim);
            cluster.await_whole();
        }
    });
}

#[test]
fn a_group_leaves_a_coordinator_whose_disk_crawls() {
    under_load(Setup::of(3), |cluster| {
        Probe::of_new_topic(cluster, "probe", &[0, 1, 2]);
        let offsets = Offsets::from([("probe".into(), [(0, 1)].into())]);
        let commit = || cluster.block_on(cluster.client_of(0).commit_offsets("group", &offsets)).ok();
        let coordinator = || {
            let request = FindCoordinatorRequest::default().with_coordinator_keys(vec!["group".into()]);
            cluster.block_on(cluster.client_of(0).call_once(Target::Any, &request)).unwrap().coordinators[0]
                .node_id
                .0
        };
        wait_for("the group commits", commit);
        let (victim, start) = (coordinator(), Instant::now());
        cluster.delay_disk(victim, Some("journal"), DiskCalls::Writes, MILD_CRAWL);
        wait_for("the group commits elsewhere", || commit().filter(|()| coordinator() != victim));
        assert!(start.elapsed() <= FAILOVER, "it took {:?}", start.elapsed());
        cluster.lift_disk_delay(victim);
    });
}

#[test]
fn an_only_copy_whose_segment_writes_hang_refuses_promptly_and_status_says_so() {
    under_load(Setup::of(3), |cluster| {
        let victim = cluster.not_the_controller();
        let mut probe = Probe::of_new_topic(cluster, "only-copy", &[victim]);
        cluster.delay_disk(victim, Some("background"), DiskCalls::Writes, HANG);
        let value = vec![7; 2 * LARGE];
        let refusal = wait_for("writes are refused", || probe.write_value(cluster, &value).err());
        assert_eq!(refusal, ResponseError::KafkaStorageError);
        let is_failing = || output_of(cluster, victim, "status").contains("Writes are refused on 1 of");
        wait_for("status says so", || is_failing().then_some(()));
        probe.assert_refused(cluster);
        cluster.lift_disk_delay(victim);
        probe.await_acknowledgement(cluster);
    });
}

#[test]
fn when_every_disk_crawls_no_leader_moves_and_status_says_so() {
    under_load(Setup { request_timeout: REFUSAL, ..Setup::of(3) }, |cluster| {
        let leaders = cluster.leaders();
        for delay in [Duration::from_millis(600), Duration::from_secs(4)] {
            (0..3).for_each(|broker| cluster.delay_disk(broker, None, DiskCalls::Writes, delay));
            sleep(NO_RETURN_FOR);
            if delay < USEFUL {
                cluster.await_writes(0);
            }
            let (status, ready) = (output_of(cluster, 0, "status"), cluster.http(0, "/readyz").unwrap());
            assert!(
                status.contains("Broker 0 has been too slow at") && !status.contains("Healthy"),
                "{status}"
            );
            assert!(ready.0 == 503 && ready.1.contains("too slow at"), "{ready:?}");
            assert!(cluster.metric(0, "shoal_stalled_seconds") > Some(1.0));
            cluster.await_alert("ShoalBrokerStalled");
            assert_eq!(cluster.leaders(), leaders);
        }
        (0..3).for_each(|broker| cluster.lift_disk_delay(broker));
    });
}
