//! Requests that wait for the coordinator. One may name groups of several shards, which answer apart.

use std::collections::{BTreeMap, VecDeque};

use shoal_base::{Moment, Now, earliest};
use shoal_groups::{Answer, Asked, Coordinator, Question, Refusal, Sender, Ticket};
use shoal_kafka_codec::{Encodable, ErrorCode};
use shoal_metadata::{Image, Operation};
use shoal_replication::Replicas;
use slab::Slab;

use crate::ConnectionId;
use crate::connections::{Connections, Responder};
use crate::failure::Failure;
use crate::handler::Call;

/// A few bytes can ask for all that a group holds, or make it write a large member again. While the open
/// inquiries have made more than this, only questions that cannot make much are put. The others get an error on
/// which clients ask again.
const MOST_BYTES_UNDER_WAY: usize = 64 << 20;
/// A group up to this size is always answered, if it is the first that a request names.
const SMALL_GROUP_BYTES: usize = 64 << 10;
/// Of the requests that one poll answers, and of their answers. The one that passes this is finished.
const BYTES_A_POLL: usize = 4 << 20;
/// Answers of this weight stand in a line of their own, so that heartbeats and commits do not wait for them.
const LARGE_BYTES: usize = 256 << 10;

/// A question for a group, unless it has already been refused.
pub(super) type Part<'a> = Result<(&'a str, Question), Failure>;
pub(super) type Answered = Result<Answer, Failure>;

type Finish = Box<dyn FnOnce(&Image, Vec<Answered>, &mut Connections) + Send>;

struct Inquiry {
    connection: ConnectionId,
    /// Its request's [memory](crate::Request::memory).
    memory: usize,
    parts: usize,
    /// The size of the answers and records that it has made.
    bytes: usize,
    /// By position in the request.
    answers: BTreeMap<u32, Answered>,
    finish: Finish,
}

pub(crate) struct Inquiries {
    pub coordinator: Coordinator,
    /// Of the request that is being handled.
    pub sender: Sender,
    /// A ticket is a key of this, and a position.
    open: Slab<Inquiry>,
    /// Those that have all their answers, oldest first.
    complete: VecDeque<usize>,
    /// The large ones that have come to the front of those.
    large: VecDeque<usize>,
    /// What is left of [`BYTES_A_POLL`].
    bytes_left: usize,
    /// The sum of the open inquiries' bytes.
    bytes: usize,
}

impl Inquiries {
    pub fn new(seed: u64) -> Self {
        Self {
            coordinator: Coordinator::new(seed),
            sender: Sender::default(),
            open: Slab::new(),
            complete: VecDeque::new(),
            large: VecDeque::new(),
            bytes_left: 0,
            bytes: 0,
        }
    }

    pub(super) fn ask_one<R: Encodable>(
        &mut self,
        call: Call<'_>,
        part: Part<'_>,
        response: impl FnOnce(&Image, Answered) -> R + Send + 'static,
    ) {
        self.ask(call, [part], |image, mut answers| response(image, answers.remove(0)));
    }

