//! Everything that a real broker gets from its machine and its network, driven by one agenda.

mod addresses;
mod agenda;
mod clients;
mod clock;
mod deciders;
mod drives;
mod io_threads;
mod late_messages;
mod machine;
mod network;
mod object_store;
mod operator;
mod peer_port;
mod ports;
mod starvation;
mod streams;
mod transport;
mod turns;
mod uplink;

use std::collections::VecDeque;
use std::hash::{Hash, Hasher};
use std::time::Duration;

use rustc_hash::FxHasher;
use shoal_base::BrokerId;
use shoal_base::thresholds::Lowered;
use shoal_storage::Limits;

pub(crate) use self::addresses::{Addresses, Route, floating_ip_of};
pub use self::addresses::{Floating, HookFault, ROUTER};
use self::agenda::{Agenda, Alarm};
pub use self::deciders::Deciders;
pub(crate) use self::drives::Rot;
pub use self::drives::{Backup, Drive, HANG, JobKind, holds_segments};
pub(crate) use self::machine::{Machine, Process};
pub(crate) use self::network::address_of;
pub use self::network::{Cut, Weather};
use self::network::{Network, Packet};
use self::object_store::Bucket;
pub(crate) use self::object_store::Era;
pub use self::object_store::StoreWeather;
pub use self::starvation::Starvation;
pub(crate) use self::streams::Socket;
use self::streams::Streams;
pub(crate) use self::turns::Plane;
pub use self::uplink::BadLink;
use crate::check::Checks;
use crate::trace::Stamp;
use crate::{Dice, Tally, ms};

const INSPECT_EVERY: Duration = ms(100);

/// The hardware of a run. Broker `n` stands in rack `n % racks`, and the first three are the join list.
#[derive(Clone, Debug)]
pub struct Setup {
    pub seed: u64,
    pub brokers: usize,
    pub racks: usize,
    /// One way, at most, while nothing is wrong.
    pub network_delay: Duration,
    /// The round trips of a new connection between brokers: three, or five with TLS. With none, control messages need no
    /// connection, and a link takes one round trip and no turn of a control thread.
    pub trips_to_connect: u32,
    /// What a control thread's turn takes for each of its inputs.
    pub input_cost: Duration,
    /// Of one job, at most, while nothing is wrong.
    pub disk_delay: Duration,
    /// Tiny ones make a few dozen records reach segments, checkpoints and cold reads.
    pub storage: Limits,
    /// Low thresholds make a light load enter the modes that are meant for a heavy one.
    pub lowered: Lowered,
    /// Whether the brokers have floating addresses, and how they move them.
    pub floating: Option<Floating>,
    /// Whether clients must say who they are, and are bound by ACLs. The honest ones are super users with certificates.
    pub has_logins: bool,
    /// How many addresses strangers come from, in turn.
    pub strangers_addresses: u16,
    /// A link that is given a longer frame is closed, as a real broker's would be by the receiver.
    pub largest_frame: usize,
    /// Of the binary that every machine has at first. The cluster begins at the newest.
    pub versions: shoal_base::Versions,
    /// Whether the brokers are given an object store.
    pub has_object_store: bool,
    /// How many I/O threads each broker keeps, up to two. Otherwise they come and go.
    pub io_threads: Option<usize>,
    /// The longest that the messages between a data thread and an I/O thread are now and then held up.
    pub io_delay: Duration,
    /// Each run of each broker has one of these counts of deciders.
    pub deciders: &'static [usize],
    pub place_of_deciders: Deciders,
    /// The longest that a decider's thread is now and then held up.
    pub decider_delay: Duration,
    /// The share of requests that stand for one that takes long to parse. Each brings its connection back from an I/O thread.
    pub costly_requests: f64,
}

impl Setup {
    /// In three racks of one data centre.
    pub fn of(brokers: usize) -> Self {
        Self {
            seed: 0,
            brokers,
            racks: 3,
            network_delay: ms(1) / 2,
            trips_to_connect: 0,
            input_cost: Duration::ZERO,
            disk_delay: ms(2),
            storage: Limits::tiny(),
            lowered: Lowered::new(),
            floating: None,
            has_logins: false,
            strangers_addresses: 2,
            largest_frame: shoal_node::LARGEST_FRAME,
            versions: shoal_base::Versions::SUPPORTED,
            has_object_store: false,
            io_threads: None,
            io_delay: Duration::ZERO,
            deciders: &[1],
            place_of_deciders: Deciders::AtHome,
            decider_delay: Duration::ZERO,
            costly_requests: 0.02,
        }
    }
}

/// What a run that kept every promise went through.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    pub tally: Tally,
    /// Of every event and every byte sent, in order.
    pub fingerprint: u64,
}

/// The world only wakes tasks, and knows nothing of what they do.
pub(crate) type TaskId = usize;

/// A moment at which a fault is likelier than usual to find something half done.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Cue {
    WriteSent,
    WriteAcknowledged,
    Decision,
    BrokerStarted,
}

enum Event {
    Alarm(TaskId),
    Turn(BrokerId, Plane),
    DecidersTurn(BrokerId, usize),
    Packet(Packet),
    /// The first segment on its way to this socket is due.
    Segment(Socket),
    DialTimeout(Socket),
    /// The first broker's patience with its control connection to the second is over.
    Unacknowledged(BrokerId, BrokerId),
    DiskJob(BrokerId, u64),
    AddressJob(addresses::Step),
    LateMessage(BrokerId, Box<(shoal_base::Sender, shoal_base::TransactionMessage)>),
    /// For that start of the broker.
    ObjectStore(BrokerId, u64, Box<object_store::Step>),
    Init,
    Inspect,
}

