//! The half of a broker that carries records: Kafka's API over the replicas.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use shoal_api::{self as api, Api, ConnectionId};
use shoal_base::{Frame, Moment, Now, Shard, earliest, mark};
use shoal_disk::Disk;
use shoal_replication::{self as replication, LinkId, Replicas};
use shoal_storage::{Done, Identity, Job, Limits, Store};
use shoal_view::Modes;

use crate::{Config, FromData, ToData};

/// Until then the client port refuses connections, which sends clients elsewhere soonest.
const SLOW_START: Duration = Duration::from_secs(2);

/// A link is an authenticated, ordered, two-way stream of frames between two brokers.
pub enum DataInput {
    ClientConnected(ConnectionId, api::Origin),
    /// One that does not [`api::Request::pipelines`] must wait for all before it, and all after it for it.
    ClientRequest(ConnectionId, api::Request),
    ClientGone(ConnectionId),
    /// `dialed` is `None` if the peer called us.
    LinkUp {
        link: LinkId,
        dialed: Option<SocketAddr>,
    },
    LinkFrame(LinkId, Bytes),
    LinkDown(LinkId),
    DialFailed(SocketAddr),
    Disk(Done),
    CheckedPassword(api::CheckedPassword),
    Control(ToData),
    FromShard(api::ShardMail),
}

pub enum DataOutput {
    /// The broker is slow to register: listen for clients, if not yet doing so. Only `shoal status` is answered.
    Listen,
    /// The broker is registered: start listening for clients.
    Serve,
    /// One for each request, in order. An empty one is not sent.
    Reply(ConnectionId, Frame),
    /// It has logged in as this user, so its requests are no longer for [`api::Request::parse_login`].
    Welcome(ConnectionId, String),
    Close(ConnectionId),
    /// To be answered by `LinkUp` or, within about a second, `DialFailed`.
    Dial(SocketAddr),
    LinkSend(LinkId, Frame),
    Hangup(LinkId),
    Disk(Job),
    /// Slow: for another thread.
    CheckPassword(api::PasswordCheck),
    Control(FromData),
    /// For the shard with this index, in order.
    ToShard(u8, api::ShardMail),
}

pub struct DataPlane {
    api: Api,
    replicas: Replicas,
    serving: bool,
    explain_at: Option<Moment>,
    congested: bool,
    /// Only the counts that no other part keeps.
    modes: Modes,
    outputs: Vec<DataOutput>,
    from_api: Vec<api::Output>,
    from_replicas: Vec<replication::Output>,
}

impl DataPlane {
    /// Blocks while it reads the journal.
    pub fn recover(config: &Config, disk: &dyn Disk, limits: Limits) -> io::Result<Self> {
        Self::recover_shard(config, Shard::ONLY, disk, limits)
    }

    /// The same for one of several shards, each with a folder of its own. `limits` are for all of them together.
    pub fn recover_shard(config: &Config, shard: Shard, disk: &dyn Disk, limits: Limits) -> io::Result<Self> {
        let store = Store::recover_with(disk, limits.divided_by(shard.count.into()))?;
        let disk = Identity::claim(disk, config.registration.id, config.registration.incarnation.0)?;
        Ok(Self {
            api: Api::new(config.registration.id, shard, config.seed, config.policy.clone()),
            replicas: Replicas::new(config.registration.sender(), shard, store),
            serving: false,
            explain_at: None,
            congested: false,
            modes: Modes::default(),
            outputs: vec![DataOutput::Control(FromData::Recovered(disk))],
            from_api: Vec::new(),
            from_replicas: Vec::new(),
        })
    }

