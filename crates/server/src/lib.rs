//! Drives a broker's two state machines with real sockets, threads, clocks and disks.
//!
//! ```text
//!  peer port, signals          clients
//!          |                      |
//!   control thread  <- mail ->  data thread  <- links, once proven
//!          |                      |
//!   metadata worker       WAL, background and read workers
//! ```
//!
//! Both threads are plain event loops: wait, read all that is there, let the state machine think
//! once, write. Nothing here knows what a partition or a leader is.

mod certificates;
mod certified_clients;
mod clock;
mod control;
mod data;
mod error;
mod events;
mod floating;
mod folder;
mod health_check;
mod listeners;
mod log_throttle;
mod mail;
mod names;
mod net;
mod oauth_keys;
mod open_files;
#[doc(hidden)]
pub mod peer;
mod process;
mod recycling;
mod start;
mod tls_acceptor;
mod workers;
mod write_hold;

pub use certificates::TlsFiles;
pub use control::{Console, NoReport, Probe};
pub use data::DeciderOptions;
pub use error::Error;
pub use floating::FloatingIp;
pub use listeners::{ClientListener, Protocol};
pub use oauth_keys::OAuth;
pub use peer::Secret;
pub use process::exit_soon;
pub use recycling::Recycling;
pub use shoal_node::AuditProgress;
pub use shoal_node::quorum::{Copies, Instruction, Report, Step, next_step_of_adopt, next_step_of_init};
pub use start::{Config, run};
