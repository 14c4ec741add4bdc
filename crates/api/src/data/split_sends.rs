//! Makes a `send()` of KafkaJS fail where its retry would lose records.
//!
//! That retry leaves out every broker that has answered, whatever it now leads, and whatever the partitioner now gives it.
//! So no part of a send that is split among brokers may be retried, and yet the client must learn of the new leader:
//!
//! 1. The old leader hangs up instead of refusing, as a dead one does. KafkaJS then takes its metadata for expired.
//! 2. It asks another broker for metadata before it retries. That one refuses for good, which fails the send.
//! 3. The next send asks again before it writes anything, and is answered.
//!
//! Only a connection that has written to several partitions in one request is treated so. Transactions are left alone,
//! since their abort needs metadata too, and KafkaJS never gets over one that fails.

use std::collections::{BTreeSet, VecDeque};
use std::hash::{Hash, Hasher};
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHasher};
use shoal_base::{BatchHeader, Frame, LeaderEpoch, Moment, ProducerEpoch, TopicId};
use shoal_metadata::{Delta, Image, Topic};
use shoal_partitions::{ReplicaHandle, Shown};

use crate::ConnectionId;
use crate::connections::{Connections, Responder};

const VERSION_OF_PRODUCE: i16 = 7;
const VERSION_OF_METADATA: i16 = 6;
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(30);
/// By then it has asked for metadata of its own accord.
const DEFAULT_METADATA_AGE: Duration = Duration::from_mins(5);
/// Sends that fail meanwhile await the same answer, and so fail with it.
const REFUSAL_WAITS: Duration = Duration::from_millis(300);
/// In a row. An old leader that does not hang up leaves the client no other way to new metadata than a retry.
const MOST_REFUSALS: u8 = 3;

/// Other clients give no epoch where they give no id. An idempotent one may be taken for it, but only if its version of
/// Metadata agrees too does it meet more than a hang-up.
pub(super) fn may_be_of_kafkajs(version: i16, timeout: Duration, batch: BatchHeader<'_>) -> bool {
    version == VERSION_OF_PRODUCE
        && batch.leader_epoch() == LeaderEpoch(0)
        && match batch.producer() {
            ProducerEpoch { id: -1, epoch } => epoch == 0,
            _ => timeout == DEFAULT_TIMEOUT,
        }
}

#[derive(Default)]
pub(crate) struct SplitSends {
    senders: FxHashMap<ConnectionId, Sender>,
    /// When each connection was last given metadata. KafkaJS keeps that across connections, so a new one may know of no move.
    told: FxHashMap<ConnectionId, Moment>,
    /// Those that KafkaJS has written to, or may have.
    topics: FxHashMap<TopicId, Leaders>,
    /// When a partition of any topic last changed. That is cheaper to note than whether a leader did.
    stirred: FxHashMap<TopicId, Moment>,
    /// When the image was last replaced, as it is at a start. Any leader may have moved just before.
    replaced: Option<Moment>,
    /// Soonest first, and at most one for each connection.
    refusals: VecDeque<(Moment, Responder, Frame)>,
}

struct Sender {
    /// Since its last refusal.
    has_written: bool,
    refusals: u8,
    /// Since its first to several partitions, and with that one.
    writes: u8,
}

struct Leaders {
    count: u32,
    hash: u64,
    moved: Option<Moment>,
}

impl SplitSends {
    /// Takes a write of KafkaJS, with the topic of each of its partitions. Returns whether its connection splits sends.
    pub(super) fn note_write(
        &mut self,
        connection: ConnectionId,
        topics: &[&Topic],
        image: &Image,
        connections: &Connections,
    ) -> bool {
        if connections.has_named_software(connection) {
            return false;
        }
        for topic in topics {
            if !self.topics.contains_key(&topic.id) {
                self.topics.insert(topic.id, Leaders::of(topic, self.last_move(topic, image)));
            }
        }
        if topics.len() > 1 {
            self.senders.entry(connection).or_insert_with(|| Sender {
                has_written: true,
                refusals: 0,
                writes: 0,
            });
        }
        self.senders
            .get_mut(&connection)
            .map(|it| (it.has_written, it.writes) = (true, it.writes.saturating_add(1)))
            .is_some()
    }

