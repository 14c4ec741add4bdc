//! One idempotent producer: routes its partitions' [`Lane`]s to one [`link`] for each leader.
//!
//! It behaves as Java's does. When one batch for a broker is ready, all that wait for that broker go with it,
//! and a request to a silent broker is waited out even if a new leader is already known.

mod lane;
mod link;

use std::sync::{Arc, Mutex, MutexGuard};

use kafka_protocol::ResponseError;
use kafka_protocol::messages::produce_response::PartitionProduceResponse;
use rustc_hash::FxHashMap;
use shoal_client::{BrokerId, Client, Topic};
use tokio::sync::Notify;

use self::lane::{Lane, Ticket};
use crate::clock::{Micros, micros};
use crate::context::{Context, Subject};
use crate::record::{RecordId, Write};
use crate::setup::Outfit;

pub struct Producer {
    context: Arc<Context>,
    subject: Arc<Subject>,
    /// Among the producers of its topic.
    index: u32,
    kafka_id: i64,
    client: Client,
    topic: Arc<Topic>,
    state: Mutex<State>,
}

struct State {
    routes: Vec<Route>,
    queues: FxHashMap<BrokerId, Queue>,
    /// Partitions that wait out a backoff. One timer runs while there are any.
    resting: Vec<usize>,
}

struct Route {
    lane: Lane,
    /// Where its batches in flight have gone. Later ones must follow them.
    broker: BrokerId,
    place: Place,
}

#[derive(Clone, Copy, PartialEq)]
enum Place {
    Idle,
    /// In the queue of its route's broker.
    Queued,
    Resting,
}

/// The partitions that have something for one broker.
#[derive(Default)]
struct Queue {
    /// May hold some that have since gone elsewhere.
    partitions: Vec<usize>,
    send_at: Option<Micros>,
    /// Rung when `send_at` comes closer.
    bell: Arc<Notify>,
}

impl Producer {
    pub fn new(context: Arc<Context>, subject: Arc<Subject>, index: u32, outfit: Outfit) -> Self {
        let Outfit { id: kafka_id, epoch, client, topic } = outfit;
        let lane = || Lane::new(epoch, subject.stream.batch_bytes);
        let route = |_| Route { lane: lane(), broker: BrokerId(-1), place: Place::Idle };
        let routes = subject.partitions().map(route).collect();
        let state = Mutex::new(State { routes, queues: FxHashMap::default(), resting: Vec::new() });
        Self { context, subject, index, kafka_id, client, topic, state }
    }

    pub fn write(self: &Arc<Self>, partition: usize, write: Write) {
        let state = &mut *self.state();
        state.routes[partition].lane.push(write);
        self.schedule(state, partition);
    }

    /// Puts a partition in its broker's queue, if it has something to send.
    fn schedule(self: &Arc<Self>, state: &mut State, partition: usize) {
        let route = &mut state.routes[partition];
        let ready_at = route.lane.ready_at(micros(self.subject.stream.linger));
        let Some(ready_at) = ready_at.filter(|_| route.place != Place::Resting) else { return };
        if route.place == Place::Idle && !route.lane.in_flight() {
            let Some(leader) = self.topic.leader(partition as i32) else {
                return self.rest(state, partition);
            };
            route.broker = leader;
        }
        let queue = state.queues.entry(route.broker).or_insert_with(|| {
            let queue = Queue::default();
            tokio::spawn(link::run(self.clone(), route.broker, queue.bell.clone()));
            queue
        });
        if route.place == Place::Idle {
            route.place = Place::Queued;
            queue.partitions.push(partition);
        }
        if queue.send_at.is_none_or(|send_at| ready_at < send_at) {
            queue.send_at = Some(ready_at);
            queue.bell.notify_one();
        }
    }

    /// Holds a partition back for a moment, while its leader is looked up.
    fn rest(self: &Arc<Self>, state: &mut State, partition: usize) {
        self.topic.mark_stale();
        if state.resting.is_empty() {
            tokio::spawn(self.clone().end_rest());
        }
        state.routes[partition].place = Place::Resting;
        state.resting.push(partition);
    }

    async fn end_rest(self: Arc<Self>) {
        tokio::time::sleep(self.client.config().retry_backoff).await;
        let state = &mut *self.state();
        let resting = std::mem::take(&mut state.resting);
        self.reschedule(state, resting);
    }

    /// Finds the leaders again of the partitions that wait for a broker which cannot be reached.
    fn reroute(self: &Arc<Self>, broker: BrokerId) {
        let state = &mut *self.state();
        let waiting = state.take_queue(broker);
        if !waiting.is_empty() {
            self.topic.mark_stale();
        }
        self.reschedule(state, waiting);
    }

    fn reschedule(self: &Arc<Self>, state: &mut State, partitions: Vec<usize>) {
        let now = self.context.clock.now();
        for partition in partitions {
            let route = &mut state.routes[partition];
            route.place = Place::Idle;
            let expired = route.lane.expire(now.saturating_sub(self.context.delivery_timeout));
            if !expired.is_empty() {
                self.context.tally().failed(&expired, "DeliveryTimeout");
            }
            self.schedule(state, partition);
        }
    }

    fn answered(self: &Arc<Self>, partition: usize, ticket: Ticket, answer: &PartitionProduceResponse) {
        let state = &mut *self.state();
        let lane = &mut state.routes[partition].lane;
        match ResponseError::try_from_code(answer.error_code) {
            None => {
                // Every acknowledgement is a promise, even one that comes after we have stopped waiting for it.
                self.subject.ledger(partition).acknowledged(
                    answer.base_offset,
                    self.id(ticket),
                    ticket.count,
                );
                if let Some(batch) = lane.acknowledge(ticket) {
                    self.context.tally().acknowledged(&batch.writes, self.context.clock.now());
                }
                self.schedule(state, partition);
            }
            Some(_) if !lane.awaits(ticket) => {}
            Some(error) if error.is_retriable() => {
                let hint = &answer.current_leader;
                self.topic.learn(partition as i32, hint.leader_id, hint.leader_epoch);
                self.retry(state, partition, &error.to_string());
            }
            Some(error) => {
                self.context.tally().failed(&lane.abandon(), &error.to_string());
                self.rest(state, partition);
            }
        }
    }

    fn unanswered(self: &Arc<Self>, partition: usize, ticket: Ticket, cause: &str) {
        let state = &mut *self.state();
        if state.routes[partition].lane.awaits(ticket) {
            self.retry(state, partition, cause);
        }
    }

    /// At once if there is a new leader to try, and otherwise after a rest.
    fn retry(self: &Arc<Self>, state: &mut State, partition: usize, cause: &str) {
        self.context.tally().retried(cause);
        let route = &mut state.routes[partition];
        route.lane.rewind();
        if self.topic.leader(partition as i32) == Some(route.broker) {
            self.rest(state, partition);
        } else {
            self.reschedule(state, vec![partition]);
        }
    }

    fn id(&self, ticket: Ticket) -> RecordId {
        RecordId { producer: self.index, number: ticket.number }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }
}

impl State {
    /// Empties a broker's queue, and gives each partition that was still waiting in it.
    fn take_queue(&mut self, broker: BrokerId) -> Vec<usize> {
        let queue = self.queues.get_mut(&broker).expect("a link has a queue");
        queue.send_at = None;
        let mut partitions = std::mem::take(&mut queue.partitions);
        partitions.retain(|&partition| {
            let route = &mut self.routes[partition];
            let waiting = route.place == Place::Queued && route.broker == broker;
            if waiting {
                route.place = Place::Idle;
            }
            waiting
        });
        partitions
    }
}
