//! Who is fenced, and how soon, in a seeded world. All times are simulated.

mod world;

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use shoal_base::Moment;
use shoal_metadata::{BrokerState, Settings};
use world::graded::{Graded, id};
use world::{Layout, Weather, World, ms};

const NINE: Layout = Layout::of(9, 3);
const NOBODY: [usize; 0] = [];

fn worlds(layout: Layout, seeds: u64) -> impl Iterator<Item = World<Graded>> {
    worlds_with(Settings::default(), layout, seeds)
}

/// With the short wait for one machine.
fn hasty_worlds(layout: Layout, seeds: u64) -> impl Iterator<Item = World<Graded>> {
    worlds_with(with_machine_shortcut(), layout, seeds)
}

/// With that wait and without it.
fn all_worlds(layout: Layout, seeds: u64) -> impl Iterator<Item = World<Graded>> {
    worlds(layout, seeds).chain(hasty_worlds(layout, seeds))
}

fn worlds_with(settings: Settings, layout: Layout, seeds: u64) -> impl Iterator<Item = World<Graded>> {
    (0..seeds).map(move |seed| {
        println!("seed {seed}");
        Graded::world(layout, settings.clone(), seed)
    })
}

fn with_machine_shortcut() -> Settings {
    Settings { machine_shortcut: true, ..Settings::default() }
}

/// They are condemned within these many milliseconds, and nobody else is, then or later.
#[track_caller]
fn expect_fence(world: &mut World<Graded>, dead: &[usize], millis: std::ops::Range<u64>) {
    let took = world.time_to_condemn(dead).expect("no verdict");
    assert!(millis.contains(&(took.as_millis() as u64)), "took {took:?}");
    world.run(ms(5000));
    assert_eq!(world.condemned(), dead);
}

#[track_caller]
fn expect_calm(world: &mut World<Graded>, time: Duration) {
    world.run(time);
    assert_eq!(world.condemned(), NOBODY);
}

#[test]
fn a_dead_process_is_fenced_within_a_few_round_trips() {
    let local = Layout { one_machine: true, ..NINE };
    for layout in [NINE, local, Layout::of(2, 1), Layout::of(3, 3), Layout::of(4, 1), Layout::of(300, 3)] {
        for mut world in worlds(layout, 5) {
            world.kill(&[layout.brokers - 1]);
            expect_fence(&mut world, &[layout.brokers - 1], 0..10);
        }
    }
}

#[test]
fn a_dead_controller_is_fenced_by_its_successor_without_a_second_wait() {
    for mut world in worlds(NINE, 20) {
        world.kill(&[0]);
        expect_fence(&mut world, &[0], 0..35);
    }
}

#[test]
fn a_rack_without_power_is_fenced_in_one_verdict_also_the_controllers() {
    for (layout, seeds) in
        [(Layout::of(6, 3), 20), (NINE, 20), (Layout::of(20, 5), 5), (Layout::of(999, 3), 1)]
    {
        for rack in 0..3 {
            for mut world in worlds(layout, seeds) {
                world.cut_power(&layout.rack(rack));
                expect_fence(&mut world, &layout.rack(rack), 190..250);
                assert_eq!(world.verdicts[0].1, layout.rack(rack));
            }
        }
    }
}

#[test]
fn a_rack_that_stalls_and_then_loses_power_still_gets_the_short_wait() {
    for mut world in worlds(NINE, 30) {
        world.pause(&NINE.rack(0), ms(2000));
        let stall = world.up_to(ms(200));
        world.run(stall);
        world.cut_power(&NINE.rack(0));
        expect_fence(&mut world, &NINE.rack(0), 0..400);
    }
}

#[test]
fn a_rack_is_fenced_within_a_second_in_bad_weather() {
    for weather in [Weather::LOSSY, Weather { delay: ms(40), ..Weather::CALM }] {
        for mut world in worlds(NINE, 30) {
            world.weather = weather;
            world.run(ms(2000));
            world.cut_power(&NINE.rack(0));
            expect_fence(&mut world, &NINE.rack(0), 150..1000);
        }
    }
}

