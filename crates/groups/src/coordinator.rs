//! The groups of one broker: finds each question's shard, and gathers the answers.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::SmallRng;
use shoal_base::{BrokerId, LeaderEpoch, Marker, Moment, Now, PartitionId, earliest, mark};
use shoal_coordinator::{Readiness, Runtime};
use shoal_metadata::{Delta, Image};
use shoal_partitions::{ReplicaHandle, Waiter};
use shoal_shares::{Message, Post, ToCoordinator, ToLeader};

use crate::context::World;
use crate::hosted::{FormerTerm, Hosted};
use crate::limits::{LONGEST_ID, Room};
use crate::offsets::Offsets;
use crate::silence::LongSilent;
use crate::{
    Asked, Outcome, PresenceCheck, Question, Refusal, Sender, Tick, Ticket, TransactionNotice, home_of,
};

/// Java's consumer repeats a heartbeat of the consumer protocol at once when it is told to ask again.
const BEATS_ARE_REFUSED_AFTER: Duration = Duration::from_millis(100);

/// What the shards of a broker share.
pub struct Shared {
    pub former_terms: BTreeMap<PartitionId, FormerTerm>,
    /// What a shard leaves to the one that replaces it within its term.
    pub long_silent: BTreeMap<PartitionId, Vec<LongSilent>>,
    pub tick: Tick,
    /// With the connections whose clients are in doubt.
    pub doubts: Vec<(u64, PresenceCheck)>,
    pub answers: VecDeque<(Ticket, Outcome)>,
    /// Heartbeats that are refused, and when they will be told.
    refused_beats: VecDeque<(Moment, Ticket, Refusal)>,
    pub notices: VecDeque<TransactionNotice>,
    pub to_leaders: Vec<(Post, Message)>,
    /// Share groups, each with a partition whose leader must write dead letters.
    pub reminders: Vec<(String, PartitionId)>,
    /// Grows when a topic is created, grown or deleted, and when an ACL changes.
    pub topics_version: u64,
    pub rng: SmallRng,
    /// It counts the groups of the shards that serve.
    pub room: Room,
    /// Set by a group that has something which has expired since [`ReplicaHandle::confirmed_time`].
    pub wants_time_confirmed: bool,
    /// The topics, partitions and pairs that groups have walked since the last poll began.
    pub effort: usize,
}

impl Shared {
    pub fn new(seed: u64) -> Self {
        Self {
            former_terms: BTreeMap::new(),
            long_silent: BTreeMap::new(),
            tick: Tick::default(),
            doubts: Vec::new(),
            answers: VecDeque::new(),
            refused_beats: VecDeque::new(),
            notices: VecDeque::new(),
            to_leaders: Vec::new(),
            reminders: Vec::new(),
            topics_version: 0,
            rng: SmallRng::seed_from_u64(seed),
            room: Room::default(),
            wants_time_confirmed: false,
            effort: 0,
        }
    }

    pub fn refuse_beat_slowly(&mut self, now: Moment, ticket: Ticket, refusal: Refusal) {
        self.refused_beats.push_back((now + BEATS_ARE_REFUSED_AFTER, ticket, refusal));
    }
}

pub struct Coordinator {
    runtime: Runtime<Hosted>,
    shared: Shared,
}

impl Coordinator {
    pub fn new(seed: u64) -> Self {
        Self { runtime: Runtime::default(), shared: Shared::new(seed) }
    }

    /// Exactly one answer follows. That to a join or a sync waits for the other members.
    ///
    /// Returns the size of the answers and records that this made, which are held until they are replicated.
    pub fn ask(&mut self, now: Now, replicas: &ReplicaHandle, asked: Asked<&str>) -> usize {
        let (ticket, group) = (asked.ticket, asked.group);
        let home = home_of(replicas.image(), group);
        let refusal = match home.and_then(|id| self.runtime.shard_mut(replicas, id.index)) {
            _ if group.len() > LONGEST_ID => Some(Refusal::InvalidGroupId),
            Some((Readiness::Serving, hosted)) => {
                return hosted.put(&mut World::new(now, replicas, &mut self.shared), asked);
            }
            Some((Readiness::Loading, _))
                if matches!(
                    asked.question,
                    Question::Beat(_) | Question::Share(crate::ShareQuestion::Beat(_))
                ) =>
            {
                self.shared.refuse_beat_slowly(now.at, ticket, Refusal::Loading);
                None
            }
            Some((Readiness::Loading, hosted)) => {
                (!hosted.early_commits.keep(now.at, asked)).then_some(Refusal::Loading)
            }
            Some((readiness, _)) => Some(readiness.into()),
            None => Some(Refusal::NotCoordinator),
        };
        self.shared.answers.extend(refusal.map(|refusal| (ticket, Err(refusal))));
        0
    }

