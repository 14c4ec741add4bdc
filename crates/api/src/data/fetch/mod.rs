//! Fetch. A consumer long-polls up to thousands of partitions of which one or two have news, so nothing
//! here scans a session or the waiting fetches: news of a partition marks the cursors that watch it, and
//! a fetch looks only at marked cursors.
//!
//! A session (KIP-227) belongs to its connection. Clients start a new one whenever they reconnect, so
//! sessions need no eviction policy, and no client can touch another's. A fetch without a session gets
//! one that lasts until it is answered.
//!
//! This file is the data thread's: it opens sessions, and bounds their memory. It [lends](loans) those that keep up with their
//! logs to the I/O threads that have their connections. Both kinds of thread run the same [`Sessions`].

mod bookmarks;
mod borrower;
mod budget;
mod cursor;
mod loans;
mod nudge;
mod racks;
mod rejoins;
mod response;
mod session;
mod sessions;
mod short_polls;
mod source;
mod trickle;

use std::time::Duration;

use shoal_base::{Moment, Now, PartitionId, Shares, Threshold, earliest, mark, threshold};
use shoal_kafka_codec::ErrorCode;
use shoal_kafka_codec::messages::fetch_response::{FetchableTopicResponse, PartitionData};
use shoal_kafka_codec::messages::{FetchRequest, FetchResponse};
use shoal_metadata::{Delta, Image, QuotaKey, Quotas};
use shoal_partitions::ReplicaHandle;

pub use self::borrower::Borrower;
pub(crate) use self::loans::FetchNotes;
use self::loans::{Consumer, Loan, Loans};
pub use self::loans::{FromBorrower, ToBorrower};
use self::nudge::Nudges;
use self::racks::Whereabouts;
use self::rejoins::Rejoins;
use self::session::{Circumstances, Poll, Session, cursor_bytes};
use self::sessions::{Answer, Outcome, Sessions};
use self::source::Source;
use crate::connections::{Connections, Reason, Responder};
use crate::data::Trickles;
use crate::gateway::Job;
use crate::handler::{Call, Handler};
use crate::topics::TopicKey;
use crate::{Api, ConnectionId, Output};

/// The memory of all sessions together, which is enough for about 250,000 partitions. Beyond this, consumers
/// must name all their partitions in every fetch.
const MAX_SESSION_BYTES: usize = 96 << 20;
/// The records that all waiting fetches hold. Beyond this, a fetch does not wait for its minimum.
const MAX_GATHERED_BYTES: usize = 64 << 20;
/// One write or one moment can end thousands of waits. A poll goes through this many bytes of cursors and
/// responses, and leaves the other fetches for the next.
const BYTES_A_POLL: Threshold<usize> = threshold!("api: bytes of fetches in one poll", 32 << 20, 1);
/// At most. Each run begins at another id, so that a session of the last is not taken for one of its own.
const SESSIONS_BEFORE_A_WRAP: Threshold<u64> =
    threshold!("api: fetch sessions before their ids wrap", 1 << 31, 2);

/// For so long a busy partition's records may overtake the end of a quiet one.
const ENDS_MAY_LAG: Duration = Duration::from_secs(2);

const NO_SESSION: i32 = 0;
const OPENING_EPOCH: i32 = 0;
pub(crate) const CLOSING_EPOCH: i32 = -1;

pub(crate) struct Fetches {
    sessions: Sessions,
    loans: Loans,
    /// The sum of [`Session::kept_bytes`], with those that are lent.
    session_bytes: Shares<MAX_SESSION_BYTES>,
    last_session: i32,
    /// The time of the last poll, if that left some of the woken.
    behind_since: Option<Moment>,
    nudges: Nudges,
    rejoins: Option<Rejoins>,
    /// Those under which the loans were made, and whether the image has others.
    quotas: Quotas,
    has_new_quotas: bool,
    pub answered_by_io_threads: u64,
}

