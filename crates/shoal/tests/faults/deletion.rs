//! Retention, compaction and DeleteRecords under faults: nothing goes early, and nothing that went returns.

use std::collections::BTreeMap;
use std::thread::sleep;
use std::time::Duration;

use crate::rig::{Broker, Cluster, OwnTopic, Setup, true_time_ms, under_load, wait_for, without_load};

const PURGES_SOON: &[(&str, &str)] =
    &[("cleanup.policy", "compact"), ("segment.ms", "500"), ("delete.retention.ms", "2000")];

/// Each key's last value, as a consumer that reads from the start is left with.
fn table(topic: &OwnTopic, cluster: &Cluster) -> BTreeMap<String, String> {
    let last = BTreeMap::from_iter(topic.read(cluster).into_iter().map(|record| (record.key, record.value)));
    last.into_iter().filter_map(|(key, value)| Some((key, value?))).collect()
}

fn await_purge(topic: &OwnTopic, cluster: &Cluster) {
    let is_purged = || topic.read(cluster).iter().all(|record| record.value.is_some());
    wait_for("the tombstones are purged", || is_purged().then_some(()));
}

/// What was deleted on purpose is no loss, whoever was away when it went.
fn assert_no_false_alarm(cluster: &Cluster) {
    cluster.await_healthy();
    cluster.await_ready();
    assert!(!cluster.would_fire("ShoalRecordsLost"));
}

#[test]
fn a_key_that_was_deleted_while_a_replica_was_away_or_since_its_backup_stays_deleted() {
    without_load(3, |cluster| {
        let topic = OwnTopic::create(cluster, "t", 3, PURGES_SOON);
        let [absent, ..] = topic.replicas::<3>(cluster);
        topic.write(cluster, &[("driver", Some("personal")), ("other", Some("value"))]);
        cluster.stop(absent);
        cluster.disk(absent).back_up();
        topic.write(cluster, &[("driver", None)]);
        await_purge(&topic, cluster);

        for is_restored in [false, true] {
            if is_restored {
                cluster.stop(absent);
                cluster.disk(absent).restore();
            }
            cluster.start(&[absent]);
            topic.hand_to(cluster, absent);
            assert_eq!(Vec::from_iter(table(&topic, cluster).into_keys()), ["other"]);
        }
        assert_no_false_alarm(cluster);
    });
}

#[test]
fn an_old_delete_records_spares_what_is_written_after_a_single_copy_lost_its_disk() {
    delete_records_and_forget(|cluster, holder| {
        cluster.disk(holder).wipe();
        cluster.start(&[holder]);
        cluster.await_status(holder, &["waiting for a disk to be mounted again"]);
        cluster.run(holder, "force-leader --yes");
    });
}

#[test]
fn an_old_delete_records_holds_for_a_restored_disk_and_spares_what_is_written_to_it() {
    delete_records_and_forget(|cluster, holder| {
        // Its registration tells the metadata how far the disk has got, however little time has passed.
        cluster.start(&[holder]);
        cluster.await_healthy();
        cluster.stop(holder);
        cluster.disk(holder).restore();
        cluster.start(&[holder]);
        cluster.await_status(holder, &["waiting for a newer disk"]);
        cluster.run(holder, "force-leader --yes");
    });
}

fn delete_records_and_forget(forget_and_start: fn(&mut Cluster, Broker)) {
    without_load(3, |cluster| {
        let topic = OwnTopic::create(cluster, "t", 1, &[]);
        let [holder] = topic.replicas(cluster);
        topic.write(cluster, &[("key", Some("old")); 500]);
        cluster.back_up(holder);
        topic.write(cluster, &[("key", Some("old")); 500]);
        topic.delete_records(cluster, 1000);
        cluster.stop(holder);
        forget_and_start(cluster, holder);
        let first = topic.write(cluster, &[("key", Some("new")); 50]);

        // Every broker looks at all its partitions again when a topic is made, and when it starts.
        OwnTopic::create(cluster, "unrelated", 3, &[]).write(cluster, &[("key", None)]);
        assert_eq!(topic.read(cluster).len(), 50);
        topic.delete_records(cluster, first + 20);
        cluster.stop(holder);
        cluster.start(&[holder]);
        assert_eq!(topic.read(cluster).len(), 30);
    });
}

