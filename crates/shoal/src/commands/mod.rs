//! One file for each subcommand, holding its `Args` and its `run`.

mod bench;
mod broker;
mod demo;
mod up;

use clap::Subcommand;

#[derive(Subcommand)]
pub enum Command {
    /// Run one broker
    Broker(broker::Args),
    /// Start nine brokers, kill a rack of them under load, and check that nothing was lost
    Demo(demo::Args),
    /// Run a whole cluster on this machine, until Ctrl-C
    Up(up::Args),
    /// Put load on any Kafka-protocol cluster, time it, and check every record
    Bench(bench::Args),
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Broker(args) => broker::run(args),
            Self::Demo(args) => demo::run(args),
            Self::Up(args) => up::run(args),
            Self::Bench(args) => bench::run(args),
        }
    }
}
