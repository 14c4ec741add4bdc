//! One run of a transactional producer, and of the consumer whose offsets it commits.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::{
    AddOffsetsToTxnRequest, AddPartitionsToTxnRequest, EndTxnRequest, GroupId, InitProducerIdRequest,
    JoinGroupRequest, OffsetFetchRequest, ProduceRequest, SyncGroupRequest, TransactionalId,
    TxnOffsetCommitRequest,
};
use kafka_protocol::protocol::StrBytes;
use shoal_base::{Offset, ProducerEpoch, Sequence};
use shoal_records::{BatchBuilder, Codec};
use tracing::debug;

use super::coordinator::{Coordinator, GROUP, TRANSACTION};
use crate::check::{Inits, Progress, TransactionId};
use crate::clients::routing::Route;
use crate::clients::samples::{add, of};
use crate::clients::{outcome, text};
use crate::world::Cue;
use crate::{Lost, Sim, TopicPartition, Trouble, secs};

const INSTANCE: &str = "only";
/// Longer than a storm, so it needs no heartbeats.
const SESSION_MS: i32 = 1_200_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flow {
    /// The producer adds partitions, and keeps its epoch.
    Explicit,
    /// Writes add them, and each end raises the epoch (KIP-890).
    Implicit,
}

/// How far a group has come in its input, and which transaction said so.
pub type Position = Option<(TransactionId, Offset)>;

pub struct TransactionalProducer {
    pub transaction_timeout: Duration,
    /// Then a write has failed, though it may yet take effect.
    pub delivery_timeout: Duration,
    pub record_bytes: usize,
    sim: Sim,
    name: Rc<str>,
    group_name: Rc<str>,
    /// Its member id and generation, once it has joined.
    member: Option<(StrBytes, i32)>,
    flow: Flow,
    me: Option<ProducerEpoch>,
    coordinator: Coordinator,
    group: Coordinator,
    routes: BTreeMap<TopicPartition, Route>,
    sequences: BTreeMap<TopicPartition, i32>,
    transaction: TransactionId,
    /// How many had been sent with ours, if none could still take effect after it.
    last_init: Option<u32>,
    added: BTreeSet<TopicPartition>,
}

impl Sim {
    pub fn transactional_producer(&self, name: &str, group: &str, flow: Flow) -> TransactionalProducer {
        let (routes, sequences, added) = Default::default();
        TransactionalProducer {
            transaction_timeout: secs(10),
            delivery_timeout: secs(60),
            record_bytes: 16,
            sim: self.clone(),
            name: name.into(),
            group_name: group.into(),
            member: None,
            flow,
            me: None,
            coordinator: Coordinator::new(self, TRANSACTION, name),
            group: Coordinator::new(self, GROUP, group),
            routes,
            sequences,
            transaction: 0,
            last_init: None,
            added,
        }
    }
}

impl TransactionalProducer {
    /// See [`Coordinator`] for both.
    pub fn set_network(&mut self, request_timeout: Duration, lateness: f64) {
        for coordinator in [&mut self.coordinator, &mut self.group] {
            (coordinator.timeout, coordinator.lateness) = (request_timeout, lateness);
        }
    }

    fn id(&self) -> TransactionalId {
        TransactionalId(text(&self.name))
    }

    pub fn me(&self) -> ProducerEpoch {
        self.me.unwrap_or(ProducerEpoch { id: -1, epoch: -1 })
    }

    fn go_on_as(&mut self, id: i64, epoch: i16) {
        debug!("{} is producer {id} in epoch {epoch}", self.name);
        self.me = Some(ProducerEpoch { id, epoch });
        self.sequences.clear();
    }

    /// The first time, this fences every earlier producer. Later it aborts what is open, and raises the epoch.
    pub async fn init(&mut self) -> Result<(), ResponseError> {
        let request = InitProducerIdRequest::default()
            .with_transactional_id(Some(self.id()))
            .with_transaction_timeout_ms(self.transaction_timeout.as_millis() as i32)
            .with_producer_id(self.me().id.into())
            .with_producer_epoch(self.me().epoch);
        let before = self.count_inits(1, 0);
        let answer = self.coordinator.call(&request, 4, |it| it.error_code).await;
        self.count_inits(self.coordinator.attempts - 1, 1);
        self.last_init = (before.sent == before.answered).then_some(before.sent + 1);
        let answer = answer?;
        self.go_on_as(answer.producer_id.0, answer.producer_epoch);
        Ok(())
    }

