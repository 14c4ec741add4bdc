//! A leader that works, but so slowly that every write is overdue before it is done.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use shoal_base::BrokerId;
use shoal_base::failover::WRITE_TIMEOUT;
use shoal_sim::{BadLink, Cut, JobKind, Setup, Sim, TopicPartition, ms, script, secs};
use shoal_status::Health;
use shoal_storage::Limits;

use crate::cast::*;
use crate::slow_brokers::Load;

const STOCK_TIMEOUT: Duration = secs(30);

/// The longest time without an acknowledgement, for producers that each try one write once. A retry could be
/// acknowledged at once, as one that is in the log already.
pub async fn longest_write_stall(sim: &Sim, partition: &TopicPartition, time: Duration) -> Duration {
    longest_stall_of_writes_within(secs(5), sim, partition, time).await
}

/// The same with another time-out.
async fn longest_stall_of_writes_within(
    timeout: Duration,
    sim: &Sim,
    partition: &TopicPartition,
    time: Duration,
) -> Duration {
    let (until, write_stall) = (sim.now() + time, Rc::new(Cell::new((sim.now(), Duration::ZERO))));
    while sim.now() < until {
        let (partition, write_stall) = (partition.clone(), Rc::clone(&write_stall));
        sim.spawn(async move |sim| {
            let mut producer = sim.producer(&partition).await;
            producer.request_timeout = timeout;
            let Some(leader) = sim.leader_of(&partition) else { return };
            if producer.try_write_at(leader).await.is_ok() {
                write_stall.update(|(last, longest)| (sim.now(), longest.max(sim.now() - last)));
            }
        });
        sim.sleep(ms(300)).await;
    }
    let (last, longest) = write_stall.get();
    longest.max(sim.now() - last)
}

/// The controller of three leads a partition beside some load, and each sync of its WAL takes 400 ms, which is not late.
fn slow_leader_is_replaced(network: impl AsyncFn(&Sim, BrokerId) + Copy + 'static) {
    script(Setup { storage: Limits::default(), ..Setup::of(3) }, async move |sim| {
        let brokers @ [leader, ..] = voters::<3>(sim).await;
        let (partition, _) = written(sim, "t", &brokers).await;
        let load = Load::placed(sim).await;
        sim.delay_jobs(leader, JobKind::Wal, ms(400));
        let fault = sim.spawn(async move |sim| network(&sim, leader).await);
        let write_stall = longest_write_stall(sim, &partition, FOR_GOOD).await;
        println!("FIGURES {write_stall:.1?}");
        assert!(write_stall <= FAILOVER, "no write was acknowledged for {write_stall:?}");
        sim.cancel(fault);
        load.stop(sim);
    });
}

/// As TCP does when it loses many packets.
async fn deliver_in_bursts(sim: &Sim, leader: BrokerId) {
    let others = sim.all_but(&[leader]);
    loop {
        sim.filter(&[leader], &others, Cut::Tcp);
        sim.filter(&others, &[leader], Cut::Tcp);
        sim.sleep(secs(3)).await;
        sim.repair(&[leader], &others);
        sim.sleep(ms(300)).await;
    }
}

#[test]
fn a_slow_leader_whose_links_deliver_only_every_three_seconds_is_replaced() {
    slow_leader_is_replaced(deliver_in_bursts);
}

