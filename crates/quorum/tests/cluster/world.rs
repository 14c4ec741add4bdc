//! Machines, a network and a clock, all moved by one seed. A machine's number is its broker's id.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use shoal_base::{BrokerId, ClusterId, Incarnation, Moment, Now, Sender, decode, encode};
use shoal_disk::{Disk, MemoryDisk};
use shoal_metadata::Record;
use shoal_quorum::{
    Config, Copies, JoinList, Output, Quorum, Site, StartError, Step, next_step_of_adopt, next_step_of_init,
};

use crate::ledger::{Ledger, last_decision};
use crate::process::{Process, rack_of};

pub const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

pub fn address(n: usize) -> SocketAddr {
    SocketAddr::from(([127, 0, 0, 1], 10_000 + n as u16))
}

/// A second address of a machine, which is lower than every first one.
fn alias(n: usize) -> SocketAddr {
    SocketAddr::from(([127, 0, 0, 1], 9_999 - n as u16))
}

fn machine_at(address: SocketAddr) -> usize {
    usize::from(if address.port() < 10_000 { 9_999 - address.port() } else { address.port() - 10_000 })
}

pub fn id(n: usize) -> BrokerId {
    BrokerId(n as i32)
}

#[derive(Default)]
pub struct Machine {
    pub disk: MemoryDisk,
    pub process: Option<Process>,
    /// Its last process died with the power, so nothing refuses a knock.
    lost_power: bool,
    pub join: Vec<usize>,
    pub calls_itself_by_alias: bool,
    /// Its whole join list is a load balancer's address, which leads back to it.
    pub joins_by_balancer: bool,
    /// Another machine whose broker id it was given by mistake.
    pub twin_of: Option<usize>,
    pub pinned: Option<ClusterId>,
    pub take_over: Option<u64>,
    pub paused_until: Moment,
    pub disk_hung_until: Moment,
    pub last_words: Option<String>,
    pub sent_messages: usize,
    pub sent_bytes: usize,
    pub sent_to: BTreeSet<SocketAddr>,
}

pub enum Event {
    Message(Sender, Option<ClusterId>, Box<Site>, Vec<u8>),
    Register(Sender, Option<Incarnation>),
    Lost(BrokerId),
    Refused(SocketAddr),
    Disk(Incarnation),
    Wake(Moment),
}

pub struct World {
    pub machines: Vec<Machine>,
    pub ledger: Ledger,
    pub rng: SmallRng,
    pub now: Moment,
    pub latency: Range<Duration>,
    pub sync_time: Range<Duration>,
    /// The share of messages that is lost. The same share is doubled, and the same again comes seconds late.
    pub mishaps: f64,
    /// From, to.
    pub cuts: BTreeSet<(usize, usize)>,
    /// From, to: what is sent on these links waits until it is released.
    pub held: BTreeMap<(usize, usize), Vec<Event>>,
    /// The share of messages that has one byte changed.
    pub garbling: f64,
    /// Whether a machine keeps its sync watermarks when its process ends. Without them every restart is a reboot.
    pub has_sync_watermarks: bool,
    /// More disks have forgotten than are allowed for, so the ledger is not kept.
    pub may_fork: bool,
    /// When `shoal init` next asks the seeds of machine 0. It is run once, and ends when there is a cluster.
    pub init_at: Option<Moment>,
    events: BTreeMap<(Moment, u64), (usize, Event)>,
    counter: u64,
}

impl World {
    /// Nothing is started yet. The first `seeds` machines are everybody's join list.
    pub fn new(seed: u64, machines: usize, seeds: usize) -> Self {
        Self {
            machines: (0..machines)
                .map(|_| Machine { join: (0..seeds).collect(), ..Machine::default() })
                .collect(),
            ledger: Ledger::default(),
            rng: SmallRng::seed_from_u64(seed),
            now: Moment::START,
            latency: Duration::from_micros(500)..Duration::from_micros(1500),
            sync_time: ms(2)..ms(6),
            mishaps: 0.0,
            cuts: BTreeSet::new(),
            held: BTreeMap::new(),
            garbling: 0.0,
            has_sync_watermarks: false,
            may_fork: false,
            init_at: Some(Moment::START + ms(1000)),
            events: BTreeMap::new(),
            counter: 0,
        }
    }

    /// A cluster in which every broker is registered and every voter is trusted.
    pub fn formed(seed: u64, machines: usize, seeds: usize) -> Self {
        let mut world = Self::new(seed, machines, seeds);
        world.start_all();
        world.settle();
        world
    }

