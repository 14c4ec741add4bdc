//! A slow network costs time, and nothing else. Every connection here takes the five round trips of TLS.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use shoal_base::BrokerId;
use shoal_metadata::{BrokerState, EventKind, ReplicaState};
use shoal_sim::{BadLink, NewTopic, Setup, Sim, Task, TopicPartition, ms, script, secs};
use shoal_storage::Limits;

use crate::calm::{is_whole, pause};
use crate::cast::FAILOVER;
use crate::slow_brokers::{Load, leaders_moved};

/// A restarted broker needs three connections in a row, before it can begin to catch up.
const WHOLE_AGAIN: Duration = secs(60);

fn with_tls(brokers: usize, seed: u64) -> Setup {
    Setup {
        seed,
        trips_to_connect: 5,
        input_cost: ms(1) / 50,
        storage: Limits::default(),
        ..Setup::of(brokers)
    }
}

async fn keep_writing(sim: &Sim) -> (Vec<TopicPartition>, Vec<Task>) {
    let topic = NewTopic { name: "t".into(), partitions: 9, copies: 3, config: Vec::new() };
    let partitions = sim.create_topic(&topic).await;
    let mut writers = Vec::new();
    for partition in &partitions {
        let mut producer = sim.producer(partition).await;
        producer.request_timeout = secs(4);
        writers.push(sim.spawn(async move |sim| {
            loop {
                producer.write().await;
                sim.sleep(ms(200)).await;
            }
        }));
    }
    (partitions, writers)
}

fn is_well(sim: &Sim) -> bool {
    let image = sim.image();
    let is_serving = |it| {
        sim.image_of(it).is_some_and(|its| its.index > 0)
            && image.broker_state(it) == Some(BrokerState::Serving)
    };
    sim.brokers().into_iter().all(is_serving)
        && image
            .partitions()
            .all(|(_, it)| it.replicas.iter().all(|it| it.replica_state == ReplicaState::Trusted))
}

/// Only the ways between brokers are slow, and only after the cluster has been idle for long enough to close connections.
fn on_slow_networks(story: impl AsyncFn(&Sim, &[TopicPartition]) + Copy + 'static) {
    for (seed, (brokers, round_trip)) in
        (0..).zip([(3, 250), (9, 250), (3, 550), (9, 550), (3, 1000), (9, 1000), (12, 1000)])
    {
        script(with_tls(brokers, seed), async move |sim| {
            println!("{brokers} brokers, and {round_trip} ms");
            sim.sleep(secs(125)).await;
            let (partitions, writers) = keep_writing(sim).await;
            sim.sleep(secs(1)).await;
            sim.set_round_trip(ms(round_trip));
            sim.expect_throughout(secs(10), "every copy stays in sync", || is_whole(sim)).await;
            story(sim, &partitions).await;
            let began = sim.now();
            sim.expect(WHOLE_AGAIN, "the cluster is whole again", || is_well(sim)).await;
            println!("FIGURES whole after {:.1?}", sim.now() - began);
            writers.into_iter().for_each(|task| sim.cancel(task));
        });
    }
}

/// Each partition commits two more records in time, and meanwhile nobody is told to take over.
async fn expect_writes(sim: &Sim, partitions: &[TopicPartition], within: Duration) {
    let committed = |partition: &TopicPartition| partition_ends(sim, partition).max().unwrap_or(0);
    let (began, before) = (sim.now(), Vec::from_iter(partitions.iter().map(committed)));
    sim.expect(within, "every partition takes writes", || {
        let mut running = sim.brokers().into_iter().filter(|&it| sim.is_up(it));
        assert_eq!(running.find_map(|it| sim.waiting_at(it).filter(|it| it.contains("--take-over"))), None);
        partitions.iter().zip(&before).all(|(it, before)| {
            committed(it) > before + 1 && sim.leader_of(it).is_some_and(|leader| sim.is_up(leader))
        })
    })
    .await;
    println!("FIGURES writes after {:.1?}", sim.now() - began);
}

fn partition_ends(sim: &Sim, partition: &TopicPartition) -> impl Iterator<Item = i64> {
    sim.brokers().into_iter().filter_map(move |it| Some(sim.log_of(it, partition)?.committed))
}

#[test]
fn a_broker_that_is_told_to_stop_exits_within_5_s() {
    on_slow_networks(async |sim, partitions| {
        let leader = sim.leader_of(&partitions[0]).unwrap();
        sim.cut(&[leader], &sim.all_but(&[leader]));
        sim.terminate(leader);
        sim.expect(secs(5), "it exits", || !sim.is_up(leader)).await;
        sim.repair(&[leader], &sim.all_but(&[leader]));
        expect_writes(sim, partitions, FAILOVER).await;
        sim.start(leader);
    });
}

async fn lose_and_return(sim: &Sim, partitions: &[TopicPartition], lost: &[BrokerId]) {
    lost.iter().for_each(|&broker| sim.cut_power(broker));
    expect_writes(sim, partitions, FAILOVER).await;
    lost.iter().for_each(|&broker| sim.start(broker));
}

