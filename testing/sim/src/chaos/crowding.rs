//! Runs on disks that are mostly used. First brokers fail, are drained and get reassignments, while clients write
//! so little that they alone could fill no disk. Then clients do fill the disks, and an operator keeps less.

use shoal_base::BrokerId;
use shoal_metadata::ReassignmentRole;
use shoal_storage::Limits;
use tracing::info;

use super::mishaps::Mishap;
use super::nemesis::Nemesis;
use crate::check::TIME_TO_REPAIR;
use crate::{Dice, NewTopic, Setup, Sim, Task, TopicPartition, ms, secs};

const TOPIC: &str = "bulk";
/// What each broker stores at first, on average. It is much more than its WAL and its reserve take.
const STORED_BYTES: u64 = 3 << 20;
/// Enough for those two at their largest, and for all that the light producers write.
const LEAST_ROOM: u64 = 384 << 10;
/// A batch of eight records of up to this size has about this size itself.
const BATCH_BYTES: u64 = 16 << 10;
/// Bytes a second, at which a rebuild fills a disk before the controller hears of it.
const FAST: u64 = 50_000_000;
/// And at which one lasts for many seconds.
const SLOW: u64 = 20_000;

pub fn adapt(setup: Setup) -> Setup {
    Setup { brokers: setup.brokers.clamp(4, 6), storage: Limits::tiny(), floating: None, ..setup }
}

pub async fn story(sim: Sim) {
    info!("{:?}", sim.world().setup);
    let dice = &mut sim.dice();
    sim.heal();
    sim.settle().await;
    let (partitions, copies) = stock_up(&sim, dice).await;
    let room = dice.scale(LEAST_ROOM, STORED_BYTES);
    sim.brokers().into_iter().for_each(|broker| sim.leave_room(broker, dice.between(LEAST_ROOM, room)));

    let light = produce(&sim, &partitions, 16, 1);
    sim.expect_room_during(repair(&sim, dice, copies)).await;
    light.into_iter().for_each(|task| sim.cancel(task));
    if dice.chance(0.7) {
        fill_up_and_keep_less(&sim, dice, &partitions).await;
    }
    sim.grow_disks();
    sim.audit().await;
}

/// Returns the partitions, which differ in size, and how many copies they have.
async fn stock_up(sim: &Sim, dice: &mut Dice) -> (Vec<TopicPartition>, i16) {
    let (brokers, copies) = (sim.brokers().len() as u64, dice.pick(&[2, 3, 3]));
    let segment_bytes = dice.pick(&[64 << 10, 256 << 10, 1 << 30]);
    let config = vec![
        ("segment.bytes", segment_bytes.to_string()),
        ("retention.ms", "-1".to_owned()),
        ("min.insync.replicas", dice.pick(&[2, 2, copies]).to_string()),
    ];
    let count = dice.between(brokers, 3 * brokers);
    let topic = NewTopic { name: TOPIC.to_owned(), partitions: count as i32, copies, config };
    let partitions = sim.create_topic(&topic).await;
    let mean_batches = STORED_BYTES * brokers / copies as u64 / count / BATCH_BYTES;
    for partition in &partitions {
        let mut producer = sim.producer(partition).await;
        producer.record_bytes = BATCH_BYTES;
        for _ in 0..dice.between(mean_batches / 2, mean_batches * 3 / 2) {
            producer.enqueue(8).await;
        }
        producer.flush().await;
    }
    let settings = [
        ("rebuild.after.ms", dice.scale(500, 3000).to_string()),
        ("rebuild.bytes.per.second", dice.pick(&[SLOW, SLOW, 1_000_000, FAST]).to_string()),
    ];
    // Those writes may have set off moves, which would take minutes at the slow rate.
    sim.settle().await;
    sim.configure_cluster(&settings).await;
    sim.sleep(secs(3)).await;
    (partitions, copies)
}

/// Batches of so many records go to each partition, until the tasks are cancelled. Small ones go twice a second.
fn produce(sim: &Sim, partitions: &[TopicPartition], record_bytes: u64, records: u32) -> Vec<Task> {
    let pause = if records == 1 { ms(500) } else { ms(20) };
    let write_to = |partition: TopicPartition| {
        sim.spawn(async move |sim| {
            let mut producer = sim.producer(&partition).await;
            producer.record_bytes = record_bytes;
            loop {
                producer.enqueue(records).await;
                producer.work_for(pause).await;
            }
        })
    };
    partitions.iter().cloned().map(write_to).collect()
}

