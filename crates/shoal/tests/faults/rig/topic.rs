//! A topic of one partition that a story writes and reads for itself, as a patient client would.

use std::thread::sleep;
use std::time::{Duration, Instant, UNIX_EPOCH};

use kafka_protocol::messages::alter_partition_reassignments_request::{
    ReassignablePartition, ReassignableTopic,
};
use kafka_protocol::messages::delete_records_request::{DeleteRecordsPartition, DeleteRecordsTopic};
use kafka_protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use kafka_protocol::messages::list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic};
use kafka_protocol::messages::metadata_response::{MetadataResponsePartition, MetadataResponseTopic};
use kafka_protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use kafka_protocol::messages::*;
use kafka_protocol::protocol::Request;
use shoal_base::{Batch, LeaderEpoch, Sequence};
use shoal_client::{Client, Config, Edge, NewTopic, Result, Target, check};
use shoal_records::{BatchBuilder, Codec, Records};

use super::cluster::client_address;
use super::{Broker, Cluster, wait_for};
use crate::limits::EVENTUALLY;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    pub offset: i64,
    pub timestamp: i64,
    pub key: String,
    /// `None` for a tombstone.
    pub value: Option<String>,
}

pub struct OwnTopic {
    name: &'static str,
}

/// By the test's clock, which is never shifted.
pub fn true_time_ms() -> i64 {
    UNIX_EPOCH.elapsed().unwrap().as_millis() as i64
}

impl OwnTopic {
    pub fn create(cluster: &Cluster, name: &'static str, copies: i16, config: &[(&str, &str)]) -> Self {
        let settings = config.iter().map(|&(key, value)| (key.to_owned(), value.to_owned())).collect();
        let topic = NewTopic { name: name.into(), partitions: 1, copies, settings };
        cluster.block_on(patient_client(cluster).create_topic(&topic)).unwrap();
        Self { name }
    }

    pub fn state(&self, cluster: &Cluster) -> MetadataResponsePartition {
        self.describe(cluster).partitions.remove(0)
    }

    /// The preferred leader comes first.
    pub fn replicas<const N: usize>(&self, cluster: &Cluster) -> [Broker; N] {
        Vec::from_iter(self.state(cluster).replica_nodes.iter().map(|id| id.0)).try_into().unwrap()
    }

    /// Writes one batch with the present time, and returns its offset.
    pub fn write(&self, cluster: &Cluster, records: &[(&str, Option<&str>)]) -> i64 {
        self.write_dated(cluster, true_time_ms(), records).unwrap()
    }

    /// As a new idempotent producer. Any other write may be stored twice if the leader moves while it is under way.
    pub fn write_once(&self, cluster: &Cluster, records: &[(&str, Option<&str>)]) -> i64 {
        let (ProducerId(producer), epoch) = cluster.block_on(patient_client(cluster).new_producer()).unwrap();
        let sequence = Sequence { producer, epoch, first: 0, last: records.len() as i32 - 1 };
        self.send(cluster, true_time_ms(), records, Some(sequence)).unwrap()
    }

    pub fn write_dated(
        &self,
        cluster: &Cluster,
        time_ms: i64,
        records: &[(&str, Option<&str>)],
    ) -> Result<i64> {
        self.send(cluster, time_ms, records, None)
    }

    fn send(
        &self,
        cluster: &Cluster,
        time_ms: i64,
        records: &[(&str, Option<&str>)],
        sequence: Option<Sequence>,
    ) -> Result<i64> {
        let mut batch = BatchBuilder::default();
        for (key, value) in records {
            batch.push(time_ms, Some(key.as_bytes()), value.map(str::as_bytes));
        }
        let records = batch.finish(Codec::None, sequence).place(0, LeaderEpoch(-1)).bytes().clone();
        let topic = TopicProduceData::default()
            .with_topic_id(self.describe(cluster).topic_id)
            .with_partition_data(vec![PartitionProduceData::default().with_records(Some(records))]);
        let request = ProduceRequest::default().with_acks(-1).with_topic_data(vec![topic]);
        self.ask_leader(cluster, &request, |answer| {
            let answer = &answer.responses[0].partition_responses[0];
            check(answer.error_code, answer.error_message.as_deref()).map(|()| answer.base_offset)
        })
    }

    /// The log start offset.
    pub fn start(&self, cluster: &Cluster) -> i64 {
        let partition = ListOffsetsPartition::default().with_timestamp(Edge::Start.timestamp());
        let topic = ListOffsetsTopic::default()
            .with_name(TopicName(self.name.into()))
            .with_partitions(vec![partition]);
        let request = ListOffsetsRequest::default().with_replica_id(BrokerId(-1)).with_topics(vec![topic]);
        let read = |answer: ListOffsetsResponse| {
            let answer = &answer.topics[0].partitions[0];
            check(answer.error_code, None).map(|()| answer.offset)
        };
        self.ask_leader(cluster, &request, read).unwrap()
    }

