//! Disks that could win an election on their own word, and the take-over that ends their wait.

use shoal_disk::{Disk, MemoryDisk};
use shoal_quorum::StartError;

use crate::going_on::Site;
use crate::world::{World, id, ms};

fn term(world: &World, n: usize) -> u64 {
    world.quorum(n).status(world.time()).term
}

/// Voter 0 is replaced by 3, whose registration is the last entry that it stored. After a blackout it starts beside two empty disks.
fn a_former_voter_beside_two_empty_disks() -> (World, i64) {
    let mut world = World::new(1, 4, 3);
    for n in 0..4 {
        world.start(n);
        if n >= 2 {
            world.settle();
        }
    }
    world.cut_power(0);
    world.move_voters(&[1, 2, 3]);
    let decision = world.commit(vec![]);
    world.settle();
    (1..4).for_each(|n| world.cut_power(n));
    world.run(ms(10));
    world.start(0);
    (1..3).for_each(|n| world.restart_with(n, MemoryDisk::new()));
    world.run(ms(10_000));
    (world, decision)
}

#[test]
fn a_former_voter_and_two_empty_disks_elect_nobody_and_a_take_over_keeps_what_its_successor_holds() {
    let (mut world, decision) = a_former_voter_beside_two_empty_disks();
    assert_eq!(world.leader(), None);
    let advice = world.quorum(0).waiting_for().unwrap();
    assert!(advice.contains("the disks of voters 1, 2"), "{advice}");
    world.start(3);
    world.take_over_from_empty_voters(3);
    world.settle();
    assert!(world.has_applied(0, decision));
}

#[test]
fn a_take_over_ends_the_wait_of_empty_voters_for_a_broker_that_is_gone() {
    let (mut world, _) = a_former_voter_beside_two_empty_disks();
    world.ledger = Default::default();
    world.machines[0].take_over = Some(term(&world, 0));
    world.start(0);
    world.settle();
    assert_eq!(world.quorum(1).image().losses().open(), 1);
}

/// Flips a bit in the first of two more decisions, and leaves the broker down.
fn damage_a_decision(world: &mut World, n: usize) {
    let size = world.machines[n].disk.open("log").unwrap().size().unwrap();
    world.commit(vec![]);
    world.commit(vec![]);
    world.settle();
    world.cut_power(n);
    world.machines[n].disk.flip_bit("log", (size + 20) * 8);
}

/// The other broker has no seat, so after its restart it answers that it knows of nothing newer.
#[test]
fn the_only_voter_does_not_pass_over_damage_whoever_answers_and_however_often_it_restarts() {
    let mut world = World::grown_from_one(2);
    damage_a_decision(&mut world, 0);
    world.start(1);
    for _ in 0..2 {
        world.start(0);
        world.run(ms(10_000));
        assert_eq!(world.leader(), None);
        assert!(world.quorum(0).waiting_for().unwrap().contains("damaged or lost"));
    }
}

#[test]
fn the_only_voter_does_not_take_damage_to_its_last_decision_for_a_torn_write() {
    let mut world = World::formed(1, 1, 0);
    let size = world.machines[0].disk.open("log").unwrap().size().unwrap();
    world.commit(vec![]);
    world.run(ms(20));
    world.cut_power(0);
    world.machines[0].disk.flip_bit("log", (size + 20) * 8);
    assert!(matches!(world.try_start(0), Err(StartError::Damaged { .. })));
}

#[test]
fn the_only_voter_that_is_told_to_pass_over_damage_takes_over() {
    let mut world = World::formed(1, 1, 0);
    damage_a_decision(&mut world, 0);
    let Err(StartError::Damaged { term, .. }) = world.try_start(0) else { panic!("it has started") };
    world.ledger = Default::default();
    world.machines[0].take_over = Some(term);
    for _ in 0..2 {
        world.start(0);
        world.settle();
        world.run(ms(5000));
        assert_eq!(world.quorum(0).image().losses().raised, 1);
    }
}

#[test]
fn two_damaged_voters_and_two_that_lag_wait_for_the_fifth() {
    let mut world = World::formed(1, 5, 5);
    let [fifth, a, b, lagging @ ..]: [_; 5] = std::array::from_fn(|n| (world.leader().unwrap() + n) % 5);
    let size = |world: &World, n: usize| world.machines[n].disk.open("log").unwrap().size().unwrap();
    let sizes = [a, b].map(|n| (n, size(&world, n)));
    world.isolate(&lagging);
    let decision = world.commit(vec![]);
    world.commit(vec![]);
    (0..5).for_each(|n| world.cut_power(n));
    world.run(ms(10));
    world.cuts.clear();
    sizes.iter().for_each(|&(n, size)| world.machines[n].disk.flip_bit("log", (size + 20) * 8));
    (0..5).filter(|&n| n != fifth).for_each(|n| world.start(n));
    world.run(ms(10_000));
    assert_eq!(world.leader(), None);
    world.start(fifth);
    world.settle();
    assert!(world.has_applied(a, decision));
}

