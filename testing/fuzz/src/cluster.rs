//! A few real brokers, with a network and disks that take no time. It is far cheaper than the simulator,
//! and checks no promise, since a broker that is lied to cannot keep them.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use shoal_base::{BrokerId, Incarnation, Moment, Now, earliest};
use shoal_disk::MemoryDisk;
use shoal_metadata::{Endpoint, Registration};
use shoal_node::quorum::{Step, next_step_of_init};
use shoal_node::storage::Limits;
use shoal_node::{
    Config, ConnectionId, ControlInput, ControlOutput, ControlPlane, DataInput, DataOutput, DataOutputs,
    DataPlane, FromData, Knock, LinkId, Request, ToClient, ToData,
};

/// Deadlines are rounded up to this, so that one turn serves several.
const TICK: Duration = Duration::from_millis(10);
/// Turns in one tick, beyond which the brokers are taken to spin.
const MOST_TURNS: u32 = 20_000;

/// The ways in which brokers talk to each other.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Wire {
    Gossip,
    Control,
    Replication,
}

/// The metadata disk, then the one for logs.
pub type Disks = [MemoryDisk; 2];

pub struct Cluster<'a> {
    now: Now,
    pub disks: Vec<Disks>,
    brokers: Vec<Option<Broker>>,
    inputs: VecDeque<(usize, Input)>,
    /// Who holds each end of a link. The numbers of its two ends differ in the last bit.
    links: BTreeMap<u64, usize>,
    answers: BTreeMap<u64, Bytes>,
    numbers_given: u64,
    meddle: Box<dyn FnMut(Wire, Bytes) -> Bytes + 'a>,
}

struct Broker {
    control: ControlPlane,
    data: DataPlane,
    serving: bool,
}

enum Input {
    Control(ControlInput),
    Data(DataInput),
}

impl Input {
    fn is_admin(&self) -> bool {
        matches!(
            self,
            Self::Control(ControlInput::Data(FromData::Admin(..)))
                | Self::Data(DataInput::Control(ToData::AdminReply(..)))
        )
    }
}

impl<'a> Cluster<'a> {
    /// Starts a broker on each pair of disks. All that they tell each other passes through `meddle`.
    pub fn start(disks: Vec<Disks>, meddle: impl FnMut(Wire, Bytes) -> Bytes + 'a) -> Self {
        let mut cluster = Self {
            now: Now { at: Moment::START, unix_ms: 1_800_000_000_000 },
            brokers: disks.iter().map(|_| None).collect(),
            disks,
            inputs: VecDeque::new(),
            links: BTreeMap::new(),
            answers: BTreeMap::new(),
            numbers_given: 0,
            meddle: Box::new(meddle),
        };
        (0..cluster.len()).for_each(|broker| cluster.restart(broker));
        cluster
    }

    pub fn len(&self) -> usize {
        self.brokers.len()
    }

    /// A broker that refuses to start stays down.
    pub fn restart(&mut self, broker: usize) {
        self.kill(broker);
        let [metadata, logs] = self.disks[broker].clone();
        let seed = self.new_number() + (metadata.used_bytes() << 32);
        let registration = Registration {
            id: BrokerId(broker as i32),
            incarnation: Incarnation(seed),
            rack: format!("rack{broker}"),
            floating_ip: None,
            client_endpoint: Endpoint { host: "broker".into(), port: 9092 },
            peer_address: address_of(broker),
            disk: None,
        };
        let join = (0..self.len().min(3)).filter(|_| self.len() > 1).map(address_of).collect();
        let config = Config {
            registration,
            versions: shoal_base::Versions::SUPPORTED,
            listeners: Default::default(),
            join,
            pinned: None,
            logs_of: None,
            take_over: None,
            deciders: 1,
            client_port: 9092,
            leases_addresses: false,
            policy: Default::default(),
            seed,
        };
        let Ok(control) = ControlPlane::recover(&config, &metadata, self.now) else { return };
        let Ok(data) = DataPlane::recover(&config, &logs, Limits::tiny()) else { return };
        self.brokers[broker] = Some(Broker { control, data, serving: false });
        self.turn_control(broker);
    }

    pub fn kill(&mut self, broker: usize) {
        if self.brokers[broker].take().is_some() {
            self.inputs.retain(|(to, _)| *to != broker);
            let ends: Vec<_> =
                self.links.iter().filter(|(_, at)| **at == broker).map(|(end, _)| *end).collect();
            ends.into_iter().for_each(|end| self.hang_up(end));
            let news = |other| (other, Input::Control(ControlInput::Disconnected(address_of(broker))));
            self.inputs.extend((0..self.brokers.len()).map(news));
        }
    }

