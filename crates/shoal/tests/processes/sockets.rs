//! Two things that every other test takes for granted: IPv4, and a free file descriptor for each connection.

use std::io::{Read, Write};
use std::net::{Ipv6Addr, SocketAddr, TcpListener, TcpStream};

use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};

use crate::harness::{Cluster, Expect, Folder, PATIENCE, eventually, shoal};

#[test]
fn a_cluster_on_ipv6_replicates_and_serves() {
    let bind = |_| TcpListener::bind((Ipv6Addr::LOCALHOST, 0));
    let Ok(sockets) = (0..6).map(bind).collect::<Result<Vec<_>, _>>() else {
        return eprintln!("SKIPPED: this machine has no IPv6");
    };
    let addresses: Vec<SocketAddr> = sockets.into_iter().map(|it| it.local_addr().unwrap()).collect();
    let (clients, peers) = addresses.split_at(3);
    let join = peers.iter().map(SocketAddr::to_string).collect::<Vec<_>>().join(",");

    let folder = Folder::new();
    let mut brokers = [0, 1, 2].map(|id| {
        let flags = format!("--listen {} --peer-listen {} --join {join}", clients[id], peers[id]);
        let mut broker = shoal(&format!("broker --id {id} --rack rack{id} {flags}"));
        broker.arg("--data-dir").arg(folder.join(&format!("data{id}")));
        folder.start(&format!("broker{id}"), broker.env("SHOAL_CLUSTER_SECRET", "only for the test of IPv6"))
    });
    brokers.iter_mut().for_each(|broker| broker.prints("listening for clients"));
    let mut init = shoal(&format!("init --join {join}"));
    folder.start("init", init.env("SHOAL_CLUSTER_SECRET", "only for the test of IPv6")).succeeds();

    let story = "shoal status --wait 30 --expect 3 && shoal topic create trips --partitions 3 \
        && echo Hamburg | shoal produce trips && shoal consume trips";
    let mut bash = crate::documents::bash(&folder);
    let printed =
        folder.start("shell", bash.arg(story).env("SHOAL_BOOTSTRAP", clients[0].to_string())).succeeds();
    assert!(printed.contains("Hamburg"), "{printed}");
}

/// The kernel tells of a connection only once, so a broker that could not accept it must remember to try again.
#[test]
fn a_client_that_found_the_broker_out_of_files_is_served_once_there_are_some() {
    let cluster = Cluster::of(1);
    let broker = Pid::from_raw(cluster.process(0).id() as i32);
    let limit = getrlimit(Resource::Nofile);
    let usual = prlimit(broker, Resource::Nofile, Rlimit { current: Some(0), ..limit }).unwrap();

    let mut connection = TcpStream::connect(cluster.bootstrap()).unwrap();
    eventually("the broker to complain", || {
        cluster.process(0).output().contains("cannot accept a connection")
    });
    prlimit(broker, Resource::Nofile, usual).unwrap();

    // ApiVersions in version 0, with correlation id 7 and no client id.
    connection.write_all(&[0, 0, 0, 10, 0, 18, 0, 0, 0, 0, 0, 7, 255, 255]).unwrap();
    connection.set_read_timeout(Some(PATIENCE)).unwrap();
    let mut answer = [0; 8];
    connection.read_exact(&mut answer).unwrap();
    assert_eq!(answer[4..], [0, 0, 0, 7]);
}
