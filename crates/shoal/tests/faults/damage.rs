//! Flipped bits and truncated files are found, never served, and repaired from a peer.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Instant;

use crate::limits::FAILOVER;
use crate::rig::{Cluster, Probe, Setup, under_load, wait_for};

const VICTIM: i32 = 0;

fn flip_a_bit(path: &Path, at: u64) {
    let (file, mut byte) = (File::options().read(true).write(true).open(path).unwrap(), [0]);
    file.read_exact_at(&mut byte, at).and_then(|()| file.write_all_at(&[byte[0] ^ 4], at)).unwrap();
}

fn truncate(path: &Path, at: u64) {
    File::options().write(true).open(path).unwrap().set_len(at).unwrap();
}

/// Returns the folder, in which no WAL holds the early records a second time any more.
fn await_checkpoint(cluster: &Cluster) -> PathBuf {
    let logs = cluster.disk(VICTIM).data().join("logs");
    wait_for("there is a checkpoint", || {
        (fs::metadata(logs.join("checkpoint-1")).ok()?.len() > 0).then_some(())
    });
    logs
}

/// A checkpoint carries the shortest logs itself, and those have no segment to damage. So this waits for one that has left
/// a segment of every partition.
fn await_segments(cluster: &Cluster) -> Vec<(PathBuf, u64)> {
    let (logs, partitions) = (await_checkpoint(cluster), cluster.leaders());
    let mut last_saved = None;
    wait_for("every partition has a segment", || {
        let saved = fs::metadata(logs.join("checkpoint-1")).unwrap().modified().unwrap();
        let segments = (last_saved.replace(saved) != Some(saved)).then(|| segments_in(&logs))?;
        let has_one = |&partition: &i32| {
            segments.iter().any(|(path, _)| partition_of(&path.to_string_lossy()) == Some(partition))
        };
        partitions.keys().all(has_one).then_some(segments)
    })
}

/// Each with a place in it to damage. One that mostly points into shared files is short.
fn segments_in(logs: &Path) -> Vec<(PathBuf, u64)> {
    let files = fs::read_dir(logs).unwrap().map(|file| file.unwrap().path());
    let segments = files.filter(|path| path.extension().is_some_and(|it| it == "log"));
    let with_place = |path: PathBuf| {
        let last = fs::metadata(&path).unwrap().len().checked_sub(1)?;
        Some((path, 10_000.min(last / 2)))
    };
    segments.filter_map(with_place).collect()
}

/// Segments are named TOPIC-PARTITION-NUMBER.log.
fn partition_of(segment: &str) -> Option<i32> {
    segment.rsplit('-').nth(1)?.parse().ok()
}

fn damaged_partition(log_line: &str) -> Option<i32> {
    partition_of(log_line.split_once(".log is damaged")?.0)
}

/// Damages every segment of one broker, and in the end reads from that very broker what it leads.
fn in_segments(damage: fn(&Path, u64), while_stopped: bool) {
    under_load(Setup { value_bytes: 4000, ..Setup::of(3) }, |cluster| {
        let (segments, led) = (await_segments(cluster), cluster.led_by(VICTIM));
        assert!(!segments.is_empty() && !led.is_empty());
        if while_stopped {
            cluster.stop(VICTIM);
        }
        segments.iter().for_each(|(path, at)| damage(path, *at));
        if while_stopped {
            cluster.start(&[VICTIM]);
            cluster.await_whole();
        }
        for partition in led {
            let mut probe = Probe::of_the_load(cluster, VICTIM, partition);
            // Until the records leave the broker's memory, it has no reason to look at the file.
            wait_for("the damage is found", || {
                let _ = probe.read_up_to(cluster, 500);
                cluster
                    .log_of(VICTIM)
                    .lines()
                    .any(|line| damaged_partition(line) == Some(partition))
                    .then_some(())
            });
            wait_for("the damaged broker serves the records again", || probe.read_up_to(cluster, 500).ok());
        }
    });
}

#[test]
fn a_bit_flips_in_the_segments_of_a_running_broker() {
    in_segments(flip_a_bit, false);
}

#[test]
fn a_bit_flips_in_the_segments_of_a_stopped_broker() {
    in_segments(flip_a_bit, true);
}

#[test]
fn the_segments_of_a_running_broker_are_truncated() {
    in_segments(truncate, false);
}

#[test]
fn the_segments_of_a_stopped_broker_are_truncated() {
    in_segments(truncate, true);
}

