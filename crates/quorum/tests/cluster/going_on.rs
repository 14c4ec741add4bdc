//! Voters that are absent, and the operator's word or the setting by which the others go on without them.

use std::collections::BTreeSet;

use shoal_disk::MemoryDisk;
use shoal_metadata::{Absence, BrokerState, Record, Settings};

use crate::world::{World, address, id, ms};

/// Who says that a voter is gone. A story that needs this is told once for each.
#[derive(Clone, Copy, PartialEq)]
pub enum Site {
    Unattended,
    WithOperator,
}

impl Site {
    pub const BOTH: [Self; 2] = [Self::Unattended, Self::WithOperator];

    pub fn formed(self, seed: u64, machines: usize, seeds: usize) -> World {
        let mut world = World::formed(seed, machines, seeds);
        if self == Self::Unattended {
            let settings = Settings {
                gone_after: Some(ms(3000)),
                given: [("auto.gone.after.ms".into(), "3000".into())].into(),
                ..Settings::default()
            };
            world.commit(vec![Record::SettingsChanged(Box::new(settings))]);
            world.settle();
        }
        world
    }

    /// Under the defaults the voters must wait until they are told. With the setting, this does nothing.
    #[track_caller]
    pub fn give_up(self, world: &mut World, absent: &[usize]) {
        if self == Self::WithOperator {
            let absences = await_absences(world, absent);
            excuse(world, &absences);
            world.until(ms(2000), |world| world.leader().is_some());
        }
    }
}

/// Nobody is elected for long, and every broker that runs names the absent voters and the command.
#[track_caller]
fn await_absences(world: &mut World, absent: &[usize]) -> Vec<Absence> {
    world.run(ms(30_000));
    assert_eq!(world.leader(), None, "an absent voter was outvoted");
    let command = format!("`shoal gone {}`", Vec::from_iter(absent.iter().map(usize::to_string)).join(" "));
    let absences_at = |n| world.quorum(n).status(world.time()).absences;
    for (n, process) in world.running() {
        let advice = process.quorum.waiting_for().unwrap();
        assert!(advice.contains(&command), "{advice}");
        let named = BTreeSet::from_iter(absences_at(n).iter().map(|it| it.of));
        assert_eq!(named, absent.iter().copied().map(id).collect());
    }
    absences_at(world.running().last().unwrap().0)
}

/// At the last broker that runs, which has no vote if any has none.
fn excuse(world: &mut World, absences: &[Absence]) {
    let (n, _) = world.running().last().unwrap();
    world.with(n, |process, now| process.quorum.excuse(now, absences));
}

fn blackout_without(world: &mut World, absent: &[usize]) {
    let size = world.machines.len();
    (0..size).for_each(|n| world.cut_power(n));
    world.run(ms(10));
    (0..size).filter(|n| !absent.contains(n)).for_each(|n| world.start(n));
}

#[test]
fn any_majority_goes_on_once_the_rest_are_gone_and_those_rejoin_by_themselves() {
    let shapes: [(usize, usize, &[usize]); 4] = [(3, 3, &[2]), (5, 5, &[0]), (5, 5, &[1, 3]), (7, 5, &[4])];
    for (site, (machines, voters, absent)) in
        Site::BOTH.into_iter().flat_map(|it| shapes.map(|shape| (it, shape)))
    {
        let mut world = site.formed(1, machines, voters);
        let before = world.commit(vec![]);
        blackout_without(&mut world, absent);
        site.give_up(&mut world, absent);
        world.settle();
        let after = world.commit(vec![]);
        world.start_all();
        world.settle();
        assert!(world.has_applied(absent[0], before) && world.has_applied(absent[0], after));
    }
}

#[test]
fn neither_a_minority_nor_a_bare_majority_with_an_empty_or_a_copied_disk_goes_on() {
    for second in ["absent", "empty", "copied"] {
        let mut world = Site::Unattended.formed(1, 3, 3);
        blackout_without(&mut world, &[1, 2]);
        match second {
            "empty" => world.restart_with(1, MemoryDisk::new()),
            "copied" => world.restart_with(1, world.machines[1].disk.copy_files()),
            _ => {}
        }
        world.run(ms(30_000));
        assert_eq!(world.leader(), None);
        assert_eq!(world.quorum(0).status(world.time()).absences, []);
        assert!(world.quorum(0).waiting_for().unwrap().contains("--take-over"));
    }
}

#[test]
fn a_voter_that_returns_with_a_disk_that_hangs_counts_as_absent() {
    for site in Site::BOTH {
        let mut world = site.formed(1, 5, 5);
        world.machines[4].disk_hung_until = world.now + ms(60_000);
        blackout_without(&mut world, &[]);
        if site == Site::WithOperator {
            world.run(ms(20_000));
            let advice = world.quorum(0).waiting_for().unwrap();
            assert!(advice.contains("the disk of 4 hangs") && advice.contains("`shoal gone 4`"), "{advice}");
            world.with(0, |process, now| process.quorum.excuse(now, &process.quorum.status(now).absences));
        }
        world.until(ms(15_000), |world| (0..4).all(|n| world.quorum(n).is_trusted()));
    }
}

