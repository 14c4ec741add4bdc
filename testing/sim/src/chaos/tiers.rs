//! Tiered topics in a storm. The object store's troubles come and go beside the storm's faults, and are not among them.

use bytes::Bytes;

use crate::{Dice, Sim, StoreWeather, Task, ms, secs};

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
        sim.sleep(dice.up_to(secs(3))).await;
    }
}
