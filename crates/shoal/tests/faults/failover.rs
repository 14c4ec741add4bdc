//! Brokers that die or are cut off lose their partitions in time, and get them back.

use std::thread::sleep;
use std::time::Duration;

use crate::limits::{FAILOVER, HALF_DEAD};
use crate::rig::{Broker, Cluster, Probe, Setup, Weather, under_load, wait_for};

type Step = fn(&mut Cluster, &[Broker]);

/// First to another broker, then to the controller.
fn to_each_kind_of_broker(limit: Duration, harm: Step, undo: Step) {
    under_load(Setup::of(6), |cluster| {
        for choose in [Cluster::not_the_controller, Cluster::controller] {
            let victim = [choose(cluster)];
            cluster.assert_failover(&victim, limit, harm);
            undo(cluster, &victim);
            cluster.await_whole();
        }
    });
}

fn mend(cluster: &mut Cluster, _: &[Broker]) {
    cluster.network.mend();
}

#[test]
fn a_killed_broker_is_replaced() {
    to_each_kind_of_broker(FAILOVER, Cluster::kill, Cluster::start);
}

#[test]
fn a_paused_broker_is_replaced() {
    to_each_kind_of_broker(FAILOVER, Cluster::pause, Cluster::resume);
}

#[test]
fn a_machine_without_power_gets_the_short_wait_but_not_twice_in_a_row() {
    under_load(Setup::of(6), |cluster| {
        let victim = [cluster.not_the_controller()];
        let witness = cluster.all_but(&victim)[0];
        assert!(
            cluster.shoal(witness, &["settings", "set", "machine.shortcut.enable=true"]).status.success()
        );
        for evidence in ["its machine has fallen silent", "no answer for 2.3 s, even to TCP"] {
            cluster.assert_failover(&victim, FAILOVER, Cluster::cut_power);
            // Only the controller logs an event, but every broker lists it.
            let event = format!("broker {} fenced: {evidence}", victim[0]);
            wait_for(&event, || cluster.run(witness, "events").contains(&event).then_some(()));
            cluster.start(&victim);
            cluster.await_whole();
        }
    });
}

#[test]
fn an_isolated_broker_is_replaced() {
    to_each_kind_of_broker(FAILOVER, Cluster::isolate, mend);
}

#[test]
fn a_broker_that_hears_but_cannot_send_is_replaced() {
    to_each_kind_of_broker(FAILOVER, Cluster::mute, mend);
}

#[test]
fn a_broker_that_sends_but_cannot_hear_is_replaced_within_six_seconds() {
    to_each_kind_of_broker(HALF_DEAD, Cluster::deafen, mend);
}

#[test]
fn a_broker_whose_disk_hangs_is_replaced_within_six_seconds() {
    to_each_kind_of_broker(HALF_DEAD, Cluster::freeze_disks, Cluster::thaw_disks);
}

#[test]
fn a_leader_that_was_cut_off_and_replaced_acknowledges_nothing() {
    under_load(Setup::of(3), |cluster| {
        let victim = cluster.controller();
        let mut probe =
            Probe::of_new_topic(cluster, "probe", &[&[victim], &cluster.all_but(&[victim])[..]].concat());
        cluster.assert_failover(&[victim], FAILOVER, Cluster::isolate);
        probe.assert_refused(cluster);
        cluster.network.mend();
    });
}

#[test]
fn each_rack_in_turn_loses_power() {
    under_load(Setup::of(9), |cluster| {
        cluster.await_voters(5);
        let controller = cluster.controller();
        for rack in [0, 1, 2].map(|next| cluster.rack_of(controller + next)) {
            cluster.assert_failover(&rack, FAILOVER, Cluster::cut_power);
            cluster.start(&rack);
            cluster.await_whole();
        }
    });
}

#[test]
fn the_controllers_rack_is_cut_off_while_clients_still_reach_it() {
    under_load(Setup::of(9), |cluster| {
        cluster.await_voters(5);
        cluster.assert_failover(&cluster.rack_of(cluster.controller()), FAILOVER, Cluster::isolate);
        cluster.network.mend();
    });
}

#[test]
fn everything_loses_power_again_and_again() {
    under_load(Setup::of(6), |cluster| {
        for _ in 0..3 {
            cluster.cut_power(&cluster.everyone());
            cluster.start(&cluster.everyone());
            cluster.await_whole();
        }
    });
}

#[test]
fn a_slow_network_moves_no_leader_and_still_lets_a_dead_rack_be_replaced() {
    under_load(Setup::of(6), |cluster| {
        let leaders = cluster.leaders();
        cluster.network.set_weather(Weather { delay: Duration::from_millis(100), ..Weather::default() });
        sleep(Duration::from_secs(10));
        assert_eq!(cluster.leaders(), leaders);

        let rack = cluster.rack_of(cluster.controller());
        cluster.assert_failover(&rack, FAILOVER, Cluster::cut_power);
        cluster.start(&rack);
        // Still slow: the returning copies must get back in sync all the same.
    });
}