    /// Takes the place of its group's only member. Its offsets then count only while it has that place (KIP-447).
    pub async fn join(&mut self) -> Result<(), ResponseError> {
        let (group, instance) = (GroupId(text(&self.group_name)), Some(text(INSTANCE)));
        let join = of(|it: &mut JoinGroupRequest| {
            (it.group_id, it.group_instance_id) = (group.clone(), instance.clone());
            (it.protocol_type, add(&mut it.protocols).name) = (text("billing"), text("all"));
            (it.session_timeout_ms, it.rebalance_timeout_ms) = (SESSION_MS, 100);
        });
        let joined = self.group.call(&join, 5, |it| it.error_code).await?;
        let sync = of(|it: &mut SyncGroupRequest| {
            (it.group_id, it.group_instance_id) = (group, instance);
            (it.member_id, it.generation_id) = (joined.member_id.clone(), joined.generation_id);
        });
        self.group.call(&sync, 3, |it| it.error_code).await?;
        self.member = Some((joined.member_id, joined.generation_id));
        Ok(())
    }

    /// Returns the counts from before.
    fn count_inits(&self, sent: u32, answered: u32) -> Inits {
        let world = &mut *self.sim.world();
        let inits = world.checks.transactions.inits.entry(self.name.clone()).or_default();
        std::mem::replace(inits, Inits { sent: inits.sent + sent, answered: inits.answered + answered })
    }

    /// The group's stable offset. `Err` if it may have expired, so that nothing says where to go on.
    pub async fn position(&mut self, input: &TopicPartition) -> Result<Position, ()> {
        let request = of(|it: &mut OffsetFetchRequest| {
            let asked = add(it.topics.insert(Vec::new()));
            (asked.name, asked.partition_indexes) = (input.topic_name(), vec![input.index]);
            (it.group_id, it.require_stable) = (GroupId(text(&self.group_name)), true);
        });
        let known = self.sim.world().checks.transactions.furthest(&self.group_name).map(|(_, it)| it);
        let answer = self.group.call(&request, 7, |it| match it.error_code {
            0 => it.topics[0].partitions[0].error_code,
            code => code,
        });
        let answer = answer.await.expect("anybody may ask").topics.remove(0).partitions.remove(0);
        let read = answer.metadata.and_then(|it| it.parse().ok()).map(|id| (id, answer.committed_offset));
        debug!("{} is at {read:?}", self.name);
        let checks = &mut self.sim.world().checks;
        if read.is_none()
            && checks
                .transactions
                .first_offset_sent_ms(&self.group_name)
                .is_some_and(|sent_ms| checks.ledger.may_forget_commit(input, sent_ms))
        {
            return Err(());
        }
        checks.transactions.read_offset(&self.group_name, read, known.map(|it| it.offset));
        Ok(read)
    }

    pub fn begin(&mut self) -> TransactionId {
        self.transaction = self.sim.world().checks.transactions.begin(self.me());
        debug!("{} begins transaction {}", self.name, self.transaction);
        self.added.clear();
        self.transaction
    }

