//! Transactions with real clients. Each bills every trip exactly once, through kills of brokers and of the application.

use std::collections::BTreeMap;
use std::fs;
use std::process::Command;

use rustix::process::Signal;
use shoal_local_cluster::Process;

use crate::foreign::{fetched, java, source};
use crate::harness::{Cluster, Expect, FAILOVER, Folder, PATIENCE, eventually, shoal};
use crate::kcat::{kcat, records};
use crate::upgrade::OLD_FOLDERS;

const GROUP: &str = "billing";
const NAME: &str = "biller";
/// Of one round. A transaction takes ten at most.
const TRIPS: i64 = 1500;

/// For a list of brokers.
type Program = fn(&str) -> Command;

#[test]
fn java_bills_each_trip_once() {
    bills_each_trip_once(java_loop);
}

#[test]
fn librdkafka_bills_each_trip_once() {
    bills_each_trip_once(librdkafka_loop);
}

#[test]
fn franz_go_bills_each_trip_once() {
    bills_each_trip_once(franz_loop);
}

#[test]
fn kafka_streams_bills_each_trip_once() {
    let state = Folder::new();
    let folder = state.join("streams");
    let mut billing = Billing::start(move |bootstrap| {
        let mut java = java("java-tools");
        java.arg(source("java/tools/Invoices.java")).args([bootstrap, NAME]).arg(&folder);
        java
    });
    billing.survives_brokers();
    billing.amid_a_round(Billing::replace_application);
    billing.expect_invoices();
}

#[test]
fn a_backup_has_each_transaction_whole_with_its_offsets_or_not_at_all() {
    let (mut billing, store) = (Billing::start(franz_loop), Folder::new());
    let store = store.join("backups").display().to_string();
    billing.cluster.shell("seq 200000 | shoal produce trips");
    billing.await_billed(1);
    for round in 0..4 {
        let mut backup = shoal(&format!("backup --to {store} --bootstrap {}", billing.cluster.bootstrap()));
        let mut backup = billing.cluster.folder.start(&format!("backup-{round}"), &mut backup);
        if round == 2 {
            billing.cluster.kill(&[0]);
        }
        assert!(!backup.succeeds().contains("in part"));
    }
    drop(billing);
    for backup in 1..=4 {
        let restored = Cluster::of(1);
        restored.shell(&format!(
            "shoal restore --consumers-restarted --from {store} --backup {backup} --copies 1"
        ));
        // This comes behind whatever transaction was open.
        restored.shell("for p in 0 1 2; do echo end | shoal produce invoices -p $p; done");
        let invoices =
            || Vec::from_iter(records(&restored, "invoices").into_iter().filter_map(|it| it.value));
        eventually("the aborts", || invoices().iter().filter(|it| *it == "end").count() == 3);
        let billed = restored.committed(GROUP, "trips").unwrap();
        assert!(billed < 200_000, "the load did not outlast the backup");
        assert_eq!(invoices().len() as i64 - 3, billed, "in backup {backup}");
    }
}

#[test]
fn a_standby_has_no_offset_without_its_output() {
    let (mut billing, standby) = (Billing::start(franz_loop), Cluster::of(1));
    let mirror = format!(
        "mirror --copies 1 --from {} --bootstrap {}",
        billing.cluster.bootstrap(),
        standby.bootstrap()
    );
    let _mirror = standby.folder.start("mirror", &mut shoal(&mirror));
    billing.cluster.shell("shoal group seek stopped trips 0 -p 0");
    // Only a cut brings it.
    eventually("the commits of a group that has stopped", || {
        standby.shell("shoal group list").contains("stopped")
    });
    eventually("the end of that cut", || {
        let status = standby.shell("shoal mirror status --json || true");
        status.contains("\"cut_unix_ms\"") && !status.contains("\"cut_unix_ms\":null")
    });
    // The invoices are behind a backlog, which takes the mirror a minute.
    standby.shell("shoal quota set --for-client shoal --produce 100KB");
    billing.cluster.shell("head -c 9000000 /dev/urandom | base64 -w 1000 | shoal produce invoices");
    billing.amid_a_round(|_| {});
    eventually("the trips", || records(&standby, "trips").len() as i64 == TRIPS);
    drop(billing);
    standby.shell("shoal mirror promote --force --yes --consumers-restarted");
    let invoices =
        records(&standby, "invoices").iter().filter(|it| it.key.starts_with("invoice-")).count() as i64;
    assert!(invoices < TRIPS, "the mirror was not behind");
    assert!(standby.committed(GROUP, "trips") <= Some(invoices));
}

