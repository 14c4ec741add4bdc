//! Voters that forget, and blackouts that catch the metadata log half written.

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
        sim.mend(&[forgetful], &[p, q]);
        let majority = [forgetful, p, q];
        let none_leads = || !majority.iter().any(|&voter| is_controller(sim, voter));
        sim.expect_throughout(FOR_GOOD, "none of them is elected", none_leads).await;
        assert!(majority.iter().all(|&voter| reach(sim, voter) < x), "a majority lacks x");
        assert!(sim.has_heard(p, forgetful) && sim.has_heard(forgetful, q));

        sim.cut_power(leader);
        sim.mend(&[witness], &majority);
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
        sim.mend(&[old], &[forgetful]);
        sim.expect(FAILOVER, "they meet", || sim.has_heard(old, forgetful)).await;
        assert!([old, forgetful].iter().all(|&voter| sim.belief_of(voter).quorum.term == term - 1));
        let none_leads = || !is_controller(sim, old) && !is_controller(sim, forgetful);
        sim.expect_throughout(FOR_GOOD, "neither is elected", none_leads).await;
    });
}

/// Execution 4.
#[test]
fn a_tail_that_only_a_dead_controller_held_blocks_no_election_after_a_blackout() {
    script(Setup::of(5), async |sim| {
        let [old, rest @ ..] = voters::<5>(sim).await;
        sim.isolate(&[old]);
        assert!(!try_create(sim, old, "lost", ms(100)).await);
        blackout(sim);

        sim.heal();
        sim.cut_one_way(&rest, &sim.brokers());
        sim.sleep(secs(1)).await;
        assert!(rest.iter().all(|&voter| sim.has_heard(voter, old) && reach(sim, voter) < reach(sim, old)));
        sim.cut_power(old);
        sim.mend(&rest, &rest);
        sim.within(FAILOVER, "the rest decide again", sim.create_partition("t", &rest[..3])).await;
        sim.heal();
        sim.settle().await;
        assert!(sim.belief_of(old).image.topic_named("lost").is_none());
    });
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
