//! Three brokers, with the test as their controller, network and clock.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use shoal_api::{Api, ConnectionId, Origin, Output, PasswordCheck, Policy, Request};
use shoal_base::{BrokerId, Date, Frame, Incarnation, Now, PartitionId, TopicId};
use shoal_disk::MemoryDisk;
use shoal_kafka_codec::messages::{ApiKey, ApiVersionsRequest, RequestHeader, ResponseHeader};
use shoal_kafka_codec::{Decodable, Encodable};
use shoal_metadata::{Admin, Delta, Endpoint, Image, Issued, Partition, Record, Registration, TopicConfig};
use shoal_partitions::Partitions;
use shoal_replication::{self as replication, LinkId, LinkOutput, Replicas};
use shoal_storage::{Limits, Store};
use uuid::Uuid;

/// Made with every cluster. Broker 0 leads all its partitions, and broker 1 follows.
pub const TOPIC: &str = "freight";
pub const UUID: Uuid = Uuid::from_u128(77);

pub struct Cluster {
    pub now: Now,
    pub image: Image,
    pub brokers: Vec<Broker>,
    /// While set, nothing passes between brokers.
    pub silent: bool,
    pub asked: VecDeque<(u64, Admin)>,
    /// What each of those that had a fencing token said of its client's presence.
    pub presences: Vec<u64>,
    pub password_checks: VecDeque<PasswordCheck>,
    pub closed: Vec<ConnectionId>,
    /// Those of them that were not closed in order.
    pub reset: Vec<ConnectionId>,
    pub muted: Vec<ConnectionId>,
    /// What control planes would have carried.
    pub inquiries: Vec<replication::Inquiry>,
    /// The clients that have closed their sockets, of which their brokers have not heard.
    pub gone: Vec<ConnectionId>,
    /// How many have been sent as probes.
    pub first_bytes: usize,
    pub whole_probes: usize,
    in_flight: VecDeque<(LinkId, usize, Bytes)>,
    links: Vec<[usize; 2]>,
    replies: BTreeMap<ConnectionId, VecDeque<Frame>>,
}

pub struct Broker {
    pub api: Api,
    pub replicas: OneDecider,
    pub disk: MemoryDisk,
}

/// Stands for the replicas of its only decider too.
pub struct OneDecider(pub Partitions);

impl OneDecider {
    pub fn handle(&mut self) -> &mut shoal_partitions::ReplicaHandle {
        self.0.handle()
    }
}

impl std::ops::Deref for OneDecider {
    type Target = Replicas;

    fn deref(&self) -> &Replicas {
        self.0.first()
    }
}

impl std::ops::DerefMut for OneDecider {
    fn deref_mut(&mut self) -> &mut Replicas {
        self.0.first_mut(Now::default())
    }
}

impl Broker {
    /// Of the requests that wait on either side.
    pub fn deadline(&self) -> Option<shoal_base::Moment> {
        shoal_base::earliest([self.api.deadline(), self.replicas.0.requests_due()])
    }
}

#[derive(Clone, Copy)]
pub struct Client {
    pub broker: usize,
    pub id: ConnectionId,
}

pub fn registration(id: usize) -> Registration {
    Registration {
        id: BrokerId(id as i32),
        incarnation: Incarnation(id as u64),
        rack: format!("rack{id}"),
        floating_ip: None,
        client_endpoint: Endpoint { host: format!("host{id}"), port: 9092 },
        peer_address: SocketAddr::from(([127, 0, 0, 1], id as u16)),
        disk: None,
    }
}

pub fn partition(index: u32) -> PartitionId {
    PartitionId { topic: TopicId(0), index }
}

pub fn frame_of<R: shoal_kafka_codec::Request>(request: &R, version: i16) -> Bytes {
    frame_from("", request, version)
}

pub fn frame_from<R: shoal_kafka_codec::Request>(
    client_id: &'static str,
    request: &R,
    version: i16,
) -> Bytes {
    let mut frame = BytesMut::new();
    let header = RequestHeader::default().with_request_api_key(R::KEY).with_request_api_version(version);
    header.with_client_id(Some(client_id.into())).encode(&mut frame, R::header_version(version)).unwrap();
    request.encode(&mut frame, version).unwrap();
    frame.freeze()
}

impl Cluster {
    pub fn new(partitions: usize) -> Self {
        Self::with_limits(partitions, Limits::default)
    }