#[test]
fn the_controllers_rack_is_lost_and_returns() {
    on_slow_networks(async |sim, partitions| {
        lose_and_return(sim, partitions, &sim.rack_of(sim.controller().unwrap())).await
    });
}

#[test]
fn the_controllers_machine_is_lost_and_returns() {
    on_slow_networks(async |sim, partitions| {
        lose_and_return(sim, partitions, &[sim.controller().unwrap()]).await
    });
}

#[test]
fn another_machine_is_lost_and_returns() {
    on_slow_networks(async |sim, partitions| {
        let others = sim.all_but(&[sim.controller().unwrap()]);
        lose_and_return(sim, partitions, &others[others.len() - 1..]).await
    });
}

#[test]
fn a_restarted_broker_is_linked_again() {
    on_slow_networks(async |sim, partitions| {
        let broker = sim.all_but(&[sim.controller().unwrap()])[0];
        sim.crash(broker);
        sim.start(broker);
        expect_writes(sim, partitions, FAILOVER).await;
    });
}

#[test]
fn a_cut_of_five_seconds_between_all_brokers_is_mended() {
    on_slow_networks(async |sim, partitions| {
        let all = sim.brokers();
        sim.cut(&all, &all);
        sim.sleep(secs(5)).await;
        sim.repair(&all, &all);
        expect_writes(sim, partitions, FAILOVER).await;
    });
}

fn elections(sim: &Sim) -> usize {
    sim.image().events().filter(|event| event.kind == EventKind::Election).count()
}

/// The delay of each of so many links is drawn anew four times a second. Round trips have a median of 60 ms and a p99 of 900.
fn long_tail(sim: &Sim, links: usize, sharing_with: fn(&Sim, BrokerId) -> Vec<BrokerId>) -> Task {
    sim.spawn(async move |sim| {
        loop {
            sim.sleep(ms(250) / links as u32).await;
            // Twelve draws add up to a normal one.
            let normal =
                sim.roll(|dice| (0..12).map(|_| dice.between(0, 1000)).sum::<u64>()) as f64 / 1000.0 - 6.0;
            let delay = ms(22).mul_f64((1.41 * normal).exp()).min(ms(1100));
            sharing_with(&sim, sim.any_broker()).into_iter().for_each(|it| sim.set_distance(it, delay));
        }
    })
}

#[test]
fn a_long_tail_of_round_trips_causes_no_election_and_costs_no_copy() {
    for (seed, brokers) in (0..).zip([3, 6, 9, 9]) {
        script(with_tls(brokers, seed), async move |sim| {
            let (_, mut tasks) = keep_writing(sim).await;
            sim.set_round_trip(ms(60));
            sim.sleep(secs(15)).await;
            let epochs = || Vec::from_iter(sim.image().partitions().map(|(_, it)| it.epoch));
            let before = (elections(sim), epochs());
            tasks.push(long_tail(sim, brokers, |_, broker| vec![broker]));
            let is_calm = || is_whole(sim) && (elections(sim), epochs()) == before;
            sim.expect_throughout(secs(90), "nothing happens", is_calm).await;
            tasks.into_iter().for_each(|task| sim.cancel(task));
        });
    }
}

fn is_anyone_fenced(sim: &Sim) -> bool {
    sim.image().brokers().any(|it| !it.is_live())
}

/// The time from the loss of the controller's rack until its fence is committed, after 40 s of a long tail.
/// By then the controller's machine has a queue of that length, which drains after its death.
fn time_to_fence_a_rack(brokers: usize, seed: u64, queue: Duration) -> Duration {
    let took = Rc::new(Cell::new(Duration::ZERO));
    let result = took.clone();
    script(with_tls(brokers, seed), async move |sim| {
        sim.set_round_trip(ms(60));
        sim.sleep(secs(15)).await;
        let mut weather = Some(long_tail(sim, brokers, |_, broker| vec![broker]));
        sim.expect_throughout(secs(40), "nobody is fenced", || !is_anyone_fenced(sim)).await;
        let controller = sim.controller().unwrap();
        if !queue.is_zero() {
            weather.take().into_iter().for_each(|it| sim.cancel(it));
            sim.set_round_trip(ms(60));
            for tenths in 1..=10 {
                sim.set_distance(controller, queue * tenths / 10);
                sim.sleep(ms(300)).await;
            }
        }
        let (lost, began) = (sim.rack_of(controller), sim.now());
        lost.iter().for_each(|&broker| sim.cut_power(broker));
        sim.expect(FAILOVER, "the rack is fenced", || is_anyone_fenced(sim)).await;
        took.set(sim.now() - began);
        weather.into_iter().for_each(|it| sim.cancel(it));
        sim.set_round_trip(ms(60));
        lost.iter().for_each(|&broker| sim.start(broker));
    });
    result.get()
}

