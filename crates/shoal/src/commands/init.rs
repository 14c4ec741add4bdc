//! `shoal init`: founds a cluster, which no broker with a join list does by itself.

use shoal_server::next_step_of_init;

use super::seeds::{Outcome, Seeds};
use crate::print;

#[derive(clap::Args)]
#[command(
    after_help = "Set SHOAL_CLUSTER_SECRET to the brokers' secret. Run this by hand, and never at every start: \
                        brokers that have lost their disks look just like new ones."
)]
pub struct Args {
    #[command(flatten)]
    seeds: Seeds,
}

pub fn run(Args { seeds }: Args) -> anyhow::Result<()> {
    let Outcome { cluster, has_instructed } = seeds.lead(next_step_of_init)?;
    print::line(match has_instructed {
        true => format!("Founded cluster {cluster}."),
        false => format!("Cluster {cluster} exists already, so nothing was done."),
    })
}