    pub fn with_limits(partitions: usize, limits: fn() -> Limits) -> Self {
        let brokers = (0..3).map(|id| {
            let (me, disk) = (registration(id).sender(), MemoryDisk::new());
            let mut replicas =
                OneDecider(Partitions::new(me, vec![Store::recover_with(&disk, limits()).unwrap()], 1));
            replicas.handle_controller(Now::default(), Some(BrokerId(2)));
            Broker { api: Api::new(me.id, 1, Policy::default()), replicas, disk }
        });
        let (image, asked, password_checks, closed, in_flight, links, replies) = Default::default();
        let (now, brokers) = (Now { unix_ms: 5000, ..Now::default() }, brokers.collect());
        let mut cluster = Self {
            now,
            image,
            brokers,
            silent: false,
            asked,
            password_checks,
            closed,
            reset: Vec::new(),
            muted: Vec::new(),
            gone: Vec::new(),
            presences: Vec::new(),
            inquiries: Vec::new(),
            first_bytes: 0,
            whole_probes: 0,
            in_flight,
            links,
            replies,
        };
        cluster.image.version = shoal_base::Versions::SUPPORTED.oldest;
        cluster.commit((0..3).map(|id| Record::BrokerRegistered(Box::new(registration(id)))));
        cluster.create(TOPIC, UUID, partitions);
        cluster
    }

    /// From the oldest cluster version to the newest.
    pub fn upgraded(mut self) -> Self {
        self.commit([Record::VersionRaised(shoal_base::Versions::SUPPORTED.newest)]);
        self
    }

    pub fn create(&mut self, name: &str, uuid: Uuid, partitions: usize) {
        let id = self.image.next_topic_id();
        let partitions = vec![Partition::new([BrokerId(0), BrokerId(1)]); partitions];
        self.commit([
            Record::TopicCreated { id, uuid, name: name.into() },
            Record::PartitionsAdded(id, partitions),
        ]);
        self.wait(200);
    }

    pub fn configure(&mut self, name: &str, value: &str) {
        let config = TopicConfig::parse([(name.into(), value.into())].into()).unwrap();
        self.commit([Record::TopicConfigured(TopicId(0), Box::new(config))]);
    }

    pub fn election(&self, index: u32, leader: i32) -> Record {
        let before = self.image.partition(partition(index)).unwrap().clone();
        let (leader, epoch, version) = (Some(BrokerId(leader)), before.epoch.next(), before.version + 1);
        Record::PartitionChanged(partition(index), Partition { leader, epoch, version, ..before })
    }

    pub fn elect(&mut self, index: u32, leader: i32) {
        self.commit([self.election(index, leader)]);
    }

    pub fn commit(&mut self, records: impl IntoIterator<Item = Record>) {
        self.commit_at(&[0, 1, 2], records);
    }

    /// The other brokers do not hear of it.
    pub fn commit_at(&mut self, brokers: &[usize], records: impl IntoIterator<Item = Record>) {
        let mut delta = Delta::default();
        records.into_iter().for_each(|record| self.image.apply(record, &mut delta));
        self.image.index += 1;
        brokers.iter().for_each(|&broker| self.show_image(broker, &delta));
    }

    pub fn show_image(&mut self, broker: usize, delta: &Delta) {
        let Broker { api, replicas, .. } = &mut self.brokers[broker];
        replicas.0.handle_image(self.now, self.image.clone(), delta);
        api.handle_image(self.now, replicas.image(), delta);
        self.settle();
    }

    pub fn wait(&mut self, milliseconds: u64) {
        for _ in 0..milliseconds / 10 {
            self.now.at = self.now.at + Duration::from_millis(10);
            self.settle();
        }
    }

    /// And then long enough for the coordinators to look for what has expired.
    pub fn pass_days(&mut self, days: u64) {
        self.now.unix_ms += days.cast_signed() * 86_400_000;
        self.now.at = self.now.at + Duration::from_hours(24 * days);
        // In steps that no broker takes for silence.
        for _ in 0..1300 {
            self.now.at = self.now.at + Duration::from_millis(500);
            self.settle();
        }
    }

    /// Runs until nothing more happens without time passing.
    pub fn settle(&mut self) {
        let mut rounds = 0..10_000;
        while (0..3).filter(|&broker| self.step(broker)).count() > 0 || self.deliver() {
            assert!(rounds.next().is_some(), "the cluster never comes to rest");
        }
    }

    /// The followers store the write and the leader commits it, and the network falls silent before they hear that.
    pub fn commit_and_fall_silent<R: shoal_kafka_codec::Request>(
        &mut self,
        leader: usize,
        version: i16,
        write: &R,
    ) {
        self.silent = true;
        let client = self.connect(leader);
        self.send(client, version, write);
        for _there_and_back in 0..2 {
            self.deliver_once();
        }
    }

    /// What is on its way arrives, although the network is silent.
    pub fn deliver_once(&mut self) {
        for (link, to, frame) in std::mem::take(&mut self.in_flight) {
            self.tell(to, |it, now| it.handle_frame(now, link, frame));
        }
        self.settle();
    }

