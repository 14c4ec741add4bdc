//! Fetch. A consumer long-polls up to thousands of partitions of which one or two have news, so nothing
//! here scans a session or the waiting fetches: news of a partition marks the cursors that watch it, and
//! a fetch looks only at marked cursors.
//!
//! A session (KIP-227) belongs to its connection. Clients start a new one whenever they reconnect, so
//! sessions need no eviction policy, and no client can touch another's. A fetch without a session gets
//! one that lasts until it is answered.

mod bookmarks;
mod budget;
mod cursor;
mod nudge;
mod racks;
mod rejoins;
mod response;
mod session;
mod short_polls;

use std::collections::{BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use rustc_hash::FxHashMap;
use shoal_base::{Account, Moment, Now, PartitionId, Shares, Threshold, earliest, mark, threshold};
use shoal_kafka_codec::ErrorCode;
use shoal_kafka_codec::messages::fetch_response::{FetchableTopicResponse, PartitionData};
use shoal_kafka_codec::messages::{FetchRequest, FetchResponse};
use shoal_metadata::{Delta, Image, MIRROR_TAG, QuotaKey};
use shoal_partitions::ReplicaHandle;

use self::bookmarks::Bookmarks;
use self::budget::{Budget, LargeResponses};
use self::cursor::Terms;
use self::nudge::Nudges;
use self::racks::{Racks, Whereabouts};
use self::rejoins::Rejoins;
use self::session::{GRACE_FOR_AN_END, Poll, Session, cursor_bytes};
use self::short_polls::ShortPolls;
use super::isolation_of;
use crate::alarms::Alarms;
use crate::connections::Connections;
use crate::handler::{Call, Handler};
use crate::topic_meter::TopicMeter;
use crate::{Api, ConnectionId};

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

/// A cursor's session, and its key there.
type Place = (ConnectionId, usize);

/// The way from a notice back to the cursors that it concerns.
#[derive(Default)]
struct Watch {
    all: BTreeSet<(PartitionId, Place)>,
    /// Those that the read barrier has held up, and has not woken since.
    at_barrier: BTreeSet<(PartitionId, Place)>,
}

/// What all cursors work with.
struct Context<'a> {
    now: Now,
    replicas: &'a mut ReplicaHandle,
    watch: &'a mut Watch,
    racks: &'a mut Racks,
    bookmarks: &'a mut Bookmarks,
    by_topic: &'a mut TopicMeter,
}

pub(crate) struct Fetches {
    sessions: FxHashMap<ConnectionId, Session>,
    /// The sum of [`Session::kept_bytes`].
    session_bytes: Shares<MAX_SESSION_BYTES>,
    /// The sum of [`Session::gathered_bytes`].
    gathered_bytes: usize,
    large_responses: LargeResponses,
    last_session: i32,
    watch: Watch,
    woken: VecDeque<ConnectionId>,
    /// The time of the last poll, if that left some of the woken.
    behind_since: Option<Moment>,
    alarms: Alarms,
    nudges: Nudges,
    rejoins: Option<Rejoins>,
    racks: Racks,
    bookmarks: Bookmarks,
    short_polls: ShortPolls,
}