/// The survivor that holds the last decision has restarted, and so does not know that it was committed.
#[test]
fn a_take_over_goes_on_from_the_furthest_log_that_answers() {
    for missed in [1, 5] {
        let mut world = World::formed(1, 5, 5);
        let [.., ahead, successor]: [_; 5] = std::array::from_fn(|n| (world.leader().unwrap() + n) % 5);
        world.cut_power(successor);
        let last = (0..missed).map(|_| world.commit(vec![])).last().unwrap();
        world.run(ms(20));
        (0..5).for_each(|n| world.cut_power(n));
        world.run(ms(10));
        world.start(ahead);
        assert!(!world.has_applied(ahead, last));

        world.machines[successor].take_over = Some(term(&world, ahead));
        world.start(successor);
        world.settle();
        assert_eq!(world.quorum(ahead).voters(), [id(successor)]);
        assert!(world.has_applied(successor, last));
    }
}

/// Four disks of five are rolled back after a decision, and the fifth voter starts this much later than they do.
fn four_old_voters_and_a_late_fifth(late_by: u64, back_up: fn(&MemoryDisk) -> MemoryDisk) {
    let mut world = World::formed(1, 5, 5);
    let copies = Vec::from_iter(world.machines.iter().take(4).map(|machine| back_up(&machine.disk)));
    let decision = world.commit(vec![]);
    world.settle();
    (0..5).for_each(|n| world.cut_power(n));
    world.run(ms(10));
    world.ledger = Default::default();
    copies.into_iter().enumerate().for_each(|(n, copy)| world.restart_with(n, copy));
    world.run(ms(late_by));
    assert!(world.leader().is_none(), "the metadata has gone back");
    world.start(4);
    world.settle();
    assert!(world.has_applied(0, decision));
}

#[test]
fn old_voters_give_the_fifth_the_time_to_start() {
    four_old_voters_and_a_late_fifth(2500, MemoryDisk::copy);
}

#[test]
fn voters_whose_files_were_restored_wait_for_a_fifth_that_returns_much_later() {
    four_old_voters_and_a_late_fifth(20_000, MemoryDisk::copy_files);
}

/// As when a cluster is moved to other machines.
#[test]
fn voters_whose_files_were_all_copied_go_on_together_and_are_then_doubted_no_more() {
    for site in Site::BOTH {
        let mut world = site.formed(1, 5, 5);
        (0..5).for_each(|n| world.cut_power(n));
        (0..5).for_each(|n| world.restart_with(n, world.machines[n].disk.copy_files()));
        world.adopt(shoal_quorum::Copies::Moved);
        world.settle();
        (0..5).for_each(|n| world.cut_power(n));
        (0..4).for_each(|n| world.start(n));
        site.give_up(&mut world, &[4]);
        world.settle();
    }
}

#[test]
fn old_voters_wait_for_a_fifth_that_returns_much_later() {
    four_old_voters_and_a_late_fifth(20_000, MemoryDisk::copy);
}

/// `journal/bugs/lone-voter-forks.md`. The operator lengthens the join list only when the others are turned away.
#[test]
fn a_disk_from_a_cluster_of_one_that_knows_of_nobody_waits_for_the_later_voters() {
    let mut world = World::alone(3);
    let copy = world.machines[0].disk.copy();
    world.start_all();
    world.run(ms(5000));
    if !world.is_settled() {
        assert!(world.quorum(1).waiting_for().unwrap().contains("must name another broker"));
        world.grow(1..3);
    }
    restore_after_growth(&mut world, copy, World::cut_power);
    assert!(world.leader().is_none(), "a second history has begun");
    world.start_all();
    world.settle();
    assert_eq!(world.quorum(0).voters().len(), 3);
}

#[test]
fn a_broker_whose_join_list_names_no_other_does_not_start_once_its_cluster_has_some() {
    for join in [vec![], vec![0]] {
        let mut world = World::grown_from_one(2);
        world.machines[0].join = join;
        world.start(0);
        world.run(ms(100));
        assert!(world.machines[0].last_words.as_ref().unwrap().contains("--join names no other broker"));
        world.grow(1..2);
    }
}

#[test]
fn a_disk_from_a_cluster_of_one_waits_if_its_machine_remembers_the_later_voters() {
    let mut world = restore_with_the_old_join_list(World::crash);
    assert!(world.leader().is_none(), "a second history has begun");
    world.start(0);
    world.run(ms(5000));
    assert_eq!(world.leader(), None);
    world.start_all();
    world.settle();
    assert_eq!(world.quorum(0).voters().len(), 3);
}

