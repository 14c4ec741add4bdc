//! `shoal init`: founds a cluster, which no broker with a join list does by itself.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use shoal_metadata::Endpoint;
use shoal_server::{NoReport, next_step_of_init};

use super::seeds::{ASK_EVERY, Outcome, Seeds};
use crate::print;

/// A founded broker gets at least so long, whatever `--wait` says. One that is silent for so long has ended.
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
        await_service(&seeds).with_context(|| format!("cluster {cluster} is founded, but not ready"))?;
    }
    print::line(match has_instructed {
        true => format!("Founded cluster {cluster}."),
        false => format!("Cluster {cluster} exists already, so nothing was done."),
    })
}

/// So that a script's next command finds the brokers ready. All of them have answered before the founding.
fn await_service(seeds: &Seeds) -> anyhow::Result<()> {
    let (console, give_up) = (seeds.console()?, Instant::now() + seeds.patience().max(TIME_TO_SERVE));
    let mut silent_since = None;
    loop {
        let reports = seeds.ask_all(&console);
        if let Some(Err(NoReport::Absent(why) | NoReport::Rejected(why))) =
            reports.iter().find(|it| it.is_err())
        {
            let Endpoint { host, port } = &seeds.join[reports.iter().take_while(|it| it.is_ok()).count()];
            ensure!(
                silent_since.get_or_insert_with(Instant::now).elapsed() < TIME_TO_SERVE,
                "{host}:{port} no longer answers ({why}); read its log, since a broker of an older release exits"
            );
        } else if let Some(starting) = reports.iter().flatten().find(|it| it.is_starting) {
            silent_since = None;
            ensure!(
                Instant::now() < give_up,
                "broker {} serves no clients; see `shoal status`",
                starting.run.id
            );
        } else {
            return Ok(());
        }
        sleep(ASK_EVERY);
    }
}