    /// One batch for each key, all in flight at once. A key comes with whether its record is a tombstone.
    pub async fn write(&mut self, partition: &TopicPartition, keys: &[(u8, bool)]) -> Result<(), Trouble> {
        if self.flow == Flow::Explicit && self.added.insert(partition.clone()) {
            self.add_partition(partition).await.map_err(Trouble::Refused)?;
        }
        let mut unacknowledged = VecDeque::from_iter(
            keys.iter().map(|&(key, is_tombstone)| self.request_for(partition, key, is_tombstone)),
        );
        let (sim, until) = (self.sim.clone(), self.sim.now() + self.delivery_timeout);
        while !unacknowledged.is_empty() {
            let attempt = self.attempt(partition, &mut unacknowledged);
            match sim.timeout(until.saturating_sub(sim.now()), attempt).await {
                Some(Ok(())) => {}
                failure => {
                    debug!("{} writing to {partition}: {failure:?}", self.name);
                    self.routes.get_mut(partition).into_iter().for_each(|route| route.failed(None));
                    match failure {
                        None => {
                            // As librdkafka does with what an abort takes from its queue.
                            *self.sequences.entry(partition.clone()).or_default() -=
                                unacknowledged.len() as i32;
                            return Err(Lost::TimedOut.into());
                        }
                        Some(Err(Trouble::Refused(error))) if !error.is_retriable() => {
                            return Err(Trouble::Refused(error));
                        }
                        Some(_) => {}
                    }
                }
            }
        }
        Ok(())
    }

    async fn add_partition(&mut self, partition: &TopicPartition) -> Result<(), ResponseError> {
        let request = of(|it: &mut AddPartitionsToTxnRequest| {
            (it.v3_and_below_producer_id, it.v3_and_below_producer_epoch) =
                (self.me().id.into(), self.me().epoch);
            it.v3_and_below_transactional_id = self.id();
            let topic = add(&mut it.v3_and_below_topics);
            (topic.name, topic.partitions) = (partition.topic_name(), vec![partition.index]);
        });
        let added = self.coordinator.call(&request, 0, |it| {
            it.results_by_topic_v3_and_below[0].results_by_partition[0].partition_error_code
        });
        added.await.map(|_| ())
    }

    /// With the record's number.
    fn request_for(
        &mut self,
        partition: &TopicPartition,
        key: u8,
        is_tombstone: bool,
    ) -> (usize, ProduceRequest) {
        let number =
            self.sim.world().checks.transactions.write(self.transaction, partition, key, is_tombstone);
        let mut value = number.to_le_bytes().to_vec();
        value.resize(self.record_bytes.max(value.len()), key);
        let mut builder = BatchBuilder::default();
        builder.push(self.sim.world().unix_ms(), Some(&[key]), (!is_tombstone).then_some(&value));
        let ProducerEpoch { id: producer, epoch } = self.me();
        let next = self.sequences.entry(partition.clone()).or_default();
        let mut batch =
            builder.finish(Codec::None, Some(Sequence { producer, epoch, first: *next, last: *next }));
        *next += 1;
        batch.set_transactional();
        let request = of(|it: &mut ProduceRequest| {
            (it.transactional_id, it.acks, it.timeout_ms) = (Some(self.id()), -1, 30_000);
            let topic = add(&mut it.topic_data);
            topic.name = partition.topic_name();
            let data = add(&mut topic.partition_data);
            (data.index, data.records) = (partition.index, Some(Bytes::copy_from_slice(&batch)));
        });
        (number, request)
    }

    async fn attempt(
        &mut self,
        partition: &TopicPartition,
        unacknowledged: &mut VecDeque<(usize, ProduceRequest)>,
    ) -> Result<(), Trouble> {
        let (sim, version) = (&self.sim, if self.flow == Flow::Implicit { 12 } else { 11 });
        let route = self.routes.entry(partition.clone()).or_insert_with(|| Route::new(sim, partition));
        route.staleness = self.coordinator.lateness;
        let connection = route.connection().await;
        for (_, request) in &*unacknowledged {
            connection.send(request, version);
            if sim.roll(|dice| dice.chance(self.coordinator.lateness)) {
                sim.send_late(sim.connect(connection.broker), request.clone(), version);
            }
        }
        sim.world().give_cue(Cue::WriteSent);
        while let Some(&(number, _)) = unacknowledged.front() {
            let answer = connection.receive::<ProduceRequest>(self.coordinator.timeout).await?;
            let answer = &answer.responses[0].partition_responses[0];
            outcome(answer.error_code)?;
            debug!(
                "record {number} of transaction {} is at {} of {partition}",
                self.transaction, answer.base_offset
            );
            sim.world().checks.transactions.place(number, answer.base_offset);
            unacknowledged.pop_front();
        }
        route.worked();
        Ok(())
    }

