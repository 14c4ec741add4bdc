//! Answers to Kafka's requests. This is the only crate that knows what an API version means.
//!
//! [`Request::parse`] does all that needs no state, on any thread. [`Api`] then runs the request's handler,
//! found through the one table in `table.rs`. A handler owns a `Responder`, and either uses it at once or
//! parks it until replication, the controller or an alarm has something to say.
//!
//! No log is borrowed here: handlers reach the partitions only through a [`ReplicaHandle`].
//!
//! - `data`: writing and reading records. Their cost follows the traffic, never what sits idle.
//! - `cluster`: questions that this broker's image answers.
//! - `gateway`: passing the requests of KafkaJS on to the leaders.
//! - `groups`: consumer groups and their offsets, which `shoal-groups` coordinates.
//! - `shares`: share groups, whose records `shoal-shares` deals out.
//! - `transactions`: what producers and tools ask of `shoal-transactions`.
//! - `admin`: changes, which the controller decides.
//! - `fence`: requests that may be older than a change which they would undo.
//! - `operator`: what Shoal's own tools ask.
//! - `quotas`: limits on the bytes of users and client ids.
//! - `security`: logging in, users and ACLs, and what each request needs.

mod admin;
mod alarms;
mod client_presence;
mod cluster;
mod configs;
mod configuration;
mod connections;
mod copying;
mod data;
mod failure;
mod gateway;
mod groups;
mod handler;
mod inquiries;
mod late_rules;
mod lists;
mod operator;
mod quotas;
mod request;
mod security;
mod shares;
mod table;
mod topic_meter;
mod topics;
mod transactions;

use std::net::SocketAddr;
use std::time::Duration;

use shoal_base::{BrokerId, Frame, Moment, Now, Versions, earliest};
use shoal_kafka_codec::messages::ApiKey;
use shoal_metadata::{Access, Admin, Delta, FencingToken, Image, QuorumStatus, Reply};
use shoal_partitions::{self as partitions, Message, Notice, Owner, ReplicaHandle, Waiter};
use shoal_status::{Load, Meter, Modes};

use crate::admin::{ForwardedRequests, ReadIndexNeed, RepeatedDeletions};
use crate::client_presence::{Point, Probe};
use crate::cluster::{MetadataCache, MissingTopics};
use crate::connections::{Awaited, Connections, Delayed, Reason, Responder, Timer};
use crate::data::{Fetches, KafkajsWarnings, Pace, ProduceQuota, Produces, Recompressing, SplitSends};
use crate::groups::{Groups, MirroredOffsetWait, StaleCommitCheck, referrals};
use crate::handler::{Call, Handler};
use crate::lists::{Lists, PeerLists};
use crate::security::{Lease, Logins, Rights};
use crate::shares::Shares;
use crate::transactions::{OffsetPermits, Passage, Transactions};

pub use connections::{ANSWER_TO_NOTHING, ConnectionId, Origin};
pub use data::{Borrower, FromBorrower, Recompression, ThreadTimes, ToBorrower};
pub use request::{Expected, Request, Seat};
pub use security::{AuditProgress, CheckedPassword, PasswordCheck, Passwords, Policy};
pub use shoal_kafka_codec::Malformed;
pub use shoal_partitions::{EVICTED_MESSAGE, GAP_MESSAGE};
pub use table::supported_versions;

/// In [`Request::memory`], which makes about 4,000 partitions. A handler cannot be interrupted, and merely refusing each
/// part of the largest request takes a tenth of a second.
const LARGEST_WITHOUT_RIGHTS: usize = 4 << 20;

const NOTICES_AHEAD: usize = 32;