    /// Machine 0 founds a cluster of one, which is everybody's join list. The others are not started.
    pub fn alone(machines: usize) -> Self {
        let mut world = Self::new(1, machines, 1);
        world.start(0);
        world.settle();
        world
    }

    /// Machine 0 is restarted with a join list that also names machine 1, and takes these in. It stays the only voter.
    pub fn grow(&mut self, newcomers: std::ops::Range<usize>) {
        self.machines[0].join = vec![0, 1];
        self.start(0);
        newcomers.for_each(|n| self.start(n));
        self.settle();
    }

    pub fn grown_from_one(machines: usize) -> Self {
        let mut world = Self::alone(machines);
        world.grow(1..machines);
        world
    }

    pub fn time(&self) -> Now {
        Now { at: self.now, unix_ms: 0 }
    }

    pub fn try_start(&mut self, n: usize) -> Result<(), StartError> {
        let me = Sender {
            id: id(self.machines[n].twin_of.unwrap_or(n)),
            incarnation: Incarnation(self.rng.random()),
            address: address(n),
        };
        let (now, machine) = (self.time(), &mut self.machines[n]);
        let dialed =
            |&it: &usize| if it == n && machine.calls_itself_by_alias { alias(it) } else { address(it) };
        let join = match machine.joins_by_balancer {
            true => vec![SocketAddr::from(([10, 0, 0, 100], alias(n).port()))],
            false => machine.join.iter().map(dialed).collect(),
        };
        let (pinned, take_over, seed) = (machine.pinned, machine.take_over, self.rng.random());
        let config = Config {
            me,
            rack: rack_of(me.id),
            join,
            pinned,
            logs_of: None,
            take_over,
            version: Default::default(),
            seed,
        };
        machine.process = None;
        if !self.has_sync_watermarks {
            machine.disk.discard_sync_watermark();
        }
        machine.process = Some(Process::new(me, Quorum::recover(config, &machine.disk, now)?));
        self.poll(n);
        Ok(())
    }

    /// Its join list has names, which now stand for these machines.
    pub fn look_up(&mut self, n: usize, machines: &[usize], unresolved: &[&str]) {
        let addresses = machines.iter().copied().map(address).collect();
        let list = JoinList { addresses, unresolved: unresolved.iter().map(|&name| name.into()).collect() };
        self.with(n, |process, _| process.quorum.handle_join_list(list));
    }

    /// Also restarts.
    pub fn start(&mut self, n: usize) {
        self.try_start(n).unwrap();
    }

    pub fn start_all(&mut self) {
        for n in 0..self.machines.len() {
            if self.machines[n].process.is_none() {
                self.start(n);
            }
        }
    }

    /// The job in flight gets part of the way.
    pub fn crash(&mut self, n: usize) {
        let machine = &mut self.machines[n];
        machine.lost_power &= machine.process.is_none();
        if let Some(job) = machine.process.take().and_then(|process| process.job) {
            machine.disk.fail_calls(machine.disk.calls() + self.rng.random_range(0..14)..u64::MAX);
            job.run(&machine.disk);
            machine.disk.fail_calls(0..0);
        }
    }

    pub fn cut_power(&mut self, n: usize) {
        self.crash(n);
        self.machines[n].lost_power = true;
        self.machines[n].disk.cut_power(self.rng.random());
    }

    pub fn restart_with(&mut self, n: usize, disk: MemoryDisk) {
        self.crash(n);
        disk.leave_sync_watermark(&self.machines[n].disk.sync_watermark());
        self.machines[n].disk = disk;
        self.start(n);
    }

    /// Cuts every link between these machines and the others, both ways.
    pub fn isolate(&mut self, side: &[usize]) {
        for other in (0..self.machines.len()).filter(|n| !side.contains(n)) {
            self.cuts.extend(side.iter().flat_map(|&n| [(n, other), (other, n)]));
        }
    }

    pub fn release(&mut self, from: usize, to: usize) {
        for event in self.held.remove(&(from, to)).unwrap() {
            self.schedule(self.latency.start, to, event);
        }
    }

    pub fn report_lost(&mut self, to: usize, lost: usize, after: Duration) {
        self.schedule(after, to, Event::Lost(id(lost)));
    }

    pub fn running(&self) -> impl Iterator<Item = (usize, &Process)> {
        self.machines.iter().enumerate().filter_map(|(n, machine)| Some((n, machine.process.as_ref()?)))
    }

    pub fn quorum(&self, n: usize) -> &Quorum {
        &self.machines[n].process.as_ref().unwrap().quorum
    }

