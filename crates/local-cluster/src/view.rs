//! One broker's account of the cluster.

use std::time::Duration;

use kafka_protocol::messages::metadata_response::MetadataResponsePartition;
use kafka_protocol::messages::{MetadataRequest, MetadataResponse};
use shoal_client::{Client, Config, Result, Target};

pub struct View(MetadataResponse);

impl View {
    pub(crate) async fn of(config: Config) -> Result<Self> {
        let client = Client::new(Config { request_timeout: Duration::from_secs(1), ..config });
        client.call_once(Target::Any, &MetadataRequest::default().with_topics(None)).await.map(Self)
    }

    pub fn live_brokers(&self) -> usize {
        self.0.brokers.len()
    }

    pub fn has_topic(&self, name: &str) -> bool {
        self.0.topics.iter().any(|topic| topic.name.as_ref().is_some_and(|its| its.as_str() == name))
    }

    /// Of every partition.
    pub fn leaders(&self) -> impl Iterator<Item = Option<u16>> {
        self.partitions().map(|partition| partition.leader_id.0.try_into().ok())
    }

    /// Every partition has a leader, and none is among `dead`.
    pub fn is_led_without(&self, dead: &[u16]) -> bool {
        self.leaders().all(|leader| leader.is_some_and(|leader| !dead.contains(&leader)))
    }

    pub fn is_in_sync(&self) -> bool {
        self.partitions().all(|partition| partition.isr_nodes.len() == partition.replica_nodes.len())
    }

    fn partitions(&self) -> impl Iterator<Item = &MetadataResponsePartition> {
        self.0.topics.iter().flat_map(|topic| &topic.partitions)
    }
}