impl Handler for FetchRequest {
    fn handle(mut self: Box<Self>, api: &mut Api, Call { now, replicas, to }: Call<'_>) {
        let (fetches, connections, connection) = (&mut api.fetches, &mut api.connections, to.connection);
        fetches.sessions.large_responses.forget(connection);
        let profile = connections.profile(connection);
        let habits = profile.of_fetch(&self, to.header.version);
        if let Some(rejoins) = &mut fetches.rejoins
            && !rejoins.are_over(now.at)
            && habits.rejoins_when_refused
            && !connection.is_tunnel()
            && rejoins.take(now.at, connection, connections)
        {
            return self.turn_away(api, Call { now, replicas, to });
        }
        let has_a_gateway = habits.has_a_fetcher_for_each_broker && profile.was_shown_a_gateway();
        if habits.has_a_fetcher_for_each_broker
            && !connection.is_tunnel()
            && api.gateway.may_fetch_twice(now.at, connection, &self, replicas, connections)
        {
            return connections.close(connection, Reason::GatewayChanged);
        }
        if profile.may_fetch_from_a_gateway(&self, to.header.version)
            && replicas.image().version >= crate::gateway::SINCE
        {
            // A session could not follow a leader that moves away. Any that its client has is from before it was shown a gateway.
            if std::mem::replace(&mut self.session_epoch, CLOSING_EPOCH) > 0 {
                let error = ErrorCode::FetchSessionIdNotFound.code();
                fetches.end_session(connection);
                return connections.respond(to, &FetchResponse::default().with_error_code(error));
            }
            if is_for_a_gateway(&self, api, &to, replicas) {
                let job = Job::of_fetch(now.at, to, *self, replicas.image());
                return api.pass_on(now, job, replicas);
            }
            // After a refusal it would join its group again, and then wait for the offsets of every partition.
            if has_a_gateway && replicas.is_cut_off() {
                return api.connections.close(connection, Reason::GatewayChanged);
            }
        }
        let (fetches, connections) = (&mut api.fetches, &mut api.connections);
        let me = replicas.own_registration().map(|me| me.id());
        let whereabouts = fetches.sessions.racks.locate(now.at, replicas.image(), me, &self.rack_id, habits);
        let quota = quota_of(now.at, connection, connections);
        // Debts, rejoins, a change of gateway and the choice of a follower take what only this thread knows.
        let must_stay = quota.is_some_and(|(debt, _)| !debt.is_zero())
            || has_a_gateway
            || habits.rejoins_when_refused && fetches.rejoins.is_some()
            || matches!(whereabouts, Whereabouts::Rack(_));
        let Some(notes) = connections.notes(connection).map(|it| &mut it.fetches) else { return };
        let seat = notes.take_seat(now.at).filter(|_| !must_stay);
        let are_ends_due = take_due_ends(now.at, &mut notes.endless_since);
        let endless_since = notes.endless_since;

        let mut source = Source::Logs { now, replicas, by_topic: &mut connections.by_topic };
        let session = match fetches.session_for(&self, &to, &mut source) {
            Ok(session) => session,
            Err(error) => {
                return connections.respond(to, &FetchResponse::default().with_error_code(error.code()));
            }
        };
        let circumstances =
            Circumstances { habits, whereabouts, are_ends_due, arrival: source.note_arrival() };
        session.begin(now.at, Poll::new(now.at, &self, to, circumstances), api.pace.between_trickles(now.at));
        quota.into_iter().for_each(|(debt, bytes_a_second)| session.throttle(now.at, debt, bytes_a_second));
        match seat {
            None if replicas.replies_at_once() => _ = fetches.attempt(now, connection, replicas, connections),
            // All of a turn's fetches then share one borrowing of each decider.
            None => fetches.sessions.wake_fetch(connection),
            Some(_) if fetches.nudge(connection, connections).is_some() => {}
            Some((seat, client_id)) => {
                let session = fetches.sessions.remove(connection).expect("its fetch has begun");
                let consumer = Consumer {
                    connection,
                    profile,
                    client_id,
                    bytes_a_second: quota.map(|(_, rate)| rate),
                    endless_since,
                    responder: None,
                    answered: 0,
                };
                fetches.loans.lend(seat, consumer, session, replicas);
            }
        }
    }

    fn as_fetch(&self) -> Option<&FetchRequest> {
        Some(self)
    }

