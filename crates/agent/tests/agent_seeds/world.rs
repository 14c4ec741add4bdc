//! A cluster, a kernel and some clients around one agent, in steps of a few milliseconds. Each step checks the rules of safety.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use shoal_agent::decide::{Agent, Ask, Config, Judgement, LEASE, Output, Sweep, Swept};
use shoal_base::{BrokerId, ClusterId, Incarnation, Moment};
use shoal_metadata::Endpoint;
use shoal_status::{Presence, Roster, RosterEntry};

const STEP: Duration = ms(5);
const CLIENT_PORT: u16 = 9092;
const HTTP_PORT: u16 = 9094;

pub const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

pub struct Broker {
    pub entry: RosterEntry,
    pub is_running: bool,
    /// Its metadata is this far behind.
    pub lag: Duration,
    pub is_firewalled: bool,
    pub cluster: ClusterId,
}

pub struct Client {
    pub peer: SocketAddr,
    /// The process that it is connected to.
    pub incarnation: Incarnation,
    /// It receives data at every step in which that process runs.
    is_busy: bool,
    heard_at: Moment,
}

pub struct World {
    pub now: Moment,
    pub dice: SmallRng,
    pub brokers: Vec<Broker>,
    pub clients: Vec<Client>,
    pub is_cut_off: bool,
    pub is_frozen: bool,
    /// An answer's way back takes up to this long.
    pub longest_delay: Duration,
    pub closed: usize,
    pub spared: usize,
    agent: Agent,
    has_names: bool,
    /// Every roster so far, by its index, with when it was committed.
    history: Vec<(Moment, Arc<[RosterEntry]>)>,
    /// When each address was last one that no live broker had registered.
    vacant_at: BTreeMap<SocketAddr, Moment>,
    longest_lag: Duration,
    /// Each source's request, and its answer with the time at which that arrives.
    pub requests: BTreeMap<Endpoint, (Ask, Option<(Moment, Roster)>)>,
    lookups: Vec<String>,
    sweep: Option<(Moment, Sweep)>,
    refusal: (BTreeSet<SocketAddr>, Moment),
    is_stirred: bool,
}

impl World {
    /// The agent is given the first `seeds` brokers.
    pub fn new(seed: u64, size: usize, seeds: usize, has_names: bool) -> Self {
        let brokers = Vec::from_iter((0..size).map(|id| {
            let machine = IpAddr::from([10, 0, 0, id as u8 + 1]);
            let entry = RosterEntry {
                id: BrokerId(id as i32),
                incarnation: Incarnation(id as u64),
                rack: format!("rack{}", id % 3),
                machine,
                listeners: vec![(String::new(), endpoint(id, machine, has_names))],
                presence: Presence::Live,
            };
            Broker {
                entry,
                is_running: true,
                lag: ms(0),
                is_firewalled: false,
                cluster: ClusterId::default(),
            }
        }));
        let seeds = brokers[..seeds].iter().map(|it| Endpoint { host: it.host().into(), port: HTTP_PORT });
        let mut world = Self {
            now: Moment::START + ms(1000),
            dice: SmallRng::seed_from_u64(seed),
            agent: Agent::new(Config { seeds: seeds.collect(), ..Config::default() }, seed),
            brokers,
            clients: Vec::new(),
            is_cut_off: false,
            is_frozen: false,
            longest_delay: ms(10),
            closed: 0,
            spared: 0,
            has_names,
            history: Vec::new(),
            vacant_at: BTreeMap::new(),
            longest_lag: ms(0),
            requests: BTreeMap::new(),
            lookups: Vec::new(),
            sweep: None,
            refusal: Default::default(),
            is_stirred: true,
        };
        world.commit();
        world
    }

    pub fn age_ms(&self) -> u64 {
        (self.now - Moment::START).as_millis() as u64
    }

    /// Puts the brokers' entries on record.
    pub fn commit(&mut self) {
        self.history.push((self.now, self.brokers.iter().map(|it| it.entry.clone()).collect()));
    }

    pub fn restart(&mut self, id: usize, machine: IpAddr) {
        let broker = &mut self.brokers[id];
        let incarnation = Incarnation(self.dice.random());
        let listeners = vec![(String::new(), endpoint(id, machine, self.has_names))];
        broker.entry =
            RosterEntry { incarnation, machine, listeners, presence: Presence::Live, ..broker.entry.clone() };
        broker.is_running = true;
        self.commit();
    }

    pub fn is_refused(&self, peer: SocketAddr) -> bool {
        self.now < self.refusal.1 && self.refusal.0.contains(&peer)
    }

    /// One idle and one busy client connect to each broker that takes them, unless it has those.
    pub fn connect_clients(&mut self) {
        for broker in self.brokers.iter().filter(|it| it.is_running && it.entry.presence == Presence::Live) {
            let (peer, incarnation) = (broker.address(), broker.entry.incarnation);
            for is_busy in [false, true] {
                let is_there =
                    self.clients.iter().any(|it| (it.incarnation, it.is_busy) == (incarnation, is_busy));
                if !is_there && !self.is_refused(peer) {
                    self.clients.push(Client { peer, incarnation, is_busy, heard_at: self.now });
                }
            }
        }
    }

    pub fn run(&mut self, time: Duration) {
        let end = self.now + time;
        while self.now < end {
            self.now = self.now + STEP;
            self.step_cluster();
            if !self.is_frozen {
                self.step_agent();
            }
            for &peer in self.refusal.0.iter().filter(|_| self.now < self.refusal.1) {
                self.assert_was_vacant(peer);
            }
        }
    }

