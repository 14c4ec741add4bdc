//! TxnOffsetCommit, and all else that passes between the coordinators of groups and those of transactions.
//!
//! A partition of the groups' topic takes part in a transaction as any other does. It asks for a permit before it keeps
//! offsets, is sent a marker, and asks about what is overdue.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_base::{
    About, BrokerId, LeaderEpoch, Marker, Moment, Now, PartitionId, ProducerEpoch, Ruling,
    TransactionMessage, mark,
};
use shoal_groups::{Caller, Committed, EarlierSets, Question, Transaction, TransactionNotice};
use shoal_kafka_codec::ErrorCode;
use shoal_kafka_codec::messages::txn_offset_commit_request::TxnOffsetCommitRequestTopic;
use shoal_kafka_codec::messages::txn_offset_commit_response::{
    TxnOffsetCommitResponsePartition, TxnOffsetCommitResponseTopic,
};
use shoal_kafka_codec::messages::{GroupId, TxnOffsetCommitRequest, TxnOffsetCommitResponse};
use shoal_metadata::Operation;
use shoal_partitions::ReplicaHandle;

use super::{Step, producer};
use crate::Api;
use crate::connections::{Connections, Responder};
use crate::failure::Outcome;
use crate::groups::{Held, awaits_cuts, caller, check_commit, partition_code, position};
use crate::handler::{Call, Handler};

/// From this version on, the request adds the group to the transaction (KIP-890).
const ADDS_SINCE: i16 = 5;
const KNOWS_ABORTABLE_SINCE: i16 = 4;
/// Then the question or its answer is taken for lost, and the client is told to ask again.
const LONGEST_WAIT: Duration = Duration::from_secs(1);
/// For so long after that, questions also go by way of a third broker.
const DETOURS_FOR: Duration = Duration::from_secs(30);

/// The questions that await a transaction's coordinator.
pub(crate) struct OffsetPermits {
    /// It begins at a random place, since an answer may be meant for an earlier run.
    serial: u64,
    asked: BTreeMap<u64, Asked>,
    detours_until: Moment,
}

struct Asked {
    until: Moment,
    coordinator: Option<BrokerId>,
    producer: ProducerEpoch,
    purpose: Purpose,
}

enum Purpose {
    Commit(Box<Commit>),
    Overdue { number: u64 },
}

struct Commit {
    to: Responder,
    group: GroupId,
    caller: Caller,
    positions: Committed,
    named: Named,
    /// A permit is void unless the group's partition still has this leader epoch, and no marker of its number has come.
    epoch: LeaderEpoch,
    marked: u64,
}

/// The partitions of a request, and what is wrong with each by itself.
struct Named {
    topics: Vec<TxnOffsetCommitRequestTopic>,
    errors: Vec<Option<ErrorCode>>,
}

impl Named {
    fn response(self, code: i16) -> TxnOffsetCommitResponse {
        offsets_committed(&self.topics, self.errors.into_iter().map(|error| partition_code(code, error)))
    }
}

/// The client sends the request again on this, to the same broker.
fn ask_again(connections: &Connections, to: &Responder) -> ErrorCode {
    match connections.profile(to.connection).repeats_offsets_while_loading(to.header.version) {
        true => ErrorCode::CoordinatorLoadInProgress,
        false => ErrorCode::UnknownTopicOrPartition,
    }
}

/// With a code for each partition.
pub(crate) fn offsets_committed(
    named: &[TxnOffsetCommitRequestTopic],
    mut codes: impl Iterator<Item = i16>,
) -> TxnOffsetCommitResponse {
    let topics = named.iter().map(|topic| {
        let partitions = topic.partitions.iter().zip(&mut codes).map(|(partition, code)| {
            TxnOffsetCommitResponsePartition::default()
                .with_partition_index(partition.partition_index)
                .with_error_code(code)
        });
        TxnOffsetCommitResponseTopic::default()
            .with_name(topic.name.clone())
            .with_partitions(partitions.collect())
    });
    TxnOffsetCommitResponse::default().with_topics(topics.collect())
}