#[test]
fn a_rack_is_fenced_within_two_seconds_by_starved_monitors() {
    let crowd = Layout::of(300, 3);
    for mut world in worlds(crowd, 10) {
        world.weather = Weather::STARVED;
        world.run(ms(2000));
        world.cut_power(&crowd.rack(0));
        expect_fence(&mut world, &crowd.rack(0), 150..2000);
    }
}

#[test]
fn a_rack_of_killed_processes_is_fenced_sooner_than_one_without_power() {
    let crowd = Layout { one_machine: true, ..Layout::of(999, 3) };
    for mut world in worlds(crowd, 1) {
        world.kill(&crowd.rack(0));
        expect_fence(&mut world, &crowd.rack(0), 0..190);
    }
}

#[test]
fn the_rack_shortcut_needs_the_setting_several_machines_and_two_other_racks() {
    let off = Settings { rack_shortcut: false, ..Settings::default() };
    for (layout, settings, rack, within) in [
        (NINE, off, 1, 2900..4000),
        (Layout { one_machine: true, ..NINE }, Settings::default(), 1, 2900..4000),
        // A rack of one machine gets a machine's wait.
        (Layout::of(3, 3), Settings::default(), 1, 2290..2400),
        (Layout::of(8, 2), Settings::default(), 1, 2900..4000),
    ] {
        let mut world = Graded::world(layout, settings, 0);
        world.cut_power(&layout.rack(rack));
        expect_fence(&mut world, &layout.rack(rack), within);
    }
}

#[test]
fn the_election_hears_of_the_controllers_rack_mates_first() {
    for mut world in worlds(NINE, 20) {
        world.cut_power(&NINE.rack(0));
        world.run(ms(150));
        let lost = &world.detector.lost;
        let first = lost.iter().position(|&(_, whom)| whom == 0).expect("nobody missed the controller");
        assert!(lost[..first].contains(&(lost[first].0, 3)), "{lost:?}");
    }
}

#[test]
fn a_controller_whose_word_has_lapsed_still_gets_the_long_wait() {
    for mut world in worlds(NINE, 5) {
        world.detector.is_controller_heard = false;
        world.pause(&[0], ms(2000));
        world.run(ms(3000));
        assert_eq!(world.detector.lost, []);
    }
}

#[test]
fn anything_less_certain_is_fenced_after_the_long_wait() {
    type Fault = fn(&mut World<Graded>, usize);
    // Each with the soonest that it may be fenced, which depends on whether the machine's kernel is heard.
    let faults: [(Fault, u64); 5] = [
        (|world, it| world.cut_power(&[it]), 2290),
        (|world, it| world.pause(&[it], ms(60_000)), 2900),
        (|world, it| world.detector.brokers[it].disk_hung = Some((world.now, ms(60_000))), 2900),
        (|world, it| world.cut_one_way(&world.layout.all(), &[it]), 2290),
        (|world, it| world.cut_one_way(&[it], &world.layout.all()), 2290),
    ];
    for (layout, victims) in
        [(NINE, [0, 1, 8]), (Layout::of(3, 1), [0, 1, 2]), (Layout::of(300, 3), [0, 1, 200])]
    {
        for (&(fault, soonest), victim) in
            faults.iter().flat_map(|fault| victims.map(|victim| (fault, victim)))
        {
            for mut world in worlds(layout, 2) {
                fault(&mut world, victim);
                expect_fence(&mut world, &[victim], soonest..5500);
            }
            // With the short wait some go sooner, but none later, and still nobody else.
            for mut world in hasty_worlds(layout, 2) {
                fault(&mut world, victim);
                expect_fence(&mut world, &[victim], 390..5500);
            }
        }
    }
}