/// One broker is away for long enough to be rebuilt, and others meet whatever leaves their disks alone.
async fn repair(sim: &Sim, dice: &mut Dice, copies: i16) {
    let spares_disks = |mishap: &Mishap| {
        let kinds = ["crash", "SIGTERM", "power cut, ", "pause", "cut, ", "reassignment", "drain of"];
        kinds.iter().any(|kind| mishap.name.contains(kind))
    };
    let (absent, away_for) = (sim.any_broker(), dice.span(secs(4), secs(16)));
    if dice.chance(0.7) {
        upset_a_rebuild(sim, dice, absent).await;
    } else {
        sim.cut_power(absent);
        sim.sleep(away_for).await;
    }
    if dice.chance(0.7) {
        sim.start(absent);
    }
    Nemesis::draw_among(sim, copies, spares_disks).rage().await;
    sim.heal();
    sim.sleep(secs(5)).await;
    sim.configure_cluster(&[("rebuild.bytes.per.second", FAST.to_string())]).await;
    sim.settle().await;
}

/// Just as a broker is chosen for a new copy, it loses most of its room or its power, or is drained for a
/// moment, or the absent one returns.
async fn upset_a_rebuild(sim: &Sim, dice: &mut Dice, absent: BrokerId) {
    sim.configure_cluster(&[("rebuild.bytes.per.second", SLOW.to_string())]).await;
    sim.cut_power(absent);
    let Some(arrival) = sim.timeout(secs(16), first_arrival(sim)).await else { return };
    match dice.between(0, 4) {
        0 | 1 => {
            sim.leave_room(arrival, LEAST_ROOM);
            sim.configure_cluster(&[("rebuild.bytes.per.second", FAST.to_string())]).await;
        }
        2 => sim.cut_power(arrival),
        3 => {
            _ = sim.drain_at(arrival, arrival).await;
            sim.sleep(secs(2)).await;
            _ = sim
                .ask_as_shoal(arrival, &format!(r#""ask":"drain","broker":{arrival},"cancel":true"#))
                .await;
        }
        _ => sim.start(absent),
    }
    sim.sleep(secs(8)).await;
}

async fn first_arrival(sim: &Sim) -> BrokerId {
    loop {
        let image = sim.image();
        let mut replicas = image.partitions().flat_map(|(_, partition)| partition.replicas.iter());
        if let Some(replica) = replicas.find(|it| it.reassignment_role == ReassignmentRole::Arriving) {
            return replica.broker;
        }
        sim.sleep(ms(5)).await;
    }
}

async fn fill_up_and_keep_less(sim: &Sim, dice: &mut Dice, partitions: &[TopicPartition]) {
    let heavy = produce(sim, partitions, BATCH_BYTES, 8);
    let acknowledged = || partitions.iter().map(|it| sim.world().checks.ledger.end(it)).sum::<i64>();
    let mut before = -1;
    while std::mem::replace(&mut before, acknowledged()) < before {
        sim.sleep(secs(3)).await;
    }
    sim.world().tally.add("fault: producers fill the disks", 1);
    let restarts = dice.pick(&[0, 0, 1, 2, usize::MAX]);
    for broker in dice.several(restarts, sim.brokers()) {
        sim.crash(broker);
        sim.start(broker);
    }
    for partition in partitions {
        sim.expect_readable(partition).await;
    }
    heavy.into_iter().for_each(|task| sim.cancel(task));

    if partitions.iter().any(|partition| sim.lacks_room_to_vouch(partition)) {
        sim.world().tally.add("check: a restarted replica has no room for its leader's last records", 1);
    }
    sim.configure_topic(TOPIC, &[("retention.ms", "1000".to_owned())]).await;
    for partition in partitions {
        let write = async { sim.producer(partition).await.write().await };
        sim.within(TIME_TO_REPAIR, &format!("a shorter retention makes room in {partition}"), write).await;
    }
}
