//! The gateway's side. A *caller* is a client's connection whose requests are passed on.
//!
//! The batches of one partition reach their log in the order in which the client sent them: each waits while an earlier one is unsent,
//! or is in another tunnel. A batch without a sequence is sent again only if its leader has said that it never began it.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use rustc_hash::FxHashMap;
use shoal_base::{
    BrokerId, FromTunnel, Incarnation, Moment, Now, PartitionId, RoundTrip, Threshold, ToTunnel,
    TunnelClient, TunnelMessage, TunnelRequest, TunnelWrite, mark, threshold,
};
use shoal_kafka_codec::ErrorCode;
use shoal_partitions::{ConnectionId, ReplicaHandle};

use super::admission::BETWEEN_NOTICES;
use super::job::{Job, Kind, Part, State};
use super::tunnels::{idle_timeout, is_transactional};
use super::{FarEnd, Gateway, Post};
use crate::connections::{Connections, Reason, Responder};
use crate::{Api, topics};

/// While any request waits. It paces what is tried again.
const BETWEEN_REVIEWS: Duration = Duration::from_millis(50);
/// A tunnel that is not open by then is tried the other way: through a third broker, or directly. A slow network adds two round trips.
const OPEN_TIMEOUT: Duration = Duration::from_millis(400);
/// Once both ways have failed, the wait doubles up to this, since a link's queue may be what takes so long.
const LONGEST_OPENING: Duration = Duration::from_millis(3200);
/// Of batches that one leader has not answered. They share its link with replication. The scheduler bounds those that wait here.
const WINDOW: Threshold<usize> = threshold!("api: bytes of writes in the tunnels to one leader", 4 << 20, 1);
/// Of one caller. Each event visits these, and the later ones wait.
const MOST_ACTIVE_JOBS: usize = 512;
/// What all waiting fetches may ask of their leaders together, and what one may ask of one leader. Each gets at least a batch.
const FETCHED_BYTES: usize = 64 << 20;
const FETCHED_BYTES_OF_A_LEADER: usize = 2 << 20;
/// For so long a consumer is not told that some leader is missing, since KafkaJS would drop the other records, and rebalance its group.
const HIDES_MISSING_LEADERS_FOR: Duration = Duration::from_secs(5);

pub(super) struct Callers {
    all: FxHashMap<ConnectionId, Caller>,
    /// Those that have requests.
    busy: BTreeSet<ConnectionId>,
    books: Books,
    review_at: Option<Moment>,
}

/// What the callers share.
struct Books {
    next_tunnel: u64,
    owners: FxHashMap<u64, ConnectionId>,
    /// Of [`WINDOW`].
    unanswered_bytes: FxHashMap<BrokerId, usize>,
    /// When each leader last said that it holds a write back.
    progressed: FxHashMap<BrokerId, Moment>,
    /// Those that wait for room in a window, longest first.
    crowded: VecDeque<ConnectionId>,
    has_new_room: bool,
    /// What the network adds to a question and its answer by way of a third broker.
    network: Duration,
}

struct Caller {
    client: TunnelClient,
    jobs: VecDeque<Job>,
    tunnels: BTreeMap<BrokerId, Tunnel>,
    /// A part has come back, so nothing is sent before the next review.
    is_resting: bool,
    is_crowded: bool,
    /// Since the last review it has found a window full of writes that their leader holds back.
    is_behind_held: bool,
    is_gone: bool,
    /// Since when each of its fetches has lacked some leader.
    lacks_leaders_since: Option<Moment>,
    /// When one of its requests last succeeded.
    progressed: Moment,
}

struct Tunnel {
    end: FarEnd,
    /// The leader's run, and whether our link to it was down. Messages may be lost when either changes.
    path: (Incarnation, bool),
    /// Present once it is open.
    pass: Option<u64>,
    last_used: Moment,
    /// For its opening.
    patience: Duration,
    next_number: u64,
    /// The bytes of batches in each request that has no answer.
    unanswered: BTreeMap<u64, usize>,
    awaits_presence: bool,
    has_transactions: bool,
}

