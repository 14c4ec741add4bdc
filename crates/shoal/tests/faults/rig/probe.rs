//! Single requests to one broker, for tests of the answer itself, which the load would retry and hide.

use std::mem;
use std::time::Duration;

use kafka_protocol::ResponseError;
use kafka_protocol::messages::create_topics_request::{CreatableReplicaAssignment, CreatableTopic};
use kafka_protocol::messages::delete_records_request::{DeleteRecordsPartition, DeleteRecordsTopic};
use kafka_protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use kafka_protocol::messages::metadata_response::MetadataResponseTopic;
use kafka_protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use kafka_protocol::messages::*;
use kafka_protocol::protocol::Request;
use shoal_base::{Batch, LeaderEpoch};
use shoal_client::{Connection, Target, check};
use shoal_records::{BatchBuilder, Codec};
use tokio::time::timeout;

use super::cluster::client_address;
use super::observer::wait_for;
use super::{Broker, Cluster};
use crate::limits::REFUSAL;

/// The last version of Fetch that names its topics. Later ones give their ids.
const FETCH_BY_NAME: i16 = 12;

/// After a fence, a broker answers one fetch by id on each connection with an error, to send its consumer for metadata.
/// A fetch by name is never nudged.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Naming {
    ById,
    ByName,
}

/// A connection to one broker, about one partition.
pub struct Probe {
    connection: Connection,
    topic: MetadataResponseTopic,
    partition: i32,
}

impl Probe {
    pub fn of_the_load(cluster: &Cluster, broker: Broker, partition: i32) -> Self {
        Self::open(cluster, broker, cluster.view_of(broker).unwrap(), partition).unwrap()
    }

    /// Makes a topic of one partition on these brokers, and returns once the first has taken a write.
    pub fn of_new_topic(cluster: &Cluster, name: &'static str, brokers: &[Broker]) -> Self {
        let copies = brokers.iter().copied().map(BrokerId).collect();
        let topic = CreatableTopic::default()
            .with_name(TopicName(name.into()))
            .with_num_partitions(-1)
            .with_replication_factor(-1)
            .with_assignments(vec![CreatableReplicaAssignment::default().with_broker_ids(copies)]);
        let client = || cluster.client_of(brokers[0]);
        let request = CreateTopicsRequest::default().with_topics(vec![topic]).with_timeout_ms(2000);
        let answer = cluster.block_on(client().call_once(Target::Any, &request)).unwrap();
        check(answer.topics[0].error_code, answer.topics[0].error_message.as_deref()).unwrap();
        let topic = wait_for("the topic is known", || {
            let topics = cluster.block_on(client().metadata(Some(&[name.into()]))).ok()?.topics;
            topics.into_iter().find(|topic| topic.error_code == 0)
        });
        let mut probe = Self::open(cluster, brokers[0], topic, 0).unwrap();
        probe.await_acknowledgement(cluster);
        probe
    }

    /// The same partition, at another broker.
    pub fn at(&self, cluster: &Cluster, broker: Broker) -> Self {
        Self::open(cluster, broker, self.topic.clone(), self.partition).unwrap()
    }

    /// The same partition, at the broker that is said to lead it. After a restart, that one may not listen yet.
    pub fn at_leader(&self, cluster: &Cluster) -> Option<Self> {
        let leader = cluster.leader_of(self.topic.name.as_ref()?)?;
        Self::open(cluster, leader, self.topic.clone(), self.partition).ok()
    }

    /// Fails the test unless some answer comes promptly, though the request would allow half a minute.
    pub fn write(&mut self, cluster: &Cluster) -> Result<i64, ResponseError> {
        self.write_value(cluster, b"probe")
    }

    pub fn write_value(&mut self, cluster: &Cluster, value: &[u8]) -> Result<i64, ResponseError> {
        let mut batch = BatchBuilder::default();
        batch.push(std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as i64, None, Some(value));
        let records = batch.finish(Codec::None, None).place(0, LeaderEpoch(-1)).bytes().clone();
        self.write_batch(cluster, records)
    }

    pub fn write_batch(&mut self, cluster: &Cluster, records: bytes::Bytes) -> Result<i64, ResponseError> {
        let partition =
            PartitionProduceData::default().with_index(self.partition).with_records(Some(records));
        let topic = TopicProduceData::default().with_topic_id(self.topic.topic_id);
        let request = ProduceRequest::default().with_acks(-1).with_timeout_ms(30_000);
        let answer =
            self.call(cluster, &request.with_topic_data(vec![topic.with_partition_data(vec![partition])]));
        let answer = &answer.responses[0].partition_responses[0];
        ResponseError::try_from_code(answer.error_code).map_or(Ok(answer.base_offset), Err)
    }

