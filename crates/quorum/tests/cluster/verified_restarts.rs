//! A voter whose machine vouches for its disk counts at once, and no other does.

use std::io;
use std::sync::Arc;

use shoal_disk::{Disk, File, MemoryDisk};

use crate::world::{Event, World, id, ms};

/// The leader comes first.
fn formed<const N: usize>() -> (World, [usize; N]) {
    let mut world = World::formed(1, N, N);
    world.has_sync_watermarks = true;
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

/// `journal/bugs/restarted-container-loses-its-vote.md`
#[test]
fn folders_that_may_be_clones_elect_and_are_doubted_until_a_run_is_trusted() {
    let (mut world, [first, second, silent]) = formed();
    world.cut_power(silent);
    for (are_replaced, starts) in [(true, 1), (false, 1), (true, 2)] {
        for start in 0..starts {
            for n in [first, second] {
                world.crash(n);
                if are_replaced && start == 0 {
                    world.machines[n].disk.replace_by_a_clone();
                }
            }
            [first, second].into_iter().for_each(|n| world.start(n));
        }
        world.until(ms(10_000), |world| world.leader().is_some());
        let leader = world.quorum(world.leader().unwrap());
        assert_eq!((leader.may_be_a_clone(), leader.may_have_gone_back()), (are_replaced, false));
        world.settle();
        world.commit(vec![]);
        assert!(!world.quorum(world.leader().unwrap()).may_be_a_clone());
    }
}

/// `journal/bugs/clone-with-one-rebooted-voter-deletes-production-objects.md`
#[test]
fn a_rebooted_voter_that_such_folders_elect_doubts_them_too() {
    let mut rebooted_leaders = 0;
    for (seed, rebooted) in (1..=4).flat_map(|seed| (0..3).map(move |n| (seed, n))) {
        let mut world = World::formed(seed, 3, 3);
        world.has_sync_watermarks = true;
        for n in 0..3 {
            if n == rebooted {
                world.cut_power(n)
            } else {
                world.crash(n)
            }
            world.machines[n].disk.replace_by_a_clone();
        }
        (0..3).for_each(|n| world.start(n));
        world.until(ms(10_000), |world| world.leader().is_some());
        rebooted_leaders += u8::from(world.leader() == Some(rebooted));
        assert!(world.quorum(world.leader().unwrap()).may_be_a_clone(), "{seed}, {rebooted}");
    }
    assert!(rebooted_leaders > 0);
}

#[test]
fn a_crash_at_any_moment_of_a_change_of_voters_is_survived() {
    for (moment, leaver) in (0..180).flat_map(|moment| [(moment, 1), (moment, 2)]) {
        let mut world = World::formed(1, 4, 3);
        world.has_sync_watermarks = true;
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
fn a_sync_watermark_does_not_vouch_for_a_disk_that_lacks_a_decision() {
    let (mut world, [leader, forgetful, lagging]) = formed();
    let copy = world.machines[forgetful].disk.copy();
    world.isolate(&[lagging]);
    let decision = world.commit(vec![]);
    world.cuts.clear();
    world.isolate(&[leader]);
    world.restart_with(forgetful, copy);
    assert_waits_for(&mut world, decision);
}

/// The broker is moved to another machine, and later started on the first again, whose disk and sync watermark still agree.
/// The voter that has seen its registration does not know that this has committed.
#[test]
fn a_sync_watermark_does_not_vouch_for_a_broker_that_has_since_run_elsewhere() {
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
fn a_sync_watermark_does_not_vouch_for_a_run_that_was_a_suspect() {
    let (mut world, [leader, forgetful, lagging]) = formed();
    let copy: MemoryDisk = world.machines[forgetful].disk.copy();
    world.isolate(&[lagging]);
    let decision = world.commit(vec![]);
    world.cuts.clear();
    world.isolate(&[leader]);
    world.machines[forgetful].disk.discard_sync_watermark();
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
fn a_voter_stays_a_verified_restart_however_often_it_is_restarted_alone() {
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

/// Of a process that dies between its next write and the sync watermark that follows that.
struct Dying {
    disk: MemoryDisk,
    calls_before: u64,
}

impl Disk for Dying {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.disk.open(name)
    }
    fn open_existing(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.disk.open_existing(name)
    }
    fn list(&self) -> io::Result<Vec<String>> {
        self.disk.list()
    }
    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.disk.rename(from, to)
    }
    fn remove(&self, name: &str) -> io::Result<()> {
        self.disk.remove(name)
    }
    fn sync_names(&self) -> io::Result<()> {
        self.disk.sync_names()
    }
    fn free_bytes(&self) -> io::Result<u64> {
        self.disk.free_bytes()
    }
    fn sync_watermark(&self) -> Vec<u8> {
        self.disk.sync_watermark()
    }
    fn leave_sync_watermark(&self, bytes: &[u8]) {
        if self.disk.calls() == self.calls_before {
            self.disk.leave_sync_watermark(bytes);
        }
    }
    fn discard_sync_watermark(&self) {
        self.disk.discard_sync_watermark()
    }
}

/// If it has missed many decisions, it is sent a snapshot.
#[test]
fn a_voter_that_dies_just_as_it_cuts_or_rewrites_its_log_is_a_verified_restart() {
    for (missed, earlier_jobs) in [0, 1100].into_iter().flat_map(|missed| (0..2).map(move |it| (missed, it)))
    {
        let (mut world, [deposed, ..]) = formed::<3>();
        world.isolate(&[deposed]);
        world.decide(deposed, vec![]);
        world.run(ms(5000));
        (0..missed).for_each(|_| _ = world.commit(vec![]));
        world.cuts.clear();
        let is_writing = |world: &World| world.machines[deposed].process.as_ref().unwrap().job.is_some();
        for _ in 0..earlier_jobs {
            let calls = world.machines[deposed].disk.calls();
            world.until(ms(2000), |world| world.machines[deposed].disk.calls() > calls);
        }
        world.until(ms(2000), is_writing);

        let machine = &mut world.machines[deposed];
        let job = machine.process.take().unwrap().job.unwrap();
        job.run(&Dying { disk: machine.disk.clone(), calls_before: machine.disk.calls() });
        world.cut_power(world.leader().unwrap());
        world.start(deposed);
        world.settle();
    }
}

/// Seed 700850 at 4bc2a0b6.
#[test]
fn late_messages_of_replaced_runs_do_not_pass_for_a_blackout() {
    let (mut world, [leader, followers @ ..]) = formed::<3>();
    let late = followers.map(|n| {
        world.held.insert((n, leader), Vec::new());
        world.run(ms(700));
        world.cut_power(n);
        // The shortest is a beacon, which does not say that its run was trusted.
        let beacon = world.held.remove(&(n, leader)).unwrap().into_iter().min_by_key(|it| match it {
            Event::Message(.., bytes) => bytes.len(),
            _ => usize::MAX,
        });
        world.start(n);
        world.settle();
        ((n, leader), vec![beacon.unwrap()])
    });
    world.held.extend(late);
    followers.into_iter().for_each(|n| world.release(n, leader));
    for _ in 0..300 {
        world.run(ms(1));
        assert!(world.leader() == Some(leader) && !world.quorum(leader).may_have_gone_back());
    }
}

/// Seed 5010288 at 88dcde9e. There the log came from a backup, and here the runs die before anybody has heard them.
#[test]
fn late_messages_of_runs_that_the_log_does_not_know_do_not_pass_for_a_blackout() {
    let (mut world, voters) = formed::<3>();
    let late = voters.map(|n| {
        world.cut_power(n);
        world.held.extend((0..3).map(|to| ((n, to), Vec::new())));
        world.start(n);
        world.run(ms(700));
        world.cut_power(n);
        let sent = Vec::from_iter(std::mem::take(&mut world.held).into_values().flatten());
        world.start(n);
        world.settle();
        (n, sent)
    });
    let deposed = world.leader().unwrap();
    world.isolate(&[deposed]);
    world.until(ms(10_000), |world| world.leader().is_some_and(|it| it != deposed));
    world.cuts.clear();
    world.settle();
    let leader = world.leader().unwrap();
    for (n, sent) in late.into_iter().filter(|it| it.0 != leader) {
        world.held.insert((n, leader), sent);
        world.release(n, leader);
    }
    for _ in 0..300 {
        world.run(ms(1));
        assert!(world.leader() == Some(leader) && !world.quorum(leader).may_have_gone_back());
    }
}
