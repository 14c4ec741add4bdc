use shoal_base::ClusterId;
use shoal_disk::MemoryDisk;
use shoal_quorum::{Step, next_step_of_init};

use crate::world::{World, address, id, ms};

#[test]
fn a_broker_without_a_join_list_is_a_cluster_of_one_that_others_can_join_once_it_has_one() {
    let mut world = World::new(1, 2, 0);
    world.start(0);
    world.until(ms(100), World::is_settled);
    let decision = world.commit(vec![]);
    world.cut_power(0);
    world.start(0);
    world.until(ms(100), World::is_settled);
    world.machines[1].join = vec![0];
    world.start(1);
    world.run(ms(5000));
    assert!(world.quorum(1).waiting_for().unwrap().contains("to be restarted with the same --join"));
    world.machines[0].join = vec![0, 1];
    world.start(0);
    world.settle();
    assert!(world.has_applied(1, decision));
}

fn seeds_without_a_command() -> World {
    let mut world = World::new(1, 3, 3);
    world.init_at = None;
    world.start_all();
    world.run(ms(60_000));
    world
}

#[test]
fn nothing_is_founded_until_the_command_comes() {
    let mut world = seeds_without_a_command();
    let command = format!("`shoal init --join {},{},{}`", address(0), address(1), address(2));
    assert!(world.running().all(|(_, it)| it.quorum.waiting_for().unwrap().contains(&command)));
    world.init_at = Some(world.now);
    world.settle();
    assert_eq!(world.step_of_init(), Step::Done(world.quorum(0).cluster().unwrap()));
}

#[test]
fn a_command_that_was_held_up_founds_nothing_once_any_seed_has_restarted() {
    for restarted in [None, Some(0), Some(1), Some(2)] {
        let mut world = seeds_without_a_command();
        let Step::Tell(_, late) = world.step_of_init() else { panic!("the seeds are ready") };
        restarted.into_iter().for_each(|n| world.restart_with(n, MemoryDisk::new()));
        world.run(ms(10));
        (0..3).for_each(|n| world.with(n, |it, now| it.quorum.handle_instruction(now, late.clone())));
        world.run(ms(5000));
        assert!(world.running().all(|(_, it)| it.quorum.cluster().is_some() == restarted.is_none()));
    }
}

#[test]
fn the_command_refuses_part_of_the_list_and_a_seed_that_has_had_a_cluster() {
    let mut world = seeds_without_a_command();
    let refusal = next_step_of_init(&[world.quorum(0).report()], true);
    assert!(matches!(refusal, Step::Refuse(why) if why.contains("whole list")));
    world.machines[2].pinned = Some(ClusterId::default());
    world.start(2);
    assert!(matches!(world.step_of_init(), Step::Refuse(why) if why.contains("pinned")));
}

#[test]
fn nothing_is_founded_until_every_join_address_answers() {
    let mut world = World::new(1, 4, 3);
    [0, 1, 3].into_iter().for_each(|n| world.start(n));
    world.run(ms(10_000));
    assert!(world.running().all(|(_, it)| it.quorum.cluster().is_none()));
    assert!(world.quorum(0).waiting_for().unwrap().contains(&format!("an answer from {}:", address(2))));
    world.start(2);
    world.settle();
    assert_eq!(world.quorum(3).voters(), [0, 1, 2].map(id));
}

#[test]
fn five_of_many_founders_become_voters_across_the_racks() {
    let mut world = World::new(1, 10, 0);
    world.machines.iter_mut().for_each(|machine| machine.join = vec![0, 3, 6, 9, 1, 4, 5]);
    world.start_all();
    world.settle();
    assert_eq!(world.quorum(2).voters(), [0, 1, 5, 3, 4].map(id));
}

/// Execution 10 of the design, with the power failing at each millisecond of the founding.
#[test]
fn a_power_cut_during_the_founding_leaves_one_cluster() {
    let mut only_one_had_stored = 0;
    for moment in 995..1060 {
        let mut world = World::new(moment, 3, 3);
        world.start_all();
        world.run(ms(moment));
        let founded = world.quorum(0).cluster();
        (0..3).for_each(|n| world.cut_power(n));
        world.start_all();
        only_one_had_stored +=
            usize::from(world.running().filter(|it| it.1.quorum.cluster().is_some()).count() == 1);
        world.settle();
        assert!(founded.is_none() || world.quorum(2).cluster() == founded);
    }
    assert!(only_one_had_stored > 0);
}

#[test]
fn wiped_seeds_rejoin_instead_of_founding_again() {
    for size in [6, 100] {
        let mut world = World::formed(1, size, 3);
        world.move_voters(&[3, 4, 5]);
        let cluster = world.quorum(0).cluster();
        (0..3).for_each(|n| world.crash(n));
        (0..3).for_each(|n| world.restart_with(n, MemoryDisk::new()));
        world.settle();
        assert_eq!(world.quorum(0).cluster(), cluster);
    }
}

#[test]
fn pinned_seeds_found_nothing_under_a_partition() {
    let mut world = World::formed(1, 6, 3);
    world.move_voters(&[3, 4, 5]);
    let cluster = world.quorum(0).cluster();
    world.isolate(&[0, 1, 2]);
    (0..3).for_each(|n| world.crash(n));
    world.run(ms(10));
    for n in 0..3 {
        world.machines[n].pinned = cluster;
        world.restart_with(n, MemoryDisk::new());
    }
    world.run(ms(10_000));
    assert_eq!(world.quorum(0).cluster(), None);
    world.cuts.clear();
    world.settle();
}

#[test]
fn a_broker_pinned_to_another_cluster_does_not_join() {
    let mut world = World::new(1, 4, 3);
    world.machines[3].pinned = Some(ClusterId::default());
    world.start_all();
    world.run(ms(5000));
    assert_eq!(world.quorum(3).cluster(), None);
    assert!(world.quorum(3).waiting_for().unwrap().contains(&world.quorum(0).cluster().unwrap().to_string()));
}

#[test]
fn a_member_finds_its_cluster_when_every_join_address_is_dead() {
    let mut world = World::formed(1, 8, 3);
    world.crash(7);
    world.move_voters(&[3, 4, 5]);
    (0..3).for_each(|n| world.crash(n));
    world.start(7);
    world.settle();
}

#[test]
fn one_live_seed_is_enough_to_join() {
    let mut world = World::formed(1, 7, 3);
    world.move_voters(&[3, 4, 5]);
    [0, 1].into_iter().for_each(|n| world.crash(n));
    world.restart_with(6, MemoryDisk::new());
    world.settle();
}

#[test]
fn a_broker_that_joins_through_its_namesake_is_told_that_the_id_is_in_use() {
    let mut world = World::alone(2);
    world.look_up(0, &[0, 1], &[]);
    world.machines[1].twin_of = Some(0);
    world.start(1);
    world.run(ms(1000));
    assert!(world.machines[1].last_words.as_ref().unwrap().contains("another --id"));
    world.settle();
}

/// They all have the first state by then and keep calling it, but only a voter may give it that state.
#[test]
fn a_founder_that_is_late_among_many_brokers_still_gets_its_seat() {
    for seed in 0..5 {
        let mut world = World::new(seed, 600, 3);
        world.start_all();
        world.run(ms(900));
        world.machines[1].disk_hung_until = world.now + ms(1000);
        world.run(ms(1000));
        assert!(world.leader().is_none() && world.quorum(599).image().index == 1);
        world.until(ms(1000), |world| world.leader().is_some());
    }
}