    /// All that the leader has. If the start passes the reader, it begins again.
    pub fn read(&self, cluster: &Cluster) -> Vec<Record> {
        let end = cluster.block_on(patient_client(cluster).end_offset(self.name, 0)).unwrap();
        let (mut next, mut all) = (self.start(cluster), Vec::new());
        while next < end {
            let partition =
                FetchPartition::default().with_fetch_offset(next).with_partition_max_bytes(1 << 24);
            let topic = FetchTopic::default().with_topic_id(self.describe(cluster).topic_id);
            let request = FetchRequest::default().with_min_bytes(1).with_max_wait_ms(500);
            let request = request.with_topics(vec![topic.with_partitions(vec![partition])]);
            let fetched = self.ask_leader(cluster, &request, |answer| {
                let answer = &answer.responses[0].partitions[0];
                check(answer.error_code, None).map(|()| answer.records.clone().unwrap_or_default())
            });
            let mut bytes = match fetched {
                Ok(bytes) => bytes,
                Err(_) if self.start(cluster) > next => return self.read(cluster),
                Err(error) => panic!("offset {next} of {} cannot be read: {error}", self.name),
            };
            while !bytes.is_empty() {
                let batch = Batch::split_from(&mut bytes).expect("only sound batches are served");
                all.extend(records_of(&batch).into_iter().filter(|record| record.offset >= next));
                next = batch.header().end_offset();
            }
        }
        all
    }

    pub fn delete_records(&self, cluster: &Cluster, before: i64) {
        let topic = DeleteRecordsTopic::default()
            .with_name(TopicName(self.name.into()))
            .with_partitions(vec![DeleteRecordsPartition::default().with_offset(before)]);
        let request = DeleteRecordsRequest::default().with_topics(vec![topic]).with_timeout_ms(5000);
        self.ask_leader(cluster, &request, |answer| check(answer.topics[0].partitions[0].error_code, None))
            .unwrap();
    }

    /// Makes this replica the preferred leader, and waits until it leads and all replicas are in sync.
    pub fn hand_to(&self, cluster: &Cluster, leader: Broker) {
        let mut order = self.state(cluster).replica_nodes;
        order.sort_by_key(|id| id.0 != leader);
        let topic = ReassignableTopic::default()
            .with_name(TopicName(self.name.into()))
            .with_partitions(vec![ReassignablePartition::default().with_replicas(Some(order))]);
        let reorder = AlterPartitionReassignmentsRequest::default().with_topics(vec![topic]);
        let elect = ElectLeadersRequest::default().with_topic_partitions(None);
        wait_for(&format!("broker {leader} leads {}", self.name), || {
            let state = self.state(cluster);
            if state.replica_nodes[0].0 != leader {
                _ = cluster.block_on(cluster.client_of(leader).call_once(Target::Any, &reorder));
            } else if state.leader_id.0 != leader {
                _ = cluster.block_on(cluster.client_of(leader).call_once(Target::Any, &elect));
            }
            (state.leader_id.0 == leader && state.isr_nodes.len() == state.replica_nodes.len()).then_some(())
        });
    }

    fn describe(&self, cluster: &Cluster) -> MetadataResponseTopic {
        let began = Instant::now();
        let ask =
            |broker| cluster.block_on(cluster.client_of(broker).metadata(Some(&[self.name.into()]))).ok();
        loop {
            let mut answers = cluster.running().into_iter().filter_map(ask).flat_map(|answer| answer.topics);
            if let Some(topic) = answers.find(|topic| topic.error_code == 0) {
                return topic;
            }
            assert!(began.elapsed() < EVENTUALLY, "no broker knows {}", self.name);
            sleep(Duration::from_millis(20));
        }
    }

    fn ask_leader<R: Request, T>(
        &self,
        cluster: &Cluster,
        request: &R,
        read: impl Fn(R::Response) -> Result<T>,
    ) -> Result<T> {
        cluster.block_on(patient_client(cluster).call(Target::Leader(self.name, 0), request, read))
    }
}

/// A new one each time, since one with connections to a machine that has lost power would wait each of them out.
fn patient_client(cluster: &Cluster) -> Client {
    let bootstrap = cluster.running().into_iter().map(client_address).collect();
    // Longer than a broker takes to refuse, so that no write is retried while it may still take effect.
    let request_timeout = Duration::from_secs(6);
    Client::new(Config { request_timeout, patience: EVENTUALLY, ..Config::new(bootstrap) })
}

fn records_of(batch: &Batch) -> Vec<Record> {
    let text = |bytes: &[u8]| String::from_utf8(bytes.to_vec()).unwrap();
    let (mut records, mut all) = (Records::of(batch).unwrap(), Vec::new());
    while let Some(record) = records.next_record().unwrap() {
        let (key, value) = (text(record.key.unwrap()), record.value.map(text));
        all.push(Record { offset: record.offset, timestamp: record.timestamp, key, value });
    }
    all
}
