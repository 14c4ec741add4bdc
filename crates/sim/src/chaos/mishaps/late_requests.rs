//! An operator gives a request up, and has the opposite confirmed elsewhere. Then the network delivers the first, and no close.

use kafka_protocol::messages::{ApiVersionsRequest, DeleteTopicsRequest, MetadataRequest, TopicName};
use shoal_metadata::{EntityName, QuotaEntity, QuotaKey};

use super::Blow;
use crate::promise::broken;
use crate::{Connection, NewTopic, ms, secs};

impl Blow {
    pub(super) async fn give_up_a_change(&mut self) {
        let Some(mut late) = self.give_up_a_connection().await else { return };
        let client_id = EntityName::Named(format!("late{}", self.dice.seed()));
        let (entity, key) = (QuotaEntity { user: EntityName::Absent, client_id }, QuotaKey::ProducerByteRate);
        self.sim.set_quota_of(&entity, key.name(), None).await;
        self.sim.sleep(self.dice.span(ms(1), secs(3))).await;
        _ = late.call(&crate::Sim::quota_request(&entity, key.name(), Some(1)), 1, secs(3)).await;
        self.count();
        if self.sim.image().quotas().rates(&entity)[key as usize].is_some() {
            broken!(LateRequests, "a quota that was given up has been set after its removal");
        }
    }

    pub(super) async fn give_up_a_deletion(&mut self) {
        let Some(mut late) = self.give_up_a_connection().await else { return };
        let name = format!("late{}", self.dice.seed());
        self.sim
            .create_topic(&NewTopic { name: name.clone(), partitions: 1, copies: 3, config: Vec::new() })
            .await;
        let made = self.sim.image().topic_named(&name).map(|topic| (topic.id, topic.uuid));
        let deletion = DeleteTopicsRequest::default().with_topic_names(vec![TopicName(name.clone().into())]);
        _ = late.call(&deletion, 5, secs(3)).await;
        self.count();
        if made.is_some_and(|(id, uuid)| self.sim.image().has_deleted(id, uuid)) {
            broken!(LateRequests, "a deletion that was given up has taken the new topic {name}");
        }
        self.sim.delete_topic(&name).await;
    }

    /// Its socket may stay open, as behind a proxy. Then only its first request is fenced for sure, and not at once.
    async fn give_up_a_connection(&mut self) -> Option<Connection> {
        let mut connection = self.sim.connect(self.victim);
        connection.call(&ApiVersionsRequest::default(), 0, secs(2)).await.ok()?;
        if self.dice.chance(0.3) {
            self.sim.sleep(secs(2)).await;
        } else {
            connection.call(&MetadataRequest::default(), 9, secs(2)).await.ok()?;
            connection.give_up();
        }
        Some(connection)
    }
}
