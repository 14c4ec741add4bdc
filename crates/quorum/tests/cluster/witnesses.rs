//! Several voters go back, and somebody else remembers how far the log had got.

use shoal_disk::{Disk, MemoryDisk};

use crate::going_on::Site;
use crate::world::{World, ms};

/// Five voters and broker 5 decide a few things, the last of which is returned. All then go down. Copies of their
/// devices, from before, are returned too.
fn go_down(seed: u64, has_sync_watermarks: bool, meanwhile: fn(&mut World)) -> (World, i64, Vec<MemoryDisk>) {
    go_down_at(Site::WithOperator, seed, has_sync_watermarks, meanwhile)
}

fn go_down_at(
    site: Site,
    seed: u64,
    has_sync_watermarks: bool,
    meanwhile: fn(&mut World),
) -> (World, i64, Vec<MemoryDisk>) {
    let mut world = site.formed(seed, 6, 5);
    world.has_sync_watermarks = has_sync_watermarks;
    let copies = Vec::from_iter(world.machines.iter().map(|machine| machine.disk.copy()));
    meanwhile(&mut world);
    let decision = (0..3).map(|_| world.commit(vec![])).last().unwrap();
    world.run(ms(1500));
    (0..6).for_each(|n| if has_sync_watermarks { world.crash(n) } else { world.cut_power(n) });
    world.run(ms(10));
    (world, decision, copies)
}

fn restore(world: &mut World, voters: usize, copies: Vec<MemoryDisk>) {
    copies.into_iter().take(voters).enumerate().for_each(|(n, copy)| world.restart_with(n, copy));
}

fn has_alarm(world: &World) -> bool {
    let alarms = |n| world.quorum(n).image().losses().texts();
    world.leader().is_some_and(|n| alarms(n).any(|text| text.contains("the metadata has gone back")))
}

fn take_over(world: &mut World, n: usize) {
    world.machines[n].take_over = Some(world.quorum(n).status(world.time()).term);
    world.start(n);
    world.settle();
}

fn old_voters_beside_a_witness() -> (World, i64) {
    let (mut world, decision, copies) = go_down(1, false, |_| {});
    restore(&mut world, 4, copies);
    world.run(ms(2000));
    // What it was given by the old voters must not make it forget.
    for _ in 0..2 {
        world.start(5);
        world.run(ms(10_000));
        assert_eq!(world.leader(), None, "the metadata has gone back");
    }
    let advice = world.quorum(0).waiting_for().unwrap();
    assert!(advice.contains("because broker 5 knows that it was committed"), "{advice}");
    (world, decision)
}

#[test]
fn old_voters_wait_for_the_fifth_if_a_broker_without_a_vote_remembers_more() {
    let (mut world, decision) = old_voters_beside_a_witness();
    world.start(4);
    world.settle();
    assert!(world.has_applied(0, decision) && !has_alarm(&world));
}

#[test]
fn a_take_over_ends_that_wait_and_the_witness_holds_up_no_later_election() {
    let (mut world, _) = old_voters_beside_a_witness();
    world.ledger = Default::default();
    take_over(&mut world, 0);
    world.move_voters(&[0, 1, 2]);
    (0..6).for_each(|n| world.cut_power(n));
    [0, 1, 2, 5].into_iter().for_each(|n| world.start(n));
    world.settle();
    assert_eq!(world.quorum(0).image().losses().raised, 1);
}

#[test]
fn voters_that_were_overwritten_in_place_wait_for_the_fifth_until_their_machines_reboot() {
    let (mut world, decision, copies) = go_down(1, true, |_| {});
    restore(&mut world, 4, copies);
    world.run(ms(20_000));
    assert_eq!(world.leader(), None, "the metadata has gone back");
    world.start(4);
    world.settle();
    assert!(world.has_applied(0, decision) && !has_alarm(&world));
}

