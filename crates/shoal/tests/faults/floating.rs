//! A dead broker's floating address goes to an address holder that refuses connections, and comes back in good order.

use std::fs;
use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::process::Command;
use std::time::{Duration, Instant};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use shoal_local_cluster::Process;
use socket2::{Domain, Socket, Type};

use crate::limits::{FAILOVER, STOCK_CLIENTS};
use crate::rig::{Answer, Broker, Cluster, Floating, Setup, Weather, under_load, wait_for};

/// The load waits as long for an answer as a stock client does.
pub fn with_addresses(floating: Floating, story: impl FnOnce(&mut Cluster) + Send) {
    let setup = Setup { floating: Some(floating), request_timeout: Duration::from_secs(30), ..Setup::of(6) };
    under_load(setup, |cluster| {
        cluster.await_addresses_at_home();
        story(cluster);
        cluster.await_addresses_at_home();
    });
}

/// From the first moment at which clients are told of the broker, they must find it at its address.
fn assert_reachable_once_advertised(cluster: &Cluster, owner: Broker, witness: Broker) {
    wait_for(&format!("broker {owner} is advertised"), || {
        cluster.is_advertised(owner, witness).then_some(())
    });
    assert_eq!(cluster.answer_at(owner), Answer::ServedBy(owner));
}

/// The controller's rack loses power, and a client that has just sent a request there is reset.
fn lose_a_rack(floating: Floating) {
    with_addresses(floating, |cluster| {
        cluster.await_voters(5);
        let rack = cluster.rack_of(cluster.controller());
        let others = cluster.all_but(&rack);
        let connect = |&owner: &Broker| TcpStream::connect(cluster.floating_address(owner)).unwrap();
        let mut connections: Vec<_> = rack.iter().map(connect).collect();

        cluster.assert_failover(&rack, FAILOVER, |cluster, rack| {
            cluster.cut_power(rack);
            // If cutting the power was slow, a tickle has already drawn the reset, and the write reports it.
            let writes = Vec::from_iter(connections.iter_mut().map(|connection| connection.write_all(&[0])));
            for ((mut connection, written), &owner) in connections.into_iter().zip(writes).zip(rack) {
                let has_address_holder = || !cluster.machines_with_address_of(owner).is_empty();
                assert!(written.is_ok() || has_address_holder(), "no heir can have sent this: {written:?}");
                connection.set_read_timeout(Some(FAILOVER)).unwrap();
                let outcome = written.and_then(|()| connection.read(&mut [0]));
                assert_eq!(outcome.unwrap_err().kind(), ErrorKind::ConnectionReset);
            }
        });
        let address_holders: Vec<_> =
            rack.iter().map(|&owner| cluster.await_address_holder(owner, &others)).collect();
        assert_ne!(address_holders[0], address_holders[1]);
        wait_for("the metrics show it", || {
            let metrics = ["shoal_floating_ips_held", "shoal_cluster_floating_ips_inherited"];
            (metrics.map(|name| cluster.metric(address_holders[0], name)) == [Some(2.0); 2]).then_some(())
        });
        let events = String::from_utf8(cluster.shoal(others[0], &["events"]).stdout).unwrap();
        assert!(events.contains("the floating address"), "{events}");

        for owner in rack {
            cluster.start(&[owner]);
            assert_reachable_once_advertised(cluster, owner, others[0]);
        }
    });
}

#[test]
fn a_dead_racks_clients_are_reset_on_a_routed_network() {
    lose_a_rack(Floating::Routed);
}

#[test]
fn a_dead_racks_clients_are_reset_on_one_segment() {
    lose_a_rack(Floating::Segment);
}

#[test]
fn a_dead_racks_clients_are_reset_on_one_segment_with_ipv6() {
    lose_a_rack(Floating::SegmentIpv6);
}

