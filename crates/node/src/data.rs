//! The half of a broker that carries records: Kafka's API over the replicas.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use shoal_api::{self as api, Api, ConnectionId};
use shoal_base::{BrokerId, Decider, Frame, Moment, Now, PeerHealth, earliest, mark};
use shoal_disk::Disk;
use shoal_metadata::{DiskMark, LogDisk};
use shoal_partitions::{Deciding, Partitions};
use shoal_replication::{self as replication, LOOK_AHEAD, LinkId, LinkOutput, Replicas};
use shoal_status::Modes;
use shoal_storage::{Done, Identity, Job, Limits, Store};

use crate::scheduler::Followers;
use crate::{Config, FromData, Pressure, ToData};

/// Until then the client port refuses connections, which sends clients elsewhere soonest.
const SLOW_START: Duration = Duration::from_secs(2);

/// So that a storm of connections costs the control plane at most a hundred messages a second for each keeper of its list.
const BETWEEN_NEW_CLIENTS: Duration = Duration::from_millis(10);

/// In [`api::Request::memory`]. Such a write takes too little time for it to matter whose visit pays for that.
const SMALL_WRITE: usize = 8 << 10;

/// A link is an authenticated, ordered, two-way stream of frames between two brokers.
pub enum DataInput {
    ClientConnected(ConnectionId, api::Origin),
    /// One that does not [`api::Request::pipelines`] must wait for all before it, and all after it for it.
    ClientRequest(ConnectionId, api::Request),
    /// It has hung up on its unanswered request, and what it sent behind that is still being read.
    ClientGaveUp(ConnectionId),
    /// Answers [`ToClient::Probe`].
    ClientAcknowledged(ConnectionId),
    ClientGone(ConnectionId),
    /// `dialed` is `None` if the peer called us.
    LinkUp {
        link: LinkId,
        dialed: Option<SocketAddr>,
    },
    LinkFrame(LinkId, Bytes),
    /// More of a frame has come, but not all.
    LinkProgress(LinkId),
    LinkDown(LinkId),
    DialFailed(SocketAddr),
    /// Answers [`DataOutput::DialBulk`].
    BulkDialed(SocketAddr, Option<LinkId>),
    /// From any bulk connection that another broker has dialled.
    BulkFrame(Bytes),
    /// With the decider whose job it was.
    Disk(Decider, Done),
    ObjectStore(Decider, shoal_tier::Done),
    CheckedPassword(api::CheckedPassword),
    Control(ToData),
    /// From the fetch sessions of an I/O thread.
    Borrower(Box<api::FromBorrower>),
}

/// What one poll asks of the driver.
#[derive(Default)]
pub struct DataOutputs {
    pub work: Vec<DataOutput>,
    pub clients: Vec<(ConnectionId, ToClient)>,
    /// For the fetch sessions of I/O threads.
    pub borrowers: Vec<api::ToBorrower>,
}

/// What is to be done to one client's connection.
pub enum ToClient {
    /// One for each request, in order. [Silence](Frame::is_silence) is not sent.
    Reply(Frame),
    /// It has logged in as this user, so its requests are no longer [a stranger's](api::Expected::Login).
    Welcome(String),
    /// It is over its quota, so none of its requests should be read until then.
    Mute(Moment),
    /// See [`api::Output::Probe`].
    Probe(Option<Frame>),
    ResetOnClose,
    /// See [`api::Output::Dismiss`].
    Dismiss,
    Close,
    /// See [`api::Output::Release`].
    Release,
}

pub enum DataOutput {
    /// The broker is slow to register: listen for clients, if not yet doing so. Only `shoal status` is answered.
    Listen,
    /// The broker is registered: start listening for clients.
    Serve,
    /// To be answered by `LinkUp` or `DialFailed`. It joins a dial of the same address that is under way.
    Dial(SocketAddr),
    /// For old data, which goes one way. It is used as a link is, and must be hung up even once it is down.
    DialBulk(SocketAddr),
    LinkSend(LinkId, Frame),
    Hangup(LinkId),
    Disk(Decider, Job),
    /// Only after [`DataPlane::use_object_store`]. They may all run at once.
    ObjectStore(Decider, shoal_tier::Job),
    /// Slow: for another thread.
    CheckPassword(api::PasswordCheck),
    Control(FromData),
}

