//! The transactions of one broker: finds the shard for each question and message, and gathers what they say.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use shoal_base::{
    About, BrokerId, Marker, Moment, Now, PartitionId, ProducerEpoch, ProducerOwner, Query, Ruling, TopicId,
    Traces, TransactionMessage,
};
use shoal_coordinator::{PresenceCheck, Readiness, Runtime, Sender, Tick, Ticket};
use shoal_metadata::Image;
use shoal_partitions::{ReplicaHandle, Waiter};
use shoal_status::TransactionTally;

use crate::limits::{LONGEST_ID, Room};
use crate::producer_ids::ProducerIds;
use crate::shard::{Shard, World};
use crate::{Asked, ExpectedOffsets, Outcome, Question, Refusal, home_of};

/// What the shards of a broker share.
#[derive(Default)]
pub struct Shared {
    pub answers: VecDeque<(Ticket, Outcome)>,
    pub messages: Vec<(BrokerId, TransactionMessage)>,
    /// Those that are to go by way of a third broker.
    pub detours: Vec<(BrokerId, TransactionMessage)>,
    pub expected_offsets: Vec<ExpectedOffsets>,
    pub producer_ids: ProducerIds,
    /// It counts the ids of the shards that serve.
    pub room: Room,
    pub tally: TransactionTally,
    /// When a term of ours last began or ended.
    pub last_election: Tick,
    /// By partition, the newest connection of each producer of the explicit flow when our last term there ended.
    pub connected: BTreeMap<u32, Vec<FormerConnection>>,
}

pub struct FormerConnection {
    pub producer: ProducerEpoch,
    pub opened: Tick,
    /// The number of the transaction that was open, and when the term ended.
    pub unfinished: Option<(u64, Tick)>,
}

#[derive(Default)]
pub struct Coordinator {
    runtime: Runtime<Shard>,
    shared: Shared,
}

impl Coordinator {
    /// For a producer without transactions. `None` while this broker is not registered.
    pub fn new_producer_id(&mut self, replicas: &ReplicaHandle, owner: ProducerOwner) -> Option<i64> {
        self.shared.producer_ids.next(replicas, owner)
    }

    /// What must be shown before a producer `starts`, or else before a question of the explicit flow is asked.
    pub fn doubt(
        &self,
        image: &Image,
        transactional_id: &str,
        starts: bool,
        sender: Sender,
    ) -> Option<PresenceCheck> {
        self.runtime.shard(home_of(image, transactional_id)?.index)?.doubt(transactional_id, starts, sender)
    }

    /// Whether a question of the explicit flow may have lain on its connection since a former term of ours.
    pub fn may_be_left_over(&self, image: &Image, transactional_id: &str, sender: Sender) -> bool {
        let shard = home_of(image, transactional_id).and_then(|id| self.runtime.shard(id.index));
        shard.is_some_and(|shard| shard.may_be_left_over(transactional_id, sender))
    }

    /// When the producer's newest connection was opened, if it has ended a transaction in its epoch, which a request may still mean.
    pub fn connected_after_an_end(&self, image: &Image, transactional_id: &str) -> Option<Tick> {
        self.runtime.shard(home_of(image, transactional_id)?.index)?.connected_after_an_end(transactional_id)
    }

    /// Exactly one answer follows.
    pub fn ask(&mut self, now: Now, replicas: &ReplicaHandle, asked: Asked) {
        let (ticket, name) = (asked.ticket, asked.transactional_id);
        let longest = replicas.image().settings().longest_transaction;
        let home = home_of(replicas.image(), name);
        let refusal = match (&asked.question, home.and_then(|id| self.runtime.shard_mut(replicas, id.index)))
        {
            _ if name.is_empty() || name.len() > LONGEST_ID => Refusal::InvalidId,
            (Question::Init { timeout, .. }, _) if timeout.is_zero() || *timeout > longest => {
                Refusal::InvalidTimeout
            }
            (_, Some((Readiness::Serving, shard))) => {
                return shard.handle(&mut World { now, replicas, shared: &mut self.shared }, asked);
            }
            (_, Some((readiness, _))) => readiness.into(),
            (_, None) => Refusal::NotCoordinator,
        };
        self.shared.answers.push_back((ticket, Err(refusal)));
    }

    /// Asks one shard for its list, whether or not this broker leads it.
    pub fn list_shard(&mut self, replicas: &ReplicaHandle, index: u32, ticket: Ticket) {
        match self.runtime.shard_mut(replicas, index) {
            Some((Readiness::Serving, shard)) => shard.list(ticket),
            _ => self.shared.answers.push_back((ticket, Err(Refusal::Loading))),
        }
    }

    /// Asks each shard for its ids. One answer follows for each ticket taken. Returns their size.
    pub fn list(&mut self, replicas: &ReplicaHandle, mut take_ticket: impl FnMut() -> Ticket) -> usize {
        for (readiness, shard) in self.runtime.shards_mut(replicas) {
            match readiness {
                Readiness::Serving => shard.list(take_ticket()),
                _ => self.shared.answers.push_back((take_ticket(), Err(readiness.into()))),
            }
        }
        self.shared.room.total() / 4
    }

    /// Has each shard that serves hold commits for so long from now. One answer follows for each ticket taken.
    pub fn pause(
        &mut self,
        now: Now,
        replicas: &ReplicaHandle,
        length: Duration,
        mut take_ticket: impl FnMut() -> Ticket,
    ) {
        for (_, shard) in self.runtime.shards_mut(replicas).filter(|it| it.0 == Readiness::Serving) {
            shard.pause(now.at, length, take_ticket());
        }
    }

