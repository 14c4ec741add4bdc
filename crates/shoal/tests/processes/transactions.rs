//! Each client bills every trip exactly once, through kills of both coordinators, of leaders and of the application.

use std::collections::BTreeMap;
use std::fs;
use std::process::Command;

use rustix::process::Signal;
use shoal_local_cluster::Process;

use crate::foreign::{fetched, java, source};
use crate::harness::{Cluster, Expect, FAILOVER, PATIENCE, eventually};
use crate::kcat::{kcat, records};

const GROUP: &str = "billing";
const NAME: &str = "biller";
/// Of one round. A transaction takes ten at most.
const TRIPS: i64 = 1500;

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
    let mut billing = Billing::start(|cluster| {
        let mut java = java("java-tools");
        java.arg(source("java/tools/Invoices.java"))
            .args([&cluster.bootstrap(), NAME])
            .arg(cluster.folder.join("state"));
        java
    });
    billing.survives_brokers();
    billing.amid_a_round(Billing::replace_application);
    billing.expect_invoices();
}

fn java_loop(cluster: &Cluster) -> Command {
    let mut java = java("java-client");
    java.arg(source("clients/java/Billing.java")).args([&cluster.bootstrap(), NAME]);
    java
}

fn librdkafka_loop(cluster: &Cluster) -> Command {
    let mut python = Command::new("python3");
    python
        .arg(source("clients/python/billing.py"))
        .args([&cluster.bootstrap(), NAME])
        .env("PYTHONPATH", fetched("python-client"));
    python
}

fn franz_loop(cluster: &Cluster) -> Command {
    let mut franz = Command::new(fetched("go-clients/billing"));
    franz.args([&cluster.bootstrap(), NAME]);
    franz
}

fn bills_each_trip_once(program: fn(&Cluster) -> Command) {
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
    program: fn(&Cluster) -> Command,
    runs: u32,
    trips: i64,
}

impl Billing {
    fn start(program: fn(&Cluster) -> Command) -> Self {
        let mut cluster = Cluster::of(3);
        cluster.create_topic("trips", 3);
        cluster.create_topic("invoices", 3);
        let application = cluster.folder.start("run-0", &mut program(&cluster));
        Self { application, cluster, program, runs: 0, trips: 0 }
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
        let successor =
            self.cluster.folder.start(&format!("run-{}", self.runs), &mut (self.program)(&self.cluster));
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
