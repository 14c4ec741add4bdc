//! The agent's two means: closing connections in every network namespace, and refusing new ones in its own.

mod conntrack;
mod namespaces;
mod refusals;
mod sockets;

use std::cmp::Reverse;
use std::io;
use std::net::SocketAddr;
use std::path::Path;

use anyhow::{Result, bail, ensure};
use rustix::io::Errno;
use rustix::process::{getpriority_process, setpriority_process};
use rustix::thread::{CapabilitySet, capabilities};
use shoal_base::Moment;

use self::namespaces::Namespaces;
pub use self::refusals::Refusals;
use self::sockets::{Census, Sockets};
use crate::decide::{Judgement, Sweep, Swept};

const NICENESS: i32 = -15;

/// Fails if the agent could do nothing here, and warns of each thing that it lacks for the rest.
pub fn open() -> Result<(Sweeper, Option<Refusals>)> {
    let rights = capabilities(None)?.effective;
    ensure!(
        rights.contains(CapabilitySet::NET_ADMIN),
        "the agent needs CAP_NET_ADMIN to close connections; run it as root, or give it that capability"
    );
    if let Err(why) = Sockets::open().and_then(|it| it.check_support()) {
        bail!("this kernel cannot close a program's connections ({why}); it needs CONFIG_INET_DIAG_DESTROY");
    }
    let refusals = match Refusals::install() {
        Err(why) if Errno::from_io_error(&why) == Some(Errno::PERM) => {
            bail!("the agent's CAP_NET_ADMIN does not hold for its network; run it outside any user namespace")
        }
        installed => installed.inspect_err(|why| {
            tracing::warn!(
                "cannot refuse new connections ({why}), which needs Linux 5.13 with CONFIG_NF_TABLES_INET and \
                 CONFIG_NFT_REJECT; the agent will close them instead, which is slower"
            )
        }),
    };
    let needed = [("CAP_SYS_ADMIN", CapabilitySet::SYS_ADMIN), ("CAP_SYS_PTRACE", CapabilitySet::SYS_PTRACE)];
    for (name, _) in needed.iter().filter(|(_, right)| !rights.contains(*right)) {
        tracing::warn!("without {name} the agent cannot close the connections of clients in containers");
    }
    // Each connection that is closed wakes a client, which would otherwise take the processor from the rest of the sweep.
    if getpriority_process(None)? > NICENESS && setpriority_process(None, NICENESS).is_err() {
        tracing::warn!(
            "without CAP_SYS_NICE the agent cannot raise its priority, and is slower on a busy machine"
        );
    }
    let namespaces = Namespaces::open(rights.contains(CapabilitySet::SYS_ADMIN))?;
    tracing::info!("the agent sees {} network namespaces besides its own", namespaces.others().len());
    Ok((Sweeper { namespaces }, refusals.ok()))
}

pub struct Sweeper {
    namespaces: Namespaces,
}

impl Sweeper {
    pub fn run(&self, sweep: &Sweep, clock: impl Fn() -> Moment) -> Swept {
        let (began, mut swept, others) = (clock(), Swept::default(), self.namespaces.others());
        let everywhere = [None].into_iter().chain(others.iter().map(|it| Some(it.as_path())));
        let counted = everywhere.filter_map(|it| Some((it, self.visit(it, || Ok(Census::take()))?)));
        let mut counted: Vec<_> = counted.filter(|(_, census)| census.total() > 0).collect();
        // Kafka's clients keep many connections, so they are likely to come first.
        counted.sort_by_key(|(_, census)| Reverse(census.total()));
        for (namespace, census) in counted {
            let Some(sockets) = self.visit(namespace, Sockets::open) else { continue };
            if let Err(why) = close_in(&sockets, census, namespace.is_none(), sweep, &clock, &mut swept) {
                tracing::warn!(?namespace, "cannot close connections: {why}");
            }
        }
        if swept.closed > 0 {
            let (closed, spared, took) = (swept.closed, swept.spared, clock() - began);
            tracing::info!(closed, spared, ?took, "closed connections to blocked brokers");
        }
        swept
    }

    /// Runs `work` in that namespace, or in the agent's own.
    fn visit<T>(&self, namespace: Option<&Path>, work: impl FnOnce() -> io::Result<T>) -> Option<T> {
        let outcome = match namespace {
            Some(other) => self.namespaces.inside(other, work),
            None => work(),
        };
        // A namespace's process may have ended since it was listed.
        if let Some(why) = outcome.as_ref().err().filter(|it| it.kind() != io::ErrorKind::NotFound) {
            tracing::warn!(?namespace, "cannot look for connections: {why}");
        }
        outcome.ok()
    }
}

fn close_in(
    sockets: &Sockets,
    census: Census,
    is_home: bool,
    sweep: &Sweep,
    clock: impl Fn() -> Moment,
    swept: &mut Swept,
) -> io::Result<()> {
    let mut ports = sweep.peers.iter().map(SocketAddr::port);
    let only_port = ports.next().filter(|&first| ports.all(|it| it == first));
    let connections = sockets.list(census, only_port)?;
    let listed_at = clock();
    // Another namespace's loopback addresses are its own, and lead to no broker.
    for connection in connections.iter().filter(|it| is_home || !it.peer.ip().is_loopback()) {
        let translated = sweep.may_be_translated(connection.peer).then(|| conntrack::real_peer(connection));
        let peer = translated.flatten().unwrap_or(connection.peer);
        match sweep.judge(clock(), peer, connection.heard_at(listed_at)) {
            Judgement::Leave => {}
            Judgement::Spare => swept.spared += 1,
            Judgement::Close => {
                if sockets.close(connection)? {
                    swept.closed += 1;
                    tracing::debug!(from = %connection.local, %peer, "closed a connection");
                }
            }
        }
    }
    Ok(())
}
