//! Why a broker could not start or had to stop, each in one sentence that says what to do.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::path::PathBuf;

use shoal_base::BrokerId;
use shoal_node::storage::OtherVersion;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the protocol of the listener at {0} needs {1}")]
    ListenerLacks(SocketAddr, &'static str),
    #[error("{0} is given twice; give each listener, and --peer-listen, a port of its own")]
    SharedPort(SocketAddr),
    #[error("{address} is already in use; stop what is using it, or give {flag} another port")]
    PortTaken { flag: &'static str, address: SocketAddr },
    #[error("cannot listen on {address} ({why}); give {flag} an address of this machine that it may use")]
    Port { flag: &'static str, address: SocketAddr, why: io::Error },
    #[error("{0} is not an address that others can connect to; give {1} the one that they should use")]
    Unreachable(SocketAddr, &'static str),
    #[error("clients cannot connect to {0}; advertise the host and the port that they should use")]
    BadlyAdvertised(String),
    #[error("without a secret a broker takes peers only on loopback; set SHOAL_CLUSTER_SECRET to use {0}")]
    NoSecret(SocketAddr),
    #[error(
        "every broker in --join rejected this one; set SHOAL_CLUSTER_SECRET to the secret that they have"
    )]
    WrongSecret,
    #[error(
        "SHOAL_CLUSTER_SECRET is too easy to guess for a new cluster, which needs 16 varied characters; make one with `openssl rand -hex 16`"
    )]
    WeakSecret,
    #[error("{0}")]
    OAuth(String),
    #[error(
        "the cluster checks its clients, or has users or ACLs, and this broker would let anyone do anything; give it --sasl or --tls-client-ca, or else --let-everyone-in"
    )]
    ClusterIsLocked,
    #[error(
        "--data-dir takes one folder, and {0} looks like several; join the disks into one volume, or run a broker on each, in one rack. If that is a single name, make the folder first"
    )]
    SeveralFolders(PathBuf),
    #[error(
        "{0} no longer leads to the files that this broker started on, as when a disk is mounted late; start it again. What it has stored meanwhile lies beneath the mount: if `shoal status` then waits for that, unmount the disk and drain the broker first"
    )]
    FolderHidden(PathBuf),
    #[error("{0} is in use by another broker; stop that one, or give this one its own --data-dir")]
    FolderLocked(PathBuf),
    #[error("{0} is in use by another broker; check what is mounted where")]
    InnerFolderLocked(PathBuf),
    #[error("{path} was written by a newer Shoal (format {found}; this one knows {known}); run that version")]
    FolderTooNew { path: PathBuf, found: u32, known: u32 },
    #[error(
        "{path} was written by an older Shoal (format {found}; this one knows {known}); run that version"
    )]
    FolderTooOld { path: PathBuf, found: u32, known: u32 },
    #[error(
        "{0} holds files of an older Shoal or of another program; run that version, or give another --data-dir"
    )]
    FolderUnmarked(PathBuf),
    #[error("cannot use {path} ({why}); give --data-dir a folder with room, which this user can write to")]
    Folder { path: PathBuf, why: io::Error },
    #[error("cannot read the logs ({}); {}", .0, remedy_for_logs(.0))]
    Logs(io::Error),
    #[error("the logs folder belongs to broker {found}, not {given}; check what is mounted where")]
    OtherBrokersLogs { found: BrokerId, given: BrokerId },
    #[error(transparent)]
    Floating(#[from] crate::floating::Error),
    #[error(transparent)]
    Tls(#[from] shoal_tls::Error),
    /// In the deciding code's own words.
    #[error("{0}")]
    Fatal(String),
    #[error("the system refused a thread or a file ({0}); raise this user's limits")]
    System(io::Error),
}

fn remedy_for_logs(why: &io::Error) -> &'static str {
    match why.get_ref().is_some_and(|inner| inner.is::<OtherVersion>()) {
        true => "nothing is damaged, so run that version",
        false => "repair the disk, or empty --data-dir to rebuild from the other copies",
    }
}

impl Error {
    pub(crate) fn port(flag: &'static str, address: SocketAddr) -> impl Fn(io::Error) -> Self {
        move |why| match why.kind() {
            ErrorKind::AddrInUse => Self::PortTaken { flag, address },
            _ => Self::Port { flag, address, why },
        }
    }
}
