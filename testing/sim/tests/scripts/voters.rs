//! Voters that forget, and blackouts that catch the metadata log half written.

use kafka_protocol::messages::FindCoordinatorRequest;
use shoal_base::BrokerId;
use shoal_sim::{Drive, Setup, Sim, ms, script, script_from_nothing, secs};

use crate::cast::*;

fn reach(sim: &Sim, voter: BrokerId) -> u64 {
    sim.belief_of(voter).reach_of(voter).unwrap_or(0)
}

fn is_controller(sim: &Sim, broker: BrokerId) -> bool {
    sim.belief_of(broker).quorum.controller == Some(broker)
}

/// Execution 3.
#[test]
fn a_voter_that_forgot_an_entry_helps_elect_nobody_who_lacks_it() {
    script(Setup::of(5), async |sim| {
        let [leader, witness, forgetful, p, q] = voters(sim).await;
        let copy = sim.copy_disks(forgetful);
        sim.isolate(&[p, q]);
        assert!(try_create(sim, leader, "x", secs(1)).await);
        let x = sim.image().index;

        sim.isolate(&[leader, witness]);
        sim.restore(&copy, Drive::BOTH);
        sim.start(forgetful);
        sim.repair(&[forgetful], &[p, q]);
        let majority = [forgetful, p, q];
        let none_leads = || !majority.iter().any(|&voter| is_controller(sim, voter));
        sim.expect_throughout(FOR_GOOD, "none of them is elected", none_leads).await;
        assert!(majority.iter().all(|&voter| reach(sim, voter) < x), "a majority lacks x");
        assert!(sim.has_heard(p, forgetful) && sim.has_heard(forgetful, q));

        sim.cut_power(leader);
        sim.repair(&[witness], &majority);
        sim.expect(FAILOVER, "all learn of x", || sim.belief_of(p).image.topic_named("x").is_some()).await;
    });
}

/// Execution 3, the second half.
#[test]
fn a_voter_that_forgot_its_vote_elects_no_second_leader_in_that_term() {
    script(Setup::of(3), async |sim| {
        let [old, p, q] = voters(sim).await;
        let copies = [p, q].map(|voter| sim.copy_disks(voter));
        sim.isolate(&[old]);
        sim.expect(FAILOVER, "another is elected", || sim.controller().is_some_and(|it| it != old)).await;
        let (new, forgetful, copy) =
            if is_controller(sim, p) { (p, q, &copies[1]) } else { (q, p, &copies[0]) };
        let term = sim.belief_of(new).quorum.term;
        assert!(try_create(sim, new, "x", secs(1)).await);

        sim.isolate(&[new]);
        sim.restore(copy, Drive::BOTH);
        sim.sleep(FOR_GOOD).await;
        sim.start(forgetful);
        sim.repair(&[old], &[forgetful]);
        sim.expect(FAILOVER, "they meet", || sim.has_heard(old, forgetful)).await;
        assert!([old, forgetful].iter().all(|&voter| sim.belief_of(voter).quorum.term == term - 1));
        let none_leads = || !is_controller(sim, old) && !is_controller(sim, forgetful);
        sim.expect_throughout(FOR_GOOD, "neither is elected", none_leads).await;
    });
}

/// Execution 4.
#[test]
fn a_tail_that_only_a_dead_controller_held_blocks_no_election_after_a_blackout() {
    for way in Way::BOTH {
        script(Setup::of(5), async move |sim| {
            way.prepare(sim).await;
            let [old, rest @ ..] = voters::<5>(sim).await;
            sim.isolate(&[old]);
            // A broker asks for the topic of groups by itself, and so without a read index.
            let first_use = FindCoordinatorRequest::default().with_key("any".into());
            sim.connect(old).call(&first_use, 3, ms(100)).await.unwrap();
            sim.sleep(ms(100)).await;
            blackout(sim);

            sim.heal();
            sim.cut_one_way(&rest, &sim.brokers());
            sim.sleep(secs(1)).await;
            assert!(
                rest.iter().all(|&voter| sim.has_heard(voter, old) && reach(sim, voter) < reach(sim, old))
            );
            sim.cut_power(old);
            sim.repair(&rest, &rest);
            sim.within(FAILOVER, "the rest decide again", sim.create_partition("t", &rest[..3])).await;
            sim.heal();
            sim.settle().await;
            assert!(sim.belief_of(old).image.topic_named("__consumer_offsets").is_none());
        });
    }
}

/// Execution 8.
#[test]
fn the_controller_resends_what_a_voter_has_forgotten() {
    script(Setup::of(3), async |sim| {
        let [leader, forgetful, other] = voters(sim).await;
        let (copy, term) = (sim.copy_disks(forgetful), sim.belief_of(leader).quorum.term);
        for topic in ["x", "y", "z"] {
            assert!(try_create(sim, leader, topic, secs(1)).await);
        }
        sim.sleep(ms(200)).await;
        let believed = sim.belief_of(leader).reach_of(forgetful).unwrap();

        sim.isolate(&[forgetful]);
        sim.restore(&copy, Drive::BOTH);
        sim.start(forgetful);
        sim.sleep(ms(10)).await;
        assert!(reach(sim, forgetful) < believed);
        assert!(sim.belief_of(leader).reach_of(forgetful) >= Some(believed));

        sim.heal();
        sim.expect(FAILOVER, "it counts again", || sim.belief_of(forgetful).is_trusted).await;
        sim.settle().await;
        sim.crash(other);
        assert!(try_create(sim, leader, "on-its-word", secs(1)).await);
        assert_eq!(sim.belief_of(leader).quorum.term, term);
    });
}

