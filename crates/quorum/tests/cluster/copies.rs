//! Clusters that start from copies of their folders: in place, or beside the original.

use shoal_disk::MemoryDisk;
use shoal_quorum::{Copies, Instruction, Step, next_step_of_adopt};

use crate::world::{World, id, ms};

/// Each backup is one decision ahead of the last, and one more follows them all. Returns the last that any of them has.
fn restored(size: usize) -> (World, i64) {
    let mut world = World::formed(1, size, size);
    let backups = Vec::from_iter((0..size).map(|n| {
        let decision = world.commit(vec![]);
        world.settle();
        (world.machines[n].disk.copy_files(), decision)
    }));
    let kept = backups[size - 1].1;
    world.commit(vec![]);
    (0..size).for_each(|n| world.cut_power(n));
    world.run(ms(10));
    world.ledger = Default::default();
    backups.into_iter().enumerate().for_each(|(n, (disk, _))| world.restart_with(n, disk));
    (world, kept)
}

#[test]
fn backups_elect_nobody_until_they_are_adopted_and_then_go_on_from_the_newest_with_an_alarm() {
    for size in [1, 3, 5] {
        let (mut world, kept) = restored(size);
        world.run(ms(30_000));
        (0..size).for_each(|n| world.start(n));
        world.run(ms(30_000));
        assert!(
            world
                .running()
                .all(|(_, it)| it.quorum.waiting_for().is_some_and(|it| it.contains("shoal adopt")))
        );
        world.adopt(Copies::Backups);
        world.settle();
        assert!(world.has_applied(0, kept));
        assert!(world.quorum(size - 1).image().losses().texts().any(|text| text.contains("backups")));
    }
}

#[test]
fn word_for_an_earlier_run_adopts_nothing() {
    let (mut world, _) = restored(3);
    let late = Instruction::Adopt(world.quorum(0).report().run, Copies::Moved);
    world.start(0);
    world.with(0, |it, now| it.quorum.handle_instruction(now, late));
    world.run(ms(30_000));
    assert_eq!(world.leader(), None);
}

#[test]
fn a_second_backup_is_not_adopted_though_it_cannot_hear_the_first() {
    let (mut world, _) = restored(3);
    world.isolate(&[0]);
    world.adopt(Copies::Backups);
    world.run(ms(5000));
    let reports = [0, 1, 2].map(|n| world.quorum(n).report());
    assert!(matches!(next_step_of_adopt(&reports, true, Copies::Backups), Step::Wait(_)));
    world.cuts.clear();
    world.settle();
}

#[test]
fn one_original_ends_the_wait_and_an_adoption_that_has_begun() {
    let mut world = World::formed(1, 3, 3);
    let backups = [0, 1].map(|n| world.machines[n].disk.copy_files());
    let decision = world.commit(vec![]);
    world.settle();
    (0..3).for_each(|n| world.cut_power(n));
    backups.into_iter().enumerate().for_each(|(n, disk)| world.restart_with(n, disk));
    world.run(ms(5000));
    world.adopt(Copies::Backups);
    world.start(2);
    world.run(ms(5000));
    world.settle();
    assert!(world.has_applied(0, decision));
    assert_eq!(world.quorum(0).image().losses().open(), 0);
}

/// Machines 3 to 5 run clones of the devices of 0 to 2, while 2 is down or has lost its disk.
#[test]
fn clones_with_a_join_list_of_their_own_hear_nothing_from_the_cluster_and_lure_nobody() {
    let mut world = World::new(1, 6, 3);
    (0..3).for_each(|n| world.start(n));
    world.settle();
    world.may_fork = true;
    let clones = [0, 1, 2].map(|n| world.machines[n].disk.copy());
    world.crash(2);
    world.settle();
    let decision = world.commit(vec![]);
    for (n, clone) in (3..).zip(clones) {
        (world.machines[n].twin_of, world.machines[n].join) = (Some(n - 3), vec![3, 4, 5]);
        world.restart_with(n, clone);
    }
    world.run(ms(20_000));
    assert!((3..6).all(|n| world.machines[n].process.is_some() && !world.has_applied(n, decision)));

    world.cuts.extend([(0, 2), (1, 2)]);
    world.run(ms(10));
    world.machines[2].pinned = world.quorum(0).cluster();
    world.restart_with(2, MemoryDisk::new());
    world.run(ms(20_000));
    assert_eq!(world.quorum(2).cluster(), None);
    assert_eq!(world.quorum(0).voters(), [0, 1, 2].map(id));
}
