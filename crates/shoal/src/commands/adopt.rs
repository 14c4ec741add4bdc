//! `shoal adopt`: lets brokers go on whose data folders are all copies.

use shoal_server::{Copies, next_step_of_adopt};

use super::seeds::{Outcome, Seeds};
use crate::print;

#[derive(clap::Args)]
#[command(after_help = "Set SHOAL_CLUSTER_SECRET to the brokers' secret.")]
pub struct Args {
    // Gains a start without a loss alarm or a leap of the epochs. It is off because, said of backups, it hides a loss
    // and gives out epochs and producer ids twice. Give it after moving a stopped cluster. See journal/copied-folders.md.
    /// They are no backups: they were copied from stopped brokers, which have not run since and never will
    #[arg(long)]
    moved: bool,
    #[command(flatten)]
    seeds: Seeds,
}

pub fn run(Args { moved, seeds }: Args) -> anyhow::Result<()> {
    let copies = if moved { Copies::Moved } else { Copies::Backups };
    let Outcome { cluster, has_instructed } =
        seeds.lead(|reports, has_all| next_step_of_adopt(reports, has_all, copies))?;
    print::line(match has_instructed {
        true => {
            format!("Cluster {cluster} goes on from these folders. `shoal status` shows what is left to do.")
        }
        false => format!("None of these brokers of cluster {cluster} waits for this, so nothing was done."),
    })
}
