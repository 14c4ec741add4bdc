//! `shoal kubernetes`: what the Helm chart runs beside the brokers. See journal/helm-chart.md.

mod api;
mod decide;
mod founding;
mod guard;

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};

use self::api::{Api, is_not_found};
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
    /// Fail if a rollback to so many brokers would stop any
    CheckRollback {
        /// The brokers' StatefulSet, in this pod's namespace
        #[arg(long, value_name = "NAME")]
        stateful_set: String,
        /// How many brokers the rollback leaves
        #[arg(long, value_name = "COUNT")]
        brokers: u64,
    },
}

pub fn run(Args { action }: Args) -> Result<()> {
    match action {
        Action::Guard(args) => guard::run(args),
        Action::CheckRollback { stateful_set, brokers } => check_rollback(&stateful_set, brokers),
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

/// The StatefulSet's controller asks no budget, and a rollback renders no template, so this is the only check that it meets.
fn check_rollback(name: &str, brokers: u64) -> Result<()> {
    let present = match Api::of_this_pod()?.stateful_set(name) {
        Err(error) if is_not_found(&error) => 0,
        set => set?["spec"]["replicas"].as_u64().context("the StatefulSet has no count of replicas")?,
    };
    ensure!(
        present <= brokers,
        "this rollback would leave {brokers} of {present} brokers: `shoal drain` the ids from {brokers} on, and go back with `helm upgrade`, listing them in `drained`"
    );
    print::line("This rollback stops no broker for good.")
}
