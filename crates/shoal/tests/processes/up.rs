//! `shoal up`.

use std::net::{SocketAddr, TcpStream};

use shoal_local_cluster::{Layout, LocalCluster, Process, Signal, private_address};

use crate::harness::{Cluster, Expect, Folder, eventually, new_topic, shoal};
use crate::kcat::Kcat;

fn up(folder: &Folder, log: &str, address: SocketAddr) -> Process {
    let mut command = shoal(&format!("up --brokers 3 --racks 3 --listen {address}"));
    let mut up = folder.start(log, command.arg("--data-dir").arg(folder.join("data")));
    up.prints(&format!("Connect any Kafka client to {address}"));
    up
}

fn any_broker_listens(first: SocketAddr) -> bool {
    (0..6).any(|port| TcpStream::connect((first.ip(), first.port() + port)).is_ok())
}

#[test]
fn ctrl_c_stops_every_broker_and_the_data_is_there_next_time() {
    let (folder, address) = (Folder::new(), private_address(3));
    let kcat = Kcat { folder: &folder, bootstrap: address.to_string(), topic: "trips" };
    let mut first = up(&folder, "first", address);
    let client = shoal_client::Client::new(shoal_client::Config::new(vec![address.to_string()]));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(client.create_topic(&new_topic("trips", 1, 3))).unwrap();
    kcat.produce(0..1_000, &[]);
    first.signal(Signal::INT);
    first.succeeds();
    assert!(!any_broker_listens(address));

    let _second = up(&folder, "second", address);
    kcat.produce(1_000..1_100, &[]);
    kcat.expect(0..1_100);
}

#[test]
fn brokers_die_with_it_even_if_it_is_killed() {
    let (folder, address) = (Folder::new(), private_address(3));
    let mut up = up(&folder, "up", address);
    assert!(any_broker_listens(address));
    up.signal(Signal::KILL);
    eventually("the brokers to die", || !any_broker_listens(address));
}

/// As when Kubernetes makes every pod anew.
#[test]
fn a_whole_cluster_comes_back_at_other_addresses() {
    let mut before = Cluster::of(3);
    before.create_topic("trips", 1);
    before.shell("echo Oslo | shoal produce trips");
    before.kill(&[0, 1, 2]);
    let after =
        LocalCluster::start(Layout { first_address: private_address(3), ..before.layout().clone() }).unwrap();
    let there = format!("export SHOAL_BOOTSTRAP={}", after.layout().address(0));
    let said = before.shell(&format!("{there}; echo Riga | shoal produce trips && shoal consume trips"));
    assert!(said.ends_with("Oslo\nRiga\n"), "{said}");
}

/// A new folder needs a claim, as a reboot does. The tiered topic is deleted there.
#[test]
fn it_claims_its_object_store_by_itself() {
    let (folder, address) = (Folder::new(), private_address(3));
    let up_with = |store: &str| {
        let mut command = shoal(&format!("up --listen {address} --object-store"));
        let mut up =
            folder.start(store, command.arg(folder.join(store)).arg("--data-dir").arg(folder.join("data")));
        up.prints("Connect any Kafka client");
        up
    };
    let run = |words: &str| {
        folder.start("command", &mut shoal(&format!("{words} --bootstrap {address}"))).succeeds()
    };
    let has_objects = |store: &str| {
        let mut find = std::process::Command::new("find");
        !find.arg(folder.join(store)).args(["-name", "0000*-*"]).output().unwrap().stdout.is_empty()
    };
    let mut first = up_with("old");
    run("topic create trips --partitions 1 --set remote.storage.enable=true --set local.retention.ms=1000");
    Kcat { folder: &folder, bootstrap: address.to_string(), topic: "trips" }.produce(0..10, &[]);
    eventually("an upload", || has_objects("old"));
    first.signal(Signal::INT);
    first.succeeds();

    std::fs::rename(folder.join("old"), folder.join("new")).unwrap();
    let _second = up_with("new");
    run("topic delete trips --yes");
    eventually("the objects to go", || !has_objects("new"));
}
