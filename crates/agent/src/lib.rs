//! `shoal agent`: frees a machine's Kafka clients from brokers that the cluster has fenced.
//!
//! A client of a broker that has lost power waits out its own time-out of 30 s or more, and nothing in Kafka's protocol reaches
//! it meanwhile. The agent runs beside the clients, off the data path. It closes their connections to a fenced broker, and has
//! the kernel refuse new ones, so that they ask for metadata at once. See journal/agent.md.
//!
//! [`decide`] is the state machine. `driver` gives it a clock, `long_poll` the brokers' answers, and `kernel` the means to act.

pub mod decide;
mod driver;
mod kernel;
mod long_poll;

pub use driver::run;
pub use long_poll::Trust;
