//! Share groups that work through a storm, and must then have dealt with every record.
//!
//! One topic keeps everything, one is compacted, and one soon deletes. A group may also read what transactions write.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use shoal_base::{Batch, Offset, Version};
use shoal_records::Records;

use super::settings::keeping_all;
use crate::check::{Job, TIME_TO_REPAIR};
use crate::{Dice, NewTopic, ShareGroup, Sim, Task, TopicPartition, ms, secs};

const DEAD_LETTERS: &str = "dlq.jobs";

pub struct Queues {
    sim: Sim,
    groups: Vec<Team>,
    producers: Vec<Task>,
    is_producing: Rc<Cell<bool>>,
    /// Each configures a group, once the cluster's version allows, and ends with its members.
    managers: Vec<Task>,
    is_working: Rc<Cell<bool>>,
}

#[derive(Clone)]
struct Team {
    group: Rc<ShareGroup>,
    has_letters: bool,
    /// The members of some groups all leave during the storm, and return only once their dead letters are written.
    is_present: Rc<Cell<bool>>,
}

impl Queues {
    /// Some groups also read the outputs of transactions.
    pub async fn begin(sim: &Sim, outputs: &[TopicPartition]) -> Self {
        let (dice, mut own) = (&mut sim.dice(), Vec::new());
        let segments = [("segment.bytes", "1024"), ("segment.ms", "300"), ("min.compaction.lag.ms", "0")];
        for (name, config, chance) in [
            ("jobs", ("retention.ms", "-1"), 1.0),
            ("jobs-table", ("cleanup.policy", "compact"), 0.4),
            ("jobs-brief", ("retention.bytes", "600"), 0.4),
        ] {
            if dice.chance(chance) {
                own.extend(
                    create(sim, name, dice.between(1, 3) as i32, &[&segments[..], &[config]].concat()).await,
                );
            }
        }
        create(sim, DEAD_LETTERS, 1, &[]).await;
        sim.world().checks.ledger.close(DEAD_LETTERS);
        let (is_producing, is_working) = (Rc::new(Cell::new(true)), Rc::new(Cell::new(true)));
        let producers = Vec::from_iter(own.iter().cloned().map(|partition| {
            let is_producing = is_producing.clone();
            sim.spawn(async move |sim| {
                let (dice, mut producer) = (&mut sim.dice(), sim.producer(&partition).await);
                while is_producing.get() {
                    producer.enqueue(dice.scale(1, 30) as u32).await;
                    producer.flush().await;
                    sim.sleep(dice.span(ms(20), ms(800))).await;
                }
            })
        }));
        let groups = Vec::from_iter((0..dice.between(1, 2)).map(|number| {
            let reads_committed = dice.chance(0.7);
            let group = ShareGroup {
                name: format!("workers{number}").into(),
                partitions: own.iter().chain(outputs.iter().filter(|_| reads_committed)).cloned().collect(),
                lock: ms(dice.between(1000, 2500)),
                most_deliveries: dice.pick(&[2, 3, 5, 25]),
                reads_committed,
                mischief: Cell::new(dice.pick(&[0.02, 0.1, 0.3])),
            };
            Team {
                group: Rc::new(group),
                has_letters: dice.chance(0.6),
                is_present: Rc::new(Cell::new(true)),
            }
        }));
        let managers = Vec::from_iter(groups.iter().cloned().map(|team| {
            let is_working = is_working.clone();
            sim.spawn(async move |sim| manage(&sim, &mut sim.dice(), team, is_working).await)
        }));
        Self { sim: sim.clone(), groups, producers, is_producing, managers, is_working }
    }

    /// For a healed cluster, in which no transaction goes on.
    pub async fn finish(self) {
        let sim = &self.sim;
        self.is_producing.set(false);
        self.groups.iter().for_each(|it| it.group.mischief.set(0.0));
        sim.expect(TIME_TO_REPAIR, "all jobs are written", || {
            self.producers.iter().all(|it| !sim.is_running(it))
        })
        .await;
        if sim.image().version < Version::V12 {
            return self.managers.into_iter().for_each(|task| sim.cancel(task));
        }
        for Team { group, has_letters, is_present } in &self.groups {
            if *has_letters && !is_present.get() && sim.image().version >= Version::V13 {
                sim.within(
                    TIME_TO_REPAIR,
                    "dead letters are written without members",
                    await_letters(sim, group),
                )
                .await;
            }
            is_present.set(true);
            sim.within(
                2 * TIME_TO_REPAIR,
                "a share group settles every record",
                audit(sim, group, *has_letters),
            )
            .await;
        }
        self.is_working.set(false);
        self.groups.iter().for_each(|it| it.is_present.set(false));
        sim.expect(TIME_TO_REPAIR, "the members leave", || {
            self.managers.iter().all(|it| !sim.is_running(it))
        })
        .await;
    }
}

