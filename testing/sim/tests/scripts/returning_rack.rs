//! The controller's rack is dark for 25 s under load, on a network that is always a little congested, and returns.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use shoal_base::BrokerId;
use shoal_metadata::{Image, ReplicaState};
use shoal_sim::{BadLink, NewTopic, Setup, Sim, Task, ms, script, secs};
use shoal_storage::Limits;

const DARK_FOR: Duration = secs(25);
const WATCHED_FOR: Duration = secs(15);
const ROUND_TRIP: Duration = ms(50);

#[derive(Clone, Copy, Debug)]
struct Plan {
    seed: u64,
    brokers: usize,
    logs_of_a_broker: usize,
    /// What each log is written in a second.
    bytes_a_second: u64,
    between_writes: Duration,
    uplink_mb: u32,
    /// Of the logarithm of each machine's own delay, which is drawn anew four times a second. With 1.1 the p99 is about 500 ms.
    spread: f64,
}

/// When each write was sent, and how long it waited.
type Waits = Rc<RefCell<Vec<(Duration, Duration)>>>;

async fn keep_writing(sim: &Sim, plan: Plan, waits: &Waits) -> Vec<Task> {
    let (mut tasks, mut producers) = (Vec::new(), Vec::new());
    let partitions = plan.brokers * plan.logs_of_a_broker / 3;
    let topic = NewTopic { name: "t".into(), partitions: partitions as i32, copies: 3, config: Vec::new() };
    for partition in sim.create_topic(&topic).await.iter().filter(|_| plan.bytes_a_second > 0) {
        producers.push(sim.producer(partition).await);
    }
    let bytes = plan.bytes_a_second * plan.between_writes.as_millis() as u64 / 1000;
    for mut producer in producers {
        (producer.least_record_bytes, producer.record_bytes, producer.request_timeout) = (bytes, bytes + 1, secs(3));
        let waits = Rc::clone(waits);
        tasks.push(sim.spawn(async move |sim| {
            let mut due = sim.now() + sim.roll(|dice| dice.up_to(plan.between_writes));
            loop {
                sim.sleep(due.saturating_sub(sim.now())).await;
                let sent = sim.now();
                producer.write().await;
                waits.borrow_mut().push((sent, sim.now() - sent));
                due += plan.between_writes;
            }
        }));
    }
    tasks
}

fn percentile(mut times: Vec<Duration>, percent: usize) -> Duration {
    times.sort_unstable();
    times.get(times.len().saturating_sub(1) * percent / 100).copied().unwrap_or_default()
}

fn is_whole_on(image: &Image, broker: BrokerId) -> bool {
    let mut replicas = image.partitions().filter_map(|(_, it)| it.replica(broker));
    replicas.all(|it| it.replica_state == ReplicaState::Trusted)
}

const COUNTED: [&str; 6] = [
    "control: inputs of a controller",
    "control: messages",
    "network: frames on links",
    "network: connections between brokers",
    "storage: jobs of transfers",
    "storage: cold reads",
];

fn play(plan: Plan) {
    let setup = Setup {
        seed: plan.seed,
        trips_to_connect: 3,
        input_cost: ms(1) / 20,
        storage: Limits::default(),
        deciders: &[2],
        costly_requests: 0.0,
        ..Setup::of(plan.brokers)
    };
    script(setup, async move |sim| {
        let waits = Waits::default();
        let mut tasks = keep_writing(sim, plan, &waits).await;
        let link = BadLink { bytes_per_second: Some(plan.uplink_mb * 1_000_000), queue: Some(ms(500)), ..BadLink::default() };
        sim.brokers().into_iter().for_each(|broker| sim.set_uplink(broker, link));
        sim.set_round_trip(ROUND_TRIP);
        sim.sleep(secs(3)).await;
        tasks.push(sim.spawn(async move |sim| sim.wander(ROUND_TRIP, plan.spread).await));
        let calm = sim.now();
        sim.sleep(secs(5)).await;
        let rack = sim.rack_of(sim.controller().unwrap());
        rack.iter().for_each(|&broker| sim.cut_power(broker));
        sim.sleep(DARK_FOR).await;

        let (back, index, before) = (sim.now(), sim.image().index, COUNTED.map(|it| sim.tally_of(it)));
        let term = sim.image().events().count();
        shoal_base::marks::take_reached();
        rack.iter().for_each(|&broker| sim.start(broker));
        let (mut registered, mut whole) = (vec![secs(99); rack.len()], vec![secs(99); rack.len()]);
        let (mut seen, mut counts) = (0, None);
        while sim.now() - back < WATCHED_FOR {
            sim.sleep(ms(20)).await;
            let image = sim.image();
            for (at, &broker) in rack.iter().enumerate() {
                if sim.image_of(broker).is_some_and(|it| it.index > 0) {
                    registered[at] = registered[at].min(sim.now() - back);
                }
                if image.index != seen && whole[at] == secs(99) && image.is_live(broker) && is_whole_on(&image, broker) {
                    whole[at] = sim.now() - back;
                }
            }
            seen = image.index;
            if counts.is_none() && !whole.contains(&secs(99)) {
                counts = Some((image.index - index, COUNTED.map(|it| sim.tally_of(it))));
                for (mark, count) in shoal_base::marks::take_reached().into_iter().filter(|it| it.0.starts_with("T ")) {
                    eprint!("{mark}={count}; ");
                }
                if plan.bytes_a_second == 0 { break; }
            }
        }
        let waits_in = |from: Duration, to: Duration| {
            let waits = Vec::from_iter(waits.borrow().iter().filter(|it| (from..to).contains(&it.0)).map(|it| it.1));
            [50, 99].map(|it| percentile(waits.clone(), it).as_millis())
        };
        let (commits, after) = counts.unwrap_or_default();
        let all = |it: &Vec<Duration>| [50, 90, 100].map(|p| percentile(it.clone(), p).as_millis());
        eprintln!(
            "\nFIGURES seed {} registered {:?} whole {:?} commits {commits} events {} counts {:?} | calm {:?} dark {:?} first6 {:?} return {:?}",
            plan.seed, all(&registered), all(&whole), sim.image().events().count() - term,
            Vec::from_iter(after.iter().zip(before).map(|(a, b)| a.saturating_sub(b))),
            waits_in(calm, calm + secs(4)), waits_in(back - secs(15), back), waits_in(back, back + secs(6)), waits_in(back, back + WATCHED_FOR),
        );
        if std::env::var("EVENTS").is_ok() { sim.image().events().for_each(|it| eprintln!("{it:?}")); }
        std::process::exit(0);
        tasks.into_iter().for_each(|task| sim.cancel(task));
    });
}

#[test]
fn scratch() {
    fn get<T: std::str::FromStr>(name: &str, usual: T) -> T {
        std::env::var(name).ok().and_then(|it| it.parse().ok()).unwrap_or(usual)
    }
    play(Plan {
        seed: get("SEED", 0),
        brokers: get("BROKERS", 12),
        logs_of_a_broker: get("LOGS", 160),
        bytes_a_second: get("BYTES", 12_000),
        between_writes: ms(get("PAUSE", 500)),
        uplink_mb: get("UPLINK", 100),
        spread: get("SPREAD", 1.1),
    });
}