    /// Responds once every part has its answer. They are given in the order of the parts.
    pub(super) fn ask<'a, R: Encodable>(
        &mut self,
        call: Call<'_>,
        parts: impl IntoIterator<Item = Part<'a>>,
        response: impl FnOnce(&Image, Vec<Answered>) -> R + Send + 'static,
    ) {
        let (rights, account) = (call.to.rights.clone(), call.to.rights.account());
        let key = self.begin(call.to, response);
        let inquiry = &mut self.open[key];
        for part in parts {
            let (position, ticket) = inquiry.add_part(key);
            let allowed = |(group, question)| {
                rights.on_group(call.replicas.image(), need(&question), group)?;
                let is_modest = || {
                    matches!(question, Question::Heartbeat(_))
                        || position == 0
                            && self.coordinator.bytes_of(call.replicas.image(), group) <= SMALL_GROUP_BYTES
                };
                if self.bytes > MOST_BYTES_UNDER_WAY && !is_modest() {
                    return Err(Refusal::Busy.into());
                }
                Ok((group, question))
            };
            match part.and_then(allowed) {
                Ok((group, question)) => {
                    let asked = Asked { ticket, account, sender: self.sender, group, question };
                    let bytes = self.coordinator.ask(call.now, call.replicas, asked);
                    inquiry.bytes += bytes;
                    self.bytes += bytes;
                }
                Err(failure) => _ = inquiry.answers.insert(position, Err(failure)),
            }
        }
        self.complete.extend(inquiry.is_complete().then_some(key));
    }

    /// Responds with an answer from each shard.
    pub(super) fn list<R: Encodable>(
        &mut self,
        call: Call<'_>,
        response: impl FnOnce(&Image, Vec<Answered>) -> R + Send + 'static,
    ) {
        let key = self.begin(call.to, response);
        let inquiry = &mut self.open[key];
        if self.bytes > MOST_BYTES_UNDER_WAY {
            let (position, _) = inquiry.add_part(key);
            inquiry.answers.insert(position, Err(Refusal::Busy.into()));
        } else {
            inquiry.bytes = self.coordinator.list(call.replicas, || inquiry.add_part(key).1);
            self.bytes += inquiry.bytes;
        }
        self.complete.extend(inquiry.is_complete().then_some(key));
    }

    /// Answers the request that has just been handled if it need not wait, so that its user is charged for the time.
    pub fn answer_at_once(&mut self, connection: ConnectionId, image: &Image, connections: &mut Connections) {
        self.take_answers();
        if let Some(key) = self.complete.pop_back_if(|key| self.open[*key].connection == connection) {
            self.finish(key, image, connections);
        }
    }

    pub fn begin_poll(&mut self) {
        self.bytes_left = BYTES_A_POLL;
    }

    pub fn poll(&mut self, now: Now, replicas: &mut Replicas, connections: &mut Connections) {
        self.coordinator.poll(now, replicas);
        while let Some((connection, doubt)) = self.coordinator.next_doubt() {
            let connection = ConnectionId(connection);
            if let Some(probe) = connections.fence(connection).map(|fence| fence.probe_for_offsets(doubt)) {
                connections.probe(connection, probe);
            }
        }
        self.take_answers();
        while self.bytes_left > 0
            && let Some(key) = self.complete.pop_front()
        {
            match self.open[key].weight() {
                LARGE_BYTES.. => self.large.push_back(key),
                weight => {
                    self.bytes_left = self.bytes_left.saturating_sub(weight);
                    self.finish(key, replicas.image(), connections);
                }
            }
        }
        while self.bytes_left > 0
            && let Some(key) = self.large.pop_front()
        {
            self.bytes_left = self.bytes_left.saturating_sub(self.open[key].weight());
            self.finish(key, replicas.image(), connections);
        }
    }

    pub fn deadline(&self) -> Option<Moment> {
        earliest([
            self.coordinator.deadline(),
            self.complete.front().or(self.large.front()).map(|_| Moment::START),
        ])
    }

    fn take_answers(&mut self) {
        while let Some((Ticket(ticket), outcome)) = self.coordinator.next_answer() {
            let (key, position) = ((ticket >> 32) as usize, ticket as u32);
            let inquiry = &mut self.open[key];
            inquiry.answers.insert(position, outcome.map_err(Failure::from));
            self.complete.extend(inquiry.is_complete().then_some(key));
        }
    }

    fn finish(&mut self, key: usize, image: &Image, connections: &mut Connections) {
        let Inquiry { connection, answers, finish, bytes, .. } = self.open.remove(key);
        self.bytes -= bytes;
        // Nobody could be charged for an answer to a client that has gone.
        if connections.origin(connection).is_some() {
            finish(image, answers.into_values().collect(), connections);
        }
    }

    fn begin<R: Encodable>(
        &mut self,
        to: Responder,
        response: impl FnOnce(&Image, Vec<Answered>) -> R + Send + 'static,
    ) -> usize {
        let (connection, memory) = (to.connection, to.memory);
        let finish: Finish =
            Box::new(|image, answers, connections| connections.respond(to, &response(image, answers)));
        self.open.insert(Inquiry { connection, memory, parts: 0, bytes: 0, answers: BTreeMap::new(), finish })
    }
}

/// On the group.
fn need(question: &Question) -> Operation {
    match question {
        Question::Describe | Question::Offsets(..) => Operation::Describe,
        Question::Delete | Question::DeleteOffsets(_) => Operation::Delete,
        Question::Join(_)
        | Question::Sync(_)
        | Question::Heartbeat(_)
        | Question::Leave(_)
        | Question::Beat(_)
        | Question::Commit(..) => Operation::Read,
    }
}

impl Inquiry {
    fn add_part(&mut self, key: usize) -> (u32, Ticket) {
        let position = self.parts as u32;
        self.parts += 1;
        (position, Ticket((key as u64) << 32 | u64::from(position)))
    }

    /// What building its answer will cost, roughly.
    fn weight(&self) -> usize {
        self.memory + self.bytes
    }

    fn is_complete(&self) -> bool {
        self.answers.len() == self.parts
    }
}

/// The code for one partition of a request about offsets. The group's refusal comes first, because a broker
/// that is not the coordinator may merely not have heard of the topic.
pub(super) fn partition_code(group_code: i16, own: Option<ErrorCode>) -> i16 {
    own.filter(|_| group_code == 0).map_or(group_code, |error| error.code())
}
