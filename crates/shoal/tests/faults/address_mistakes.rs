//! A mistaken `--floating-ip` harms nobody else and can be undone, and a broker that loses its address gives up its leaders.

use crate::floating::with_addresses;
use crate::limits::FAILOVER;
use crate::rig::{Answer, Broker, Cluster, Floating, wait_for};

/// The broker must say why it waits, and no machine may have taken the address.
fn assert_refused(cluster: &mut Cluster, mistaken: Broker, ip: &str, reason: &str) {
    let rightful = cluster.machines_with(ip);
    cluster.start_with(mistaken, &["--floating-ip", ip]);
    wait_for("it says why it waits", || {
        assert_eq!(cluster.machines_with(ip), rightful);
        let findings = cluster.status_at(mistaken)?.findings;
        findings.iter().any(|it| it.what.contains(ip) && it.what.contains(reason)).then_some(())
    });
}

/// The clients' machine stands in for the router: all the load would stop if a broker took its address.
fn give_a_broker_the_routers_address(floating: Floating, router: &str, reason: &str) {
    with_addresses(floating, |cluster| {
        if floating != Floating::Routed {
            let firewall =
                "add table inet wall; add chain inet wall in { type filter hook input priority 0; }";
            cluster.shell(None, &format!("nft '{firewall}; add rule inet wall in tcp dport 9092 drop'"));
        }
        let mistaken = cluster.not_the_controller();
        cluster.stop(mistaken);
        assert_refused(cluster, mistaken, router, reason);
        cluster.stop(mistaken);
        cluster.await_writes(cluster.running()[0]);
        assert!(cluster.machines_with(router).is_empty());
        cluster.start(&[mistaken]);
    });
}

#[test]
fn the_routers_address_is_not_taken_on_one_segment() {
    give_a_broker_the_routers_address(Floating::Segment, "10.99.0.201", "on the segment has it");
}

#[test]
fn the_routers_address_is_not_taken_on_one_segment_with_ipv6() {
    give_a_broker_the_routers_address(Floating::SegmentIpv6, "fd00::201", "on the segment has it");
}

#[test]
fn the_routers_address_is_not_taken_on_a_routed_network() {
    give_a_broker_the_routers_address(Floating::Routed, "10.99.0.201", "another machine answers there");
}

#[test]
fn another_brokers_addresses_are_not_taken_even_while_it_is_down() {
    with_addresses(Floating::Segment, |cluster| {
        cluster.await_voters(5);
        let [mistaken, other] = cluster.rack_of(cluster.controller() + 1)[..] else { unreachable!() };
        let reason = format!("which broker {other} has");
        cluster.stop(mistaken);
        assert_refused(cluster, mistaken, &format!("10.99.0.{}", other + 1), &reason);
        cluster.stop(mistaken);

        let floating = cluster.floating_address(other).ip().to_string();
        assert_refused(cluster, mistaken, &floating, &reason);
        cluster.stop(other);
        cluster.await_address_holder(other, &cluster.all_but(&[mistaken]));
        cluster.await_status(mistaken, &["retire-address"]);
        cluster.start(&[other]);
        wait_for("the owner is back", || (cluster.answer_at(other) == Answer::ServedBy(other)).then_some(()));
        cluster.stop(mistaken);
        cluster.start(&[mistaken]);
    });
}

#[test]
fn a_broker_does_not_start_with_an_address_that_no_client_would_find() {
    with_addresses(Floating::Segment, |cluster| {
        let mistaken = cluster.not_the_controller();
        cluster.stop(mistaken);
        for ip in ["10.98.0.101", "10.99.0.255"] {
            cluster.start_with(mistaken, &["--floating-ip", ip]);
            assert!(!cluster.await_exit(mistaken).success());
            cluster.await_log(mistaken, &format!("{ip} is not a host's address in the subnet"));
        }
        cluster.start(&[mistaken]);
    });
}

#[test]
fn an_address_that_was_taken_by_mistake_can_be_retired() {
    with_addresses(Floating::Segment, |cluster| {
        let (mistaken, witness, ip) = (cluster.not_the_controller(), cluster.controller(), "10.99.0.254");
        cluster.shell(None, &format!("ip address add {ip}/32 dev tun0"));
        cluster.stop(mistaken);
        cluster.start_with(mistaken, &["--floating-ip", ip, "--floating-ip-no-probe"]);
        wait_for("it is admitted", || {
            let old_address_is_free = cluster.machines_with_address_of(mistaken).is_empty();
            (old_address_is_free && cluster.machines_with(ip) == [mistaken]).then_some(())
        });
        let refusal = cluster.shoal(witness, &["retire-address", ip]).stderr;
        assert!(String::from_utf8_lossy(&refusal).contains("stop it first"));

        cluster.cut_power(&[mistaken]);
        wait_for("an heir has it", || cluster.machines_with(ip).pop());
        cluster.run(witness, &format!("retire-address {ip}"));
        wait_for("nobody has it", || cluster.machines_with(ip).is_empty().then_some(()));
        assert_refused(cluster, mistaken, ip, "is in use");
        cluster.stop(mistaken);
        cluster.start(&[mistaken]);
    });
}

#[test]
fn an_address_comes_back_on_an_interface_that_is_made_anew() {
    for floating in [Floating::Segment, Floating::Routed] {
        with_addresses(floating, |cluster| cluster.make_interface_anew(cluster.not_the_controller()));
    }
}

#[test]
fn a_broker_that_cannot_get_its_address_back_loses_its_leaders_and_its_clients() {
    with_addresses(Floating::Routed, |cluster| {
        let owner = cluster.not_the_controller();
        let (others, ip) = (cluster.all_but(&[owner]), cluster.floating_address(owner).ip());
        cluster.assert_failover(&[owner], FAILOVER, |cluster, _| {
            cluster.harm_hook(owner, "exit 0");
            cluster.shell(Some(owner), &format!("ip address delete {ip}/32 dev tun0"));
        });
        cluster.await_address_holder(owner, &others);
        assert!(cluster.run(others[0], "events").contains("its floating address has been gone"));
        cluster.await_log(owner, "the hook succeeded, but the address is not on this machine");
        cluster.harm_hook(owner, "");
    });
}
