//! Several client listeners, each with its own addresses and security.

use std::net::SocketAddr;

use shoal_local_cluster::private_address;

use crate::certificates::Authority;
use crate::harness::{Cluster, Expect, Folder, eventually, shoal};

const PASSWORD: &str = "the-first-password";

impl Cluster {
    fn restart_with(&mut self, broker: u16, settings: &[(&'static str, &str)]) {
        self.locks.environment = settings.iter().map(|&(name, value)| (name, value.into())).collect();
        self.kill(&[broker]);
        self.revive(&[broker]).unwrap();
        eventually("the broker's return", || self.view(broker).is_ok());
        self.shell("shoal status --wait 100");
    }

    /// Of `addresses`, those that kcat is told when it asks with these options.
    fn tells(&self, options: &str, addresses: &[SocketAddr]) -> Vec<SocketAddr> {
        let listing = self.shell(&format!("kcat -L {options} | grep ' at '"));
        addresses.iter().copied().filter(|address| listing.contains(&address.to_string())).collect()
    }
}

#[test]
fn a_cluster_moves_to_tls_and_logins_one_broker_at_a_time() {
    let mut cluster = Cluster::of(3);
    cluster.create_topic("t", 6);
    let authority = Authority::new(&cluster.folder, "authority");
    let certificate = authority.issue("broker");
    let (old, new) = ([0, 1, 2].map(|broker| cluster.layout().address(broker)), [0; 3].map(private_address));
    let all = [old, new].concat();
    let plain = format!("-b {}", old[0]);
    let encrypted = format!("-b {} -X ssl.ca.location={}", new[0], authority.file.display());
    let secured = format!(
        "{encrypted} -X security.protocol=SASL_SSL -X sasl.mechanism=PLAIN -X sasl.username=admin -X sasl.password={PASSWORD}"
    );
    let roll = |cluster: &mut Cluster, broker: u16, super_users| {
        let listener = format!(" Secure = sasl_ssl://{} ", new[usize::from(broker)]);
        let settings = [
            ("SHOAL_TLS_CERT", certificate.to_str().unwrap()),
            ("SHOAL_SASL", "true"),
            ("SHOAL_ADMIN_PASSWORD", PASSWORD),
            ("SHOAL_SUPER_USERS", super_users),
            ("SHOAL_LISTEN_PROTOCOL", "PLAINTEXT"),
            ("SHOAL_LISTENERS", &listener),
        ];
        cluster.restart_with(broker, &settings);
    };
    for broker in 0..3 {
        roll(&mut cluster, broker, "User:admin;User:ANONYMOUS");
        eventually("word of the listener", || cluster.tells(&secured, &all) == new[..=usize::from(broker)]);
        assert_eq!(cluster.tells(&plain, &all), old);
        assert_eq!(cluster.shell("shoal status").contains("secure (not on broker"), broker < 2);
    }
    cluster.shell(&format!("for p in 0 1 2 3 4 5; do echo old | kcat -P {plain} -t t -p $p; echo new | kcat -P {secured} -t t -p $p; done"));
    for client in [&plain, &secured] {
        let group = format!("kcat {client} -G g{} -X auto.offset.reset=earliest -q -c 12 t", client.len());
        assert_eq!(cluster.shell(&format!("{group} | sort | uniq -c | xargs")).trim(), "6 new 6 old");
    }
    cluster.shell(&format!("! kcat -L -m 2 {encrypted} -X security.protocol=SSL"));

    // Without its place among the super users, whoever does not log in has only what ACLs give it.
    cluster.shell("shoal acl allow ANONYMOUS describe --cluster");
    roll(&mut cluster, 0, "User:admin");
    let refusal = cluster.shell(&format!("! shoal topic delete t --yes --bootstrap {} 2>&1", old[0]));
    assert!(refusal.to_lowercase().contains("authoriz") || refusal.contains("may not"), "{refusal}");
}

#[test]
fn clients_outside_are_told_the_advertised_address() {
    let (mut cluster, inside) = (Cluster::of(1), private_address(0));
    let outside = private_address(0);
    cluster.restart_with(0, &[("SHOAL_LISTENERS", &format!("outside=PLAINTEXT://{inside}@{outside}"))]);
    assert_eq!(
        cluster.tells(&format!("-b {inside}"), &[inside, outside, cluster.layout().address(0)]),
        [outside]
    );
}

#[test]
fn a_wrong_listener_is_refused_with_its_cause() {
    let [listen, peer, other] = [0; 3].map(private_address);
    for (listeners, cause) in [
        (format!("a=SSL://{other}"), "--tls-cert"),
        (format!("a=SASL_PLAINTEXT://{other}"), "--sasl"),
        (format!("a=TCP://{other}"), "a protocol is PLAINTEXT"),
        (format!("PLAINTEXT://{other}"), "NAME=PROTOCOL://HOST:PORT"),
        (format!("a/b=PLAINTEXT://{other}"), "a listener's name"),
        (format!("a=PLAINTEXT://{other},A=PLAINTEXT://{other}"), "two listeners are called a"),
        (format!("a=PLAINTEXT://{listen}"), "a port of its own"),
        (format!("a=PLAINTEXT://{peer}"), "a port of its own"),
        ("a=PLAINTEXT://0.0.0.0:1".into(), "@HOST:PORT"),
        (format!("a=PLAINTEXT://{other}@0.0.0.0:1"), "clients cannot connect to 0.0.0.0:1"),
        (format!("a=PLAINTEXT://{other}@[::]:1"), "clients cannot connect"),
        (format!("a=PLAINTEXT://{other}@broker7:0"), "clients cannot connect to broker7:0"),
    ] {
        let folder = Folder::new();
        let mut broker =
            shoal(&format!("broker --id 0 --listen {listen} --peer-listen {peer} --listener {listeners}"));
        let said = folder.start("broker", broker.arg("--data-dir").arg(folder.join("data"))).fails();
        assert!(said.contains(cause), "{listeners}: {said}");
    }
}
