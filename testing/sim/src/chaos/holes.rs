//! Records of a compacted partition are given up again and again, by forced leaders and by skips, while its copies have been
//! compacted to different extents. Brokers crash while the copies are being replaced.
//!
//! What was given up may be lost. But all trusted copies must give every key the same value.

use std::collections::BTreeMap;

use shoal_base::{BrokerId, Offset};
use shoal_metadata::ReplicaState;
use shoal_records::Records;

use crate::check::TIME_TO_REPAIR;
use crate::promise::broken;
use crate::{Backup, Dice, Drive, JobKind, Sim, TopicPartition, ms, secs};

const TOPIC: &str = "table";

/// The offset of each key's value.
type Table = BTreeMap<Vec<u8>, Offset>;

struct Story<'a> {
    sim: &'a Sim,
    dice: Dice,
    partition: TopicPartition,
    replicas: Vec<BrokerId>,
    backups: Vec<Backup>,
}

pub async fn story(sim: Sim) {
    sim.heal();
    sim.expect(TIME_TO_REPAIR, "three brokers vote", || sim.voters().len() >= 3).await;
    sim.sleep(secs(2)).await;
    sim.settle().await;
    let mut dice = sim.dice();
    let copies = dice.pick(&[2, 3]);
    let replicas = dice.several(copies, sim.brokers());
    let [segment_bytes, segment_ms, tombstone_ms] =
        [dice.scale(1024, 16_384), dice.scale(100, 2000), dice.pick(&[200, 2000, 3_600_000])]
            .map(|it| it.to_string());
    let config = [
        ("cleanup.policy", "compact"),
        ("segment.bytes", &segment_bytes),
        ("segment.ms", &segment_ms),
        ("delete.retention.ms", &tombstone_ms),
        ("unclean.record.skip.enable", "true"),
    ];
    let partition = sim.create_partition_with(TOPIC, &replicas, &config).await;
    sim.waive(TOPIC);
    let mut story = Story { sim: &sim, dice, partition, replicas, backups: Vec::new() };
    for _ in 0..story.dice.between(1, 3) {
        sim.within(4 * TIME_TO_REPAIR, "the cluster gets over records that are given up", story.round())
            .await;
    }
}

