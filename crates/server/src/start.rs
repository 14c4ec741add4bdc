//! Starts a broker. All that a wrong setting can break is tried first; the peer port opens next, and
//! the logs are recovered on the data thread while the control thread is already talking to peers.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::thread;

use mio::Interest;
use shoal_base::{BrokerId, ClusterId, Incarnation};
use shoal_metadata::{Endpoint, Registration};
use shoal_node::{ControlPlane, DataPlane};
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook_mio::v1_0::Signals;

use crate::control::{self, ControlLoop, PeerPort, Peers, Reception};
use crate::data::DataLoop;
use crate::events::{Reactor, Source};
use crate::folder::Folder;
use crate::net::Port;
use crate::{Error, Secret, clock, process};

#[derive(Debug)]
pub struct Config {
    pub id: BrokerId,
    pub rack: String,
    pub data_dir: PathBuf,
    pub listen: SocketAddr,
    /// Where clients are told to connect, if not to `listen`.
    pub advertise: Option<Endpoint>,
    pub peer_listen: SocketAddr,
    /// Where peers are told to connect, if not to `peer_listen`.
    pub peer_advertise: Option<SocketAddr>,
    pub join: Vec<SocketAddr>,
    pub cluster: Option<ClusterId>,
    pub take_over: Option<u64>,
    pub secret: Option<Secret>,
}

/// Runs a broker until a signal or an error ends it. It takes over the process, which should exit
/// when this returns.
pub fn run(config: Config) -> Result<(), Error> {
    process::die_on_panic();
    let open_files = process::raise_open_file_limit();
    config.check()?;

    let Folder { metadata, logs } = Folder::open(&config.data_dir)?;
    let client_port = Port::bind(config.listen).map_err(Error::port("--listen", config.listen))?;
    let peer_trouble = Error::port("--peer-listen", config.peer_listen);
    let peer_port = PeerPort::bind(config.peer_listen).map_err(&peer_trouble)?;
    let node = config.for_node(client_port.address, peer_port.tcp.address);
    if !config.listen.ip().is_loopback() {
        tracing::warn!("clients are NOT authenticated: whoever reaches {} can read and write", config.listen);
    }

    let reactor = Reactor::new().map_err(Error::System)?;
    let data_reactor = Reactor::new().map_err(Error::System)?;
    let (control, data) = (reactor.mailbox(), data_reactor.mailbox());
    let me = node.registration.sender();
    let secret = config.secret.unwrap_or_else(|| Secret::new(b""));
    let reception = Reception::new(clock::moment(), me.address, &node.join);
    let peers = Peers::listen(reactor.registry(), peer_port, me, secret, reception, data.clone())
        .map_err(peer_trouble)?;

    // First, because it finds out whether the folder is another broker's or another cluster's.
    let plane = ControlPlane::recover(&node, &*metadata, clock::now())
        .map_err(|why| Error::Fatal(why.to_string()))?;
    let data_thread = move || {
        let result = DataPlane::recover(&node, &*logs).map_err(Error::Logs).and_then(|plane| {
            DataLoop::new(plane, data_reactor, control.clone(), logs, client_port, open_files).run()
        });
        control.send(control::Mail::DataEnded(result));
    };
    thread::Builder::new().name("data".into()).spawn(data_thread).map_err(Error::System)?;

    let mut signals = Signals::new([SIGTERM, SIGINT]).map_err(Error::System)?;
    let token = Source::Signals.token(0);
    reactor.registry().register(&mut signals, token, Interest::READABLE).map_err(Error::System)?;
    ControlLoop { plane, reactor, peers, signals, disk: metadata, data }.run()
}

impl Config {
    fn check(&self) -> Result<(), Error> {
        if self.secret.is_none() && !self.peer_listen.ip().is_loopback() {
            return Err(Error::NoSecret(self.peer_listen));
        }
        if self.advertise.is_none() && self.listen.ip().is_unspecified() {
            return Err(Error::Unreachable(self.listen, "--advertise"));
        }
        let peer_address = self.peer_advertise.unwrap_or(self.peer_listen);
        if peer_address.ip().is_unspecified() {
            return Err(Error::Unreachable(peer_address, "--peer-advertise"));
        }
        Ok(())
    }

    /// Takes the addresses as bound, in case the system was asked to choose a port.
    fn for_node(&self, clients: SocketAddr, peers: SocketAddr) -> shoal_node::Config {
        let as_bound = || Endpoint { host: clients.ip().to_string(), port: clients.port() };
        let registration = Registration {
            id: self.id,
            incarnation: Incarnation(clock::random()),
            rack: self.rack.clone(),
            client_endpoint: self.advertise.clone().unwrap_or_else(as_bound),
            peer_address: self.peer_advertise.unwrap_or(peers),
        };
        shoal_node::Config {
            registration,
            join: self.join.clone(),
            pinned: self.cluster,
            take_over: self.take_over,
            seed: clock::random(),
        }
    }
}