    pub fn is_serving(&self, broker: usize) -> bool {
        self.brokers[broker].as_ref().is_some_and(|broker| broker.serving)
    }

    pub fn partitions(&self) -> usize {
        self.brokers.iter().flatten().map(|it| it.control.image().partition_count()).max().unwrap_or(0)
    }

    /// Sends a request on a connection of its own. The answer, if one comes as soon as the request has gone in.
    pub fn ask(&mut self, broker: usize, request: Bytes) -> Option<Bytes> {
        self.submit(broker, Request::parse(request).ok()?)
    }

    /// The same for a request that has been parsed.
    pub fn submit(&mut self, broker: usize, request: Request) -> Option<Bytes> {
        if !self.is_serving(broker) {
            return None;
        }
        let connection = ConnectionId(self.new_number());
        self.tell_data(broker, DataInput::ClientConnected(connection, address_of(99).into()));
        self.deliver();
        // As the scheduler does.
        while request.awaits_read_index() {
            let delay = self.brokers[broker].as_mut()?.data.delay(self.now.at, connection, &request);
            if delay.is_zero() {
                break;
            }
            self.turn_data(broker);
            self.pass(delay);
        }
        self.tell_data(broker, DataInput::ClientRequest(connection, request));
        self.deliver();
        self.answers.remove(&connection.0)
    }

    pub fn await_serving(&mut self, limit: Duration) {
        let end = self.now.at + limit;
        while self.now.at < end && !(0..self.len()).all(|broker| self.is_serving(broker)) {
            self.run_init();
            self.pass(TICK);
        }
    }

    fn run_init(&mut self) {
        let reports = Vec::from_iter(self.brokers.iter().flatten().map(|broker| broker.control.report()));
        if let Step::Tell(run, instruction) = next_step_of_init(&reports, reports.len() == self.len()) {
            self.inputs.push_back((run.id.0 as usize, Input::Control(ControlInput::Operator(instruction))));
        }
    }

    pub fn pass(&mut self, time: Duration) {
        let end = self.now.at + time;
        while self.now.at < end {
            self.deliver();
            let running = self.brokers.iter().flatten();
            let next =
                earliest(running.flat_map(|broker| [broker.control.deadline(), broker.data.deadline()]));
            let step = (next.unwrap_or(end).min(end) - self.now.at).max(TICK);
            self.now = Now { at: self.now.at + step, unix_ms: self.now.unix_ms + step.as_millis() as i64 };
            for number in 0..self.len() {
                let Some(broker) = &self.brokers[number] else { continue };
                let deadlines = [broker.control.deadline(), broker.data.deadline()];
                let [control, data] = deadlines.map(|deadline| deadline.is_some_and(|at| at <= self.now.at));
                if control {
                    self.turn_control(number);
                }
                if data {
                    self.turn_data(number);
                }
            }
        }
        self.deliver();
    }

    fn deliver(&mut self) {
        for _ in 0..MOST_TURNS {
            let Some((to, input)) = self.inputs.pop_front() else { return };
            let Some(broker) = &mut self.brokers[to] else { continue };
            let (is_control, is_admin) = (matches!(input, Input::Control(_)), input.is_admin());
            // One request can have thousands of steps, which a real loop takes from its mail in one turn.
            let is_alike = |(next_to, next): &mut (usize, Input)| {
                is_admin
                    && *next_to == to
                    && next.is_admin()
                    && matches!(next, Input::Control(_)) == is_control
            };
            let alike = std::iter::from_fn(|| self.inputs.pop_front_if(is_alike).map(|(_, next)| next));
            for input in [input].into_iter().chain(alike) {
                match input {
                    Input::Control(input) => broker.control.handle(self.now, input),
                    Input::Data(input) => broker.data.handle(self.now, input),
                }
            }
            if is_control { self.turn_control(to) } else { self.turn_data(to) }
        }
        panic!("the brokers spin");
    }

