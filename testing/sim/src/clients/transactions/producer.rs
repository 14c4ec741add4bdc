//! One run of a transactional producer, and of the consumer whose offsets it commits.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use kafka_protocol::ResponseError;
use kafka_protocol::messages::{
    AddOffsetsToTxnRequest, AddPartitionsToTxnRequest, DescribeTransactionsRequest, EndTxnRequest, GroupId,
    InitProducerIdRequest, JoinGroupRequest, OffsetCommitRequest, OffsetFetchRequest, SyncGroupRequest,
    TransactionalId, TxnOffsetCommitRequest,
};
use kafka_protocol::protocol::StrBytes;
use shoal_base::{Offset, ProducerEpoch};
use tracing::debug;

use super::coordinator::{Coordinator, GROUP, TRANSACTION};
use super::writer::{Habit, Work, Writer};
use crate::check::{Inits, Progress, TransactionId};
use crate::clients::samples::{add, of};
use crate::clients::text;
use crate::promise::broken;
use crate::world::Cue;
use crate::{Sim, TopicPartition, Trouble, secs};

const INSTANCE: &str = "only";
/// Longer than a storm, so it needs no heartbeats.
const SESSION_MS: i32 = 1_200_000;
/// The retry of a commit is promised its answer until the id has had so many more producers.
const SUCCESSORS: u32 = 8;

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
    pub writer: Writer,
    sim: Sim,
    name: Rc<str>,
    group_name: Rc<str>,
    /// Its member id and generation, once it has joined.
    member: Option<(StrBytes, i32)>,
    flow: Flow,
    me: Option<ProducerEpoch>,
    coordinator: Coordinator,
    group: Coordinator,
    transaction: TransactionId,
    /// How many had been sent with ours, if none could still take effect after it.
    last_init: Option<u32>,
    added: BTreeSet<TopicPartition>,
}

impl Sim {
    pub fn transactional_producer(&self, name: &str, group: &str, flow: Flow) -> TransactionalProducer {
        TransactionalProducer {
            transaction_timeout: secs(10),
            writer: Writer::new(self, name, flow),
            sim: self.clone(),
            name: name.into(),
            group_name: group.into(),
            member: None,
            flow,
            me: None,
            coordinator: Coordinator::new(self, TRANSACTION, name),
            group: Coordinator::new(self, GROUP, group),
            transaction: 0,
            last_init: None,
            added: BTreeSet::new(),
        }
    }
}

