//! Every disk of a cluster is full, and the only way out is to keep less.

use std::time::Instant;

use shoal_status::{Health, ShownState};

use crate::limits::EVENTUALLY;
use crate::rig::{Cluster, Probe, wait_for, without_load};

const ALL: &[i32] = &[0, 1, 2];
/// Batches this large lie in files that all partitions share, and smaller ones in their own segments.
const SHARED_BATCH: usize = 256 << 10;
const OWN_BATCH: usize = 48 << 10;

#[test]
fn a_cluster_restarted_on_full_disks_recovers_once_a_topic_is_deleted() {
    fill_up_and_recover(OWN_BATCH, &["topic", "delete", "bulk", "--yes"]);
}

#[test]
fn a_cluster_restarted_on_full_disks_recovers_once_retention_is_shortened() {
    fill_up_and_recover(OWN_BATCH, &["topic", "set", "bulk", "retention.bytes=1B"]);
}

#[test]
fn deleting_a_topic_makes_room_although_it_shares_every_file_with_one_that_stays() {
    fill_up_and_recover(SHARED_BATCH, &["topic", "delete", "bulk", "--yes"]);
}

#[test]
fn a_cluster_that_fills_its_own_disks_says_so_and_recovers_once_a_topic_is_deleted() {
    const ROOM: usize = 128 << 20;
    without_load(3, |cluster| {
        ALL.iter().for_each(|&broker| cluster.disk(broker).fill_but_for(ROOM as u64));
        let [bulk, kept] = ["bulk", "kept"].map(|name| Probe::of_new_topic(cluster, name, ALL));
        let (value, mut kept_end, mut acknowledged) = (vec![7; SHARED_BATCH], 0, 0);
        // The filling is bounded by its bytes, and status by the time since writes were last all acknowledged.
        let mut taken_at = Instant::now();
        while cluster.status_at(0).is_none_or(|status| status.partitions.out_of_space < 2) {
            assert!(acknowledged <= ROOM, "more was acknowledged than the disks have room for");
            assert!(taken_at.elapsed() < EVENTUALLY, "status never says that the disks are full");
            let [mut bulk, mut kept] = [(&bulk, "bulk"), (&kept, "kept")]
                .map(|(probe, topic)| probe.at(cluster, await_leader(cluster, topic)));
            let mut answers = Vec::from_iter((0..8).map(|_| bulk.write_value(cluster, &value)));
            answers.push(kept.write_value(cluster, &value).inspect(|offset| kept_end = offset + 1));
            let refusals = Vec::from_iter(answers.iter().filter_map(|answer| answer.err()));
            assert!(refusals.iter().all(|refusal| refusal.is_retriable()), "{refusals:?}");
            acknowledged += (answers.len() - refusals.len()) * value.len();
            if refusals.is_empty() {
                taken_at = Instant::now();
            }
        }
        assert_eq!(cluster.status_at(0).unwrap().headline, "Writes are refused on all 2 partitions.");

        assert!(cluster.shoal(0, &["topic", "delete", "bulk", "--yes"]).status.success());
        assert_recovers(cluster, &kept, kept_end);
    });
}

fn fill_up_and_recover(batch_bytes: usize, remedy: &[&str]) {
    without_load(3, |cluster| {
        let operate = |cluster: &Cluster, words: &[&str]| {
            let output = cluster.shoal(0, words);
            assert!(output.status.success(), "{words:?}: {}", String::from_utf8_lossy(&output.stderr));
        };
        // Electing so many leaders takes more of the metadata log than is left of its last block.
        operate(cluster, &["topic", "create", "wide", "--partitions", "2000"]);
        let [mut bulk, mut kept] = ["bulk", "kept"].map(|name| Probe::of_new_topic(cluster, name, ALL));
        operate(cluster, &["topic", "set", "bulk", "segment.bytes=4194304"]);
        let (value, mut kept_end) = (vec![7; batch_bytes], 0);
        for round in 0..(72 << 20) / batch_bytes {
            wait_until_written(cluster, &mut bulk, &value);
            if round % 8 == 0 {
                kept_end = 1 + wait_until_written(cluster, &mut kept, &value);
            }
        }

        fill_every_disk(cluster);
        for _ in 0..2 {
            cluster.kill(ALL);
            fill_every_disk(cluster);
            cluster.start(ALL);
            assert_everything_says_full(cluster);
        }
        kept.at(cluster, await_leader(cluster, "kept")).assert_refused(cluster);
        fill_every_disk(cluster);

        operate(cluster, remedy);
        assert_recovers(cluster, &kept, kept_end);
    });
}

fn assert_recovers(cluster: &mut Cluster, kept: &Probe, kept_end: i64) {
    let at_leader = |cluster: &Cluster| kept.at(cluster, await_leader(cluster, "kept"));
    cluster.await_healthy();
    for &broker in ALL {
        wait_for("it is ready", || cluster.http(broker, "/readyz").filter(|(code, _)| *code == 200));
    }
    wait_for("it takes writes", || at_leader(cluster).write(cluster).ok());
    // After a power cut, what is read comes from the disk.
    cluster.cut_power(ALL);
    cluster.start(ALL);
    cluster.await_healthy();
    wait_for("all is read", || at_leader(cluster).read_up_to(cluster, kept_end).ok());
    assert!(ALL.iter().all(|&broker| !cluster.log_of(broker).contains("is damaged")));
}

fn await_leader(cluster: &Cluster, topic: &str) -> i32 {
    wait_for("the topic has a leader", || cluster.leader_of(topic))
}

fn wait_until_written(cluster: &Cluster, probe: &mut Probe, value: &[u8]) -> i64 {
    let mut write = || probe.write_value(cluster, value).ok();
    write().unwrap_or_else(|| wait_for("a write is acknowledged", write))
}

fn fill_every_disk(cluster: &Cluster) {
    ALL.iter().for_each(|&broker| cluster.disk(broker).fill());
}

/// A start removes the segments that were written since the last checkpoint, whose batches the WAL still has.
/// That can free more than the margin, so the disks are filled again at every look.
fn assert_everything_says_full(cluster: &Cluster) {
    for &broker in ALL {
        let status = wait_for("it has registered, and knows that all are full", || {
            fill_every_disk(cluster);
            let status = cluster.status_at(broker)?;
            let all_full = status.brokers.iter().all(|it| it.state == ShownState::Full);
            (status.registered && all_full && status.partitions.offline == 0).then_some(status)
        });
        assert_eq!(status.health, Health::Failing, "{}", status.headline);
        assert_eq!(status.headline, "Writes are refused on all 2,002 partitions.");
        wait_for("it is not ready, and says why", || {
            fill_every_disk(cluster);
            cluster.http(broker, "/readyz").filter(|(code, why)| *code == 503 && why.contains("full"))
        });
        wait_for("its metrics count every partition", || {
            fill_every_disk(cluster);
            let count = |kind| cluster.metric(broker, &format!("shoal_cluster_partitions_{kind}"));
            (["read_only", "out_of_space"].map(count) == [Some(2002.0); 2]).then_some(())
        });
    }
    wait_for("an alert would fire", || {
        fill_every_disk(cluster);
        cluster.would_fire("ShoalPartitionsOutOfSpace").then_some(())
    });
}