    pub fn with(&mut self, n: usize, action: impl FnOnce(&mut Process, Now)) {
        let now = self.time();
        action(self.machines[n].process.as_mut().unwrap(), now);
        self.poll(n);
    }

    /// The one with the newest term.
    pub fn leader(&self) -> Option<usize> {
        self.running().filter_map(|(n, it)| Some((it.quorum.leading()?, n))).max().map(|(_, n)| n)
    }

    /// Puts a decision on that broker's agenda, and returns its name.
    pub fn decide(&mut self, n: usize, records: Vec<Record>) -> i64 {
        self.counter += 1;
        let name = self.counter as i64;
        self.with(n, |process, _| process.agenda = Some((name, records)));
        name
    }

    pub fn has_applied(&self, n: usize, decision: i64) -> bool {
        self.quorum(n).image().events().rev().any(|event| event.unix_ms == decision)
    }

    /// Has the leader decide, and waits until it has applied that.
    #[track_caller]
    pub fn commit(&mut self, records: Vec<Record>) -> i64 {
        let leader = self.leader().unwrap();
        let name = self.decide(leader, records);
        self.until(ms(2000), |world| last_decision(world.quorum(leader).image()) == name);
        name
    }

    /// Until all that run are registered, name the same controller, and have applied everything.
    #[track_caller]
    pub fn settle(&mut self) {
        self.until(ms(15_000), Self::is_settled);
        self.run(ms(300));
        self.until(ms(15_000), Self::is_settled);
    }

    pub fn is_settled(&self) -> bool {
        let Some(leader) = self.leader().filter(|n| self.quorum(*n).can_propose()) else { return false };
        self.running().all(|(_, it)| {
            it.is_registered()
                && it.quorum.image().index == self.ledger.newest_index()
                && it.quorum.controller().map(|controller| controller.id) == Some(id(leader))
        })
    }

    /// Returns how long it took, to the millisecond.
    #[track_caller]
    pub fn until(&mut self, limit: Duration, done: impl Fn(&Self) -> bool) -> Duration {
        let start = self.now;
        while !done(self) {
            assert!(self.now - start < limit, "not done within {limit:?}:\n{}", self.describe());
            self.run(ms(1));
        }
        self.now - start
    }

    fn describe(&self) -> String {
        let line = |(n, it): (usize, &Process)| {
            format!(
                "{n}: {:?} {:?} {:?}\n",
                it.is_registered(),
                it.quorum.status(self.time()),
                it.quorum.waiting_for()
            )
        };
        self.running().take(20).map(line).collect()
    }

    pub fn run(&mut self, span: Duration) {
        let end = self.now + span;
        while let Some(at) = self.init_at.filter(|at| *at <= end) {
            self.run_until(at);
            self.init_at = (!matches!(self.step_of_init(), Step::Done(_))).then_some(at + ms(50));
            if let Step::Tell(run, instruction) = self.step_of_init() {
                self.with(machine_at(run.address), |it, now| it.quorum.handle_instruction(now, instruction));
            }
        }
        self.run_until(end);
    }

    pub fn step_of_init(&self) -> Step {
        let seeds = BTreeSet::from_iter(self.machines[0].join.iter().copied().chain([0]));
        let asked = self.running().filter(|(n, _)| seeds.contains(n));
        let reports = Vec::from_iter(asked.map(|(_, it)| it.quorum.report()));
        next_step_of_init(&reports, reports.len() == seeds.len())
    }

    /// Runs `shoal adopt` on all that run.
    pub fn adopt(&mut self, copies: Copies) {
        let reports = Vec::from_iter(self.running().map(|(_, it)| it.quorum.report()));
        let Step::Tell(run, instruction) = next_step_of_adopt(&reports, true, copies) else {
            panic!("nobody waits for it:\n{}", self.describe())
        };
        self.with(machine_at(run.address), |it, now| it.quorum.handle_instruction(now, instruction));
    }

    fn run_until(&mut self, end: Moment) {
        while let Some(next) = self.events.first_entry().filter(|next| next.key().0 <= end) {
            let ((at, _), (n, event)) = next.remove_entry();
            self.now = at;
            self.happen(n, event);
        }
        self.now = end;
    }

