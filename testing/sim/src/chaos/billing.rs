//! Applications that turn numbered inputs into records, exactly once, while a storm rages.
//!
//! Each transaction writes to a few partitions, and commits its group's offset. Applications crash at any step, or are taken for
//! dead and go on as zombies. One topic keeps everything, one is compacted, and one soon deletes. The first and the last
//! may be tiered.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use kafka_protocol::ResponseError::{FencedInstanceId, IllegalGeneration, UnknownMemberId};
use shoal_metadata::Topic;

use super::settings::keeping_all;
use crate::check::TIME_TO_REPAIR;
use crate::promise::broken;
use crate::{
    Cleanup, Dice, Flow, Habit, NewTopic, Position, Sim, Task, TopicPartition, TransactionalProducer,
    Trouble, Work, ms, secs,
};

const LONGEST_TRANSACTION: Duration = secs(20);
const KEYS: u64 = 6;

pub struct Billing {
    sim: Sim,
    applications: Vec<Rc<Application>>,
    outputs: Rc<[TopicPartition]>,
    others: Vec<Task>,
    /// It has begun every run since the storm.
    resumed: Option<Task>,
}

struct Application {
    name: String,
    outputs: Rc<[TopicPartition]>,
    /// Only its offsets are used.
    input: Option<TopicPartition>,
    /// Each run has a transactional id of its own, and only the group fences it.
    is_member: bool,
    flows: &'static [Flow],
    pace: Duration,
    /// How often it crashes at a step, and how often it is taken for dead.
    frailty: f64,
    lateness: f64,
    /// How often its consumer commits between two transactions.
    plain_share: f64,
    is_stopping: Cell<bool>,
    /// Only in a storm. The stories that follow one decide for themselves where copies are.
    moves_coordinators: Cell<bool>,
    runs: Cell<usize>,
    /// Every run that got its first epoch before this is fenced.
    fenced_before: Cell<Duration>,
}

impl Billing {
    /// The names of its topics, groups and transactional ids end in `suffix`.
    pub async fn begin(sim: &Sim, suffix: &str) -> Self {
        let dice = &mut sim.dice();
        sim.world().late_share = dice.pick(&[0.0, 0.05, 0.3]);
        if dice.chance(0.3) {
            sim.configure_cluster(&[("transactional.id.expiration.ms", dice.scale(1000, 4000).to_string())])
                .await;
        }
        let mut outputs = Vec::new();
        for (name, cleanup, chance) in
            [("kept", Cleanup::None, 1.0), ("table", Cleanup::Compact, 0.6), ("brief", Cleanup::Delete, 0.4)]
        {
            if dice.chance(chance) {
                outputs.extend(create_output(sim, dice, &format!("{name}{suffix}"), cleanup).await);
            }
        }
        let (outputs, has_offsets) = (Rc::<[_]>::from(outputs), dice.chance(0.6));
        let applications = Vec::from_iter((0..dice.between(1, 3)).map(|number| {
            Rc::new(Application {
                name: format!("billing{number}{suffix}"),
                outputs: outputs.clone(),
                input: has_offsets.then(|| outputs[0].clone()),
                is_member: has_offsets && dice.chance(0.4),
                flows: dice.pick(&[
                    &[Flow::Explicit][..],
                    &[Flow::Implicit],
                    &[Flow::Explicit, Flow::Implicit],
                ]),
                pace: dice.span(ms(20), ms(400)),
                frailty: dice.pick(&[0.0, 0.005, 0.03]),
                lateness: dice.pick(&[0.0, 0.02, 0.2]),
                plain_share: dice.pick(&[0.0, 0.3]),
                is_stopping: Cell::new(false),
                moves_coordinators: Cell::new(true),
                runs: Cell::new(0),
                fenced_before: Cell::default(),
            })
        }));
        applications.iter().for_each(|it| it.start(sim));
        if suffix.is_empty() {
            sim.spawn(async |sim| sim.abort_what_is_in_doubt().await);
        }
        let mut others = start_readers(sim, &outputs);
        let mut topics =
            Vec::from_iter(outputs.iter().map(|it| it.topic.clone()).filter(|it| !it.starts_with("table")));
        topics.dedup();
        for topic in topics.into_iter().filter(|_| sim.world().setup.has_object_store && dice.chance(0.4)) {
            others.push(sim.spawn(async move |sim| super::tiers::enable(&sim, &topic).await));
        }
        let first = applications[0].clone();
        others.extend(dice.chance(0.6).then(|| sim.spawn(async move |sim| reassign(&sim, &first).await)));
        others.extend(dice.chance(0.4).then(|| sim.spawn(pause_commits)));
        sim.sleep(dice.up_to(secs(2))).await;
        Self { sim: sim.clone(), applications, outputs, others, resumed: None }
    }