/// A limit: `journal/bugs/cluster-of-one-returns-with-its-flags.md`.
#[test]
fn a_rebooted_cluster_of_one_serves_whether_or_not_it_has_since_grown() {
    let mut never_grown = World::alone(1);
    never_grown.cut_power(0);
    never_grown.start(0);
    never_grown.run(ms(20_000));
    for world in [never_grown, restore_with_the_old_join_list(World::cut_power)] {
        assert_eq!((world.leader(), world.quorum(0).voters().len()), (Some(0), 1));
    }
}

fn restore_with_the_old_join_list(knock_down: fn(&mut World, usize)) -> World {
    let mut world = World::new(1, 3, 1);
    world.has_sync_watermarks = true;
    world.start(0);
    world.settle();
    let copy = world.machines[0].disk.copy();
    world.grow(1..3);
    world.machines[0].join = vec![0];
    restore_after_growth(&mut world, copy, knock_down);
    world
}

fn restore_after_growth(world: &mut World, copy: MemoryDisk, knock_down: fn(&mut World, usize)) {
    world.move_voters(&[0, 1, 2]);
    (0..3).for_each(|n| knock_down(world, n));
    world.run(ms(10));
    world.ledger = Default::default();
    world.restart_with(0, copy);
    world.run(ms(20_000));
}

/// The three have seen the empty ones stand, and must not wait for them, since they do not need their votes.
#[test]
fn three_trusted_voters_elect_without_two_that_came_back_empty_and_died() {
    let mut world = World::formed(1, 5, 5);
    let [leader, .., a, b]: [_; 5] = std::array::from_fn(|n| (world.leader().unwrap() + n) % 5);
    world.cuts.extend([a, b].into_iter().flat_map(|n| [(n, leader), (leader, n)]));
    [a, b].into_iter().for_each(|n| world.restart_with(n, MemoryDisk::new()));
    world.run(ms(3000));
    [a, b].into_iter().for_each(|n| world.cut_power(n));
    world.isolate(&[leader]);
    world.until(ms(5000), |world| world.leader().is_none());
    world.with(leader, |process, _| process.quorum.step_aside(true));
    world.cuts.clear();
    world.until(ms(5000), |world| world.leader().is_some_and(|new| new != leader));
}

#[test]
fn a_former_voter_and_two_empty_disks_wait_for_a_successor_that_they_never_knew() {
    let mut world = World::new(1, 4, 3);
    (0..3).for_each(|n| world.start(n));
    world.settle();
    world.cut_power(0);
    world.start(3);
    world.settle();
    world.move_voters(&[1, 2, 3]);
    (1..4).for_each(|n| world.cut_power(n));
    world.run(ms(10));
    world.start(0);
    (1..3).for_each(|n| world.restart_with(n, MemoryDisk::new()));
    world.run(ms(20_000));
    assert!(world.leader().is_none(), "the former voters have elected");
    assert!(world.quorum(0).waiting_for().unwrap().contains("the disks of voters 1, 2"));

    world.start(3);
    world.take_over_from_empty_voters(3);
    world.settle();
}

/// Voter 0 is down while the others decide something. They then start without their disks, which are returned.
fn a_lagging_voter_beside_two_empty_disks() -> (World, i64, [MemoryDisk; 2]) {
    let mut world = World::formed(1, 3, 3);
    world.cut_power(0);
    world.settle();
    let decision = world.commit(vec![]);
    (1..3).for_each(|n| world.cut_power(n));
    world.run(ms(10));
    let unmounted = [1, 2].map(|n| world.machines[n].disk.clone());
    world.start(0);
    (1..3).for_each(|n| world.restart_with(n, MemoryDisk::new()));
    world.run(ms(20_000));
    assert_eq!(world.leader(), None);
    (world, decision, unmounted)
}

#[test]
fn a_lagging_voter_and_two_empty_disks_wait_until_one_of_those_is_mounted() {
    let (mut world, decision, [disk, _]) = a_lagging_voter_beside_two_empty_disks();
    world.restart_with(1, disk);
    world.settle();
    assert!(world.has_applied(0, decision));
}

#[test]
fn the_last_disk_of_three_goes_on_by_a_take_over_and_with_its_alarm() {
    let (mut world, ..) = a_lagging_voter_beside_two_empty_disks();
    world.ledger = Default::default();
    world.machines[0].take_over = Some(term(&world, 0));
    world.start(0);
    world.settle();
    assert_eq!(world.quorum(1).image().losses().open(), 1);
}