#[derive(Debug)]
pub enum Output {
    /// One for each request, in the order of the requests. [Silence](Frame::is_silence) is not to be sent.
    Reply(ConnectionId, Frame),
    /// It has logged in as this user. This comes before the reply that tells it so.
    Welcome(ConnectionId, String),
    /// It is over its quota, so none of its requests should be read until then.
    Mute(ConnectionId, Moment),
    /// Send this, if anything, ahead of the reply. Call [`Api::handle_acknowledged`] once the client's kernel has acknowledged
    /// all that was sent, unless the reply comes first.
    Probe(ConnectionId, Option<Frame>),
    /// The `Close` that follows is to reach the client as a failure of the connection.
    ResetOnClose(ConnectionId),
    /// Hang up, once the writes that have arrived and want no answer have gone in.
    Dismiss(ConnectionId),
    /// Nothing more is said about this connection.
    Close(ConnectionId),
    /// For the controller. Each must get one [`Api::handle_admin_reply`] in bounded time.
    Admin { token: u64, admin: Admin, fencing_token: Option<FencingToken> },
    /// For the controller too. It may be lost.
    Ask(shoal_metadata::Request),
    /// For the voters, which have no controller. It may be lost.
    Excuse(Vec<shoal_metadata::Absence>),
    /// Slow work for another thread, one at a time. Each must get one [`Api::handle_checked_password`].
    CheckPassword(PasswordCheck),
    /// In place of a `Reply`, for a fetch that an I/O thread has answered.
    Release(ConnectionId),
    /// For an I/O thread, after all else that this poll has for it. Only a request with a [`Seat`] leads to any.
    ToBorrower(Box<ToBorrower>),
}

/// What the control thread knows to be wrong with this broker.
#[derive(Default)]
pub struct Troubles {
    /// What keeps it from a controller, in words for an operator.
    pub waiting: Option<String>,
    pub stall: Option<shoal_base::Stall>,
    /// The peers with which it can exchange no datagrams.
    pub without_udp: Vec<BrokerId>,
    /// Its peers have long had metadata that does not reach it.
    pub lacks_metadata: bool,
    pub cannot_commit: bool,
    pub busiest: Option<shoal_status::Busiest>,
    /// The brokers for which a cluster that is below this binary's versions waits, before it raises itself.
    pub awaited_by_raise: Vec<BrokerId>,
    /// Until it has registered, the metadata that it has, which may be of any age. Its users may ask what the broker waits for.
    pub unconfirmed: Option<Box<Image>>,
}

pub struct Api {
    me: BrokerId,
    /// Until it is, the image is blank, and would mislead clients.
    registered: bool,
    versions: Versions,
    quorum: QuorumStatus,
    excused: Option<Vec<shoal_metadata::Absence>>,
    troubles: Troubles,
    meter: Meter,
    connections: Connections,
    logins: Logins,
    lease: Lease,
    produces: Produces,
    producer_nudges: data::ProducerNudges,
    split_sends: SplitSends,
    gateway: gateway::Gateway,
    kafkajs_warnings: KafkajsWarnings,
    pace: Pace,
    fetches: Fetches,
    missing_topics: MissingTopics,
    recompressing: Recompressing,
    metadata: MetadataCache,
    /// Of the image.
    index: u64,
    forwarded_requests: ForwardedRequests,
    repeated_deletions: RepeatedDeletions,
    lists: Lists,
    peer_lists: PeerLists,
    groups: Groups,
    shares: Shares,
    arrivals: MirroredOffsetWait,
    past_ends: StaleCommitCheck,
    transactions: Transactions,
    offset_permits: OffsetPermits,
}