    pub fn delete_records(&mut self, cluster: &Cluster, before: i64) {
        let partition =
            DeleteRecordsPartition::default().with_partition_index(self.partition).with_offset(before);
        let topic = DeleteRecordsTopic::default().with_name(self.topic.name.clone().unwrap());
        let request = DeleteRecordsRequest::default().with_timeout_ms(4000);
        let answer = self.call(cluster, &request.with_topics(vec![topic.with_partitions(vec![partition])]));
        assert_eq!(answer.topics[0].partitions[0].error_code, 0);
    }

    /// Twice, since the first write may be the one that finds the trouble.
    pub fn assert_refused(&mut self, cluster: &Cluster) -> ResponseError {
        let [_, refusal] = [(); 2].map(|()| {
            let refusal = self.write(cluster).expect_err("the write must not be acknowledged");
            assert!(refusal.is_retriable(), "{refusal} is not retriable");
            refusal
        });
        refusal
    }

    pub fn await_acknowledgement(&mut self, cluster: &Cluster) -> i64 {
        wait_for("a write is acknowledged", || self.write(cluster).ok())
    }

    pub fn await_all_in_sync(&self, cluster: &Cluster) {
        let (client, name) = (cluster.client_of(cluster.running()[0]), self.topic.name.as_ref().unwrap());
        wait_for("all its copies are in sync", || {
            let topic = cluster.block_on(client.metadata(Some(&[name.to_string()]))).ok()?.topics.pop()?;
            let partition = topic.partitions.get(self.partition as usize)?;
            (partition.isr_nodes.len() == partition.replica_nodes.len()).then_some(())
        });
    }

    /// Reads from the start up to `end` or a refusal, first by the topic's id and then by its name. What is served must
    /// be sound, and without a gap.
    pub fn read_up_to(&mut self, cluster: &Cluster, end: i64) -> Result<(), ResponseError> {
        let [by_id, by_name] =
            [Naming::ById, Naming::ByName].map(|naming| self.read_as(cluster, end, naming));
        by_id.and(by_name)
    }

    fn read_as(&mut self, cluster: &Cluster, end: i64, naming: Naming) -> Result<(), ResponseError> {
        let (mut next, mut may_be_nudged) = (0, naming == Naming::ById);
        while next < end {
            self.send_fetch(next, 30_000, naming);
            let answer = self.receive::<FetchRequest>(cluster);
            let answer = &answer.responses[0].partitions[0];
            if answer.error_code == ResponseError::NotLeaderOrFollower.code() && mem::take(&mut may_be_nudged)
            {
                continue;
            }
            ResponseError::try_from_code(answer.error_code).map_or(Ok(()), Err)?;
            let mut records = answer.records.clone().unwrap_or_default();
            while !records.is_empty() {
                let batch = Batch::split_from(&mut records).expect("only sound batches are served");
                assert_eq!(batch.header().base_offset(), next);
                next = batch.header().end_offset();
            }
        }
        Ok(())
    }

    /// Asks for the first records on a connection of its own, and does not wait long for them.
    pub fn begin_reading(&self, cluster: &Cluster, broker: Broker) {
        let mut reader = self.at(cluster, broker);
        reader.send_fetch(0, 0, Naming::ByName);
        cluster.block_on(async {
            _ = timeout(Duration::from_millis(200), reader.connection.receive::<FetchRequest>()).await
        });
    }

    fn send_fetch(&mut self, from: i64, max_wait_ms: i32, naming: Naming) {
        let partition = FetchPartition::default().with_partition(self.partition).with_fetch_offset(from);
        let partitions = vec![partition.with_partition_max_bytes(1 << 20)];
        let topic = FetchTopic::default().with_partitions(partitions);
        let request = FetchRequest::default().with_min_bytes(1).with_max_wait_ms(max_wait_ms);
        match naming {
            Naming::ById => {
                self.connection.send(&request.with_topics(vec![topic.with_topic_id(self.topic.topic_id)]))
            }
            Naming::ByName => {
                let topic = topic.with_topic(self.topic.name.clone().unwrap());
                self.connection.send_as(&request.with_topics(vec![topic]), FETCH_BY_NAME)
            }
        }
        .unwrap();
    }

    fn open(
        cluster: &Cluster,
        broker: Broker,
        topic: MetadataResponseTopic,
        partition: i32,
    ) -> shoal_client::Result<Self> {
        let (address, client) = (client_address(broker), cluster.client_of(broker));
        let connection = cluster.block_on(Connection::open(&address, client.config()))?;
        Ok(Self { connection, topic, partition })
    }

    fn call<R: Request>(&mut self, cluster: &Cluster, request: &R) -> R::Response {
        self.connection.send(request).unwrap();
        self.receive::<R>(cluster)
    }

    fn receive<R: Request>(&mut self, cluster: &Cluster) -> R::Response {
        let answer = cluster.block_on(async { timeout(REFUSAL, self.connection.receive::<R>()).await });
        answer.expect("the answer is prompt").expect("the connection stays open")
    }
}
