//! `shoal kubernetes`: what the Helm chart runs beside the brokers. See journal/helm-chart.md.

mod api;
mod decide;
mod founding;
mod guard;

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};

use self::api::Api;
use crate::print;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Write a node's label into a file for the broker's --config, as its rack
    Rack {
        /// The node's name
        #[arg(long, value_name = "NAME")]
        node: String,
        /// The label, such as topology.kubernetes.io/zone
        #[arg(long, value_name = "KEY")]
        label: String,
        /// The file to write
        #[arg(long, value_name = "FILE")]
        to: PathBuf,
    },
    /// Found the cluster once, label each pod with whether it can stop, and replace outdated pods one at a time
    Guard(guard::Args),
}

pub fn run(Args { action }: Args) -> Result<()> {
    match action {
        Action::Guard(args) => guard::run(args),
        Action::Rack { node, label, to } => {
            let found = Api::of_this_pod()?.get(&format!("/api/v1/nodes/{node}"))?;
            let rack = found["metadata"]["labels"][&label].as_str().filter(|it| !it.is_empty());
            let rack = rack.with_context(|| {
                format!("the node {node} has no label {label}; add it, or give the chart another rackLabel")
            })?;
            fs::write(&to, format!("SHOAL_RACK={rack}\n"))
                .with_context(|| format!("cannot write {}", to.display()))?;
            print::line(format!("The rack is {rack}."))
        }
    }
}