impl Api {
    pub fn new(me: BrokerId, seed: u64, policy: Policy) -> Self {
        Self {
            me,
            registered: false,
            versions: Versions::SUPPORTED,
            quorum: QuorumStatus::default(),
            excused: None,
            troubles: Troubles::default(),
            meter: Meter::default(),
            connections: Connections::default(),
            forwarded_requests: ForwardedRequests::new(seed, policy.audit.clone()),
            logins: Logins::new(policy),
            lease: Lease::default(),
            produces: Produces::default(),
            producer_nudges: data::ProducerNudges::default(),
            split_sends: SplitSends::default(),
            gateway: gateway::Gateway::new(seed),
            kafkajs_warnings: KafkajsWarnings::default(),
            pace: Pace::default(),
            fetches: Fetches::new(seed),
            missing_topics: MissingTopics::default(),
            recompressing: Recompressing::default(),
            metadata: MetadataCache::default(),
            index: 0,
            repeated_deletions: RepeatedDeletions::default(),
            lists: Lists::default(),
            peer_lists: PeerLists::new(seed),
            groups: Groups::new(seed),
            shares: Shares::new(me, seed),
            arrivals: MirroredOffsetWait::new(seed),
            past_ends: StaleCommitCheck::new(seed),
            transactions: Transactions::default(),
            offset_permits: OffsetPermits::new(seed),
        }
    }

    pub fn handle_connected(&mut self, now: Now, connection: ConnectionId, origin: Origin) {
        let rights = self.logins.greet(now, connection, &origin);
        let opened = self.point(now.at);
        self.connections.open(connection, origin, rights, opened);
    }

    /// A hint that a request of this connection will soon come.
    pub fn expect(&self, connection: ConnectionId) {
        self.connections.prefetch(connection);
    }

    pub fn handle_gone(&mut self, now: Now, connection: ConnectionId, replicas: &mut ReplicaHandle) {
        self.repeated_deletions.handle_closed(connection, self.connections.is_idle(connection));
        self.connections.close(connection, Reason::Gone);
        self.forget_ended(now, replicas);
    }

    /// The client has hung up on a request that does not pipeline. Only writes that want no answer may follow.
    pub fn handle_given_up(&mut self, now: Now, connection: ConnectionId, replicas: &mut ReplicaHandle) {
        self.repeated_deletions.handle_closed(connection, self.connections.is_idle(connection));
        self.connections.give_up(connection);
        self.shares.dispatcher.handle_given_up(now, replicas.image(), connection);
        self.drop_request(connection, replicas);
        replicas.send(now, Message::CancelLookup(connection));
    }

    /// From the parts that hold a request elsewhere than in its connection.
    fn drop_request(&mut self, connection: ConnectionId, replicas: &mut ReplicaHandle) {
        self.gateway.forget(connection);
        self.arrivals.forget(connection);
        self.past_ends.forget(connection);
        self.shares.lags.forget(connection);
        self.groups.coordinator.handle_given_up(connection.0);
        self.fetches.forget(connection, replicas);
    }

    /// For every connection, whoever has closed it.
    fn forget_ended(&mut self, now: Now, replicas: &mut ReplicaHandle) {
        while let Some(connection) = self.connections.next_ended() {
            self.drop_request(connection, replicas);
            self.fetches.handle_gone(connection);
            self.shares.dispatcher.handle_closed(now, replicas.image(), connection);
            self.logins.forget(connection);
            self.transactions.hang_ups.forget(connection);
            replicas.send(now, Message::Closed(connection));
        }
    }

    pub fn handle_borrower(&mut self, now: Now, report: FromBorrower, replicas: &mut ReplicaHandle) {
        self.fetches.handle_report(now, report, replicas, &mut self.connections);
    }

    /// Answers [`Output::Probe`].
    pub fn handle_acknowledged(&mut self, connection: ConnectionId) {
        self.connections.handle_acknowledged(connection);
    }