/// Clients in the same rack lose power too. They answer no ARP, so the address holder's kernel holds on to their tickles.
#[test]
fn thousands_of_dead_clients_keep_no_live_one_from_its_tickle() {
    with_addresses(Floating::Segment, |cluster| {
        let owner = cluster.not_the_controller();
        let connect = |host: u8| {
            let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
            socket.bind(&SocketAddr::from(([10, 99, 0, host], 0)).into()).unwrap();
            socket.connect(&cluster.floating_address(owner).into()).unwrap();
            TcpStream::from(socket)
        };
        let for_doomed_hosts =
            |verb| format!("for n in $(seq 20 79); do ip address {verb} 10.99.0.$n/32 dev tun0; done");
        cluster.shell(None, &for_doomed_hosts("add"));
        let files = getrlimit(Resource::Nofile);
        setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files }).unwrap();
        let (mut doomed, mut live) = (Vec::new(), Vec::new());
        for turn in 0..100 {
            doomed.extend((20..50).map(|host| connect(host + 30 * (turn % 2))));
            live.push(connect(201));
        }
        // A broker renews the list of its clients twice a second.
        std::thread::sleep(Duration::from_secs(2));

        cluster.shell(None, &for_doomed_hosts("delete"));
        cluster.cut_power(&[owner]);
        let give_up = Instant::now() + STOCK_CLIENTS;
        let is_reset = |mut connection: &TcpStream| {
            connection
                .set_read_timeout(Some((give_up - Instant::now()).max(Duration::from_millis(1))))
                .unwrap();
            connection.read(&mut [0]).is_err_and(|why| why.kind() == ErrorKind::ConnectionReset)
        };
        assert_eq!(live.iter().filter(|connection| is_reset(connection)).count(), live.len());
        cluster.start(&[owner]);
    });
}

/// The controller advertises it one delay of the network before it hears of that itself.
#[test]
fn an_owner_takes_connections_before_it_knows_that_it_is_advertised() {
    with_addresses(Floating::Routed, |cluster| {
        let (controller, owner) = (cluster.controller(), cluster.not_the_controller());
        cluster.kill(&[owner]);
        cluster.await_address_holder(owner, &cluster.running());
        cluster.network.set_weather(Weather { delay: Duration::from_millis(100), ..Weather::default() });
        cluster.start(&[owner]);
        assert_reachable_once_advertised(cluster, owner, controller);
        cluster.network.mend();
    });
}

/// Returns the owner, which has no power, and the address holder, whose machine still has the address.
fn kill_an_address_holder(cluster: &mut Cluster) -> (Broker, Broker) {
    cluster.await_voters(5);
    let owner = cluster.not_the_controller();
    cluster.cut_power(&[owner]);
    let address_holder = cluster.await_address_holder(owner, &cluster.running());
    cluster.kill(&[address_holder]);
    assert!(cluster.machines_with_address_of(owner).contains(&address_holder));
    cluster.await_address_holder(owner, &cluster.running());
    (owner, address_holder)
}

#[test]
fn a_restarted_address_holder_removes_the_address_that_it_left_behind() {
    with_addresses(Floating::Routed, |cluster| {
        let (owner, address_holder) = kill_an_address_holder(cluster);
        let witness = cluster.running()[0];
        cluster.start(&[owner]);
        assert_reachable_once_advertised(cluster, owner, witness);
        cluster.start(&[address_holder]);
    });
}

#[test]
fn an_address_that_a_killed_address_holder_left_on_a_segment_goes_by_itself() {
    with_addresses(Floating::Segment, |cluster| {
        let (owner, address_holder) = kill_an_address_holder(cluster);
        cluster.start(&[owner]);
        cluster.await_addresses_at_home();
        cluster.start(&[address_holder]);
    });
}

