//! Three brokers, between whose parts every message waits in a queue. A seed picks the queue that moves next.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use shoal_base::{
    BrokerId, Decider, Incarnation, NewBatch, Now, Offset, PartitionId, PeerHealth, TopicId, Version,
};
use shoal_disk::MemoryDisk;
use shoal_metadata::{Delta, Endpoint, Image, Partition, Record, Registration, Request};
use shoal_storage::{Job, Lsn, Store};

use crate::{LinkId, LinkOutput, Mail, Notice, Order, Output, Owner, Replicas, Switchboard, Waiter};

pub const PARTITIONS: u32 = 48;

pub struct World {
    pub now: Now,
    pub image: Image,
    pub brokers: Vec<Broker>,
    pub rng: SmallRng,
    /// By link and receiver, with the sender.
    pub wires: BTreeMap<(LinkId, usize), (usize, VecDeque<Bytes>)>,
    links: u64,
    /// All frames, each with its sender and its receiver.
    pub sent: Vec<(usize, usize, Bytes)>,
    /// The partition of each write, by its waiter's number.
    pub writes: Vec<PartitionId>,
    pub acknowledged: Vec<PartitionId>,
    pub hangups: usize,
}

pub struct Broker {
    pub switchboard: Switchboard,
    pub deciders: Vec<Part>,
    pub asked: Vec<Request>,
    pub findings: Vec<PeerHealth>,
}

pub struct Part {
    pub replicas: Replicas,
    /// Each has its own, so that one can lag behind the others.
    disk: MemoryDisk,
    mail: VecDeque<Mail>,
    orders: VecDeque<Order>,
    jobs: VecDeque<Job>,
    pub is_stalled: bool,
    pub disk_hangs: bool,
    /// Where each log ends on the disk, and where it will once that has synced so far.
    durable: BTreeMap<PartitionId, Offset>,
    unsynced: VecDeque<(Lsn, Vec<(PartitionId, Offset)>)>,
}

#[derive(Clone, Copy)]
enum Event {
    Frame(LinkId, usize),
    Mail(usize, usize),
    Orders(usize, usize),
    Job(usize, usize),
}

pub fn partition(index: u32) -> PartitionId {
    PartitionId { topic: TopicId(0), index }
}

pub fn partitions() -> impl Iterator<Item = PartitionId> {
    (0..PARTITIONS).map(partition)
}

pub fn leader_of(id: PartitionId) -> usize {
    id.index as usize % 3
}

fn registration(id: usize) -> Registration {
    Registration {
        id: BrokerId(id as i32),
        incarnation: Incarnation(id as u64 + 7),
        rack: format!("rack{id}"),
        floating_ip: None,
        client_endpoint: Endpoint { host: format!("host{id}"), port: 9092 },
        peer_address: SocketAddr::from(([127, 0, 0, 1], id as u16)),
        disk: None,
    }
}

impl Broker {
    fn new(id: usize, count: usize) -> Self {
        let me = registration(id).sender();
        let switchboard = Switchboard::new(me, count);
        let part = |decider| {
            let (disk, (mail, orders, jobs, durable, unsynced)) = (MemoryDisk::new(), Default::default());
            let mut replicas = Replicas::new(me, Store::recover(&disk).unwrap(), switchboard.seat(decider));
            replicas.handle_controller(Now::default(), Some(BrokerId(2)));
            Part {
                replicas,
                disk,
                mail,
                orders,
                jobs,
                is_stalled: false,
                disk_hangs: false,
                durable,
                unsynced,
            }
        };
        let deciders = Decider::all(count).map(part).collect();
        Self { switchboard, deciders, asked: Vec::new(), findings: Vec::new() }
    }

    pub fn of(&mut self, id: PartitionId) -> &mut Part {
        let index = Decider::index_of(id, self.deciders.len());
        &mut self.deciders[index]
    }
}

impl World {
    pub fn new(counts: [usize; 3], version: Version, seed: u64) -> Self {
        let (image, wires, sent, writes, acknowledged) = Default::default();
        let brokers = counts.into_iter().enumerate().map(|(id, count)| Broker::new(id, count)).collect();
        let (now, rng) = (Now { unix_ms: 5000, ..Now::default() }, SmallRng::seed_from_u64(seed));
        let mut world =
            Self { now, image, brokers, rng, wires, links: 0, sent, writes, acknowledged, hangups: 0 };
        world.image.version = version;
        let copies = |id| Partition::new([0, 1, 2].map(|nth| BrokerId((leader_of(id) + nth) as i32 % 3)));
        let registered = (0..3).map(|id| Record::BrokerRegistered(Box::new(registration(id))));
        let topic = [
            Record::TopicCreated { id: TopicId(0), uuid: uuid::Uuid::from_u128(77), name: "freight".into() },
            Record::PartitionsAdded(TopicId(0), partitions().map(copies).collect()),
        ];
        world.commit(&[0, 1, 2], registered.chain(topic));
        world.wait(200);
        world
    }

