//! `shoal group seek`: commits new offsets for a group that has no members.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use shoal_client::position::{self, Position, offsets_at};
use shoal_client::{Client, Counted, Edge};

use crate::connect::find_whole_topic;
use crate::print;

#[derive(clap::Args)]
pub struct Args {
    group: String,
    topic: String,
    #[arg(help = position::CHOICES, allow_negative_numbers = true)]
    to: Position,
    /// [default: all]
    #[arg(short, long)]
    partition: Option<i32>,
}

/// Says what it has done.
pub async fn run(client: &Client, Args { group, topic: name, to, partition }: Args) -> Result<String> {
    let found = find_whole_topic(client, &name, client.config().patience).await?;
    let mut topics = [found.context("no controller confirms the topic's partitions; see `shoal status`")?];
    let last = topics[0].partitions.len() - 1;
    topics[0].partitions.retain(|it| partition.is_none_or(|only| it.partition_index == only));
    let chosen = topics[0].partitions.len();
    ensure!(chosen > 0, "{name} has partitions 0 to {last}");
    ensure!(
        chosen == 1 || !matches!(to, Position::At(_)),
        "each partition has its own offsets; name one with -p"
    );
    let is_new = super::find(client, &group).await?.as_ref().map(super::is_stopped).transpose()?.is_none();

    let starts = client.offsets(&topics, Edge::Start).await.remove(&name).unwrap_or_default();
    // Before the time is looked up, or a record that came between the two would be skipped.
    let ends = client.offsets(&topics, Edge::End).await.remove(&name).unwrap_or_default();
    ensure!(
        starts.len() == chosen && (ends.len() == chosen || to == Position::Start),
        "some partitions of {name} did not answer; see `shoal status`, and try again"
    );
    let looked_up = match to {
        Position::Time(time) => offsets_at(client, &topics[0], time).await?,
        Position::BeforeEnd(back) => {
            let ranges = starts.iter().map(|(&at, &start)| (at, start..ends[&at]));
            client.starts_of_last(&name, ranges.collect(), back, Counted::ReadableOrHeld).await?
        }
        _ => BTreeMap::new(),
    };
    let mut offsets = BTreeMap::new();
    for (at, start) in starts {
        let offset = match to {
            Position::Start => start,
            Position::BeforeEnd(_) | Position::Time(_) => looked_up.get(&at).copied().unwrap_or(ends[&at]),
            Position::At(offset) => {
                let end = ends[&at];
                ensure!((start..=end).contains(&offset), "{name}-{at} starts at {start} and ends at {end}");
                offset
            }
        };
        offsets.insert(at, offset);
    }
    client.commit_offsets(&group, &[(name.clone(), offsets)].into()).await?;
    if is_new {
        let group = print::visible(&group);
        eprintln!(
            "There was no group {group}, so it has been made. If that is a slip, `shoal group delete` removes it."
        );
    }
    let place = match to {
        Position::Start => "its start".into(),
        Position::BeforeEnd(0) => "its end".into(),
        Position::BeforeEnd(back) => format!("{back} before its end"),
        Position::At(offset) => format!("offset {offset}"),
        Position::Time(time) => format!("{time:.0}"),
    };
    let what = partition.map_or(name.clone(), |at| format!("{name}-{at}"));
    Ok(format!("{group} will read {what} from {place}."))
}