    /// A request that does not [pipeline](Request::pipelines) must be its connection's only unanswered one.
    /// Its [delay](Self::delay) must have ended.
    pub fn handle_request(
        &mut self,
        now: Now,
        connection: ConnectionId,
        request: Request,
        replicas: &mut ReplicaHandle,
    ) {
        let notes = request.awaits_read_index().then(|| self.connections.notes(connection)).flatten();
        let read_index = notes.and_then(|it| it.read_index_wait.leave(replicas));
        let Some(to) = self.connections.admit(connection, &request, read_index) else { return };
        self.gateway.recognise(connection, &mut self.connections);
        if request.handler.has_unsafe_signature()
            && self.connections.profile(connection).may_rewind_sequences()
        {
            self.kafkajs_warnings.warn_of(&request.client_id);
        }
        if let Some(seat) = request.seat.filter(|_| request.header.key == ApiKey::Fetch)
            && let Some(notes) = self.connections.notes(connection)
        {
            notes.fetches.seat = Some((seat, request.client_id.clone()));
        }
        let mut probe = None;
        if !request.pipelines()
            && let point = self.point(now.at)
            && let Some(fence) = self.connections.fence(connection)
        {
            probe = fence.begin(point, &request);
            self.repeated_deletions.handle_next_request(connection);
            self.groups.sender = fence.sender(connection);
        }
        if request.memory() > LARGEST_WITHOUT_RIGHTS && to.rights.are_none(replicas.image()) {
            return self.connections.close(to.connection, Reason::RequestTooLarge);
        }
        // An operator can always log in and ask what this broker is waiting for. Some clients give up for good on a broken login.
        let needs_metadata = match to.header.key {
            ApiKey::Envelope | ApiKey::SaslHandshake | ApiKey::SaslAuthenticate => false,
            // KafkaJS ends a consumer for good to which no broker names a coordinator.
            ApiKey::ApiVersions | ApiKey::FindCoordinator => !self.registered,
            _ => true,
        };
        if needs_metadata && (!self.registered || self.doubts(now.at, &to.rights)) {
            request.handler.turn_away(self, Call { now, replicas, to });
            return self.take_replies(now, replicas);
        }
        if (request.requires_read_index() || request.deletes_offsets()) && self.logins.policy.audit.is_full()
        {
            return self.connections.close(to.connection, Reason::AuditLogFull);
        }
        if request.read_index_need == ReadIndexNeed::Description && read_index.is_none() {
            // Kafka's clients ask another broker after a hang-up, and not after an error. Another may do better.
            if self.quorum.controller.is_some() {
                return self.connections.close(connection, Reason::StaleMetadata);
            }
            if self.connections.profile(connection).may_overlook_errors() {
                return self.connections.refuse_unmistakably(to);
            }
        }
        if matches!(to.header.key, ApiKey::ListGroups | ApiKey::ListTransactions)
            && self.lists.told.take_if_short(now.at, &to, replicas.image(), &mut self.connections)
        {
            return self.connections.close(connection, Reason::BrokerOverlooked);
        }
        match probe {
            Some(probe) => self.run_after(probe, request.handler, to),
            None => self.run(request.handler, Call { now, replicas, to }),
        }
    }

    /// Whether these may have been taken back unknown to this broker.
    fn doubts(&self, now: Moment, rights: &Rights) -> bool {
        (!self.registered || self.lease.has_lapsed(now)) && rights.are_leased()
    }

    fn run_after(&mut self, probe: Probe, handler: Box<dyn Handler>, to: Responder) {
        self.connections.probe(to.connection, probe);
        self.connections.delay(to, Awaited::Probe(handler), None);
    }

    fn handle_timer(
        &mut self,
        now: Now,
        connection: ConnectionId,
        timer: Timer,
        replicas: &mut ReplicaHandle,
    ) {
        match timer {
            Timer::Probe => {
                if let Some(present) = self.connections.end_probe(connection) {
                    self.resume(now, connection, present, replicas);
                }
            }
            Timer::Delayed => {
                let Delayed { to, awaited } =
                    self.connections.take_delayed(connection).expect("its timer ends with it");
                match awaited {
                    Awaited::Time(frame) => self.connections.reply(to, frame),
                    Awaited::AuditLine(unlogged) => {
                        self.review_unlogged(Call { now, replicas, to }, unlogged)
                    }
                    Awaited::Probe(_) | Awaited::Lookup(_) => unreachable!("these wait without this timer"),
                }
            }
            Timer::Misrouted => self.connections.close(connection, Reason::Misrouted),
            Timer::Stranded => referrals::close_if_silent(connection, &mut self.connections),
        }
    }