/// Voter 2 is heard for a moment, and is lost again before it can vote.
#[test]
fn a_command_that_comes_late_does_not_excuse_a_later_absence() {
    let mut world = World::formed(1, 4, 3);
    blackout_without(&mut world, &[2]);
    let first = await_absences(&mut world, &[2]);
    world.held.extend([0, 1].map(|n| ((3, n), Vec::new())));
    excuse(&mut world, &first);
    world.cuts.extend([(0, 2), (1, 2)]);
    world.start(2);
    world.run(ms(500));
    world.cut_power(2);
    world.run(ms(5000));
    [0, 1].into_iter().for_each(|n| world.release(3, n));
    await_absences(&mut world, &[2]);
    excuse(&mut world, &first);
    Site::WithOperator.give_up(&mut world, &[2]);
}

/// Only voters 0 and 1 are told. Behind a cut, voter 4 returns and decides something with the others, which forget that.
#[test]
fn an_excuse_that_some_voters_remember_does_not_outvote_a_later_absence() {
    let mut world = World::formed(1, 5, 5);
    world.has_sync_watermarks = true;
    let copy = world.machines[2].disk.copy();
    (0..2).for_each(|n| world.cut_power(n));
    world.crash(4);
    (0..2).for_each(|n| world.start(n));
    let absences = await_absences(&mut world, &[4]);
    world.isolate(&[0, 1]);
    world.with(0, |process, now| process.quorum.excuse(now, &absences));
    let copies = [copy, world.machines[3].disk.copy()];
    world.start(4);
    world.until(ms(5000), |world| world.leader().is_some_and(|n| world.quorum(n).can_propose()));
    let decision = world.commit(vec![]);

    (2..5).for_each(|n| world.cut_power(n));
    world.run(ms(10));
    world.cuts.clear();
    (2..).zip(copies).for_each(|(n, copy)| world.restart_with(n, copy));
    await_absences(&mut world, &[4]);
    world.start(4);
    world.settle();
    assert!(world.has_applied(0, decision));
}

#[test]
fn an_excuse_ends_once_the_quorum_does_without_it() {
    let mut world = World::formed(1, 5, 5);
    blackout_without(&mut world, &[4]);
    Site::WithOperator.give_up(&mut world, &[4]);
    world.settle();
    (0..2).for_each(|n| world.start(n));
    Site::WithOperator.give_up(&mut world, &[4]);
}

/// Their disks date from a time when the third voter was down, and the quorum rested on them.
#[test]
fn anchors_that_have_all_gone_back_wait_for_the_voter_that_had_returned() {
    let mut world = World::formed(1, 3, 3);
    let [leader, follower, third] = [0, 1, 2].map(|n| (world.leader().unwrap() + n) % 3);
    world.crash(third);
    world.commit(vec![Record::HealthChanged(id(third), BrokerState::Fenced.into())]);
    world.with(leader, |process, now| process.quorum.handle_knock_refused(now, address(third)));
    world.run(ms(2000));
    assert_eq!(world.quorum(follower).status(world.time()).anchors.len(), 2);
    let copies = [leader, follower].map(|n| (n, world.machines[n].disk.copy()));
    world.start(third);
    world.settle();
    let decision = world.commit(vec![]);
    world.settle();

    blackout_without(&mut world, &[0, 1, 2]);
    copies.into_iter().for_each(|(n, copy)| world.restart_with(n, copy));
    await_absences(&mut world, &[third]);
    world.start(third);
    world.settle();
    assert!(world.has_applied(leader, decision));
}

/// Each disk but one that holds the last decision is its own, an old one or an empty one, and that one comes last.
#[test]
fn a_decision_survives_whatever_becomes_of_all_other_disks() {
    for fates in 0..3_u64.pow(4) {
        let fate = |n: usize| fates / 3_u64.pow(n as u32) % 3;
        let mut world = World::formed(fates, 5, 5);
        let copies = Vec::from_iter(world.machines.iter().map(|it| it.disk.copy()));
        let decision = world.commit(vec![]);
        world.settle();
        blackout_without(&mut world, &[0, 1, 2, 3, 4]);
        for (n, copy) in copies.into_iter().enumerate().take(4) {
            let disks = [world.machines[n].disk.copy(), copy, MemoryDisk::new()];
            world.restart_with(n, disks[fate(n) as usize].clone());
        }
        world.run(ms(10_000));
        assert_eq!(world.leader(), None, "an absent voter was outvoted");
        world.start(4);
        if (0..4).filter(|&n| fate(n) == 2).count() > 2 {
            world.take_over_from_empty_voters(4);
        }
        world.settle();
        assert!(world.has_applied(0, decision));
    }
}