    /// The other brokers do not hear of it.
    pub fn commit(&mut self, at: &[usize], records: impl IntoIterator<Item = Record>) {
        let mut delta = Delta { everything: self.image.index == 0, ..Delta::default() };
        records.into_iter().for_each(|record| self.image.apply(record, &mut delta));
        self.image.index += 1;
        for &at in at {
            let Broker { switchboard, deciders, .. } = &mut self.brokers[at];
            switchboard.handle_image(&self.image, &delta);
            deciders.iter_mut().for_each(|it| it.replicas.handle_image(self.now, self.image.clone(), &delta));
            (0..deciders.len()).for_each(|index| self.poll(at, index));
        }
    }

    pub fn write(&mut self, id: PartitionId, bytes: usize) {
        let (batch, at) = (NewBatch::wrap(&vec![0; bytes], 1, 0, None), leader_of(id));
        let waiter = Waiter { owner: Owner::Produce, index: self.writes.len() as u64 };
        self.writes.push(id);
        self.brokers[at].of(id).replicas.append(self.now, id, batch, waiter).unwrap();
        self.poll(at, Decider::index_of(id, self.brokers[at].deciders.len()));
    }

    /// What is on its way is lost.
    pub fn cut(&mut self, link: LinkId) {
        for ((_, at), _) in Vec::from_iter(self.wires.extract_if(.., |&(of, _), _| of == link)) {
            self.tell(at, |it, _| it.handle_link_down(link));
        }
    }

    pub fn wait(&mut self, milliseconds: u64) {
        for _ in 0..milliseconds / 5 {
            self.settle();
            self.now.at = self.now.at + Duration::from_millis(5);
            for (at, index) in self.parts() {
                let part = &self.brokers[at].deciders[index];
                if !part.is_stalled && part.replicas.deadline().is_some_and(|due| due <= self.now.at) {
                    self.poll(at, index);
                }
            }
        }
        self.settle();
    }

    /// As a light broker does it: each turn has all of its deciders' work.
    pub fn settle(&mut self) {
        let mut is_busy = true;
        while std::mem::take(&mut is_busy) {
            for at in 0..3 {
                let is_here = |event: &Event| matches!(*event, Event::Frame(_, of) | Event::Mail(of, _) | Event::Orders(of, _) | Event::Job(of, _) if of == at);
                while let Some(events) =
                    Some(Vec::from_iter(self.events().filter(is_here))).filter(|it| !it.is_empty())
                {
                    events.into_iter().for_each(|event| self.carry_out(event));
                }
                is_busy |= self.flush(at);
            }
        }
    }

    /// One event, by chance. It then holds each leader to what the disks have.
    pub fn step(&mut self) {
        let events = Vec::from_iter(self.events());
        if !events.is_empty() {
            let event = events[self.rng.random_range(..events.len())];
            self.carry_out(event);
        }
        let at = self.rng.random_range(..3usize);
        self.flush(at);
        for id in partitions() {
            let committed = self.brokers[leader_of(id)].of(id).replicas.log(id).unwrap().committed();
            let is_held = |it: &mut Broker| it.of(id).durable.get(&id).unwrap_or(&0) >= &committed;
            assert!(self.brokers.iter_mut().all(is_held), "{id:?} is committed beyond a disk");
        }
    }

    pub fn check_health(&mut self, at: usize) -> crate::Checkup {
        let mut all = Vec::from_iter(self.brokers[at].deciders.iter_mut().map(|it| &mut it.replicas));
        let checkup = Replicas::check(self.now, &mut all);
        (0..all.len()).for_each(|index| self.poll(at, index));
        checkup
    }

    pub fn tell(&mut self, at: usize, tell: impl FnOnce(&mut Switchboard, Now)) {
        let Broker { switchboard, deciders, .. } = &mut self.brokers[at];
        tell(switchboard, self.now);
        std::iter::from_fn(|| switchboard.next_mail())
            .for_each(|(to, mail)| deciders[to].mail.push_back(mail));
    }