    /// The connection's request, which has waited for a probe, goes on.
    fn resume(&mut self, now: Now, connection: ConnectionId, present: Point, replicas: &mut ReplicaHandle) {
        self.gateway.handle_present(connection);
        self.forwarded_requests.handle_present(connection, present.index);
        self.groups.coordinator.handle_present(now, replicas, connection.0, present.tick);
        let delayed = self.connections.take_delayed_if(connection, |it| matches!(it, Awaited::Probe(_)));
        if let Some(Delayed { mut to, awaited: Awaited::Probe(handler) }) = delayed
            && let Some(fence) = self.connections.fence(connection)
        {
            self.groups.sender = fence.sender(connection);
            // A later decision must still fence it, since the socket may be a proxy's.
            to.present_at = to.present_at.max(fence.opened.index);
            self.run(handler, Call { now, replicas, to });
        }
    }

    fn point(&mut self, at: Moment) -> Point {
        Point { index: self.index, tick: self.groups.coordinator.tick(), at }
    }

    fn run(&mut self, handler: Box<dyn Handler>, Call { now, replicas, to }: Call<'_>) {
        let connection = to.connection;
        let Some((handler, to)) = self.await_cut(now.at, replicas.image(), handler, to) else { return };
        let image = self.logins.unconfirmed.as_ref().unwrap_or(replicas.image());
        match handler.refusal(&to.rights, image, to.header.version) {
            Some(refuse) => refuse(to, &mut self.connections),
            None => match self.passage(replicas.image(), &to, handler.step(to.header.version)) {
                Passage::Free => handler.handle(self, Call { now, replicas, to }),
                Passage::After(probe) => self.run_after(probe, handler, to),
                Passage::Repeated => handler.ask_to_repeat(self, to),
                Passage::Closed => self.connections.close(to.connection, Reason::LateRequest),
            },
        }
        self.take_replies(now, replicas);
        self.groups.answer_at_once(connection, replicas.image(), &mut self.connections);
        self.transactions.answer_at_once(connection, replicas.image(), &mut self.connections);
        self.forwarded_requests.answer_at_once(connection, replicas.image(), &mut self.connections);
    }

    /// For how long the connection's next request must be held back, before this is asked again. An operator's request
    /// waits for a read index. A write waits for its quota.
    pub fn delay(
        &mut self,
        now: Moment,
        connection: ConnectionId,
        request: &Request,
        replicas: &mut ReplicaHandle,
    ) -> Duration {
        if request.pipelines() {
            ProduceQuota::delay(now, &mut self.connections, connection, request)
        } else if self.registered && request.awaits_read_index() {
            let arrived = self.point(now);
            self.connections.fence(connection).into_iter().for_each(|fence| fence.note_arrival(arrived));
            let (need, has_controller) = (request.read_index_need, self.quorum.controller.is_some());
            let notes = self.connections.notes(connection);
            notes.map_or(Duration::ZERO, |it| it.read_index_wait.delay(now, need, has_controller, replicas))
        } else {
            Duration::ZERO
        }
    }

    /// The same for a request of so many bytes, of which only the head has been read. A write keeps its turn once it is whole.
    pub fn delay_of_unread(
        &mut self,
        now: Moment,
        connection: ConnectionId,
        head: &[u8],
        bytes: usize,
    ) -> Duration {
        ProduceQuota::delay_of_unread(now, &mut self.connections, connection, head, bytes)
    }

    /// The cluster versions that clients are told this broker supports.
    pub fn supporting(self, versions: Versions) -> Self {
        Self { versions, ..self }
    }

