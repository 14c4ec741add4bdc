//! Share groups at the leaders of their partitions: sessions, locks, and the requests that wait for records or for a coordinator.

mod inflation;
mod letters;
mod mail;
mod opening;
mod pending;
mod queue;
mod request;
mod sessions;
mod taking;
mod window;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use shoal_base::{Account, BrokerId, Moment, Now, PartitionId, Shares, earliest, mark};
use shoal_kafka_codec::ErrorCode;
use shoal_metadata::{Delta, GroupConfig, Image};
use shoal_partitions::{Claim, ConnectionId, Isolation, ReplicaHandle};

use self::inflation::Inflation;
pub use self::letters::check_topic_for_letters;
use self::pending::Pending;
use self::queue::{Queue, QueueKey, Voice};
pub use self::request::{Answer, Delivery, Fetch, Named, Part, Request, SessionStep};
use self::sessions::Sessions;
use self::taking::Supply;
use self::window::SessionId;
pub use self::window::{Acknowledgement, Verdict};
use crate::ToLeader;

/// What the sessions and locks of one broker take, by their users. Without room no session opens, and no new record is locked.
type Room = Shares<{ 512 << 20 }>;

/// A later request has a higher one.
type RequestId = u64;

pub struct Dispatcher {
    me: BrokerId,
    sessions: Sessions,
    queues: BTreeMap<QueueKey, Queue>,
    /// Those that the next poll must visit.
    stirred: BTreeSet<QueueKey>,
    alarms: BTreeSet<(Moment, QueueKey)>,
    requests: BTreeMap<RequestId, Pending>,
    by_connection: BTreeMap<ConnectionId, RequestId>,
    deadlines: BTreeSet<(Moment, RequestId)>,
    answers: VecDeque<(ConnectionId, Result<Answer, ErrorCode>)>,
    inflation: Inflation,
    serials: u64,
    room: Room,
}

impl Dispatcher {
    pub fn new(me: BrokerId, seed: u64) -> Self {
        Self {
            me,
            sessions: Sessions::default(),
            queues: BTreeMap::new(),
            stirred: BTreeSet::new(),
            alarms: BTreeSet::new(),
            requests: BTreeMap::new(),
            by_connection: BTreeMap::new(),
            deadlines: BTreeSet::new(),
            answers: VecDeque::new(),
            inflation: Inflation::NONE,
            // An answer to an earlier run's question must not pass for one to ours.
            serials: seed >> 1,
            room: Room::default(),
        }
    }

    pub fn next_answer(&mut self) -> Option<(ConnectionId, Result<Answer, ErrorCode>)> {
        self.answers.pop_front()
    }

    /// The client no longer waits for its answer, which follows at once and hands out nothing.
    pub fn handle_given_up(&mut self, now: Now, image: &Image, connection: ConnectionId) {
        if let Some(&id) = self.by_connection.get(&connection) {
            self.finish(now.at, image, id, false);
        }
    }

    pub fn handle_closed(&mut self, now: Now, image: &Image, connection: ConnectionId) {
        self.handle_given_up(now, image, connection);
        for session in self.sessions.of_connection(connection) {
            self.end_session(now.at, image, session);
        }
    }

    /// The partition may have more to read, or reads may have passed its barrier.
    #[inline]
    pub fn wake(&mut self, id: PartitionId) {
        if !self.queues.is_empty() {
            self.wake_queues(id);
        }
    }

    fn wake_queues(&mut self, id: PartitionId) {
        for (key, queue) in self.queues.range_mut((id, Default::default())..).take_while(|it| it.0.0 == id) {
            queue.supply = Supply::Perhaps;
            self.stirred.insert(key.clone());
        }
    }

    /// We were deposed, or lead in a new epoch. Its locks are void.
    pub fn handle_leader_moved(&mut self, now: Now, replicas: &ReplicaHandle, id: PartitionId) {
        let epoch = replicas.leading(id).ok().map(|it| it.epoch);
        let of_partition = self.queues.range((id, Default::default())..).take_while(|it| it.0.0 == id);
        for key in Vec::from_iter(of_partition.filter(|it| Some(it.1.epoch) != epoch).map(|it| it.0.clone()))
        {
            self.drop_queue(now.at, replicas.image(), &key, ErrorCode::NotLeaderOrFollower);
        }
    }

    pub fn handle_image(&mut self, now: Now, image: &Image, delta: &Delta) {
        self.room.set_users(image.access().most_users());
        // Their clients ask again, and are judged anew.
        if delta.everything || delta.acls {
            for id in Vec::from_iter(self.requests.keys().copied()) {
                self.stop_waiting(now.at, image, id);
            }
        }
        if delta.everything || !delta.topics.is_empty() {
            for key in
                Vec::from_iter(self.queues.keys().filter(|it| image.partition(it.0).is_none()).cloned())
            {
                self.drop_queue(now.at, image, &key, ErrorCode::UnknownTopicId);
            }
        }
        if delta.everything || !delta.stirred_topics.is_empty() {
            self.stirred.extend(self.queues.iter().filter(|it| it.1.awaits_others()).map(|it| it.0.clone()));
        }
    }

    pub fn handle_answer(
        &mut self,
        now: Now,
        replicas: &ReplicaHandle,
        group: &str,
        id: PartitionId,
        answer: ToLeader,
    ) {
        let (key, image) = ((id, group.into()), replicas.image());
        if answer == ToLeader::LettersOwed {
            _ = self.queue_for(now.at, replicas, Account::UNBOUND, &key.1, id, false);
        }
        match self.queues.get_mut(&key).map(|queue| queue.handle_answer(answer)) {
            Some(true) => _ = self.stirred.insert(key),
            Some(false) => {
                mark!("shares: a leader is fenced");
                self.drop_queue(now.at, image, &key, ErrorCode::NotLeaderOrFollower);
            }
            None => {}
        }
    }