    fn assert_was_vacant(&self, peer: SocketAddr) {
        let ago = self.vacant_at.get(&peer).map(|&at| self.now - at);
        assert!(
            ago.is_some_and(|it| it <= LEASE + self.longest_lag + STEP),
            "{peer} was last vacant {ago:?} ago"
        );
    }

    fn step_cluster(&mut self) {
        let live = self.brokers.iter().filter(|it| it.entry.presence == Presence::Live);
        let live: Vec<_> = live.map(Broker::address).collect();
        let vacant_until = if self.history.len() == 1 { Moment::START } else { self.now };
        for address in &live {
            self.vacant_at.entry(*address).or_insert(vacant_until);
        }
        self.vacant_at.iter_mut().filter(|(it, _)| !live.contains(it)).for_each(|(_, at)| *at = self.now);
        self.longest_lag = self.brokers.iter().map(|it| it.lag).fold(self.longest_lag, Duration::max);
        for client in self.clients.iter_mut().filter(|it| it.is_busy) {
            if self.brokers.iter().any(|it| it.is_running && it.entry.incarnation == client.incarnation) {
                client.heard_at = self.now;
            }
        }
        let age_ms = self.age_ms();
        for (ask, answer) in self.requests.values_mut().filter(|(_, it)| it.is_none() && !self.is_cut_off) {
            let answers = |it: &&Broker| it.host() == ask.source.host && it.is_running && !it.is_firewalled;
            let Some(broker) = self.brokers.iter().find(answers) else { continue };
            let index = self.history.iter().rposition(|(at, _)| *at + broker.lag <= self.now).unwrap_or(0);
            let (brokers, mut hasher) = (self.history[index].1.clone(), DefaultHasher::new());
            brokers.hash(&mut hasher);
            let (digest, held) = (hasher.finish(), self.now - ask.at);
            if ask.known != Some(digest) || held >= ask.wait {
                let (index, read_after_ms) = (index as u64, held.as_millis() as i64);
                let brokers = Some(brokers).filter(|_| ask.known != Some(digest));
                let roster =
                    Roster { cluster: broker.cluster, index, age_ms, read_after_ms, digest, brokers };
                *answer = Some((self.now + self.longest_delay.mul_f64(self.dice.random()), roster));
            }
        }
    }

    fn step_agent(&mut self) {
        let now = self.now;
        let has_arrived = |answer: &Option<(Moment, Roster)>| answer.as_ref().is_some_and(|it| it.0 <= now);
        let is_over =
            |_: &_, (ask, answer): &mut (Ask, _)| has_arrived(answer) || now - ask.at >= ask.timeout;
        for (_, (ask, answer)) in self.requests.extract_if(.., is_over) {
            let answer = answer.filter(|it| it.0 <= now).map(|it| it.1);
            self.agent.handle_answer(now, &ask, answer.ok_or("no answer".into()));
            self.is_stirred = true;
        }
        for name in self.lookups.drain(..) {
            let found = self.brokers.iter().filter(|it| it.is_running && it.host() == name);
            self.agent.handle_lookup(now, &name, found.map(|it| it.entry.machine).collect());
            self.is_stirred = true;
        }
        if let Some((_, sweep)) = self.sweep.take_if(|it| it.0 <= now) {
            let swept = self.carry_out(&sweep);
            self.agent.handle_swept(now, swept);
            self.is_stirred = true;
        }
        if !std::mem::take(&mut self.is_stirred) && self.agent.deadline().is_none_or(|it| it > now) {
            return;
        }
        let mut outputs = Vec::new();
        self.agent.poll(now, &mut outputs);
        assert!(self.agent.deadline().is_none_or(|it| it > now), "the agent would spin");
        for output in outputs {
            match output {
                Output::Ask(ask) => assert!(self.requests.insert(ask.source.clone(), (ask, None)).is_none()),
                Output::HangUp(source) => _ = self.requests.remove(&source),
                Output::LookUp(name) => self.lookups.push(name),
                Output::Refuse { peers, until } => self.refusal = (peers, until),
                Output::Sweep(sweep) => {
                    assert!(self.sweep.replace((now + ms(self.dice.random_range(0..100)), sweep)).is_none());
                }
            }
        }
        assert!(self.requests.len() <= 6, "{:?}", self.requests.keys());
    }

    fn carry_out(&mut self, sweep: &Sweep) -> Swept {
        let mut swept = Swept::default();
        for client in std::mem::take(&mut self.clients) {
            let judgement = sweep.judge(self.now, client.peer, Some(client.heard_at));
            swept.spared += usize::from(judgement == Judgement::Spare);
            if judgement != Judgement::Close {
                self.clients.push(client);
                continue;
            }
            swept.closed += 1;
            self.assert_was_vacant(client.peer);
            assert!(self.now - client.heard_at > ms(200), "a connection that was receiving data is closed");
        }
        (self.closed, self.spared) = (self.closed + swept.closed, self.spared + swept.spared);
        swept
    }
}

fn endpoint(id: usize, machine: IpAddr, has_names: bool) -> Endpoint {
    Endpoint { host: if has_names { format!("broker{id}") } else { machine.to_string() }, port: CLIENT_PORT }
}

impl Broker {
    pub fn host(&self) -> &str {
        &self.entry.listeners[0].1.host
    }

    pub fn address(&self) -> SocketAddr {
        SocketAddr::new(self.entry.machine, CLIENT_PORT)
    }
}