/// Nobody has the decisions any more, so there is nothing to wait for.
#[test]
fn when_every_voter_goes_back_a_broker_without_a_vote_raises_the_alarm_however_late() {
    for late_by in [0, 20_000] {
        let (mut world, _, copies) = go_down(1, false, |_| {});
        world.ledger = Default::default();
        world.ledger.may_have_gone_back = true;
        restore(&mut world, 5, copies);
        world.run(ms(late_by));
        // The new history may be the longer one by then.
        (0..late_by / 2000).for_each(|_| _ = world.commit(vec![]));
        world.start(5);
        world.settle();
        assert!(has_alarm(&world));
    }
}

#[test]
fn when_every_voter_goes_back_their_machines_raise_the_alarm() {
    let (mut world, _, copies) = go_down(1, true, |_| {});
    world.ledger = Default::default();
    world.ledger.may_have_gone_back = true;
    restore(&mut world, 5, copies);
    world.settle();
    assert!(has_alarm(&world));
}

/// Both histories may begin with a blackout at the same entry. Either may have the later term, and either be the longer.
#[test]
fn a_voter_that_comes_too_late_raises_the_alarm_and_stops_no_decision() {
    for site in Site::BOTH {
        let blackout: fn(&mut World) = |world| {
            (0..6).for_each(|n| world.cut_power(n));
            world.start_all();
            world.settle();
        };
        for seed in 0..24 {
            let (meanwhile, decisions) =
                (if seed % 3 == 0 { |_: &mut World| {} } else { blackout }, seed % 2 * 30);
            let (mut world, _, copies) = go_down_at(site, seed, false, meanwhile);
            world.may_fork = true;
            restore(&mut world, 4, copies);
            site.give_up(&mut world, &[4]);
            world.run(ms(5000));
            (0..decisions).for_each(|_| _ = world.commit(vec![]));
            let kept = world.commit(vec![]);
            world.start(4);
            let own_history = world.quorum(4).image().clone();
            world.run(ms(15_000));
            assert!(has_alarm(&world));
            let last = world.commit(vec![]);
            world.run(ms(500));
            assert!((0..4).all(|n| world.has_applied(n, kept) && world.has_applied(n, last)));
            assert!(*world.quorum(4).image() == own_history);
            assert!(world.quorum(4).waiting_for().unwrap().contains("hold different decisions"));
        }
    }
}

#[test]
fn so_does_one_that_knows_of_only_one_more_decision() {
    for site in Site::BOTH {
        for seed in 0..8 {
            let mut world = site.formed(seed, 5, 5);
            world.run(ms(1500));
            let copies = Vec::from_iter(world.machines.iter().map(|machine| machine.disk.copy()));
            world.commit(vec![]);
            world.run(ms(1500));
            (0..5).for_each(|n| world.cut_power(n));
            world.may_fork = true;
            restore(&mut world, 4, copies);
            site.give_up(&mut world, &[4]);
            world.run(ms(5000));
            world.start(4);
            world.run(ms(15_000));
            assert!(has_alarm(&world), "a decision has gone unseen");
        }
    }
}

/// Voters 0 and 3 were replaced in turn. Broker 5 joined with them, and has never had a vote.
#[test]
fn former_voters_and_empty_disks_wait_if_a_broker_without_a_vote_remembers_more() {
    let mut world = World::new(1, 6, 3);
    [0, 1, 2, 3, 5].into_iter().for_each(|n| world.start(n));
    world.settle();
    world.cut_power(0);
    world.move_voters(&[1, 2, 3]);
    world.settle();
    world.cut_power(3);
    world.start(4);
    world.settle();
    world.move_voters(&[1, 2, 4]);
    let decision = world.commit(vec![]);
    world.run(ms(1500));
    [1, 2, 4, 5].into_iter().for_each(|n| world.cut_power(n));
    world.run(ms(10));
    [0, 3, 5].into_iter().for_each(|n| world.start(n));
    (1..3).for_each(|n| world.restart_with(n, MemoryDisk::new()));
    world.run(ms(20_000));
    assert_eq!(world.leader(), None, "the former voters have elected");
    world.start(4);
    world.take_over_from_empty_voters(4);
    world.settle();
    assert!(world.has_applied(0, decision));
}