/// The longest spike of a single machine would explain 2.2 s of silence.
#[test]
fn a_rack_of_ten_machines_is_not_allowed_the_spikes_of_one() {
    let mut times = Vec::from_iter((0..7).map(|seed| time_to_fence_a_rack(30, seed, Duration::ZERO)));
    times.sort_unstable();
    assert!(times[3] < secs(2), "{times:?}");
}

#[test]
fn heartbeats_that_were_queued_before_a_racks_loss_do_not_put_off_the_election() {
    let mut times = Vec::from_iter((0..7).map(|seed| time_to_fence_a_rack(30, seed, ms(2000))));
    times.sort_unstable();
    println!("FIGURES {times:?}");
    assert!(times[5] < ms(1500), "{times:?}");
}

#[test]
fn a_rack_whose_uplink_has_ever_longer_spikes_is_not_fenced() {
    script(with_tls(30, 0), async |sim| {
        sim.set_round_trip(ms(60));
        sim.sleep(secs(15)).await;
        let rack = sim.rack_of(sim.controller().unwrap());
        // Single machines come first, and earn the racks their short wait.
        let single = rack.iter().map(|&it| (vec![it], 1100));
        let shared = [200, 280, 400, 600, 900, 1400].map(|delay| (rack.clone(), delay));
        for (brokers, delay) in single.chain(shared) {
            brokers.iter().for_each(|&it| sim.set_distance(it, ms(delay)));
            sim.expect_throughout(ms(delay), "nobody is fenced", || !is_anyone_fenced(sim)).await;
            sim.set_round_trip(ms(60));
            sim.expect_throughout(secs(2), "nobody is fenced", || !is_anyone_fenced(sim)).await;
        }
    });
}

#[test]
#[ignore = "a measurement"]
fn how_soon_a_rack_is_fenced_in_a_long_tail() {
    for brokers in [9, 30, 60, 150] {
        let mut times = Vec::from_iter(
            (0..11).map(|seed| time_to_fence_a_rack(brokers, seed, Duration::ZERO).as_millis()),
        );
        times.sort_unstable();
        println!("FIGURES {brokers} brokers: {times:?}");
    }
}

/// Whether a living broker is fenced in 90 s of a long tail, and the number of elections until then.
fn unrest(brokers: usize, seed: u64, is_by_rack: bool) -> (bool, usize) {
    let unrest = Rc::new(Cell::new((false, 0)));
    let result = unrest.clone();
    script(with_tls(brokers, seed), async move |sim| {
        sim.set_round_trip(ms(60));
        sim.sleep(secs(15)).await;
        let (before, until) = (elections(sim), sim.now() + secs(90));
        let weather = match is_by_rack {
            true => long_tail(sim, 3, Sim::rack_of),
            false => long_tail(sim, brokers, |_, broker| vec![broker]),
        };
        while sim.now() < until && !is_anyone_fenced(sim) {
            sim.sleep(ms(100)).await;
        }
        unrest.set((is_anyone_fenced(sim), elections(sim) - before));
        sim.cancel(weather);
    });
    result.get()
}

#[test]
#[ignore = "a measurement"]
fn how_often_a_long_tail_is_taken_for_a_loss() {
    for (brokers, is_by_rack) in [6, 9, 15, 60].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (fences, elections): (Vec<_>, Vec<_>) =
            (0..40).map(|seed| unrest(brokers, seed, is_by_rack)).unzip();
        let (fences, elections) = (fences.iter().filter(|it| **it).count(), elections.iter().sum::<usize>());
        println!("FIGURES {brokers} brokers, by rack {is_by_rack}: {fences} fences, {elections} elections");
    }
}

/// The backlog takes over twice as long as the stall, and fills the broker's link meanwhile.
#[test]
fn a_stall_at_seven_tenths_of_the_links_rate_moves_no_leader() {
    let respites = std::rc::Rc::new(std::cell::Cell::new(0));
    for (seed, stall) in (0..).zip([2000, 2000, 1400, 900].map(ms)) {
        let respites = respites.clone();
        script(with_tls(6, seed), async move |sim| {
            let load = Load::placed(sim).await;
            load.records.set(8);
            sim.sleep(secs(3)).await;
            let bytes_in = || sim.traffic_of(BrokerId(0)).bytes_in;
            let before = bytes_in();
            sim.sleep(secs(10)).await;
            let rate = 2 * (bytes_in() - before) / 10;
            let narrow = BadLink { bytes_per_second: Some(rate as u32 * 10 / 7), ..BadLink::default() };
            sim.brokers().into_iter().for_each(|broker| sim.set_uplink(broker, narrow));
            for victim in [BrokerId(5), sim.controller().unwrap()] {
                sim.sleep(secs(5)).await;
                pause(sim, victim, stall).await;
                sim.expect_throughout(secs(15), "no leader moves", || leaders_moved(sim) == 0).await;
            }
            respites.update(|it| {
                it + shoal_base::marks::times_reached("controller: slowness after a stall demotes nobody")
            });
            load.stop(sim);
        });
    }
    assert!(respites.get() > 0);
}