    fn turn_away(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        let refusal = PartitionData::default()
            .with_error_code(ErrorCode::NotLeaderOrFollower.code())
            .with_high_watermark(-1);
        let topics = self.topics.into_iter().map(|topic| {
            let partitions =
                topic.partitions.iter().map(|it| refusal.clone().with_partition_index(it.partition));
            FetchableTopicResponse::default()
                .with_partitions(partitions.collect())
                .with_topic(topic.topic)
                .with_topic_id(topic.topic_id)
        });
        api.connections.respond(call.to, &FetchResponse::default().with_responses(topics.collect()));
    }
}

impl Fetches {
    pub fn new(seed: u64) -> Self {
        Self {
            sessions: Sessions::new(MAX_GATHERED_BYTES),
            loans: Loans::default(),
            session_bytes: Shares::default(),
            last_session: i32::MAX - (seed % SESSIONS_BEFORE_A_WRAP.get()) as i32,
            behind_since: None,
            nudges: Nudges::default(),
            rejoins: None,
            quotas: Quotas::default(),
            has_new_quotas: false,
            answered_by_io_threads: 0,
        }
    }

    pub fn handle_image(&mut self, now: Now, image: &Image, delta: &Delta) {
        self.session_bytes.set_users(image.access().most_users());
        self.nudges.handle_image(now.at, image, delta);
        self.loans.note_new_image();
        if !self.quotas.is_same_as(image.quotas()) {
            self.has_new_quotas |= self.quotas != *image.quotas();
            self.quotas = image.quotas().clone();
        }
    }

    /// A partition has left this broker or come to it, and its consumers will follow, unless its topic was deleted.
    pub fn handle_leader_moved(&mut self, now: Now, image: &Image, id: PartitionId) {
        if let Some(topic) = image.topic(id.topic) {
            self.sessions.short_polls.begin_for(now.at, topic);
            self.loans.note_new_short_polls();
        }
    }

    pub fn wake(&mut self, id: PartitionId) {
        self.sessions.wake(id);
    }

    /// The connection's fetch is to wait for no more records.
    pub fn hurry(&mut self, now: Moment, connection: ConnectionId) {
        if let Some((session, _)) = self.sessions.get_mut(connection) {
            session.hurry(now);
            self.sessions.wake_fetch(connection);
        }
    }

    /// This thread has answered the connection's fetch, by itself or as a gateway.
    pub fn note_answer(&mut self, now: Moment, connection: ConnectionId, connections: &mut Connections) {
        connections.notes(connection).into_iter().for_each(|it| it.fetches.answered = Some(now));
        self.rejoins.iter_mut().for_each(|rejoins| rejoins.note_answer(now, connection));
    }

    pub fn wake_at_barrier(&mut self, id: PartitionId) {
        self.sessions.wake_at_barrier(id);
    }

    /// Its last response is no longer on its way.
    pub fn handle_gone(&mut self, connection: ConnectionId) {
        self.sessions.large_responses.forget(connection);
    }

    /// Ends the connection's session, on whichever thread that is.
    pub fn forget(&mut self, connection: ConnectionId, replicas: &mut ReplicaHandle) {
        if let Some(lent) = self.loans.end(connection, replicas) {
            self.session_bytes.change(lent.account, lent.kept_bytes, 0);
        }
        self.end_session(connection);
    }

    fn end_session(&mut self, connection: ConnectionId) -> Option<Session> {
        let session = self.sessions.remove(connection)?;
        self.session_bytes.change(session.account, session.kept_bytes(), 0);
        Some(session)
    }

    pub fn handle_report(
        &mut self,
        now: Now,
        FromBorrower { thread, asks, charges, returned, responses, response_bytes }: FromBorrower,
        replicas: &mut ReplicaHandle,
        connections: &mut Connections,
    ) {
        self.answered_by_io_threads += responses;
        connections.fetched_bytes += response_bytes;
        for &(id, bytes) in asks.served() {
            connections.by_topic.of(id.topic, replicas.image()).bytes_out += bytes as u64;
        }
        for (connection, bytes) in charges {
            let Some(throttle) = connections.throttle(connection, QuotaKey::ConsumerByteRate) else {
                continue;
            };
            if !connections.throttles.charge(now.at, &throttle, bytes).is_zero() {
                self.loans.recall(connection);
            }
        }
        replicas.handle_asks(now, thread, asks);
        returned.into_iter().for_each(|loan| self.take_back(now, loan, replicas, connections));
    }

