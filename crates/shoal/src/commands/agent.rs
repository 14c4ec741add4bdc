use std::path::PathBuf;

use ipnet::IpNet;
use shoal_agent::Trust;
use shoal_agent::decide::Config;
use shoal_metadata::Endpoint;
use tracing::level_filters::LevelFilter;

use super::broker::endpoint;
use crate::logging::{Log, LogFormat};

#[derive(clap::Args)]
pub struct Args {
    /// Some brokers' --http addresses. It finds the others at the same port.
    #[arg(long, env = "SHOAL_WATCH", value_name = "HOST:PORT,...", value_parser = endpoint)]
    #[arg(required = true, value_delimiter = ',')]
    watch: Vec<Endpoint>,
    // Gains a roster that nobody on the network can forge; no gain was measured. It is off because brokers have no
    // certificate by default. Give this or --tls-ca when they have one. See journal/agent.md.
    /// Use TLS, and trust the system's authorities
    #[arg(long, env = "SHOAL_TLS")]
    tls: bool,
    /// Use TLS, and trust only the authorities in this file
    #[arg(long, env = "SHOAL_TLS_CA", value_name = "FILE")]
    tls_ca: Option<PathBuf>,
    // This and the next bound what a forged roster can block; no gain was measured. They are off because the agent cannot
    // know the brokers' networks. Give them wherever the agent has no TLS. See journal/agent.md.
    /// Act only on addresses in these networks, such as 10.0.0.0/16
    #[arg(long, env = "SHOAL_ONLY_NETWORKS", value_name = "CIDR,...", value_delimiter = ',')]
    only_networks: Vec<IpNet>,
    /// Act only on these ports
    #[arg(long, env = "SHOAL_ONLY_PORTS", value_name = "PORT,...", value_delimiter = ',')]
    only_ports: Vec<u16>,
    /// How much to log: off, error, warn, info, debug or trace.
    #[arg(long, env = "SHOAL_LOG", value_name = "LEVEL", default_value = "info")]
    log: LevelFilter,
    /// How to write the log, which goes to standard error.
    #[arg(long, env = "SHOAL_LOG_FORMAT", value_name = "FORMAT", default_value = "text")]
    log_format: LogFormat,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let log = Log::start(args.log, args.log_format)?;
    let trust = (args.tls || args.tls_ca.is_some()).then(|| Trust::read(args.tls_ca)).transpose()?;
    let config = Config { seeds: args.watch, networks: args.only_networks, ports: args.only_ports };
    let Err(error) = shoal_agent::run(config, trust);
    log.flush();
    Err(error)
}