/// What a caller works with.
struct Context<'a> {
    now: Moment,
    connection: ConnectionId,
    replicas: &'a ReplicaHandle,
    books: &'a mut Books,
    post: &'a mut Post,
    /// The most that a fetch may ask for.
    share: usize,
}

fn path_to(leader: BrokerId, replicas: &ReplicaHandle) -> Option<(Incarnation, bool)> {
    let broker = replicas.image().broker(leader).filter(|it| it.is_live())?;
    Some((broker.incarnation(), replicas.lacks_link_to(leader)))
}

impl Tunnel {
    fn say(&self, said: ToTunnel, post: &mut Post) {
        post.push_back((self.end, TunnelMessage::ToLeader(said)));
    }

    fn close(&self, books: &mut Books, post: &mut Post) {
        self.say(ToTunnel::Close, post);
        books.owners.remove(&self.end.tunnel);
        books.release(self.end.broker, self.unanswered.values().sum());
    }
}

impl Books {
    fn release(&mut self, leader: BrokerId, bytes: usize) {
        *self.unanswered_bytes.entry(leader).or_default() -= bytes;
        self.has_new_room |= bytes > 0;
    }
}

impl Caller {
    /// `failed` says whether the last try went by way of a third broker, and how long it had.
    fn open(
        &mut self,
        cx: &mut Context,
        leader: BrokerId,
        path: (Incarnation, bool),
        failed: Option<(bool, Duration)>,
    ) {
        let (is_around, patience) = match failed {
            None => (false, OPEN_TIMEOUT + cx.books.network),
            Some((false, patience)) => (true, patience),
            Some((true, patience)) => (false, (2 * patience).min(LONGEST_OPENING)),
        };
        let end = FarEnd { broker: leader, tunnel: cx.books.next_tunnel, is_around };
        cx.books.next_tunnel += 1;
        cx.books.owners.insert(end.tunnel, cx.connection);
        let (pass, next_number, unanswered, awaits_presence, has_transactions) = Default::default();
        let tunnel = Tunnel {
            end,
            path,
            pass,
            last_used: cx.now,
            patience,
            next_number,
            unanswered,
            awaits_presence,
            has_transactions,
        };
        let (at, patience_us) = (cx.now.micros(), patience.as_micros() as i64);
        tunnel.say(ToTunnel::Open { client: self.client.clone(), at, patience_us }, cx.post);
        self.tunnels.insert(leader, tunnel);
    }

    /// Its leader has begun no request from the number `begun` on.
    fn end_tunnel(&mut self, cx: &mut Context, leader: BrokerId, begun: Option<u64>) {
        let ended = self.tunnels.remove(&leader).expect("it was found there");
        ended.close(cx.books, cx.post);
        for part in self.jobs.iter_mut().take(MOST_ACTIVE_JOBS).flat_map(|job| &mut job.parts) {
            match part.state {
                State::Sent { tunnel, number } if tunnel == ended.end.tunnel => {
                    self.is_resting = true;
                    match begun.is_some_and(|begun| begun <= number) {
                        true => part.state = State::MISDIRECTED,
                        false => part.doubt(),
                    }
                }
                _ => {}
            }
        }
    }

    /// Ends the tunnels in which a message may have been lost, or that their leaders may soon forget.
    fn check_tunnels(&mut self, cx: &mut Context) {
        let overdue = self
            .jobs
            .iter()
            .take(MOST_ACTIVE_JOBS)
            .filter(|job| job.due <= cx.now)
            .flat_map(|job| &job.parts);
        let overdue = BTreeSet::from_iter(overdue.filter_map(|part| match part.state {
            State::Sent { tunnel, .. } => Some(tunnel),
            _ => None,
        }));
        let unsound = Vec::from_iter(self.tunnels.iter().filter_map(|(&leader, it)| {
            let (path, unused_for) = (path_to(leader, cx.replicas), cx.now - it.last_used);
            let is_unanswered = it.pass.is_none() && unused_for >= it.patience;
            let is_unsound = path != Some(it.path)
                || overdue.contains(&it.end.tunnel)
                || unused_for >= idle_timeout(it.has_transactions) / 2
                || is_unanswered;
            is_unsound.then_some((leader, path.filter(|_| is_unanswered), (it.end.is_around, it.patience)))
        }));
        for (leader, other_try, failed) in unsound {
            self.end_tunnel(cx, leader, None);
            other_try.into_iter().for_each(|path| self.open(cx, leader, path, Some(failed)));
        }
    }

