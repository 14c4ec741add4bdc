//! Anchors that were set on false evidence cost time, and never a decision.

use std::time::Duration;

use shoal_metadata::{BrokerState, Record};

use crate::world::{World, address, id, ms};

#[test]
fn a_voter_that_was_taken_for_dead_decides_nothing_with_one_anchor() {
    let mut world = World::formed(1, 3, 3);
    let [leader, forgetful, outsider] = [0, 1, 2].map(|n| (world.leader().unwrap() + n) % 3);
    world.isolate(&[outsider]);
    world.commit(vec![Record::HealthChanged(id(outsider), BrokerState::Fenced.into())]);
    world.with(leader, |process, now| process.quorum.handle_knock_refused(now, address(outsider)));
    world.run(ms(500));
    assert_eq!(world.quorum(forgetful).status(world.time()).anchors.len(), 2);
    let copy = world.machines[forgetful].disk.copy();

    world.cuts.clear();
    world.isolate(&[leader]);
    world.run(ms(5000));
    assert_eq!(world.leader(), None);
    assert!(world.quorum(forgetful).waiting_for().unwrap().contains("the quorum has rested on voters"));

    // So there is nothing that the anchors could have forgotten.
    world.cuts.clear();
    world.isolate(&[outsider]);
    world.restart_with(forgetful, copy);
    world.until(ms(5000), |world| world.quorum(forgetful).is_trusted());
    world.cuts.clear();
    world.settle();
}

/// A known bug: `journal/bugs/refused-voter-cannot-stand-in.md`.
#[test]
#[should_panic(expected = "the voter that was refused stands in")]
fn a_voter_behind_a_firewall_that_refuses_stands_in_for_the_leader() {
    let (mut world, [leader, _, outsider]) = one_voter_fenced();
    world.with(leader, |process, now| process.quorum.handle_knock_refused(now, address(outsider)));
    world.run(ms(500));
    world.cut_power(leader);
    assert!(decides_without(&mut world, leader), "the voter that was refused stands in");
}

/// A known bug: `journal/bugs/anchors-outlast-a-return.md`.
#[test]
#[should_panic(expected = "the voter that has returned stands in")]
fn a_voter_that_returns_stands_in_for_an_anchor_at_once() {
    let (mut world, [leader, _, outsider]) = one_voter_fenced();
    world.has_sync_watermarks = true;
    world.crash(outsider);
    world.with(leader, |process, now| process.quorum.handle_knock_refused(now, address(outsider)));
    world.run(ms(500));
    world.start(outsider);
    world.cut_power(leader);
    assert!(decides_without(&mut world, leader), "the voter that has returned stands in");
}

/// The follower may still go by the anchors as they were, while the leader goes by the next.
#[test]
fn anchors_that_are_being_set_let_nothing_be_decided_that_they_could_forget() {
    let outcomes = moments().map(|moment| {
        let (mut world, [leader, follower, outsider]) = one_voter_fenced();
        world.with(leader, |process, now| process.quorum.handle_knock_refused(now, address(outsider)));
        world.run(moment);
        deafen(&mut world, follower);
        try_to_fork(&mut world, [leader, follower, outsider])
    });
    assert_eq!(distinct(outcomes), [Decided::ByNobody, Decided::ByTheAnchors]);
}

/// The leader may do without the follower already, while that still takes the two of them for enough.
#[test]
fn anchors_that_are_being_lifted_let_nothing_be_decided_that_they_could_forget() {
    let outcomes = moments().map(|moment| {
        let (mut world, [leader, follower, outsider]) = one_voter_fenced();
        world.with(leader, |process, now| process.quorum.handle_knock_refused(now, address(outsider)));
        world.run(ms(500));
        world.cuts.clear();
        world.run(ms(500));
        world.decide(leader, vec![Record::HealthChanged(id(outsider), BrokerState::Serving.into())]);
        world.run(moment);
        deafen(&mut world, follower);
        try_to_fork(&mut world, [follower, leader, outsider])
    });
    assert_eq!(distinct(outcomes), [Decided::ByNobody, Decided::WithTheOutsider]);
}

/// Finer than a round trip, and for longer than three commits take.
fn moments() -> impl Iterator<Item = Duration> {
    (0..30).map(ms)
}

/// The leader, its follower, and the outsider, which is alive but cut off.
fn one_voter_fenced() -> (World, [usize; 3]) {
    let mut world = World::formed(1, 3, 3);
    let roles @ [.., outsider] = [0, 1, 2].map(|n| (world.leader().unwrap() + n) % 3);
    world.isolate(&[outsider]);
    world.commit(vec![Record::HealthChanged(id(outsider), BrokerState::Fenced.into())]);
    (world, roles)
}

/// It still acknowledges what it was sent, but never learns that this has committed.
fn deafen(world: &mut World, follower: usize) {
    world.cuts.extend((0..3).map(|n| (n, follower)));
    world.run(ms(50));
}

#[derive(Debug, PartialEq)]
enum Decided {
    WithTheOutsider,
    ByTheAnchors,
    ByNobody,
}

/// One anchor tries to decide something with the outsider. It then forgets that, and tries with the other anchor.
fn try_to_fork(world: &mut World, [lonely, forgetful, outsider]: [usize; 3]) -> Decided {
    let copy = world.machines[forgetful].disk.copy();
    let with_the_outsider = decides_without(world, lonely);
    world.isolate(&[outsider]);
    world.restart_with(forgetful, copy);
    let by_the_anchors = decides_without(world, outsider);
    world.cuts.clear();
    world.settle();
    match (with_the_outsider, by_the_anchors) {
        (true, true) => panic!("both have decided, and neither knew of the other"),
        (true, false) => Decided::WithTheOutsider,
        (false, true) => Decided::ByTheAnchors,
        (false, false) => Decided::ByNobody,
    }
}

fn decides_without(world: &mut World, absent: usize) -> bool {
    world.cuts.clear();
    world.isolate(&[absent]);
    world.run(ms(4000));
    let Some(leader) = world.leader().filter(|&leader| leader != absent) else { return false };
    let decision = world.decide(leader, vec![]);
    world.run(ms(500));
    world.has_applied(leader, decision)
}

fn distinct(outcomes: impl Iterator<Item = Decided>) -> Vec<Decided> {
    let mut outcomes = Vec::from_iter(outcomes);
    outcomes.dedup();
    outcomes
}

#[test]
fn no_change_of_voters_lifts_the_anchors_that_a_stopping_voter_leaves_behind() {
    let mut world = World::formed(1, 4, 3);
    let [leader, stopping, silent] = [0, 1, 2].map(|n| (world.leader().unwrap() + n) % 3);
    world.cut_power(silent);
    world.commit(vec![Record::HealthChanged(id(silent), BrokerState::Fenced.into())]);
    world.commit(vec![Record::HealthChanged(id(stopping), BrokerState::Stopped.into())]);
    world.run(ms(300));
    world.with(leader, |process, _| process.quorum.want_voters([leader, silent, 3].map(id).into()));
    world.run(ms(500));
    assert_eq!(world.quorum(leader).status(world.time()).anchors, [id(leader)]);

    world.start(stopping);
    world.settle();
}
