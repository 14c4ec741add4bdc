//! A seeded world for failure detectors: processes that pause and die, on machines that lose power,
//! joined by a network that delays, drops and is cut.

pub mod graded;

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use shoal_base::Moment;
use shoal_membership::Knock;

pub const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// A detector on every broker of a cluster. Brokers are numbered from zero.
pub trait Detector {
    type Message;

    fn handle(&mut self, now: Moment, broker: usize, input: Input<Self::Message>);
    fn poll(&mut self, now: Moment, broker: usize, actions: &mut Vec<Action<Self::Message>>);
    fn deadline(&self, broker: usize) -> Option<Moment>;
}

pub enum Input<M> {
    Message(M),
    Knocked(usize, Knock),
    LinkBroke(usize),
    /// Its own `Action::Broadcast`, or another's.
    Wake,
}

pub enum Action<M> {
    Send(usize, M),
    Knock(usize),
    Condemn(Vec<usize>),
    /// Something changed that every broker can see.
    Broadcast,
}

#[derive(Clone, Copy)]
pub struct Layout {
    pub brokers: usize,
    pub racks: usize,
    pub one_machine: bool,
}

impl Layout {
    pub const fn of(brokers: usize, racks: usize) -> Self {
        Self { brokers, racks, one_machine: false }
    }

    pub fn rack(self, rack: usize) -> Vec<usize> {
        (rack..self.brokers).step_by(self.racks).collect()
    }

    pub fn all(self) -> Vec<usize> {
        (0..self.brokers).collect()
    }

    pub fn address(self, broker: usize) -> SocketAddr {
        let machine = if self.one_machine { 0 } else { broker as u32 };
        (Ipv4Addr::from_bits(0x7f00_0001 + machine), broker as u16).into()
    }
}

#[derive(Clone, Copy)]
pub struct Weather {
    /// Each way, as are jitter and loss.
    pub delay: Duration,
    pub jitter: Duration,
    pub loss: f64,
    /// A process that wants to run waits up to this for a core, and one time in a hundred ten times as long.
    pub starvation: Duration,
}

impl Weather {
    pub const CALM: Self =
        Self { delay: ms(1), jitter: Duration::from_micros(200), loss: 0.0, starvation: ms(0) };
    pub const LOSSY: Self = Self { jitter: ms(50), loss: 0.05, ..Self::CALM };
    pub const STARVED: Self = Self { starvation: ms(60), ..Self::CALM };
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Running,
    Killed,
    Off,
}

struct Process<M> {
    state: State,
    paused_until: Moment,
    inbox: Vec<Input<M>>,
    wakes: Option<Moment>,
    is_runnable: bool,
}

enum Event<M> {
    Deliver(usize, Input<M>),
    Syn { from: usize, to: usize },
    Wake(usize),
}

pub struct World<D: Detector> {
    pub detector: D,
    pub layout: Layout,
    pub weather: Weather,
    pub rng: SmallRng,
    pub now: Moment,
    pub verdicts: Vec<(Moment, Vec<usize>)>,
    pub wake_ups: u64,
    /// For each broker, how many connections its kernel has accepted.
    pub accepted: Vec<u32>,
    processes: Vec<Process<D::Message>>,
    cuts: BTreeSet<(usize, usize)>,
    events: BTreeMap<(Moment, u64), Event<D::Message>>,
    scheduled: u64,
}

impl<D: Detector> World<D> {
    /// Its brokers start within `stagger` of each other, and have run for a few seconds.
    pub fn new(detector: D, layout: Layout, stagger: Duration, seed: u64) -> Self {
        let process = |_| Process {
            state: State::Running,
            paused_until: Moment::START,
            inbox: Vec::new(),
            wakes: None,
            is_runnable: false,
        };
        let mut world = Self {
            detector,
            layout,
            weather: Weather::CALM,
            rng: SmallRng::seed_from_u64(seed),
            now: Moment::START,
            verdicts: Vec::new(),
            wake_ups: 0,
            accepted: vec![0; layout.brokers],
            processes: (0..layout.brokers).map(process).collect(),
            cuts: BTreeSet::new(),
            events: BTreeMap::new(),
            scheduled: 0,
        };
        for broker in layout.all() {
            let start = world.up_to(stagger);
            world.pause(&[broker], start);
            world.deliver(broker, Input::Wake);
        }
        let warm_up = ms(3000) + world.up_to(ms(1000));
        world.run(warm_up);
        assert!(world.verdicts.is_empty(), "a verdict before any fault");
        world
    }

    pub fn up_to(&mut self, most: Duration) -> Duration {
        most.mul_f64(self.rng.random())
    }

    pub fn pause(&mut self, brokers: &[usize], time: Duration) {
        brokers.iter().for_each(|&broker| self.processes[broker].paused_until = self.now + time);
    }

    /// The kernel closes a dead process's links, here those to the next two brokers.
    pub fn kill(&mut self, brokers: &[usize]) {
        for &broker in brokers {
            self.processes[broker].state = State::Killed;
            for peer in [broker + 1, broker + 2].map(|peer| peer % self.layout.brokers) {
                self.transmit(broker, peer, Event::Deliver(peer, Input::LinkBroke(broker)));
            }
        }
    }

    pub fn cut_power(&mut self, brokers: &[usize]) {
        brokers.iter().for_each(|&broker| self.processes[broker].state = State::Off);
    }

