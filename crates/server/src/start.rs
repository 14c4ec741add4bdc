//! Starts a broker. All that a wrong setting can break is tried first; the peer port opens next, and
//! the logs are recovered on the data thread while the control thread is already talking to peers.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::atomic::Ordering;
use std::thread;

use mio::Interest;
use shoal_auth::Password;
use shoal_base::{BrokerId, ClusterId, Incarnation, Versions};
use shoal_disk::Disk;
use shoal_metadata::{Endpoint, Registration};
use shoal_node::storage::Identity;
use shoal_node::{ControlInput, ControlPlane, DataPlane, Passwords, Policy, StartError};
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook_mio::v1_0::Signals;

use crate::certificates::Certificates;
use crate::control::{ControlLoop, Openness, PeerPort, Peers, Probe, Reception};
use crate::data::{DataLoop, Limits};
use crate::events::{Reactor, Source};
use crate::floating::{FloatingIp, Mover};
use crate::folder::{self, Folder};
use crate::listeners::{ClientListener, refuse_shared_ports};
use crate::mail::ControlMail;
use crate::names::JoinNames;
use crate::write_hold::WriteHold;
use crate::{Error, Secret, TlsFiles, clock, names, process};

#[derive(Debug)]
pub struct Config {
    pub id: BrokerId,
    pub rack: String,
    pub data_dir: PathBuf,
    /// That of `--listen` comes first, and only it has no name.
    pub listeners: Vec<ClientListener>,
    /// A second address for the first listener, at its port. Its clients are told this one, unless it advertises another.
    pub floating_ip: Option<FloatingIp>,
    pub peer_listen: Endpoint,
    /// Where peers are told to connect, if not to `peer_listen`.
    pub peer_advertise: Option<Endpoint>,
    pub join: Vec<Endpoint>,
    pub cluster: Option<ClusterId>,
    pub take_over: Option<u64>,
    pub secret: Option<Secret>,
    pub tls: Option<TlsFiles>,
    /// Clients can log in with a password.
    pub sasl: bool,
    /// And with a token.
    pub oauth: Option<crate::OAuth>,
    /// It may start without authentication in a cluster that has it.
    pub lets_everyone_in: bool,
    pub admin_password: Option<Password>,
    pub super_users: Vec<String>,
    pub audit: std::sync::Arc<shoal_node::AuditProgress>,
    /// For tiered topics.
    pub object_store: Option<shoal_bucket::Bucket>,
    pub deciders: crate::DeciderOptions,
}

