//! `shoal maintenance`: takes a broker out for a restart or a repair, and back.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;
use shoal_client::Client;
use shoal_metadata::words::count;
use shoal_status::{BrokerStatus, Question, ShownState, Status};

use crate::connect::Connect;
use crate::print;

#[derive(clap::Args)]
#[command(
    after_help = "The cluster does the work, so Ctrl-C only stops the watching. Maintenance outlasts restarts, until it is ended."
)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
    /// Do not wait until the broker can stop, or has caught up
    #[arg(long, global = true)]
    no_wait: bool,
    #[command(flatten)]
    connect: Connect,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Move a broker's leaders away, and wait until it can stop; refused if that would stop a partition or the quorum
    Start {
        /// The broker's id
        broker: i32,
    },
    /// Give a broker its work back, and wait until it has caught up
    End {
        /// The broker's id
        broker: i32,
    },
}

pub fn run(Args { action, no_wait, connect }: Args) -> Result<()> {
    let (broker, begins) = match action {
        Action::Start { broker } => (broker, true),
        Action::End { broker } => (broker, false),
    };
    connect.run(async |client| {
        client.order_at_most_once(&Question::Maintenance { broker, begins }).await?;
        if !no_wait {
            watch(&client, broker, begins).await?;
        }
        print::line(match (begins, no_wait) {
            (true, true) => format!("Broker {broker} is in maintenance. Ask `shoal status --can-stop {broker}` before you stop it."),
            (true, false) => format!("Broker {broker} can be stopped. Afterwards, run `shoal maintenance end {broker}`."),
            (false, true) => format!("Broker {broker} is out of maintenance."),
            (false, false) => format!("Broker {broker} is out of maintenance, and in sync."),
        })
    })
}

async fn watch(client: &Client, id: i32, begins: bool) -> Result<()> {
    // The broker in maintenance may be the only one of --bootstrap.
    client.metadata(Some(&[])).await?;
    let spinner = ProgressBar::new_spinner();
    let mut told = String::new();
    while let Some(awaited) = awaited(client, id, begins).await? {
        // A script's log has no spinner, and should still show what a long wait was for.
        if spinner.is_hidden() && told != awaited {
            eprintln!("Waiting: {awaited}.");
        }
        spinner.set_message(format!("Waiting: {awaited}"));
        told = awaited;
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
    spinner.finish_and_clear();
    Ok(())
}

async fn awaited(client: &Client, id: i32, begins: bool) -> Result<Option<String>> {
    let status: Status = client.ask(&Question::Status).await?;
    if !status.is_current() {
        return Ok(Some("there is no controller".to_owned()));
    }
    let broker = status.brokers.iter().find(|it| it.id == id);
    let &BrokerStatus { in_maintenance, leaders, state, .. } =
        broker.with_context(|| format!("broker {id} has left the cluster"))?;
    ensure!(in_maintenance == begins, "someone else has changed the maintenance of broker {id}");
    if !begins {
        return Ok(
            (state != ShownState::Up).then(|| format!("broker {id} is {}", state.name().replace('_', " ")))
        );
    }
    let mut clauses: Vec<String> = client.ask(&Question::Obstacles { broker: id }).await?;
    clauses.extend((leaders > 0).then(|| format!("it still leads {}", count(leaders, "partition"))));
    Ok((!clauses.is_empty()).then(|| clauses.join("; ")))
}
