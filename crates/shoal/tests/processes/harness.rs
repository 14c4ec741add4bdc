//! Clusters and other processes for one test, with their own folder and addresses.

use std::ops::{Deref, DerefMut};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread::{panicking, sleep};
use std::time::{Duration, Instant};

use shoal_client::NewTopic;
use shoal_local_cluster::{Layout, LocalCluster, Locks, Process, private_address};
use tempfile::TempDir;

pub const SHOAL: &str = env!("CARGO_BIN_EXE_shoal");
/// The promise: a partition has a new leader within this.
pub const FAILOVER: Duration = Duration::from_secs(15);
/// No measure of speed: it only ends a test that would hang.
pub const PATIENCE: Duration = Duration::from_secs(120);

/// Removed at the end of a test that passes.
pub struct Folder(TempDir);

impl Folder {
    pub fn new() -> Self {
        Self(tempfile::Builder::new().prefix("shoal-test-").tempdir().unwrap())
    }

    pub fn join(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    /// Starts `command`, which prints to a log called `name`.
    pub fn start(&self, name: &str, command: &mut Command) -> Process {
        let started = Process::start(command, self.join(name).with_extension("log"));
        started.unwrap_or_else(|error| panic!("cannot run {command:?} ({error}); try `cargo xtask test`"))
    }
}

impl Drop for Folder {
    fn drop(&mut self) {
        shoal_disk::remove_sync_watermarks_under(self.0.path());
        if panicking() {
            eprintln!("logs and data are kept in {}", self.0.path().display());
            self.0.disable_cleanup(true);
        }
    }
}

pub struct Cluster {
    brokers: LocalCluster,
    pub folder: Folder,
}

impl Cluster {
    /// Each broker is in a rack of its own.
    pub fn of(brokers: u16) -> Self {
        Self::locked(brokers, Folder::new(), Locks::default())
    }

    pub fn in_racks(brokers: u16, racks: u16) -> Self {
        Self::start(brokers, racks, Folder::new(), Locks::default())
    }

    pub fn locked(brokers: u16, folder: Folder, locks: Locks) -> Self {
        Self::start(brokers, brokers, folder, locks)
    }

    pub fn start(brokers: u16, racks: u16, folder: Folder, locks: Locks) -> Self {
        let (program, first_address) = (SHOAL.into(), private_address(brokers));
        let layout = Layout { program, folder: folder.join("cluster"), brokers, racks, first_address };
        Self { brokers: LocalCluster::start_locked(layout, locks).unwrap(), folder }
    }

    pub fn bootstrap(&self) -> String {
        self.layout().bootstrap().join(",")
    }

    /// Runs a line in which `shoal` finds this cluster, and gives what it printed. It must succeed.
    pub fn shell(&self, line: &str) -> String {
        let mut bash = crate::documents::bash(&self.folder);
        Folder::new().start("shell", bash.arg(line).env("SHOAL_BOOTSTRAP", self.bootstrap())).succeeds()
    }

    /// With three copies, or one on every broker if there are fewer. Returns once they all know it.
    pub fn create_topic(&mut self, name: &str, partitions: i32) {
        let topic = new_topic(name, partitions, self.layout().brokers.min(3) as i16);
        self.ask(async |client| client.create_topic(&topic).await).unwrap();
        self.await_all("the topic", PATIENCE, |view| view.has_topic(name) && view.is_led_without(&[]))
            .unwrap();
    }

    pub fn end_offset(&self, topic: &str) -> i64 {
        self.ask(async |client| client.end_offset(topic, 0).await).unwrap()
    }

    /// A broker that follows the first partition, in a cluster of three.
    pub fn a_follower(&self) -> u16 {
        (self.view(0).unwrap().leaders().next().flatten().expect("a partition with a leader") + 1) % 3
    }

    pub fn metric(&self, broker: u16, name: &str) -> u64 {
        let url = format!("http://{}/metrics", self.layout().http_address(broker).unwrap());
        let line = self.shell(&format!("curl -s --noproxy '*' {url} | grep ^{name}"));
        line.split_whitespace().last().unwrap().parse().unwrap()
    }

    /// Waits until this broker has sent consumers a hundred times as much as the others.
    pub fn await_consumers_at(&self, broker: u16) {
        let fetched_bytes = |broker| self.metric(broker, "shoal_fetched_bytes_total");
        eventually("reads in one rack", || {
            100 * fetched_bytes(broker) > 99 * (0..self.layout().brokers).map(fetched_bytes).sum::<u64>()
        });
    }

    /// Kills the broker that leads the first partition, and waits until the others have taken over.
    pub fn kill_a_leader(&mut self) {
        let leader = self.view(0).unwrap().leaders().next().flatten().expect("a partition with a leader");
        self.kill(&[leader]);
        self.await_all("new leaders", FAILOVER, |view| view.is_led_without(&[leader])).unwrap();
    }
}

impl Deref for Cluster {
    type Target = LocalCluster;

    fn deref(&self) -> &LocalCluster {
        &self.brokers
    }
}

impl DerefMut for Cluster {
    fn deref_mut(&mut self) -> &mut LocalCluster {
        &mut self.brokers
    }
}

pub fn new_topic(name: &str, partitions: i32, copies: i16) -> NewTopic {
    NewTopic { name: name.to_owned(), partitions, copies, settings: Vec::new() }
}

/// `shoal` with arguments that hold no spaces.
pub fn shoal(arguments: &str) -> Command {
    let mut command = Command::new(SHOAL);
    command.args(arguments.split_whitespace());
    command
}

pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !holds() {
        assert!(Instant::now() < deadline, "gave up waiting for {what}");
        sleep(Duration::from_millis(20));
    }
}

pub fn copy_folder(from: &Path, to: &Path) {
    let _ = std::fs::remove_dir_all(to);
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

/// What a test expects of a process. Each that waits for its end gives what it printed.
pub trait Expect {
    fn prints(&mut self, text: &str);
    fn succeeds(&mut self) -> String;
    fn fails(&mut self) -> String;
}

impl Expect for Process {
    fn prints(&mut self, text: &str) {
        eventually(text, || self.exit_status().is_some() || self.output().contains(text));
        assert!(self.output().contains(text), "it ended without printing {text:?}:\n{}", self.output());
    }

    fn succeeds(&mut self) -> String {
        let status = self.await_exit(Instant::now() + PATIENCE);
        assert!(status.is_some_and(|status| status.success()), "{status:?}:\n{}", self.output());
        self.output()
    }

    fn fails(&mut self) -> String {
        let status = self.await_exit(Instant::now() + PATIENCE);
        // A panic would end it with 101, or with a signal.
        assert!(
            matches!(status.and_then(|status| status.code()), Some(1 | 2)),
            "{status:?}:\n{}",
            self.output()
        );
        self.output()
    }
}