impl Story<'_> {
    async fn round(&mut self) {
        let sim = self.sim;
        for _ in 0..self.dice.between(2, 4) {
            self.write().await;
            self.backups.push(sim.copy_disks(self.dice.pick(&self.replicas)));
            self.let_compact().await;
        }
        if self.dice.chance(0.6) {
            self.force_a_leader().await;
        } else {
            self.lose_a_record().await;
        }
        for _ in 0..self.dice.between(0, 3) {
            sim.sleep(self.dice.up_to(secs(1))).await;
            let victim = self.dice.pick(&self.replicas);
            sim.cut_power(victim);
            sim.start(victim);
        }
        sim.heal();
        sim.sleep(secs(8)).await;
        while sim.force_leaders().await || self.replicas.iter().any(|&it| self.is_damaged(it)) {
            sim.sleep(secs(1)).await;
        }
        sim.settle().await;
        self.check();
    }

    async fn write(&mut self) {
        let mut producer = self.sim.producer(&self.partition).await;
        (producer.record_bytes, producer.tombstone_share) =
            (self.dice.scale(16, 600), self.dice.pick(&[0.0, 0.3]));
        for _ in 0..self.dice.between(2, 20) {
            producer.enqueue(self.dice.between(1, 3) as u32).await;
            producer.flush().await;
        }
    }

    /// One copy may miss it.
    async fn let_compact(&mut self) {
        let lag = |ms: u32| [("min.compaction.lag.ms", ms.to_string())];
        if self.dice.chance(0.4) {
            self.sim.crash(self.dice.pick(&self.replicas));
        }
        self.sim.configure_topic(TOPIC, &lag(0)).await;
        self.sim.sleep(self.dice.up_to(secs(8))).await;
        self.sim.configure_topic(TOPIC, &lag(self.dice.pick(&[0, 3_600_000]))).await;
        self.sim.heal();
        self.sim.settle().await;
    }

    /// It has an old disk, or half a copy.
    async fn force_a_leader(&mut self) {
        let sim = self.sim;
        let backup = &self.backups[self.dice.between(0, self.backups.len() as u64 - 1) as usize];
        let half_copied = self.dice.chance(0.5).then(|| self.dice.pick(&self.replicas));
        if let Some(broker) = half_copied {
            sim.wipe(broker, &[Drive::Logs]);
            sim.delay_jobs(broker, JobKind::Wal, ms(30));
            sim.start(broker);
            while sim.log_of(broker, &self.partition).is_none_or(|log| log.end == 0) {
                sim.sleep(ms(5)).await;
            }
            sim.cut(&[broker], &sim.all_but(&[broker]));
            sim.sleep(ms(200)).await;
        }
        self.replicas.iter().for_each(|&broker| sim.cut_power(broker));
        if half_copied != Some(backup.broker) {
            sim.restore(backup, &[Drive::Logs]);
        }
        // The others must vote, and so they come back too, but without their logs at first.
        let others = Vec::from_iter(
            self.replicas.iter().filter(|&&it| it != backup.broker).map(|&it| sim.copy_disks(it)),
        );
        others.iter().for_each(|disks| sim.wipe(disks.broker, &[Drive::Logs]));
        sim.heal();
        sim.sleep(secs(4)).await;
        while sim.force_leaders().await {
            sim.sleep(secs(1)).await;
        }
        others.iter().for_each(|disks| sim.restore(disks, &[Drive::Logs]));
        sim.heal();
    }

    /// Returns once it has been skipped, or repaired from a copy that had dropped it.
    async fn lose_a_record(&mut self) {
        let (sim, partition) = (self.sim, &self.partition);
        let id = sim.world().id_of(partition).expect("it exists");
        let skips = || sim.image().skips(id).len();
        let before = skips();
        self.replicas.iter().for_each(|&broker| sim.crash(broker));
        let ends =
            sim.batches_on_disk(self.replicas[0], partition).into_iter().map(|it| it.header().end_offset());
        let end = self.dice.pick(&Vec::from_iter(ends));
        self.replicas.iter().for_each(|&broker| sim.damage_batch(broker, partition, end - 1));
        sim.heal();
        sim.settle().await;
        let leader = sim.leader_of(partition).expect("all is well");
        _ = sim.fetch_at(leader, partition, end - 1).await;
        while skips() == before && self.is_damaged(leader) {
            sim.sleep(ms(20)).await;
        }
    }

    fn is_damaged(&self, broker: BrokerId) -> bool {
        !self.sim.damage_of(broker, &self.partition).is_empty()
    }

    fn check(&self) {
        let partition = &self.partition;
        let replicas = self.sim.state_of(partition).expect("it exists").replicas;
        let trusted = replicas.iter().filter(|it| it.replica_state == ReplicaState::Trusted);
        let mut tables = Vec::from_iter(trusted.map(|it| (it.broker, self.table_of(it.broker))));
        // Damage that nobody has found yet may hide a later value of any key that is not written again after it.
        let is_alike = |(_, (one, a)): &(_, (Table, Offset)), (_, (other, b)): &(_, (Table, Offset))| {
            let is_sure = |it: &(_, &Offset)| it.1 >= a.max(b);
            one.iter().filter(is_sure).eq(other.iter().filter(is_sure))
        };
        while let Some(table) = tables.pop() {
            if let Some(other) = tables.iter().find(|it| !is_alike(it, &table)) {
                broken!(
                    Offsets,
                    "the trusted copies of {partition} give keys different values: {table:?}, {other:?}"
                );
            }
        }
    }

    /// With the offset at which the copy's last damage ends.
    fn table_of(&self, broker: BrokerId) -> (Table, Offset) {
        let (image, mut table) = (self.sim.image(), BTreeMap::new());
        let skips = image.skips(self.sim.world().id_of(&self.partition).expect("it exists"));
        let reads = self.sim.world().reads_of_disk(broker, &self.partition);
        let sound_from = reads.iter().rposition(Option::is_none).map_or(0, |damaged| {
            reads[damaged..]
                .iter()
                .flatten()
                .flatten()
                .next()
                .map_or(Offset::MAX, |it| it.header().base_offset())
        });
        let batches = Vec::from_iter(reads.into_iter().flatten().flatten());
        for batch in batches.iter().filter(|it| !skips.iter().any(|skip| skip.hides(it.header()))) {
            let mut records = Records::of(batch).expect("a client has made it");
            while let Some(record) = records.next_record().expect("a client has made it") {
                let key = Vec::from(record.key.unwrap_or_default());
                _ = if record.value.is_some() {
                    table.insert(key, record.offset)
                } else {
                    table.remove(&key)
                };
            }
        }
        (table, sound_from)
    }
}