impl Handler for FetchRequest {
    fn handle(self: Box<Self>, api: &mut Api, Call { now, replicas, to }: Call<'_>) {
        let (fetches, connection) = (&mut api.fetches, to.connection);
        fetches.large_responses.forget(connection);
        let habits = api.connections.profile(connection).of_fetch(&self, to.header.version);
        if let Some(rejoins) = &mut fetches.rejoins
            && !rejoins.are_over(now.at)
            && habits.rejoins_when_refused
            && rejoins.take(now.at, connection)
        {
            return self.turn_away(api, Call { now, replicas, to });
        }
        let whereabouts = match fetches.racks.locate(now.at, replicas, &self.rack_id) {
            Whereabouts::Rack(_) if habits.clings_to_preferred_replica => Whereabouts::Ignored,
            whereabouts => whereabouts,
        };
        let endless_since = api.connections.notes(connection).map(|it| &mut it.endless_since);
        let are_ends_due =
            endless_since.and_then(|it| it.take_if(|it| *it + ENDS_MAY_LAG <= now.at)).is_some();
        // Small requests can grow a session until each fetch is a long one, and the room for sessions is shared.
        let may_open = self.session_epoch == OPENING_EPOCH && !to.rights.are_none(replicas.image());
        match fetches.session_for(&self, connection, to.rights.account(), to.header.version >= 13, may_open) {
            Ok(session) => {
                let wait = if self.min_bytes > 0 { self.max_wait_ms.max(0) } else { 0 };
                let due = now.at + Duration::from_millis(wait as u64);
                let terms = Terms {
                    budget: Budget::new(self.min_bytes.max(1) as usize, self.max_bytes.max(0) as usize),
                    isolation: isolation_of(self.isolation_level),
                    is_throttled: false,
                    is_mirror: self.unknown_tagged_fields.contains_key(&MIRROR_TAG),
                    stays_behind_a_cut: (!habits.needs_every_partition).then_some(false),
                    may_load: true,
                    whereabouts,
                    arrival: replicas.note_arrival(),
                };
                let mut poll = Poll::new(to, self.session_epoch > 0, due, terms);
                poll.wants_only_records = habits.wants_only_records;
                if are_ends_due {
                    poll.awaits_ends_until = now.at + GRACE_FOR_AN_END;
                }
                if let Some(throttle) = api.connections.throttle(connection, QuotaKey::ConsumerByteRate) {
                    let debt = api.connections.throttles.debt(now.at, &throttle);
                    poll.throttle(now.at, debt, throttle.bytes_a_second());
                }
                session.begin(poll, api.pace.between_trickles(now.at));
                fetches.attempt(now, connection, replicas, &mut api.connections);
            }
            Err(error) => {
                api.connections.respond(to, &FetchResponse::default().with_error_code(error.code()))
            }
        }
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
            sessions: FxHashMap::default(),
            session_bytes: Shares::default(),
            gathered_bytes: 0,
            large_responses: LargeResponses::default(),
            last_session: i32::MAX - (seed % SESSIONS_BEFORE_A_WRAP.get()) as i32,
            watch: Watch::default(),
            woken: VecDeque::new(),
            behind_since: None,
            alarms: Alarms::default(),
            nudges: Nudges::default(),
            rejoins: None,
            racks: Racks::default(),
            bookmarks: Bookmarks::default(),
            short_polls: ShortPolls::default(),
        }
    }

    pub fn handle_image(&mut self, now: Now, image: &Image, delta: &Delta) {
        self.session_bytes.set_users(image.access().most_users());
        self.nudges.handle_image(now.at, image, delta);
    }

    /// A partition has left this broker or come to it, and its consumers will follow, unless its topic was deleted.
    pub fn handle_leader_moved(&mut self, now: Now, image: &Image, id: PartitionId) {
        if let Some(topic) = image.topic(id.topic) {
            self.short_polls.begin_for(now.at, topic);
        }
    }

    pub fn wake(&mut self, id: PartitionId) {
        let watchers = self.watch.all.range(watchers_of(id));
        self.woken.extend(watchers.filter_map(|&(_, place)| mark_cursor(&mut self.sessions, place)));
    }

    pub fn wake_at_barrier(&mut self, id: PartitionId) {
        let watchers = self.watch.at_barrier.extract_if(watchers_of(id), |_| true);
        self.woken.extend(watchers.filter_map(|(_, place)| mark_cursor(&mut self.sessions, place)));
    }

    /// Its last response is no longer on its way.
    pub fn handle_gone(&mut self, connection: ConnectionId) {
        self.large_responses.forget(connection);
    }

    pub fn forget(&mut self, connection: ConnectionId) {
        if let Some(session) = self.sessions.remove(&connection) {
            self.session_bytes.change(session.account, session.kept_bytes(), 0);
            self.gathered_bytes -= session.gathered_bytes();
            session.end(&mut self.watch, &mut self.alarms);
        }
    }

    pub fn poll(&mut self, now: Now, replicas: &mut ReplicaHandle, connections: &mut Connections) {
        self.woken.extend(std::iter::from_fn(|| self.alarms.take_due(now.at)));
        let are_nudges_due = self.nudges.poll(now.at);
        self.rejoins.take_if(|rejoins| rejoins.are_over(now.at));
        if are_nudges_due {
            self.rejoins = Some(Rejoins::new(now.at));
            self.short_polls.begin_for_all(now.at);
        }
        if self.short_polls.take_widening() || are_nudges_due {
            self.woken.extend(self.sessions.keys());
        }
        let mut handled_bytes = 0;
        while handled_bytes < BYTES_A_POLL.get()
            && let Some(connection) = self.woken.pop_front()
        {
            handled_bytes += self.attempt(now, connection, replicas, connections);
        }
        mark!("api: fetches wait for the next poll", if !self.woken.is_empty());
        self.behind_since = (!self.woken.is_empty()).then_some(now.at);
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.behind_since.or(earliest([self.alarms.next(), self.nudges.deadline()]))
    }

    /// The connection's session, changed as the request says.
    fn session_for(
        &mut self,
        request: &FetchRequest,
        connection: ConnectionId,
        account: Account,
        by_id: bool,
        may_open: bool,
    ) -> Result<&mut Session, ErrorCode> {
        let named_bytes: usize =
            request.topics.iter().map(|topic| topic.partitions.len() * cursor_bytes(topic.topic.len())).sum();
        let afresh = matches!(request.session_epoch, OPENING_EPOCH | CLOSING_EPOCH);
        if afresh {
            self.forget(connection);
            let mut id = NO_SESSION;
            if may_open && named_bytes < self.session_bytes.room(account) {
                self.last_session = successor(self.last_session);
                id = self.last_session;
            }
            self.sessions.insert(connection, Session::new(connection, account, id, by_id));
        } else if self.session_bytes.total() + named_bytes > 2 * MAX_SESSION_BYTES
            && named_bytes >= self.session_bytes.reserved(account)
        {
            // Sessions have grown far past the room that they were opened in, so this one starts over.
            self.forget(connection);
        }
        let session = self.sessions.get_mut(&connection).ok_or(ErrorCode::FetchSessionIdNotFound)?;
        if !afresh {
            session.advance(request.session_id, request.session_epoch, by_id)?;
        }
        let before = session.kept_bytes();
        session.update(request, &mut self.watch);
        self.session_bytes.change(session.account, before, session.kept_bytes());
        Ok(session)
    }

    /// Answers the connection's fetch if it is time to. Returns how many bytes that went through.
    fn attempt(
        &mut self,
        now: Now,
        connection: ConnectionId,
        replicas: &mut ReplicaHandle,
        connections: &mut Connections,
    ) -> usize {
        let consumers = self.sessions.len();
        let Some(session) = self.sessions.get_mut(&connection) else { return 0 };
        self.short_polls.limit(now.at, session, consumers).inspect(|&limit| session.answer_by(limit));
        if let Some(nudge) = self.nudges.take(connection, session.id != NO_SESSION, || session.first_by_id())
        {
            self.gathered_bytes -= session.gathered_bytes();
            connections.respond(session.give_up(&mut self.alarms), &nudge);
            let dropped_bytes = session.kept_bytes();
            self.forget(connection);
            return dropped_bytes;
        }
        let marked_bytes = session.unchecked() * cursor_bytes(0);
        let gathered_before = session.gathered_bytes();
        self.gathered_bytes -= gathered_before;
        let may_hold = MAX_GATHERED_BYTES.saturating_sub(self.gathered_bytes);
        session.set_share(self.large_responses.share(now.at, self.gathered_bytes));
        let throttle = connections.throttle(connection, QuotaKey::ConsumerByteRate);
        let charge = |bytes| match throttle {
            Some(throttle) => connections.throttles.charge(now.at, &throttle, bytes),
            None => Duration::ZERO,
        };
        let Some((to, frame)) = session.attempt(
            &mut Context {
                now,
                replicas,
                watch: &mut self.watch,
                racks: &mut self.racks,
                bookmarks: &mut self.bookmarks,
                by_topic: &mut connections.by_topic,
            },
            may_hold,
            &mut self.alarms,
            charge,
        ) else {
            self.gathered_bytes += session.gathered_bytes();
            return marked_bytes + session.gathered_bytes().saturating_sub(gathered_before);
        };
        if let Some(notes) = connections.notes(connection) {
            notes.endless_since = session.lacks_an_end.then(|| notes.endless_since.unwrap_or(now.at));
        }
        let response_bytes = frame.len();
        self.large_responses.note(now.at, connection, response_bytes);
        self.rejoins.iter_mut().for_each(|rejoins| rejoins.note_answer(now.at, connection));
        connections.fetched_bytes += response_bytes as u64;
        connections.reply(to, frame);
        if session.id == NO_SESSION {
            self.forget(connection);
        }
        marked_bytes + response_bytes
    }
}

fn watchers_of(id: PartitionId) -> RangeInclusive<(PartitionId, Place)> {
    (id, (ConnectionId(0), 0))..=(id, (ConnectionId(u64::MAX), usize::MAX))
}

/// Gives the connection if this is the first news for its waiting fetch.
fn mark_cursor(
    sessions: &mut FxHashMap<ConnectionId, Session>,
    (connection, key): Place,
) -> Option<ConnectionId> {
    sessions.get_mut(&connection).expect("cursors stop watching when they go").mark(key).then_some(connection)
}

/// Sessions' ids and epochs are positive, and wrap to one.
fn successor(number: i32) -> i32 {
    mark!("api: the id or epoch of a fetch session wraps", if number == i32::MAX);
    number.checked_add(1).unwrap_or(1)
}
