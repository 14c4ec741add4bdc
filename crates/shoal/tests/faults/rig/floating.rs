//! Floating addresses: how the brokers get them, and what a client finds at each.

use std::fs;
use std::io::ErrorKind;
use std::net::{IpAddr, SocketAddr, TcpStream};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use super::cluster::{note, test_folder};
use super::network::address_of;
use super::{Broker, Cluster, system, wait_for};

/// Broker `n`'s floating address is that of host `FIRST + n`, of which there is none.
const FIRST: Broker = 100;
const MOST: Broker = 50;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Floating {
    /// With a hook, which tells the router.
    Routed,
    /// Without a hook, on one Ethernet segment.
    Segment,
    SegmentIpv6,
}

/// What a client finds at an address.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Answer {
    Nothing,
    Refused,
    ServedBy(Broker),
}

impl Floating {
    fn ip_of(self, broker: Broker) -> IpAddr {
        let text = match self {
            Self::Routed | Self::Segment => address_of(FIRST + broker),
            Self::SegmentIpv6 => format!("fd00::{}", FIRST + broker + 1),
        };
        text.parse().unwrap()
    }

    pub(super) fn configure(self, broker: Broker, flags: &[&str], command: &mut Command) {
        if !flags.contains(&"--floating-ip") {
            command.args(["--floating-ip", &self.ip_of(broker).to_string()]);
        }
        if self == Self::Routed {
            fs::create_dir_all(hooks_folder()).unwrap();
            let hook = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/faults/rig/floating-ip-hook");
            command
                .args(["--floating-ip-hook", hook])
                .env("HOOKS", hooks_folder())
                .env("HOST", broker.to_string());
        }
    }
}

/// It is among the test's disks, and so in memory.
pub(super) fn hooks_folder() -> PathBuf {
    test_folder().join("disks/hooks")
}

/// Where the router sends a packet for this host's address.
pub(super) fn route(routes: &Path, host: Broker) -> Option<Broker> {
    if !(FIRST..FIRST + MOST).contains(&host) {
        return Some(host);
    }
    fs::read_link(routes.join(address_of(host))).ok()?.to_str()?.parse().ok()
}

impl Cluster {
    pub fn floating_address(&self, owner: Broker) -> SocketAddr {
        SocketAddr::new(self.floating.expect("the setup has them").ip_of(owner), 9092)
    }

    /// From now on the broker's hook runs these lines of shell first.
    pub fn harm_hook(&self, broker: Broker, shell: &str) {
        note(format_args!("the hook of {broker} begins with {shell:?}"));
        let draft = hooks_folder().join("draft");
        fs::write(&draft, shell).unwrap();
        fs::rename(draft, hooks_folder().join(format!("fault.{broker}"))).unwrap();
    }

    /// Runs these lines of shell on a broker's machine, or with `None` on that of the clients.
    pub fn shell(&self, machine: Option<Broker>, lines: &str) {
        let run = || system::run("sh -ec", [lines]);
        match machine {
            Some(broker) => system::in_network(self.host(broker).expect("it has power"), run),
            None => run(),
        }
    }

    pub fn make_interface_anew(&self, broker: Broker) {
        note(format_args!("the interface of {broker} is made anew"));
        self.network.replug(broker, self.host(broker).expect("it has power"));
    }

    pub fn answer_at(&self, owner: Broker) -> Answer {
        let address = self.floating_address(owner);
        match TcpStream::connect_timeout(&address, Duration::from_secs(2)) {
            Ok(_) => {
                let status = self.block_on(self.client_of(owner).status_at(&address.to_string()));
                status.map_or(Answer::Nothing, |status| Answer::ServedBy(status.seen_by))
            }
            Err(why) if why.kind() == ErrorKind::ConnectionRefused => Answer::Refused,
            Err(_) => Answer::Nothing,
        }
    }

    /// The machines that have power and have this broker's floating address, whether or not their brokers run.
    pub fn machines_with_address_of(&self, owner: Broker) -> Vec<Broker> {
        self.machines_with(&self.floating_address(owner).ip().to_string())
    }

    pub fn machines_with(&self, ip: &str) -> Vec<Broker> {
        let has_it = |&machine: &Broker| {
            let Some(namespace) = self.host(machine) else { return false };
            // From inside the namespace it takes no fork, which would hold up the router.
            let show = || Command::new("ip").args(["address", "show", "to", ip]).output().unwrap();
            !system::in_network(namespace, show).stdout.is_empty()
        };
        self.everyone().into_iter().filter(has_it).collect()
    }

    /// As this witness has it on record.
    pub fn address_holder_of(&self, owner: Broker, witness: Broker) -> Option<Broker> {
        self.status_at(witness)?.brokers.iter().find(|broker| broker.id == owner)?.address_held_by
    }

    /// Waits until one of the `others` is named as the address holder, has the address, and refuses connections there.
    pub fn await_address_holder(&self, owner: Broker, others: &[Broker]) -> Broker {
        wait_for(&format!("one of {others:?} refuses connections for {owner}"), || {
            let address_holder = self
                .address_holder_of(owner, others[0])
                .filter(|address_holder| others.contains(address_holder))?;
            let has_it = self.machines_with_address_of(owner).contains(&address_holder);
            (has_it && self.answer_at(owner) == Answer::Refused).then_some(address_holder)
        })
    }

    /// Waits until each running broker answers at its own address, and no other machine has that.
    pub fn await_addresses_at_home(&self) {
        for owner in self.running() {
            wait_for(&format!("only broker {owner} has its address"), || {
                let is_alone = self.machines_with_address_of(owner) == [owner];
                (is_alone && self.answer_at(owner) == Answer::ServedBy(owner)).then_some(())
            });
        }
    }

    /// Whether this witness tells clients of the broker.
    pub fn is_advertised(&self, broker: Broker, witness: Broker) -> bool {
        let answer = self.block_on(self.client_of(witness).metadata(Some(&[])));
        let Some(listed) =
            answer.ok().and_then(|it| it.brokers.into_iter().find(|it| it.node_id.0 == broker))
        else {
            return false;
        };
        assert_eq!(listed.host.to_string(), self.floating_address(broker).ip().to_string());
        true
    }
}