#[test]
fn a_stalled_process_or_disk_gets_the_long_wait_whatever_the_settings() {
    for victim in [0, 1, 8] {
        for mut world in all_worlds(NINE, 2) {
            world.pause(&[victim], ms(60_000));
            expect_fence(&mut world, &[victim], 2900..5500);
        }
        for mut world in all_worlds(NINE, 2) {
            world.detector.brokers[victim].disk_hung = Some((world.now, ms(60_000)));
            expect_fence(&mut world, &[victim], 2900..5500);
        }
    }
}

#[test]
fn a_machine_that_is_frozen_for_two_seconds_is_not_fenced_by_default() {
    for (layout, victim) in [(NINE, 0), (NINE, 8), (Layout::of(3, 3), 0), (Layout::of(3, 3), 2)] {
        for mut world in worlds(layout, 10) {
            world.pause(&[victim], ms(2000));
            world.isolate(&[victim]);
            expect_calm(&mut world, ms(2000));
            world.heal();
            expect_calm(&mut world, ms(5000));
        }
    }
}

#[test]
fn one_dark_machine_is_fenced_within_2400_ms() {
    for (layout, victim) in [(NINE, 0), (NINE, 1), (NINE, 8), (Layout::of(3, 3), 0), (Layout::of(3, 3), 2)] {
        for mut world in worlds(layout, 20) {
            world.cut_power(&[victim]);
            expect_fence(&mut world, &[victim], 2290..2400);
        }
    }
}

/// Its kernel answers as soon as it thaws, and that must earn its broker the wait of a stalled process.
#[test]
fn a_machine_that_thaws_after_two_seconds_is_not_fenced_though_its_broker_is_slow_to_wake() {
    for (layout, victim) in [(NINE, 0), (NINE, 8), (Layout::of(3, 3), 2), (Layout::of(99, 3), 50)] {
        for mut world in worlds(layout, 20) {
            world.pause(&[victim], ms(2700));
            world.isolate(&[victim]);
            expect_calm(&mut world, ms(2000));
            world.heal();
            expect_calm(&mut world, ms(5000));
        }
    }
}

#[test]
fn one_or_two_silent_machines_get_the_short_wait() {
    for (layout, victims) in [(NINE, &[0][..]), (NINE, &[8]), (NINE, &[1, 8]), (Layout::of(3, 3), &[0])] {
        for mut world in hasty_worlds(layout, 10) {
            world.cut_power(victims);
            expect_fence(&mut world, victims, 390..550);
        }
    }
}

#[test]
fn three_silent_machines_at_once_get_the_long_wait() {
    for mut world in hasty_worlds(NINE, 10) {
        world.cut_power(&[4, 6, 8]);
        expect_fence(&mut world, &[4, 6, 8], 2900..4000);
    }
}

/// As when a host freezes one virtual machine after another, or the same one again and again.
#[test]
fn freezes_that_go_round_the_cluster_fence_two_machines_a_minute_and_none_twice() {
    for mut world in hasty_worlds(NINE, 5) {
        let began = world.now;
        for victim in (0..9).cycle().take(60) {
            world.isolate(&[victim]);
            world.run(ms(2000));
            world.heal();
            world.run(ms(3000));
        }
        let fenced: Vec<_> =
            world.verdicts.iter().flat_map(|(at, dead)| dead.iter().map(move |it| (*at, it))).collect();
        assert!(fenced.len() >= 2 && fenced[0].0 - began < ms(1000), "{fenced:?}");
        assert!(fenced.windows(3).all(|three| three[2].0 - three[0].0 >= ms(60_000)), "{fenced:?}");
        assert_eq!(fenced.len(), world.condemned().len(), "{fenced:?}");
    }
}

#[test]
fn a_lone_broker_condemns_nobody() {
    let mut world = Graded::world(Layout::of(1, 1), Settings::default(), 0);
    world.detector.brokers[0].disk_hung = Some((world.now, ms(60_000)));
    expect_calm(&mut world, ms(10_000));
}