    fn turn_control(&mut self, broker: usize) {
        let mut outputs = Vec::new();
        self.brokers[broker].iter_mut().for_each(|it| it.control.poll(self.now, &mut outputs));
        for output in outputs {
            let (to, input) = match output {
                ControlOutput::Datagram(to, bytes) => {
                    (self.running_at(to), ControlInput::Datagram((self.meddle)(Wire::Gossip, bytes)))
                }
                ControlOutput::Message(to, bytes) => {
                    (self.running_at(to), ControlInput::Message((self.meddle)(Wire::Control, bytes)))
                }
                ControlOutput::Knock(at) => {
                    let answer = self.running_at(at).map_or(Knock::Refused, |_| Knock::Accepted);
                    (Some(broker), ControlInput::Knocked(at, answer))
                }
                ControlOutput::Disk(job) => {
                    (Some(broker), ControlInput::Disk(job.run(&self.disks[broker][0])))
                }
                ControlOutput::Data(word) => {
                    self.tell_data(broker, DataInput::Control(word));
                    continue;
                }
                ControlOutput::HangUp => continue,
                ControlOutput::Exit(_) => return self.kill(broker),
                ControlOutput::Address(_)
                | ControlOutput::LookForAddress(_)
                | ControlOutput::Tickle { .. } => {
                    unreachable!("these brokers have no floating addresses")
                }
            };
            self.inputs.extend(to.map(|to| (to, Input::Control(input))));
        }
    }

    fn turn_data(&mut self, broker: usize) {
        let mut outputs = DataOutputs::default();
        self.brokers[broker].iter_mut().for_each(|it| it.data.poll(self.now, &mut outputs));
        outputs.work.extend(
            self.brokers[broker]
                .as_mut()
                .and_then(|it| it.data.next_sync(self.now))
                .map(|sync| DataOutput::Disk(shoal_base::Decider::ONLY, sync)),
        );
        for output in outputs.work {
            match output {
                DataOutput::ObjectStore(..) => unreachable!("no broker here has one"),
                DataOutput::Serve => self.brokers[broker].iter_mut().for_each(|it| it.serving = true),
                DataOutput::Listen | DataOutput::CheckPassword(_) => {}
                DataOutput::Dial(address) => self.dial(broker, address),
                DataOutput::DialBulk(address) => self.tell_data(broker, DataInput::BulkDialed(address, None)),
                DataOutput::LinkSend(LinkId(end), frame) => {
                    if let Some(&far) = self.links.get(&(end ^ 1)) {
                        let frame = (self.meddle)(Wire::Replication, frame.to_bytes());
                        self.tell_data(far, DataInput::LinkFrame(LinkId(end ^ 1), frame));
                    }
                }
                DataOutput::Hangup(LinkId(end)) => self.hang_up(end),
                DataOutput::Disk(decider, job) => {
                    self.tell_data(broker, DataInput::Disk(decider, job.run(&self.disks[broker][1])))
                }
                DataOutput::Control(word) => {
                    self.inputs.push_back((broker, Input::Control(ControlInput::Data(word))));
                }
            }
        }
        for (connection, output) in outputs.clients {
            match output {
                ToClient::Reply(frame) => {
                    self.answers.insert(connection.0, frame.to_bytes());
                    self.tell_data(broker, DataInput::ClientGone(connection));
                }
                ToClient::Probe(_) => self.tell_data(broker, DataInput::ClientAcknowledged(connection)),
                _ => {}
            }
        }
    }

    fn dial(&mut self, from: usize, address: SocketAddr) {
        let Some(to) = self.running_at(address) else {
            return self.tell_data(from, DataInput::DialFailed(address));
        };
        let link = 2 * self.new_number();
        for (end, broker, dialed) in [(link, to, None), (link + 1, from, Some(address))] {
            self.links.insert(end, broker);
            self.tell_data(broker, DataInput::LinkUp { link: LinkId(end), dialed });
        }
    }

    fn hang_up(&mut self, end: u64) {
        self.links.remove(&end);
        if let Some(far) = self.links.remove(&(end ^ 1)) {
            self.tell_data(far, DataInput::LinkDown(LinkId(end ^ 1)));
        }
    }

    fn tell_data(&mut self, broker: usize, input: DataInput) {
        self.inputs.push_back((broker, Input::Data(input)));
    }

    fn running_at(&self, address: SocketAddr) -> Option<usize> {
        (0..self.len()).find(|&broker| address_of(broker) == address && self.brokers[broker].is_some())
    }

    fn new_number(&mut self) -> u64 {
        self.numbers_given += 1;
        self.numbers_given
    }
}

pub fn empty_disks(brokers: usize) -> Vec<Disks> {
    (0..brokers).map(|_| Disks::default()).collect()
}

pub fn address_of(broker: usize) -> SocketAddr {
    ([10, 0, broker as u8, 1], 9093).into()
}
