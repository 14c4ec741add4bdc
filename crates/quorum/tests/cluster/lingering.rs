//! A leader or a candidate that has been left behind, to which the other voters answer in turn, each from an old disk.
//! Each is trusted again before the next forgets, so no two disks are ever forgetful at once.

use shoal_disk::MemoryDisk;

use crate::world::{World, ms};

/// The leader and then the others, with a copy of each disk.
fn five_voters() -> (World, [usize; 5], Vec<MemoryDisk>) {
    let mut world = World::formed(1, 5, 5);
    world.run(ms(3000));
    let roles = std::array::from_fn(|n| (world.leader().unwrap() + n) % 5);
    let copies = world.machines.iter().map(|machine| machine.disk.copy()).collect();
    (world, roles, copies)
}

fn step_aside(world: &mut World, voters: &[usize]) {
    voters.iter().for_each(|&n| world.with(n, |process, _| process.quorum.step_aside(true)));
}

/// The voter goes back to its old disk, answers only `lingerer` for a moment, and then recovers among the rest.
fn forget_and_answer(world: &mut World, voter: usize, copy: &MemoryDisk, lingerer: usize) {
    answer_from_an_old_disk(world, voter, copy, lingerer);
    world.until(ms(3000), |world| world.quorum(voter).is_trusted());
}

fn answer_from_an_old_disk(world: &mut World, voter: usize, copy: &MemoryDisk, lingerer: usize) {
    world.isolate(&[voter]);
    world.run(ms(10));
    world.restart_with(voter, copy.copy());
    step_aside(world, &[voter]);
    world.cuts.retain(|link| ![(voter, lingerer), (lingerer, voter)].contains(link));
    if world.held.contains_key(&(lingerer, voter)) {
        world.release(lingerer, voter);
    }
    world.run(ms(250));
    world.cuts.clear();
    world.isolate(&[lingerer]);
}

/// The leader is cut off, and its successor decides something.
fn depose(world: &mut World, [old, a, b, c, new]: [usize; 5]) {
    world.isolate(&[old]);
    step_aside(world, &[a, b, c]);
    world.run(ms(10));
    [a, b, c, new].into_iter().for_each(|n| world.report_lost(n, old, ms(0)));
    world.until(ms(200), |world| world.leader() == Some(new));
    world.commit(vec![]);
}

#[test]
fn a_deposed_leader_commits_nothing_on_answers_that_were_forgotten_in_turn() {
    let (mut world, roles @ [old, a, b, c, new], copies) = five_voters();
    depose(&mut world, roles);
    let stale = world.decide(old, vec![]);
    [a, b, c].into_iter().for_each(|n| forget_and_answer(&mut world, n, &copies[n], old));
    answer_from_an_old_disk(&mut world, new, &copies[new], old);
    assert!(world.quorum(old).leading().is_some() && !world.has_applied(old, stale));
    world.cuts.clear();
    world.settle();
}

#[test]
fn a_deposed_leader_ends_no_read_on_answers_that_were_forgotten_in_turn() {
    let (mut world, roles @ [old, a, b, c, new], copies) = five_voters();
    depose(&mut world, roles);
    let read = world.quorum(old).begin_read();
    [a, b, c].into_iter().for_each(|n| forget_and_answer(&mut world, n, &copies[n], old));
    answer_from_an_old_disk(&mut world, new, &copies[new], old);
    assert!(world.quorum(old).leading().is_some());
    assert!(!world.quorum(old).has_read(read), "it has missed a decision");
}

/// Its ballot lasts for as long as its own vote is not synced.
#[test]
fn a_candidate_does_not_win_on_votes_that_were_forgotten_in_turn() {
    let (mut world, [leader, a, b, c, candidate], copies) = five_voters();
    let term = |world: &World| world.quorum(candidate).status(world.time()).term;
    let before = term(&world);
    step_aside(&mut world, &[a, b, c]);
    world.run(ms(200));
    world.held.extend([leader, a, b, c].map(|n| ((candidate, n), Vec::new())));
    world.machines[candidate].disk_hung_until = world.now + ms(8000);
    step_aside(&mut world, &[leader]);
    world.until(ms(100), |world| term(world) > before);
    world.isolate(&[candidate]);
    world.with(leader, |process, _| process.quorum.step_aside(false));
    let decision = world.commit(vec![]);

    [a, b, c].into_iter().for_each(|n| forget_and_answer(&mut world, n, &copies[n], candidate));
    answer_from_an_old_disk(&mut world, leader, &copies[leader], candidate);
    world.run(world.machines[candidate].disk_hung_until - world.now + ms(100));
    assert_eq!(world.quorum(candidate).leading(), None, "it has won without the decision");
    world.held.clear();
    world.cuts.clear();
    world.settle();
    assert!(world.has_applied(candidate, decision));
}