async fn create(
    sim: &Sim,
    name: &str,
    partitions: i32,
    configs: &[(&'static str, &str)],
) -> Vec<TopicPartition> {
    let mut config: Vec<(_, String)> = keeping_all(&[]);
    config.retain(|(name, _)| configs.iter().all(|it| it.0 != *name));
    config.extend(configs.iter().map(|&(name, value)| (name, value.to_owned())));
    sim.create_topic(&NewTopic {
        name: name.into(),
        partitions,
        copies: sim.brokers().len().min(3) as i16,
        config,
    })
    .await
}

async fn manage(
    sim: &Sim,
    dice: &mut Dice,
    Team { group, has_letters, is_present }: Team,
    is_working: Rc<Cell<bool>>,
) {
    while sim.image().version < Version::V12 {
        sim.sleep(ms(200)).await;
    }
    let configs = [
        ("share.auto.offset.reset", dice.pick(&["earliest", "earliest", "by_duration:P3000D"]).to_owned()),
        (
            "share.isolation.level",
            if group.reads_committed { "read_committed" } else { "read_uncommitted" }.into(),
        ),
        ("share.record.lock.duration.ms", group.lock.as_millis().to_string()),
        ("share.delivery.count.limit", group.most_deliveries.to_string()),
        ("share.partition.max.record.locks", dice.pick(&["100", "2000"]).to_owned()),
        ("share.heartbeat.interval.ms", "400".to_owned()),
        ("share.session.timeout.ms", dice.between(1000, 5000).to_string()),
        ("errors.deadletterqueue.topic.name", if has_letters { DEAD_LETTERS } else { "" }.into()),
        ("errors.deadletterqueue.copy.record.enable", dice.chance(0.5).to_string()),
    ];
    sim.configure_group(&group.name, &configs).await;
    let members = Vec::from_iter((0..dice.between(1, 5)).map(|number| {
        let (group, is_working, is_present) = (group.clone(), is_working.clone(), is_present.clone());
        sim.spawn(async move |sim| {
            for life in (0..).take_while(|_| is_working.get()) {
                if is_present.get() {
                    sim.work(&group, &format!("worker{number}.{life}"), &is_present).await;
                }
                sim.sleep(ms(100)).await;
            }
        })
    }));
    let mut leaves_at = dice.chance(0.3).then(|| sim.now() + dice.span(secs(1), secs(15)));
    // Until then its dead letters wait.
    sim.sleep(dice.up_to(secs(2))).await;
    sim.configure_topic(DEAD_LETTERS, &[("errors.deadletterqueue.group.enable", "true".into())]).await;
    while members.iter().any(|it| sim.is_running(it)) {
        // Nobody misbehaves once the storm is over.
        if leaves_at.take_if(|at| *at <= sim.now() && group.mischief.get() > 0.0).is_some() {
            is_present.set(false);
        }
        sim.sleep(ms(200)).await;
    }
}

async fn await_letters(sim: &Sim, group: &ShareGroup) {
    let (topic, mut owed) = (topic_of_letters(), sim.world().checks.queues.rejected(&group.name));
    let is_excused = |partition| sim.world().checks.excuses.may_have_lost(partition);
    owed.retain(|it| !sim.world().checks.excuses.may_have_lost(&it.partition));
    while !owed.is_empty() && !is_excused(&topic) {
        let written = sim.dead_letters(&topic).await;
        owed.retain(|job| !written.contains_key(job));
        sim.sleep(ms(300)).await;
    }
    sim.world().tally.add("shares: groups whose letters were awaited without members", 1);
}

fn topic_of_letters() -> TopicPartition {
    TopicPartition { topic: DEAD_LETTERS.into(), index: 0 }
}

async fn audit(sim: &Sim, group: &ShareGroup, has_letters: bool) {
    loop {
        let offsets = sim.share_offsets(&group.name).await;
        if group.partitions.iter().all(|it| offsets.get(it).is_some_and(|&(_, lag)| lag == 0)) {
            break;
        }
        tracing::debug!("{} is at {offsets:?}", group.name);
        sim.sleep(ms(300)).await;
    }
    let topic = topic_of_letters();
    let letters = BTreeSet::from_iter(sim.dead_letters(&topic).await.into_keys());
    for partition in &group.partitions {
        let (batches, start) = (sim.scan(partition).await, sim.committed_reader(partition).start().await);
        let world = &mut *sim.world();
        if [partition, &topic].into_iter().any(|it| world.checks.excuses.may_have_lost(it)) {
            continue;
        }
        for offset in
            lasting(&batches, world.checks.ledger.was_ever_compacted(partition)).filter(|&it| start <= it)
        {
            let job = Job { group: group.name.clone(), partition: partition.clone(), offset };
            world.checks.queues.check_done(&job, group.most_deliveries, has_letters.then_some(&letters));
            world.tally.add("shares: records that were not skipped", 1);
        }
    }
}

/// The offsets of the records that no replica may have compacted away.
fn lasting(batches: &[Batch], is_compacted: bool) -> impl Iterator<Item = Offset> {
    let (mut all, mut last_values) = (Vec::new(), BTreeMap::new());
    for batch in batches.iter().filter(|it| !it.header().is_control()) {
        let mut records = Records::of(batch).expect("it is as it was sent");
        while let Some(record) = records.next_record().expect("it is as it was sent") {
            all.push(record.offset);
            last_values.insert(record.key.map(<[u8]>::to_vec), record.value.map(|_| record.offset));
        }
    }
    if is_compacted { last_values.into_values().flatten().collect() } else { all }.into_iter()
}
