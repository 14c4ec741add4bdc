//! Balancing by load. The figures in the journal come from
//! `cargo test -p shoal-controller load::figures -- --include-ignored --nocapture --test-threads 1`.

use std::mem;

use proptest::prelude::*;
use rand::RngExt;
use shoal_base::{BrokerId, HealthReport, PartitionId, Stall, TopicId, Work};
use shoal_controller::Controller;
use shoal_metadata::{Admin, NewPartitions, Partition};

use crate::traffic::Traffic;
use crate::world::{P, World, ids};

fn cluster(brokers: i32, racks: i32, topics: u32, partitions: u32) -> World {
    let mut world = World::new(brokers, racks);
    world.create(topics, partitions);
    world.run_to_rest();
    take_moves(&mut world);
    world
}

/// Leaders, and copies.
fn take_moves(world: &mut World) -> (usize, usize) {
    (mem::take(&mut world.leader_moves), mem::take(&mut world.copies_begun))
}

fn is_led_by(partition: &Partition, brokers: [i32; 2]) -> bool {
    partition.leader.is_some_and(|leader| brokers.contains(&leader.0))
}

/// Most of the load is in three topics, in the partitions that two brokers lead.
fn skewed(world: &World, seed: u64, total: f64, hot: [i32; 2]) -> Traffic {
    let mut traffic = Traffic::none(seed);
    traffic.add(world, total * 0.15, |_, _| true);
    traffic.add(world, total * 0.85, |id, partition| id.topic < TopicId(3) && is_led_by(partition, hot));
    traffic
}

fn nine_skewed() -> (World, Traffic) {
    let world = cluster(9, 3, 6, 72);
    let traffic = skewed(&world, 1, 45_000.0, [0, 1]);
    (world, traffic)
}

fn assert_still(world: &mut World, traffic: &mut Traffic, seconds: u64) {
    take_moves(world);
    traffic.run(world, seconds);
    assert_eq!(take_moves(world), (0, 0), "{:?}", Vec::from_iter(world.image.events().map(|it| &it.text)));
}

fn episodes(world: &World) -> usize {
    world.image.events().filter(|event| event.text.ends_with("load is being moved")).count()
}

fn elect_new_controller(world: &mut World) {
    world.controller = Controller::new(BrokerId(2), 2, world.now, world.age);
}

#[test]
fn leaders_move_first_and_events_say_why() {
    let (mut world, mut traffic) = nine_skewed();
    assert_still(&mut world, &mut traffic, 14);
    while world.leader_moves == 0 {
        traffic.run(&mut world, 1);
    }
    assert_eq!(world.copies_begun, 0);
    assert!(world.last_event().contains(" requests a second, and its share is "), "{}", world.last_event());
    assert!(traffic.run_until_even(&mut world, 60).is_some_and(|second| second < 10));
    assert!(traffic.held(&world).most < 1.2, "{:?}", traffic.held(&world));
    assert!(world.last_event().contains(" copies for their load; the busiest"), "{}", world.last_event());
}

#[test]
fn a_light_load_moves_nothing_however_skewed() {
    let mut world = cluster(9, 3, 6, 72);
    let mut traffic = skewed(&world, 1, 3_000.0, [0, 1]);
    assert_still(&mut world, &mut traffic, 120);
}

#[test]
fn an_even_load_moves_nothing_however_heavy() {
    let mut world = cluster(9, 3, 6, 72);
    let mut traffic = Traffic::none(1);
    traffic.add(&world, 2_000_000.0, |_, _| true);
    assert_still(&mut world, &mut traffic, 120);
}

/// The yardstick's `steady`, on nine brokers with twelve topics.
fn steady(world: &World, seed: u64) -> Traffic {
    let mut traffic = Traffic::none(seed);
    for (number, topic) in world.image.topics().enumerate() {
        let (rate, keys, zipf, bytes) = match number {
            0..9 => (4_333.0, 200_000, 0.9, 320.0),
            9..11 => (2_250.0, 20_000, 1.1, 1_880.0),
            _ => (1_500.0, 5_000, 1.2, 680.0),
        };
        traffic.add_keyed(topic, rate, keys, zipf);
        traffic.write_bytes.insert(topic.id, bytes);
    }
    traffic
}

#[test]
fn the_unevenness_that_popular_keys_bring_moves_nothing() {
    for seed in 0..10 {
        let mut world = cluster(9, 3, 12, 100);
        let mut traffic = steady(&world, seed);
        assert_still(&mut world, &mut traffic, 60);
    }
}

