//! A cluster in which each broker has a host and a disk of its own, and a load that is checked at the end.
//!
//! Every test gets its own process and its own network and mount namespaces, so tests run side by side, and the
//! kernel clears up after them. The steps of each story and the brokers' logs stay in `target/tmp/faults`.

mod alerts;
mod cluster;
mod commands;
mod disk;
mod floating;
mod flood;
mod harm;
mod load;
mod members;
mod metrics;
mod network;
mod observer;
mod operator;
mod own_process;
mod probe;
#[allow(dead_code, reason = "its first tests are being written")]
mod shim;
mod system;
mod topic;

use std::io::{self, Write};
use std::path::Path;
use std::time::Duration;
use std::{env, panic, thread};

pub use cluster::{Build, Cluster};
pub use commands::{Way, values};
pub use disk::Disk;
pub use floating::{Answer, Floating};
pub use flood::{flood, idempotent_batch};
pub use load::Load;
pub use members::Members;
pub use network::Weather;
pub use observer::wait_for;
use own_process::Company;
pub use probe::Probe;
#[allow(unused_imports, reason = "its first tests are being written")]
pub use shim::{DiskCalls, HANG};
pub use topic::{OwnTopic, true_time_ms};

/// A broker's id. Broker `n` stands in rack `n % 3`, and the first three are the join list.
pub type Broker = i32;

#[derive(Clone, Copy)]
pub struct Setup {
    pub brokers: Broker,
    pub value_bytes: u32,
    pub request_timeout: Duration,
    pub floating: Option<Floating>,
    pub disk_bytes: u64,
    pub build: Build,
}

impl Setup {
    pub fn of(brokers: Broker) -> Self {
        let request_timeout = Duration::from_secs(1);
        Self {
            brokers,
            value_bytes: 200,
            request_timeout,
            floating: None,
            disk_bytes: disk::USUAL_BYTES,
            build: Build::Present,
        }
    }
}

/// The story begins on a whole cluster that takes writes, and must leave one that can become so again.
pub fn under_load(setup: Setup, story: impl FnOnce(&mut Cluster) + Send) {
    in_private(|| {
        let mut cluster = Cluster::form(setup);
        let load = Load::start(setup, &cluster);
        cluster.await_whole();
        story(&mut cluster);
        cluster.await_whole();
        load.finish();
        cluster.assert_none_exited();
    });
}

/// For a story that makes its own topics and writes, and checks them itself.
pub fn without_load(brokers: Broker, story: impl FnOnce(&mut Cluster) + Send) {
    with_cluster(Setup::of(brokers), story);
}

pub fn with_cluster(setup: Setup, story: impl FnOnce(&mut Cluster) + Send) {
    in_private(|| {
        let mut cluster = Cluster::form(setup);
        story(&mut cluster);
        cluster.assert_none_exited();
    });
}

/// For a story about one disk, without a broker.
pub fn with_disk(story: impl FnOnce(&Disk) + Send) {
    in_private(|| story(&Disk::new(cluster::scratch_folder().join("disk"), disk::USUAL_BYTES)));
}

/// For a story that another program tells. It is given a folder for its logs, and runs beside no other story.
pub fn with_folder(story: impl FnOnce(&Path) + Send) {
    in_private_beside(Company::NoOtherStory, || story(&cluster::test_folder()));
}

fn in_private(test: impl FnOnce() + Send) {
    in_private_beside(Company::AnyStories, test);
}

/// Namespaces belong to a thread, so the test gets a new one.
fn in_private_beside(company: Company, test: impl FnOnce() + Send) {
    let name = thread::current().name().unwrap_or("test").to_owned();
    let run = || match system::enter_private_namespaces() {
        Ok(()) => own_process::tell(&name, company, test),
        Err(why) if env::var("CI").is_ok_and(|ci| ci == "true") => panic!("CI skips nothing, but {why}"),
        // Past the test runner, which would hide it.
        Err(why) => io::stderr().write_all(format!("SKIPPED {name}: {why}\n").as_bytes()).unwrap(),
    };
    let outcome = thread::scope(|scope| {
        thread::Builder::new().name(name.clone()).spawn_scoped(scope, run).unwrap().join()
    });
    outcome.unwrap_or_else(|cause| panic::resume_unwind(cause));
}
