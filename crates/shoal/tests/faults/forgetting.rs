//! A disk that has forgotten what it acknowledged, while only one other copy remembers.

use crate::limits::FAILOVER;
use crate::rig::{Broker, Cluster, Setup, under_load};

/// The forgetful broker is the controller. Each of the other two is then the one that is behind, and the one
/// that remembers. `meanwhile` is what becomes of that one before the other two are back.
fn old_then_empty(meanwhile: fn(&mut Cluster, Broker)) {
    under_load(Setup::of(3), |cluster| {
        let forgetful = cluster.controller();
        let others = cluster.all_but(&[forgetful]);
        cluster.back_up(forgetful);
        for (behind, remembering, empty) in [(others[0], others[1], false), (others[1], others[0], true)] {
            cluster.assert_failover(&[behind], FAILOVER, Cluster::isolate);
            cluster.kill(&[forgetful]);
            if empty {
                cluster.disk(forgetful).wipe()
            } else {
                cluster.disk(forgetful).restore()
            }
            meanwhile(cluster, remembering);
            cluster.start(&[forgetful]);
            cluster.network.mend();
            if !cluster.running().contains(&remembering) {
                cluster.await_log(forgetful, "waiting for");
                cluster.start(&[remembering]);
            }
            cluster.await_whole();
        }
    });
}

#[test]
fn an_old_disk_and_then_an_empty_one_each_while_another_broker_is_behind() {
    old_then_empty(|_, _| {});
}

#[test]
fn the_same_while_the_only_broker_that_remembers_has_lost_power() {
    old_then_empty(|cluster, remembering| cluster.cut_power(&[remembering]));
}

/// Here a controller is at hand all along, and could elect the wrong copy if it believed it.
#[test]
fn an_old_disk_is_not_believed_while_the_only_copy_that_remembers_is_away() {
    under_load(Setup::of(6), |cluster| {
        cluster.await_voters(5);
        let copies = &cluster.view_of(0).unwrap().partitions[0].replica_nodes;
        let [forgetful, behind, remembering] = [0, 1, 2].map(|copy| copies[copy].0);
        cluster.back_up(forgetful);
        cluster.assert_failover(&[behind], FAILOVER, Cluster::isolate);
        cluster.cut_power(&[forgetful, remembering]);
        cluster.disk(forgetful).restore();
        cluster.network.mend();
        cluster.start(&[forgetful]);
        cluster.await_members();
        cluster.await_each_partition(forgetful, "the first partition waits", |partition| {
            partition.partition_index > 0 || partition.leader_id.0 < 0
        });
        cluster.start(&[remembering]);
    });
}
