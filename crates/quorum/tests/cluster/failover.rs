//! Times here are simulated: a message takes 0.5 to 1.5 ms, and a sync 2 to 6 ms.

use std::time::Duration;

use rand::RngExt;

use crate::world::{World, ms};

fn has_successor(old: usize) -> impl Fn(&World) -> bool {
    move |world| world.leader().is_some_and(|new| new != old && world.quorum(new).can_propose())
}

fn report(what: &str, mut times: Vec<Duration>) {
    times.sort();
    println!("{what}: median {:?}, worst {:?}", times[times.len() / 2], times[times.len() - 1]);
}

#[test]
fn evidence_elects_a_successor_in_one_term_and_a_few_round_trips() {
    let elect = |seed| {
        let mut world = World::formed(seed, 5, 5);
        let old = world.leader().unwrap();
        let term = world.quorum(old).leading().unwrap();
        // An entry is on its way, so the survivors' logs may differ. In most runs a second voter dies too.
        world.decide(old, vec![]);
        world.cuts.insert((old, world.rng.random_range(0..5)));
        let dead = [old, world.rng.random_range(0..5)];
        world.decide(old, vec![]);
        world.run(ms(seed % 10));
        dead.into_iter().for_each(|n| world.cut_power(n));
        for (n, lost) in (0..5).flat_map(|n| dead.map(|lost| (n, lost))) {
            let after = world.rng.random_range(ms(0)..ms(10));
            world.report_lost(n, lost, after);
        }
        let time = world.until(ms(100), has_successor(old));
        assert_eq!(world.quorum(world.leader().unwrap()).leading(), Some(term + 1), "seed {seed}");
        time
    };
    report("with evidence spread over 10 ms", (0..5000).map(elect).collect());
}

#[test]
fn silence_alone_elects_a_successor_after_about_a_second() {
    let elect = |seed| {
        let mut world = World::formed(seed, 5, 5);
        let old = world.leader().unwrap();
        world.cut_power(old);
        let time = world.until(ms(1500), has_successor(old));
        assert!(time > ms(800));
        time
    };
    report("on silence", (0..100).map(elect).collect());
}

#[test]
fn after_a_blackout_there_is_a_controller_within_half_a_second() {
    let recover = |seed| {
        let mut world = World::formed(seed, 9, 5);
        world.decide(world.leader().unwrap(), vec![]);
        world.run(ms(seed % 10));
        (0..9).for_each(|n| world.cut_power(n));
        for n in 0..9 {
            let pause = world.rng.random_range(ms(0)..ms(10));
            world.run(pause);
            world.start((n * 4 + seed as usize) % 9);
        }
        world.until(ms(500), World::is_settled)
    };
    report("from the last start until all are registered", (0..300).map(recover).collect());
}

#[test]
fn false_evidence_at_a_minority_unseats_nobody() {
    let mut world = World::formed(1, 5, 5);
    let leader = world.leader().unwrap();
    for round in 0..100 {
        world.report_lost((leader + 1) % 5, leader, ms(0));
        world.report_lost((leader + 2) % 5, leader, ms(round % 7));
        world.commit(vec![]);
        world.run(ms(70));
    }
    assert_eq!(world.ledger.elections(), 1);
}

#[test]
fn a_stall_of_one_follower_or_of_everybody_unseats_nobody() {
    let mut world = World::formed(1, 5, 5);
    let follower = (world.leader().unwrap() + 1) % 5;
    world.machines[follower].paused_until = world.now + ms(2000);
    world.run(ms(3000));
    for (n, machine) in world.machines.iter_mut().enumerate() {
        machine.paused_until = world.now + ms(2100 - 20 * n as u64);
    }
    world.run(ms(5000));
    assert_eq!(world.ledger.elections(), 1);
}

#[test]
fn a_leader_whose_disk_hangs_goes_on_committing_and_then_hands_over() {
    let mut world = World::formed(1, 5, 5);
    let old = world.leader().unwrap();
    world.machines[old].disk_hung_until = world.now + ms(60_000);
    world.commit(vec![]);
    world.until(ms(3000), has_successor(old));
    let decision = world.commit(vec![]);
    world.until(ms(100), |world| world.has_applied(old, decision));
}

#[test]
fn a_leader_that_hears_nobody_is_replaced() {
    let mut world = World::formed(1, 5, 5);
    let old = world.leader().unwrap();
    world.cuts.extend((0..5).map(|n| (n, old)));
    world.until(ms(4000), has_successor(old));
    assert_eq!(world.quorum(old).status(world.time()).controller, None);
}

#[test]
fn a_leader_that_steps_aside_is_succeeded_at_once_unless_nobody_is_willing() {
    let mut world = World::formed(1, 3, 3);
    let old = world.leader().unwrap();
    world.with(old, |process, _| process.quorum.step_aside(true));
    world.until(ms(50), has_successor(old));
    (0..3).for_each(|n| world.with(n, |process, _| process.quorum.step_aside(true)));
    world.run(ms(1000));
    world.commit(vec![]);
}

#[test]
fn slow_disks_and_links_delay_an_election_but_do_not_prevent_it() {
    for seed in 0..50 {
        let mut world = World::formed(seed, 5, 5);
        (world.latency, world.sync_time) = (ms(50)..ms(100), ms(200)..ms(600));
        let old = world.leader().unwrap();
        world.cut_power(old);
        (0..5).for_each(|n| world.report_lost(n, old, ms(0)));
        world.until(ms(15_000), has_successor(old));
    }
}

/// A starved voter often steps aside just after it has asked for votes.
#[test]
fn two_voters_whose_trials_cross_do_not_both_make_way() {
    for seed in 0..20 {
        let mut world = World::formed(seed, 3, 3);
        let old = world.leader().unwrap();
        let [better, worse] = Vec::from_iter((0..3).filter(|&n| n != old))[..] else { unreachable!() };
        world.run(ms(100));
        world.cut_power(old);
        world.held.extend([((better, worse), Vec::new()), ((worse, better), Vec::new())]);
        world.run(ms(1500));

        world.with(better, |process, _| process.quorum.step_aside(true));
        world.release(worse, better);
        world.run(ms(2));
        world.with(better, |process, _| process.quorum.step_aside(false));
        world.release(better, worse);
        world.until(ms(100), has_successor(old));
    }
}
