//! Whole clusters of real brokers in one thread, from a seed.
//!
//! The `world` gives each broker's two state machines a network, disks and clocks that misbehave on demand.
//! `clients` speak Kafka's protocol to them, and `check` holds all they see against the promises. A broken
//! promise is a panic, as is any of a broker's own. `chaos` draws a cluster, a load and faults from a seed;
//! a [`script`] names its own:
//!
//! ```
//! use shoal_base::BrokerId;
//! use shoal_sim::{Setup, script};
//!
//! script(Setup::of(3), async |sim| {
//!     let orders = sim.create_partition("orders", &[0, 1, 2].map(BrokerId)).await;
//!     let mut producer = sim.producer(&orders).await;
//!     assert_eq!(producer.write().await, 0);
//!     sim.cut_power(BrokerId(0));
//!     assert_eq!(producer.write().await, 1);
//! });
//! ```
//!
//! Clients, faults and scripts are `async` only so that they read in order. Time passes when all of them
//! wait, and nothing here touches a real clock, socket or file.

mod chaos;
mod check;
mod clients;
mod dice;
mod faults;
mod features;
mod look;
mod promise;
mod script;
mod seeds;
mod standby;
mod tally;
mod tasks;
mod trace;
mod world;

pub use chaos::overload::Writers;
pub use chaos::{has_queues, has_transactions};
pub use check::{Cleanup, Verdict};
pub use clients::{
    Bookmark, CommittedReader, Connection, Consumer, DeadLetter, Flood, Flow, Group, Habit, Junk, Lost,
    Member, NewTopic, Position, Producer, Protocol, ShareGroup, ShareSession, Subscriber, TopicPartition,
    TransactionalProducer, Trouble, Way, Work,
};
pub use dice::{Dice, ms, secs};
pub use look::{Belief, Extent};
pub use script::{script, script_from_nothing};
pub use seeds::{
    Failure, run_calm_seed, run_disaster_seed, run_seed, run_seed_with, run_seeds, run_standby_seed,
};
pub use tally::Tally;
pub use tasks::{Sim, Task};
pub use trace::traced;
pub use world::{
    Backup, BadLink, Cut, Deciders, Drive, Floating, HANG, HookFault, JobKind, ROUTER, Report, Setup,
    Starvation, StoreWeather, Weather,
};
