//! The consumer protocol of KIP-848, in which the coordinator assigns and a heartbeat says everything.

use std::collections::{BTreeMap, BTreeSet};

use kafka_protocol::messages::ConsumerGroupHeartbeatRequest;
use kafka_protocol::messages::consumer_group_heartbeat_request::TopicPartitions;
use kafka_protocol::messages::consumer_group_heartbeat_response::Assignment;

use super::{Member, REQUEST_TIMEOUT};
use crate::clients::{TopicPartition, Trouble, outcome, text};

const JOINING: i32 = 0;
const LEAVING: i32 = -1;
const STEPPING_OUT: i32 = -2;

impl Member {
    pub(super) async fn poll_consumer(&mut self) -> Result<(), Trouble> {
        self.id = text(&format!("member{}", self.number));
        let mut request =
            self.request(self.epoch.unwrap_or(JOINING)).with_topic_partitions(Some(self.report()));
        // The coordinator repeats the assignment only to a member that repeats everything.
        if self.epoch.is_none() || self.last_poll_failed {
            let topics: BTreeSet<_> = self.group.partitions.iter().map(TopicPartition::topic_name).collect();
            request = request
                .with_rebalance_timeout_ms(self.group.rebalance_timeout.as_millis() as i32)
                .with_subscribed_topic_names(Some(topics.into_iter().collect()))
                .with_server_assignor(Some(text(["uniform", "range"][self.number as usize % 2])));
        }
        let (asked, answer) = self.call(&request, 1, REQUEST_TIMEOUT).await?;
        outcome(answer.error_code)?;
        self.epoch = Some(answer.member_epoch);
        self.confirm(asked);
        let owned = answer.assignment.map_or_else(|| self.owned.clone(), |given| self.read_given(&given));
        // The time to give up partitions may have begun earlier, with an answer that was lost.
        if owned.is_superset(&self.owned) {
            self.renewed_at = Some(asked);
        }
        self.set_owned(owned);
        self.confirm(asked);
        Ok(())
    }

    pub(super) async fn leave_consumer(&mut self) -> Result<(), Trouble> {
        let request = self.request(if self.instance.is_some() { STEPPING_OUT } else { LEAVING });
        self.call(&request, 1, REQUEST_TIMEOUT).await.map(drop)
    }

    fn request(&self, epoch: i32) -> ConsumerGroupHeartbeatRequest {
        ConsumerGroupHeartbeatRequest::default()
            .with_group_id(self.group_id())
            .with_member_id(self.id.clone())
            .with_instance_id(self.instance.clone())
            .with_member_epoch(epoch)
    }

    fn report(&self) -> Vec<TopicPartitions> {
        let (image, mut by_topic) = (self.sim.image(), BTreeMap::<_, Vec<i32>>::new());
        for partition in &self.owned {
            let topic = image.topic_named(&partition.topic).expect("a group's topics are never deleted");
            by_topic.entry(topic.uuid).or_default().push(partition.index);
        }
        let of_topic =
            |(uuid, indexes)| TopicPartitions::default().with_topic_id(uuid).with_partitions(indexes);
        by_topic.into_iter().map(of_topic).collect()
    }

    fn read_given(&self, assignment: &Assignment) -> BTreeSet<TopicPartition> {
        let (image, mut given) = (self.sim.image(), BTreeSet::new());
        for part in &assignment.topic_partitions {
            let topic = image.topic_with_uuid(part.topic_id).expect("only our topics are assigned");
            let partition = |&index| TopicPartition { topic: topic.name.as_str().into(), index };
            given.extend(part.partitions.iter().map(partition));
        }
        given
    }
}