#[test]
fn bursts_move_nothing() {
    let (mut world, mut traffic) = nine_skewed();
    let burst = mem::take(&mut traffic.rates);
    traffic.add(&world, 45_000.0, |_, _| true);
    let calm = traffic.rates.clone();
    for _ in 0..20 {
        traffic.rates = burst.clone();
        assert_still(&mut world, &mut traffic, 12);
        traffic.rates = calm.clone();
        assert_still(&mut world, &mut traffic, 6);
    }
}

#[test]
fn a_hot_spot_that_keeps_moving_is_soon_chased_only_rarely() {
    let (mut world, mut traffic) = nine_skewed();
    let mut wander = |world: &mut World, turns| {
        for turn in 0..turns {
            traffic.rates = skewed(world, 1, 45_000.0, [turn % 9, (turn + 4) % 9]).rates;
            traffic.run(world, 25);
        }
    };
    wander(&mut world, 36);
    let earlier = episodes(&world);
    wander(&mut world, 36);
    assert!(episodes(&world) - earlier <= 3, "{} in 15 minutes", episodes(&world) - earlier);
    let spent_the_budget = world.image.events().any(|event| event.text.ends_with("so they pause"));
    assert!(!spent_the_budget, "a slow broker would now go unanswered");
}

#[test]
fn a_partition_that_is_more_than_a_share_stays_and_the_others_make_room() {
    let mut world = cluster(9, 3, 6, 18);
    let mut traffic = Traffic::none(1);
    traffic.add(&world, 45_000.0, |_, _| true);
    traffic.rates.insert(P, 40_000.0);
    let before = world.p().clone();
    traffic.run(&mut world, 120);
    assert_eq!(*world.p(), before);
    assert!(world.leaders().least <= 2, "{:?}", world.leaders());
    assert_still(&mut world, &mut traffic, 300);
}

#[test]
fn two_such_partitions_on_one_broker_are_parted() {
    let mut world = cluster(9, 3, 2, 18);
    let mut traffic = Traffic::none(1);
    let twin = PartitionId { index: 9, ..P };
    let are_together = |world: &World| world.image.partition(twin).unwrap().leader == world.p().leader;
    assert!(are_together(&world));
    (traffic.rates, traffic.noise) = ([(P, 40_000.0), (twin, 40_000.0)].into(), 0.0);
    traffic.run(&mut world, 60);
    assert!(!are_together(&world));
    assert_still(&mut world, &mut traffic, 120);
}

#[test]
fn the_replicas_that_a_person_assigned_stay_and_share_the_leading() {
    let mut world = cluster(6, 3, 0, 0);
    let lists = (0..24).map(|index| ids([0, 1 + index % 2 * 3, 2 + index / 2 % 2 * 3]));
    world.create_as("t", NewPartitions::Assigned(lists.clone().collect())).unwrap();
    let mut traffic = Traffic::none(1);
    traffic.add(&world, 45_000.0, |_, _| true);
    traffic.run(&mut world, 60);
    assert!(world.image.partitions().map(|(_, it)| Vec::from_iter(it.brokers())).eq(lists));
    assert!(traffic.led(&world).most < 1.2 * 6.0 / 5.0, "{:?}", traffic.led(&world));
    assert_still(&mut world, &mut traffic, 120);

    let mut moved =
        world.image.partitions().filter(|(_, it)| it.leader != Some(BrokerId(0))).map(|(id, _)| id);
    let (elected, reassigned) = (moved.next().unwrap(), moved.next().unwrap());
    drop(moved);
    let replicas = Some(world.image.partition(reassigned).unwrap().brokers().collect());
    world.admin(Admin::ElectPreferred(elected)).unwrap();
    world.admin(Admin::Reassign { partition: reassigned, replicas }).unwrap();
    world.run_to_rest();
    for id in [elected, reassigned] {
        assert_eq!(world.image.partition(id).unwrap().leader, Some(BrokerId(0)));
    }
}

