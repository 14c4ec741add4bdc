//! The controller's rack is dark for 25 s under load, on a network that is always a little congested, and returns.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use shoal_base::BrokerId;
use shoal_metadata::{Image, ReplicaState};
use shoal_sim::{BadLink, NewTopic, Setup, Sim, Task, ms, script, secs};
use shoal_storage::Limits;

const DARK_FOR: Duration = secs(8);
const WATCHED_FOR: Duration = secs(25);

#[derive(Clone, Copy, Debug)]
struct Plan {
    seed: u64,
    brokers: usize,
    logs_of_a_broker: usize,
    /// What each log is written in a second.
    bytes_a_second: u64,
    between_writes: Duration,
    uplink_mb: u32,
    round_trip: Duration,
    /// Of the logarithm of each machine's own delay, which is drawn anew four times a second. With 1.1 the p99 is about 500 ms.
    spread: f64,
}

/// When each write was sent, and how long it waited.
type Waits = Rc<RefCell<Vec<(Duration, Duration)>>>;

async fn keep_writing(sim: &Sim, plan: Plan, waits: &Waits, extra: &Rc<std::cell::Cell<u64>>) -> Vec<Task> {
    let (mut tasks, mut producers) = (Vec::new(), Vec::new());
    let partitions = plan.brokers * plan.logs_of_a_broker / 3;
    let topic = NewTopic { name: "t".into(), partitions: partitions as i32, copies: 3, config: Vec::new() };
    for partition in sim.create_topic(&topic).await.iter().filter(|_| plan.bytes_a_second > 0) {
        producers.push(sim.producer(partition).await);
    }
    let bytes = plan.bytes_a_second * plan.between_writes.as_millis() as u64 / 1000;
    for mut producer in producers {
        (producer.least_record_bytes, producer.record_bytes, producer.request_timeout) = (bytes, bytes + 1, secs(3));
        let (waits, extra) = (Rc::clone(waits), Rc::clone(extra));
        tasks.push(sim.spawn(async move |sim| {
            let mut due = sim.now() + sim.roll(|dice| dice.up_to(plan.between_writes));
            loop {
                sim.sleep(due.saturating_sub(sim.now())).await;
                let sent = sim.now();
                (producer.least_record_bytes, producer.record_bytes) = (bytes * extra.get(), bytes * extra.get() + 1);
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
        let extra = Rc::new(std::cell::Cell::new(1));
        let mut tasks = keep_writing(sim, plan, &waits, &extra).await;
        let link = BadLink { bytes_per_second: Some(plan.uplink_mb * 1_000_000), queue: Some(ms(500)), ..BadLink::default() };
        sim.brokers().into_iter().for_each(|broker| sim.set_uplink(broker, link));
        sim.set_round_trip(plan.round_trip);
        sim.sleep(secs(2)).await;
        tasks.push(sim.spawn(async move |sim| sim.wander(plan.round_trip, plan.spread).await));
        let calm = sim.now();
        sim.sleep(secs(3)).await;
        let rack = sim.rack_of(sim.controller().unwrap());
        rack.iter().for_each(|&broker| sim.cut_power(broker));
        sim.sleep(secs(2)).await;
        extra.set(7);
        sim.sleep(secs(3)).await;
        extra.set(1);
        sim.sleep(secs(4)).await;

        let (back, index, before) = (sim.now(), sim.image().index, COUNTED.map(|it| sim.tally_of(it)));
        let term = sim.image().events().count();
        shoal_base::marks::take_reached();
        rack.iter().for_each(|&broker| sim.start(broker));
        let (mut registered, mut whole) = (vec![secs(99); rack.len()], vec![secs(99); rack.len()]);
        let (mut seen, mut counts) = (0, None);
        let mut steps = std::collections::BTreeMap::<&str, Vec<u128>>::new();
        while sim.now() - back < WATCHED_FOR && (counts.is_none() || sim.now() - back < secs(7)) {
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
            for (mark, count) in shoal_base::marks::take_reached().into_iter().filter(|it| it.0.starts_with("T ") && counts.is_none()) {
                steps.entry(mark).or_default().extend((0..count).map(|_| (sim.now() - back).as_millis()));
            }
            if counts.is_none() && !whole.contains(&secs(99)) {
                counts = Some((image.index - index, COUNTED.map(|it| sim.tally_of(it))));
                if plan.bytes_a_second == 0 { break; }
            }
        }
        eprint!("\nT ");
        for (mark, at) in steps {
            let n = at.len();
            if mark.as_bytes()[2].is_ascii_digit() { eprint!("{}={n}@{}/{}/{}; ", &mark[2..], at[n / 10], at[n / 2], at[n - 1]); } else { eprint!("{}={n}; ", &mark[2..]); }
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
            waits_in(calm, calm + secs(2)), waits_in(back - secs(3), back), waits_in(back, back + secs(6)), waits_in(back, back + WATCHED_FOR),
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
        brokers: get("BROKERS", 9),
        logs_of_a_broker: get("LOGS", 120),
        bytes_a_second: get("BYTES", 12_000),
        between_writes: ms(get("PAUSE", 500)),
        uplink_mb: get("UPLINK", 30),
        round_trip: ms(get("RTT", 50)),
        spread: get("SPREAD", 1.1),
    });
}
