//! Moves and the room on disks.

use shoal_base::BrokerId;
use shoal_metadata::{Admin, RefusalKind, Request, Usage, UsageReport};

use crate::world::{P, World, ids};

const GB: u64 = 1 << 30;

/// Four brokers in four racks, each with nine of twelve partitions of a gigabyte.
fn with_disks_of(capacity: u64) -> World {
    let mut world = World::new(4, 4);
    world.create(12, 1);
    world.set("rebuild.after.ms", "1000");
    world.sizes = world.image.partitions().map(|(id, _)| (id, GB)).collect();
    set_capacities(&mut world, capacity);
    world
}

/// [`P`] is on brokers 1, 2 and 3, and has a gigabyte. Only broker 4 can take the place of broker 1.
fn with_one_partition() -> World {
    let mut world = World::with_one_partition(5);
    world.set("rebuild.after.ms", "1000");
    world.sizes.insert(P, GB);
    set_capacities(&mut world, 10 * GB);
    world
}

fn set_capacities(world: &mut World, capacity: u64) {
    world.capacities = world.image.brokers().map(|broker| (broker.id(), capacity)).collect();
    world.report_disks();
    world.wait(5000);
}

fn set_capacity(world: &mut World, broker: i32, capacity: u64) {
    world.capacities.insert(BrokerId(broker), capacity);
    world.report_disks();
    world.wait(1000);
}

fn irreplaceable(world: &World) -> usize {
    world.image.brokers().filter(|broker| broker.is_irreplaceable).count()
}

fn reassign<const N: usize>(world: &mut World, brokers: [i32; N]) -> Result<(), RefusalKind> {
    world.admin(Admin::Reassign { partition: P, replicas: Some(ids(brokers)) })
}

#[test]
fn a_rebuild_or_a_drain_takes_only_the_room_that_there_is_and_goes_on_when_there_is_more() {
    let drain = |world: &mut World| world.admin(Admin::Drain { broker: BrokerId(3), cancel: false }).unwrap();
    for lose in [|world: &mut World| world.fence([3]), drain] {
        let mut world = with_disks_of(12 * GB);
        lose(&mut world);
        world.run_to_rest();
        assert_eq!((world.copies_begun, world.copies().most), (3, 10));
        set_capacities(&mut world, 15 * GB);
        world.run_to_rest();
        assert_eq!((world.copies_begun, world.copies().most), (9, 12));
    }
}

#[test]
fn a_small_new_broker_is_given_only_what_fits() {
    let mut world = with_disks_of(100 * GB);
    world.capacities.insert(BrokerId(4), 3 * GB);
    world.queue_start(4, "rack4".into());
    world.commit();
    world.run_to_rest();
    assert_eq!((world.copies_begun, world.copies().least), (2, 2));
}

#[test]
fn nothing_moves_until_the_sizes_are_known() {
    let mut world = with_one_partition();
    world.fence([1]);
    world.replace_controller();
    world.note_reports();
    world.wait(60_000);
    assert_eq!(world.copies_begun, 0);
    world.report_disks();
    world.wait(1000);
    assert_eq!(world.show(), "4-+ 2* 3 1->");
}

#[test]
fn the_lack_of_room_to_lose_a_broker_is_on_record_for_as_long_as_it_lasts() {
    let mut world = with_disks_of(15 * GB);
    assert_eq!(irreplaceable(&world), 0);
    set_capacities(&mut world, 14 * GB);
    assert_eq!(world.last_event(), "there is no room to rebuild the copies of brokers 0, 1, 2, 3");
    world.restart([1]);
    world.run_to_rest();
    world.replace_controller();
    set_capacities(&mut world, 14 * GB + GB / 4);
    assert_eq!(irreplaceable(&world), 4, "it only just fits");
    set_capacities(&mut world, 15 * GB);
    assert_eq!(irreplaceable(&world), 0);
}

#[test]
fn a_cluster_whose_racks_allow_no_rebuild_lacks_no_room_for_one() {
    let mut world = World::new(3, 3);
    world.create(1, 1);
    world.sizes.insert(P, GB);
    set_capacities(&mut world, GB);
    assert_eq!(irreplaceable(&world), 0);
}

