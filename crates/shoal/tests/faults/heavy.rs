//! Power cuts that find the brokers in the modes that are meant for a heavy load.
//!
//! A broker enters those by itself, so each story brings a load of its own, and learns from the brokers' metrics
//! that they are in the mode before it does the harm.

use std::thread::sleep;
use std::time::Duration;

use shoal_bench::{Codec, Stream};

use crate::rig::{Cluster, DiskCalls, Load, Setup, under_load, wait_for};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

fn crowd() -> Stream {
    Stream {
        name: "crowd".into(),
        topics: 1,
        partitions: 6,
        producers: 200,
        rate: 1500.0,
        value_bytes: 100..=300,
        keys: 10_000,
        zipf: 0.0,
        linger: Duration::ZERO,
        batch_bytes: 16 << 10,
        compression: Codec::None,
    }
}

/// A new topic gets no leader on a broker that has just lagged, and that broker would then never enter the mode.
fn on_every_broker(cluster: &Cluster, stream: Stream, lasts: Duration, timeout: Duration) -> Load {
    cluster.await_each_partition(0, "no broker is out of sync, or waits for its leaders", |partition| {
        (partition.isr_nodes.len(), partition.leader_id) == (3, partition.replica_nodes[0])
    });
    wait_for("no broker is held down", || {
        let status = cluster.shoal(0, &["status"]);
        (status.status.success() && !String::from_utf8_lossy(&status.stdout).contains("held down"))
            .then_some(())
    });
    Load::of(cluster, stream, lasts, timeout)
}

fn black_out(cluster: &mut Cluster) {
    cluster.cut_power(&cluster.everyone());
    cluster.start(&cluster.everyone());
    cluster.await_whole();
}

#[test]
fn a_crowd_of_producers_on_slow_disks_loses_nothing_with_the_power() {
    under_load(Setup::of(3), |cluster| {
        let everyone = cluster.everyone();
        // With the default of 1 ms, work gathers only at a rate that would starve the tests that run beside this.
        assert!(cluster.shoal(0, &["settings", "set", "gather.max.us=10000"]).status.success());
        let crowd = on_every_broker(cluster, crowd(), Duration::from_secs(300), REQUEST_TIMEOUT);
        for &id in &everyone {
            cluster.delay_disk(id, Some("journal"), DiskCalls::Writes, Duration::from_millis(60));
        }
        for _ in 0..2 {
            cluster.await_growth(&everyone, "shoal_gathering_turns_total", 100);
            black_out(cluster);
        }

        // A broker that has stood still for a moment finds every producer's socket ready at once.
        cluster.await_growth(&everyone, "shoal_gathering_turns_total", 100);
        wait_for("most of the crowd has come back since the blackout", || {
            cluster.metric(0, "shoal_client_connections").filter(|&open| open >= 150.0)
        });
        cluster.pause(&[0]);
        sleep(Duration::from_secs(1));
        cluster.resume(&[0]);
        if std::thread::available_parallelism().is_ok_and(|cores| cores.get() > 1) {
            cluster.await_count(&[0], "shoal_socket_jobs_total");
        }
        cluster.cut_power(&[0]);
        cluster.await_growth(&[1, 2], "shoal_gathering_turns_total", 100);
        cluster.start(&[0]);
        cluster.await_whole();
        crowd.finish();
    });
}

#[test]
fn work_gathers_for_longer_while_writes_queue_and_none_is_lost_with_the_power() {
    under_load(Setup::of(3), |cluster| {
        let everyone = cluster.everyone();
        assert!(cluster.shoal(0, &["settings", "set", "gather.congested.max.us=10000"]).status.success());
        let crowd = on_every_broker(cluster, crowd(), Duration::from_secs(300), REQUEST_TIMEOUT);
        cluster.await_growth(&everyone, "shoal_written_records_total", 100);
        for &id in &everyone {
            cluster.delay_disk(id, Some("journal"), DiskCalls::Writes, Duration::from_millis(100));
        }
        cluster.await_growth(&everyone, "shoal_stretched_gatherings_total", 10);
        cluster.await_growth(&everyone, "shoal_gathering_turns_total", 100);
        black_out(cluster);
        crowd.finish();
    });
}

