//! `shoal init`: founds a cluster, which no broker with a join list does by itself.

use std::thread::sleep;
use std::time::{Duration, Instant};

use shoal_server::next_step_of_init;

use super::seeds::{ASK_EVERY, Outcome, Seeds};
use crate::print;

/// The cluster is founded by then, so a broker that takes longer is no failure of this command.
const TIME_TO_SERVE: Duration = Duration::from_secs(10);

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
    if has_instructed {
        await_service(&seeds)?;
    }
    print::line(match has_instructed {
        true => format!("Founded cluster {cluster}."),
        false => format!("Cluster {cluster} exists already, so nothing was done."),
    })
}

/// So that a script's next command finds the brokers ready.
fn await_service(seeds: &Seeds) -> anyhow::Result<()> {
    let (console, give_up) = (seeds.console()?, Instant::now() + TIME_TO_SERVE);
    while let Some(starting) = seeds.ask_all(&console).into_iter().flatten().find(|it| it.is_starting) {
        if Instant::now() >= give_up {
            eprintln!("warning: broker {} serves no clients yet; see `shoal status`", starting.run.id);
            break;
        }
        sleep(ASK_EVERY);
    }
    Ok(())
}