pub struct DataPlane {
    me: BrokerId,
    api: Api,
    replicas: Partitions,
    /// Small writes wait here for a few others, or for any other input, so that their memory can be fetched together.
    writes: Vec<(ConnectionId, api::Request)>,
    serving: bool,
    has_floating_ip: bool,
    /// The clients that the control plane has not been told of, and the earliest time to tell it.
    new_clients: (Vec<SocketAddr>, Moment),
    explain_at: Option<Moment>,
    congested: bool,
    is_shedding: bool,
    wished_pace: Duration,
    /// Only the counts that no other part keeps.
    modes: Modes,
    outputs: Vec<DataOutput>,
    from_api: Vec<api::Output>,
    from_replicas: Vec<(Decider, replication::Output)>,
    for_links: Vec<LinkOutput>,
}

impl DataPlane {
    /// Blocks while it reads the WAL.
    pub fn recover(config: &Config, disk: &dyn Disk, limits: Limits) -> io::Result<Self> {
        let mut store = Store::recover_with(disk, limits)?;
        store.sync_on_demand();
        let id = Identity::claim(disk, config.registration.id, config.registration.incarnation.0)?;
        let verified_restart_of = store.begin_run(disk, config.registration.incarnation)?;
        let mark = DiskMark { id, birth: Store::birth(disk), frames: store.frames() };
        let has_seals = shoal_disk::format_among(&disk.list()?) >= Some(shoal_base::Version::V11.0.into());
        let sealed_by =
            Some(Identity::sealed_by(disk, mark.frames)?).filter(|runs| has_seals || !runs.is_empty());
        let disk = LogDisk { overtaken: Identity::overtaken(disk, mark.frames)?, ..LogDisk::new(mark) };
        let me = config.registration.sender();
        let stores = store.split(config.deciders, |id| Decider::index_of(id, config.deciders));
        Ok(Self {
            api: Api::new(config.registration.id, config.seed, config.policy.clone())
                .supporting(config.versions),
            replicas: Partitions::new(me, stores, config.seed),
            writes: Vec::new(),
            serving: false,
            me: config.registration.id,
            has_floating_ip: config.registration.floating_ip.is_some(),
            new_clients: (Vec::new(), Moment::START),
            explain_at: None,
            congested: false,
            is_shedding: false,
            wished_pace: Duration::ZERO,
            modes: Modes { deciders: config.deciders as u64, ..Modes::default() },
            outputs: vec![DataOutput::Control(FromData::Recovered { disk, verified_restart_of, sealed_by })],
            from_api: Vec::new(),
            from_replicas: Vec::new(),
            for_links: Vec::new(),
        })
    }

    pub fn use_object_store(&mut self, location: String) {
        self.replicas
            .all_mut(Now::default())
            .1
            .into_iter()
            .for_each(|it| it.use_object_store(location.clone()));
    }

    pub fn handle(&mut self, now: Now, input: DataInput) {
        match input {
            DataInput::ClientRequest(connection, request) if self.may_wait(&request) => {
                request.prefetch();
                self.writes.push((connection, request));
                if self.writes.len() == LOOK_AHEAD {
                    self.handle_writes(now);
                }
            }
            input => {
                self.handle_writes(now);
                self.handle_at_once(now, input);
            }
        }
        self.replicas.give_back();
    }

    /// A quota must have been charged for one write before the next is let in.
    fn may_wait(&self, request: &api::Request) -> bool {
        request.pipelines() && request.memory() <= SMALL_WRITE && self.replicas.image().quotas().is_empty()
    }

    fn handle_writes(&mut self, now: Now) {
        let Self { api, replicas, writes, .. } = self;
        api::Request::expect(writes.iter().map(|(_, request)| request), replicas.handle());
        writes
            .drain(..)
            .for_each(|(from, request)| api.handle_request(now, from, request, replicas.handle()));
    }