#[test]
fn neither_a_new_controller_nor_a_quiet_night_nor_a_restart_undoes_it() {
    let (mut world, mut traffic) = nine_skewed();
    traffic.run(&mut world, 120);
    elect_new_controller(&mut world);
    assert_still(&mut world, &mut traffic, 60);

    let leaders =
        |world: &World| Vec::from_iter(world.image.partitions().map(|(_, partition)| partition.leader));
    let balanced = leaders(&world);
    world.fence([1, 4, 7]);
    take_moves(&mut world);
    assert_still(&mut world, &mut traffic, 120);
    world.restart([1, 4, 7]);
    traffic.run(&mut world, 60);
    assert_eq!((leaders(&world), world.copies_begun), (balanced, 0));

    Traffic::none(1).run(&mut world, 120);
    assert!(traffic.led(&world).most < 1.2 && traffic.held(&world).most < 1.2);
}

#[test]
fn a_broker_that_is_demoted_or_late_is_given_nothing() {
    let (mut world, mut traffic) = nine_skewed();
    let stall = Stall::of_job(Work::Wal, std::time::Duration::from_secs(5));
    for _ in 0..6 {
        world.wait(500);
        world.report_health(5, &HealthReport { stall, ..HealthReport::default() });
    }
    assert!(world.image.broker_state(BrokerId(5)).unwrap().is_demoted());
    traffic.stalled.insert(BrokerId(6));
    let theirs = |world: &World| {
        let roles = |(id, partition): (PartitionId, &Partition)| {
            let theirs = partition.brokers().filter(|broker| [5, 6].contains(&broker.0));
            Vec::from_iter(theirs.map(|broker| (id, broker, partition.leader == Some(broker))))
        };
        Vec::from_iter(world.image.partitions().flat_map(roles))
    };
    let before = theirs(&world);
    take_moves(&mut world);
    traffic.run(&mut world, 60);
    assert!(world.leader_moves > 0);
    for (id, broker, leads) in theirs(&world) {
        assert!(
            before.contains(&(id, broker, leads)) || before.contains(&(id, broker, true)),
            "{id} on {broker}"
        );
    }
}

#[test]
fn a_broker_that_is_late_because_of_its_load_is_relieved() {
    let (mut world, mut traffic) = nine_skewed();
    traffic.stalled.extend(ids([0, 1]));
    assert!(traffic.run_until_even(&mut world, 60).is_some());
}

#[test]
fn the_setting_stops_it_and_sends_leaders_back() {
    let (mut world, mut traffic) = nine_skewed();
    world.set("auto.load.rebalance.enable", "false");
    assert_still(&mut world, &mut traffic, 60);
    world.set("auto.load.rebalance.enable", "true");
    assert!(traffic.run_until_even(&mut world, 60).is_some());
    world.set("auto.load.rebalance.enable", "false");
    world.run_to_rest();
    assert!(world.image.partitions().all(|(_, partition)| partition.leader == partition.brokers().next()));
}

#[test]
fn of_equally_busy_replicas_the_small_ones_move() {
    let (mut world, mut traffic) = nine_skewed();
    let is_large = |id: PartitionId| id.topic == TopicId(0);
    traffic.stored_bytes =
        traffic.rates.keys().filter(|&&id| is_large(id)).map(|&id| (id, 10 << 30)).collect();
    let before = world.image.clone();
    traffic.run(&mut world, 60);
    let mut moved = [0, 0];
    for (id, partition) in world.image.partitions().filter(|(id, _)| traffic.rates[id] > 200.0) {
        moved[usize::from(is_large(id))] +=
            usize::from(!partition.brokers().eq(before.partition(id).unwrap().brokers()));
    }
    assert!(moved[0] > 10 && moved[1] * 5 < moved[0], "{moved:?}");
}

#[test]
fn a_disk_that_fills_up_is_relieved_and_one_with_room_is_not() {
    let mut world = cluster(6, 3, 1, 120);
    let mut traffic = Traffic::none(1);
    traffic.add(&world, 100.0, |_, _| true);
    let on_first = |world: &World| {
        Vec::from_iter(
            world.image.partitions().filter(|(_, it)| it.replica(BrokerId(0)).is_some()).map(|(id, _)| id),
        )
    };
    traffic.stored_bytes = on_first(&world).into_iter().map(|id| (id, 1 << 30)).collect();
    assert_still(&mut world, &mut traffic, 60);
    traffic.free_bytes.insert(BrokerId(0), 10 << 30);
    traffic.run(&mut world, 120);
    let large = on_first(&world).iter().filter(|id| traffic.stored_bytes.contains_key(id)).count();
    assert!((28..=40).contains(&large), "{large} of 60");
    assert_still(&mut world, &mut traffic, 120);
}

