//! Balancing by load, while brokers fail under it.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;

use shoal_base::BrokerId;
use shoal_sim::{NewTopic, Setup, Sim, TopicPartition, ms, script, secs};

const HOT: BrokerId = BrokerId(4);

/// Six brokers, with a producer on each of the six partitions that one of them leads, and none on the others.
fn with_a_hot_broker(story: impl AsyncFnOnce(&Sim, &[TopicPartition]) + 'static) {
    let lowered = [
        ("controller: requests a second that press a broker", 4),
        ("metadata: time between usage reports", 5),
    ]
    .into();
    script(Setup { lowered, ..Setup::of(6) }, async |sim| {
        let topic = NewTopic { name: "t".into(), partitions: 36, copies: 3, config: Vec::new() };
        let mut busy = sim.create_topic(&topic).await;
        sim.settle().await;
        busy.retain(|partition| sim.leader_of(partition) == Some(HOT));
        assert_eq!(busy.len(), 6);
        let is_over = Rc::new(Cell::new(false));
        let producers = Vec::from_iter(busy.iter().cloned().map(|partition| {
            let is_over = Rc::clone(&is_over);
            sim.spawn(async move |sim| {
                let mut producer = sim.producer(&partition).await;
                while !is_over.get() {
                    producer.write().await;
                    sim.sleep(ms(100)).await;
                }
            })
        }));
        story(sim, &busy).await;
        is_over.set(true);
        sim.expect(secs(20), "every write is acknowledged", || {
            !producers.iter().any(|it| sim.is_running(it))
        })
        .await;
    });
}

fn most_led(sim: &Sim, busy: &[TopicPartition]) -> usize {
    let mut led = BTreeMap::<_, usize>::new();
    busy.iter().for_each(|partition| *led.entry(sim.leader_of(partition)).or_default() += 1);
    led.into_values().max().unwrap()
}

/// Waits until each broker leads one busy partition, and then sees that nothing more happens to them.
async fn expect_even_and_still(sim: &Sim, busy: &[TopicPartition]) {
    sim.sleep(secs(30)).await;
    assert_eq!(most_led(sim, busy), 1);
    let states = || Vec::from_iter(busy.iter().map(|partition| sim.state_of(partition)));
    let before = states();
    sim.sleep(secs(15)).await;
    assert_eq!(states(), before);
}

#[test]
fn leaders_that_were_moved_for_their_load_stay_under_a_new_controller() {
    with_a_hot_broker(async |sim, busy| {
        sim.expect(secs(60), "the load is even", || most_led(sim, busy) == 1).await;
        let controller = sim.controller().unwrap();
        sim.crash(controller);
        sim.expect(secs(15), "another is elected", || sim.controller().is_some()).await;
        sim.start(controller);
        expect_even_and_still(sim, busy).await;
    });
}

#[test]
fn a_rack_loses_power_while_a_busy_replica_is_on_its_way_there() {
    with_a_hot_broker(async |sim, busy| {
        let arrival = || {
            let mut replicas = busy.iter().flat_map(|partition| sim.state_of(partition).unwrap().replicas);
            replicas
                .find(|replica| replica.reassignment_role == shoal_metadata::ReassignmentRole::Arriving)
                .map(|it| it.broker)
        };
        sim.expect(secs(60), "a replica is moved for its load", || arrival().is_some()).await;
        let rack = sim.rack_of(arrival().unwrap());
        rack.iter().for_each(|&broker| sim.cut_power(broker));
        sim.sleep(secs(5)).await;
        rack.iter().for_each(|&broker| sim.start(broker));
        expect_even_and_still(sim, busy).await;
    });
}