/// A witness calls voters at random, so it may miss the one that comes last.
#[test]
fn an_old_voter_that_has_heard_no_witness_waits_too() {
    let (mut world, decision, mut copies) = go_down(1, false, |_| {});
    let fourth = copies.remove(3);
    restore(&mut world, 3, copies);
    world.start(5);
    world.run(ms(5000));
    world.cuts.extend([(5, 3), (3, 5)]);
    world.restart_with(3, fourth);
    world.run(ms(20_000));
    assert_eq!(world.leader(), None, "the metadata has gone back");
    let advice = world.quorum(3).waiting_for().unwrap();
    assert!(advice.contains("voters 4 to return"), "{advice}");
    world.cuts.clear();
    world.start(4);
    world.settle();
    assert!(world.has_applied(3, decision) && !has_alarm(&world));
}

/// The history that is given up is the longer one, and may have the later term too.
#[test]
fn a_machine_forgets_a_lost_history_once_its_broker_has_joined_the_other_without_a_vote() {
    for site in Site::BOTH {
        let decide: fn(&mut World) = |world| (0..40).for_each(|_| _ = world.commit(vec![]));
        let after_blackouts: fn(&mut World) = |world| {
            for _ in 0..6 {
                (0..6).for_each(|n| world.cut_power(n));
                world.start_all();
                world.settle();
            }
            (0..40).for_each(|_| _ = world.commit(vec![]));
        };
        for meanwhile in [decide, after_blackouts] {
            let (mut world, _, copies) = go_down_at(site, 1, true, meanwhile);
            (0..4).for_each(|n| world.machines[n].disk.discard_sync_watermark());
            world.ledger = Default::default();
            world.ledger.may_have_gone_back = true;
            restore(&mut world, 4, copies);
            site.give_up(&mut world, &[4]);
            world.settle();
            world.move_voters(&[0, 1, 2]);
            world.restart_with(4, MemoryDisk::new());
            world.settle();
            world.run(ms(1500));
            let raised = world.quorum(0).image().losses().raised;
            (0..5).for_each(|n| world.crash(n));
            (0..5).for_each(|n| world.start(n));
            world.settle();
            assert_eq!(world.quorum(0).image().losses().raised, raised);
        }
    }
}

#[test]
fn a_hung_disk_is_a_stall_though_only_the_word_of_a_witness_waits_for_it() {
    let mut world = World::formed(1, 4, 3);
    world.run(ms(1500));
    world.machines[3].disk_hung_until = world.now + ms(60_000);
    world.commit(vec![]);
    world.run(ms(10_000));
    assert!(world.machines[3].process.as_ref().unwrap().job.is_some());
    assert!(world.quorum(3).stalled_for(world.now) > ms(5000));
}

#[test]
fn a_witness_that_cannot_write_its_word_down_goes_on_and_its_folder_stays_sound() {
    for failing in 0..16 {
        let mut world = World::formed(1, 4, 3);
        world.run(ms(1500));
        let calls = world.machines[3].disk.calls();
        world.machines[3].disk.fail_calls(calls + failing..u64::MAX);
        for _ in 0..2 {
            world.commit(vec![]);
            world.run(ms(1500));
        }
        assert_eq!(world.machines[3].last_words, None);
        world.machines[3].disk.fail_calls(0..0);
        world.cut_power(3);
        world.start(3);
        assert_eq!(world.quorum(3).cluster(), world.quorum(0).cluster());
        world.settle();
    }
}

/// The lost history may be the shorter one, or the longer.
#[test]
fn a_run_that_has_applied_lost_decisions_raises_the_alarm_and_ends() {
    for lost in [1, 40] {
        let mut world = World::formed(1, 4, 3);
        let copies = Vec::from_iter(world.machines.iter().map(|machine| machine.disk.copy()));
        (0..lost).for_each(|_| _ = world.commit(vec![]));
        world.run(ms(1500));
        world.machines[3].paused_until = world.now + ms(8000);
        (0..3).for_each(|n| world.cut_power(n));
        world.ledger = Default::default();
        world.ledger.may_have_gone_back = true;
        restore(&mut world, 3, copies);
        world.until(ms(20_000), |world| world.machines[3].last_words.is_some());
        assert!(has_alarm(&world) && world.running().count() == 3);
        world.start(3);
        world.settle();
        assert_eq!(world.running().count(), 4);
    }
}