#[test]
fn overlapping_stalls_of_two_seconds_condemn_nobody() {
    for (layout, seeds) in
        [(NINE, 40), (Layout::of(6, 3), 20), (Layout::of(3, 3), 10), (Layout::of(120, 3), 2)]
    {
        for (number, mut world) in all_worlds(layout, seeds).enumerate() {
            world.weather = [Weather::CALM, Weather::LOSSY][number % 2];
            // A broker's process and its disk each get half a second between their own stalls.
            let mut free = vec![[Moment::START; 2]; layout.brokers];
            for _ in 0..100 {
                let victims = match world.rng.random_range(0..4) {
                    0 => vec![world.rng.random_range(0..layout.brokers)],
                    1 => vec![world.detector.controller],
                    2 => layout.rack(world.rng.random_range(0..3)),
                    _ => layout.all(),
                };
                let part = world.rng.random_range(0..2);
                for victim in victims {
                    if free[victim][part] <= world.now {
                        free[victim][part] = world.now + ms(2500);
                        match part {
                            0 => world.pause(&[victim], ms(2000)),
                            _ => world.detector.brokers[victim].disk_hung = Some((world.now, ms(2000))),
                        }
                    }
                }
                let gap = world.up_to(ms(1500));
                expect_calm(&mut world, gap);
            }
        }
    }
}

#[test]
fn loss_jitter_and_starvation_condemn_nobody() {
    for weather in [Weather::LOSSY, Weather::STARVED] {
        for (layout, seeds) in [(Layout::of(6, 3), 10), (Layout::of(300, 3), 1)] {
            for mut world in all_worlds(layout, seeds) {
                world.weather = weather;
                expect_calm(&mut world, ms(120_000));
            }
        }
    }
}

#[test]
fn a_stall_draws_too_few_knocks_to_fill_an_accept_queue() {
    for mut world in worlds(NINE, 5) {
        world.pause(&NINE.rack(1), ms(60_000));
        world.run(ms(59_000));
        assert!(world.accepted.iter().all(|&knocks| knocks < 128), "{:?}", world.accepted);
    }
}

#[test]
fn a_cut_between_two_racks_fences_neither() {
    for (one, other) in [(0, 1), (0, 2), (1, 2)] {
        for mut world in all_worlds(NINE, 10) {
            world.cut(&NINE.rack(one), &NINE.rack(other));
            expect_calm(&mut world, ms(10_000));
            world.heal();
            expect_calm(&mut world, ms(5000));
        }
    }
}

#[test]
fn one_monitor_that_hears_a_broker_outweighs_four_that_do_not() {
    for mut world in all_worlds(NINE, 10) {
        world.cut(&[0, 1, 2, 3], &[8]);
        expect_calm(&mut world, ms(10_000));
        world.cut(&[4], &[8]);
        expect_fence(&mut world, &[8], 0..4000);
    }
}

#[test]
fn one_monitor_that_hears_a_rack_outweighs_three_that_do_not() {
    let layout = Layout::of(20, 5);
    for mut world in all_worlds(layout, 5) {
        world.cut(&[0, 1, 2], &layout.rack(4));
        expect_calm(&mut world, ms(10_000));
    }
}

#[test]
fn an_isolated_controller_condemns_nobody_even_as_the_cut_heals() {
    for mut world in all_worlds(NINE, 100) {
        world.detector.holds_elections = false;
        world.isolate(&NINE.rack(0));
        if world.rng.random() {
            world.isolate(&NINE.rack(1));
        }
        let cut = world.up_to(ms(8000));
        expect_calm(&mut world, cut);
        world.heal();
        expect_calm(&mut world, ms(5000));
    }
}

#[test]
fn a_flapping_broker_is_vouched_for_ever_later() {
    let mut world = Graded::world(NINE, Settings::default(), 0);
    let mut probations = Vec::new();
    for _ in 0..4 {
        world.isolate(&[8]);
        world.time_to_condemn(&[8]).expect("no verdict");
        world.run(ms(2000));
        assert!(!world.detector.vouches_for(world.now, 8));
        world.heal();
        let healed = world.now;
        while !world.detector.vouches_for(world.now, 8) {
            world.run(ms(10));
            assert!(world.now - healed < ms(60_000));
        }
        probations.push(world.now - healed);
        world.detector.set_broker_state(id(8), BrokerState::Serving);
        world.verdicts.clear();
        expect_calm(&mut world, ms(2000));
    }
    assert!(probations[0] < ms(2000) && probations[3] > ms(4000) && probations.is_sorted(), "{probations:?}");
}

