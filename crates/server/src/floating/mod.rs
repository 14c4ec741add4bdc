//! Adds floating addresses to this machine and removes them, with the operator's hook or by itself.

mod announce;
mod assigned;
mod hook;
mod interface;
mod netlink;
mod probe;
pub mod tickle;

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;

use shoal_node::{AddressAction, AddressJob, MOST_ADDRESS_JOBS};

pub use self::assigned::is_on_this_machine;
use self::hook::Hook;
use self::interface::Segment;
use crate::net::Port;
use crate::workers::Workers;

#[derive(Debug)]
pub struct FloatingIp {
    pub ip: IpAddr,
    pub hook: Option<PathBuf>,
    /// The operator knows that it is unused, although something may answer there.
    pub skips_probe: bool,
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(
        "an heir must refuse connections to a dead broker's address, but {0} would take them; \
         with --floating-ip, give --listen this machine's own address"
    )]
    ListensEverywhere(SocketAddr),
    #[error("{0} cannot move between machines; give --floating-ip an address that is used for nothing else")]
    CannotFloat(IpAddr),
    #[error("{0} is not a program that this user can run; give --floating-ip-hook the path of one")]
    NoHook(PathBuf),
    #[error(
        "this process may not add addresses; give it CAP_NET_ADMIN and CAP_NET_RAW \
         (AmbientCapabilities in a systemd unit), or give --floating-ip-hook a program that can"
    )]
    MayNotAdd,
    #[error(
        "this process may not announce addresses, so clients would go on sending to a dead machine; \
         give it CAP_NET_RAW as well as CAP_NET_ADMIN, or give --floating-ip-hook a program that can"
    )]
    MayNotAnnounce,
    #[error(
        "{0} is not a host's address in the subnet of any Ethernet interface, so no client would find it; \
         give --floating-ip one that is, or --floating-ip-hook a program that routes it"
    )]
    NoInterface(IpAddr),
    #[error("cannot manage this machine's addresses ({0}); give --floating-ip-hook a program that can")]
    System(#[from] io::Error),
}

enum Means {
    Hook(Hook),
    Segment(Segment),
}

impl Means {
    fn run(&self, AddressJob { ip, action }: AddressJob, port: u16) -> io::Result<()> {
        match (self, action) {
            (Self::Hook(_), AddressAction::Probe) => probe::ensure_unused((ip, port).into(), None),
            (Self::Hook(hook), AddressAction::Add) => hook.add(ip),
            (Self::Hook(_), AddressAction::Renew) => unreachable!("a hook's addresses are not leased"),
            (Self::Hook(hook), AddressAction::Remove) => hook.remove(ip),
            (Self::Segment(segment), AddressAction::Probe) => {
                probe::ensure_unused((ip, port).into(), Some(segment.interface()?.0))
            }
            (Self::Segment(segment), AddressAction::Add) => segment.add(ip),
            (Self::Segment(segment), AddressAction::Renew) => segment.renew(ip),
            (Self::Segment(segment), AddressAction::Remove) => segment.remove(ip),
        }
    }
}

pub struct Mover {
    means: Arc<Means>,
    /// The client port at the broker's own floating address.
    port: Arc<Port>,
    skips_probe: bool,
    workers: Workers,
}

impl Mover {
    /// Tries all that can be tried without touching an address. `clients` and `peers` are where the broker listens.
    /// Also returns the client port at the floating address, which opens when that address has first been added.
    pub fn new(
        FloatingIp { ip, hook, skips_probe }: &FloatingIp,
        clients: SocketAddr,
        peers: IpAddr,
    ) -> Result<(Self, Port), crate::Error> {
        if [clients.ip(), peers].contains(ip) || ip.is_unspecified() || ip.is_multicast() {
            return Err(Error::CannotFloat(*ip).into());
        }
        let means = match hook {
            Some(program) => Means::Hook(Hook::find(program)?),
            None => Means::Segment(Segment::find(*ip)?),
        };
        let address = SocketAddr::new(*ip, clients.port());
        let port = Port::bind_absent(address).map_err(crate::Error::port("--floating-ip", address))?;
        let ours = Arc::new(port.try_clone().map_err(crate::Error::System)?);
        let workers = Workers::new("addresses", MOST_ADDRESS_JOBS + 1);
        Ok((Self { means: Arc::new(means), port: ours, skips_probe: *skips_probe, workers }, port))
    }

    pub fn leases(&self) -> bool {
        matches!(*self.means, Means::Segment(_))
    }

    /// Returns at once. `done` may be called on another thread.
    pub fn begin(&self, job: AddressJob, done: impl FnOnce(Result<(), String>) + Send + 'static) {
        let (means, port) = (Arc::clone(&self.means), Arc::clone(&self.port));
        if self.skips_probe && job.action == AddressAction::Probe {
            return done(Ok(()));
        }
        self.workers.run(move || {
            let outcome = means.run(job, port.address.port());
            // Others advertise the broker before it hears that it is registered, and no client may be refused then.
            let opens_port = job == AddressJob { ip: port.address.ip(), action: AddressAction::Add };
            let outcome = outcome.and_then(|()| if opens_port { port.open() } else { Ok(()) });
            done(outcome.map_err(|why| why.to_string()));
        });
    }
}
