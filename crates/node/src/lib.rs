//! One broker, as two state machines that share nothing and do no I/O.
//!
//! The [`ControlPlane`] finds the cluster, watches its members, keeps the metadata log and, on one broker,
//! decides. The [`DataPlane`] serves clients and replicates their records. They are meant for two threads,
//! so that noticing and repairing a failure never queues behind data.
//!
//! A driver calls `handle` for every input that is ready, then `poll` once, carries out the outputs, and
//! sleeps until the next input or the `deadline`. The server does so with sockets and disks, and the
//! simulator from a seed. Both take the same [`turn`], and leave it to a [`Scheduler`] whose request goes in next.

mod between;
pub mod clients;
mod control;
mod data;
pub mod peers;
mod scheduler;
pub mod turn;

use std::net::SocketAddr;

pub use between::{FromData, ToData};
pub use control::{
    ADDRESS_JOB_LIMIT, ADDRESS_LEASE, AddressAction, AddressJob, ControlInput, ControlOutput, ControlPlane,
    MOST_ADDRESS_JOBS,
};
pub use data::{DataInput, DataOutput, DataOutputs, DataPlane, ToClient};
pub use scheduler::{
    ClientLimits, Driver, FairQueue, Incoming, Keepalive, Key, Lap, ParseJob, Parsed, Pressure, Priority,
    Scheduler, Socket, Tenant, TenantId, line_of,
};
pub use shoal_api::{
    AuditProgress, ConnectionId, Expected, FromBorrower, Malformed, Origin, PasswordCheck, Passwords, Policy,
    Recompression, Request, ThreadTimes,
};
use shoal_base::{ClusterId, Versions};
pub use shoal_membership::Knock;
use shoal_metadata::Registration;
pub use shoal_partitions::{Deciding, Syncs};
pub use shoal_quorum::{self as quorum, StartError};
pub use shoal_replication::{Inquiry, LARGEST_FRAME, LinkId};
pub use shoal_status::{Load, Traffic};
pub use shoal_storage as storage;
pub use shoal_tier as tier;

#[derive(Clone, Debug)]
pub struct Config {
    /// With an incarnation that is new at every start.
    pub registration: Registration,
    /// The cluster versions at which it can work.
    pub versions: Versions,
    pub listeners: shoal_metadata::Listeners,
    pub join: Vec<SocketAddr>,
    /// The only cluster that this broker will be part of.
    pub pinned: Option<ClusterId>,
    /// The cluster that the logs folder is of, from its [`storage::Identity`].
    pub logs_of: Option<ClusterId>,
    /// The operator's override for a lost majority: see [`quorum::Config::take_over`].
    pub take_over: Option<u64>,
    /// The port at which it takes clients, whichever port it advertises.
    pub client_port: u16,
    /// A floating address leaves this machine by itself, [`ADDRESS_LEASE`] after the driver last added it.
    pub leases_addresses: bool,
    pub policy: Policy,
    pub seed: u64,
    /// A power of two, up to [`shoal_base::Decider::MAX_COUNT`].
    pub deciders: usize,
}
