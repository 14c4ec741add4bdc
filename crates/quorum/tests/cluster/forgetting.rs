//! Voters that come back with an old or an empty disk. The executions are those of the design's section 8.

use shoal_disk::{Disk, MemoryDisk};

use crate::chaos::ballast;
use crate::going_on::Site;
use crate::world::{World, address, ms};

/// The leader, and then the others.
fn roles<const N: usize>(world: &World) -> [usize; N] {
    std::array::from_fn(|n| (world.leader().unwrap() + n) % N)
}

/// Execution 3.
#[test]
fn a_voter_that_forgot_an_entry_helps_elect_nobody_who_lacks_it() {
    let mut world = World::formed(1, 5, 5);
    let [leader, forgetful, witness, a, b] = roles(&world);
    let copy = world.machines[forgetful].disk.copy();
    world.isolate(&[a, b]);
    let decision = world.commit(vec![]);

    world.cuts.clear();
    world.isolate(&[leader, witness]);
    world.restart_with(forgetful, copy);
    world.run(ms(5000));
    assert_eq!(world.leader(), None);
    assert!(world.quorum(a).waiting_for().unwrap().contains(&format!("({forgetful}) have restarted")));

    world.cuts.clear();
    world.cut_power(leader);
    world.settle();
    assert!(world.has_applied(a, decision));
}

/// Execution 3, the second half.
#[test]
fn a_voter_that_forgot_its_vote_elects_no_second_leader_in_that_term() {
    let mut world = World::formed(1, 3, 3);
    let [old, a, b] = roles(&world);
    let copies: Vec<_> = world.machines.iter().map(|machine| machine.disk.copy()).collect();
    world.isolate(&[old]);
    world.until(ms(3000), |world| world.leader().is_some_and(|new| new != old));
    let new = world.leader().unwrap();
    let forgetful = if new == a { b } else { a };
    world.commit(vec![]);

    world.cuts.clear();
    world.isolate(&[new]);
    world.run(ms(5));
    world.restart_with(forgetful, copies[forgetful].copy());
    world.run(ms(5000));
    assert_eq!(world.ledger.elections(), 2);
    world.cuts.clear();
    world.settle();
}

#[test]
fn a_suspects_acknowledgement_commits_nothing_on_a_bare_majority() {
    let mut world = World::formed(1, 3, 3);
    let [leader, suspect, absent] = roles(&world);
    world.isolate(&[absent]);
    world.start(suspect);
    let decision = world.decide(leader, vec![]);
    world.run(ms(1000));
    assert!(!world.has_applied(leader, decision));
    world.cuts.clear();
    world.settle();

    // Now it is registered, and counts in full.
    let [_, _, absent] = roles(&world);
    world.isolate(&[absent]);
    world.commit(vec![]);
}

/// Execution 4.
#[test]
fn a_tail_that_only_a_dead_leader_held_blocks_no_election_after_a_blackout() {
    for site in Site::BOTH {
        let mut world = site.formed(1, 5, 5);
        let [old, ..] = roles::<5>(&world);
        world.isolate(&[old]);
        let lost = world.decide(old, vec![]);
        world.run(ms(50));
        (0..5).for_each(|n| world.cut_power(n));
        world.cuts.clear();
        // The others hear of its longer log, but it hears nothing.
        world.cuts.extend((0..5).map(|n| (n, old)));
        world.start_all();
        world.run(ms(20));
        world.cut_power(old);
        site.give_up(&mut world, &[old]);
        world.settle();
        world.cuts.clear();
        world.start(old);
        world.settle();
        assert!(!world.has_applied(old, lost));
    }
}

/// Execution 8.
#[test]
fn the_leader_resends_what_a_follower_has_forgotten() {
    for (wiped, entries) in [(false, 0), (true, 0), (false, 8), (true, 8)] {
        let mut world = World::formed(1, 3, 3);
        let [_, forgetful, other] = roles(&world);
        let copy = if wiped { MemoryDisk::new() } else { world.machines[forgetful].disk.copy() };
        for _ in 0..entries {
            let ballast = ballast(&mut world);
            world.commit(vec![ballast]);
        }
        world.commit(vec![]);
        world.settle();
        world.restart_with(forgetful, copy);
        world.settle();
        world.crash(other);
        world.commit(vec![]);
        assert_eq!(world.ledger.elections(), 1);
    }
}

