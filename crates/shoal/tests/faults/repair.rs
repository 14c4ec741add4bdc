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
fn the_secret_is_changed_broker_by_broker_and_the_old_one_is_then_refused() {
    under_load(Setup::of(3), |cluster| {
        let (old, new) = (cluster.secrets[0], "another one for the fault tests");
        for secrets in [[old, new], [new, old], [new, ""]] {
            cluster.secrets = secrets;
            for broker in cluster.everyone() {
                cluster.stop(broker);
                cluster.start(&[broker]);
                cluster.await_whole();
            }
        }
        for broker in cluster.everyone() {
            assert!(!cluster.log_of(broker).contains("SHOAL_CLUSTER_SECRET"));
        }
        cluster.stop(0);
        cluster.secrets = [old, ""];
        cluster.start(&[0]);
        assert!(!cluster.await_exit(0).success() && cluster.log_of(0).contains("set SHOAL_CLUSTER_SECRET"));
        cluster.secrets = [new, ""];
        cluster.start(&[0]);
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