    pub fn outputs(&self) -> &[TopicPartition] {
        &self.outputs
    }

    pub fn any_output(&self) -> TopicPartition {
        self.sim.roll(|dice| dice.pick(&self.outputs))
    }

    /// Lost decisions may have let objects expire, which are then missing. Retention is paused, so the operator gives up just those.
    pub fn give_up_expired_objects(&self) -> Task {
        let expiring =
            Vec::from_iter(self.outputs.iter().filter(|it| it.topic.starts_with("brief")).cloned());
        self.sim.spawn(async move |sim| {
            while sim.world().checks.excuses.has_lost_decisions {
                for partition in &expiring {
                    let (image, id) = (sim.image(), sim.world().id_of(partition));
                    let bad = id.into_iter().flat_map(|id| image.tiers.bad_objects_of(id));
                    let missing = bad.filter(|it| it.is_missing).map(|it| it.offsets.end).max();
                    let expired = id.and_then(|id| sim.world().checks.order.lost_start_of_tier(id));
                    if let Some(end) = missing.min(expired) {
                        sim.world().tally.add("operator: gives up objects whose expiry was forgotten", 1);
                        _ = sim.delete_records(sim.any_broker(), partition, end).await;
                    }
                }
                sim.sleep(secs(1)).await;
            }
        })
    }

    /// After [`Self::finish`].
    pub fn resume(&mut self) {
        let applications = self.applications.clone();
        applications.iter().for_each(|it| it.is_stopping.set(false));
        applications.iter().for_each(|it| it.moves_coordinators.set(false));
        self.resumed =
            Some(self.sim.spawn(async move |sim| applications.iter().for_each(|it| it.start(&sim))));
        self.others = start_readers(&self.sim, &self.outputs);
    }

    /// After a disaster the producers may be refused for good. No reader may be stuck even then, and every promise holds
    /// again for new ids and topics.
    pub async fn finish_for_good(mut self) {
        let sim = &self.sim.clone();
        if !sim.world().checks.transactions.is_waived {
            return self.finish().await;
        }
        self.resumed.take().into_iter().for_each(|task| sim.cancel(task));
        self.applications.iter().for_each(|it| it.runs.set(0));
        self.finish().await;
        sim.world().checks.transactions = Default::default();
        let mut anew = sim.within(TIME_TO_REPAIR, "new topics are made", Self::begin(sim, "-anew")).await;
        sim.sleep(secs(1)).await;
        anew.finish().await;
    }

    /// For a healed cluster. The applications end at their next step, as if they had crashed.
    pub async fn finish(&mut self) {
        let Self { sim, applications, outputs, others, .. } = self;
        applications.iter().for_each(|it| it.is_stopping.set(true));
        others.drain(..).for_each(|task| sim.cancel(task));
        // A new coordinator then hears of some transactions only from the leaders of their partitions.
        for application in applications.iter().filter(|_| sim.roll(|dice| dice.chance(0.8))) {
            move_a_coordinator(sim, &application.name).await;
        }
        let have_ended = || applications.iter().all(|it| it.runs.get() == 0);
        sim.expect(TIME_TO_REPAIR, "every request of a transaction is answered", have_ended).await;
        sim.settle().await;
        let mut ends = Vec::new();
        for partition in outputs.iter() {
            let Some(end) =
                sim.timeout(LONGEST_TRANSACTION + TIME_TO_REPAIR, read_to_the_end(sim, partition)).await
            else {
                broken!(
                    StuckReaders,
                    "{partition} is not read to its end, long after all transactions have timed out"
                )
            };
            ends.push(end);
        }
        for Application { name, input, .. } in applications.iter().map(Rc::as_ref) {
            let mut producer = sim.transactional_producer(name, name, Flow::Implicit);
            if let Some(input) = input
                && sim.timeout(LONGEST_TRANSACTION + TIME_TO_REPAIR, producer.position(input)).await.is_none()
            {
                broken!(
                    StuckReaders,
                    "the offset of {name} is not stable, long after all transactions have timed out"
                );
            }
            sim.within(TIME_TO_REPAIR, "a new producer gets an epoch", producer.init())
                .await
                .expect("nothing fences it");
        }
        sim.settle().await;
        outputs.iter().zip(ends).for_each(|(partition, end)| sim.audit_transactions(partition, end));
    }
}