    fn send(&mut self, cx: &mut Context) {
        // For each partition with an unsettled part, the tunnel that has all of those, if one does.
        let mut earlier = FxHashMap::<PartitionId, Option<u64>>::default();
        for at in 0..self.jobs.len().min(MOST_ACTIVE_JOBS) {
            let mut ready = BTreeMap::<BrokerId, Vec<usize>>::new();
            for place in 0..self.jobs[at].parts.len() {
                let (job, now) = (&self.jobs[at], cx.now);
                let (part, is_overdue, is_patient) =
                    (&job.parts[place], job.due <= now, now < job.patient_until);
                let Some(id) = part.unsettled() else { continue };
                let way = match part.state {
                    State::Sent { tunnel, .. } => Some(tunnel),
                    State::Unsent(error) => {
                        let is_in_turn =
                            |end: &FarEnd| earlier.get(&id).is_none_or(|&it| it == Some(end.tunnel));
                        let end = self.way_for(cx, id).filter(|it| is_in_turn(it) && !is_overdue);
                        match end {
                            Some(end) => ready.entry(end.broker).or_default().push(place),
                            None if is_patient => {}
                            None => self.jobs[at].parts[place].state = State::Failed(error),
                        }
                        end.map(|it| it.tunnel)
                    }
                    _ => unreachable!("it is unsettled"),
                };
                earlier.entry(id).and_modify(|it| *it = way.filter(|_| *it == way)).or_insert(way);
            }
            let share = (cx.share / ready.len().max(1)).clamp(1, FETCHED_BYTES_OF_A_LEADER);
            for (leader, places) in ready {
                let (job, tunnel) = (&mut self.jobs[at], self.tunnels.get_mut(&leader).expect("it is open"));
                let request = job.request(&places, &self.client.client_id, share);
                let (number, bytes) =
                    (tunnel.next_number, places.iter().map(|&it| job.parts[it].bytes()).sum());
                (tunnel.next_number, tunnel.last_used) = (number + 1, cx.now);
                tunnel.has_transactions |= is_transactional(&request);
                tunnel.unanswered.insert(number, bytes);
                *cx.books.unanswered_bytes.entry(leader).or_default() += bytes;
                places
                    .iter()
                    .for_each(|&it| job.parts[it].state = State::Sent { tunnel: tunnel.end.tunnel, number });
                tunnel.say(
                    ToTunnel::Ask {
                        pass: tunnel.pass.expect("it is open"),
                        number,
                        request,
                        at: cx.now.micros(),
                    },
                    cx.post,
                );
                if matches!(job.kind, Kind::Fetch { is_hurried: true, .. }) {
                    tunnel.say(ToTunnel::Hurry(number), cx.post);
                }
            }
        }
    }

    /// The tunnel to the partition's leader, if that takes a request now. It is opened if there is none.
    fn way_for(&mut self, cx: &mut Context, id: PartitionId) -> Option<FarEnd> {
        let leader = cx.replicas.image().partition(id)?.leader.filter(|_| !self.is_resting)?;
        let Some(tunnel) = self.tunnels.get(&leader) else {
            self.open(cx, leader, path_to(leader, cx.replicas)?, None);
            return None;
        };
        let is_write = self.jobs.front().is_some_and(|it| matches!(it.kind, Kind::Write { .. }));
        if is_write && cx.books.unanswered_bytes.get(&leader).is_some_and(|&it| it >= WINDOW.get()) {
            if !std::mem::replace(&mut self.is_crowded, true) {
                cx.books.crowded.push_back(cx.connection);
            }
            self.is_behind_held |=
                cx.books.progressed.get(&leader).is_some_and(|&at| cx.now - at < 2 * BETWEEN_NOTICES);
            return None;
        }
        tunnel.pass.map(|_| tunnel.end)
    }