/// Execution 8, where the follower has not less than the leader believes, but something else.
#[test]
fn a_restored_tail_is_not_committed_on_the_strength_of_an_earlier_runs_acknowledgement() {
    for (moment, unheard) in (0..100).step_by(5).flat_map(|moment| [(moment, true), (moment, false)]) {
        let mut world = World::formed(moment, 3, 3);
        let [old, a, b] = roles(&world);
        world.isolate(&[old]);
        let lost = world.decide(old, vec![]);
        world.run(ms(3000));
        let copy = world.machines[old].disk.copy();
        world.cuts.clear();
        world.settle();

        world.run(ms(moment));
        world.latency = ms(60)..ms(61);
        world.cuts.extend([(old, a), (old, b)].into_iter().filter(|_| unheard));
        world.restart_with(old, copy);
        world.run(ms(500));
        world.cuts.clear();
        world.settle();
        assert!(!world.has_applied(old, lost));
    }
}

#[test]
fn a_leader_that_rolled_back_does_not_win_its_own_term_again() {
    let mut world = World::formed(1, 3, 3);
    let [old, a, b] = roles(&world);
    let copies: Vec<_> = world.machines.iter().map(|machine| machine.disk.copy()).collect();
    let term = |world: &World, n| world.quorum(n).status(world.time()).term;
    let before = term(&world, old);
    world.latency = ms(5)..ms(6);
    world.with(old, |process, _| process.quorum.step_aside(true));
    world.until(ms(100), |world| term(world, a).max(term(world, b)) > before);
    // It gets its votes, but its first entry reaches nobody, so the logs stay equal.
    let (new, other) = if term(&world, a) > before { (a, b) } else { (b, a) };
    world.cuts.extend([(new, old), (new, other)]);
    world.until(ms(100), |world| world.leader() == Some(new));

    world.with(other, |process, _| process.quorum.step_aside(true));
    world.crash(new);
    world.run(ms(50));
    world.cuts.clear();
    world.restart_with(new, copies[new].copy());
    world.settle();
    assert!(world.quorum(new).leading() > Some(before + 1));
}

/// A trial ballot would teach it the term. An invitation skips that, so only the voter can stop it: also one
/// that has restarted, and knows for whom it voted but no longer for which run.
#[test]
fn a_leader_that_rolled_back_and_is_invited_again_does_not_get_the_same_vote_twice() {
    for voter_restarts in [false, true] {
        let mut world = World::formed(1, 3, 3);
        let [old, new, voter] = roles(&world);
        let copy = world.machines[new].disk.copy();
        let term = |world: &World, n| world.quorum(n).status(world.time()).term;
        let step_aside = |world: &mut World, n| world.with(n, |it, _| it.quorum.step_aside(true));
        let before = term(&world, old);
        step_aside(&mut world, voter);
        world.run(ms(200));

        // The old leader never hears of the election, and the winner's first entry reaches nobody.
        world.latency = ms(5)..ms(6);
        step_aside(&mut world, old);
        world.cuts.extend([(new, old), (voter, old)]);
        world.until(ms(100), |world| term(world, voter) > before);
        world.cuts.extend([(new, voter)]);
        world.until(ms(100), |world| world.quorum(new).leading() == Some(before + 1));
        world.crash(new);
        world.cuts.extend([(voter, new)]);
        if voter_restarts {
            world.start(voter);
            step_aside(&mut world, voter);
        }
        world.run(ms(50));

        world.cuts.clear();
        world.cuts.extend([(voter, old), (voter, new)]);
        world.restart_with(new, copy);
        assert_eq!([old, new].map(|n| term(&world, n)), [before; 2]);
        world.until(ms(1000), |world| term(world, new) == before + 1);
        world.cuts.clear();
        world.settle();
        assert!(world.quorum(new).leading() > Some(before + 1));
    }
}