    pub fn handle_checked_password(&mut self, now: Now, checked: CheckedPassword) {
        self.logins.handle_checked(now, checked);
    }

    /// To be called once the partitions have the new image.
    pub fn handle_image(&mut self, now: Now, image: &Image, delta: &Delta) {
        self.logins.handle_image(image, &mut self.connections, |it| self.forwarded_requests.has(it));
        self.propose_decoy_key();
        self.connections.throttles.handle_quotas(image.quotas());
        (self.registered, self.index) = (true, image.index);
        self.metadata.invalidate(delta);
        self.producer_nudges.handle_image(now.at, self.me, image, delta);
        self.split_sends.handle_image(now.at, image, delta);
        self.gateway.handle_image(now.at, image, delta);
        referrals::handle_image(now.at, image, delta, &mut self.connections);
        self.arrivals.review_soon();
        self.recompressing.handle_image(image, delta);
        self.fetches.handle_image(now, image, delta);
        self.forwarded_requests.handle_image(image);
        self.repeated_deletions.handle_image(now.at, image, delta);
        self.lists.handle_image(now.at, self.me, image);
        self.groups.coordinator.handle_image(image, delta);
        self.shares.dispatcher.handle_image(now, image, delta);
        self.transactions.coordinator.handle_image(image);
        self.transactions.hang_ups.handle_image(image, delta);
    }

    pub fn handle_quorum(&mut self, status: QuorumStatus) {
        self.quorum = status;
        self.propose_decoy_key();
    }

    pub fn handle_troubles(&mut self, troubles: Troubles) {
        if let Some(image) = &troubles.unconfirmed {
            self.logins.handle_unconfirmed_image(image, &mut self.connections);
        }
        self.troubles = troubles;
    }

    pub fn load(&mut self, now: Now, replicas: &mut ReplicaHandle, modes: Modes) -> Load {
        Load {
            traffic: self.meter.total(now.unix_ms).clone(),
            connections: self.connections.len(),
            closed_connections: self.connections.closed.by_reason(),
            rights_lapse_at: self.lease.end(),
            refused_after_eviction: self.produces.refused_after_eviction,
            cannot_read_groups: self.groups.coordinator.has_unreadable_log(),
            cannot_read_transactions: self.transactions.coordinator.has_unreadable_log(),
            modes: Modes {
                stretched_gatherings: self.pace.stretched_gatherings(),
                io_thread_fetches: self.fetches.answered_by_io_threads,
                ..modes
            },
            transactions: self.transactions.coordinator.tally(now.at),
            throttling: self.connections.throttles.report(now.at),
            ..replicas.load(now)
        }
    }

    /// The address of every client, if any has come or gone since the last call.
    pub fn clients_if_changed(&mut self) -> Option<Vec<SocketAddr>> {
        self.connections.addresses_if_changed()
    }

    pub fn handle_admin_reply(&mut self, token: u64, reply: Reply) {
        self.forwarded_requests.handle_reply(token, reply);
    }

