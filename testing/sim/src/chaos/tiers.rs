//! Tiered topics in a storm. The object store's troubles come and go beside the storm's faults, and are not among them.

use bytes::Bytes;
use shoal_base::{Offset, Version};
use uuid::Uuid;

use crate::check::TIME_TO_REPAIR;
use crate::{Dice, Sim, StoreWeather, Task, TopicPartition, ms, secs};

/// Local copies go within the time of a storm.
fn draw_config(dice: &mut Dice) -> Vec<(&'static str, String)> {
    let mut config = vec![("remote.storage.enable", "true".to_owned())];
    config.push(("remote.log.delete.on.disable", "false".to_owned()));
    config.extend(dice.chance(0.8).then(|| ("local.retention.ms", (dice.scale(1, 3000) - 1).to_string())));
    config.extend(dice.chance(0.4).then(|| ("local.retention.bytes", (dice.scale(1, 8000) - 1).to_string())));
    config
}

/// For a topic that is created in a cluster that is well. It is empty unless that has an object store.
pub fn config_of_new_topic(sim: &Sim) -> Vec<(&'static str, String)> {
    let tiers = sim.image().tiers;
    if tiers.store.is_some() && tiers.troubles.is_empty() { draw_config(&mut sim.dice()) } else { Vec::new() }
}

/// At once or amid the storm, so that the topic may have been compacted, or have deleted records. It may be refused for long.
pub async fn enable(sim: &Sim, topic: &str) {
    let dice = &mut sim.dice();
    loop {
        sim.sleep(if dice.chance(0.6) { ms(20) } else { dice.up_to(secs(8)) }).await;
        let mut config = draw_config(dice);
        config.extend(dice.chance(0.7).then(|| ("cleanup.policy", "delete".to_owned())));
        if !sim.image().topic_named(topic).is_some_and(|it| it.config.tiering.is_enabled) {
            let changes = Vec::from_iter(config.into_iter().map(|(name, value)| (name, Some(value))));
            _ = sim.configure_at(sim.any_broker(), Some(topic), &changes).await;
        }
        sim.sleep(ms(200)).await;
    }
}

/// Goes on until the task is cancelled. Healing puts the objects back.
pub fn trouble(sim: &Sim) -> Option<Task> {
    let has_store = sim.world().setup.has_object_store;
    (has_store && sim.roll(|dice| dice.chance(0.8))).then(|| sim.spawn(harm_store))
}

async fn harm_store(sim: Sim) {
    let mut dice = sim.dice();
    let harms_objects = dice.chance(0.4);
    loop {
        let well = StoreWeather::default();
        let weather = match dice.between(0, 9) {
            0 => StoreWeather { failing: 1.0, ..well },
            1 | 2 => StoreWeather { failing: dice.pick(&[0.05, 0.2]), ..well },
            3 => StoreWeather { delay: dice.span(ms(100), secs(12)), ..well },
            4 => StoreWeather { garbling: 0.5, delay: dice.up_to(ms(500)), ..well },
            _ => well,
        };
        sim.set_store_weather(weather);
        // Before the cluster has chosen its store, it might choose that one.
        let misleads = dice.chance(0.1) && sim.image().tiers.store.is_some();
        sim.mislead(&Vec::from_iter(misleads.then(|| sim.any_broker())));
        if let Some(key) = dice.pick_any(sim.objects()).filter(|_| harms_objects) {
            let (kind, place) = (dice.between(0, 2), dice.seed() as usize);
            sim.harm_object(&key, |object| match kind {
                0 => None,
                1 => Some(object.slice(..place % object.len())),
                _ => Some(Bytes::from_iter(
                    (0..).zip(object).map(|(at, byte)| byte ^ u8::from(at == place % object.len())),
                )),
            });
        }
        if dice.chance(0.1) {
            sim.ask_to_claim_store().await;
        }
        sim.sleep(dice.up_to(secs(3))).await;
    }
}