    fn take_back(
        &mut self,
        now: Now,
        loan: Loan,
        replicas: &mut ReplicaHandle,
        connections: &mut Connections,
    ) {
        let Loan { consumer, session } = loan;
        // Otherwise its client has hung up, or been hung up on.
        let Some(lent) = self.loans.end(consumer.connection, replicas) else { return };
        if let Some(notes) = connections.notes(consumer.connection) {
            lent.review(now.at, &consumer, &mut notes.fetches);
        }
        if let Some(mut session) = session {
            let quota = quota_of(now.at, consumer.connection, connections);
            quota
                .into_iter()
                .for_each(|(debt, bytes_a_second)| session.throttle(now.at, debt, bytes_a_second));
            self.sessions
                .insert(session, &mut Source::Logs { now, replicas, by_topic: &mut connections.by_topic });
        }
        match consumer.responder {
            Some(to) => connections.release(to),
            None => self.sessions.wake_fetch(consumer.connection),
        }
    }

    pub fn poll(&mut self, now: Now, replicas: &mut ReplicaHandle, connections: &mut Connections) {
        self.sessions.wake_due(now.at);
        let are_nudges_due = self.nudges.poll(now.at);
        self.rejoins.take_if(|rejoins| rejoins.are_over(now.at));
        if are_nudges_due {
            self.rejoins = Some(Rejoins::new(now.at));
            self.sessions.short_polls.begin_for_all(now.at);
            self.loans.note_new_short_polls();
        }
        if std::mem::take(&mut self.has_new_quotas) || are_nudges_due {
            self.loans
                .recall_all()
                .into_iter()
                .for_each(|loan| self.take_back(now, loan, replicas, connections));
        }
        if self.sessions.short_polls.take_widening() || are_nudges_due {
            self.sessions.wake_all();
        }
        let mut handled_bytes = 0;
        while handled_bytes < BYTES_A_POLL.get()
            && let Some(connection) = self.sessions.next_woken()
        {
            handled_bytes += self.attempt(now, connection, replicas, connections);
        }
        mark!("api: fetches wait for the next poll", if self.sessions.has_woken());
        self.behind_since = self.sessions.has_woken().then_some(now.at);
    }

    /// To be called last in each poll.
    pub fn tell_borrowers(
        &mut self,
        now: Now,
        between_trickles: Trickles,
        replicas: &mut ReplicaHandle,
        outputs: &mut Vec<Output>,
    ) {
        let conditions = (&self.sessions.short_polls, self.consumers(), between_trickles);
        self.loans
            .send(now, replicas, conditions, |message| outputs.push(Output::ToBorrower(Box::new(message))));
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.behind_since.or(earliest([self.sessions.next_alarm(), self.nudges.deadline()]))
    }

    pub fn consumers(&self) -> usize {
        self.sessions.len() + self.loans.len()
    }

    /// The connection's session, changed as the request says.
    fn session_for(
        &mut self,
        request: &FetchRequest,
        to: &Responder,
        source: &mut Source<'_>,
    ) -> Result<&mut Session, ErrorCode> {
        let (connection, account) = (to.connection, to.rights.account());
        let by_id = names_topics_by_id(to.header.version);
        let named_bytes: usize =
            request.topics.iter().map(|topic| topic.partitions.len() * cursor_bytes(topic.topic.len())).sum();
        let afresh = matches!(request.session_epoch, OPENING_EPOCH | CLOSING_EPOCH);
        if afresh {
            self.end_session(connection);
            // Small requests can grow a session until each fetch is a long one, and the room for sessions is shared.
            let may_open = request.session_epoch == OPENING_EPOCH && !to.rights.are_none(source.image());
            let mut id = NO_SESSION;
            if may_open && named_bytes < self.session_bytes.room(account) {
                self.last_session = successor(self.last_session);
                id = self.last_session;
            }
            self.sessions.insert(Session::new(connection, account, id, by_id), source);
        } else if self.session_bytes.total() + named_bytes > 2 * MAX_SESSION_BYTES
            && named_bytes >= self.session_bytes.reserved(account)
        {
            // Sessions have grown far past the room that they were opened in, so this one starts over.
            self.end_session(connection);
        }
        let (session, watch) = self.sessions.get_mut(connection).ok_or(ErrorCode::FetchSessionIdNotFound)?;
        if !afresh {
            session.check_next(request, by_id)?;
        }
        let before = session.kept_bytes();
        session.update(request, watch);
        self.session_bytes.change(session.account, before, session.kept_bytes());
        Ok(session)
    }

