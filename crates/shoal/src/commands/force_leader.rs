//! `shoal force-leader`: the override for partitions that nobody can vouch for. It is the one command that
//! can lose an acknowledged write, so it says what is at risk, and asks.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use console::style;
use kafka_protocol::ResponseError;
use shoal_client::Client;
use shoal_metadata::words::count;
use shoal_status::{Leaderless, Question};

use crate::connect::{Connect, find_topic};
use crate::print;

#[derive(clap::Args)]
pub struct Args {
    /// [default: every topic]
    topic: Option<String>,
    /// [default: every partition that has no leader]
    #[arg(short, long, requires = "topic")]
    partition: Option<u32>,
    // Gains a forced election from a script; no gain was measured. It is off because the election may lose
    // acknowledged records, so a person should first read what is at risk. Give it only once that is
    // accepted. No journal entry is about the flag; journal/bugs/wiped-plus-dead-stops.md tells why the
    // election is left to an operator.
    /// Do not ask first
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    connect: Connect,
}

pub fn run(Args { topic, partition, yes, connect }: Args) -> Result<()> {
    connect.run(async |client| {
        if let Some(topic) = &topic {
            find_topic(&client, topic).await?;
        }
        let mut stuck: Vec<Leaderless> = client.ask(&Question::Leaderless).await?;
        stuck.retain(|it| {
            topic.as_ref().is_none_or(|topic| it.topic == *topic) && partition.is_none_or(|at| it.partition == at)
        });
        if stuck.is_empty() {
            return print::line("No such partition lacks a leader, so there is nothing to force.");
        }
        print::line(explain(&stuck))?;

        let mut by_topic = BTreeMap::<_, Vec<_>>::new();
        for it in stuck.into_iter().filter(|it| it.at_risk.is_some()) {
            by_topic.entry(it.topic.clone()).or_default().push(it);
        }
        ensure!(!by_topic.is_empty(), "no copy is up that could lead; start one of those brokers");
        print::line("Waiting loses nothing. Forcing cannot be undone, and consumers may find other records at offsets they have read.")?;
        if !yes {
            print::confirm("lose writes")?;
        }
        let now: Vec<Leaderless> = client.ask(&Question::Leaderless).await?;
        let risks = BTreeMap::from_iter(now.iter().map(|it| ((&it.topic, it.partition), &it.at_risk)));
        let mut changed = 0;
        for (topic, told) in by_topic {
            let still_stuck = told.iter().filter_map(|it| Some((it, *risks.get(&(&topic, it.partition))?)));
            let (same, other): (Vec<_>, Vec<_>) = still_stuck.partition(|(it, risk)| it.at_risk == **risk);
            changed += other.len();
            let mut led = told.len() - same.len() - other.len();
            if !same.is_empty() {
                if force(&client, &topic, same.iter().map(|(it, _)| *it)).await? {
                    print::line(format!("Forced a leader for {} of {topic}.", count(same.len(), "partition")))?;
                } else {
                    led += same.len();
                }
            }
            if led > 0 {
                print::line(format!("{} of {topic} found a leader meanwhile.", count(led, "partition")))?;
            }
        }
        ensure!(changed == 0, "the risk has changed for {}, where nothing was forced; look again", count(changed, "partition"));
        Ok(())
    })
}

/// Returns whether any of the partitions still needed it.
async fn force(
    client: &Client,
    topic: &str,
    told: impl Iterator<Item = &Leaderless> + Clone,
) -> Result<bool> {
    let partitions = told.clone().map(|it| it.partition).collect();
    let up = told.flat_map(|it| it.up.iter().copied()).collect();
    match client.ask::<()>(&Question::ForceLeaders { topic: topic.to_owned(), partitions, up }).await {
        Err(error) if error.code() == Some(ResponseError::ElectionNotNeeded) => Ok(false),
        outcome => Ok(outcome.map(|()| true)?),
    }
}

/// Partitions in the same plight are told together.
fn explain(stuck: &[Leaderless]) -> String {
    const NAMED: usize = 4;
    let mut alike = BTreeMap::<_, Vec<_>>::new();
    for it in stuck {
        alike
            .entry((&it.waiting_for, &it.at_risk))
            .or_default()
            .push(format!("{}-{}", it.topic, it.partition));
    }
    let told = alike.into_iter().map(|((waiting_for, at_risk), names)| {
        let more = names.len().checked_sub(NAMED).filter(|&n| n > 0).map(|n| format!(" and {n} more"));
        let names = print::list(names.iter().take(NAMED)) + &more.unwrap_or_default();
        let risk = match at_risk {
            Some(loss) => style(format!("forcing a leader may lose {loss}")).red(),
            None => style("no copy is up, so no leader can be forced".to_owned()),
        };
        format!("{}\n  {waiting_for}\n  {risk}\n", style(names).bold())
    });
    told.collect::<Vec<_>>().join("\n")
}
