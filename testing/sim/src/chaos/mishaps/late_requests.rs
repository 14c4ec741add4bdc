//! An operator gives a request up, and has the opposite confirmed elsewhere. Then the network delivers the first, and no close.

use kafka_protocol::messages::{ApiVersionsRequest, DeleteTopicsRequest, TopicName};
use shoal_metadata::{EntityName, QuotaEntity, QuotaKey};

use super::Blow;
use crate::promise::broken;
use crate::{Connection, NewTopic, ms, secs};

impl Blow {
    pub(super) async fn give_up_a_change(&mut self) {
        let Some(mut late) = self.shake_hands().await else { return };
        late.give_up();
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

    /// If the topic is deleted and made anew meanwhile, the socket may even stay open, as behind a proxy.
    pub(super) async fn give_up_a_deletion(&mut self) {
        let Some(mut late) = self.shake_hands().await else { return };
        let name = format!("late{}", self.dice.seed());
        let topic = NewTopic { name: name.clone(), partitions: 1, copies: 3, config: Vec::new() };
        if self.dice.chance(0.5) {
            late.give_up();
        } else {
            self.sim.create_topic(&topic).await;
            self.sim.sleep(secs(2)).await;
            self.sim.delete_topic(&name).await;
        }
        self.sim.create_topic(&topic).await;
        let deletion = DeleteTopicsRequest::default().with_topic_names(vec![TopicName(name.clone().into())]);
        let answer = late.call(&deletion, 5, secs(3)).await;
        self.count();
        if answer.is_ok_and(|answer| answer.responses[0].error_code == 0) {
            broken!(LateRequests, "a deletion that was given up has taken the new topic {name}");
        }
        self.sim.delete_topic(&name).await;
    }

    async fn shake_hands(&self) -> Option<Connection> {
        let mut connection = self.sim.connect(self.victim);
        connection.call(&ApiVersionsRequest::default(), 0, secs(2)).await.ok().map(|_| connection)
    }
}
