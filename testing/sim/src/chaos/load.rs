//! The topics and clients of a seeded run.

use std::cell::{Cell, OnceCell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use shoal_base::BrokerId;
use shoal_records::Codec;

use super::rebalances::Seats;
use crate::check::TIME_TO_REPAIR;
use crate::{Bookmark, Dice, NewTopic, Sim, Task, TopicPartition, ms, secs};

pub struct Load {
    sim: Sim,
    topics: Vec<NewTopic>,
    settings: Vec<(&'static str, String)>,
    /// Their topic has 50 partitions, which makes a run several times slower.
    has_groups: bool,
    crowd: Rc<Crowd>,
    opening: Option<Task>,
}

#[derive(Default)]
pub struct Crowd {
    stopping: Cell<bool>,
    producers: RefCell<Vec<Task>>,
    readers: RefCell<Vec<Task>>,
    /// It ends by itself, once the producers have and it has read all that they wrote.
    subscriber: RefCell<Option<Task>>,
    seats: OnceCell<Rc<Seats>>,
}

impl Load {
    pub fn draw(sim: &Sim) -> Self {
        let (dice, brokers) = (&mut sim.dice(), sim.brokers().len() as i16);
        let topics = (0..dice.pick(&[1, 1, 2])).map(|number| {
            let copies = dice.pick(&[1, 2, 2, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3, 4, 5]).min(brokers);
            let topic = draw_topic(dice, format!("t{number}"), copies);
            // So that faults in a large cluster still strike brokers that hold something.
            NewTopic { partitions: topic.partitions * i32::from(brokers / 10).max(1), ..topic }
        });
        let topics = topics.collect();
        let settings = [
            (0.4, "rebuild.after.ms", dice.scale(500, 8000).to_string()),
            (0.2, "rebuild.bytes.per.second", dice.scale(50_000, 1_000_000).to_string()),
            (0.1, "writes.need.controller", true.to_string()),
            (0.1, "rack.shortcut.enable", false.to_string()),
            (0.1, "rack.silence.ms", dice.scale(50, 2000).to_string()),
            (0.7, "machine.shortcut.enable", true.to_string()),
            (0.1, "machine.silence.ms", dice.scale(100, 2000).to_string()),
            (0.7, "gather.max.us", dice.scale(1000, 20_000).to_string()),
            (0.3, "gather.congested.max.us", dice.scale(1000, 20_000).to_string()),
            (0.8, "load.shedding.enable", true.to_string()),
            (0.1, "auto.leader.rebalance.enable", false.to_string()),
            (0.1, "auto.replica.rebalance.enable", false.to_string()),
            (0.3, "placement.peers", dice.between(2, 4).to_string()),
        ];
        let settings = settings.into_iter().filter(|(chance, ..)| dice.chance(*chance));
        let settings = settings.map(|(_, name, value)| (name, value)).collect();
        let has_groups = dice.chance(0.15);
        Self { sim: sim.clone(), topics, settings, has_groups, crowd: Rc::default(), opening: None }
    }

    pub fn min_copies(&self) -> i16 {
        self.topics.iter().map(|topic| topic.copies).min().unwrap_or(1)
    }

    pub fn begin(&mut self) {
        let (topics, settings, crowd) = (self.topics.clone(), self.settings.clone(), Rc::clone(&self.crowd));
        let has_groups = self.has_groups;
        tracing::info!("{topics:?} {settings:?}");
        self.opening = Some(self.sim.spawn(async move |sim| {
            let pace = sim.roll(|dice| dice.span(ms(20), ms(600)));
            let mut partitions = Vec::new();
            for topic in &topics {
                for partition in sim.create_topic(topic).await {
                    partitions.push(partition.clone());
                    crowd.gather_at(&sim, &partition, pace);
                    if has_groups {
                        crowd.keep_bookmark(&sim, partition, pace);
                    }
                }
                crowd.tier(&sim, &topic.name);
            }
            if has_groups {
                crowd.seats.get_or_init(|| Seats::fill(&sim, partitions.clone()));
            }
            if sim.roll(|dice| dice.chance(0.5)) {
                let same = Rc::clone(&crowd);
                let subscriber = sim.spawn(async move |sim| same.subscribe(&sim, &partitions).await);
                crowd.subscriber.replace(Some(subscriber));
            }
            if !settings.is_empty() {
                sim.configure_cluster(&settings).await;
            }
            if sim.roll(|dice| dice.chance(0.1)) {
                crowd.producers.borrow_mut().push(sim.spawn(async |sim| impose_a_quota(&sim).await));
            }
        }));
    }

    pub async fn has_begun(&self) {
        while self.opening.as_ref().is_some_and(|opening| self.sim.is_running(opening)) {
            self.sim.sleep(ms(10)).await;
        }
    }

    /// Producers make no new records, and see through those that they have.
    pub async fn finish(&self) {
        self.crowd.stopping.set(true);
        self.has_begun().await;
        while self.crowd.is_producing(&self.sim) {
            self.sim.sleep(ms(10)).await;
        }
    }

    /// For when the producers have finished.
    pub async fn disperse(self) {
        let Self { sim, crowd, .. } = self;
        if let Some(seats) = crowd.seats.get() {
            seats.come_to_rest(&sim).await;
        }
        if let Some(subscriber) = crowd.subscriber.take() {
            sim.expect(TIME_TO_REPAIR, "a fetch session brings the last records", || {
                !sim.is_running(&subscriber)
            })
            .await;
        }
        crowd.disperse(&sim);
    }
}

/// For a few seconds, and low enough to matter.
async fn impose_a_quota(sim: &Sim) {
    let key = sim.roll(|dice| dice.pick(&["producer_byte_rate", "consumer_byte_rate"]));
    sim.set_quota(key, Some(sim.roll(|dice| dice.scale(300, 10_000)))).await;
    sim.sleep(sim.roll(|dice| dice.span(secs(1), secs(5)))).await;
    sim.set_quota(key, None).await;
}

pub fn draw_topic(dice: &mut Dice, name: String, copies: i16) -> NewTopic {
    let mut config = Vec::new();
    if dice.chance(0.7) {
        config.push(("segment.bytes", dice.scale(1024, 32_768).to_string()));
    }
    if dice.chance(0.2) {
        config.push(("message.timestamp.type", "LogAppendTime".to_owned()));
    }
    let policy = dice.pick(&["delete", "delete", "delete", "delete", "delete", "compact", "compact,delete"]);
    config.push(("cleanup.policy", policy.to_owned()));
    let purges = policy.contains("compact") && dice.chance(0.7);
    if purges {
        config.push(("delete.retention.ms", dice.scale(50, 4000).to_string()));
    }
    if purges || dice.chance(0.3) {
        config.push(("segment.ms", dice.scale(100, 4000).to_string()));
    }
    if dice.chance(0.12) {
        config.push(("retention.bytes", dice.scale(500, 32_000).to_string()));
    }
    if dice.chance(0.3) {
        let minimum = dice.pick(&[1, 2, 3, 3, 3, 3, 4, 5]).min(copies);
        config.push(("min.insync.replicas", minimum.to_string()));
    }
    if dice.chance(0.15) {
        config.push(("compression.type", dice.pick(super::settings::CODECS).to_owned()));
    }
    // No run lasts an hour, so most topics must keep every record, however the wall clocks jump.
    let longer_than_any_run = dice.pick(&[-1, 3_600_000, 3_600_000, 604_800_000]);
    let max_age_ms = if dice.chance(0.12) { dice.scale(200, 8000) as i64 } else { longer_than_any_run };
    config.push(("retention.ms", max_age_ms.to_string()));
    NewTopic { name, partitions: dice.scale(1, 4) as i32, copies, config }
}

impl Crowd {
    /// `pace` is about the longest time between a producer's batches.
    pub fn gather_at(self: &Rc<Self>, sim: &Sim, partition: &TopicPartition, pace: Duration) {
        for _ in 0..sim.roll(|dice| dice.pick(&[0, 1, 1, 1, 1, 1, 2, 2])) {
            let (crowd, partition) = (Rc::clone(self), partition.clone());
            self.producers
                .borrow_mut()
                .push(sim.spawn(async move |sim| crowd.produce(&sim, &partition, pace).await));
        }
        if sim.roll(|dice| dice.chance(0.7)) {
            let partition = partition.clone();
            self.readers.borrow_mut().push(sim.spawn(async move |sim| consume(&sim, &partition).await));
        }
    }

    /// If the brokers have an object store.
    pub fn tier(&self, sim: &Sim, topic: &str) {
        if sim.world().setup.has_object_store {
            let topic = topic.to_owned();
            self.readers
                .borrow_mut()
                .push(sim.spawn(async move |sim| super::tiers::enable(&sim, &topic).await));
        }
    }

    fn keep_bookmark(&self, sim: &Sim, partition: TopicPartition, pace: Duration) {
        let group = format!("g{}", sim.roll(|dice| dice.between(0, 3))).into();
        let bookmark = Bookmark { group, partition };
        let same = bookmark.clone();
        self.readers.borrow_mut().extend([
            sim.spawn(async move |sim| commit(&sim, &bookmark, pace).await),
            sim.spawn(async move |sim| watch_commits(&sim, &same, pace).await),
        ]);
    }

    pub fn disperse(&self, sim: &Sim) {
        self.producers.take().into_iter().chain(self.readers.take()).for_each(|task| sim.cancel(task));
    }

    fn is_producing(&self, sim: &Sim) -> bool {
        self.producers.borrow().iter().any(|producer| sim.is_running(producer))
    }

    async fn subscribe(&self, sim: &Sim, partitions: &[TopicPartition]) {
        let mut subscriber = sim.subscriber(partitions);
        subscriber.max_bytes = sim.roll(|dice| dice.scale(500, 1 << 20)) as i32;
        let uses_gateways = sim.roll(|dice| dice.chance(0.3));
        while uses_gateways && !self.stopping.get() {
            subscriber.poll_at_a_gateway(sim.roll(|dice| dice.scale(1, 100))).await;
            sim.sleep(ms(100)).await;
        }
        while !self.stopping.get() || self.is_producing(sim) || !subscriber.has_caught_up() {
            subscriber.poll().await;
        }
    }

    async fn produce(&self, sim: &Sim, partition: &TopicPartition, pace: Duration) {
        let dice = &mut sim.dice();
        while !self.stopping.get() {
            let mut producer = sim.producer(partition).await;
            producer.request_timeout = dice.pick(&[ms(300), secs(1), secs(1), secs(3), secs(8)]);
            producer.moves_on = dice.chance(0.5);
            producer.acks = dice.pick(&[-1, 1]);
            producer.codec = if dice.chance(0.1) { dice.pick(&Codec::ALL) } else { Codec::None };
            producer.record_bytes = dice.scale(16, 2000);
            if sim.world().checks.ledger.was_ever_compacted(partition) {
                producer.tombstone_share = dice.pick(&[0.0, 0.2, 0.5]);
            }
            producer.epoch = dice.pick(&[0, 0, 1, i16::MAX]);
            producer.backdates = dice.chance(0.1);
            producer.adds_headers = dice.chance(0.1);
            producer.set_staleness(dice.pick(&[0.0, 0.1, 0.5]));
            if dice.chance(0.15) {
                producer.use_gateways();
            }
            while !self.stopping.get() && !producer.was_evicted && !dice.chance(0.01) {
                for _ in 0..dice.pick(&[1, 1, 1, 1, 1, 1, 2, 5]) {
                    producer.enqueue(dice.pick(&[1, 1, 1, 2, 6])).await;
                }
                producer.work_for(dice.up_to(2 * pace)).await;
            }
            producer.flush().await;
        }
    }
}

/// Tails the partition, but now and then reads the past again, looks up a time, or asks any broker at all for an end.
/// Half of these consumers name a rack, and now and then try any broker at all for records.
async fn consume(sim: &Sim, partition: &TopicPartition) {
    let (dice, mut consumer) = (&mut sim.dice(), sim.consumer(partition));
    consumer.max_bytes = dice.scale(2000, 1 << 20) as i32;
    consumer.set_staleness(dice.pick(&[0.0, 0.1, 0.5]));
    let names_rack = dice.chance(0.5);
    loop {
        match dice.between(0, 39) {
            0 => consumer.position = dice.between(0, consumer.position as u64) as i64,
            1 => consumer.position = sim.world().checks.ledger.end(partition),
            2..4 => _ = consumer.latest_offset().await,
            4..6 => _ = sim.latest_offset(&mut sim.connect(sim.any_broker()), partition).await,
            6 => sim.validate_furthest_read(sim.any_broker(), partition).await,
            7 => {
                let offset = dice.between(0, consumer.position as u64) as i64;
                sim.look_up_time_of(
                    sim.leader_of(partition).unwrap_or_else(|| sim.any_broker()),
                    partition,
                    offset,
                )
                .await;
            }
            8..12 if names_rack => consumer.prefer(sim.any_broker()),
            _ => consumer.poll().await,
        }
    }
}

async fn commit(sim: &Sim, bookmark: &Bookmark, pace: Duration) {
    let dice = &mut sim.dice();
    loop {
        let mut connection = sim.connect(sim.coordinator(bookmark).await);
        while sim.commit(&mut connection, bookmark).await.is_ok() {
            sim.sleep(dice.up_to(2 * pace)).await;
            if dice.chance(0.05) {
                sim.commit_late(connection, bookmark, dice.span(ms(5), secs(15)));
                break;
            }
        }
        sim.sleep(dice.span(ms(5), ms(400))).await;
    }
}

/// Asks the coordinator, and as often one that may have been replaced.
async fn watch_commits(sim: &Sim, bookmark: &Bookmark, pace: Duration) {
    let (dice, mut coordinators) = (&mut sim.dice(), Vec::<BrokerId>::new());
    loop {
        coordinators.push(sim.coordinator(bookmark).await);
        for broker in [coordinators[coordinators.len() - 1], dice.pick(&coordinators)] {
            _ = sim.committed(&mut sim.connect(broker), bookmark).await;
            sim.sleep(dice.up_to(2 * pace)).await;
        }
    }
}