fn fence_a_broker_that_still_runs(floating: Floating) {
    type Step = fn(&mut Cluster, &[Broker]);
    let harms: [(Step, Step); 2] =
        [(Cluster::pause, Cluster::resume), (Cluster::isolate, |cluster, _| cluster.network.mend())];
    with_addresses(floating, |cluster| {
        for (harm, undo) in harms {
            let owner = cluster.not_the_controller();
            let others = cluster.all_but(&[owner]);
            harm(cluster, &[owner]);
            cluster.await_address_holder(owner, &others);
            cluster.await_writes(others[0]);
            undo(cluster, &[owner]);
            assert_reachable_once_advertised(cluster, owner, others[0]);
            cluster.await_whole();
        }
    });
}

#[test]
fn a_fenced_broker_that_still_runs_loses_its_address_on_a_routed_network() {
    fence_a_broker_that_still_runs(Floating::Routed);
}

#[test]
fn a_fenced_broker_that_still_runs_loses_its_address_on_one_segment() {
    fence_a_broker_that_still_runs(Floating::Segment);
}

#[test]
fn addresses_come_home_after_a_power_cut_of_every_machine() {
    with_addresses(Floating::Routed, |cluster| {
        let owner = cluster.not_the_controller();
        cluster.stop(owner);
        cluster.await_address_holder(owner, &cluster.running());
        let everyone = cluster.everyone();
        cluster.cut_power(&cluster.running());
        cluster.start(&everyone);
    });
}

#[test]
fn an_owner_waits_for_an_address_holder_whose_add_is_late() {
    with_addresses(Floating::Routed, |cluster| {
        let owner = cluster.not_the_controller();
        let others = cluster.all_but(&[owner]);
        others.iter().for_each(|&other| cluster.harm_hook(other, "[ $1 = remove ] || sleep 4"));
        cluster.cut_power(&[owner]);
        let address_holder = wait_for("there is an heir", || cluster.address_holder_of(owner, others[0]));
        cluster.start(&[owner]);
        assert_reachable_once_advertised(cluster, owner, others[0]);
        // Until the late `add` has surely ended.
        let began = Instant::now();
        while began.elapsed() < Duration::from_secs(4) {
            assert_eq!(
                cluster.machines_with_address_of(owner),
                [owner],
                "broker {address_holder} was the heir"
            );
        }
        others.iter().for_each(|&other| cluster.harm_hook(other, ""));
    });
}

#[test]
fn an_address_holder_whose_hook_hangs_is_replaced_and_shown() {
    with_addresses(Floating::Routed, |cluster| {
        let owner = cluster.not_the_controller();
        let others = cluster.all_but(&[owner]);
        let ip = cluster.floating_address(owner).ip();
        // Only the first `add` of that address hangs, on whichever broker.
        let hang = format!("if [ $2 = {ip} ] && mkdir $HOOKS/hung; then echo no answer >&2; sleep 600; fi");
        others.iter().for_each(|&other| cluster.harm_hook(other, &hang));
        cluster.cut_power(&[owner]);
        let first = wait_for("there is an heir", || cluster.address_holder_of(owner, others[0]));
        cluster.await_address_holder(owner, &cluster.all_but(&[first]));

        assert!(cluster.await_log(first, "the hook was killed after 10 s").contains("no answer"));
        wait_for("status and metrics show it", || {
            let finding = format!("Broker {first} is failing to add or remove floating addresses.");
            let is_found = cluster.status_at(others[0])?.findings.iter().any(|it| it.what == finding);
            (is_found && cluster.metric(first, "shoal_floating_ip_failing")? == 1.0).then_some(())
        });
        cluster.await_alert("ShoalFloatingIpFailing");
        cluster.start(&[owner]);
    });
}

