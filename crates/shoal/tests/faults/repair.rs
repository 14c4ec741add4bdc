//! Brokers come and go, and the cluster looks after itself.

use std::time::Duration;

use crate::limits::FAILOVER;
use crate::rig::{Cluster, Setup, under_load};

#[test]
fn a_rolling_restart_fails_no_write_of_a_client_with_stock_time_outs() {
    under_load(Setup { request_timeout: Duration::from_secs(30), ..Setup::of(6) }, |cluster| {
        for broker in cluster.everyone() {
            cluster.stop(broker);
            cluster.start(&[broker]);
            cluster.await_whole();
        }
    });
}

#[test]
fn the_first_five_voters_die_for_good_and_every_partition_gets_three_copies_again() {
    under_load(Setup::of(12), |cluster| {
        assert!(cluster.shoal(0, &["settings", "set", "rebuild.after.ms=3000"]).status.success());
        for voter in cluster.await_voters(5) {
            cluster.assert_failover(&[voter], FAILOVER, Cluster::kill);
            cluster.await_voters(5);
            cluster.await_whole();
        }
    });
}