    fn handle_at_once(&mut self, now: Now, input: DataInput) {
        let Self { api, replicas, .. } = self;
        match input {
            DataInput::ClientConnected(connection, from) => {
                self.new_clients.0.extend(self.has_floating_ip.then_some(from.address));
                api.handle_connected(now, connection, from)
            }
            DataInput::ClientRequest(connection, request) => {
                api.handle_request(now, connection, request, replicas.handle())
            }
            DataInput::ClientGaveUp(connection) => api.handle_given_up(now, connection, replicas.handle()),
            DataInput::ClientAcknowledged(connection) => api.handle_acknowledged(connection),
            DataInput::ClientGone(connection) => api.handle_gone(now, connection, replicas.handle()),
            DataInput::Borrower(report) => api.handle_borrower(now, *report, replicas.handle()),
            DataInput::CheckedPassword(checked) => api.handle_checked_password(now, checked),
            DataInput::LinkUp { link, dialed } => {
                replicas.tell_switchboard(now, |it| it.handle_link_up(link, dialed))
            }
            DataInput::LinkFrame(link, frame) => {
                replicas.tell_switchboard(now, |it| it.handle_frame(now, link, frame))
            }
            DataInput::LinkProgress(link) => {
                replicas.tell_switchboard(now, |it| it.handle_link_progress(now, link))
            }
            DataInput::LinkDown(link) => replicas.tell_switchboard(now, |it| it.handle_link_down(link)),
            DataInput::DialFailed(address) => {
                replicas.tell_switchboard(now, |it| it.handle_dial_failed(address))
            }
            DataInput::BulkDialed(address, link) => {
                replicas.tell_switchboard(now, |it| it.handle_bulk_dialed(address, link))
            }
            DataInput::BulkFrame(frame) => replicas.tell_switchboard(now, |it| it.handle_bulk_frame(frame)),
            DataInput::Disk(decider, done) => replicas.handle_disk(now, decider, done),
            DataInput::ObjectStore(decider, done) => replicas.handle_object_store(now, decider, done),
            DataInput::Control(ToData::Image(image, delta)) => {
                replicas.handle_image(now, *image, &delta);
                api.handle_image(now, replicas.image(), &delta);
                self.outputs.extend(
                    replicas.first_mut(now).last_frames().map(FromData::Ask).map(DataOutput::Control),
                );
                if !std::mem::replace(&mut self.serving, true) {
                    self.outputs.push(DataOutput::Serve);
                }
            }
            DataInput::Control(ToData::Quorum(status)) => {
                let (now, all) = replicas.all_mut(now);
                all.into_iter().for_each(|it| it.handle_controller(now, status.controller));
                api.handle_quorum(status);
            }
            DataInput::Control(ToData::RoundTrip(round_trip)) => {
                replicas.all_mut(now).1.into_iter().for_each(|it| it.handle_round_trip(round_trip))
            }
            DataInput::Control(ToData::AdminReply(token, reply)) => api.handle_admin_reply(token, reply),
            DataInput::Control(ToData::ReadIndex { number, index, issued }) => {
                replicas.tell_switchboard(now, |it| it.handle_read_index(number, index, issued))
            }
            DataInput::Control(ToData::Date(date)) => replicas.handle_date(now, &date),
            DataInput::Control(ToData::Inquiry(from, inquiry)) => {
                replicas.tell_switchboard(now, |it| it.handle_inquiry(from, inquiry))
            }
            DataInput::Control(ToData::HealthCheck(troubles)) => self.check_health(now, troubles),
        }
    }

    fn check_health(&mut self, now: Now, troubles: api::Troubles) {
        let (now, mut all) = self.replicas.all_mut(now);
        let replication::Checkup { lost, requests, usage } = Replicas::check(now, &mut all);
        if !lost.is_empty() {
            let peers = PeerHealth { lost, ..PeerHealth::default() };
            self.outputs.push(DataOutput::Control(FromData::PeerHealth(peers)));
        }
        self.api.handle_troubles(troubles);
        let health = all[0].disk_health(now);
        let modes = all.iter().fold(self.modes, |modes, replicas| add_counts(modes, replicas));
        let load = Box::new(self.api.load(now, self.replicas.handle(), modes));
        self.outputs.push(DataOutput::Control(FromData::HealthCheck(health, load)));
        self.outputs.extend(requests.into_iter().map(FromData::Ask).map(DataOutput::Control));
        if self.has_floating_ip {
            self.outputs
                .extend(self.api.clients_if_changed().map(FromData::Clients).map(DataOutput::Control));
        }
        self.outputs.extend(usage.map(FromData::Usage).map(DataOutput::Control));
        if !self.serving && *self.explain_at.get_or_insert(now.at + SLOW_START) <= now.at {
            self.outputs.push(DataOutput::Listen);
        }
    }