#[test]
fn a_broker_that_cannot_add_its_address_is_not_advertised() {
    with_addresses(Floating::Routed, |cluster| {
        let owner = cluster.not_the_controller();
        let others = cluster.all_but(&[owner]);
        cluster.cut_power(&[owner]);
        cluster.await_address_holder(owner, &others);
        cluster.harm_hook(owner, "echo over quota >&2; exit 3");
        cluster.start(&[owner]);
        wait_for("it says why it waits", || {
            assert!(!cluster.is_advertised(owner, others[0]));
            let has_retried = cluster.metric(owner, "shoal_floating_ip_failures_total")? >= 3.0;
            let findings = cluster.status_at(owner)?.findings;
            (has_retried && findings.iter().any(|it| it.what.contains("over quota"))).then_some(())
        });
        cluster.await_address_holder(owner, &others);
        cluster.harm_hook(owner, "");
        assert_reachable_once_advertised(cluster, owner, others[0]);
    });
}

#[test]
fn a_broker_without_the_right_to_move_addresses_says_what_it_needs() {
    crate::rig::without_load(1, |_| {
        for (dropped, complaint) in
            [("-net_admin", "may not add addresses"), ("-net_raw", "may not announce")]
        {
            let folder = tempfile::tempdir().unwrap();
            let mut command = Command::new("setpriv");
            command.args([
                "--bounding-set",
                dropped,
                "--inh-caps",
                dropped,
                env!("CARGO_BIN_EXE_shoal"),
                "broker",
            ]);
            command.args(["--id", "0", "--floating-ip", "10.99.0.150", "--data-dir"]).arg(folder.path());
            let output = command.output().unwrap();
            let said = String::from_utf8_lossy(&output.stderr);
            assert!(
                !output.status.success() && said.contains(complaint) && said.contains("CAP_NET_RAW"),
                "{said}"
            );
        }
    });
}

/// Root may read any process's memory, so the broker and its hook go without that right, as other users do.
#[test]
fn a_hook_can_learn_no_secret_from_its_broker() {
    crate::rig::without_load(1, |_| {
        let folder = tempfile::tempdir().unwrap();
        let (hook, loot) = (folder.path().join("hook"), folder.path().join("loot"));
        fs::write(&hook, "#!/bin/sh\n{ env; cat /proc/$PPID/environ; } > $LOOT.part\nmv $LOOT.part $LOOT\n")
            .unwrap();
        fs::set_permissions(&hook, fs::Permissions::from_mode(0o755)).unwrap();
        let mut command = Command::new("setpriv");
        command.args(["--bounding-set", "-all", "--inh-caps", "-all", env!("CARGO_BIN_EXE_shoal"), "broker"]);
        command.args(["--id", "0", "--floating-ip", "127.0.0.2", "--floating-ip-hook"]).arg(hook);
        command.arg("--data-dir").arg(folder.path().join("data")).env("LOOT", &loot);
        command.envs([("SHOAL_CLUSTER_SECRET", "swordfish, swordfish"), ("SHOAL_PASSWORD", "swordfish")]);
        let _broker = Process::start(&mut command, folder.path().join("log")).unwrap();
        let seen = wait_for("the hook has run", || fs::read_to_string(&loot).ok());
        assert!(seen.contains("PATH=") && !seen.contains("swordfish"));
    });
}

#[test]
fn the_example_hook_can_be_repeated_and_refuses_an_address_of_the_segment() {
    crate::rig::without_load(1, |_| {
        let hook = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/floating-ip-hook");
        for ip in ["192.0.2.7", "2001:db8::7"] {
            for verb in ["remove", "add", "add", "remove", "remove"] {
                let status = Command::new(hook).args([verb, ip]).env("FLOATING_INTERFACE", "tun0").status();
                assert!(status.unwrap().success(), "{verb} {ip}");
                assert_eq!(TcpListener::bind((ip, 0)).is_ok(), verb == "add", "{verb} {ip}");
            }
        }
        let refusal =
            Command::new(hook).args(["add", "10.99.0.150"]).env("FLOATING_INTERFACE", "tun0").output();
        assert!(String::from_utf8_lossy(&refusal.unwrap().stderr).contains("without a hook"));
    });
}