#[test]
fn a_broker_is_not_vouched_for_while_its_disk_hangs() {
    let mut world = Graded::world(NINE, Settings::default(), 0);
    world.detector.brokers[8].disk_hung = Some((world.now, ms(20_000)));
    world.time_to_condemn(&[8]).expect("no verdict");
    for _ in 0..100 {
        world.run(ms(100));
        assert!(!world.detector.vouches_for(world.now, 8));
    }
    world.run(ms(10_000));
    assert!(world.detector.vouches_for(world.now, 8));
}

#[test]
fn after_a_blackout_those_a_moment_late_are_spared_and_the_absent_are_fenced() {
    for mut world in worlds(NINE, 10) {
        world.kill(&NINE.all());
        world.run(ms(3000));
        for broker in 0..8 {
            world.detector.replace(world.now, broker);
            world.start(broker);
            let gap = world.up_to(ms(150));
            world.run(gap);
        }
        (0..8).for_each(|broker| world.detector.register(broker));
        expect_fence(&mut world, &[8], 0..2000);
    }
}

#[test]
fn nobody_is_fenced_for_not_registering_while_there_was_no_controller() {
    for mut world in worlds(NINE, 5) {
        world.detector.holds_elections = false;
        world.detector.controller = 8;
        for broker in NINE.all() {
            world.detector.replace(world.now, broker);
            world.start(broker);
        }
        world.run(ms(5000));
        world.detector.controller = 1;
        expect_calm(&mut world, ms(1000));
        (0..9).for_each(|broker| world.detector.register(broker));
        expect_calm(&mut world, ms(5000));
    }
}

#[test]
fn a_successor_that_never_registers_does_not_keep_its_predecessor_alive() {
    for mut world in worlds(NINE, 5) {
        world.detector.replace(world.now, 8);
        world.start(8);
        expect_fence(&mut world, &[8], 1000..3000);
    }
}

#[test]
fn a_laggard_hears_of_a_newer_index_by_gossip_and_of_a_fence_at_once() {
    let crowd = Layout::of(300, 3);
    let mut world = Graded::world(crowd, Settings::default(), 0);
    world.detector.brokers[200].follows_log = false;
    world.detector.image.index += 1;
    world.run(ms(3000));
    assert_eq!(world.detector.brokers[200].newest_index_heard, world.detector.image.index);

    world.kill(&[100]);
    world.run(ms(20));
    assert_eq!(world.detector.brokers[200].newest_index_heard, world.detector.image.index);
    assert!(world.detector.lost.contains(&(200, 100)));
}

#[test]
fn an_idle_broker_wakes_a_few_times_a_second_and_the_monitors_cost_the_same_at_any_size() {
    for brokers in [9, 300, 1000] {
        let mut world = Graded::world(Layout::of(brokers, 3), Settings::default(), 0);
        world.wake_ups = 0;
        world.run(ms(10_000));
        let each_second = world.wake_ups / 10;
        println!("{brokers} brokers: {each_second} wake-ups a second");
        assert!(each_second < 4000 + 5 * brokers as u64);
    }
}

#[test]
fn mangled_messages_cause_no_panic() {
    for mut world in worlds(NINE, 10) {
        world.detector.mangler = Some(SmallRng::from_rng(&mut world.rng));
        world.cut_power(&NINE.rack(1));
        world.run(ms(20_000));
    }
}

#[test]
fn one_seed_gives_one_trace() {
    let trace = || {
        let mut world = Graded::world(NINE, Settings::default(), 7);
        world.weather = Weather::LOSSY;
        world.cut_power(&NINE.rack(0));
        world.run(ms(10_000));
        (world.wake_ups, world.verdicts, world.detector.lost)
    };
    assert_eq!(trace(), trace());
}