    fn deliver(&mut self) -> bool {
        let Some((link, to, frame)) = self.in_flight.pop_front_if(|_| !self.silent) else { return false };
        self.tell(to, |it, now| it.handle_frame(now, link, frame));
        true
    }

    /// One poll of one broker. Returns whether anything came of it.
    pub fn step(&mut self, me: usize) -> bool {
        let (now, Broker { api, replicas, .. }) = (self.now, &mut self.brokers[me]);
        let (mut answers, mut work, mut links) = (Vec::new(), Vec::new(), Vec::new());
        replicas.handle_date(Date { agreed: true, ..Date::by_own_clock(now) });
        replicas.0.give_back();
        let threads = replicas.0.deciding().into_iter().filter(|_| replicas.0.are_away());
        threads.for_each(|mut thread| _ = thread.take_turn(|| now, || false));
        replicas.0.settle(now);
        api.poll(now, replicas.handle(), &mut answers);
        replicas.0.poll(now, &mut work, &mut links);
        let busy = !answers.is_empty() || !work.is_empty() || !links.is_empty();
        for answer in answers {
            match answer {
                Output::Reply(connection, frame) => {
                    self.replies.get_mut(&connection).unwrap().push_back(frame)
                }
                Output::ResetOnClose(connection) => self.reset.push(connection),
                Output::Release(_) | Output::ToBorrower(_) => unreachable!("no request has a seat"),
                Output::Close(connection) | Output::Dismiss(connection) => self.closed.push(connection),
                Output::Probe(connection, frame) => {
                    self.first_bytes += usize::from(frame.as_ref().is_some_and(Frame::is_empty));
                    self.whole_probes += usize::from(frame.as_ref().is_some_and(|it| !it.is_empty()));
                    if frame.is_none() || !self.gone.contains(&connection) {
                        self.brokers[me].api.handle_acknowledged(connection);
                    }
                }
                Output::Welcome(..) => {}
                Output::Mute(connection, _) => self.muted.push(connection),
                Output::CheckPassword(check) => self.password_checks.push_back(check),
                Output::Admin { token, admin, fencing_token } => {
                    self.presences.extend(fencing_token.map(|it| it.present_at));
                    self.asked.push_back((token, admin));
                }
                Output::Ask(_) | Output::Excuse(_) => {}
            }
        }
        work.into_iter().for_each(|(_, output)| self.carry_out(me, output));
        links.into_iter().for_each(|output| self.carry_out_on_links(me, output));
        busy
    }

    pub fn tell(&mut self, broker: usize, tell: impl FnOnce(&mut replication::Switchboard, Now)) {
        self.brokers[broker].replicas.0.tell_switchboard(self.now, |it| tell(it, self.now));
    }

    fn carry_out_on_links(&mut self, me: usize, output: LinkOutput) {
        match output {
            LinkOutput::Dial(address) if self.silent => self.tell(me, |it, _| it.handle_dial_failed(address)),
            LinkOutput::Dial(address) => {
                let (link, peer) = (LinkId(self.links.len() as u64), address.port().into());
                self.links.push([me, peer]);
                self.tell(me, |it, _| it.handle_link_up(link, Some(address)));
                self.tell(peer, |it, _| it.handle_link_up(link, None));
            }
            LinkOutput::DialBulk(address) => self.tell(me, |it, _| it.handle_bulk_dialed(address, None)),
            LinkOutput::Send(link, frame) => {
                self.in_flight.push_back((link, self.far_end(link, me), frame.to_bytes()));
            }
            LinkOutput::Hangup(link) => self.tell(self.far_end(link, me), |it, _| it.handle_link_down(link)),
            LinkOutput::Ask(request) => self.carry_out(me, replication::Output::Ask(request)),
            LinkOutput::Suspect(_) => {}
        }
    }

    fn carry_out(&mut self, me: usize, output: replication::Output) {
        match output {
            replication::Output::Switchboard(_) => unreachable!("the switchboard has had its orders"),
            replication::Output::ObjectStore(_) => unreachable!("no broker here has one"),
            replication::Output::Disk(job) => {
                let Broker { replicas, disk, .. } = &mut self.brokers[me];
                replicas.handle_disk(self.now, job.run(disk));
            }
            replication::Output::Ask(
                shoal_metadata::Request::ReadIndex(number) | shoal_metadata::Request::UrgentReadIndex(number),
            ) if !self.silent => {
                let index = self.image.index;
                self.tell(me, |it, _| it.handle_read_index(number, index, Issued::default()));
            }
            replication::Output::Inquiry(_, inquiry) => self.inquiries.push(inquiry),
            replication::Output::Ask(_) | replication::Output::Health(_) => {}
            replication::Output::Reverted => panic!("no machine is put back here"),
        }
    }

