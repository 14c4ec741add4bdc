//! A consumer of many partitions that uses a fetch session (KIP-227), as real clients do. It reads from one broker
//! at a time, and tells it only what has changed.

use std::collections::BTreeMap;

use kafka_protocol::ResponseError;
use kafka_protocol::messages::FetchRequest;
use kafka_protocol::messages::fetch_request::{FetchPartition, FetchTopic, ForgottenTopic};
use kafka_protocol::messages::fetch_response::PartitionData;
use shoal_base::{BrokerId, Offset};

use super::{Connection, TopicPartition, Trouble, outcome};
use crate::{Sim, ms, secs};

/// The first that names topics by their ids.
const VERSION: i16 = 13;
/// As KafkaJS has it.
const VERSION_FOR_GATEWAYS: i16 = 11;
const MAX_WAIT_MS: i32 = 300;

pub struct Subscriber {
    /// Of a whole response.
    pub max_bytes: i32,
    sim: Sim,
    positions: BTreeMap<TopicPartition, Offset>,
    session: Option<Session>,
}

struct Session {
    connection: Connection,
    id: i32,
    epoch: i32,
    /// The positions as the broker knows them.
    told: BTreeMap<TopicPartition, Offset>,
}

impl Sim {
    pub fn subscriber(&self, partitions: &[TopicPartition]) -> Subscriber {
        let positions = partitions.iter().map(|partition| (partition.clone(), 0)).collect();
        Subscriber { max_bytes: 1 << 20, sim: self.clone(), positions, session: None }
    }
}

impl Subscriber {
    /// Whether it has read all that clients know of, in the partitions of its session.
    pub fn has_caught_up(&self) -> bool {
        let ledger = &self.sim.world().checks.ledger;
        let is_read =
            |partition| self.positions[partition] >= ledger.end(partition) || ledger.is_closed(partition);
        self.session.as_ref().is_some_and(|session| session.told.keys().all(is_read))
    }

    /// One fetch. After any trouble with the session, the next goes to the leader of any of its partitions.
    pub async fn poll(&mut self) {
        let session = self.session.take().or_else(|| {
            let partition = self.sim.roll(|dice| dice.pick_any(self.positions.keys()))?;
            let connection = self.sim.connect(self.sim.leader_of(partition)?);
            Some(Session { connection, id: 0, epoch: 0, told: BTreeMap::new() })
        });
        if let Some(mut session) = session
            && self.fetch(&mut session).await.is_ok()
            && !session.told.is_empty()
        {
            self.session = Some(session);
        } else {
            self.sim.sleep(ms(100)).await;
        }
    }

    /// Reads all its partitions at any one broker, as KafkaJS does at its gateway, until that refuses one or `polls` are done.
    pub async fn poll_at_a_gateway(&mut self, polls: u64) {
        let mut connection = self.sim.connect(self.sim.any_broker());
        for _ in 0..polls {
            let topics = self.positions.iter().map(|(partition, &position)| {
                let wanted = FetchPartition::default()
                    .with_partition(partition.index)
                    .with_fetch_offset(position)
                    .with_partition_max_bytes(self.max_bytes);
                FetchTopic::default().with_topic(partition.topic_name()).with_partitions(vec![wanted])
            });
            let request = FetchRequest::default()
                .with_max_wait_ms(MAX_WAIT_MS)
                .with_min_bytes(1)
                .with_max_bytes(self.max_bytes)
                .with_topics(topics.collect());
            let Ok(answer) = connection.call(&request, VERSION_FOR_GATEWAYS, secs(2)).await else { return };
            let mut is_refused = false;
            for part in answer.responses {
                for data in part.partitions {
                    let partition =
                        TopicPartition { topic: part.topic.as_str().into(), index: data.partition_index };
                    is_refused |= data.error_code != 0;
                    self.take(connection.broker, &partition, &data).await;
                }
            }
            if is_refused {
                return;
            }
        }
    }

    async fn fetch(&mut self, session: &mut Session) -> Result<(), Trouble> {
        let request = self.prepare(session);
        let answer = session.connection.call(&request, VERSION, secs(2)).await?;
        outcome(answer.error_code)?;
        // A broker that has no room for a session gives it no id, and must be told everything again.
        (session.id, session.epoch) =
            (answer.session_id, if answer.session_id == 0 { 0 } else { session.epoch + 1 });
        self.sim.world().tally.add("clients: fetches in a session", 1);
        let image = self.sim.image();
        for part in answer.responses {
            let topic = image.topic_with_uuid(part.topic_id).expect("only our topics are served");
            for data in part.partitions {
                let partition =
                    TopicPartition { topic: topic.name.as_str().into(), index: data.partition_index };
                self.take(session.connection.broker, &partition, &data).await;
            }
        }
        Ok(())
    }

    /// Names the partitions that have come to this broker or whose position has moved, and forgets those that left.
    fn prepare(&self, session: &mut Session) -> FetchRequest {
        let (image, broker) = (self.sim.image(), session.connection.broker);
        let mut request = FetchRequest::default()
            .with_session_id(session.id)
            .with_session_epoch(session.epoch)
            .with_max_wait_ms(MAX_WAIT_MS)
            .with_min_bytes(1)
            .with_max_bytes(self.max_bytes);
        if session.epoch == 0 {
            session.told.clear();
        }
        for (partition, &position) in &self.positions {
            let uuid = image.topic_named(&partition.topic).expect("our topics are never deleted").uuid;
            if self.sim.leader_of(partition) != Some(broker) {
                let forgotten =
                    ForgottenTopic::default().with_topic_id(uuid).with_partitions(vec![partition.index]);
                request.forgotten_topics_data.extend(session.told.remove(partition).map(|_| forgotten));
            } else if session.told.insert(partition.clone(), position) != Some(position) {
                let wanted = FetchPartition::default()
                    .with_partition(partition.index)
                    .with_fetch_offset(position)
                    .with_partition_max_bytes(self.max_bytes);
                request.topics.push(FetchTopic::default().with_topic_id(uuid).with_partitions(vec![wanted]));
            }
        }
        request
    }

    async fn take(&mut self, broker: BrokerId, partition: &TopicPartition, data: &PartitionData) {
        let position = self.positions.get_mut(partition).expect("only our partitions are served");
        match outcome(data.error_code) {
            Ok(()) => *position = self.sim.take_records(broker, partition, *position, data),
            Err(Trouble::Refused(ResponseError::OffsetOutOfRange)) => {
                self.sim.world().checks.ledger.check_start(partition, *position + 1);
                *position = self.sim.consumer(partition).start().await.max(*position);
            }
            Err(_) => self.sim.sleep(ms(50)).await,
        }
    }
}
