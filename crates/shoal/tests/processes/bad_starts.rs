//! A mistake at start-up ends in one sentence that says what is wrong and what to do.

use std::net::TcpListener;
use std::process::Command;

use shoal_local_cluster::{Layout, Locks, private_address};

use crate::harness::{Cluster, Expect, Folder, PATIENCE, eventually, shoal};
use crate::logins::{ADMIN_PASSWORD, with_passwords};

/// Runs `command`, and expects it to end by naming each of `culprits`. Gives all that it printed.
fn refuses(command: &mut Command, culprits: &[&str]) -> String {
    let output = Folder::new().start("mistake", command).fails();
    let sentence = output.lines().next_back().unwrap_or_default();
    assert!(sentence.starts_with("error: ") && !output.contains("panicked"), "{output}");
    for culprit in culprits {
        assert!(sentence.contains(culprit), "it does not mention {culprit:?}: {sentence}");
    }
    output
}

/// A broker that would join `cluster`, from addresses and a folder of its own.
fn newcomer(cluster: &Cluster, id: u16) -> Broker {
    let own = Layout { first_address: private_address(1), ..cluster.layout().clone() };
    Broker {
        id,
        secret: own.secret().unwrap(),
        data_dir: cluster.folder.join(&format!("newcomer-{id}")).display().to_string(),
        listen: own.address(0).to_string(),
        peer_listen: own.peer_address(0).to_string(),
        join: cluster.layout().peer_address(0).to_string(),
    }
}

struct Broker {
    id: u16,
    secret: String,
    data_dir: String,
    listen: String,
    peer_listen: String,
    join: String,
}

impl Broker {
    fn command(&self) -> Command {
        let Self { id, secret, data_dir, listen, peer_listen, join } = self;
        let mut command = shoal(&format!(
            "broker --id {id} --rack rack0 --listen {listen} --peer-listen {peer_listen} --join {join}"
        ));
        command.args(["--data-dir", data_dir]).env("SHOAL_CLUSTER_SECRET", secret);
        command
    }
}

#[test]
fn a_wrong_flag() {
    let mistakes = [
        ("broker --rak rack0", "--rack"),
        ("broker --id seven", "seven"),
        ("brokr", "broker"),
        ("up --brokers 0", "at least one"),
        ("bench --share 2/2", "I/N"),
        ("bench --bytes 4", "20 bytes"),
    ];
    for (arguments, culprit) in mistakes {
        assert_eq!(refuses(&mut shoal(arguments), &[culprit]).lines().count(), 1, "{arguments}");
    }
}

#[test]
fn no_cluster_to_put_load_on() {
    let nobody = private_address(1).to_string();
    refuses(&mut shoal(&format!("bench --bootstrap {nobody}")), &[&nobody, "shoal up"]);
    let other = private_address(2).to_string();
    for command in ["status", "topic list"] {
        refuses(&mut shoal(&format!("{command} --bootstrap {nobody},{other}")), &[&nobody, &other]);
    }
}

#[test]
fn a_taken_port() {
    let cluster = Cluster::of(1);
    let taken = private_address(1).to_string();
    let _listener = TcpListener::bind(&taken).unwrap();
    refuses(&mut Broker { listen: taken.clone(), ..newcomer(&cluster, 1) }.command(), &[&taken, "--listen"]);
    let broker = Broker { peer_listen: taken.clone(), ..newcomer(&cluster, 1) };
    refuses(&mut broker.command(), &[&taken, "--peer-listen"]);
    refuses(shoal(&format!("up --listen {taken} --data-dir")).arg(cluster.folder.join("up")), &[&taken]);
}

#[test]
fn a_floating_address_that_cannot_work() {
    let folder = Folder::new();
    let (own, peers) = (private_address(1), private_address(1));
    let (everywhere, own_ip) = (format!("0.0.0.0:{}", own.port()), own.ip().to_string());
    for (listen, ip, hook, culprit) in [
        (&everywhere, "192.0.2.1", "true", "give --listen this machine's own address"),
        (&own.to_string(), &own_ip, "true", "used for nothing else"),
        (&own.to_string(), "192.0.2.1", "/etc/passwd", "--floating-ip-hook"),
    ] {
        let flags =
            format!("--listen {listen} --peer-listen {peers} --floating-ip {ip} --floating-ip-hook {hook}");
        refuses(shoal(&format!("broker --id 0 {flags} --data-dir")).arg(folder.join("data")), &[culprit]);
    }
}