    /// What must be shown before a producer's offsets are asked for.
    pub fn doubt_producer(
        &self,
        home: PartitionId,
        producer: i64,
        has_own_epoch: bool,
        sender: Sender,
    ) -> Option<PresenceCheck> {
        self.runtime.shard(home.index)?.producers.doubt(producer, has_own_epoch, sender)
    }

    /// Roughly what the group takes in memory here.
    pub fn bytes_of(&self, image: &Image, group: &str) -> usize {
        let hosted = home_of(image, group).and_then(|id| self.runtime.shard(id.index));
        hosted.map_or(0, |hosted| hosted.shard.bytes_of(group))
    }

    /// As it is in memory, which may not be durable or whole.
    pub fn offset_of(&self, image: &Image, group: &str, id: PartitionId) -> Option<shoal_base::Offset> {
        self.offsets_of(image, group)?.offset_of(id)
    }

    /// Likewise, the topics in which it has a commit.
    pub fn topics_of(&self, image: &Image, group: &str) -> impl Iterator<Item = shoal_base::TopicId> {
        self.offsets_of(image, group).into_iter().flat_map(Offsets::topics)
    }

    fn offsets_of(&self, image: &Image, group: &str) -> Option<&Offsets> {
        self.runtime.shard(home_of(image, group)?.index)?.shard.offsets_of(group)
    }

    /// Asks one shard for its list, whether or not this broker leads it.
    pub fn list_shard(&mut self, replicas: &ReplicaHandle, index: u32, ticket: Ticket) {
        match self.runtime.shard_mut(replicas, index) {
            Some((Readiness::Serving, hosted)) => _ = hosted.shard.list(ticket),
            _ => self.shared.answers.push_back((ticket, Err(Refusal::Loading))),
        }
    }

    /// Asks each shard for its groups. One answer follows for each ticket taken. Returns their size.
    pub fn list(&mut self, replicas: &ReplicaHandle, mut take_ticket: impl FnMut() -> Ticket) -> usize {
        let mut bytes = 0;
        for (readiness, hosted) in self.runtime.shards_mut(replicas) {
            match readiness {
                Readiness::Serving => bytes += hosted.shard.list(take_ticket()),
                _ => self.shared.answers.push_back((take_ticket(), Err(readiness.into()))),
            }
        }
        bytes
    }

    pub fn next_answer(&mut self) -> Option<(Ticket, Outcome)> {
        self.shared.answers.pop_front()
    }

    /// Ends transactions in a partition of our topic. If we serve it, `from` is told once that is durable.
    pub fn handle_markers(
        &mut self,
        now: Now,
        replicas: &ReplicaHandle,
        from: BrokerId,
        index: u32,
        markers: &[Marker],
    ) {
        if let Some((Readiness::Serving, hosted)) = self.runtime.shard_mut(replicas, index) {
            hosted.mark(&mut World::new(now, replicas, &mut self.shared), from, markers);
        }
    }

    /// From the leader of a partition that a share group reads. If we serve the group, the answer goes `back` once it is durable.
    pub fn handle_share_leader(
        &mut self,
        now: Now,
        replicas: &ReplicaHandle,
        back: Post,
        (group, partition): (String, PartitionId),
        question: ToCoordinator,
    ) {
        let home = home_of(replicas.image(), &group);
        if let Some((Readiness::Serving, hosted)) =
            home.and_then(|id| self.runtime.shard_mut(replicas, id.index))
        {
            hosted.shard.visit(&mut World::new(now, replicas, &mut self.shared), &group, None, |it, cx| {
                let answer = it.hear_leader(cx, partition, question);
                let message =
                    answer.map(|answer| Message::ToLeader { group: group.clone(), partition, answer });
                cx.turn.outputs.extend(message.map(|it| crate::context::Output::ToLeader(back, it)));
            });
        }
    }

    /// Those in which a share group has progress, as that is in memory, each with the epoch of that.
    pub fn share_partitions(&self, image: &Image, group: &str) -> Vec<(PartitionId, Option<LeaderEpoch>)> {
        let shard = home_of(image, group).and_then(|id| self.runtime.shard(id.index));
        let progress =
            shard.and_then(|it| it.shard.share_of(group)).into_iter().flat_map(|it| it.progress(image));
        progress.map(|(id, it)| (id, it.epoch())).collect()
    }

