//! A cluster of real broker processes on this machine, for `shoal up`, the demo and tests.
//!
//! Brokers get the same command line as on machines of their own, and are watched only as a client could.

mod cluster;
mod interrupt;
mod layout;
mod process;
mod view;

pub use cluster::{LocalCluster, Locks};
pub use interrupt::Interrupt;
pub use layout::{Layout, private_address};
pub use process::Process;
pub use rustix::process::Signal;
pub use view::View;