    pub fn handle(&mut self, now: Now, input: DataInput) {
        let Self { api, replicas, .. } = self;
        match input {
            DataInput::ClientConnected(connection, from) => api.handle_connected(now, connection, from),
            DataInput::ClientRequest(connection, request) => {
                api.handle_request(now, connection, request, replicas)
            }
            DataInput::ClientGone(connection) => api.handle_gone(connection),
            DataInput::CheckedPassword(checked) => api.handle_checked_password(now, checked),
            DataInput::FromShard(mail) => api.handle_shard_mail(now, mail, replicas),
            DataInput::LinkUp { link, dialed } => replicas.handle_link_up(now, link, dialed),
            DataInput::LinkFrame(link, frame) => replicas.handle_frame(now, link, frame),
            DataInput::LinkDown(link) => replicas.handle_link_down(now, link),
            DataInput::DialFailed(address) => replicas.handle_dial_failed(now, address),
            DataInput::Disk(done) => replicas.handle_disk(now, done),
            DataInput::Control(ToData::Image(image, delta)) => {
                replicas.handle_image(now, *image, &delta);
                api.handle_image(&delta, replicas);
                if !std::mem::replace(&mut self.serving, true) {
                    self.outputs.push(DataOutput::Serve);
                }
            }
            DataInput::Control(ToData::Quorum(status)) => {
                replicas.handle_controller(now, status.controller);
                api.handle_quorum(status);
            }
            DataInput::Control(ToData::AdminReply(token, reply)) => api.handle_admin_reply(token, reply),
            DataInput::Control(ToData::Date(date)) => replicas.handle_date(date),
            DataInput::Control(ToData::Checkup(troubles)) => {
                replicas.sound(now);
                replicas.review_removed(now);
                api.handle_troubles(troubles);
                let modes = Modes {
                    paired_turns: replicas.paired_turns(),
                    bytes_written_once: replicas.store().bytes_written_once(),
                    cold_reads: replicas.store().cold_reads(),
                    ..self.modes
                };
                let checkup =
                    FromData::Checkup(replicas.disk_health(now), Box::new(api.load(now, replicas, modes)));
                self.outputs.push(DataOutput::Control(checkup));
                // The metadata has one such report for a broker, which shards would keep overwriting.
                let set_aside = replicas.unreported_set_aside().filter(|_| replicas.shard().is_first());
                self.outputs.extend(set_aside.map(FromData::Ask).map(DataOutput::Control));
                if !self.serving && *self.explain_at.get_or_insert(now.at + SLOW_START) <= now.at {
                    self.outputs.push(DataOutput::Listen);
                }
            }
        }
    }

    /// Work for the disk and for followers comes before answers to clients, since more waits on it.
    pub fn poll(&mut self, now: Now, outputs: &mut Vec<DataOutput>) {
        self.replicas.settle(now);
        self.api.poll(now, &mut self.replicas, &mut self.from_api);
        self.replicas.poll(now, self.api.pace(now.at), &mut self.from_replicas);
        // Once the disk is overwhelmed, writes are read again in order to be refused.
        let health = self.replicas.disk_health(now);
        self.congested =
            self.api.share_congestion(health.congested && !health.overwhelmed, &mut self.from_api);
        self.modes.congested_turns += u64::from(self.congested);

        mark!("node: producers are held back for the disk", if self.congested);
        outputs.append(&mut self.outputs);
        outputs.extend(self.from_replicas.drain(..).map(|output| match output {
            replication::Output::Dial(address) => DataOutput::Dial(address),
            replication::Output::Send(link, frame) => DataOutput::LinkSend(link, frame),
            replication::Output::Hangup(link) => DataOutput::Hangup(link),
            replication::Output::Disk(job) => DataOutput::Disk(job),
            replication::Output::Ask(request) => DataOutput::Control(FromData::Ask(request)),
            replication::Output::Suspect(broker) => DataOutput::Control(FromData::Suspect(broker)),
        }));
        outputs.extend(self.from_api.drain(..).map(|output| match output {
            api::Output::Reply(connection, frame) => DataOutput::Reply(connection, frame),
            api::Output::Welcome(connection, user) => DataOutput::Welcome(connection, user),
            api::Output::CheckPassword(check) => DataOutput::CheckPassword(check),
            api::Output::ToShard(shard, mail) => DataOutput::ToShard(shard, mail),
            api::Output::Close(connection) => DataOutput::Close(connection),
            api::Output::Admin { token, admin } => DataOutput::Control(FromData::Admin(token, admin)),
        }));
    }

    pub fn deadline(&self) -> Option<Moment> {
        earliest([self.api.deadline(), self.replicas.deadline()])
    }

    /// How long after one poll the driver should let inputs gather for the next, unless it is behind.
    pub fn pace(&self, now: Moment) -> Duration {
        self.api.pace(now)
    }

    /// Whether the disk is so far behind that no more writes should be read from clients for now.
    pub fn is_congested(&self) -> bool {
        self.congested
    }

    /// The driver has shared a turn's socket calls among several threads. This is only counted.
    pub fn note_crew_job(&mut self) {
        self.modes.crew_jobs += 1;
    }

    pub fn replicas(&self) -> &Replicas {
        &self.replicas
    }
}