    fn far_end(&self, link: LinkId, me: usize) -> usize {
        self.links[link.0 as usize].into_iter().find(|&end| end != me).unwrap()
    }

    pub fn connect(&mut self, broker: usize) -> Client {
        self.connect_from(broker, SocketAddr::from(([127, 0, 0, 1], 1)).into())
    }

    pub fn connect_from(&mut self, broker: usize, origin: Origin) -> Client {
        let id = ConnectionId(self.replies.len() as u64);
        self.replies.insert(id, VecDeque::new());
        self.brokers[broker].api.handle_connected(self.now, id, origin);
        Client { broker, id }
    }

    pub fn send<R: shoal_kafka_codec::Request>(&mut self, client: Client, version: i16, request: &R) {
        self.submit(client, Request::parse(frame_of(request, version)).unwrap());
    }

    /// With a client id and a correlation id.
    pub fn send_as<R: shoal_kafka_codec::Request>(
        &mut self,
        client: Client,
        (client_id, correlation): (&'static str, i32),
        version: i16,
        request: &R,
    ) {
        let mut frame = BytesMut::from(frame_from(client_id, request, version));
        frame[4..8].copy_from_slice(&correlation.to_be_bytes());
        self.submit(client, Request::parse(frame.freeze()).unwrap());
    }

    /// As `greet_as`, with a client id and a correlation id.
    pub fn greet_with(&mut self, broker: usize, software: &'static str, ids: (&'static str, i32)) -> Client {
        let client = self.connect(broker);
        self.send_as(
            client,
            ids,
            3,
            &ApiVersionsRequest::default().with_client_software_name(software.into()),
        );
        self.frame(client).expect("an answer");
        client
    }

    pub fn hang_up(&mut self, client: Client) {
        let Broker { api, replicas, .. } = &mut self.brokers[client.broker];
        api.handle_gone(self.now, client.id, replicas.handle());
    }

    pub fn give_up(&mut self, client: Client) {
        let Broker { api, replicas, .. } = &mut self.brokers[client.broker];
        api.handle_given_up(self.now, client.id, replicas.handle());
    }

    pub fn submit(&mut self, client: Client, request: Request) {
        let delay = |cluster: &mut Self| {
            let Broker { api, replicas, .. } = &mut cluster.brokers[client.broker];
            api.delay(cluster.now.at, client.id, &request, replicas.handle())
        };
        while request.awaits_read_index() && !delay(self).is_zero() {
            self.settle();
            self.now.at = self.now.at + delay(self);
        }
        let Broker { api, replicas, .. } = &mut self.brokers[client.broker];
        api.handle_request(self.now, client.id, request, replicas.handle());
        self.settle();
    }

    pub fn frame(&mut self, client: Client) -> Option<Frame> {
        self.replies.get_mut(&client.id).unwrap().pop_front()
    }

    /// Whether an answer has come that holds more than the one byte which no client can decode.
    pub fn is_told(&mut self, client: Client) -> Option<bool> {
        self.frame(client).map(|frame| frame.len() > 10)
    }

    pub fn receive<R: shoal_kafka_codec::Request>(
        &mut self,
        client: Client,
        version: i16,
    ) -> Option<R::Response> {
        let mut bytes = self.frame(client)?.to_bytes();
        let header_version = ApiKey::try_from(R::KEY).unwrap().response_header_version(version);
        ResponseHeader::decode(&mut bytes, header_version).unwrap();
        let response = R::Response::decode(&mut bytes, version).unwrap();
        assert!(bytes.is_empty(), "bytes follow the response");
        Some(response)
    }

    /// Sends a request that needs no time to pass.
    pub fn call<R: shoal_kafka_codec::Request>(
        &mut self,
        client: Client,
        version: i16,
        request: &R,
    ) -> R::Response {
        self.send(client, version, request);
        self.receive::<R>(client, version).expect("an answer")
    }

    /// As `call`, on a new connection.
    pub fn ask<R: shoal_kafka_codec::Request>(
        &mut self,
        broker: usize,
        version: i16,
        request: &R,
    ) -> R::Response {
        let is_step =
            [ApiKey::AddPartitionsToTxn, ApiKey::AddOffsetsToTxn, ApiKey::TxnOffsetCommit, ApiKey::EndTxn]
                .iter()
                .any(|&key| key as i16 == R::KEY);
        let client = if is_step { self.greet(broker) } else { self.connect(broker) };
        self.call(client, version, request)
    }

    pub fn greet_as(&mut self, broker: usize, software: &'static str) -> Client {
        self.greet_with(broker, software, ("", 0))
    }

    /// A new connection that has asked for the versions. Without that, a request about a transaction may have to come twice.
    pub fn greet(&mut self, broker: usize) -> Client {
        let client = self.connect(broker);
        self.call(client, 0, &ApiVersionsRequest::default());
        client
    }
}