/// A seed's last act. A tiered partition is searched by time and cut, and its topic is deleted. Its records must leave the store.
pub async fn wind_up(sim: &Sim) {
    if sim.objects().is_empty() || sim.world().checks.excuses.has_waived_all {
        return;
    }
    sim.heal();
    sim.settle().await;
    let (image, dice) = (sim.image(), &mut sim.dice());
    let with_tier = |it: TopicPartition| Some((image.tiers.get(sim.world().id_of(&it)?)?.offsets(), it));
    let tiers = sim.partitions().into_iter().filter_map(with_tier).filter(|(offsets, _)| !offsets.is_empty());
    let Some((offsets, partition)) = tiers.max_by_key(|(offsets, _)| offsets.end - offsets.start) else {
        return;
    };
    let uuid = image.topic_named(&partition.topic).expect("it has a tier").uuid;
    let id = sim.world().id_of(&partition).expect("it has a tier");
    let mut any_offset = || dice.between(offsets.start as u64, offsets.end as u64 - 1) as Offset;
    let leader = || sim.leader_of(&partition).unwrap_or(sim.any_broker());
    let await_erasure = |end| await_erasure(sim, uuid, partition.index, end);
    for _ in 0..3 {
        sim.look_up_time_of(leader(), &partition, any_offset()).await;
    }
    if image.version < Version::V12 {
        sim.delete_topic(&partition.topic).await;
        return sim.sleep(secs(5)).await;
    }
    let start = any_offset() + 1;
    sim.within(TIME_TO_REPAIR, "deleted records leave their objects", async {
        sim.configure_cluster(&[("erasure.deadline.ms", "6000".to_owned())]).await;
        while sim.delete_records(leader(), &partition, start).await.is_err() {
            sim.sleep(ms(100)).await;
        }
        await_erasure(start).await;
    })
    .await;
    if dice.chance(0.5) {
        sim.within(TIME_TO_REPAIR, "the store is moved", move_store(sim)).await;
        let start = sim.image().tiers.get(id).map_or(start, |it| it.start);
        sim.within(
            TIME_TO_REPAIR,
            "the new store has every record",
            sim.fetch_remote_batches_from(&partition, start),
        )
        .await;
    }
    sim.delete_topic(&partition.topic).await;
    sim.within(TIME_TO_REPAIR, "a deleted topic's objects go", await_erasure(Offset::MAX)).await;
}

/// The operator claims the store only if the status asks for that.
async fn await_erasure(sim: &Sim, topic: Uuid, index: i32, end: Offset) {
    let operator = sim.spawn(Sim::attend_store);
    while sim.stored_records_before(topic, index, end) > 0 {
        sim.sleep(secs(1)).await;
    }
    sim.cancel(operator);
    sim.world().tally.add("deletion: stores searched for deleted records", 1);
}

/// As the guide says, but while the cluster runs, so that the first copy may lack objects.
async fn move_store(sim: &Sim) {
    sim.copy_store_to_new_location();
    sim.expect_bad_objects();
    let mut dice = sim.dice();
    if let Some(key) = dice.pick_any(sim.objects()).filter(|_| dice.chance(0.7)) {
        sim.leave_out_of_copy(&key);
    }
    for broker in sim.brokers().into_iter().filter(|&it| sim.is_up(it)) {
        sim.point_at_new_store(broker);
        sim.crash(broker);
        sim.start(broker);
        sim.sleep(secs(2)).await;
        sim.settle().await;
    }
    if sim.claim_store().await.is_err() {
        sim.copy_old_store_again();
        sim.claim_store().await.expect("the new store has all that the old one has");
    }
}

/// After a disaster. The topic's objects are from several timelines, and must all go once the store is claimed.
pub async fn delete_after_disaster(sim: &Sim, name: &str) {
    let image = sim.image();
    let Some(topic) = image.topic_named(name).filter(|it| it.config.tiering.is_enabled) else { return };
    sim.delete_topic(name).await;
    for index in 0..topic.partitions.len() as i32 {
        let erasure = await_erasure(sim, topic.uuid, index, Offset::MAX);
        sim.within(TIME_TO_REPAIR, "a deleted topic's objects go", erasure).await;
    }
}