#[test]
fn a_missing_or_wrong_secret() {
    let mut cluster = Cluster::of(2);
    refuses(newcomer(&cluster, 2).command().env_remove("SHOAL_CLUSTER_SECRET"), &["SHOAL_CLUSTER_SECRET"]);
    let stranger =
        Broker { secret: "long enough, but not the cluster's secret".to_owned(), ..newcomer(&cluster, 2) };
    refuses(&mut stranger.command(), &["SHOAL_CLUSTER_SECRET"]);
    assert_eq!(cluster.view(0).unwrap().live_brokers(), 2);

    let _welcome = cluster.folder.start("newcomer", &mut newcomer(&cluster, 2).command());
    cluster.await_all("the newcomer", PATIENCE, |view| view.live_brokers() == 3).unwrap();
}

#[test]
fn a_broker_id_that_is_in_use() {
    let mut cluster = Cluster::of(3);
    // Broker 0 is also the one that it joins through.
    for id in [0, 2] {
        refuses(&mut newcomer(&cluster, id).command(), &["--id"]);
    }
    cluster.create_topic("still-works", 3);
}

#[test]
fn a_list_of_data_folders() {
    let folder = Folder::new();
    for list in ["a,/b", "a, b", "a,"] {
        refuses(shoal("broker --id 0 --data-dir").arg(folder.join(list)), &["--data-dir takes one folder"]);
    }
    assert_eq!(std::fs::read_dir(folder.join("")).unwrap().count(), 0);
}

#[test]
fn a_data_folder_that_is_locked() {
    let mut cluster = Cluster::of(1);
    let data_dir = cluster.layout().data_dir(0).display().to_string();
    refuses(&mut Broker { data_dir: data_dir.clone(), ..newcomer(&cluster, 0) }.command(), &[&data_dir]);
    cluster.create_topic("still-works", 1);
}

#[test]
fn a_data_folder_of_another_broker() {
    let mut cluster = Cluster::of(1);
    cluster.kill(&[0]);
    let data_dir = cluster.layout().data_dir(0).display().to_string();
    refuses(&mut Broker { data_dir, ..newcomer(&cluster, 5) }.command(), &["--id"]);
}

#[test]
fn a_data_folder_of_another_cluster() {
    let (mut cluster, mut other) = (Cluster::of(1), Cluster::of(3));
    other.kill(&[0, 1, 2]);
    let data_dir = other.layout().data_dir(2).display().to_string();
    refuses(&mut Broker { data_dir, ..newcomer(&cluster, 2) }.command(), &["cluster", "--data-dir"]);
    assert_eq!(cluster.view(0).unwrap().live_brokers(), 1);
    cluster.create_topic("still-works", 1);
}

#[test]
fn a_folder_of_a_newer_version_is_left_as_it_is() {
    let folder = Folder::new();
    std::fs::write(folder.join("format"), "Shoal data folder, format 99\n").unwrap();
    refuses(shoal("broker --id 0 --data-dir").arg(folder.join("")), &["newer Shoal", "format 99"]);
    assert_eq!(std::fs::read_dir(folder.join("")).unwrap().count(), 1);
}

#[test]
fn a_folder_of_an_older_version() {
    let folder = Folder::new();
    std::fs::write(folder.join("format"), "Shoal data folder, format 1\n").unwrap();
    refuses(shoal("broker --id 0 --data-dir").arg(folder.join("")), &["older Shoal", "format 1"]);
}

#[test]
fn a_misspelt_setting_in_a_file() {
    let folder = Folder::new();
    std::fs::write(folder.join("shoal.env"), "SHOAL_ID=0\nSHOAL_CLUSTER_SECERT=hush\n").unwrap();
    let said =
        refuses(shoal("broker --config").arg(folder.join("shoal.env")), &["line 2", "SHOAL_CLUSTER_SECERT"]);
    assert!(!said.contains("hush"));
}