    fn happen(&mut self, n: usize, event: Event) {
        let (now, machine) = (self.time(), &mut self.machines[n]);
        let Some(process) = &mut machine.process else { return };
        let disk_wait = matches!(event, Event::Disk(_)).then_some(machine.disk_hung_until);
        let wait = machine.paused_until.max(disk_wait.unwrap_or_default()) - now.at;
        match event {
            _ if !wait.is_zero() => return self.schedule(wait, n, event),
            Event::Message(from, cluster, ref site, _) if !process.quorum.admit(from, cluster, **site) => {}
            Event::Message(from, cluster, _, bytes) => match decode(&bytes) {
                Ok(message) => process.quorum.handle_message(now, from, cluster, message),
                Err(_) => assert!(self.garbling > 0.0),
            },
            Event::Register(applicant, replaces) => {
                _ = process.applicants.insert(applicant.id, (applicant, replaces))
            }
            Event::Lost(lost) => process.quorum.handle_lost(now, lost),
            Event::Refused(address) => process.quorum.handle_knock_refused(now, address),
            Event::Disk(run) if run == process.me.incarnation => {
                process.quorum.handle_done(now, process.job.take().unwrap().run(&machine.disk));
            }
            Event::Wake(at) if process.wake_at == Some(at) => process.wake_at = None,
            Event::Disk(_) | Event::Wake(_) => return,
        }
        self.poll(n);
    }

    fn poll(&mut self, n: usize) {
        let (now, mut outputs) = (self.time(), Vec::new());
        let process = self.machines[n].process.as_mut().unwrap();
        let controller = process.poll(now, &mut outputs);
        let (me, cluster) = (process.me, process.quorum.cluster());
        let is_checked = self.garbling == 0.0 && !self.may_fork;
        if process.quorum.take_delta().is_some() && is_checked {
            self.ledger.check_image(me.id, process.quorum.image());
        }
        if let Some(term) = process.quorum.leading().filter(|_| is_checked) {
            self.ledger.check_leader(term, me);
        }
        if let Some(at) = process.deadline().filter(|at| process.wake_at.is_none_or(|set| *at < set)) {
            process.wake_at = Some(at);
            self.schedule(at - now.at, n, Event::Wake(at));
        }
        if let Some(controller) = controller {
            let replaces = self.machines[n].process.as_ref().and_then(|it| it.run_on_record(me.id));
            self.transmit(n, controller.address, || Event::Register(me, replaces));
        }
        for output in outputs {
            match output {
                Output::Send { to, message } => {
                    let (site, mut bytes) = (self.quorum(n).site(Some(&message)), encode(&message));
                    if self.rng.random_bool(self.garbling) {
                        let place = self.rng.random_range(0..bytes.len());
                        bytes[place] = self.rng.random_range(0..=255) >> self.rng.random_range(0..8);
                    }
                    self.machines[n].sent_messages += 1;
                    self.machines[n].sent_bytes += bytes.len();
                    self.machines[n].sent_to.insert(to);
                    self.transmit(n, to, || Event::Message(me, cluster, site.into(), bytes.clone()));
                }
                Output::Disk(job) => {
                    assert!(self.machines[n].process.as_mut().unwrap().job.replace(job).is_none());
                    let sync_time = self.rng.random_range(self.sync_time.clone());
                    self.schedule(sync_time, n, Event::Disk(me.incarnation));
                }
                Output::Knock(address) => {
                    let there = usize::from(address.port().wrapping_sub(10_000));
                    let has_exited =
                        self.machines.get(there).is_some_and(|it| it.process.is_none() && !it.lost_power);
                    // Now and then a firewall refuses in a live broker's stead.
                    if has_exited || self.rng.random_bool(self.mishaps) {
                        self.transmit(there, me.address, || Event::Refused(address));
                    }
                }
                Output::Fatal(reason) => {
                    self.machines[n].last_words = Some(reason);
                    self.machines[n].process = None;
                }
            }
        }
    }

    fn transmit(&mut self, from: usize, to: SocketAddr, event: impl Fn() -> Event) {
        let to = machine_at(to);
        if let Some(held) = self.held.get_mut(&(from, to)) {
            return held.push(event());
        }
        if to >= self.machines.len() || self.cuts.contains(&(from, to)) || self.rng.random_bool(self.mishaps)
        {
            return;
        }
        for _ in 0..1 + usize::from(self.rng.random_bool(self.mishaps)) {
            let latency =
                if self.rng.random_bool(self.mishaps) { ms(0)..ms(3000) } else { self.latency.clone() };
            let latency = self.rng.random_range(latency);
            self.schedule(latency, to, event());
        }
    }

    fn schedule(&mut self, after: Duration, n: usize, event: Event) {
        self.counter += 1;
        self.events.insert((self.now + after, self.counter), (n, event));
    }
}
