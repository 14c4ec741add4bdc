//! Brokers whose deciders have threads of their own, and whose counts of them differ and change.

use crate::rig::{Broker, Cluster, Members, Setup, under_load};

fn start_with_deciders(cluster: &mut Cluster, broker: Broker, count: u32) {
    cluster.start_with(broker, &["--deciders", &count.to_string(), "--pin-deciders"]);
}

fn await_deciders(cluster: &mut Cluster, counts: [u32; 3]) {
    cluster.await_whole();
    for (broker, count) in cluster.everyone().into_iter().zip(counts) {
        cluster.await_growth(&[broker], "shoal_decider_thread_turns_total", 100);
        assert_eq!(cluster.metric(broker, "shoal_deciders"), Some(count.into()));
    }
}

#[test]
fn brokers_that_are_killed_and_come_back_with_other_counts_lose_nothing() {
    under_load(Setup::of(3), |cluster| {
        let mut members = Members::start(cluster, "classic", 2);
        let counts = [4, 2, 16];
        for (broker, count) in cluster.everyone().into_iter().zip(counts) {
            cluster.kill(&[broker]);
            start_with_deciders(cluster, broker, count);
            cluster.await_whole();
        }
        await_deciders(cluster, counts);
        members.await_progress(cluster, 0);

        cluster.stop(2);
        start_with_deciders(cluster, 2, 1);
        await_deciders(cluster, [4, 2, 1]);
        members.await_progress(cluster, 2);
        members.finish();
    });
}

#[test]
fn a_blackout_loses_nothing_whatever_the_counts_before_and_after() {
    under_load(Setup::of(3), |cluster| {
        for counts in [[4, 4, 4], [8, 1, 2], [2, 16, 4]] {
            cluster.cut_power(&cluster.everyone());
            for (broker, count) in cluster.everyone().into_iter().zip(counts) {
                start_with_deciders(cluster, broker, count);
            }
            await_deciders(cluster, counts);
        }
    });
}
