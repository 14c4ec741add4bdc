//! One broker stays dead, and the others restart. The cluster goes on wherever that is safe, and else says why not.

use std::time::Instant;

use crate::limits::FAILOVER;
use crate::rig::{Broker, Cluster, Probe, Setup, under_load, wait_for};

/// Every partition of the load takes writes again in time, and the broker's copies have been vouched for.
fn assert_resumes(cluster: &mut Cluster, restarted: &[Broker]) {
    assert_resumes_after(cluster, restarted[0], |cluster| cluster.start(restarted));
}

fn assert_resumes_after(cluster: &mut Cluster, at: Broker, remedy: impl FnOnce(&mut Cluster)) {
    let start = Instant::now();
    remedy(cluster);
    cluster.await_members();
    cluster.await_writes(at);
    await_status(cluster, at, "Every partition takes writes");
    assert!(start.elapsed() <= FAILOVER, "writes resumed only after {:?}", start.elapsed());
}

/// No sync watermark then helps the broker back in.
fn reboot_cleanly(cluster: &mut Cluster, broker: Broker) {
    cluster.stop(broker);
    cluster.disk(broker).clear_memory();
}

fn await_status(cluster: &Cluster, broker: Broker, words: &str) -> String {
    wait_for(&format!("status says {words:?}"), || {
        let status = String::from_utf8(cluster.shoal(broker, &["status"]).stdout).unwrap();
        let status = status.split_whitespace().collect::<Vec<_>>().join(" ");
        status.contains(words).then_some(status)
    })
}

#[test]
fn after_one_voter_of_three_is_killed_the_others_survive_any_restart() {
    let go_unattended = |cluster: &Cluster| _ = cluster.run(0, "settings set auto.gone.after.ms=3000");
    restart_beside_a_killed_voter(go_unattended, |cluster| assert_resumes(cluster, &[0, 1]));
}

#[test]
fn under_the_defaults_only_a_blackout_of_both_needs_the_operator() {
    restart_beside_a_killed_voter(
        |_| {},
        |cluster| {
            cluster.start(&[0, 1]);
            await_status(cluster, 0, "`shoal gone 2`");
            cluster.await_alert("ShoalWaitsForBroker");
            await_status(cluster, 1, "waiting for voters 2 to return");
            assert_resumes_after(cluster, 0, |cluster| _ = cluster.run(1, "gone 2 --yes"));
        },
    );
}

fn restart_beside_a_killed_voter(prepare: fn(&Cluster), end_blackout: fn(&mut Cluster)) {
    under_load(Setup::of(3), |cluster| {
        prepare(cluster);
        cluster.back_up(0);
        cluster.assert_failover(&[2], FAILOVER, Cluster::kill);
        let has_anchors = |broker| cluster.log_of(broker).contains("the quorum now rests on");
        wait_for("the other two are anchors", || (has_anchors(0) || has_anchors(1)).then_some(()));

        reboot_cleanly(cluster, 1);
        assert_resumes(cluster, &[1]);
        cluster.kill(&[0]);
        cluster.disk(0).restore();
        assert_resumes(cluster, &[0]);
        cluster.cut_power(&[0, 1]);
        end_blackout(cluster);
        cluster.start(&[2]);
    });
}

#[test]
fn while_one_voter_of_three_has_no_power_the_others_restart_cleanly_and_a_crash_of_the_machine_waits() {
    under_load(Setup::of(3), |cluster| {
        cluster.assert_failover(&[2], FAILOVER, Cluster::cut_power);
        for broker in [0, 1] {
            reboot_cleanly(cluster, broker);
            assert_resumes(cluster, &[broker]);
        }
        await_status(cluster, 0, "broker 2 may only be cut off");

        cluster.kill(&[0]);
        assert_resumes(cluster, &[0]);
        cluster.kill(&[1]);
        cluster.disk(1).clear_memory();
        cluster.start(&[1]);
        let status = await_status(cluster, 0, "(1) have restarted");
        assert!(status.contains("waiting for voters 2 to return"), "{status}");
        cluster.await_unready(0, "waiting for voters 2 to return");
        cluster.await_alert("ShoalNoController");
        assert_resumes(cluster, &[2]);
    });
}

#[test]
fn while_two_voters_of_five_have_no_power_the_others_restart_cleanly() {
    under_load(Setup::of(5), |cluster| {
        cluster.await_voters(5);
        let rack = cluster.rack_of(0);
        cluster.assert_failover(&rack, FAILOVER, Cluster::cut_power);
        for broker in cluster.running() {
            reboot_cleanly(cluster, broker);
            assert_resumes(cluster, &[broker]);
        }
        cluster.start(&rack);
    });
}

#[test]
fn a_partition_that_needs_three_in_sync_and_has_two_keeps_a_successor() {
    under_load(Setup::of(6), |cluster| {
        cluster.await_voters(5);
        // The first two share a rack, so that the load never lacks more than one copy.
        let [leader, third, second] = [0, 3, 1];
        let mut probe = Probe::of_new_topic(cluster, "strict", &[leader, second, third]);
        assert!(cluster.shoal(leader, &["topic", "set", "strict", "min.insync.replicas=3"]).status.success());
        let last = probe.await_acknowledgement(cluster);

        cluster.assert_failover(&[third], FAILOVER, Cluster::kill);
        await_status(cluster, leader, "Writes are refused on 1 of");
        cluster.await_alert("ShoalPartitionsReadOnly");
        probe.assert_refused(cluster);
        cluster.stop(second);
        cluster.start(&[second]);
        cluster.await_members();
        wait_for("it is vouched for", || {
            let status = await_status(cluster, leader, "Writes are refused on 1 of");
            (!status.contains("catching up")).then_some(())
        });

        let start = Instant::now();
        cluster.kill(&[leader]);
        let mut probe = probe.at(cluster, second);
        wait_for("the last replica serves what was acknowledged", || {
            probe.read_up_to(cluster, last + 1).ok()
        });
        assert!(start.elapsed() <= FAILOVER, "it led only after {:?}", start.elapsed());
        cluster.start(&[leader, third]);
    });
}
