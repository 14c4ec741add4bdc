//! Unmodified clients and tools log in by every means, and are held to the ACLs.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::process::Command;

use shoal_auth::{Hash, Password};
use shoal_client::{Login, Mechanism};
use shoal_local_cluster::Locks;

use crate::certificates::Authority;
use crate::harness::{Cluster, Expect, Folder, PATIENCE, eventually, shoal};
use crate::kcat::Kcat;

pub const ADMIN_PASSWORD: &str = "tortoise-0fa1c3";
const PASSWORD: &str = "marmot-77b2e9";
const CONSUMER: &str = "consumer.ConsoleConsumer";

pub fn with_passwords(mut locks: Locks) -> Locks {
    let settings = [("SHOAL_SASL", "true"), ("SHOAL_ADMIN_PASSWORD", ADMIN_PASSWORD), ("SHOAL_LOG", "trace")];
    locks.environment.extend(settings.map(|(name, value)| (name, value.into())));
    locks.client.login =
        Some(Login::new(Mechanism::Scram(Hash::Sha512), "admin", Password::new(ADMIN_PASSWORD)));
    locks
}

/// TLS, with passwords and certificates both taken.
struct Locked {
    cluster: Cluster,
    authority: Authority,
}

impl Locked {
    fn new() -> Self {
        let folder = Folder::new();
        let authority = Authority::new(&folder, "authority");
        let mut locks = with_passwords(authority.locks());
        locks.environment.push(("SHOAL_TLS_CLIENT_CA", authority.file.clone().into()));
        let mut cluster = Cluster::locked(3, folder, locks);
        cluster.create_topic("trips", 1);
        Self { cluster, authority }
    }

    /// The option that gives a Java tool these settings, and our authority.
    fn java(&self, name: &str, settings: &str) -> String {
        let trust =
            format!("ssl.truststore.type=PEM\nssl.truststore.location={}\n", self.authority.file.display());
        format!("--command-config {}", self.cluster.file(name, &(trust + settings)))
    }