    /// The producer's transactions that have pending offsets in a partition of our topic, if we serve that.
    pub fn pending_numbers(
        &mut self,
        replicas: &ReplicaHandle,
        index: u32,
        producer: i64,
    ) -> Option<Vec<u64>> {
        let (readiness, hosted) = self.runtime.shard_mut(replicas, index)?;
        (readiness == Readiness::Serving).then(|| hosted.shard.pending_numbers(producer))
    }

    /// The transaction of this producer and number is known to nobody, so its offsets will never count.
    pub fn handle_unknown_transaction(
        &mut self,
        now: Now,
        replicas: &ReplicaHandle,
        index: u32,
        producer: i64,
        number: u64,
    ) {
        if let Some((Readiness::Serving, hosted)) = self.runtime.shard_mut(replicas, index) {
            hosted.shard.end_transaction(
                &mut World::new(now, replicas, &mut self.shared),
                producer,
                number,
                false,
            );
        }
    }

    pub fn next_notice(&mut self) -> Option<TransactionNotice> {
        self.shared.notices.pop_front()
    }

    /// For each connection that opens, and for each request that may hold a question or be followed by one.
    pub fn tick(&mut self) -> Tick {
        self.shared.tick.advance()
    }

    /// A question of this connection waits for [`Self::handle_present`].
    pub fn next_doubt(&mut self) -> Option<(u64, PresenceCheck)> {
        self.shared.doubts.pop()
    }

    /// The connection's client was still there after that tick.
    pub fn handle_present(&mut self, now: Now, replicas: &ReplicaHandle, connection: u64, present: Tick) {
        for Asked { ticket, account, sender, group, question } in self.take_fenced(connection) {
            let sender = Sender { present, ..sender };
            self.ask(now, replicas, Asked { ticket, account, sender, group: &group, question });
        }
    }

    fn take_fenced(&mut self, connection: u64) -> Vec<Asked<String>> {
        self.runtime.idle_shards_mut().flat_map(|hosted| hosted.fenced.take(connection)).collect()
    }

    /// The connection's client has hung up. What it has asked and still waits is dropped.
    pub fn handle_given_up(&mut self, connection: u64) {
        let fenced = self.take_fenced(connection);
        mark!("groups: a late commit is dropped", if !fenced.is_empty());
        let early =
            self.runtime.idle_shards_mut().filter_map(|hosted| hosted.early_commits.give_up(connection));
        let tickets = early.chain(fenced.into_iter().map(|asked| asked.ticket));
        self.shared.answers.extend(tickets.map(|ticket| (ticket, Err(Refusal::NotCoordinator))));
    }

    pub fn handle_image(&mut self, image: &Image, delta: &Delta) {
        self.shared.room.set_users(image.access().most_users());
        self.shared.topics_version += u64::from(delta.everything || delta.acls || !delta.topics.is_empty());
    }

    pub fn handle_elected(&mut self, now: Now, image: &Image, id: PartitionId) {
        self.runtime.handle_elected(&mut self.shared, now, image, id);
        self.shared.long_silent.remove(&id);
    }

    pub fn handle_deposed(&mut self, id: PartitionId) {
        if let Some(term) = self.runtime.handle_deposed(&mut self.shared, id) {
            let former = FormerTerm { epoch: term.epoch, ended: self.shared.tick.advance() };
            self.shared.former_terms.insert(id, former);
            self.shared.long_silent.remove(&id);
        }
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
        while let Some((_, ticket, refusal)) =
            self.shared.refused_beats.pop_front_if(|(at, ..)| *at <= now.at)
        {
            self.shared.answers.push_back((ticket, Err(refusal)));
        }
        self.shared.effort = 0;
        self.runtime.poll(&mut self.shared, now, replicas);
        self.shared.to_leaders.drain(..).for_each(|(post, message)| post.send(now, replicas, &message));
        for (group, partition) in self.shared.reminders.drain(..) {
            if let Some((leader, _)) = replicas.leader_of(partition) {
                let message = Message::ToLeader { group, partition, answer: ToLeader::LettersOwed };
                Post::direct(replicas.me(), leader).send_both_ways(now, replicas, &message);
            }
        }
        if std::mem::take(&mut self.shared.wants_time_confirmed) {
            replicas.confirm_time(now);
        }
    }

    pub fn deadline(&self) -> Option<Moment> {
        earliest([self.runtime.deadline(), self.shared.refused_beats.front().map(|&(at, ..)| at)])
    }
}

impl From<Readiness> for Refusal {
    fn from(readiness: Readiness) -> Self {
        if readiness == Readiness::NotLeading { Self::NotCoordinator } else { Self::Loading }
    }
}
