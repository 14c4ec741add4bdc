//! A run of ordinary weather, in which the right thing to do is nothing.
//!
//! Machines pause, lose processor time to their neighbours, and differ in their disks and their distance, and the load
//! comes in bursts. The run fails at the first reaction: a leader moved, a copy out of sync, an election, or a point of
//! the budget spent.

use std::time::Duration;

use shoal_base::BrokerId;
use shoal_metadata::Image;
use shoal_storage::Limits;
use tracing::info;

use crate::dice::micros;
use crate::promise::broken;
use crate::{BadLink, Dice, Drive, NewTopic, Report, Setup, Sim, TopicPartition, Weather, ms, secs};

const LASTS: Duration = secs(40);

pub fn run(seed: u64, brokers: Option<usize>) -> Report {
    let dice = &mut Dice::new(seed);
    let setup = Setup {
        seed: dice.seed(),
        network_delay: dice.span(micros(100), ms(4)),
        disk_delay: dice.span(micros(200), ms(8)),
        storage: Limits::default(),
        ..Setup::of(brokers.unwrap_or(dice.pick(&[3, 3, 4, 6, 6, 9])))
    };
    Sim::run(setup, weather)
}

async fn weather(sim: Sim) {
    info!("{:?}", sim.world().setup);
    sim.heal();
    sim.settle().await;
    let partitions = 2 * sim.brokers().len() as i32;
    let topic = NewTopic { name: "calm".to_owned(), partitions, copies: 3, config: Vec::new() };
    let partitions = sim.create_topic(&topic).await;
    let mut tasks =
        Vec::from_iter(partitions.into_iter().map(|it| sim.spawn(async |sim| write(&sim, it).await)));
    // The voters are chosen, and the first election is told of, within this time.
    sim.sleep(secs(3)).await;
    let before = sim.image();

    sim.set_weather(Weather { straggling: 0.001, straggle: ms(30), ..Weather::default() });
    if sim.roll(|dice| dice.chance(0.3)) {
        let far = BadLink { delay: sim.roll(|dice| dice.up_to(ms(12))), ..BadLink::default() };
        sim.rack_of(sim.any_broker()).into_iter().for_each(|broker| sim.set_uplink(broker, far));
    }
    for broker in sim.brokers() {
        if sim.roll(|dice| dice.chance(0.2)) {
            sim.slow_disk(broker, Drive::Logs, sim.roll(|dice| dice.up_to(ms(8))));
        }
        tasks.push(sim.spawn(async move |sim| hiccup(&sim, broker).await));
    }
    let until = sim.now() + LASTS;
    while sim.now() < until {
        sim.sleep(ms(50)).await;
        if let Some(what) = reaction(&before, &sim.image()) {
            broken!(Progress, "a needless reaction: {what}");
        }
    }
    tasks.into_iter().for_each(|task| sim.cancel(task));
    sim.heal();
    sim.audit().await;
}

/// Writes steadily, but for a burst in one second of ten.
async fn write(sim: &Sim, partition: TopicPartition) {
    let mut producer = sim.producer(&partition).await;
    loop {
        producer.enqueue(if sim.now().as_secs() % 10 == 9 { 8 } else { 1 }).await;
        producer.flush().await;
        sim.sleep(sim.roll(|dice| dice.up_to(ms(50)))).await;
    }
}

/// Pauses for 10 to 400 ms about every 10 s. Some hosts also take a tenth to a third of the time, in short slices.
async fn hiccup(sim: &Sim, broker: BrokerId) {
    let stolen_percent = sim.roll(|dice| dice.chance(0.2).then(|| dice.between(10, 34) as u32));
    loop {
        let next = sim.now() + secs(2) + sim.roll(|dice| dice.up_to(secs(16)));
        while let Some(percent) = stolen_percent.filter(|_| sim.now() < next) {
            let slice = sim.roll(|dice| dice.span(ms(2), ms(24)));
            pause(sim, broker, slice).await;
            sim.sleep(slice * (100 - percent) / percent).await;
        }
        sim.sleep(next.saturating_sub(sim.now())).await;
        pause(sim, broker, sim.roll(|dice| dice.span(ms(10), ms(400)))).await;
    }
}

async fn pause(sim: &Sim, broker: BrokerId, time: Duration) {
    sim.pause(broker);
    sim.sleep(time).await;
    sim.resume(broker);
}

/// Every reaction but a change of an ISR is told of in an event.
fn reaction(before: &Image, now: &Image) -> Option<String> {
    let event = now.numbered_events().find(|&(number, _)| number > before.last_event());
    let mut changed = now.partitions().filter(|&(id, it)| before.partition(id) != Some(it));
    event
        .map(|(_, event)| event.text.clone())
        .or_else(|| changed.next().map(|(id, it)| format!("{id} is now {it:?}")))
}