    /// The groups and mirrored topics of which the producer's open transaction has offsets, if this broker coordinates it.
    pub fn mirrored_offsets(
        &self,
        image: &Image,
        transactional_id: &str,
        producer: ProducerEpoch,
    ) -> impl Iterator<Item = (&str, TopicId)> {
        let shard = home_of(image, transactional_id).and_then(|id| self.runtime.loaded_shard(id.index));
        shard.into_iter().flat_map(move |shard| shard.mirrored_offsets(transactional_id, producer))
    }

    /// Roughly what the id's partitions take in memory here.
    pub fn bytes_of(&self, image: &Image, transactional_id: &str) -> usize {
        let shard = home_of(image, transactional_id).and_then(|id| self.runtime.shard(id.index));
        shard.map_or(0, |shard| shard.bytes_of(transactional_id))
    }

    pub fn next_answer(&mut self) -> Option<(Ticket, Outcome)> {
        self.shared.answers.pop_front()
    }

    pub fn expected_offsets(&mut self) -> impl Iterator<Item = ExpectedOffsets> {
        self.shared.expected_offsets.drain(..)
    }

    /// A leader's [`TransactionMessage::Ask`]. A producer id that is at home elsewhere is not this transactional id's.
    pub fn handle_question(
        &mut self,
        now: Now,
        replicas: &ReplicaHandle,
        from: BrokerId,
        question: (u64, ProducerEpoch, PartitionId, &About),
    ) {
        let (serial, producer, partition, about) = question;
        match self.runtime.shard_mut(replicas, producer.home()) {
            Some((Readiness::Serving, shard)) => {
                let world = &mut World { now, replicas, shared: &mut self.shared };
                shard.handle_question(world, from, serial, producer, partition, about);
            }
            _ => {
                let answer = TransactionMessage::Answer { serial, partition, ruling: Ruling::Unavailable };
                self.shared.messages.push((from, answer));
            }
        }
    }

    pub fn handle_marked(
        &mut self,
        now: Now,
        replicas: &ReplicaHandle,
        partition: PartitionId,
        marker: Marker,
    ) {
        if let Some((Readiness::Serving, shard)) = self.runtime.shard_mut(replicas, marker.producer.home()) {
            shard.handle_marked(&mut World { now, replicas, shared: &mut self.shared }, partition, marker);
        }
    }

    pub fn handle_reply(&mut self, now: Now, replicas: &ReplicaHandle, query: Query, is_open: bool) {
        if let Some((Readiness::Serving, shard)) = self.runtime.shard_mut(replicas, query.producer.home()) {
            shard.handle_reply(&mut World { now, replicas, shared: &mut self.shared }, query, is_open);
        }
    }

    pub fn handle_last_marker(
        &mut self,
        now: Now,
        replicas: &ReplicaHandle,
        query: Query,
        marker: Option<Marker>,
    ) {
        if let Some((Readiness::Serving, shard)) = self.runtime.shard_mut(replicas, query.producer.home()) {
            shard.handle_last_marker(&mut World { now, replicas, shared: &mut self.shared }, query, marker);
        }
    }

    pub fn handle_traces(
        &mut self,
        now: Now,
        replicas: &ReplicaHandle,
        producer: i64,
        after: u64,
        traces: Vec<(PartitionId, Traces)>,
    ) {
        let home = ProducerEpoch { id: producer, epoch: 0 }.home();
        if let Some((Readiness::Serving, shard)) = self.runtime.shard_mut(replicas, home) {
            shard.handle_traces(
                &mut World { now, replicas, shared: &mut self.shared },
                producer,
                after,
                traces,
            );
        }
    }

    pub fn handle_image(&mut self, image: &Image) {
        self.shared.room.set_users(image.access().most_users());
    }

    pub fn handle_elected(&mut self, now: Now, image: &Image, id: PartitionId, tick: Tick) {
        self.shared.last_election = tick;
        self.runtime.handle_elected(&mut self.shared, now, image, id);
    }

    pub fn handle_deposed(&mut self, id: PartitionId, tick: Tick) {
        self.shared.last_election = tick;
        self.runtime.handle_deposed(&mut self.shared, id);
    }

    pub fn has_unreadable_log(&self) -> bool {
        self.runtime.has_unreadable_log()
    }

    /// The end of one of our appends or confirmations.
    pub fn handle_replicated(&mut self, now: Now, replicas: &ReplicaHandle, waiter: Waiter, succeeded: bool) {
        self.runtime.handle_replicated(&mut self.shared, now, replicas, waiter, succeeded);
    }

    /// Replication's notices must have been passed on first, so that no shard writes in another's epoch.
    pub fn poll(&mut self, now: Now, replicas: &mut ReplicaHandle) {
        self.runtime.poll(&mut self.shared, now, replicas);
        for (to, message) in self.shared.messages.drain(..) {
            replicas.send_transaction(now, to, message);
        }
        for (to, message) in self.shared.detours.drain(..) {
            replicas.send_transaction_around(now, to, message);
        }
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.runtime.deadline()
    }

    pub fn tally(&self, now: Moment) -> TransactionTally {
        let open = || self.runtime.shards().flat_map(Shard::open_since);
        TransactionTally {
            open: open().count(),
            longest_open: open().min().map_or(Duration::ZERO, |since| now - since),
            ids: self.runtime.shards().map(Shard::ids).sum(),
            bytes: self.shared.room.total(),
            ..self.shared.tally
        }
    }
}

impl From<Readiness> for Refusal {
    fn from(readiness: Readiness) -> Self {
        if readiness == Readiness::NotLeading { Self::NotCoordinator } else { Self::Loading }
    }
}