#[test]
fn a_wiped_voter_catches_up_from_peers_that_have_no_leader() {
    let mut world = World::formed(1, 3, 3);
    let decision = world.commit(vec![]);
    (0..3).for_each(|n| world.cut_power(n));
    world.restart_with(0, MemoryDisk::new());
    world.start_all();
    world.settle();
    assert!(world.has_applied(0, decision));
}

/// Broker 0 had the others on its join list, or on record, or only among the contacts beside its log.
#[test]
fn a_disk_from_when_its_broker_was_the_only_voter_waits_for_all_that_it_knows_of() {
    for knows_them_by in ["join list", "log", "contacts"] {
        let mut world = World::alone(3);
        world.commit(vec![]);
        let before_they_came = world.machines[0].disk.copy();
        world.grow(1..3);
        world.commit(vec![]);
        let mut copy = world.machines[0].disk.copy();
        world.move_voters(&[0, 1, 2]);
        let decision = world.commit(vec![]);
        match knows_them_by {
            "join list" => (copy, world.machines[0].join) = (before_they_came, vec![0, 1, 2]),
            "contacts" => copy.truncate("log", before_they_came.open("log").unwrap().size().unwrap()),
            _ => {}
        }

        world.isolate(&[0]);
        world.restart_with(0, copy);
        for _ in 0..2 {
            world.run(ms(10_000));
            assert_eq!(world.quorum(0).leading(), None, "{knows_them_by}");
            assert!(world.quorum(0).waiting_for().unwrap().contains(&format!("{}, because", address(2))));
            world.start(0);
        }
        world.cuts.clear();
        world.settle();
        assert!(world.has_applied(0, decision));
    }
}

#[test]
fn a_true_only_voter_goes_on_once_all_have_answered_or_by_a_take_over() {
    let mut world = World::grown_from_one(3);
    (0..3).for_each(|n| world.cut_power(n));
    world.start_all();
    world.until(ms(2000), World::is_settled);

    (0..3).for_each(|n| world.cut_power(n));
    (0..2).for_each(|n| world.start(n));
    world.run(ms(10_000));
    assert_eq!(world.leader(), None);
    world.machines[0].take_over = Some(world.quorum(0).status(world.time()).term);
    world.start(0);
    world.settle();
}

#[test]
fn a_disk_from_when_its_broker_was_the_only_voter_starts_no_second_history() {
    let mut world = World::grown_from_one(3);
    let copy = world.machines[0].disk.copy();
    world.move_voters(&[0, 1, 2]);
    let decision = world.commit(vec![]);
    world.restart_with(0, copy);
    world.settle();
    assert!(world.has_applied(0, decision));
}

/// It has nobody to ask, so only the calls of the others, who have it on their join list, can stop it.
#[test]
fn a_lone_voter_that_knows_of_nobody_listens_while_it_hears_of_a_controller() {
    let mut world = World::alone(3);
    let copy = world.machines[0].disk.copy();
    world.grow(1..3);
    world.machines[0].join = vec![0];
    world.move_voters(&[0, 1, 2]);
    world.crash(0);
    world.until(ms(3000), |world| world.leader().is_some());
    world.cuts.extend([(0, 1), (0, 2)]);
    world.restart_with(0, copy);
    world.run(ms(6000));
    assert_eq!(world.quorum(0).leading(), None);
}

/// While it was paused, those who voted may have forgotten that one after the other, and decided something in between.
#[test]
fn a_candidate_that_was_paused_does_not_win_on_the_old_votes_of_suspects() {
    let mut world = World::formed(1, 3, 3);
    let term = |world: &World, n: usize| world.quorum(n).status(world.time()).term;
    let before = term(&world, 0);
    (0..3).for_each(|n| world.cut_power(n));
    world.run(ms(10));
    world.sync_time = ms(20)..ms(21);
    world.start_all();
    while (0..3).all(|n| term(&world, n) == before) {
        world.run(ms(1) / 10);
    }
    let candidate = (0..3).find(|&n| term(&world, n) > before).unwrap();
    world.machines[candidate].paused_until = world.now + ms(30_000);
    world.run(ms(100));
    world.isolate(&[candidate]);
    world.run(ms(30_000));
    assert_eq!(world.leader(), None);
    world.cuts.clear();
    world.settle();
}