    pub fn poll(&mut self, now: Now, replicas: &mut ReplicaHandle) {
        while let Some(&(_, id)) = self.deadlines.first().filter(|it| it.0 <= now.at) {
            self.handle_deadline(now.at, replicas.image(), id);
        }
        self.stirred.extend(self.alarms.iter().take_while(|it| it.0 <= now.at).map(|it| it.1.clone()));
        if self.stirred.is_empty() {
            return;
        }
        // All advance before any is served, so that a fetch walks its partitions once. All are served before any speaks, so that
        // one save has all that this poll changes.
        let stirred = self.stirred.clone();
        stirred.iter().for_each(|key| self.visit(now, replicas, key, Queue::advance));
        stirred.iter().for_each(|key| self.serve(now, replicas, key));
        while let Some(key) = self.stirred.pop_first() {
            self.visit(now, replicas, &key, |queue, voice, _, _| queue.speak(voice));
            self.release_saved(now, replicas, &key);
            self.update_books(now.at, key);
        }
    }

    pub fn deadline(&self) -> Option<Moment> {
        let stirred = self.stirred.first().map(|_| Moment::START);
        earliest([stirred, self.alarms.first().map(|it| it.0), self.deadlines.first().map(|it| it.0)])
    }

    fn visit(
        &mut self,
        now: Now,
        replicas: &mut ReplicaHandle,
        key: &QueueKey,
        act: fn(&mut Queue, &mut Voice, &mut u64, &mut Inflation),
    ) {
        if let Some(queue) = self.queues.get_mut(key) {
            let config = &replicas.image().shared_group_config(&key.1);
            let voice = &mut Voice { now, me: self.me, key, config, replicas };
            act(queue, voice, &mut self.serials, &mut self.inflation);
        }
    }

    fn serve(&mut self, now: Now, replicas: &mut ReplicaHandle, key: &QueueKey) {
        while let Some(queue) = self.queues.get_mut(key).filter(|it| it.supply == Supply::Perhaps)
            && queue.tenure().is_some()
            && let Some(&first) = queue.hungry.first()
            && self.fill(now, replicas, first)
        {}
    }

    fn release_saved(&mut self, now: Now, replicas: &mut ReplicaHandle, key: &QueueKey) {
        while let Some(tenure) = self.queues.get_mut(key).and_then(Queue::tenure)
            && let Some(&awaited) = tenure.awaited.front().filter(|it| it.version <= tenure.saved)
        {
            // A deposed leader's tenure lasts until its successor opens one, and it must not serve what that has deleted.
            let passage =
                awaited.arrival.map_or(Ok(None), |it| replicas.pass_barrier(now, key.0, it, Claim::Presence));
            if matches!(passage, Ok(Some(_))) {
                return;
            }
            tenure.awaited.pop_front();
            let is_denied = awaited.claim.is_some_and(|it| tenure.denied.contains(&it));
            self.conclude(now.at, replicas.image(), awaited, passage.err(), is_denied);
        }
    }

    fn update_books(&mut self, now: Moment, key: QueueKey) {
        let Some(queue) = self.queues.get_mut(&key) else { return };
        if queue.is_dispensable(now) {
            mark!("shares: an unused queue is dropped");
            return drop(self.remove_queue(&key));
        }
        let ((account, charged), alarm) = (queue.charged, queue.deadline(now));
        queue.charged.1 = queue.bytes();
        self.room.change(account, charged, queue.charged.1);
        if alarm != queue.alarm {
            if let Some(at) = std::mem::replace(&mut queue.alarm, alarm) {
                self.alarms.remove(&(at, key.clone()));
            }
            self.alarms.extend(alarm.map(|at| (at, key)));
        }
    }

    fn remove_queue(&mut self, key: &QueueKey) -> Option<Queue> {
        let queue = self.queues.remove(key)?;
        self.room.change(queue.charged.0, queue.charged.1, 0);
        queue.alarm.into_iter().for_each(|at| _ = self.alarms.remove(&(at, key.clone())));
        Some(queue)
    }

    /// All who wait for it are told the error.
    fn drop_queue(&mut self, now: Moment, image: &Image, key: &QueueKey, error: ErrorCode) {
        let Some(mut queue) = self.remove_queue(key) else { return };
        for awaited in queue.tenure().map(|it| std::mem::take(&mut it.awaited)).unwrap_or_default() {
            self.conclude(now, image, awaited, Some(error), false);
        }
        for id in queue.hungry {
            self.refuse_fetch(now, image, id, key.0, error);
        }
    }

    fn end_session(&mut self, now: Moment, image: &Image, id: SessionId) {
        let Some(session) = self.sessions.remove(id, &mut self.room) else { return };
        for request in session.unanswered {
            self.finish(now, image, request, false);
        }
        for key in session.locked_in.into_iter().map(|it| (it, session.group.clone())) {
            if let Some(queue) = self.queues.get_mut(&key) {
                queue
                    .tenure()
                    .into_iter()
                    .for_each(|it| it.window.end_locks_of(id, image.group_config(&key.1)));
                queue.supply = Supply::Perhaps;
                self.stirred.insert(key);
            }
        }
    }
}

fn isolation(config: &GroupConfig) -> Isolation {
    if config.reads_committed { Isolation::ReadCommitted } else { Isolation::ReadUncommitted }
}