/// Nothing is then held against it alone, until they recover.
#[test]
fn so_is_one_that_was_found_to_lag_while_its_peers_were_slow_too() {
    script(Setup { storage: Limits::default(), ..Setup::of(3) }, async |sim| {
        let [first, second, leader] = voters::<3>(sim).await;
        let (partition, _) = written(sim, "t", &[leader, first, second]).await;
        let load = Load::placed(sim).await;
        let delay_peers =
            |delay| [first, second].map(|it| sim.set_uplink(it, BadLink { delay, ..BadLink::default() }));
        delay_peers(ms(140));
        sim.sleep(secs(3)).await;
        sim.set_uplink(leader, BadLink { bytes_per_second: Some(2500), ..BadLink::default() });
        let lag = || sim.image().broker(leader).unwrap().health.broker_state.lag();
        sim.expect(FAILOVER, "it lags beside slow peers", || lag().is_some_and(|it| !it.is_alone())).await;
        delay_peers(Duration::ZERO);
        sim.delay_jobs(leader, JobKind::Wal, ms(400));
        let write_stall = longest_write_stall(sim, &partition, FOR_GOOD).await;
        println!("FIGURES {write_stall:.1?}");
        assert!(write_stall <= FAILOVER, "no write was acknowledged for {write_stall:?}");
        load.stop(sim);
    });
}

#[test]
fn so_is_one_whose_links_only_trickle() {
    slow_leader_is_replaced(async |sim, leader| {
        sim.set_uplink(leader, BadLink { bytes_per_second: Some(2500), ..BadLink::default() })
    });
}

/// The monitors excuse it, and nobody compares it with its peers.
#[test]
fn so_is_one_whose_disk_crawls_beside_voters_whose_disks_do() {
    apart(async |sim| {
        let (partition, _) = written(sim, "t", &[A, B, C]).await;
        written(sim, "u", &sim.voters()).await;
        sim.configure_cluster(&[("slow.broker.detection.enable", false.to_string())]).await;
        sim.voters().into_iter().for_each(|voter| sim.delay_jobs(voter, JobKind::Wal, ms(2500)));
        sim.sleep(secs(10)).await;
        sim.delay_jobs(A, JobKind::Wal, ms(2500));
        let write_stall = longest_write_stall(sim, &partition, FOR_GOOD).await;
        println!("FIGURES {write_stall:.1?}");
        assert!(write_stall <= FAILOVER, "no write was acknowledged for {write_stall:?}");
    });
}

#[test]
fn but_no_leader_moves_when_every_disk_crawls() {
    for timeout in [WRITE_TIMEOUT, secs(5), STOCK_TIMEOUT] {
        script(Setup::of(3), async move |sim| {
            let (partition, _) = written(sim, "t", &sim.brokers()).await;
            sim.brokers().into_iter().for_each(|broker| sim.delay_jobs(broker, JobKind::Wal, ms(2500)));
            assert!(longest_stall_of_writes_within(timeout, sim, &partition, FOR_GOOD).await > FAILOVER);
            assert_eq!(sim.state_of(&partition).unwrap().epoch.0, 0);
        });
    }
}

/// A's packets come to take 2.9 s, beside a single follower.
async fn delay_the_leader(sim: &Sim) -> TopicPartition {
    let (partition, _) = written(sim, "t", &[A, B]).await;
    sim.configure_cluster(&[("slow.broker.detection.enable", false.to_string())]).await;
    // With two in sync a write crosses that link once, so this delay makes none overdue.
    sim.set_uplink(A, BadLink { delay: ms(1600), ..BadLink::default() });
    assert!(longest_write_stall(sim, &partition, FOR_GOOD).await <= FAILOVER);
    assert_ne!(sim.status_at(C).await.unwrap().health, Health::Failing);
    sim.set_uplink(A, BadLink { delay: ms(2900), ..BadLink::default() });
    partition
}

fn says_failing_while_no_write_is_taken(timeout: Duration) {
    apart(async move |sim| {
        let partition = delay_the_leader(sim).await;
        assert!(longest_stall_of_writes_within(timeout, sim, &partition, FOR_GOOD).await > FAILOVER);
        let status = sim.status_at(C).await.unwrap();
        assert_eq!((status.health, status.partitions.read_only), (Health::Failing, 0), "{}", status.headline);
        sim.set_uplink(A, BadLink::default());
        longest_write_stall(sim, &partition, secs(5)).await;
        assert_ne!(sim.status_at(C).await.unwrap().health, Health::Failing);
    });
}