#[test]
fn a_reassignment_is_refused_without_room_unless_the_limit_is_raised() {
    let mut world = with_one_partition();
    set_capacity(&mut world, 4, GB + GB / 10);
    assert_eq!(reassign(&mut world, [4, 2, 3]), Err(RefusalKind::InvalidAssignment));
    assert_eq!(reassign(&mut world, [3, 2, 1]), Ok(()));
    world.set("move.max.disk.percent", "95");
    assert_eq!(reassign(&mut world, [4, 2, 3]), Ok(()));
    world.run_to_rest();
    assert_eq!(world.show(), "4* 2 3");
}

#[test]
fn a_move_is_called_off_when_its_disk_turns_out_too_small_and_not_for_a_little() {
    let mut world = with_one_partition();
    reassign(&mut world, [4, 2, 3]).unwrap();
    set_capacity(&mut world, 4, GB + GB / 10);
    assert_eq!(world.show(), "4-+ 2 3 1*>");
    set_capacity(&mut world, 4, GB);
    assert_eq!(world.show(), "1* 2 3");
}

#[test]
fn a_move_is_called_off_when_its_broker_is_full_or_lost() {
    for strike in [|world: &mut World| world.send(4, Request::DiskFull), |world: &mut World| world.fence([4])]
    {
        let mut world = with_one_partition();
        world.fence([1]);
        world.wait(2000);
        assert_eq!(world.show(), "4-+ 2* 3 1->");
        strike(&mut world);
        world.wait(2000);
        assert_eq!(world.show(), "1- 2* 3");
    }
}

#[test]
fn a_rebuild_is_called_off_once_the_old_copy_is_in_sync_again() {
    let mut world = with_one_partition();
    world.fence([1]);
    world.wait(2000);
    world.restart([1]);
    world.wait(10_000);
    assert_eq!(world.show(), "4-+ 2* 3 1->");
    world.propose(2, [1, 2, 3]);
    world.wait(1000);
    assert_eq!(world.p().brokers().collect::<Vec<_>>(), ids([1, 2, 3]));
}

#[test]
fn an_operators_move_from_a_lost_broker_goes_on_when_that_returns() {
    let mut world = with_one_partition();
    world.fence([1]);
    reassign(&mut world, [4, 2, 3]).unwrap();
    world.wait(2000);
    world.restart([1]);
    world.propose(2, [1, 2, 3]);
    world.wait(10_000);
    assert_eq!(world.show(), "4-+ 2* 3 1>");
}

#[test]
fn so_does_one_that_a_rebuild_has_joined_or_that_has_taken_a_rebuild_over() {
    for is_rebuild_first in [false, true] {
        let mut world = with_one_partition();
        if !is_rebuild_first {
            reassign(&mut world, [1, 2, 3, 0]).unwrap();
        }
        world.fence([1]);
        world.wait(2000);
        if is_rebuild_first {
            reassign(&mut world, [4, 2, 3, 0]).unwrap();
        }
        assert_eq!(world.show(), "4-+ 2* 3 0-+ 1->");
        world.restart([1]);
        world.propose(2, [1, 2, 3]);
        world.wait(10_000);
        assert_eq!(world.show(), "4-+ 2* 3 0-+ 1>");
    }
}

#[test]
fn only_the_rebuild_is_called_off_if_its_broker_is_full_or_lost() {
    for strike in [|world: &mut World| world.send(4, Request::DiskFull), |world: &mut World| world.fence([4])]
    {
        let mut world = with_one_partition();
        reassign(&mut world, [1, 2, 3, 0]).unwrap();
        world.fence([1]);
        world.wait(2000);
        assert_eq!(world.show(), "4-+ 2* 3 0-+ 1->");
        strike(&mut world);
        world.wait(2000);
        assert_eq!(world.show(), "1- 2* 3 0-+");
    }
}

#[test]
fn so_it_is_under_a_new_controller() {
    let mut world = with_one_partition();
    reassign(&mut world, [1, 2, 3, 0]).unwrap();
    world.fence([1]);
    world.wait(2000);
    world.replace_controller();
    world.fence([4]);
    world.wait(10_000);
    assert!(world.show().contains("0-+"), "the operator's move is called off");
}

#[test]
fn sizes_that_no_disk_could_have_overflow_no_sum() {
    let mut world = with_disks_of(100 * GB);
    for broker in ids(0..4) {
        let huge = Usage { stored_bytes: u64::MAX, ..Usage::default() };
        let partitions = world.image.partitions().map(|(id, _)| (id, huge)).collect();
        let report = UsageReport { partitions, ..UsageReport::default() };
        world.controller.handle_usage(world.now, &world.image, world.sender(broker.0), &report);
    }
    world.fence([1]);
    world.wait(2000);
}