#[test]
fn an_operator_finds_what_holds_readers_up_and_aborts_it() {
    let mut cluster = Cluster::of(3);
    cluster.create_topic("invoices", 1);
    assert_eq!(cluster.shell("shoal transaction"), "No transaction that you may describe is open.\n");
    let mut stuck =
        cluster.folder.start("stuck", &mut python("clients/python/stuck.py", &cluster.bootstrap()));
    stuck.prints("open");
    cluster.shell("echo billed | shoal produce invoices");
    let words = |line: &str| Vec::from_iter(cluster.shell(line).split_whitespace().map(str::to_owned));
    let listed = words("shoal transaction list | tail -n +2");
    assert_eq!([0, 1, 4, 6].map(|column| &*listed[column]), [NAME, "Ongoing", "900.0", "invoices"]);
    assert!(words("shoal transaction describe biller").ends_with(&["invoices".into(), "0".into()]));
    for question in
        ["list", "describe --transactional-id biller", "describe-producers --topic invoices --partition 0"]
    {
        let mut tool = java("java-tools");
        tool.args(["org.apache.kafka.tools.TransactionsCommand", "--bootstrap-server", &cluster.bootstrap()]);
        let told = Folder::new().start("tool", tool.args(question.split(' '))).succeeds();
        assert_eq!(
            told.lines().filter(|line| line.contains('\t')).count(),
            2 + usize::from(question.contains("producers")),
            "{told}"
        );
    }
    cluster.shell("shoal group seek audit invoices 0");
    assert!(cluster.shell("shoal group why audit").contains(r#"The transaction of "biller" is unfinished"#));
    let pages =
        (0..3).map(|broker| format!("http://{}/metrics ", cluster.layout().http_address(broker).unwrap()));
    let metric = format!(
        "curl -s --noproxy '*' {} | awk '/^shoal_transactions_open/ {{ n += $2 }} END {{ print n }}'",
        String::from_iter(pages)
    );
    eventually("the metric", || cluster.shell(&metric) == "1\n");
    assert_eq!(records(&cluster, "invoices").len(), 0);

    cluster.shell("shoal transaction abort biller");
    assert_eq!(
        Vec::from_iter(records(&cluster, "invoices").into_iter().filter_map(|it| it.value)),
        ["billed"]
    );
    assert!(cluster.shell("! shoal transaction abort biller").contains("has no open transaction"));
    assert!(
        cluster.shell("! shoal transaction describe nobody").contains("there is no transactional id nobody")
    );
}

#[test]
fn a_cluster_from_before_transactions_takes_them_once_it_has_raised_itself() {
    let mut cluster = Cluster::of(1);
    cluster.kill(&[0]);
    let (listen, peer_listen, old) =
        (cluster.layout().address(0), cluster.layout().peer_address(0), cluster.folder.join("old"));
    cluster.shell(&format!("mkdir {0} && tar -xzmof {OLD_FOLDERS}/format-8.tar.gz -C {0}", old.display()));
    let mut broker = shoal(&format!(
        "broker --id 0 --let-everyone-in --listen {listen} --peer-listen {peer_listen} --data-dir"
    ));
    let mut broker = cluster.folder.start("old", broker.arg(old.join("data")));
    broker.prints("listening for clients");
    cluster.shell(&format!("shoal adopt --moved --join {peer_listen}"));
    cluster.shell("shoal status --wait 60 && shoal topic create billed");
    cluster.shell("echo once | kcat -b $SHOAL_BOOTSTRAP -P -t billed -X transactional.id=biller");
    eventually("the record", || records(&cluster, "billed").len() == 1);
}

fn java_loop(bootstrap: &str) -> Command {
    let mut java = java("java-client");
    java.arg(source("clients/java/Billing.java")).args([bootstrap, NAME]);
    java
}

fn librdkafka_loop(bootstrap: &str) -> Command {
    python("clients/python/billing.py", bootstrap)
}

fn python(program: &str, bootstrap: &str) -> Command {
    let mut python = Command::new("python3");
    python.arg(source(program)).args([bootstrap, NAME]).env("PYTHONPATH", fetched("python-client"));
    python
}

fn franz_loop(bootstrap: &str) -> Command {
    let mut franz = Command::new(fetched("go-clients/billing"));
    franz.args([bootstrap, NAME]);
    franz
}

fn bills_each_trip_once(program: Program) {
    let mut billing = Billing::start(program);
    billing.survives_brokers();
    billing.amid_a_round(Billing::replace_application);

    // A zombie wakes amid its successor's work, in whatever step of a transaction it was.
    let mut zombie = None;
    billing.amid_a_round(|billing| {
        billing.application.signal(Signal::STOP);
        zombie = Some(billing.start_successor());
    });
    let mut zombie = zombie.expect("the round has had its fault");
    billing.amid_a_round(|_| zombie.signal(Signal::CONT));
    billing.expect_invoices();
}

struct Billing {
    application: Process,
    cluster: Cluster,
    program: Box<dyn Fn(&str) -> Command>,
    runs: u32,
    trips: i64,
}

impl Billing {
    fn start(program: impl Fn(&str) -> Command + 'static) -> Self {
        let mut cluster = Cluster::of(3);
        cluster.create_topic("trips", 3);
        cluster.create_topic("invoices", 3);
        let application = cluster.folder.start("run-0", &mut program(&cluster.bootstrap()));
        Self { application, cluster, program: Box::new(program), runs: 0, trips: 0 }
    }

    /// Each broker in turn, so the two coordinators and every leader are among them. Then all at once.
    fn survives_brokers(&mut self) {
        for dead in [&[0][..], &[1], &[2], &[0, 1, 2]] {
            self.amid_a_round(|Billing { cluster, .. }| {
                cluster.kill(dead);
                if let [_] = dead {
                    cluster.await_all("new leaders", FAILOVER, |view| view.is_led_without(dead)).unwrap();
                }
                cluster.revive(dead).unwrap();
                cluster
                    .await_all("all in sync", PATIENCE, |view| view.live_brokers() == 3 && view.is_in_sync())
                    .unwrap();
            });
        }
    }

    fn replace_application(&mut self) {
        self.application.signal(Signal::KILL);
        eventually("the application to die", || self.application.exit_status().is_some());
        self.start_successor();
    }

    /// Gives the predecessor.
    fn start_successor(&mut self) -> Process {
        self.runs += 1;
        let successor = self
            .cluster
            .folder
            .start(&format!("run-{}", self.runs), &mut (self.program)(&self.cluster.bootstrap()));
        std::mem::replace(&mut self.application, successor)
    }

    fn amid_a_round(&mut self, fault: impl FnOnce(&mut Self)) {
        let (input, before) = (self.cluster.folder.join("input"), self.trips);
        self.trips += TRIPS;
        fs::write(&input, String::from_iter((before..self.trips).map(|trip| format!("{trip}:{trip}\n"))))
            .unwrap();
        let mut producer = kcat(&self.cluster, "-P -t trips -K: -X enable.idempotence=true -l");
        self.cluster.folder.start("producer", producer.arg(input)).succeeds();
        self.await_billed(before + 1);
        fault(self);
        self.await_billed(self.trips);
    }

    fn await_billed(&mut self, trips: i64) {
        eventually(&format!("{trips} trips to be billed"), || {
            assert_eq!(self.application.exit_status(), None, "it has ended:\n{}", self.application.output());
            self.cluster.committed(GROUP, "trips") >= Some(trips)
        });
    }

    /// Kcat reads what is committed.
    fn expect_invoices(&self) {
        let mut times = BTreeMap::new();
        eventually("the last invoices", || {
            times.clear();
            records(&self.cluster, "invoices")
                .into_iter()
                .for_each(|it| *times.entry(it.value.unwrap()).or_insert(0) += 1);
            times.len() as i64 >= self.trips
        });
        for trip in 0..self.trips {
            assert_eq!(times.remove(&trip.to_string()), Some(1), "the invoices for trip {trip}");
        }
        assert_eq!(times, BTreeMap::new());
    }
}