/// Execution 10.
#[test]
fn a_cluster_that_only_one_founder_had_stored_is_adopted_by_the_others() {
    script_from_nothing(Setup::of(3), async |sim| {
        let [first, late @ ..] = [0, 1, 2].map(BrokerId);
        sim.heal();
        late.iter().for_each(|&broker| sim.hang_disk(broker, Drive::Metadata));
        sim.expect(FAILOVER, "the first has stored it", || sim.belief_of(first).cluster.is_some()).await;
        let founded = sim.belief_of(first).cluster;
        blackout(sim);
        // A write that hangs may still reach the disk as the power fails. In this story neither does.
        late.iter().for_each(|&broker| sim.wipe(broker, &[Drive::Metadata]));

        sim.heal();
        assert_eq!(sim.belief_of(first).cluster, founded);
        assert!(late.iter().all(|&broker| sim.belief_of(broker).cluster.is_none()));
        sim.within(FAILOVER, "the cluster works", written(sim, "t", &sim.brokers())).await;
        assert_eq!(Some(sim.image().cluster), founded);
    });
}

/// All brokers but one decide without it, and are then gone for good. It takes over, and they return empty.
async fn take_over_after(sim: &Sim, successor: BrokerId, unheard: impl AsyncFnOnce(&[BrokerId])) {
    let lost = sim.all_but(&[successor]);
    sim.isolate(&[successor]);
    sim.sleep(secs(10)).await;
    unheard(&lost).await;
    lost.iter().for_each(|&broker| sim.cut_power(broker));
    lost.iter().for_each(|&broker| sim.wipe(broker, Drive::BOTH));
    sim.waive_all();
    sim.waive_lost_decisions();
    sim.restart_with_take_over(successor);
    sim.expect(secs(15), "it takes over", || sim.controller() == Some(successor)).await;
    sim.heal();
    sim.sleep(secs(6)).await;
}

/// A surviving leader that had heard of the lost epoch waited for it for ever, and took no more writes.
#[test]
fn a_take_over_leaps_past_the_leader_epochs_of_lost_decisions() {
    script(Setup::of(3), async |sim| {
        let partition = sim.create_partition("t", &[0, 1, 2].map(BrokerId)).await;
        sim.settle().await;
        let mut lost_epoch = None;
        take_over_after(sim, BrokerId(0), async |lost| {
            for &leader in lost.iter().cycle().take(6) {
                _ = sim.reassign_at(leader, &partition, Some(&[leader])).await;
                sim.expect(FAILOVER, "it leads", || sim.leader_of(&partition) == Some(leader)).await;
            }
            lost_epoch = sim.state_of(&partition).map(|it| it.epoch);
        })
        .await;
        let epoch = sim.state_of(&partition).map(|it| it.epoch);
        assert!(epoch > lost_epoch, "{epoch:?} was given out before, up to {lost_epoch:?}");
        sim.force_leaders().await;
    });
}

/// A producer id begins with its broker's registration, so two producers got one id. The ledger finds that.
#[test]
fn a_take_over_gives_out_no_producer_id_of_a_lost_registration_again() {
    script(Setup::of(5), async |sim| {
        let nowhere = shoal_sim::TopicPartition { topic: "none".into(), index: 0 };
        let ask_for_ids = async || {
            for _ in 0..30 {
                sim.producer(&nowhere).await;
            }
        };
        take_over_after(sim, sim.voters()[0], async |lost| {
            sim.crash(lost[3]);
            sim.start(lost[3]);
            sim.sleep(secs(5)).await;
            ask_for_ids().await;
        })
        .await;
        ask_for_ids().await;
    });
}

/// Seed 140031641 of e89a9c4e. A voter whose disk hangs still answers heartbeats, but no entry is committed with it.
#[test]
fn restarted_voters_go_on_without_one_whose_disk_hangs() {
    for hangs_after_voting in [false, true] {
        for way in Way::BOTH {
            script(Setup::of(5), async move |sim| {
                let [others @ .., hung] = voters::<5>(sim).await;
                way.prepare(sim).await;
                // Every disk is to know that the setting is committed.
                sim.sleep(secs(2)).await;
                blackout(sim);
                sim.brokers().into_iter().for_each(|broker| sim.start(broker));
                if hangs_after_voting {
                    sim.slow_disk(hung, Drive::Metadata, ms(50));
                    let has_won =
                        |&it: &BrokerId| others.iter().all(|&of| sim.belief_of(it).reach_of(of).is_some());
                    sim.expect(FAILOVER, "one is elected", || others.iter().any(has_won)).await;
                }
                sim.hang_disk(hung, Drive::Metadata);
                let goes_on = async {
                    while !try_create(sim, others[0], "t", secs(3)).await {
                        sim.sleep(ms(100)).await
                    }
                };
                sim.within(FAILOVER, "the others decide again", goes_on).await;
            });
        }
    }
}