    /// Once one leader has news for a fetch, or a part of it is held up, the others are to answer with what they have.
    fn hurry(&mut self, cx: &mut Context, is_review: bool) {
        let Some(job) = self.jobs.front_mut() else { return };
        let has_news = job.has_records()
            || job
                .errors()
                .any(|it| !matches!(it, ErrorCode::NotLeaderOrFollower | ErrorCode::KafkaStorageError));
        let is_held_up = |part: &Part| !matches!(part.state, State::Sent { .. }) && !part.is_unreadable();
        if let Kind::Fetch { is_hurried: is_hurried @ false, .. } = &mut job.kind
            && (has_news || is_review && job.parts.iter().any(is_held_up))
        {
            *is_hurried = true;
            for tunnel in self.tunnels.values() {
                tunnel.unanswered.keys().for_each(|&number| tunnel.say(ToTunnel::Hurry(number), cx.post));
            }
        }
    }

    /// The oldest request, if it can be answered. A fetch that has only failed waits for a review, or its client would spin.
    fn take_finished(&mut self, cx: &mut Context, is_review: bool, hides_errors: bool) -> Option<Job> {
        let is_misdirected = |job: &Job| job.errors().any(|it| it == ErrorCode::NotLeaderOrFollower);
        let is_fetch = |job: &Job| matches!(job.kind, Kind::Fetch { .. });
        let mut job = self.jobs.pop_front_if(|job| {
            job.is_settled() && (is_review || !is_fetch(job) || job.has_records() || !is_misdirected(job))
        })?;
        if job.errors().next().is_none() {
            self.progressed = cx.now;
        }
        // It has only waited for its turn.
        self.jobs.get_mut(MOST_ACTIVE_JOBS - 1).into_iter().for_each(|it| it.wait_on(self.progressed));
        if is_fetch(&job) {
            let since = self.lacks_leaders_since.take().unwrap_or(cx.now);
            if hides_errors && is_misdirected(&job) && cx.now < since + HIDES_MISSING_LEADERS_FOR {
                self.lacks_leaders_since = Some(since);
                job.leave_out_the_misdirected();
            }
            hides_errors.then(|| job.leave_out_the_unreadable());
        }
        job.fail_if_dealt_anew(cx.replicas.image());
        // Its leaders must hear of this before the abort that will follow.
        for tunnel in self.tunnels.values_mut() {
            let is_there =
                |id| cx.replicas.image().partition(id).is_some_and(|it| it.leader == Some(tunnel.end.broker));
            let failed = Vec::from_iter(job.failed_batches().filter(|it| is_there(it.0)));
            if let Some(pass) = tunnel.pass.filter(|_| !failed.is_empty()) {
                let (version, number) = (job.to.header.version, tunnel.next_number);
                let notice = TunnelWrite {
                    version,
                    timeout_ms: 0,
                    transactional_id: None,
                    batches: Vec::new(),
                    failed,
                };
                tunnel.next_number += 1;
                tunnel.say(
                    ToTunnel::Ask {
                        pass,
                        number,
                        request: TunnelRequest::Write(notice),
                        at: cx.now.micros(),
                    },
                    cx.post,
                );
            }
        }
        Some(job)
    }
}

impl Callers {
    pub fn new(seed: u64) -> Self {
        let (owners, unanswered_bytes, progressed, crowded, has_new_room, network) = Default::default();
        // An answer to an earlier run must not pass for one to this.
        let books = Books {
            next_tunnel: seed >> 1,
            owners,
            unanswered_bytes,
            progressed,
            crowded,
            has_new_room,
            network,
        };
        Self { all: FxHashMap::default(), busy: BTreeSet::new(), books, review_at: None }
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.review_at
    }

    pub fn review_by(&mut self, at: Moment) {
        self.review_at = self.review_at.map(|it| it.min(at));
    }