/// Runs a broker until a signal or an error ends it. It takes over the process, which should exit
/// when this returns. `observe` is called once, just before the broker starts to answer probes.
pub fn run(mut config: Config, observe: impl FnOnce(Probe) -> io::Result<()>) -> Result<(), Error> {
    process::die_on_panic();
    let open_files = process::raise_open_file_limit();
    let folder = folder::once_there_is_room(|| Folder::open(&config.data_dir, open_files))?;
    let Folder { metadata, logs } = folder.clone();
    let certificates = config.tls.clone().map(|files| Certificates::watch(files, config.sasl)).transpose()?;
    let floating = config.floating_ip.as_ref().and(config.listeners.first());
    let lobbies = config.listeners.iter().chain(floating).filter(|it| it.protocol.tls).count();
    let limits = Limits::new(open_files.clients(lobbies));
    let policy = config.policy();
    config.oauth.take().map(crate::OAuth::watch).transpose()?;
    let openness = match (policy.authenticates(), config.lets_everyone_in) {
        (true, _) => Openness::Locked,
        (false, true) => Openness::Open,
        (false, false) => Openness::OpenByDefault,
    };
    let bound = config.listeners.iter().map(|listener| listener.bind(&config));
    let (ports, endpoints): (Vec<_>, Vec<_>) = bound.collect::<Result<_, _>>()?;
    let (client_address, first_terms, client_endpoint) =
        (ports[0].0.address, ports[0].1, endpoints[0].clone());
    let named = config.listeners.iter().zip(endpoints);
    let listeners =
        named.filter_map(|(listener, endpoint)| Some((listener.name?.into(), endpoint))).collect();
    let (peer_port, peer_address) = config.bind_for_peers()?;
    refuse_shared_ports(ports.iter().map(|(port, _)| port).chain([&peer_port.tcp]))?;
    let peer_trouble = Error::port("--peer-listen", peer_port.tcp.address);

    let prepare = |floating| Mover::new(floating, client_address, peer_port.tcp.address.ip());
    let (mover, floating_port) = config.floating_ip.as_ref().map(prepare).transpose()?.unzip();
    let floating_ip = floating_port.as_ref().map(|port| port.address.ip());

    let client_ports =
        Vec::from_iter(ports.iter().map(|(port, _)| port).chain(&floating_port).map(|it| it.address));

    let of_logs = Identity::read(&*logs).map_err(Error::Logs)?;
    let (id, incarnation) = (config.id, Incarnation(clock::random()));
    let registration = Registration {
        id,
        incarnation,
        rack: config.rack,
        client_endpoint,
        peer_address,
        disk: None,
        floating_ip,
    };
    let mut node = shoal_node::Config {
        registration,
        versions: Versions::SUPPORTED,
        listeners,
        join: Vec::new(),
        pinned: config.cluster,
        logs_of: of_logs.cluster,
        take_over: config.take_over,
        client_port: client_address.port(),
        leases_addresses: mover.as_ref().is_some_and(Mover::leases),
        policy,
        seed: clock::random(),
        deciders: config.deciders.count(),
    };
    let would_found = config.join.is_empty();
    let join = JoinNames::resolve(config.join, peer_address, peer_port.tcp.address.port(), || {
        ControlPlane::recover(&node, &*metadata, clock::now()).is_ok_and(|plane| plane.cluster().is_some())
    });
    node.join = join.list().addresses;

    let reactor = Reactor::new().map_err(Error::System)?;
    let data_reactor = Reactor::new().map_err(Error::System)?;
    let (control, data) = (reactor.mailbox(), data_reactor.mailbox());
    let probe =
        Probe { control: reactor.mailbox(), policy: node.policy.clone(), most_agents: open_files.agents() };
    let me = node.registration.sender();
    let has_weak_secret = config.secret.as_ref().is_some_and(Secret::is_weak);
    let secret = config.secret.unwrap_or_else(|| Secret::new(b""));
    let reception = Reception::new(clock::moment(), me.address, &node.join).with_openness(openness);
    let peers = Peers::listen(
        reactor.registry(),
        peer_port,
        me,
        secret,
        certificates.clone(),
        reception,
        data.clone(),
    )
    .map_err(peer_trouble)?;

    // First, because it finds out whether the folder is another broker's or another cluster's.
    let mut plane = folder::once_there_is_room(|| {
        ControlPlane::recover(&node, &*metadata, clock::now()).map_err(|why| match why {
            StartError::Disk(why) if shoal_disk::is_full(&why) => {
                Error::Folder { path: config.data_dir.join("metadata"), why }
            }
            why => Error::Fatal(why.to_string()),
        })
    })?;
    if has_weak_secret && would_found && plane.cluster().is_none() {
        return Err(Error::WeakSecret);
    }
    if join.has_names() {
        plane.handle(clock::now(), ControlInput::JoinList(join.list()));
        join.watch(reactor.mailbox()).map_err(Error::System)?;
    }
    if let Some(found) = of_logs.broker.filter(|&owner| owner != id) {
        return Err(Error::OtherBrokersLogs { found, given: id });
    }
    let with_sync_watermarks = [metadata.clone(), logs.clone()];
    // A broker without a vote starts with blank metadata at any version, so only its marks tell that it need not wait.
    let is_raised = [&metadata, &logs].iter().any(|it| folder::has_reached(&***it, node.versions.oldest));
    let may_be_refused = plane.awaits_raise() && plane.cluster().is_some() && !is_raised;
    let hold = WriteHold::new(may_be_refused, config.data_dir.clone(), [metadata.clone(), logs.clone()]);
    hold.review(&plane)?;
    let hold_of_logs = hold.clone();
    let data_thread = move || {
        process::lower_thread_priority(process::Priority::Data);
        hold_of_logs.wait();
        // The control thread goes on meanwhile, so a voter that waits here still votes.
        let storage = shoal_node::storage::Limits::default()
            .with_secret_file_numbers(clock::random() as u32)
            .with_seal_secret([clock::random(), clock::random()]);
        let recover = || DataPlane::recover(&node, &*logs, storage).map_err(Error::Logs);
        let result = folder::once_there_is_room(recover).and_then(|plane| {
            DataLoop::new(plane, data_reactor, control.clone(), logs, ports, certificates, limits)
                .with_floating_port(floating_port.map(|port| (port, first_terms)))
                .with_object_store(config.object_store)
                .with_deciders(config.deciders)
                .only_in_an_open_cluster(openness == Openness::OpenByDefault)
                .run()
        });
        control.send(ControlMail::DataEnded(result));
    };
    thread::Builder::new().name("data".into()).spawn(data_thread).map_err(Error::System)?;

    let mut signals = Signals::new([SIGTERM, SIGINT]).map_err(Error::System)?;
    let token = Source::Signals.token(0);
    reactor.registry().register(&mut signals, token, Interest::READABLE).map_err(Error::System)?;
    let was_hidden = folder.watch(reactor.mailbox()).map_err(Error::System)?;
    observe(probe).map_err(Error::System)?;
    // The reason may be that the machine was put back to a snapshot, and its sync watermarks with it.
    let outcome = ControlLoop {
        plane,
        reactor,
        peers,
        signals,
        disk: metadata.clone(),
        data,
        mover,
        client_ports,
        samples: Default::default(),
    }
    .run(hold);
    if outcome.is_ok() && was_hidden.load(Ordering::SeqCst) {
        return Err(Error::FolderHidden(config.data_dir));
    }
    outcome.inspect_err(|_| with_sync_watermarks.iter().for_each(|disk| disk.discard_sync_watermark()))
}

impl Config {
    fn policy(&self) -> Policy {
        Policy {
            passwords: self.sasl.then(|| Passwords::new(clock::entropy(), self.admin_password.as_ref())),
            tokens: self.oauth.as_ref().map(|it| it.provider.clone()),
            certificates: self.takes_certificates(),
            super_users: self.super_users.iter().flat_map(|it| shoal_metadata::both_spellings(it)).collect(),
            audit: self.audit.clone(),
        }
    }

    pub(crate) fn takes_certificates(&self) -> bool {
        self.tls.as_ref().is_some_and(|files| files.client_authorities.is_some())
    }

    fn bind_for_peers(&self) -> Result<(PeerPort, SocketAddr), Error> {
        let address = names::resolve(&self.peer_listen);
        if self.secret.is_none() && !address.ip().is_loopback() {
            return Err(Error::NoSecret(address));
        }
        let port = PeerPort::bind(address).map_err(Error::port("--peer-listen", address))?;
        let advertised = self.peer_advertise.as_ref().map_or(port.tcp.address, names::resolve);
        if advertised.ip().is_unspecified() {
            return Err(Error::Unreachable(advertised, "--peer-advertise"));
        }
        Ok((port, advertised))
    }
}