impl TransactionalProducer {
    /// See [`Coordinator`] for both.
    pub fn set_network(&mut self, request_timeout: Duration, lateness: f64) {
        for coordinator in [&mut self.coordinator, &mut self.group] {
            (coordinator.timeout, coordinator.lateness) = (request_timeout, lateness);
            coordinator.is_behind_proxy = self.writer.habit == Habit::NumbersOn;
        }
        (self.writer.request_timeout, self.writer.lateness) = (request_timeout, lateness);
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
        self.writer.begin_epoch();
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

    /// See [`Writer::write`].
    pub async fn write(&mut self, work: &mut Work) -> Result<(), Trouble> {
        for partition in &work.partitions {
            if self.flow == Flow::Explicit && self.added.insert(partition.clone()) {
                self.add_partition(partition).await.map_err(Trouble::Refused)?;
            }
        }
        let me = self.me();
        self.writer.write(me, self.transaction, work).await
    }

    /// For a transaction with an acknowledged write. Only what raises the epoch can have ended it.
    pub async fn check_description(&self) {
        let request = DescribeTransactionsRequest::default().with_transactional_ids(vec![self.id()]);
        let mut coordinator = Coordinator::new(&self.sim, TRANSACTION, &self.name);
        let Some(mut answer) = coordinator.call_once(&request, 0).await else { return };
        let (found, me, world) = (answer.transaction_states.remove(0), self.me(), &mut *self.sim.world());
        if (found.error_code, found.producer_id.0, found.producer_epoch) == (0, me.id, me.epoch)
            && !world.checks.transactions.is_waived
        {
            if &*found.transaction_state != "Ongoing" {
                broken!(
                    Atomicity,
                    "transaction {} is open, but described as {}",
                    self.transaction,
                    found.transaction_state
                );
            }
            world.tally.add("transactions: descriptions checked", 1);
        }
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

    /// The transaction has taken so many inputs after that position. Returns the next.
    pub async fn send_offset(
        &mut self,
        input: &TopicPartition,
        after: Position,
        inputs: Offset,
    ) -> Result<Position, ResponseError> {
        let request = self.offsets(input, after, inputs);
        self.add_group().await?;
        self.group
            .call(&request, self.version_of_offsets(), |it| it.topics[0].partitions[0].error_code)
            .await?;
        Ok(Some((self.transaction, request.topics[0].partitions[0].committed_offset)))
    }

    /// As KafkaJS: its offsets time out, it aborts, and leaves the socket open. They arrive in a transaction that has none of this input.
    pub async fn give_offset_up(
        &mut self,
        input: &TopicPartition,
        after: Position,
    ) -> Result<(), ResponseError> {
        let (request, mut connection) = (self.offsets(input, after, 1), self.group.connection().await);
        self.add_group().await?;
        self.abort().await?;
        self.begin();
        self.add_group().await?;
        self.sim.world().tally.add("transactions: offsets that come late over an open socket", 1);
        _ = connection.call(&request, self.version_of_offsets(), self.group.timeout).await;
        self.commit().await
    }

    /// Between two transactions its consumer commits the position too. One that is no member gives that up, since nothing
    /// would fence it while it waited.
    pub async fn commit_plainly(&mut self, input: &TopicPartition, position: Position) {
        let Some((transaction, offset)) = position else { return };
        let request = of(|it: &mut OffsetCommitRequest| {
            it.group_id = GroupId(text(&self.group_name));
            if let Some(member) = self.member.clone() {
                ((it.member_id, it.generation_id_or_member_epoch), it.group_instance_id) =
                    (member, Some(text(INSTANCE)));
            }
            add(&mut it.topics).name = input.topic_name();
            let position = add(&mut it.topics[0].partitions);
            (position.partition_index, position.committed_offset) = (input.index, offset);
            position.committed_metadata = Some(text(&transaction.to_string()));
        });
        if self.member.is_some() && self.sim.roll(|dice| dice.chance(0.5)) {
            self.group.call_once(&request, 8).await;
            return;
        }
        let mut connection = self.group.connection().await;
        connection.give_up();
        if self.member.is_some() || !self.may_have_successor() {
            debug!("{} gives up a plain commit of {offset}", self.name);
            self.sim.world().tally.add("transactions: plain commits that come late", 1);
            self.sim.send_late(connection, request, 8);
        }
    }

    fn may_have_successor(&self) -> bool {
        self.last_init != Some(self.count_inits(0, 0).sent)
    }

    fn version_of_offsets(&self) -> i16 {
        match self.flow {
            Flow::Implicit => 5,
            Flow::Explicit if self.writer.habit == Habit::SequenceReset => 1,
            Flow::Explicit => 3,
        }
    }

    async fn add_group(&mut self) -> Result<(), ResponseError> {
        if self.flow == Flow::Explicit {
            let request = of(|it: &mut AddOffsetsToTxnRequest| {
                (it.transactional_id, it.group_id) = (self.id(), GroupId(text(&self.group_name)));
                (it.producer_id, it.producer_epoch) = (self.me().id.into(), self.me().epoch);
            });
            self.coordinator.call(&request, 0, |it| it.error_code).await?;
        }
        Ok(())
    }

    fn offsets(&self, input: &TopicPartition, after: Position, inputs: Offset) -> TxnOffsetCommitRequest {
        let (me, group) = (self.me(), GroupId(text(&self.group_name)));
        let (offset, sent_ms) = (after.map_or(0, |(_, offset)| offset) + inputs, self.sim.world().unix_ms());
        let progress =
            Progress { group: self.group_name.clone(), after: after.map(|(id, _)| id), offset, sent_ms };
        self.sim.world().checks.transactions.send_offset(self.transaction, progress);
        of(|it: &mut TxnOffsetCommitRequest| {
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
        })
    }

    /// Only once all that the transaction has sent is acknowledged.
    pub async fn commit(&mut self) -> Result<(), ResponseError> {
        let id = self.transaction;
        self.sim.world().checks.transactions.send_commit(id);
        let before = self.count_inits(0, 0);
        let outcome = self.end(true).await;
        let may_be_forgotten =
            self.may_have_successor() && self.count_inits(0, 0).answered >= before.answered + SUCCESSORS;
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
            // An earlier attempt may have committed it, and successors or the id's expiry have taken that off the record.
            Err(error)
                if self.coordinator.attempts > 1
                    && (may_be_forgotten || error == ResponseError::InvalidProducerIdMapping) => {}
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
        let version = match self.flow {
            Flow::Implicit => 5,
            Flow::Explicit if self.writer.habit == Habit::NumbersOn => 3,
            Flow::Explicit => 1,
        };
        let answer = self.coordinator.call(&request, version, |it| it.error_code).await?;
        if self.flow == Flow::Implicit {
            self.go_on_as(answer.producer_id.0, answer.producer_epoch);
        }
        Ok(())
    }
}
