//! Where nobody can vouch for a disk the cluster waits, says for whom, and lets an operator overrule it.
//! The survivor here does hold every write, so the check at the end must find none lost.

use crate::rig::{Cluster, Probe, Setup, under_load};

fn lose_two_of_three_and_take_over(cluster: &mut Cluster) {
    cluster.cut_power(&[1, 2]);
    let advice = cluster.await_log(0, "--take-over ");
    let (term, risk) = advice.split_once(", ").unwrap();
    assert!(risk.contains("loses"));

    cluster.stop(0);
    cluster.start_with(0, &["--take-over", term]);
    assert_eq!(cluster.await_voters(1), [0]);
    // That settles who decides. It does not vouch for the copies on a disk that has restarted.
    cluster.await_each_partition(0, "nobody leads", |partition| partition.leader_id.0 < 0);
}

#[test]
fn the_last_voter_takes_over_and_the_others_rejoin() {
    under_load(Setup::of(3), |cluster| {
        lose_two_of_three_and_take_over(cluster);
        Probe::of_new_topic(cluster, "new", &[0]);
        cluster.start(&[1, 2]);
        cluster.await_voters(3);
    });
}

#[test]
fn a_leader_is_forced_only_after_the_risk_is_named_and_empty_brokers_then_copy_it() {
    under_load(Setup::of(3), |cluster| {
        lose_two_of_three_and_take_over(cluster);
        let unconfirmed = cluster.shoal(0, &["force-leader"]);
        let warning = String::from_utf8_lossy(&unconfirmed.stdout);
        assert!(!unconfirmed.status.success());
        assert!(warning.contains("waiting for broker") && warning.contains("may lose"), "{warning}");
        assert!(cluster.led_by(0).is_empty());

        let confirmed = cluster.shoal(0, &["force-leader", "--yes"]);
        assert!(confirmed.status.success(), "{confirmed:?}");
        cluster.await_each_partition(0, "it leads", |partition| partition.leader_id.0 == 0);
        [1, 2].into_iter().for_each(|broker| cluster.disk(broker).wipe());
        cluster.start(&[1, 2]);
    });
}
