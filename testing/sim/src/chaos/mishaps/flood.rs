//! More producers than the brokers may remember, and more requests than one can answer.

use kafka_protocol::messages::ApiKey;
use shoal_base::mark;
use shoal_metadata::{ResourceKind, Topic};
use shoal_node::Tenant;

use super::Blow;
use crate::clients::{FLOODERS_GROUP, USER_WITHOUT_RIGHTS};
use crate::{Flood, Junk, NewTopic, ms, secs};

/// It may do anything with a topic and a group of its own.
const USER_WITH_RIGHTS: &str = "trudy";

impl Blow {
    /// Those who have no rights aim at a topic that the checks follow. One who has any is given a topic of its own.
    pub(super) async fn flood_of_requests(&mut self) {
        let (sim, dice) = (&self.sim.clone(), &mut self.dice);
        let user = |name: &str| Tenant::User(name.to_owned());
        let tenant = dice.pick(&[Tenant::Strangers, user(USER_WITHOUT_RIGHTS), user(USER_WITH_RIGHTS)]);
        let has_logins = sim.world().setup.has_logins;
        let tenant = if tenant == user(USER_WITHOUT_RIGHTS) && !has_logins { user("eve") } else { tenant };
        let has_rights = tenant != Tenant::Strangers && tenant != user(USER_WITHOUT_RIGHTS);
        let junk = self.draw_junk(has_rights, has_logins);

        let has_own_topic = has_rights && junk.iter().any(|junk| matches!(junk, Junk::Sample(..)));
        let topic = match has_own_topic {
            true => self.give_a_topic(has_logins).await.into(),
            false => self.dice.pick_any(sim.partitions()).map_or("none".into(), |it| it.topic),
        };
        let dice = &mut self.dice;
        let (connections, pipelined) = match dice.chance(0.1) {
            true => (dice.scale(500, 4000) as usize, dice.scale(1, 4) as usize),
            false => (dice.scale(1, 200) as usize, dice.scale(1, 20) as usize),
        };
        mark!("flood: comes on over 1,000 connections", if connections > 1000);
        let reconnecting = dice.pick(&[0.0, 0.0, 0.1, 1.0]);
        let flood = Flood { tenant, junk, topic, connections, pipelined, reconnecting };
        sim.slow_processor(self.victim, dice.scale(50, 200) as u32);
        self.count();
        sim.flood(self.victim, &flood, self.lasts.min(secs(3))).await;
        sim.slow_processor(self.victim, 1);
        if has_own_topic {
            sim.delete_topic(&flood.topic).await;
        }
    }

    fn draw_junk(&mut self, has_rights: bool, has_logins: bool) -> Vec<Junk> {
        let has_groups = self.sim.image().topic_named(Topic::OF_GROUPS).is_some();
        let samples = Junk::samples().filter(|junk| match junk {
            // It would create the topic of the groups, which makes a run several times slower.
            Junk::Sample(ApiKey::FindCoordinator, _) => !has_rights || has_groups,
            // Without logins these would succeed. Then they are the operator's, who tells the checks what it asks.
            Junk::Sample(
                ApiKey::CreateTopics
                | ApiKey::AlterConfigs
                | ApiKey::AlterClientQuotas
                | ApiKey::Envelope
                | ApiKey::UnregisterBroker,
                _,
            ) => !has_rights || has_logins,
            _ => true,
        });
        let (dice, samples) = (&mut self.dice, Vec::from_iter(samples));
        let kinds = dice.between(1, 3) as usize;
        let is_write = |junk: &&Junk| matches!(junk, Junk::Sample(ApiKey::Produce, _));
        match dice.between(0, 9) {
            0..4 => dice.several(kinds, Junk::HARMLESS.into()),
            4 if has_rights => samples.iter().filter(is_write).copied().collect(),
            4 => vec![Junk::Guess],
            5 => dice.several(kinds, samples),
            _ => samples.into_iter().chain(Junk::HARMLESS).chain([Junk::Guess]).collect(),
        }
    }

    /// No check follows its records.
    async fn give_a_topic(&mut self, has_logins: bool) -> String {
        let (sim, name) = (&self.sim, format!("flooded{}", self.dice.seed() % 1_000_000_000));
        let topic =
            NewTopic { name: name.clone(), partitions: 1, copies: self.min_copies, config: Vec::new() };
        let partitions = sim.create_topic(&topic).await;
        sim.world().checks.ledger.close(&name);
        if has_logins {
            _ = sim.grant(USER_WITH_RIGHTS, ResourceKind::Topic, &name).await;
            _ = sim.grant(USER_WITH_RIGHTS, ResourceKind::Group, FLOODERS_GROUP).await;
        }
        self.victim = sim.leader_of(&partitions[0]).filter(|_| self.dice.chance(0.7)).unwrap_or(self.victim);
        name
    }

    /// The budget holds a few producers at most, and stays so low for the rest of the run. So the steady
    /// producers are evicted too, and often just when another fault makes them retry.
    pub(super) async fn flood_of_producers(&mut self) {
        self.sim.limit_producer_state(self.dice.scale(1024, 4096)).await;
        self.count();
        for _ in 0..self.dice.scale(10, 150) {
            let Some(partition) = self.dice.pick_any(self.sim.partitions()) else { return };
            let (batches, patience) = (self.dice.pick(&[1, 1, 1, 2, 5]), self.dice.span(ms(1), ms(300)));
            let retry_after = self.dice.up_to(ms(1000));
            self.sim.spawn(async move |sim| {
                let mut producer = sim.producer(&partition).await;
                for _ in 0..batches {
                    producer.enqueue(1).await;
                }
                // Many give up on their first attempt too soon, though it succeeds.
                let usual = std::mem::replace(&mut producer.request_timeout, patience);
                _ = producer.try_write_at(sim.leader_of(&partition).unwrap_or(sim.any_broker())).await;
                producer.request_timeout = usual;
                sim.sleep(retry_after).await;
                producer.flush().await;
            });
            self.sim.sleep(self.dice.up_to(ms(20))).await;
        }
    }
}
