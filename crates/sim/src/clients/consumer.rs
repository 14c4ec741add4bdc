//! A consumer of one partition.

use std::time::Duration;

use kafka_protocol::ResponseError;
use kafka_protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use kafka_protocol::messages::list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic};
use kafka_protocol::messages::{FetchRequest, ListOffsetsRequest};
use shoal_base::{Batch, Offset};
use tracing::debug;

use super::routing::Route;
use super::{Connection, TopicPartition, Trouble, outcome};
use crate::check::broken;
use crate::{Sim, ms, secs};

const LATEST: i64 = -1;
/// On top of the time that the broker is allowed to wait.
const PATIENCE: Duration = secs(1);

pub struct Consumer {
    /// The next offset to read.
    pub position: Offset,
    pub max_bytes: i32,
    pub max_wait: Duration,
    sim: Sim,
    partition: TopicPartition,
    route: Route,
}

impl Sim {
    pub fn consumer(&self, partition: &TopicPartition) -> Consumer {
        let (sim, partition, route) = (self.clone(), partition.clone(), Route::new(self, partition));
        Consumer { position: 0, max_bytes: 1 << 20, max_wait: ms(500), sim, partition, route }
    }

    /// The latest offset, which can be no lower than any that a client had seen when it asked.
    pub async fn latest_offset(
        &self,
        connection: &mut Connection,
        partition: &TopicPartition,
    ) -> Result<Offset, Trouble> {
        let known = self.world().checks.ledger.end(partition);
        let wanted =
            ListOffsetsPartition::default().with_partition_index(partition.index).with_timestamp(LATEST);
        let topic =
            ListOffsetsTopic::default().with_name(partition.topic_name()).with_partitions(vec![wanted]);
        let request = ListOffsetsRequest::default().with_replica_id((-1).into()).with_topics(vec![topic]);
        let answer = connection.call(&request, 7, PATIENCE).await?;
        let (answer, broker) = (&answer.topics[0].partitions[0], connection.broker);
        outcome(answer.error_code)?;
        let world = &mut *self.world();
        if answer.offset < known && !world.checks.ledger.is_closed(partition) {
            broken!(
                Offsets,
                "broker {broker} says that {partition} ends at {}, but it had reached {known}",
                answer.offset
            );
        }
        world.checks.ledger.reach(partition, answer.offset);
        world.tally.add("clients: latest offsets checked", 1);
        Ok(answer.offset)
    }
}

impl Consumer {
    /// How often it goes back to an old leader after a failure, instead of asking who leads now.
    pub fn set_staleness(&mut self, probability: f64) {
        self.route.staleness = probability;
    }

    /// One fetch from whoever seems to lead.
    pub async fn poll(&mut self) {
        let fetched = self.fetch().await;
        self.note(fetched);
    }

    pub async fn read_to(&mut self, end: Offset) {
        while self.position < end {
            self.poll().await;
        }
    }

    /// One question to whoever seems to lead.
    pub async fn latest_offset(&mut self) -> Option<Offset> {
        let latest = self.sim.latest_offset(self.route.connection().await, &self.partition).await;
        self.note(latest)
    }

    fn note<T>(&mut self, outcome: Result<T, Trouble>) -> Option<T> {
        match &outcome {
            Ok(_) => self.route.worked(),
            Err(trouble) => {
                debug!("reading {} at {}: {trouble:?}", self.partition, self.position);
                self.route.failed(None);
            }
        }
        outcome.ok()
    }

    async fn fetch(&mut self) -> Result<(), Trouble> {
        let (partition, from) = (&self.partition, self.position);
        let wanted = FetchPartition::default()
            .with_partition(partition.index)
            .with_fetch_offset(from)
            .with_partition_max_bytes(self.max_bytes);
        let topic = FetchTopic::default().with_topic(partition.topic_name()).with_partitions(vec![wanted]);
        let request = FetchRequest::default()
            .with_max_wait_ms(self.max_wait.as_millis() as i32)
            .with_min_bytes(1)
            .with_topics(vec![topic]);
        let connection = self.route.connection().await;
        let answer = connection.call(&request, 12, self.max_wait + PATIENCE).await?;
        outcome(answer.error_code)?;

        let (answer, broker) = (&answer.responses[0].partitions[0], connection.broker);
        let world = &mut *self.sim.world();
        let ledger = &mut world.checks.ledger;
        // A real consumer would now jump to the start or the end.
        if answer.error_code == ResponseError::OffsetOutOfRange.code() && !ledger.is_closed(partition) {
            broken!(
                Offsets,
                "broker {broker} says that {partition} has no offset {from}, which had been reached"
            );
        }
        outcome(answer.error_code)?;
        ledger.reach(partition, answer.high_watermark);
        let mut records = answer.records.clone().unwrap_or_default();
        while !records.is_empty() {
            match Batch::split_from(&mut records) {
                Ok(batch) => self.position = ledger.read(partition, self.position, &batch),
                Err(why) => broken!(Durability, "broker {broker} served damage in {partition}: {why}"),
            }
        }
        if self.position > from {
            debug!("read {partition} from {from} to {} at b{broker}", self.position);
            world.tally.add("clients: records read", (self.position - from) as u64);
        }
        Ok(())
    }
}
