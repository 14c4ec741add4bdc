//! What the client believes of the cluster: brokers' addresses and partitions' leaders.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use kafka_protocol::messages::metadata_response::MetadataResponseTopic;
use kafka_protocol::messages::{BrokerId, MetadataResponse, TopicName};
use tokio::sync::Notify;
use uuid::Uuid;

/// A topic's leaders, which any thread may read or correct without a lock.
#[derive(Debug)]
pub struct Topic {
    pub name: TopicName,
    pub id: Uuid,
    /// Epoch + 1 above leader + 1, so that the larger word is the later news and 0 is none.
    leaders: Box<[AtomicU64]>,
    stale: AtomicBool,
    doubt: Arc<Notify>,
}

impl Topic {
    /// A topic whose leaders are not known yet.
    fn new(name: TopicName, id: Uuid, partitions: usize, doubt: Arc<Notify>) -> Self {
        let leaders = (0..partitions).map(|_| AtomicU64::new(0)).collect();
        Self { name, id, leaders, stale: AtomicBool::new(false), doubt }
    }

    pub fn partitions(&self) -> usize {
        self.leaders.len()
    }

    pub fn leader(&self, partition: i32) -> Option<BrokerId> {
        let word = self.slot(partition)?.load(Relaxed);
        (word as u32).checked_sub(1).map(|id| BrokerId(id as i32))
    }

    /// Takes a broker's word for who leads, unless it is old news. Returns whether it was new.
    pub fn learn(&self, partition: i32, leader: BrokerId, epoch: i32) -> bool {
        let plus_one = |number: i32| (i64::from(number.max(-1)) + 1) as u64;
        let word = plus_one(epoch) << 32 | plus_one(leader.0);
        self.slot(partition).is_some_and(|slot| slot.fetch_max(word, Relaxed) < word)
    }

    /// Asks [`crate::Client::keep_fresh`] to look this topic up again.
    pub fn mark_stale(&self) {
        if !self.stale.swap(true, Relaxed) {
            self.doubt.notify_one();
        }
    }

    fn slot(&self, partition: i32) -> Option<&AtomicU64> {
        self.leaders.get(usize::try_from(partition).ok()?)
    }
}

#[derive(Default)]
pub(crate) struct Cache {
    pub addresses: BTreeMap<BrokerId, String>,
    pub controller: Option<BrokerId>,
    pub topics: BTreeMap<String, Arc<Topic>>,
    /// Rung when a topic turns stale.
    pub doubt: Arc<Notify>,
}

impl Cache {
    pub fn absorb(&mut self, response: &MetadataResponse) {
        for broker in &response.brokers {
            self.learn_address(broker.node_id, &broker.host, broker.port);
        }
        self.controller = Some(response.controller_id).filter(|id| id.0 >= 0);
        for topic in response.topics.iter().filter(|topic| topic.error_code == 0) {
            self.absorb_topic(topic);
        }
    }

    fn absorb_topic(&mut self, news: &MetadataResponseTopic) {
        let Some(name) = &news.name else { return };
        let same =
            |known: &Arc<Topic>| known.id == news.topic_id && known.partitions() >= news.partitions.len();
        if !self.topics.get(name.as_str()).is_some_and(same) {
            let (partitions, doubt) = (news.partitions.len(), self.doubt.clone());
            let topic = Topic::new(crate::admin::topic_name(name), news.topic_id, partitions, doubt);
            self.topics.insert(name.to_string(), Arc::new(topic));
        }
        let topic = &self.topics[name.as_str()];
        for partition in &news.partitions {
            topic.learn(partition.partition_index, partition.leader_id, partition.leader_epoch);
        }
    }

    pub fn learn_address(&mut self, broker: BrokerId, host: &str, port: i32) {
        let address = if host.contains(':') { format!("[{host}]:{port}") } else { format!("{host}:{port}") };
        self.addresses.insert(broker, address);
    }

    pub fn take_stale(&self) -> Vec<String> {
        let stale = self.topics.iter().filter(|(_, topic)| topic.stale.swap(false, Relaxed));
        stale.map(|(name, _)| name.clone()).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lagging_broker_cannot_bring_back_an_old_leader() {
        let topic = Topic::new(TopicName::default(), Uuid::nil(), 1, Arc::default());
        assert_eq!(topic.leader(0), None);
        assert!(topic.learn(0, BrokerId(0), 4));
        assert!(!topic.learn(0, BrokerId(7), 3));
        assert!(!topic.learn(0, BrokerId(-1), -1));
        assert_eq!(topic.leader(0), Some(BrokerId(0)));
        assert!(topic.learn(0, BrokerId(-1), 5));
        assert_eq!(topic.leader(0), None);
        assert!(!topic.learn(1, BrokerId(0), 9));
    }
}