impl Handler for TxnOffsetCommitRequest {
    fn step(&self, version: i16) -> Option<Step<'_>> {
        let has_own_epoch = version >= ADDS_SINCE;
        Some(Step::Offsets {
            group: &self.group_id,
            topics: &self.topics,
            producer: self.producer_id.0,
            has_own_epoch,
        })
    }

    fn name_offsets(&self, visit: &mut dyn FnMut(&str, Option<&str>)) {
        self.topics.iter().for_each(|topic| visit(&self.group_id, Some(&topic.name)));
    }

    fn ask_to_repeat(self: Box<Self>, api: &mut Api, to: Responder) {
        let codes = std::iter::repeat(ask_again(&api.connections, &to).code());
        api.connections.respond(to, &offsets_committed(&self.topics, codes));
    }

    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        let Call { now, replicas, to } = call;
        let (image, mut positions, mut errors) = (replicas.image(), Committed::new(), Vec::new());
        let profile = api.connections.profile(to.connection);
        for asked in &self.topics {
            let topic = to.rights.topic(image, Operation::Read, &asked.name);
            for it in &asked.partitions {
                let (offset, epoch) = (it.committed_offset, profile.meant_epoch(it.committed_leader_epoch));
                let checked = topic.and_then(|topic| {
                    let (id, new) =
                        position(topic, it.partition_index, offset, epoch, &it.committed_metadata)?;
                    check_commit(image, &self.group_id, id, &new).map(|()| (id, new))
                });
                errors.push(checked.map(|(id, position)| positions.insert(id, position)).err());
            }
        }
        let (named, group) = (Named { topics: self.topics, errors }, self.group_id);
        let led = to.rights.on_group(image, Operation::Read, &group).and_then(|()| {
            let home = shoal_groups::home_of(image, &group);
            home.and_then(|home| Some((home, replicas.leading(home).ok()?.epoch)))
                .ok_or(ErrorCode::NotCoordinator)
        });
        let cut = to.check_cut(image, &group, positions.keys().filter_map(|id| image.topic(id.topic)));
        let led = led.and_then(|led| cut.map(|()| led).map_err(|_| ask_again(&api.connections, &to)));
        let (home, epoch) = match led {
            Ok(_) if positions.is_empty() => return api.connections.respond(to, &named.response(0)),
            Ok(led) => led,
            Err(error) => return api.connections.respond(to, &named.response(error.code())),
        };
        let (id, adds) = (self.transactional_id.to_string(), to.header.version >= ADDS_SINCE);
        let mut topics = Vec::from_iter(positions.keys().map(|id| id.topic));
        topics.dedup();
        topics.retain(|&id| image.topic(id).is_some_and(|it| awaits_cuts(image, &group, it)));
        let about = match adds {
            _ if !topics.is_empty() => About::MirroredOffsets { id, adds, group: group.to_string(), topics },
            true => About::Add(id),
            false => About::Verify(id),
        };
        let caller = caller(&self.member_id, &self.group_instance_id, self.generation_id_or_member_epoch);
        let commit =
            Purpose::Commit(Box::new(Commit { to, group, caller, positions, named, epoch, marked: 0 }));
        api.offset_permits.ask(
            now,
            replicas,
            producer(self.producer_id, self.producer_epoch),
            home,
            about,
            commit,
        );
    }
}

impl OffsetPermits {
    pub fn new(seed: u64) -> Self {
        Self { serial: seed >> 1, asked: BTreeMap::new(), detours_until: Moment::START }
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.asked.values().next().map(|asked| asked.until)
    }

    pub(super) fn is_awaited(&self, producer: ProducerEpoch) -> bool {
        self.asked.values().any(|asked| asked.producer == producer)
    }

    pub(crate) fn positions_mut(&mut self, serial: u64) -> Option<&mut Committed> {
        match &mut self.asked.get_mut(&serial)?.purpose {
            Purpose::Commit(commit) => Some(&mut commit.positions),
            Purpose::Overdue { .. } => None,
        }
    }

    /// A third broker that does not pass a question on says that it cannot answer, and is quicker than the coordinator.
    fn take(&mut self, from: BrokerId, serial: u64, ruling: &Ruling) -> Option<Asked> {
        let counts = *ruling != Ruling::Unavailable || self.asked.get(&serial)?.coordinator == Some(from);
        counts.then(|| self.asked.remove(&serial))?
    }

    fn ask(
        &mut self,
        now: Now,
        replicas: &mut ReplicaHandle,
        producer: ProducerEpoch,
        partition: PartitionId,
        about: About,
        purpose: Purpose,
    ) {
        self.serial += 1;
        let topic = replicas.image().topic_named(shoal_transactions::TOPIC);
        let home = topic.map(|topic| PartitionId { topic: topic.id, index: producer.home() });
        let coordinator = home.and_then(|home| Some(replicas.leader_of(home)?.0));
        self.asked
            .insert(self.serial, Asked { until: now.at + LONGEST_WAIT, coordinator, producer, purpose });
        if let Some(coordinator) = coordinator {
            let question = TransactionMessage::Ask { serial: self.serial, producer, partition, about };
            if now.at < self.detours_until {
                replicas.send_transaction_around(now, coordinator, question.clone());
            }
            replicas.send_transaction(now, coordinator, question);
        }
    }
}

impl Api {
    pub(crate) fn handle_markers_for_groups(
        &mut self,
        now: Now,
        replicas: &ReplicaHandle,
        from: BrokerId,
        partition: PartitionId,
        markers: &[Marker],
    ) {
        for asked in self.offset_permits.asked.values_mut() {
            if let Purpose::Commit(commit) = &mut asked.purpose {
                let numbers = markers
                    .iter()
                    .filter(|marker| marker.producer.id == asked.producer.id)
                    .map(|marker| marker.number);
                commit.marked = numbers.fold(commit.marked, u64::max);
            }
        }
        self.groups.coordinator.handle_markers(now, replicas, from, partition.index, markers);
    }

