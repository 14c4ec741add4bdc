//! Makes a `send()` of KafkaJS fail where its retry would lose records, below the cluster version that has [gateways](crate::gateway).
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

use std::collections::BTreeSet;
use std::hash::{Hash, Hasher};
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHasher};
use shoal_base::{Frame, Moment, TopicId};
use shoal_metadata::{Delta, Image, Topic};
use shoal_partitions::{ReplicaHandle, SequenceHint};

use crate::ConnectionId;
use crate::connections::{Awaited, ClientProfile, Connections, Responder};

/// By then it has asked for metadata of its own accord.
const DEFAULT_METADATA_AGE: Duration = Duration::from_mins(5);
/// Sends that fail meanwhile await the same answer, and so fail with it.
const REFUSAL_WAITS: Duration = Duration::from_millis(300);
/// In a row. An old leader that does not hang up leaves the client no other way to new metadata than a retry.
const MOST_REFUSALS: u8 = 3;

#[derive(Default)]
pub(crate) struct SplitSends {
    /// Those that KafkaJS has written to, or may have.
    topics: FxHashMap<TopicId, Leaders>,
    /// When a partition of any topic last changed. That is cheaper to note than whether a leader did.
    stirred: FxHashMap<TopicId, Moment>,
    /// When the image was last replaced, as it is at a start. Any leader may have moved just before.
    replaced: Option<Moment>,
}

/// One connection's part in this.
#[derive(Default)]
pub(crate) struct SplitSender {
    /// Present once it has written to several partitions in one request.
    sender: Option<Sender>,
    /// When it was last given metadata. KafkaJS keeps that across connections, so a new one may know of no move.
    told: Option<Moment>,
}

#[derive(Default)]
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
    /// Takes a write of KafkaJS, with the topic of each of its partitions. If its connection splits sends, returns what that shows of its batches.
    pub(super) fn note_write(
        &mut self,
        connection: ConnectionId,
        topics: &[&Topic],
        image: &Image,
        connections: &mut Connections,
    ) -> Option<SequenceHint> {
        let client = connections.profile(connection);
        if !client.may_split_sends() {
            return None;
        }
        for topic in topics {
            if !self.topics.contains_key(&topic.id) {
                self.topics.insert(topic.id, Leaders::of(topic, self.last_move(topic, image)));
            }
        }
        let sender = &mut connections.notes(connection)?.split_sender.sender;
        let sender = if topics.len() > 1 { sender.get_or_insert_default() } else { sender.as_mut()? };
        (sender.has_written, sender.writes) = (true, sender.writes.saturating_add(1));
        Some(if client.may_rewind_sequences() {
            SequenceHint::SequenceReset { is_first: sender.writes == 1 }
        } else {
            SequenceHint::None
        })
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
        &self,
        now: Moment,
        to: &Responder,
        mut topics: impl Iterator<Item = &'a Topic>,
        replicas: &ReplicaHandle,
        connections: &mut Connections,
    ) -> bool {
        let notes = connections
            .notes(to.connection)
            .filter(|_| ClientProfile::may_precede_split_retry(to.header.version))
            .filter(|_| replicas.image().version < crate::gateway::SINCE);
        let Some(SplitSender { sender, told }) = notes.map(|it| &mut it.split_sender) else { return false };
        let is_news = |moved| *told < Some(moved) && now < moved + DEFAULT_METADATA_AGE;
        let stops = sender.as_ref().is_some_and(|it| it.has_written && it.refusals < MOST_REFUSALS)
            && topics.any(|it| {
                self.last_move(it, replicas.image()).is_some_and(is_news) || may_soon_move(it, replicas)
            });
        if !stops {
            *told = Some(now);
        }
        match sender {
            Some(sender) if stops => (sender.has_written, sender.refusals) = (false, sender.refusals + 1),
            Some(sender) => sender.refusals = 0,
            None => {}
        }
        stops
    }

    pub fn refuse(now: Moment, to: Responder, answer: Frame, connections: &mut Connections) {
        connections.delay(to, Awaited::Time(answer), Some(now + REFUSAL_WAITS));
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