#[test]
fn any_broker_says_failing_for_as_long_as_a_leader_that_stays_takes_no_write() {
    says_failing_while_no_write_is_taken(WRITE_TIMEOUT);
}

/// See `journal/bugs/late-answers-pass-for-healthy.md`.
#[test]
#[should_panic(expected = "left: (Healthy")]
fn and_if_only_its_answers_come_too_late_for_its_writers() {
    says_failing_while_no_write_is_taken(secs(5));
}

#[test]
fn but_a_stock_client_gets_through_there() {
    apart(async |sim| {
        let partition = delay_the_leader(sim).await;
        assert!(longest_stall_of_writes_within(STOCK_TIMEOUT, sim, &partition, FOR_GOOD).await <= FAILOVER);
        assert_ne!(sim.status_at(C).await.unwrap().health, Health::Failing);
        assert_eq!(sim.state_of(&partition).unwrap().epoch.0, 0);
    });
}

/// Among disks that all crawl, chance can make one of them lag on record.
#[test]
fn nor_when_the_leaders_crawls_most() {
    script(Setup { storage: Limits::default(), ..Setup::of(3) }, async |sim| {
        let brokers @ [.., leader] = voters::<3>(sim).await;
        let (partition, _) = written(sim, "t", &[leader, brokers[0], brokers[1]]).await;
        let load = Load::placed(sim).await;
        sim.delay_jobs(leader, JobKind::Wal, ms(2000));
        sim.sleep(ms(1000)).await;
        brokers[..2].iter().for_each(|&broker| sim.delay_jobs(broker, JobKind::Wal, ms(600)));
        longest_write_stall(sim, &partition, secs(15)).await;
        assert_eq!(sim.state_of(&partition).unwrap().epoch.0, 0);
        load.stop(sim);
    });
}

#[test]
fn a_leader_that_takes_no_write_is_replaced_even_if_slow_brokers_are_tolerated() {
    apart(async |sim| {
        let (partition, _) = written(sim, "t", &[A, B, C]).await;
        sim.configure_cluster(&[("slow.broker.detection.enable", false.to_string())]).await;
        sim.delay_jobs(A, JobKind::Wal, ms(400));
        sim.set_uplink(A, BadLink { delay: ms(1600), ..BadLink::default() });
        let write_stall = longest_write_stall(sim, &partition, FOR_GOOD).await;
        assert!(write_stall <= FAILOVER, "writes resume beside a slow leader of which nobody complains");
    });
}

/// Each of the write's two rounds ends just before it would count as overdue.
#[test]
fn a_leader_whose_own_disk_crawls_answers_a_patient_writer_within_5_s() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        sim.configure_cluster(&[("slow.broker.detection.enable", false.to_string())]).await;
        sim.sleep(secs(2)).await;
        sim.delay_jobs(A, JobKind::Wal, ms(2700));
        producer.request_timeout = secs(30);
        assert!(
            sim.timeout(secs(5), producer.try_write_at(A)).await.is_some(),
            "{partition:?} gives no answer"
        );
    });
}

/// After a hiccup it times its followers anew, but not its own disk.
#[test]
fn so_does_one_that_also_has_a_hiccup() {
    for hiccup_ms in (500..4500).step_by(500) {
        apart(async move |sim| {
            let (_, mut producer) = written(sim, "t", &[A, B, C]).await;
            sim.configure_cluster(&[("slow.broker.detection.enable", false.to_string())]).await;
            sim.sleep(secs(2)).await;
            sim.delay_jobs(A, JobKind::Wal, ms(2550));
            producer.request_timeout = secs(30);
            sim.spawn(async move |sim| {
                sim.sleep(ms(hiccup_ms)).await;
                sim.pause_data(A);
                sim.sleep(ms(200)).await;
                sim.resume(A);
            });
            let answer = sim.timeout(secs(5), producer.try_write_at(A)).await;
            assert!(answer.is_some(), "a hiccup after {hiccup_ms} ms keeps the answer away");
        });
    }
}