    fn java_login(&self, mechanism: &str, user: &str, password: &str) -> String {
        let module = if mechanism == "PLAIN" { "plain.Plain" } else { "scram.Scram" };
        let module = format!("org.apache.kafka.common.security.{module}LoginModule");
        let login = format!(r#"sasl.jaas.config={module} required username="{user}" password="{password}";"#);
        let settings = format!("security.protocol=SASL_SSL\nsasl.mechanism={mechanism}\n{login}");
        self.java(&format!("{user}-{mechanism}.properties"), &settings)
    }

    #[track_caller]
    fn as_admin(&self, class: &str, arguments: &str, expected: &[&str]) -> String {
        let admin = self.java_login("SCRAM-SHA-256", "admin", ADMIN_PASSWORD);
        self.cluster.tool(class, &format!("{admin} {arguments}"), expected)
    }

    /// Ann has a password, and Cal a certificate. Both may write and read `trips`.
    fn enrol(&self) {
        for mechanism in ["SCRAM-SHA-256", "SCRAM-SHA-512"] {
            let add = format!("--alter --user ann --add-config {mechanism}=[password={PASSWORD}]");
            self.as_admin("ConfigCommand", &add, &["Completed"]);
        }
        let both = "--add --allow-principal User:ann --allow-principal User:CN=cal,O=Freight";
        let resources = "--topic trip --group dispatch --resource-pattern-type prefixed";
        self.as_admin("AclCommand", &format!("{both} --producer --consumer {resources}"), &["Adding ACLs"]);
    }

    fn kcat_means(&self, certificate: &Path) -> [String; 4] {
        let (authority, certificate) = (self.authority.file.display(), certificate.display());
        let sasl =
            format!("security.protocol=sasl_ssl sasl.username=ann sasl.password={PASSWORD} sasl.mechanism");
        [
            format!("{sasl}=SCRAM-SHA-256"),
            format!("{sasl}=SCRAM-SHA-512"),
            format!("{sasl}=PLAIN"),
            format!(
                "security.protocol=ssl ssl.certificate.location={certificate} ssl.key.location={certificate}"
            ),
        ]
        .map(|means| {
            format!("{means} ssl.ca.location={authority} ssl.endpoint.identification.algorithm=none")
        })
    }

    fn assert_discreet(&self) {
        for log in (0..3).map(|broker| self.cluster.process(broker).output()) {
            let secret = self.cluster.layout().secret().unwrap();
            assert!(
                [ADMIN_PASSWORD, PASSWORD, &secret, "PRIVATE KEY"].iter().all(|secret| !log.contains(secret))
            );
        }
    }
}

#[test]
fn kcat_writes_and_reads_with_scram_plain_and_a_certificate() {
    let locked = Locked::new();
    locked.enrol();
    let Locked { cluster, authority } = &locked;
    for (count, means) in (0..).zip(locked.kcat_means(&authority.issue("cal"))) {
        let options = Vec::from_iter(means.split(' ').flat_map(|setting| ["-X", setting]));
        let kcat = Kcat { folder: &cluster.folder, bootstrap: cluster.bootstrap(), topic: "trips" };
        kcat.produce(count * 100..count * 100 + 100, &options);
        let run = |name: &str, arguments: &str| {
            let mut kcat = Command::new("kcat");
            kcat.args(["-b", &cluster.bootstrap()]).args(&options).args(arguments.split(' '));
            cluster.folder.start(&format!("{name}-{count}"), &mut kcat)
        };
        assert_eq!(run("read", "-C -t trips -e -q").succeeds().lines().count() as u32, count * 100 + 100);
        run("pry", "-L -t payroll").prints("Topic authorization failed");
    }
    locked.assert_discreet();
}

#[test]
fn the_java_client_writes_and_reads_in_a_group_with_scram_plain_and_a_certificate() {
    let locked = Locked::new();
    locked.enrol();
    let keys = locked.authority.issue("cal");
    let certified =
        format!("security.protocol=SSL\nssl.keystore.type=PEM\nssl.keystore.location={}", keys.display());
    let means = [
        (locked.java_login("SCRAM-SHA-512", "ann", PASSWORD), "Oslo"),
        (locked.java_login("PLAIN", "ann", PASSWORD), "Riga"),
        (locked.java("cal.properties", &certified), "Bern"),
    ];
    for (means, city) in &means {
        locked.cluster.start_tool("ConsoleProducer", &format!("{means} --topic trips"), city).succeeds();
        let read = format!("{means} --topic trips --from-beginning --max-messages 1 --group");
        locked.cluster.tool(CONSUMER, &format!("{read} dispatch"), &[city]);
        locked
            .cluster
            .start_tool(CONSUMER, &format!("{read} audit"), "")
            .prints("GroupAuthorizationException");
    }
    let guess = locked.java_login("PLAIN", "admin", PASSWORD);
    locked
        .cluster
        .start_tool("TopicCommand", &format!("{guess} --list"), "")
        .prints("invalid username or password");
    locked.assert_discreet();
}

#[test]
fn kafkas_tools_manage_users_and_acls_which_outlast_every_broker() {
    let mut locked = Locked::new();
    locked.enrol();
    locked.as_admin("AclCommand", "--add --deny-principal User:ann --operation Describe --topic trips", &[]);
    locked.cluster.kill(&[0, 1, 2]);
    locked.cluster.revive(&[0, 1, 2]).unwrap();
    locked.cluster.await_all("the restart", PATIENCE, |view| view.live_brokers() == 3).unwrap();

    let users = "are SCRAM-SHA-256=iterations=4096, SCRAM-SHA-512=iterations=4096";
    locked.as_admin("ConfigCommand", "--describe --user ann", &[users]);
    let bearing = "--list --topic trips --resource-pattern-type match";
    locked.as_admin("AclCommand", bearing, &["name=trip, patternType=PREFIXED", "permissionType=DENY"]);
    let list = format!("{} --list", locked.java_login("SCRAM-SHA-256", "ann", PASSWORD));
    assert!(!locked.cluster.tool("TopicCommand", &list, &[]).contains("trips"));
    locked.cluster.start_tool("AclCommand", &list, "").prints("ClusterAuthorizationException");

    locked.as_admin("AclCommand", "--remove --force --topic trips", &[]);
    locked.cluster.tool("TopicCommand", &list, &["trips"]);
    locked.as_admin("ConfigCommand", "--alter --user ann --delete-config SCRAM-SHA-256", &["Completed"]);
    locked.cluster.start_tool("TopicCommand", &list, "").prints("SaslAuthenticationException");
}

#[test]
fn without_passwords_only_a_certificate_of_the_authority_gets_in() {
    let folder = Folder::new();
    let (authority, forger) = (Authority::new(&folder, "authority"), Authority::new(&folder, "forger"));
    let mut locks = Locks { client: authority.client(Some(&authority.issue("root"))), ..authority.locks() };
    locks.environment.push(("SHOAL_TLS_CLIENT_CA", authority.file.clone().into()));
    locks.environment.push(("SHOAL_SUPER_USERS", "User:CN=root,O=Freight".into()));
    let cluster = Cluster::locked(1, folder, locks);
    let events = |name: &str, certificate: Option<&Path>| {
        let mut command = shoal(&format!("events --bootstrap {}", cluster.bootstrap()));
        command
            .env("SHOAL_TLS_CA", &authority.file)
            .envs(certificate.map(|file| ("SHOAL_CLIENT_CERT", file)));
        cluster.folder.start(name, &mut command)
    };
    events("root", Some(&authority.issue("root"))).succeeds();
    let refusal = events("guest", Some(&authority.issue("guest"))).fails();
    assert!(refusal.contains("this user may not do that to the cluster"), "{refusal}");
    events("forged", Some(&forger.issue("root"))).fails();
    events("nobody", None).fails();
}

#[test]
fn a_stranger_is_cut_off_for_any_real_request_for_a_large_one_and_for_silence() {
    let mut cluster = Cluster::locked(1, Folder::new(), with_passwords(Locks::default()));
    let metadata = [0, 0, 0, 14, 0, 3, 0, 0, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0];
    for (words, why) in [(&metadata[..], "not logged in"), (&[0, 1, 0, 0], ""), (&[], "LoginTimedOut")] {
        let mut socket = TcpStream::connect(cluster.layout().address(0)).unwrap();
        // Sooner than silence would end it.
        socket.set_read_timeout(Some(if words.is_empty() { PATIENCE } else { PATIENCE / 15 })).unwrap();
        socket.write_all(words).unwrap();
        assert_eq!(socket.read(&mut [0]).unwrap(), 0);
        eventually(why, || cluster.process(0).output().contains(why));
    }
    cluster.create_topic("trips", 1);
}

#[test]
fn the_commands_take_the_properties_of_kafkas_tools_before_the_environment() {
    let locked = Locked::new();
    let (right, wrong) = ("SCRAM-SHA-512", "PLAIN");
    let (right, wrong) =
        (locked.java_login(right, "admin", ADMIN_PASSWORD), locked.java_login(wrong, "admin", "no"));
    let trust = locked.authority.file.display();
    let printed = locked.cluster.shell(&format!(
        "SHOAL_USER=nobody SHOAL_PASSWORD=no shoal topic list {right} \
         && ! SHOAL_TLS_CA={trust} SHOAL_USER=admin SHOAL_PASSWORD={ADMIN_PASSWORD} shoal topic list {wrong} \
         && ! shoal topic list {right} --user nobody"
    ));
    assert!(printed.contains("trips"), "{printed}");
}
