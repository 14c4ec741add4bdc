//! Cuts that leave each side with a different story.

use kafka_protocol::messages::{ApiVersionsRequest, MetadataRequest};
use shoal_base::BrokerId;
use shoal_sim::{Setup, Sim, ms, script, secs};

use crate::cast::*;

fn has_fenced(sim: &Sim, rack: &[BrokerId]) -> bool {
    let image = sim.image();
    rack.iter().any(|&broker| !image.is_live(broker))
}

/// Execution 11, with the controller in each of the three racks in turn.
/// Links come back later than gossip and elections do, since TCP has backed off.
#[test]
fn an_outage_of_the_whole_network_makes_no_leader_resign() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        sim.all_but(&[]).iter().for_each(|&broker| sim.isolate(&[broker]));
        refusal(sim, &mut producer, A, secs(5)).await;
        sim.sleep(secs(2)).await;
        sim.heal();
        sim.cut(&[A], &[B, C]);
        sim.expect(FAILOVER, "it knows a controller", || sim.belief_of(A).quorum.controller.is_some()).await;
        sim.sleep(secs(2)).await;
        sim.heal();
        sim.sleep(secs(2)).await;
        assert_eq!(leader_in(&sim.image_of(A).unwrap(), &partition), Some(A));
        sim.within(FAILOVER, "writes resume", producer.flush()).await;
    });
}

#[test]
fn a_cut_between_two_racks_does_not_get_both_fenced() {
    for spared in 0..3 {
        script(Setup::of(9), async move |sim| {
            voters::<5>(sim).await;
            let replicas = [1, 2, 3].map(|turn| BrokerId(3 + (spared + turn) % 3));
            let (_, mut producer) = written(sim, "t", &replicas).await;
            let [one, other] = [replicas[0], replicas[1]].map(|broker| sim.rack_of(broker));
            sim.cut(&one, &other);
            let watch = sim.spawn(async move |sim| {
                let one_is_spared = || !(has_fenced(&sim, &one) && has_fenced(&sim, &other));
                sim.expect_throughout(FOR_GOOD, "one of the racks is spared", one_is_spared).await;
            });

            let began = sim.now();
            sim.within(FAILOVER, "writes go on", producer.write()).await;
            assert!(sim.now() - began > ms(100), "the write did cross the cut");
            while sim.is_running(&watch) {
                sim.within(FAILOVER, "writes go on", producer.write()).await;
                sim.sleep(ms(100)).await;
            }
        });
    }
}

/// Execution 11, the second half. The cut heals before the controller steps down, and after.
#[test]
fn an_isolated_controller_fences_nobody_once_the_cut_heals() {
    for lasts in [300, 600, 900, 1400, 4500, 8000].map(ms) {
        script(Setup::of(9), async move |sim| {
            let [controller, ..] = voters::<5>(sim).await;
            let rack = sim.rack_of(controller);
            let others = sim.all_but(&rack);
            sim.isolate(&rack);
            sim.sleep(ms(300)).await;
            let still_leads = sim.belief_of(controller).quorum.controller == Some(controller);
            assert!(still_leads, "it holds office while two racks have been silent for long enough");
            sim.sleep(lasts - ms(300)).await;
            sim.heal();
            sim.expect_throughout(secs(10), "the other racks are spared", || !has_fenced(sim, &others)).await;
        });
    }
}

/// `journal/bugs/client-of-a-whole-minority-stays.md`
#[test]
fn a_client_that_keeps_asking_brokers_that_are_cut_off_together_is_sent_beyond_the_cut() {
    apart(async |sim| {
        let (split, _) = written(sim, "t", &[A, B, BrokerId(1)]).await;
        let (whole, _) = written(sim, "other", &[A, C]).await;
        sim.cut(&[A, C], &sim.all_but(&[A, C]));
        sim.sleep(FAILOVER).await;
        let mut guesses = std::collections::BTreeSet::new();
        for _ in 0..24 {
            let (mut connection, mut named) = (sim.connect(A), Vec::new());
            let greeting =
                ApiVersionsRequest::default().with_client_software_name("apache-kafka-java".into());
            connection.call(&greeting, 3, secs(1)).await.unwrap();
            let request = MetadataRequest::default().with_topics(None);
            while let Ok(answer) = connection.call(&request, 12, secs(1)).await {
                let [of_split, of_whole] = [&split, &whole].map(|partition| {
                    let topic = answer.topics.iter().find(|it| it.name == Some(partition.topic_name()));
                    topic.unwrap().partitions[0].leader_id.0
                });
                assert_eq!(of_whole, A.0);
                named.push(of_split);
            }
            assert_eq!(named[0], -1, "one that only looks is told no guess");
            guesses.insert(BrokerId(named.pop().unwrap()));
        }
        assert_eq!(guesses, [B, BrokerId(1)].into());
    });
}

/// Execution 12.
#[test]
fn a_leader_that_reaches_the_controller_but_no_follower_gives_way() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        sim.cut(&[A], &[B, C]);
        sim.within(FAILOVER, "writes resume", producer.write()).await;
        let gave_way = || sim.image().is_live(A) && sim.leader_of(&partition).is_some_and(|it| it != A);
        sim.expect_throughout(secs(60), "A is live, and does not get the partition back", gave_way).await;
    });
}

/// Seed 900002427 of bcb67db6, and `journal/bugs/leader-that-two-cannot-reach-stays.md`. About one run in twelve was late.
#[test]
fn an_idle_leader_that_two_of_three_followers_cannot_reach_gives_way() {
    for seed in 0..150 {
        script(Setup { seed, ..Setup::of(5) }, async |sim| {
            let replicas = [3, 4, 1, 2].map(BrokerId);
            let config = [("min.insync.replicas", "3")];
            let partition = sim.create_partition_with("t", &replicas, &config).await;
            sim.filter(&replicas[1..3], &replicas[..1], shoal_sim::Cut::Tcp);
            sim.expect(FAILOVER, "the one that all reach leads", || {
                sim.leader_of(&partition) == Some(replicas[3])
            })
            .await;
        });
    }
}
