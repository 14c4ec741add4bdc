//! The brokers' machines, and the lives of their processes.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus, Output};
use std::thread;
use std::time::Instant;

use shoal_local_cluster::{Process, Signal};
use tokio::runtime::{self, Runtime};

use super::disk::Disk;
use super::network::{Network, address_of};
use super::observer::wait_for;
use super::shim::Shim;
use super::{Broker, Floating, Setup, system};
use crate::foreign;
use crate::limits::EVENTUALLY;

const RACKS: Broker = 3;
const JOIN_LIST: Broker = 3;

#[derive(Clone, Copy)]
pub enum Build {
    LastRelease,
    Present,
}

pub struct Cluster {
    machines: Vec<Machine>,
    pub network: Network,
    /// For the brokers that start from now on: their own, and the one that they also accept.
    pub secrets: [&'static str; 2],
    /// Of the brokers that start from now on.
    pub build: Build,
    pub(super) floating: Option<Floating>,
    pub(super) runtime: Runtime,
}

struct Machine {
    process: Option<Process>,
    /// Its network namespace, while it has power.
    host: Option<File>,
    disk: Disk,
    shim: Shim,
}

fn peer_address(id: Broker) -> String {
    format!("{}:9093", address_of(id))
}

impl Cluster {
    pub(super) fn form(Setup { brokers, floating, disk_bytes, build, .. }: Setup) -> Self {
        let scratch = scratch_folder();
        let machine = |id| Machine {
            process: None,
            host: None,
            disk: Disk::new(scratch.join(format!("{id}")), disk_bytes),
            shim: Shim::new(scratch.join(format!("{id}.shim"))),
        };
        let mut cluster = Self {
            machines: (0..brokers).map(machine).collect(),
            network: Network::new(floating),
            secrets: ["only for the fault tests", ""],
            build,
            floating,
            runtime: runtime::Builder::new_current_thread().enable_all().build().unwrap(),
        };
        cluster.start(&cluster.everyone());
        let init = cluster.with_seeds("init").output().unwrap();
        assert!(init.status.success(), "{}", String::from_utf8_lossy(&init.stderr));
        cluster.await_members();
        cluster
    }

    /// A subcommand that takes the join list and the secret.
    fn with_seeds(&self, subcommand: &str) -> Command {
        let join: Vec<_> = (0..JOIN_LIST.min(self.machines.len() as Broker)).map(peer_address).collect();
        let mut command = Command::new(match self.build {
            Build::LastRelease => foreign::last_release(),
            Build::Present => env!("CARGO_BIN_EXE_shoal").into(),
        });
        command.args([subcommand, "--join", &join.join(",")]);
        command.envs(["SHOAL_CLUSTER_SECRET", "SHOAL_ACCEPTED_SECRET"].into_iter().zip(self.secrets));
        command
    }

    pub fn everyone(&self) -> Vec<Broker> {
        (0..self.machines.len() as Broker).collect()
    }

    pub fn running(&self) -> Vec<Broker> {
        self.everyone().into_iter().filter(|&id| self.machines[id as usize].process.is_some()).collect()
    }

    /// Those that run, apart from these.
    pub fn all_but(&self, these: &[Broker]) -> Vec<Broker> {
        self.running().into_iter().filter(|id| !these.contains(id)).collect()
    }

    pub fn rack_of(&self, broker: Broker) -> Vec<Broker> {
        self.everyone().into_iter().filter(|id| id % RACKS == broker % RACKS).collect()
    }

    pub fn disk(&self, broker: Broker) -> &Disk {
        &self.machines[broker as usize].disk
    }

    /// Its network namespace, while it has power.
    pub(super) fn host(&self, broker: Broker) -> Option<&File> {
        self.machines[broker as usize].host.as_ref()
    }

    pub(super) fn shim(&self, broker: Broker) -> &Shim {
        &self.machines[broker as usize].shim
    }

    pub fn start(&mut self, brokers: &[Broker]) {
        brokers.iter().for_each(|&id| self.start_with(id, &[]));
    }