    pub fn poll(&mut self, now: Now, replicas: &mut ReplicaHandle, outputs: &mut Vec<Output>) {
        self.pace.note_turn();
        if self.logins.policy.authenticates() && self.lease.poll(now, self.registered, replicas) {
            tracing::warn!(
                "no controller has confirmed users and ACLs for too long, so their clients are turned away until one does"
            );
            self.connections.close_those_with_leased_rights();
        }
        self.groups.inquiries.begin_poll();
        self.transactions.inquiries.begin_poll();
        self.connections.large_answers.clear();
        self.take_notices(now, replicas);
        while let Some((connection, timer)) = self.connections.next_due(now.at) {
            self.handle_timer(now, connection, timer, replicas);
        }
        replicas.poll_writes(now);
        self.take_replies(now, replicas);
        self.poll_arrivals(now, replicas);
        self.poll_past_ends(now, replicas);
        // Reading can itself raise a notice, which must not wait for another poll.
        loop {
            self.poll_shares(now, replicas);
            self.groups.poll(now, replicas, &mut self.connections);
            self.poll_offset_permits(now, replicas);
            self.transactions.poll(now, replicas, &mut self.connections);
            self.poll_peer_lists(now, replicas);
            self.fetches.poll(now, replicas, &mut self.connections);
            replicas.poll_lookups(now);
            self.take_replies(now, replicas);
            let has_delivered = self.poll_gateway(now, replicas);
            if !self.take_notices(now, replicas) && !has_delivered {
                break;
            }
        }
        self.meter.at(now.unix_ms).bytes_out += std::mem::take(&mut self.connections.fetched_bytes);
        outputs.extend(self.missing_topics.unsent.take().map(Output::Ask));
        outputs.extend(self.excused.take().map(Output::Excuse));
        self.forwarded_requests.poll(now, replicas.image(), &mut self.connections, outputs);
        self.logins.poll(now, replicas.image(), &mut self.connections, outputs);
        self.repeated_deletions.poll(now.at, self.quorum.controller);
        self.forget_ended(now, replicas);
        self.end_poll_of_gateway(now.at);
        outputs.extend(self.connections.drain());
        self.fetches.tell_borrowers(now, self.pace.between_trickles(now.at), replicas, outputs);
    }

    /// Those for which the last poll built a large answer, and whose users should pay for its time.
    pub fn large_answers(&self) -> &[ConnectionId] {
        &self.connections.large_answers
    }

    pub fn deadline(&self) -> Option<Moment> {
        earliest([
            self.connections.deadline(),
            self.fetches.deadline(),
            self.gateway.deadline(),
            self.forwarded_requests.deadline(),
            self.logins.deadline(),
            self.lease.deadline(),
            self.peer_lists.deadline(),
            self.groups.deadline(),
            self.shares.deadline(),
            self.arrivals.deadline(),
            self.past_ends.deadline(),
            self.transactions.deadline(),
            self.offset_permits.deadline(),
        ])
    }

    /// How long after one poll the driver should let inputs gather for the next. With many producers it may wish for more.
    pub fn pace(&self, now: Moment, wished: Duration) -> Duration {
        self.pace.wait(now, wished)
    }

    /// Whether the driver should leave syncs to another thread, and go on with its turns meanwhile.
    pub fn hands_syncs_over(&self, now: Moment) -> bool {
        self.pace.hands_syncs_over(now)
    }

    /// The same between two small frames of a link whose packets queue.
    pub fn longest_gap(&self, now: Moment) -> Duration {
        self.pace.longest_gap(now)
    }

    /// To be asked once a turn. It is so at most ten times a second, and only while there are writes.
    pub fn is_pace_due(&self, now: Moment) -> bool {
        self.pace.is_review_due(now)
    }

    /// `gap` is for how long the typical link gathers.
    pub fn review_pace(&mut self, now: Moment, replicas: &ReplicaHandle, times: ThreadTimes, gap: Duration) {
        self.pace.review(now, times, replicas, self.fetches.consumers() as u32, gap);
    }

    /// A proposal that is lost is made again with the next image, or for the next controller.
    fn propose_decoy_key(&mut self) {
        if let Some(proposal) = self.logins.proposal_of_decoy_key() {
            self.forwarded_requests.create_unasked(Access::DECOY, || proposal);
        }
    }

