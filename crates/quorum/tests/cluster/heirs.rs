//! A voter whose machine vouches for its disk counts at once, and no other does.

use shoal_disk::{Disk, MemoryDisk};

use crate::world::{World, id, ms};

/// The leader comes first.
fn formed<const N: usize>() -> (World, [usize; N]) {
    let mut world = World::formed(1, N, N);
    world.has_memos = true;
    let roles = std::array::from_fn(|n| (world.leader().unwrap() + n) % N);
    (world, roles)
}

/// Each crash comes a little later after the last, so that some strike while the last run is being registered.
#[test]
fn a_bare_majority_survives_crashes_at_any_moment() {
    let (mut world, [first, second, silent]) = formed();
    world.cut_power(silent);
    for moment in 0..120 {
        let crashing = &[vec![first], vec![second], vec![first, second]][moment % 3];
        for _ in 0..2 {
            crashing.iter().for_each(|&n| world.crash(n));
            crashing.iter().for_each(|&n| world.start(n));
            world.run(ms(moment as u64));
        }
        world.settle();
        world.commit(vec![]);
    }
}

#[test]
fn a_crash_at_any_moment_of_a_change_of_voters_is_survived() {
    for (moment, leaver) in (0..180).flat_map(|moment| [(moment, 1), (moment, 2)]) {
        let mut world = World::formed(1, 4, 3);
        world.has_memos = true;
        let roles @ [leader, other, silent] = [0, 1, 2].map(|n| (world.leader().unwrap() + n) % 3);
        world.cut_power(silent);
        let wanted = [leader, roles[3 - leaver], 3].map(id).into();
        world.run(ms(500));
        world.with(leader, |process, _| process.quorum.want_voters(wanted));
        world.run(ms(moment));
        let crashing = [leader, other, 3][moment as usize % 3];
        world.crash(crashing);
        world.start(crashing);
        world.settle();
    }
}

#[test]
fn a_memo_does_not_vouch_for_a_disk_that_lacks_a_decision() {
    let (mut world, [leader, forgetful, lagging]) = formed();
    let copy = world.machines[forgetful].disk.copy();
    world.isolate(&[lagging]);
    let decision = world.commit(vec![]);
    world.cuts.clear();
    world.isolate(&[leader]);
    world.restart_with(forgetful, copy);
    assert_waits_for(&mut world, decision);
}

/// The broker is moved to another machine, and later started on the first again, whose disk and memo still agree.
/// The voter that has seen its registration does not know that this has committed.
#[test]
fn a_memo_does_not_vouch_for_a_broker_that_has_since_run_elsewhere() {
    let mut has_tried_the_tail = false;
    for moment in 0..40 {
        let (mut world, [leader, moved, lagging, far, other]) = formed();
        world.isolate(&[far]);
        world.crash(moved);
        let first_machine = std::mem::take(&mut world.machines[moved].disk);
        world.machines[moved].disk = first_machine.copy();
        world.start(moved);
        world.run(ms(moment));
        world.cuts.extend((0..5).map(|n| (n, lagging)));
        world.run(ms(500));
        let run = world.machines[moved].process.as_ref().unwrap().me;
        if !world.quorum(moved).is_trusted() {
            continue;
        }
        has_tried_the_tail |= !world.quorum(lagging).image().is_current(run.id, run.incarnation);
        let decision = world.commit(vec![]);

        world.cuts.clear();
        world.isolate(&[leader, other]);
        world.crash(moved);
        world.machines[moved].disk = first_machine;
        world.start(moved);
        assert_waits_for(&mut world, decision);
    }
    assert!(has_tried_the_tail);
}

#[test]
fn a_memo_does_not_vouch_for_a_run_that_was_a_suspect() {
    let (mut world, [leader, forgetful, lagging]) = formed();
    let copy: MemoryDisk = world.machines[forgetful].disk.copy();
    world.isolate(&[lagging]);
    let decision = world.commit(vec![]);
    world.cuts.clear();
    world.isolate(&[leader]);
    world.machines[forgetful].disk.discard_memo();
    world.restart_with(forgetful, copy);
    world.run(ms(2000));
    world.start(forgetful);
    assert_waits_for(&mut world, decision);
}

/// The ledger fails the run if those who lack the decision decide anything.
fn assert_waits_for(world: &mut World, decision: i64) {
    world.run(ms(6000));
    assert_eq!(world.leader(), None);
    world.cuts.clear();
    world.settle();
    assert!((0..world.machines.len()).all(|n| world.has_applied(n, decision)));
}

/// As a supervisor does to a broker that is not ready for want of a controller.
#[test]
fn a_voter_stays_an_heir_however_often_it_is_restarted_alone() {
    let (mut world, [first, second, silent]) = formed();
    world.cut_power(silent);
    world.crash(second);
    for _ in 0..10 {
        world.start(first);
        world.run(ms(1000));
    }
    world.start(second);
    world.settle();
}