#[test]
fn a_group_that_was_deleted_while_its_coordinator_was_away_stays_deleted() {
    without_load(3, |cluster| {
        OwnTopic::create(cluster, "t", 3, &[]).write(cluster, &[("key", Some("value"))]);
        cluster.run(0, "topic create wide --partitions 100 --copies 1");
        // These names have one hash, and so one partition.
        let (group, neighbour) = ("Aa".repeat(250), "BB".repeat(250));
        let groups = |cluster: &Cluster, at| {
            let groups = cluster.block_on(cluster.client_of(at).groups(None)).ok()?;
            groups.unanswered.is_empty().then_some(groups.found)
        };
        let offsets = BTreeMap::from([("t".to_owned(), BTreeMap::from([(0, 1)]))]);
        wait_for("it commits", || {
            cluster.block_on(cluster.client_of(0).commit_offsets(&group, &offsets)).ok()
        });
        let absent = wait_for("the group is listed", || groups(cluster, 0)?.pop()).coordinator;
        cluster.stop(absent);
        let witness = cluster.running()[0];
        wait_for("it is deleted", || cluster.block_on(cluster.client_of(witness).delete_group(&group)).ok());
        // Ten megabytes close the segment, which is then compacted. The tombstone stays, since its life has only begun.
        let wide = BTreeMap::from([("wide".to_owned(), (0..100).map(|index| (index, 0)).collect())]);
        let client = cluster.client_of(witness);
        for _ in 0..200 {
            wait_for("it commits", || cluster.block_on(client.commit_offsets(&neighbour, &wide)).ok());
        }
        wait_for("it is deleted", || cluster.block_on(client.delete_group(&neighbour)).ok());
        sleep(Duration::from_secs(5));

        cluster.start(&[absent]);
        wait_for("it leads all that it did", || {
            let topics = cluster.block_on(cluster.client_of(witness).metadata(None)).ok()?.topics;
            let mut partitions = topics.iter().flat_map(|topic| &topic.partitions);
            partitions.all(|partition| partition.leader_id == partition.replica_nodes[0]).then_some(())
        });
        assert_eq!(wait_for("every coordinator answers", || groups(cluster, absent)).len(), 0);
        assert_no_false_alarm(cluster);
    });
}

/// Three topics, and what a client that has written and read them may expect.
struct Topics {
    by_age: OwnTopic,
    by_size: OwnTopic,
    compacted: OwnTopic,
    /// The offset of each write to `by_age`, and its timestamp.
    written: Vec<(i64, i64)>,
    starts_seen: [i64; 2],
    table: BTreeMap<String, String>,
    writes: usize,
}

impl Topics {
    const RETENTION_MS: i64 = 4000;
    const RETENTION_BYTES: usize = 20_000;
    const VALUE_BYTES: usize = 1000;

    fn create(cluster: &Cluster) -> Self {
        let (age, size) = (Self::RETENTION_MS.to_string(), Self::RETENTION_BYTES.to_string());
        Self {
            by_age: OwnTopic::create(cluster, "by-age", 3, &[("retention.ms", &age)]),
            by_size: OwnTopic::create(cluster, "by-size", 3, &[("retention.bytes", &size)]),
            compacted: OwnTopic::create(cluster, "compacted", 3, PURGES_SOON),
            written: Vec::new(),
            starts_seen: [0; 2],
            table: BTreeMap::new(),
            writes: 0,
        }
    }