/// One of two voters stores its own removal, and dies before it learns that this has committed.
#[test]
fn a_voter_that_may_have_left_does_not_lead_the_empty_disk_of_the_one_that_stayed() {
    let mut world = World::new(1, 3, 2);
    (0..2).for_each(|n| world.start(n));
    world.settle();
    let staying = world.leader().unwrap();
    let leaving = 1 - staying;
    world.with(staying, |process, _| process.quorum.want_voters(vec![id(staying)]));
    while world.quorum(staying).voters().len() == 2 {
        world.run(ms(1) / 10);
    }
    world.cut_power(leaving);
    world.start(2);
    world.settle();
    world.move_voters(&[staying, 2]);
    let decision = world.commit(vec![]);
    world.settle();

    blackout_without(&mut world, &[staying, 2]);
    assert_eq!(world.quorum(leaving).voters().len(), 2);
    world.restart_with(staying, MemoryDisk::new());
    world.run(ms(20_000));
    assert_eq!(world.leader(), None, "the former voters have elected");
    world.start(2);
    world.settle();
    assert!(world.has_applied(leaving, decision));
}

impl World {
    /// They must elect nobody, and say why.
    #[track_caller]
    pub fn take_over_from_empty_voters(&mut self, successor: usize) {
        self.run(ms(10_000));
        assert_eq!(self.leader(), None, "empty voters have elected");
        let (advice, term) =
            (self.quorum(successor).waiting_for().unwrap(), self.quorum(successor).status(self.time()).term);
        assert!(
            advice.contains("empty or damaged") && advice.contains(&format!("--take-over {term}")),
            "{advice}"
        );
        self.machines[successor].take_over = Some(term);
        self.start(successor);
    }
}

/// Voters 3 and 4 each hear only these, so no candidate gets every vote. Over TCP such a cut is mutual.
fn half_deaf(heard: [&[usize]; 2], is_mutual: bool) -> World {
    let mut world = World::formed(1, 5, 5);
    for (deaf, heard) in [3, 4].into_iter().zip(heard) {
        world.cuts.extend((0..5).filter(|n| *n != deaf && !heard.contains(n)).map(|n| (n, deaf)));
    }
    if is_mutual {
        world.cuts.extend(world.cuts.clone().into_iter().map(|(from, to)| (to, from)));
    }
    blackout_without(&mut world, &[]);
    world.run(ms(8000));
    assert_eq!(world.leader(), None, "an absent voter was outvoted");
    world
}

#[test]
fn voters_that_hear_only_some_of_the_others_can_be_excused() {
    let (one, two) = ([&[0][..], &[1]], [&[0, 1][..], &[2, 3]]);
    for (heard, is_mutual) in [(one, false), (one, true), (two, false), (two, true)] {
        let mut world = half_deaf(heard, is_mutual);
        let absences = world.quorum(0).status(world.time()).absences;
        let named = Absence::voters(&absences);
        assert!(!named.is_empty() && named.iter().all(|it| *it >= id(3)), "{named:?}");
        world.with(0, |process, now| process.quorum.excuse(now, &absences));
        world.until(ms(5000), |world| world.leader().is_some_and(|n| world.quorum(n).is_trusted()));
    }
}

#[test]
fn a_voter_that_hears_again_is_no_longer_missed() {
    let mut world = half_deaf([&[0], &[1]], false);
    world.cut_power(4);
    world.cuts.clear();
    await_absences(&mut world, &[4]);
}

#[test]
fn whatever_links_are_cut_a_majority_that_is_in_touch_can_go_on() {
    let links = Vec::from_iter((0..5).flat_map(|one| (0..one).map(move |other| (one, other))));
    for pattern in 0..1_u32 << links.len() {
        let cut = links.iter().enumerate().filter(|(bit, _)| pattern >> bit & 1 == 1);
        let cuts = BTreeSet::from_iter(cut.flat_map(|(_, &(one, other))| [(one, other), (other, one)]));
        let is_whole = |a, b, c| [(a, b), (b, c), (a, c)].iter().all(|link| !cuts.contains(link));
        if !links.iter().any(|&(a, b)| (0..b).any(|c| is_whole(a, b, c))) {
            continue;
        }
        let mut world = World::formed(1, 5, 5);
        world.cuts = cuts;
        blackout_without(&mut world, &[]);
        world.run(ms(8000));
        for n in 0..5 {
            let absences = world.quorum(n).status(world.time()).absences;
            world.with(n, |process, now| process.quorum.excuse(now, &absences));
        }
        world.run(ms(5000));
        assert!(world.leader().is_some(), "{:?}", world.cuts);
    }
}