    pub fn poll(&mut self, now: Now, DataOutputs { work, clients, borrowers }: &mut DataOutputs) {
        self.handle_writes(now);
        self.replicas.settle(now);
        self.api.poll(now, self.replicas.handle(), &mut self.from_api);
        let gap = if self.is_shedding { Duration::ZERO } else { self.api.longest_gap(now.at) };
        self.replicas.set_longest_gap(gap);
        self.replicas.poll(now, &mut self.from_replicas, &mut self.for_links);
        let gathers = !self.pace(now.at).is_zero();
        mark!("node: a turn lets work gather for the next", if gathers);
        self.modes.gathering_turns += u64::from(gathers);
        self.modes.turns_with_deciders_away += u64::from(self.replicas.are_away());
        // Once the disk is overwhelmed, writes are read again in order to be refused.
        let health = self.replicas.disk_health(now);
        self.congested = health.congested && !health.overwhelmed;
        self.modes.congested_turns += u64::from(self.congested);

        mark!("node: producers are held back for the disk", if self.congested);
        if self.new_clients_due().is_some_and(|at| at <= now.at) {
            let (clients, _) =
                std::mem::replace(&mut self.new_clients, (Vec::new(), now.at + BETWEEN_NEW_CLIENTS));
            self.outputs.push(DataOutput::Control(FromData::NewClients(clients)));
        }
        work.append(&mut self.outputs);
        work.extend(self.from_replicas.drain(..).map(|(decider, output)| match output {
            replication::Output::Switchboard(_) => unreachable!("the switchboard has had its orders"),
            replication::Output::Disk(job) => DataOutput::Disk(decider, job),
            replication::Output::ObjectStore(job) => DataOutput::ObjectStore(decider, job),
            replication::Output::Ask(request) => DataOutput::Control(FromData::Ask(request)),
            replication::Output::Reverted => DataOutput::Control(FromData::Reverted),
            replication::Output::Inquiry(to, inquiry) => DataOutput::Control(FromData::Inquiry(to, inquiry)),
            replication::Output::Health(peers) => DataOutput::Control(FromData::PeerHealth(peers)),
        }));
        work.extend(self.for_links.drain(..).map(|output| match output {
            LinkOutput::Dial(address) => DataOutput::Dial(address),
            LinkOutput::DialBulk(address) => DataOutput::DialBulk(address),
            LinkOutput::Send(link, frame) => DataOutput::LinkSend(link, frame),
            LinkOutput::Hangup(link) => DataOutput::Hangup(link),
            LinkOutput::Suspect(broker) => DataOutput::Control(FromData::Suspect(broker)),
            LinkOutput::Ask(request) => DataOutput::Control(FromData::Ask(request)),
        }));
        for output in self.from_api.drain(..) {
            match output {
                api::Output::Reply(id, frame) => clients.push((id, ToClient::Reply(frame))),
                api::Output::Welcome(id, user) => clients.push((id, ToClient::Welcome(user))),
                api::Output::Mute(id, until) => clients.push((id, ToClient::Mute(until))),
                api::Output::Probe(id, frame) => clients.push((id, ToClient::Probe(frame))),
                api::Output::ResetOnClose(id) => clients.push((id, ToClient::ResetOnClose)),
                api::Output::Dismiss(id) => clients.push((id, ToClient::Dismiss)),
                api::Output::Close(id) => clients.push((id, ToClient::Close)),
                api::Output::Release(id) => clients.push((id, ToClient::Release)),
                api::Output::ToBorrower(message) => borrowers.push(*message),
                api::Output::CheckPassword(check) => work.push(DataOutput::CheckPassword(check)),
                api::Output::Admin { token, admin, fencing_token } => {
                    work.push(DataOutput::Control(FromData::Admin(token, admin, fencing_token)))
                }
                api::Output::Excuse(absences) => work.push(DataOutput::Control(FromData::Excuse(absences))),
                api::Output::Ask(request) => work.push(DataOutput::Control(FromData::Ask(request))),
            }
        }
    }

    /// No poll starts a sync. The driver calls [`Self::next_sync`] in every turn, and takes another turn while this says so.
    pub fn wants_sync(&self) -> bool {
        self.replicas.wants_sync()
    }

    /// Best called between a turn's links and its clients. The same turn can then confirm what the links have brought.
    pub fn next_sync(&mut self, now: Now) -> Option<Job> {
        self.replicas.next_sync(now)
    }

    /// See [`Api::expect`].
    pub fn expect(&self, connection: ConnectionId) {
        self.api.expect(connection);
    }

    pub fn deadline(&self) -> Option<Moment> {
        earliest([self.api.deadline(), self.replicas.deadline(), self.new_clients_due()])
    }

    /// See [`Api::large_answers`].
    pub fn large_answers(&self) -> &[ConnectionId] {
        self.api.large_answers()
    }

    fn new_clients_due(&self) -> Option<Moment> {
        let (clients, at) = &self.new_clients;
        (!clients.is_empty()).then_some(*at)
    }