    pub fn start_with(&mut self, id: Broker, flags: &[&str]) {
        note(format_args!("start {id} {flags:?}"));
        let mut command = self.with_seeds("broker");
        let Machine { process, host, disk, shim } = &mut self.machines[id as usize];
        command.args(["--id", &id.to_string(), "--rack", &format!("rack{}", id % RACKS)]);
        command.args(["--listen", &client_address(id), "--peer-listen", &peer_address(id)]);
        command.arg("--data-dir").arg(disk.data()).args(flags);
        command.env("SHOAL_HTTP", http_address(id));
        self.floating.iter().for_each(|floating| floating.configure(id, flags, &mut command));
        shim.preload(&mut command);
        system::send_to_network(&mut command, host.get_or_insert_with(|| self.network.plug_in(id)));
        assert!(process.replace(Process::start(&mut command, log_path(id)).unwrap()).is_none());
    }

    pub fn signal(&mut self, brokers: &[Broker], signal: Signal) {
        note(format_args!("{signal:?} to {brokers:?}"));
        for &id in brokers {
            self.machines[id as usize].process.as_mut().expect("it runs").signal(signal);
        }
    }

    pub fn await_exit(&mut self, broker: Broker) -> ExitStatus {
        let mut process = self.machines[broker as usize].process.take().expect("it runs");
        process.await_exit(Instant::now() + EVENTUALLY).expect("the broker exits")
    }

    /// The hosts fall silent, and come back knowing only what their disks had synced.
    pub fn cut_power(&mut self, brokers: &[Broker]) {
        note(format_args!("cut the power of {brokers:?}"));
        self.network.unplug(brokers);
        self.kill(brokers);
        brokers.iter().for_each(|&id| self.disk(id).fail());
        for &id in brokers {
            self.machines[id as usize].host = None;
            self.disk(id).remount();
            self.disk(id).clear_memory();
        }
    }

    /// Runs an operator's command against this broker, with nothing to read for an answer.
    pub fn shoal(&self, broker: Broker, words: &[&str]) -> Output {
        let mut command = Command::new(env!("CARGO_BIN_EXE_shoal"));
        command.args(words).args(["--bootstrap", &client_address(broker)]).output().unwrap()
    }

    /// Of all its runs.
    pub fn log_of(&self, broker: Broker) -> String {
        fs::read_to_string(log_path(broker)).unwrap_or_default()
    }

    /// Waits until the broker has logged these words, and returns the rest of the last line that has them.
    pub fn await_log(&self, broker: Broker, words: &str) -> String {
        wait_for(&format!("broker {broker} logs {words:?}"), || {
            Some(self.log_of(broker).rsplit_once(words)?.1.lines().next().unwrap_or_default().to_owned())
        })
    }

    pub(super) fn assert_none_exited(&mut self) {
        for (id, machine) in self.machines.iter_mut().enumerate() {
            let status = machine.process.as_mut().and_then(Process::exit_status);
            assert_eq!(status, None, "broker {id} exited unasked");
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        // A process that waits on a frozen disk cannot even be killed.
        self.machines.iter().for_each(|machine| machine.disk.thaw());
        if thread::panicking() {
            for id in self.everyone() {
                let log = self.log_of(id);
                let lines: Vec<_> = log.lines().collect();
                println!(
                    "\n{}\n{}",
                    log_path(id).display(),
                    lines[lines.len().saturating_sub(10)..].join("\n")
                );
            }
        }
    }
}

pub fn client_address(broker: Broker) -> String {
    format!("{}:9092", address_of(broker))
}

pub fn http_address(broker: Broker) -> String {
    format!("{}:8080", address_of(broker))
}

/// Prints a step of the story, with the minutes and seconds that the brokers' logs would show.
pub fn note(step: std::fmt::Arguments) {
    let ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis();
    println!("{:02}:{:02}.{:03} {step}", ms / 60_000 % 60, ms / 1000 % 60, ms % 1000);
}

/// Clears the test's folder, and returns a place in it that is in memory and that only this test sees.
pub fn scratch_folder() -> PathBuf {
    let _ = fs::remove_dir_all(test_folder());
    let scratch = test_folder().join("disks");
    fs::create_dir_all(&scratch).unwrap();
    system::run("mount -t tmpfs disks", [&scratch]);
    scratch
}

pub(super) fn test_folder() -> PathBuf {
    Path::new(env!("CARGO_TARGET_TMPDIR")).join("faults").join(thread::current().name().expect("the test's"))
}

fn log_path(broker: Broker) -> PathBuf {
    test_folder().join(format!("broker{broker}.log"))
}