#[test]
fn writes_that_wait_in_line_are_not_lost_with_the_power() {
    under_load(Setup::of(3), |cluster| {
        let everyone = cluster.everyone();
        assert!(cluster.shoal(0, &["settings", "set", "load.shedding.enable=true"]).status.success());
        let light = on_every_broker(
            cluster,
            Stream { rate: 600.0, ..crowd() },
            Duration::from_secs(300),
            REQUEST_TIMEOUT,
        );
        let greedy = Stream {
            name: "greedy".into(),
            producers: 60,
            rate: 600.0,
            value_bytes: 8_000..=12_000,
            ..crowd()
        };
        // A producer counts as light once it has been so for a while.
        sleep(Duration::from_secs(2));
        // Disks that are merely slow hold nobody back. These can take half of what the greedy send.
        everyone.iter().for_each(|&id| cluster.limit_wal(id, Some(3_000_000)));
        let greedy = Load::of(cluster, greedy, Duration::from_secs(25), REQUEST_TIMEOUT);
        cluster.await_count(&everyone, "shoal_held_producers_total");
        cluster.await_count(&everyone, "shoal_light_requests_total");
        cluster.await_count(&everyone, "shoal_waiting_producers");

        cluster.cut_power(&everyone);
        everyone.iter().for_each(|&id| cluster.limit_wal(id, None));
        cluster.start(&everyone);
        cluster.await_whole();
        greedy.finish();
        light.finish();
    });
}

#[test]
fn large_batches_that_outrun_the_disks_are_not_lost_with_the_power() {
    under_load(Setup::of(3), |cluster| {
        let everyone = cluster.everyone();
        let freight = Stream {
            name: "freight".into(),
            producers: 4,
            rate: 100.0,
            value_bytes: 80_000..=120_000,
            batch_bytes: 512 << 10,
            ..crowd()
        };
        // That makes 160 MB, and a broker holds its producers back when 64 MB wait for their segments.
        let freight = Load::of(cluster, freight, Duration::from_secs(16), REQUEST_TIMEOUT);
        for &id in &everyone {
            cluster.delay_disk(id, Some("background"), DiskCalls::Writes, Duration::from_secs(2));
        }
        cluster.await_count(&everyone, "shoal_written_once_bytes_total");
        cluster.await_count(&everyone, "shoal_congested_turns_total");

        cluster.cut_power(&everyone);
        everyone.iter().for_each(|&id| cluster.lift_disk_delay(id));
        cluster.start(&everyone);
        cluster.await_whole();
        black_out(cluster);
        freight.finish();
        cluster.await_count(&everyone, "shoal_cold_reads_total");
    });
}

fn light_freight(cluster: &Cluster) -> Load {
    let freight =
        Stream { name: "freight".into(), producers: 8, rate: 400.0, value_bytes: 500..=30_000, ..crowd() };
    Load::of(cluster, freight, Duration::from_secs(20), REQUEST_TIMEOUT)
}

#[test]
fn a_copy_that_was_sent_whole_segments_is_not_lost_with_the_power() {
    under_load(Setup::of(3), |cluster| {
        let freight = light_freight(cluster);
        // Each copy in turn is made anew, so that in the end no other is left to read.
        sleep(Duration::from_secs(8));
        for broker in cluster.everyone() {
            // A copy that is back before it has left the in-sync set may catch up without a transfer.
            cluster.assert_failover(&[broker], crate::limits::FAILOVER, Cluster::kill);
            cluster.disk(broker).wipe();
            cluster.start(&[broker]);
            cluster.await_count(&[broker], "shoal_transferred_bytes_total");
            cluster.cut_power(&[broker]);
            cluster.start(&[broker]);
            cluster.await_whole();
        }
        black_out(cluster);
        freight.finish();
    });
}

/// It is mostly back before anybody has fenced it, and so is still in the in-sync set while it catches up. That may be by a
/// transfer, or batch by batch.
#[test]
fn a_wiped_copy_that_returns_before_a_failover_is_not_lost_with_the_power() {
    under_load(Setup::of(3), |cluster| {
        let freight = light_freight(cluster);
        sleep(Duration::from_secs(8));
        // Each loses its power at another point of its catching up.
        for (broker, pause) in cluster.everyone().into_iter().zip([0, 100, 400].map(Duration::from_millis)) {
            cluster.kill(&[broker]);
            cluster.disk(broker).wipe();
            cluster.start(&[broker]);
            cluster.await_count(&[broker], "shoal_copies");
            sleep(pause);
            cluster.cut_power(&[broker]);
            cluster.start(&[broker]);
            cluster.await_whole();
        }
        black_out(cluster);
        freight.finish();
    });
}