/// Large batches are written once, to a shared file, and segments only point there.
fn in_a_shared_file(damage: fn(&Path, u64), while_stopped: bool) {
    under_load(Setup::of(3), |cluster| {
        let mut probe = Probe::of_new_topic(cluster, "large", &[VICTIM, 1, 2]);
        // More than a checkpoint would carry itself.
        let (value, mut end) = (vec![b'L'; 400 << 10], 0);
        for _ in 0..10 {
            end = 1 + wait_for("a large write is acknowledged", || probe.write_value(cluster, &value).ok());
        }
        let path = await_checkpoint(cluster).join("journal-shared-0");
        let at = fs::read(&path).unwrap().windows(100).position(|bytes| bytes == &value[..100]).unwrap();
        if while_stopped {
            cluster.stop(VICTIM);
        }
        damage(&path, at as u64);
        if while_stopped {
            cluster.start(&[VICTIM]);
            cluster.await_whole();
        }
        let mut probe = probe.at(cluster, VICTIM);
        wait_for("the damage is found", || {
            let _ = probe.read_up_to(cluster, end);
            let tells = |&broker: &i32| cluster.log_of(broker).contains("broker 0 found damage in large-0");
            cluster.everyone().iter().any(tells).then_some(())
        });
        wait_for("the damaged broker serves the records again", || probe.read_up_to(cluster, end).ok());
    });
}

#[test]
fn a_bit_flips_in_a_shared_file_of_a_running_broker() {
    in_a_shared_file(flip_a_bit, false);
}

#[test]
fn a_bit_flips_in_a_shared_file_of_a_stopped_broker() {
    in_a_shared_file(flip_a_bit, true);
}

#[test]
fn a_shared_file_of_a_running_broker_is_truncated() {
    in_a_shared_file(truncate, false);
}

#[test]
fn a_shared_file_of_a_stopped_broker_is_truncated() {
    in_a_shared_file(truncate, true);
}

/// The damaged copy is the only second one that new writes can have, and is mended without the third.
#[test]
fn a_bit_flips_while_another_broker_is_down() {
    under_load(Setup { value_bytes: 4000, ..Setup::of(3) }, |cluster| {
        let segments = await_segments(cluster);
        cluster.assert_failover(&[2], FAILOVER, Cluster::kill);
        segments.iter().for_each(|(path, at)| flip_a_bit(path, *at));
        let mut probe = Probe::of_the_load(cluster, VICTIM, cluster.led_by(VICTIM)[0]);
        wait_for("the damage is found", || {
            let _ = probe.read_up_to(cluster, 500);
            cluster.log_of(VICTIM).lines().find_map(damaged_partition)
        });
        let found = Instant::now();
        wait_for("status tells of the damage", || {
            let status = cluster.shoal(1, &["status"]).stdout;
            String::from_utf8_lossy(&status).contains(&format!("broker {VICTIM} found damage")).then_some(())
        });
        cluster.await_writes(1);
        assert!(found.elapsed() <= FAILOVER, "writes resumed only after {:?}", found.elapsed());
        wait_for("it is mended", || cluster.log_of(VICTIM).contains(".log is mended").then_some(()));
        cluster.start(&[2]);
    });
}

/// The repair shows when another voter dies, and no decision can be made without the one that was damaged.
fn in_metadata(damage: fn(&Path, u64), complaint: Option<&str>) {
    under_load(Setup::of(3), |cluster| {
        for file in ["log", "identity"] {
            let voter = cluster.controller();
            cluster.kill(&[voter]);
            let path = cluster.disk(voter).data().join("metadata").join(file);
            damage(&path, fs::metadata(&path).unwrap().len() / 3);
            let damaged = fs::read(&path).unwrap();
            cluster.start(&[voter]);
            if let Some(words) = complaint.filter(|_| file == "log") {
                cluster.await_log(voter, words);
            }
            cluster.await_whole();

            let other = [cluster.all_but(&[voter])[0]];
            cluster.assert_failover(&other, FAILOVER, Cluster::kill);
            cluster.start(&other);
            cluster.await_whole();
            assert_ne!(fs::read(&path).unwrap(), damaged, "the {file} file was left as it was");
        }
    });
}

#[test]
fn a_bit_flips_in_a_voters_metadata() {
    in_metadata(flip_a_bit, Some("the metadata log is d"));
}

/// That looks like a torn write or an old disk, so there may be no complaint.
#[test]
fn a_voters_metadata_is_truncated() {
    in_metadata(truncate, None);
}