    /// Its client has gone, or has given its request up. Writes that want no answer still go on.
    pub fn forget(&mut self, connection: ConnectionId, post: &mut Post) {
        let Some(caller) = self.all.get_mut(&connection) else { return };
        caller.jobs.retain(Job::outlives_its_client);
        caller.is_gone = true;
        if caller.jobs.is_empty() {
            caller.tunnels.values().for_each(|it| it.close(&mut self.books, post));
            self.all.remove(&connection);
            self.busy.remove(&connection);
        }
    }

    pub fn handle_present(&mut self, connection: ConnectionId, post: &mut Post) {
        for tunnel in self.all.get_mut(&connection).into_iter().flat_map(|it| it.tunnels.values_mut()) {
            if std::mem::take(&mut tunnel.awaits_presence) {
                tunnel.say(ToTunnel::Present, post);
            }
        }
    }
}

impl Api {
    pub fn handle_round_trip(&mut self, round_trip: RoundTrip) {
        self.gateway.callers.books.network = 2 * round_trip.usual;
    }

    /// Whether a request for these partitions is to be passed on, if its client may have been shown a gateway.
    ///
    /// A connection that has used a tunnel goes on so, even to this broker: a leader would take its own batches for those of an older one.
    /// A broker that is stopping or in doubt refuses instead, which sends the client elsewhere.
    pub(crate) fn passes_on<'a>(
        &self,
        to: &Responder,
        mut partitions: impl Iterator<Item = (&'a str, i32)>,
        replicas: &ReplicaHandle,
    ) -> bool {
        let image = replicas.image();
        let is_led_elsewhere = |(topic, index)| {
            let id = topics::named(image, topic).and_then(|it| topics::partition_of(it, index));
            id.ok().and_then(|id| image.partition(id)).is_some_and(|it| it.leader != Some(self.me))
        };
        self.passes_on_if(to, replicas, || partitions.any(is_led_elsewhere))
    }

    pub(crate) fn passes_on_if(
        &self,
        to: &Responder,
        replicas: &ReplicaHandle,
        is_needed: impl FnOnce() -> bool,
    ) -> bool {
        let image = replicas.image();
        let caller = self.gateway.callers.all.get(&to.connection);
        // Writes that are on their way must not be overtaken.
        caller.is_some_and(|it| !it.jobs.is_empty())
            || image.version >= super::SINCE
                && !to.connection.is_tunnel()
                && replicas.own_registration().is_some_and(|it| it.is_live())
                && !(replicas.is_cut_off() || replicas.may_be_replaced() || self.troubles.lacks_metadata)
                && (caller.is_some() || is_needed())
    }

    pub(crate) fn pass_on(&mut self, now: Now, mut job: Job, replicas: &ReplicaHandle) {
        job.allow_for(self.gateway.callers.books.network);
        mark!("api: a gateway passes a request on");
        let (callers, connection) = (&mut self.gateway.callers, job.to.connection);
        if let Entry::Vacant(vacancy) = callers.all.entry(connection) {
            let Some(client) = self.connections.as_client_of_tunnels(connection) else { return };
            let (jobs, tunnels, is_resting, is_crowded, is_behind_held, is_gone, lacks_leaders_since) =
                Default::default();
            let caller = Caller {
                client,
                jobs,
                tunnels,
                is_resting,
                is_crowded,
                is_behind_held,
                is_gone,
                lacks_leaders_since,
                progressed: Moment::START,
            };
            vacancy.insert(caller);
        }
        callers.busy.insert(connection);
        callers.review_at.get_or_insert(now.at + BETWEEN_REVIEWS);
        self.advance(now, connection, false, replicas, |caller, cx, _| {
            // KafkaJS has one request with sequences under way, so it has given up any earlier one, and uses its sequences again.
            if job.has_sequences() {
                caller.jobs.back_mut().into_iter().for_each(Job::give_up_retries);
            }
            caller.check_tunnels(cx);
            caller.jobs.push_back(job);
        });
    }

