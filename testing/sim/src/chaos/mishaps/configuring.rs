//! An operator changes settings, at any moment and through any broker.

use std::time::Duration;

use shoal_base::BrokerId;
use shoal_metadata::{Settings, TopicConfig, TopicDefault};

use super::Blow;
use crate::chaos::settings::{HARSH_AND_LENIENT, draw_changes};
use crate::{ms, secs};

impl Blow {
    pub(super) async fn configure_topic(&mut self) {
        let Some(partition) = self.dice.pick_any(self.sim.partitions()) else { return };
        let changes = draw_changes(&mut self.dice, TopicConfig::KEYS);
        if self.sim.configure_at(self.victim, Some(&partition.topic), &changes).await.is_ok() {
            self.count();
        }
    }

    pub(super) async fn configure_cluster(&mut self) {
        let changes = draw_changes(&mut self.dice, Settings::KEYS);
        if self.sim.configure_at(self.victim, None, &changes).await.is_ok() {
            self.count();
        }
    }

    /// A harsh config, or a harsh default that the topic inherits, is taken back just when some of a partition's replicas cannot hear of that.
    pub(super) async fn relent_unheard(&mut self) {
        let sim = &self.sim.clone();
        let Some(partition) = self.dice.pick_any(sim.partitions()) else { return };
        let (name, harsh, lenient) = self.dice.pick(HARSH_AND_LENIENT);
        let segment_ms = ("segment.ms", self.dice.scale(100, 1000).to_string());
        sim.configure_topic(&partition.topic, &[(name, harsh.to_owned()), segment_ms]).await;
        let (mut owner, mut key) = (Some(partition.topic.clone()), name);
        if let Some(default) = TopicDefault::ALL.iter().find(|it| it.config.name == name)
            && self.dice.chance(0.4)
        {
            (owner, key) = (None, default.name);
            _ = sim.configure_at(self.victim, None, &[(key, Some(harsh.to_owned()))]).await;
            _ = sim.configure_at(self.victim, Some(&partition.topic), &[(name, None)]).await;
        }
        sim.sleep(self.dice.span(ms(10), secs(2))).await;

        let replicas: Vec<BrokerId> = sim.state_of(&partition).iter().flat_map(|it| it.brokers()).collect();
        let count = self.dice.between(1, 3) as usize;
        let deaf = self.dice.several(count, replicas);
        let way = self.dice.between(0, 2);
        match way {
            0 => deaf.iter().for_each(|&broker| sim.pause(broker)),
            1 => deaf.iter().for_each(|&broker| sim.delay_metadata(broker, secs(4))),
            _ => sim.isolate(&deaf),
        }
        let at = self.dice.pick_any(sim.all_but(&deaf)).unwrap_or(self.victim);
        _ = sim.configure_at(at, owner.as_deref(), &[(key, Some(lenient.to_owned()))]).await;
        for &broker in deaf.iter().chain([&at]) {
            sim.spawn(async move |sim| _ = sim.status_at(broker).await);
            let topic = partition.topic.clone();
            sim.spawn(async move |sim| _ = sim.config_at(broker, &topic, name).await);
        }
        self.lasts += secs(2);
        self.hold().await;
        match way {
            0 => deaf.iter().for_each(|&broker| sim.resume(broker)),
            1 => deaf.iter().for_each(|&broker| sim.delay_metadata(broker, Duration::ZERO)),
            _ => sim.repair(&deaf, &sim.all_but(&deaf)),
        }
    }
}
