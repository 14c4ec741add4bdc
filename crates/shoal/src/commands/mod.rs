//! One file for each subcommand, holding its `Args` and its `run`.

mod bench;

use clap::Subcommand;

#[derive(Subcommand)]
pub enum Command {
    /// Put load on any Kafka-protocol cluster, time it, and check every record
    Bench(bench::Args),
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Bench(args) => bench::run(args),
        }
    }
}
