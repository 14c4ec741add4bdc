//! Requests that wait for a coordinator. One may have parts for several shards, which answer apart.

use std::collections::{BTreeMap, VecDeque};

use shoal_base::Moment;
use shoal_coordinator::Ticket;
use shoal_kafka_codec::ErrorCode;
use shoal_metadata::Image;
use slab::Slab;

use crate::ConnectionId;
use crate::connections::{Connections, Reason, Responder};
use crate::failure::Failure;

/// A few bytes can ask for all that a coordinator holds, or make it write a large record again. While the open
/// inquiries have made more than this, only questions that cannot make much are put. The others get an error on
/// which clients ask again.
const MOST_BYTES_UNDER_WAY: usize = 64 << 20;
/// Of the requests that one poll answers, and of their answers. The one that passes this is finished.
const BYTES_A_POLL: usize = 4 << 20;
/// Answers of this weight stand in a line of their own, so that heartbeats and commits do not wait for them.
const LARGE_BYTES: usize = 256 << 10;

/// No client sees this error. Its connection is closed instead, so that it asks again over a new one.
pub(crate) const LEFT_CONNECTION: ErrorCode = ErrorCode::NetworkException;

/// Marks the ticket of a question that another broker has asked. The rest of it is that question's key.
pub(crate) const OF_A_PEER: u64 = 1 << 63;

type Finish<A> = Box<dyn FnOnce(&Image, Vec<Result<A, Failure>>, Responder, &mut Connections) + Send>;

struct Inquiry<A> {
    to: Responder,
    parts: u32,
    /// The size of the answers and records that it has made.
    bytes: usize,
    /// By position in the request.
    answers: BTreeMap<u32, Result<A, Failure>>,
    finish: Finish<A>,
}

pub(crate) struct Inquiries<A> {
    /// A ticket is a key of this, and a position.
    open: Slab<Inquiry<A>>,
    /// Those that have all their answers, oldest first.
    complete: VecDeque<usize>,
    /// The large ones that have come to the front of those.
    large: VecDeque<usize>,
    /// What is left of [`BYTES_A_POLL`].
    bytes_left: usize,
    /// The sum of the open inquiries' bytes.
    bytes: usize,
    /// The answers to [other brokers](OF_A_PEER), by key.
    pub for_peers: Vec<(usize, Result<A, Failure>)>,
}

impl<A> Default for Inquiries<A> {
    fn default() -> Self {
        Self {
            open: Slab::new(),
            complete: VecDeque::new(),
            large: VecDeque::new(),
            bytes_left: 0,
            bytes: 0,
            for_peers: Vec::new(),
        }
    }
}

/// An inquiry whose parts are being put.
pub(crate) struct Parts<'a, A> {
    inquiry: &'a mut Inquiry<A>,
    key: usize,
    all_bytes: &'a mut usize,
}

impl<A> Parts<'_, A> {
    pub fn is_empty(&self) -> bool {
        self.inquiry.parts == 0
    }

    pub fn count(&self) -> u32 {
        self.inquiry.parts
    }

    /// Whether only what cannot make much may be asked.
    pub fn is_busy(&self) -> bool {
        *self.all_bytes > MOST_BYTES_UNDER_WAY
    }

    /// For a part that a coordinator will answer.
    pub fn ticket(&mut self) -> Ticket {
        self.inquiry.parts += 1;
        Ticket((self.key as u64) << 32 | u64::from(self.inquiry.parts - 1))
    }

    pub fn refuse(&mut self, failure: Failure) {
        self.inquiry.answers.insert(self.inquiry.parts, Err(failure));
        self.inquiry.parts += 1;
    }

    /// A part has made answers or records of this size.
    pub fn charge(&mut self, bytes: usize) {
        self.inquiry.bytes += bytes;
        *self.all_bytes += bytes;
    }
}

impl<A> Inquiries<A> {
    /// Calls `finish` once every part has its answer. They are given in the order of the parts.
    pub fn begin(
        &mut self,
        to: Responder,
        put: impl FnOnce(&mut Parts<A>),
        finish: impl FnOnce(&Image, Vec<Result<A, Failure>>, Responder, &mut Connections) + Send + 'static,
    ) {
        let key = self.open.insert(Inquiry {
            to,
            parts: 0,
            bytes: 0,
            answers: BTreeMap::new(),
            finish: Box::new(finish),
        });
        put(&mut Parts { inquiry: &mut self.open[key], key, all_bytes: &mut self.bytes });
        self.complete.extend(self.open[key].is_complete().then_some(key));
    }

    pub fn handle_answer(&mut self, Ticket(ticket): Ticket, answer: Result<A, Failure>) {
        if ticket & OF_A_PEER != 0 {
            return self.for_peers.push(((ticket ^ OF_A_PEER) as usize, answer));
        }
        let (key, position) = ((ticket >> 32) as usize, ticket as u32);
        let inquiry = &mut self.open[key];
        inquiry.answers.insert(position, answer);
        self.complete.extend(inquiry.is_complete().then_some(key));
    }

    /// Answers the request that has just been handled if it need not wait, so that its user is charged for the time.
    pub fn answer_at_once(&mut self, connection: ConnectionId, image: &Image, connections: &mut Connections) {
        if let Some(key) = self.complete.pop_back_if(|key| self.open[*key].to.connection == connection) {
            self.finish(key, image, connections);
        }
    }

    pub fn begin_poll(&mut self) {
        self.bytes_left = BYTES_A_POLL;
    }

    pub fn poll(&mut self, image: &Image, connections: &mut Connections) {
        while self.bytes_left > 0
            && let Some(key) = self.complete.pop_front()
        {
            match self.open[key].weight() {
                LARGE_BYTES.. => self.large.push_back(key),
                weight => {
                    self.bytes_left = self.bytes_left.saturating_sub(weight);
                    self.finish(key, image, connections);
                }
            }
        }
        while self.bytes_left > 0
            && let Some(key) = self.large.pop_front()
        {
            self.bytes_left = self.bytes_left.saturating_sub(self.open[key].weight());
            self.finish(key, image, connections);
        }
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.complete.front().or(self.large.front()).map(|_| Moment::START)
    }

    fn finish(&mut self, key: usize, image: &Image, connections: &mut Connections) {
        let Inquiry { to, answers, finish, bytes, .. } = self.open.remove(key);
        self.bytes -= bytes;
        if answers
            .values()
            .any(|answer| answer.as_ref().is_err_and(|failure| failure.code == LEFT_CONNECTION))
        {
            return connections.close(to.connection, Reason::ProducerMoved);
        }
        // Nobody could be charged for an answer to a client that has gone.
        if connections.origin(to.connection).is_some() {
            finish(image, answers.into_values().collect(), to, connections);
        }
    }
}

impl<A> Inquiry<A> {
    /// What building its answer will cost, roughly.
    fn weight(&self) -> usize {
        self.to.memory + self.bytes
    }

    fn is_complete(&self) -> bool {
        self.answers.len() == self.parts as usize
    }
}
