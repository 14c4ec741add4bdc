//! A consumer of one partition with `read_committed`.

use kafka_protocol::ResponseError;
use kafka_protocol::messages::{FetchRequest, ListOffsetsRequest};
use shoal_base::{Batch, BrokerId, Offset};
use tracing::debug;

use crate::clients::routing::Route;
use crate::clients::samples::{add, of};
use crate::clients::{Connection, outcome, text};
use crate::promise::broken;
use crate::{Cleanup, Sim, TopicPartition, Trouble, secs};

const READ_UNCOMMITTED: i8 = 0;
const READ_COMMITTED: i8 = 1;
const LATEST: i64 = -1;
const EARLIEST: i64 = -2;

pub struct CommittedReader {
    pub position: Offset,
    pub max_bytes: i32,
    sim: Sim,
    partition: TopicPartition,
    route: Route,
    /// It reads here, as one of that broker's rack, until it is refused.
    preferred: Option<Connection>,
}

impl Sim {
    /// The partition is for transactions. The ledger stops following its topic, in which readers do not get all that was written.
    pub fn dedicate_to_transactions(&self, partition: &TopicPartition, cleanup: Cleanup) {
        let checks = &mut self.world().checks;
        checks.ledger.close(&partition.topic);
        checks.transactions.add_output(partition, cleanup);
    }

    /// For a whole cluster in which the partition is stable up to `end`. Every replica's disk must agree with its readers.
    pub fn audit_transactions(&self, partition: &TopicPartition, end: Offset) {
        self.world().audit_transactions(partition, end);
    }

    pub fn committed_reader(&self, partition: &TopicPartition) -> CommittedReader {
        let (sim, partition, route) = (self.clone(), partition.clone(), Route::new(self, partition));
        CommittedReader { position: 0, max_bytes: 1 << 20, sim, partition, route, preferred: None }
    }
}

impl CommittedReader {
    pub fn prefer(&mut self, broker: BrokerId) {
        self.preferred = Some(self.sim.connect(broker));
    }

    pub async fn poll(&mut self) {
        match self.fetch().await {
            Ok(()) => self.route.worked(),
            Err(Trouble::Refused(ResponseError::OffsetOutOfRange)) => {
                self.position = self.position.max(self.list_offset(EARLIEST, READ_COMMITTED).await)
            }
            Err(_) if self.preferred.is_some() => self.preferred = None,
            Err(_) => self.route.failed(None),
        }
    }

    pub async fn last_stable(&mut self) -> Offset {
        let last_stable = self.list_offset(LATEST, READ_COMMITTED).await;
        let broker = self.route.connection().await.broker;
        self.sim.world().check_last_stable(broker, &self.partition, last_stable);
        last_stable
    }

    pub async fn start(&mut self) -> Offset {
        self.list_offset(EARLIEST, READ_COMMITTED).await
    }

    pub async fn high_watermark(&mut self) -> Offset {
        self.list_offset(LATEST, READ_UNCOMMITTED).await
    }

    async fn list_offset(&mut self, timestamp: i64, isolation: i8) -> Offset {
        let request = of(|it: &mut ListOffsetsRequest| {
            (it.isolation_level, add(&mut it.topics).name) = (isolation, self.partition.topic_name());
            let asked = add(&mut it.topics[0].partitions);
            (asked.partition_index, asked.timestamp) = (self.partition.index, timestamp);
        });
        loop {
            match self.route.connection().await.call(&request, 7, secs(1)).await {
                Ok(answer) if answer.topics[0].partitions[0].error_code == 0 => {
                    return answer.topics[0].partitions[0].offset;
                }
                _ => self.route.failed(None),
            }
        }
    }

    async fn fetch(&mut self) -> Result<(), Trouble> {
        let (partition, from) = (&self.partition, self.position);
        let rack = self.preferred.as_ref().map(|it| self.sim.rack_name(it.broker)).unwrap_or_default();
        let request = of(|it: &mut FetchRequest| {
            (it.isolation_level, it.max_wait_ms, it.min_bytes, it.rack_id) =
                (READ_COMMITTED, 500, 1, text(&rack));
            add(&mut it.topics).topic = partition.topic_name();
            let asked = add(&mut it.topics[0].partitions);
            (asked.partition, asked.fetch_offset, asked.partition_max_bytes) =
                (partition.index, from, self.max_bytes);
        });
        let connection = match &mut self.preferred {
            Some(preferred) => preferred,
            None => self.route.connection().await,
        };
        let (answer, broker) = (connection.call(&request, 12, secs(2)).await?, connection.broker);
        // One that is over its quota is told of no partition.
        let Some(answer) = answer.responses.first().map(|topic| &topic.partitions[0]) else { return Ok(()) };
        outcome(answer.error_code)?;
        if answer.preferred_read_replica.0 >= 0 {
            self.preferred = Some(self.sim.connect(BrokerId(answer.preferred_read_replica.0)));
        }
        let mut bytes = answer.records.clone().unwrap_or_default();
        let next =
            || (!bytes.is_empty()).then(|| Batch::split_from(&mut bytes).expect("no damage is served"));
        let batches = Vec::from_iter(std::iter::from_fn(next));
        let world = &mut *self.sim.world();
        self.position = world.checks.transactions.read(broker, partition, from, &batches);
        if self.position > from {
            debug!("read what is committed of {partition} from {from} to {} at b{broker}", self.position);
            world.tally.add("transactions: fetches checked", 1);
            if (0..self.position).contains(&answer.last_stable_offset) {
                broken!(AbortedRead, "broker {broker} serves {partition} beyond its last stable offset");
            }
        }
        world.check_last_stable(broker, partition, answer.last_stable_offset);
        Ok(())
    }
}