    /// Of the batches in the last write of a connection that splits sends.
    pub(super) fn shown(&self, connection: ConnectionId) -> Shown {
        Shown::WindsBack { is_first: self.senders.get(&connection).is_some_and(|it| it.writes == 1) }
    }

    /// When a leader of the topic may last have moved.
    fn last_move(&self, topic: &Topic, image: &Image) -> Option<Moment> {
        if let Some(leaders) = self.topics.get(&topic.id) {
            return leaders.moved;
        }
        let (first, mut has_ever_moved) = (image.first_epochs.of(topic.id), false);
        topic.partitions.peek_at_each(|_, it| has_ever_moved |= it.epoch > first);
        self.stirred.get(&topic.id).copied().max(self.replaced).filter(|_| has_ever_moved)
    }

    /// Whether this request for metadata may precede a retry, and is to be refused.
    pub fn stops<'a>(
        &mut self,
        now: Moment,
        to: &Responder,
        mut topics: impl Iterator<Item = &'a Topic>,
        replicas: &ReplicaHandle,
    ) -> bool {
        if to.header.version != VERSION_OF_METADATA {
            return false;
        }
        let told = self.told.get(&to.connection).copied();
        let is_news = |moved| told < Some(moved) && now < moved + DEFAULT_METADATA_AGE;
        let stops =
            self.senders.get(&to.connection).is_some_and(|it| it.has_written && it.refusals < MOST_REFUSALS)
                && topics.any(|it| {
                    self.last_move(it, replicas.image()).is_some_and(is_news) || may_soon_move(it, replicas)
                });
        if !stops {
            self.told.insert(to.connection, now);
        }
        match self.senders.get_mut(&to.connection) {
            Some(sender) if stops => (sender.has_written, sender.refusals) = (false, sender.refusals + 1),
            Some(sender) => sender.refusals = 0,
            None => {}
        }
        stops
    }

    pub fn refuse(&mut self, now: Moment, to: Responder, answer: Frame) {
        self.refusals.push_back((now + REFUSAL_WAITS, to, answer));
    }

    pub fn handle_image(&mut self, now: Moment, image: &Image, delta: &Delta) {
        if delta.everything || self.replaced.is_none() {
            self.replaced = Some(now);
            self.stirred.clear();
        }
        self.stirred.extend(delta.stirred_topics.iter().map(|&id| (id, now)));
        delta
            .topics
            .iter()
            .filter(|&&id| image.topic(id).is_none())
            .for_each(|id| _ = self.stirred.remove(id));
        let stirred =
            delta.topics.iter().chain(&delta.stirred_topics).filter(|it| self.topics.contains_key(it));
        let all = self.topics.keys().take_while(|_| delta.everything);
        for id in BTreeSet::from_iter(stirred.chain(all).copied()) {
            if let Some((was, topic)) = self.topics.remove(&id).zip(image.topic(id)) {
                let moved = if hash_of(topic, was.count) == was.hash { was.moved } else { Some(now) };
                self.topics.insert(id, Leaders::of(topic, moved));
            }
        }
    }

    pub fn forget(&mut self, connection: ConnectionId) {
        self.senders.remove(&connection);
        self.told.remove(&connection);
    }

    pub fn poll(&mut self, now: Moment, connections: &mut Connections) {
        while let Some((_, to, answer)) = self.refusals.pop_front_if(|it| it.0 <= now) {
            connections.reply(to, answer);
        }
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.refusals.front().map(|it| it.0)
    }
}

impl Leaders {
    fn of(topic: &Topic, moved: Option<Moment>) -> Self {
        let count = topic.partitions.len() as u32;
        Self { count, hash: hash_of(topic, count), moved }
    }
}

/// Of the leaders of so many partitions.
fn hash_of(topic: &Topic, count: u32) -> u64 {
    let mut hasher = FxHasher::default();
    topic.partitions.peek_at_each(|index, partition| {
        if index < count {
            partition.leader.hash(&mut hasher);
        }
    });
    hasher.finish()
}

/// A client sees a crash as soon as we do, and before the controller has decided anything.
fn may_soon_move(topic: &Topic, replicas: &ReplicaHandle) -> bool {
    let mut is_lost = false;
    topic.partitions.peek_at_each(|_, it| is_lost |= it.leader.is_some_and(|it| replicas.lacks_link_to(it)));
    is_lost
}