    /// Whether there were any.
    fn take_notices(&mut self, now: Now, replicas: &mut ReplicaHandle) -> bool {
        let mut any = false;
        self.take_replies(now, replicas);
        while let Some((from, message)) = replicas.next_transaction() {
            any = true;
            self.handle_transaction_message(now, from, message, replicas);
            self.take_replies(now, replicas);
        }
        let mut expected = 0;
        while let Some(notice) = replicas.next_notice(now) {
            any = true;
            if expected == 0 {
                expected = NOTICES_AHEAD;
                self.expect_notices(replicas.coming_notices().take(NOTICES_AHEAD));
            }
            expected -= 1;
            let (groups, transactions) = (&mut self.groups.coordinator, &mut self.transactions.coordinator);
            match notice {
                Notice::Written(waiter, outcome) if waiter.owner == Owner::Produce => {
                    self.handle_written(now, waiter, outcome, replicas);
                }
                Notice::Written(waiter, outcome) => {
                    self.handle_outcome(now, waiter, outcome.is_ok(), replicas)
                }
                Notice::Confirmed(waiter, outcome) => {
                    self.handle_outcome(now, waiter, outcome.is_ok(), replicas)
                }
                Notice::Readable(id) => {
                    self.fetches.wake(id);
                    self.shares.dispatcher.wake(id);
                }
                Notice::AtBarrier(id) => {
                    self.fetches.wake_at_barrier(id);
                    self.shares.tellings.wake();
                    self.shares.dispatcher.wake(id);
                }
                Notice::Elected(id) => {
                    self.shares.dispatcher.handle_leader_moved(now, replicas, id);
                    groups.handle_elected(now, replicas.image(), id);
                    transactions.handle_elected(now, replicas.image(), id, groups.tick());
                    // A partition's first leader has taken nobody's consumers.
                    let first = replicas.image().first_epochs.of(id.topic);
                    if replicas.image().partition(id).is_some_and(|partition| partition.epoch > first) {
                        self.fetches.handle_leader_moved(now, replicas.image(), id);
                    }
                    self.fetches.wake(id);
                }
                Notice::Deposed(id) => {
                    self.shares.dispatcher.handle_leader_moved(now, replicas, id);
                    groups.handle_deposed(id);
                    transactions.handle_deposed(id, groups.tick());
                    self.fetches.handle_leader_moved(now, replicas.image(), id);
                    self.fetches.wake(id);
                }
            }
            self.take_replies(now, replicas);
        }
        any
    }

    /// To be called after anything that may have sent the partitions a message.
    fn take_replies(&mut self, now: Now, replicas: &mut ReplicaHandle) {
        while let Some(reply) = replicas.next_reply() {
            match reply {
                partitions::Reply::Taken(waiter) => self.handle_receipt(now, waiter, true),
                partitions::Reply::Replaced(waiter) => self.handle_replaced(waiter),
                partitions::Reply::Rejected { waiter, rejection, was_taken } => {
                    if !was_taken {
                        self.handle_receipt(now, waiter, false);
                    }
                    self.handle_rejected(now, waiter, rejection, replicas);
                }
                partitions::Reply::Gap(waiter, gap) => self.handle_gap(now, waiter, gap, replicas),
                partitions::Reply::OwesTooMuch(connection) => {
                    self.connections.close(connection, Reason::TooManyRefusals)
                }
                partitions::Reply::LookedUp(connection, answers) => {
                    self.handle_looked_up(connection, answers)
                }
            }
        }
    }

    /// For the owners that need to know only whether an append or a confirmation succeeded.
    fn handle_outcome(&mut self, now: Now, waiter: Waiter, is_ok: bool, replicas: &mut ReplicaHandle) {
        match waiter.owner {
            // The partitions' side has taken a marker's.
            Owner::Nobody | Owner::Markers => {}
            Owner::Produce => unreachable!("a produced batch asks for no confirmation"),
            Owner::LogEnds => self.tell_confirmed_end(now, waiter, is_ok, replicas),
            Owner::DeadLetters => self.handle_letters_written(now, replicas, waiter, is_ok),
            Owner::GroupCoordinator => {
                self.groups.coordinator.handle_replicated(now, replicas, waiter, is_ok)
            }
            Owner::TransactionCoordinator => {
                self.transactions.coordinator.handle_replicated(now, replicas, waiter, is_ok)
            }
        }
    }
}