pub(crate) struct World {
    pub setup: Setup,
    pub now: Duration,
    /// The part of that in which nothing ran.
    pub skipped: Duration,
    pub dice: Dice,
    pub machines: Vec<Machine>,
    pub network: Network,
    pub streams: Streams,
    pub addresses: Addresses,
    /// Of the messages about transactions. It is no fault, so healing does not end it.
    pub late_share: f64,
    pub bucket: Bucket,
    pub checks: Checks,
    pub tally: Tally,
    pub awaited: Vec<(Cue, TaskId)>,
    agenda: Agenda<Event>,
    woken: VecDeque<TaskId>,
    alarms: Vec<Alarm>,
    fingerprint: FxHasher,
    events: u64,
}

impl World {
    pub fn new(setup: Setup) -> Self {
        let mut agenda = Agenda::new();
        agenda.add(INSPECT_EVERY, Event::Inspect);
        agenda.add(operator::FIRST_TRY, Event::Init);
        Self {
            now: Duration::ZERO,
            skipped: Duration::ZERO,
            dice: Dice::new(setup.seed),
            machines: (0..setup.brokers).map(|_| Machine::new(setup.versions)).collect(),
            network: Network::new(setup.brokers),
            streams: Streams::default(),
            addresses: Addresses::new(setup.brokers),
            late_share: 0.0,
            bucket: Bucket::default(),
            checks: Checks::new(setup.brokers),
            tally: Tally::default(),
            awaited: Vec::new(),
            agenda,
            woken: VecDeque::new(),
            alarms: Vec::new(),
            fingerprint: FxHasher::default(),
            events: 0,
            setup,
        }
    }

    pub fn brokers(&self) -> impl Iterator<Item = BrokerId> + use<> {
        (0..self.setup.brokers as i32).map(BrokerId)
    }

    /// By a wall clock that is right.
    pub fn unix_ms(&self) -> i64 {
        clock::unix_ms(self.now)
    }

    pub fn machine(&self, broker: BrokerId) -> &Machine {
        &self.machines[broker.0 as usize]
    }

    pub fn machine_mut(&mut self, broker: BrokerId) -> &mut Machine {
        &mut self.machines[broker.0 as usize]
    }

    pub fn process(&self, broker: BrokerId) -> Option<&Process> {
        self.machine(broker).process.as_deref()
    }

    pub fn process_mut(&mut self, broker: BrokerId) -> Option<&mut Process> {
        self.machine_mut(broker).process.as_deref_mut()
    }

    pub fn run_until_a_task_wakes(&mut self) -> TaskId {
        loop {
            Stamp { at: self.now, broker: None }.set();
            if let Some(task) = self.woken.pop_front() {
                self.checks.ledger.clocks.unix_ms = self.unix_ms();
                return task;
            }
            let (now, event) = self.agenda.next().expect("there is always another inspection");
            // What was due while time was skipped happens at once.
            let now = now.max(self.now);
            (self.now, self.events) = (now, self.events + 1);
            Stamp { at: now, broker: None }.set();
            now.hash(&mut self.fingerprint);
            match event {
                Event::Alarm(task) if self.alarms[task].rings(now) => self.wake(task),
                Event::Alarm(_) => {}
                Event::Turn(broker, plane) => self.take_turn(broker, plane),
                Event::DecidersTurn(broker, index) => self.take_deciders_turn(broker, index),
                Event::Packet(packet) => self.deliver_packet(packet),
                Event::Segment(socket) => self.deliver_segments(socket),
                Event::DialTimeout(socket) => self.give_up_dialling(socket),
                Event::Unacknowledged(from, to) => self.give_up_on_messages(from, to),
                Event::DiskJob(broker, job) => self.finish_job(broker, job),
                Event::LateMessage(to, late) => self.deliver_late(to, *late),
                Event::AddressJob(step) => self.advance_address_job(step),
                Event::ObjectStore(broker, start, step) => self.take_step_at_store(broker, start, *step),
                Event::Init => self.run_init(),
                Event::Inspect => {
                    self.check_trusted_replicas();
                    self.check_starts();
                    self.check_object_alarms();
                    self.check_liveness();
                    self.check_fairness();
                    self.after(INSPECT_EVERY, Event::Inspect);
                }
            }
        }
    }

    pub fn wake(&mut self, task: TaskId) {
        self.woken.push_back(task);
    }

    pub fn wake_by(&mut self, task: TaskId, at: Duration) {
        self.alarms.resize(self.alarms.len().max(task + 1), Alarm::default());
        if self.alarms[task].set(at) {
            self.agenda.add(at, Event::Alarm(task));
        }
    }

    pub fn give_cue(&mut self, cue: Cue) {
        self.woken.extend(self.awaited.extract_if(.., |(awaited, _)| *awaited == cue).map(|(_, task)| task));
    }

    pub fn report(&self) -> Report {
        let mut tally = self.tally.clone();
        shoal_base::marks::take_reached().into_iter().for_each(|(mark, count)| tally.add(mark, count));
        tally.add("run: events", self.events);
        tally.add("run: simulated seconds", (self.now - self.skipped).as_secs());
        tally.add("run: days skipped", self.skipped.as_secs() / 86_400);
        Report { tally, fingerprint: self.fingerprint.finish() }
    }

    fn after(&mut self, wait: Duration, event: Event) {
        self.agenda.add(self.now + wait, event);
    }
}