    /// How long after one poll the driver should let inputs gather for the next, unless it is behind.
    pub fn pace(&self, now: Moment) -> Duration {
        if self.is_shedding { Duration::ZERO } else { self.api.pace(now, self.wished_pace) }
    }

    /// For a driver whose own turns would be cheaper if they came only so often. See [`Api::pace`].
    pub fn wish_for_pace(&mut self, pace: Duration) {
        self.wished_pace = pace;
    }

    /// See [`Api::hands_syncs_over`].
    pub fn hands_syncs_over(&self, now: Moment) -> bool {
        self.api.hands_syncs_over(now)
    }

    /// See [`Api::review_pace`].
    pub fn review_pace(&mut self, now: Moment, times: impl FnOnce() -> api::ThreadTimes) {
        if self.api.is_pace_due(now) {
            let gap = self.replicas.switchboard().typical_gap();
            self.api.review_pace(now, self.replicas.handle(), times(), gap);
        }
        self.replicas.give_back();
    }

    /// While writes are shed, little is in flight, and letting it gather would leave the broker idle.
    pub fn set_shedding(&mut self, is_shedding: bool) {
        self.is_shedding = is_shedding;
    }

    /// For the scheduler, after each poll.
    pub fn pressure(&self) -> Pressure {
        let image = self.replicas.image();
        let is_demoted = image.broker_state(self.me).is_some_and(|it| it.is_demoted());
        let bearable_bytes = Some(self.replicas.wal().bearable_backlog());
        Pressure {
            is_congested: self.congested,
            bearable_bytes,
            useful_bytes: Some(self.replicas.wal().useful_room()),
            may_shed: image.settings().shed_load,
            is_demoted,
        }
    }

    /// Also for the scheduler, after each poll.
    pub fn tell_balances(&self, now: Moment, followers: &mut Followers) {
        let (index, are_away) = (self.replicas.image().index, self.replicas.are_away());
        followers
            .update(now, index, are_away, |all| self.replicas.switchboard().deliveries().balances(now, all));
    }

    /// See [`api::Request::followers`].
    pub fn followers_of(&self, request: &mut api::Request, all: &mut Vec<(BrokerId, u64)>) {
        request.followers(self.replicas.image(), self.me, all);
    }

    /// For how long the request must be held back, before this is asked again. See [`Api::delay`].
    pub fn delay(&mut self, now: Moment, connection: ConnectionId, request: &api::Request) -> Duration {
        let delay = self.api.delay(now, connection, request, self.replicas.handle());
        self.replicas.give_back();
        delay
    }

    /// See [`Api::delay_of_unread`].
    pub fn delay_of_unread(
        &mut self,
        now: Moment,
        connection: ConnectionId,
        head: &[u8],
        bytes: usize,
    ) -> Duration {
        self.api.delay_of_unread(now, connection, head, bytes)
    }

    /// See [`api::Api::recompression`].
    pub fn recompression(
        &self,
        connection: ConnectionId,
        request: &mut api::Request,
    ) -> Option<api::Recompression> {
        self.api.recompression(connection, request, self.replicas.image())
    }

    /// The driver has given socket work to other threads. This is only counted.
    pub fn note_socket_jobs(&mut self, count: usize) {
        self.modes.socket_jobs += count as u64;
    }

    pub fn replicas(&self) -> &Partitions {
        &self.replicas
    }

    /// One for each thread that is to take a decider's turns while those are away.
    pub fn deciding(&self) -> Vec<Deciding> {
        self.replicas.deciding()
    }

    /// Sends the deciders to their threads, or brings them home.
    pub fn set_deciders_away(&mut self, now: Now, are_away: bool) {
        self.replicas.set_away(now, are_away);
    }

    /// Lets the deciders that are away begin with what has come for them. Each poll does so too.
    pub fn send_orders(&mut self) {
        self.replicas.send_orders();
    }
}

/// Adds what one decider has counted.
fn add_counts(mut modes: Modes, replicas: &Replicas) -> Modes {
    let (tiering, store) = (replicas.tiering_counts(), replicas.store());
    modes.uploads += tiering.uploads;
    modes.bytes_uploaded += tiering.bytes_uploaded;
    modes.bytes_not_uploaded += tiering.bytes_not_uploaded;
    modes.bytes_downloaded += tiering.bytes_read;
    modes.object_store_failures += tiering.failures;
    modes.has_due_objects |= tiering.has_due_objects;
    modes.bytes_transferred += store.bytes_transferred();
    modes.bytes_written_once += store.bytes_written_once();
    modes.cold_reads += store.cold_reads();
    modes
}