    pub fn start(&mut self, broker: usize) {
        self.processes[broker].state = State::Running;
        self.processes[broker].inbox.clear();
        self.deliver(broker, Input::Wake);
    }

    pub fn cut_one_way(&mut self, from: &[usize], to: &[usize]) {
        self.cuts.extend(from.iter().flat_map(|&from| to.iter().map(move |&to| (from, to))));
    }

    pub fn cut(&mut self, one: &[usize], other: &[usize]) {
        self.cut_one_way(one, other);
        self.cut_one_way(other, one);
    }

    pub fn isolate(&mut self, brokers: &[usize]) {
        let others: Vec<_> = (0..self.layout.brokers).filter(|it| !brokers.contains(it)).collect();
        self.cut(brokers, &others);
    }

    pub fn heal(&mut self) {
        self.cuts.clear();
    }

    pub fn condemned(&self) -> Vec<usize> {
        let all: BTreeSet<_> = self.verdicts.iter().flat_map(|(_, dead)| dead).copied().collect();
        all.into_iter().collect()
    }

    /// Runs until all of these are condemned, or for the 15 s that a failover may take.
    pub fn time_to_condemn(&mut self, brokers: &[usize]) -> Option<Duration> {
        let (start, mut read) = (self.now, self.verdicts.len());
        let mut left: BTreeSet<_> = brokers.iter().copied().collect();
        while self.now - start < ms(15_000) {
            self.run(ms(10));
            for (at, dead) in &self.verdicts[read..] {
                left.retain(|broker| !dead.contains(broker));
                if left.is_empty() {
                    return Some(*at - start);
                }
            }
            read = self.verdicts.len();
        }
        None
    }

    pub fn run(&mut self, time: Duration) {
        let end = self.now + time;
        while let Some(entry) = self.events.first_entry().filter(|entry| entry.key().0 <= end) {
            self.now = entry.key().0;
            match entry.remove() {
                Event::Deliver(to, input) => self.deliver(to, input),
                Event::Syn { from, to } => self.answer_knock(from, to),
                Event::Wake(broker) if self.processes[broker].wakes == Some(self.now) => self.wake(broker),
                Event::Wake(_) => {}
            }
        }
        self.now = end;
    }

    fn answer_knock(&mut self, from: usize, to: usize) {
        let knock = match self.processes[to].state {
            State::Running => Knock::Accepted,
            State::Killed => Knock::Refused,
            State::Off => return,
        };
        self.accepted[to] += u32::from(knock == Knock::Accepted);
        self.transmit(to, from, Event::Deliver(from, Input::Knocked(to, knock)));
    }

    fn deliver(&mut self, to: usize, input: Input<D::Message>) {
        if self.processes[to].state == State::Running {
            self.processes[to].inbox.push(input);
            if !std::mem::replace(&mut self.processes[to].is_runnable, true) {
                self.wake_at(to, self.now);
            }
        }
    }

    fn wake_at(&mut self, broker: usize, wanted: Moment) {
        let longest = self.weather.starvation * if self.rng.random_bool(0.01) { 10 } else { 1 };
        let at = wanted.max(self.now) + self.up_to(longest);
        if self.processes[broker].wakes.is_none_or(|planned| at < planned) {
            self.processes[broker].wakes = Some(at);
            self.schedule(at, Event::Wake(broker));
        }
    }

    fn wake(&mut self, broker: usize) {
        let process = &mut self.processes[broker];
        process.wakes = None;
        if self.now < process.paused_until {
            let resumes = process.paused_until;
            process.is_runnable = true;
            return self.wake_at(broker, resumes);
        }
        process.is_runnable = false;
        if process.state != State::Running {
            return;
        }
        self.wake_ups += 1;
        let mut actions = Vec::new();
        // The worst that a driver may do after a stall: run its timers before it reads its sockets.
        if self.now == process.paused_until {
            self.detector.poll(self.now, broker, &mut actions);
        }
        process.inbox.drain(..).for_each(|input| self.detector.handle(self.now, broker, input));
        self.detector.poll(self.now, broker, &mut actions);
        if let Some(deadline) = self.detector.deadline(broker) {
            assert!(deadline > self.now, "a poll left broker {broker} with a deadline that has passed");
            self.wake_at(broker, deadline);
        }
        for action in actions {
            match action {
                Action::Send(to, it) => self.transmit(broker, to, Event::Deliver(to, Input::Message(it))),
                Action::Knock(to) => self.transmit(broker, to, Event::Syn { from: broker, to }),
                Action::Condemn(dead) => self.verdicts.push((self.now, dead)),
                Action::Broadcast => {
                    for to in self.layout.all() {
                        self.schedule(self.now + self.weather.delay, Event::Deliver(to, Input::Wake));
                    }
                }
            }
        }
    }

    fn transmit(&mut self, from: usize, to: usize, arrival: Event<D::Message>) {
        if to < self.layout.brokers
            && !self.cuts.contains(&(from, to))
            && !self.rng.random_bool(self.weather.loss)
        {
            let at = self.now + self.weather.delay + self.up_to(self.weather.jitter);
            self.schedule(at, arrival);
        }
    }

    fn schedule(&mut self, at: Moment, event: Event<D::Message>) {
        self.scheduled += 1;
        self.events.insert((at, self.scheduled), event);
    }
}