    pub(crate) fn handle_ruling_for_groups(
        &mut self,
        now: Now,
        replicas: &mut ReplicaHandle,
        from: BrokerId,
        serial: u64,
        partition: PartitionId,
        ruling: &Ruling,
    ) {
        if let Ruling::Permit { .. }
        | Ruling::PermitOfOneAddition { .. }
        | Ruling::PermitOfUncountedAdditions { .. } = ruling
            && let Some(Asked { purpose: Purpose::Commit(commit), .. }) =
                self.offset_permits.asked.get(&serial)
            && let doubted = self.doubted_positions(replicas.image(), &commit.group, &commit.positions)
            && !doubted.is_empty()
        {
            let permit = Held::Permit { serial, partition, from, ruling: ruling.clone() };
            return self.await_ends(now, permit, doubted, replicas);
        }
        self.follow_ruling_for_groups(now, replicas, from, serial, partition, ruling);
    }

    pub(crate) fn follow_ruling_for_groups(
        &mut self,
        now: Now,
        replicas: &mut ReplicaHandle,
        from: BrokerId,
        serial: u64,
        partition: PartitionId,
        ruling: &Ruling,
    ) {
        let Some(Asked { producer, purpose, .. }) = self.offset_permits.take(from, serial, ruling) else {
            return;
        };
        let Commit { to, group, caller, positions, named, epoch, marked } = match purpose {
            Purpose::Commit(commit) => *commit,
            Purpose::Overdue { number } => {
                if *ruling == Ruling::NotOpen {
                    self.groups.coordinator.handle_unknown_transaction(
                        now,
                        replicas,
                        partition.index,
                        producer.id,
                        number,
                    );
                }
                return;
            }
        };
        let again = ask_again(&self.connections, &to);
        let error = match *ruling {
            // Its producer has yet to be told that the group is added, so these may be the offsets of the aborted one.
            Ruling::Permit { ref earlier, .. }
            | Ruling::PermitOfOneAddition { ref earlier, .. }
            | Ruling::PermitOfUncountedAdditions { ref earlier, .. }
                if to.header.version < ADDS_SINCE && earlier.iter().any(|marker| !marker.commits) =>
            {
                again
            }
            Ruling::Permit { number, .. }
            | Ruling::PermitOfOneAddition { number, .. }
            | Ruling::PermitOfUncountedAdditions { number, .. }
                if number > marked && replicas.leading(partition).is_ok_and(|it| it.epoch == epoch) =>
            {
                let Some(fence) = self.connections.fence(to.connection) else { return };
                self.groups.sender = fence.sender(to.connection);
                let earlier_sets = match ruling {
                    _ if !self
                        .connections
                        .profile(to.connection)
                        .repeats_offsets_whole(to.header.version) =>
                    {
                        EarlierSets::Own
                    }
                    Ruling::PermitOfOneAddition { .. } => EarlierSets::Late,
                    Ruling::PermitOfUncountedAdditions { .. } => EarlierSets::InDoubt,
                    _ => EarlierSets::Own,
                };
                let has_own_epoch = to.header.version >= ADDS_SINCE;
                let transaction = Transaction { producer, number, has_own_epoch, earlier_sets };
                let question = Question::CommitInTransaction(caller, positions, transaction);
                let call = Call { now, replicas, to };
                return self.groups.ask_one(call, Ok((&group, question)), move |_, answer| {
                    let is_loading = answer.code() == ErrorCode::CoordinatorLoadInProgress.code();
                    named.response(if is_loading { again.code() } else { answer.code() })
                });
            }
            Ruling::Permit { .. }
            | Ruling::PermitOfOneAddition { .. }
            | Ruling::PermitOfUncountedAdditions { .. }
            | Ruling::Pending
            | Ruling::Unavailable => again,
            Ruling::NotOpen if to.header.version >= KNOWS_ABORTABLE_SINCE => ErrorCode::TransactionAbortable,
            Ruling::NotOpen => ErrorCode::InvalidTxnState,
            Ruling::Fenced => ErrorCode::InvalidProducerEpoch,
            Ruling::UnknownProducer => ErrorCode::InvalidProducerIdMapping,
            Ruling::Full => ErrorCode::PolicyViolation,
        };
        self.connections.respond(to, &named.response(error.code()));
    }

    pub(crate) fn poll_offset_permits(&mut self, now: Now, replicas: &mut ReplicaHandle) {
        while let Some(first) =
            self.offset_permits.asked.first_entry().filter(|first| first.get().until <= now.at)
        {
            if let Purpose::Commit(commit) = first.remove().purpose {
                mark!("api: a transaction's offsets wait in vain for its coordinator");
                self.offset_permits.detours_until = now.at + DETOURS_FOR;
                let again = ask_again(&self.connections, &commit.to);
                self.connections.respond(commit.to, &commit.named.response(again.code()));
            }
        }
        while let Some(notice) = self.groups.coordinator.next_notice() {
            match notice {
                TransactionNotice::Marked { sender, partition, marker } => {
                    replicas.send_transaction(now, sender, TransactionMessage::Marked { partition, marker });
                }
                TransactionNotice::Overdue { partition, producer, number } => {
                    self.offset_permits.ask(
                        now,
                        replicas,
                        producer,
                        partition,
                        About::Overdue,
                        Purpose::Overdue { number },
                    );
                }
            }
        }
    }
}