    /// Each key is written once and deleted some writes later, so nothing would hide a value that returned.
    fn write_for_a_while(&mut self, cluster: &Cluster) {
        for _ in 0..15 {
            self.writes += 1;
            let (key, value) = (format!("{:04}", self.writes), "v".repeat(Self::VALUE_BYTES));
            let (now_ms, record) = (true_time_ms(), [(key.as_str(), Some(value.as_str()))]);
            self.written.push((self.by_age.write_dated(cluster, now_ms, &record).unwrap(), now_ms));
            self.by_size.write(cluster, &record);
            self.compacted.write(cluster, &record);
            self.table.insert(key, value);
            if self.table.len() > 10 {
                self.compacted.write(cluster, &[(&self.table.pop_first().unwrap().0, None)]);
            }
            sleep(Duration::from_millis(100));
        }
        self.check(cluster);
    }

    fn check(&mut self, cluster: &Cluster) {
        let starts = [&self.by_age, &self.by_size].map(|topic| topic.start(cluster));
        assert!(starts[0] >= self.starts_seen[0] && starts[1] >= self.starts_seen[1], "a start went back");
        self.starts_seen = starts;

        let kept = Vec::from_iter(self.by_age.read(cluster).into_iter().map(|record| record.offset));
        let young = self.written.iter().filter(|(_, ms)| true_time_ms() - ms < Self::RETENTION_MS);
        assert!(young.into_iter().all(|(offset, _)| kept.contains(offset)), "a record went early");
        // With its batch, a record takes up to a tenth more than its value.
        let least = self.writes.min(Self::RETENTION_BYTES / (Self::VALUE_BYTES * 11 / 10));
        assert!(self.by_size.read(cluster).len() >= least, "too little is kept");
        assert_eq!(table(&self.compacted, cluster), self.table);
    }
}

#[test]
fn retention_and_compaction_go_on_through_faults_and_every_replica_ends_up_the_same() {
    under_load(Setup::of(3), |cluster| {
        let mut topics = Topics::create(cluster);
        topics.write_for_a_while(cluster);
        cluster.back_up(2);
        cluster.shift_clock(1, 9 * 86_400);
        for victim in cluster.everyone() {
            for topic in [&topics.by_age, &topics.by_size, &topics.compacted] {
                topic.hand_to(cluster, victim);
            }
            topics.write_for_a_while(cluster);
            if victim == 0 {
                cluster.cut_power(&[victim])
            } else {
                cluster.kill(&[victim])
            }
            topics.write_for_a_while(cluster);
            await_purge(&topics.compacted, cluster);
            if victim == 2 {
                cluster.disk(victim).restore();
            }
            cluster.start(&[victim]);
            cluster.await_whole();
        }

        let end = topics.written.last().unwrap().0 + 1;
        wait_for("every record has expired", || (topics.by_age.start(cluster) == end).then_some(()));
        for broker in cluster.everyone() {
            for topic in [&topics.by_age, &topics.by_size, &topics.compacted] {
                topic.hand_to(cluster, broker);
            }
            topics.check(cluster);
            assert!(topics.by_size.read(cluster).len() <= Topics::RETENTION_BYTES / Topics::VALUE_BYTES + 1);
        }
    });
}

#[test]
fn shortening_retention_frees_disks_that_are_all_full() {
    without_load(3, |cluster| {
        let topic = OwnTopic::create(cluster, "t", 3, &[("segment.bytes", "2000000")]);
        // A broker that leads something tries its disk every few seconds, and so finds it full.
        assert!(cluster.shoal(0, &["topic", "create", "idle", "--partitions", "3"]).status.success());
        let value = "v".repeat(500_000);
        (0..200).for_each(|_| _ = topic.write(cluster, &[("key", Some(&value))]));
        cluster.everyone().into_iter().for_each(|broker| cluster.disk(broker).fill_but_for(4 << 20));
        let is_full = |broker: &Broker| cluster.log_of(*broker).contains("the disk ");
        wait_for("every disk counts as full", || cluster.everyone().iter().all(is_full).then_some(()));
        cluster.await_alert("ShoalDiskFull");

        assert!(cluster.shoal(0, &["topic", "set", "t", "retention.ms=1000"]).status.success());
        cluster.everyone().into_iter().for_each(|broker| _ = cluster.await_log(broker, "has room again"));
        assert_eq!(topic.write_once(cluster, &[("key", Some(&value))]), 200);
        assert_no_false_alarm(cluster);
    });
}
