//! A broker that is only slower than its peers is named, left out and relieved, and is there again when it is needed.

use std::thread::sleep;
use std::time::{Duration, Instant};

use crate::limits::FAILOVER;
use crate::rig::{Broker, Cluster, DiskCalls, Setup, under_load, wait_for};

/// Far longer than a sync takes here, and too short for the broker to find its own work late.
const SLOW_SYNC: Duration = Duration::from_millis(120);
const STOPPED: Duration = Duration::from_millis(200);
const RUNNING: Duration = Duration::from_millis(50);

fn is_relieved(cluster: &Cluster, victim: Broker) -> Option<()> {
    let view = cluster.view_of(cluster.all_but(&[victim])[0])?;
    view.partitions.iter().all(|it| it.isr_nodes.iter().all(|id| id.0 != victim)).then_some(())
}

fn slow_its_disk_until_relieved(cluster: &Cluster, victim: Broker) {
    assert!(!cluster.led_by(victim).is_empty());
    cluster.delay_disk(victim, Some("journal"), DiskCalls::Writes, SLOW_SYNC);
    wait_for("it leads nothing and is in no ISR", || is_relieved(cluster, victim));
}

#[test]
fn a_broker_with_a_slow_disk_is_named_and_relieved_until_it_recovers() {
    under_load(Setup::of(3), |cluster| {
        let victim = cluster.not_the_controller();
        let other = cluster.all_but(&[victim])[0];
        slow_its_disk_until_relieved(cluster, victim);

        let demoted = format!("Broker {victim} is demoted for being too slow at answering its peers");
        cluster
            .await_status(other, &["Degraded", &demoted, &format!("Broker {victim} lags: its peers waited")]);
        let events = cluster.run(other, "events");
        assert!(events.contains(&format!("{victim} demoted: too slow at answering its peers")), "{events}");
        let lag = cluster.metric(victim, "shoal_lag_seconds");
        assert!(lag > Some(0.0), "{lag:?}");
        assert!(cluster.metric(other, "shoal_cluster_budget_spent_ratio") > Some(0.0));
        assert!(cluster.metric(victim, "shoal_hold_down_seconds") > Some(0.0));
        wait_for("slowness alone leaves it ready", || {
            cluster.http(victim, "/readyz").filter(|(code, _)| *code == 200)
        });

        cluster.lift_disk_delay(victim);
        cluster.await_healthy();
    });
}

#[test]
fn a_controller_that_stutters_loses_its_office_and_its_partitions() {
    under_load(Setup::of(3), |cluster| {
        let victim = cluster.controller();
        wait_for("it leads nothing and is in no ISR", || {
            for _ in 0..8 {
                cluster.pause(&[victim]);
                sleep(STOPPED);
                cluster.resume(&[victim]);
                sleep(RUNNING);
            }
            is_relieved(cluster, victim)
        });
        assert_ne!(cluster.controller(), victim);
    });
}

#[test]
fn a_slow_broker_is_taken_back_when_another_rack_loses_power() {
    under_load(Setup::of(3), |cluster| {
        let victim = cluster.not_the_controller();
        slow_its_disk_until_relieved(cluster, victim);
        let [lost, survivor] = cluster.all_but(&[victim])[..] else {
            unreachable!("there are three brokers")
        };

        cluster.cut_power(&[lost]);
        let began = Instant::now();
        cluster.await_each_partition(survivor, "the survivors are its ISR", |it| {
            it.isr_nodes.len() == 2 && it.isr_nodes.iter().all(|id| id.0 != lost)
        });
        cluster.await_writes(survivor);
        assert!(began.elapsed() <= FAILOVER, "{:?}", began.elapsed());
        cluster.start(&[lost]);
        cluster.lift_disk_delay(victim);
    });
}