async fn create_output(sim: &Sim, dice: &mut Dice, name: &str, cleanup: Cleanup) -> Vec<TopicPartition> {
    let mut config: Vec<(_, String)> = keeping_all(&[("min.compaction.lag.ms", "0")]);
    config.push(("segment.bytes", dice.scale(1024, 16_384).to_string()));
    let mut set = |name, value: String| {
        config.retain(|(other, _)| *other != name);
        config.push((name, value));
    };
    match cleanup {
        Cleanup::Compact => {
            set("cleanup.policy", "compact".into());
            set("segment.ms", dice.scale(100, 2000).to_string());
            set("delete.retention.ms", dice.scale(50, 4000).to_string());
        }
        Cleanup::Delete => set("retention.bytes", dice.scale(200, 4000).to_string()),
        Cleanup::None => {}
    }
    let copies = sim.brokers().len().min(3) as i16;
    let topic = NewTopic { name: name.into(), partitions: dice.between(1, 2) as i32, copies, config };
    let partitions = sim.create_topic(&topic).await;
    partitions.iter().for_each(|partition| sim.dedicate_to_transactions(partition, cleanup));
    partitions
}

fn start_readers(sim: &Sim, outputs: &[TopicPartition]) -> Vec<Task> {
    outputs
        .iter()
        .cloned()
        .map(|partition| sim.spawn(async move |sim| read(&sim, &partition).await))
        .collect()
}

async fn read(sim: &Sim, partition: &TopicPartition) {
    let (dice, mut reader) = (&mut sim.dice(), sim.committed_reader(partition));
    reader.max_bytes = dice.scale(200, 1 << 20) as i32;
    loop {
        match dice.between(0, 29) {
            0 => reader.position = dice.between(0, reader.position as u64) as i64,
            1 => _ = reader.last_stable().await,
            2 | 3 => reader.prefer(sim.any_broker()),
            _ => reader.poll().await,
        }
    }
}

async fn read_to_the_end(sim: &Sim, partition: &TopicPartition) -> i64 {
    let mut reader = sim.committed_reader(partition);
    loop {
        let end = reader.high_watermark().await;
        if reader.position >= end {
            return end;
        }
        reader.poll().await;
    }
}

/// Backups come and go, and some die before they have let the commits go on.
async fn pause_commits(sim: Sim) {
    let dice = &mut sim.dice();
    loop {
        sim.sleep(dice.span(ms(500), secs(5))).await;
        let broker = sim.any_broker();
        sim.pause_commits(broker, dice.scale(50, 6000) as u32).await;
        if dice.chance(0.8) {
            sim.sleep(dice.up_to(ms(500))).await;
            sim.pause_commits(broker, 0).await;
        }
    }
}

/// New replicas must learn of the transactions from what retention and compaction have left.
async fn reassign(sim: &Sim, Application { name, outputs, .. }: &Application) {
    let dice = &mut sim.dice();
    loop {
        sim.sleep(dice.span(ms(200), secs(4))).await;
        if dice.chance(0.5) {
            move_a_coordinator(sim, name).await;
            continue;
        }
        let copies = dice.pick(&[2, 3, 3]);
        _ = sim.reassign(&dice.pick(outputs), Some(&dice.several(copies, sim.brokers()))).await;
    }
}

async fn move_a_coordinator(sim: &Sim, name: &str) {
    let (image, brokers) = (sim.image(), sim.brokers());
    let (topic, home) = match sim.roll(|dice| dice.chance(0.7)) {
        true => (Topic::OF_TRANSACTIONS, shoal_transactions::home_of(&image, name)),
        false => (Topic::OF_GROUPS, shoal_groups::home_of(&image, name)),
    };
    let Some(home) = home else { return };
    let partition = TopicPartition { topic: topic.into(), index: home.index as i32 };
    _ = sim.reassign(&partition, Some(&sim.roll(|dice| dice.several(3, brokers)))).await;
    _ = sim.elect_preferred_leaders().await;
}