    /// The transaction has taken so many inputs after that position. Returns the next.
    pub async fn send_offset(
        &mut self,
        input: &TopicPartition,
        after: Position,
        inputs: Offset,
    ) -> Result<Position, ResponseError> {
        let (me, group) = (self.me(), GroupId(text(&self.group_name)));
        let (offset, sent_ms) = (after.map_or(0, |(_, offset)| offset) + inputs, self.sim.world().unix_ms());
        let progress =
            Progress { group: self.group_name.clone(), after: after.map(|(id, _)| id), offset, sent_ms };
        self.sim.world().checks.transactions.send_offset(self.transaction, progress);
        if self.flow == Flow::Explicit {
            let request = of(|it: &mut AddOffsetsToTxnRequest| {
                (it.transactional_id, it.group_id) = (self.id(), group.clone());
                (it.producer_id, it.producer_epoch) = (me.id.into(), me.epoch);
            });
            self.coordinator.call(&request, 0, |it| it.error_code).await?;
        }
        let request = of(|it: &mut TxnOffsetCommitRequest| {
            (it.transactional_id, it.group_id) = (self.id(), group);
            (it.producer_id, it.producer_epoch) = (me.id.into(), me.epoch);
            if let Some(member) = self.member.clone() {
                ((it.member_id, it.generation_id_or_member_epoch), it.group_instance_id) =
                    (member, Some(text(INSTANCE)));
            }
            let topic = add(&mut it.topics);
            topic.name = input.topic_name();
            let position = add(&mut topic.partitions);
            (position.partition_index, position.committed_offset) = (input.index, offset);
            position.committed_metadata = Some(text(&self.transaction.to_string()));
        });
        let version = if self.flow == Flow::Implicit { 5 } else { 3 };
        self.group.call(&request, version, |it| it.topics[0].partitions[0].error_code).await?;
        Ok(Some((self.transaction, offset)))
    }

    /// Only once all that the transaction has sent is acknowledged.
    pub async fn commit(&mut self) -> Result<(), ResponseError> {
        let id = self.transaction;
        self.sim.world().checks.transactions.send_commit(id);
        let outcome = self.end(true).await;
        let may_have_successor = self.last_init != Some(self.count_inits(0, 0).sent);
        let world = &mut *self.sim.world();
        match outcome {
            Ok(()) => {
                world.checks.transactions.committed(id, || "its commit is acknowledged".into());
                world.tally.add(
                    if self.flow == Flow::Implicit {
                        "transactions: commits of KIP-890"
                    } else {
                        "transactions: commits of the older flow"
                    },
                    1,
                );
                world.give_cue(Cue::WriteAcknowledged);
            }
            // An earlier attempt may have committed it, and a successor or the id's expiry have taken that off the record.
            Err(error)
                if self.coordinator.attempts > 1
                    && (may_have_successor || error == ResponseError::InvalidProducerIdMapping) => {}
            Err(error) => {
                world.checks.transactions.aborted(id, || format!("its commit is refused with {error:?}"))
            }
        }
        outcome
    }

    pub async fn abort(&mut self) -> Result<(), ResponseError> {
        self.sim.world().tally.add("transactions: aborts", 1);
        self.end(false).await
    }

    async fn end(&mut self, commits: bool) -> Result<(), ResponseError> {
        debug!("{} ends transaction {}, commits: {commits}", self.name, self.transaction);
        let request = of(|it: &mut EndTxnRequest| {
            (it.transactional_id, it.committed) = (self.id(), commits);
            (it.producer_id, it.producer_epoch) = (self.me().id.into(), self.me().epoch);
        });
        self.sim.world().give_cue(Cue::WriteSent);
        let version = if self.flow == Flow::Implicit { 5 } else { 1 };
        let answer = self.coordinator.call(&request, version, |it| it.error_code).await?;
        if self.flow == Flow::Implicit {
            self.go_on_as(answer.producer_id.0, answer.producer_epoch);
        }
        Ok(())
    }
}
