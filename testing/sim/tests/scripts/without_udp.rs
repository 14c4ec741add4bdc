//! Where a firewall drops UDP between brokers, the monitors do by TCP all that they did before.

use shoal_base::BrokerId;
use shoal_metadata::BrokerState;
use shoal_sim::{Cut, JobKind, Setup, Sim, ms, script, secs};
use shoal_status::Health;

use crate::cast::*;

async fn block_udp(sim: &Sim) {
    sim.filter(&sim.brokers(), &sim.brokers(), Cut::Udp);
    sim.sleep(secs(5)).await;
}

#[test]
fn a_dead_broker_is_fenced_while_udp_is_cut() {
    apart(async |sim| {
        block_udp(sim).await;
        sim.crash(A);
        sim.expect(secs(2), "a dead broker is fenced without UDP", || !sim.image().is_live(A)).await;
        sim.cut_power(B);
        sim.expect(secs(6), "a silent one is too", || !sim.image().is_live(B)).await;
    });
}

#[test]
fn a_fenced_broker_returns_while_udp_is_cut() {
    apart(async |sim| {
        sim.pause(A);
        sim.expect(FAILOVER, "it is fenced", || !sim.image().is_live(A)).await;
        block_udp(sim).await;
        sim.resume(A);
        sim.expect(FAILOVER, "it returns", || sim.image().is_live(A)).await;
    });
}

#[test]
fn a_leader_whose_wal_crawls_is_demoted_while_udp_is_cut() {
    script(Setup::of(3), async |sim| {
        let [controller, leader, follower] = voters::<3>(sim).await;
        let (partition, mut producer) = written(sim, "t", &[leader, follower, controller]).await;
        block_udp(sim).await;
        sim.delay_jobs(leader, JobKind::Wal, ms(2500));
        producer.enqueue(1).await;
        sim.expect(FAILOVER, "another leads", || sim.leader_of(&partition).is_some_and(|it| it != leader))
            .await;
        sim.within(secs(2), "writes go on", producer.write()).await;
    });
}

#[test]
fn a_cut_of_udp_costs_nobody_anything_and_shows_in_the_status_while_it_lasts() {
    let all = Vec::from_iter((0..8).map(BrokerId));
    let (one, voter) = (vec![A], vec![BrokerId(1)]);
    for (from, to) in [(&all, &all), (&one, &all), (&all, &one), (&voter, &all), (&all, &voter)] {
        let (from, to) = (from.clone(), to.clone());
        apart(async move |sim| {
            let (partition, _) = written(sim, "t", &[A, B, C]).await;
            let state = || (sim.controller(), sim.state_of(&partition).unwrap().version);
            let (before, serves) =
                (state(), |broker| sim.image().broker_state(broker) == Some(BrokerState::Serving));
            let is_calm = || state() == before && sim.brokers().into_iter().all(serves);
            sim.filter(&from, &to, Cut::Udp);
            sim.expect_throughout(FOR_GOOD, "nothing happens", is_calm).await;
            for broker in [A, BrokerId(1)] {
                let status = sim.status_at(broker).await.unwrap();
                assert_eq!(status.health, Health::Degraded);
                assert!(status.findings[0].what.starts_with("UDP does not pass"), "{:?}", status.findings);
            }
            sim.heal();
            sim.expect_throughout(secs(8), "nothing happens", is_calm).await;
            for broker in sim.brokers() {
                assert_eq!(sim.status_at(broker).await.unwrap().health, Health::Healthy);
            }
        });
    }
}
