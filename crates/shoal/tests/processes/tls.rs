//! TLS for clients and between brokers.

use std::fs;
use std::net::{IpAddr, SocketAddr};

use kafka_protocol::messages::MetadataRequest;
use shoal_client::{Client, Config, Connection, Error, Security};
use shoal_local_cluster::private_address;

use crate::certificates::Authority;
use crate::harness::{Cluster, Expect, Folder, PATIENCE, eventually, shoal};
use crate::http::get;

fn connect(cluster: &Cluster, security: Security) -> Result<Connection, Error> {
    let (address, config) = (cluster.layout().address(0), Config { security, ..Config::new(Vec::new()) });
    cluster.ask(async |_| Connection::open(&address.to_string(), &config).await)
}

fn await_log(cluster: &Cluster, broker: u16, text: &str) {
    eventually(text, || cluster.process(broker).output().contains(text));
}

#[test]
fn records_large_and_small_cross_tls_unharmed_when_a_leader_is_killed() {
    let folder = Folder::new();
    let authority = Authority::new(&folder, "authority");
    let mut locks = authority.locks();
    locks.environment.push(("SHOAL_TLS_PEER_CA", authority.file.clone().into()));
    let mut cluster = Cluster::locked(3, folder, locks);
    let load =
        "--topics 1 --partitions 6 --producers 4 --rate 200 --bytes 100-400000 --warm-up 1 --seconds 4";
    let mut bench =
        shoal(&format!("bench --bootstrap {} {load} --threads 2 --keep-topics", cluster.bootstrap()));
    let mut bench = cluster.folder.start("bench", bench.arg("--tls-ca").arg(&authority.file));
    bench.prints("measuring");
    cluster.kill_a_leader();
    bench.succeeds();
}

#[test]
fn a_new_certificate_is_used_without_a_restart_and_a_broken_one_is_not() {
    let folder = Folder::new();
    let (old, new) = (Authority::new(&folder, "old"), Authority::new(&folder, "new"));
    let cluster = Cluster::locked(1, folder, old.locks());
    assert!(connect(&cluster, Security::default()).is_err());
    assert!(matches!(connect(&cluster, new.client(None)), Err(Error::Tls(_))));
    let mut earlier = connect(&cluster, old.client(None)).unwrap();

    fs::write(cluster.folder.join("broker.pem"), "-----BEGIN CERT").unwrap();
    await_log(&cluster, 0, "keeping the old certificates");
    connect(&cluster, old.client(None)).unwrap();

    new.issue("broker");
    eventually("the new certificate", || connect(&cluster, new.client(None)).is_ok());
    assert!(matches!(connect(&cluster, old.client(None)), Err(Error::Tls(_))));
    cluster.ask(async |_| earlier.call(&MetadataRequest::default()).await).unwrap();
}

#[test]
fn a_broker_that_has_the_secret_but_not_the_demanded_certificate_stays_out() {
    let folder = Folder::new();
    let (authority, forger) = (Authority::new(&folder, "authority"), Authority::new(&folder, "forger"));
    let mut locks = authority.locks();
    locks.environment.push(("SHOAL_TLS_PEER_CA", authority.file.clone().into()));
    let mut cluster = Cluster::locked(3, folder, locks.clone());
    let forged = vec![("SHOAL_TLS_CERT", forger.issue("forged").into())];
    for (environment, complaint) in
        [(forged, "cannot start TLS with peer"), (Vec::new(), "has no --tls-cert")]
    {
        cluster.kill(&[2]);
        cluster.await_all("the loss", PATIENCE, |view| view.live_brokers() == 2).unwrap();
        cluster.locks.environment = environment;
        cluster.revive(&[2]).unwrap();
        eventually(complaint, || (0..3).any(|broker| cluster.process(broker).output().contains(complaint)));
        assert_eq!(cluster.view(0).unwrap().live_brokers(), 2);
    }
    cluster.kill(&[2]);
    cluster.locks = locks;
    cluster.revive(&[2]).unwrap();
    cluster.await_all("the return", PATIENCE, |view| view.live_brokers() == 3).unwrap();
}

/// Every loopback address is already on this machine, so the hook has nothing to do.
#[test]
fn a_floating_address_takes_only_tls_and_is_the_one_that_clients_are_told() {
    let folder = Folder::new();
    let authority = Authority::new(&folder, "authority");
    let floating = private_address(1);
    let IpAddr::V4(private) = floating.ip() else { unreachable!() };
    let [_, first, second, third] = private.octets();
    // Private addresses lie in the upper half of 127/8.
    let own = SocketAddr::from(([127, first & 127, second, third], floating.port()));
    let mut broker = shoal(&format!(
        "broker --id 0 --listen {own} --peer-listen {}:0 --floating-ip {} --floating-ip-hook true",
        own.ip(),
        floating.ip()
    ));
    broker.arg("--data-dir").arg(folder.join("data")).arg("--tls-cert").arg(authority.issue("broker"));
    let mut broker = folder.start("broker", &mut broker);
    broker.prints(&format!("listening for clients on {floating}"));

    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let plain = Config::new(vec![floating.to_string()]);
    assert!(runtime.block_on(Connection::open(&floating.to_string(), &plain)).is_err());
    let client = Client::new(Config { security: authority.client(None), ..plain });
    let told = runtime.block_on(client.metadata(None)).unwrap().brokers.remove(0);
    assert_eq!(format!("{}:{}", &*told.host, told.port), floating.to_string());
}

#[test]
fn status_is_not_healthy_while_clients_cannot_believe_a_broker() {
    let folder = Folder::new();
    let (authority, stranger) = (Authority::new(&folder, "authority"), Authority::new(&folder, "stranger"));
    let mut cluster = Cluster::locked(3, folder, authority.locks());
    cluster.create_topic("trips", 3);
    cluster.kill(&[2]);
    cluster.locks.environment = vec![("SHOAL_TLS_CERT", stranger.issue("unknown").into())];
    cluster.revive(&[2]).unwrap();
    let status = format!("shoal status --tls-ca '{}' || true", authority.file.display());
    eventually("word of the certificate", || {
        let said = cluster.shell(&status);
        said.starts_with("Degraded.") && said.contains("broker 2 fails at TLS")
    });
}

#[test]
fn the_dashboard_follows_a_new_authority() {
    let folder = Folder::new();
    let (old, new) = (Authority::new(&folder, "old"), Authority::new(&folder, "new"));
    let trusted = folder.join("trusted.crt");
    fs::copy(&old.file, &trusted).unwrap();
    let mut locks = old.locks();
    locks.environment.push(("SHOAL_TLS_PEER_CA", trusted.clone().into()));
    let cluster = Cluster::locked(1, folder, locks);
    let overview = || get(&cluster, "https", "/overview.json", &["--insecure"]).1;
    overview();

    fs::copy(&new.file, &trusted).unwrap();
    new.issue("broker");
    eventually("the new certificate", || connect(&cluster, new.client(None)).is_ok());
    // A connection that stands would hide whom the dashboard believes, so the broker's own is withdrawn.
    fs::copy(Authority::new(&cluster.folder, "other").file, &trusted).unwrap();
    eventually("the dashboard to disbelieve the broker", || overview().contains("TLS failed"));
    fs::copy(&new.file, &trusted).unwrap();
    eventually("the dashboard to believe it again", || {
        let page = overview();
        page.contains("traffic") && !page.contains("TLS failed")
    });
}
