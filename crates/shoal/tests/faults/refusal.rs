//! When a write cannot be made safe it is refused promptly, and when it can again, nobody need step in.

use std::thread::sleep;
use std::time::{Duration, Instant};

use kafka_protocol::ResponseError;

use crate::rig::{Probe, Setup, under_load};

/// Consumers are nudged for up to this long after a fence, and each must be served all the same.
const NUDGES_END: Duration = Duration::from_secs(3);

#[test]
fn the_last_replica_serves_reads_and_refuses_writes_until_a_second_returns() {
    under_load(Setup::of(6), |cluster| {
        cluster.await_voters(5);
        let mut probe = Probe::of_new_topic(cluster, "probe", &[0, 1, 2]);
        let last = probe.await_acknowledgement(cluster);
        cluster.kill(&[1, 2]);
        assert_eq!(probe.assert_refused(cluster), ResponseError::NotEnoughReplicas);
        let began = Instant::now();
        while began.elapsed() < NUDGES_END {
            assert_eq!(probe.read_up_to(cluster, last + 1), Ok(()));
            sleep(Duration::from_millis(50));
        }

        cluster.start(&[1]);
        probe.await_acknowledgement(cluster);
        cluster.start(&[2]);
    });
}

#[test]
fn without_a_controller_majority_only_partitions_that_need_no_decision_take_writes() {
    under_load(Setup::of(6), |cluster| {
        let voters = cluster.await_voters(5);
        let (lost, left) = (&voters[..3], cluster.all_but(&voters[..3]));
        let mut untouched = Probe::of_new_topic(cluster, "untouched", &left);
        let mut needy = Probe::of_new_topic(cluster, "needy", &[left[0], left[1], lost[0]]);
        needy.await_all_in_sync(cluster);
        cluster.kill(lost);
        needy.assert_refused(cluster);
        cluster.await_log(left[0], "waiting for");
        needy.assert_refused(cluster);
        assert!(untouched.write(cluster).is_ok());

        cluster.start(lost);
        needy.await_acknowledgement(cluster);
    });
}