    /// Answers the connection's fetch with a nudge, if it is owed one. Returns how many bytes that went through.
    fn nudge(&mut self, connection: ConnectionId, connections: &mut Connections) -> Option<usize> {
        let session = self.nudges.is_in_a_round().then(|| self.sessions.get(connection))??;
        let nudge = self.nudges.take(connection, session.has_id(), || session.first_by_id())?;
        let session = self.end_session(connection)?;
        let dropped_bytes = session.kept_bytes();
        connections.respond(session.give_up(), &nudge);
        Some(dropped_bytes)
    }

    /// Answers the connection's fetch if it is time to. Returns how many bytes that went through.
    fn attempt(
        &mut self,
        now: Now,
        connection: ConnectionId,
        replicas: &mut ReplicaHandle,
        connections: &mut Connections,
    ) -> usize {
        if let Some(dropped_bytes) = self.nudge(connection, connections) {
            return dropped_bytes;
        }
        let throttle = connections.throttle(connection, QuotaKey::ConsumerByteRate);
        let charge = |bytes| match throttle {
            Some(throttle) => connections.throttles.charge(now.at, &throttle, bytes),
            None => Duration::ZERO,
        };
        let source = Source::Logs { now, replicas, by_topic: &mut connections.by_topic };
        let (outcome, handled_bytes) = self.sessions.attempt(connection, source, self.consumers(), charge);
        if let Outcome::Answered(Answer { to, frame, lacks_an_end, is_at_tail }) = outcome {
            if let Some(notes) = connections.notes(connection).map(|it| &mut it.fetches) {
                note_ends(now.at, &mut notes.endless_since, lacks_an_end);
                notes.is_at_tail = is_at_tail;
            }
            self.note_answer(now.at, connection, connections);
            connections.fetched_bytes += frame.len() as u64;
            connections.reply(to, frame);
        }
        handled_bytes
    }
}

/// Behind a cut, a consumer that the other side can serve is refused, so that it goes there.
fn is_for_a_gateway(request: &FetchRequest, api: &Api, to: &Responder, replicas: &ReplicaHandle) -> bool {
    let asked = request
        .topics
        .iter()
        .flat_map(|topic| topic.partitions.iter().map(|it| (&**topic.topic, it.partition)));
    let topics = || Vec::from_iter(request.topics.iter().map(|it| TopicKey::Name(it.topic.as_str().into())));
    api.passes_on(to, asked, replicas)
        && (replicas.beyond_a_cut().is_empty() || rejoins::has_nowhere_to_go(topics().iter(), replicas))
}

/// The connection's debt, and its `consumer_byte_rate`.
fn quota_of(now: Moment, connection: ConnectionId, connections: &Connections) -> Option<(Duration, u64)> {
    let throttle = connections.throttle(connection, QuotaKey::ConsumerByteRate)?;
    Some((connections.throttles.debt(now, &throttle), throttle.bytes_a_second()))
}

fn names_topics_by_id(version: i16) -> bool {
    version >= 13
}

/// Whether responses have lacked some partition's end for so long that the next must wait for it.
fn take_due_ends(now: Moment, endless_since: &mut Option<Moment>) -> bool {
    endless_since.take_if(|since| *since + ENDS_MAY_LAG <= now).is_some()
}

fn note_ends(now: Moment, endless_since: &mut Option<Moment>, lacks_an_end: bool) {
    *endless_since = lacks_an_end.then(|| endless_since.unwrap_or(now));
}

/// Sessions' ids and epochs are positive, and wrap to one.
fn successor(number: i32) -> i32 {
    mark!("api: the id or epoch of a fetch session wraps", if number == i32::MAX);
    number.checked_add(1).unwrap_or(1)
}
