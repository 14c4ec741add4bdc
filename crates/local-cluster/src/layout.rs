//! Where each broker listens and keeps its data, and so its command line.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;
use std::process::Command;
use std::sync::atomic::{AtomicU16, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};

const PORTS_PER_BROKER: u16 = 2;
const SEEDS: u16 = 3;

#[derive(Clone, Debug)]
pub struct Layout {
    /// The `shoal` binary.
    pub program: PathBuf,
    /// Holds the cluster's secret, and a folder and a log for each broker.
    pub folder: PathBuf,
    pub brokers: u16,
    pub racks: u16,
    /// Broker 0's address for clients. Its peer port comes next, then broker 1's two, and so on.
    pub first_address: SocketAddr,
}

impl Layout {
    pub fn address(&self, broker: u16) -> SocketAddr {
        SocketAddr::new(self.first_address.ip(), self.first_address.port() + PORTS_PER_BROKER * broker)
    }

    pub fn peer_address(&self, broker: u16) -> SocketAddr {
        SocketAddr::new(self.first_address.ip(), self.address(broker).port() + 1)
    }

    /// The first few brokers serve HTTP, on the ports after the last broker's.
    pub fn http_address(&self, broker: u16) -> Option<SocketAddr> {
        let after_all = self.address(self.brokers);
        (broker < SEEDS).then(|| SocketAddr::new(after_all.ip(), after_all.port() + broker))
    }

    /// What to give a client: brokers from several racks, if there are several.
    pub fn bootstrap(&self) -> Vec<String> {
        self.seeds().map(|broker| self.address(broker).to_string()).collect()
    }

    pub fn rack(&self, broker: u16) -> String {
        format!("rack{}", broker % self.racks)
    }

    pub fn rack_mates(&self, broker: u16) -> Vec<u16> {
        (broker % self.racks..self.brokers).step_by(self.racks.into()).collect()
    }

    pub fn data_dir(&self, broker: u16) -> PathBuf {
        self.folder.join(format!("broker-{broker}"))
    }

    pub fn log(&self, broker: u16) -> PathBuf {
        self.data_dir(broker).with_extension("log")
    }

    pub fn secret(&self) -> io::Result<String> {
        fs::read_to_string(self.secret_file())
    }

    pub(crate) fn command(&self, broker: u16) -> io::Result<Command> {
        let seeds: Vec<_> = self.seeds().map(|seed| self.peer_address(seed).to_string()).collect();
        let mut command = Command::new(&self.program);
        command.env("SHOAL_CLUSTER_SECRET", self.secret()?).arg("broker");
        command.args(["--id", &broker.to_string(), "--rack", &self.rack(broker)]);
        command.arg("--data-dir").arg(self.data_dir(broker));
        command.args(["--listen", &self.address(broker).to_string()]);
        command.args(["--peer-listen", &self.peer_address(broker).to_string(), "--join", &seeds.join(",")]);
        if let Some(address) = self.http_address(broker) {
            command.args(["--http", &address.to_string()]);
        }
        Ok(command)
    }

    /// It names every broker, so that `init` founds nothing if any of them has a cluster.
    pub(crate) fn command_to_all(&self, words: &[&str]) -> io::Result<Command> {
        let all: Vec<_> = (0..self.brokers).map(|broker| self.peer_address(broker).to_string()).collect();
        let mut command = Command::new(&self.program);
        command.env("SHOAL_CLUSTER_SECRET", self.secret()?).args(words).args(["--join", &all.join(",")]);
        Ok(command)
    }

    /// Makes the folder and its secret, unless an earlier run did.
    pub(crate) fn prepare(&self) -> Result<()> {
        let folder = self.folder.display();
        ensure!(self.brokers > 0 && self.racks > 0, "a cluster needs at least one broker and one rack");
        let ports = self.brokers.checked_mul(PORTS_PER_BROKER).and_then(|ports| ports.checked_add(SEEDS));
        ensure!(
            ports.and_then(|ports| self.first_address.port().checked_add(ports)).is_some(),
            "there are not enough ports from {} up; start lower, or with fewer brokers",
            self.first_address
        );
        // Otherwise another cluster's answers could pass for this one's.
        for address in (0..self.brokers).map(|broker| self.address(broker)) {
            let taken = TcpStream::connect_timeout(&address, Duration::from_millis(100)).is_ok();
            ensure!(
                !taken,
                "{address} is already in use; stop what listens there, or choose another address"
            );
        }
        let present = (0..u16::MAX).take_while(|&broker| self.data_dir(broker).exists()).count();
        ensure!(
            present <= self.brokers.into(),
            "{folder} holds the data of {present} brokers; start them all, or use another folder"
        );
        fs::create_dir_all(&self.folder)
            .and_then(|()| self.make_secret())
            .with_context(|| format!("cannot write in {folder}; use another folder"))
    }

    fn make_secret(&self) -> io::Result<()> {
        if self.secret_file().exists() {
            return Ok(());
        }
        let mut random = [0; 16];
        File::open("/dev/urandom")?.read_exact(&mut random)?;
        let mut file = File::options().write(true).create_new(true).mode(0o600).open(self.secret_file())?;
        write!(file, "{:032x}", u128::from_be_bytes(random))?;
        file.sync_all()
    }

    fn secret_file(&self) -> PathBuf {
        self.folder.join("secret")
    }

    fn seeds(&self) -> impl Iterator<Item = u16> {
        0..self.brokers.min(SEEDS)
    }
}

/// A first address for `brokers` that no other cluster on this machine will be given.
///
/// All of 127/8 is loopback, so the host spells this process's id. The ports lie below those that the
/// kernel picks for outgoing connections.
pub fn private_address(brokers: u16) -> SocketAddr {
    static NEXT_PORT: AtomicU16 = AtomicU16::new(21_000);
    let host = Ipv4Addr::from_bits(Ipv4Addr::new(127, 128, 0, 0).to_bits() | std::process::id());
    (host, NEXT_PORT.fetch_add(PORTS_PER_BROKER * brokers + SEEDS, Ordering::Relaxed)).into()
}
