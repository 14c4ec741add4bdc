//! `shoal drain`: moves everything off a broker, so that it can be stopped for good.

use std::time::Duration;

use anyhow::{Result, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use shoal_client::Client;
use shoal_metadata::words::count;
use shoal_status::{Question, Status};

use crate::connect::Connect;
use crate::print;

/// At two a second. An election among restarted replicas takes less.
const LOOKS_TO_BE_SURE: u32 = 10;
const MOST_NAMED: usize = 10;

#[derive(clap::Args)]
#[command(
    after_help = "The cluster does the work, so Ctrl-C only stops the watching. Run it again to go on watching."
)]
pub struct Args {
    /// The broker's id
    broker: i32,
    /// Keep the broker after all; it gets its share back
    #[arg(long)]
    cancel: bool,
    /// Start, and do not watch
    #[arg(long, conflicts_with = "cancel")]
    no_wait: bool,
    #[command(flatten)]
    connect: Connect,
}

pub fn run(Args { broker, cancel, no_wait, connect }: Args) -> Result<()> {
    connect.run(async |client| {
        client.order_at_most_once(&Question::Drain { broker, cancel }).await?;
        if cancel {
            return print::line(format!("Broker {broker} stays."));
        }
        if no_wait {
            return print::line(format!("Broker {broker} is being drained."));
        }
        let status = watch(&client, broker).await?;
        let holds = match status.losses.set_aside.iter().find(|it| it.broker == broker) {
            None => "holds nothing now".to_owned(),
            Some(it) => format!(
                "has no copies now, but its logs folder has {} of records that were set aside, and may exist nowhere else. \
                 Save those before its disk goes; see `shoal losses`",
                count((it.committed_files + it.unconfirmed_files) as usize, "file")
            ),
        };
        print::line(format!("Broker {broker} {holds}. Once it is stopped, the cluster forgets it."))
    })
}

/// Returns the status that shows it done.
async fn watch(client: &Client, id: i32) -> Result<Status> {
    let look = "{spinner} [{bar:30}] {human_pos} of {human_len} copies moved{msg}";
    let bar = ProgressBar::new(0).with_style(ProgressStyle::with_template(look)?.progress_chars("=> "));
    // The broker being drained may be the only one of --bootstrap.
    client.metadata(Some(&[])).await?;
    let mut looks_stranded = 0;
    let status = loop {
        tokio::time::sleep(Duration::from_millis(500)).await;
        let status: Status = client.ask(&Question::Status).await?;
        if !status.is_current() {
            bar.set_message("; waiting for a controller");
            continue;
        }
        let Some(broker) = status.brokers.iter().find(|broker| broker.id == id) else { break status };
        ensure!(broker.draining, "someone has cancelled the draining of broker {id}");
        let is_voter = status.voters.contains(&id);
        if broker.copies == 0 && !is_voter {
            break status;
        }
        let may_be_stranded = (1..=status.partitions.offline).contains(&broker.copies);
        let stranded = if may_be_stranded { leaderless_on(client, id).await? } else { Vec::new() };
        looks_stranded =
            if may_be_stranded && stranded.len() >= broker.copies { looks_stranded + 1 } else { 0 };
        ensure!(looks_stranded < LOOKS_TO_BE_SURE, why_stranded(id, broker.state.is_live(), &stranded));
        let all = bar.length().unwrap_or(0).max(broker.copies as u64);
        bar.set_length(all);
        bar.set_position(all - broker.copies as u64);
        bar.set_message(match status.partitions.moving {
            _ if broker.copies == 0 => "; handing over its vote".to_owned(),
            0 => "; waiting for a broker that can take the rest".to_owned(),
            moving => format!("; {} under way", count(moving, "move")),
        });
    };
    bar.finish_and_clear();
    Ok(status)
}

/// The partitions with a copy on this broker that have no leader, by name.
async fn leaderless_on(client: &Client, id: i32) -> Result<Vec<String>> {
    let mut names = Vec::new();
    for topic in client.metadata(None).await?.topics {
        let name = topic.name.as_ref().map_or("", |name| name.as_str());
        let held = topic.partitions.iter().filter(|it| it.replica_nodes.iter().any(|node| node.0 == id));
        names.extend(held.filter(|it| it.leader_id.0 < 0).map(|it| format!("{name}-{}", it.partition_index)));
    }
    Ok(names)
}

fn why_stranded(id: i32, is_live: bool, partitions: &[String]) -> String {
    let state = if is_live { "is up, but" } else { "is down, and" };
    let named = partitions[..partitions.len().min(MOST_NAMED)].join(", ");
    format!(
        "broker {id} {state} what is left on it cannot be moved, since no broker leads {} ({named}{}). Start the brokers \
         that `shoal status` names. If their disks are gone for good, it says whether `shoal gone` will do or \
         `shoal force-leader` is needed. Or delete those topics. \
         The drain then goes on by itself",
        count(partitions.len(), "partition"),
        if partitions.len() > MOST_NAMED { " and more" } else { "" },
    )
}