    pub(super) fn hear_from_leader(
        &mut self,
        now: Now,
        from: FarEnd,
        said: FromTunnel,
        replicas: &ReplicaHandle,
    ) {
        let Some(&connection) = self.gateway.callers.books.owners.get(&from.tunnel) else { return };
        self.advance(now, connection, false, replicas, |caller, cx, connections| {
            let tunnel = caller.tunnels.get_mut(&from.broker).filter(|it| it.end.tunnel == from.tunnel);
            let Some(tunnel) = tunnel else { return };
            match said {
                FromTunnel::Opened { pass } => _ = tunnel.pass.get_or_insert(pass),
                FromTunnel::Answer { number, frame } => {
                    cx.books.release(from.broker, tunnel.unanswered.remove(&number).unwrap_or(0));
                    let sent = (from.tunnel, number);
                    if let Some(job) = caller.jobs.iter_mut().find(|job| job.awaits(sent)) {
                        caller.is_resting |= job.take(cx.now, sent, &frame);
                    }
                }
                FromTunnel::Late(number) => {
                    tunnel.say(ToTunnel::Wanted { number, at: cx.now.micros() }, cx.post)
                }
                FromTunnel::Held => {
                    cx.books.progressed.insert(from.broker, cx.now);
                    caller.jobs.iter_mut().for_each(|job| job.wait_on(cx.now));
                }
                FromTunnel::Probe => {
                    tunnel.awaits_presence = true;
                    connections.probe_anew(connection, cx.now);
                }
                FromTunnel::HungUp => {
                    connections.close(connection, Reason::LeaderHungUp);
                    caller.end_tunnel(cx, from.broker, None);
                }
                FromTunnel::Closed { begun } => caller.end_tunnel(cx, from.broker, begun),
            }
        });
    }

    pub(super) fn poll_callers(&mut self, now: Now, replicas: &ReplicaHandle) {
        let Callers { books, .. } = &mut self.gateway.callers;
        if std::mem::take(&mut books.has_new_room) {
            for connection in std::mem::take(&mut books.crowded) {
                self.advance(now, connection, false, replicas, |caller, _, _| caller.is_crowded = false);
            }
        }
        if self.gateway.callers.review_at.take_if(|at| *at <= now.at).is_some() {
            for connection in self.gateway.callers.busy.clone() {
                self.advance(now, connection, true, replicas, |caller, cx, _| {
                    if std::mem::take(&mut caller.is_behind_held) {
                        caller.jobs.iter_mut().for_each(|job| job.wait_on(cx.now));
                    }
                    caller.check_tunnels(cx);
                    caller.is_resting = false;
                });
            }
            let Callers { busy, review_at, .. } = &mut self.gateway.callers;
            *review_at = (!busy.is_empty()).then_some(now.at + BETWEEN_REVIEWS);
        }
    }

    /// Makes a change to a caller, and then sends and answers all that can be.
    fn advance(
        &mut self,
        now: Now,
        connection: ConnectionId,
        is_review: bool,
        replicas: &ReplicaHandle,
        change: impl FnOnce(&mut Caller, &mut Context, &mut Connections),
    ) {
        let Gateway { callers, post, .. } = &mut self.gateway;
        let Some(caller) = callers.all.get_mut(&connection) else { return };
        let (books, share) = (&mut callers.books, FETCHED_BYTES / callers.busy.len().max(1));
        let cx = &mut Context { now: now.at, connection, replicas, books, post, share };
        change(caller, cx, &mut self.connections);
        if !caller.is_gone && !self.connections.is_open(connection) {
            return callers.forget(connection, post);
        }
        caller.hurry(cx, is_review);
        let profile = self.connections.profile(connection);
        let hides_errors =
            caller.jobs.front().is_some_and(|it| profile.takes_partial_fetches(it.to.header.version));
        loop {
            caller.send(cx);
            let had_jobs = caller.jobs.len();
            while let Some(job) = caller.take_finished(cx, is_review, hides_errors) {
                if matches!(job.kind, Kind::Fetch { .. }) {
                    self.fetches.note_answer(now.at, connection, &mut self.connections);
                }
                job.respond(now.at, &mut self.connections);
            }
            if had_jobs <= MOST_ACTIVE_JOBS || had_jobs == caller.jobs.len() {
                break;
            }
        }
        if caller.jobs.is_empty() {
            callers.busy.remove(&connection);
            if caller.is_gone {
                callers.forget(connection, post);
            }
        }
    }
}