impl Application {
    fn start(self: &Rc<Self>, sim: &Sim) {
        let application = Rc::clone(self);
        self.runs.update(|runs| runs + 1);
        sim.spawn(async move |sim| {
            let mut dice = sim.dice();
            let flow = dice.pick(application.flows);
            let name = &application.name;
            let id =
                if application.is_member { format!("{name}-{}", dice.seed() as u32) } else { name.clone() };
            let mut producer = sim.transactional_producer(&id, name, flow);
            producer.transaction_timeout = dice.span(ms(300), LONGEST_TRANSACTION);
            producer.writer.record_bytes = dice.scale(8, 1000) as usize;
            if flow == Flow::Explicit {
                // KafkaJS's offsets name no member.
                let of_outsider = if application.is_member { Habit::None } else { Habit::SequenceReset };
                producer.writer.habit =
                    dice.pick(&[Habit::None, Habit::InfersSuccess, Habit::NumbersOn, of_outsider]);
            }
            producer.set_network(dice.pick(&[ms(300), secs(1), secs(3)]), application.lateness);
            let mut run = Run {
                sim,
                dice,
                application,
                flow,
                producer,
                since: Duration::ZERO,
                is_replaced: false,
                undone: Vec::new(),
            };
            let Err(end) = run.work().await;
            if !run.is_replaced && end != End::ForGood {
                run.sim.sleep(run.dice.span(ms(10), secs(8))).await;
                run.application.start(&run.sim);
            }
            run.application.runs.update(|runs| runs - 1);
        });
    }
}

/// One process of an application.
struct Run {
    sim: Sim,
    dice: Dice,
    application: Rc<Application>,
    flow: Flow,
    producer: TransactionalProducer,
    /// When it got its first epoch.
    since: Duration,
    is_replaced: bool,
    /// The work of its last transaction, unless that has committed.
    undone: Vec<Work>,
}

#[derive(PartialEq)]
enum End {
    Crashed,
    Fenced,
    ForGood,
}

impl Run {
    async fn work(&mut self) -> Result<std::convert::Infallible, End> {
        self.step().await?;
        let asked = self.sim.now();
        self.producer.init().await.expect("nothing fences a new producer");
        self.since = self.sim.now();
        if self.application.is_member {
            self.producer.join().await.map_err(|_| End::Fenced)?;
        } else {
            self.application.fenced_before.update(|before| before.max(asked));
        }
        let mut position = self.position().await?;
        loop {
            self.step().await?;
            position = self.transact(position).await?;
            if self.dice.chance(self.application.plain_share) {
                position = self.position().await?;
            }
            if let Some(input) =
                self.application.input.as_ref().filter(|_| self.dice.chance(self.application.plain_share))
            {
                self.producer.commit_plainly(input, position).await;
            }
            if self.dice.chance(0.7) {
                self.sim.sleep(self.dice.up_to(self.application.pace)).await;
            }
        }
    }

    async fn position(&mut self) -> Result<Position, End> {
        match &self.application.input {
            Some(input) => self.producer.position(input).await.map_err(|()| End::ForGood),
            None => Ok(None),
        }
    }