/// Until they have registered, founders are as blank as voters that have lost their disks.
#[test]
fn founders_need_no_take_over_whenever_their_power_fails() {
    for moment in 0..150 {
        let mut world = World::new(moment, 3, 3);
        world.start_all();
        world.run(ms(1000 + 2 * moment));
        (0..3).for_each(|n| world.cut_power(n));
        world.run(ms(10));
        world.start_all();
        world.settle();
    }
}

#[test]
fn two_former_voters_and_two_empty_disks_wait_for_a_successor_that_they_never_knew() {
    let mut world = World::new(1, 5, 3);
    (0..4).for_each(|n| world.start(n));
    world.settle();
    world.cut_power(0);
    world.move_voters(&[1, 2, 3]);
    world.settle();
    world.cut_power(3);
    world.start(4);
    world.settle();
    world.move_voters(&[1, 2, 4]);
    [1, 2, 4].into_iter().for_each(|n| world.cut_power(n));
    world.run(ms(10));
    world.ledger = Default::default();
    [0, 3].into_iter().for_each(|n| world.start(n));
    (1..3).for_each(|n| world.restart_with(n, MemoryDisk::new()));
    world.run(ms(20_000));
    assert!(world.leader().is_none(), "the former voters have elected");
}

/// The last heartbeats of the leader are held up on their way, and reach the run that is about to take over.
#[test]
fn a_take_over_is_not_called_off_by_the_late_words_of_a_leader_that_has_stepped_down() {
    let mut world = World::formed(1, 5, 5);
    let [_, successor, lost @ ..]: [_; 5] = std::array::from_fn(|n| (world.leader().unwrap() + n) % 5);
    world.machines[successor].paused_until = world.now + ms(12_000);
    world.run(ms(500));
    lost.into_iter().for_each(|n| world.cut_power(n));
    world.run(ms(9500));
    world.machines[successor].take_over = Some(term(&world, successor));
    world.machines[successor].paused_until = world.now;
    world.start(successor);
    world.until(ms(4000), |world| world.leader() == Some(successor));
}

#[test]
fn a_take_over_is_called_off_by_a_leader_that_can_only_be_heard() {
    let mut world = World::formed(1, 3, 3);
    let successor = (world.leader().unwrap() + 1) % 3;
    world.cuts.extend((0..3).map(|n| (successor, n)));
    world.machines[successor].take_over = Some(term(&world, successor));
    world.start(successor);
    world.run(ms(10_000));
    assert_eq!(world.quorum(successor).voters().len(), 3);
}

/// A broker that has stalled passes on a heartbeat of a term that the successor itself has ended, and whose controller has left.
#[test]
fn a_take_over_is_not_called_off_by_the_heartbeat_of_an_earlier_term() {
    let mut world = World::formed(1, 5, 3);
    let (former, stalled) = (world.leader().unwrap(), 4);
    let voters = Vec::from_iter((0..4).filter(|&n| n != former).map(id));
    let resumes_at = world.now + ms(30_000);
    world.machines[stalled].paused_until = resumes_at;
    world.run(ms(1500));
    world.isolate(&[stalled]);
    for _ in 0..50 {
        if let Some(leader) = world.leader() {
            world.with(leader, |process, _| process.quorum.want_voters(voters.clone()));
        }
        world.run(ms(100));
    }
    let successor = world.leader().unwrap();
    assert!(!world.quorum(successor).voters().contains(&id(former)));
    (0..4).filter(|&n| n != successor).for_each(|n| world.cut_power(n));
    world.run(resumes_at - world.now);

    world.cuts.clear();
    world.machines[successor].take_over = Some(term(&world, successor));
    world.start(successor);
    world.run(ms(2900));
    let believed = world.quorum(successor).controller().map(|it| it.id);
    world.run(ms(10_000));
    if world.leader() != Some(successor) {
        assert_eq!(believed, Some(id(former)), "it has declined for another reason");
        panic!("a former controller has barred the take-over");
    }
}

/// `journal/bugs/join-through-a-balancer-forks-the-cluster.md`
#[test]
fn the_only_voter_does_not_take_its_own_answer_for_that_of_all_behind_a_balancer() {
    for (by_balancer, has_rebooted) in [(false, true), (true, false), (true, true)] {
        let mut world = World::formed(1, 1, 0);
        world.has_sync_watermarks = !has_rebooted;
        world.crash(0);
        (world.machines[0].calls_itself_by_alias, world.machines[0].joins_by_balancer) = (true, by_balancer);
        world.start(0);
        world.run(ms(10_000));
        let waits = by_balancer && has_rebooted;
        assert_eq!(world.leader().is_none(), waits);
        assert!(!waits || world.quorum(0).waiting_for().unwrap().contains("10.0.0.100"));
    }
}