    pub fn poll(&mut self, at: usize, index: usize) {
        let (Broker { deciders, asked, findings, .. }, mut outputs) = (&mut self.brokers[at], Vec::new());
        let part = &mut deciders[index];
        part.replicas.poll(self.now, &mut outputs);
        while let Some(notice) = part.replicas.next_notice() {
            if let Notice::Written(waiter, Ok(_)) = notice {
                self.acknowledged.push(self.writes[waiter.index as usize]);
            }
        }
        for output in outputs {
            match output {
                Output::Switchboard(order) => part.orders.push_back(order),
                Output::Disk(job) => part.jobs.push_back(job),
                Output::Ask(request) => asked.push(request),
                Output::Health(finding) => findings.push(finding),
                Output::ObjectStore(_) | Output::Reverted | Output::Inquiry(..) => unreachable!(),
            }
        }
        let store = part.replicas.store();
        part.unsynced
            .push_back((store.written(), part.replicas.logs().map(|(id, log)| (id, log.end())).collect()));
        while let Some((_, ends)) = part.unsynced.pop_front_if(|(lsn, _)| *lsn <= store.synced()) {
            part.durable.extend(ends);
        }
    }

    fn parts(&self) -> Vec<(usize, usize)> {
        (0..3).flat_map(|at| (0..self.brokers[at].deciders.len()).map(move |index| (at, index))).collect()
    }

    fn events(&self) -> impl Iterator<Item = Event> {
        let frames = self
            .wires
            .iter()
            .filter(|(_, wire)| !wire.1.is_empty())
            .map(|(&(link, to), _)| Event::Frame(link, to));
        frames.chain(self.parts().into_iter().flat_map(|(at, index)| {
            let part = &self.brokers[at].deciders[index];
            let events = [
                (!part.mail.is_empty()).then_some(Event::Mail(at, index)),
                (!part.orders.is_empty()).then_some(Event::Orders(at, index)),
                (!part.jobs.is_empty() && !part.disk_hangs).then_some(Event::Job(at, index)),
            ];
            events.into_iter().flatten().filter(|_| !part.is_stalled)
        }))
    }

    fn carry_out(&mut self, event: Event) {
        match event {
            Event::Frame(link, to) => {
                let frame = self.wires.get_mut(&(link, to)).unwrap().1.pop_front().unwrap();
                self.tell(to, |it, now| it.handle_frame(now, link, frame));
            }
            Event::Mail(at, index) => {
                let part = &mut self.brokers[at].deciders[index];
                part.replicas.handle_mail(self.now, part.mail.pop_front().unwrap());
                self.poll(at, index);
            }
            Event::Orders(at, index) => {
                for order in std::mem::take(&mut self.brokers[at].deciders[index].orders) {
                    self.tell(at, |it, now| it.handle_order(now, index, order));
                }
            }
            Event::Job(at, index) => {
                let part = &mut self.brokers[at].deciders[index];
                part.replicas.handle_disk(self.now, part.jobs.pop_front().unwrap().run(&part.disk));
                self.poll(at, index);
            }
        }
    }

    /// Returns whether the switchboard had anything to say.
    fn flush(&mut self, at: usize) -> bool {
        let mut outputs = Vec::new();
        self.brokers[at].switchboard.poll(self.now, &mut outputs);
        let is_busy = !outputs.is_empty();
        for output in outputs {
            match output {
                LinkOutput::Dial(address) => {
                    let (link, peer) = (LinkId(self.links), address.port().into());
                    self.links += 1;
                    self.wires.extend(
                        [(at, peer), (peer, at)].map(|(to, from)| ((link, to), (from, VecDeque::new()))),
                    );
                    self.tell(at, |it, _| it.handle_link_up(link, Some(address)));
                    self.tell(peer, |it, _| it.handle_link_up(link, None));
                }
                LinkOutput::Send(link, frame) => {
                    for (&(_, to), (_, frames)) in
                        self.wires.iter_mut().filter(|(key, wire)| (key.0, wire.0) == (link, at))
                    {
                        frames.push_back(frame.to_bytes());
                        self.sent.push((at, to, frame.to_bytes()));
                    }
                }
                LinkOutput::Hangup(link) => {
                    self.hangups += 1;
                    while let Some((&(_, to), _)) = self
                        .wires
                        .iter()
                        .find(|(key, wire)| (key.0, wire.0) == (link, at) && !wire.1.is_empty())
                    {
                        self.carry_out(Event::Frame(link, to));
                    }
                    self.cut(link);
                }
                LinkOutput::DialBulk(address) => self.tell(at, |it, _| it.handle_bulk_dialed(address, None)),
                LinkOutput::Ask(request) => self.brokers[at].asked.push(request),
                LinkOutput::Suspect(_) => {}
            }
        }
        is_busy
    }
}