/// Adds three brokers, and returns when traffic was even.
fn grow(world: &mut World, traffic: &mut Traffic, brokers: i32) -> Option<u64> {
    traffic.run(world, 60);
    take_moves(world);
    (brokers..brokers + 3).for_each(|id| world.queue_start(id, format!("rack{}", id % 3)));
    traffic.run_until_even(world, 120)
}

fn with_busy_topic(world: &mut World, seed: u64, total: f64, partitions: u32) -> Traffic {
    let busy = world.image.next_topic_id();
    world.create(1, partitions);
    let mut traffic = Traffic::none(seed);
    traffic.add(world, total * 0.2, |_, _| true);
    traffic.add(world, total * 0.8, |id, _| id.topic == busy);
    traffic
}

#[test]
fn brokers_that_are_added_while_only_replicas_are_being_evened_out_get_their_leaders() {
    let mut world = cluster(9, 3, 4, 60);
    let mut traffic = with_busy_topic(&mut world, 9_931_026_935_090_089_615, 172_706.135_877, 36);
    assert!(grow(&mut world, &mut traffic, 9).is_some(), "{:?}", traffic.led(&world));
}

proptest! {
    // The goals are missed for one or two in a thousand of the coarsest loads, which `cargo xtask fresh` may draw.
    #![proptest_config(ProptestConfig::with_cases(32))]

    /// Every broker's share is at least two of the hot partitions. With fewer there may be no even layout.
    #[test]
    fn any_skew_is_evened_out_in_a_minute_and_then_all_is_still(
        seed: u64,
        brokers_a_rack in 2..5,
        racks in 3..5,
        partitions in 120..200_u32,
        total in 30_000.0..1_000_000.0,
    ) {
        let mut world = cluster(brokers_a_rack * racks, racks, 5, partitions);
        let mut traffic = skewed(&world, seed, total, [(seed % 2) as i32, 2 + (seed / 2 % 4) as i32]);
        let even_at = traffic.run_until_even(&mut world, 120);
        prop_assert!(even_at.is_some_and(|second| second <= 60), "{even_at:?}, {:?}", traffic.led(&world));
        prop_assert!(traffic.held(&world).most < 1.25, "{:?}", traffic.held(&world));
        prop_assert!(world.image.partitions().all(|(_, partition)| world.racks_of(partition) == 3));
        assert_still(&mut world, &mut traffic, 200);
    }

    #[test]
    fn added_brokers_get_their_share_of_the_traffic(
        seed: u64,
        brokers_a_rack in 1..4,
        a_broker in 1_500.0..50_000.0,
    ) {
        let brokers = 3 * brokers_a_rack;
        let mut world = cluster(brokers, 3, 4, 60);
        let mut traffic = with_busy_topic(&mut world, seed, a_broker * f64::from(brokers), 4 * brokers as u32);
        prop_assert!(grow(&mut world, &mut traffic, brokers).is_some(), "{:?}", traffic.led(&world));
        prop_assert!(traffic.led(&world).least > 0.8, "{:?}", traffic.led(&world));
        prop_assert!(world.copies().least * 10 > world.copies().most * 7, "{:?}", world.copies());
        assert_still(&mut world, &mut traffic, 200);
    }

    /// A few partitions may carry nearly everything, so that no layout is even.
    #[test]
    fn any_load_at_all_comes_to_rest(seed: u64, brokers in 2..12, racks in 1..5, tail in 0.5..2.0_f64) {
        let mut world = cluster(brokers, racks, 3, 20);
        let mut traffic = Traffic::none(seed);
        for (id, _) in world.image.partitions() {
            traffic.rates.insert(id, 500.0 / traffic.rng.random_range(0.01..1.0_f64).powf(tail));
        }
        let diversity = |world: &World| Vec::from_iter(world.image.partitions().map(|(_, it)| world.racks_of(it)));
        let (busiest, racks) = (traffic.led(&world).most, diversity(&world));
        traffic.run(&mut world, 300);
        prop_assert!(traffic.led(&world).most <= busiest.max(1.15) * 1.05);
        prop_assert_eq!(diversity(&world), racks);
        // Noise may take a broker that is just short of hot over the line at any time, unless an episode
        // has already done all that it could.
        let ending = world.image.events().rfind(|event| event.text.contains(" for their load"));
        if ending.is_some_and(|event| event.text.contains("the busiest broker")) {
            assert_still(&mut world, &mut traffic, 300);
        }
    }
}

mod figures {
    use super::*;