    /// Returns where the next transaction begins.
    async fn transact(&mut self, position: Position) -> Result<Position, End> {
        let (id, mut next) = (self.producer.begin(), position);
        let written = self.write().await?;
        let (mut is_whole, winds_back) =
            (written.is_ok(), self.producer.writer.habit == Habit::SequenceReset);
        let keeps_epoch = written.is_err_and(|trouble| winds_back || matches!(trouble, Trouble::Lost(_)));
        if is_whole && self.dice.chance(0.1) {
            if self.dice.chance(0.2) && self.application.moves_coordinators.get() {
                move_a_coordinator(&self.sim, &self.application.name).await;
                self.sim.sleep(self.dice.up_to(secs(1))).await;
            }
            self.producer.check_description().await;
        }
        if let Some(input) = self.application.input.as_ref().filter(|_| is_whole) {
            if winds_back && self.dice.chance(0.1) {
                self.undone.clear();
                self.producer.give_offset_up(input, position).await.map_err(|_| End::Fenced)?;
                return self.position().await;
            }
            let sent = self.producer.send_offset(input, position, self.dice.between(1, 5) as i64).await;
            if matches!(sent, Err(FencedInstanceId | UnknownMemberId | IllegalGeneration)) {
                self.sim.world().tally.add("transactions: offsets that a group refuses from a zombie", 1);
                _ = self.producer.abort().await;
                return Err(End::Fenced);
            }
            (next, is_whole) = (sent.unwrap_or(position), sent.is_ok());
            self.step().await?;
        }
        if is_whole && self.dice.chance(0.75) {
            if self.since < self.application.fenced_before.get() {
                self.sim.world().tally.add("transactions: commits that a zombie has tried", 1);
                self.sim
                    .world()
                    .checks
                    .transactions
                    .aborted(id, || "its producer was fenced before it sent a commit".into());
            }
            self.undone.clear();
            return self.producer.commit().await.map(|()| next).map_err(|_| End::Fenced);
        }
        // In the older flow, most take a new epoch after a refusal. One that has only lost patience uses its sequences again.
        let is_aborted = (is_whole || self.dice.chance(0.7)) && self.producer.abort().await.is_ok();
        if !is_aborted || !is_whole && !keeps_epoch && self.flow == Flow::Explicit {
            let id = self.producer.me().id;
            self.producer.init().await.map_err(|_| End::Fenced)?;
            // Its transactional id may have expired. It then begins anew, as any other run would.
            if self.producer.me().id != id {
                self.since = self.sim.now();
                return self.position().await;
            }
        }
        Ok(position)
    }

    /// After an abort it mostly does the same work again.
    async fn write(&mut self) -> Result<Result<(), Trouble>, End> {
        if self.undone.is_empty() || self.dice.chance(0.3) {
            self.undone = (0..self.dice.between(1, 3)).map(|_| self.draw_work()).collect();
        } else {
            self.sim.world().tally.add("transactions: work that is done again", 1);
        }
        for at in 0..self.undone.len() {
            let (dice, writer) = (&mut self.dice, &mut self.producer.writer);
            let impatience =
                if writer.habit == Habit::InfersSuccess { 0.15 } else { self.application.lateness / 2.0 };
            writer.delivery_timeout =
                if dice.chance(impatience) { dice.span(ms(1), ms(50)) } else { secs(6) };
            let lingers = writer.habit == Habit::InfersSuccess && dice.chance(0.5);
            writer.linger = if lingers { dice.span(ms(1), secs(3)) } else { Duration::ZERO };
            self.undone[at].is_spoilt = writer.habit == Habit::SequenceReset && dice.chance(0.1);
            let written = self.producer.write(&mut self.undone[at]).await;
            self.step().await?;
            if written.is_err() {
                return Ok(written);
            }
        }
        Ok(Ok(()))
    }

    fn draw_work(&mut self) -> Work {
        let (dice, outputs) = (&mut self.dice, &self.application.outputs);
        let mut partitions = Vec::from_iter((0..dice.pick(&[1, 1, 3])).map(|_| dice.pick(outputs)));
        partitions.sort();
        partitions.dedup();
        let tombstones = if partitions.iter().all(|it| it.topic.starts_with("table")) { 0.2 } else { 0.0 };
        let keys =
            (0..dice.pick(&[1, 1, 2, 4])).map(|_| (dice.between(1, KEYS) as u8, dice.chance(tombstones)));
        Work::new(&partitions, &Vec::from_iter(keys))
    }

    async fn step(&mut self) -> Result<(), End> {
        if self.application.is_stopping.get() {
            return Err(End::ForGood);
        }
        if self.dice.chance(self.application.frailty) {
            self.sim.world().tally.add("transactions: applications that crash", 1);
            if self.dice.chance(0.5) && self.application.moves_coordinators.get() {
                let name = self.application.name.clone();
                self.sim.spawn(async move |sim| move_a_coordinator(&sim, &name).await);
            }
            return Err(End::Crashed);
        }
        if self.dice.chance(self.application.frailty) {
            if self.dice.chance(0.7) && !std::mem::replace(&mut self.is_replaced, true) {
                self.application.start(&self.sim);
            }
            self.sim.sleep(self.dice.span(ms(1), secs(5))).await;
        }
        Ok(())
    }
}