/// The note is lost, or an old `logs` has been mounted in a new data folder.
#[test]
fn an_older_folder_that_does_not_say_so_is_not_taken_for_ours() {
    for (part, file) in [("metadata", "log"), ("logs", "checkpoint.0")] {
        let folder = Folder::new();
        std::fs::create_dir(folder.join(part)).unwrap();
        std::fs::write(folder.join(part).join(file), "older").unwrap();
        let said = refuses(shoal("broker --id 0 --data-dir").arg(folder.join("")), &[part, "older Shoal"]);
        assert!(!said.contains("empty") && !folder.join("format").exists());
        assert_eq!(std::fs::read_dir(folder.join(part)).unwrap().count(), 1);
    }
}

#[test]
fn a_volume_that_another_broker_has_under_another_path() {
    for part in ["metadata", "logs"] {
        let (volume, folder) = (Folder::new(), Folder::new());
        let in_use = shoal_disk::FolderDisk::new(volume.join("")).unwrap();
        in_use.lock().unwrap();
        std::os::unix::fs::symlink(volume.join(""), folder.join(part)).unwrap();
        refuses(shoal("broker --id 0 --data-dir").arg(folder.join("")), &[part, "in use by another broker"]);
        assert_eq!(std::fs::read_dir(volume.join("")).unwrap().count(), 0);
    }
}

#[test]
fn a_broker_that_checks_nobody_among_brokers_that_do() {
    let cluster = Cluster::locked(3, Folder::new(), with_passwords(Locks::default()));
    refuses(&mut newcomer(&cluster, 7).command(), &["--sasl", "--let-everyone-in"]);
    let mut insisting = newcomer(&cluster, 8).command();
    cluster.folder.start("insisting", insisting.arg("--let-everyone-in")).prints("listening for clients");
}

#[test]
fn an_open_cluster_makes_no_user_that_would_keep_it_from_starting() {
    let cluster = Cluster::of(1);
    let said = cluster.shell("echo marmot | shoal user set billing 2>&1 || echo failed");
    assert!(said.contains("--sasl") && said.contains("failed"), "{said}");
}

#[test]
fn a_lone_broker_that_has_acls_and_no_longer_checks_anybody() {
    let mut cluster = Cluster::locked(1, Folder::new(), with_passwords(Locks::default()));
    cluster.shell(&format!(
        "SHOAL_USER=admin SHOAL_PASSWORD={ADMIN_PASSWORD} shoal acl allow ann read --topic trips"
    ));
    cluster.kill(&[0]);
    cluster.locks.environment.clear();
    cluster.revive(&[0]).unwrap();
    eventually("its refusal", || cluster.process(0).output().contains("--let-everyone-in"));
}

/// `journal/bugs/weak-secret-founds-a-cluster.md`
#[test]
fn a_weak_secret_founds_no_cluster_but_one_that_has_it_starts() {
    let (folder, peer) = (Folder::new(), private_address(9093));
    let alone = format!("broker --id 0 --listen {} --peer-listen {peer}", private_address(9092));
    let with = |secret: &str, words: &str| {
        let mut command = shoal(words);
        command.env("SHOAL_CLUSTER_SECRET", secret).env("SHOAL_DATA_DIR", folder.join("data"));
        command
    };
    let (seed, init) = (format!("{alone} --join {peer}"), format!("init --join {peer}"));
    for weak in ["swordfish", "abababababababababab"] {
        refuses(&mut with(weak, &alone), &["too easy to guess", "openssl rand"]);
        let _seed = folder.start("weak", &mut with(weak, &seed));
        refuses(&mut with(weak, &init), &["too easy to guess"]);
    }
    for secret in ["long enough to found a cluster", "swordfish"] {
        let _seed = folder.start("seed", &mut with(secret, &seed));
        folder.start("init", &mut with(secret, &init)).succeeds();
    }
}