    /// Prints the median and the worst of each column over 20 seeds.
    fn tabulate(name: &str, run: impl Fn(u64) -> (World, Traffic, Option<u64>)) {
        let rows = Vec::from_iter((0..20).map(run).map(|(world, traffic, even_at)| {
            let (leaders, copies) = (world.leader_moves as f64, world.copies_begun as f64);
            [
                even_at.map_or(f64::INFINITY, |at| at as f64),
                traffic.led(&world).most,
                traffic.held(&world).most,
                leaders,
                copies,
            ]
        }));
        let columns = [0, 1, 2, 3, 4].map(|column| {
            let mut values = Vec::from_iter(rows.iter().map(|row| row[column]));
            values.sort_by(f64::total_cmp);
            format!("{:.2} ({:.2})", values[10], values[19])
        });
        println!(
            "{name}: seconds, most led, most held, leaders moved, copies moved: {}",
            columns.join(" | ")
        );
    }

    #[test]
    #[ignore = "asserts nothing"]
    fn time_against_moves() {
        let skews = [
            ("48 hot", 72, true),
            ("18 hot", 27, true),
            ("48, leaders only", 72, false),
            ("18, leaders only", 27, false),
        ];
        for (name, partitions, moves_copies) in skews {
            tabulate(name, |seed| {
                let mut world = cluster(9, 3, 6, partitions);
                world.set("auto.replica.rebalance.enable", &moves_copies.to_string());
                let mut traffic = skewed(&world, seed, 45_000.0, [0, 1]);
                let even_at = traffic.run_until_even(&mut world, 300);
                (world, traffic, even_at)
            });
        }
        tabulate("growth", |seed| {
            let mut world = cluster(3, 3, 4, 60);
            let mut traffic = with_busy_topic(&mut world, seed, 24_000.0, 12);
            let even_at = grow(&mut world, &mut traffic, 3);
            (world, traffic, even_at)
        });
        for (name, lasts, rests) in [("shifts", 120, 0), ("wanders", 25, 0), ("bursts", 6, 14)] {
            tabulate(name, |seed| {
                let (mut world, mut traffic, mut even_at) = (cluster(9, 3, 6, 72), Traffic::none(seed), None);
                for turn in 0..600 / (lasts + rests) as i32 {
                    traffic.rates = skewed(&world, seed, 45_000.0, [turn % 9, (turn + 4) % 9]).rates;
                    even_at = traffic.run_until_even(&mut world, lasts);
                    let mut calm = Traffic::none(seed);
                    calm.add(&world, 20_000.0, |_, _| true);
                    calm.run(&mut world, rests);
                }
                (world, traffic, even_at)
            });
        }
    }

    #[test]
    #[ignore = "asserts nothing"]
    fn how_often_chance_presses_a_broker() {
        let runs = (0..1000).map(|seed| {
            let mut world = cluster(9, 3, 12, 100);
            let mut traffic = steady(&world, seed);
            let busiest = traffic.led(&world).most;
            traffic.run(&mut world, 90);
            (busiest, episodes(&world))
        });
        let (mut busiest, episodes): (Vec<_>, Vec<_>) = runs.unzip();
        busiest.sort_by(f64::total_cmp);
        let episodes: usize = episodes.iter().sum();
        println!(
            "steady: busiest {:.2} ({:.2}), {episodes} episodes in 1,000 runs",
            busiest[500], busiest[999]
        );
    }

    #[test]
    #[ignore = "slow without optimisation"]
    fn cost_at_full_size() {
        for (brokers, topics) in [(300, 40), (1000, 200)] {
            let mut world = cluster(brokers, 3, topics, 1000);
            let (mut traffic, total) = (Traffic::none(1), 5_000.0 * f64::from(brokers));
            traffic.add(&world, total, |_, _| true);
            for (what, extra) in [("even", 0.0), ("a tenth are hot", total / 2.0)] {
                traffic.add(&world, extra, |id, it| {
                    id.topic.0 % 8 == 0 && it.leader.is_some_and(|it| it.0 % 10 == 0)
                });
                world.slowest = Default::default();
                let even_at = traffic.run_until_even(&mut world, 150);
                let (moves, led) = (take_moves(&mut world), traffic.led(&world));
                println!("{brokers} brokers, {what}: even at {even_at:?}, {led:.2?}, moved {moves:?}");
                println!(
                    "    a period's reports {:.1?}, slowest decision {:.1?}",
                    world.reading_reports, world.slowest
                );
            }
        }
    }
}
