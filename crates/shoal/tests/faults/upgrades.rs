//! From the last release to this build, back, forward again and through the raise, one broker at a time.

use shoal_base::Versions;

use crate::rig::{Build, Cluster, Members, Setup, under_load};

#[test]
fn a_cluster_with_a_classic_group_goes_forward_back_and_through_the_raise() {
    upgrade_under("classic");
}

#[test]
fn so_does_one_with_a_consumer_group() {
    upgrade_under("consumer");
}

fn upgrade_under(protocol: &str) {
    under_load(Setup { build: Build::LastRelease, ..Setup::of(3) }, |cluster| {
        let newest = Versions::SUPPORTED.newest;
        let raise = format!("raise-version {newest}");
        let mut members = Members::start(cluster, protocol, 2);
        members.await_progress(cluster, 0);

        for (build, crashing) in [(Build::Present, 0), (Build::LastRelease, 1), (Build::Present, 2)] {
            cluster.build = build;
            for broker in cluster.everyone() {
                if broker == crashing {
                    cluster.cut_power(&[broker]);
                } else {
                    cluster.stop(broker);
                }
                cluster.start(&[broker]);
                cluster.await_whole();
                members.await_progress(cluster, broker);
                if broker == 1 {
                    assert_raise_is_refused(cluster, &raise);
                }
            }
        }

        cluster.await_status(0, &[&raise]);
        cluster.run(0, &raise);
        cluster.cut_power(&[0]);
        cluster.start(&[0]);
        cluster.await_whole();
        members.resize(3);
        members.await_progress(cluster, 0);

        cluster.stop(1);
        cluster.build = Build::LastRelease;
        cluster.start(&[1]);
        assert!(!cluster.await_exit(1).success());
        cluster.await_log(1, "newer Shoal");
        cluster.build = Build::Present;
        cluster.start(&[1]);
        cluster.await_whole();
        members.await_progress(cluster, 1);
        members.finish();
        assert_eq!(cluster.status_at(1).unwrap().cluster_version, Some(newest));
    });
}

/// Brokers 0 and 2 have different builds, so each build gets the request.
fn assert_raise_is_refused(cluster: &Cluster, raise: &str) {
    for broker in [0, 2] {
        let output = cluster.shoal(broker, &Vec::from_iter(raise.split(' ')));
        assert!(String::from_utf8_lossy(&output.stderr).contains("is not supported by broker"), "{output:?}");
    }
}
